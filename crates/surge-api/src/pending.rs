//! The API's copy of the pending transactions.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use surge_protocol::ChainView;
use surge_protocol::mempool::{PendingChange, PendingQuery, PendingView};

use super::ApiState;
use super::pending_feed::PendingSubscriptions;
use super::types::Latency;

const LATENCY_SAMPLE_COUNT: usize = 50_000;

/// The mempool's limits bound its size.
pub struct PendingTransactions {
    view: RwLock<PendingView>,
    /// Changes that arrived during a query, which the state machine must not wait for.
    unapplied: Mutex<Vec<PendingChange>>,
    latencies_ms: Mutex<VecDeque<u32>>,
    pub subscriptions: PendingSubscriptions,
}

impl ApiState {
    pub(super) fn begin_pending_query<'a>(&self, view: &'a PendingView) -> PendingQuery<'a> {
        view.begin_query(&self.config, self.get_current_slot())
    }
}

impl PendingTransactions {
    pub fn new(chain: Arc<ChainView>) -> Self {
        Self {
            view: RwLock::new(PendingView::new(chain)),
            unapplied: Mutex::default(),
            latencies_ms: Mutex::default(),
            subscriptions: PendingSubscriptions::default(),
        }
    }

    pub fn apply_change(&self, change: PendingChange) {
        let mut samples = self.latencies_ms.lock();
        samples
            .extend((change.inclusion_latencies.iter()).map(|latency| latency.as_millis() as u32));
        let excess_count = samples.len().saturating_sub(LATENCY_SAMPLE_COUNT);
        samples.drain(..excess_count);
        self.unapplied.lock().push(change);
        if let Some(mut view) = self.view.try_write() {
            self.update_view(&mut view);
        }
        self.subscriptions.notify_change();
    }

    /// Returns the view with every change so far. The caller must not hold another guard of it.
    pub fn read_view(&self) -> RwLockReadGuard<'_, PendingView> {
        if self.unapplied.lock().is_empty() {
            return self.view.read();
        }
        let mut view = self.view.write();
        self.update_view(&mut view);
        RwLockWriteGuard::downgrade(view)
    }

    #[cfg(test)]
    pub fn is_view_locked(&self) -> bool {
        self.view.is_locked()
    }

    fn update_view(&self, view: &mut PendingView) {
        let changes = std::mem::take(&mut *self.unapplied.lock());
        changes
            .into_iter()
            .for_each(|change| view.apply_change(change));
    }

    /// Returns the time from admission to inclusion of this node's latest transactions.
    pub fn get_latency(&self) -> Option<Latency> {
        let mut samples = Vec::from(self.latencies_ms.lock().clone());
        samples.sort_unstable();
        let get_percentile = |percent: usize| samples.get(samples.len() * percent / 100).copied();
        Some(Latency {
            sample_count: samples.len(),
            p50_ms: get_percentile(50)?,
            p99_ms: get_percentile(99)?,
        })
    }
}
