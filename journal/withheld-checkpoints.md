# Withheld checkpoint certificates

## Problem

A justified block overrides chain length. Over 25% of stake can complete a certificate in private, win one
fork of 21 blocks, and release the certificate much later. Checkpoints thus made Praos weaker.

## Options

| Option | Verdict |
|---|---|
| A finite weight for every certificate, as in Ouroboros Peras (CIP-140), without a cool-down | In a block-race model with a weight of 300, repeated releases revert 2,160 blocks at 26% of stake. Peras cools down after any missed round, which would stop confirmation long after each partition |
| Ignore a late certificate, or let its weight decay with its lateness | Rejected by argument. Honest nodes receive it at different times, so they weigh chains differently for good, and an adversary can keep two forks within that difference |
| Two rounds: a weight for justification, an override for finalization | Rejected by argument. After a partition, between 25% and 50% of stake can be locked on a block that the heaviest chain omits, and no quorum forms again |
| Three rounds: a nomination with a weight of 128, then Casper unchanged, and a cool-down | Chosen. Casper's safety does not depend on the choice of targets, so its proof stands |

The cool-down must not follow an honest partition. "My chain was rolled back deeply" fails that test, because
it holds for the losing side. The trigger is instead a late certificate that the pool signed, and whose nominee
its chain omits. The losing side of a partition signed no such certificate.

## Model check

`checkpoint_model/nomination.rs` gives 49% of stake every fork that chain length decides, and any delivery of
certificates. No withheld certificate overrides an honest chain in eight rounds (1,084,316 states). With
partitions, six rounds (602,444 states) finalize no conflict, and connected pools always recover. Removing the
nomination, its weight, or the condition that it is of the previous round each gives a counterexample. The
cool-down has [its own model](bugs/crash-starts-cool-down.md).

## Simulated attack

`withhold_checkpoints` for four hours, at 2.5 s blocks, one run each. The attacker is one strategy, not an optimal one.

| Rule | Stake | Nodes | Releases | Deepest rollback |
|---|---:|---:|---:|---:|
| Protocol version 1 (66d9977); the attacker chooses the depth | 40% | 10 | 1 | 2,181 |
| Nominations, with a cool-down of only 20 blocks and no renewal | 40% | 10 | 12 | 371 |
| Nominations, renewal and a cool-down of three hours (e2d7ba3) | 40% | 5 | 1 | 330 |

Nothing confirmed was undone. In the last run, 612 expiries never became final, which
[transaction-states.md](transaction-states.md#old-expiries) fixes.

### Three seeds of the final rule

`scenarios/attacks/withhold-checkpoints-{30,40}-percent.toml` at 9021205: 25,500 simulated seconds at 0.2 tx/s,
with the attack from 120 s to 14,520 s. The runs at 40% used `--node-count 5`. Times are sampled every 10 s.

| Stake | Nodes | Seed | Deepest rollback | Longest pause of confirmation | Expired or refused |
|---:|---:|---:|---:|---|---:|
| 30% | 10 | 1 | 217 | 9,156 s to 21,856 s (3.5 h) | 7.9% |
| 30% | 10 | 2 | 1 | 40 s | 0 |
| 30% | 10 | 3 | 21 | 50 s | 0 |
| 40% | 5 | 1 | 330 | 4,426 s to 18,676 s (4.0 h) | 36.4% |
| 40% | 5 | 2 | 221 | 926 s to 16,976 s (4.5 h) | 44.8% |
| 40% | 5 | 3 | 185 | 2,406 s to 17,756 s (4.3 h) | 32.5% |

The checker found no violation. Each long pause is one cool-down, which outlasted the attack by 41 to 122
minutes. Confirmation had caught up within 50 s of the chain's growing by 4,320 blocks. At 40%, all expired
transactions of a run were due within 23 minutes of each other. In seed 1, every refusal was of an invalid
transaction, probably because the load keeps spending the outputs of expired ones.

## Wrong guesses

- **Each withheld nomination costs the attacker a new fork, so it cannot collect them.** It can sign several
  forks with the same slots. A review found this, and a new nominee now needs a public renewal first (6630f70).
- **A cool-down measured in time suffices.** Under attack the chain grows at half its rate, so the cool-down
  now also counts blocks (24b3763).
- **The first attacker was strong.** Its deepest rollback was 141 blocks, because it discarded its private chain
  before honest pools could return to it.
- **The third round would break the target for confirmation.** On 40 simulated nodes at 2,000 tx/s (ff0b3da),
  no round was missed, and the p99 was 101.4 s and 100.5 s on two seeds.
