//! Builds the transactions of each kind of row.

use std::time::Duration;

use smallvec::SmallVec;
use surge_consensus::Timestamp;
use surge_crypto::codec;
use surge_ledger::{
    Address, Credential, NativeScript, Output, RewardAddress, StakeAction, TEST_NETWORK_ID,
    TransactionBuilder, UnsignedTransaction, Value, costly::CostlyScript,
};

use super::{
    LoadGenerator,
    batcher::{OpenOrder, Role},
    contracts::create_datum_output,
    holdings::ExpectedOutput,
    order_book::Order,
    wallets::Signers,
};
use crate::workload::{
    COSTLY_SCRIPT, FAILING_SCRIPT, RowEffects,
    funds::MIN_OUTPUT_COIN,
    row::{Row, RowKind},
};

/// Received payments that one transfer merges into its change. Merging bounds the UTxO set.
const MAX_MERGED_RECEIPT_COUNT: usize = 2;

/// A balanced transaction without its signature.
pub(super) struct Draft {
    pub transaction: UnsignedTransaction,
    pub signers: Signers,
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
            RowKind::Settle | RowKind::Chain | RowKind::Withdrawal | RowKind::Certificate => {
                vec![self.build_settlement(row)]
            }
            RowKind::Liquidation if self.workload.uses_validators => {
                vec![self.build_validated_liquidation(row)]
            }
            RowKind::Liquidation => vec![self.build_liquidation(row)],
            RowKind::DoubleSpend => self.build_double_spend(row),
            RowKind::Costly => {
                vec![self.build_costly_transaction(row, &COSTLY_SCRIPT, TransactionBuilder::new())]
            }
            RowKind::Failing => {
                vec![self.build_costly_transaction(row, &FAILING_SCRIPT, TransactionBuilder::new())]
            }
            RowKind::Forfeiture => vec![self.build_forfeiture(row)],
            RowKind::Deployment => vec![self.build_deployment(row)],
            RowKind::Position => vec![self.build_position(row)],
            RowKind::Price => vec![self.build_price(row)],
            RowKind::Endorsement => vec![self.build_endorsement(row)],
        }
    }

    fn build_transfer(&mut self, row: &Row, recipient: u32) -> Draft {
        let payment = self.create_transfer_output(recipient);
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
        let value = Value::from_coin(funds.unit_coin).with_asset(funds.token.clone(), 1);
        let order = if self.workload.uses_validators {
            self.create_order_output(row, &value)
        } else {
            let script_hash = self.create_order_script(row.trader, row.market).hash();
            let address = Address::new(TEST_NETWORK_ID, Credential::Script(script_hash), None);
            let datum = codec::encode(&(row.market, row.trader, row.offset_ms));
            create_datum_output(&address, &value, &datum)
        };
        let (draft, mut outputs) =
            self.fund_from_wallet(row, Vec::new(), TransactionBuilder::new().add_output(order));
        let (row_index, output) = (self.row_index as u32, outputs.remove(0));
        if let Some(order) = self.markets.cancelled_orders.get_mut(&row_index) {
            *order = Some(output.clone());
        }
        if !self.workload.has_exchange() {
            self.holdings
                .open_order(Order::new(row_index, row.trader, output));
        } else if !self.is_resting_order() {
            let role = Role::Order(OpenOrder {
                trader: row.trader,
                output: output.clone(),
            });
            self.markets.register_transaction(row.market, &output, role);
        }
        draft
    }

    fn build_cancellation(&mut self, row: &Row) -> Option<Draft> {
        let order = match &self.workload.exchange {
            Some(exchange) => self.markets.cancelled_orders
                [&exchange.cancelled_orders[&(self.row_index as u32)]]
                .clone()?,
            None => self.holdings.take_own_order(self.row_index)?.1,
        };
        let order_row = order.row_index?;
        let builder = if self.workload.uses_validators {
            self.begin_validated_cancellation(row, &order)
        } else {
            TransactionBuilder::new().add_script(self.create_order_script(row.trader, row.market))
        };
        let (mut draft, outputs) = self.balance_transaction(row, &[order], builder);
        draft.effects.cancelled_row = Some(order_row);
        self.markets.register_transaction(
            row.market,
            &outputs[0],
            Role::Cancellation { order_row },
        );
        self.holdings
            .get_wallet(row.trader, row)
            .receipts
            .extend(outputs);
        Some(draft)
    }

    fn build_settlement(&mut self, row: &Row) -> Draft {
        let orders = std::iter::from_fn(|| self.holdings.take_visible_order(self.row_index));
        let (traders, mut inputs): (Vec<_>, Vec<_>) =
            orders.take(row.count_settled_orders()).unzip();
        let settled_rows = inputs.iter().filter_map(|order| order.row_index).collect();
        inputs.push(self.holdings.select_pool_output(row.market));
        let builder = if self.workload.uses_validators && !traders.is_empty() {
            self.begin_validated_settlement(row, &traders, &inputs)
        } else {
            traders
                .iter()
                .map(|&trader| self.create_order_script(trader, row.market))
                .fold(TransactionBuilder::new(), TransactionBuilder::add_script)
        };
        let actions = self.list_stake_actions(row, &inputs[inputs.len() - 1]);
        let has_stake_action = !actions.is_empty();
        let builder = actions
            .into_iter()
            .fold(builder, TransactionBuilder::add_stake_action);
        let (mut draft, mut outputs) = self.balance_transaction(row, &inputs, builder);
        draft.effects.has_stake_action = has_stake_action;
        draft.effects.settled_rows = settled_rows;
        self.holdings
            .get_market(row.market)
            .pool
            .add_output(outputs.remove(outputs.len() - 1));
        draft
    }

    fn list_stake_actions(&self, row: &Row, pool_output: &ExpectedOutput) -> Vec<StakeAction> {
        let credential = Credential::Key(self.workload.funds.get_signer(row).key_hash);
        let deposit = Some(self.config.initial_parameters.ledger.key_deposit);
        let registration = StakeAction::Register {
            credential,
            deposit,
        };
        match row.kind {
            _ if self.workload.uses_accounts && pool_output.row_index.is_none() => {
                vec![registration]
            }
            RowKind::Withdrawal => vec![StakeAction::Withdraw {
                address: RewardAddress {
                    network_id: TEST_NETWORK_ID,
                    credential,
                },
                amount: 0,
            }],
            RowKind::Certificate => vec![
                StakeAction::Deregister {
                    credential,
                    refund: deposit,
                },
                registration,
            ],
            _ => Vec::new(),
        }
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
        (MIN_OUTPUT_COIN / 2..)
            .take(conflicting_count)
            .map(build_conflicting)
            .collect()
    }

    fn build_forfeiture(&mut self, row: &Row) -> Draft {
        let builder = TransactionBuilder::new().forfeit_collateral();
        let mut draft = self.build_costly_transaction(row, &FAILING_SCRIPT, builder);
        draft.effects.output_growth = -1;
        draft
    }

    fn build_costly_transaction(
        &mut self,
        row: &Row,
        script: &CostlyScript,
        builder: TransactionBuilder,
    ) -> Draft {
        let inputs = [self.take_position(row.market)];
        let builder = script.add_to(builder, inputs[0].reference);
        self.balance_transaction(row, &inputs, builder).0
    }

    fn build_endorsement(&mut self, row: &Row) -> Draft {
        let builder =
            TransactionBuilder::new().add_stake_action(self.workload.upgrade.create_action(row));
        let (mut draft, _) = self.fund_from_wallet(row, Vec::new(), builder);
        draft.effects.has_stake_action = true;
        draft
    }

    pub(super) fn take_position(&mut self, market: u16) -> ExpectedOutput {
        self.holdings
            .get_market(market)
            .positions
            .assign_output(self.row_index)
    }

    /// Pays from `inputs` and the trader's wallet. Also returns the outputs before the change.
    fn fund_from_wallet(
        &mut self,
        row: &Row,
        mut inputs: Vec<ExpectedOutput>,
        builder: TransactionBuilder,
    ) -> (Draft, Vec<ExpectedOutput>) {
        let (input, slot) = self.holdings.select_wallet_output(self.row_index);
        inputs.push(input);
        let (draft, mut outputs) = self.balance_transaction(row, &inputs, builder);
        self.holdings
            .add_change(row, slot, outputs.remove(outputs.len() - 1));
        (draft, outputs)
    }

    /// Adds `inputs` and the signer's change to `builder`. Also returns the outputs.
    pub(super) fn balance_transaction(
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
        let (signers, change_address) = (
            self.select_signers(row, inputs),
            self.create_change_address(row),
        );
        let builder = inputs.iter().fold(builder, |builder, input| {
            builder.add_input(input.reference, &input.output)
        });
        let revision = self.holdings.states.get_revision(self.row_index as u32);
        let builder = builder
            .set_padding_seed(self.row_index as u64)
            .set_ttl(self.config.get_slot(self.get_expiry_time(row)))
            .pad_to(if self.workload.has_padding {
                row.size_bytes.into()
            } else {
                0
            });
        let signer_count = signers.list_keys(self.workload, row).len();
        // Without room for padding, a row can equal the failed row whose inputs it spends again.
        let mut fee_percent = row.compute_fee_percent(revision).into();
        let (transaction, outputs) = loop {
            let transaction = builder
                .clone()
                .set_fee_percent(fee_percent)
                .balance(
                    &self.config.initial_parameters.ledger,
                    &change_address,
                    signer_count,
                )
                .expect("genesis funds cover every row");
            let outputs = transaction.get_outputs();
            let prefix = std::array::from_fn(|index| outputs[0].0.transaction_id.0.0[index]);
            if self
                .id_prefixes
                .as_mut()
                .is_none_or(|prefixes| prefixes.insert(prefix))
            {
                break (transaction, outputs.into_iter());
            }
            fee_percent += 1;
        };
        let row_index = Some(self.row_index as u32);
        let effects = RowEffects {
            output_growth: outputs.len() as i16 - inputs.len() as i16,
            parent_rows,
            ..RowEffects::default()
        };
        let outputs = outputs.map(|(reference, output)| ExpectedOutput {
            reference,
            output,
            row_index,
            revision,
        });
        (
            Draft {
                transaction,
                signers,
                effects,
            },
            outputs.collect(),
        )
    }

    pub(super) fn get_expiry_time(&self, row: &Row) -> Timestamp {
        self.load_start
            + Duration::from_millis(row.offset_ms.into())
            + Duration::from_secs(row.ttl_s.into())
    }

    fn create_order_script(&self, trader: u32, market: u16) -> NativeScript {
        let funds = &self.workload.funds;
        NativeScript::require_any_key(&[
            funds.traders[&trader].key_hash,
            funds.batchers[&market.into()].key_hash,
        ])
    }
}
