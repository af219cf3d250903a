# A node with a trusted checkpoint confirmed another history

**Found by** the consensus tester, a model, on node processes.

**Symptom.** A new node with `trusted_checkpoint` first reached a peer whose abandoned history ended below the trusted
height. It confirmed those blocks, and then never synced with correct peers.

**Cause.** Only a header at the required height was compared with the required block. Lower blocks were executed and
confirmed at once, and any valid certificate was stored and copied to the signing record. The finalized block of the
signing record had the same gap.

**Fix.** Delaying confirmation alone would hold the whole history in memory, and headers verify only one epoch ahead of
execution. So `chain/required_history.rs` follows parent hashes down from the required block with the existing header request. It keeps one
hash per response and the last of each epoch. The node fetches and executes only ancestors of those, and descendants of the required block.
`finality/history_filter.rs` holds back a certificate until its block is linked in the same way. Later, it ignores one that is older
than the finalized checkpoint and names a block that the chain lacks. A store that has already confirmed another history reports `history_conflict`.

**Cost.** No format or message changes. A node far below a required block downloads the headers up to it twice, at the 40 a
second that each peer serves, and executes nothing until the first pass ends. A restart repeats that pass for the heights that remain. This
was not measured on a long chain. An ordinary restart links its stored headers without a request.

**Tests.** `tests/node/required_blocks.rs` in `surge-protocol`. Its two tests of another history failed before the fix. The tester's
script passed once with and once without its trigger.
