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

## Where scripts run

A result stored in the shared transaction object would make selection depend on what other simulated
nodes have run. So each node's pool keeps its own record of what it has checked, and the process-wide
cache only saves time.
