//! An emulated link: a rate cap with a bounded queue in each direction, and delay and random loss
//! on the way out.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::de::DeserializeOwned;

use super::{Datagram, rate_limiter::RateLimiter};
use crate::config::{LINK_MBIT_S_RANGE, LinkEmulation, convert_to_bytes_per_s};

/// A datagram that would wait longer than this for the link is dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
const FILE_READ_INTERVAL: Duration = Duration::from_millis(100);

/// One direction of the link.
pub struct LinkQueue {
    limiter: RateLimiter,
    /// By delivery time, then arrival order.
    datagrams: BTreeMap<(Instant, u64), Datagram>,
    arrival_count: u64,
}

impl LinkQueue {
    fn new(mbit_s: f64, now: Instant) -> Self {
        let limiter = RateLimiter::new(convert_to_bytes_per_s(mbit_s), now);
        Self {
            limiter,
            datagrams: BTreeMap::new(),
            arrival_count: 0,
        }
    }

    /// Returns the time at which `datagram` has passed the cap, or `None` if the queue is full.
    fn reserve_capacity(&mut self, now: Instant, datagram: &Datagram) -> Option<Instant> {
        (self.limiter.ready_at() <= now + MAX_QUEUE_DELAY).then(|| {
            self.limiter.consume_bytes(now, datagram.ip_bytes());
            self.limiter.ready_at().max(now)
        })
    }

    fn schedule_delivery(&mut self, time: Instant, datagram: Datagram) {
        self.arrival_count += 1;
        self.datagrams.insert((time, self.arrival_count), datagram);
    }

    /// Returns the next datagram that is due at `now`.
    pub fn poll_datagram(&mut self, now: Instant) -> Option<Datagram> {
        let entry = self.datagrams.first_entry()?;
        (entry.key().0 <= now).then(|| entry.remove())
    }
}

/// Both directions of a node's emulated link.
pub struct EmulatedLink {
    pub uplink: LinkQueue,
    pub downlink: LinkQueue,
    loss_probability: f64,
    rng: SmallRng,
    default_delay_ms: f64,
    delays_ms: HashMap<SocketAddr, f64>,
    default_mbit_s: f64,
    partition_file: Option<PathBuf>,
    rate_file: Option<PathBuf>,
    next_file_read: Instant,
    blocked_addresses: HashSet<SocketAddr>,
}

impl EmulatedLink {
    pub fn new(config: &LinkEmulation, loss_seed: u64, now: Instant) -> Self {
        let delays_ms = config.delays.iter().flat_map(|group| {
            group
                .addresses
                .iter()
                .map(|address| (*address, group.delay_ms))
        });
        Self {
            uplink: LinkQueue::new(config.mbit_s, now),
            downlink: LinkQueue::new(config.mbit_s, now),
            loss_probability: config.loss_percent / 100.0,
            rng: SmallRng::seed_from_u64(loss_seed),
            default_delay_ms: config.default_delay_ms,
            delays_ms: delays_ms.collect(),
            default_mbit_s: config.mbit_s,
            partition_file: config.partition_file.clone(),
            rate_file: config.rate_file.clone(),
            next_file_read: now,
            blocked_addresses: HashSet::new(),
        }
    }

    pub fn enqueue_outgoing(&mut self, now: Instant, datagram: Datagram) {
        // A datagram that is lost on the way has still used the uplink.
        if let Some(sent_at) = self.uplink.reserve_capacity(now, &datagram)
            && !self.blocked_addresses.contains(&datagram.address)
            && !self.rng.random_bool(self.loss_probability)
        {
            let delay_ms = self
                .delays_ms
                .get(&datagram.address)
                .unwrap_or(&self.default_delay_ms);
            let delay = Duration::from_secs_f64(delay_ms / 1e3);
            self.uplink.schedule_delivery(sent_at + delay, datagram);
        }
    }

    pub fn enqueue_incoming(&mut self, now: Instant, datagram: Datagram) {
        if !self.blocked_addresses.contains(&datagram.address)
            && let Some(received_at) = self.downlink.reserve_capacity(now, &datagram)
        {
            self.downlink.schedule_delivery(received_at, datagram);
        }
    }

    /// Returns the time at which the next datagram is due in either direction.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let queues = [&self.uplink, &self.downlink].into_iter();
        queues
            .filter_map(|queue| Some(queue.datagrams.keys().next()?.0))
            .min()
    }

    /// Reads the partition file and the rate file if that is due.
    pub fn refresh_conditions(&mut self, now: Instant) {
        if now < self.next_file_read {
            return;
        }
        self.next_file_read = now + FILE_READ_INTERVAL;
        if let Some(path) = &self.partition_file {
            match read_optional_json(path) {
                Ok(addresses) => self.blocked_addresses = addresses.unwrap_or_default(),
                Err(error) => tracing::warn!(?path, %error, "cannot read the partition file"),
            }
        }
        if let Some(path) = &self.rate_file {
            match read_optional_json(path).map(|mbit_s| mbit_s.unwrap_or(self.default_mbit_s)) {
                Ok(mbit_s) if LINK_MBIT_S_RANGE.contains(&mbit_s) => {
                    for queue in [&mut self.uplink, &mut self.downlink] {
                        queue.limiter.set_rate(convert_to_bytes_per_s(mbit_s));
                    }
                }
                Ok(mbit_s) => {
                    tracing::warn!(?path, mbit_s, "the rate is outside {LINK_MBIT_S_RANGE:?}")
                }
                Err(error) => tracing::warn!(?path, %error, "cannot read the rate file"),
            }
        }
    }
}

/// Returns `None` if the file at `path` is missing or holds `null`.
pub fn read_optional_json<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}
