# A damaged version file aborted every start

Found by the storage tester, a model, by flipping bits in `keyspaces/N/vM` of the store, the replica and the
history index. Each start ended with SIGABRT, and nothing was set aside.

## Cause

lsm-tree stores the checksum of that file in `current`, but never verifies it, and asserts on the values.

## Fix

`Engine::open` verifies the checksum first, and reports corruption. It does the same for a keyspace that has
tables but no `current`, which fjall would delete as incomplete.

## Cost

One more read of each version file per start. A damaged checksum now sets an otherwise intact directory aside.

## Tests

`any_damaged_byte_of_a_version_file_is_corrupt` and
`tables_are_kept_when_the_file_that_names_their_version_is_missing`.
