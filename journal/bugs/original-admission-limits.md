# Five relaxed tests of admission and selection stay expected failures

**Found by** a model that compared the tests with their history. They are in `known_issues::original_limits`. No fix was built, for these reasons.

- `a_rival_that_cannot_pay_does_not_delay_a_liquidation` needs an EB to take a lone spend at once if its only rival is invalid. `a_rebuilt_settlement_beats_a_cancellation_of_an_order_that_has_landed_meanwhile` needs it to wait in that state, because a batcher that has lost an input sends its settlement again. The two rivals differ only in why their input is missing, which the sender chooses. A ranking block can take the spend meanwhile, and an urgent fee avoids the wait.
- `a_gateway_queues_28_s_of_the_capacity` needs 280 admissions of the burst for which `a_gateway_queues_at_most_20_s_of_the_capacity` needs 201.
- The other three pin thresholds of the former rule of admission. Meeting them means tuning the present rule again on the fee-war scenarios, which was not tried.
