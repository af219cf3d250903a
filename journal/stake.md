# Stake, rewards and parameter changes on the chain

## Problem

The epoch transition runs while its first block is being adopted, within a Δ of 1.25 s. Its cost
must not grow with the number of outputs or delegators.

## Rewards

| Option | Cost at the boundary |
|---|---|
| Scan the UTxO set and pay each delegator (not built) | About 4 us per hashed account update: 400 ms for 100,000 |
| Spread that over the next epoch, as Cardano does (not built) | Small, but the partial result becomes part of every state |
| Keep totals and a cumulative reward index per pool | 7-10 ms for 1,000 pools, with 10,000 or 100,000 delegators |

An account's balance is `offset + stake × index`, in fixed point modulo 2^128. The arithmetic is
linear, so the state hash does not depend on how transactions are split into batches; a property
test checks that.

The work moves to commits. A diff that changes the stake of 10,000 delegators took 60-68 ms, and
37-40 ms once each pool's total was hashed once per diff (`cargo bench -p surge-ledger`, on a busy
host whose speed differed by a quarter between the two runs). Outputs without a registered stake
credential cost nothing here, so a load of enterprise addresses does not show this cost.

Unsolved: the summary stored with a confirmed block has every account, 7.4 MB for 100,000.

Paying by blocks alone would let a delegator join a lucky pool just before the boundary. Paying by
stake alone would pay pools that are offline. A pool gets the smaller of the two shares.

## Parameter changes

The first design was a schedule in the genesis file, outside the genesis hash; commit ca09b25
removed it. It needed a restart of every node, and a node that missed the edit forked at that epoch.
Now pools endorse a proposal on the chain, and parameters are fixed with the stake snapshot.

## What the test of a pool's life found

`cargo test -p surge-cli --test cli pool_lifecycle` runs four node processes with 10 s epochs.

- Endorsements were counted after retirements, so a retiring pool's stake stayed in the total while
  its endorsement vanished, and a unanimous proposal failed.
- A withdrawal that covered its own fee was built without an input.
- The test's own load waited for each answer. With group commit it offered under 4 tx/s instead of
  40, and the lane rightly stayed off. It is now open loop.
