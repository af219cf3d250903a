# `surge restore` deleted an existing history index

**Found by** the operator's tester, a model, on real processes.

**Symptom.** A pruned node kept its `history`, and got the backup of a node whose index starts later. A history that had answered 200 got 410, and no copy was left.

**Cause.** `restore` refuses only a directory with a store or a replica, and removed `history` to make room for that of the backup.

**Fix.** It sets the directory aside, and says so. A refusal was rejected, because an interrupted `restore` also leaves a `history`.

**Test.** `restore_sets_an_existing_history_index_aside`.
