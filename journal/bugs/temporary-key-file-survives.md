# A crash left a copy of the key file for good

**Found by** the operator's tester, a model, by reading.

**Symptom.** A crash between the write and the rename of a new `keys.json` left a `.tmp*` file with all keys. It kept the KES periods that
the key file erased later, so a thief could sign old blocks.

**Cause.** The temporary file had a random name, and only its writer deleted it.

**Fix.** Its name starts with that of its target. Each update of the key file, including the node's periodic check of the KES period,
deletes such files while it holds the lock. The copies of earlier releases have no such name, so the changelog asks operators to delete them.

**Test.** `an_update_deletes_the_copy_of_a_key_file_that_a_crash_has_left`.
