# The Plutus evaluator

## Problem

Every node runs scripts that anyone writes, and a panic stops a node. The plan was to use
`amaru-uplc` 0.4.0, the fastest existing evaluator. Its source suggested these inputs:

| Script | `amaru-uplc` 0.4.0 |
|---|---|
| `shiftByteString` by 8, 15 B | Panics |
| `constrData` with tag -1, 12 B | Panics |
| Data that doubles 24 times, 74 B, 0.1% of a budget | 0.6 s |
| The same 28 times, 82 B | 12 s: it measures shared data by walking it |

Those times are at optimization level 1 on a busy machine; the growth is what matters. Aiken's `uplc`
1.1.24 also panics on some arguments. Catching panics would not bound time, and a timeout cannot be
a consensus rule. The faults are in the representation of values, so a wrapper cannot fix them.

## Choice

`surge-plutus` is our own CEK machine on existing libraries for cryptography and integers. Data
caches its size and shares the representation of lists, environments are skip lists, results are
never converted back to terms, and no recursion follows a script's depth.

It is checked from outside. Of the 999 flat cases of the Plutus conformance suite, run with Cardano's
version 11 cost parameters, 654 agree and 327 use later builtins. The other 18 differ by later rules
(12 `case` on constants, 3 string sizes) or fail at evaluation instead of decoding (3 free variables).
The suite found one real fault: `writeBits` did not pay per index. Aiken agrees on the results and
units of 13,977 successful random calls, and on 600 transactions whose cost depends on a hash of the
context. Where it differs we follow Cardano's source: it sorts V2 withdrawals by scripts first, and
accepts integers beyond 64 bits in three builtins. It also finds -2⁶⁴ equal to -2⁶⁴ - 1 as data.

## Time per step

Cardano's model prices a comparison at 200 GB/s and some large divisions at a constant. Pricing work
by memory units would overcharge ordinary scripts, so a second meter counts operand words, and a
script needs the larger count. On a busy machine the slowest builtins then took 2.3 ns per 1,000
steps and an empty loop 0.8, against a price of 2. Variables 4,000 bindings away took 5.2, so they
joined the second meter. Decoding took up to 56 ns per byte, against a first guess of 30.

The benchmark has the allocator's defaults, but a node turns off huge pages and returns freed memory at once. A budget can write 32 MB,
so each such run then faults in all its pages. Nanoseconds per 1,000 steps, one run each on a busy host, against the price of 2:

| Slowest operands of | Defaults | `MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=0` |
|---|---:|---:|
| An empty loop | 0.7 | 1.1 |
| `xorByteString` | 1.1 | 3.4 |
| `appendByteString` | 1.4 | 4.4 |
| `addInteger` | 1.9 | 6.0 |
| `multiplyInteger` | 2.3 | 7.2 |

This is open. A higher price per word would make a verdict depend on the protocol version, while a pool assumes that a checked script
stays valid. An arena that each worker reuses would change no verdict. It would hold at least 32 MB per worker, and large integers would have to move into it.

## Where scripts run

A result stored in the shared transaction object would make selection depend on what other simulated
nodes have run. So each node's pool keeps its own record of what it has checked, and the process-wide
cache only saves time.

All clients first shared one queue, which one client's failing scripts could fill. Now each has its own
(4f9352b). Together they still get one job at a time, because new addresses have no usage and would
otherwise starve the origins. Identifying a client by its collateral's key was rejected: keys are free.

## Plutus V1

It runs from protocol version 5. The rules are those of `Conway/TxInfo.hs` and `getLanguageView` in Cardano's ledger. Conway permits
reference inputs and reference scripts beside a V1 script, while Aiken still refuses them, as Babbage did. All 18 V1 vectors expect a
failure, so they say nothing about a valid context. That evidence comes from Aiken: V1 has no `serialiseData`, so a script walks
and hashes its arguments, and 300 random transactions have equal units.

The hard part was the upgrade. For the fourth release, one V1 witness makes its whole bundle invalid, and the sender is banned.
Verification must accept the witness under every version, because it does not know the chain's. Under version 4, one faulty origin could
then have made old nodes ban new relays, and disagree with them on an EB that selects the bundle's other transactions.

| Option | Result |
|---|---|
| Reject the bundle after verification, by the version of the tip | A node that catches up fetches bundles ahead of its tip |
| Permit the witness only in a bundle with a queue report | A transaction of the largest size leaves no room for the report |
| Scan the witness sets of a bundle | Chosen. It joins the format checks for relay, selection, EB validity and the wire version. With version 5 and only new peers, nothing scans |

Each language has its own context, and each decoded the witness datums again, although the work counts them once. A nested datum of 16 kB
with three languages took 1.21 times its price, against 0.70 with one. All contexts now share the decoded data.

## Exchange traffic

A price update that spends the previous price invalidates every pending liquidation that reads it, and
inclusion takes about six updates. So the testbed's oracle publishes each price as a new output with an
expiry, and liquidators read it while it is pending on the oracle's node. The alternatives were not built.

| Transaction | Million steps |
|---|---|
| Cancellation | 8.3 |
| Settlement of one order | 40 |
| Settlement of ten orders, per order | Up to 91 |
| Liquidation | 76 |

`scenarios/surge/validators.toml`, seed 1, development profile, one run each:

| Commit | Nodes | Surge | Latency p99 | Price to liquidation p99 | Refused | Lost leader slots | Busiest node |
|---|---|---|---|---|---|---|---|
| 4f9352b | 30 simulated | 300 s | 12.3 s | 12.6 s | 0 | 0 | |
| 4f9352b | 8 processes, host CPU at 95% | 40 s | 15.0 s | 19.3 s | 143 | 2 | 0.36 cores |
| dbe43a5 | 8 processes, host CPU at 72% | 40 s | 19.8 s | 20.4 s | 0 | 0 | 0.53 cores |

The short runs depend on their leader schedules: the mean wait for a commit was 3.2 s and 5.1 s. Of the
143 refusals, 119 were cancellations with 425. The likely cause: a cancellation overtook its order, its
script job lacked the input, and the order was admitted before the job ended. The job now runs again (54813c9).

`scenarios/attacks/failing-scripts.toml` on 20 simulated nodes at 4f9352b lost no leader slot. Transfers
had a p99 of 11.8 s, and 3,296 of 3,600 full-budget scripts landed. The testbed is one client, so on four
nodes those share a queue with the failing scripts.
