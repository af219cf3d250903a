//! The selected chain and the live branch as one sequence of ledger diffs, and the change between
//! two such sequences.

use std::sync::Arc;

use foldhash::HashSet;
use surge_consensus::{
    AnnouncementId, AppliedBlock, BlockHash, EpochContext, Manifest, ValidatedEb,
};
use surge_core::{BranchView, ChainView};
use surge_crypto::ed25519;
use surge_ledger::{LedgerDiff, OutputReference, PoolStake, TransactionId, VerifiedTransaction};

/// Identifies an [`AppliedBatch`]. An EB keeps its id when it is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum BatchId {
    EndorserBlock(AnnouncementId),
    Body(BlockHash),
}

/// The transactions of one EB or of one ranking block's body.
#[derive(Clone, Copy, Debug)]
pub(super) struct AppliedBatch<'a> {
    pub id: BatchId,
    pub diff: &'a LedgerDiff,
    /// `None` for a body.
    pub manifest: Option<&'a Manifest>,
    /// Size of an EB's bundles, but at most that of its transactions. 0 for a body.
    pub bundle_bytes: u64,
}

impl<'a> AppliedBatch<'a> {
    fn from_body(block: &'a AppliedBlock) -> Self {
        Self {
            id: BatchId::Body(block.hash),
            diff: &block.body_diff,
            manifest: None,
            bundle_bytes: 0,
        }
    }

    pub fn from_endorser_block(id: AnnouncementId, eb: &'a ValidatedEb) -> Self {
        Self {
            id: BatchId::EndorserBlock(id),
            diff: &eb.diff,
            manifest: Some(&eb.manifest),
            bundle_bytes: eb
                .scope
                .0
                .bundle_bytes
                .min(eb.scope.0.transaction_bytes)
                .into(),
        }
    }

    pub fn contains(&self, id: &TransactionId) -> bool {
        self.diff.transaction_ids().contains(id)
    }

    /// Returns an input of `transaction` that the batch spends, with its spender, which may be
    /// `transaction` itself.
    pub fn find_spent_input(
        &self,
        transaction: &VerifiedTransaction,
    ) -> Option<(OutputReference, TransactionId)> {
        transaction
            .iter_dependencies()
            .find_map(|input| Some((*input, self.diff.get_spender(input)?)))
    }

    /// Returns why the batch invalidates `transaction`, which it does not contain, if it does.
    pub fn describe_conflict(&self, transaction: &VerifiedTransaction) -> Option<String> {
        let (input, spender) = self.find_spent_input(transaction)?;
        Some(format!("input {input} was spent by transaction {spender}"))
    }

    /// Returns whether the batch creates or spends an input of `transaction`.
    pub fn affects(&self, transaction: &VerifiedTransaction) -> bool {
        transaction.iter_dependencies().any(|input| {
            self.diff.get_spender(input).is_some() || self.contains(&input.transaction_id)
        })
    }
}

/// Iterates over the non-empty batches of `blocks` in ledger order.
pub(super) fn iter_block_batches(
    blocks: &[Arc<AppliedBlock>],
) -> impl DoubleEndedIterator<Item = AppliedBatch<'_>> {
    let batches = blocks.iter().flat_map(|block| {
        let body = AppliedBatch::from_body(block);
        let committed = block.endorser_blocks.iter();
        committed
            .map(|applied| AppliedBatch::from_endorser_block(applied.id, &applied.eb))
            .chain([body])
    });
    batches.filter(|batch| !batch.diff.transaction_ids().is_empty())
}

/// Iterates over the batches of `blocks`, then over those of `branch`.
fn iter_batches<'a>(
    blocks: &'a [Arc<AppliedBlock>],
    branch: &'a BranchView,
) -> impl DoubleEndedIterator<Item = AppliedBatch<'a>> {
    let pending = branch
        .endorser_blocks
        .iter()
        .map(|(id, eb)| AppliedBatch::from_endorser_block(*id, eb));
    iter_block_batches(blocks).chain(pending)
}

#[derive(Clone, Debug)]
pub(super) struct Views {
    pub chain: Arc<ChainView>,
    pub branch: Arc<BranchView>,
}

impl Views {
    pub fn get_context(&self) -> &EpochContext {
        self.chain.tip().praos.context()
    }

    /// Returns the pool with active stake that runs the node `identity`.
    pub fn find_pool(&self, identity: &ed25519::PublicKey) -> Option<&PoolStake> {
        self.get_context()
            .stake
            .find_by_node_key(identity)
            .filter(|pool| pool.stake > 0)
    }

    /// Iterates over all unconfirmed batches in ledger order.
    pub fn iter_unconfirmed(&self) -> impl DoubleEndedIterator<Item = AppliedBatch<'_>> {
        iter_batches(&self.chain.unconfirmed, &self.branch)
    }

    /// Returns the unconfirmed batch that contains transaction `id`.
    pub fn find_batch(&self, id: &TransactionId) -> Option<BatchId> {
        Some(self.find_applied_batch(id)?.id)
    }

    pub fn find_applied_batch(&self, id: &TransactionId) -> Option<AppliedBatch<'_>> {
        self.iter_unconfirmed().rfind(|batch| batch.contains(id))
    }

    /// Does what [`Self::find_applied_batch`] does, but skips the committed EBs, which are many.
    pub fn find_uncommitted_or_body(&self, id: &TransactionId) -> Option<AppliedBatch<'_>> {
        let bodies =
            (self.chain.unconfirmed.iter().rev()).map(|block| AppliedBatch::from_body(block));
        (self.iter_uncommitted().chain(bodies)).find(|batch| batch.contains(id))
    }

    /// Returns whether an unconfirmed batch or a confirmed output shows that `transaction` has landed.
    pub fn has_applied(&self, transaction: &VerifiedTransaction) -> bool {
        let get_output = self.chain.confirmed.ledger.create_output_lookup();
        (transaction.iter_outputs()).any(|(reference, _)| get_output(&reference).is_some())
            || self.find_batch(&transaction.id()).is_some()
    }

    /// Iterates over the batches of the newest `block_count` blocks and of the live branch.
    pub fn iter_recent(
        &self,
        block_count: usize,
    ) -> impl DoubleEndedIterator<Item = AppliedBatch<'_>> {
        let blocks = &self.chain.unconfirmed;
        iter_batches(
            &blocks[blocks.len().saturating_sub(block_count)..],
            &self.branch,
        )
    }

    /// Iterates over the EBs of the live branch.
    pub fn iter_uncommitted(&self) -> impl Iterator<Item = AppliedBatch<'_>> {
        self.iter_recent(0)
    }

    pub fn compute_change(&self, previous: &Self) -> Change {
        let (old, new) = (&previous.chain, &self.chain);
        // Every block is in `unconfirmed` of some view before it is confirmed.
        let confirmed_count = old
            .unconfirmed
            .partition_point(|block| block.height <= new.confirmed.height);
        let (confirmed, unconfirmed) = old.unconfirmed.split_at(confirmed_count);
        let common_count = unconfirmed.partition_point(|block| new.contains_block(block));
        Change {
            confirmed: confirmed.to_vec(),
            old: Suffix {
                blocks: unconfirmed[common_count..].to_vec(),
                branch: previous.branch.clone(),
            },
            new: Suffix {
                blocks: new.unconfirmed[common_count..].to_vec(),
                branch: self.branch.clone(),
            },
        }
    }
}

/// The blocks and the live branch after the common ancestor of two views.
pub(super) struct Suffix {
    pub blocks: Vec<Arc<AppliedBlock>>,
    pub branch: Arc<BranchView>,
}

impl Suffix {
    fn iter_difference<'a>(
        &'a self,
        other: &Self,
    ) -> impl Iterator<Item = AppliedBatch<'a>> + use<'a> {
        let other_ids: HashSet<_> = iter_batches(&other.blocks, &other.branch)
            .map(|batch| batch.id)
            .collect();
        iter_batches(&self.blocks, &self.branch).filter(move |batch| !other_ids.contains(&batch.id))
    }
}

/// What differs between two consecutive views.
pub(super) struct Change {
    /// The newly confirmed blocks.
    pub confirmed: Vec<Arc<AppliedBlock>>,
    pub old: Suffix,
    pub new: Suffix,
}

impl Change {
    /// Iterates over the batches that a rollback or a cut removed.
    pub fn iter_removed(&self) -> impl Iterator<Item = AppliedBatch<'_>> {
        self.old.iter_difference(&self.new)
    }

    pub fn iter_added(&self) -> impl Iterator<Item = AppliedBatch<'_>> {
        self.new.iter_difference(&self.old)
    }
}
