# A pruned node answered 410 for data that it should have had

**Found by** the clients, history and dashboard testers, all models.

**How it showed.** A pruned node answered 410 for the outputs and fee of a payment in its newest block, which broke Lucid
and Mesh; for an indexed asset; for the datum of an unspent output; and for a feed position whose match the client had received.

| Cause | Fix |
|---|---|
| An input was read from the bytes of its creator | An unconfirmed spend reads the confirmed ledger state. For a confirmed one, the pruning task stores the block's spent outputs until it prunes that block |
| An asset's metadata was read from its last mint | The history index has it |
| A datum was read from its newest transaction | If that is pruned, the stored outputs of it and of older matches are searched, for up to 2 s |
| A snapshot or a stop emptied the queue of that task | A stop drains it. For a snapshot, the task stores the outputs that the previous set has and the new one lacks |
| The feed searched for pruned matches from the client's confirmed height | Without `confirmed=true`, it searches from the client's last block on this chain |

The lookups run in the pruning task, not in the confirmation's write, so that votes and admissions never wait for them.

**Limits.** The spent outputs are missing for blocks that were confirmed without pruning or by an earlier release, or in the last
5 s before a crash (expected failure `a_crash_keeps_the_spent_outputs_of_the_newest_confirmed_block`). The first two have no
local fix, because the bytes are gone. The third needs the lookups before the runs advance, which was not tried. A reviewing tester, a model,
found that an output that the skipped blocks of one snapshot both create and spend is missing too. There was no time for that (expected
failure `a_pruned_node_keeps_an_output_that_one_snapshot_created_and_spent`).

The metadata of a mint that an earlier release indexed and pruned is in no record of the node: the transaction's id is only a
hash of it. Fetching that block from an unpruned peer, and rewriting its postings, was not tried.

**Cost.** A pruning node reads each spent output once more, and stores it with about 40 B of overhead while its block is
retained. It holds up to 5 s of confirmed blocks in memory. A snapshot sync costs it one pass over both sets. None of this was measured.

**Tests.** In `surge-node/tests/api`: `an_output_of_a_pruned_transaction_is_known_until_its_spender_is_pruned`,
`a_feed_resumes_after_a_pruned_match_that_its_client_has_received` and
`token_metadata_survives_a_mint_without_metadata_and_pruning`, and the last four tests of `pruning.rs`. Each failed before the fix.
