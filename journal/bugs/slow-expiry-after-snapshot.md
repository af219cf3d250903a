# A lost transaction stayed pending after a snapshot sync

**Found by** the history tester, a model.

**Symptom.** A skipped block spent one of two inputs. After the backfill, the transaction stayed `pending` for 30 s.

**Cause.** It was loaded during the history gap, when no outcome can be decided, and nothing checked it again before the timeout for orphans.

**Fix.** When the gap closes, every suspended transaction is checked against the confirmed history.

**Cost.** A few reads per suspended transaction, once.

**Tests.** `a_conflict_that_a_skipped_block_decided_is_final_once_that_block_is_indexed` fails without the fix.
