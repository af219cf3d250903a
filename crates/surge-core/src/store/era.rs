//! Moves a store to the era of the installed restarts.

use surge_consensus::{ChainConfig, Height, RestartStatement};
use surge_crypto::Hash32;

use super::{ReadError, Record, RecoveredState, Store};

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
