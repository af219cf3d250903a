//! Follows one node's pending feed for the batcher of one market.

use std::{pin::pin, sync::mpsc::Sender};

use anyhow::Result;
use futures_util::TryStreamExt;
use surge_api::types::PendingEvent;
use surge_client::NodeApi;
use surge_ledger::Address;

use super::{generator::Feedback, observer::RECONNECT_INTERVAL};
use crate::workload::MarketEvent;

/// Passes the events about `addresses` to the generator, and reconnects whenever the stream ends.
pub(super) async fn follow_feed(
    api: NodeApi,
    market: u16,
    addresses: Vec<Address>,
    feedback: Sender<Feedback>,
) {
    let forward_events = async || -> Result<()> {
        let mut events = pin!(api.stream_pending_events(&addresses).await?);
        feedback.send(Feedback::Feed(market, MarketEvent::Connected))?;
        while let Some(event) = events.try_next().await? {
            let event = match event {
                PendingEvent::Pending { id, .. } => MarketEvent::Pending(id),
                PendingEvent::Retraction { id, .. } => MarketEvent::Retracted(id),
                PendingEvent::Included { id, .. } => MarketEvent::Included(id),
                _ => continue,
            };
            feedback.send(Feedback::Feed(market, event))?;
        }
        Ok(())
    };
    loop {
        let result = forward_events().await;
        tracing::debug!(market, ?result, "the pending feed ended");
        tokio::time::sleep(RECONNECT_INTERVAL).await;
    }
}
