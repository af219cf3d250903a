//! Keeps the history index at the confirmed block, and the unconfirmed blocks indexed in memory.
//!
//! The first query that needs the index creates it, so a node that serves none pays nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use foldhash::HashMap;
use parking_lot::Mutex;
use surge_consensus::{AppliedBlock, BlockHash, Height};
use surge_storage::{Database, HistoryIndex, IndexedBlock, IndexedRange, StorageError};

use super::INDEX_TIMEOUT;
use super::reconciliation::Agreement;
use super::terms::index_block;
use crate::ApiState;
use crate::access::Client;
use crate::chain::Chain;
use crate::error::{ApiError, ApiResult};

/// Time for which the background task holds one view of the chain.
const UPDATE_DURATION: Duration = Duration::from_millis(200);
/// Confirmed blocks that stay in memory for the feeds that are about to report them.
const CACHED_CONFIRMED_COUNT: Height = 8;

#[derive(Default)]
struct OpenIndex {
    index: Option<Arc<HistoryIndex>>,
    /// After a failure the index is reopened, or rebuilt if it is corrupt.
    failure: Option<StorageError>,
}

/// Locked while the block is indexed, which delays only the queries that need the result.
type RecentBlock = Arc<Mutex<Option<Arc<IndexedBlock>>>>;

/// The result of the background task, once the index has reached the confirmed block.
#[derive(Clone, Copy)]
struct Progress {
    base_height: Height,
    /// The end of the first update since then that did not reach it.
    lagging_since: Option<Instant>,
}

pub struct Indexer {
    progress: Mutex<Option<Progress>>,
    agreement: Mutex<Agreement>,
    open: Mutex<OpenIndex>,
    /// Held while the index is written.
    writer: Mutex<()>,
    recent_blocks: Mutex<HashMap<(Height, BlockHash), RecentBlock>>,
}

impl Indexer {
    pub fn new(confirmed: Arc<AppliedBlock>) -> Self {
        Self {
            agreement: Mutex::new(Agreement::Unknown(confirmed)),
            progress: Mutex::default(),
            open: Mutex::default(),
            writer: Mutex::default(),
            recent_blocks: Mutex::default(),
        }
    }

    pub(super) fn report_failure(&self, error: StorageError) -> ApiError {
        tracing::warn!(%error, "the history index failed");
        let response = ApiError::unavailable(format!("the history index failed: {error}"));
        self.open.lock().failure = Some(error);
        response
    }

    /// Returns `None` until a query has enabled the index.
    pub fn open_index(
        &self,
        database: &Database,
    ) -> Result<Option<Arc<HistoryIndex>>, StorageError> {
        let (path, mut open) = (database.get_history_path(), self.open.lock());
        match &open.index {
            Some(index) if open.failure.is_none() => return Ok(Some(index.clone())),
            Some(index) if Arc::strong_count(index) > 1 => return Err(StorageError::Closed),
            None if !path.try_exists()? => return Ok(None),
            _ => open.index = None,
        }
        let index = database.open_history_index(open.failure.take());
        Ok(Some(open.index.insert(index?.into()).clone()))
    }

    /// Indexes confirmed blocks for up to `duration`, and returns the index with the range that it has.
    pub(super) fn update_index(
        &self,
        chain: &Chain,
        duration: Duration,
    ) -> ApiResult<(Arc<HistoryIndex>, Option<IndexedRange>)> {
        let deadline = Instant::now() + duration;
        let index = self.open_index(&chain.state.database)?.ok_or_else(|| {
            let message = "this node has no history index, and a web page or an unknown `Host` cannot create it without a token; request /api/v0/epochs/latest once on the node's machine";
            ApiError::new(StatusCode::FORBIDDEN, message)
        })?;
        loop {
            let is_compared = self.find_comparison_start(chain).is_none();
            let range = index
                .get_range()
                .map_err(|error| self.report_failure(error))?
                .filter(|_| is_compared);
            if range.is_some_and(|range| range.height >= chain.view.confirmed.height)
                || Instant::now() > deadline
            {
                return Ok((index, range));
            }
            if let Some(_writer) = self.writer.try_lock_until(deadline) {
                if let Some(previous) = self.find_comparison_start(chain) {
                    let is_ahead = self.reconcile_index(chain, &index, &previous)?;
                    *self.agreement.lock() = match is_ahead {
                        true => Agreement::Partial(chain.view.confirmed.clone()),
                        false => Agreement::Complete,
                    };
                }
                self.extend_index(chain, &index)?;
            }
        }
    }

    fn find_comparison_start(&self, chain: &Chain) -> Option<Arc<AppliedBlock>> {
        (self.agreement.lock()).find_comparison_start(chain.view.confirmed.height)
    }

    fn extend_index(&self, chain: &Chain, index: &HistoryIndex) -> ApiResult<()> {
        let (report_failure, confirmed) =
            (|error| self.report_failure(error), &chain.view.confirmed);
        let height = match index.get_range().map_err(report_failure)? {
            Some(range) if range.height >= confirmed.height => return Ok(()),
            Some(range) => range.height + 1,
            None => {
                index
                    .set_block_hash(0, chain.get_block_hash(0)?)
                    .map_err(report_failure)?;
                return index
                    .set_base(0, chain.state.genesis.iter_owners())
                    .map_err(report_failure);
            }
        };
        let record = chain.get_block(height)?;
        let append_block = |block: &IndexedBlock| {
            index.set_block_hash(height, record.block.hash)?;
            index.append_block(block)
        };
        let cached = self.find_recent_block(height, record.block.hash);
        let result = match cached.ok_or_else(|| chain.decode_block_transactions(&record)) {
            Ok(block) => append_block(&block),
            Err(Ok(transactions)) => {
                let get_owner = |reference: &_| index.get_owner(reference).map_err(report_failure);
                append_block(&index_block(&transactions, get_owner)?)
            }
            Err(Err(error)) if error.status == StatusCode::GONE => {
                index
                    .set_block_hash(confirmed.height, confirmed.hash)
                    .map_err(report_failure)?;
                let outputs = confirmed.ledger.iter_outputs();
                index.set_base(
                    confirmed.height,
                    outputs.map(|(reference, output)| (reference, output.address())),
                )
            }
            Err(Err(error)) => return Err(error),
        };
        result.map_err(report_failure)
    }

    fn find_recent_block(&self, height: Height, hash: BlockHash) -> Option<Arc<IndexedBlock>> {
        let entry = self.recent_blocks.lock().get(&(height, hash))?.clone();
        entry.lock().clone()
    }

    /// Returns the block at `height` if it is unconfirmed, or confirmed and still in memory.
    pub(super) fn get_recent_block(
        &self,
        chain: &Chain,
        height: Height,
        hash: BlockHash,
    ) -> ApiResult<Option<Arc<IndexedBlock>>> {
        let Some(parent) = chain.view.get_block(height - 1) else {
            return Ok(self.find_recent_block(height, hash));
        };
        let entry = Arc::clone(self.recent_blocks.lock().entry((height, hash)).or_default());
        let mut entry = entry.lock();
        if entry.is_some() {
            return Ok(entry.clone());
        }
        let get_owner = |reference: &_| match parent.ledger.get_output(reference) {
            Some(output) => Ok(output.address()),
            None => Err(ApiError::unavailable(format!(
                "cannot read output {reference}"
            ))),
        };
        let transactions = chain.decode_block_transactions(&chain.get_block(height)?)?;
        *entry = Some(index_block(&transactions, get_owner)?.into());
        (self.recent_blocks.lock())
            .retain(|(height, _), _| height + CACHED_CONFIRMED_COUNT > chain.view.confirmed.height);
        Ok(entry.clone())
    }
}

/// Makes the node create the index and maintain it for good, if `client` may ask for that.
pub fn enable_history(state: &ApiState, client: &Client) -> ApiResult<()> {
    if client.may_create_index && state.indexer.open.lock().index.is_none() {
        std::fs::create_dir_all(state.database.get_history_path()).map_err(StorageError::Io)?;
        // Wakes the background task.
        state.view.send_modify(|_| {});
    }
    Ok(())
}

/// Fails with 503 unless the index has every block, and lags less than a query waits for it.
pub fn require_current_index(state: &ApiState) -> ApiResult<()> {
    let progress = *state.indexer.progress.lock();
    let is_current = |progress: &Progress| {
        (progress.lagging_since).is_none_or(|start| start.elapsed() < INDEX_TIMEOUT)
    };
    Err(ApiError::unavailable(match progress.filter(is_current) {
        Some(Progress { base_height: 0, .. }) => return Ok(()),
        Some(Progress { base_height, .. }) => {
            format!("this node pruned the blocks up to height {base_height} before it indexed them")
        }
        None if state.database.get_history_path().exists() => {
            "the history index has not reached the confirmed block".into()
        }
        None => "this node has no history index; send this request once with a token".into(),
    }))
}

/// Follows the chain once the index exists, so that queries rarely have to.
pub async fn maintain_history(state: Arc<ApiState>) {
    let update = |state: Arc<ApiState>| {
        if !state
            .database
            .get_history_path()
            .try_exists()
            .map_err(StorageError::Io)?
        {
            *state.indexer.agreement.lock() = Agreement::Complete;
            return Ok(true);
        }
        let chain = Chain::new(&state, state.get_view())?;
        let (index, range) = state.indexer.update_index(&chain, UPDATE_DURATION)?;
        (state.api_metrics).set_history_index_height(range.map_or(0, |range| range.height));
        let is_current = range.is_some_and(|range| range.height >= chain.view.confirmed.height);
        // Pruning must not rely on blocks that the index may yet lose.
        if is_current && matches!(*state.indexer.agreement.lock(), Agreement::Complete) {
            let result = state.database.commit_history_index(&index);
            result.map_err(|error| state.indexer.report_failure(error))?;
            chain.read_history()?;
        }
        if let Some(range) = range.filter(|_| is_current) {
            *state.indexer.progress.lock() = Some(Progress {
                base_height: range.base_height,
                lagging_since: None,
            });
        }
        ApiResult::Ok(is_current)
    };
    let mut receiver = state.view.subscribe();
    receiver.mark_changed();
    while receiver.changed().await.is_ok() {
        let task_state = state.clone();
        match tokio::task::spawn_blocking(move || update(task_state)).await {
            Ok(Ok(true)) => continue,
            Ok(Ok(false)) => receiver.mark_changed(),
            // The next query or change of the view repeats the update.
            _ => {}
        }
        if let Some(progress) = &mut *state.indexer.progress.lock() {
            progress.lagging_since.get_or_insert_with(Instant::now);
        }
    }
}
