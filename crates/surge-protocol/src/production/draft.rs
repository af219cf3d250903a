//! Selects the content of a block or follow-up. Runs as a job, on snapshots.

use std::{sync::Arc, time::Duration};

use surge_consensus::{
    Anchor, Announcement, AnnouncementId, AppliedBlock, BlockBody, Bundle, ChainConfig, ChainRule,
    EbData, EbProposal, EpochContext, HeaderDraft, LeaderProof, budget,
};
use surge_core::BranchView;
use surge_ledger::{Lane, LedgerState, Slot, Work};
use surge_mempool::MempoolSnapshot;

use crate::endorsement::{AnnouncementPlan, BlockPlan, BodyPlan, collect_bundles};

/// An unsigned block or follow-up.
#[derive(Clone, Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "a job result boxes the whole draft"
)]
pub enum Draft {
    Block {
        header: HeaderDraft,
        body: BlockBody,
        /// The bundles from which the transactions of `body` were selected.
        body_bundles: Vec<Bundle>,
        leader_proof: LeaderProof,
        data: Option<Arc<EbData>>,
    },
    FollowUp {
        announcement: Announcement,
        anchor: Anchor,
        data: Arc<EbData>,
    },
}

/// The inputs that blocks and follow-ups share.
#[derive(Clone)]
pub(super) struct Drafter {
    pub config: Arc<ChainConfig>,
    pub context: Arc<EpochContext>,
    pub tip: Arc<AppliedBlock>,
    pub slot: Slot,
    pub mempool: MempoolSnapshot,
    /// The work after which the selection of an EB ends.
    pub max_selection_cost: Duration,
    /// A body carries no more, even if `max_body_bytes` permits it.
    pub max_transaction_bytes: u64,
}

impl Drafter {
    /// Drafts a block that has only the planned commits, which takes no selection.
    pub fn draft_commits(&self, plan: &BlockPlan, leader_proof: LeaderProof) -> Draft {
        self.assemble_block(
            plan.eb_tip,
            plan.create_body(),
            Vec::new(),
            None,
            leader_proof,
        )
    }

    pub fn draft_block(
        &self,
        plan: BlockPlan,
        leader_proof: LeaderProof,
        may_announce: bool,
    ) -> Draft {
        let parent_ledger = self.tip.get_ledger_at(&self.config, self.slot);
        let ledger = plan.commits.iter().fold(parent_ledger, |ledger, (_, eb)| {
            ledger.assume_diff(&eb.diff)
        });
        let (mut body, mut body_bundles) = (plan.create_body(), Vec::new());
        let announced = plan.body.and_then(|body_plan| {
            let ledger = self.fill_body(&mut body, &mut body_bundles, ledger, body_plan)?;
            self.propose_endorser_block(&ledger, plan.announcement.filter(|_| may_announce)?)
        });
        self.assemble_block(plan.eb_tip, body, body_bundles, announced, leader_proof)
    }

    fn assemble_block(
        &self,
        eb_tip: Option<AnnouncementId>,
        body: BlockBody,
        body_bundles: Vec<Bundle>,
        announced: Option<(EbProposal, Arc<EbData>)>,
        leader_proof: LeaderProof,
    ) -> Draft {
        let (proposal, data) = announced.unzip();
        let header = HeaderDraft {
            slot: self.slot,
            height: self.tip.height + 1,
            parent_hash: self.tip.hash,
            parent_state_hash: self.tip.get_header_state_hash(&self.config, self.slot),
            next_validators_hash: self
                .tip
                .praos
                .get_header_validators_hash(&self.config, self.slot),
            eb_tip,
            proposal,
        };
        Draft::Block {
            header,
            body,
            body_bundles,
            leader_proof,
            data,
        }
    }

    /// Drafts follow-up `index` of `anchor`. `ledger` is the state on which the EBs of `plan` apply.
    pub fn draft_follow_up(
        &self,
        anchor: Anchor,
        ledger: &LedgerState,
        plan: AnnouncementPlan,
        index: u16,
    ) -> Option<Draft> {
        let parent = plan.parent;
        let (proposal, data) = self.propose_endorser_block(ledger, plan)?;
        let announcement = Announcement {
            anchor: anchor.header.hash(),
            index,
            parent,
            proposal,
        };
        Some(Draft::FollowUp {
            announcement,
            anchor,
            data,
        })
    }

    /// Adds transactions to `body` and their bundles to `bundles`, and returns `ledger` after them.
    /// Returns `None` if they conflict with a pending EB, which no announcement may then extend.
    fn fill_body(
        &self,
        body: &mut BlockBody,
        bundles: &mut Vec<Bundle>,
        ledger: LedgerState,
        plan: BodyPlan,
    ) -> Option<LedgerState> {
        let Self {
            config,
            context,
            slot,
            ..
        } = self;
        if config.chain_rule == ChainRule::Cip164 && !body.commits().is_empty() {
            return Some(ledger);
        }
        let max_bytes = BlockBody::compute_transaction_capacity(
            body.commits(),
            context.parameters.max_body_bytes,
        )
        .min(self.max_transaction_bytes);
        let pending = BranchView::new(&ledger, plan.pending);
        // Those EBs are like one whose manifest is missing.
        let mut awaited = plan.awaited;
        awaited.extend(
            (plan.expects_more && self.mempool.can_avoid_future_ebs(config, *slot, &pending))
                .then_some(None),
        );
        let mut transactions = (self
            .mempool
            .await_endorser_blocks(config, context, *slot, &pending, &awaited))
        .select_body(config, context, *slot, &ledger, &pending, max_bytes);
        let begin_batch = || {
            let batch_context = config.create_batch_context(
                &context.parameters,
                *slot,
                context.epoch,
                Lane::Ranking,
            );
            let mut batch = ledger.begin_batch(&context.parameters.ledger, batch_context);
            batch.set_work_limit(context.parameters.get_work_limits().max_body_ns);
            batch.assume_scripts_checked();
            batch
        };
        let sources = self.mempool.find_sources(&transactions);
        let (sorted, mut batch) = (sources.sort_by_age(&transactions), begin_batch());
        if sorted
            .iter()
            .all(|transaction| batch.apply(transaction).is_ok())
        {
            transactions = sorted;
        } else {
            batch = begin_batch();
            transactions.retain(|transaction| batch.apply(transaction).is_ok());
        }
        *bundles = sources.bundles;
        let encodings = transactions
            .iter()
            .map(|transaction| transaction.bytes().clone())
            .collect();
        *body = BlockBody::new(body.commits().to_vec(), encodings);
        let (ledger, diff) = batch.finish();
        let mut pending_ebs = pending.endorser_blocks.iter();
        (!pending_ebs.any(|(_, eb)| eb.diff.is_invalidated_by(&diff))).then_some(ledger)
    }

    fn propose_endorser_block(
        &self,
        ledger: &LedgerState,
        plan: AnnouncementPlan,
    ) -> Option<(EbProposal, Arc<EbData>)> {
        let Self {
            config,
            context,
            slot,
            mempool,
            ..
        } = self;
        let pending = BranchView::new(ledger, plan.pending);
        if !context.parameters.rules().has_second_lane
            || !mempool.should_announce(config, context, *slot, &pending)
        {
            return None;
        }
        let mempool = mempool.reserve_for_bodies(config, context, *slot, &pending);
        let paid = collect_bundles(&plan.paid_manifests);
        let (data, work) = mempool.select_endorser_block(
            config,
            context,
            *slot,
            &pending,
            (plan.available_bytes, plan.work_level.unwrap_or(Work::MAX)),
            &paid,
            self.max_selection_cost.as_nanos() as Work,
        )?;
        let charge =
            budget::compute_charge(&context.parameters, &data, |hash| paid.contains(hash)).ok()?;
        let budget_level = plan.budget_level.checked_sub(charge)?;
        Some((
            EbProposal {
                eb: data.get_reference(),
                budget_level,
                replaces: plan.replaces,
                valid_until: data.compute_valid_until(&context.parameters),
                work_level: plan.work_level.map(|level| level - work),
            },
            Arc::new(data),
        ))
    }
}
