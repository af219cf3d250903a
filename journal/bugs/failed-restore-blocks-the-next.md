# A failed restore blocked the next one

Found by the operator tester, a model. After one `surge restore` with a wrong genesis file, the right one was refused.
A truncated backup left all that was read in `store.tmp`.

Locking the directory bound it to the configured genesis before the backup was read, and nothing cleaned up. A failed
restore now removes the temporary store. The format file is written only with the complete store, so a killed restore
binds nothing either. That has no cost.

The tests are `failed_restore_leaves_no_file` and `running_restore_has_written_no_format_file`.
