//! The state of one client, and the query behind each method.

use std::sync::Arc;

use surge_consensus::BlockHash;

use super::chain_sync::{Follower, find_intersection};
use super::ledger_state::{self, acquire_state};
use super::mempool::{Monitor, Snapshot};
use super::rpc::{Method, Request, RpcResult};
use super::submission::{evaluate_transaction, submit_transactions};
use crate::ApiState;
use crate::access::Client;
use crate::chain::Chain;
use crate::chunked_text::ChunkedText;
use crate::error::ApiResult;
use crate::quota::{CLIENT_QUOTA, ClientQuota};
use crate::state::QueryClass;
use crate::submit::Submitter;

/// The query parameters of a WebSocket's URL.
#[derive(Clone, Copy, Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SocketOptions {
    /// Adds the CBOR of each transaction to blocks. The largest blocks then exceed the default
    /// message limit of Ogmios's TypeScript client; see `journal/ogmios.md`.
    pub cbor: bool,
}

impl Method {
    /// Returns false if the result follows from the session, or from a submission.
    fn reads_current_state(self) -> bool {
        use Method::*;
        !matches!(
            self,
            NextBlock
                | SubmitTransaction
                | NextTransaction
                | HasTransaction
                | SizeOfMempool
                | ReleaseMempool
                | ReleaseLedgerState
        )
    }
}

/// A client, with what its requests need.
#[derive(Clone)]
pub struct Caller {
    pub state: Arc<ApiState>,
    pub submitter: Submitter,
    pub client: Client,
    pub quota: ClientQuota,
    pub options: SocketOptions,
    /// That of the base URL, or 0.
    pub max_fee_per_byte: u64,
}

impl Caller {
    /// Runs `query` on the chain of a synced node, on one of the client's threads.
    pub(super) async fn query_chain<T: Send + 'static>(
        &self,
        class: QueryClass,
        query: impl FnOnce(&Chain) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let result = self.state.clone().query_chain(class, query);
        CLIENT_QUOTA.scope(self.quota.clone(), result).await
    }
}

/// The part of a session that a request with a large response can change. A connection that must
/// drop such a response restores it, and repeats the request later.
#[derive(Clone, Copy, Default)]
pub struct Position {
    follower: Follower,
    /// The number of transactions that the client has read of its snapshot.
    snapshot_index: usize,
}

pub struct Session {
    pub caller: Caller,
    pub position: Position,
    /// The block of `acquireLedgerState`. Holding its state would pin memory without a limit.
    acquired_hash: Option<BlockHash>,
    snapshot: Option<Snapshot>,
}

impl Session {
    pub fn new(caller: Caller) -> Self {
        Self {
            caller,
            position: Position::default(),
            acquired_hash: None,
            snapshot: None,
        }
    }

    pub async fn handle_request(&mut self, request: &Request) -> RpcResult {
        let method = request.method.clone().map_err(|error| *error)?;
        let (caller, parameters) = (&self.caller, &request.parameters);
        if method.reads_current_state() {
            caller.state.synchronize_with_pool().await?;
        }
        let monitor = Monitor {
            snapshot: &mut self.snapshot,
            index: &mut self.position.snapshot_index,
        };
        match method {
            Method::FindIntersection => {
                let (follower, text) = find_intersection(caller, parameters).await?;
                self.position.follower = follower;
                Ok(text)
            }
            Method::NextBlock => self.position.follower.wait_for_step(caller).await,
            Method::SubmitTransaction => {
                let results = submit_transactions(caller, &[request]).await;
                results
                    .into_iter()
                    .next()
                    .expect("each request has a result")
            }
            Method::EvaluateTransaction => evaluate_transaction(caller, parameters).await,
            Method::AcquireMempool => monitor.acquire_snapshot(caller).await,
            Method::NextTransaction => monitor.read_transaction(parameters),
            Method::HasTransaction => monitor.has_transaction(parameters),
            Method::SizeOfMempool => monitor.describe_size(),
            Method::ReleaseMempool => monitor.release_snapshot(),
            Method::AcquireLedgerState => {
                self.acquired_hash = None;
                let (hash, text) = acquire_state(caller, parameters).await?;
                self.acquired_hash = Some(hash);
                Ok(text)
            }
            Method::ReleaseLedgerState => {
                self.acquired_hash = None;
                Ok(ChunkedText::from_json(
                    &serde_json::json!({"released": "ledgerState"}),
                ))
            }
            query => ledger_state::run_query(caller, self.acquired_hash, query, parameters).await,
        }
    }
}
