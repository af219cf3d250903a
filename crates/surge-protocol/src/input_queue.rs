//! The order in which a driver passes its waiting inputs to the state machine.

#[cfg(test)]
mod tests;

use std::{collections::VecDeque, mem};

use crate::{PeerId, Priority};

/// Urgent messages that may precede one bulk message and one submission. A peer chooses the priority
/// of its messages, so a strict order would let it starve the others.
const URGENT_MESSAGES_PER_ROUND: usize = 32;

impl Priority {
    /// Returns whether the messages of this stream yield to headers, announcements and votes.
    pub fn is_bulk(self) -> bool {
        self > Self::Vote
    }
}

/// Yields results first. Then come rounds of urgent messages, bulk data and submissions.
pub struct InputQueue<T> {
    results: VecDeque<T>,
    urgent_messages: VecDeque<T>,
    bulk_messages: VecDeque<(PeerId, T)>,
    submissions: VecDeque<T>,
    round_position: usize,
}

impl<T> Default for InputQueue<T> {
    fn default() -> Self {
        Self {
            results: VecDeque::new(),
            urgent_messages: VecDeque::new(),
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
            false => self.urgent_messages.push_back(input),
            true => self.bulk_messages.push_back((peer, input)),
        }
    }

    /// Queues a new connection after every earlier disconnection, and before its own messages.
    pub fn push_connection(&mut self, input: T) {
        self.results.append(&mut self.urgent_messages);
        self.results.push_back(input);
    }

    /// Queues the end of a connection after its messages.
    pub fn push_disconnection(&mut self, peer: PeerId, input: T) {
        for (sender, message) in mem::take(&mut self.bulk_messages) {
            match sender == peer {
                true => self.urgent_messages.push_back(message),
                false => self.bulk_messages.push_back((sender, message)),
            }
        }
        self.urgent_messages.push_back(input);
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
                None => self.urgent_messages.pop_front(),
                Some(0) => self.bulk_messages.pop_front().map(|(_, input)| input),
                Some(_) => self.submissions.pop_front(),
            };
            self.round_position = (self.round_position + 1) % (URGENT_MESSAGES_PER_ROUND + 2);
        }
        input
    }
}
