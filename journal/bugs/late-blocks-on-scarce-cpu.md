# Ranking blocks are late on an eighth of a core

**Open.** No attempt below was kept.

**Found by** a developer, a model, in the runs of [cpu-shortage.md](../cpu-shortage.md).

**How it showed.** Six processes with 0.125 cores each get 1,000 tx/s for 45 s. In three runs of a release build of
`b96f2cb`, block rate × Δ was 0.48 to 0.62. The security argument assumes 0.25, which is a Δ of 0.625 s.

## Where the time goes

A traced development build, over the eight blocks under load that had no rival at their height:

| Step | Before the fault | Median | Maximum |
|---|---:|---:|---:|
| The slot begins, until the producer sends | 0-7 ms | 277 ms | 893 ms |
| From then, until a node handles the header | 17-158 ms | 173 ms | 604 ms |
| From then, until it adopts the block | 1-8 ms | 131 ms | 712 ms |

These bodies had no transactions. In the traces that were read, decoding and checking one took under 2 ms of CPU time,
and neither job waited for a worker. So the order of jobs is not the cause, nor the size of a block.

A node of the release build spends these ms/s: state machine 26, API 19, bulk workers 17, network 13, disk 10, ledger workers 9,
votes 2, block worker 1. The validation of EBs, the earlier suspect, is thus under a tenth.

**Cause**, inferred from the traces and the attempts. The quota suspends all threads together, so a job of 1 ms can
take over 100 ms. At each hop a block passes between the network thread, the state machine and the block worker about
six times. A nice value sets a share and not an order, so at each of these another thread can use up the quota, and the block waits
for another suspension.

## Attempts

One run each unless noted, on three cores of a host with a load average of 60 to 110. Other processes sometimes ran on those
cores, most of all in the development baseline. Δ is the worst or second worst of 12 to 22 blocks, so the median says more.
"Unanswered" counts rows of which an attempt got no response.

| Build | Change | Median adoption | Block rate × Δ | Landed tx/s | Unanswered |
|---|---|---:|---:|---:|---:|
| Release | None, three runs | 0.65-0.74 s | 0.48-0.62 | 383-442 | 6,584-17,435 |
| Release | None, but only 300 tx/s are offered | 0.34 s | 0.19 | 271 | 0 |
| Release | Time slices of 0.5 ms for the threads that a block passes | 0.53 s | 0.41 | 270 | 19,829 |
| Release | `SCHED_IDLE` for the ledger, bulk and store workers | 0.41 s | 0.37 | 281 | 10,001 |
| Release | `SCHED_IDLE` for the API too, two runs | 0.29-0.36 s | **0.21-0.25** | 330-376 | 17,998-24,390 |
| Development | None | 0.83 s | 1.22 | 179 | 24,203 |
| Development | A: jobs of the second lane wait up to 0.6 s for a block in transit. So do bulk messages and submissions, and verification is always paced | 0.84 s | 1.02 | 108 | 34,555 |
| Development | B: the event loop decodes and checks bodies itself, sends headers at once and never postpones a tick | 0.83 s | 0.62 | 353 | 14,306 |
| Development | The waiting jobs of A, with B and `SCHED_IDLE` for workers and API | 0.28 s | 0.30 | 318 | 29,217 |
| Development | The second lane is shed: each verification first sleeps for 2 s | 1.08 s | 1.95 | 23 | 9,222 |

- **Shedding the second lane alone did not help.** No EB was certified, so bodies were full, and the API still had to refuse the surge.
- **`SCHED_IDLE` meets the budget, but stops a node that shares its cores.** Such a thread yields to every other process too.
  With no quota, 300 tx/s and one busy loop per core, 0 of 13,500 transactions landed. An unchanged network on the same cores
  at the same time landed 12,484 and refused none. Applying it only in a shortage would not help, because the node's measure of
  a shortage does not tell a quota from another process.
- The first full body of a surge took 0.87 s or more in every run that had one, also at 300 tx/s and under `SCHED_IDLE`.
  It precedes the detection of the shortage, which took about 4 s.

Not tried: a second set of threads under `SCHED_IDLE` that runs only while the node observes suspensions of the whole process,
or a cgroup of its own, within which that policy would yield to no other process. Either also needs smaller bodies in a shortage,
and an answer to the additional unanswered submissions.

**Test.** `tests/known_issues/test_scarce_cpu.py`, an expected failure. It cannot be deterministic, because the cause is in the
kernel's scheduling and the simulator does not show it.
