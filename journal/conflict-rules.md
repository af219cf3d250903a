# Cancellations that race a chain of settlements

## Problem

A trade takes one landing time only if the batcher builds on pending orders. A cancellation at another
gateway can then reach a producer first, which undoes a settlement and all its descendants. The batcher
rebuilds, and the new chain races again. With 30% of orders cancelled within 10 s, the busiest market lost
chains faster than it could rebuild them, and settled only orders that were too old to be cancelled.

The earlier loads could not show this. Their settlements were scheduled in advance, and orders that never
settled were omitted. `[load.exchange]` has batchers that follow the pending feed instead. They cannot be
signed in advance, so one machine sends that load to many hosts.

## Options

Simulated, `scenarios/exchange/cancel-30-percent.toml` with seed 1, shortened to 240 s on 24 nodes and 90 s on
100. Payments had a p99 of 17.6-18.8 s and 19.1-19.2 s. Each cell has the p50 and p99 from order to settlement
in seconds, and the lost settlements.

| Rules | 24 nodes | 100 nodes |
|---|---|---|
| None | 27.5, 42.6; 17,012 | 28.0, 42.0; 6,035 |
| Early rebuild, when the conflicting bundle arrives (`fff22bb`, removed) | 27.0, 39.8; 33,796 | 28.1, 42.2; 13,044 |
| Reservation: admission refuses a rival of a bundled spend | 27.6, 43.4; 16,926 | 28.1, 41.7; 5,992 |
| Parents: an EB takes an urgent transaction that has a pending child | | 28.3, 43.3; 5,208 |
| Reservation and parents | | 27.5, 43.4; 5,322 |
| First contest by fee, without a wait, and parents | 11.3, 39.1; 10,044 | 15.6, 41.6; 4,164 |
| First contest with a wait of 2 s | 18.2, 41.4; 11,079 | 15.4, 43.8; 3,627 |
| The same with a wait of 1 s, and parents | 8.1, 40.4; 3,743 | 10.2, 41.1; 1,254 |
| The same with a wait of 2 s, and parents | 8.1, 39.2; 3,806 | 9.8, 39.6; 843 |
| That and reservation | 7.3, 19.3; 79 | 9.2, 20.2; 4 |
| Second contest and parents | | 9.0, 19.9; 36 |
| That and reservation (`51d0fa5`) | | 9.2, 19.9; 9 |

- No rule suffices alone, because the state is bistable: one lost chain exposes all its orders again.
- The early rebuild loses a chain whichever side wins.
- Comparing fees needs both rivals in one selection, hence the wait. It applies only to lone spends, so
  settlements never wait.
- An urgent order was left to the next ranking block, and its market's chain waited with it.
- The second contest also sees blocked rivals, and tries the outbid by fee and with their children. In the first,
  a lost settlement outbid its own replacement.
- With the second contest, reservation no longer changes the p99. It stays because it quarters the lost
  settlements, each of which can start the bad state, and answers a hopeless cancellation at once.
- A side's descendants do not count toward its fee; this was not built. Unvalidated descendants can declare
  any fee for free, so a cheap spend could beat a liquidation. A transaction's own fee is paid whenever it wins.

## Real processes

24 processes on two machines of eight slow cores, ten minutes, `0f04ff9`. Two of three runs saturated the CPUs
and refused 7-12% of the load. The third, with 10% cancelled and seed 102, landed payments at a p99 of 15.4 s, but
orders at 41.9 s, and lost 11,240 settlements.

A probable cause: a lone spend waited only while its input was in no block. Commits had become faster since
the simulations, so the orders of a lost chain had landed before it was rebuilt. Since `31d48bb` an outbid lone
spend waits for 5 s, even if its rival is lost or has unchecked scripts. The price is that a rival which never pays
can delay a spend that is not urgent by those 5 s.

With that change, on three such machines per run, at confirmation depth 6. Times are p99 in seconds; all early
cancellations and all liquidations landed.

| Cancelled, seed | Payment | Order to settlement | Lost settlements | Price to liquidation |
|---|---|---|---|---|
| 3%, 201 | 15.0 | 15.9 | 184 | 14.8 |
| 10%, 202 | 13.0 | 40.2 | 3,413 | 13.7 |
| 30%, 203 | 13.6 | 32.7 | 834 | 14.0 |

In both misses, one market entered the bad state and never left it, while no sampled script job had waited over 0.4 s.
By reasoning, a batcher with a backlog settles orders that have landed and have no lost settlement, so their
cancellations did not wait. Exempting landed inputs was a wrong economy, and now every lone spend waits. It costs a
liquidation 2 s unless it is urgent. The runs above precede this change.

With it (`caccdeb`), seed 302 with 10% cancelled passed at 12.5 s, but seed 303 with 30% still had 40.9 s. In the bad state, the settlements
that landed had themselves waited 14-31 s, in steps of about 12 s, which is the timeout after a denied claim. The claim key was the
first input and the fee. A rebuilt batch of 20 orders has the fee of the lost one and usually its lowest input, so the
batcher's own node held it as a duplicate. The conflict rules were the wrong suspect. The key now covers all inputs,
and a node's own earlier claim denies nothing. With that (`6df9cfc`), seed 303 had 18.0 s beside a payment of 17.1 s, and lost 418 settlements.
[full-size.md](full-size.md) has the later runs.

## Scarce CPU

Scripts get about a tenth of the bulk workers when those are saturated, so trades suffer before payments do.
Eight simulated nodes, 60 s, 30% cancelled; payments had a p99 of 12.5-13.0 s throughout.

| Cores per node | p99 of orders before the wait of 5 s | With it |
|---|---|---|
| 0.7 | 13.3 s | |
| 0.55 | 31.0 s | 31.0 s |
| 0.45 | 52.9 s | 55.2 s |

Waiting only for a rival's unchecked scripts gave 30.3 s and 50.9 s. This limit remains.
