# The attack with late data

## Problem

Deferred execution is safe only if a chain survives commits of EBs that many nodes lack. `withhold_data` delays manifests whose bundles everyone already has, so it never produced that case.

## Options

Ten simulated nodes on 1 Mb/s links, three of them faulty, for 120 s.

| Attack | Result |
|---|---|
| The producer alone adds unseen bundles to each of its EBs | None of 33 such EBs was certified: its peers all fetch from one uplink. p99 was 21 s |
| Every colluder derives those bundles and serves them, once per vote deadline | Chosen. The colluders obtain certificates and commit them. p99 was 52 s |

Unseen transactions spend one genesis output per slot. They are then valid on every fork, and colluders need no channel to agree on them.

The attack cannot choose its voters, because honest nodes relay what they receive. It draws the size instead, so that some EBs reach just enough stake. The others occupy the links as junk does.
