//! Builds and signs the load on a thread of its own, and releases each row when it is due.

use std::{ops::Range, sync::Arc, thread};

use anyhow::Result;
use surge_consensus::ChainConfig;
use tokio::sync::mpsc;

use super::{Input, RunClock};
use crate::{
    network::{LOAD_START_MS, get_load_start},
    record::{RunTime, convert_to_run_time},
    workload::{LoadItem, MarketEvent, RowFeedback, Workload},
};

/// Rows are built at most this long before they are due, so that feedback reaches the generator
/// before it spends their outputs.
const LOOKAHEAD_MS: RunTime = 20;

/// The rate at which one thread signs rows and has time to spare.
const ROWS_PER_THREAD_S: usize = 5_000;

/// News for the generator.
pub(super) enum Feedback {
    /// From the clients, with the index of each row.
    Rows(Vec<(u32, RowFeedback)>),
    /// From the pending feed of a market.
    Feed(u16, MarketEvent),
}

/// The rows that one driver sends.
pub enum LoadSource {
    /// The whole load, built as it becomes due.
    Generated {
        workload: Arc<Workload>,
        config: Arc<ChainConfig>,
    },
    /// One host's shard. All hosts must build the same transactions, so it ignores feedback.
    Prepared(Vec<LoadItem>),
}

impl LoadSource {
    /// Returns the channel that takes the clients' feedback.
    pub(super) fn spawn_generator(
        self,
        clock: RunClock,
        inputs: mpsc::Sender<Input>,
    ) -> Result<std::sync::mpsc::Sender<Feedback>> {
        let (sender, feedback) = std::sync::mpsc::channel();
        // Each further thread takes time from nodes on the same machine.
        let thread_count = match &self {
            Self::Generated { workload, .. } => {
                workload.compute_peak_rate() / ROWS_PER_THREAD_S + 1
            }
            Self::Prepared(_) => 1,
        };
        rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build()?
            .spawn(move || {
                // Sending fails only when the run has ended.
                let _ = self.send_rows(clock, &inputs, feedback);
            });
        Ok(sender)
    }

    fn send_rows(
        self,
        clock: RunClock,
        inputs: &mpsc::Sender<Input>,
        feedback: std::sync::mpsc::Receiver<Feedback>,
    ) -> Result<()> {
        match self {
            Self::Prepared(items) => {
                drop(feedback);
                release_rows(clock, inputs, items)
            }
            Self::Generated { workload, config } => {
                let mut generator = workload.generate(&config, get_load_start(&config));
                let mut generate_window = |start_ms: RunTime| {
                    thread::sleep(clock.get_remaining(LOAD_START_MS + start_ms));
                    for feedback in feedback.try_iter() {
                        match feedback {
                            Feedback::Rows(rows) => {
                                for (row_index, feedback) in rows {
                                    generator.apply_feedback(row_index, feedback);
                                }
                            }
                            Feedback::Feed(market, event) => {
                                generator.apply_feed_event(market, event)
                            }
                        }
                    }
                    generator.generate_until((start_ms + LOOKAHEAD_MS).into())
                };
                let end_ms =
                    (convert_to_run_time(workload.duration()) + 1).next_multiple_of(LOOKAHEAD_MS);
                let iter_windows = |period: Range<RunTime>| {
                    period
                        .step_by(LOOKAHEAD_MS as usize)
                        .take_while(|_| !inputs.is_closed())
                };
                release_rows(
                    clock,
                    inputs,
                    iter_windows(0..end_ms).flat_map(&mut generate_window),
                )?;
                // Deferred rows, replacements and settlements follow until the run ends.
                for item in
                    iter_windows(end_ms..RunTime::MAX - LOAD_START_MS).flat_map(generate_window)
                {
                    inputs.blocking_send(Input::Row(item))?;
                }
                Ok(())
            }
        }
    }
}

fn release_rows(
    clock: RunClock,
    inputs: &mpsc::Sender<Input>,
    items: impl IntoIterator<Item = LoadItem>,
) -> Result<()> {
    let mut catch_up_ms = Some(clock.now());
    for item in items {
        let due_ms = LOAD_START_MS + item.offset_ms as RunTime;
        if catch_up_ms.take_if(|time_ms| *time_ms <= due_ms).is_some() {
            inputs.blocking_send(Input::GeneratorCaughtUp)?;
        }
        thread::sleep(clock.get_remaining(due_ms));
        inputs.blocking_send(Input::Row(item))?;
    }
    Ok(inputs.blocking_send(Input::GeneratorFinished)?)
}
