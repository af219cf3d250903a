# A stalled reader of the log stopped the node

**Symptom.** Once the pipe of standard error was full, the node stopped following the chain, and SIGTERM did not end it.

**Cause.** Every thread wrote its own log lines. That included the signal handler, the final error, and a panic before its abort.

**Fix.** A node queues all of those for one thread, and drops and counts the lines beyond 4,096. An ending process waits at most 1 s for the queue.
Other commands still wait for their reader, so a simulation's trace is complete.

**Cost.** SIGKILL can lose the lines of the last moment.

**Tests.** Both tests in `crates/surge-cli/tests/cli/logging.rs` time out without the fix.
