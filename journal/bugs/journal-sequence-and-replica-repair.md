# A damaged sequence number dropped a batch, and a repaired replica was incomplete

Found by the storage tester, a model, by damaging the files of stopped nodes.

## How it showed

- After one flipped bit in a batch header, a payment that got 200 was `unknown`, or an address's history omitted
  a confirmed payment.
- After the repair of a truncated replica, and a later loss of the store, final expiries were `unknown`.

## Cause

fjall's batch checksum omits the sequence number. Recovery skips a batch whose number a table has reached, and a
number that is too great lets old values win. The replica's repair copied a final expiry only if the replica
still had its admission.

## Fix

The order of the batches in the file is their true order. The copy that each opening makes raises every number
above its predecessor, and the first to just below its successor. A batch is then skipped only if a table has it,
and replaying further batches in order changes nothing. Mere detection was rejected: it would cost a sole node its
chain, and a pruned node its history index. A journal that ends early although another follows is corrupt.

Each start compares all live records of the replica with the store's, and the final expiries if those differ.
That also finds damaged values in the replica, which nothing read before. The replica is replaced only if the
store's records are readable, and a new store takes every readable record of a damaged replica.

## Cost

A start reads the replica's open admissions. After a crash between the syncs of the store and the replica, it also
reads all final expiries.

## Tests

`damaged_sequence_number_loses_and_reorders_no_batch`, `truncated_journal_before_another_is_corrupt` and
`crates/surge-storage/src/tests/replica.rs`.
