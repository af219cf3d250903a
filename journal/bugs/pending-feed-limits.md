# The pending feed could end at a large event, or wait without a bound

**Found by** two reviewing testers, both models: the first by reading, the second as a connection without a `baseline` for 35 s.

**Causes.** A chunk took whole events, and one above 16 KiB needed the client's quota within 5 s. A new subscriber waited for the
transactions of all uncommitted EBs, however long that took.

**Fix.** A chunk has at most 8 KiB, and the queue remembers its offset in the shared event. A subscriber without its first events
gets `closed` after 30 s, so that it can move to another node.

**Cost.** A client of a single slow node connects again every 30 s.

**Tests.** `chunks_are_too_small_to_wait_for_quota` and `only_a_queue_that_never_had_an_event_times_out_while_empty`. Both failed
before the fix.
