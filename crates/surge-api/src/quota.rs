//! Each client's share of the query threads, and of the memory for bodies in transit.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use surge_ledger::MAX_TRANSACTION_BYTES;
use tokio::sync::{OwnedMutexGuard, watch};

use super::access::ClientId;
use super::error::ApiResult;
use super::query_threads::QueryThreads;
use super::state::QueryClass;

/// A body up to this size, such as one transaction, needs no quota: the connection limit bounds it.
pub const UNMETERED_BODY_BYTES: usize = MAX_TRANSACTION_BYTES;
/// A client whose request and response bodies have this size gets no further one.
const CLIENT_BUFFER_BYTES: usize = 32 << 20;
/// The running queries of one client in each [`QueryClass`].
const CLIENT_THREAD_COUNT: usize = 2;
/// All anonymous clients together get the quota of this many clients. All tokens together get as
/// many threads again, and no common limit on memory.
pub const GROUP_CLIENT_COUNT: usize = 4;

tokio::task_local! {
    /// The quota of the client whose query the current task handles.
    pub static CLIENT_QUOTA: ClientQuota;
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BodyKind {
    Request,
    Response,
}

#[derive(Default)]
struct Usage {
    byte_count: usize,
    response_count: usize,
}

struct Quota {
    max_bytes: usize,
    usage: watch::Sender<Usage>,
    /// The queue of [`ClientQuota::wait_for_retry`].
    retry_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Quota {
    fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            max_bytes,
            usage: watch::Sender::default(),
            retry_lock: Arc::default(),
        })
    }

    /// The size of the next body does not matter, so that none is too large. Request bodies alone
    /// exclude no response, because a stream retains its request for as long as it lasts.
    fn has_capacity(&self, usage: &Usage, kind: BodyKind) -> bool {
        usage.byte_count < self.max_bytes
            || (kind == BodyKind::Response && usage.response_count == 0)
    }
}

/// What the clients of one group share.
struct Group {
    quota: Arc<Quota>,
    threads: [Arc<QueryThreads>; QueryClass::COUNT],
}

impl Group {
    fn new(max_bytes: usize, thread_count: usize, client_thread_count: usize) -> Arc<Self> {
        Arc::new(Self {
            quota: Quota::new(max_bytes),
            threads: std::array::from_fn(|_| QueryThreads::new(thread_count, client_thread_count)),
        })
    }
}

pub struct ClientQuotas {
    by_client: Mutex<HashMap<ClientId, Weak<Quota>>>,
    anonymous: Arc<Group>,
    tokens: Arc<Group>,
}

impl ClientQuotas {
    pub fn new() -> Self {
        let thread_count = GROUP_CLIENT_COUNT * CLIENT_THREAD_COUNT;
        let create_group = |max_bytes| Group::new(max_bytes, thread_count, CLIENT_THREAD_COUNT);
        Self {
            by_client: Mutex::default(),
            anonymous: create_group(GROUP_CLIENT_COUNT * CLIENT_BUFFER_BYTES),
            tokens: create_group(usize::MAX),
        }
    }

    pub fn remove_idle_clients(&self) {
        let mut by_client = self.by_client.lock();
        by_client.retain(|_, quota| quota.strong_count() > 0);
    }

    pub fn get_quota(&self, client: ClientId) -> ClientQuota {
        let mut by_client = self.by_client.lock();
        let entry = by_client.entry(client).or_default();
        let own = entry
            .upgrade()
            .unwrap_or_else(|| Quota::new(CLIENT_BUFFER_BYTES));
        *entry = Arc::downgrade(&own);
        let group = match client.has_token() {
            true => self.tokens.clone(),
            false => self.anonymous.clone(),
        };
        ClientQuota { own, group }
    }
}

/// The quotas against which one client counts.
#[derive(Clone)]
pub struct ClientQuota {
    own: Arc<Quota>,
    group: Arc<Group>,
}

impl ClientQuota {
    /// Returns a quota of `thread_count` threads in each class, which no client shares.
    pub fn with_thread_count(thread_count: usize) -> Self {
        Self {
            own: Quota::new(usize::MAX),
            group: Group::new(usize::MAX, thread_count, thread_count),
        }
    }

    /// Runs `task` on a blocking thread of `class`. A client queues for its own threads first, so it
    /// has at most [`CLIENT_THREAD_COUNT`] tasks ahead of another client of its group.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        class: QueryClass,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> ApiResult<T> {
        let own = self.own.clone();
        let client_key = Arc::as_ptr(&own).addr();
        let task = move || {
            // The task outlives a request whose client disconnects, and must keep `client_key` valid.
            let _retained = own;
            task()
        };
        (self.group.threads[class as usize].run_task(client_key, task)).await
    }

    /// Counts `byte_count` against the quota until the result is dropped, unless the quota is exhausted.
    pub fn try_reserve(&self, kind: BodyKind, byte_count: usize) -> Option<Reservation> {
        let mut is_reserved = false;
        self.own.usage.send_if_modified(|own| {
            self.group.quota.usage.send_if_modified(|group| {
                is_reserved =
                    self.own.has_capacity(own, kind) && self.group.quota.has_capacity(group, kind);
                if is_reserved {
                    change_usage([own, group], kind, byte_count, usize::strict_add);
                }
                // Only a release concerns a waiting task.
                false
            })
        });
        is_reserved.then(|| Reservation {
            quota: self.clone(),
            kind,
            byte_count,
        })
    }

    /// Waits until the caller may compute a response again for which it had no quota. The client's
    /// other callers wait until the result is dropped, or each release would make all of them
    /// compute a response that only one can keep. The caller's task must never stop polling.
    pub async fn wait_for_retry(&self) -> OwnedMutexGuard<()> {
        let guard = self.own.retry_lock.clone().lock_owned().await;
        self.wait_for_capacity(BodyKind::Response).await;
        guard
    }

    /// Waits until [`Self::try_reserve`] may succeed.
    pub async fn wait_for_capacity(&self, kind: BodyKind) {
        for quota in [&self.own, &self.group.quota] {
            let mut receiver = quota.usage.subscribe();
            drop(
                receiver
                    .wait_for(|usage| quota.has_capacity(usage, kind))
                    .await,
            );
        }
    }
}

/// A client counts against its group only up to its own quota, so it cannot exhaust the group's.
fn change_usage(
    [own, group]: [&mut Usage; 2],
    kind: BodyKind,
    byte_count: usize,
    operation: fn(usize, usize) -> usize,
) {
    group.byte_count -= own.byte_count.min(CLIENT_BUFFER_BYTES);
    own.byte_count = operation(own.byte_count, byte_count);
    group.byte_count += own.byte_count.min(CLIENT_BUFFER_BYTES);
    for usage in [own, group] {
        usage.response_count = operation(usage.response_count, (kind == BodyKind::Response).into());
    }
}

pub struct QuotaExhausted;

/// Holds a part of a client's memory quota until it is dropped.
pub struct Reservation {
    quota: ClientQuota,
    kind: BodyKind,
    byte_count: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.quota.own.usage.send_modify(|own| {
            self.quota.group.quota.usage.send_modify(|group| {
                change_usage([own, group], self.kind, self.byte_count, usize::strict_sub)
            })
        });
    }
}

/// Returns `bytes` as a buffer that keeps `reservation` until its last clone is dropped.
pub fn attach_reservation(
    bytes: impl AsRef<[u8]> + Send + 'static,
    reservation: impl Send + 'static,
) -> Bytes {
    struct MeteredBuffer<B, R> {
        bytes: B,
        _reservation: R,
    }

    impl<B: AsRef<[u8]>, R> AsRef<[u8]> for MeteredBuffer<B, R> {
        fn as_ref(&self) -> &[u8] {
            self.bytes.as_ref()
        }
    }

    Bytes::from_owner(MeteredBuffer {
        bytes,
        _reservation: reservation,
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_release_admits_one_retry_at_a_time() {
        let quota = ClientQuotas::new().get_quota(ClientId::Token(Default::default()));
        let reservation = quota.try_reserve(BodyKind::Response, CLIENT_BUFFER_BYTES);
        let [mut first, mut second] = [(); 2].map(|()| Box::pin(quota.wait_for_retry()));
        assert!((&mut first).now_or_never().is_none());
        drop(reservation);
        let guard = first.now_or_never().unwrap();
        assert!((&mut second).now_or_never().is_none());
        drop(guard);
        assert!(second.now_or_never().is_some());
    }

    #[tokio::test]
    async fn endless_queries_occupy_only_the_threads_of_their_client_and_group() {
        let create_client = |byte| ClientId::from_address([127, 0, 0, byte].into());
        for (busy_count, other) in [
            (1, create_client(99)),
            (10, ClientId::Token(Default::default())),
        ] {
            let (quotas, lock) = (ClientQuotas::new(), Arc::new(tokio::sync::RwLock::new(())));
            let (_guard, mut queries) = (lock.write().await, Vec::new());
            for client in (0..busy_count).map(create_client).cycle().take(320) {
                let (quota, lock) = (quotas.get_quota(client), lock.clone());
                let mut query = Box::pin(tokio::task::unconstrained(async move {
                    quota
                        .run_blocking(QueryClass::History, move || drop(lock.blocking_read()))
                        .await
                }));
                assert!((&mut query).now_or_never().is_none());
                queries.push(query);
            }
            let quota = quotas.get_quota(other);
            let query = quota.run_blocking(QueryClass::History, || ());
            tokio::time::timeout(Duration::from_secs(30), query)
                .await
                .unwrap()
                .unwrap();
        }
    }
}
