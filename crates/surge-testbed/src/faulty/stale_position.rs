//! Puts an EB that no block can commit on the live branch.
//!
//! Each block of the node names as its `eb_tip` a follow-up of an older block of the same pool. That
//! follow-up is valid, is a child of the last committed EB and is later in time, but its anchor is lower.

use std::{collections::BTreeMap, time::Duration};

use surge_consensus::{
    Announcement, AnnouncementId, CommittedEb, EbCommit, EbProposal, FollowUp, Timestamp, budget,
    testing::select_bundles,
};
use surge_core::Priority;
use surge_ledger::Work;
use surge_protocol::{
    Event, JobResult, Notification, Output, endorsement::EndorsementMessage, production::Draft,
};

use super::{
    Behavior, Context,
    unseen::{Content, build_bundles},
};

/// Fits one unseen transaction.
const MAX_EB_BYTES: u64 = 20_000;
/// Peers accept the follow-up only once they have executed the block that names it.
const RESEND_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct StalePosition {
    /// Each follow-up, with the time after which it would arrive too late for a vote.
    follow_ups: BTreeMap<AnnouncementId, (FollowUp, Timestamp)>,
    next_send_time: Timestamp,
}

impl StalePosition {
    fn replace_eb_tip(&mut self, context: &mut Context, draft: &mut Draft) -> Option<()> {
        let Draft::Block {
            header, body, data, ..
        } = draft
        else {
            return None;
        };
        let (config, tip, mut keys) = (
            &context.config,
            context.view.as_ref()?.tip(),
            context.keys.pool.clone()?,
        );
        let parent = match body.commits().last() {
            Some(EbCommit { announcement, .. }) => {
                CommittedEb::new(config, tip.get_anchor(&announcement.anchor)?, announcement)
            }
            None => tip.last_committed_eb?,
        };
        let (parent_height, _) = parent.position?;
        let anchor = (tip.anchors().iter()).rfind(|anchor| {
            anchor.header.issuer() == keys.pool_id && anchor.header.height < parent_height
        })?;
        let (index, slot) = (1..u16::MAX)
            .map(|index| (index, anchor.get_announcement_slot(config, index)))
            .find(|&(_, slot)| slot >= header.slot + config.initial_timing.delta_slots)?;

        let limits = (MAX_EB_BYTES, Work::MAX);
        let (bundles, work) = build_bundles(
            context,
            &Content::Padding,
            &context.keys.node_key,
            header.slot,
            limits,
        )?;
        let (stale_data, parameters) = (select_bundles(bundles), &anchor.context.parameters);
        let eb = stale_data.get_reference();
        let byte_level = budget::get_available_bytes(
            config,
            parameters,
            Some((parent.slot, parent.budget_level)),
            slot,
        );
        let work_level = budget::get_available_work(
            config,
            parameters,
            Some((parent.slot, parent.work_level?)),
            slot,
        )?;
        let announcement = Announcement {
            anchor: anchor.header.hash(),
            index,
            parent: Some(parent.id),
            proposal: EbProposal {
                eb,
                budget_level: byte_level.checked_sub(eb.referenced_bytes())?,
                work_level: Some(work_level.checked_sub(work)?),
                valid_until: stale_data.compute_valid_until(parameters),
                replaces: None,
            },
        };
        let id = announcement.id();
        let follow_up = FollowUp::sign(config, announcement, anchor, &mut keys).ok()?;
        let deadline = config.get_slot_start(slot)
            + Duration::from_millis(config.initial_timing.header_diffusion_ms);
        self.follow_ups.insert(id, (follow_up, deadline));
        (header.eb_tip, header.proposal) = (Some(id), None);
        *data = Some(stale_data);
        Some(())
    }

    /// Sends the follow-up that the tip names to the peers, and to the node itself.
    fn send_follow_up(&mut self, context: &mut Context) -> Option<()> {
        let id = context.view.as_ref()?.tip().header.as_ref()?.eb_tip?;
        let (follow_up, _) = self
            .follow_ups
            .get(&id)
            .filter(|(_, deadline)| context.now <= *deadline)?;
        let message = EndorsementMessage::FollowUp(follow_up.clone());
        let peer = *context.peer_salts.keys().next()?;
        context.broadcast_message(Priority::Control, message.clone());
        context.injected_events.push(Event::Message {
            peer,
            message: message.into(),
        });
        self.next_send_time = context.now + RESEND_INTERVAL;
        Some(())
    }
}

impl Behavior for StalePosition {
    fn filter_event(&mut self, context: &mut Context, mut event: Event) -> Option<Event> {
        if let Event::JobFinished(JobResult::Production(result)) = &mut event {
            match result.draft.as_deref_mut() {
                // It could abandon the stale EB.
                Some(Draft::FollowUp { .. }) => result.draft = None,
                Some(draft) => _ = self.replace_eb_tip(context, draft),
                None => {}
            }
        }
        if context.now >= self.next_send_time {
            self.send_follow_up(context);
        }
        Some(event)
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        let (id, action) = match &output {
            Output::Notify(Notification::EbAnnounced { id, .. }) => (id, "announced_stale_eb"),
            Output::Notify(Notification::EbCertified { id, .. }) => (id, "certified_stale_eb"),
            _ => return Some(output),
        };
        if self.follow_ups.contains_key(id) {
            context.count_action(action);
        }
        Some(output)
    }
}
