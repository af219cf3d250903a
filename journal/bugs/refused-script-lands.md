# A submission that got 425 at its script timeout landed

**Found by** the tester of the mempool fixes, a model.

**Symptom.** A node was paused for 3.3 s during a script job, while the parent arrived. The submission got 425, and was confirmed.

**Cause.** A check that lacked an input is repeated once the parent arrives. That registered the submission again, although it had been refused. No release has the timeout.

**Fix.** Only an unanswered submission is checked again, and it keeps its timeout.

**Cost.** None.

**Tests.** `a_refused_submission_is_not_admitted_when_its_parent_arrives_during_its_script_job` fails without the fix.
