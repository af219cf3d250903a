# The previous release took a store of protocol version 4 for a corrupt one

**Found by** a reviewing tester, a model, who started the previous release after a pool update under protocol version 4.

**Symptom.** That release renamed `store` to `store.corrupt`. After all nodes had done so, the chain was at height 0 until an operator renamed it back.

**Cause.** The state gained fields under the same disk format. The previous release skips them, and its check of the state hash fails.

**Fix.** The disk format is 5. The first successful start raises it, and older releases then refuse the directory and new backups.

**Cost.** A return to the previous release needs a backup from before the upgrade or a new sync, even under protocol version 3.

**Test.** `start_raises_format_4_to_5` failed before.
