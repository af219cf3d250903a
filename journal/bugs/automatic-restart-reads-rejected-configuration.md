# An automatic restart ended the process after a failed reload

**Found by** the operator's tester, a model, on real processes.

**Symptom.** A reload had rejected a typo. A later correction of the clock ended the node with status 2.

**Cause.** The restart after a clock step or a corrupt store loaded the file again.

**Fix.** It uses the settings in effect, including reloaded ones, and keeps reporting `reload_failed` and `restart_required`.
The first fix did so only if the file was unusable. A reviewing tester, a model, showed that the node then still moved to an edited `data_directory`.
A second one showed that the second fix exited if the genesis file had moved, and reported a key file as unapplied after loading it.
A restart that fails now starts from the file, as a supervisor would, and only the problems of the configuration outlive it.

**Limit.** A restart reads the key file again, even one that a reload has refused. Keeping the keys instead would keep erased KES periods in memory.

**Tests.** `an_automatic_restart_reports_no_key_file_as_unapplied_and_finds_a_moved_genesis` and `an_automatic_restart_keeps_the_running_configuration`.
