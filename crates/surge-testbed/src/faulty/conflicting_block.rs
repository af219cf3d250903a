//! Forges valid ranking blocks that make every pending endorser block uncommittable.
//!
//! The block's only transaction is one from the oldest pending EB, so the attack needs no funds.

use bytes::Bytes;
use indexmap::IndexMap;
use surge_consensus::{BlockBody, BundleHash, EbCommit};
use surge_core::{Object, Record};
use surge_ledger::{BatchContext, Lane, Slot, verify_transactions};
use surge_protocol::{Event, JobResult, Output, production::Draft};

use super::{Behavior, Context};

/// Upper bound on the remembered bundles. Half of it covers over a minute at full load.
const MAX_BUNDLE_COUNT: usize = 40_000;

#[derive(Default)]
pub struct ConflictingBlocks {
    /// The first transaction of each recent bundle, oldest first.
    first_transactions: IndexMap<BundleHash, Bytes>,
}

impl Behavior for ConflictingBlocks {
    fn filter_event(&mut self, context: &mut Context, mut event: Event) -> Option<Event> {
        if let Event::JobFinished(JobResult::Production(result)) = &mut event
            && let Some(Draft::Block {
                header, body, data, ..
            }) = result.draft.as_deref_mut()
            && let Some(tip) = context
                .view
                .as_ref()
                .map(|view| view.tip())
                .filter(|tip| tip.hash == header.parent_hash)
            // The newest certified EB stays pending, so that the block conflicts with it.
            && let commits = &body.commits()[..body.commits().len().saturating_sub(1)]
            && let Some(transaction) = self.find_conflict(context, header.slot, commits)
        {
            let last_commit = commits.last().map(|commit| commit.announcement.id());
            header.eb_tip = last_commit.or(tip.last_committed_eb.map(|eb| eb.id));
            (header.proposal, *data) = (None, None);
            *body = BlockBody::new(commits.to_vec(), vec![transaction]);
            context.count_action("conflicting_block");
        }
        Some(event)
    }

    fn observe_output(&mut self, _context: &Context, output: &Output) {
        let Output::Write { records, .. } = output else {
            return;
        };
        for record in records {
            if let Record::Object {
                object: Object::Bundle(bundle),
                ..
            } = record
            {
                let copy = bundle
                    .transactions()
                    .first()
                    .map(|bytes| (bundle.hash(), Bytes::copy_from_slice(bytes)));
                self.first_transactions.extend(copy);
            }
        }
        if self.first_transactions.len() > MAX_BUNDLE_COUNT {
            self.first_transactions.drain(..MAX_BUNDLE_COUNT / 2);
        }
    }
}

impl ConflictingBlocks {
    /// Returns a transaction of an EB that stays pending after `commits`, and that is valid at `slot`.
    fn find_conflict(&self, context: &Context, slot: Slot, commits: &[EbCommit]) -> Option<Bytes> {
        let (config, tip) = (&context.config, context.view.as_ref()?.tip());
        let (committed, pending) = context
            .branch
            .as_ref()?
            .endorser_blocks
            .split_at_checked(commits.len())?;
        let ledger = committed
            .iter()
            .fold(tip.get_ledger_at(config, slot), |ledger, (_, eb)| {
                ledger.assume_diff(&eb.diff)
            });
        let epoch = config.get_epoch(slot);
        let parameters = tip.praos.get_parameters(config, slot);
        let mut batch = ledger.begin_batch(
            &parameters.ledger,
            BatchContext {
                slot,
                epoch,
                lane: Lane::Ranking,
                slot_schedule: config.get_slot_schedule(),
                protocol_version: parameters.protocol_version,
            },
        );
        let entries = pending
            .iter()
            .flat_map(|(_, eb)| eb.manifest.entries())
            .filter(|entry| entry.selection.contains(0));
        let candidates = entries.filter_map(|entry| self.first_transactions.get(&entry.bundle));
        let mut transactions = candidates
            .flat_map(|bytes| verify_transactions(std::slice::from_ref(bytes)))
            .flatten();
        transactions
            .find(|transaction| batch.apply(transaction).is_ok())
            .map(|transaction| transaction.bytes().clone())
    }
}
