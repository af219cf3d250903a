//! The counters and gauges of [`Endorsement`].

use super::Endorsement;
use crate::Metric;

impl Endorsement {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend([
            Metric::new(
                "ebs_announced_total",
                "EB announcements received",
                self.announced_count,
            ),
            Metric::new(
                "ebs_approved_total",
                "EBs that met every voting condition in time, even if already certified",
                self.approved_count,
            ),
            Metric::new(
                "ebs_missed_total",
                "Abstentions, except from invalid, equivocated and abandoned EBs",
                (self.abstention_counts.iter())
                    .filter(|(reason, _)| !reason.is_caused_by_producer())
                    .map(|(_, count)| count)
                    .sum(),
            ),
            Metric::new(
                "ebs_certified_total",
                "EB certificates received",
                self.certified_count,
            ),
            Metric::new(
                "eb_certification_ms_total",
                "Sum of the ages at which EBs were certified",
                self.certification_time.as_millis() as u64,
            ),
            Metric::new(
                "invalid_ebs_total",
                "EBs that failed validation",
                self.invalid_count,
            ),
            Metric::new(
                "live_branch_ebs",
                "Uncommitted EBs on the live branch",
                self.live_branch.len() as u64,
            ),
        ]);
        metrics.extend(self.abstention_counts.iter().map(|(reason, &count)| {
            Metric::new(
                "eb_abstentions_total",
                "EBs that failed a voting condition",
                count,
            )
            .with_label("reason", reason)
        }));
        metrics.extend(self.equivocations.counts.iter().map(|(pool, &count)| {
            Metric::new(
                "equivocations_total",
                "Elections with conflicting signatures",
                count,
            )
            .with_label("pool", pool)
        }));
        metrics.extend(self.conflicting_block_counts.iter().map(|(pool, &count)| {
            Metric::new(
                "conflicting_blocks_total",
                "Ranking blocks that invalidated a certified EB",
                count,
            )
            .with_label("pool", pool)
        }));
    }
}
