//! Decoding, and the checks that need neither state nor parameters.

pub(crate) mod body;
pub(crate) mod certificate;
mod contents;
mod metadata;
mod verify;
pub(crate) mod witness_set;

use bytes::Bytes;
pub use contents::TransactionContents;
use surge_crypto::{Hash28, Hash32};
pub use verify::{
    compute_transaction_id, restore_transaction, verify_transaction, verify_transactions,
};

use crate::script::ScriptContext;
use crate::{
    Coin, Credential, EncodedOutput, Output, OutputReference, Slot, StakeAction, TransactionId,
};

/// Bound on an encoded transaction under any parameters: 16 KiB plus the `is_valid` flag.
pub const MAX_TRANSACTION_BYTES: usize = 16_385;

/// A decoded transaction whose signatures and stateless rules have been checked.
///
/// A node holds about 100,000 in a surge, so outputs are decoded from `bytes` when they are needed.
#[derive(Clone, Debug)]
pub struct VerifiedTransaction {
    id: TransactionId,
    bytes: Bytes,
    fee: Coin,
    valid_from: Option<Slot>,
    ttl: Option<Slot>,
    inputs: Box<[OutputReference]>,
    /// The offset in `bytes` of each output, and of the end of the last.
    output_offsets: Box<[u16]>,
    /// [`Self::signers`], followed by [`Self::scripts`].
    witness_hashes: Box<[Hash28]>,
    signer_count: u16,
    /// Includes repeated signatures of one key.
    pub(crate) signature_count: u16,
    pub(crate) network_id: Option<u8>,
    extras: Option<Box<Extras>>,
}

/// Fields that most transactions lack, kept apart so that they cost those only a pointer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Extras {
    pub reference_inputs: Vec<OutputReference>,
    /// The encoded mint field, or empty.
    pub mint: Vec<u8>,
    /// Credentials that must authorize minting and stake actions, and the required signers.
    pub authorizers: Vec<Credential>,
    /// Hashes of witness datums that no output names, so that a reference input must.
    pub unmatched_datums: Vec<Hash32>,
    /// A witness script that is not satisfied. The error depends on whether it is needed.
    pub failed_script: Option<Hash28>,
    /// In order of application: withdrawals, certificates, pool updates.
    pub stake_actions: Vec<StakeAction>,
}

static NO_EXTRAS: Extras = Extras {
    reference_inputs: Vec::new(),
    mint: Vec::new(),
    authorizers: Vec::new(),
    unmatched_datums: Vec::new(),
    failed_script: None,
    stake_actions: Vec::new(),
};

impl VerifiedTransaction {
    /// The hash of the body. Encodings with different witnesses share it.
    pub fn id(&self) -> TransactionId {
        self.id
    }

    /// The encoding, exactly as it was received.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The length of [`Self::bytes`].
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The declared fee.
    pub fn fee(&self) -> Coin {
        self.fee
    }

    /// The outputs that the transaction spends: at least one, distinct and sorted.
    pub fn inputs(&self) -> &[OutputReference] {
        &self.inputs
    }

    /// The outputs that must exist but are not spent.
    pub fn reference_inputs(&self) -> &[OutputReference] {
        &self.extras().reference_inputs
    }

    /// The outputs that must exist for the transaction to apply: inputs, then reference inputs.
    pub fn iter_dependencies(&self) -> impl Iterator<Item = &OutputReference> {
        self.inputs().iter().chain(self.reference_inputs())
    }

    /// The outputs that the transaction creates.
    pub fn encoded_outputs(&self) -> impl ExactSizeIterator<Item = EncodedOutput<'_>> {
        let ranges = self.output_offsets.array_windows();
        ranges.map(|&[start, end]| EncodedOutput(&self.bytes[start.into()..end.into()]))
    }

    /// Returns copies of the outputs that the transaction creates.
    pub fn decode_outputs(&self) -> Vec<Output> {
        self.encoded_outputs()
            .map(EncodedOutput::to_output)
            .collect()
    }

    /// Returns a copy of the output at `index`.
    pub fn get_output(&self, index: u16) -> Option<Output> {
        Some(self.encoded_outputs().nth(index.into())?.to_output())
    }

    /// The outputs that the transaction creates, with their references.
    pub fn iter_outputs(&self) -> impl Iterator<Item = (OutputReference, EncodedOutput<'_>)> {
        self.id.enumerate_outputs(self.encoded_outputs())
    }

    /// The first slot in which the transaction is valid.
    pub fn valid_from(&self) -> Option<Slot> {
        self.valid_from
    }

    /// The first slot in which the transaction is no longer valid.
    pub fn ttl(&self) -> Option<Slot> {
        self.ttl
    }

    /// Whether the transaction changes accounts or pools, which an endorser block may not do.
    pub fn is_ranking_block_only(&self) -> bool {
        !self.stake_actions().is_empty()
    }

    /// Withdrawals, certificates and pool updates, in order of application.
    pub fn stake_actions(&self) -> &[StakeAction] {
        &self.extras().stake_actions
    }

    /// Sorted hashes of the keys that signed.
    pub(crate) fn signers(&self) -> &[Hash28] {
        &self.witness_hashes[..self.signer_count.into()]
    }

    /// Sorted hashes of the scripts in the witness set.
    pub(crate) fn scripts(&self) -> &[Hash28] {
        &self.witness_hashes[self.signer_count.into()..]
    }

    pub(crate) fn spends(&self, reference: &OutputReference) -> bool {
        self.inputs.binary_search(reference).is_ok()
    }

    pub(crate) fn extras(&self) -> &Extras {
        self.extras.as_deref().unwrap_or(&NO_EXTRAS)
    }

    pub(crate) fn script_context(&self) -> ScriptContext<'_> {
        ScriptContext {
            signers: self.signers(),
            valid_from: self.valid_from,
            ttl: self.ttl,
        }
    }
}
