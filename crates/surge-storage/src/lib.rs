//! The disk of one node. Read [`Database`] first.
//!
//! A data directory holds:
//!
//! | Entry | Content |
//! |---|---|
//! | `format` | The format version and the genesis hash |
//! | `store/tables` | An LSM tree with every [`Record`](surge_core::Record) and the indexes |
//! | `store/outputs` | The UTxO set of a recent confirmed block and the transaction index; `tables` has the changes since |
//! | `store/committed` | The effects of the EBs that unconfirmed blocks commit, which shorten a restart |
//! | `store/confirmed` | Those of the confirmed blocks that `outputs` does not have yet |
//! | `replica` | A second copy of what no peer can supply: admissions and the signing record |
//!
//! One write is one atomic batch, so a block and its effects become visible together. Objects are
//! checked against their hashes, the ledger's summary against the state hash, and all else against
//! checksums.
//!
//! The directory may also hold:
//!
//! | Entry | Content |
//! |---|---|
//! | `store/snapshot` | The chunks of a snapshot, until its import. It may be deleted while the node is stopped |
//! | `store/provisional-order` | The heights whose outputs had no known order when format 2 was migrated |
//! | `signatures` | A ring of the newest signed messages, which the store gets later |
//! | `history` | The history index. It may be deleted, but a pruned node cannot rebuild its older part |
//! | `*.discarded`, `*.corrupt` | What a restart of the chain or damage has set aside. The node neither reads nor deletes them |

mod admission_pages;
mod backup;
mod block_transactions;
mod committed_ebs;
mod damaged_objects;
mod database;
mod directory;
mod discard;
mod engine;
mod error;
mod frame;
mod history;
mod indexing;
mod locations;
mod migration;
mod outputs;
mod priority;
mod proofs;
mod prune;
mod reader;
mod recovery;
mod replica;
mod runs;
mod schema;
mod script_outcomes;
mod spenders;
mod spent_outputs;
mod staged_chunks;
mod transaction_ids;
mod worker;
mod writer;

#[cfg(test)]
mod tests;

pub use admission_pages::AdmissionCursor;
pub use backup::{RestoredBackup, restore_backup};
pub use database::Database;
pub use directory::{create_directory_tree, lock_directory};
pub use error::StorageError;
pub use history::{HistoryIndex, IndexedBlock, IndexedRange, Posting, PostingAmount, Totals};
pub use outputs::OutputOrder;
pub use priority::lower_thread_priority;
pub use reader::Reader;
pub use schema::{BlockRecord, CommitRecord};
