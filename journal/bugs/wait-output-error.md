# `surge wait` told its caller to repeat a confirmed payment

**Found by** the clients tester, a model.

**How it showed.** With standard output on a full disk, the command exited with 2, which means "send it again".

**Cause.** The error of printing the report had the default exit status.

**Fix.** It is an unknown outcome, with status 3. The commands that send a transaction print before they submit.

**Cost.** None.

**Test.** `wait_does_not_report_a_failure_of_its_output_as_one_of_the_transaction`.
