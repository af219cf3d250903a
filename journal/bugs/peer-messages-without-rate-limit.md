# Three peer messages had no rate limit

**Found by** a developer, a model, by reading every handler of a peer message after [the same fault in probes](probes-without-rate-limit.md).

**Symptom.** One peer could fill a node's uplink with replies that precede the data of endorser blocks. In unit tests, a node answered all of 10,000 clock queries and
1,000 full claims, and sent 5 MB of refusals, without any time passing.

**Cause.** These replies bypass the score that pays for the messages of diffusion.

**Fix.** Each has a limit per peer.

| Message | Limit | Above it |
|---|---|---|
| Clock query | One a second, on monotonic time | The last one is answered later, because a peer never repeats a query |
| Claim | 8,000 keys a second, which is the most that a node sends | It is ignored. Silence grants a claim |
| Forwarded batch that finds the peer's queue full | Refusals take a sixteenth of the link | It gets no reply. The sender times out and forwards it again |

**Cost.** A relay with a much faster link than an overloaded pool's may learn of some refusals only by its timeout.

**Tests.** `queries_of_one_peer_have_a_rate_limit_and_the_last_one_is_answered`, `denials_for_one_peer_have_a_rate_limit_that_a_correct_peer_does_not_reach` and
`refusals_of_unverified_transactions_take_a_bounded_part_of_the_link` in `surge-protocol` failed before.
