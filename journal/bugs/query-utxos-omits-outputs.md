# `surge query utxos` omitted outputs

**Found by** the operator tester, a model.

**Symptom.** For an address with 10,000 outputs, 8 of 244 listings lacked up to 96 outputs that were never spent.

**Cause.** Each page reflected the tip of its own request, so a spend moved outputs to a page that was already read.
A wallet listed its inputs in the same way.

**Fix.** Later pages name the block of the first. If that block is rolled back or falls below the confirmed one, the
listing starts again, at most five times. A wallet needs the pending state, which no block names. It drops repeated
outputs, and lists again before it reports missing funds or spends an output with a side effect.

**Cost.** A second listing in those two cases.

**Tests.** `paging.rs` in `crates/surge-cli/tests/cli`.
