//! Builds the parts of transactions that the validators of the example exchange check.

use itertools::Itertools;
use minicbor::{bytes::ByteSlice, data::Tagged};
use surge_crypto::codec;
use surge_ledger::{
    Address, AssetId, Coin, Datum, ExUnits, NativeScript, Output, OutputReference, RedeemerPointer,
    RedeemerTag, RewardAddress, StakeAction, TEST_NETWORK_ID, TransactionBuilder, Value,
};

use super::{
    LoadGenerator,
    batcher::Role,
    holdings::{ExpectedOutput, OutputQueue},
    transactions::Draft,
};
use crate::workload::{
    funds::{Account, MIN_OUTPUT_COIN, ORDER_PRICE, REFERENCE_SCRIPT_COIN},
    row::Row,
    validators::{
        ORDER_VALIDATOR, POOL_VALIDATOR, POSITION_VALIDATOR, REACTION_TIME_MS, Validator,
    },
};

const DEBT: Coin = MIN_OUTPUT_COIN;
const MIN_COLLATERAL_PERCENT: u64 = 150;
/// Puts a position of one token below its collateral ratio.
const TOKEN_PRICE: Coin = DEBT * 140 / 100;

/// The price of a resting order, which is above what any pool may pay.
const RESTING_PRICE: Coin = 2 * ORDER_PRICE;

// A test keeps these budgets close to what evaluation returns.
const CANCEL_UNITS: ExUnits = ExUnits {
    memory: 45_000,
    steps: 18_000_000,
};
const LIQUIDATION_UNITS: ExUnits = ExUnits {
    memory: 220_000,
    steps: 80_000_000,
};

/// Returns the budget for one of `order_count` orders. Its validator searches the inputs.
fn compute_fill_units(order_count: u64) -> ExUnits {
    ExUnits {
        memory: 50_000 + 4_000 * order_count,
        steps: 20_000_000 + 2_700_000 * order_count,
    }
}

/// Returns the budget for the withdrawal, whose validator checks the payments for `order_count` orders.
fn compute_batch_units(order_count: u64) -> ExUnits {
    ExUnits {
        memory: 60_000 + 80_000 * order_count,
        steps: 30_000_000 + 30_000_000 * order_count,
    }
}

/// Returns the budget for the pool, whose validator searches the inputs and outputs.
fn compute_pool_units(order_count: u64) -> ExUnits {
    ExUnits {
        memory: 400_000 + 20_000 * order_count,
        steps: 130_000_000 + 10_000_000 * order_count,
    }
}

/// The loans of one market.
#[derive(Default)]
pub(super) struct Loans {
    positions: OutputQueue,
    prices: Vec<ExpectedOutput>,
}

/// Plutus data with the constructor index 0.
type Record<Fields> = Tagged<121, Fields>;

pub(super) fn create_datum_output(address: &Address, value: &Value, datum: &[u8]) -> Output {
    Output::with_attachments(address, value, Some(Datum::Inline(datum)), None)
        .expect("the datum is valid Plutus data")
}

/// Returns a payment that counts only for the input `spent`. The validators accept no stake credential.
fn create_payment(spent: OutputReference, payee: &Account, coin: Coin) -> Output {
    let address = &Address::new(TEST_NETWORK_ID, payee.address.payment_credential(), None);
    let datum = codec::encode(&Record::new(spent));
    create_datum_output(address, &Value::from_coin(coin), &datum)
}

/// Gives `units` to the validator of `input`, which is among all `inputs` of the transaction.
fn add_redeemer(
    builder: TransactionBuilder,
    input: &ExpectedOutput,
    inputs: &[ExpectedOutput],
    units: ExUnits,
) -> TransactionBuilder {
    let preceding = inputs
        .iter()
        .filter(|other| other.reference < input.reference);
    let pointer = RedeemerPointer {
        tag: RedeemerTag::Spend,
        index: preceding.count() as _,
    };
    builder.set_redeemer(pointer, &[0], units)
}

impl LoadGenerator<'_> {
    /// Returns whether the current row is an order whose price no batcher pays.
    pub(super) fn is_resting_order(&self) -> bool {
        (self.workload.exchange.as_ref())
            .is_some_and(|exchange| exchange.resting_orders.contains(&(self.row_index as u32)))
    }

    pub(super) fn create_order_output(&self, row: &Row, value: &Value) -> Output {
        let funds = &self.workload.funds;
        let price = if self.is_resting_order() {
            RESTING_PRICE
        } else {
            ORDER_PRICE
        };
        let datum = codec::encode(&Record::new((funds.get_signer(row).key_hash, price)));
        let address =
            ORDER_VALIDATOR.get_market_address(funds.batchers[&row.market.into()].key_hash);
        create_datum_output(&address, value, &datum)
    }

    /// Publishes the validators, and registers the account from which settlements withdraw.
    pub(super) fn build_deployment(&mut self, row: &Row) -> Draft {
        let (address, value) = (
            &self.workload.funds.get_signer(row).address,
            Value::from_coin(REFERENCE_SCRIPT_COIN),
        );
        let builder = [&ORDER_VALIDATOR, &POSITION_VALIDATOR, &POOL_VALIDATOR]
            .into_iter()
            .map(|validator| {
                Output::with_script(address, &value, None, Some(validator.get_script()))
                    .expect("the validator is well formed")
            })
            .fold(TransactionBuilder::new(), TransactionBuilder::add_output)
            .add_stake_action(StakeAction::Register {
                credential: ORDER_VALIDATOR.address.payment_credential(),
                deposit: None,
            })
            .add_deposit(self.config.initial_parameters.ledger.key_deposit);
        let (mut draft, outputs) = self.fund_from_operator(row, builder);
        draft.effects.has_stake_action = true;
        self.reference_scripts = outputs;
        draft
    }

    pub(super) fn build_position(&mut self, row: &Row) -> Draft {
        let funds = &self.workload.funds;
        let operator = funds.get_signer(row).key_hash;
        let datum = Record::new((
            operator,
            operator,
            DEBT,
            MIN_COLLATERAL_PERCENT,
            funds.token.policy,
            <&ByteSlice>::from(&funds.token.name[..]),
            self.create_oracle_policy(row).hash(),
        ));
        let value = Value::from_coin(funds.unit_coin).with_asset(funds.token.clone(), 1);
        let output =
            create_datum_output(&POSITION_VALIDATOR.address, &value, &codec::encode(&datum));
        let (draft, mut outputs) =
            self.fund_from_operator(row, TransactionBuilder::new().add_output(output));
        self.holdings
            .get_market(row.market)
            .loans
            .positions
            .unassigned
            .push_back(outputs.remove(0));
        draft
    }

    /// The previous price stays unspent, so that its pending readers stay valid.
    pub(super) fn build_price(&mut self, row: &Row) -> Draft {
        let (funds, policy) = (&self.workload.funds, self.create_oracle_policy(row));
        let token = AssetId {
            policy: policy.hash(),
            ..funds.token.clone()
        };
        let expiry_ms = self.get_expiry_time(row).0 / 1_000;
        let output = create_datum_output(
            &funds.get_signer(row).address,
            &Value::from_coin(MIN_OUTPUT_COIN).with_asset(token.clone(), 1),
            &codec::encode(&Record::new((TOKEN_PRICE, expiry_ms))),
        );
        let builder = TransactionBuilder::new()
            .mint_asset(token, 1)
            .add_script(policy)
            .add_output(output);
        let (draft, mut outputs) = self.fund_from_operator(row, builder);
        self.markets
            .register_transaction(row.market, &outputs[0], Role::Price);
        self.holdings
            .get_market(row.market)
            .loans
            .prices
            .push(outputs.remove(0));
        draft
    }

    /// Returns the position that the liquidation `row` spends, and the price that it reads.
    pub(super) fn select_loan(&mut self, row: &Row) -> [ExpectedOutput; 2] {
        let rows = &self.workload.table.rows;
        // A liquidator of the exchange is scheduled with its price, and waits for its feed.
        let reaction_ms = if self.workload.has_exchange() {
            0
        } else {
            REACTION_TIME_MS
        };
        let loans = &mut self.holdings.get_market(row.market).loans;
        let is_visible = |price: &&ExpectedOutput| {
            price
                .row_index
                .is_some_and(|index| rows[index as usize].offset_ms + reaction_ms <= row.offset_ms)
        };
        let price = loans.prices.iter().rfind(is_visible).cloned();
        [
            loans.positions.assign_output(self.row_index),
            price.expect("a price precedes each liquidation"),
        ]
    }

    pub(super) fn build_validated_liquidation(&mut self, row: &Row) -> Draft {
        let [position, price] = self.select_loan(row);
        let lender = &self.workload.funds.operators[&row.market.into()];
        let inputs = [position, self.take_position(row.market)];
        let builder = self
            .begin_validated_spend(&POSITION_VALIDATOR, inputs[1].reference)
            .add_reference_input(price.reference, &price.output)
            .add_output(create_payment(inputs[0].reference, lender, DEBT));
        let builder = add_redeemer(builder, &inputs[0], &inputs, LIQUIDATION_UNITS);
        let (mut draft, _) = self.balance_transaction(row, &inputs, builder);
        draft.effects.price_row = price.row_index;
        draft
    }

    pub(super) fn begin_validated_cancellation(
        &self,
        row: &Row,
        order: &ExpectedOutput,
    ) -> TransactionBuilder {
        let funds = &self.workload.funds;
        let trader = funds.get_signer(row).key_hash;
        let builder = self
            .begin_validated_spend(&ORDER_VALIDATOR, funds.collateral[&trader])
            .add_required_signer(trader);
        add_redeemer(builder, order, std::slice::from_ref(order), CANCEL_UNITS)
    }

    /// `inputs` has one order of each of `traders`, and then the batcher's own outputs.
    pub(super) fn begin_validated_settlement(
        &self,
        row: &Row,
        traders: &[u32],
        inputs: &[ExpectedOutput],
    ) -> TransactionBuilder {
        let funds = &self.workload.funds;
        let units = compute_fill_units(traders.len() as u64);
        let collateral = funds.collateral[&funds.get_signer(row).key_hash];
        let address = RewardAddress {
            network_id: TEST_NETWORK_ID,
            credential: ORDER_VALIDATOR.address.payment_credential(),
        };
        let pointer = RedeemerPointer {
            tag: RedeemerTag::Withdrawal,
            index: 0,
        };
        let builder = self
            .begin_validated_spend(&ORDER_VALIDATOR, collateral)
            .add_stake_action(StakeAction::Withdraw { address, amount: 0 })
            .set_redeemer(pointer, &[0], compute_batch_units(traders.len() as u64));
        // The validator expects the payments in the order of the inputs.
        traders
            .iter()
            .zip(inputs)
            .sorted_by_key(|(_, order)| order.reference)
            .fold(builder, |builder, (trader, order)| {
                let payment = create_payment(
                    order.reference,
                    &funds.traders[trader],
                    funds.unit_coin + ORDER_PRICE,
                );
                add_redeemer(builder.add_output(payment), order, inputs, units)
            })
    }

    /// Adds the pool output after it has bought `token_count` tokens. Without `previous`, it opens the pool.
    pub(super) fn add_pool_purchase(
        &self,
        mut builder: TransactionBuilder,
        row: &Row,
        previous: Option<&ExpectedOutput>,
        inputs: &[ExpectedOutput],
        token_count: u64,
    ) -> TransactionBuilder {
        let funds = &self.workload.funds;
        let (batcher, token) = (funds.get_signer(row).key_hash, &funds.token);
        let mut value = Value::from_coin(funds.pool_coin);
        if let Some(pool) = previous {
            let script = &self.reference_scripts[POOL_VALIDATOR.output_index];
            builder = builder
                .add_reference_input(script.reference, &script.output)
                .add_required_signer(batcher);
            builder = add_redeemer(builder, pool, inputs, compute_pool_units(token_count));
            value = pool.output.value();
        }
        let value = Value::from_coin(value.coin - ORDER_PRICE * token_count)
            .with_asset(token.clone(), value.get_quantity(token) + token_count);
        let datum = Record::new((
            batcher,
            batcher,
            token.policy,
            <&ByteSlice>::from(&token.name[..]),
            ORDER_PRICE,
        ));
        builder.add_output(create_datum_output(
            &POOL_VALIDATOR.get_market_address(batcher),
            &value,
            &codec::encode(&datum),
        ))
    }

    fn begin_validated_spend(
        &self,
        validator: &Validator,
        collateral: OutputReference,
    ) -> TransactionBuilder {
        let script = &self.reference_scripts[validator.output_index];
        TransactionBuilder::new()
            .add_reference_input(script.reference, &script.output)
            .add_collateral(collateral)
    }

    fn create_oracle_policy(&self, row: &Row) -> NativeScript {
        NativeScript::require_any_key(&[self.workload.funds.get_signer(row).key_hash])
    }

    fn fund_from_operator(
        &mut self,
        row: &Row,
        builder: TransactionBuilder,
    ) -> (Draft, Vec<ExpectedOutput>) {
        let input = self.holdings.get_market(row.market).operator_funds.pop();
        self.balance_transaction(
            row,
            &[input.expect("genesis funds cover every row")],
            builder,
        )
    }
}
