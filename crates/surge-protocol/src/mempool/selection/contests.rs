//! Decides races for script outputs by fee, and not by the order in which two bundles arrived.
//!
//! A cancellation and a settlement of one order can be admitted at two nodes before either has seen
//! the other's bundle. If the cancellation wins, the settlement and all its descendants are lost.
//! So a *lone spend* of a script output waits for [`CONTEST_WINDOW`], and yields to a rival that
//! arrives in that time and pays more. From [`OUTBID_TIMEOUT`] on it is tried after that rival, so
//! only a rival that is selected, and therefore pays, can displace it.

use std::{cmp::Ordering, time::Duration};

use foldhash::{HashMap, HashSet};
use surge_ledger::{TransactionId, VerifiedTransaction};

use crate::mempool::pool::{Candidate, iter_masked};

/// Covers the time from the arrival of a bundle until that of a rival whose sender had not seen it.
const CONTEST_WINDOW: Duration = Duration::from_secs(2);

/// Age until which an outbid lone spend waits. Its rival may lack a parent or its script check, or
/// may have been lost with an ancestor, in which case the batcher is about to send another.
const OUTBID_TIMEOUT: Duration = Duration::from_secs(5);

/// The conflicts among the candidates that run Plutus scripts.
#[derive(Default)]
pub(super) struct Contests {
    /// By transaction, a rival that pays more and has arrived in time.
    outbidders: HashMap<TransactionId, TransactionId>,
    /// The transactions that have a rival which pays less.
    leaders: HashSet<TransactionId>,
}

impl Contests {
    /// Compares at most `max_input_count` inputs of `candidates`, which are in order of arrival.
    pub fn new(candidates: &[Candidate], max_input_count: usize) -> Self {
        let transactions = (candidates.iter())
            .filter(|candidate| candidate.summary.script_work > 0)
            .flat_map(|candidate| {
                iter_masked(
                    &candidate.bundle.transactions,
                    candidate.mask | candidate.blocked | candidate.unchecked,
                )
                .filter(|(_, transaction)| transaction.has_plutus_scripts())
                .map(|(_, transaction)| (transaction, candidate.arrival_time))
            });
        let (mut contests, mut highest_bids) = (Self::default(), HashMap::default());
        let inputs =
            transactions.flat_map(|bid| bid.0.inputs().iter().map(move |input| (input, bid)));
        for (input, bid @ (later, later_time)) in inputs.take(max_input_count) {
            let highest_bid = highest_bids.entry(input).or_insert(bid);
            let (earlier, earlier_time) = *highest_bid;
            match later.fee().cmp(&earlier.fee()) {
                Ordering::Equal => {}
                Ordering::Less => {
                    contests.leaders.insert(earlier.id());
                    contests.outbidders.insert(later.id(), earlier.id());
                }
                Ordering::Greater => {
                    *highest_bid = bid;
                    contests.leaders.insert(later.id());
                    if later_time <= earlier_time + CONTEST_WINDOW {
                        contests.outbidders.insert(earlier.id(), later.id());
                    }
                }
            }
        }
        contests
    }

    /// Returns the rival that is tried before transaction `id`.
    pub fn get_outbidder(&self, id: &TransactionId) -> Option<TransactionId> {
        self.outbidders.get(id).copied()
    }

    /// Returns whether `transaction` is a lone spend that waits at `age`: for its outbidder, or for a
    /// first rival.
    pub fn is_open(&self, transaction: &VerifiedTransaction, age: Duration) -> bool {
        let id = transaction.id();
        transaction.find_lone_script_input().is_some()
            && match self.outbidders.contains_key(&id) {
                true => age < OUTBID_TIMEOUT,
                false => age < CONTEST_WINDOW && !self.leaders.contains(&id),
            }
    }
}
