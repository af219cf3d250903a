# The cost and strictness of the ledger

## Problem

A node has about 150 us of CPU per transaction for everything, and 512 MiB while 310,000
transactions await confirmation. Each transaction is verified once but applied at admission, in an
endorser block and at its commit.

Figures are from `cargo bench -p surge-ledger` on one core of a shared 32-core VM with a load
average of 27 to 70: 500 B payments with one signature, 1.5 inputs drawn from the whole UTxO set
and 2 outputs, above 62 layers of 5,000. Variants in one table ran side by side, twice.

## Time

The guess was 1-2 us to apply a transaction. The first measurement gave 12-13 us, and 21 us when the
host was busiest: a lookup probed two hash tables in each of 62 layers.

| us per transaction | apply | apply_diff | flatten |
|---|---:|---:|---:|
| Two hash probes per layer | 12.4, 13.2 | 7.1, 7.8 | 9.4, 9.3 |
| + a one-word Bloom filter per layer, hashed once | 5.9, 5.4 | 2.0, 1.9 | 9.6, 8.8 |
| + flattening in key order | 7.4, 5.4 | 2.4, 2.0 | 10.3, 7.5 |

The filter measured here was keyed by transaction id; the one in the code is keyed by output
reference and gave the same 5.6 and 1.9 us. The gain of sorting is about 1 us and near the noise:
in its first run, signature checks were 20% slower too.

A whole transaction now costs 38 us, or 0.075 core at 2,000 tx/s: verify 18.9, apply 5.6, finish 3.7,
apply_diff 1.9, flatten 7.6. Not tried: replacing imbl's B-tree by sharded sorted arrays, which could
save only part of the 7.6 us, at the price of a data structure of our own.

## Memory

| Item | Heap bytes, without allocator overhead |
|---|---:|
| A transaction in a diff, with its outputs | 385 (119 MB for 310,000) |
| A `VerifiedTransaction`, without its bytes and outputs | 309 |
| An entry of the flat UTxO set, with its output | 184 |

An output is its received CBOR plus the offsets of its parts, in one allocation behind a thin
pointer that transaction, diff and map share. A diff locates a created output through its
transaction's index and stores no key for it.

## Decoding

By its source, pallas 1.4.0 ignores unknown and duplicate map keys, and accepts zero quantities,
empty sets and addresses with trailing bytes. A duplicate asset key that a wallet and the ledger read
differently would show a payment that was never made. So `cbor.rs` splits the containers strictly,
with a depth limit, and pallas decodes certificates, scripts, datums and metadata inside them.

Amaru's 419 vectors found two differences from Cardano, in three cases: protocol version 11 lets an
input also be a reference input, and a failing script that is not needed counts as extraneous. Both
are fixed, and all 101 supported cases pass. 2,000,000 mutated and re-signed transactions caused no
panic and changed no supply.

## Work per byte

The byte budget limits bytes, so no transaction may cost much more CPU per byte than its signatures.
Two could. Cardano's 200 KiB of reference scripts per transaction became 4 KiB. A BLS proof of
possession costs about 2 ms, or 4 cores at 1 MB/s of 500 B transactions; checking it only after the
inputs would have moved it to the state machine's thread, so such a transaction is padded to 4 KiB.

That reasoning missed the bytes that a transaction only names. 440 references to outputs of 1,200
assets took a reported 40 ms, because locating an output's parts validated its CBOR again. Validating
once at the entry and then reading only headers gives 3-5 ms by itself. Protocol version 2 prices
what remains as work. The first price of 30 ns per transaction byte was too low (nested metadata took
2.0 times its work); at 80 ns the highest ratio is 0.73. Adding a work fee to Cardano's would break
every SDK, so the minimum is the larger of the two.

## Two decoders

Pallas's derived decoders accept surplus elements and refuse some indefinite lengths, so version 2
has its own. Verification knows no version, since a transaction can be in flight at the activation:
it tries version 2, then 1, and a batch checks its own. Nodes of version 1 ban the relay of a bundle
that they cannot decode, so their bundle format keeps exactly their verdicts.

On 3,000,000 mutants, version 1 gave the released crate's verdict every time; 518,354 were valid
under it, and the two versions disagreed on 112,791. Against CML 6.2, 1,691 structural mutants agree.
The test lists the kinds that do not, nearly all of which are rules that CML does not enforce.

Exact libsodium verdicts would rule out batch verification, which halves the cost of a signature.
Refusing small-order points closes the case in which someone other than the owner can sign.
