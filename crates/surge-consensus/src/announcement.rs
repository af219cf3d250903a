//! Announcements: a producer's signed statement that an endorser block follows its ranking block.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, Sealed, codec, kes};
use surge_ledger::Slot;

use crate::{
    Anchor, AnnouncementId, BlockHash, Certificate, ChainConfig, ChainRule, EbData, EbError,
    EbHash, KesError, Parameters, PoolKeys,
};

/// Names an endorser block and declares its sizes, so that a node can budget the download.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
pub struct EbReference {
    /// Hash of the manifest.
    #[n(0)]
    pub hash: EbHash,
    /// Size of the manifest.
    #[n(1)]
    pub manifest_bytes: u32,
    /// Total wire size of the distinct bundles.
    #[n(2)]
    pub bundle_bytes: u32,
    /// Total size of the selected transactions.
    #[n(3)]
    pub transaction_bytes: u32,
}

impl EbReference {
    /// Returns what a node that holds none of the data must download. Size limits apply to it.
    pub fn referenced_bytes(&self) -> u64 {
        u64::from(self.manifest_bytes).saturating_add(self.bundle_bytes.into())
    }
}

/// A certified announcement that can no longer be committed. Its branch's bundles are paid for.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Replacement {
    /// The replaced announcement.
    #[n(0)]
    pub id: AnnouncementId,
    /// Proves that a quorum already holds the bundles.
    #[n(1)]
    pub certificate: Certificate,
}

/// The part of an announcement that does not depend on its position.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct EbProposal {
    /// The announced endorser block.
    #[n(0)]
    pub eb: EbReference,
    /// Declared level of the token bucket after paying for `eb`. Voters check it.
    #[n(1)]
    pub budget_level: u64,
    /// Claims reuse credit. Voters check it.
    #[n(2)]
    pub replaces: Option<Replacement>,
    /// The earliest TTL of the selected transactions. No block at or after this slot may commit
    /// the endorser block. Voters check it. Absent under protocol version 1.
    #[n(3)]
    pub valid_until: Option<Slot>,
    /// Level of the work budget after paying for `eb`. Voters check it. Absent under version 1.
    #[n(4)]
    pub work_level: Option<u64>,
}

/// Why a proposal makes its header or follow-up invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EbProposalError {
    #[error("the certificate in `replaces` has {actual} seats; the maximum is {maximum}")]
    ReplacementSize { actual: usize, maximum: usize },
    #[error("protocol version 1 permits neither `valid_until` nor `work_level`")]
    UnsupportedField,
}

impl EbProposal {
    /// Checks that the anchor's protocol version has every field, and bounds the only one of
    /// variable length. An invalid certificate there merely earns no credit, so without this bound
    /// a certified announcement might not fit in any body.
    pub(crate) fn check_fields(
        &self,
        config: &ChainConfig,
        parameters: &Parameters,
    ) -> Result<(), EbProposalError> {
        ensure!(
            parameters.rules().has_eb_validity_bounds
                || self.valid_until.or(self.work_level).is_none(),
            EbProposalError::UnsupportedField
        );
        let replaces = self.replaces.as_ref();
        let actual = replaces.map_or(0, |replacement| replacement.certificate.signers.len());
        let maximum = config
            .get_max_seat_count(parameters.protocol_version)
            .into();
        ensure!(
            actual <= maximum,
            EbProposalError::ReplacementSize { actual, maximum }
        );
        Ok(())
    }

    /// Checks the declarations that a voter needs no data for. `slot` is the announcement's.
    pub fn check_declarations(
        &self,
        config: &ChainConfig,
        parameters: &Parameters,
        slot: Slot,
    ) -> Result<(), EbError> {
        let minimum = config.get_min_eb_ttl(parameters, slot);
        let actual = self.valid_until.unwrap_or(Slot::MAX);
        ensure!(
            actual >= minimum,
            EbError::ExpiresTooSoon { actual, minimum }
        );
        self.eb.check_sizes(parameters)
    }

    /// Checks `valid_until` against the transactions of `data`.
    pub fn check_valid_until(&self, parameters: &Parameters, data: &EbData) -> Result<(), EbError> {
        let (actual, expected) = (self.valid_until, data.compute_valid_until(parameters));
        ensure!(actual == expected, EbError::ValidUntil { actual, expected });
        Ok(())
    }
}

/// Positions an endorser block on one fork and in ledger order.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Announcement {
    /// The announcer's ranking block.
    #[n(0)]
    pub anchor: BlockHash,
    /// Fixes the announcement's slot. Index 0 is in the anchor's header; indexes may be skipped.
    #[n(1)]
    pub index: u16,
    /// The previous endorser block in ledger order. `None` only before the first commit.
    #[n(2)]
    pub parent: Option<AnnouncementId>,
    /// What is announced.
    #[n(3)]
    pub proposal: EbProposal,
}

impl Announcement {
    /// Returns what votes sign.
    ///
    /// For index 0 this is the anchor's hash, which does not authenticate the other fields of
    /// `self`: compare them with [`Header::announcement`](crate::Header::announcement).
    pub fn id(&self) -> AnnouncementId {
        AnnouncementId(match self.index {
            0 => self.anchor.0,
            _ => Hash32::digest_parts("surge/announcement", &[&codec::encode(self)]),
        })
    }
}

/// Why a follow-up cannot be signed or accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FollowUpError {
    #[error("chain rule cip164 does not permit follow-up announcements")]
    NotPermitted,
    #[error("a follow-up has index 0; the minimum is 1")]
    ZeroIndex,
    #[error("the follow-up's anchor is {actual}; expected {expected}")]
    Anchor {
        actual: BlockHash,
        expected: BlockHash,
    },
    #[error(transparent)]
    Proposal(#[from] EbProposalError),
    #[error(transparent)]
    Kes(#[from] KesError),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
struct SignedAnnouncement {
    #[n(0)]
    announcement: Announcement,
    #[n(1)]
    signature: kes::Signature,
}

/// An announcement with an index above 0, signed with its anchor's KES key. Cloning it is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct FollowUp(#[n(0)] Sealed<SignedAnnouncement>);

impl FollowUp {
    /// Signs `announcement`, after evolving the KES key to the period of its slot.
    pub fn sign(
        config: &ChainConfig,
        announcement: Announcement,
        anchor: &Anchor,
        keys: &mut PoolKeys,
    ) -> Result<Self, FollowUpError> {
        let (slot, digest) = prepare_signature(config, &announcement, anchor)?;
        let signature = keys.sign_digest(config, slot, &digest)?;
        Ok(Self(Sealed::new(SignedAnnouncement {
            announcement,
            signature,
        })))
    }

    /// Verifies that the issuer of `anchor`, which must be a verified header, signed this.
    pub fn verify(&self, config: &ChainConfig, anchor: &Anchor) -> Result<(), FollowUpError> {
        let proposal = &self.announcement().proposal;
        proposal.check_fields(config, &anchor.context.parameters)?;
        let (slot, digest) = prepare_signature(config, self.announcement(), anchor)?;
        let certificate = &anchor.header.operational_certificate;
        Ok(certificate.verify_kes_signature(config, slot, &digest, &self.0.signature)?)
    }

    /// Returns the signed announcement. Its id identifies the follow-up.
    pub fn announcement(&self) -> &Announcement {
        &self.0.announcement
    }
}

/// Checks that `announcement` can follow `anchor`, and returns its slot and the digest to sign.
fn prepare_signature(
    config: &ChainConfig,
    announcement: &Announcement,
    anchor: &Anchor,
) -> Result<(Slot, Hash32), FollowUpError> {
    ensure!(
        config.chain_rule == ChainRule::Pipelined,
        FollowUpError::NotPermitted
    );
    ensure!(announcement.index > 0, FollowUpError::ZeroIndex);
    let (actual, expected) = (announcement.anchor, anchor.header.hash());
    ensure!(
        actual == expected,
        FollowUpError::Anchor { actual, expected }
    );
    let slot = anchor.get_announcement_slot(config, announcement.index);
    let digest = config.compute_era_digest("surge/follow-up", slot, announcement.id().as_ref());
    Ok((slot, digest))
}
