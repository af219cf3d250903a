# Nodes replaced a correct pool for the chunks that it pushed

**Found by** `surge check-seeds`, seed 4166 (simulated).

**Symptom.** Both peers of one of two pools replaced it, so the quorum was disconnected for 10 s and confirmation was late.

**Cause.** The log said "requests timed out", and [the first guess](../randomized-seeds.md) believed it, but every overdrawn score has that text. The pool had forged
a series of full bodies. Its peers restored each from the outline, and then charged it for every chunk that it pushed, although they had subscribed to those.
A body has 90 kB, and the score of a 3 Mb/s link earns 15 kB/s.

**Fix.** For 10 s after a body's slot, the first three duplicates of each chunk are not charged, if each is from another peer.

**Cost.** Faulty peers can together send three copies of each new body without a charge. Correct ones send about as many.

**Tests.** `only_one_timely_copy_of_a_restored_chunk_is_not_charged_to_its_sender`. `blocks_confirm_although_a_pool_pushes_many_restored_chunks` runs the seed's
case under 40 leader schedules, and was an expected failure.
