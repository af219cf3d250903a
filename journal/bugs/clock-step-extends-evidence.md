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

**Limit.** Peers that share the late clock, and that see no later clocks, discard the bound. A node among them [cannot tell that from a step of the whole network](lost-record-and-clock-step.md).

## Open

A reviewing tester, a model, found these on node processes. Each has an expected failure in `clock/tests.rs`.

**One equally late relay hides the lead.** A gateway that was 45 s late dialed a correct relay and an equally late one, both cut off from the pools. It answered 404 for a confirmed payment for 6 to 7 s, and for 8 s if it dialed only the late relay.
The lead is the minimum of the reports, and the late relay's is zero. No fix was kept, because the two situations are indistinguishable: shift every clock by 45 s, and the gateway and that relay are correct, the certificate is current, and one node is fast.
The gateway's inputs are the same, so any rule that answers 503 here lets one fast clock make a correct node with a correct relay unready.

An attempt omitted each `SuspectReport` from the minimum. It passed `late_node_with_a_late_relay_and_a_correct_one_ages_the_evidence`, but failed `one_fast_clock_does_not_age_the_evidence_of_a_node_with_a_correct_relay`,
because a correct relay with a fast upstream node sends that report too. Withdrawing the evidence if all peers send it has the same cost, and from a skew of 1 s, since the report has no size. A late relay that sees no later clock sends a plain report anyway.

**A fast only relay** made a correct gateway unready in 0 of 40 samples at 7 s, 12 at 9 s, and all at 13 s. That is the cost above: `fast_clock_of_the_only_relay_does_not_age_the_evidence`.

**A tie keeps the bound.** After all clocks but that of one of two relays stepped back by 20 s, the nodes behind both stayed unready until that relay was corrected. The inputs equal those of a node that stepped back wrongly with one relay, and gets certificates 20 s late.
Letting a tie or a timeout discard the bound would restore that 404, so the 503 stays: `one_uncorrected_relay_of_two_does_not_age_the_evidence`.

## Tests

The first three in `tests/node/clock_steps.rs` of `surge-protocol` failed before the first fix, and `old_certificate_is_no_evidence_on_a_late_clock_that_no_peer_outvotes` before the second.
