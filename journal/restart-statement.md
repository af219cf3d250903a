# A restart statement replaces the reset

**Problem.** If every node loses confirmed blocks, the signing records stop the chain for good. The way out was a *reset*: each operator cleared
the record, and the pool then voted for a link whose source equals its target. Three rounds of fixes left ten known issues and one untested case. In the worst,
pools that all followed the runbook undid confirmed blocks with less than 75% of stake.

**Cause.** A reset vote consented to any restart at any time, and the lost history's certificates stayed valid. So each node inferred from rounds and
clocks which history a certificate belonged to. The expiry, the alternating nominee and the filters for returning history all compensated for that.

**Decision.** Operators name the block and the time, and the statement's hash replaces the genesis hash in later signatures. No node infers anything.
[docs/protocol.md](../docs/protocol.md#restarts) has the rules. [An earlier entry](bugs/reset-below-the-quorum.md) rejected a signing domain because a halted chain cannot activate a
version. A domain that operators install needs no activation, and era 0 signs as before.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a node keeps the statement | In the signing record: one atomic write moves the era and its votes | A configured file can be lost or changed apart from the record |
| Which era a checkpoint certificate has | Always the current one. The restart block has round 0, like the genesis | By its round: lost certificates before the first slot would stay valid, and need the old filters |
| What confirms the blocks before the restart | The statement, through their parent hashes | The old era's proofs, for the same reason. The cost is that a replay checks a state hash only at the restart block |
| Which era an EB certificate has | That of the committing block | That of its announcement: a new block could commit an EB whose data is lost, and stop the chain |
| A store above the restart block | It is renamed, and the node syncs again with its admissions | A rollback needs undo records, which no other feature does |
| A client's event stream across lost blocks | 400, by the era id in the event id | The existing rollback to the client's last confirmation: it silently skipped the new blocks below that height |

## A pool without a signing record

It used to vote at once, which was the first known issue. It now waits until one of its own blocks is justified. That rule alone would stop every launch, because
no pool has a record then, and [no local rule](bugs/lost-record-and-clock-step.md) tells a launch from a total loss. So four inputs also complete a record.

| Input | Rests on |
|---|---|
| The process started before its era's second round of votes | A clock that its peers have not outvoted, and that is within an hour of the era's start. A replaced machine can boot in 1970 |
| A current certificate of a committee in which it has no seat | The same. Without it, a new pool with over 25% of stake would stop confirmation in its first epoch |
| Its own signature on the statement, before the first slot | Its clock during that command. Without it, a late installation would need another restart |
| The marker of `surge pool create` | The file's creation time and the keys. A plain marker would be restored with a backup of the keys |

**Cost.** If over 25% of stake loses its records, confirmation stops until a restart at the tip. It used to continue, unsafely. A lost history that returns after the
installation is no longer followed.

## Model check

`crates/surge-consensus/tests/checkpoint_model/restart.rs` has 49% of Byzantine stake, three honest pools, and any number of lost disks, lost records, signatures and installations.

| Statements | Rounds | States, all safe |
|---|---:|---:|
| Two in succession, of which the second undoes the first one's block | 5 | 918,196 |
| Two that compete | 4 | 311,980 |
| One that starts too late, and its correction | 4 | 332,226 |

A first version, in which every era could fork at once, did not finish in four minutes.

Removing any one of eleven rules gives a counterexample. The model has one correct clock and one committee, so it covers neither a late clock nor a pool without a seat.

**A wrong guess.** The first version carried a complete record into any later era. But a statement may correct a predecessor whose first slot is too late. A pool that has voted in the corrected
era can then lose its record, install the predecessor, which has not begun, and so get a complete record. The rule `EarlierFirstSlotNeedsSignature` closes that.

## When a node verifies the statement

A node with an empty disk knows no committee at the installation. The first version verified the signatures once it had the restart block's state. But a snapshot can supply that state, on the word of the statement
itself, and with a committee of its author's choice. The node now verifies them at the block's header, whose committee follows from blocks that it has executed. Until it has confirmed that block, its API reports no block,
because it confirms the ancestors on the statement's word too.

## On real processes

`audit/restart.py --old-binary` ran once on eight pools with `7a509e5`: a reset under that release, a rolling upgrade, a restart from a backup in which two nodes discarded their stores, and a restart at the tip after four pools lost their records.
After each, every node had the expected status and history for every payment. The last replay from the genesis covered 61 blocks, 12 EB certificates and 900 transactions.

Each command executes the store's unconfirmed blocks. On two pools that were stopped after 115 s at 2,000 tx/s, with about 130,000 unconfirmed transactions, each took 3.4 to 4.4 s and under 200 MiB (one run, optimized debug build, data in memory).
The chain continued with its 3,186 pending transactions at one node, and a replay of 225,911 transactions found no violation.

## What an independent test found

| Fault | Cause | Change |
|---|---|---|
| 75% of stake could sign away a confirmed block, and no pool was asked for `--accept-history-loss` | `sign` compared the statement with the pool's finalized block, but the certificate that finalizes a block may reach one node only | It also compares the justified block, which 75% of stake has recorded before any node confirms it |
| A pool without a record voted from the genesis after one start with an old date | One peer that reports the same time prevents `ClockDisagreement`, so "its peers have checked its clock" was too strong | The time must be within an hour of the era's start. That hour remains as a known issue |
| The marker of `pool create` completed the record of keys from a backup that had replaced the new ones | It named no keys | It holds their hash |
| `7a509e5` on an empty disk deleted the installed statement from the record, and kept the rest | Its decoder skips unknown fields | A record with a statement has another checksum |
| An event stream resumed across undone blocks: from a competing statement's era, or after a second restart that returned to the lost history | The event id had the era's number, and only the later statement's height was compared | It has the era's id, and the earlier statement's height counts too |
| Pools that started at the genesis time never confirmed, nor did a devnet's keys on an edited genesis | A pool had to be caught up within round 0, and its first start deleted the marker | The process's start counts, corrected by later clock steps, up to the end of round 1. The marker lists the chains, and a devnet has one. A longer window without a marker would let a lost disk undo confirmed blocks |
| The runbook's step for competing statements left the chain without a quorum | The pools that change are always over 25% of stake, and have deleted their records | The runbook adds a restart at the tip |

## Still open

An old signing record that an operator restores from a backup looks valid. With an old disk and stale peers, the pool then votes from an older source.

A client's event stream learns of a restart by its confirmed height. If the restart block is on another fork than a confirmed block below its height, the client gets an ordinary rollback, and keeps the blocks that it had confirmed.
