//! Sends Raft's requests through the [`Transport`].

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::StreamExt;
use openraft::{
    AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use tokio::time::timeout;

use crate::{
    Host, MemberId, Request, Response, Transport,
    message::{FIRST_LOG_ID, Snapshot, Transfer, TransferStep, Types, Vote},
};

/// Raft's own timeout is the heartbeat interval, which a slow disk exceeds.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The last request of a snapshot waits until the host has read all of it.
const SNAPSHOT_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Network {
    pub transport: Arc<dyn Transport>,
    pub host: Arc<dyn Host>,
    pub transfer_count: Arc<AtomicU64>,
}

pub struct Connection {
    network: Network,
    target: MemberId,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Connection;

    async fn new_client(&mut self, target: MemberId, _: &EmptyNode) -> Connection {
        let network = self.clone();
        Connection { network, target }
    }
}

fn create_error(cause: impl ToString) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(cause))
}

/// Sends `$request`, and returns `$value` if the response matches `$pattern`.
macro_rules! exchange {
    ($connection:expr, $duration:expr, $request:expr, $pattern:pat => $value:expr) => {{
        let response = ($connection.network.transport).send_request($connection.target, $request);
        match timeout($duration, response).await {
            Ok(Some($pattern)) => Ok($value),
            _ => Err(create_error("the member has not answered, or has declined")),
        }
    }};
}

impl Connection {
    async fn request_vote(&self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(exchange!(self, REQUEST_TIMEOUT, request, Response::Vote(vote) => vote)?)
    }

    /// Sends the host's store as it is now, which is at least as new as `snapshot`. The entries after
    /// `snapshot` then repeat some changes, in order.
    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: Snapshot,
    ) -> Result<Vote, Unreachable<Types>> {
        let transfer = Transfer {
            vote,
            snapshot_id: snapshot.meta.last_log_id.unwrap_or(FIRST_LOG_ID),
            attempt_number: self.network.transfer_count.fetch_add(1, Ordering::Relaxed),
        };
        let request = Request::Snapshot(transfer, TransferStep::Begin);
        exchange!(self, REQUEST_TIMEOUT, request, Response::Imported => ())?;
        let mut parts = self.network.host.read_snapshot();
        while let Some(changes) = parts.next().await {
            let request = Request::Snapshot(
                transfer,
                TransferStep::Import(changes.map_err(create_error)?),
            );
            exchange!(self, SNAPSHOT_REQUEST_TIMEOUT, request, Response::Imported => ())?;
        }
        let request = Request::Snapshot(transfer, TransferStep::Finish);
        exchange!(self, SNAPSHOT_REQUEST_TIMEOUT, request, Response::InstallSnapshot(vote) => vote)
    }
}

impl RaftNetworkV2<Types> for Connection {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let request = Request::Append(request);
        let response = exchange!(self, REQUEST_TIMEOUT, request, response => response)?;
        Ok((response.into_append_result())
            .ok_or_else(|| create_error("the member has declined"))?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(Request::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(Request::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let request = Request::TransferLeader(request);
        Ok(exchange!(self, REQUEST_TIMEOUT, request, Response::TransferLeader(result) => result)?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            result = self.send_snapshot(vote, snapshot) => Ok(SnapshotResponse::new(result?)),
            reason = pin!(cancellation) => Err(reason.into()),
        }
    }
}
