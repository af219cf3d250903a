# An earlier reset counted toward a later one

**Found by** a tester of the reset's fixes, a model, on node processes. Both of its cases are fixed, and a narrower one is open.

**Symptom.** Pools with 60%, 20% and 20% were reset, and the chain resumed. Later, only the first was reset. With the third, it undid a confirmed payment.

**Cause.** A reset vote names no particular reset, and a pool cast such votes in failing rounds until it had a certificate after the round of its command.
The third pool's clock had been an hour ahead during the first command. A pool that was not started since that command did the same, after any time.

**Fix.** The signing record has three more optional fields.

| Field | Rule |
|---|---|
| `vote_end_round` | A certificate of a round in which the pool could already sign ends its reset votes too. The round of its start would not do: one boot with a late clock would end them for good |
| `renewal_round` | A reset expires once the pool has been stopped for 15 minutes [in total](reset-expiry-regressions.md). A running pool renews it, so operators may take days to reach 75% |
| `reset_certificate` | The certificate of a reset outlasts the next one. The node applies it again, so ordinary diffusion takes it to a pool that missed it, and ends that pool's reset votes |

The expiry alone left the tester's second case failing, because its pool returns within two minutes. The certificate alone would race with the votes when a partition heals in mid-round. So the reset link that follows a reset
certificate differs from that one's link in its nominee, which is none or the justified block. Nodes agree on it as they do on the source of an ordinary link. Nominating the justified block is what a renewal does, and no validity rule changes.

**Cost.** A pool that is started over 15 minutes after the command, or whose clock was that far behind during it, reports `reset_expired` and needs the command again.

**What stays open.** A pool that is cut off from the resumed chain, or returns within 15 minutes, still counts toward a second reset whose pools have lost their records. It has the same files and inputs as one whose first reset is merely slow,
and so have they, so no rule tells the two runs apart. By argument, it also counts if its command came after the first reset's certificate, or under protocol version 1,
where only the race protects. A reviewer, a model, showed two more cases on node processes, with intact records. No fix of them was attempted, for lack of time:

- The pool has missed two resets. The link has only two forms, so the third equals the first. A third form would have to nominate another block, which binds the chain, or change the validity rules.
- Its finalized block is above the target of the reset certificate. `apply_link` then ignores that certificate, and both sides sign the link without a nominee. Applying it would take a pool below its finalized block. Using it only to select the link needs every node, including relays, to fetch and store a certificate that advances nothing.

The runbook's check before a second reset prevents both. These designs would cover more of that:

| Design | Why it was not built |
|---|---|
| The link names the newest round that it gives up | Pools lose different certificates, so they must agree on that round, and relays must learn it. Taking it from a peer's message lets a peer without stake block every reset |
| Each pool publishes the signed round of its command, and votes once 75% covers its lost certificate | Sound, but it needs a new signed message with its own diffusion and bounds, for which there was no time and no review |
| A reset expires at a fixed time, and a second one waits for that | All operators would have to act within that time, and a repeated reset would halt the chain for as long |
| An expiry below the time that a confirmation takes | That is under a minute, less than the start of a node can take |

**Tests.** In `tests/node/history_reset.rs`, `completed_reset_with_a_clock_that_was_ahead_gives_no_consent_to_a_later_reset`, `reset_expires_while_the_pool_is_stopped_until_the_command_is_repeated` and
`reset_of_a_pool_that_missed_the_resumption_does_not_count_toward_the_next_reset` failed before. The three `reset_of_a_pool_*` tests of its module `known_issues` are expected failures.
