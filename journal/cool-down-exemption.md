# No reversal is exempt from the cool-down

An exemption for the first reversal under a minimum gap was built at `0b06c217`, and removed before any release, because it [permits a reversal of any depth](#why-it-was-removed).

**Problem.** A pool that misses a certificate and adopts a deep fork sees [what a withholder's victim does](bugs/crash-starts-cool-down.md), so it nominates nothing for three hours.
No rule can tell the two apart. An exemption therefore gives a withholder further reversals of 128 blocks, and settlement by depth must stay at 42.6% or more.

`scripts/settlement_model.py` calculates that bound at a risk of 10⁻⁹. With one reversal, it reproduces the figures that the documents had.

| Rule | 1 reversal | 2 | 3 |
|---|---:|---:|---:|
| Plain Praos, Δ of 5 slots, 4,320 blocks | 42.6% | 41.7% | 40.9% |
| Gap of 8, delays within it, 7,855 blocks | 46.6% | 45.7% | 44.8% |
| The weakest timing with a gap that pools can endorse, of 35 tried | 45.9% | 45.0% | 44.1% |
| Gap of 8, delays that exceed it by a mean of 100 ms, which is the limit of the budget | 43.7% | **42.8%** | 41.9% |

So plain Praos has no margin, and a gap seemed to have it for exactly one more reversal.

| Which reversal starts no cool-down | Most reversals in the model check | Verdict |
|---|---:|---|
| **None** | **1** | The rule of every chain |
| The first after a crash in that round | 4 | Rejected |
| The first late nomination that the pool has signed | 4 | The plan. Rejected |
| The first that the pool sees, signed or not, late or timely | 2 | Built, and removed |

## Why it was removed

A review, by a model, was to repeat the [estimate with balancing](minimum-gap.md#settlement-with-balancing) for two reversals. That gave 45.6%, and 42.7% at the limit of the delay budget, against 42.4% for plain Praos at its own.
But both calculations assume that the adversary must gain 128 blocks to displace a nominee. After a reversal it needs only one:

1. The adversary withholds a nomination, and wins a fork of 29 blocks. Honest pools extend that fork until it leads by 128.
2. It releases the nomination. Pools return to the nominee, at a tie of the weighted lengths.
3. Without a cool-down, they renew the nomination, and then vote to **justify** the nominee. The adversary withholds that certificate.
4. It wins a race over those three rounds, about 8 blocks, so the fork displaces the nominee again. It withholds its votes, so nothing newer is justified.
5. Whenever it likes, it releases the justification, which overrides any length.

That needs only over 25% of stake, and no confirmed block is undone. In `late_nomination_yields_no_certificate_that_reverts_more_than_the_nominee_weight`, the node reverted 255 blocks at a `security_parameter` of 100.
A pool in a cool-down renews nothing, so it never casts the vote of step 3.

| Repair | Why not |
|---|---|
| A greater `security_parameter` | The reversal has no bound |
| Resume once the nominee's branch has regained its lead | The adversary extends the fork in private. Near the stake bound, regaining 128 blocks takes about 1,700 on average, and a safe margin most of a cool-down |
| Exempt only a fork that leads by a few dozen blocks | The remaining weight must still be out of the adversary's reach, so it covers only partitions that end within about two minutes of the vote. [Two such limits](bugs/crash-starts-cool-down.md) were evaded before. Not built |

## Wrong guesses

- **A reversal costs 128 blocks, so the cool-down only limits their number.** It also keeps pools from justifying a nominee whose weight is used up. Neither model check has chain lengths, so neither could show that.
- **Three reversals are affordable.** We had only calculated delays within the gap.
- **Exempting signers permits three**, because each reversal uses two of three honest pools, and each pool can be used twice. But an exempt signer still votes for renewals. The withholder gives the late
  certificate to just a quorum, and delivers their timely renewal to the rest before the relayed original. Those are reverted without having seen anything late.
- **The early end of a cool-down must go.** That holds only if exemptions are used up pool by pool. One reversal now uses up all of them, after which the rules are exactly the earlier ones.

## The model check

`checkpoint_model/cool_down.rs` gives 49% of stake every fork, the choice of signers and of crashes, and that race with the renewal. It searches 15 rounds, which would permit five reversals: 15,349 states for the chosen rule.
It runs the production rules for links, but has its own copy of the exemption, and omits steps, expiry and the early end.
