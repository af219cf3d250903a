//! Measures what the bundles of the pool wait for.

use std::{collections::BTreeMap, time::Duration};

use foldhash::HashMap;
use surge_consensus::{Manifest, Timestamp};
use surge_crypto::ed25519;
use surge_ledger::LedgerParameters;

use super::{BundleTable, Mask, examination::EXAMINATION_DELAY, iter_masked};
use crate::fees::{FeeHistogram, FeeLevel};

/// The demand for a resource that producers allot by fee.
#[derive(Debug, Default)]
pub(crate) struct ResourceQueue {
    /// By fee level: the amount, and the sum of each amount times its age in seconds.
    levels: BTreeMap<FeeLevel, (f64, f64)>,
}

impl ResourceQueue {
    fn add_amount(&mut self, level: FeeLevel, amount: u64, age: Duration) {
        let (total, age_sum) = self.levels.entry(level).or_default();
        *total += amount as f64;
        *age_sum += amount as f64 * age.as_secs_f64();
    }

    /// Returns the amount at `level` and above, and the rate at which it drains by Little's law.
    ///
    /// A few transactions can be old for other reasons, so the rate is at least an eighth of `max_rate`.
    pub fn measure_queue(&self, level: FeeLevel, max_rate: u64) -> (f64, f64) {
        let (amount, age_sum) = (self.levels.range(level..))
            .fold((0.0, 0.0), |sums, (_, entry)| {
                (sums.0 + entry.0, sums.1 + entry.1)
            });
        let max_rate = max_rate.max(1) as f64;
        let rate = match age_sum > 0.0 {
            true => amount * amount / (2.0 * age_sum),
            false => max_rate,
        };
        (amount, rate.clamp(max_rate / 8.0, max_rate))
    }
}

/// The valid transactions that no EB has selected.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// Bundle bytes that wait for an EB, and those of them that are not examined yet.
    pub unselected_bytes: u64,
    pub unexamined_bytes: u64,
    /// Bytes that only ranking blocks can carry.
    pub bodies: ResourceQueue,
    /// Work of the checked scripts that EBs had no room for.
    pub scripts: ResourceQueue,
    /// Bytes that no block has. Those of a bundle that is not urgent count at its lowest fee.
    pub uncommitted: FeeHistogram,
}

/// Subtracts at most `max_bytes` from `remaining_bytes`, and returns the difference.
fn take_bytes(remaining_bytes: &mut u64, max_bytes: u64) -> u64 {
    let bytes = max_bytes.min(*remaining_bytes);
    *remaining_bytes -= bytes;
    bytes
}

impl BundleTable {
    /// Measures the backlog. New bundles may be spam,
    /// so they count with at most `max_unexamined_bytes`.
    pub fn measure_backlog(
        &self,
        now: Timestamp,
        parameters: &LedgerParameters,
        is_lane_late: bool,
        mut max_unexamined_bytes: u64,
    ) -> Backlog {
        let mut backlog = Backlog::default();
        let mut spam_bytes = self.predict_spam_bytes(now);
        let slot = self.config.get_slot(now);
        let entries = self.entries.values().filter(|entry| {
            entry.uncommitted != 0 && !entry.bundle.bundle.is_expired(&self.config, slot)
        });
        for entry in entries {
            let (bundle, level) = (&entry.bundle, entry.summary.min_level);
            let valid = !(entry.obsolete | entry.unchecked | entry.blocked | entry.rejected);
            let open = entry.unselected & valid;
            let count_bytes = |mask: Mask| {
                u64::from(bundle.bundle.size()) * u64::from(mask.count_ones())
                    / bundle.transactions.len() as u64
            };
            let age = now.duration_since(entry.arrival_time);
            // Producers have skipped a bundle once they select much later ones, unless they lack room.
            if is_lane_late && entry.summary.script_work == 0
                || self.selection_horizon <= entry.arrival_time + EXAMINATION_DELAY
            {
                let mut bytes = count_bytes(open & !entry.ranking_only);
                if age <= EXAMINATION_DELAY {
                    if let Some(remaining_bytes) = spam_bytes.get_mut(bundle.bundle.origin()) {
                        bytes -= take_bytes(remaining_bytes, bytes);
                    }
                    bytes = take_bytes(&mut max_unexamined_bytes, bytes);
                    backlog.unexamined_bytes += bytes;
                }
                backlog.unselected_bytes += bytes;
            }
            if age > EXAMINATION_DELAY || !spam_bytes.contains_key(bundle.bundle.origin()) {
                // Without a quorum, a child stays blocked on its pending parent.
                let mask = entry.uncommitted & (valid | (entry.blocked * Mask::from(is_lane_late)));
                if bundle.bundle.is_urgent() {
                    for (_, transaction) in iter_masked(&bundle.transactions, mask) {
                        let level = FeeLevel::from_transaction(parameters, transaction);
                        backlog
                            .uncommitted
                            .add_amount(level, transaction.size() as u64);
                    }
                } else {
                    backlog.uncommitted.add_amount(level, count_bytes(mask));
                }
            }
            // Until its examination, spam could claim all of a small resource.
            if age <= EXAMINATION_DELAY {
                continue;
            }
            if open & entry.ranking_only != 0 {
                let transactions = iter_masked(&bundle.transactions, open & entry.ranking_only);
                let bytes = transactions.map(|(_, transaction)| transaction.size() as u64);
                backlog.bodies.add_amount(level, bytes.sum(), age);
            }
            if open != 0 && entry.summary.script_work > 0 {
                let transactions = iter_masked(&bundle.transactions, open);
                let work = transactions.map(|(_, transaction)| transaction.get_script_work());
                backlog.scripts.add_amount(level, work.sum(), age);
            }
        }
        backlog
    }

    /// Returns the wait that the origins of half of the bytes of `manifest` state, in seconds.
    pub fn find_median_wait(&self, manifest: &Manifest) -> u8 {
        let mut waits = Vec::from_iter(manifest.entries().iter().filter_map(|entry| {
            let report = self.get_bundle(entry.bundle)?.bundle.queue_report();
            Some((
                report.unwrap_or_default().wait_s,
                u64::from(entry.bundle_bytes),
            ))
        }));
        waits.sort_unstable();
        let mut remaining_bytes = waits
            .iter()
            .map(|(_, bytes)| bytes)
            .sum::<u64>()
            .div_ceil(2);
        let median = waits.into_iter().find(|(_, bytes)| {
            take_bytes(&mut remaining_bytes, *bytes);
            remaining_bytes == 0
        });
        median.map_or(0, |(wait_s, _)| wait_s)
    }

    /// Predicts, by origin, the bytes of unexamined bundles that have no valid transaction: as many as
    /// in the previous period. A steady flood would otherwise be a backlog that never drains.
    fn predict_spam_bytes(&self, now: Timestamp) -> HashMap<ed25519::PublicKey, u64> {
        let mut spam_bytes = HashMap::default();
        for entry in self.entries.values() {
            let (bundle, invalid) = (&entry.bundle, entry.blocked | entry.rejected);
            if now <= entry.arrival_time + 2 * EXAMINATION_DELAY
                && invalid.count_ones() as usize == bundle.transactions.len()
            {
                *spam_bytes.entry(*bundle.bundle.origin()).or_default() +=
                    u64::from(bundle.bundle.size());
            }
        }
        spam_bytes
    }
}
