# The limits on reset votes stopped valid resets

**Found by** a reviewer of [those limits](earlier-reset-counts-again.md), a model: the first four on node processes, the last in the code. All five are fixed.

| Symptom | Cause | Fix | Test in `tests/node/history_reset.rs`, which failed before |
|---|---|---|---|
| A pool ran for over 15 minutes without peers, and a restart expired its reset | Only a vote or a certificate stored the renewal | The pool stores it in each round until the reset completes | `reset_does_not_expire_while_the_pool_runs_without_peers` |
| One start with a late clock ended the reset votes of a majority pool without a record | `vote_end_round` fell below the round of the stored certificate | It is never lowered below a certificate that the pool already has. The next certificate still ends the votes | `start_with_a_clock_before_the_stored_certificate_does_not_end_the_reset_votes` |
| An expired pool that lacked no history withheld its reset vote without a problem | `reset_expired` required that ordinary votes are unsafe too | It is reported until a certificate completes the reset | `pool_that_lacks_no_history_reports_its_expired_reset_until_the_chain_resumes` |
| A pool that lost its disk after a completed reset was told to repeat the command | The check read only the store's certificate | It also reads those of the signing record | `completed_reset_is_not_reported_as_expired_after_a_disk_loss` |
| A pool on a new fork did not follow others that signed a second reset's link on the old history | `count_old_votes` opened only the link without a nominee | It opens both forms | `reset_pool_follows_others_that_sign_the_link_of_a_second_reset` |

**Cost.** One more write of the signing record per round while a reset is incomplete.

**A regression of the first fix.** Another reviewer, a model, started a reset pool for 8 s without peers, with its clock 840 s ahead. The pool stored that round as its renewal, so it still cast reset votes after 1,000 s of downtime, and a second reset of 60% of stake undid a confirmed payment.
`renewal_round` now advances by one for each increase of the round that the process observes, and never above the current round, so a reset can only expire earlier than before.
The cost is that downtimes add up: a reset expires once its pool has been stopped for 15 minutes in total. Rounds that a paused process skips count as downtime.
`start_with_a_clock_that_is_ahead_does_not_extend_the_reset` failed before. `reset_does_not_expire_while_the_pool_runs` allowed two downtimes of 14 minutes; it now allows two of 7 minutes, and requires the expiry after 2 more.

**Limit.** A pool without a record that signs on a late clock, and only then receives an old certificate of a later round from a peer, still ends its reset votes, and needs the command again. It cannot distinguish that from a resumption after a command whose clock was ahead.
`old_certificate_after_a_start_with_a_late_clock_does_not_end_the_reset_votes` is expected to fail.

**A cost of counting only observed rounds,** found by a reviewing tester, a model, on node processes. A forward step of a running pool's clock counts as downtime, so a start after 480 s
and a step of 480 s expired the reset. That is safe, and the pool reports it. No fix was tried: the step may be a pause of the machine. `forward_clock_step_is_no_downtime_of_a_reset_pool` is expected to fail.
