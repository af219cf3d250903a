# Probes had no rate limit

**Found by** a model that reviewed protocol version 3, by reading.

**Symptom.** A node answered each of 10,000 probes of one peer, at the highest priority of its uplink.

**Cause.** Probes bypass the score that pays for the messages of diffusion.

**Fix.** Each peer gets 20 replies a second. A correct node sends at most ten probes a second, and none while its previous one to that peer is
unanswered. The newest probe above the limit is answered once the limit permits.

**Failed attempt.** The first fix dropped such probes. A reviewing tester, a model, stepped a relay's clock back by 40 s. The relay's time then ran
eight times slower, so it dropped a probe of each correct pool, and they never probed it again. With the relay as their only peer, no endorser block was
certified in 55 s. `newest_probe_above_the_rate_limit_is_answered_later` failed on that fix.

**Cost.** None for correct peers.

**Tests.** `probes_of_one_peer_have_a_rate_limit` was an expected failure. `every_probe_of_a_correct_peer_is_answered` checks the other side.
