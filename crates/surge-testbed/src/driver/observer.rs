//! Watches one node across its restarts: its event stream, its liveness and its counters.

use std::{pin::pin, time::Duration};

use anyhow::Result;
use futures_util::TryStreamExt;
use prometheus_parse::{Scrape, Value};
use surge_node::api::types::ChainEvent;
use tokio::{sync::mpsc, time::sleep};

use super::{Input, NodeApi, RunClock};
use crate::{
    client::SAMPLE_INTERVAL,
    network::LOAD_START_MS,
    record::{CounterSample, NodeEvent, NodeEventKind, RunTime, convert_to_run_time},
};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Observer {
    pub node: usize,
    pub api: NodeApi,
    pub clock: RunClock,
    pub inputs: mpsc::Sender<Input>,
}

impl Observer {
    /// Follows the event stream, and reconnects whenever it ends.
    pub async fn watch_events(self) -> Result<()> {
        loop {
            if let Ok(events) = self.api.stream_events().await {
                self.report_event(None, NodeEventKind::Connected).await?;
                let forward_events = async {
                    let mut events = pin!(events);
                    while let Some(event) = events.try_next().await? {
                        let (unix_ms, kind) = convert_event(event);
                        self.report_event(unix_ms, kind).await?;
                    }
                    Ok(())
                };
                let result = tokio::select! {
                    result = forward_events => result,
                    result = self.probe_liveness() => result,
                };
                tracing::debug!(node = self.node, ?result, "the event stream ended");
                self.report_event(None, NodeEventKind::Unreachable).await?;
            }
            sleep(RECONNECT_INTERVAL).await;
        }
    }

    /// Detects a suspended node, whose event stream stays open.
    async fn probe_liveness(&self) -> Result<()> {
        let mut previous = NodeEventKind::Reachable;
        loop {
            sleep(PROBE_INTERVAL).await;
            let kind = match self.api.get_status().await {
                Ok(_) => NodeEventKind::Reachable,
                Err(_) => NodeEventKind::Unreachable,
            };
            if std::mem::replace(&mut previous, kind) != kind {
                self.report_event(None, kind).await?;
            }
        }
    }

    async fn report_event(&self, unix_ms: Option<u64>, kind: NodeEventKind) -> Result<()> {
        let at_ms = unix_ms.map_or(self.clock.now(), |unix_ms| {
            self.clock.convert_unix_ms(unix_ms)
        });
        Ok(self
            .inputs
            .send(Input::NodeEvent(self.node, NodeEvent { at_ms, kind }))
            .await?)
    }

    /// Samples the counters at multiples of the sample interval from the start of the load.
    pub async fn watch_counters(self) -> Result<()> {
        let interval_ms = convert_to_run_time(SAMPLE_INTERVAL);
        let mut sample_ms = LOAD_START_MS % interval_ms;
        loop {
            let remaining = self.clock.get_remaining(sample_ms);
            if !remaining.is_zero() {
                sleep(remaining).await;
                if let Ok(sample) = fetch_sample(&self.api, self.clock).await {
                    self.inputs.send(Input::Sample(self.node, sample)).await?;
                }
            }
            sample_ms += interval_ms;
        }
    }
}

/// Returns the event's Unix time, if the node knows it, and its contents.
fn convert_event(event: ChainEvent) -> (Option<u64>, NodeEventKind) {
    match event {
        ChainEvent::Block(block) => (
            block.adopted_at_ms,
            NodeEventKind::Block {
                point: block.point,
                parent_hash: block.parent_hash,
            },
        ),
        ChainEvent::Rollback(event) => (Some(event.at_ms), NodeEventKind::Rollback(event.point)),
        ChainEvent::Confirmation(event) => {
            (Some(event.at_ms), NodeEventKind::Confirmation(event.point))
        }
        ChainEvent::Sync { synced, at_ms } => {
            (Some(at_ms), NodeEventKind::Sync { is_synced: synced })
        }
    }
}

async fn fetch_sample(api: &NodeApi, clock: RunClock) -> Result<CounterSample> {
    let body = api.get_bytes("/metrics").await?;
    parse_sample(str::from_utf8(&body)?, clock.now())
}

fn parse_sample(text: &str, at_ms: RunTime) -> Result<CounterSample> {
    let mut sample = CounterSample {
        at_ms,
        ..CounterSample::default()
    };
    for metric in Scrape::parse(text.lines().map(|line| Ok(line.into())))?.samples {
        let (Value::Counter(value) | Value::Gauge(value)) = metric.value else {
            continue;
        };
        let count = value as u64;
        match (
            metric.metric.as_str(),
            metric.labels.get("direction"),
            metric.labels.get("kind"),
        ) {
            ("surge_ip_bytes_total", Some("received"), _) => sample.received_ip_bytes = count,
            ("surge_ip_bytes_total", Some("sent"), _) => sample.sent_ip_bytes = count,
            ("surge_message_bytes_total", Some("received"), Some(kind)) => {
                sample.received_bytes_by_kind.insert(kind.into(), count);
            }
            ("surge_ebs_announced_total", ..) => sample.announced_eb_count = count,
            ("surge_ebs_certified_total", ..) => sample.certified_eb_count = count,
            ("process_cpu_seconds_total", ..) => sample.cpu_ms = (value * 1_000.0) as u64,
            ("process_resident_memory_bytes", ..) => sample.peak_rss_bytes = count,
            _ => {}
        }
    }
    Ok(sample)
}
