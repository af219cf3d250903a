//! Makes the chain commit endorser blocks that many honest nodes lack.
//!
//! A producer adds up to as much unseen data to an EB as one link delivers by the vote deadline.
//! Every colluder derives that data at once and serves it, so mostly their neighbours get it in
//! time. EBs that miss the quorum still occupy the links of those who lack the certified ones.

use std::{ops::RangeInclusive, time::Duration};

use indexmap::IndexMap;
use rand::Rng;
use surge_consensus::{
    Bundle, BundleHash, EbHash, MAX_BUNDLE_BYTES, Manifest, NodeKeys, Timestamp,
};
use surge_core::{Object, Record};
use surge_ledger::{PoolId, Slot, Work};
use surge_protocol::{Event, Message, Notification, Output, diffusion::DiffusionMessage};

use super::{
    Behavior, Context, get_draft,
    unseen::{self, Content},
};
use crate::record::FaultRecord;

/// The unseen data of an EB, as a share of what the budget's rate carries until the vote deadline.
const DEADLINE_PERCENT_RANGE: RangeInclusive<u64> = 10..=80;
/// Covers the unseen data of several EBs.
const MAX_BUNDLE_COUNT: usize = 1_000;

pub struct LateData {
    colluders: IndexMap<PoolId, NodeKeys>,
    /// The newest unseen bundles of the colluders.
    bundles: IndexMap<BundleHash, Bundle>,
    /// Until then, the previous EB with unseen data occupies the links.
    next_attack_time: Timestamp,
    /// The issuer, slot and size of each EB of the colluders.
    announcements: IndexMap<EbHash, (PoolId, Slot, u64)>,
}

impl LateData {
    pub fn new(fault: &FaultRecord) -> Self {
        Self {
            colluders: super::derive_colluders(fault),
            bundles: IndexMap::new(),
            next_attack_time: Timestamp::default(),
            announcements: IndexMap::new(),
        }
    }

    /// Derives the unseen bundles of `manifest`, if it has any. Signing them for every announcement
    /// would exhaust a host that honest processes share.
    fn derive_bundles(&mut self, context: &Context, manifest: &Manifest) -> Option<()> {
        let (issuer, slot, referenced_bytes) = self.announcements.swap_remove(&manifest.hash())?;
        let build_bundles = |max_bytes| {
            let (key, limits) = (&self.colluders[&issuer].node_key, (max_bytes, Work::MAX));
            Some(unseen::build_bundles(context, &Content::Padding, key, slot, limits)?.0)
        };
        let first_hash = build_bundles(MAX_BUNDLE_BYTES as u64)?[0].bundle.hash();
        manifest
            .entries()
            .iter()
            .find(|entry| entry.bundle == first_hash)?;
        let bundles = build_bundles(referenced_bytes * 11 / 10)?;
        self.bundles.extend(
            bundles
                .iter()
                .map(|verified| (verified.bundle.hash(), verified.bundle.clone())),
        );
        self.bundles
            .drain(..self.bundles.len().saturating_sub(MAX_BUNDLE_COUNT));
        Some(())
    }
}

impl Behavior for LateData {
    fn filter_event(&mut self, context: &mut Context, mut event: Event) -> Option<Event> {
        let config = context.config.clone();
        let Some(draft) = get_draft(&mut event).filter(|_| context.now >= self.next_attack_time)
        else {
            return Some(event);
        };
        let deadline_bytes = config.initial_parameters.budget_rate_bytes_s
            * config.initial_timing.vote_deadline_ms
            / 1_000;
        let max_bytes = deadline_bytes * context.rng.random_range(DEADLINE_PERCENT_RANGE) / 100;
        let mut extended = draft.clone();
        // A colluder that lags plans no EB. Under a gap, it leads often enough to announce follow-ups.
        if !config.initial_timing.has_gap() {
            unseen::insert_empty_endorser_block(context, &mut extended);
        }
        if unseen::extend_endorser_block(context, &Content::Padding, &mut extended, max_bytes)
            .is_some()
        {
            *draft = extended;
            self.next_attack_time =
                context.now + Duration::from_millis(config.initial_timing.vote_deadline_ms);
            context.count_action("unseen_eb");
        }
        Some(event)
    }

    fn filter_output(&mut self, context: &mut Context, mut output: Output) -> Option<Output> {
        match output {
            Output::Send {
                peer,
                message: Message::Diffusion(DiffusionMessage::GetBundles { ref mut hashes, .. }),
                ..
            } => {
                for hash in hashes.extract_if(.., |hash| self.bundles.contains_key(hash)) {
                    let message = DiffusionMessage::Bundle(self.bundles[&hash].clone()).into();
                    context
                        .injected_events
                        .push(Event::Message { peer, message });
                }
                if hashes.is_empty() {
                    return None;
                }
            }
            Output::Notify(Notification::EbAnnounced {
                issuer, slot, eb, ..
            }) if self.colluders.contains_key(&issuer) => {
                self.announcements
                    .insert(eb.hash, (issuer, slot, eb.referenced_bytes()));
            }
            Output::Write { ref records, .. } => {
                for record in records {
                    if let Record::Object {
                        object: Object::Manifest(manifest),
                        ..
                    } = record
                    {
                        self.derive_bundles(context, manifest);
                    }
                }
            }
            _ => {}
        }
        Some(output)
    }
}
