# An automatic restart ended the process after a failed reload

**Found by** the operator's tester, a model, on real processes.

**Symptom.** A reload had rejected a typo. A later correction of the clock ended the node with status 2.

**Cause.** The restart after a clock step or a corrupt store loaded the file again.

**Fix.** It uses the settings in effect, including reloaded ones, and keeps reporting `reload_failed` and `restart_required`.
The first fix did so only if the file was unusable. A reviewing tester, a model, showed that the node then still moved to an edited `data_directory`.
An unusable key file still ends the process, as at any start.

**Test.** `an_automatic_restart_keeps_the_running_configuration`.
