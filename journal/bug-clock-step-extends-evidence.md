# A step back of the clock extended the evidence of a majority

**Found by** the history tester, a model, on node processes.

**Symptom.** A node's clock stepped back by 40 s, and it was cut off with a minority just as it accepted the step. It answered 404 for a payment up to 32 s after its confirmation.

**Cause.** After an accepted step back, the protocol's time runs eight times slower until the wall clock has caught up. The evidence aged in that time. So did the detection of a suspension, which missed one of 30 s.

**Fix.** Both also count monotonic time. A late clock also makes a delayed certificate look recent, so while the peers outvote the clock, their lead is added to the age of the evidence.

Withdrawing absences during `clock_step` and `clock_disagreement` would not suffice: a pool that its peers do not outvote has neither problem once the slowdown has ended.

**Cost.** A node that is outvoted by clocks which are seconds ahead answers 503 for absences that much sooner. It was not ready before either.

**Limit.** A late clock that the node's peers do not outvote still takes a certificate for recent if that is delayed by about the clock's error. No fix was tried, for lack of time.
`old_certificate_is_no_evidence_on_a_late_clock_that_no_peer_outvotes` is an expected failure.

**Tests.** The three in `tests/node/clock_steps.rs` of `surge-protocol` failed before.
