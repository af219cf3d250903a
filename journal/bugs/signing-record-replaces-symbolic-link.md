# The signing record replaced its symbolic link

**Found by** the operator's tester, a model, by reading. A unit test showed it.

**Symptom.** A record that was linked to another volume became a plain file at the first start, and the volume kept an outdated one.
If that volume was not mounted, the node started with an empty record.

**Cause.** The atomic replacement renamed its temporary file over the link.

**Failed fix.** The write followed the link. A reviewing tester, a model, showed two faults on real processes. `reset-signing-record` as root then overwrote any
file that the node's user had linked to, and gave it to that user. And an empty mount point still passed for a missing record, at every start.

**Fix.** The node and that command refuse a link, and name `signing_record_file`. No write or change of owner follows a link.

**Test.** `symbolic_link_is_refused_as_a_record_and_never_followed`.
