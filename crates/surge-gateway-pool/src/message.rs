//! The messages between members, and the types of their Raft log.

use std::{collections::BTreeSet, fmt};

use bytes::Bytes;
use openraft::{
    Membership,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
        TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
    },
    type_config::alias,
};
use serde::{Deserialize, Serialize};

use crate::{ChainPosition, HostStatus, Refusal, Submission};

/// A member's index, which is the same at all members.
pub type MemberId = u64;

openraft::declare_raft_types!(
    pub Types: D = Proposal, R = bool, NodeId = MemberId, Node = openraft::EmptyNode
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
/// A term and the member that leads it.
pub type Leadership = alias::LeaderIdOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, ()>;

/// The changes that admit one chain of transactions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The proposal is void in an entry of another leadership, because its decision may be outdated.
    pub leadership: Leadership,
    pub changes: Vec<Bytes>,
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} changes", self.changes.len())
    }
}

/// Returns the state at `log_id`, whose data is in the hosts' stores. The members never change.
pub fn create_snapshot(log_id: LogId, member_count: u64) -> Snapshot {
    let voters = BTreeSet::from_iter(0..member_count);
    let membership = Membership::new_with_defaults(vec![voters], []);
    Snapshot {
        meta: openraft::SnapshotMeta {
            last_log_id: Some(log_id),
            last_membership: openraft::StoredMembership::new(Some(FIRST_LOG_ID), membership),
        },
        snapshot: (),
    }
}

/// Every log begins after this entry, so no member has to initialize the pool.
pub const FIRST_LOG_ID: LogId = LogId {
    leader_id: Leadership {
        term: 0,
        node_id: 0,
    },
    index: 0,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    GetStatus,
    GetReadIndex,
    Submit {
        leadership: Leadership,
        /// A refusal needs a chain that has reached this.
        position: ChainPosition,
        chain: Vec<Submission>,
    },
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    Snapshot(Transfer, TransferStep),
}

/// Identifies one attempt to send a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub vote: Vote,
    pub snapshot_id: LogId,
    pub attempt_number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferStep {
    Begin,
    Import(Vec<Bytes>),
    Finish,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// The member cannot serve the request now, and has changed nothing.
    Declined,
    Status(MemberStatus),
    ReadIndex(LogId),
    /// The number of admitted submissions, or the refusal of the first.
    Submit(Result<usize, Refusal>),
    /// The leader has proposed the submission, and has then lost its role.
    Undecided,
    Appended(Option<LogId>),
    /// The log lacks this entry. The other ids help the leader to find the last common one.
    AppendConflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    Imported,
    InstallSnapshot(Vote),
}

impl From<AppendResult<Types>> for Response {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Appended(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::AppendConflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl Response {
    pub(crate) fn into_append_result(self) -> Option<AppendResult<Types>> {
        match self {
            Self::Appended(log_id) => Some(Ok(log_id)),
            Self::AppendConflict(log_id, hint) => {
                let hint = hint.map(ConflictHint::new);
                Some(Err(AppendError::Conflict { log_id, hint }))
            }
            Self::HigherVote(vote) => Some(Err(AppendError::HigherVote(vote))),
            _ => None,
        }
    }
}

impl From<SnapshotResponse<Types>> for Response {
    fn from(response: SnapshotResponse<Types>) -> Self {
        Self::InstallSnapshot(response.vote)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MemberStatus {
    pub host: HostStatus,
    pub vote: Option<Vote>,
    pub last_log_id: LogId,
    /// See [`LogHeader::is_complete`](crate::log::LogHeader::is_complete).
    pub is_complete: bool,
}
