//! The status of a transaction on the selected chain, including whether its scripts failed.

use std::cell::LazyCell;

use surge_core::{Expiry, TransactionLocation};
use surge_ledger::TransactionId;
use surge_mempool::{PendingDetail, PendingStage, TransactionState, get_transaction_state};
use surge_storage::BlockRecord;

use super::chain::{Chain, select_transaction_id};
use super::error::ApiResult;
use super::types::{Inclusion, PendingReport, Stage, TransactionReport, TransactionStatus};

impl Chain<'_> {
    /// Returns one report per element of `ids`.
    pub fn report_transactions(&self, ids: &[TransactionId]) -> ApiResult<Vec<TransactionReport>> {
        let read_statuses = |chain: &Chain| {
            let statuses = ids.iter().map(|id| chain.get_transaction_status(id));
            statuses.collect::<ApiResult<Vec<_>>>()
        };
        let mut statuses = read_statuses(self)?;
        let view = LazyCell::new(|| self.state.pending.read_view());
        // A block that has arrived since `self` was read has removed its transactions from `view`.
        if ids.iter().zip(&statuses).any(|(id, status)| {
            *status == TransactionStatus::Unknown
                && view.chain().tip().hash != self.view.tip().hash
                && view.chain().locate_transaction(id).is_some()
        }) {
            statuses = read_statuses(&self.align_with(&view)?)?;
        }
        let mut query = None;
        let reports = ids.iter().zip(statuses).map(|(&id, status)| {
            let begin_query = || self.state.begin_pending_query(&view);
            let is_tracked = status == TransactionStatus::Pending;
            // `status` applies only without a `detail`.
            let (detail, status) = match status {
                TransactionStatus::Pending => (
                    query.get_or_insert_with(begin_query).describe_admission(id),
                    TransactionStatus::Unavailable,
                ),
                TransactionStatus::Unknown => (
                    query
                        .get_or_insert_with(begin_query)
                        .describe_transaction(id),
                    status,
                ),
                _ => (None, status),
            };
            TransactionReport {
                id,
                status: detail.map_or(status, |_| TransactionStatus::Pending),
                pending: detail.map(|detail| self.report_pending(detail, is_tracked)),
            }
        });
        Ok(reports.collect())
    }

    /// Returns the status by the chain and the store, which lack the bundles of other nodes.
    fn get_transaction_status(&self, id: &TransactionId) -> ApiResult<TransactionStatus> {
        let state = get_transaction_state(
            &self.view,
            &self.gap,
            id,
            || self.locate_confirmed(id),
            || Ok(self.store.get_admission(id)?),
        )?;
        Ok(match state.restrict_to(&self.readiness) {
            TransactionState::Unknown => TransactionStatus::Unknown,
            TransactionState::Unavailable => TransactionStatus::Unavailable,
            TransactionState::Pending => TransactionStatus::Pending,
            TransactionState::Included(location) | TransactionState::Confirmed(location) => {
                self.get_applied_status(id, location)?
            }
            TransactionState::Expired(Expiry { reason, is_final }) => {
                let is_final = is_final && self.state.database.is_expiry_durable(id);
                TransactionStatus::Expired { reason, is_final }
            }
        })
    }

    fn report_pending(&self, detail: PendingDetail, is_tracked: bool) -> PendingReport {
        PendingReport {
            stage: match detail.stage {
                PendingStage::Queued => Stage::Queued,
                PendingStage::Bundled => Stage::Bundled,
                PendingStage::Announced(id) if self.state.activity.lock().is_certified(id) => {
                    Stage::Certified
                }
                PendingStage::Announced(_) => Stage::Announced,
            },
            tracked: is_tracked,
            suspended: detail.is_suspended,
            conflict: detail.conflict.map(Into::into),
        }
    }

    /// Returns the ids of the failed transactions of a block, if `record` lists them.
    pub fn list_failed_transactions(
        &self,
        record: &BlockRecord,
    ) -> ApiResult<Option<Vec<TransactionId>>> {
        Ok(match record.failed_indexes.as_deref() {
            None => None,
            Some([]) => Some(Vec::new()),
            Some(indexes) => {
                let height = record.height();
                let ids = self.get_transaction_ids(height)?;
                let select_id =
                    |&index| select_transaction_id(&ids, TransactionLocation { height, index });
                Some(indexes.iter().map(select_id).collect::<ApiResult<_>>()?)
            }
        })
    }

    fn get_applied_status(
        &self,
        id: &TransactionId,
        location: TransactionLocation,
    ) -> ApiResult<TransactionStatus> {
        let TransactionLocation { height, index } = location;
        let record = self.get_cached_block(height)?;
        let has_failed = match &record.failed_indexes {
            Some(indexes) => Some(indexes.binary_search(&index).is_ok()),
            None if self.predates_plutus(&record) => Some(false),
            None => self.derive_failure(id, location)?,
        };
        let inclusion = Inclusion {
            block_height: height,
            block_hash: record.block.hash,
            index,
            depth: self.view.tip().height - height,
        };
        Ok(match (has_failed, height <= self.view.confirmed.height) {
            (None, _) => TransactionStatus::Unavailable,
            (Some(true), is_final) => TransactionStatus::Failed {
                inclusion,
                is_final,
            },
            (Some(false), true) => TransactionStatus::Confirmed(inclusion),
            (Some(false), false) => TransactionStatus::Included(inclusion),
        })
    }

    /// Returns whether `record` is known to have protocol version 1, under which no script can fail.
    fn predates_plutus(&self, record: &BlockRecord) -> bool {
        let parameters = &self.view.confirmed.praos.context().parameters;
        let header = record.block.header.as_ref();
        parameters.ledger.execution.is_none()
            || (self.state.config.is_execution_deferred(parameters)
                && header.is_some_and(|header| header.parent_state_hash.is_some()))
    }

    /// Returns whether a transaction failed, in a block whose record has no `failed_indexes`.
    /// Without its bytes, only two outputs prove a success, because a collateral return can have any
    /// index. Otherwise it requests the block, whose outcomes the store then records.
    fn derive_failure(
        &self,
        id: &TransactionId,
        location: TransactionLocation,
    ) -> ApiResult<Option<bool>> {
        if let Ok(transaction) = self.get_transaction_at(location) {
            return Ok(Some(!transaction.is_valid()));
        }
        let record = self.get_cached_block(location.height)?;
        if let Ok(Some(has_failed)) = self.store.find_pruned_failure(&record, location.index) {
            return Ok(Some(has_failed));
        }
        for reference in [0, 1].map(|index| id.get_output_reference(index)) {
            if self.view.confirmed.ledger.get_output(&reference).is_none()
                && !self.store.is_spent(&reference, location.height)?
            {
                self.state.damaged_height.send_replace(location.height);
                return Ok(None);
            }
        }
        Ok(Some(false))
    }
}
