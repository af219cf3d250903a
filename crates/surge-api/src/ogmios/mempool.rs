//! Mempool monitoring, on a snapshot of the whole network's pending transactions.

use bytes::Bytes;
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use surge_crypto::Hash32;
use surge_ledger::{Slot, TransactionId};

use super::format::Id;
use super::rpc::{Parameters, RpcError, RpcResult};
use super::session::Caller;
use super::transaction::EncodedTransaction;
use crate::chain::Chain;
use crate::chunked_text::ChunkedText;
use crate::error::ApiResult;
use crate::limits::acquire_quota;
use crate::quota::{BodyKind, Reservation, UNMETERED_BODY_BYTES};
use crate::state::QueryClass;

const NOT_ACQUIRED_CODE: i32 = 4000;
/// The mempool's capacity is what the lane certifies in this time.
const CAPACITY_DURATION_S: u64 = 20;

pub struct Snapshot {
    /// The tip's.
    slot: Slot,
    /// A node can validate an endorser block without the bytes of its transactions.
    transactions: IndexMap<TransactionId, Option<Bytes>, foldhash::fast::RandomState>,
    /// Covers the tip and the transactions.
    digest: Hash32,
    byte_count: usize,
    capacity_bytes: u64,
    /// The transactions stay in memory after they have left the mempool.
    _reservation: Option<Reservation>,
}

impl Snapshot {
    fn create(chain: &Chain) -> ApiResult<Self> {
        let view = chain.state.pending.read_view();
        let chain = chain.align_with(&view)?;
        let tip = chain.get_verified_tip()?;
        let transactions: IndexMap<_, _, _> =
            (chain.state.list_pending(&view, |_| true).into_iter())
                .map(|(id, transaction)| (id, transaction.map(|found| found.bytes().clone())))
                .collect();
        drop(view);
        let ids = transactions.keys().flat_map(|id| id.0.0);
        let capacity = chain
            .state
            .metrics
            .get_protocol_metric("mempool_capacity_bytes");
        let byte_count = transactions.values().flatten().map(Bytes::len).sum();
        Ok(Self {
            slot: tip.slot,
            digest: Hash32::digest(&Vec::from_iter(ids.chain(tip.hash.0.0))),
            capacity_bytes: (capacity.unwrap_or(0) * CAPACITY_DURATION_S).max(byte_count as u64),
            byte_count,
            transactions,
            _reservation: None,
        })
    }

    fn count_retained_bytes(&self) -> usize {
        self.byte_count + self.transactions.len() * size_of::<(usize, TransactionId, Bytes)>()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NextTransactionRequest {
    fields: Option<Fields>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Fields {
    All,
}

#[derive(Serialize)]
struct NextTransaction<T> {
    transaction: T,
}

/// The part of a session that monitors the mempool.
pub struct Monitor<'a> {
    pub snapshot: &'a mut Option<Snapshot>,
    /// The number of transactions that the client has read.
    pub index: &'a mut usize,
}

impl Monitor<'_> {
    /// Waits until the mempool differs from the acquired snapshot, if there is one.
    pub async fn acquire_snapshot(self, caller: &Caller) -> RpcResult {
        let previous_digest = self.snapshot.take().map(|snapshot| snapshot.digest);
        let mut changes = caller.state.pending.watch_changes();
        loop {
            changes.mark_unchanged();
            let mut snapshot = caller
                .query_chain(QueryClass::Address, Snapshot::create)
                .await?;
            let byte_count = snapshot.count_retained_bytes();
            if previous_digest == Some(snapshot.digest) {
                drop(snapshot);
                drop(changes.changed().await);
                continue;
            }
            if byte_count > UNMETERED_BODY_BYTES {
                snapshot._reservation = caller.quota.try_reserve(BodyKind::Request, byte_count);
                if snapshot._reservation.is_none() {
                    // A snapshot that waited would hold its memory.
                    drop(snapshot);
                    acquire_quota(&caller.quota, BodyKind::Request, 0).await?;
                    continue;
                }
            }
            let text =
                ChunkedText::from_json(&json!({"acquired": "mempool", "slot": snapshot.slot}));
            (*self.snapshot, *self.index) = (Some(snapshot), 0);
            return Ok(text);
        }
    }

    fn get_snapshot(&self) -> RpcResult<&Snapshot> {
        self.snapshot.as_ref().ok_or_else(|| {
            let message = "call acquireMempool first, on the same WebSocket";
            RpcError::new(NOT_ACQUIRED_CODE, message, Value::Null)
        })
    }

    pub fn read_transaction(self, parameters: &Parameters) -> RpcResult {
        let NextTransactionRequest { fields } = parameters.decode()?;
        let entry = self.get_snapshot()?.transactions.get_index(*self.index);
        let text = match (entry, fields) {
            (Some((_, Some(bytes))), Some(Fields::All)) => {
                ChunkedText::from_json(&NextTransaction {
                    transaction: EncodedTransaction {
                        bytes: bytes.clone(),
                        includes_cbor: true,
                    },
                })
            }
            _ => ChunkedText::from_json(&NextTransaction {
                transaction: entry.map(|(id, _)| Id { id }),
            }),
        };
        *self.index += 1;
        Ok(text)
    }

    pub fn has_transaction(self, parameters: &Parameters) -> RpcResult {
        let Id::<TransactionId> { id } = parameters.decode()?;
        Ok(ChunkedText::from_json(
            &self.get_snapshot()?.transactions.contains_key(&id),
        ))
    }

    pub fn describe_size(self) -> RpcResult {
        let snapshot = self.get_snapshot()?;
        Ok(ChunkedText::from_json(&json!({
            "maxCapacity": {"bytes": snapshot.capacity_bytes},
            "currentSize": {"bytes": snapshot.byte_count},
            "transactions": {"count": snapshot.transactions.len()},
        })))
    }

    pub fn release_snapshot(self) -> RpcResult {
        self.get_snapshot()?;
        *self.snapshot = None;
        Ok(ChunkedText::from_json(&json!({"released": "mempool"})))
    }
}
