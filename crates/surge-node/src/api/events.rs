//! The event stream of one client.
//!
//! There is no event log. An event's id is the client's position on the chain, and the next events
//! are computed from that position and the current chain. A client can therefore resume after any
//! delay, across restarts and on another node, and a slow client costs no memory.

use std::{fmt, str::FromStr, sync::Arc};

use futures_util::{Stream, StreamExt, stream};
use surge_consensus::{BlockHash, Height};
use tokio::sync::watch;

use super::chain::Chain;
use super::error::{ApiError, ApiResult};
use super::state::{ApiState, NodeView, QueryClass, to_unix_ms};
use super::types::{BlockEvent, BlockPoint, ChainEvent, PointEvent};
use crate::get_time;

/// Most events that are computed at once for one client.
const MAX_BATCH_COUNT: usize = 256;

/// The tip and the confirmed height that a client knows.
#[derive(Clone, Copy)]
pub struct Cursor {
    confirmed_height: Height,
    height: Height,
    hash: BlockHash,
}

impl From<BlockPoint> for Cursor {
    /// Starts after the confirmed block `point`.
    fn from(point: BlockPoint) -> Self {
        Self {
            confirmed_height: point.height,
            height: point.height,
            hash: point.hash,
        }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}-{}-{}",
            self.confirmed_height, self.height, self.hash
        )
    }
}

impl FromStr for Cursor {
    type Err = ApiError;

    fn from_str(text: &str) -> ApiResult<Self> {
        let parse_parts = |mut parts: std::str::SplitN<'_, char>| {
            let cursor = Self {
                confirmed_height: parts.next()?.parse().ok()?,
                height: parts.next()?.parse().ok()?,
                hash: parts.next()?.parse().ok()?,
            };
            (cursor.confirmed_height <= cursor.height).then_some(cursor)
        };
        parse_parts(text.splitn(3, '-')).ok_or_else(|| {
            ApiError::bad_request(format!("Last-Event-ID `{text}` is not the id of an event"))
        })
    }
}

impl Cursor {
    /// Moves one step toward the state of `chain`, and returns the event for that step.
    fn advance(&mut self, chain: &Chain, is_synced: bool) -> ApiResult<Option<ChainEvent>> {
        let tip_height = chain.view.tip().height;
        let describe_point = |point| PointEvent {
            point,
            at_ms: to_unix_ms(get_time()),
        };
        if tip_height < self.confirmed_height || (tip_height < self.height && !is_synced) {
            // The client is ahead of this node, which is no evidence of a rollback.
            return Ok(None);
        }
        if !contains_block(chain, self.height, self.hash)? {
            return Ok(self
                .roll_back(chain)?
                .map(describe_point)
                .map(ChainEvent::Rollback));
        }
        if self.confirmed_height < self.height.min(chain.view.confirmed.height) {
            self.confirmed_height += 1;
            let point = BlockPoint::from(&chain.get_block(self.confirmed_height)?);
            return Ok(Some(ChainEvent::Confirmation(describe_point(point))));
        }
        if self.height == tip_height {
            return Ok(None);
        }
        let record = chain.get_block(self.height + 1)?;
        let adoption = chain.state.activity.lock().get_adoption(&record.block.hash);
        let event = BlockEvent {
            point: BlockPoint::from(&record),
            parent_hash: self.hash,
            transaction_count: (!chain.gap.contains(record.height()))
                .then_some(record.block.transaction_count),
            adopted_at_ms: adoption.map(|adoption| adoption.adopted_at_ms),
        };
        (self.height, self.hash) = (event.point.height, event.point.hash);
        Ok(Some(ChainEvent::Block(event)))
    }

    /// Moves to the fork point if this node has seen the client's fork, and otherwise to the
    /// client's confirmed block, once this node has confirmed it too.
    fn roll_back(&mut self, chain: &Chain) -> ApiResult<Option<BlockPoint>> {
        let (mut height, mut hash) = (self.height, self.hash);
        while !contains_block(chain, height, hash)? {
            let adoption = chain.state.activity.lock().get_adoption(&hash);
            match adoption.filter(|_| height > self.confirmed_height) {
                Some(adoption) => (height, hash) = (height - 1, adoption.parent_hash),
                None if chain.view.confirmed.height < self.confirmed_height => return Ok(None),
                None => {
                    height = self.confirmed_height;
                    break;
                }
            }
        }
        let point = BlockPoint::from(&chain.get_block(height)?);
        (self.height, self.hash) = (point.height, point.hash);
        Ok(Some(point))
    }
}

fn contains_block(chain: &Chain, height: Height, hash: BlockHash) -> ApiResult<bool> {
    Ok(height <= chain.view.tip().height && chain.get_block(height)?.block.hash == hash)
}

struct Subscription {
    state: Arc<ApiState>,
    receiver: watch::Receiver<NodeView>,
    cursor: Cursor,
    /// The last value sent.
    is_synced: Option<bool>,
}

impl Subscription {
    /// Waits for the next events. Returns `None` when the node stops or cannot read its store.
    async fn wait_for_events(&mut self) -> Option<Vec<(Cursor, ChainEvent)>> {
        loop {
            let view =
                Some(self.receiver.borrow_and_update().clone()).filter(|view| !view.is_stopping)?;
            let (is_synced, is_first) = (view.is_synced, self.is_synced.is_none());
            let mut events = if is_first {
                Vec::new()
            } else {
                self.compute_events(view).await.ok()?
            };
            if events.is_empty() && self.is_synced.replace(is_synced) != Some(is_synced) {
                events.push((
                    self.cursor,
                    ChainEvent::Sync {
                        synced: is_synced,
                        at_ms: to_unix_ms(get_time()),
                    },
                ));
            }
            if let Some((cursor, _)) = events.last() {
                self.cursor = *cursor;
                return Some(events);
            }
            self.receiver.changed().await.ok()?;
        }
    }

    async fn compute_events(&self, view: NodeView) -> ApiResult<Vec<(Cursor, ChainEvent)>> {
        let mut cursor = self.cursor;
        let compute = move |state: &ApiState| {
            let (chain, mut events) = (Chain::new(state, view.chain)?, Vec::new());
            while events.len() < MAX_BATCH_COUNT
                && let Some(event) = cursor.advance(&chain, view.is_synced)?
            {
                events.push((cursor, event));
            }
            Ok(events)
        };
        self.state
            .clone()
            .run_blocking(QueryClass::Lookup, compute)
            .await
    }
}

/// Returns the events after `cursor`, each with the position that follows it.
pub fn subscribe(state: Arc<ApiState>, cursor: Cursor) -> impl Stream<Item = (Cursor, ChainEvent)> {
    let subscription = Subscription {
        receiver: state.view.subscribe(),
        state,
        cursor,
        is_synced: None,
    };
    let batches = stream::unfold(subscription, |mut subscription| async move {
        Some((
            stream::iter(subscription.wait_for_events().await?),
            subscription,
        ))
    });
    batches.flatten()
}
