# Where the ledger state lives

## Problem

At 2,000 tx/s a ranking block commits 10,000 to 48,000 transactions, and it must be adopted by 95%
of stake within 1.25 s of its slot, network included. The simulator must also hold 1,000 nodes'
states on one machine.

## Options

These were compared by arithmetic on measured unit costs. Only the last was built.

| Option | Cost at a 10,000-transaction commit (40,000 updates) | Other cost |
|---|---|---|
| Mutable map with undo records, tip state on disk | 20 ms in memory, plus the disk write on the adoption path | One map per simulated node: 1,000 x 50 MB. Validating an EB needs a second, speculative state. Undo records double the writes |
| A persistent map per block | 200 ms at 5 us per update | About 15 MiB per 10,000 updates for each of 26 unconfirmed blocks |
| Differences stacked on one persistent map, which is folded and stored only at the confirmed block | Only the inputs are looked up again | A lookup passes 60 to 80 layers. A restart applies the unconfirmed blocks again |

## Decision

Stacked differences. Nothing on disk is ever rolled back, so there is no undo format that a crash
could leave half applied. States are immutable, so the simulator shares them between nodes, and jobs
need no lock. The price is memory for two minutes of differences and the replay at a restart.
