//! Restart statements, which end one era of a chain at a named block and begin the next.
//!
//! An era's id replaces the genesis hash in the signatures of headers, announcements and votes. So
//! nothing that was signed in one era counts in another, and the named block is the only link
//! between them. Era 0 begins at the genesis, and its id is the genesis hash.
//!
//! The rules are:
//!
//! - A statement has the previous era's id, a first slot, and the hash, height, slot, stake
//!   snapshot and state hash of a block of any earlier era. Its hash is the new era's id.
//! - 75% of that block's committee sign it. A node signs and answers nothing until it has verified
//!   them against the block's header, and the state hash by executing the block.
//! - Headers and follow-ups use the era of their slot. The first block of an era extends the named
//!   block.
//! - EB certificates use the era of the committing block's slot, so no new block commits an EB that
//!   may be lost. Votes and handshakes use the current era. Bundles and transactions use none.
//! - The named block is the era's checkpoint of round 0. It and its ancestors are confirmed at any
//!   depth.
//!
//! `tests/checkpoint_model/restart.rs` checks these rules with lost disks, lost records and
//! repeated restarts.

use std::{iter, sync::Arc};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use surge_crypto::{Hash32, bls, codec};
use surge_ledger::{Coin, Slot};

use crate::{
    AppliedBlock, BlockHash, Certificate, CertificateError, ChainConfig, Checkpoint, Committee,
    Header, HeaderError, Height, PraosState,
};

/// Declares that the chain continues from one block, and from no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestartStatement {
    /// The era that ends.
    #[n(0)]
    pub previous_era_id: Hash32,
    /// The restart block. It may belong to any earlier era.
    #[n(1)]
    pub block: BlockHash,
    #[n(2)]
    pub height: Height,
    #[n(3)]
    pub slot: Slot,
    /// The stake snapshot of the block's epoch, whose committee signs this statement.
    #[n(4)]
    pub snapshot_index: u64,
    /// The state hash after the block.
    #[n(5)]
    pub state_hash: Hash32,
    /// The slot from which signatures use the id of the new era.
    #[n(6)]
    pub first_slot: Slot,
}

/// Why a restart is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RestartError {
    #[error("the restart has no statement")]
    NoStatement,
    #[error("previous_era_id is {actual}; expected {expected}, so it belongs to another chain")]
    PreviousEra { actual: Hash32, expected: Hash32 },
    #[error("first_slot {first_slot} is not after the block's slot {slot}")]
    FirstSlot { first_slot: Slot, slot: Slot },
    #[error(
        "the block at height {} is {}, with slot {}, snapshot_index {} and state_hash {}, which differs from the statement",
        .0.height, .0.block, .0.slot, .0.snapshot_index, .0.state_hash
    )]
    BlockMismatch(Box<RestartStatement>),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

impl RestartStatement {
    /// Creates the statement that continues from `block` in `first_slot`.
    pub fn new(previous_era_id: Hash32, block: &AppliedBlock, first_slot: Slot) -> Self {
        Self {
            previous_era_id,
            block: block.hash,
            height: block.height,
            slot: block.slot,
            snapshot_index: block.praos.context().snapshot_index,
            state_hash: block.state_hash,
            first_slot,
        }
    }

    /// Returns the id of the era that this statement begins. It covers all earlier statements.
    pub fn compute_era_id(&self) -> Hash32 {
        Hash32::digest_parts("surge/era", &[&codec::encode(self)])
    }

    /// Returns the message that the committee signs.
    pub fn compute_signing_digest(&self) -> Hash32 {
        Hash32::digest_parts("surge/vote/restart/v1", &[self.compute_era_id().as_ref()])
    }

    /// Signs this statement with a voting key.
    pub fn sign(&self, key: &bls::SecretKey) -> bls::Signature {
        key.sign(self.compute_signing_digest().as_ref())
    }

    /// Returns the era's first checkpoint. Like that of the genesis, it is final and has round 0.
    pub fn to_checkpoint(&self) -> Checkpoint {
        Checkpoint {
            round: 0,
            step: None,
            block: self.block,
            height: self.height,
            snapshot_index: self.snapshot_index,
            state_hash: Some(self.state_hash),
        }
    }
}

/// The statements of all restarts of a chain, and a quorum's signatures on the newest.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SignedRestart {
    /// Oldest first.
    #[n(0)]
    pub statements: Vec<RestartStatement>,
    #[n(1)]
    pub certificate: Certificate,
}

impl SignedRestart {
    /// Checks that a quorum of `committee` signed the newest statement, and returns the signers' stake.
    pub fn verify_certificate(&self, committee: &Committee) -> Result<Coin, RestartError> {
        let statement = self.statements.last().ok_or(RestartError::NoStatement)?;
        Ok((self.certificate).verify_digest(&statement.compute_signing_digest(), committee)?)
    }

    /// Checks that the newest statement describes `block`, and that a quorum of its committee signed it.
    pub fn verify(&self, block: &AppliedBlock) -> Result<Coin, RestartError> {
        let statement = self.statements.last().ok_or(RestartError::NoStatement)?;
        let actual = RestartStatement::new(statement.previous_era_id, block, statement.first_slot);
        ensure!(
            actual == *statement,
            RestartError::BlockMismatch(Box::new(actual))
        );
        self.verify_certificate(&block.praos.context().committee)
    }
}

impl ChainConfig {
    /// Returns the configuration of this chain after exactly the restarts of `statements`.
    pub fn with_restarts(
        &self,
        statements: &[RestartStatement],
    ) -> Result<Arc<Self>, RestartError> {
        let mut expected = self.genesis_hash;
        for statement in statements {
            let (actual, slot, first_slot) = (
                statement.previous_era_id,
                statement.slot,
                statement.first_slot,
            );
            ensure!(
                actual == expected,
                RestartError::PreviousEra { actual, expected }
            );
            ensure!(
                first_slot > slot,
                RestartError::FirstSlot { first_slot, slot }
            );
            expected = statement.compute_era_id();
        }
        Ok(Arc::new(Self {
            restarts: statements.into(),
            ..self.clone()
        }))
    }

    /// Returns the statements of all restarts, oldest first. Statement `i` begins era `i + 1`.
    pub fn restarts(&self) -> &[RestartStatement] {
        &self.restarts
    }

    /// Returns the id of the current era, in which all new votes are signed.
    pub fn get_era_id(&self) -> Hash32 {
        self.get_era_id_at(Slot::MAX)
    }

    /// Returns the id that the signatures of a block or an announcement of `slot` use. The
    /// certificates in a block use that of the block's slot.
    pub fn get_era_id_at(&self, slot: Slot) -> Hash32 {
        (self.find_restart(slot)).map_or(self.genesis_hash, RestartStatement::compute_era_id)
    }

    /// Returns the number of the era that has `era_id`.
    pub fn find_era_index(&self, era_id: Hash32) -> Option<usize> {
        let later_ids = self.restarts.iter().map(RestartStatement::compute_era_id);
        (iter::once(self.genesis_hash).chain(later_ids)).position(|id| id == era_id)
    }

    /// Returns the first slot of the current era.
    pub fn get_era_first_slot(&self) -> Slot {
        self.restarts.last().map_or(0, |last| last.first_slot)
    }

    /// Returns the checkpoint that is final in the current era without votes.
    pub fn get_era_checkpoint(&self) -> Checkpoint {
        (self.restarts.last()).map_or(
            Checkpoint::genesis(self.genesis_hash),
            RestartStatement::to_checkpoint,
        )
    }

    /// Returns the statement that names the last block that the current chain shares with that of era
    /// `era_index`, or `None` if that era is the current one.
    pub fn find_last_shared_block(&self, era_index: usize) -> Option<&RestartStatement> {
        let later = self.restarts.get(era_index..)?;
        later
            .iter()
            .rev()
            .reduce(|shared, earlier| match shared.slot >= earlier.first_slot {
                true => earlier,
                false => shared,
            })
    }

    /// Checks that the first block of an era extends that era's restart block, and that no block of an
    /// earlier era is above the current restart block.
    pub(crate) fn check_era_boundary(
        &self,
        parent: &PraosState,
        header: &Header,
    ) -> Result<(), HeaderError> {
        let boundary = match self.restarts.last() {
            Some(last) if header.slot < last.first_slot && header.height > last.height => {
                Some(last)
            }
            _ => (self.find_restart(header.slot))
                .filter(|restart| parent.slot < restart.first_slot && parent.hash != restart.block),
        };
        boundary.map_or(Ok(()), |restart| {
            Err(HeaderError::EraBoundary {
                block: restart.block,
                first_slot: restart.first_slot,
            })
        })
    }

    /// A later statement overrides an earlier one, even if its first slot is smaller.
    fn find_restart(&self, slot: Slot) -> Option<&RestartStatement> {
        (self.restarts.iter()).rfind(|restart| restart.first_slot <= slot)
    }
}
