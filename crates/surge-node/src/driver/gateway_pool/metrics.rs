//! The metrics of a pool's member. Other nodes do not have them.

use std::{sync::Arc, time::Duration};

use prometheus::{Histogram, IntGauge};
use surge_gateway_pool::{Member, MemberReport};

use crate::metrics::Metrics;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

type Field = fn(&MemberReport) -> u64;

const GAUGES: [(&str, &str, Field); 8] = [
    (
        "available",
        "Whether the gateway is up to date with a majority of its pool",
        |report| report.is_available.into(),
    ),
    (
        "leader",
        "Whether the gateway decides and releases the pool's transactions",
        |report| report.is_leader.into(),
    ),
    (
        "recovering",
        "Whether the gateway has lost its log, and does not vote yet",
        |report| report.is_recovering.into(),
    ),
    (
        "term",
        "The Raft term, which grows with each election",
        |report| report.term,
    ),
    ("members", "Configured members of the pool", |report| {
        report.member_count
    }),
    (
        "reachable_members",
        "Members that answer this gateway, including itself",
        |report| report.reachable_count,
    ),
    (
        "log_bytes",
        "Size of the replicated log in memory",
        |report| report.log_bytes,
    ),
    (
        "unapplied_entries",
        "Entries of the log that the store does not have yet",
        |report| report.unapplied_count,
    ),
];

pub struct PoolMetrics {
    gauges: Vec<(IntGauge, Field)>,
    pub submission_seconds: Histogram,
    pub read_seconds: Histogram,
}

impl PoolMetrics {
    pub fn register(metrics: &Metrics) -> prometheus::Result<Self> {
        let gauges = GAUGES.into_iter().map(|(name, help, field)| {
            let gauge = IntGauge::new(format!("surge_gateway_pool_{name}"), help)?;
            Ok((metrics.register(gauge)?, field))
        });
        let durations = metrics.register_durations(
            "surge_gateway_pool_wait_seconds",
            "Time that a request waited for the gateway pool",
            "request",
        )?;
        Ok(Self {
            gauges: gauges.collect::<prometheus::Result<_>>()?,
            submission_seconds: durations.with_label_values(&["submission"]),
            read_seconds: durations.with_label_values(&["query"]),
        })
    }

    pub async fn publish_reports(self: Arc<Self>, member: Arc<Member>) {
        loop {
            let report = member.get_report();
            (self.gauges.iter())
                .for_each(|(gauge, get_value)| gauge.set(get_value(&report) as i64));
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }
}
