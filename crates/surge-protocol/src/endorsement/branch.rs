//! Follows the selected chain: keeps the live branch current, and drops EBs that cannot commit.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use surge_consensus::{ChainRule, Timestamp};
use surge_core::{BranchView, ChainView};

use super::{
    Endorsement, EndorsementEvent,
    echo::EchoState,
    graph::{MissingAncestor, Validation},
    validation::update_conflict,
};
use crate::Effects;

impl Endorsement {
    pub fn set_chain(&mut self, effects: &mut Effects, view: Arc<ChainView>) {
        self.insert_selected_announcements(effects, &view);
        // An honest producer may miss or cut an uncertified EB, and with it all descendants. Under
        // cip164 it must also skip a certified one that is too young.
        let may_skip = self.config.chain_rule == ChainRule::Cip164;
        let branch = self.select_branch(effects.now, view.tip().slot).into_iter();
        let certified_ids: Vec<_> = branch
            .map_while(|entry| entry.certificate.as_ref().map(|_| entry.id))
            .collect();
        let mut conflicting_blocks = BTreeMap::new();
        // A confirmed block that was in no view, as after snapshot sync, may conflict with any EB.
        let has_skipped_blocks = !self.view.contains_block(&view.confirmed);
        for entry in self.graph.entries.values_mut() {
            if has_skipped_blocks && entry.validated().is_some() {
                entry.validation = Validation::Waiting;
            }
            if update_conflict(entry, &view) && !may_skip && certified_ids.contains(&entry.id) {
                conflicting_blocks.extend(
                    entry
                        .conflicting_block
                        .iter()
                        .map(|header| (header.hash(), header.issuer())),
                );
            }
        }
        for (hash, pool) in conflicting_blocks {
            tracing::warn!(%hash, %pool, "a ranking block conflicts with a certified EB");
            *self.conflicting_block_counts.entry(pool).or_default() += 1;
        }
        if let Some(oldest) = view.tip().anchors().first() {
            self.equivocations.prune_before(oldest.header.slot);
        }
        self.view = view;
        self.reported_branch = None;
        self.is_dirty = true;
        self.update_branches(effects.now);
    }

    pub(super) fn update_branches(&mut self, now: Timestamp) {
        let tip = self.view.tip();
        let live_branch = self.graph.collect_branch(tip, self.find_live_end().id);
        let is_recent = |slot| {
            now <= self.config.get_slot_start(slot)
                + Duration::from_millis(self.config.lane.max_commit_age_ms)
        };
        // A gap may lie below `eb_tip`, or among the announcer's own follow-ups.
        let announcer_hash = self.get_announcer().hash;
        let own_entries = self
            .graph
            .entries
            .values()
            .filter(|entry| entry.announcement.anchor == announcer_hash);
        let mut gaps =
            own_entries.filter_map(|entry| self.graph.collect_branch(tip, Some(entry.id)).err());
        let gap = live_branch.as_ref().err().copied().or_else(|| gaps.next());
        self.missing_ancestor = gap
            .filter(|_| is_recent(tip.slot))
            .map(|MissingAncestor(id)| id);
        let viable = live_branch
            .into_iter()
            .flatten()
            .take_while(|entry| entry.is_viable(&self.config, tip, now));
        self.live_branch = viable.map(|entry| entry.id).collect();
        for id in &self.live_branch {
            self.graph.entries.entry(*id).and_modify(|entry| {
                let voting_period =
                    entry.time + entry.wait_rule.get_min_age()..=entry.get_vote_deadline();
                entry.was_votable |= voting_period.contains(&now)
                    || entry.echo == EchoState::Certified && now <= *voting_period.end();
            });
        }

        let selected = self.select_branch(now, self.config.get_slot(now));
        let validated: Vec<_> = selected
            .iter()
            .map_while(|entry| Some((entry.id, entry.validated()?.clone())))
            .collect();
        self.has_overdue_eb = selected
            .get(validated.len())
            .is_some_and(|entry| entry.time + self.limits.lagging_age <= now);
        let ids = Some(validated.iter().map(|(id, _)| *id).collect());
        if self.reported_branch != ids {
            self.reported_branch = ids;
            let branch = Arc::new(BranchView::new(&tip.ledger, validated));
            self.events
                .push_back(EndorsementEvent::BranchChanged(self.view.clone(), branch));
        }
    }

    /// Drops the EBs that no chain can commit any more, once no vote can need them for reuse credit.
    pub(super) fn prune_entries(&mut self, now: Timestamp) {
        let confirmed_slot = self
            .view
            .confirmed
            .last_committed_eb
            .map_or(0, |eb| eb.slot);
        self.graph.entries.retain(|_, entry| {
            let vote_period = Duration::from_millis(entry.timing.vote_deadline_ms);
            entry.slot >= confirmed_slot
                && now <= entry.get_commit_deadline(&self.config) + vote_period
        });
    }

    /// Inserts the announcements of newly selected blocks, which may be the third of an election.
    fn insert_selected_announcements(&mut self, effects: &mut Effects, view: &ChainView) {
        for anchor in view.tip().anchors() {
            if self.equivocations.has_equivocated(&anchor.header)
                && self.view.tip().get_anchor(&anchor.header.hash()).is_none()
            {
                self.insert_header_announcement(effects, anchor.clone(), None);
            }
        }
    }
}
