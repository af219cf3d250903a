# `surge config` replaced another genesis

**Found by** the operator's tester, a model, on real processes.

**Symptom.** `surge config --dir . --genesis other.json` overwrote `genesis.json`, with status 0.

**Cause.** The command copied the genesis without looking at the destination.

**Fix.** It refuses if a file with another content exists, before it changes anything.

**Test.** `config_never_replaces_another_genesis`.
