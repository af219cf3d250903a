//! WebSockets that follow the transactions of a changeable set of addresses, from pending to confirmed.
//!
//! One [`Router`] follows the chain with a [`Cursor`](crate::cursor::Cursor), and the mempool with the
//! events of the pending feed. It sends each event to the [`Mailbox`](mailbox::Mailbox) of every
//! matching subscriber. A [`session`] that resumes moves a cursor of its own up to the router's.

mod blocks;
mod events;
mod mailbox;
mod router;
mod session;

use std::num::NonZero;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use surge_mempool::{FeedEvent, PendingFeed, PendingView};
use tokio::runtime::Runtime;
use tokio::sync::watch;

pub use self::mailbox::CloseCause;
use self::router::Router;
pub use self::session::serve_socket;
use crate::ApiState;
use crate::error::ApiResult;
use crate::reactor::configure_runtime;
use crate::websocket::SocketProfile;

pub const SOCKET_PROFILE: SocketProfile = SocketProfile {
    route: "/v1/subscriptions",
    read_buffer_bytes: 1 << 10,
    unmetered_message_bytes: 8 << 10,
    max_unsent_bytes: 32 << 10,
};
/// The router outlasts its last subscriber, because its start reads every unconfirmed transaction.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_WRITER_THREAD_COUNT: usize = 4;

#[derive(Default)]
pub struct SubscriptionHub {
    router: Mutex<Router>,
    /// The time until which the router runs. `None` after a stop.
    idle_deadline: Mutex<Option<Instant>>,
    /// The subscribers whose sockets have closed. A socket's thread must not wait for `router`.
    departed_ids: Mutex<Vec<u64>>,
    /// Changes when the router has started or has followed a change of the chain.
    chain_changes: watch::Sender<()>,
}

impl SubscriptionHub {
    pub fn is_active(&self) -> bool {
        (self.idle_deadline.lock()).is_some_and(|deadline| Instant::now() < deadline)
    }

    fn postpone_idle_deadline(&self) {
        *self.idle_deadline.lock() = Some(Instant::now() + IDLE_TIMEOUT);
    }

    /// Sends `events`, which `feed` has just collected from `view`, and the changes of the chain.
    pub fn dispatch_events(
        &self,
        state: &ApiState,
        view: &PendingView,
        feed: &PendingFeed,
        events: &[FeedEvent],
    ) {
        let mut router = self.router.lock();
        for id in std::mem::take(&mut *self.departed_ids.lock()) {
            router.remove_subscriber(id);
        }
        if router.has_subscribers() {
            self.postpone_idle_deadline();
        }
        let result = (self.is_active()).then(|| router.follow_view(state, view, feed, events));
        (state.api_metrics.subscribed_terms).set(router.count_terms() as i64);
        drop(router);
        match result {
            Some(Ok(true)) => self.chain_changes.send_replace(()),
            Some(Ok(false)) => {}
            Some(Err(error)) => self.stop_router(state, &error.message),
            None => self.reset_router(state, "the subscription was idle"),
        }
    }

    /// Closes every subscriber's socket with `reason`.
    pub fn stop_router(&self, state: &ApiState, reason: &str) {
        *self.idle_deadline.lock() = None;
        self.reset_router(state, reason);
    }

    /// Call it before the feed misses an update. A later dispatch starts the router again.
    pub fn reset_router(&self, state: &ApiState, reason: &str) {
        let router = std::mem::take(&mut *self.router.lock());
        router.close_mailboxes(reason);
        self.departed_ids.lock().clear();
        state.api_metrics.subscribed_terms.set(0);
    }
}

/// Returns the threads of the sockets. A block makes them write to thousands at once, which would
/// take one thread over 100 ms, and would delay every request on the reactor.
pub fn get_runtime() -> ApiResult<&'static Runtime> {
    static RUNTIME: OnceLock<std::io::Result<Runtime>> = OnceLock::new();
    let core_count = || std::thread::available_parallelism().map_or(1, NonZero::get);
    let build_runtime =
        || configure_runtime("api-writer", core_count().min(MAX_WRITER_THREAD_COUNT)).build();
    (RUNTIME.get_or_init(build_runtime).as_ref()).map_err(crate::ApiError::unavailable)
}
