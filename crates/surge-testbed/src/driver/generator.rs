//! Builds and signs the load on a thread of its own, and releases each row when it is due.

use std::{sync::Arc, thread};

use anyhow::Result;
use surge_consensus::ChainConfig;
use tokio::sync::mpsc;

use super::{Input, RunClock};
use crate::{
    hosts::Shard,
    network::{LOAD_START_MS, get_load_start},
    record::{RunTime, convert_to_run_time},
    workload::Workload,
};

/// Rows are built at most this long before they are due, so that refusals reach the generator
/// before it spends their outputs.
const LOOKAHEAD_MS: RunTime = 20;

/// The rows that one driver sends.
pub struct LoadSource {
    pub workload: Arc<Workload>,
    pub config: Arc<ChainConfig>,
    /// `None` selects the whole load.
    pub shard: Option<Shard>,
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
        &self,
        clock: RunClock,
        inputs: &mpsc::Sender<Input>,
        refusals: &std::sync::mpsc::Receiver<usize>,
    ) -> Result<()> {
        let mut generator = self
            .workload
            .generate(&self.config, get_load_start(&self.config));
        if let Some(shard) = &self.shard {
            generator.set_filter(|offset_ms, node| {
                shard.map.get_host(offset_ms, node) == shard.host_index
            });
        }
        let mut catch_up_ms = Some(clock.now());
        let duration_ms = convert_to_run_time(self.workload.duration());
        for start_ms in (0..=duration_ms).step_by(LOOKAHEAD_MS as usize) {
            if catch_up_ms
                .take_if(|time_ms| *time_ms <= LOAD_START_MS + start_ms)
                .is_some()
            {
                inputs.blocking_send(Input::GeneratorCaughtUp)?;
            }
            thread::sleep(clock.get_remaining(LOAD_START_MS + start_ms));
            // The generators of all hosts must build the same transactions, so they take no feedback.
            for row_index in refusals.try_iter().filter(|_| self.shard.is_none()) {
                generator.report_refusal(row_index);
            }
            for item in generator.generate_until((start_ms + LOOKAHEAD_MS).into()) {
                thread::sleep(clock.get_remaining(LOAD_START_MS + item.offset_ms as RunTime));
                inputs.blocking_send(Input::Row(item))?;
            }
        }
        Ok(inputs.blocking_send(Input::GeneratorFinished)?)
    }
}
