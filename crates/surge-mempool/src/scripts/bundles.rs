//! Checks the scripts of bundled transactions, and retries those that lack an input.

use std::{sync::Arc, time::Duration};

use surge_consensus::{BundleHash, Timestamp};
use surge_crypto::ed25519;
use surge_ledger::{TransactionError, TransactionId, VerifiedTransaction};

use super::{QueueKind, Request, ScriptChecks, Source, estimate_work, is_flag_mismatch};
use crate::{Mempool, SERVICE_INTERVAL, pool::CHECK_INTERVAL};

/// Locates a transaction in the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BundledRequest {
    pub origin: ed25519::PublicKey,
    hash: BundleHash,
    index: usize,
    /// Delay before the next check, if an input is missing in this one.
    retry_delay: Duration,
}

pub(super) type Retry = (Timestamp, BundledRequest);

impl ScriptChecks {
    fn schedule_retry(
        &mut self,
        now: Timestamp,
        mut request: BundledRequest,
        parent: Option<TransactionId>,
    ) {
        let delay = request.retry_delay;
        request.retry_delay = (2 * delay).min(CHECK_INTERVAL);
        let retry = (now + delay, request);
        self.retries.insert(retry, parent);
        if let Some(parent) = parent {
            self.retries_by_parent
                .entry(parent)
                .or_default()
                .insert(retry);
        }
    }

    pub(super) fn pop_due_retry(&mut self, now: Timestamp) -> Option<BundledRequest> {
        let entry = self
            .retries
            .first_entry()
            .filter(|entry| entry.key().0 <= now)?;
        let (retry, parent) = entry.remove_entry();
        if let Some(parent) = parent
            && let Some(siblings) = self.retries_by_parent.get_mut(&parent)
            && siblings.remove(&retry)
            && siblings.is_empty()
        {
            self.retries_by_parent.remove(&parent);
        }
        Some(retry.1)
    }
}

impl Mempool {
    pub(super) fn queue_new_bundles(&mut self) {
        for (origin, hash, index) in self.pool.take_new_unchecked() {
            self.queue_bundled(BundledRequest {
                origin,
                hash,
                index,
                retry_delay: SERVICE_INTERVAL,
            });
        }
    }

    /// Ends the backoff of the checks that lacked one of `parents`.
    pub(crate) fn resume_script_checks(&mut self, parents: &[Arc<VerifiedTransaction>]) {
        for parent in parents {
            for retry in (self.scripts.retries_by_parent.remove(&parent.id())).unwrap_or_default() {
                self.scripts.retries.remove(&retry);
                self.queue_bundled(retry.1);
            }
        }
    }

    pub(super) fn queue_bundled(&mut self, request: BundledRequest) {
        if let Some((transaction, _)) =
            self.pool
                .get_bundled(request.hash, request.index, &self.views)
        {
            self.scripts.queues[QueueKind::Bundles as usize].push_request(
                (Source::Origin(request.origin), false),
                Request::Bundled(request),
                estimate_work(&transaction),
            );
        }
    }

    /// Returns the transaction of `request` if it needs a check now.
    pub(super) fn find_bundled(
        &mut self,
        now: Timestamp,
        request: BundledRequest,
    ) -> Option<Arc<VerifiedTransaction>> {
        let (transaction, is_selectable) =
            self.pool
                .get_bundled(request.hash, request.index, &self.views)?;
        if !self.scripts.is_unchecked(&transaction) {
            self.pool.mark_checked(request.hash, request.index);
            return None;
        }
        if !is_selectable {
            self.scripts.schedule_retry(now, request, None);
        }
        is_selectable.then_some(transaction)
    }

    pub(super) fn finish_bundled_check(
        &mut self,
        now: Timestamp,
        request: BundledRequest,
        result: Result<(), TransactionError>,
    ) {
        match result {
            Ok(()) => self.pool.mark_checked(request.hash, request.index),
            Err(error) if is_flag_mismatch(&error) => {}
            Err(error) => {
                // Copies of a known parent must not repeat the check.
                let parent = match error {
                    TransactionError::MissingInput(input) => Some(input.transaction_id),
                    _ => None,
                };
                let parent =
                    parent.filter(|id| self.pool.index().iter_copies(*id).next().is_none());
                self.scripts.schedule_retry(now, request, parent)
            }
        }
    }
}
