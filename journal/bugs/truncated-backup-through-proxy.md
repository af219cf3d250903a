# A truncated backup looked complete behind nginx

**Found by** the operator's tester, a model, on real processes.

**Symptom.** The node crashed during a download through the documented nginx. `curl --fail` exited with 0 after 2 of 86 MB.

**Cause.** The route signals a failure by aborting a chunked body. nginx 1.22 speaks HTTP/1.0 to the node, in which the close ends the body.

**Fix.** The route answers 505 to HTTP/1.0, and names the setting. That breaks backups through such a proxy until it is set.
A `Content-Length` would keep them working, but the size is not known before the stream ends.

**Test.** `a_backup_is_refused_in_a_protocol_that_cannot_signal_its_failure`.
