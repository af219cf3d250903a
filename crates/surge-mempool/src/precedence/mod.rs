//! Decides which of two transactions that need one output goes first.
//!
//! | Rule | Decided at | The earlier transaction | The later one goes first if |
//! |---|---|---|---|
//! | [`replacement`] | Admission | Is tracked, and spends the output | It has a higher class for a script's output, or adds 10% to the fees of unsent rivals |
//! | [`reservation`] | Admission | Is in a bundle, and spends the output | It has no Plutus script or an urgent fee, or comes 5 s later |
//! | [`contests`] | Selection for an EB | Is in a bundle, and spends the output | It has a higher fee, and comes within 2 s |
//! | [`readers`] | Release | Is from the same client, and reads the output | It has an urgent fee, or a wait could make it expire |
//!
//! No single order replaces them. A replacement frees a transaction that no other node has, so it
//! must pay for the repeated work. A contest has two transactions that the network has already carried.
//! A reservation keeps a late rival from reaching a contest at all. A reader is no rival, because both
//! transactions can land. `journal/mempool-crate.md` has an example.

mod contests;
mod readers;
mod replacement;
mod reservation;

use surge_ledger::{Credential, OutputReference};

pub(crate) use self::{contests::Contests, readers::ReaderSearch, replacement::Resolution};
use crate::Mempool;

impl Mempool {
    /// Returns whether a script locks the output, so that strangers can spend it.
    fn is_locked_by_script(&self, reference: &OutputReference) -> bool {
        self.get_output(reference).is_some_and(|output| {
            matches!(output.address().payment_credential(), Credential::Script(_))
        })
    }
}
