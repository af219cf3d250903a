//! Watches what an honest pool signs and sends, across restarts and lost disks.
//!
//! It reports the violation `signs_once` for two signatures on one position or a vote from an older
//! source, and `durable_before_sent` for a signed message that is sent before it is on disk.

mod readiness;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use surge_consensus::{
    AnnouncementId, BlockHash, Checkpoint, FollowUp, Vote, VotePosition, VoteSubject,
};
use surge_core::{Record, SignedKind};
use surge_crypto::{Hash32, codec};
use surge_ledger::{PoolId, Slot};
use surge_protocol::{
    Message, Notification, chain::ChainMessage, endorsement::EndorsementMessage, votes::VoteMessage,
};

use crate::record::Violation;

const MAX_RELAYED_VOTE_COUNT: usize = 256;

/// Something for which a pool may sign at most one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    Header(Slot),
    FollowUp { anchor: BlockHash, index: u16 },
    EbVote { issuer: PoolId, slot: Slot },
    Echo { issuer: PoolId, slot: Slot },
    CheckpointVote(VotePosition),
    Heartbeat(Checkpoint),
}

/// The signing history of one pool.
pub struct SigningAudit {
    pub violations: Vec<Violation>,
    node: usize,
    pool_id: PoolId,
    digests_by_duty: BTreeMap<Duty, Hash32>,
    /// The digests of all signed messages that have been durable.
    durable_digests: HashSet<Hash32>,
    vote_duties: HashMap<AnnouncementId, Duty>,
    voted_ids: Vec<AnnouncementId>,
    /// The newest votes that the node has passed on. Its own is not marked among them.
    relayed_votes: VecDeque<Vote>,
    /// The source round of the last checkpoint vote on the current disk.
    source_position: VotePosition,
    readiness: readiness::ReadinessAudit,
}

/// Returns one violation for each position at which pools voted for different announcements.
pub fn find_split_votes<'a>(audits: impl Iterator<Item = &'a SigningAudit>) -> Vec<Violation> {
    let mut counts: BTreeMap<Duty, BTreeMap<AnnouncementId, usize>> = BTreeMap::new();
    for audit in audits {
        for id in &audit.voted_ids {
            *counts
                .entry(audit.vote_duties[id])
                .or_default()
                .entry(*id)
                .or_default() += 1;
        }
    }
    let splits = counts.into_iter().filter(|(_, counts)| counts.len() > 1);
    let violations = splits.map(|(duty, counts)| Violation {
        promise: "no_split_vote",
        evidence: format!(
            "honest pools split their votes {:?} for {duty:?}",
            counts.values()
        ),
    });
    violations.collect()
}

impl SigningAudit {
    pub fn new(node: usize, pool_id: PoolId) -> Self {
        Self {
            violations: Vec::new(),
            node,
            pool_id,
            digests_by_duty: BTreeMap::new(),
            durable_digests: HashSet::new(),
            vote_duties: HashMap::new(),
            voted_ids: Vec::new(),
            relayed_votes: VecDeque::new(),
            source_position: (0, None),
            readiness: Default::default(),
        }
    }

    /// A pool without its disk cannot know its last source; the protocol counts it as faulty for that.
    pub fn handle_disk_loss(&mut self) {
        self.source_position = (0, None);
    }

    pub fn handle_notification(&mut self, notification: &Notification) {
        if let Some(evidence) = self.readiness.check_notification(notification) {
            self.report_violation("names_true_cause", evidence);
        }
        if let &Notification::EbAnnounced {
            id, slot, issuer, ..
        } = notification
        {
            self.vote_duties.insert(id, Duty::EbVote { issuer, slot });
        }
        if let &Notification::EbVoted { id } = notification {
            self.voted_ids.push(id);
        }
    }

    /// Checks a record that has become durable against all earlier signatures.
    pub fn check_record(&mut self, record: &Record) {
        let Record::Signed { kind, slot, bytes } = record else {
            return;
        };
        let digest = Hash32::digest(bytes);
        if self.durable_digests.insert(digest)
            && let Ok(VoteMessage::OwnVote { vote, .. }) = codec::decode(bytes)
            && self.relayed_votes.contains(&vote)
        {
            let evidence = format!("sent the vote {digest} before it was on disk");
            self.report_violation("durable_before_sent", evidence);
        }
        let Some(duty) = self.decode_duty(*kind, *slot, bytes) else {
            return self.report_violation(
                "signs_once",
                format!("signed a {kind:?} on an unknown subject in slot {slot}"),
            );
        };
        if *self.digests_by_duty.entry(duty).or_insert(digest) != digest {
            self.report_violation(
                "signs_once",
                format!("signed two different messages for {duty:?}"),
            );
        }
    }

    /// Checks that an outgoing message has been durable, if this pool signed it.
    pub fn check_message(&mut self, message: &Message) {
        let digest = match message {
            Message::Chain(ChainMessage::Header(header)) if header.issuer() == self.pool_id => {
                header.hash().0
            }
            Message::Endorsement(EndorsementMessage::FollowUp(follow_up))
                if self
                    .durable_digests
                    .contains(&follow_up.announcement().anchor.0) =>
            {
                Hash32::digest(&codec::encode(follow_up))
            }
            Message::Votes(vote @ VoteMessage::OwnVote { .. }) => {
                Hash32::digest(&codec::encode(vote))
            }
            Message::Votes(message) => {
                message
                    .get_votes()
                    .iter()
                    .for_each(|&vote| self.relayed_votes.push_front(vote));
                return self.relayed_votes.truncate(MAX_RELAYED_VOTE_COUNT);
            }
            _ => return,
        };
        if self.durable_digests.insert(digest) {
            let evidence = format!(
                "sent the {} message {digest} before it was on disk",
                message.kind()
            );
            self.report_violation("durable_before_sent", evidence);
        }
    }

    fn decode_duty(&mut self, kind: SignedKind, slot: Slot, bytes: &[u8]) -> Option<Duty> {
        match kind {
            SignedKind::Header => Some(Duty::Header(slot)),
            SignedKind::FollowUp => {
                let follow_up: FollowUp = codec::decode(bytes).ok()?;
                let announcement = follow_up.announcement();
                Some(Duty::FollowUp {
                    anchor: announcement.anchor,
                    index: announcement.index,
                })
            }
            SignedKind::Vote => match codec::decode(bytes).ok()? {
                VoteMessage::OwnVote {
                    subject: VoteSubject::EndorserBlock(id),
                    ..
                } => self.vote_duties.get(&id).copied(),
                VoteMessage::OwnVote {
                    subject: VoteSubject::Echo(id),
                    ..
                } => match *self.vote_duties.get(&id)? {
                    Duty::EbVote { issuer, slot } => Some(Duty::Echo { issuer, slot }),
                    _ => None,
                },
                VoteMessage::OwnVote {
                    subject: VoteSubject::Checkpoint(link),
                    ..
                } => {
                    self.check_source_position(link.source.get_position());
                    Some(Duty::CheckpointVote(link.target.get_position()))
                }
                VoteMessage::OwnVote {
                    subject: VoteSubject::Heartbeat(target),
                    ..
                } => Some(Duty::Heartbeat(target)),
                _ => None,
            },
        }
    }

    fn check_source_position(&mut self, position: VotePosition) {
        let previous = std::mem::replace(&mut self.source_position, position);
        if position < previous {
            self.report_violation(
                "signs_once",
                format!("voted from source round and step {position:?} after {previous:?}"),
            );
        }
    }

    fn report_violation(&mut self, promise: &'static str, evidence: String) {
        self.violations.push(Violation {
            promise,
            evidence: format!("node {} {evidence}", self.node),
        });
    }
}
