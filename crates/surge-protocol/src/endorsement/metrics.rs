//! The counters and gauges of [`Endorsement`].

use surge_core::{Metric, list_metrics};

use super::Endorsement;

impl Endorsement {
    pub fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(list_metrics! {
            /// EB announcements received
            ebs_announced_total: self.announced_count,
            /// EBs that met every voting condition in time, even if already certified
            ebs_approved_total: self.approved_count,
            /// Abstentions, except from invalid, equivocated and uncertified abandoned EBs
            ebs_missed_total: (self.abstention_counts.iter())
                .filter(|(reason, _)| !reason.is_caused_by_producer())
                .map(|(_, count)| count)
                .sum::<u64>() + self.certified_off_branch_count,
            /// EB certificates received
            ebs_certified_total: self.certified_count,
            /// Announcements whose echo certificate ended the equivocation wait
            echo_certificates_total: self.echo_certificate_count,
            /// Sum of the ages at which EBs were certified
            eb_certification_ms_total: self.certification_time.as_millis() as u64,
            /// EBs that failed validation
            invalid_ebs_total: self.invalid_count,
            /// Uncommitted EBs on the live branch
            live_branch_ebs: self.live_branch.len() as u64,
        });
        metrics.extend(self.turnout.estimate_stake_percent().map(|percent| {
            Metric::new(
                "voting_stake_percent",
                "Stake of the pools that have signed a twentieth of the recent EB certificates",
                percent,
            )
        }));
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
