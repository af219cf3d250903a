//! Immutable ledger states that share structure, so that a rollback is dropping a value.

mod batch;
mod certified;
mod chunk;
mod compressed_outputs;
mod dictionary;
mod diff;
mod filter;
mod flat;
mod indexed_set;
mod output_key;
mod output_list;
mod output_map;
mod position;
mod prefetch;
mod shared_view;
mod summary;
mod table;
mod utxo;

use std::fmt;
use std::sync::Arc;

pub use batch::{BatchContext, BatchRecord, Lane, LedgerBatch};
pub use chunk::OutputChunk;
pub use compressed_outputs::CreatedOutput;
pub use dictionary::AddressDictionary;
pub use diff::{LedgerDiff, TransactionIdSet};
pub use filter::{BloomFilter, FilterKey};
pub use indexed_set::IndexedSet;
pub use output_key::OutputKey;
use position::advance_position;
pub use position::{Position, PositionHash, get_height, get_position};
pub use summary::{LedgerSummary, OutputHashes, OutputSet};
use surge_crypto::{Hash32, LatticeHash, codec};
pub use table::OutputTable;
use utxo::UtxoSet;

use crate::stake::StakeState;
use crate::{
    AccountStatus, Coin, Credential, Epoch, LedgerGenesis, Output, OutputReference,
    ParameterProposal, PoolId, PoolStake, PoolStatus, Pots, StakeError, StateError,
    TransactionError,
};

/// The UTxO set, accounts, pools and pots after some sequence of transactions. Cloning is O(1).
#[derive(Clone)]
pub struct LedgerState {
    utxo: Arc<UtxoSet>,
    utxo_hash: Arc<LatticeHash>,
    /// `None` until a block hashes its positions.
    position_hash: Option<Arc<PositionHash>>,
    /// The position of the next transaction. It is no part of the state hash.
    next_position: Position,
    /// Collected fees that no epoch transition has distributed yet.
    fees: Coin,
    stake: Arc<StakeState>,
}

impl LedgerState {
    /// Validates `genesis`, including each pool's proofs of possession, and creates the first state.
    pub fn from_genesis(genesis: &LedgerGenesis) -> Result<Self, StateError> {
        genesis.check_funds()?;
        // In order of id, so that the outputs ascend and need not be collected.
        let entries = (genesis.index_entries().into_values())
            .filter_map(|index| Some(genesis.outputs.get(index)?.iter_outputs(index)));
        let mut state = Self::from_output_set(entries.flatten().into());
        let view = state.utxo.get_view();
        state.stake = Arc::new(StakeState::from_genesis(&genesis.pools, |credential| {
            view.get_stake(credential)
        })?);
        Ok(state)
    }

    /// Creates the arbitrary state that a conformance vector or benchmark starts from. The pools
    /// have placeholder parameters and no keys.
    pub fn from_fixture(
        outputs: impl IntoIterator<Item = (OutputReference, Output)>,
        pool_ids: &[PoolId],
        accounts: &[(Credential, AccountStatus)],
    ) -> Result<Self, StakeError> {
        Ok(Self {
            stake: Arc::new(StakeState::from_fixture(pool_ids, accounts)?),
            ..Self::from_outputs(outputs)
        })
    }

    fn from_outputs(outputs: impl IntoIterator<Item = (OutputReference, Output)>) -> Self {
        let mut outputs = Vec::from_iter(outputs);
        outputs.sort_by_key(|(reference, _)| *reference);
        Self::from_output_set(outputs.into_iter().into())
    }

    /// A commitment to the whole state.
    pub fn state_hash(&self) -> Hash32 {
        let (utxo, stake) = (self.utxo_hash.digest(), self.stake.compute_hash());
        let hash = Hash32::digest_parts(
            "surge/ledger-state/v1",
            &[utxo.as_ref(), stake.as_ref(), &self.fees.to_be_bytes()],
        );
        self.position_hash.as_ref().map_or(hash, |positions| {
            Hash32::digest_parts(
                "surge/ledger-state/v2",
                &[hash.as_ref(), &codec::encode(&**positions)],
            )
        })
    }

    /// Returns the output at `reference` if it is unspent.
    pub fn get_output(&self, reference: &OutputReference) -> Option<Output> {
        self.utxo.get_shared_view().get_output(reference)
    }

    /// Returns a faster [`Self::get_output`] for many lookups, which collects the layers only once.
    pub fn create_output_lookup(&self) -> impl Fn(&OutputReference) -> Option<Output> + use<> {
        let view = self.utxo.get_shared_view();
        move |reference| view.get_output(reference)
    }

    /// Returns all unspent outputs in ascending order of reference.
    pub fn iter_outputs(&self) -> impl Iterator<Item = (OutputReference, Output)> + use<> {
        self.iter_positioned_outputs()
            .map(|(reference, _, output)| (reference, output))
    }

    /// Like [`Self::iter_outputs`], with the position of each output's transaction.
    pub fn iter_positioned_outputs(
        &self,
    ) -> impl Iterator<Item = (OutputReference, Position, Output)> + use<> {
        self.utxo.get_view().into_flat(drop).into_outputs()
    }

    /// Applies an endorser-lane diff that was made on another state, with the same result as
    /// applying its transactions here. A reference determines the contents of its output, so only
    /// the existence of the outputs that the diff spends or reads needs checking again.
    pub fn apply_diff(&self, diff: &Arc<LedgerDiff>) -> Result<Self, TransactionError> {
        if diff.has_stake_actions {
            return Err(TransactionError::RankingBlockOnly);
        }
        let view = self.utxo.get_view();
        if self.extends_base_without_conflict(&view.diffs, diff) {
            return Ok(self.commit_diff(diff));
        }
        match diff
            .iter_dependencies()
            .find(|reference| !view.contains(reference))
        {
            Some(reference) => Err(TransactionError::MissingInput(reference)),
            None => Ok(self.commit_diff(diff)),
        }
    }

    /// Returns whether the UTxO set is the one on which `diff` was validated, plus ranking-lane
    /// `layers` that spend none of its dependencies. This is the usual case at a commit, and it
    /// saves a lookup for each input.
    fn extends_base_without_conflict(&self, layers: &[Arc<LedgerDiff>], diff: &LedgerDiff) -> bool {
        let Some(mut hash) = diff.base_hash.clone() else {
            return false;
        };
        let mut ranking_layers = layers.iter().filter(|layer| layer.base_hash.is_none());
        while hash != *self.utxo_hash {
            match ranking_layers.next() {
                Some(layer) if !diff.is_invalidated_by(layer) => hash.add(&layer.totals.hash),
                _ => return false,
            }
        }
        true
    }

    /// Applies `diff` to the UTxO set alone, unchecked and in constant time. The result serves to
    /// validate further transactions; its hash, pots and stake are not those of any chain.
    pub fn assume_diff(&self, diff: &Arc<LedgerDiff>) -> Self {
        let mut state = Self {
            utxo: self.utxo.add_layer(diff, self.next_position),
            next_position: advance_position(self.next_position, diff.transaction_ids().len()),
            ..self.clone()
        };
        Arc::make_mut(&mut state.utxo_hash).add(&diff.totals.hash);
        state
    }

    /// Seals a `diff` that was built on this state, and returns the state after it.
    fn finish_diff(&self, mut diff: LedgerDiff, lane: Lane) -> (Self, Arc<LedgerDiff>) {
        diff.seal();
        diff.base_hash = (lane == Lane::Endorser).then(|| (*self.utxo_hash).clone());
        let diff = Arc::new(diff);
        (self.commit_diff(&diff), diff)
    }

    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the genesis supply bounds the fees"
    )]
    fn commit_diff(&self, diff: &Arc<LedgerDiff>) -> Self {
        let mut state = self.assume_diff(diff);
        state.fees += diff.fees;
        Arc::make_mut(&mut state.stake).add_utxo_stake(&diff.totals.stake);
        state
    }

    /// Merges this state's layers into one map and releases its ancestors, which also shortens
    /// lookups in its descendants. Readers are blocked only while a pointer is replaced. It does
    /// nothing to a state on an [`OutputTable`], whose store merges the layers on disk.
    pub fn flatten(&self) {
        self.utxo.flatten();
    }

    /// Counts a ranking block toward the reward of the pool that forged it.
    pub fn record_block(&self, pool_id: &PoolId) -> Self {
        let mut state = self.clone();
        Arc::make_mut(&mut state.stake).record_block(pool_id);
        state
    }

    /// Distributes the collected fees, then applies pending pool parameters and the retirements due
    /// by `epoch`. The cost depends on the number of pools, not on accounts or outputs.
    pub fn begin_epoch(&self, epoch: Epoch) -> Self {
        let mut state = self.clone();
        state.fees = Arc::make_mut(&mut state.stake).begin_epoch(epoch, self.fees);
        state
    }

    /// Returns the current stake and keys of every registered pool, in ascending order of id.
    pub fn get_pool_stakes(&self) -> Vec<PoolStake> {
        self.stake.get_pool_stakes()
    }

    /// Returns the lovelace in all outputs whose address has the stake `credential`, registered or not.
    pub fn get_utxo_stake(&self, credential: &Credential) -> Coin {
        self.utxo.get_view().get_stake(credential)
    }

    /// Returns the pool with `pool_id` if it is registered.
    pub fn get_pool(&self, pool_id: &PoolId) -> Option<PoolStatus> {
        self.stake.get_pool_status(pool_id)
    }

    /// Returns the account of the stake `credential` if it is registered.
    pub fn get_account(&self, credential: &Credential) -> Option<AccountStatus> {
        self.stake.get_account_status(credential)
    }

    /// Returns the parameter proposal that each pool endorsed last.
    pub fn iter_endorsements(&self) -> impl Iterator<Item = (PoolId, &ParameterProposal)> {
        self.stake.iter_endorsements()
    }

    /// Returns the lovelace held outside the UTxO set.
    pub fn get_pots(&self) -> Pots {
        Pots {
            fees: self.fees,
            deposits: self.stake.deposits,
            rewards: self.stake.rewards,
        }
    }
}

impl fmt::Debug for LedgerState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LedgerState({})", self.state_hash())
    }
}
