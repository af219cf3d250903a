# A new node whose clock preceded the genesis was synced at height 0

**Found by** the history tester, a model, on node processes.

**Symptom.** A new relay started with its clock a day behind, on a younger chain in its third epoch. It reported `synced`, answered 404 for confirmed payments, and listed spent outputs.

**Cause.** The genesis stands in for the votes of round 0, so that a new network is ready at once. Only the local clock said that this round had not passed.

**Fix.** The genesis is no evidence once any peer's clock, or any certificate that a peer claims, is past its lifetime. Weighing those peers by stake would not suffice: a new node knows only the stake of the genesis.

A reviewing tester, a model, showed on node processes that the first fix ended when those peers disconnected. The node now retains the refutation until it restarts.

The same tester put the node behind a relay whose clock was equally late. A node whose own clock does not refute the genesis now sends `GenesisRefuted` once to each peer, which forwards it in turn.
Requiring a peer's `Live` instead would deadlock a launch, because each node would wait for another.

**Limit.** A relay before wire version 5 forwards nothing. Late nodes of which none has reached a correct one [cannot tell that from a launch](lost-record-and-clock-step.md).

**Cost.** Any peer can keep the nodes of a new chain from being ready until its first votes. They sign and admit meanwhile. The reviewing tester showed that a rolling restart does not end this, because peers resend the refutation.
That stays open: a node cannot tell a fast peer that has left from a correct one that has left a group of late nodes, and dropping the refutation would restore their 404.
`rolling_restart_before_a_launch_clears_a_false_refutation_of_the_genesis` is an expected failure.

**Tests.** `genesis_is_no_evidence_once_any_peer_reports_a_later_time_or_round` in `surge-protocol` failed before the first two fixes, and
`genesis_is_no_evidence_behind_an_equally_late_relay_that_has_refuted_it` before the third.
