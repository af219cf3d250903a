//! The bounded table of open connections.
//!
//! A full table does not wait for a connection to close: it evicts the least recently used one of
//! the client that has the most. Connections without a token are evicted first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep_until};

use super::access::ClientId;

/// Token holders cannot evict the last quarter of the table. It serves health checks, and new
/// connections that have not presented their token yet.
const ANONYMOUS_RESERVE_DIVISOR: usize = 4;
/// An evicted connection closes this long after its last request before the eviction, so that a
/// burst gets its answers.
const GRACE_PERIOD: Duration = Duration::from_millis(400);
/// Most evicted connections that have yet to close. Waiting for each one would limit the rate of
/// new connections to one per turn of the run queue.
pub const MAX_CLOSING_COUNT: usize = 256;

/// The time at which an evicted connection closes. `None` while the connection is in the table.
type Eviction = Arc<watch::Sender<Option<Instant>>>;

struct Entry {
    eviction: Eviction,
    evictable_at: Instant,
}

#[derive(Default)]
struct Entries {
    /// The connections of each client, by the sequence number of their last request.
    by_client: HashMap<ClientId, BTreeMap<u64, Entry>>,
    next_sequence: u64,
    count: usize,
    anonymous_count: usize,
    /// The clients without and with a token. The last has the next connection to evict.
    rankings: [BTreeSet<Rank>; 2],
}

/// A client's number of connections, and the sequence number of its least recently used one.
type Rank = (usize, Reverse<u64>, ClientId);

type EntryKey = (ClientId, u64);

impl Entries {
    /// Applies `change` to the connections of `client`, and updates the counts and its rank.
    fn update_client<T>(
        &mut self,
        client: ClientId,
        change: impl FnOnce(&mut BTreeMap<u64, Entry>) -> T,
    ) -> T {
        let get_rank =
            |open: &BTreeMap<_, _>| Some((open.len(), Reverse(*open.keys().next()?), client));
        let (connections, ranking) = (
            self.by_client.entry(client).or_default(),
            &mut self.rankings[usize::from(client.has_token())],
        );
        let previous_count = connections.len();
        if let Some(rank) = get_rank(connections) {
            ranking.remove(&rank);
        }
        let result = change(connections);
        ranking.extend(get_rank(connections));
        self.count = self.count + connections.len() - previous_count;
        if !client.has_token() {
            self.anonymous_count = self.anonymous_count + connections.len() - previous_count;
        }
        if connections.is_empty() {
            self.by_client.remove(&client);
        }
        result
    }

    fn insert(&mut self, client: ClientId, eviction: Eviction) -> EntryKey {
        self.next_sequence += 1;
        let (sequence, evictable_at) = (self.next_sequence, Instant::now() + GRACE_PERIOD);
        let entry = Entry {
            eviction,
            evictable_at,
        };
        self.update_client(client, |connections| connections.insert(sequence, entry));
        (client, sequence)
    }

    fn remove(&mut self, (client, sequence): EntryKey) -> Option<Eviction> {
        let entry = self.update_client(client, |connections| connections.remove(&sequence));
        Some(entry?.eviction)
    }

    fn select_victim(&self, anonymous_reserve: usize) -> Option<EntryKey> {
        let ranking = &self.rankings[usize::from(self.anonymous_count <= anonymous_reserve)];
        (ranking.last()).map(|&(_, Reverse(sequence), client)| (client, sequence))
    }
}

pub struct ConnectionTable {
    capacity: usize,
    permits: Arc<Semaphore>,
    entries: Mutex<Entries>,
}

impl ConnectionTable {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity,
            permits: Arc::new(Semaphore::new(capacity + MAX_CLOSING_COUNT)),
            entries: Mutex::default(),
        })
    }

    /// Adds a connection from `address`. In a full table, it first evicts one.
    pub async fn insert(self: &Arc<Self>, address: IpAddr) -> Arc<Connection> {
        self.free_entry(&mut self.entries.lock());
        let permit = self.permits.clone().acquire_owned().await;
        let eviction = Eviction::default();
        let client = ClientId::from_address(address);
        let key = self.entries.lock().insert(client, eviction.clone());
        Arc::new(Connection {
            address,
            table: self.clone(),
            key: Mutex::new(key),
            has_presented_token: AtomicBool::new(false),
            eviction,
            _permit: permit.expect("the semaphore is never closed"),
        })
    }

    fn free_entry(&self, entries: &mut Entries) {
        while entries.count >= self.capacity
            && let Some(key) = entries.select_victim(self.capacity / ANONYMOUS_RESERVE_DIVISOR)
            && let deadline = entries.by_client[&key.0][&key.1].evictable_at
            && let Some(eviction) = entries.remove(key)
        {
            eviction.send_replace(Some(deadline));
        }
    }
}

/// One entry of the table. Dropping it frees the entry.
pub struct Connection {
    pub address: IpAddr,
    table: Arc<ConnectionTable>,
    key: Mutex<EntryKey>,
    has_presented_token: AtomicBool,
    eviction: Eviction,
    _permit: OwnedSemaphorePermit,
}

impl Connection {
    /// Makes this the most recently used connection of `client`.
    ///
    /// A connection counts as anonymous until its first token, so that token moves a pending
    /// eviction to another connection. Later requests cannot: polling would block [`ConnectionTable::insert`].
    pub fn record_request(&self, client: ClientId) {
        let (mut key, mut entries) = (self.key.lock(), self.table.entries.lock());
        let is_first_token =
            client.has_token() && !self.has_presented_token.swap(true, Ordering::Relaxed);
        if let Some(eviction) = entries.remove(*key) {
            *key = entries.insert(client, eviction);
        } else if is_first_token {
            self.eviction.send_replace(None);
            self.table.free_entry(&mut entries);
            *key = entries.insert(client, self.eviction.clone());
        }
    }

    pub async fn wait_for_eviction(&self) {
        let mut receiver = self.eviction.subscribe();
        loop {
            let deadline = *receiver.borrow_and_update();
            match deadline {
                Some(deadline) if deadline <= Instant::now() => return,
                Some(deadline) => sleep_until(deadline).await,
                None => receiver.changed().await.expect("`self` owns the sender"),
            }
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table.entries.lock().remove(*self.key.get_mut());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn is_closed_before_timeout(connection: &Connection) -> bool {
        let eviction = tokio::time::timeout(10 * GRACE_PERIOD, connection.wait_for_eviction());
        eviction.await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_table_admits_a_connection_before_the_evicted_one_has_closed() {
        let (table, address, start) = (
            ConnectionTable::new(1),
            [127, 0, 0, 1].into(),
            Instant::now(),
        );
        let first = table.insert(address).await;
        let _second = table.insert(address).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        assert!(is_closed_before_timeout(&first).await);
        assert_eq!(start.elapsed(), GRACE_PERIOD);
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_in_the_grace_period_moves_the_eviction_to_an_anonymous_connection() {
        let table = ConnectionTable::new(16);
        let mut connections = Vec::new();
        for byte in (1..=16).chain([17; 8]) {
            connections.push(table.insert([127, 0, 0, byte].into()).await);
        }
        let present_tokens = async {
            tokio::time::sleep(GRACE_PERIOD / 2).await;
            for connection in &connections[16..] {
                connection.record_request(ClientId::Token(Default::default()));
            }
        };
        let closures = connections
            .iter()
            .map(|open| is_closed_before_timeout(open));
        let (is_closed, ()) =
            tokio::join!(futures_util::future::join_all(closures), present_tokens);
        assert_eq!(is_closed, Vec::from_iter((0..24).map(|index| index < 8)));
        assert_eq!(table.entries.lock().count, 16);
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_first_token_of_a_connection_cancels_an_eviction() {
        let (table, address) = (ConnectionTable::new(1), [127, 0, 0, 1].into());
        let (polling, token) = (
            table.insert(address).await,
            ClientId::Token(Default::default()),
        );
        polling.record_request(token);
        polling.record_request(ClientId::from_address(address));
        let _second = table.insert(address).await;
        polling.record_request(token);
        assert!(is_closed_before_timeout(&polling).await);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_do_not_postpone_an_eviction() {
        let (table, address) = (ConnectionTable::new(1), [127, 0, 0, 1].into());
        let polling = table.insert(address).await;
        let send_requests = async {
            for _ in 0..3 {
                tokio::time::sleep(GRACE_PERIOD / 2).await;
                polling.record_request(ClientId::from_address(address));
            }
        };
        tokio::select! {
            () = send_requests => panic!("the polling connection outlasted its grace period"),
            _ = async { tokio::join!(table.insert(address), polling.wait_for_eviction()) } => {}
        }
    }

    #[test]
    fn eviction_selects_the_oldest_connection_of_the_largest_anonymous_client() {
        let [small, large] = [1, 2].map(|byte| ClientId::from_address([127, 0, 0, byte].into()));
        let token = ClientId::Token(Default::default());
        let mut entries = Entries::default();
        let keys = [token, token, token, token, small, large, large, large]
            .map(|client| entries.insert(client, Arc::default()));
        // With one anonymous connection left, only the token holder's are evicted.
        for expected_index in [5, 6, 4, 0, 1] {
            assert_eq!(entries.select_victim(1), Some(keys[expected_index]));
            entries.remove(keys[expected_index]);
        }
    }
}
