# The signing record replaced its symbolic link

**Found by** the operator's tester, a model, by reading. A unit test showed it.

**Symptom.** A record that was linked to another volume became a plain file at the first start, and the volume kept an outdated one.
If that volume was not mounted, the node started with an empty record.

**Cause.** The atomic replacement renamed its temporary file over the link.

**Fix.** `replace_file` follows the link. If the target's directory is missing, the write fails, and so does the start.

**Test.** `record_behind_a_symbolic_link_is_written_to_its_target`.
