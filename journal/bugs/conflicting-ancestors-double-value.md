# Descendants of both sides of a conflict doubled their value

**Found by** the ledger tester, a model.

**Symptom.** Two children of a suspended transaction spent the same output, and a grandchild spent both. Each level doubled the value, and after 41 a query of the last one overflowed a sum and aborted the node.

**Cause.** Only active transactions were compared for conflicts, but a child could spend the outputs of suspended ones and of any in a bundle.

**Fix.** `mempool/ancestry.rs` refuses a transaction if two of its pending ancestors spend one output, or if one spends an output that it spends or reads. It visits the suspended and untracked ancestors, and the active ones only if one of the others has an active rival, so an ordinary chain costs a few lookups per transaction. The traversal is charged to admission's work budget. The conversions of fee levels saturate, because an older release may have stored such fees.

**Cost.** While that budget is exhausted, a transaction whose traversal has over 800 edges gets 425.

**Tests.** `a_descendant_of_both_sides_of_a_conflict_is_refused` and `a_read_of_what_an_ancestor_spends_is_refused` fail without the fix.
