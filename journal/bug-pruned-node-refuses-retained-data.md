# A pruned node answered 410 for data that it should have had

**Found by** the clients, history and dashboard testers, all models.

**How it showed.** A pruned node answered 410 for the outputs and fee of a payment in its newest block, which broke Lucid
and Mesh; for an indexed asset; for the datum of an unspent output; and for a feed position whose match the client had received.

| Cause | Fix |
|---|---|
| An input was read from the bytes of its creator | An unconfirmed spend reads the confirmed ledger state. For a confirmed one, the pruning task stores the block's spent outputs until it prunes that block |
| An asset's metadata was read from its last mint | The history index has it |
| A datum was read from its newest transaction | If that is pruned, its unspent outputs are searched |
| The feed searched for pruned matches from the client's confirmed height | Without `confirmed=true`, it searches from the client's last block on this chain |

The lookups run in the pruning task, not in the confirmation's write, so that votes and admissions never wait for them.

**Limits.** The spent outputs are missing for blocks that a snapshot skipped, that were confirmed without pruning or by an
earlier release, or that were confirmed in the last 5 s before a stop. Mints that an earlier release indexed have no
metadata in the index. Those still get 410 where the source is pruned.

**Cost.** A pruning node reads each spent output once more, and stores it with about 40 B of overhead while its block is
retained. It holds up to 5 s of confirmed blocks in memory. None of this was measured.

**Tests.** In `surge-node/tests/api`: `an_output_of_a_pruned_transaction_is_known_until_its_spender_is_pruned`,
`a_feed_resumes_after_a_pruned_match_that_its_client_has_received` and
`token_metadata_survives_a_mint_without_metadata_and_pruning`. Each failed before the fix.
