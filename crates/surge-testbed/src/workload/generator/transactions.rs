//! Builds the transactions of each kind of row.

use std::time::Duration;

use smallvec::SmallVec;
use surge_crypto::codec;
use surge_ledger::{
    Address, Credential, Datum, NativeScript, Output, TEST_NETWORK_ID, TransactionBuilder,
    UnsignedTransaction, Value,
};

use super::{
    LoadGenerator,
    holdings::{ExpectedOutput, Order},
};
use crate::workload::{
    COSTLY_SCRIPT, RowEffects,
    row::{Row, RowKind},
};

/// Received payments that one transfer merges into its change. Merging bounds the UTxO set.
const MAX_MERGED_RECEIPT_COUNT: usize = 2;

/// A balanced transaction without its signature.
pub(super) struct Draft {
    pub transaction: UnsignedTransaction,
    pub effects: RowEffects,
}

impl LoadGenerator<'_> {
    /// Returns one transaction per entry node for a double spend, and otherwise one.
    pub(super) fn build_transactions(&mut self, row: &Row, recipient: u32) -> Vec<Draft> {
        match row.kind {
            RowKind::Transfer => vec![self.build_transfer(row, recipient)],
            RowKind::Order => vec![self.build_order(row)],
            // A trader without an open order in the market sends a transfer of the same size.
            RowKind::Cancel => vec![
                self.build_cancellation(row)
                    .unwrap_or_else(|| self.build_transfer(row, recipient)),
            ],
            RowKind::Settle => vec![self.build_settlement(row)],
            RowKind::Liquidation => vec![self.build_liquidation(row)],
            RowKind::DoubleSpend => self.build_double_spend(row),
            RowKind::Costly => vec![self.build_costly_transaction(row)],
            RowKind::Endorsement => vec![self.build_endorsement(row)],
        }
    }

    fn build_transfer(&mut self, row: &Row, recipient: u32) -> Draft {
        let funds = &self.workload.funds;
        let payment = Output::new(
            &funds.traders[&recipient].address,
            &Value::from_coin(funds.unit_coin),
        );
        let receipts = std::iter::from_fn(|| self.holdings.take_mature_receipt(row));
        let receipts = receipts.take(MAX_MERGED_RECEIPT_COUNT).collect();
        let (draft, payment) =
            self.fund_from_wallet(row, receipts, TransactionBuilder::new().add_output(payment));
        self.holdings
            .get_wallet(recipient, row)
            .receipts
            .extend(payment);
        draft
    }

    fn build_order(&mut self, row: &Row) -> Draft {
        let funds = &self.workload.funds;
        let script_hash = self.create_order_script(row.trader, row.market).hash();
        let address = Address::new(TEST_NETWORK_ID, Credential::Script(script_hash), None);
        let value = Value::from_coin(funds.unit_coin).with_asset(funds.token.clone(), 1);
        let datum = codec::encode(&(row.market, row.trader, row.offset_ms));
        let order = Output::with_attachments(&address, &value, Some(Datum::Inline(&datum)), None)
            .expect("a list of integers is valid Plutus data");
        let (draft, mut outputs) =
            self.fund_from_wallet(row, Vec::new(), TransactionBuilder::new().add_output(order));
        self.holdings
            .get_market(row.market)
            .open_orders
            .push_back(Order::new(row.trader, outputs.remove(0)));
        draft
    }

    fn build_cancellation(&mut self, row: &Row) -> Option<Draft> {
        let (_, order) = self.holdings.take_own_order(self.row_index)?;
        let builder =
            TransactionBuilder::new().add_script(self.create_order_script(row.trader, row.market));
        let (draft, outputs) = self.balance_transaction(row, &[order], builder);
        self.holdings
            .get_wallet(row.trader, row)
            .receipts
            .extend(outputs);
        Some(draft)
    }

    fn build_settlement(&mut self, row: &Row) -> Draft {
        let mut inputs = Vec::new();
        let mut builder = TransactionBuilder::new();
        for _ in 0..row.count_settled_orders() {
            let Some((trader, order)) = self.holdings.take_visible_order(self.row_index) else {
                break;
            };
            inputs.push(order);
            builder = builder.add_script(self.create_order_script(trader, row.market));
        }
        let settled_rows = inputs.iter().filter_map(|order| order.row_index).collect();
        inputs.push(self.holdings.select_pool_output(row.market));
        let (mut draft, mut outputs) = self.balance_transaction(row, &inputs, builder);
        draft.effects.settled_rows = settled_rows;
        self.holdings
            .get_market(row.market)
            .pool
            .add_output(outputs.remove(0));
        draft
    }

    fn build_liquidation(&mut self, row: &Row) -> Draft {
        let inputs = [self.take_position(row.market)];
        self.balance_transaction(row, &inputs, TransactionBuilder::new())
            .0
    }

    fn build_double_spend(&mut self, row: &Row) -> Vec<Draft> {
        let inputs = [self.take_position(row.market)];
        let funds = &self.workload.funds;
        let conflicting_count = self.workload.table.get_entry_nodes(row).len();
        let build_conflicting = |amount| {
            let output = Output::new(&funds.get_signer(row).address, &Value::from_coin(amount));
            self.balance_transaction(row, &inputs, TransactionBuilder::new().add_output(output))
                .0
        };
        (funds.unit_coin / 3..)
            .take(conflicting_count)
            .map(build_conflicting)
            .collect()
    }

    fn build_costly_transaction(&mut self, row: &Row) -> Draft {
        let inputs = [self.take_position(row.market)];
        let builder = COSTLY_SCRIPT.add_to(TransactionBuilder::new(), inputs[0].reference);
        self.balance_transaction(row, &inputs, builder).0
    }

    fn build_endorsement(&mut self, row: &Row) -> Draft {
        let builder =
            TransactionBuilder::new().add_stake_action(self.workload.upgrade.create_action(row));
        self.fund_from_wallet(row, Vec::new(), builder).0
    }

    fn take_position(&mut self, market: u16) -> ExpectedOutput {
        let position = self.holdings.get_market(market).positions.pop();
        position.expect("genesis funds one position per row")
    }

    /// Pays from `inputs` and the trader's wallet. Also returns the outputs before the change.
    fn fund_from_wallet(
        &mut self,
        row: &Row,
        mut inputs: Vec<ExpectedOutput>,
        builder: TransactionBuilder,
    ) -> (Draft, Vec<ExpectedOutput>) {
        let (input, mut history) = self.holdings.take_wallet_output(row);
        inputs.push(input);
        let (draft, mut outputs) = self.balance_transaction(row, &inputs, builder);
        history.add_output(outputs.remove(outputs.len() - 1));
        self.holdings
            .get_wallet(row.trader, row)
            .outputs
            .push_back(history);
        (draft, outputs)
    }

    /// Adds `inputs` and the signer's change to `builder`. Also returns the outputs.
    fn balance_transaction(
        &mut self,
        row: &Row,
        inputs: &[ExpectedOutput],
        builder: TransactionBuilder,
    ) -> (Draft, Vec<ExpectedOutput>) {
        let parent_rows: SmallVec<_> = inputs.iter().filter_map(|input| input.row_index).collect();
        for &parent in &parent_rows {
            self.holdings
                .states
                .add_child(parent, self.row_index as u32);
        }
        let signer = self.workload.funds.get_signer(row);
        let builder = inputs.iter().fold(builder, |builder, input| {
            builder.add_input(input.reference, &input.output)
        });
        let expiry_time = self.load_start
            + Duration::from_millis(row.offset_ms.into())
            + Duration::from_secs(row.ttl_s.into());
        let transaction = builder
            .set_padding_seed(self.row_index as u64)
            .set_ttl(self.config.get_slot(expiry_time))
            .set_fee_percent(row.fee_percent.into())
            .pad_to(row.size_bytes.into())
            .balance(
                &self.config.initial_parameters.ledger,
                &signer.address,
                self.workload.list_signing_keys(row).len(),
            )
            .expect("genesis funds cover every row");
        let row_index = Some(self.row_index as u32);
        let outputs = transaction.get_outputs().into_iter();
        let effects = RowEffects {
            output_growth: outputs.len() as i16 - inputs.len() as i16,
            parent_rows,
            settled_rows: Box::default(),
        };
        let outputs = outputs.map(|(reference, output)| ExpectedOutput {
            reference,
            output,
            row_index,
        });
        (
            Draft {
                transaction,
                effects,
            },
            outputs.collect(),
        )
    }

    fn create_order_script(&self, trader: u32, market: u16) -> NativeScript {
        let funds = &self.workload.funds;
        NativeScript::require_any_key(&[
            funds.traders[&trader].key_hash,
            funds.batchers[&market.into()].key_hash,
        ])
    }
}
