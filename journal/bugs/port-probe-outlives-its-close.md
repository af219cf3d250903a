# A port that had just been probed was still in use

**Found by** CI.

**How it showed.** `first_port_sets_the_ports_and_must_be_free` failed with `AddrInUse` on a port that
`allocate_loopback_endpoints` had just reserved and found free.

**Cause.** The probe was a listening socket. A child process holds a copy of each descriptor from `fork` until `exec`, so
a process that another thread was starting kept the probe listening after its close. In a small program, the second of
two consecutive binds failed 231 of 4,000 times beside eight threads that start processes, and never without them.

**Fix.** The TCP probe binds with `SO_REUSEADDR` and does not listen, so a copy blocks nothing. The test shuts its own
listener down instead of closing it. Tests that probe the wallet's lock had the same fault, and now take a shared lock.
A copy of the UDP probe can still outlive it, but matters only if one child's `exec` takes longer than a later child's
whole start.

**Cost.** None.

**Test.** `process::ports::tests::an_open_probe_does_not_block_a_listener_but_detects_one`. It fails with a listening probe.
