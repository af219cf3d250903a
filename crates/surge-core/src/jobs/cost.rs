//! CPU time of unit operations on one core. The simulator charges these for each job.
//! `journal/node-performance.md` has the measured job times.

use std::time::Duration;

/// Decoding a transaction and batch-verifying its signatures.
pub const VERIFY_TRANSACTION: Duration = Duration::from_micros(50);
/// Decoding the transactions of a stored bundle.
pub const RESTORE_BUNDLE: Duration = Duration::from_micros(100);
/// Applying a transaction to a ledger batch without hashing.
pub const SELECT_TRANSACTION: Duration = Duration::from_micros(7);
/// Applying a transaction and updating the state hash.
pub const APPLY_TRANSACTION: Duration = Duration::from_micros(10);
/// Committing a validated transaction. Its inputs are rarely looked up again.
pub const COMMIT_TRANSACTION: Duration = Duration::from_nanos(300);
/// Looking up and hashing the positions of a committed transaction's inputs and outputs.
pub const HASH_POSITIONS: Duration = Duration::from_micros(5);
/// Expanding, hashing and applying one transaction of a write set.
pub const APPLY_WRITES: Duration = Duration::from_micros(15);
/// Finding, hashing and sorting the strings of a transaction, and copying a part of the dictionary.
pub const ADD_STRINGS: Duration = Duration::from_micros(2);
pub const COPY_DICTIONARY_KILOBYTE: Duration = Duration::from_nanos(700);
/// Computing a write set segment from stored bundles.
pub const ENCODE_SEGMENT: Duration = Duration::from_millis(3);
/// Flattening a UTxO set of half a million outputs, and hashing its chunks.
pub const CREATE_SNAPSHOT: Duration = Duration::from_millis(600);
/// Encoding or decoding one chunk of a snapshot, or adding it to the state hash.
pub const PROCESS_CHUNK: Duration = Duration::from_millis(1);
/// The VRF proof and the signatures of a header.
pub const VERIFY_HEADER: Duration = Duration::from_micros(300);
pub const VERIFY_CERTIFICATE: Duration = Duration::from_millis(2);
/// One vote in a batch. A batch also costs [`VERIFY_CERTIFICATE`].
pub const VERIFY_VOTE: Duration = Duration::from_micros(150);
/// Finding that the store lacks a record.
pub const LOOK_UP_KEY: Duration = Duration::from_micros(25);
pub const READ_RECORD: Duration = Duration::from_micros(100);
