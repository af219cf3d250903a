//! Shares bandwidth, memory and disk among the origins of loose bundles.
//!
//! One figure drives all three: the bytes of an origin's bundles that no EB references. Honest
//! bundles are referenced within seconds, whereas junk stays charged until it expires. An origin
//! that is far above its share is fetched last, and one at its limit is not fetched at all.
//!
//! The share is a reservation by stake, plus a credit for recently certified bundles. By stake
//! alone, a busy gateway would rank with the junk and wait behind all other origins at every hop.

use std::sync::Arc;

use foldhash::HashMap;
use surge_consensus::{Bundle, StakeDistribution};
use surge_crypto::ed25519;

use super::{BundleOffer, OriginHint};

/// Bytes that are divided among the pools by stake, once for normal and once for urgent bundles.
const RESERVED_BYTES: u64 = 8_000_000;
/// Reservation of a pool with negligible stake.
const MIN_RESERVED_BYTES: u64 = 1_024;
/// Bytes that any origin may use beyond its share, for normal and for urgent bundles. One
/// origin may hold at most half of what is free, so that some is always left for the next.
const SHARED_BYTES: [u64; 2] = [56_000_000, 12_000_000];
/// Total credit above which every origin's is halved. It ages by bytes rather than by time, so that
/// it outlasts a stalled lane. At the full load, it equals 16-32 s of the origin's bundles.
const MAX_CREDIT_BYTES: u64 = 32_000_000;
/// Charged per bundle on top of its size, for its index entries and offers.
const BUNDLE_CHARGE_BYTES: u64 = 512;

#[derive(Debug, Default)]
struct Account {
    /// Zero if no pool has this hint.
    reserved_bytes: u64,
    /// Indexed by urgency.
    loose_bytes: [u64; 2],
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
    loose_bytes: [u64; 2],
    credit_bytes: u64,
}

impl Origins {
    pub fn new(salt: u64, stake: &Arc<StakeDistribution>) -> Self {
        let mut origins = Self {
            salt,
            stake: stake.clone(),
            accounts: HashMap::default(),
            loose_bytes: [0; 2],
            credit_bytes: 0,
        };
        origins.update_reservations(u64::saturating_add);
        origins
    }

    pub fn salt(&self) -> u64 {
        self.salt
    }

    pub fn set_stake(&mut self, stake: &Arc<StakeDistribution>) {
        if !Arc::ptr_eq(&self.stake, stake) {
            self.update_reservations(u64::saturating_sub);
            self.stake = stake.clone();
            self.update_reservations(u64::saturating_add);
        }
    }

    /// Returns the fetch rank of an offered bundle, lowest first: the base-2 logarithm of its
    /// origin's use of its share. Returns `None` if the origin is unknown or at its limit.
    pub fn get_rank(&self, offer: BundleOffer) -> Option<u32> {
        let class = usize::from(offer.is_urgent());
        let account = self.accounts.get(&offer.origin())?;
        let loose_bytes = account.loose_bytes[class];
        (account.reserved_bytes > 0 && loose_bytes < self.get_limit(account, class))
            .then(|| (loose_bytes / account.get_share(class) + 1).ilog2())
    }

    /// Returns whether the normal bundles of `origin` use over three quarters of its limit.
    pub fn is_near_limit(&self, origin: &ed25519::PublicKey) -> bool {
        self.accounts
            .get(&OriginHint::new(origin, self.salt))
            .is_some_and(|account| account.loose_bytes[0] > self.get_limit(account, 0) / 4 * 3)
    }

    /// Returns whether the origin of `bundle` is a pool that is below its limit.
    pub fn is_admissible(&self, bundle: &Bundle) -> bool {
        self.stake.find_by_node_key(bundle.origin()).is_some()
            && self.get_rank(BundleOffer::new(bundle, self.salt)).is_some()
    }

    pub fn charge_bundle(&mut self, bundle: &Bundle) {
        self.update_charge(bundle, u64::saturating_add);
    }

    pub fn refund_bundle(&mut self, bundle: &Bundle) {
        self.update_charge(bundle, u64::saturating_sub);
    }

    /// Adds a certified bundle to its origin's share.
    pub fn credit_bundle(&mut self, bundle: &Bundle) {
        let size = u64::from(bundle.size());
        self.get_account(bundle).credit_bytes[usize::from(bundle.is_urgent())] += size;
        self.credit_bytes += size;
        if self.credit_bytes > MAX_CREDIT_BYTES {
            self.credit_bytes /= 2;
            self.accounts
                .values_mut()
                .flat_map(|account| &mut account.credit_bytes)
                .for_each(|bytes| *bytes /= 2);
        }
    }

    pub fn count_loose_bytes(&self) -> u64 {
        self.loose_bytes.iter().sum()
    }

    fn get_limit(&self, account: &Account, class: usize) -> u64 {
        account.get_share(class) + SHARED_BYTES[class].saturating_sub(self.loose_bytes[class]) / 2
    }

    fn get_account(&mut self, bundle: &Bundle) -> &mut Account {
        let hint = OriginHint::new(bundle.origin(), self.salt);
        self.accounts.entry(hint).or_default()
    }

    fn update_charge(&mut self, bundle: &Bundle, operation: fn(u64, u64) -> u64) {
        let class = usize::from(bundle.is_urgent());
        let charge = u64::from(bundle.size()) + BUNDLE_CHARGE_BYTES;
        let account = self.get_account(bundle);
        account.loose_bytes[class] = operation(account.loose_bytes[class], charge);
        self.loose_bytes[class] = operation(self.loose_bytes[class], charge);
    }

    fn update_reservations(&mut self, operation: fn(u64, u64) -> u64) {
        let total_stake = u128::from(self.stake.total_stake().max(1));
        for pool in self.stake.pools() {
            if let Some(node_key) = &pool.node_key {
                let share =
                    (u128::from(RESERVED_BYTES) * u128::from(pool.stake) / total_stake) as u64;
                let account = self
                    .accounts
                    .entry(OriginHint::new(node_key, self.salt))
                    .or_default();
                account.reserved_bytes =
                    operation(account.reserved_bytes, share.max(MIN_RESERVED_BYTES));
            }
        }
    }
}
