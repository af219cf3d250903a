//! What a member needs from its node and from the network.

use bytes::Bytes;
use futures_util::{future::BoxFuture, stream::BoxStream};
use serde::{Deserialize, Serialize};

use crate::{MemberId, Request, Response};

/// How far the chain that a node reports has advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainPosition {
    pub tip_height: u64,
    pub confirmed_height: u64,
}

impl ChainPosition {
    pub fn has_reached(self, other: Self) -> bool {
        self.tip_height >= other.tip_height && self.confirmed_height >= other.confirmed_height
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HostStatus {
    /// `None` while the node catches up with the chain. It then applies no changes.
    pub position: Option<ChainPosition>,
    /// Whether the node can decide on submissions, and so can lead.
    pub is_ready: bool,
}

/// A client's transaction. Submissions that share a key are decided in order, unless both only read it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub client: u64,
    pub transaction: Bytes,
    pub written_keys: Vec<u64>,
    pub read_keys: Vec<u64>,
    /// Whether the host may decide it together with its parent or its child.
    pub is_chainable: bool,
}

/// Admits the first submissions of a chain.
pub struct Decision {
    /// At least 1.
    pub admitted_count: usize,
    pub changes: Vec<Bytes>,
}

/// Why a host does not admit a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// It breaks a rule of the ledger.
    Invalid(String),
    /// It loses against a pending transaction.
    Conflict(String),
    Overloaded {
        message: String,
        retry_after_s: u64,
    },
    /// The host cannot decide now.
    Unavailable(String),
}

/// The node of a member. It handles the calls of `set_leader`, `apply_changes` and `decide_submissions`
/// so that a decision sees every earlier call.
pub trait Host: Send + Sync + 'static {
    fn get_status(&self) -> HostStatus;

    /// Completes once the status's position has reached `position`.
    fn wait_for_position(&self, position: ChainPosition) -> BoxFuture<'_, ()>;

    /// Sets whether this node releases the pool's transactions.
    fn set_leader(&self, is_leader: bool);

    /// Decides the first submissions of `chain` without changing anything. A refusal concerns only the first.
    fn decide_submissions<'a>(
        &'a self,
        chain: &'a [Submission],
    ) -> BoxFuture<'a, Result<Decision, Refusal>>;

    /// Starts to apply `changes`, possibly again. The result completes once they are durable and
    /// visible. With `is_partial`, they are an unordered part of a snapshot, which a later call completes.
    fn apply_changes(&self, changes: Vec<Bytes>, is_partial: bool) -> BoxFuture<'static, ()>;

    /// Returns batches of changes that have the effect of at least all durable ones.
    fn read_snapshot(&self) -> BoxStream<'static, std::io::Result<Vec<Bytes>>>;
}

/// Authenticated connections to the other members.
pub trait Transport: Send + Sync + 'static {
    /// Returns the result of [`Member::handle_request`](crate::Member::handle_request) at `target`, or
    /// `None` if the connection fails. It may never complete. A request that was not sent is declined.
    fn send_request(&self, target: MemberId, request: Request) -> BoxFuture<'_, Option<Response>>;
}
