//! The clients' history without what the scenario determines, for saving and resuming.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Client, METRICS_INTERVAL, ObservedBlock, SAMPLE_INTERVAL, submission::create_row};
use crate::{
    network::LOAD_START_MS,
    record::{
        Attempt, ChainBlock, CounterSample, Landing, NodeRecord, ReportedStatus, RowRecord,
        RunTime, StatusSample, convert_to_run_time,
    },
    workload::LoadItem,
};

/// A reduced record rounds the times of an attempt down to multiples of this.
const REDUCED_RESOLUTION_MS: RunTime = 1_000;
/// A reduced record keeps about this many ordinary status samples, and as many suspicious ones.
const REDUCED_SAMPLE_COUNT: usize = 100;
/// A reduced record keeps the phases of one in this many EBs. Every host selects the same ones.
const REDUCED_EB_STRIDE: u32 = 4;

/// Everything that a [`Client`] has recorded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredHistory {
    /// In the order in which the generator yields the rows.
    pub rows: Vec<StoredRow>,
    /// The observed nodes, with their indexes.
    pub nodes: Vec<(usize, NodeRecord)>,
    pub chain: Vec<ChainBlock>,
    pub status_samples: Vec<StatusSample>,
}

/// The history of one row. The generator reproduces its index, time, kind, ids and sizes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredRow(SmallVec<[StoredSubmission; 1]>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct StoredSubmission {
    /// Their times count from the row's scheduled time.
    attempts: SmallVec<[Attempt; 1]>,
    landing: Option<Landing>,
}

impl StoredSubmission {
    fn map_times(&mut self, convert: impl Fn(RunTime) -> RunTime) {
        for attempt in &mut self.attempts {
            attempt.sent_ms = convert(attempt.sent_ms);
            attempt.answered_ms = convert(attempt.answered_ms);
        }
    }

    fn reduce(&mut self) {
        self.map_times(|time_ms| time_ms - time_ms % REDUCED_RESOLUTION_MS);
        let Some(landing) = &mut self.landing else {
            return;
        };
        // Subtracting the block's index from each reported one keeps every disagreement.
        let landed_index = std::mem::take(&mut landing.position.index);
        for status in self
            .attempts
            .iter_mut()
            .filter_map(|attempt| attempt.final_status.as_mut())
        {
            if let ReportedStatus::Included(position)
            | ReportedStatus::Confirmed(position)
            | ReportedStatus::Failed { position, .. } = status
            {
                position.index = position.index.wrapping_sub(landed_index);
            }
        }
    }
}

impl StoredRow {
    fn new(row: &RowRecord) -> Self {
        let submissions = row.submissions.iter().map(|submission| {
            let mut stored = StoredSubmission {
                attempts: submission.attempts.clone(),
                landing: submission.landing,
            };
            stored.map_times(|time_ms| time_ms.saturating_sub(row.scheduled_ms));
            stored
        });
        Self(submissions.collect())
    }

    /// Joins the history with its `row`, of which nothing was sent yet.
    pub fn into_record(self, mut row: RowRecord) -> RowRecord {
        for (submission, mut stored) in row.submissions.iter_mut().zip(self.0) {
            stored.map_times(|time_ms| time_ms.saturating_add(row.scheduled_ms));
            (submission.attempts, submission.landing) = (stored.attempts, stored.landing);
        }
        row
    }
}

impl StoredHistory {
    /// Drops the incompressible detail on which no latency or promise depends.
    pub fn reduce(&mut self) {
        for (_, node) in &mut self.nodes {
            node.samples = reduce_samples(&node.samples);
            node.ebs
                .retain(|eb| eb.id_prefix.is_multiple_of(REDUCED_EB_STRIDE));
        }
        self.rows
            .iter_mut()
            .flat_map(|row| &mut row.0)
            .for_each(StoredSubmission::reduce);
        let stride = self.status_samples.len() / REDUCED_SAMPLE_COUNT + 1;
        let (mut index, mut unknown_count) = (0, 0);
        self.status_samples.retain(|sample| {
            let is_unknown = matches!(
                sample.status,
                ReportedStatus::Unknown | ReportedStatus::Rejected
            );
            index += 1;
            unknown_count += usize::from(is_unknown);
            index % stride == 0 || (is_unknown && unknown_count <= REDUCED_SAMPLE_COUNT)
        });
    }
}

/// Keeps the last sample of each interval, with the interval's largest resident set.
fn reduce_samples(samples: &[CounterSample]) -> Vec<CounterSample> {
    // An interval ends just after the sample at a multiple of its length from the load's start.
    let get_interval = |sample: &CounterSample| {
        let offset_ms = sample
            .at_ms
            .saturating_sub(LOAD_START_MS + convert_to_run_time(SAMPLE_INTERVAL / 2));
        offset_ms.div_ceil(convert_to_run_time(METRICS_INTERVAL))
    };
    let intervals = samples.chunk_by(|left, right| get_interval(left) == get_interval(right));
    let reduce_interval = |samples: &[CounterSample]| {
        Some(CounterSample {
            peak_rss_bytes: samples.iter().map(|sample| sample.peak_rss_bytes).max()?,
            ..samples.last()?.clone()
        })
    };
    intervals.filter_map(reduce_interval).collect()
}

impl Client {
    /// Returns a copy of the history so far.
    pub fn get_history(&self) -> StoredHistory {
        let nodes = self
            .nodes
            .iter()
            .enumerate()
            .filter(|(_, node)| node.is_observed());
        StoredHistory {
            rows: self.rows.iter().map(StoredRow::new).collect(),
            nodes: nodes
                .map(|(index, node)| (index, node.record.clone()))
                .collect(),
            chain: self.chain.clone(),
            status_samples: self.status_samples.clone(),
        }
    }

    /// Continues `history` in a new client. Returns the rows to pass to [`Self::restore_row`].
    pub fn restore_history(&mut self, history: StoredHistory) -> Vec<StoredRow> {
        for (index, record) in history.nodes {
            let node = &mut self.nodes[index];
            record
                .events
                .into_iter()
                .for_each(|event| node.add_event(event));
            node.restore_samples(record.samples);
        }
        self.blocks.extend(
            history
                .chain
                .iter()
                .map(|block| (block.point.hash, ObservedBlock::new(block.eb_count))),
        );
        self.chain = history.chain;
        self.status_samples = history.status_samples;
        history.rows
    }

    /// Continues a row that an earlier client started, and sends again what had no final answer.
    pub fn restore_row(&mut self, item: LoadItem, stored: StoredRow) {
        for (key, _) in self.open_row(stored.into_record(create_row(&item)), item) {
            let submission = key.get(&self.rows);
            if let Some(landing) = submission.landing
                && let Some(block) = self
                    .blocks
                    .get_mut(&self.chain[landing.position.height as usize - 1].point.hash)
            {
                block.add_landing(key, landing);
                self.unsettled_landed_rows.push(key.row);
            }
            self.schedule_next_attempt(key);
        }
    }
}
