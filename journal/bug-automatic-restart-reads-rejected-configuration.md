# An automatic restart ended the process after a failed reload

**Found by** the operator's tester, a model, on real processes.

**Symptom.** A reload had rejected a typo. A later correction of the clock ended the node with status 2.

**Cause.** The restart after a clock step or a corrupt store loaded the file again, and had nothing to fall back on.

**Fix.** If that start fails, it uses the settings that were in effect, including reloaded ones, and reports `reload_failed`.
An unusable key file still ends the process, as at any start.

**Test.** `an_automatic_restart_keeps_the_running_configuration_after_a_failed_reload`.
