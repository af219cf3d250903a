//! The state hash, and the stored form of a chain's state without its UTxO set.
//!
//! The state hash covers everything that [`AppliedBlock::restore`] reads. A summary from an
//! untrusted source is therefore authentic if the restored block's state hash equals one that a
//! checkpoint certificate signs, or the `parent_state_hash` of a child that is known to be valid.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, codec};
use surge_ledger::{LedgerState, LedgerSummary, OutputSet, PoolId, ProtocolVersion};

use crate::praos::Nonces;
use crate::stake::ValidatorSet;
use crate::{
    Anchor, AppliedBlock, BlockBody, BlockHash, ChainConfig, CommittedEb, EpochContext, Header,
    MountainRange, Parameters, PraosState, StakeSnapshot, StateCommitments, VoidBody,
};

/// Why a summary does not yield the state that it describes.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("invalid ledger state: {0}")]
    Ledger(#[from] surge_ledger::StateError),
    #[error("stake snapshot {0} is missing")]
    MissingSnapshot(u64),
    #[error("the body does not match the header")]
    BodyMismatch,
    #[error(
        "the restored state hash is {actual}; expected {expected}: the data is corrupt, or genesis has changed"
    )]
    StateHash { actual: Hash32, expected: Hash32 },
}

/// Everything about an applied block but its UTxO set and its effects.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct ChainSummary {
    /// The part that changes with every block.
    #[n(0)]
    pub block: BlockSummary,
    /// The snapshots that `block` needs, by snapshot index. On one chain, an index always has
    /// the same snapshot, so a store can write each one once.
    #[n(1)]
    pub snapshots: BTreeMap<u64, StakeSnapshot>,
}

/// The part of a [`ChainSummary`] that changes with every block.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct BlockSummary {
    #[n(0)]
    state_hash: Hash32,
    #[n(1)]
    body: BlockBody,
    #[n(2)]
    ledger: LedgerSummary,
    #[n(3)]
    last_committed_eb: Option<CommittedEb>,
    #[n(4)]
    nonces: Nonces,
    #[n(5)]
    counters: BTreeMap<PoolId, u64>,
    /// Ends with the block itself, and is empty for genesis.
    #[n(6)]
    anchors: Vec<AnchorSummary>,
    #[n(7)]
    snapshot_indexes: Vec<u64>,
    /// The parameters that belong to each of `snapshot_indexes`.
    #[n(8)]
    parameters: Vec<Parameters>,
    /// The history hash, and whether `body` is void. Absent unless execution is deferred.
    #[n(9)]
    execution: Option<(Hash32, bool)>,
    /// As in [`BlockOutcome`](crate::BlockOutcome).
    #[n(10)]
    applied_commit_count: Option<usize>,
    #[n(11)]
    block_tree: Option<MountainRange>,
}

impl BlockSummary {
    /// Returns the block's header, or `None` for genesis.
    pub fn header(&self) -> Option<&Header> {
        self.anchors.last().map(|anchor| &anchor.header)
    }

    /// Returns the state hash that [`AppliedBlock::restore`] checks.
    pub fn state_hash(&self) -> Hash32 {
        self.state_hash
    }

    /// Returns the summary of the ledger.
    pub fn ledger(&self) -> &LedgerSummary {
        &self.ledger
    }

    /// Returns the keys of [`ChainSummary::snapshots`].
    pub fn snapshot_indexes(&self) -> &[u64] {
        &self.snapshot_indexes
    }

    /// Iterates over the snapshot indexes, each with the protocol version of its epoch.
    pub fn iter_snapshot_versions(&self) -> impl Iterator<Item = (u64, ProtocolVersion)> {
        let versions = (self.parameters.iter()).map(|parameters| parameters.protocol_version);
        self.snapshot_indexes.iter().copied().zip(versions)
    }
}

#[derive(Clone, Debug, Encode, Decode, CborLen)]
struct AnchorSummary {
    #[n(0)]
    header: Header,
    #[n(1)]
    snapshot_index: u64,
    #[n(2)]
    epoch_nonce: Hash32,
}

/// The inputs of a state hash.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct StateFields {
    #[n(0)]
    hash: BlockHash,
    #[n(1)]
    ledger_hash: Hash32,
    #[n(2)]
    last_committed_eb: Option<CommittedEb>,
    #[n(3)]
    nonces: Nonces,
    #[n(4)]
    counters: BTreeMap<PoolId, u64>,
    /// The hash, the snapshot index and the epoch nonce of each anchor.
    #[n(5)]
    pub anchors: Vec<(BlockHash, u64, Hash32)>,
    /// The index, the digest and the parameters of each stake snapshot.
    #[n(6)]
    pub snapshots: Vec<(u64, Hash32, Parameters)>,
    #[n(7)]
    execution: Option<(Hash32, bool)>,
    #[n(8)]
    applied_commit_count: Option<usize>,
    /// The tree of blocks, and the hash of the next committee.
    #[n(9)]
    proof_fields: Option<(MountainRange, Hash32)>,
}

impl StateFields {
    pub fn compute_hash(&self) -> Hash32 {
        (self.get_commitments()).map_or_else(
            || self.hash_node_fields(),
            |commitments| commitments.compute_state_hash(),
        )
    }

    pub fn get_commitments(&self) -> Option<StateCommitments> {
        let (block_tree, next_committee_hash) = self.proof_fields.clone()?;
        Some(StateCommitments {
            node_fields_hash: self.hash_node_fields(),
            block_tree,
            next_committee_hash,
        })
    }

    fn hash_node_fields(&self) -> Hash32 {
        let mut content = codec::encode(&(
            self.hash,
            self.ledger_hash,
            self.last_committed_eb,
            self.nonces,
            &self.counters,
            &self.anchors,
            &self.snapshots,
        ));
        content.extend(self.execution.iter().flat_map(codec::encode));
        content.extend(self.applied_commit_count.iter().flat_map(codec::encode));
        Hash32::digest_parts("surge/state", &[&content])
    }
}

/// Validator sets by snapshot index.
struct ValidatorSets(BTreeMap<u64, ValidatorSet>);

impl ValidatorSets {
    fn new(config: &ChainConfig, ChainSummary { block, snapshots }: &ChainSummary) -> Self {
        // A repeated index must not multiply the work for an untrusted summary.
        let parameters = BTreeMap::from_iter(block.snapshot_indexes.iter().zip(&block.parameters));
        let sets = parameters.into_iter().filter_map(|(index, parameters)| {
            let pools = snapshots.get(index)?.to_vec();
            Some((
                *index,
                ValidatorSet::new(config, pools, Arc::new(parameters.clone())),
            ))
        });
        Self(sets.collect())
    }

    fn get_set(&self, index: u64) -> Result<ValidatorSet, RestoreError> {
        self.0
            .get(&index)
            .cloned()
            .ok_or(RestoreError::MissingSnapshot(index))
    }

    fn restore_anchor(
        &self,
        config: &ChainConfig,
        summary: &AnchorSummary,
    ) -> Result<Anchor, RestoreError> {
        let AnchorSummary {
            header,
            snapshot_index,
            epoch_nonce,
        } = summary.clone();
        let epoch = config.get_epoch(header.slot);
        let validators = self.get_set(snapshot_index)?;
        let context = EpochContext::new(epoch, snapshot_index, epoch_nonce, validators);
        Ok(Anchor { header, context })
    }

    fn restore_praos(
        &self,
        config: &ChainConfig,
        summary: &BlockSummary,
        tip: Option<&Anchor>,
    ) -> Result<PraosState, RestoreError> {
        let Some(Anchor { header, context }) = tip else {
            return Ok(PraosState::from_genesis(config, self.get_set(0)?));
        };
        let previous_index = context.snapshot_index.checked_sub(1);
        Ok(PraosState {
            hash: header.hash(),
            height: header.height,
            slot: header.slot,
            context: context.clone(),
            previous_validators: previous_index
                .map(|index| self.get_set(index))
                .transpose()?,
            next_validators: Some(self.get_set(context.snapshot_index.saturating_add(1))?),
            nonces: summary.nonces,
            counters: Arc::new(summary.counters.clone()),
        })
    }
}

impl AppliedBlock {
    /// Returns what [`AppliedBlock::restore`] needs besides the UTxO set.
    pub fn get_summary(&self) -> ChainSummary {
        let sets = self.collect_validator_sets();
        let anchors = self.anchors.iter().map(|anchor| AnchorSummary {
            header: anchor.header.clone(),
            snapshot_index: anchor.context.snapshot_index,
            epoch_nonce: anchor.context.nonce,
        });
        let block = BlockSummary {
            state_hash: self.state_hash,
            body: self.get_signed_body().clone(),
            execution: self.get_execution_summary(),
            applied_commit_count: self.get_outcome().applied_commit_count,
            block_tree: self.block_tree.clone(),
            ledger: self.ledger.get_summary(),
            last_committed_eb: self.last_committed_eb,
            nonces: self.praos.nonces,
            counters: BTreeMap::clone(&self.praos.counters),
            anchors: anchors.collect(),
            snapshot_indexes: sets.keys().copied().collect(),
            parameters: sets
                .values()
                .map(|set| Parameters::clone(&set.parameters))
                .collect(),
        };
        let snapshots = sets
            .iter()
            .map(|(index, set)| (*index, set.stake.snapshot().clone()))
            .collect();
        ChainSummary { block, snapshots }
    }

    /// Rebuilds a block from its summary and its UTxO set, and checks the state hash.
    /// The result has no `endorser_blocks` and an empty `body_diff`.
    pub fn restore(
        config: &ChainConfig,
        summary: ChainSummary,
        outputs: impl Into<OutputSet>,
    ) -> Result<Arc<Self>, RestoreError> {
        let sets = ValidatorSets::new(config, &summary);
        let summary = summary.block;
        let anchors = summary
            .anchors
            .iter()
            .map(|anchor| sets.restore_anchor(config, anchor));
        let anchors: Arc<[Anchor]> = anchors.collect::<Result<_, _>>()?;
        let praos = sets.restore_praos(config, &summary, anchors.last())?;
        let is_body_authentic = match summary.header() {
            Some(header) => summary.body.matches(header),
            None => summary.body.bytes().is_empty(),
        };
        ensure!(is_body_authentic, RestoreError::BodyMismatch);

        let ledger = LedgerState::restore(summary.ledger, outputs)?;
        let (history_hash, is_void) = summary.execution.unzip();
        let mut body = summary.body;
        let void_body = (is_void == Some(true)).then(|| VoidBody {
            body: mem::take(&mut body),
            applied_commit_count: summary.applied_commit_count.unwrap_or(0),
            manifests: Vec::new(),
            reason: String::new(),
        });
        let block = Self::from_state(
            ledger,
            praos,
            summary.last_committed_eb,
            anchors,
            history_hash,
            void_body,
            summary.block_tree,
        );
        let (actual, expected) = (block.state_hash, summary.state_hash);
        ensure!(
            actual == expected,
            RestoreError::StateHash { actual, expected }
        );
        Ok(Arc::new(Self { body, ..block }))
    }

    fn get_execution_summary(&self) -> Option<(Hash32, bool)> {
        self.history_hash.map(|hash| (hash, self.is_void()))
    }

    pub(crate) fn collect_state_fields(&self) -> StateFields {
        let sets = self.collect_validator_sets().into_iter();
        let anchors = self.anchors.iter();
        StateFields {
            hash: self.hash,
            ledger_hash: self.ledger.state_hash(),
            last_committed_eb: self.last_committed_eb,
            nonces: self.praos.nonces,
            counters: BTreeMap::clone(&self.praos.counters),
            anchors: anchors
                .map(|Anchor { header, context }| {
                    (header.hash(), context.snapshot_index, context.nonce)
                })
                .collect(),
            snapshots: sets
                .map(|(index, set)| {
                    (
                        index,
                        set.stake.snapshot().digest(),
                        Parameters::clone(&set.parameters),
                    )
                })
                .collect(),
            execution: self.get_execution_summary(),
            applied_commit_count: self.get_outcome().applied_commit_count,
            proof_fields: self.block_tree.clone().zip(self.hash_next_committee()),
        }
    }

    /// Returns [`Committee::hash`](crate::Committee::hash) of the next epoch, which every applied block knows.
    pub fn hash_next_committee(&self) -> Option<Hash32> {
        Some(self.praos.next_validators.as_ref()?.committee.hash())
    }

    fn collect_validator_sets(&self) -> BTreeMap<u64, ValidatorSet> {
        let contexts = self.anchors.iter().map(|anchor| &anchor.context);
        contexts
            .map(|context| (context.snapshot_index, context.get_validators()))
            .chain(self.praos.iter_validators())
            .collect()
    }
}
