# A reconnected minority stays on its fork while that is the longest

**Found by** the history tester, a model, on five node processes.

**Symptom.** A site with 24% of stake was cut off across two epoch boundaries, and its fork became the longest. It was still on that fork 242 s after the
reconnection, while the other site confirmed blocks.

**Cause.** The majority's newest certificates had a committee that the minority did not know, so it needed an older proof. It requested only proofs up to the last
height with a known committee on its own fork. The majority had more blocks in that epoch, and all its new proofs were above that height. In the opposite
case, with fewer blocks, the request descended by one proof per round trip.

**Fix.** A node that has executed its chain beyond its finalized block searches the proofs of each such peer by bisection, between that block and the height that the
peer reports. Its own fork gives only the first estimate. A reply narrows only its sender's search, and takes effect only after verification against a committee
that the confirmed block determines, as before. The messages are unchanged.

**Cost.** Up to 10 proof requests per second to each peer that reports an unknown committee, instead of 10 in total.

**Test.** `proof_search` among the node tests of `surge-protocol`. Its three tests of a longer fork failed before the fix.
On processes with the fix, the small site converged within 4 s of the reconnection in 4 of 4 runs.
