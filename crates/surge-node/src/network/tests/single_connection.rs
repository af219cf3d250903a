//! Goodput of one connection on loopback sockets. Run it with
//! `cargo test --release -p surge-node --lib measure_single_connection -- --ignored --nocapture`.

use std::{
    thread,
    time::{Duration, Instant},
};

use surge_core::Priority;

use super::{create_link, loopback::Host};
use crate::{
    metrics::Metrics,
    network::{Command, NetworkEvent, connection::MAX_SEND_QUEUE_BYTES},
};

const MESSAGE_BYTES: usize = 32_000;
const WARM_UP: Duration = Duration::from_secs(2);
const DURATION: Duration = Duration::from_secs(5);

fn measure_case(link_mbit_s: [f64; 2], rtt_ms: f64, loss_percent: f64) {
    let metrics = Metrics::default();
    let measured_bytes = thread::scope(|scope| {
        let [sender, receiver] = [0, 1].map(|index| {
            let link = create_link(link_mbit_s[index], rtt_ms, loss_percent);
            Host::spawn_at_link_rate(scope, index, &link, &metrics)
        });
        (sender.network).submit_commands(vec![Command::Connect(receiver.address)]);
        let NetworkEvent::Connected(peer, _) = sender.wait_for_event() else {
            panic!("expected a connection");
        };
        let (start, mut outstanding_bytes, mut measured_bytes) = (Instant::now(), 0, 0);
        while start.elapsed() < WARM_UP + DURATION {
            while outstanding_bytes < MAX_SEND_QUEUE_BYTES / 8 * 7 {
                outstanding_bytes += MESSAGE_BYTES;
                sender.network.submit_commands(vec![Command::Send {
                    peer,
                    priority: Priority::Certified,
                    message: vec![0; MESSAGE_BYTES].into(),
                }]);
            }
            if let NetworkEvent::Message { .. } = receiver.wait_for_event() {
                outstanding_bytes -= MESSAGE_BYTES;
                measured_bytes += MESSAGE_BYTES * usize::from(start.elapsed() > WARM_UP);
            }
        }
        measured_bytes
    });
    let goodput_mbit_s = measured_bytes as f64 / 125_000.0 / DURATION.as_secs_f64();
    println!(
        "links {link_mbit_s:?} Mb/s, RTT {rtt_ms} ms, loss {loss_percent}%: goodput {goodput_mbit_s:.1} Mb/s, {} lost packets",
        metrics.lost_packets.get()
    );
}

#[test]
#[ignore = "a benchmark in real time"]
fn measure_single_connection() {
    for (link_mbit_s, rtt_ms, loss_percent) in [
        ([10.0, 10.0], 200.0, 0.0),
        ([30.0, 30.0], 200.0, 0.0),
        ([100.0, 100.0], 10.0, 0.0),
        ([100.0, 100.0], 200.0, 0.0),
        ([100.0, 100.0], 300.0, 0.05),
        ([100.0, 50.0], 100.0, 0.0),
        ([1000.0, 1000.0], 30.0, 0.0),
    ] {
        measure_case(link_mbit_s, rtt_ms, loss_percent);
    }
}
