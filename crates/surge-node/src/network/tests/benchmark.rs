//! Goodput, overhead, CPU time and control latency of a full mesh on loopback sockets. Run it with
//! `cargo test --release -p surge-node measure_mesh -- --ignored --nocapture`.

use std::{
    thread,
    time::{Duration, Instant},
};

use rand::seq::IndexedRandom;
use surge_core::{PeerId, PeerInfo, Priority};

use super::{BUNDLE_BYTES, create_link, loopback::Host};
use crate::{
    metrics::Metrics,
    network::{Command, NetworkEvent},
};

const HOST_COUNT: usize = 13;
const DURATION: Duration = Duration::from_secs(15);
const CONTROL_INTERVAL: Duration = Duration::from_millis(100);
const CONTROL_BYTES: usize = 32;

#[derive(Default)]
struct Samples {
    bundle_bytes: usize,
    /// One-way latency of control messages beyond the propagation delay.
    control_delays_ms: Vec<f64>,
}

/// Each host delays what it sends, so that round trips range from 30 to 300 ms.
fn get_delay_ms(index: usize) -> f64 {
    [15.0, 15.0, 50.0, 150.0][index % 4]
}

/// Sends bundles to random peers at `bytes_per_s`, and a control message to all peers periodically.
fn run_host(
    index: usize,
    host: Host,
    peers: &[(PeerId, PeerInfo)],
    bytes_per_s: f64,
    start: Instant,
) -> Samples {
    let mut samples = Samples::default();
    let (mut next_bundle, mut next_control) =
        (start, start + CONTROL_INTERVAL.mul_f64(rand::random()));
    while start.elapsed() < DURATION {
        if Instant::now() >= next_bundle {
            next_bundle += Duration::from_secs_f64(BUNDLE_BYTES as f64 / bytes_per_s);
            let peer = peers.choose(&mut rand::rng()).unwrap().0;
            host.network.submit_commands(vec![Command::Send {
                peer,
                priority: Priority::Unreferenced,
                message: vec![0; BUNDLE_BYTES].into(),
            }]);
        }
        if Instant::now() >= next_control {
            next_control += CONTROL_INTERVAL;
            let earliest_arrival_ms = start.elapsed().as_secs_f64() * 1e3 + get_delay_ms(index);
            let message = earliest_arrival_ms.to_le_bytes().repeat(CONTROL_BYTES / 8);
            let commands = peers.iter().map(|(peer, _)| Command::Send {
                peer: *peer,
                priority: Priority::Control,
                message: message.clone().into(),
            });
            host.network.submit_commands(commands.collect());
        }
        let timeout = next_bundle
            .min(next_control)
            .saturating_duration_since(Instant::now());
        match host.events.recv_timeout(timeout) {
            Ok(NetworkEvent::Message { message, .. }) if message.len() == CONTROL_BYTES => {
                let earliest_arrival_ms = f64::from_le_bytes(*message.first_chunk().unwrap());
                samples
                    .control_delays_ms
                    .push(start.elapsed().as_secs_f64() * 1e3 - earliest_arrival_ms);
            }
            Ok(NetworkEvent::Message { message, .. }) => samples.bundle_bytes += message.len(),
            _ => {}
        }
    }
    samples
}

fn connect_hosts(hosts: &[Host]) -> Vec<Vec<(PeerId, PeerInfo)>> {
    for (index, host) in hosts.iter().enumerate() {
        host.network.submit_commands(
            hosts[..index]
                .iter()
                .map(|other| Command::Connect(other.address))
                .collect(),
        );
    }
    let wait_for_peer = |host: &Host| match host.wait_for_event() {
        NetworkEvent::Connected(peer, info) => (peer, info),
        event => panic!("expected a connection, got {event:?}"),
    };
    hosts
        .iter()
        .map(|host| (1..hosts.len()).map(|_| wait_for_peer(host)).collect())
        .collect()
}

fn get_cpu_seconds(metrics: &Metrics) -> f64 {
    let text = metrics.encode();
    text.lines()
        .find_map(|line| {
            line.strip_prefix("process_cpu_seconds_total ")?
                .parse()
                .ok()
        })
        .unwrap()
}

fn measure_rate(bytes_per_s: f64) {
    let metrics = Metrics::default();
    let initial_cpu_seconds = get_cpu_seconds(&metrics);
    let samples: Vec<Samples> = thread::scope(|scope| {
        let spawn_host = |index| {
            Host::spawn(
                scope,
                index,
                Some(&create_link(10.0, 2.0 * get_delay_ms(index), 0.05)),
                &metrics,
            )
        };
        let hosts: Vec<_> = (0..HOST_COUNT).map(spawn_host).collect();
        let peers = connect_hosts(&hosts);
        let start = Instant::now();
        let threads = hosts
            .into_iter()
            .zip(peers)
            .enumerate()
            .map(|(index, (host, peers))| {
                scope.spawn(move || run_host(index, host, &peers, bytes_per_s, start))
            });
        threads
            .collect::<Vec<_>>()
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    });
    let host_seconds = HOST_COUNT as f64 * DURATION.as_secs_f64();
    let bundle_bytes = samples
        .iter()
        .map(|samples| samples.bundle_bytes)
        .sum::<usize>() as f64;
    let mut delays: Vec<f64> = samples
        .into_iter()
        .flat_map(|samples| samples.control_delays_ms)
        .collect();
    delays.sort_by(f64::total_cmp);
    println!(
        "offered {:.0} kB/s: goodput {:.0} kB/s, {:.4} IP bytes per byte, {:.0} datagrams/s, {:.1} lost/s, CPU {:.0} ms/s, control delay p50 {:.1} ms, p99 {:.1} ms",
        bytes_per_s / 1e3,
        bundle_bytes / host_seconds / 1e3,
        metrics.ip_bytes.with_label_values(&["received"]).get() as f64 / bundle_bytes,
        metrics.datagrams.with_label_values(&["received"]).get() as f64 / host_seconds,
        metrics.lost_packets.get() as f64 / host_seconds,
        (get_cpu_seconds(&metrics) - initial_cpu_seconds) * 1e3 / host_seconds,
        delays[delays.len() / 2],
        delays[delays.len() * 99 / 100],
    );
}

#[test]
#[ignore = "a benchmark in real time"]
fn measure_mesh() {
    [0.1e6, 1.0e6, 1.1e6, 1.25e6]
        .into_iter()
        .for_each(measure_rate);
}
