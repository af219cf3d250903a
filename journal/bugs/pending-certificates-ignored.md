# Admission ignored pending and newly included certificates

**Found by** the ledger and client testers, both models.

**Symptom.** A child that delegated the account of its pending parent got 400, and one that registered it again got 200. A transaction whose certificate a block had invalidated stayed listed for over 20 s.

**Cause.** Validation took outputs from pending ancestors, but the stake state from the tip. A block triggered revalidation only through outputs.

**Fix.** Validation first applies the ancestors' stake actions, within the work budget. Every change of the tip revalidates the transactions that have stake actions.

**Cost.** One traversal of the pending ancestors per validation of such a transaction, except a valid withdrawal of zero, or one whose accounts no other tracked transaction changes. Without the latter exception, a tester saw the 61st of a chain of registrations get 425. A long chain of actions on one account or on pools still can. Nodes that do not track the child, and the pending feed, still check it on the tip, so they omit it until a block has the parent.

**Tests.** `a_certificate_is_checked_after_those_of_its_pending_ancestors` and `a_certificate_expires_with_the_block_that_invalidates_it` fail without the fix.
