//! Builds and signs the load on a thread of its own, and releases each row when it is due.

use std::{sync::Arc, thread};

use anyhow::Result;
use surge_consensus::ChainConfig;
use tokio::sync::mpsc;

use super::{Input, RunClock};
use crate::{
    network::{LOAD_START_MS, get_load_start},
    record::{RunTime, convert_to_run_time},
    workload::{LoadItem, Workload},
};

/// Rows are built at most this long before they are due, so that refusals reach the generator
/// before it spends their outputs.
const LOOKAHEAD_MS: RunTime = 20;

/// The rows that one driver sends.
pub enum LoadSource {
    /// The whole load, built as it becomes due.
    Generated {
        workload: Arc<Workload>,
        config: Arc<ChainConfig>,
    },
    /// One host's shard. All hosts must build the same transactions, so it ignores refusals.
    Prepared(Vec<LoadItem>),
}

impl LoadSource {
    /// Returns the channel that takes the indexes of refused rows.
    pub(super) fn spawn_generator(
        self,
        clock: RunClock,
        inputs: mpsc::Sender<Input>,
    ) -> Result<std::sync::mpsc::Sender<usize>> {
        let (sender, refusals) = std::sync::mpsc::channel();
        // In a pool of one thread, signing takes no other core from the nodes.
        rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .build()?
            .spawn(move || {
                // Sending fails only when the run has ended.
                let _ = self.send_rows(clock, &inputs, &refusals);
            });
        Ok(sender)
    }

    fn send_rows(
        self,
        clock: RunClock,
        inputs: &mpsc::Sender<Input>,
        refusals: &std::sync::mpsc::Receiver<usize>,
    ) -> Result<()> {
        match self {
            Self::Prepared(items) => release_rows(clock, inputs, items),
            Self::Generated { workload, config } => {
                let mut generator = workload.generate(&config, get_load_start(&config));
                let window_starts =
                    (0..=convert_to_run_time(workload.duration())).step_by(LOOKAHEAD_MS as usize);
                let items = window_starts.flat_map(|start_ms| {
                    thread::sleep(clock.get_remaining(LOAD_START_MS + start_ms));
                    refusals
                        .try_iter()
                        .for_each(|row_index| generator.report_refusal(row_index));
                    generator.generate_until((start_ms + LOOKAHEAD_MS).into())
                });
                release_rows(clock, inputs, items)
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
