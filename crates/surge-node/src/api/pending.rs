//! A copy of the mempool's listed transactions, for clients that chain on their outputs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use surge_ledger::{OutputReference, TransactionId, VerifiedTransaction};
use surge_protocol::{SubmitError, mempool::PendingChange};

use super::error::ApiResult;
use super::types::Latency;

const LATENCY_SAMPLE_COUNT: usize = 50_000;

#[derive(Default)]
struct Listing {
    transactions: BTreeMap<u64, Arc<VerifiedTransaction>>,
    by_id: foldhash::HashMap<TransactionId, Arc<VerifiedTransaction>>,
    spenders: foldhash::HashMap<OutputReference, TransactionId>,
    is_incomplete: bool,
    latencies_ms: VecDeque<u32>,
}

/// The mempool's admission limit bounds its size.
#[derive(Default)]
pub struct PendingTransactions(Mutex<Listing>);

impl PendingTransactions {
    pub fn apply_change(&self, change: &PendingChange) {
        let listing = &mut *self.0.lock();
        let sequences = change.changes.iter().map(|(sequence, _)| sequence);
        for transaction in sequences
            .clone()
            .filter_map(|sequence| listing.transactions.get(sequence))
        {
            listing.by_id.remove(&transaction.id());
            for input in transaction.inputs() {
                listing.spenders.remove(input);
            }
        }
        change.apply_to(&mut listing.transactions);
        for transaction in sequences.filter_map(|sequence| listing.transactions.get(sequence)) {
            listing.by_id.insert(transaction.id(), transaction.clone());
            listing.spenders.extend(
                transaction
                    .inputs()
                    .iter()
                    .map(|input| (*input, transaction.id())),
            );
        }
        listing.is_incomplete = !change.is_complete;
        let (samples, latencies) = (&mut listing.latencies_ms, &change.inclusion_latencies);
        samples.extend(latencies.iter().map(|latency| latency.as_millis() as u32));
        samples.drain(..samples.len().saturating_sub(LATENCY_SAMPLE_COUNT));
    }

    /// Returns the listed transactions in order of admission. The newest blocks may include some.
    pub fn get_transactions(&self) -> ApiResult<Vec<Arc<VerifiedTransaction>>> {
        let listing = self.0.lock();
        match listing.is_incomplete {
            true => Err(SubmitError::NotSynced.into()),
            false => Ok(listing.transactions.values().cloned().collect()),
        }
    }

    pub fn find_transaction(&self, id: &TransactionId) -> Option<Arc<VerifiedTransaction>> {
        self.0.lock().by_id.get(id).cloned()
    }

    pub fn find_spender(&self, reference: &OutputReference) -> Option<TransactionId> {
        self.0.lock().spenders.get(reference).copied()
    }

    /// Returns the time from admission to inclusion of this node's latest transactions.
    pub fn get_latency(&self) -> Option<Latency> {
        let mut samples = Vec::from(self.0.lock().latencies_ms.clone());
        samples.sort_unstable();
        let get_percentile = |percent: usize| samples.get(samples.len() * percent / 100).copied();
        Some(Latency {
            sample_count: samples.len(),
            p50_ms: get_percentile(50)?,
            p99_ms: get_percentile(99)?,
        })
    }
}
