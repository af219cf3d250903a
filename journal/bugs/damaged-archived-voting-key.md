# A damaged archived voting key stopped every start

**Found by** the operator's tester, a model, by reading.

**Symptom.** One damaged file in `voting-keys/` stopped the node and the key commands, even if no committee expected that key any more.
A damaged copy of a current key was never rewritten, so replacing `keys.json` later lost the key.

**Cause.** The reader failed on any file, and the writer took the file's existence for its content.

**Fix.** The writer compares the content. The reader skips a file that it has read and cannot parse, and names it in a warning.
A read error still fails, because it can be transient.

**Regression,** found by a reviewing tester, a model. A reload now succeeded although the key in use was damaged in the archive and absent from a new
`keys.json`. It dropped the last copy, in memory, and confirmation stopped. A process now keeps every voting key that it has loaded, and archives it again.

**Tests.** `a_reload_keeps_a_running_voting_key_whose_archived_copy_is_damaged`, `a_damaged_archived_key_costs_only_that_key` and `a_damaged_archived_key_is_repaired_from_the_key_file`.
