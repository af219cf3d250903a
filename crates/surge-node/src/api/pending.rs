//! The transactions that this node has admitted and that no block includes, for clients that
//! chain on their outputs. The store decides which of them are still pending.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use indexmap::IndexMap;
use parking_lot::Mutex;
use surge_ledger::{TransactionId, VerifiedTransaction, verify_transactions};
use surge_protocol::{Admission, AdmissionStatus, ChainView};

use super::chain::{Chain, find_fork_height, get_blocks_after};
use super::error::ApiResult;
use super::types::Latency;

/// Time between checks that a transaction is still pending. The first is at the next block, which
/// drops the resubmission of a transaction that has already landed.
const STATUS_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const LATENCY_SAMPLE_COUNT: usize = 50_000;

struct Entry {
    transaction: Arc<VerifiedTransaction>,
    /// `None` if the transaction was read back from the store.
    admitted_at: Option<Instant>,
    next_check_at: Instant,
}

/// The mempool's admission limit bounds its size.
#[derive(Default)]
pub struct PendingTransactions {
    /// The chain that `entries` reflect. Its lock is held throughout an update.
    view: Mutex<Option<Arc<ChainView>>>,
    entries: Mutex<IndexMap<TransactionId, Entry, foldhash::fast::RandomState>>,
    latencies_ms: Mutex<VecDeque<u32>>,
}

impl PendingTransactions {
    pub fn insert_transaction(
        &self,
        transaction: Arc<VerifiedTransaction>,
        admitted_at: Option<Instant>,
    ) {
        self.entries
            .lock()
            .entry(transaction.id())
            .or_insert(Entry {
                next_check_at: Instant::now(),
                transaction,
                admitted_at,
            });
    }

    /// Returns the transactions that `chain` lacks, in order of admission.
    pub fn get_transactions(&self, chain: &Chain) -> ApiResult<Vec<Arc<VerifiedTransaction>>> {
        let mut view = self.view.lock();
        self.replace_view(&mut view, chain)?;
        let entries = self.entries.lock();
        Ok(entries
            .values()
            .map(|entry| entry.transaction.clone())
            .collect())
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

    /// Drops what `chain` includes or has expired, and restores what a rollback or a restart has
    /// made pending again.
    pub fn follow_chain(&self, chain: &Chain) -> ApiResult<()> {
        self.replace_view(&mut self.view.lock(), chain)
    }

    /// Releases the last chain, so that the next update reads all admissions from the store.
    pub fn release_view(&self) {
        *self.view.lock() = None;
    }

    fn replace_view(&self, view: &mut Option<Arc<ChainView>>, chain: &Chain) -> ApiResult<()> {
        let previous = view.take_if(|view| !Arc::ptr_eq(view, &chain.view));
        if view.is_none() {
            self.update_entries(previous.as_deref(), chain)?;
            *view = Some(chain.view.clone());
        }
        Ok(())
    }

    fn update_entries(&self, previous: Option<&ChainView>, chain: &Chain) -> ApiResult<()> {
        let fork = previous
            .and_then(|previous| Some((find_fork_height(previous, &chain.view)?, previous)));
        let admissions = match fork {
            Some((height, previous)) => {
                self.remove_included(chain, height);
                let diffs = get_blocks_after(previous, height)
                    .iter()
                    .flat_map(|block| block.diffs());
                let ids = diffs.flat_map(|diff| diff.transaction_ids());
                let ids = ids.filter(|id| chain.view.find_transaction(id).is_none());
                self.restore_admissions(
                    chain,
                    ids.filter_map(|id| chain.store.get_admission(id).transpose()),
                )
            }
            None => self.restore_admissions(chain, chain.store.iter_open_admissions()),
        };
        admissions.and_then(|()| self.remove_expired(chain))
    }

    fn remove_included(&self, chain: &Chain, fork_height: u64) {
        let diffs: Vec<_> = get_blocks_after(&chain.view, fork_height)
            .iter()
            .flat_map(|block| block.diffs())
            .collect();
        let (now, mut latencies_ms) = (Instant::now(), self.latencies_ms.lock());
        self.entries.lock().retain(|id, entry| {
            let is_included = diffs.iter().any(|diff| diff.transaction_ids().contains(id));
            let admitted_at = entry.admitted_at.filter(|_| is_included);
            latencies_ms.extend(admitted_at.map(|time| (now - time).as_millis() as u32));
            !is_included
        });
        let excess_count = latencies_ms.len().saturating_sub(LATENCY_SAMPLE_COUNT);
        latencies_ms.drain(..excess_count);
    }

    fn remove_expired(&self, chain: &Chain) -> ApiResult<()> {
        let now = Instant::now();
        let mut due_ids = Vec::new();
        for (id, entry) in self.entries.lock().iter_mut() {
            if entry.next_check_at <= now {
                entry.next_check_at = now + STATUS_CHECK_INTERVAL;
                due_ids.push(*id);
            }
        }
        let mut expired = foldhash::HashSet::default();
        for id in due_ids {
            if find_pending_admission(chain, &id)?.is_none() {
                expired.insert(id);
            }
        }
        self.entries.lock().retain(|id, _| !expired.contains(id));
        Ok(())
    }

    fn restore_admissions(
        &self,
        chain: &Chain,
        admissions: impl Iterator<Item = Result<Admission, surge_storage::StorageError>>,
    ) -> ApiResult<()> {
        let mut encoded = Vec::new();
        for admission in admissions {
            let Admission {
                id, status, bytes, ..
            } = admission?;
            if status == AdmissionStatus::Pending
                && chain.view.find_transaction(&id).is_none()
                && !self.entries.lock().contains_key(&id)
            {
                encoded.push(bytes);
            }
        }
        for transaction in verify_transactions(&encoded).into_iter().flatten() {
            self.insert_transaction(transaction, None);
        }
        Ok(())
    }
}

/// Returns the admission of `id` if it is pending or in a skipped block. A confirmed transaction
/// that the store has indexed has no admission.
pub fn find_pending_admission(chain: &Chain, id: &TransactionId) -> ApiResult<Option<Admission>> {
    if chain.view.find_transaction(id).is_some() {
        return Ok(None);
    }
    let admission = chain.store.get_admission(id)?;
    Ok(admission.filter(|admission| admission.status == AdmissionStatus::Pending))
}
