# A configuration without `[peers]` was refused

**Found by** the operator's tester, a model, on real processes.

**Symptom.** The node refused a file with the three keys that the manual calls required.

**Cause.** Every key of the table had a default, but the table had none.

**Fix.** The table has one.

**Test.** `a_configuration_needs_no_peers_table`.
