# The API used a clock step that the node had rejected

**Found by** the core tester, a model.

**How it showed.** While a node's wall clock was 300 s ahead for 2 s, another node's pending payment got 404 and
vanished from `?pending=true`.

**Cause.** `ApiState::get_current_slot` read the wall clock. That slot decides validity, and selects the epoch of
accounts and parameters. The test for a suspended process read the wall clock too, so a step back could hide a suspension.

**Fix.** Each tick publishes the protocol's time. The API advances it, and detects a suspension, by the host's uptime.

**Cost.** None.

**Test.** `queries::the_current_slot_follows_the_state_machine_instead_of_the_wall_clock` in `surge-api/tests/api`.
It failed before the fix.
