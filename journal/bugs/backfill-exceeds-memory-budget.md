# A backfill grew a node to 1.9 GB

**Symptom.** When a surge on 600 processes ended, backfilling nodes grew from under 500 MiB to 1,909 MiB.

**Cause.** The backfill is one range of heights, so it includes the complete blocks between two outages. It read those at the speed of the disk. Each bundle then
stayed in the cache for 30 s, and nothing bounded the writes, because job results bypass the driver's limit.

**Fix.** A bundle that only a backfill needs is held by its EB, and not cached. The backfill pauses while a 256th of the memory budget waits for the disk.

**Result.** Five processes on 5 Mb/s at 1,000 tx/s for 300 s, of which one was paused for 110 s and later for 15 s. One run each: the largest node had 376 MiB before and 161 MiB after.
The backfill took 237 s in both.

**Test.** `backfill_caches_no_bundle_and_waits_for_the_disk` fails without either change.
