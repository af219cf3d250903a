//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

use super::*;

#[test]
#[should_panic(expected = "the producer ignores the clocks of its relays")]
fn relays_outvote_the_wrong_clock_of_their_producer() {
    // Relays share the stake of their producer.
    let mut fixture = Fixture::new(24 * HOUR_MS, &[(OWN_STAKE / 2, true, 0); 2]);
    fixture.run_for(20, 24 * HOUR_MS);
    assert_eq!(
        fixture.clock.find_problem(),
        Some(Problem::ClockDisagreement),
        "the producer ignores the clocks of its relays"
    );
}
