# Deleting the empty lock files discarded an intact store

**Found by** the operator's tester, a model, on real processes.

**Symptom.** After `find data -name lock -delete` on a stopped node, 40 of 40 admissions read `unknown`. A `._0.jnl` from a copy by macOS did the same.

**Cause.** The engine requires its `lock`, and refuses a `*.jnl` whose name is no number. Both counted as corruption, and hit the store,
its replica and the history index at once.

**Fix.** A start creates a missing `lock`, and renames such a file to `*.discarded`. The lock of the data directory, which excludes other processes, needs no file.

**Test.** `a_copy_without_lock_files_or_with_metadata_files_opens_whole`.
