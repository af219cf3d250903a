# A step back of the clock extended the evidence of a majority

**Found by** the history tester, a model, on node processes.

**Symptom.** A node's clock stepped back by 40 s, and it was cut off with a minority just as it accepted the step. It answered 404 for a payment up to 32 s after its confirmation.

**Cause.** After an accepted step back, the protocol's time runs eight times slower until the wall clock has caught up. The evidence aged in that time. So did the detection of a suspension, which missed one of 30 s.

**Fix.** Both also count monotonic time. A late clock also makes a delayed certificate look recent, so while the peers outvote the clock, their lead is added to the age of the evidence.

Withdrawing absences during `clock_step` and `clock_disagreement` would not suffice: a pool that its peers do not outvote has neither problem once the slowdown has ended.

**Cost.** A node that is outvoted by clocks which are seconds ahead answers 503 for absences that much sooner. It was not ready before either.

**A late clock that no peer outvotes**, such as that of a node behind a relay without stake, still took a certificate for recent if that was delayed by about the clock's error. Every certificate is
a signed lower bound on its voters' clocks, so the node now keeps the greatest bound in monotonic time, and adds its lead to the age of the evidence. A step back of the voters' own clocks would leave that bound wrong for good,
so later reports of most peers discard it. Peers of protocol version 1, which cannot report, count as doing so, and a pool with over half of the stake keeps no bound.

Counting every accepted step back instead was rejected: it would also age the evidence after the correction of a clock that was ahead, and miss a clock that is late from the start.

A node that has been late since its start, and whose every certificate was delayed, has no such bound. Only its peers' reports can tell, so the lead also counts if every dialed peer and every peer with stake has it.
The cost is 503 at a correct node whose only relay is many seconds ahead. Its inputs equal those of a late node behind a correct relay with a delayed upstream, so it cannot know.
`lead_of_all_dialed_and_staked_peers_ages_the_evidence` failed before.

**Limit.** Peers that share the late clock, and that see no later clocks, discard the bound. A node among them [cannot tell that from a step of the whole network](bug-lost-record-and-clock-step.md).

**Tests.** The first three in `tests/node/clock_steps.rs` of `surge-protocol` failed before the first fix, and `old_certificate_is_no_evidence_on_a_late_clock_that_no_peer_outvotes` before the second.
