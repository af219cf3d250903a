//! The JSON form of the pending feed's events.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use surge_consensus::BlockHash;
use surge_ledger::TransactionId;
use surge_mempool::FeedEvent;
use utoipa::ToSchema;

use crate::feed_filter::{FeedOutput, list_inputs};
use crate::state::to_unix_ms;
use crate::types::{BlockPoint, ConflictReport};

/// The data of a server-sent event of `/v1/feed/pending`. The event's name equals `type`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum PendingEvent {
    /// The transaction is valid, and no block includes it. Its pending parents precede it.
    Pending {
        #[schema(value_type = String)]
        id: TransactionId,
        /// The outputs that it spends, as `id#index`.
        inputs: Vec<String>,
        /// All its outputs, matching or not.
        outputs: Vec<FeedOutput>,
        /// Unix time at which its bundle entered the mempool. Absent if the node had it earlier.
        #[serde(skip_serializing_if = "Option::is_none")]
        arrived_at_ms: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        cbor: Option<String>,
    },
    /// Another pending transaction spends an input of this one. Either of them can still land.
    Conflict {
        #[schema(value_type = String)]
        id: TransactionId,
        conflict: ConflictReport,
    },
    /// The transaction is no longer pending. This is not final: `pending` can follow again.
    Retraction {
        #[schema(value_type = String)]
        id: TransactionId,
        reason: String,
        /// The conflict that it or an ancestor has lost.
        #[serde(skip_serializing_if = "Option::is_none")]
        conflict: Option<ConflictReport>,
    },
    /// The block at `height` applies the transaction. This is not final.
    Included {
        #[schema(value_type = String)]
        id: TransactionId,
        height: u64,
    },
    /// The pending transactions apply on top of this block, whose unspent outputs replace those that
    /// the client has derived from `included` events. It ends the initial list, and follows a rollback.
    Baseline {
        height: u64,
        #[schema(value_type = String)]
        hash: BlockHash,
    },
    /// The node ends the stream. A new connection starts with all pending transactions again.
    Closed { reason: String },
}

impl PendingEvent {
    /// Returns the event as it appears in a stream.
    pub(super) fn encode_message(&self) -> Box<[u8]> {
        let name = match self {
            Self::Pending { .. } => "pending",
            Self::Conflict { .. } => "conflict",
            Self::Retraction { .. } => "retraction",
            Self::Included { .. } => "included",
            Self::Baseline { .. } => "baseline",
            Self::Closed { .. } => "closed",
        };
        let data = serde_json::to_string(self).expect("all map keys are strings");
        Box::from(format!("event: {name}\ndata: {data}\n\n").into_bytes())
    }
}

/// An event that is encoded at most once per format, for all its subscribers.
pub(super) struct SharedEvent {
    event: FeedEvent,
    tip: BlockPoint,
    /// Without and with `cbor`.
    messages: [OnceLock<Box<[u8]>>; 2],
}

pub const RESET_REASON: &str = "the node has skipped blocks";

impl SharedEvent {
    pub fn new(event: FeedEvent, tip: BlockPoint) -> Self {
        Self {
            event,
            tip,
            messages: Default::default(),
        }
    }

    pub fn get_message(&self, includes_cbor: bool) -> &[u8] {
        self.messages[usize::from(includes_cbor)]
            .get_or_init(|| self.describe_event(includes_cbor).encode_message())
    }

    fn describe_event(&self, includes_cbor: bool) -> PendingEvent {
        match self.event.clone() {
            FeedEvent::Pending(pending) => {
                let transaction = &pending.transaction;
                PendingEvent::Pending {
                    id: transaction.id(),
                    inputs: list_inputs(transaction),
                    outputs: FeedOutput::list_outputs(transaction),
                    arrived_at_ms: pending.bundle_arrival_time.map(to_unix_ms),
                    cbor: includes_cbor.then(|| hex::encode(transaction.bytes())),
                }
            }
            FeedEvent::Conflict(pending, conflict) => PendingEvent::Conflict {
                id: pending.transaction.id(),
                conflict: conflict.into(),
            },
            FeedEvent::Retraction(pending, retraction) => PendingEvent::Retraction {
                id: pending.transaction.id(),
                reason: retraction.reason,
                conflict: retraction.conflict.map(Into::into),
            },
            FeedEvent::Included(pending, height) => PendingEvent::Included {
                id: pending.transaction.id(),
                height,
            },
            FeedEvent::Baseline => PendingEvent::Baseline {
                height: self.tip.height,
                hash: self.tip.hash,
            },
            FeedEvent::Reset => PendingEvent::Closed {
                reason: RESET_REASON.into(),
            },
        }
    }
}
