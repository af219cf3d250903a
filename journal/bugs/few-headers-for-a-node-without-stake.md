# A node without stake got only 40 headers a second from its only peer

**Found by** the consensus tester, a model. It is what [the first fix](slow-convergence-after-long-outage.md) left.

**Symptom.** After an outage of 3,600 empty blocks, a relay with one peer missed the 60 s (simulated).

**Cause.** Only peers with stake shared the further 120 headers a second.

**Fix.** A second shared allowance, of 160 a second, counts every request of the peers without stake. One that has used up its own 40 is served while that
has tokens. Four such peers could already take 160, so attackers gain nothing, and they cannot use up the pools' allowance.

**Cost.** One peer without stake can take about 160 kB/s of an uplink instead of 40.

**What remains.** The rate is still bounded: by calculation, one peer supplies at most about 10,000 headers in a minute, which are seven hours. A
round trip of 300 ms halves that, and three other busy peers without stake restore the old limit.

That stays open, and `one_peer_serves_the_headers_of_twelve_hours_within_60_s` is expected to fail. No fix was built, because none removes the bound: a node verifies every header, and by calculation
a 10 Mb/s link carries those of about two days in a minute. Reaching that needs pipelined requests, and replies at the lowest priority. It would help only a nearly empty chain, because seven hours at
15 tx/s also have 190 MB of bodies, which take 150 s.

**Tests.** `relay_with_one_peer_converges_after_thousands_of_empty_blocks` was an expected failure.
`peers_without_stake_borrow_only_the_allowances_that_others_leave` checks the bound.
