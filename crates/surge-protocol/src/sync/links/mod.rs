//! Downloads the links of consecutive blocks from several peers, verifies them downward and stores them.

mod verifier;

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use surge_consensus::{BlockLink, Height, Timestamp};

pub(super) use self::verifier::HeaderVerifier;
pub use self::verifier::{LinkError, LinkVerifier};
use surge_core::{ChainPoint, JobPriority, PeerId, Priority, Record, WriteTicket, cost};

use super::{SyncJobResult, SyncMessage, message::MAX_LINK_COUNT, sources::Sources};
use crate::{Effects, Job, chain::Chain};

/// Requests pause while this many batches wait for the disk.
const MAX_UNWRITTEN_BATCH_COUNT: usize = 64;

/// How much of the link and of the workers a download takes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pace {
    pub batch_count: usize,
    pub request_interval: Duration,
    pub priority: JobPriority,
}

/// The result of a job of a download.
#[derive(Clone, Debug)]
pub enum LinkJobResult {
    /// The links from this height downward that an earlier download has stored.
    Read(Height, Option<Vec<BlockLink>>),
    Verified(
        Option<PeerId>,
        Vec<BlockLink>,
        Result<Box<LinkVerifier>, LinkError>,
    ),
}

#[derive(Debug)]
enum Batch {
    /// A job reads or verifies it.
    Busy,
    Missing,
    Requested(PeerId, Timestamp),
    /// The sender is `None` for the node's own store.
    Received(Option<PeerId>, Vec<BlockLink>),
}

#[derive(Debug)]
pub(super) struct LinkDownload {
    /// Tells its jobs from those of other downloads.
    id: u64,
    /// The block whose ancestors it fetches.
    target: ChainPoint,
    min_height: Height,
    pace: Pace,
    pub verifier: LinkVerifier,
    /// By their greatest height.
    batches: BTreeMap<Height, Batch>,
    /// The greatest height that no batch covers.
    next_height: Height,
    sources: Sources,
    next_request_time: Timestamp,
    tickets: Vec<WriteTicket>,
    pub error: Option<LinkError>,
}

impl LinkDownload {
    /// Starts with the parent of the last link of `verifier`, and ends at `min_height`, which is at least 1.
    pub fn new(
        effects: &mut Effects,
        verifier: LinkVerifier,
        min_height: Height,
        pace: Pace,
    ) -> Self {
        let target = ChainPoint::from(&verifier.last_link.header);
        Self {
            id: effects.rng.random(),
            target,
            min_height,
            pace,
            verifier,
            batches: BTreeMap::new(),
            next_height: target.height - 1,
            sources: Sources::default(),
            next_request_time: effects.now,
            tickets: Vec::new(),
            error: None,
        }
    }

    /// Returns the height of the last verified link.
    pub fn get_linked_height(&self) -> Height {
        self.verifier.last_link.header.height
    }

    pub fn is_complete(&self) -> bool {
        self.get_linked_height() <= self.min_height
    }

    pub fn handle_tick(&mut self, effects: &mut Effects, chain: &Chain) {
        let now = effects.now;
        self.tickets
            .retain(|ticket| *ticket > effects.written_ticket);
        while self.batches.len() < self.pace.batch_count
            && self.tickets.len() < MAX_UNWRITTEN_BATCH_COUNT
            && self.next_height >= self.min_height
        {
            self.read_next_batch(effects);
        }
        for (&max_height, batch) in self.batches.iter_mut().rev() {
            if let Batch::Requested(peer, deadline) = *batch
                && deadline <= now
            {
                self.sources.record_timeout(now, peer);
                *batch = Batch::Missing;
            }
            let holders =
                (chain.iter_peer_tips()).filter(|(_, tip)| tip.height >= self.target.height);
            if matches!(batch, Batch::Missing)
                && self.next_request_time <= now
                && let Some(peer) = self
                    .sources
                    .select_peer(effects, holders.map(|(peer, _)| peer))
            {
                let count = count_links(self.min_height, max_height);
                let queue_bytes = self.pace.batch_count as u64 * count * super::server::LINK_BYTES;
                let timeout = effects.request_timeout
                    + 2 * effects.limits.base.compute_transfer_time(queue_bytes);
                *batch = Batch::Requested(peer, now + timeout);
                self.next_request_time = now + self.pace.request_interval;
                effects.send(
                    peer,
                    Priority::Control,
                    SyncMessage::GetLinks {
                        target: self.target,
                        max_height,
                        count,
                    },
                );
            }
        }
    }

    pub fn handle_links(
        &mut self,
        effects: &mut Effects,
        peer: PeerId,
        target: ChainPoint,
        max_height: Height,
        links: &[BlockLink],
    ) {
        let Some(batch) = (self.batches.get_mut(&max_height)).filter(|batch| {
            target == self.target && matches!(batch, Batch::Requested(asked, _) if *asked == peer)
        }) else {
            return;
        };
        if links.len() as Height == count_links(self.min_height, max_height) {
            self.sources.record_success(peer);
            *batch = Batch::Received(Some(peer), links.into());
            self.verify_next_batch(effects);
        } else {
            self.sources.record_refusal(effects.now, peer);
            *batch = Batch::Missing;
        }
    }

    /// Returns the links that the job has verified. Their write has been issued.
    pub fn handle_job_result<'a>(
        &mut self,
        effects: &mut Effects,
        id: u64,
        result: &'a LinkJobResult,
    ) -> &'a [BlockLink] {
        if id != self.id {
            return &[];
        }
        let (max_height, mut verified) = (self.get_linked_height() - 1, &[][..]);
        match result {
            LinkJobResult::Read(max_height, links) => {
                let batch =
                    (links.clone()).map_or(Batch::Missing, |links| Batch::Received(None, links));
                self.batches.insert(*max_height, batch);
            }
            LinkJobResult::Verified(sender, links, Ok(verifier)) => {
                self.batches.remove(&max_height);
                (self.verifier, verified) = ((**verifier).clone(), links);
                (self.tickets)
                    .extend(sender.map(|_| effects.write(vec![Record::BlockLinks(links.clone())])));
            }
            LinkJobResult::Verified(sender, _, Err(LinkError::NotParent)) => {
                if let Some(peer) = *sender {
                    effects.report_violation(peer, "sent links that contradict a finalized state");
                }
                self.batches.insert(max_height, Batch::Missing);
            }
            LinkJobResult::Verified(.., Err(error)) => self.error = Some(error.clone()),
        }
        self.verify_next_batch(effects);
        verified
    }

    fn read_next_batch(&mut self, effects: &mut Effects) {
        let (id, max_height) = (self.id, self.next_height);
        let count = count_links(self.min_height, max_height);
        self.next_height -= count;
        self.batches.insert(max_height, Batch::Busy);
        effects.spawn(Job::new(
            "read_staged_links",
            self.pace.priority,
            cost::READ_RECORD,
            move |context| {
                let heights = (1..=max_height).rev().take(count as usize);
                let links = heights.map(|height| context.store.get_staged_link(height).ok()?);
                SyncJobResult::Links(id, LinkJobResult::Read(max_height, links.collect()))
            },
        ));
    }

    fn verify_next_batch(&mut self, effects: &mut Effects) {
        let Some(batch) = self.batches.values_mut().next_back() else {
            return;
        };
        let (sender, links) = match std::mem::replace(batch, Batch::Busy) {
            Batch::Received(sender, links) => (sender, links),
            other => return *batch = other,
        };
        let (id, verifier) = (self.id, self.verifier.clone());
        let link_cost = match verifier.header_verifier {
            Some(_) => cost::VERIFY_HEADER,
            None => cost::LOOK_UP_KEY,
        };
        let cost = link_cost * links.len() as u32;
        effects.spawn(Job::new(
            "verify_links",
            self.pace.priority,
            cost,
            move |context| {
                let result = verifier.verify_links(context.store, &links).map(Box::new);
                SyncJobResult::Links(id, LinkJobResult::Verified(sender, links, result))
            },
        ));
    }
}

fn count_links(min_height: Height, max_height: Height) -> Height {
    (max_height + 1 - min_height).min(MAX_LINK_COUNT)
}
