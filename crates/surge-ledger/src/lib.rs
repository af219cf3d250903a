//! Conway transactions, the UTxO set, stake and the state hash.
//!
//! A transaction passes two stages. [`verify_transactions`] decodes it and checks everything that
//! needs no state, including signatures, once. [`LedgerBatch::apply`] checks the resulting
//! [`VerifiedTransaction`] against a [`LedgerState`] and is cheap enough to repeat. Plutus scripts run in that stage, and
//! the process remembers their result. A finished
//! batch yields a new state and a [`LedgerDiff`], which can be applied to another state without
//! its transactions.
//!
//! The crate has no clock, disk or thread of its own. A driver may lend it threads: see [`parallel`].
// A panic on a peer's input would stop every node at once.
#![cfg_attr(
    not(test),
    deny(
        clippy::arithmetic_side_effects,
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

mod address;
mod builder;
mod cbor;
pub mod costly;
mod error;
mod execution_parameters;
mod genesis;
mod output;
pub mod parallel;
mod parameters;
mod plutus;
mod protocol_version;
mod rules;
mod script;
mod stake;
mod state;
mod transaction;
mod types;
mod value;
mod version_rules;
mod work;
mod write_set;

pub use address::{Address, AddressError, Credential, RewardAddress};
pub use builder::{BuildError, BuiltTransaction, TransactionBuilder, UnsignedTransaction};
pub use error::{StakeError, StateError, TransactionError, UnsupportedFeature};
pub use execution_parameters::{CostModels, EX_UNIT_PRICE_DENOMINATOR, ExecutionParameters};
pub use genesis::{GenesisOutput, GenesisPool, LedgerGenesis};
pub use output::{Datum, EncodedOutput, Output};
pub use pallas_primitives::Metadatum;
pub use parameters::{LedgerParameters, TEST_NETWORK_ID};
pub use plutus::{
    PlutusError, RedeemerPointer, RedeemerTag, ScriptFailure, ScriptRun, collect_inputs,
    evaluate_transaction,
};
pub use protocol_version::ProtocolVersion;
pub use rules::REFERENCE_SCRIPT_TIER_BYTES;
pub use script::{NativeScript, Script, ScriptExpression};
pub use stake::{
    AccountStatus, JOINT_ENDORSEMENT_LABEL, Margin, POOL_METADATA_LABEL, ParameterProposal,
    PoolKeyRegistration, PoolParameters, PoolStake, PoolStatus, PoolUpdate, Pots, StakeAction,
};
pub use state::{
    AddressDictionary, BatchContext, BatchRecord, BloomFilter, CreatedOutput, FilterKey,
    IndexedSet, Lane, LedgerBatch, LedgerDiff, LedgerState, LedgerSummary, OutputChunk,
    OutputHashes, OutputKey, OutputSet, OutputTable, Position, TransactionIdSet, get_height,
    get_position,
};
pub use surge_plutus::{CostModel, ExUnits, Language};
pub use transaction::{
    MAX_TRANSACTION_BYTES, SignatureWitness, TransactionContents, TransactionDeclaration,
    VerifiedTransaction, compute_transaction_id, has_plutus_v1_witness, restore_transaction,
    verify_transaction, verify_transactions,
};
pub use types::{Coin, Epoch, OutputReference, PoolId, Slot, SlotSchedule, TransactionId};
pub use value::{AssetId, Value};
pub use version_rules::Rules;
pub use work::{STEPS_PER_WORK_UNIT, Work};
pub use write_set::{
    MAX_SEGMENT_TRANSACTION_BYTES, WriteSetError, WriteSetForm, WriteSetSegment, encode_write_set,
    hash_write_set,
};
