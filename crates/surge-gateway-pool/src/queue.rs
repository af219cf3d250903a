//! Orders the submissions of one member's clients, and finds the chains that can share a commit.

use std::collections::{BTreeSet, HashMap};

use crate::Submission;

/// Limits the work of the leader's host for one chain, and the bytes that are sent again after a refusal.
const MAX_CHAIN_LENGTH: usize = 128;
const MAX_CHAIN_BYTES: usize = 256 << 10;

/// The position of a submission in the order of arrival.
pub type Sequence = u64;

pub struct QueuedSubmission<T> {
    pub submission: Submission,
    pub context: T,
    /// The unanswered ones that it depends on, and that depend on it.
    predecessors: BTreeSet<Sequence>,
    successors: Vec<Sequence>,
}

#[derive(Default)]
struct KeyUsers {
    last_writer: Option<Sequence>,
    /// Those after `last_writer`.
    readers: BTreeSet<Sequence>,
}

/// The unanswered submissions. One without predecessors is *ready*.
pub struct SubmissionQueue<T> {
    pub entries: HashMap<Sequence, QueuedSubmission<T>>,
    keys: HashMap<u64, KeyUsers>,
    last_sequence: Sequence,
}

impl<T> Default for SubmissionQueue<T> {
    fn default() -> Self {
        Self {
            entries: HashMap::new(),
            keys: HashMap::new(),
            last_sequence: 0,
        }
    }
}

impl<T> SubmissionQueue<T> {
    /// Returns the sequence of `submission` if it is ready.
    pub fn insert_submission(&mut self, submission: Submission, context: T) -> Option<Sequence> {
        self.last_sequence += 1;
        let (sequence, mut predecessors) = (self.last_sequence, BTreeSet::new());
        for key in &submission.read_keys {
            let users = self.keys.entry(*key).or_default();
            predecessors.extend(users.last_writer);
            users.readers.insert(sequence);
        }
        for key in &submission.written_keys {
            let users = self.keys.entry(*key).or_default();
            predecessors.extend(users.last_writer.replace(sequence));
            predecessors.append(&mut users.readers);
        }
        predecessors.remove(&sequence);
        for predecessor in &predecessors {
            (self.entries.entry(*predecessor)).and_modify(|entry| entry.successors.push(sequence));
        }
        let is_ready = predecessors.is_empty();
        let entry = QueuedSubmission {
            submission,
            context,
            predecessors,
            successors: Vec::new(),
        };
        self.entries.insert(sequence, entry);
        is_ready.then_some(sequence)
    }

    /// Returns `first`, which is ready, and a sequence of successors that wait only for each other.
    pub fn select_chain(&self, first: Sequence) -> Vec<Sequence> {
        let (mut chain, mut size_bytes) = (vec![first], 0);
        let mut last = &self.entries[&first];
        while last.submission.is_chainable
            && chain.len() < MAX_CHAIN_LENGTH
            && size_bytes < MAX_CHAIN_BYTES
        {
            let is_next = |sequence: &&Sequence| {
                let entry = &self.entries[sequence];
                entry.submission.is_chainable
                    && (entry.predecessors.iter())
                        .all(|predecessor| chain.binary_search(predecessor).is_ok())
            };
            let Some(&next) = last.successors.iter().find(is_next) else {
                break;
            };
            size_bytes += last.submission.transaction.len();
            last = &self.entries[&next];
            chain.push(next);
        }
        chain
    }

    /// Removes a prefix of a chain. Returns its contexts, and the submissions that have become ready.
    pub fn remove_submissions(&mut self, sequences: &[Sequence]) -> (Vec<T>, BTreeSet<Sequence>) {
        let (mut contexts, mut ready) = (Vec::new(), BTreeSet::new());
        for sequence in sequences {
            let Some(entry) = self.entries.remove(sequence) else {
                continue;
            };
            ready.remove(sequence);
            for key in (entry.submission.read_keys.iter()).chain(&entry.submission.written_keys) {
                if let Some(users) = self.keys.get_mut(key) {
                    users.readers.remove(sequence);
                    users.last_writer.take_if(|writer| writer == sequence);
                    if users.last_writer.is_none() && users.readers.is_empty() {
                        self.keys.remove(key);
                    }
                }
            }
            for successor in entry.successors {
                if let Some(waiting) = self.entries.get_mut(&successor) {
                    waiting.predecessors.remove(sequence);
                    ready.extend(waiting.predecessors.is_empty().then_some(successor));
                }
            }
            contexts.push(entry.context);
        }
        (contexts, ready)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_ends_before_a_submission_that_also_waits_for_another() {
        let mut queue = SubmissionQueue::default();
        let keys: [(&[u64], &[u64]); 7] = [
            (&[1], &[1]),
            (&[2], &[1]),
            (&[3], &[2]),
            (&[4], &[]),
            (&[5], &[3, 4]),
            (&[6], &[1]),
            (&[1], &[]),
        ];
        let ready = keys.into_iter().filter_map(|(written_keys, read_keys)| {
            let submission = Submission {
                client: 0,
                transaction: Default::default(),
                written_keys: written_keys.into(),
                read_keys: read_keys.into(),
                is_chainable: true,
            };
            queue.insert_submission(submission, ())
        });
        assert_eq!(Vec::from_iter(ready), [1, 4]);
        assert_eq!(
            [1, 4].map(|first| queue.select_chain(first)),
            [vec![1, 2, 3], vec![4]]
        );
        for (removed, expected) in [
            (&[1, 2][..], &[3, 6][..]),
            (&[3], &[]),
            (&[4], &[5]),
            (&[6], &[7]),
            (&[5, 7], &[]),
        ] {
            assert_eq!(
                Vec::from_iter(queue.remove_submissions(removed).1),
                expected
            );
        }
        assert!(queue.entries.is_empty() && queue.keys.is_empty());
    }
}
