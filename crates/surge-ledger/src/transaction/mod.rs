//! Decoding, and the checks that need neither state nor parameters.

pub(crate) mod body;
pub(crate) mod certificate;
mod contents;
mod declaration;
pub(crate) mod decoding;
mod metadata;
mod verify;
pub(crate) mod witness_set;

use std::sync::OnceLock;

use bytes::Bytes;
pub use contents::TransactionContents;
pub use declaration::{SignatureWitness, TransactionDeclaration};
pub use decoding::{compute_transaction_id, has_plutus_v1_witness};
use surge_crypto::{Hash28, Hash32};
pub use verify::{restore_transaction, verify_transaction, verify_transactions};

use crate::plutus::PlutusFields;
use crate::script::ScriptContext;
use crate::{
    Coin, Credential, EncodedOutput, Output, OutputReference, Slot, StakeAction, TransactionError,
    TransactionId,
};

/// Bound on an encoded transaction under any parameters: 16 KiB plus the `is_valid` flag.
pub const MAX_TRANSACTION_BYTES: usize = 16_385;

/// A decoded transaction whose signatures and stateless rules have been checked.
///
/// A node holds about 100,000 in a surge, so outputs are decoded from `bytes` when they are needed.
///
/// The public methods describe its effect. If it declares that a script fails, its inputs are its
/// collateral, its only output is its collateral return, and it has no stake action.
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
    /// The size of the body, the witness set and the auxiliary data.
    pub(crate) content_bytes: u16,
    pub(crate) network_id: Option<u8>,
    extras: Option<Box<Extras>>,
    /// Stored, because every node reads both several times, and computing them reads other allocations.
    pub(crate) verification_work: crate::Work,
    pub(crate) application_work: crate::Work,
    /// Why protocol version 1 does not decode it. Only a chain at that version computes this.
    v1_error: OnceLock<Option<Box<TransactionError>>>,
}

/// Fields that most transactions lack, kept apart so that they cost those only a pointer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Extras {
    pub reference_inputs: Vec<OutputReference>,
    /// The encoded mint field, or empty.
    pub mint: Vec<u8>,
    /// Credentials that must authorize minting and stake actions, and the required signers.
    pub authorizers: Vec<Credential>,
    /// Hashes of witness datums that no output names, so that an input or reference input must.
    pub unmatched_datums: Vec<Hash32>,
    /// A witness script that is not satisfied. The error depends on whether it is needed.
    pub failed_script: Option<Hash28>,
    /// In order of application: withdrawals, certificates, pool updates.
    pub stake_actions: Vec<StakeAction>,
    pub joint_endorsement: Option<crate::stake::JointEndorsement>,
    pub plutus: Option<Box<PlutusFields>>,
    /// Why it is valid only under protocol version 1.
    pub v2_error: Option<Box<TransactionError>>,
}

static NO_EXTRAS: Extras = Extras {
    reference_inputs: Vec::new(),
    mint: Vec::new(),
    authorizers: Vec::new(),
    unmatched_datums: Vec::new(),
    failed_script: None,
    stake_actions: Vec::new(),
    joint_endorsement: None,
    plutus: None,
    v2_error: None,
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
        self.get_forfeiture()
            .map_or(&self.inputs, |plutus| &plutus.collateral)
    }

    /// The outputs that must exist but are not spent, which may include collateral.
    pub fn reference_inputs(&self) -> &[OutputReference] {
        self.plutus()
            .map_or(&self.extras().reference_inputs, |plutus| &plutus.reads)
    }

    /// The outputs that must exist for the transaction to apply: inputs, then reference inputs.
    pub fn iter_dependencies(&self) -> impl Iterator<Item = &OutputReference> {
        self.inputs().iter().chain(self.reference_inputs())
    }

    /// The outputs that the transaction creates.
    pub fn encoded_outputs(&self) -> impl ExactSizeIterator<Item = EncodedOutput<'_>> {
        let forfeiture = self.get_forfeiture();
        self.iter_outputs_at(forfeiture.map_or(&self.output_offsets, |plutus| {
            &plutus.collateral_return_offsets
        }))
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the offsets were located in these bytes"
    )]
    fn iter_outputs_at<'a>(
        &'a self,
        offsets: &'a [u16],
    ) -> impl ExactSizeIterator<Item = EncodedOutput<'a>> {
        let ranges = offsets.array_windows();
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
        let offset = index.checked_sub(self.get_collateral_return_index().unwrap_or(0))?;
        Some(self.encoded_outputs().nth(offset.into())?.to_output())
    }

    /// The outputs that the transaction creates, with their references.
    pub fn iter_outputs(&self) -> impl Iterator<Item = (OutputReference, EncodedOutput<'_>)> {
        let first_index = self.get_collateral_return_index().unwrap_or(0);
        self.id
            .enumerate_outputs_from(first_index, self.encoded_outputs())
    }

    /// The first slot in which the transaction is valid.
    pub fn valid_from(&self) -> Option<Slot> {
        self.valid_from
    }

    /// The first slot in which the transaction is no longer valid.
    pub fn ttl(&self) -> Option<Slot> {
        self.ttl
    }

    /// Whether the body has a withdrawal, a certificate or a pool update, even one that a failed
    /// script keeps from being applied.
    pub fn has_stake_actions(&self) -> bool {
        !self.extras().stake_actions.is_empty()
    }

    /// Whether an endorser block whose anchor has `version` may have the transaction. The only
    /// stake action that it may contain is a withdrawal of zero, from version 3.
    pub fn is_endorsable(&self, version: crate::ProtocolVersion) -> bool {
        self.extras().stake_actions.iter().all(|action| {
            version.rules().permits_eb_zero_withdrawals
                && matches!(action, StakeAction::Withdraw { amount: 0, .. })
        })
    }

    /// Withdrawals, certificates and pool updates, in order of application.
    pub fn stake_actions(&self) -> &[StakeAction] {
        if self.is_valid() {
            &self.extras().stake_actions
        } else {
            &[]
        }
    }

    /// Whether the transaction declares that its Plutus scripts succeed.
    pub fn is_valid(&self) -> bool {
        self.get_forfeiture().is_none()
    }

    /// Whether validating the transaction runs Plutus scripts.
    pub fn has_plutus_scripts(&self) -> bool {
        self.plutus()
            .is_some_and(|plutus| !plutus.redeemers.is_empty())
    }

    /// Returns the input whose validator is the only Plutus script that the transaction runs.
    pub fn find_lone_script_input(&self) -> Option<&OutputReference> {
        let redeemers = &self.plutus()?.redeemers;
        let (pointer, _) = redeemers.first_key_value()?;
        let input = self.inputs.get(usize::try_from(pointer.index).ok()?);
        input.filter(|_| redeemers.len() == 1 && pointer.tag == crate::RedeemerTag::Spend)
    }

    pub(crate) fn plutus(&self) -> Option<&PlutusFields> {
        self.extras.as_ref()?.plutus.as_deref()
    }

    /// Returns the Plutus fields if the transaction forfeits its collateral.
    fn get_forfeiture(&self) -> Option<&PlutusFields> {
        self.plutus().filter(|plutus| !plutus.is_valid)
    }

    /// Returns the index after the body's outputs, if the transaction forfeits its collateral.
    pub(crate) fn get_collateral_return_index(&self) -> Option<u16> {
        self.get_forfeiture()
            .map(|_| self.output_offsets.len().saturating_sub(1) as u16)
    }

    /// The inputs in the body, whatever [`Self::is_valid`] says.
    pub(crate) fn body_inputs(&self) -> &[OutputReference] {
        &self.inputs
    }

    /// Returns the outputs in the body, whatever [`Self::is_valid`] says.
    pub(crate) fn iter_body_outputs(&self) -> impl Iterator<Item = EncodedOutput<'_>> {
        self.iter_outputs_at(&self.output_offsets)
    }

    /// Sorted hashes of the keys that signed.
    #[expect(
        clippy::indexing_slicing,
        reason = "`witness_hashes` starts with the signers"
    )]
    pub(crate) fn signers(&self) -> &[Hash28] {
        &self.witness_hashes[..self.signer_count.into()]
    }

    /// Sorted hashes of the scripts in the witness set.
    #[expect(
        clippy::indexing_slicing,
        reason = "`witness_hashes` starts with the signers"
    )]
    pub(crate) fn scripts(&self) -> &[Hash28] {
        &self.witness_hashes[self.signer_count.into()..]
    }

    pub(crate) fn spends(&self, reference: &OutputReference) -> bool {
        self.inputs.binary_search(reference).is_ok()
    }

    pub(crate) fn find_spent_reference_input(&self) -> Option<OutputReference> {
        self.extras()
            .reference_inputs
            .iter()
            .copied()
            .find(|reference| self.spends(reference))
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
