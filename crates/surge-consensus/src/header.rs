//! Ranking block headers.

use std::ops::Deref;

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, Sealed, codec, impl_byte_string_codec, kes};
use surge_ledger::{PoolId, Slot};

use crate::format::{check_canonical, check_size};
use crate::{
    Announcement, AnnouncementId, BlockBody, BlockHash, ChainConfig, EbProposal, FormatError,
    Height, KesError, LeaderProof, OperationalCertificate, PoolKeys,
};

/// Maximum size of an encoded header. It fits the largest body and the largest committee.
pub const MAX_HEADER_BYTES: usize = 16_384;

/// The header fields that a producer chooses.
#[derive(Clone, Debug)]
pub struct HeaderDraft {
    pub slot: Slot,
    pub height: Height,
    pub parent_hash: BlockHash,
    pub parent_state_hash: Option<Hash32>,
    pub eb_tip: Option<AnnouncementId>,
    pub proposal: Option<EbProposal>,
    pub next_validators_hash: Option<Hash32>,
}

/// Everything that a header's KES signature covers.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct HeaderFields {
    /// The slot that the issuer leads.
    #[n(0)]
    pub slot: Slot,
    /// The parent's height plus one.
    #[n(1)]
    pub height: Height,
    /// The block that this one extends.
    #[n(2)]
    pub parent_hash: BlockHash,
    /// The state hash after the parent. `None` exactly if execution is deferred.
    #[n(3)]
    pub parent_state_hash: Option<Hash32>,
    /// Parent of this block's first announcement: the newest pending announcement that the
    /// issuer builds on, else the last one committed after this block.
    #[n(4)]
    pub eb_tip: Option<AnnouncementId>,
    /// The content of announcement 0.
    #[n(5)]
    pub proposal: Option<EbProposal>,
    /// Proves that the issuer leads `slot`.
    #[n(6)]
    pub leader_proof: LeaderProof,
    /// Size of the encoded body.
    #[n(7)]
    pub body_bytes: u32,
    /// Hashes of the body's chunks, so that a node can relay a chunk before it has the rest.
    /// If execution is deferred, those of its parity chunks may follow.
    #[n(8)]
    pub body_chunk_hashes: Vec<Hash32>,
    /// Identifies the issuer and its KES key.
    #[n(9)]
    pub operational_certificate: OperationalCertificate,
    /// The hash of the next epoch's validator set, if the issuer knows it. No rule checks its value. A
    /// node that skips epochs compares it with what their voting keys, which are not forward-secure, have signed.
    #[n(10)]
    pub next_validators_hash: Option<Hash32>,
}

impl HeaderFields {
    fn compute_signing_digest(&self, config: &ChainConfig) -> Hash32 {
        config.compute_era_digest("surge/header", self.slot, &codec::encode(self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
struct SignedHeader {
    #[n(0)]
    fields: HeaderFields,
    #[n(1)]
    signature: kes::Signature,
}

/// A signed header with its exact bytes. Cloning it is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header(Sealed<SignedHeader>);

impl Header {
    /// Signs a header for `body`, after evolving the KES key to the period of `draft.slot`.
    pub fn sign(
        config: &ChainConfig,
        draft: HeaderDraft,
        body: &BlockBody,
        leader_proof: LeaderProof,
        keys: &mut PoolKeys,
    ) -> Result<Self, KesError> {
        let mut body_chunk_hashes = Vec::from_iter(body.iter_chunk_hashes());
        if draft.parent_state_hash.is_none() {
            body_chunk_hashes.extend(
                body.compute_parity_chunks()
                    .iter()
                    .map(|chunk| Hash32::digest(chunk)),
            );
        }
        let fields = HeaderFields {
            slot: draft.slot,
            height: draft.height,
            parent_hash: draft.parent_hash,
            parent_state_hash: draft.parent_state_hash,
            eb_tip: draft.eb_tip,
            proposal: draft.proposal,
            leader_proof,
            body_bytes: body.size(),
            body_chunk_hashes,
            operational_certificate: keys.operational_certificate.clone(),
            next_validators_hash: draft.next_validators_hash,
        };
        Self::sign_fields(config, fields, keys)
    }

    /// Signs `fields` as they are, whether or not they are consistent.
    pub fn sign_fields(
        config: &ChainConfig,
        fields: HeaderFields,
        keys: &mut PoolKeys,
    ) -> Result<Self, KesError> {
        let digest = fields.compute_signing_digest(config);
        let signature = keys.sign_digest(config, fields.slot, &digest)?;
        Ok(Self(Sealed::new(SignedHeader { fields, signature })))
    }

    /// Decodes the result of [`Header::bytes`].
    pub fn from_bytes(bytes: Bytes) -> Result<Self, FormatError> {
        check_size(&bytes, MAX_HEADER_BYTES)?;
        let sealed = Sealed::<SignedHeader>::from_bytes(bytes)?;
        check_canonical(&*sealed, sealed.bytes())?;
        Ok(Self(sealed))
    }

    /// Returns the encoding that the hash covers.
    pub fn bytes(&self) -> &Bytes {
        self.0.bytes()
    }

    /// Returns the block's hash.
    pub fn hash(&self) -> BlockHash {
        BlockHash(self.0.digest())
    }

    /// Returns the pool that claims to have forged the block.
    pub fn issuer(&self) -> PoolId {
        self.operational_certificate.pool_id()
    }

    /// Returns announcement 0, if the header has one.
    pub fn announcement(&self) -> Option<Announcement> {
        Some(Announcement {
            anchor: self.hash(),
            index: 0,
            parent: self.eb_tip,
            proposal: self.proposal.clone()?,
        })
    }

    /// Verifies the operational certificate and the KES signature, but not slot leadership.
    pub fn verify_signature(&self, config: &ChainConfig) -> Result<(), KesError> {
        let certificate = &self.operational_certificate;
        certificate.verify()?;
        let digest = self.compute_signing_digest(config);
        certificate.verify_kes_signature(config, self.slot, &digest, &self.0.signature)
    }
}

impl Deref for Header {
    type Target = HeaderFields;

    fn deref(&self) -> &HeaderFields {
        &self.0.fields
    }
}

impl_byte_string_codec!(Header);
