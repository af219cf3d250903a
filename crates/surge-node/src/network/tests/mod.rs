//! Tests of real QUIC over emulated links: in virtual time, and on loopback sockets.

mod benchmark;
mod loopback;
mod mesh;
mod single_connection;
mod virtual_time;

use std::time::Instant;

use surge_crypto::{Hash32, ed25519};

use crate::{LinkEmulation, network::Transport};

const LINK_BYTES_PER_S: u64 = 1_250_000;
const BUNDLE_BYTES: usize = 16_000;

fn create_key(index: usize) -> ed25519::SecretKey {
    ed25519::SecretKey::from_seed(&[index as u8; 32])
}

fn create_transport(
    index: usize,
    genesis_hash: Hash32,
    bytes_per_s: u64,
    now: Instant,
) -> Transport {
    Transport::new(&create_key(index), &genesis_hash, bytes_per_s, true, now)
}

fn create_link(mbit_s: f64, rtt_ms: f64, loss_percent: f64) -> LinkEmulation {
    LinkEmulation {
        mbit_s,
        loss_percent,
        default_delay_ms: rtt_ms / 2.0,
        delays: Vec::new(),
        partition_file: None,
        rate_file: None,
    }
}
