//! The order in which a driver passes its waiting inputs to the state machine.

#[cfg(test)]
mod tests;

use std::{collections::VecDeque, iter, mem};

use surge_core::{PeerId, Priority};

/// Urgent messages that may precede one bulk message and one submission. A peer chooses the priority
/// of its messages, so a strict order would let it starve the others.
const URGENT_MESSAGES_PER_ROUND: usize = 32;
/// With more urgent messages than this waiting, headers, bodies and checkpoint statuses overtake votes.
const MAX_FIFO_MESSAGE_COUNT: usize = 128;
/// One in this many urgent messages is still the oldest one, so that no peer starves the votes.
const FIFO_INTERVAL: usize = 4;

/// The messages of the streams that are not bulk, each with its arrival index.
struct UrgentMessages<T> {
    /// Those of [`Priority::Control`] and [`Priority::Block`].
    chain_messages: VecDeque<(u64, T)>,
    vote_messages: VecDeque<(u64, T)>,
    arrival_count: u64,
}

impl<T> UrgentMessages<T> {
    fn push_message(&mut self, priority: Priority, input: T) {
        let messages = match priority < Priority::Vote {
            true => &mut self.chain_messages,
            false => &mut self.vote_messages,
        };
        messages.push_back((self.arrival_count, input));
        self.arrival_count += 1;
    }

    fn len(&self) -> usize {
        self.chain_messages.len() + self.vote_messages.len()
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Removes the oldest message, or the oldest of `chain_messages` if those `may_overtake`.
    fn pop_message(&mut self, may_overtake: bool) -> Option<T> {
        let messages = match (self.chain_messages.front(), self.vote_messages.front()) {
            (Some((chain_index, _)), Some((vote_index, _)))
                if may_overtake || chain_index < vote_index =>
            {
                &mut self.chain_messages
            }
            (_, None) => &mut self.chain_messages,
            _ => &mut self.vote_messages,
        };
        messages.pop_front().map(|(_, input)| input)
    }
}

/// Yields results first. Then come rounds of urgent messages, bulk data and submissions.
pub struct InputQueue<T> {
    results: VecDeque<T>,
    urgent_messages: UrgentMessages<T>,
    bulk_messages: VecDeque<(PeerId, T)>,
    submissions: VecDeque<T>,
    round_position: usize,
}

impl<T> Default for InputQueue<T> {
    fn default() -> Self {
        Self {
            results: VecDeque::new(),
            urgent_messages: UrgentMessages {
                chain_messages: VecDeque::new(),
                vote_messages: VecDeque::new(),
                arrival_count: 0,
            },
            bulk_messages: VecDeque::new(),
            submissions: VecDeque::new(),
            round_position: 0,
        }
    }
}

impl<T> InputQueue<T> {
    /// Queues the result of a job, a write or a dial.
    pub fn push_result(&mut self, input: T) {
        self.results.push_back(input);
    }

    /// Queues a message that arrived on the stream of `priority`.
    pub fn push_message(&mut self, peer: PeerId, priority: Priority, input: T) {
        match priority.is_bulk() {
            false => self.urgent_messages.push_message(priority, input),
            true => self.bulk_messages.push_back((peer, input)),
        }
    }

    /// Queues a new connection after every earlier disconnection, and before its own messages.
    pub fn push_connection(&mut self, input: T) {
        (self.results).extend(iter::from_fn(|| self.urgent_messages.pop_message(false)));
        self.results.push_back(input);
    }

    /// Queues the end of a connection after its messages.
    pub fn push_disconnection(&mut self, peer: PeerId, input: T) {
        for (sender, message) in mem::take(&mut self.bulk_messages) {
            match sender == peer {
                true => self.urgent_messages.push_message(Priority::Vote, message),
                false => self.bulk_messages.push_back((sender, message)),
            }
        }
        // The vote stream overtakes nothing.
        self.urgent_messages.push_message(Priority::Vote, input);
    }

    pub fn push_submission(&mut self, input: T) {
        self.submissions.push_back(input);
    }

    pub fn is_empty(&self) -> bool {
        self.results.is_empty()
            && self.urgent_messages.is_empty()
            && self.bulk_messages.is_empty()
            && self.submissions.is_empty()
    }

    pub fn pop_result(&mut self) -> Option<T> {
        self.results.pop_front()
    }

    pub fn pop_input(&mut self) -> Option<T> {
        let mut input = self.pop_result();
        while input.is_none() && !self.is_empty() {
            if self.urgent_messages.is_empty() {
                self.round_position = self.round_position.max(URGENT_MESSAGES_PER_ROUND);
            }
            input = match self.round_position.checked_sub(URGENT_MESSAGES_PER_ROUND) {
                None => {
                    let may_overtake = self.urgent_messages.len() > MAX_FIFO_MESSAGE_COUNT
                        && !self.round_position.is_multiple_of(FIFO_INTERVAL);
                    self.urgent_messages.pop_message(may_overtake)
                }
                Some(0) => self.bulk_messages.pop_front().map(|(_, input)| input),
                Some(_) => self.submissions.pop_front(),
            };
            self.round_position = (self.round_position + 1) % (URGENT_MESSAGES_PER_ROUND + 2);
        }
        input
    }
}
