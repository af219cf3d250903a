//! The messages that the node sends, and their JSON form.

use std::sync::{Arc, OnceLock};

use serde::{Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use surge_consensus::{BlockHash, Height};
use surge_ledger::{TransactionId, VerifiedTransaction};
use surge_mempool::Retraction;

use crate::chunked_text::{ChunkedText, LazyArray};
use crate::cursor::Cursor;
use crate::feed_filter::{FeedOutput, list_inputs};
use crate::types::{BlockPoint, ConflictReport};

#[derive(Clone, Copy, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum EventKind {
    Pending,
    Expired,
    Included,
    RolledBack,
    Confirmed,
    Position,
    Subscribed,
    Unsubscribed,
    Error,
}

/// A transaction that is encoded at most once, for all its events and subscribers.
pub struct Contents {
    pub transaction: Arc<VerifiedTransaction>,
    json: OnceLock<Box<RawValue>>,
}

impl Contents {
    pub fn new(transaction: Arc<VerifiedTransaction>) -> Arc<Self> {
        Arc::new(Self {
            transaction,
            json: OnceLock::new(),
        })
    }

    fn get_json(&self) -> &RawValue {
        #[derive(Serialize)]
        struct Description {
            #[serde(flatten)]
            summary: Summary,
            inputs: Vec<String>,
            outputs: Vec<FeedOutput>,
        }

        self.json.get_or_init(|| {
            let description = Description {
                summary: Summary::new(&self.transaction),
                inputs: list_inputs(&self.transaction),
                outputs: FeedOutput::list_outputs(&self.transaction),
            };
            to_raw_value(&description).expect("all map keys are strings")
        })
    }
}

#[derive(Clone, Copy, Serialize)]
pub struct Summary {
    id: TransactionId,
    /// A script fails, so the transaction spends only its collateral.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    failed: bool,
}

impl Summary {
    pub fn new(transaction: &VerifiedTransaction) -> Self {
        Self {
            id: transaction.id(),
            failed: !transaction.is_valid(),
        }
    }
}

/// A transaction that a block included before the subscription began.
#[derive(Clone, Serialize)]
pub struct UnconfirmedSummary {
    #[serde(flatten)]
    pub summary: Summary,
    pub block_height: Height,
    pub block_hash: BlockHash,
}

#[derive(Serialize)]
pub struct Expiry {
    id: TransactionId,
    reason: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    conflict: Option<ConflictReport>,
}

/// An element of an event's `transactions`.
#[derive(Clone)]
pub enum Item {
    Contents(Arc<Contents>),
    Summary(Summary),
    Unconfirmed(UnconfirmedSummary),
    Expiry(Arc<Expiry>),
}

impl Item {
    pub fn from_retraction(id: TransactionId, retraction: &Retraction) -> Self {
        Self::Expiry(Arc::new(Expiry {
            id,
            reason: retraction.reason.clone(),
            conflict: retraction.conflict.map(Into::into),
        }))
    }

    fn estimate_bytes(&self) -> usize {
        /// A transaction's bytes, its decoded form and its JSON, relative to its bytes.
        const EXPANSION_FACTOR: usize = 3;
        size_of::<Self>()
            + match self {
                Self::Contents(contents) => EXPANSION_FACTOR * contents.transaction.bytes().len(),
                _ => 0,
            }
    }
}

impl Serialize for Item {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Contents(contents) => contents.get_json().serialize(serializer),
            Self::Summary(summary) => summary.serialize(serializer),
            Self::Unconfirmed(summary) => summary.serialize(serializer),
            Self::Expiry(expiry) => expiry.serialize(serializer),
        }
    }
}

/// Each receiver of an event gets its own selection of the items.
pub struct Event {
    pub kind: EventKind,
    /// The JSON object without `transactions` and its closing brace.
    header: String,
    items: Option<Vec<Item>>,
}

/// Returns the fields of an event about `block`, after which a client has the position `cursor`.
pub fn describe_position(cursor: Cursor, block: BlockPoint) -> Value {
    json!({"height": block.height, "hash": block.hash, "position": cursor.to_string()})
}

impl Event {
    /// `fields` is an object or null.
    pub fn new(kind: EventKind, mut fields: Value, items: Option<Vec<Item>>) -> Arc<Self> {
        fields["type"] = <&str>::from(kind).into();
        let mut header = fields.to_string();
        header.pop();
        Arc::new(Self {
            kind,
            header,
            items,
        })
    }

    pub fn has_position(&self) -> bool {
        !matches!(
            self.kind,
            EventKind::Pending | EventKind::Expired | EventKind::Error
        )
    }

    pub fn list_indexes(&self) -> Vec<u32> {
        Vec::from_iter((0..).take(self.items.as_ref().map_or(0, Vec::len)))
    }

    pub fn estimate_bytes(&self) -> usize {
        let item_bytes = self.items.iter().flatten().map(Item::estimate_bytes);
        self.header.len() + item_bytes.sum::<usize>()
    }

    /// Returns the message that has the items at `indexes`.
    pub fn encode_message(self: Arc<Self>, indexes: Vec<u32>) -> ChunkedText {
        let mut text = ChunkedText::default();
        text.append_text(&self.header);
        if self.items.is_some() {
            let get_item = move |index: &u32| Some(self.items.as_ref()?[*index as usize].clone());
            text.append_text(r#","transactions":"#);
            text.append_array(LazyArray::new(indexes, |_| 0, get_item));
        }
        text.append_text("}");
        text
    }
}
