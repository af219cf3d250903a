# A pruned node answered 410 for data that it should have had

**Found by** the clients, history and dashboard testers, all models.

**How it showed.** A pruned node answered 410 for the outputs and fee of a payment in its newest block, which broke Lucid
and Mesh; for an indexed asset; for the datum of an unspent output; and for a feed position whose match the client had received.

| Cause | Fix |
|---|---|
| An input was read from the bytes of its creator | An unconfirmed spend reads the confirmed ledger state. For a confirmed one, the pruning task stores the block's spent outputs until it prunes that block |
| An asset's metadata was read from its last mint | The history index has it |
| A datum was read from its newest transaction | If that is pruned, the stored outputs of it and of older matches are searched, for up to 2 s |
| A crash or a stop emptied the queue of that task | The runs of the UTxO set do not pass a block until its spent outputs are durable. A start stores those of the later blocks, from the runs and the deltas |
| A snapshot deleted the previous set | Before the import, the writer stores the outputs that the previous set has and the new one lacks |
| An output that the skipped blocks both create and spend is in neither set (found by a reviewing tester, a model) | Pruning enters those blocks only once the last of them is below the retained ones |
| `/scripts/{hash}/redeemers` read every payment to the script, to see whether it was a run | The history index marks the transactions that are none, with one more posting each. A block without the marks is read as before |
| The feed searched for pruned matches from the client's confirmed height | Without `confirmed=true`, it searches from the client's last block on this chain |

The lookups run in the pruning task, not in the confirmation's write, so that votes and admissions never wait for them.

**Limits.** The spent outputs are missing for blocks that were confirmed without pruning or by an earlier release, until those
are pruned too (expected failure `a_node_keeps_the_spent_outputs_of_a_block_that_it_confirmed_without_storing_them`). Where an earlier
release has pruned the creator, no local fix exists. Where this one first prunes, it would have to read the creator of every input of all
retained blocks before it frees any space, which was not tried.

The metadata of a mint that an earlier release indexed and pruned is in no record of the node: the transaction's id is only a
hash of it. Fetching that block from an unpruned peer, and rewriting its postings, was not tried for lack of time (expected failure
`an_asset_has_the_metadata_of_a_mint_that_an_earlier_release_pruned`). The response marks that case with `onchain_metadata_pruned`.

**Cost.** A pruning node reads each spent output once more, and stores it with about 40 B of overhead while its block is
retained. It holds up to 5 s of confirmed blocks in memory. A snapshot sync costs it one pass over both sets before the import,
and the disk space of the skipped blocks for up to `retained_block_count` further blocks. None of this was measured.

**Tests.** In `surge-api/tests/api`: `an_output_of_a_pruned_transaction_is_known_until_its_spender_is_pruned`,
`a_pruned_node_lists_the_runs_of_a_script_unless_one_of_them_is_pruned`,
`a_feed_resumes_after_a_pruned_match_that_its_client_has_received` and
`token_metadata_survives_a_mint_without_metadata_and_pruning`, and the tests of `pruning.rs` for snapshots, restarts, crashes and datums. Each failed before the fix.
