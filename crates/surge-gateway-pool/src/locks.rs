//! Makes the leader decide a submission only after the commit of those that it depends on.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
};

use futures_util::{FutureExt, future::maybe_done};
use parking_lot::Mutex;
use tokio::{sync::RwLock, task::coop::unconstrained};

use crate::Submission;

const MAX_UNUSED_COUNT: usize = 1_024;

/// Holds locks until it is dropped.
pub type KeyGuard = Box<dyn Send + Sync>;

/// A fair read-write lock for each key that is in use.
#[derive(Default)]
pub struct KeyLocks(Mutex<LockTable>);

#[derive(Default)]
struct LockTable {
    locks: HashMap<u64, Weak<RwLock<()>>>,
    /// The number of locks after the last removal of unused ones.
    used_count: usize,
}

impl KeyLocks {
    /// Joins the queues of all keys of `chain` before it returns, so locks are granted in the
    /// order of the calls, and cannot deadlock.
    pub fn acquire_keys(&self, chain: &[Submission]) -> impl Future<Output = KeyGuard> + use<> {
        let mut modes = BTreeMap::from_iter(
            (chain.iter().flat_map(|submission| &submission.read_keys)).map(|key| (*key, false)),
        );
        modes.extend(
            (chain.iter().flat_map(|submission| &submission.written_keys)).map(|key| (*key, true)),
        );
        let LockTable { locks, used_count } = &mut *self.0.lock();
        if locks.len() > 2 * *used_count + MAX_UNUSED_COUNT {
            locks.retain(|_, lock| lock.strong_count() > 0);
            *used_count = locks.len();
        }
        let mut acquisitions = Vec::from_iter(modes.into_iter().map(|(key, is_written)| {
            let slot = locks.entry(key).or_default();
            let lock = slot.upgrade().unwrap_or_default();
            *slot = Arc::downgrade(&lock);
            let mut acquisition = Box::pin(maybe_done(unconstrained(async move {
                match is_written {
                    true => Box::new(lock.write_owned().await) as KeyGuard,
                    false => Box::new(lock.read_owned().await),
                }
            })));
            acquisition.as_mut().now_or_never();
            acquisition
        }));
        async move {
            for acquisition in &mut acquisitions {
                acquisition.await;
            }
            let guards = acquisitions
                .iter_mut()
                .map(|done| done.as_mut().take_output());
            Box::new(Vec::from_iter(guards)) as KeyGuard
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_submission_waits_for_exactly_the_earlier_ones_that_it_depends_on() {
        let locks = KeyLocks::default();
        let acquire_keys = |written_keys: &[u64], read_keys: &[u64]| {
            Box::pin(locks.acquire_keys(&[Submission {
                client: 0,
                transaction: Default::default(),
                written_keys: written_keys.into(),
                read_keys: read_keys.into(),
                is_chainable: true,
            }]))
        };
        let parent = acquire_keys(&[1], &[1]).now_or_never().unwrap();
        let [mut child, mut sibling] = [2, 3].map(|key| acquire_keys(&[key], &[1]));
        let mut grandchild = acquire_keys(&[4], &[2]);
        for key in 10..5_000 {
            assert!(acquire_keys(&[key], &[]).now_or_never().is_some());
        }
        assert!(locks.0.lock().locks.len() < 2 * MAX_UNUSED_COUNT);
        for waiter in [&mut grandchild, &mut sibling, &mut child] {
            assert!(waiter.now_or_never().is_none());
        }
        drop(parent);
        let guards = [child, sibling].map(|waiter| waiter.now_or_never().unwrap());
        assert!((&mut grandchild).now_or_never().is_none());
        drop(guards);
        assert!(grandchild.now_or_never().is_some());
    }
}
