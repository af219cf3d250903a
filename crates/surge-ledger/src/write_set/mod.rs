//! Write sets: what transactions change in the UTxO set, without witnesses or metadata.
//!
//! A write set has about a sixth of the size of its transactions. It proves nothing by itself,
//! so it is applied only if it matches a hash that a quorum has certified.

mod decoding;
mod encoding;

use bytes::Bytes;
use minicbor::Encode;
use surge_crypto::{Hash32, codec};

pub(crate) use self::decoding::{ExpandedTransaction, IdIndex, decode_segment};
pub use self::encoding::{WriteSetForm, encode_write_set};
use crate::{Coin, EncodedOutput, Output, OutputReference, TransactionId, VerifiedTransaction};

/// Most bytes of the transactions that one segment describes.
pub const MAX_SEGMENT_TRANSACTION_BYTES: u64 = 512_000;

/// What one transaction reads and writes.
#[derive(Encode)]
pub(crate) struct TransactionWrites<'a> {
    #[n(0)]
    pub id: TransactionId,
    #[n(1)]
    pub fee: Coin,
    #[n(2)]
    pub inputs: &'a [OutputReference],
    #[n(3)]
    pub reference_inputs: &'a [OutputReference],
    #[n(4)]
    pub outputs: Vec<EncodedOutput<'a>>,
    /// Present if the transaction forfeits its collateral. `inputs` is then the collateral, and
    /// `outputs` has at most the collateral return, at this index.
    #[n(5)]
    pub collateral_return_index: Option<u16>,
}

impl TransactionWrites<'_> {
    /// Returns what the fee pot gains if `inputs` resolve to `spent`.
    pub fn compute_collected_fee(&self, spent: &[Output]) -> Coin {
        if self.collateral_return_index.is_none() {
            return self.fee;
        }
        let returned = self
            .outputs
            .first()
            .map_or(0, |output| output.to_output().coin());
        spent
            .iter()
            .map(Output::coin)
            .sum::<Coin>()
            .saturating_sub(returned)
    }
}

impl<'a> From<&'a VerifiedTransaction> for TransactionWrites<'a> {
    fn from(transaction: &'a VerifiedTransaction) -> Self {
        Self {
            id: transaction.id(),
            fee: transaction.fee(),
            inputs: transaction.inputs(),
            reference_inputs: transaction.reference_inputs(),
            outputs: transaction.encoded_outputs().collect(),
            collateral_return_index: transaction.get_collateral_return_index(),
        }
    }
}

/// The write set of consecutive transactions, as a peer sent it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteSetSegment {
    /// The trusted result of [`hash_write_set`].
    pub hash: Hash32,
    /// The untrusted result of [`encode_write_set`].
    pub bytes: Bytes,
}

/// Why a write set was not applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteSetError {
    /// The segment is false. In [`WriteSetForm::Compact`] it may also name an input that is
    /// missing or ambiguous.
    #[error("a write set segment does not have the expected hash {}", .0.hash)]
    Mismatch(WriteSetSegment),
    #[error("the write set depends on output {0}, which is not unspent")]
    MissingInput(OutputReference),
}

/// Commits to the order, ids, fees, inputs and outputs of `transactions`.
pub fn hash_write_set<'a>(transactions: impl Iterator<Item = &'a VerifiedTransaction>) -> Hash32 {
    hash_writes(transactions.map(TransactionWrites::from))
}

fn hash_writes<'a>(writes: impl Iterator<Item = TransactionWrites<'a>>) -> Hash32 {
    Hash32::digest_parts(
        "surge/write-set",
        &[&codec::encode(&Vec::from_iter(writes))],
    )
}
