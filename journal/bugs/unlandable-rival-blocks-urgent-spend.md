# A rival that could not land blocked urgent spends

**Found by** the mempool tester, a model.

**Symptom.** A client kept a child of a parent with a TTL of 3 slots on 60 script outputs. Urgent spends of them got 400, and the client paid nothing.

**Cause.** A tracked rival that had been sent was protected without any condition. The child also read what its parent spent, which admission did not notice.

**Fix.** That child is now refused. For other rivals, `mempool/replacement.rs` ranks the spends of a script's output as speculative, ordinary or urgent. A higher one suspends rivals that it cannot replace, and a lower one replaces nothing. Outputs of a key keep the old rule, because only their owner can contest them.

**Cost.** An urgent spend can now suspend a batcher's bundled chain at the batcher's own node, as it always could through another node.

**Tests.** `a_speculative_rival_neither_blocks_nor_replaces_the_spend_of_a_script_output` and `an_urgent_spend_of_a_script_output_suspends_a_bundled_rival_that_is_not_urgent` fail without the fix.
