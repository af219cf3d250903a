//! The lowest admissible fee, with which a driver refuses submissions before it verifies them.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use surge_consensus::Parameters;
use surge_core::SubmitError;
use surge_ledger::{TransactionId, restore_transaction};

use super::{admission::OVERLOADED, fees::FeeLevel};
use crate::{Effects, Output};

/// The fee below which the node refuses every new transaction. The default refuses none.
#[derive(Clone, Debug, Default)]
pub struct FeeFloor {
    /// The lowest level that may be admitted, and the parameters that define it.
    floor: Option<(FeeLevel, Arc<Parameters>)>,
    /// Shared by all clones. Only metrics read it.
    refusal_count: Arc<AtomicU64>,
}

impl FeeFloor {
    /// Returns a floor that refuses the minimum fee.
    pub fn above_minimum(parameters: Arc<Parameters>) -> Self {
        Self {
            floor: Some((FeeLevel::LOWEST_BID, parameters)),
            ..Self::default()
        }
    }

    /// Returns the id of the transaction in `bytes` if its fee is too low. It verifies no signature.
    pub fn find_underpaying_id(&self, bytes: &Bytes) -> Option<TransactionId> {
        let (min_level, parameters) = self.floor.as_ref()?;
        let unverified = restore_transaction(bytes).ok()?;
        let level = FeeLevel::from_transaction(&parameters.ledger, &unverified);
        (level < *min_level).then(|| unverified.id())
    }

    /// Counts the refusal of an underpaying transaction that the node does not know, and returns its error.
    pub fn record_refusal(&self) -> SubmitError {
        self.refusal_count.fetch_add(1, Ordering::Relaxed);
        OVERLOADED
    }

    pub(super) fn count_refusals(&self) -> u64 {
        self.refusal_count.load(Ordering::Relaxed)
    }

    /// Publishes `min_level` if it has changed.
    pub(super) fn set_level(
        &mut self,
        effects: &mut Effects,
        parameters: &Arc<Parameters>,
        min_level: FeeLevel,
    ) {
        let floor = (min_level > FeeLevel::default()).then(|| (min_level, parameters.clone()));
        if self.floor != floor {
            self.floor = floor;
            effects.emit(Output::FeeFloorChanged(self.clone()));
        }
    }
}
