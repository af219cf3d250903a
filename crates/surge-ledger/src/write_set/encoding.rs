//! The wire format of a write set segment: CBOR, compressed with Zstandard.

use minicbor::bytes::ByteVec;
use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash28, codec};

use crate::{EncodedOutput, OutputReference, TransactionId, VerifiedTransaction};

/// Bytes of an input's transaction id in the compact form. Among a million unspent transactions,
/// one segment of 500 inputs in 2,000 has an ambiguous one.
pub(super) const ID_PREFIX_BYTES: usize = 5;
/// 4% smaller than level 3.
const COMPRESSION_LEVEL: i32 = 9;

/// How much of a write set the receiver must take from its own UTxO set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum WriteSetForm {
    /// Abbreviates inputs, and omits the key hash of change outputs.
    #[n(0)]
    Compact,
    /// Decodes without any state, so a hash mismatch proves that the sender is faulty.
    #[n(1)]
    Full,
}

impl WriteSetForm {
    pub(super) fn get_input_id_bytes(self) -> usize {
        match self {
            Self::Compact => ID_PREFIX_BYTES,
            Self::Full => size_of::<TransactionId>(),
        }
    }
}

/// The ids are concatenated, because they do not compress and would interrupt what does.
#[derive(Encode, Decode)]
pub(crate) struct PackedSegment {
    #[n(0)]
    pub(super) form: WriteSetForm,
    #[n(1)]
    pub(super) ids: ByteVec,
    /// For each transaction, the ids of its inputs and then of its reference inputs.
    #[n(2)]
    pub(super) input_ids: ByteVec,
    #[n(3)]
    pub(super) transactions: Vec<PackedTransaction>,
}

#[derive(Encode, Decode)]
pub(super) struct PackedTransaction {
    #[n(0)]
    pub fee: u64,
    #[n(1)]
    pub input_indexes: Vec<u16>,
    #[n(2)]
    pub reference_input_indexes: Vec<u16>,
    #[n(3)]
    pub outputs: Vec<PackedOutput>,
    #[n(4)]
    pub collateral_return_index: Option<u16>,
}

/// The encoding of an output is `head`, or `head`, the key hash of the first input and `tail`.
#[derive(Encode, Decode)]
pub(super) struct PackedOutput {
    #[n(0)]
    pub head: ByteVec,
    #[n(1)]
    pub tail: Option<ByteVec>,
}

/// Encodes the write set of valid `transactions` as one segment.
#[expect(
    clippy::expect_used,
    clippy::indexing_slicing,
    reason = "an id is no shorter than its prefix, and no input makes compression fail"
)]
pub fn encode_write_set<'a>(
    transactions: impl Iterator<Item = &'a VerifiedTransaction>,
    form: WriteSetForm,
) -> Vec<u8> {
    let mut segment = PackedSegment {
        form,
        ids: Vec::new().into(),
        input_ids: Vec::new().into(),
        transactions: Vec::new(),
    };
    for transaction in transactions {
        segment.ids.extend_from_slice(transaction.id().as_ref());
        for input in transaction.iter_dependencies() {
            let id = &input.transaction_id.as_ref()[..form.get_input_id_bytes()];
            segment.input_ids.extend_from_slice(id);
        }
        let owner = find_sole_owner(transaction).filter(|_| form == WriteSetForm::Compact);
        let list_indexes =
            |inputs: &[OutputReference]| inputs.iter().map(|input| input.index).collect();
        let outputs = transaction.encoded_outputs();
        segment.transactions.push(PackedTransaction {
            fee: transaction.fee(),
            input_indexes: list_indexes(transaction.inputs()),
            reference_input_indexes: list_indexes(transaction.reference_inputs()),
            outputs: outputs.map(|output| pack_output(output, owner)).collect(),
            collateral_return_index: transaction.get_collateral_return_index(),
        });
    }
    zstd::bulk::compress(&codec::encode(&segment), COMPRESSION_LEVEL)
        .expect("compression in memory does not fail")
}

/// Returns the key that owns every input, if the witnesses leave no other possibility.
fn find_sole_owner(transaction: &VerifiedTransaction) -> Option<&Hash28> {
    match (
        transaction.signers(),
        transaction.scripts(),
        transaction.reference_inputs(),
    ) {
        ([signer], [], []) => Some(signer),
        _ => None,
    }
}

#[expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "`offset` is the start of a hash in `bytes`"
)]
fn pack_output(EncodedOutput(bytes): EncodedOutput, owner: Option<&Hash28>) -> PackedOutput {
    let mut windows = bytes.windows(size_of::<Hash28>());
    let offset = owner.and_then(|owner| windows.position(|window| window == owner.0));
    PackedOutput {
        head: bytes[..offset.unwrap_or(bytes.len())].to_vec().into(),
        tail: offset.map(|offset| bytes[offset + size_of::<Hash28>()..].to_vec().into()),
    }
}
