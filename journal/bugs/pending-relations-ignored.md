# Three relations between pending transactions were ignored

**Found by** testers and authors of the earlier fixes to admission, all models.

**Symptom and cause.**

- A child of both sides of a conflict got 200 if an EB had one side. The search skipped announced ancestors.
- The feed reported two transactions that each read the other's input without a `conflict`. It compared only spends.
- Other nodes and the feed omitted a child that needs its pending parent's certificate. They checked it on the live branch alone.

**Fix.** The search includes announced ancestors when an EB spends what a suspended ancestor needs. The feed uses admission's search for cycles. After a stake error, queries and the feed apply the stake actions of the ancestors and check again.

**Cost.** Up to 50 ms of work per query, and 100 ms per update of the feed. Beyond that they answer as before. In a cycle of over two transactions, only the last gets the event.

**Tests.** `a_child_of_both_sides_of_a_conflict_is_refused_if_an_eb_has_one_side`, `the_feed_reports_the_conflict_of_transactions_that_read_each_others_input` and `a_bundled_child_that_needs_the_certificate_of_its_pending_parent_is_listed` were expected failures.
