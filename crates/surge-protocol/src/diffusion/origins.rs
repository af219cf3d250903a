//! Shares bandwidth, CPU time, memory and disk among the origins of unreferenced bundles.
//!
//! An origin is charged for its bundles that no EB references. One that is far above its share is
//! fetched last, and one at its limit is not fetched at all. The share is a reservation by stake,
//! plus a credit for recently certified bundles. By stake alone, a busy gateway would rank with the
//! junk and wait behind all other origins at every hop.
//!
//! That limit is generous, because all bundles stay unreferenced while no EB is certified. A tighter
//! one applies to overdue bundles, which certified EBs have passed over for newer ones.

use std::sync::Arc;

use foldhash::HashMap;
use surge_consensus::{Bundle, StakeDistribution, Timestamp, VerifiedBundle};
use surge_crypto::ed25519;
use surge_ledger::Work;

use super::{BundleOffer, OriginHint};
use crate::{limits::DiffusionLimits, token_bucket::TokenBucket};

/// Reservation of a pool with negligible stake.
const MIN_RESERVED_BYTES: u64 = 1_024;
/// Charged per bundle on top of its size, for its index entries and offers.
const BUNDLE_CHARGE_BYTES: u64 = 512;
/// In the rank, an overdue byte counts as this many further unreferenced bytes.
const OVERDUE_WEIGHT: u64 = 64;
/// A bundle is charged one byte per this much verification work, if that exceeds its size.
const WORK_PER_CHARGED_BYTE: Work = 500;
/// Verification work per second for all origins that are above their share: half a core.
const EXCESS_WORK_PER_S: Work = 500_000_000;

fn sum_verification_work(verified: &VerifiedBundle) -> Work {
    verified
        .transactions
        .iter()
        .map(|transaction| transaction.get_verification_work())
        .sum()
}

/// Returns what an unreferenced bundle costs its origin.
pub(super) fn compute_charge(verified: &VerifiedBundle) -> i64 {
    let work_bytes = sum_verification_work(verified) / WORK_PER_CHARGED_BYTE;
    (work_bytes.max(verified.bundle.size().into()) + BUNDLE_CHARGE_BYTES) as i64
}

#[derive(Debug, Default)]
struct Account {
    /// Zero if no pool has this hint.
    reserved_bytes: u64,
    /// Indexed by urgency.
    unreferenced_bytes: [u64; 2],
    max_overdue_bytes: u64,
    /// Indexed by urgency.
    overdue_bytes: [u64; 2],
    /// Indexed by urgency.
    credit_bytes: [u64; 2],
}

impl Account {
    fn get_share(&self, class: usize) -> u64 {
        self.reserved_bytes + self.credit_bytes[class]
    }
}

#[derive(Debug)]
pub(super) struct Origins {
    salt: u64,
    stake: Arc<StakeDistribution>,
    accounts: HashMap<OriginHint, Account>,
    unreferenced_bytes: [u64; 2],
    credit_bytes: u64,
    limits: DiffusionLimits,
    excess_work_allowance: TokenBucket,
    is_work_exhausted: bool,
}

impl Origins {
    pub fn new(salt: u64, stake: &Arc<StakeDistribution>, limits: DiffusionLimits) -> Self {
        let mut origins = Self {
            salt,
            stake: stake.clone(),
            accounts: HashMap::default(),
            unreferenced_bytes: [0; 2],
            credit_bytes: 0,
            limits,
            excess_work_allowance: TokenBucket::new(EXCESS_WORK_PER_S, EXCESS_WORK_PER_S),
            is_work_exhausted: false,
        };
        origins.update_reservations();
        origins
    }

    pub fn salt(&self) -> u64 {
        self.salt
    }

    pub fn set_epoch(&mut self, stake: &Arc<StakeDistribution>, limits: DiffusionLimits) {
        if !Arc::ptr_eq(&self.stake, stake) {
            (self.stake, self.limits) = (stake.clone(), limits);
            self.update_reservations();
        }
    }

    /// Returns the fetch rank of an offered bundle, lowest first: the base-2 logarithm of its
    /// origin's use of its share. Returns `None` if the origin is unknown or at its limit.
    pub fn get_rank(&self, offer: BundleOffer) -> Option<u32> {
        let rank = self.get_rank_within_limit(offer)?;
        (rank == 0 || !self.is_work_exhausted).then_some(rank)
    }

    /// Returns the most bytes that the origin of `offer` adds to the download backlog.
    pub fn get_backlog_allowance(&self, offer: BundleOffer) -> u64 {
        let account = self.accounts.get(&offer.origin());
        let share_bytes = account.map_or(0, |account| account.get_share(offer.is_urgent().into()));
        (u128::from(share_bytes) * u128::from(self.limits.reserved_backlog_bytes)
            / u128::from(self.limits.reserved_bytes)) as u64
    }

    /// Returns whether the normal bundles of `origin` use over three quarters of a limit.
    pub fn is_near_limit(&self, origin: &ed25519::PublicKey) -> bool {
        let account = self.accounts.get(&OriginHint::new(origin, self.salt));
        account.is_some_and(|account| self.exceeds_limit(account, 0, 75))
    }

    /// Returns whether the origin of `bundle` is a pool that is below its limit. The work limit stops
    /// requests, and drops only a bundle that was not requested.
    pub fn is_admissible(&self, bundle: &Bundle, is_requested: bool) -> bool {
        let offer = BundleOffer::new(bundle, self.salt);
        let rank = if is_requested {
            self.get_rank_within_limit(offer)
        } else {
            self.get_rank(offer)
        };
        rank.is_some() && self.stake.find_by_node_key(bundle.origin()).is_some()
    }

    /// Counts the verification of a received bundle if its origin is above its share.
    pub fn record_verification(&mut self, now: Timestamp, verified: &VerifiedBundle) {
        if self.get_rank_within_limit(BundleOffer::new(&verified.bundle, self.salt)) > Some(0) {
            self.excess_work_allowance
                .take(now, sum_verification_work(verified));
            self.refill_work_allowance(now);
        }
    }

    pub fn refill_work_allowance(&mut self, now: Timestamp) {
        self.is_work_exhausted = !self.excess_work_allowance.has_tokens(now);
    }

    /// Adds `charge`, which is negative for a refund, to the unreferenced bytes of the bundle's origin.
    pub fn add_unreferenced_charge(&mut self, bundle: &Bundle, charge: i64) {
        let class = usize::from(bundle.is_urgent());
        let bytes = &mut self.get_account(bundle).unreferenced_bytes[class];
        *bytes = bytes.saturating_add_signed(charge);
        self.unreferenced_bytes[class] =
            self.unreferenced_bytes[class].saturating_add_signed(charge);
    }

    /// Likewise for its overdue bytes.
    pub fn add_overdue_charge(&mut self, bundle: &Bundle, charge: i64) {
        let bytes = &mut self.get_account(bundle).overdue_bytes[usize::from(bundle.is_urgent())];
        *bytes = bytes.saturating_add_signed(charge);
    }

    /// Adds a certified bundle to its origin's share. Credit ages by bytes rather than by time, so that
    /// it outlasts a period without certificates.
    pub fn credit_bundle(&mut self, bundle: &Bundle) {
        let size = u64::from(bundle.size());
        self.get_account(bundle).credit_bytes[usize::from(bundle.is_urgent())] += size;
        self.credit_bytes += size;
        if self.credit_bytes > self.limits.max_credit_bytes {
            self.credit_bytes /= 2;
            self.accounts
                .values_mut()
                .flat_map(|account| &mut account.credit_bytes)
                .for_each(|bytes| *bytes /= 2);
        }
    }

    pub fn count_unreferenced_bytes(&self) -> u64 {
        self.unreferenced_bytes.iter().sum()
    }

    fn get_rank_within_limit(&self, offer: BundleOffer) -> Option<u32> {
        let class = usize::from(offer.is_urgent());
        let account = self.accounts.get(&offer.origin())?;
        let used_bytes =
            account.unreferenced_bytes[class] + OVERDUE_WEIGHT * account.overdue_bytes[class];
        (account.reserved_bytes > 0 && !self.exceeds_limit(account, class, 100))
            .then(|| (used_bytes / account.get_share(class) + 1).ilog2())
    }

    /// Returns whether `account` has reached `percent` of a limit. It may hold at most half of the
    /// free shared bytes, so that some are always left for the next origin.
    fn exceeds_limit(&self, account: &Account, class: usize, percent: u64) -> bool {
        let free_bytes =
            self.limits.shared_bytes[class].saturating_sub(self.unreferenced_bytes[class]);
        let max_overdue_bytes = account.max_overdue_bytes + account.credit_bytes[class];
        100 * account.unreferenced_bytes[class]
            >= percent * (account.get_share(class) + free_bytes / 2)
            || 100 * account.overdue_bytes[class] >= percent * max_overdue_bytes
    }

    fn get_account(&mut self, bundle: &Bundle) -> &mut Account {
        let hint = OriginHint::new(bundle.origin(), self.salt);
        self.accounts.entry(hint).or_default()
    }

    fn update_reservations(&mut self) {
        self.accounts
            .values_mut()
            .for_each(|account| (account.reserved_bytes, account.max_overdue_bytes) = (0, 0));
        let total_stake = u128::from(self.stake.total_stake().max(1));
        for pool in self.stake.pools() {
            if let Some(node_key) = &pool.node_key {
                let compute_share = |bytes: u64| {
                    ((u128::from(bytes) * u128::from(pool.stake) / total_stake) as u64)
                        .max(MIN_RESERVED_BYTES)
                };
                let account = self
                    .accounts
                    .entry(OriginHint::new(node_key, self.salt))
                    .or_default();
                account.reserved_bytes += compute_share(self.limits.reserved_bytes);
                account.max_overdue_bytes += compute_share(self.limits.overdue_bytes);
            }
        }
    }
}
