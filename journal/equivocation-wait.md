# A shorter time to a certificate

**Problem.** On 600 nodes, the 3 s equivocation wait was over half of the mean time from submission to
certificate, although an announcement arrives after 0.12 s and its EB is validated after 0.52 s.

Figures are **simulated** unless they say otherwise: 600 nodes on 10 Mb/s, Zipf stake, 2,000 tx/s of the mix in
`scenarios/surge/5-minutes.toml`, means in seconds. The follow-up interval is part of the genesis, so runs with
different intervals have different leaders, and their p99 cannot be compared.

## The rule

| Option | Model check | Verdict |
|---|---|---|
| 3 s from the slot | Splits only if a voter queues messages | Kept for older versions, and for a Δ above L_hdr |
| 1 s from the slot | Splits between connected pools | Refused |
| 2Δ from the receipt, by a timer | Splits if a voter stalls: a driver passes its tick before the queued messages | Refused |
| The same with two probes | Splits if a pool restarts between an early flood and the slot | Refused |
| The same, and a node answers one version with the other (`e65b680`) | Holds, with restarts, clock skew and any stall | Chosen |

We first sent each new peer the recent announcements instead of the last step. That fails for a peer that
does not know their anchor yet. The size of the uplink's queue cannot replace a probe: announcements overtake
that queue, and a dead link may have none.

The model assumes that every honest node relays. A review found two cases in which one did not, a follow-up
that precedes its anchor and one that is superseded, and `29cbec9` closed them.

## Each change by itself

Seed 1, 90 s. Each row without "rejected" includes the earlier such rows.

| Change | Sealing | Diffusion | Announcement | Certificate | Sum | p50 | Δ | IP bytes per payload byte |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| A wait of 3 s | 0.89 | 0.63 | 0.70 | 3.30 | 5.52 | 7.27 | 0.26 | 0.884 |
| 2Δ (`e65b680`) | 0.89 | 0.64 | 0.69 | 1.68 | 3.90 | 5.74 | 0.28 | 0.887 |
| An EB every 0.5 s (`1b57175`) | 0.88 | 0.64 | 0.47 | 1.66 | 3.66 | 5.57 | 0.31 | 0.898 |
| Rejected: offers every 50 ms, not 100 | 0.88 | 0.62 | 0.50 | 1.69 | 3.69 | 5.56 | 0.31 | 0.907 |
| Rejected: an RB waits for a new EB, however young | 0.88 | 0.64 | 0.47 | 1.66 | 3.66 | 5.60 | 0.31 | 0.895 |
| Rejected: half the seal interval | 0.50 | 0.89 | 0.62 | 1.68 | 3.69 | 5.52 | 0.30 | 1.005 |
| A follow-up leaves once drafted (`bbbe160`), and the cheaper votes below | 0.86 | 0.64 | 0.47 | 1.57 | 3.54 | 5.44 | 0.30 | 0.893 |
| Rejected: sealing by count, not by timer (`874a61e`) | 0.75 | 0.66 | 0.56 | 1.55 | 3.52 | 5.50 | 0.29 | 0.896 |

Sealing is the largest remaining gap, and we expected 0.4 s from it. But each further bundle costs every link
its header, offers and manifest entry, and the queues took back the whole gain. Only fewer origins can shorten it
([sealing.md](sealing.md)). Sealing by count also lengthens the longest wait by half.

On seed 21 for six minutes, the last row had a sum of **3.65**, a p50 of 5.68 and a p99 of 11.2. The target for
the sum, 3.5, is missed.

On 12 **real** one-core machines with emulated links, for 90 s each, the sum was 4.35 with the 3 s wait, 2.79 with
2Δ, 2.52 with an EB every 0.5 s, and 2.36 with every change. The busiest node used 0.34, 0.34, 0.38 and 0.36 cores.

## What votes cost

We expected EB votes to dominate. Doubling the EBs raised the votes that a node verified only from 8,564 to
9,031, because nearly all were polled checkpoint votes. Routing those along a header's flood (`3dc69ea`) left
714, in 329 batches, and halved the bytes of votes, from 1.2 to 0.6 MB. Adoption also skips a certificate that the node
has verified (`72b504a`), which saves one verification per EB and was not measured by itself.

With 20% of stake withholding votes on 200 nodes, all 38 rounds were justified with and without that route. EBs
are then polled, and certified after 3.6 s. Polling costs about eight times as much as a route, so a producer returns
to one EB a second while certificates come that late. Ending the route sooner would gain 0.5 s there, but would
start polling whenever validation takes 1.3 s, so it was not tried.

## Under attack

`scenarios/attacks/late-equivocation.toml`, six minutes. The two runs of a seed have the same binary and leaders.
Bytes are those that the median node received.

| Code | Wait | Split votes | Δ | Execution lag, p99 | IP bytes per payload byte | Bodies, MB | Votes, MB | p50 | p99 |
|---|---|---:|---:|---:|---:|---:|---:|---:|---:|
| The rule alone, seed 11 | 3 s | 0 | 0.451 | 0.010 | 0.898 | 3.4 | 4.3 | 8.6 | 26.1 |
| | 2Δ | 0 | 0.512 | 0.010 | 0.919 | 10.0 | 4.2 | 6.6 | 19.5 |
| Every change, seed 12 | 3 s | 0 | 0.285 | 0.007 | 0.900 | 2.0 | 2.2 | 8.2 | 17.1 |
| | 2Δ | 0 | 0.289 | 0.010 | 0.904 | 2.1 | 3.6 | 6.5 | 15.9 |

The rule alone made the attack worse. A block now often leaves no EB pending, which the mempool took for a lane
that is off or stalled, so producers filled their bodies. `c8a578c` also counts a recent certificate. What remains is
0.4% more bytes, mostly votes. The likely cause is that some pools now vote before the second version arrives, and
those votes are polled in vain. A node therefore stops collecting votes on an election once it sees an equivocation.

With that (`1070411`, seed 42), the attack changes neither Δ nor the lag, and adds 0.1% of bytes. Version 2 has other leaders and half
as many announcements. The p99 misses the scenario's 25 s; these leaders leave a gap of 19.8 s.

| Run | Split votes | Δ | Execution lag, p99 | IP bytes per payload byte | p50 | p99 |
|---|---:|---:|---:|---:|---:|---:|
| 2Δ, no attack | 0 | 0.29 | 0.01 | 0.894 | 5.8 | 20.1 |
| 2Δ | 0 | 0.27 | 0.01 | 0.895 | 6.8 | **27.1** |
| Version 2, with 3 s | 0 | 0.27 | 0.01 | 0.888 | 8.8 | 21.5 |

The leaders of seed 42 explain that miss. Attackers lead at 12 s and 14.5 s, and the next blocks come at 34.25 s and 39 s. Only the
tip's producer announces, so what is sent from 10 s on lands at 39 s, and the calculated floor of the p99 is 25.4 s. In a throwaway
model in which a fifth of the leaders announce nothing, 4% of 2,000 schedules exceed 25 s, against 1% without an attack.
Seed 101 on 24 nodes had 14.1 s (`10e78c3`). Letting an earlier producer announce would change the voting rules, and was not built.

The attack is weaker than the model's adversary. On 40 nodes it did not split even a flat wait of 1 s, probably because
the other version arrives while a pool still validates. So only the model tells the two rules apart.

Other faults, on 40 nodes for 150 s, seed 5. "Before" has the 3 s wait, an EB a second and polled checkpoints.

| Scenario | Sum, before | After | IP bytes per payload byte, before | After |
|---|---:|---:|---:|---:|
| `saturated` | 4.76 | 2.84 | 0.822 | 0.832 |
| `clock-skew` | 5.13 | 3.18 | 0.765 | 0.774 |
| `withhold-votes` | 5.38 | 4.15 | 0.765 | 0.766 |
| `late-data` | 5.98 | 3.67 | 1.047 | 1.084 |

An EB can now be committed 1.75 s sooner, so a node that lacks its data has less time to fetch it. The 40 nodes
showed no such lag. With late data and spam on 10 nodes at 2 Mb/s, the p99 of the execution lag was 0.5-3.9 s over
four seeds, against 0.0-2.1 s with the 3 s wait.
