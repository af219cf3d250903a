//! Builds the parts of transactions that the validators of the example exchange check.

use minicbor::{bytes::ByteSlice, data::Tagged};
use surge_crypto::{Hash28, codec};
use surge_ledger::{
    Address, AssetId, Coin, Datum, ExUnits, NativeScript, Output, OutputReference, RedeemerPointer,
    RedeemerTag, TransactionBuilder, Value,
};

use super::{
    LoadGenerator,
    holdings::{ExpectedOutput, OutputQueue},
    transactions::Draft,
};
use crate::workload::{
    funds::{MIN_OUTPUT_COIN, ORDER_PRICE, REFERENCE_SCRIPT_COIN},
    row::Row,
    validators::{ORDER_VALIDATOR, POSITION_VALIDATOR, Validator, is_price_visible},
};

const DEBT: Coin = MIN_OUTPUT_COIN;
const MIN_COLLATERAL_PERCENT: u64 = 150;
/// Puts a position of one token below its collateral ratio.
const TOKEN_PRICE: Coin = DEBT * 140 / 100;

// A test keeps these budgets close to what evaluation returns.
const CANCEL_UNITS: ExUnits = ExUnits {
    memory: 26_000,
    steps: 9_000_000,
};
const LIQUIDATION_UNITS: ExUnits = ExUnits {
    memory: 220_000,
    steps: 80_000_000,
};

/// Returns the budget for one of `order_count` orders. Its validator searches the inputs and outputs.
fn compute_fill_units(order_count: u64) -> ExUnits {
    ExUnits {
        memory: 100_000 + 11_500 * order_count,
        steps: 36_000_000 + 6_400_000 * order_count,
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

pub(super) fn create_order_output(trader: Hash28, value: &Value) -> Output {
    let datum = codec::encode(&Record::new((trader, ORDER_PRICE)));
    create_datum_output(&ORDER_VALIDATOR.address, value, &datum)
}

/// Returns a payment that counts only for the input `spent`.
fn create_payment(spent: OutputReference, address: &Address, coin: Coin) -> Output {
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
    pub(super) fn build_deployment(&mut self, row: &Row) -> Draft {
        let (address, value) = (
            &self.workload.funds.get_signer(row).address,
            Value::from_coin(REFERENCE_SCRIPT_COIN),
        );
        let builder = [&ORDER_VALIDATOR, &POSITION_VALIDATOR]
            .into_iter()
            .map(|validator| {
                Output::with_script(address, &value, None, Some(validator.get_script()))
                    .expect("the validator is well formed")
            })
            .fold(TransactionBuilder::new(), TransactionBuilder::add_output);
        let (draft, outputs) = self.fund_from_operator(row, builder);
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
        let loans = &mut self.holdings.get_market(row.market).loans;
        let is_visible = |price: &&ExpectedOutput| {
            price
                .row_index
                .is_some_and(|index| is_price_visible(&rows[index as usize], row))
        };
        let price = loans.prices.iter().rfind(is_visible).cloned();
        [
            loans.positions.assign_output(self.row_index),
            price.expect("a price precedes each liquidation"),
        ]
    }

    pub(super) fn build_validated_liquidation(&mut self, row: &Row) -> Draft {
        let [position, price] = self.select_loan(row);
        let lender = &self.workload.funds.operators[&row.market.into()].address;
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

    /// `inputs` has one order of each of `traders`, and then the pool output.
    pub(super) fn begin_validated_settlement(
        &self,
        row: &Row,
        traders: &[u32],
        inputs: &[ExpectedOutput],
    ) -> TransactionBuilder {
        let funds = &self.workload.funds;
        let units = compute_fill_units(traders.len() as u64);
        let collateral = funds.collateral[&funds.get_signer(row).key_hash];
        let builder = self.begin_validated_spend(&ORDER_VALIDATOR, collateral);
        traders
            .iter()
            .zip(inputs)
            .fold(builder, |builder, (trader, order)| {
                let payment = create_payment(
                    order.reference,
                    &funds.traders[trader].address,
                    funds.unit_coin + ORDER_PRICE,
                );
                add_redeemer(builder.add_output(payment), order, inputs, units)
            })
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
