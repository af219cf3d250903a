# Validity as a function of the bytes

Protocol version 2 signs a bundle in compressed form, and `docs/security.md` assumed that all decoders accept the
same frames. They do not. libzstd's fast Huffman decoder, which it selects on a CPU with BMI2, never checks that a
stream is consumed exactly; its other decoder does. Under QEMU, one signed bundle with a surplus byte was valid on
Haswell and malformed on Ivy Bridge. A pool with 1% of stake could stop every node without BMI2, and a chain may
already hold such a bundle.

## Options

| Option | Result |
|---|---|
| Build libzstd without its dispatch | Not built. The rule would still be one library version's behaviour, and would depend on a compiler flag |
| Refuse every malformed frame | Breaks the replay of a chain that has certified one |
| A new payload format in version 3 | Not built. It does nothing for the history of version 2 |
| `ruzstd` 0.9.1 | No dispatch, but its verdicts are another library version's. Two to eight times our decoder's time on the frames below |
| Our own decoder, which accepts at least what libzstd does and reports whether a frame conforms | Chosen |

Microseconds per frame of the simulator's trading load, the least of 30 runs on a busy shared VM:

| Transactions | Frame, content | `zstd::bulk::decompress` | `ruzstd` | Ours |
|---:|---|---:|---:|---:|
| 4 | 1,501 B, 1,819 B | 12.2 | 3.4 | 0.4 |
| 16 | 5,629 B, 7,267 B | 13.0 | 5.9 | 1.8 |
| 31 | 10,287 B, 14,077 B | 14.4 | 9.5 | 4.3 |

We expected to pay for safe Rust. Per byte we do, about twofold, but the old call also had a fixed cost of 12 µs;
it creates a context per frame. A reused context was not measured.

## What version 2 accepted

A surplus byte was only the first case. In the source of libzstd 1.6.0:

- A Huffman stream that is too short continues in the previous stream and the jump table, and then wraps around
  within the first 8 bytes. The content then depends on whether a speed heuristic chose the two-symbol decoder.
- A table description that runs past its input reads the last 4 bytes again.
- Codes may have 12 bits, and a payload may hold several frames and skippable ones.

The decoder reproduces these contents. It does not reproduce each refusal, such as that of a wrong checksum, so it
accepts more than libzstd. That cannot split old nodes from new ones: a new node never votes for or selects a
nonconforming bundle, and never sends one to an older peer. Version 3 makes it invalid.

The tests require two things of every input: if libzstd accepts it, the contents are equal; if it is conforming,
libzstd accepts it. 500,000 compressed contents, 15 million mutated frames, 5 million frames of random Huffman streams
and 6 million random table descriptions showed no difference. Removing the overlap or the two-symbol rule fails
the tests. Removing the table's wrap did not at first, which is why it has a generator of its own.

On real processes, a pool of `2b63fc7` certified bundles with the surplus byte, and new relays on both CPU
models followed its chain.

## The other libraries

This is a review of our call sites, and for Ed25519 of the library's source. Only the network run above compared
CPU models.

| Library | Decides | Finding |
|---|---|---|
| `ed25519-zebra` 5.0.1 | Witnesses, bundles | Single and batch verification decode points and require a canonical scalar with the same calls, and both multiply by the cofactor. A batch has 128-bit random coefficients, and a failed one is verified singly |
| `curve25519-dalek` | The same, the VRF and KES | It selects a serial, AVX2 or AVX-512 backend at run time. They compute one group operation, so they can differ only through a bug. That stays an assumption |
| Our VRF | Leadership | It reduced the scalar and the points, which `vrf03/verify.c` of `cardano-base` refuses. Version 3 refuses them too |
| `blst` 0.3.17 | Certificates, BLS builtins | It also dispatches at run time, in field arithmetic. Keys and signatures pass subgroup checks. Certificates use no randomness; only batches of votes do |
| `secp256k1`, the hashes | Builtins, ids | Each function is fully specified |
| `num-bigint` 0.4.8 | Plutus integers | Results are exact. Only its time was wrong (below) |
| `minicbor`, `pallas` | What decodes | No dispatch, but a new version could accept other encodings. `pallas` is pinned exactly, and `minicbor` by `Cargo.lock`. An update of either is a consensus change until shown otherwise |
| `reed-solomon-simd` | Nothing | Validity covers only data chunks, and each recovered chunk is checked against its hash |
| libzstd, for write sets and snapshots | Nothing | Hashes cover the content, not the frame, so a refusal only causes another request |
| Floating point | Nothing | The four crates that decide validity have none outside tests |
| Pointer width | Lengths and indexes | A build for a target other than 64 bits now fails |

`surge-ledger` and `surge-plutus` now deny unchecked arithmetic, indexing and panics. A review of the roughly 200 findings
found none that an input reaches. Some became checked forms; the others name the invariant that excludes the
panic. Amounts do not saturate, because that would turn a stopped node into a corrupt ledger.

## The price of a division

A negative dividend seemed to cost over twice its price. The sign was a wrong guess. `num-bigint` pads a divisor of
over 64 words to the dividend's size, while the price assumes a time proportional to the quotient's size. The
calibration's operands of equal size were equal, which the library detects.

A higher price would have made a script's verdict depend on the protocol version, and with it every cached result.
We made the operations faster instead, so no verdict changes. Milliseconds for a budget priced at 20, on a busy host:

| Loop | `2b63fc7` | `76ada5e` |
|---|---:|---:|
| 6,000 B divided by 6,000 B | 44.6 | 4.1 |
| 6,000 B divided by 5,992 B | 44.2 | 7.5 |
| `countSetBits` | 22.6 | 2.5 |
| 8 B times 8,000 B, unchanged | 35.8 | 27.6 |
| `xorByteString`, unchanged | 30.9 | 23.8 |

The last two are still above their price on this host. They allocate about 30 MB, so page faults are the suspect.
A division of 7,500 words by 3,000 became three times slower, and takes half its price. The benchmark also found
`sha2_256` at twice its price; with the `sha2` crate it is no longer among the 25 slowest builtins. A CPU without
SHA instructions was not measured.
