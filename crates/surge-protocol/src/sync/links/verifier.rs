//! Authenticates links downward from a finalized block, and checks their headers.
//!
//! Whoever has the voting keys of an old epoch can sign a state that names any next committee. Header
//! keys are forward-secure, so the headers of each epoch must not name another one.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use surge_consensus::{BlockLink, ChainConfig, EpochContext, Header, verify_issuer};
use surge_core::Store;
use surge_crypto::Hash32;

/// Why links were not accepted.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LinkError {
    /// Their sender has lied.
    #[error("a link is not the parent of its predecessor")]
    NotParent,
    /// They are authentic, and prove that a quorum has finalized an invalid chain.
    #[error("{0}")]
    InvalidChain(String),
    #[error("{0}")]
    Unverifiable(String),
}

/// The state of a download after its last verified link.
#[derive(Clone, Debug)]
pub struct LinkVerifier {
    pub(in crate::sync) last_link: BlockLink,
    pub(in crate::sync) header_verifier: Option<HeaderVerifier>,
}

impl LinkVerifier {
    /// Continues with `links`, which descend.
    pub(super) fn verify_links(
        mut self,
        store: &dyn Store,
        links: &[BlockLink],
    ) -> Result<Self, LinkError> {
        for link in links {
            if !self.last_link.follows_link(link) {
                return Err(LinkError::NotParent);
            }
            if let Some(verifier) = &mut self.header_verifier {
                verifier.verify_header(store, &link.header)?;
            }
            self.last_link = link.clone();
        }
        Ok(self)
    }
}

/// Verifies descending headers under the validator sets that the epoch proofs name.
#[derive(Clone, Debug)]
pub(in crate::sync) struct HeaderVerifier {
    config: Arc<ChainConfig>,
    /// The hash of each validator set from the anchor's on.
    hashes: Arc<BTreeMap<u64, Hash32>>,
    /// The sets that only certificates prove.
    unattested_indexes: RangeInclusive<u64>,
    /// Whether no header has named one of those, which only a recent anchor permits.
    pub lacks_attestation: bool,
    /// The epoch of the confirmed block, which has no proof in the store.
    base_context: Arc<EpochContext>,
    /// The epoch of the last header.
    context: Arc<EpochContext>,
    /// The headers of that epoch that name the expected next set, and those that name another.
    attestation_counts: (u64, u64),
}

impl HeaderVerifier {
    /// `contexts` are those of the confirmed block and of the snapshot.
    pub fn new(
        config: Arc<ChainConfig>,
        hashes: BTreeMap<u64, Hash32>,
        anchor_index: u64,
        [base_context, context]: [Arc<EpochContext>; 2],
    ) -> Self {
        Self {
            config,
            hashes: Arc::new(hashes),
            unattested_indexes: anchor_index + 2..=context.snapshot_index,
            lacks_attestation: false,
            base_context,
            context,
            attestation_counts: (0, 0),
        }
    }

    /// Fails unless the headers so far cover every epoch after the anchor's.
    pub fn finish(&mut self) -> Result<(), LinkError> {
        match self.context.snapshot_index {
            index if index >= *self.unattested_indexes.start() => Err(LinkError::InvalidChain(
                format!("no header precedes stake snapshot {index}"),
            )),
            _ => self.check_attestations(),
        }
    }

    fn verify_header(&mut self, store: &dyn Store, header: &Header) -> Result<(), LinkError> {
        if self.config.get_epoch(header.slot) != self.context.epoch {
            self.check_attestations()?;
            (self.context, self.attestation_counts) =
                (self.read_previous_context(store, header)?, (0, 0));
        }
        verify_issuer(&self.config, &self.context, header).map_err(|error| {
            LinkError::InvalidChain(format!(
                "the header at height {} is invalid: {error}",
                header.height
            ))
        })?;
        match header.next_validators_hash {
            Some(hash) if self.hashes.get(&(self.context.snapshot_index + 1)) == Some(&hash) => {
                self.attestation_counts.0 += 1
            }
            Some(_) => self.attestation_counts.1 += 1,
            None => {}
        }
        Ok(())
    }

    fn read_previous_context(
        &self,
        store: &dyn Store,
        header: &Header,
    ) -> Result<Arc<EpochContext>, LinkError> {
        let epoch = self.config.get_epoch(header.slot);
        let context = match epoch == self.base_context.epoch {
            true => Some(self.base_context.clone()),
            false => (store.get_epoch(epoch).ok().flatten())
                .map(|summary| summary.to_context(&self.config)),
        };
        let is_expected = |context: &Arc<EpochContext>| {
            context.epoch < self.context.epoch
                && context.snapshot_index + 1 == self.context.snapshot_index
                && self.hashes.get(&context.snapshot_index) == Some(&context.hash_validators())
        };
        (context.filter(is_expected)).ok_or_else(|| {
            LinkError::Unverifiable(format!("no proof has the committee of epoch {epoch}"))
        })
    }

    fn check_attestations(&mut self) -> Result<(), LinkError> {
        let (index, epoch) = (self.context.snapshot_index + 1, self.context.epoch);
        match self.attestation_counts {
            _ if !self.unattested_indexes.contains(&index) => Ok(()),
            (0, 0) => {
                self.lacks_attestation = true;
                Ok(())
            }
            (matching, other) if matching > other => Ok(()),
            // Faulty pools may have forged most blocks of that epoch, so this proves no peer faulty.
            (matching, other) => Err(LinkError::Unverifiable(format!(
                "{matching} headers of epoch {epoch} name the next committee that its certificate signs, and {other} name another; set a recent trusted_checkpoint"
            ))),
        }
    }
}
