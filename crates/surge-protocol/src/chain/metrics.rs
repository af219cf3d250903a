//! The counters and gauges of [`Chain`].

use super::Chain;
use crate::Metric;

impl Chain {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend([
            Metric::new(
                "tip_height",
                "Height of the selected tip",
                self.view.tip().height,
            ),
            Metric::new(
                "execution_lag_blocks",
                "Adopted blocks that are not executed yet",
                self.tree.iter_unexecuted(&self.adopted_tip).count() as u64,
            ),
            Metric::new(
                "confirmed_height",
                "Height of the newest confirmed block",
                self.view.confirmed.height,
            ),
            Metric::new(
                "rolled_back_blocks_total",
                "Blocks undone by a fork switch",
                self.rolled_back_count,
            ),
            Metric::new(
                "invalid_blocks_total",
                "Blocks with a valid header that failed validation",
                self.invalid_count,
            ),
        ]);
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
