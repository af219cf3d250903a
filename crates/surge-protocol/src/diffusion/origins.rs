//! Shares bandwidth, memory and disk among the origins of loose bundles.
//!
//! One figure drives all three: the bytes of an origin's bundles that no EB references. Honest
//! bundles are referenced within seconds, whereas junk stays charged until it expires. An origin
//! that is far above its stake's share is fetched last, and one at its limit is not fetched at all.

use std::sync::Arc;

use foldhash::HashMap;
use surge_consensus::{Bundle, StakeDistribution};

use super::{BundleOffer, OriginHint};

/// Bytes that are divided among the pools by stake, once for normal and once for urgent bundles.
const RESERVED_BYTES: u64 = 8_000_000;
/// Reservation of a pool with negligible stake.
const MIN_RESERVED_BYTES: u64 = 1_024;
/// Bytes that any origin may use beyond its reservation, for normal and for urgent bundles. One
/// origin may hold at most half of what is free, so that some is always left for the next.
const SHARED_BYTES: [u64; 2] = [56_000_000, 12_000_000];
/// Charged per bundle on top of its size, for its index entries and offers.
const BUNDLE_CHARGE_BYTES: u64 = 512;

#[derive(Debug, Default)]
struct Account {
    /// Zero if no pool has this hint.
    reserved_bytes: u64,
    /// Indexed by urgency.
    loose_bytes: [u64; 2],
}

#[derive(Debug)]
pub(super) struct Origins {
    salt: u64,
    stake: Arc<StakeDistribution>,
    accounts: HashMap<OriginHint, Account>,
    loose_bytes: [u64; 2],
}

impl Origins {
    pub fn new(salt: u64, stake: &Arc<StakeDistribution>) -> Self {
        let mut origins = Self {
            salt,
            stake: stake.clone(),
            accounts: HashMap::default(),
            loose_bytes: [0; 2],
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
    /// origin's use of its reservation. Returns `None` if the origin is unknown or at its limit.
    pub fn get_rank(&self, offer: BundleOffer) -> Option<u32> {
        let class = usize::from(offer.is_urgent());
        let account = self.accounts.get(&offer.origin())?;
        let multiple = account.loose_bytes[class].checked_div(account.reserved_bytes)?;
        let free_bytes = SHARED_BYTES[class].saturating_sub(self.loose_bytes[class]);
        (account.loose_bytes[class] < account.reserved_bytes + free_bytes / 2)
            .then(|| (multiple + 1).ilog2())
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

    pub fn count_loose_bytes(&self) -> u64 {
        self.loose_bytes.iter().sum()
    }

    fn update_charge(&mut self, bundle: &Bundle, operation: fn(u64, u64) -> u64) {
        let class = usize::from(bundle.is_urgent());
        let charge = u64::from(bundle.size()) + BUNDLE_CHARGE_BYTES;
        let account = self
            .accounts
            .entry(OriginHint::new(bundle.origin(), self.salt))
            .or_default();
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
