# One crash in a partition no longer stops confirmation

**Problem.** A pool that misses a certificate and adopts a deep fork sees [what a withholder's victim does](bugs/crash-starts-cool-down.md), so it nominates nothing for three hours.
No rule can tell the two apart. An exemption therefore gives a withholder further reversals of 128 blocks, and settlement by depth must stay at 42.6% or more.

`scripts/settlement_model.py` calculates that bound at a risk of 10⁻⁹. With one reversal, it reproduces the figures that the documents had.

| Rule | 1 reversal | 2 | 3 |
|---|---:|---:|---:|
| Plain Praos, Δ of 5 slots, 4,320 blocks | 42.6% | 41.7% | 40.9% |
| Gap of 8, delays within it, 7,855 blocks | 46.6% | 45.7% | 44.8% |
| The weakest timing with a gap that pools can endorse, of 35 tried | 45.9% | 45.0% | 44.1% |
| Gap of 8, delays that exceed it by a mean of 100 ms, which is the limit of the budget | 43.7% | **42.8%** | 41.9% |

So plain Praos has no margin, and a gap has it for exactly one more reversal. The estimate with balancing was 0.3-0.5 points below these for one reversal, and was not repeated for two.

| Which reversal starts no cool-down | Most reversals in the model check | Verdict |
|---|---:|---|
| None | 1 | The rule of plain Praos |
| The first after a crash in that round | 4 | Rejected |
| The first late nomination that the pool has signed | 4 | The plan. Rejected |
| **The first that the pool sees, signed or not, late or timely** | **2** | Chosen |

## Wrong guesses

- **Three reversals are affordable.** We had only calculated delays within the gap.
- **Exempting signers permits three**, because each reversal uses two of three honest pools, and each pool can be used twice. But an exempt signer still votes for renewals. The withholder gives the late
  certificate to just a quorum, and delivers their timely renewal to the rest before the relayed original. Those are reverted without having seen anything late.
- **The early end of a cool-down must go.** That holds only if exemptions are used up pool by pool. One reversal now uses up all of them, after which the rules are exactly the earlier ones.

## The model check

`checkpoint_model/cool_down.rs` gives 49% of stake every fork, the choice of signers and of crashes, and that race with the renewal. It searches 15 rounds, which would permit five reversals: 15,349 states for the chosen rule.
It runs the production rules for links, but has its own copy of the exemption, and omits steps, expiry and the early end. `tests/node/reversals.rs` tests the node's copy, with its expiry and a lost disk.

## What remains

- A pool on the losing side of a deep partition also uses up its exemption. The fault then stops confirmation if it follows within three hours.
- A pool that is offline during a reversal, or loses its signing record, keeps its exemption. A third reversal needs 50% of stake, less the adversary's, in such pools.
