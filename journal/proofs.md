# Proofs of confirmation

**Problem.** A client had to trust its gateway for `confirmed`. A proof should take at most 100 kB, plus the changes of committee, and 50 ms to check, with 3,000 pools, EBs of megabytes and old transactions.
[`surge-verifier`](../crates/surge-verifier/src/lib.rs) documents the format. The sizes of the rejected options below are calculated.

## From a transaction to a state

| Option | Verdict |
|---|---|
| The existing hashes: header, body, manifest and bundle | Up to hundreds of kB. They show what a block lists, not what it applies: the body may be void, and a bundle's bytes do not authenticate that |
| A root of the transactions in the header | A producer has not executed its block |
| A root in each state, with the certificate of that time | Only some blocks have a certificate, a snapshot skips those, and a newer anchor cannot verify an older one. After a restart it would prove an undone transaction |
| **A tree of all blocks in each state, with the newest certificate** | Chosen. It stores two hashes per block, and is right after a restart because only the new era's certificate counts |

The old preimage of a state hash has a counter for each pool that has rotated a key, up to 90 kB. So the hash now has two levels, and a client opens only the outer one.

A leaf has 32 transactions, because the tree is hashed on the path to `included`. That takes 0.26 ms for 3,000 transactions and 14 ms for 100,000. A node rebuilds a block's tree for each proof, in 0.45 ms and 21 ms.

A node that starts from a snapshot stores the peaks of its tree, which suffice for every later block. The backfill adds the skipped leaves. On five real nodes with epochs of 30 s, one that had skipped 67 blocks then
served a valid proof of each of 12 payments from the genesis anchor, in 2-8 ms.

## The committee

| Option | Verdict |
|---|---|
| An anchor of two hashes, and an epoch proof in each proof | 600 kB for 3,000 pools, and each key needs a decompression and a subgroup check |
| The sum of all keys, less the absent ones with Merkle paths | A certificate ends at 75%, so 750 keys and their paths take about 125 kB |
| **The anchor holds the committee, with uncompressed keys** | Chosen. A change lists stakes, and names each unchanged key by its earlier seat |

The anchor also has the next committee's hash. Without it, the first change needs a certificate of the anchor's own epoch, which the genesis may lack, and which a restart invalidates.
For the same reason a proof uses only a certificate whose committee is that of the finalized block.

A proof could carry restart statements, but old voting keys can sign one, and no node adopts one from a peer. So a restart needs a new anchor.

## Size and time

Measured on synthetic chains with real signatures and pools of equal stake, on one core of a busy AMD EPYC: `cargo run --release -p surge-verifier --example proof_benchmark`.
The time is the median of 11 runs, and includes decoding the anchor.

| Pools | Chain and block | Changes of committee | Proof, as JSON | Verification |
|---:|---|---:|---:|---:|
| 600 | 1,000 blocks; 3,000 transactions | 0 | 5.1 kB | 5 ms |
| 3,000 | 23 million blocks, or a year; 100,000 transactions | 0 | 7.7 kB | 17 ms |
| 600 | 1,000 blocks; 3,000 transactions | 10 | 194 kB | 30 ms |
| 3,000 | The same | 10 | 920 kB | 69 ms |

An anchor file has 400 B per pool. `surge verify` took 37 ms in the second case, with the start of its process. `--genesis` builds the whole genesis state, so save an anchor if that is large.

## Limits

- Blocks before protocol version 5 have no proof.
- No proof shows an expiry or an absence.
- The verifier depends on `surge-consensus` for the certificate's types, and so compiles the ledger and the Plutus evaluator, which it never calls.
- A change of committee repeats every stake, at 30 B of JSON per pool.
