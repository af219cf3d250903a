//! Executes a ranking block: header, epoch transition, endorser blocks, then its own transactions.

use std::sync::Arc;

use surge_ledger::{Epoch, Lane, LedgerDiff, LedgerState, Slot, verify_transactions};

use crate::endorser_block::apply_endorser_block;
use crate::parameter_update::enact_proposal;
use crate::stake::ValidatorSet;
use crate::{
    AdoptedBlock, Anchor, AppliedBlock, AppliedEb, BlockBody, BlockError, ChainConfig, ChainRule,
    CommitError, CommittedEb, EbCommit, EbData, EbReference, EbWriteSet, EpochContext, Header,
    Manifest, PraosState, TransactionTree, ValidatedEb, VerifiedCommit, VoidBody, adopt_block,
    hash_block_leaf,
};

/// The content of an endorser block that a ranking block commits.
#[derive(Clone, Debug)]
pub enum EbInput {
    /// The result of validating this announcement earlier. Only its inputs are checked again.
    Validated(Arc<ValidatedEb>),
    /// The complete data, which is validated in full.
    Data(Arc<EbData>),
    /// The write set, whose validity the certificate attests. Only its inputs are checked.
    WriteSet(Arc<EbWriteSet>),
}

impl EbInput {
    fn manifest(&self) -> &Manifest {
        match self {
            Self::Validated(eb) => &eb.manifest,
            Self::Data(data) => &data.manifest,
            Self::WriteSet(write_set) => &write_set.manifest,
        }
    }

    /// Returns whether this is the content of the announcement that has `scope`.
    fn matches_scope(&self, scope: Scope) -> bool {
        self.manifest().hash() == scope.0.hash
            && match self {
                Self::Validated(eb) => eb.scope == scope,
                Self::Data(data) => {
                    let hashes = data.bundles.iter().map(|verified| verified.bundle.hash());
                    hashes.eq(data.manifest.entries().iter().map(|entry| entry.bundle))
                }
                Self::WriteSet(_) => true,
            }
    }
}

type Scope = (EbReference, Slot, Epoch);

fn get_scope(commit: &EbCommit, verified: &VerifiedCommit) -> Scope {
    (
        commit.announcement.proposal.eb,
        verified.slot,
        verified.context.epoch,
    )
}

/// Validates a child of `parent` and returns the state after it.
///
/// `inputs` has one element per commit of `body`.
pub fn apply_block(
    config: &ChainConfig,
    parent: &AppliedBlock,
    header: &Header,
    body: &BlockBody,
    inputs: &[EbInput],
) -> Result<Arc<AppliedBlock>, BlockError> {
    let anchor = Anchor {
        header: header.clone(),
        context: parent.praos.apply_header(config, header)?.context,
    };
    let block = adopt_block(config, parent.anchors(), anchor, body.clone(), &[])?;
    execute_block(config, parent, &block, inputs)
}

/// Returns the state after `block`, given one of `inputs` per commit. They are ignored if
/// [`AdoptedBlock::check_commit_order`] fails.
///
/// If execution is deferred, an error only ever blames `parent` or `inputs`: a body that breaks a
/// rule is void, and the rest of the block takes effect. From protocol version 4, that includes the
/// commits that precede the failure.
pub fn execute_block(
    config: &ChainConfig,
    parent: &AppliedBlock,
    block: &AdoptedBlock,
    inputs: &[EbInput],
) -> Result<Arc<AppliedBlock>, BlockError> {
    let (praos, ledger) = execute_header(config, parent, &block.header)?;
    let order_result = block.check_commit_order(parent.last_committed_eb);
    let inputs = match order_result {
        Ok(()) => check_inputs(block, inputs).map(|()| inputs)?,
        Err(_) => &[],
    };
    let is_deferred = config.is_execution_deferred(&block.context.parameters);
    let empty = BodyEffects {
        ledger,
        last_committed_eb: parent.last_committed_eb,
        endorser_blocks: Vec::new(),
        body_diff: Arc::default(),
    };
    let body = block.body.clone();
    let mut effects = empty.clone();
    let result = order_result.and_then(|()| effects.execute_body(config, block, inputs));
    let (body, void_body) = match result {
        Ok(()) => (body, None),
        Err(error) if is_deferred && error.get_mismatched_segment().is_none() => {
            if !block.context.parameters.rules().has_void_body_commits {
                effects = empty;
            }
            let applied_commit_count = effects.endorser_blocks.len();
            let remaining_inputs = inputs.iter().skip(applied_commit_count);
            let void_body = VoidBody {
                body,
                applied_commit_count,
                manifests: remaining_inputs.map(EbInput::manifest).cloned().collect(),
                reason: error.to_string(),
            };
            (BlockBody::default(), Some(void_body))
        }
        Err(error) => return Err(error),
    };
    let rules = block.context.parameters.rules();
    let eb_diffs = (effects.endorser_blocks.iter()).map(|applied| &applied.eb.diff);
    let diffs = eb_diffs.chain([&effects.body_diff]);
    if rules.has_hashed_positions {
        (effects.ledger).hash_positions(&parent.ledger, diffs.clone());
    }
    let block_tree = rules.has_proof_commitments.then(|| {
        let transactions = TransactionTree::from_diffs(diffs).compute_range();
        let mut tree = parent.block_tree.clone().unwrap_or_default();
        tree.push_leaf(hash_block_leaf(praos.height, praos.hash, &transactions));
        tree
    });
    let history_hash =
        is_deferred.then(|| parent.get_outcome().extend_history(parent.history_hash));
    Ok(Arc::new(AppliedBlock {
        body,
        endorser_blocks: effects.endorser_blocks,
        body_diff: effects.body_diff,
        ..AppliedBlock::from_state(
            effects.ledger,
            praos,
            effects.last_committed_eb,
            block.anchors.clone(),
            history_hash,
            void_body,
            block_tree,
        )
    }))
}

fn check_inputs(block: &AdoptedBlock, inputs: &[EbInput]) -> Result<(), BlockError> {
    let (actual, expected) = (inputs.len(), block.commits.len());
    ensure!(
        actual == expected,
        BlockError::InputCount { actual, expected }
    );
    let commits = block.body.commits().iter().zip(&*block.commits);
    for (index, ((commit, verified), input)) in commits.zip(inputs).enumerate() {
        let error = CommitError::InputMismatch;
        ensure!(
            input.matches_scope(get_scope(commit, verified)),
            BlockError::Commit { index, error }
        );
    }
    Ok(())
}

/// Returns the states after the verified `header` and its epoch transition.
fn execute_header(
    config: &ChainConfig,
    parent: &AppliedBlock,
    header: &Header,
) -> Result<(PraosState, LedgerState), BlockError> {
    let mut praos = parent.praos.apply_verified_header(config, header)?;
    let expected = parent.state_hash;
    let actual = header.parent_state_hash.unwrap_or(expected);
    ensure!(
        actual == expected,
        BlockError::ParentStateHash { actual, expected }
    );
    let ledger = parent
        .get_ledger_at(config, header.slot)
        .record_block(&header.issuer())
        .begin_block(header.height);
    // The snapshot precedes the block's transactions, so all first blocks of an epoch on one
    // parent agree on it.
    if praos.next_validators.is_none() {
        let context = praos.context();
        // A pool that has just retired still has stake in this epoch, so its endorsement counts.
        let changed = enact_proposal(
            config,
            &parent.ledger,
            context,
            parent.praos.context().epoch,
        );
        let parameters = changed.map_or_else(|| context.parameters.clone(), Arc::new);
        let mut pools = ledger.get_pool_stakes();
        // Only a block shifts the snapshots, so one that elects no leader would end the chain.
        if context.parameters.rules().retains_last_pools && pools.iter().all(|pool| pool.stake == 0)
        {
            pools = context.stake.pools().to_vec();
        }
        praos.next_validators = Some(ValidatorSet::new(config, pools, parameters));
    }
    Ok((praos, ledger))
}

/// The state after a body, and the changes that led to it.
#[derive(Clone)]
struct BodyEffects {
    ledger: LedgerState,
    last_committed_eb: Option<CommittedEb>,
    endorser_blocks: Vec<AppliedEb>,
    body_diff: Arc<LedgerDiff>,
}

impl BodyEffects {
    /// After an error, `self` has the effects of exactly the commits that precede the failure.
    fn execute_body(
        &mut self,
        config: &ChainConfig,
        block: &AdoptedBlock,
        inputs: &[EbInput],
    ) -> Result<(), BlockError> {
        let commits = block.body.commits().iter().zip(&*block.commits);
        for (index, ((commit, verified), input)) in commits.zip(inputs).enumerate() {
            self.execute_commit(config, commit, verified, input)
                .map_err(|error| BlockError::Commit { index, error })?;
        }
        check_lane_fields(config, block, self.last_committed_eb)?;
        (self.ledger, self.body_diff) = apply_transactions(
            config,
            &self.ledger,
            &block.context,
            block.header.slot,
            &block.body,
        )?;
        Ok(())
    }

    fn execute_commit(
        &mut self,
        config: &ChainConfig,
        commit: &EbCommit,
        verified: &VerifiedCommit,
        input: &EbInput,
    ) -> Result<(), CommitError> {
        let (announcement, context, slot) =
            (&commit.announcement, &verified.context, verified.slot);
        let (ledger, eb) = match input {
            EbInput::Validated(eb) => {
                let result = self.ledger.apply_diff(&eb.diff);
                (
                    result.map_err(|error| CommitError::Conflict(Box::new(error)))?,
                    eb.clone(),
                )
            }
            EbInput::WriteSet(write_set) => {
                write_set.apply_to(&self.ledger, get_scope(commit, verified))?
            }
            EbInput::Data(data) => {
                let proposal = &announcement.proposal;
                proposal.check_valid_until(&context.parameters, data)?;
                apply_endorser_block(config, context, &self.ledger, slot, &proposal.eb, data)?
            }
        };
        self.ledger = ledger;
        self.last_committed_eb = Some(verified.committed);
        self.endorser_blocks.push(AppliedEb {
            id: verified.id,
            announcement: announcement.clone(),
            slot,
            snapshot_index: context.snapshot_index,
            eb,
            signer_stake: verified.signer_stake,
            total_stake: context.committee.total_stake(),
            committee: context.committee.clone(),
        });
        Ok(())
    }
}

fn check_lane_fields(
    config: &ChainConfig,
    AdoptedBlock {
        header,
        context,
        body,
        ..
    }: &AdoptedBlock,
    last_committed_eb: Option<CommittedEb>,
) -> Result<(), BlockError> {
    let (actual, committed) = (header.eb_tip, last_committed_eb.map(|eb| eb.id));
    let is_pipelined = config.chain_rule == ChainRule::Pipelined;
    // A pending `eb_tip` is not checked, so that a block's validity never waits for the lane. A
    // producer that has not executed its parent does not even know whether anything is committed.
    ensure!(
        actual == committed
            || (is_pipelined && actual.is_some())
            || config.is_execution_deferred(&context.parameters),
        BlockError::EbTip { actual, committed }
    );
    ensure!(
        is_pipelined || body.commits().is_empty() || body.transactions().is_empty(),
        BlockError::TransactionsWithCertificate
    );
    Ok(())
}

fn apply_transactions(
    config: &ChainConfig,
    ledger: &LedgerState,
    context: &EpochContext,
    slot: Slot,
    body: &BlockBody,
) -> Result<(LedgerState, Arc<LedgerDiff>), BlockError> {
    let batch_context =
        config.create_batch_context(&context.parameters, slot, context.epoch, Lane::Ranking);
    let mut batch = ledger.begin_batch(&context.parameters.ledger, batch_context);
    batch.set_work_limit(context.parameters.get_work_limits().max_body_ns);
    for (index, result) in verify_transactions(body.transactions())
        .into_iter()
        .enumerate()
    {
        result
            .and_then(|transaction| batch.apply(&transaction))
            .map_err(|error| BlockError::Transaction {
                index,
                error: Box::new(error),
            })?;
    }
    Ok(batch.finish())
}
