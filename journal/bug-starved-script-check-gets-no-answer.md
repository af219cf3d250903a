# A submission whose script job was starved got no answer

**Found by** a model that read the code, after simulations of costly scripts had left submissions unanswered.

**Cause.** The deadline of a submission was tested only when the previous job had ended, and never for the job that had it.

**Fix.** A tick refuses every submission whose check has taken 3 s. A later result admits nothing.

**Cost.** A check that would have ended after 3 s now gets 425.

**Tests.** `a_submission_whose_script_job_is_starved_is_refused_once_and_never_admitted` fails without the fix.
