//! Makes an operator's gateways act as one node. Start with [`Member`] and [`Host`].
//!
//! A submission takes these steps:
//!
//! 1. It waits in the `queue` of the member that received it, behind those that it depends on. That
//!    member finds the leader through a `barrier`, and sends it there with its waiting descendants.
//! 2. The leader takes the `locks` of its inputs, and asks its [`Host`] for a decision. That changes nothing.
//! 3. Raft commits the resulting changes to the `log` of a majority. The client gets its answer.
//! 4. Each member's `applier` passes them to its host, which stores them.
//!
//! A query waits until its member has applied everything up to a barrier. The hosts' stores are the
//! only snapshot. A member with an old or empty disk goes through `recovery` before it votes.
//!
//! The crate treats transactions and changes as opaque bytes, and has no socket.

mod applier;
mod barrier;
mod host;
mod locks;
mod log;
mod member;
mod message;
mod network;
mod queue;
mod recovery;
mod submission;
mod supervisor;

pub use host::{ChainPosition, Decision, Host, HostStatus, Refusal, Submission, Transport};
pub use log::{LogDisk, LogFiles, LogRecord, WriteCallback};
pub use member::{Member, MemberConfig, MemberReport};
pub use message::{MemberId, Request, Response, TransferStep};
pub use submission::SubmitFailure;
