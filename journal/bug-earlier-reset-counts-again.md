# An earlier reset counts toward a later one

**Open.** A tester of the reset's fixes, a model, found it on node processes. There was no time for a fix.

**Symptom.** Pools with 60%, 20% and 20% were reset, and the chain resumed. Later, only the first was reset. With the third, it undid a confirmed payment.

**Cause.** A reset vote names no particular reset, and a pool casts such votes in failing rounds until it has a certificate after the round of its command.
The third pool's clock had been an hour ahead during the first command. A pool that was not started since that command does the same.

**Untried fix.** Record the completion once a certificate has the pool's own reset vote, and let the consent of a pool that was not started expire.

**Test.** `completed_reset_with_a_clock_that_was_ahead_gives_no_consent_to_a_later_reset` is expected to fail.
