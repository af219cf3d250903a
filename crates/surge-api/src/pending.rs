//! The API's copy of the pending transactions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use surge_core::ChainView;
use surge_ledger::{TransactionId, VerifiedTransaction};
use surge_mempool::{PendingChange, PendingOutputIndex, PendingQuery, PendingView};
use tokio::sync::watch;

use super::ApiState;
use super::pending_feed::PendingSubscriptions;
use super::types::Latency;

const LATENCY_SAMPLE_COUNT: usize = 50_000;
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// The mempool's limits bound its size.
pub struct PendingTransactions {
    /// Locked only to update it and to take a snapshot.
    view: Mutex<Arc<PendingView>>,
    /// The changes that no reader has needed yet. The state machine's thread only merges them.
    unapplied: Mutex<Option<PendingChange>>,
    /// Locked only to update it and to take a snapshot.
    output_index: Mutex<PendingOutputIndex>,
    latencies_ms: Mutex<VecDeque<u32>>,
    changes: watch::Sender<()>,
    pub subscriptions: PendingSubscriptions,
}

/// Keeps updating a view that nobody reads, which would hold an old chain and its outputs in memory.
pub async fn refresh_view(state: Arc<ApiState>) {
    loop {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        let state = state.clone();
        let update_view = move || state.pending.update_view(&mut state.pending.view.lock());
        if tokio::task::spawn_blocking(update_view).await.is_err() {
            return;
        }
    }
}

impl ApiState {
    pub(super) fn begin_pending_query<'a>(&self, view: &'a PendingView) -> PendingQuery<'a> {
        view.begin_query(&self.config, self.get_current_slot())
    }

    /// Lists the transactions of the live branch, and then the listed ones. The node can lack the
    /// bytes of the former, which then match only if `is_match` accepts `None`.
    pub(super) fn list_pending<'a>(
        &self,
        view: &'a PendingView,
        is_match: impl Fn(Option<&VerifiedTransaction>) -> bool,
    ) -> Vec<(TransactionId, Option<&'a VerifiedTransaction>)> {
        let selected = (view.branch().endorser_blocks.iter())
            .flat_map(|(_, eb)| eb.diff.transaction_ids())
            .map(|id| (*id, view.get_transaction(*id).map(Arc::as_ref)))
            .filter(|(_, transaction)| is_match(*transaction));
        let listed =
            (self.begin_pending_query(view)).list_transactions(|found| is_match(Some(found)));
        selected
            .chain(
                listed
                    .into_iter()
                    .map(|found| (found.id(), Some(found.as_ref()))),
            )
            .collect()
    }
}

impl PendingTransactions {
    pub fn new(chain: Arc<ChainView>) -> Self {
        Self {
            view: Mutex::new(PendingView::new(chain).into()),
            unapplied: Mutex::default(),
            output_index: Mutex::default(),
            latencies_ms: Mutex::default(),
            changes: watch::Sender::default(),
            subscriptions: PendingSubscriptions::default(),
        }
    }

    pub fn apply_change(&self, change: PendingChange) {
        let mut samples = self.latencies_ms.lock();
        samples
            .extend((change.inclusion_latencies.iter()).map(|latency| latency.as_millis() as u32));
        let excess_count = samples.len().saturating_sub(LATENCY_SAMPLE_COUNT);
        samples.drain(..excess_count);
        let mut unapplied = self.unapplied.lock();
        *unapplied = (unapplied.take().into_iter().chain([change])).reduce(PendingChange::merge);
        drop((samples, unapplied));
        self.subscriptions.notify_change();
        self.changes.send_replace(());
    }

    pub fn watch_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Returns a snapshot with every change so far. Holding it delays nobody.
    pub fn read_view(&self) -> Arc<PendingView> {
        let mut view = self.view.lock();
        self.update_view(&mut view);
        // Otherwise each snapshot would build them for itself.
        view.build_indexes();
        view.clone()
    }

    #[cfg(test)]
    pub fn is_view_locked(&self) -> bool {
        self.view.is_locked()
    }

    pub fn get_output_index(&self, view: &PendingView) -> PendingOutputIndex {
        let mut index = self.output_index.lock();
        index.follow_view(view);
        index.clone()
    }

    fn update_view(&self, view: &mut Arc<PendingView>) {
        let change = self.unapplied.lock().take();
        if let Some(change) = change {
            Arc::make_mut(view).apply_change(change);
        }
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use surge_core::BranchView;

    use super::*;
    use crate::testing::create_state;

    #[test]
    fn a_reader_sees_the_net_effect_of_the_changes_since_the_last_one() {
        let (state, network, _directory) = create_state();
        let view = state.get_view();
        let [first, second, third] = [0, 1, 2].map(|index| network.create_payment(index));
        let apply_change = |admitted: &[Option<&Arc<VerifiedTransaction>>]| {
            let admitted = admitted.iter().map(|transaction| transaction.cloned());
            let change =
                PendingChange::from_admitted(view.chain.clone(), view.branch.clone(), admitted);
            state.pending.apply_change(change);
        };
        let list_presence = || {
            let view = state.pending.read_view();
            [&first, &second, &third].map(|payment| view.get_transaction(payment.id()).is_some())
        };
        apply_change(&[Some(&first)]);
        assert_eq!(list_presence(), [true, false, false]);
        apply_change(&[Some(&first), Some(&second), Some(&third)]);
        apply_change(&[None, None]);
        assert_eq!(list_presence(), [false, false, true]);
    }

    #[test]
    fn a_running_query_delays_no_later_one_and_keeps_its_view() {
        let (state, network, _directory) = create_state();
        let (chain, payment) = (state.get_view().chain, network.create_payment(0));
        let (id, earlier) = (payment.id(), state.pending.read_view());
        let branch = Arc::new(BranchView::new(&chain.tip().ledger, Vec::new()));
        let change = PendingChange::from_admitted(chain, branch, [Some(payment)].into_iter());
        state.pending.apply_change(change);
        let ((sender, receiver), state) = (mpsc::channel(), state.clone());
        std::thread::spawn(move || {
            sender.send(state.pending.read_view().get_transaction(id).is_some())
        });
        assert_eq!(receiver.recv_timeout(Duration::from_secs(20)), Ok(true));
        assert!(earlier.get_transaction(id).is_none());
    }
}
