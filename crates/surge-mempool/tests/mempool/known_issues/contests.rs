//! A contest that a rival wins although it cannot pay.

use crate::contests::Race;

#[test]
#[should_panic(expected = "the EB omits the liquidation")]
fn a_rival_that_cannot_pay_does_not_delay_a_liquidation() {
    let mut race = Race::new();
    race.node.add_body(&[&race.orders]);
    let unsent = race.node.network.create_payment(2);
    let (missing, output) = unsent.iter_outputs().next().unwrap();
    race.receive_spend(
        race.begin_spend(2, 1_000)
            .add_reference_input(missing, &output.to_output()),
        0,
    );
    let liquidation = race.receive_spend(race.begin_spend(1, 100), 0);
    assert_eq!(race.node.select_body(40_000), [liquidation.id()]);
    assert_eq!(
        race.select_spends(),
        [liquidation.id()],
        "the EB omits the liquidation"
    );
}
