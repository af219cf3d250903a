# Probes had no rate limit

**Found by** a model that reviewed protocol version 3, by reading.

**Symptom.** A node answered each of 10,000 probes of one peer, at the highest priority of its uplink.

**Cause.** Probes bypass the score that pays for the messages of diffusion.

**Fix.** Each peer gets 20 replies a second. A correct node sends at most ten probes a second, and none while its previous one to that peer is
unanswered, so none of its probes is dropped.

**Cost.** None for correct peers.

**Tests.** `probes_of_one_peer_have_a_rate_limit` was an expected failure. `every_probe_of_a_correct_peer_is_answered` checks the other side.
