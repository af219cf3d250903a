# Commands reported success for another's payment, and failure for one that landed

**Found by** the operator tester, a model.

**Symptom.** Four concurrent `surge pay` commands exited with 0, and the recipient got two payments. Exit status 2,
documented for an expiry, also ended a submission without an answer and a wait that timed out, although both payments
were confirmed. `surge wait --timeout-s 5` took 126 s on a paused node.

**Cause.** A transaction was a function of the wallet's outputs and the slot, and a node answers 200 to bytes that it
already has. Every error had one exit status. The timeout was checked only between requests.

**Fix.**

- Each transaction has eight random bytes of metadata. A random TTL was rejected: it has about a thousand
  values, so equal payments from two machines would still collide.
- The lock on the payment key, which only builds took, is held until the admission. Concurrent commands therefore
  chain instead of conflicting. A second tester showed that the first version let a paused node block commands at other
  nodes for minutes, and hung on a named pipe. The lock is now taken once the node has answered, and awaited for 30 s at most.
- The id is printed before the submission. After a server error or a lost connection, the command submits the same
  bytes for 30 s. Unless it then gets 200, the exit status is 3, even if a later attempt is refused: the refusal of a
  proxy says nothing about the first attempt.
- The timeout encloses the whole wait, and gives status 3.

**Cost.** About 50 bytes, or 2,200 lovelace at the default fee, per transaction of a command (calculated). A refused
transaction's id is now printed. A timeout has status 3 instead of 2.

**Tests.** `sending.rs` in `crates/surge-cli/tests/cli`. Each failed before the fix.
