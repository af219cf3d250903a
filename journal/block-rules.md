# Block rules and formats

These decisions were made by argument and are checked in `crates/surge-consensus/tests/rules`. The rejected options were not built.

## Leader threshold

A pool leads when its VRF value is below 1 − (1 − f)^σ, and all nodes must agree on that comparison.

| Option | Verdict |
|---|---|
| `f64` | `powf` is not specified to the last bit, so two platforms could disagree on a header |
| Linear threshold f × σ | Splitting stake would change the chance to lead, by up to 2.5% at f = 0.05 |
| Arbitrary precision | Exact, but a dependency for one comparison |
| **Two series in `u128`, 64 fractional bits** | Within 1e-15 of `f64` from σ = 1e-5 to 1. Splitting stake changes the result by under 2⁻⁵⁷ |

Genesis gives f as its inverse, and refuses block rate × Δ above 0.25.

## One encoding per signed object

A header or bundle is named by the hash of its bytes, but signed over its fields. CBOR can encode one value in several ways, so a relay could make a second valid header for a slot, and voters would treat its honest producer as equivocating. The decoders therefore encode the value again and compare. The cost is one copy. Of 5,000 seeded mutations each of a header and a bundle, none is accepted. Transactions are exempt: their bytes are kept as the client sent them.

## A certificate for index 0 signs only the header hash

The id of a header's announcement is the header's hash, as in CIP-164. A commit carries a copy of the announcement, and the certificate says nothing about that copy: a producer could attach any EB hash to a real certificate. Each applied block therefore keeps the headers of the last 180 s, and a commit's copy must equal its anchor's. The same list gives each anchor's epoch, so a commit verifies across any number of 30 s epochs.

## What the state hash covers

The ledger and the last committed EB would be enough for nodes to compare. But a node also restores nonces, certificate counters, stake snapshots and anchors from disk, and a flipped bit there would fork it silently. The hash covers all of them, and the epoch's parameters. Of 1,000 mutations of a stored summary, none restores a different state.

## Operational certificate counters

A counter may rise by any amount. Limiting it to one step would lock out an operator who rotates twice between two blocks, which a small pool does easily, and only the cold key can sign a counter.
