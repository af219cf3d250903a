//! The byte budget: a token bucket that runs along the endorser block chain and limits how fast
//! certified data can outgrow the links. Voters enforce it; blocks only record its level.

use surge_ledger::Slot;

use crate::{BundleHash, ChainConfig, ChainRule, EbData, Parameters};

/// An endorser block pays for mostly unselected data, which would let junk drain the bucket.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the endorser block pays for {charge} bytes; its {selected_bytes} selected bytes permit {maximum}"
)]
pub struct BudgetError {
    /// Size of the manifest and the unpaid bundles.
    pub charge: u64,
    /// Size of the transactions selected from the unpaid bundles.
    pub selected_bytes: u64,
    /// The largest permitted charge.
    pub maximum: u64,
}

/// Returns the most that an endorser block announced at `slot` may pay.
///
/// `parent` is the slot and bucket level of its parent. Without a parent the bucket is full.
/// Chain rule `cip164` has no bucket, so only the size limit applies.
pub fn get_available_bytes(
    config: &ChainConfig,
    parameters: &Parameters,
    parent: Option<(Slot, u64)>,
    slot: Slot,
) -> u64 {
    if config.chain_rule == ChainRule::Cip164 {
        return parameters.max_eb_bytes;
    }
    let Some((parent_slot, level)) = parent else {
        return parameters.budget_depth_bytes;
    };
    let elapsed_ms = slot
        .saturating_sub(parent_slot)
        .saturating_mul(config.consensus.slot_length_ms);
    let refill_bytes = elapsed_ms.saturating_mul(parameters.budget_rate_bytes_s) / 1_000;
    level
        .saturating_add(refill_bytes)
        .min(parameters.budget_depth_bytes)
}

/// Returns what an endorser block pays: its manifest, and once each bundle that is not yet paid for.
pub fn compute_charge(
    parameters: &Parameters,
    data: &EbData,
    is_paid: impl Fn(&BundleHash) -> bool,
) -> Result<u64, BudgetError> {
    let unpaid = data.compute_totals(|hash| !is_paid(hash));
    let charge = data.manifest.bytes().len() as u64 + unpaid.bundle_bytes;
    let selected_bytes = unpaid.transaction_bytes;
    let maximum = compute_max_charge(parameters, selected_bytes);
    ensure!(
        charge <= maximum,
        BudgetError {
            charge,
            selected_bytes,
            maximum
        }
    );
    Ok(charge)
}

/// Returns the largest charge of an endorser block that selects `selected_bytes` from the bundles
/// that it pays for: beyond the allowance, it must select half of what it pays for.
pub fn compute_max_charge(parameters: &Parameters, selected_bytes: u64) -> u64 {
    selected_bytes
        .saturating_mul(2)
        .saturating_add(parameters.budget_allowance_bytes)
}
