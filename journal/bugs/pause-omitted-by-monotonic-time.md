# A node denied a confirmed payment after a pause that monotonic time omitted

**Found by** the history tester, a model, on node processes.

**Symptom.** A pool was paused for a minute, with clocks that emulate a virtual machine: only the wall clock counted the pause. For about 0.06 s afterwards it was `synced`, and answered 404 for a payment confirmed 41 s earlier.

**Cause.** The pause looks like a forward step, which the protocol's time ignores until peers confirm it. So the evidence of a majority did not age. The API's check for a suspension read only the uptime.

**Fix.** An unaccepted forward step adds to the age of the evidence. The node queries its peers' clocks at once, and the step stops counting when later reports refute it. Earlier reports
are relative to monotonic time, so they would refute a real pause too. The API also measures the age of the last tick by the wall clock.

**Cost.** A wrong forward step can cause 503 for a round trip, or for up to 4 s if a query was outstanding. A node to which no peer with stake reports its clock reports no absence during a step that exceeds the evidence's lifetime.

**Tests.** `pause_that_monotonic_time_omits_ages_the_evidence` and `forward_step_ages_the_evidence_until_a_later_report_refutes_it` in `surge-protocol`, and
`view_from_before_a_pause_that_the_uptime_omits_answers_503` in `surge-node`.

**Review.** A tester, a model, showed the shared pause on node processes. One paused pool with 1% suffices, because only the peers that have answered since the step count.
The 404 lasted 0.3 s, or up to 12 s while the other pools stayed unreachable.

**Second fix.** A report omits an unaccepted step, so a peer that shared the pause refuted it. That peer now sends `SuspectReport`, which refutes nothing, and reads its wall clock before it answers, because the
query can precede its first tick. Stake that has not answered counts against the refutation, which also covers a paused minority whose wall clock omits the pause too. That count alone would have left a producer and its relay on one host.
A peer before wire version 5 cannot report its step, so a node among such peers reports no absence during a wrong forward step that exceeds the evidence's lifetime. It is not ready then anyway.

`pause_that_the_peers_share_ages_the_evidence`, `minority_of_the_connected_stake_does_not_refute_a_pause` and `report_of_a_version_that_omits_steps_does_not_refute_a_forward_step` failed before.
The first had a scripted report, equal to that of a peer without a pause. It now takes the answer of a second node.
