//! Races between a cancellation and a settlement of one order.

use surge_ledger::{
    Address, Credential, ExUnits, Language, Output, RedeemerPointer, RedeemerTag, Script,
    TEST_NETWORK_ID, TransactionBuilder, TransactionId, Value,
};

use surge_core::SubmitError;

use crate::node::*;

/// `(program 1.1.0 (lam context (con unit ())))`.
const VALIDATOR: [u8; 6] = [0x45, 1, 1, 0, 0x24, 0x99];
const UNITS: ExUnits = ExUnits {
    memory: 10_000,
    steps: 10_000_000,
};

/// A node that has received a transaction with two orders.
pub struct Race {
    pub node: TestNode,
    pub orders: Transaction,
}

impl Race {
    pub fn new() -> Self {
        let network = create_network();
        let credential = Credential::Script(Script::from_plutus(Language::V3, &VALIDATOR).hash());
        let order = Output::new(
            &Address::new(TEST_NETWORK_ID, credential, None),
            &Value::from_coin(10_000_000),
        );
        let orders = network.sign_transaction(
            network
                .begin_payment(0)
                .add_output(order.clone())
                .add_output(order),
        );
        let mut node = TestNode::new(&network);
        node.receive_transactions(std::slice::from_ref(&orders));
        Self { node, orders }
    }

    pub fn begin_spend(&self, order_count: usize, fee_percent: u64) -> TransactionBuilder {
        let builder = TransactionBuilder::new()
            .add_plutus_script(Language::V3, &VALIDATOR)
            .add_collateral(self.node.network.funds[1].0)
            .set_fee_percent(fee_percent);
        self.orders.iter_outputs().take(order_count).fold(
            builder,
            |builder, (reference, output)| {
                let pointer = RedeemerPointer {
                    tag: RedeemerTag::Spend,
                    index: reference.index.into(),
                };
                builder
                    .add_input(reference, &output.to_output())
                    .set_redeemer(pointer, &[0], UNITS)
            },
        )
    }

    /// Delivers the transaction of `builder` in a bundle, and lets `delay_s` pass.
    pub fn receive_spend(&mut self, builder: TransactionBuilder, delay_s: u32) -> Transaction {
        let transaction = self.node.network.sign_transaction(builder);
        self.node
            .receive_transactions(std::slice::from_ref(&transaction));
        self.node.advance_step();
        self.node.advance_seconds(delay_s);
        transaction
    }

    fn submit_cancellation(&mut self, fee_percent: u64) -> Result<(), SubmitError> {
        let cancellation = self
            .node
            .network
            .sign_transaction(self.begin_spend(1, fee_percent));
        self.node.submit_transaction(&cancellation)
    }

    pub fn select_spends(&self) -> Vec<TransactionId> {
        let mut ids = self.node.select_all();
        ids.retain(|id| *id != self.orders.id());
        ids
    }
}

#[test]
fn a_settlement_and_its_child_beat_a_cancellation_that_arrived_just_before() {
    let mut race = Race::new();
    race.receive_spend(race.begin_spend(1, 100), 1);
    assert_eq!(race.select_spends(), []);
    let settlement = race.receive_spend(race.begin_spend(2, 200), 0);
    let child = race.node.network.create_child(&settlement);
    race.node.receive_transactions(std::slice::from_ref(&child));
    for _ in 0..5 {
        assert_eq!(race.select_spends(), collect_ids([&settlement, &child]));
        race.node.advance_seconds(1);
    }
}

#[test]
fn an_early_cancellation_beats_any_fee() {
    let mut race = Race::new();
    let cancellation = race.receive_spend(race.begin_spend(1, 100), 2);
    race.node.advance_step();
    assert_eq!(race.select_spends(), [cancellation.id()]);
    race.receive_spend(race.begin_spend(2, 1_000), 0);
    assert_eq!(race.select_spends(), [cancellation.id()]);
}

#[test]
fn a_lone_spend_waits_unless_it_is_urgent_or_has_outbid_a_rival() {
    let mut race = Race::new();
    let urgent = race.receive_spend(race.begin_spend(1, 400), 0);
    assert_eq!(race.select_spends(), [urgent.id()]);

    let mut race = Race::new();
    race.receive_spend(race.begin_spend(2, 100), 0);
    let highest_bid = race.receive_spend(race.begin_spend(1, 200), 0);
    assert_eq!(race.select_spends(), [highest_bid.id()]);

    let mut race = Race::new();
    race.node.add_body(&[&race.orders]);
    let liquidation = race.receive_spend(race.begin_spend(1, 100), 0);
    assert_eq!(race.select_spends(), []);
    race.node.advance_seconds(3);
    assert_eq!(race.select_spends(), [liquidation.id()]);
}

#[test]
fn a_rival_that_cannot_pay_does_not_delay_an_urgent_liquidation() {
    let mut race = Race::new();
    race.node.add_body(&[&race.orders]);
    let unsent = race.node.network.create_payment(2);
    let (missing, output) = unsent.iter_outputs().next().unwrap();
    race.receive_spend(
        race.begin_spend(2, 1_000)
            .add_reference_input(missing, &output.to_output()),
        0,
    );
    let liquidation = race.receive_spend(race.begin_spend(1, 400), 0);
    assert_eq!(race.select_spends(), [liquidation.id()]);
    assert_eq!(race.node.select_body(40_000), [liquidation.id()]);

    race.node
        .receive_transactions(&create_payments(&race.node.network, 100..700));
    let full_eb = race.node.select_endorser_block(100_000).unwrap();
    assert!(collect_ids(full_eb.iter_transactions()).contains(&liquidation.id()));
}

#[test]
fn an_urgent_spend_excludes_a_settlement_from_an_eb_only_if_it_pays_more() {
    for (fee_percent, is_settled) in [(400, true), (2_000, false)] {
        let mut race = Race::new();
        race.node.add_body(&[&race.orders]);
        race.node.reserves_for_bodies = true;
        race.node
            .receive_transactions(&create_payments(&race.node.network, 100..700));
        let urgent = race.receive_spend(race.begin_spend(1, fee_percent), 0);
        let settlement = race.receive_spend(race.begin_spend(2, 250).pad_to(8_000), 0);
        let ids = race.select_spends();
        assert!(!ids.contains(&urgent.id()));
        assert_eq!(ids.contains(&settlement.id()), is_settled);
    }
}

#[test]
fn a_bundled_spend_reserves_its_input_for_five_seconds_without_renewal() {
    let mut race = Race::new();
    for fee_percent in 200..204 {
        race.receive_spend(race.begin_spend(2, fee_percent), 1);
        assert!(matches!(
            race.submit_cancellation(100),
            Err(SubmitError::Conflict(_))
        ));
    }
    race.receive_spend(race.begin_spend(2, 250), 1);
    race.submit_cancellation(100).unwrap();
}

#[test]
fn a_reservation_refuses_neither_an_urgent_nor_a_bundled_transaction() {
    for fee_percent in [100, 400] {
        let mut race = Race::new();
        race.receive_spend(race.begin_spend(2, 200), 0);
        race.receive_spend(race.begin_spend(1, 100), 0);
        race.submit_cancellation(fee_percent).unwrap();
    }
}

#[test]
fn a_spend_that_no_eb_can_select_reserves_nothing() {
    for has_short_ttl in [false, true] {
        let mut race = Race::new();
        let (builder, config) = (race.begin_spend(2, 200), &race.node.network.config);
        let slot = config.get_slot(config.start_time + std::time::Duration::from_secs(20));
        let builder = if has_short_ttl {
            builder.set_ttl(slot)
        } else {
            builder.set_valid_from(slot)
        };
        race.receive_spend(builder, 0);
        race.submit_cancellation(100).unwrap();
    }
}

#[test]
fn a_rival_that_cannot_pay_delays_a_cancellation_by_at_most_five_seconds() {
    let mut race = Race::new();
    race.node.add_body(&[&race.orders]);
    let cancellation = race.receive_spend(race.begin_spend(1, 100), 0);
    // Its scripts cannot run without this input.
    let unsent = race.node.network.create_payment(2);
    let (missing, output) = unsent.iter_outputs().next().unwrap();
    race.receive_spend(
        race.begin_spend(2, 200)
            .add_reference_input(missing, &output.to_output()),
        4,
    );
    assert_eq!(race.select_spends(), []);
    assert_eq!(race.node.select_body(40_000), [cancellation.id()]);
    race.node.advance_seconds(1);
    assert_eq!(race.select_spends(), [cancellation.id()]);
}

#[test]
fn a_rebuilt_settlement_beats_a_cancellation_of_an_order_that_has_landed_meanwhile() {
    let mut race = Race::new();
    let (pool, output) = race.node.network.funds[2].clone();
    race.receive_spend(race.begin_spend(2, 250).add_input(pool, &output), 4);
    let rival = race.node.network.create_payment(2);
    race.node.add_body(&[&race.orders, &rival]);
    race.receive_spend(race.begin_spend(1, 100), 1);
    assert_eq!(race.select_spends(), []);
    let rebuilt = race.receive_spend(race.begin_spend(2, 200), 4);
    assert_eq!(race.select_spends(), [rebuilt.id()]);
}

#[test]
fn a_cancellation_waits_longer_for_a_settlement_while_bundles_spread_slowly() {
    let mut race = Race::new();
    for fund_index in 10..14 {
        let (network, slot) = (&race.node.network, race.node.get_slot());
        let data = network.create_endorser_block(slot, &[network.create_payment(fund_index)]);
        race.node.advance_seconds(4);
        race.node.add_bundle(data.bundles[0].clone());
        race.node.announce_endorser_block(&data);
        race.node.commit_branch();
    }
    race.receive_spend(race.begin_spend(1, 100), 5);
    assert_eq!(race.select_spends(), []);
    let settlement = race.receive_spend(race.begin_spend(2, 200), 0);
    assert_eq!(race.select_spends(), [settlement.id()]);
}
