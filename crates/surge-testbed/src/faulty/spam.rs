//! Floods peers with messages that are useless but do not prove misbehaviour: spam bundles, stale
//! announcements, replayed votes and votes on unknown subjects.

use std::{collections::VecDeque, time::Duration};

use indexmap::IndexMap;
use rand::{Rng, seq::IteratorRandom};
use surge_consensus::{
    Anchor, Announcement, AnnouncementId, Bundle, FollowUp, Timestamp, Vote, VoteSubject,
};
use surge_core::{Priority, Record};
use surge_crypto::{Hash32, ed25519};
use surge_ledger::{Address, OutputReference, TransactionBuilder, TransactionId, Value};
use surge_protocol::{
    Event, Message, Notification, Output,
    diffusion::{BundleOffer, DiffusionMessage, ShortId},
    endorsement::EndorsementMessage,
    votes::VoteMessage,
};

use super::{Behavior, Context};

/// Time between two bursts. Each has one spam bundle, one stale announcement and some votes.
const BURST_INTERVAL: Duration = Duration::from_millis(100);
/// A burst is skipped above this backlog, because the transport would close the connections.
const MAX_UPLINK_QUEUE_BYTES: u64 = 500_000;
const SPAM_TRANSACTION_BYTES: usize = 4_000;
const SPAM_TRANSACTIONS_PER_BUNDLE: usize = 4;
const VOTES_PER_BURST: usize = 2;
/// Upper bound on the spam bundles that are served, and on the votes that are replayed.
const MAX_RETAINED_COUNT: usize = 256;

#[derive(Default)]
pub struct Spam {
    next_burst_time: Timestamp,
    /// Their signatures replace the padding of spam transactions.
    needless_keys: Vec<ed25519::SecretKey>,
    spam_bundles: IndexMap<ShortId, Bundle>,
    /// The first votes that the node signed.
    old_votes: Vec<(VoteSubject, Vote)>,
    /// The node's blocks, oldest first.
    anchors: VecDeque<Anchor>,
}

impl Behavior for Spam {
    fn filter_event(&mut self, context: &mut Context, mut event: Event) -> Option<Event> {
        match &mut event {
            Event::Tick {
                uplink_queue_bytes: ..MAX_UPLINK_QUEUE_BYTES,
                ..
            } if context.now >= self.next_burst_time => {
                self.next_burst_time = context.now + BURST_INTERVAL;
                self.send_spam_bundle(context);
                self.send_stale_announcement(context);
                self.send_votes(context);
            }
            Event::Message {
                peer,
                message: Message::Diffusion(DiffusionMessage::Inventory { requests, .. }),
            } => {
                for id in requests.extract_if(.., |id| self.spam_bundles.contains_key(id)) {
                    context.send_message(
                        *peer,
                        Priority::Unreferenced,
                        DiffusionMessage::Bundle(self.spam_bundles[&id].clone()),
                    );
                }
            }
            _ => {}
        }
        Some(event)
    }

    fn observe_output(&mut self, context: &Context, output: &Output) {
        match output {
            Output::Notify(Notification::BlockForged(header)) => {
                self.anchors.extend(context.create_anchor(header))
            }
            Output::Write { records, .. } if self.old_votes.len() < MAX_RETAINED_COUNT => {
                if let [Record::Signed { bytes, .. }] = records.as_slice()
                    && let Ok(VoteMessage::OwnVote { subject, vote }) =
                        surge_crypto::codec::decode(bytes)
                {
                    self.old_votes.push((subject, vote));
                }
            }
            _ => {}
        }
    }
}

impl Spam {
    pub fn with_needless_signatures() -> Self {
        const WITNESS_BYTES: usize = 101;
        Self {
            needless_keys: surge_ledger::costly::create_signing_keys(
                (SPAM_TRANSACTION_BYTES / WITNESS_BYTES - 3) as u64,
            ),
            ..Self::default()
        }
    }

    /// Pushes a bundle of correctly signed transactions without inputs to one peer, and offers it to all.
    fn send_spam_bundle(&mut self, context: &mut Context) -> Option<()> {
        let bundle = create_spam_bundle(context, &self.needless_keys)?;
        let peer = *context.peer_salts.keys().choose(&mut context.rng)?;
        context.send_message(
            peer,
            Priority::Unreferenced,
            DiffusionMessage::Bundle(bundle.clone()),
        );
        for (peer, salt) in context.peer_salts.clone() {
            let offers = vec![BundleOffer::new(&bundle, salt)];
            context.send_inventory(peer, offers, Vec::new());
        }
        context.count_action("spam_bundle");
        self.spam_bundles.insert(bundle.hash().into(), bundle);
        if self.spam_bundles.len() > MAX_RETAINED_COUNT {
            self.spam_bundles.shift_remove_index(0);
        }
        Some(())
    }

    /// Announces a full EB, after its vote deadline, on the node's oldest block that can still commit one.
    fn send_stale_announcement(&mut self, context: &mut Context) -> Option<()> {
        let config = context.config.clone();
        let index = context.rng.random_range(1..=4);
        let get_age_ms = |anchor: &Anchor| {
            context
                .now
                .duration_since(config.get_slot_start(anchor.get_announcement_slot(&config, index)))
                .as_millis() as u64
        };
        self.anchors
            .retain(|anchor| get_age_ms(anchor) < config.lane.max_commit_age_ms);
        let anchor = self
            .anchors
            .front()
            .filter(|anchor| get_age_ms(anchor) > config.initial_timing.vote_deadline_ms)?;
        let announcement = Announcement {
            anchor: anchor.header.hash(),
            index,
            parent: anchor.header.eb_tip,
            proposal: context.create_spam_proposal(),
        };
        let follow_up =
            FollowUp::sign(&config, announcement, anchor, context.keys.pool.as_mut()?).ok()?;
        context.broadcast_message(Priority::Control, EndorsementMessage::FollowUp(follow_up));
        context.count_action("stale_announcement");
        Some(())
    }

    fn send_votes(&self, context: &mut Context) {
        for &(subject, vote) in self
            .old_votes
            .iter()
            .choose_multiple(&mut context.rng, VOTES_PER_BURST)
        {
            context.broadcast_message(Priority::Vote, VoteMessage::OwnVote { subject, vote });
            context.count_action("replayed_vote");
            let subject = VoteSubject::EndorserBlock(AnnouncementId(Hash32(context.rng.random())));
            context.broadcast_message(Priority::Vote, VoteMessage::OwnVote { subject, vote });
            context.count_action("unknown_vote");
        }
    }
}

fn create_spam_bundle(
    context: &mut Context,
    needless_keys: &[ed25519::SecretKey],
) -> Option<Bundle> {
    let (config, key) = (&context.config, &context.keys.node_key);
    let slot = config.get_slot(context.now);
    let parameters = &config.initial_parameters.ledger;
    let address = Address::from_key(parameters.network_id, &key.public_key());
    let input = surge_ledger::Output::new(&address, &Value::from_coin(100_000_000));
    let keys: Vec<_> = needless_keys.iter().chain([key]).collect();
    let transactions = (0..SPAM_TRANSACTIONS_PER_BUNDLE).map(|_| {
        let reference = OutputReference {
            transaction_id: TransactionId(Hash32(context.rng.random())),
            index: 0,
        };
        let transaction = TransactionBuilder::new()
            .add_input(reference, &input)
            .pad_to(SPAM_TRANSACTION_BYTES)
            .build(parameters, &address, &keys);
        Some(transaction.ok()?.bytes)
    });
    Some(Bundle::sign(
        config,
        key,
        slot,
        false,
        transactions.collect::<Option<_>>()?,
    ))
}
