# A failed restore blocked the next one

Found by the operator tester, a model. After one `surge restore` with a wrong genesis file, the right one was refused.
A truncated backup left all that was read in `store.tmp`.

Locking the directory bound it to the configured genesis before the backup was read, and nothing cleaned up. A failed
restore now removes the temporary store, and the format file if it created it. That has no cost.

The test is `failed_restore_leaves_no_file`.
