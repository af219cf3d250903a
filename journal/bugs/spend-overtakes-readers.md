# A spend overtook the earlier readers of its input

**Found by** a tester of the mempool's fixes, a model.

**Symptom.** A batch had a Plutus transaction, and then a payment that spent its reference input or collateral. The Plutus one expired or got 400.

**Causes.** The script queue did not index reads. A check that was repeated, because its parent arrived meanwhile, moved behind its successors. After admission, the release and the producers order by fee, and producers skip a transaction whose scripts they have not run.

**Fix.** The script queue and the queue for the work budget share one index of order. A successor follows a repeated check. A spend that waits only for readers is admitted when the queue is full or its timeout ends. The entry node then holds a spend until the earlier readers that it could overtake are selected.

**Rejected by argument.** Ordering readers first in each selection needs an index of all reads in the pool, and misses readers that are still queued or unchecked. Waiting for the readers of all clients would let anyone delay each update of an oracle. Waiting for every reader would give each pair of an alternating batch a block of its own.

**Result.** On three processes, 10 of 10 Plutus readers expired before the fix, and none after it.

**Cost.** Such a spend lands about one block later, and at most 20 s later.

**Limits.** Readers must never starve a spend. So an urgent fee, a short TTL and another client's spend still overtake. The client is not stored, so a restart ends the wait. One release examines at most 20,000 readers.

**Tests.** Five tests of `tests/mempool/readers.rs` failed before the fix. The other two cover the spends that must not wait.

## Regressions of the first fix

A reviewer, a model, found two on node processes. A held cancellation reserved nothing at other nodes, so 18 of 45 lost to a later settlement. An urgent child waited 20 to 32 s for its held parent, or expired.

Now a spend waits only if neither it nor a descendant is urgent, near its TTL or a spend of a script's output. `a_reader_does_not_delay_the_spend_of_a_script_output` and `a_descendant_with_an_urgent_fee_or_a_short_ttl_ends_the_wait_for_a_reader` failed before that.

A second reviewer updated an oracle that a held spend read, and the spend expired. A spend with a reference input no longer waits, unless its client spends that too
(`a_reader_does_not_delay_a_spend_that_has_a_reference_input`). A held spend can still lose to a later rival that the same keys sign and send to another node.
With 60 readers of one spend's inputs, the search exceeded its work limit, and 28 of them expired.

## Faults of the search for descendants

A model that read the code found that the search ignored the fee for reference scripts. A spend that was urgent only without that fee did not wait, although producers gave it no priority. It now counts them as admission does (`a_fee_that_is_urgent_only_without_its_reference_script_does_not_end_the_wait_for_a_reader`, which failed before).

Each spend also traversed all its descendants, so a chain took quadratic work and exhausted the limit: 144 of 150 chained spends did not wait. The searches of one release now share their verdicts (`each_spend_of_a_long_chain_waits_for_its_reader`, which failed before). The limit now covers about 1,700 inputs of held spends and their descendants, by calculation.

## Open

Urgent spends still overtake, and so do the later ones of ten chained pairs, whose 20 s run concurrently. A complete fix must order readers in the producer's selection, for which there was no time. `an_urgent_spend_lands_after_the_reader_in_its_batch` is an expected failure.

## A failed attempt to release held spends at once

A held spend is unknown to other nodes, so a later rival with the same keys can land instead. `a_spend_that_follows_a_reader_reaches_other_nodes_before_a_later_rival` is an expected failure.

A prototype removed the wait at the entry node. Instead, a producer skipped every spender of an output until it had selected the readers that preceded a spend of the same origin. That test then passed, and an EB took the reader and the spend, not the rival. It was discarded, because it brought two worse faults back:

- A producer that had the spend's bundle, but not yet the reader's, selected the spend, so the reader would expire. A producer of an earlier release would always do so.
- `an_eb_omits_the_readers_of_an_output_whose_spend_needs_a_ranking_block` failed, which guards against readers that starve a spend. A bundle does not name its clients, so a producer cannot tell a client's own readers from a stranger's.

So a spend that any producer can select may overtake its readers, and one that none can select may lose to a rival. Ending both needs a dependency in the bundle that every producer honours, which is a new wire format. The wait stays: it costs only a client that signs two spends of one output, and either of those could win before too.
