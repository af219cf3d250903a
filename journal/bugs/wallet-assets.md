# Unsolicited assets blocked a wallet, and a repeated `--asset` paid too little

**Found by** the tester of the tools, a model.

**Symptom.** After a stranger sent two outputs with 4,500 B of assets each, every command failed with "value of output 1
has 8999 bytes". `--asset U=5 --asset U=7` paid 7.

**Cause.** Inputs were ranked by lovelace alone, and all change went to one output. Two outputs with 2^64 − 1 of one asset
ended the selection too. Repeated options were collected into a map, also those of `pool endorse`.

**Fix.** An output's rank is its spendable amount per byte that it adds. The selection skips an output that would overflow a
sum, and the builder splits change that exceeds `max_value_bytes`. `pay` sums a repeated asset, and `endorse` refuses a repeated name.

**Cost.** None measured.

**Tests.** The first four of `crates/surge-cli/tests/cli/funding.rs`.
