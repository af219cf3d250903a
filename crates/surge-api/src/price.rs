//! The price that currently lands in time, for `/v1/fees` and for the errors of an overload.

use bytes::Bytes;
use surge_consensus::Parameters;
use surge_ledger::{Coin, restore_transaction};

use crate::ApiState;
use crate::error::ApiResult;
use crate::types::Fees;

/// Size of a transaction with one input, one output and one signature.
const MIN_PAYMENT_BYTES: u64 = 190;

impl Fees {
    /// Returns the part of the recommended surplus that keeps the fee within `max_fee_per_byte`.
    pub(crate) fn limit_surplus(&self, max_fee_per_byte: u64) -> u64 {
        (self.recommended_surplus_per_byte)
            .min(max_fee_per_byte.saturating_sub(self.min_fee_per_byte))
    }
}

impl ApiState {
    pub(crate) fn get_fees(&self) -> ApiResult<Fees> {
        let parameters = &self.get_epoch_context()?.parameters.ledger;
        let marginal_fee = self.metrics.get_protocol_metric("mempool_fee_per_byte");
        // Clients pay this price without the constant fee, so it must cover that at any size.
        let priority_fee = marginal_fee
            .filter(|fee| *fee > parameters.fee_per_byte)
            .map(|fee| fee.saturating_add(parameters.fee_constant.div_ceil(MIN_PAYMENT_BYTES)));
        let get_surplus = |name| self.metrics.get_protocol_metric(name).unwrap_or(0);
        Ok(Fees {
            min_fee_constant: parameters.fee_constant,
            min_fee_per_byte: parameters.fee_per_byte,
            recommended_fee_per_byte: priority_fee.unwrap_or(parameters.fee_per_byte),
            recommended_surplus_per_byte: get_surplus("mempool_surplus_per_byte"),
            recommended_ranking_surplus_per_byte: get_surplus("mempool_ranking_surplus_per_byte"),
            steps_per_byte: surge_mempool::STEPS_PER_BYTE,
        })
    }
}

/// Returns what the transaction in `bytes` pays and should pay. The latter omits the size of its
/// inputs and reference scripts.
pub fn describe_price(fees: &Fees, source: &Parameters, bytes: &[u8]) -> Option<String> {
    let parameters = &source.ledger;
    let transaction = restore_transaction(&Bytes::copy_from_slice(bytes)).ok()?;
    let units = transaction.get_execution_units();
    let surplus = if !transaction.is_endorsable(source.protocol_version) {
        (fees.recommended_ranking_surplus_per_byte).max(fees.recommended_surplus_per_byte)
    } else if units.steps > 0 {
        fees.recommended_surplus_per_byte
    } else {
        (fees.recommended_surplus_per_byte)
            .min(fees.recommended_fee_per_byte - fees.min_fee_per_byte)
    };
    let weight = transaction.size() as Coin + units.steps / fees.steps_per_byte;
    let recommended = (parameters.compute_min_fee(transaction.size(), 0))
        .saturating_add(parameters.compute_execution_fee(units))
        .saturating_add(surplus.saturating_mul(weight));
    Some(format!(
        "the transaction pays {} lovelace, and the recommended fee is about {recommended}: \
         the minimum plus {surplus} per byte (see /v1/fees)",
        transaction.fee()
    ))
}
