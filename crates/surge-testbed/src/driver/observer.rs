//! Watches one node across its restarts: its event stream, its liveness, its counters and its EBs.

use std::{pin::pin, time::Duration};

use anyhow::Result;
use futures_util::TryStreamExt;
use surge_api::types::{ActivityReport, ChainEvent};
use surge_client::NodeApi;
use tokio::{sync::mpsc, time::sleep};

use super::{Input, RunClock, metrics};
use crate::{
    client::{METRICS_INTERVAL, SAMPLE_INTERVAL},
    network::LOAD_START_MS,
    record::{EbEvent, EbPhase, NodeEvent, NodeEventKind, RunTime, convert_to_run_time},
};

pub(super) const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Time between the samples of consecutive nodes. Parsing hundreds at once would delay the load.
const SAMPLE_STAGGER_MS: RunTime = 15;
/// A node lists its newest 64 EBs, so each stays listed for several of these periods.
const EB_POLL_INTERVAL: Duration = Duration::from_secs(5);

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
                        if let ChainEvent::Block(block) = &event
                            && let Some(unix_ms) = block.selected_at_ms
                        {
                            let at_ms = self.clock.convert_unix_ms(unix_ms);
                            self.inputs
                                .send(Input::Adoption(self.node, block.point.hash, at_ms))
                                .await?;
                        }
                        let (unix_ms, kind) = convert_event(event);
                        self.report_event(unix_ms, kind).await?;
                    }
                    Ok(())
                };
                let result = tokio::select! {
                    result = forward_events => result,
                    result = self.probe_liveness() => result,
                    result = self.probe_readiness() => result,
                };
                tracing::debug!(node = self.node, ?result, "the event stream ended");
                self.report_event(None, NodeEventKind::Unreachable).await?;
            }
            sleep(RECONNECT_INTERVAL).await;
        }
    }

    /// Detects a suspended node, whose event stream stays open, and follows its backfill.
    async fn probe_liveness(&self) -> Result<()> {
        let mut previous = NodeEventKind::Reachable;
        loop {
            sleep(PROBE_INTERVAL).await;
            let kind = match self.api.get_status().await {
                Ok(status) => {
                    self.inputs
                        .send(Input::BackfillBlockCount(
                            self.node,
                            status.backfill_block_count,
                        ))
                        .await?;
                    NodeEventKind::Reachable
                }
                Err(_) => NodeEventKind::Unreachable,
            };
            if std::mem::replace(&mut previous, kind) != kind {
                self.report_event(None, kind).await?;
            }
        }
    }

    async fn probe_readiness(&self) -> Result<()> {
        let mut was_ready = true;
        loop {
            if let Ok(is_ready) = self.api.is_ready().await
                && std::mem::replace(&mut was_ready, is_ready) != is_ready
            {
                self.report_event(None, NodeEventKind::Readiness { is_ready })
                    .await?;
            }
            sleep(PROBE_INTERVAL).await;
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

    /// Reads when the node finished each phase of its newest endorser blocks.
    pub async fn watch_ebs(self) -> Result<()> {
        let stagger_ms =
            self.node as RunTime * SAMPLE_STAGGER_MS % convert_to_run_time(EB_POLL_INTERVAL);
        sleep(Duration::from_millis(stagger_ms.into())).await;
        loop {
            sleep(EB_POLL_INTERVAL).await;
            let Ok(activity) = self.api.get_json::<ActivityReport>("/v1/activity").await else {
                continue;
            };
            let events = activity.endorser_blocks.iter().rev().flat_map(|eb| {
                let phases = [
                    (EbPhase::Announced, Some(eb.announced_at_ms)),
                    (EbPhase::Validated, eb.validated_at_ms),
                    (EbPhase::Voted, eb.voted_at_ms),
                    (EbPhase::Certified, eb.certified_at_ms),
                ];
                phases.into_iter().filter_map(|(phase, unix_ms)| {
                    let (id, slot) = (eb.announcement_id, Some(eb.slot));
                    Some((
                        self.clock.convert_unix_ms(unix_ms?),
                        EbEvent { id, phase, slot },
                    ))
                })
            });
            let input = Input::EbEvents(self.node, events.collect());
            self.inputs.send(input).await?;
        }
    }

    /// Samples the counters at multiples of the sample interval from the start of the load.
    pub async fn watch_counters(self) -> Result<()> {
        let interval_ms = convert_to_run_time(SAMPLE_INTERVAL);
        let stagger_ms = self.node as RunTime * SAMPLE_STAGGER_MS % interval_ms;
        let mut sample_ms = LOAD_START_MS % interval_ms;
        loop {
            let remaining = self.clock.get_remaining(sample_ms + stagger_ms);
            if !remaining.is_zero() {
                sleep(remaining).await;
                if let Ok(scrape) = metrics::fetch_metrics(&self.api).await {
                    let sample = metrics::extract_counters(&scrape, self.clock.now());
                    self.inputs.send(Input::Sample(self.node, sample)).await?;
                    if sample_ms
                        .abs_diff(LOAD_START_MS)
                        .is_multiple_of(convert_to_run_time(METRICS_INTERVAL))
                    {
                        let values = metrics::extract_values(&scrape);
                        self.inputs.send(Input::Metrics(self.node, values)).await?;
                    }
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
