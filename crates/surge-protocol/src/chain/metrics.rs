//! The counters and gauges of [`Chain`].

use surge_core::{Metric, list_metrics};

use super::Chain;

impl Chain {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(list_metrics! {
            /// Height of the selected tip
            tip_height: self.view.tip().height,
            /// Adopted blocks that are not executed yet
            execution_lag_blocks: self.tree.iter_unexecuted(&self.adopted_tip).count() as u64,
            /// Height of the newest confirmed block
            confirmed_height: self.view.confirmed.height,
            /// The 95th percentile of the time from a slot until this node adopted its block, over 64 heights
            block_delay_microseconds: self.delays.compute_high_delay().as_micros() as u64,
            /// Blocks undone by a fork switch
            rolled_back_blocks_total: self.rolled_back_count,
            /// Blocks with a valid header that failed validation
            invalid_blocks_total: self.invalid_count,
        });
        metrics.extend(
            self.execution
                .void_block_counts
                .iter()
                .map(|(pool, &count)| {
                    Metric::new(
                        "void_blocks_total",
                        "Blocks whose body failed execution",
                        count,
                    )
                    .with_label("pool", pool)
                }),
        );
    }
}
