//! Verifies the installed restart, and moves a store to its era.

use surge_consensus::{Anchor, ChainConfig, Height, RestartError, RestartStatement, SignedRestart};
use surge_crypto::Hash32;

use crate::{ChainView, Problem, ReadError, Record, RecoveredState, Store};

/// The installed restart. A node with an empty disk learns its committee only from the chain.
#[derive(Debug)]
pub(super) struct InstalledRestart {
    pub restart: SignedRestart,
    /// `None` until a check has failed, or the view has contained the restart block.
    verdict: Option<Result<(), RestartError>>,
}

impl InstalledRestart {
    pub fn new(restart: SignedRestart) -> Self {
        Self {
            restart,
            verdict: None,
        }
    }

    /// Returns false if `anchor` is the restart block, and no quorum of its committee has signed the
    /// statement. The node then neither executes that block nor trusts a snapshot of it, whose state
    /// could name another committee.
    pub fn check_header(&mut self, anchor: &Anchor) -> bool {
        let statement = self.restart.statements.last();
        if statement.is_some_and(|statement| statement.block == anchor.header.hash())
            && let Err(error) = self.restart.verify_certificate(&anchor.context.committee)
        {
            self.verdict = Some(Err(error));
            return false;
        }
        true
    }

    /// Verifies the restart once `view` contains its block.
    ///
    /// The node signs and answers nothing before it has executed that block. It confirms a later one
    /// only with a certificate of the era, whose honest signers have passed this check.
    pub fn check_block(&mut self, view: &ChainView) -> Option<Problem> {
        let statement = self.restart.statements.last()?;
        if self.verdict.is_none()
            && let Some(block) = view.get_block(statement.height)
            && block.hash == statement.block
        {
            self.verdict = Some(self.restart.verify(block).map(drop));
        }
        let error = self.verdict.as_ref()?.as_ref().err()?;
        Some(Problem::RestartStatementInvalid(error.clone()))
    }
}

/// Why a node cannot start on its store.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EraError {
    #[error(
        "the store belongs to era {0}, which the signing record lacks; run `surge restart install` with the chain's newest restart file"
    )]
    UnknownEra(Hash32),
    #[error(
        "the store has confirmed blocks up to height {0}, of which the installed restart discards some; run `surge restart install --accept-history-loss`"
    )]
    DiscardedBlocks(Height),
    #[error(transparent)]
    Read(#[from] ReadError),
}

impl RecoveredState {
    /// Returns the statement that names the last block that the store's era shares with the chain of
    /// `config`, or `None` if the store is in the current era. Fails if it has confirmed a block that
    /// that statement rules out.
    pub fn check_era<'a>(
        &self,
        config: &'a ChainConfig,
    ) -> Result<Option<&'a RestartStatement>, EraError> {
        let era_id = self.era_id.unwrap_or(config.genesis_hash);
        let era_index = (config.find_era_index(era_id)).ok_or(EraError::UnknownEra(era_id))?;
        let confirmed = &self.confirmed;
        match config.find_last_shared_block(era_index) {
            Some(shared) if confirmed.height >= shared.height && confirmed.hash != shared.block => {
                Err(EraError::DiscardedBlocks(confirmed.height))
            }
            shared => Ok(shared),
        }
    }

    /// Removes the certificates and headers that the restarts of `config` have invalidated. Returns the
    /// records that delete them from `store`. The driver writes those before it creates the node.
    pub fn enter_era(
        &mut self,
        config: &ChainConfig,
        store: &dyn Store,
    ) -> Result<Vec<Record>, EraError> {
        let Some(&RestartStatement { height, .. }) = self.check_era(config)? else {
            return Ok(Vec::new());
        };
        let id = config.get_era_id();
        let mut records = vec![Record::Era { id, height }];
        (self.era_id, self.justified) = (Some(id), None);
        self.headers.retain(|header| header.height <= height);
        while let Some(proof) = &self.finalized
            && proof.link.source.height > self.confirmed.height
        {
            let height = proof.link.source.height;
            records.push(Record::DeleteFinalityProof(height));
            self.finalized = store.get_finality_proof(height - 1)?;
        }
        Ok(records)
    }
}
