# A submission whose script job was starved got no answer

**Found by** a model that read the code, after simulations of costly scripts had left submissions unanswered.

**Cause.** The deadline of a submission was tested only when the previous job had ended, and never for the job that had it.

**Fix.** A tick refuses every submission whose check has taken 3 s. A later result admits nothing.

**Cost.** A check that would have ended after 3 s now gets 425.

**What remains.** `every_submission_gets_an_answer_during_a_flood_of_costly_scripts` still fails on 2 of its 12 seeds (simulated, 0.2 cores). Most of the unanswered ones are plain transfers, which probably share a large retried batch with a script. The 3 s begin only after the verification of that batch, so the rest needs a deadline per request in the API. That was not built.

**Tests.** `a_submission_whose_script_job_is_starved_is_refused_once_and_never_admitted` fails without the fix.
