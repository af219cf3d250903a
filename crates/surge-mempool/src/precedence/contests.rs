//! Decides races for script outputs by fee, and not by the order in which two bundles arrived.
//!
//! A cancellation and a settlement of one order can be admitted at two nodes before either has seen
//! the other's bundle. If the cancellation wins, the settlement and all its descendants are lost.
//! So a *lone spend* of a script output waits for a *window*, and yields to a rival that arrives in
//! that time and pays more. After a timeout it is tried after that rival, so only a rival that is
//! selected, and therefore pays, can displace it. Both times grow while bundles spread slowly.
//!
//! The window is 2 s and the timeout 5 s, and they grow up to threefold. An urgent spend never
//! waits. If bundles take over 6 s to spread, or producers lack the CPU time to run a batcher's
//! scripts within the wait, cancellations win, and a busy market's orders can take 40 s.

use std::{cmp::Ordering, time::Duration};

use foldhash::{HashMap, HashSet};
use surge_ledger::{TransactionId, VerifiedTransaction, Work};

use crate::{
    PROPAGATION_DELAY, SELECTION_TIMEOUT,
    pool::{Candidate, iter_masked},
};

/// It bounds how long a rival that never pays can delay a lone spend.
const MAX_DELAY_FACTOR: f64 = 3.0;

/// The conflicts among the candidates that run Plutus scripts.
#[derive(Default)]
pub(crate) struct Contests {
    /// Multiplies [`PROPAGATION_DELAY`] for the window, and [`SELECTION_TIMEOUT`] for the timeout.
    delay_factor: f64,
    /// By transaction, a rival that pays more and has arrived in time.
    outbidders: HashMap<TransactionId, TransactionId>,
    /// The transactions that have a rival which pays less.
    leaders: HashSet<TransactionId>,
}

impl Contests {
    /// Compares the inputs of `candidates`, in order of arrival, as far as `max_work` could select them.
    /// Most bundles spread within `diffusion_time`.
    pub fn new(candidates: &[Candidate], max_work: Work, diffusion_time: Duration) -> Self {
        // The spend must reach its rival's sender, and the rival and its last parent this node.
        let delay_factor = (3 * diffusion_time)
            .div_duration_f64(PROPAGATION_DELAY)
            .clamp(1.0, MAX_DELAY_FACTOR);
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
        let transactions = transactions.scan(max_work, |remaining_work, bid| {
            *remaining_work = remaining_work.checked_sub(bid.0.get_application_work())?;
            Some(bid)
        });
        let (mut contests, mut highest_bids) = (
            Self {
                delay_factor,
                ..Self::default()
            },
            HashMap::default(),
        );
        let inputs =
            transactions.flat_map(|bid| bid.0.inputs().iter().map(move |input| (input, bid)));
        for (input, bid @ (later, later_time)) in inputs {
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
                    if later_time <= earlier_time + PROPAGATION_DELAY.mul_f64(delay_factor) {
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
        let (id, age) = (transaction.id(), age.div_f64(self.delay_factor));
        transaction.find_lone_script_input().is_some()
            && match self.outbidders.contains_key(&id) {
                // Its rival may also have been lost with an ancestor, and is then about to be sent again.
                true => age < SELECTION_TIMEOUT,
                false => age < PROPAGATION_DELAY && !self.leaders.contains(&id),
            }
    }
}
