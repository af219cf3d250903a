# A sharded load that survives its hosts

## Problem

In the first run on 600 machines ([real-machines.md](real-machines.md)), three machines vanished with
their unsent rows. Both outputs of a transfer are spent later, so the invalid rows multiplied until
they were 94% of the load. Another host took over only around scheduled faults. It did so 60 s ahead,
which no real trader could, and sent to the failing node over the capped link. Each host also spent
110 s building the whole load before the start.

## Options

| Option | Verdict |
|---|---|
| Stop spending received payments | Not built. The UTxO set would grow by 2.9 million outputs, which is another workload |
| Sign during the run, and avoid missing outputs | Not built. Building during the run had cost 15% of a core, and the merge could no longer reproduce the ids |
| A backup sends any row that has not landed after a timeout | Not built. A normal row takes up to 50 s, so every rescued row would be late |
| Three hosts hold each row, and elect the sender by heartbeat | Chosen |
| Segments that share no output | Chosen in addition |

The election needs no agreement, because two senders submit identical transactions. It is symmetric:
a host that restarts or resumes is a standby until its node has served for 5 s, so it neither repeats
its overdue rows nor sends to a remote node. A new sender resubmits all unsettled rows in order, which
continues a batcher's chain.

Segments bound what redundancy misses. On 600 nodes a transfer that never lands can invalidate one of
24 transfer segments, and no market. A lost order still ends its market's chain of settlements: signed
transactions cannot route around it. Networks below 50 nodes keep one segment.

## Measurements

Loopback, with emulated links, one run each. Other work kept the 32 cores at 99%.

| Run | Rows landed | p99 |
|---|---:|---:|
| 10 hosts, 500 tx/s mixed. One is killed for 10 s, one paused for 30 s, and one lost for good | 100,000 of 100,000 | 55.8 s |
| 10 hosts, 630 tx/s with a chain of 50 settlements a second. Its host is killed for 40 s, its first backup is paused meanwhile, and the host is later lost for good | 107,100 of 107,100 | 46.6 s |
| 5 hosts of 10 nodes, 100 tx/s, one region partitioned for 45 s. Its clients stay on their side | 8,175 of 8,175 | 91.0 s |

| Preparing one ordinary host's rows of the 30-minute load on 600 hosts | CPU time |
|---|---:|
| With backup rows, one segment | 72.6 s |
| With segments | 27.8 s |

Signing was under 3% of the first profile, so backup rows are signed in advance. The rest was spread
over cache misses, allocation and hashing, with no symbol above 9%. That made building fewer rows the
cheaper gain.

During a run the load process took about 0.4% of a core when idle, 2.7% at 50 sent rows a second and
7% at 180. The mean host of 600 sends 3.3.
