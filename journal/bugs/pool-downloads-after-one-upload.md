# A pool that answers one request keeps its full share of honest uplinks

**Open.** A developer, a model, found it by argument, and a unit test reproduces it. No new fix was built.

**Symptom.** A pool that uploads one bundle per connection, and then offers nothing, is served like any other.

**Cause.** One answered request ends the rule for [pools that only download](../link-accounts.md#pools-that-only-download), and only a timeout restores it.
A pool that offers nothing gets no request that could time out.

**Why it stays.** One connection cannot tell that pool from a correct one downstream of a gateway, which also has nothing new to offer.

| Option | Objection |
|---|---|
| Service in proportion to uploads | Built in `cc902c0`. Thirty correct nodes behind a gateway had 855 timeouts and replaced 44 peers (simulated) |
| The answer expires after some time or some bytes | By argument, it demotes those same correct peers, while the faulty pool uploads one small bundle of its own per period. The test would pass, and the attack would remain |
| Requests for bundles that the node already has, as a check | The pool answers those few, and still offers nothing |

**Test.** `pool_that_stops_uploading_after_one_reply_gets_only_spare_capacity` is expected to fail.
