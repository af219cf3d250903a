//! Applies a ranking block: header, epoch transition, endorser blocks, then its own transactions.

use std::sync::Arc;

use surge_ledger::{BatchContext, Lane, LedgerDiff, LedgerState, Slot, verify_transactions};

use crate::endorser_block::apply_endorser_block;
use crate::parameter_update::enact_proposal;
use crate::stake::ValidatorSet;
use crate::{
    Anchor, Announcement, AppliedBlock, AppliedEb, BlockBody, BlockError, ChainConfig, ChainRule,
    CommitError, CommittedEb, EbData, EbWriteSet, EpochContext, Header, ValidatedEb,
    VerifiedCommit, verify_commits,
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
    let mut praos = parent.praos.apply_header(config, header)?;
    let (actual, expected) = (header.parent_state_hash, parent.state_hash);
    ensure!(
        actual == expected,
        BlockError::ParentStateHash { actual, expected }
    );
    ensure!(body.matches(header), BlockError::BodyMismatch);
    let (actual, expected) = (inputs.len(), body.commits().len());
    ensure!(
        actual == expected,
        BlockError::InputCount { actual, expected }
    );

    let verified_commits = verify_commits(config, parent, header.slot, body.commits())?;
    let commits = body
        .commits()
        .iter()
        .map(|commit| &commit.announcement)
        .zip(&verified_commits);
    let newest_commit = commits
        .clone()
        .next_back()
        .map(|(announcement, verified)| CommittedEb {
            id: verified.id,
            slot: verified.slot,
            budget_level: announcement.proposal.budget_level,
        });
    let last_committed_eb = newest_commit.or(parent.last_committed_eb);
    check_lane_fields(config, header, body, last_committed_eb)?;

    let mut ledger = parent
        .get_ledger_at(config, header.slot)
        .record_block(&header.issuer());
    // The snapshot precedes the block's transactions, so all first blocks of an epoch on one
    // parent agree on it.
    if praos.next_validators.is_none() {
        let context = praos.context();
        // A pool that has just retired still has stake in this epoch, so its endorsement counts.
        let changed = enact_proposal(&parent.ledger, context, parent.praos.context().epoch);
        let parameters = changed.map_or_else(|| context.parameters.clone(), Arc::new);
        praos.next_validators = Some(ValidatorSet::new(
            config,
            ledger.get_pool_stakes(),
            parameters,
        ));
    }
    let mut endorser_blocks = Vec::with_capacity(inputs.len());
    for (index, ((announcement, verified), input)) in commits.zip(inputs).enumerate() {
        let applied = apply_commit(config, &mut ledger, announcement, verified, input)
            .map_err(|error| BlockError::Commit { index, error })?;
        endorser_blocks.push(applied);
    }
    let (ledger, body_diff) = apply_transactions(&ledger, praos.context(), header.slot, body)?;

    let anchor = Anchor {
        header: header.clone(),
        context: praos.context().clone(),
    };
    let anchors = extend_anchors(config, parent.anchors(), anchor);
    Ok(Arc::new(AppliedBlock {
        body: body.clone(),
        endorser_blocks,
        body_diff,
        ..AppliedBlock::from_state(ledger, praos, last_committed_eb, anchors)
    }))
}

fn check_lane_fields(
    config: &ChainConfig,
    header: &Header,
    body: &BlockBody,
    last_committed_eb: Option<CommittedEb>,
) -> Result<(), BlockError> {
    let (actual, committed) = (header.eb_tip, last_committed_eb.map(|eb| eb.id));
    let is_pipelined = config.chain_rule == ChainRule::Pipelined;
    // A pending `eb_tip` is not checked, so that a block's validity never waits for the lane.
    ensure!(
        actual == committed || (is_pipelined && actual.is_some()),
        BlockError::EbTip { actual, committed }
    );
    ensure!(
        is_pipelined || body.commits().is_empty() || body.transactions().is_empty(),
        BlockError::TransactionsWithCertificate
    );
    Ok(())
}

fn apply_commit(
    config: &ChainConfig,
    ledger: &mut LedgerState,
    announcement: &Announcement,
    verified: &VerifiedCommit,
    input: &EbInput,
) -> Result<AppliedEb, CommitError> {
    let VerifiedCommit {
        id,
        slot,
        ref context,
        signer_stake,
    } = *verified;
    let reference = announcement.proposal.eb;
    let scope = (reference, slot, context.epoch);
    let report_conflict = |error| CommitError::Conflict(Box::new(error));
    let (next_ledger, eb) = match input {
        EbInput::Validated(eb) => {
            ensure!(eb.scope == scope, CommitError::InputMismatch);
            (
                ledger.apply_diff(&eb.diff).map_err(report_conflict)?,
                eb.clone(),
            )
        }
        EbInput::WriteSet(write_set) => {
            ensure!(
                write_set.manifest.hash() == reference.hash,
                CommitError::InputMismatch
            );
            write_set.apply_to(ledger, scope)?
        }
        EbInput::Data(data) => {
            let expected_hashes = data.manifest.entries().iter().map(|entry| entry.bundle);
            let actual_hashes = data.bundles.iter().map(|verified| verified.bundle.hash());
            ensure!(
                data.manifest.hash() == reference.hash && actual_hashes.eq(expected_hashes),
                CommitError::InputMismatch
            );
            apply_endorser_block(config, context, ledger, slot, &reference, data)?
        }
    };
    *ledger = next_ledger;
    Ok(AppliedEb {
        id,
        announcement: announcement.clone(),
        slot,
        snapshot_index: context.snapshot_index,
        eb,
        signer_stake,
        total_stake: context.committee.total_stake(),
        committee: context.committee.clone(),
    })
}

fn apply_transactions(
    ledger: &LedgerState,
    context: &EpochContext,
    slot: Slot,
    body: &BlockBody,
) -> Result<(LedgerState, Arc<LedgerDiff>), BlockError> {
    let batch_context = BatchContext {
        protocol_version: context.parameters.protocol_version,
        slot,
        epoch: context.epoch,
        lane: Lane::Ranking,
    };
    let mut batch = ledger.begin_batch(&context.parameters.ledger, batch_context);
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

/// Appends `newest` and drops each anchor whose successor is older than the commit window.
pub(super) fn extend_anchors(
    config: &ChainConfig,
    anchors: &[Anchor],
    newest: Anchor,
) -> Vec<Anchor> {
    let max_age_slots = config.count_slots(config.lane.max_commit_age_ms);
    let window_start = newest.header.slot.saturating_sub(max_age_slots);
    let old_count = anchors.partition_point(|anchor| anchor.header.slot < window_start);
    anchors
        .iter()
        .skip(old_count.saturating_sub(1))
        .cloned()
        .chain([newest])
        .collect()
}
