# Checkpoint and voting rules

## Problem

Depth alone lets a partitioned minority confirm its own fork. Casper FFG checkpoints close that gap,
but the rules must also hold for a pool that restarts without its disk, and for a node that is many
epochs behind.

## Decisions

- **One certificate is a whole proof.** While less than 50% of stake is faulty, each certificate has
  an honest signer who checked its source. Nodes exchange their newest two certificates, not a chain.
- **No separate record of the last source round.** The first draft had one. It was redundant: the
  source is the durable justified checkpoint, whose round never decreases.
- **Depth is counted from a cutoff of 2Δ before the round.** Counted from the tip, a block in transit
  at the start of a round splits the vote. With 5 s blocks and 1 s of diffusion, that would put about
  one round in five at risk (calculated).
- **The first proof of a finalized height is kept.** The first draft replaced it in every round. A
  later proof of the same height can need a committee that a node learns only by confirming that
  height, which would stop a catch-up. This was found by reasoning, not by a test.
- **Committees come only from the confirmed block.** A node that is epochs behind requests stored
  proofs and advances about one epoch with each.
- **A block is nominated before it is justified.** With Casper alone, 40% of stake reverted 2,181 blocks by
  withholding one certificate. With nominations and a cool-down, the deepest rollback of six simulated attacks
  by 30% and 40% was 330, and the cost was a pause of confirmation of up to 4.5 hours:
  see [withheld-checkpoints.md](withheld-checkpoints.md).

## Model checks

Both models run the production rule functions under stateright.

### Checkpoints

`crates/surge-consensus/tests/checkpoint_model/casper.rs` has three honest pools, 49% Byzantine stake, five
blocks, four rounds, arbitrary delivery and restarts with an empty disk. None of its 114,701 states
finalizes conflicting blocks. Removing any one rule does:

| Removed rule | Rounds searched | States until the violation |
|---|---:|---:|
| One vote per round | 3 | 237,085 |
| The source is the newest justified checkpoint | 4 | 70,637 |
| The target descends from the source | 3 | 2,808 |
| Only consecutive rounds finalize | 4 | 19,563 |
| Quorum of 75% (lowered to 66%) | 2 | 645 |
| A restart skips its round | 3 | 697,627 |
| A restart catches up before voting | 4 | 28,619 |

The first version had 2,003,189 states, and its search for violations did not finish in two minutes.
Merging equivalent voter states and deferring deliveries that cannot affect a vote made it fast.

The last row was a real limit until the [signing record](readiness.md). The model assumes that catching up recovers the newest certificate that
the pool had used. A pool that loses its disk while its peers lack that certificate can cast a
surrounding vote, so its stake counts toward the 50%. The model has one committee: a change of stake
between epochs is not checked.

### EB votes

`crates/surge-protocol/src/endorsement/voting/tests.rs` has an equivocating producer and two honest pools
that may be partitioned or restart with an empty disk: 19,998 states under `cip164` and 32,542 under
`pipelined`. No pool votes for both announcements, connected pools never vote for different ones, and
no pool votes without the data. Removing the L_hdr limit, the equivocation wait, the equivocation
check or the validation condition each gives a violation.

We expected a violation without the signing floor too, and found none. While the clock is monotonic,
a pool that restarts after voting receives the announcement again more than L_hdr late. The floor
adds protection only when the clock steps back. The live-branch and budget conditions are not modelled.
