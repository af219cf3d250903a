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
//!
//! # Timeouts
//!
//! - A submission takes four round trips between members, and a query two.
//! - A query waits up to 1 s for a block that only a minority of the members has, because that may
//!   be a fork.
//! - A leader that is not ready, or whose chain is 1 s behind that of a majority, hands over. A new
//!   leader releases whatever is in no bundle a second later.
//! - At a member that has no majority, or whose chain is 2.5 s behind, requests wait 2.5 s and get
//!   503. After 3 s they get that at once, and so does `/ready`.
//! - A member that has missed more than the 96 MB of the log, about a minute of a surge, receives
//!   the leader's admissions as a snapshot. At twice that size, a member that cannot apply its log
//!   accepts no more.
//!
//! # Limits
//!
//! - Only the leader releases a transaction, so it is bundled once. As after a restart, nothing can
//!   replace a transaction from before an election.
//! - Up to 128 links of a chain share a commit, but a transaction with Plutus scripts or stake
//!   actions needs its own. A chain of those grows by at most about 200 transactions a second.
//! - Every member stores every admission. A snapshot has every final expiry that the leader has
//!   ever stored, so it grows with their number.
//! - Each member derives expiries from its own chain. One can report an expiry, or its `final`, a
//!   few seconds before another.
//! - Transactions that entered the network elsewhere reach each member in bundles, at different
//!   times. A node's pending transactions from before it joined stay its own.
//! - A restore of a member's whole disk, with the marker, is safe only while the other members run.
//! - A new list of members starts a new log.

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
