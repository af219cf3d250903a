# The codec

**Problem.** Bundles were 72 to 77% of the bytes on 600 real processes, and honest uplinks were 98% full under attack. A real payment took
313 B, of which about 90 B are entropy. The rest is mostly keys, credentials and parents' ids that every node has seen before.

**Decision.** An origin signs a frame and its shared strings. Peers exchange a 4-byte reference for each string, resolve it in a dictionary of recent
blocks, and ask the sender for what they lack. [`surge-codec`](../crates/surge-codec/src/lib.rs) has the format.

## Options

| Option | Verdict |
|---|---|
| Compress in transport only | Cannot raise the rate: the budget would count original bytes. Not built |
| Indexes into numbered generations of a consensus dictionary | About 2 B less per reference. It needs a stored dictionary, its hash in EBs, and its transfer to every node that has caught up from write sets, which lack keys. Until then such a node downloads every bundle twice. Not built |
| **Prefixes of hashes, and a repair per string** | Nothing to store, agree on or transfer. A node that lacks a string downloads it once more, and counts that in its burst limit, which was subjective already |
| Resolve inputs in the UTxO set | Would cover old parents, worth 73 B of a mainnet transaction. A lookup by prefix cannot use the runs' filters, so it reads one block of every run, and sealing and restoring would have to leave the main thread. Not built |
| Zstandard with a trained dictionary for the structure | Its frame and tables cost most in the small bundles of 600 origins, and our decoder has no dictionaries. Not built |

## Each step's own gain

`bundle_sizes` on 712 mainnet transactions of 25 scattered blocks, in bundles of up to 10, each block coded without itself. The charged size has the bundle's header, and the floor of a quarter.

| Step | Payload, B | Charged, B |
|---|---:|---:|
| Packed | 926 | 950 |
| Implied hashes, repetitions, parents in the bundle, and the range coder | 865 | 879 |
| The dictionary of the other 24 blocks | **583** | 611 |
| If every parent were in an earlier recent block, which this corpus cannot show | 511 | 545 |

**The target of 500 B is missed.** Of the 511 B, 101 are signatures, about 145 unknown hashes, 140 unknown scripts and texts, and 91 symbols. Deriving the script data hash would
save 9 B, but needs the cost models as a shared string.

## The model

Bytes of symbols per transaction: mainnet; generated payments with 11% orders. These choices were made on the same two corpora, so the figures above are slightly optimistic.

| Variant | Mainnet | Payments |
|---|---:|---:|
| Three contexts that each propose a symbol, in tables of 2^13 entries | 103.9 | 46.7 |
| Tables of 2^15 and 2^16 entries | 93 | 43.7 |
| Uniform bytes in the rest of a new number, which is also faster | 101 | 44.8 |
| Training on the templates twice | 105 | 48.0 |
| The exact index in each array as a context, instead of the previous item | 112 | 48.7 |
| **Tables of 2^14 and 2^15, uniform bytes, and no prior in the mixture** | **91.2** | **42.5** |

I expected 2.5 µs per payment for the range decoder. It took 6 to 9 µs on a busy machine, and the first stage 1.3 to 2.5. On 600 real processes, the symbols of the codec had
about 5% of a profile. So chains with a budget above 4 MB/s, whose limit is the CPU, keep the packed form.

## Rates

| Run | Before | With the codec |
|---|---|---|
| 600 real processes, the padded surge with faults: IP bytes per payload byte. The faults and other changes differ too | 1.08, 1.10 | 0.88 |
| Three real processes at a fifth of the scale, on seed 7: 1,100 unpadded payments a second on 2 Mb/s, for 180 s | 58% landed; 0.49 IP bytes per payload byte | All landed, p99 6.9 s; 0.32 |
| Ten simulated nodes without a gap, on seed 1: 5,500 a second on 10 Mb/s, for 200 s | | All landed, p99 10.5 s; 0.40 |

Each is one run. On 24 cores, ten real processes later landed 5,500 tx/s with a p99 of 5.4 s, and 0.41 IP bytes per payload byte.

Among the 600, a node that had run from the start repaired at most 1% of its bundles. One that had restarted repaired 60% in its first 30 s, and 15% a minute later.
The dictionary reached 28 MB, and 37 MB after a restart.

**Convergence**, on six simulated nodes at that fifth of the scale, with the rate of a 10 Mb/s link:

| Rate, tx/s | Outage of one pool | Converged after |
|---:|---|---|
| 2,000 | Killed for 120 s | 56.4 s; 56.7 s without the codec |
| 4,000 | Killed for 20 s | 34 s |
| 4,750 | Killed for 20 s | 63 s |
| 5,500 | Killed for 5 or 20 s, or paused for 20 s | Only after the surge |

At 5,500, that pool had fallen behind before its fault. It had no clients, so it downloaded everything, and the empty dictionary of the first seconds overran its link. A write set
is then no smaller than the coded bundles, and teaches no keys.

## What failed

- **Estimates that followed the bundles' size.** The time of a replay and the bound on a snapshot's outputs were fractions of the referenced bytes, which fell while the outputs did not. They now follow the transactions' size.
- **A node with an empty disk converged 2 to 7 s later** on three of three simulated seeds. It fetched new bundles long before it could use them, and a busy gateway refused its requests for strings, which wasted the frames.
  It now skips those bundles, and strings overtake new bundles.
- **A reference can be longer than its string.** A review found a valid bundle of the largest size whose abridged form no peer would decode. Both forms now have the limit.
- **A short reference alone** would let anyone disable a popular string with 2^32 hashes and one fee, so an ambiguous string gets 8 bytes.

## Not done

Write sets do not use the dictionary. A restarted node lacks many credentials that a segment names, so each segment would need the same repair, and a second computation at its server.
By calculation that takes a payment from 167 to about 95 B.
