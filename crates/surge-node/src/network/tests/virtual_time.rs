use std::time::Duration;

use surge_core::{MAX_MESSAGE_BYTES, Priority};
use surge_crypto::Hash32;

use super::{
    BUNDLE_BYTES, create_key, create_link,
    mesh::{Host, Mesh, get_address},
};
use crate::network::{
    Command, connection::MAX_SEND_QUEUE_BYTES, ingress::MAX_UNPROCESSED_BYTES,
    quic::IDLE_TIMEOUT_MS,
};

fn create_star(host_count: usize, rtt_ms: f64, loss_percent: f64) -> Mesh {
    Mesh::new_star(&vec![create_link(10.0, rtt_ms, loss_percent); host_count])
}

fn send_bundles(mesh: &mut Mesh, to: usize, priority: Priority, bundle_count: usize) {
    (0..bundle_count).for_each(|_| mesh.send_message(0, to, priority, vec![0; BUNDLE_BYTES]));
}

#[test]
fn handshake_proves_both_node_keys_and_measures_the_round_trip() {
    let mesh = create_star(2, 100.0, 0.0);
    for (index, host) in mesh.hosts.iter().enumerate() {
        let info = &host.peers[0].1;
        assert_eq!(info.identity, create_key(1 - index).public_key());
        assert_eq!(info.is_outbound, index == 0);
        assert!(
            (100..105).contains(&info.round_trip_time.as_millis()),
            "{info:?}"
        );
    }
}

#[test]
fn handshake_fails_with_another_genesis_or_no_answer() {
    let mut mesh = create_star(1, 30.0, 0.0);
    for index in [1, 2] {
        mesh.hosts.push(Host::new(
            index,
            Hash32([1; 32]),
            &create_link(10.0, 30.0, 0.0),
            mesh.now,
        ));
        mesh.submit_command(0, Command::Connect(get_address(index)));
    }
    mesh.hosts[2].is_paused = true;
    mesh.run_for_ms(200);
    assert_eq!(mesh.hosts[0].failed_addresses, [get_address(1)]);
    mesh.run_for_ms(5000);
    assert_eq!(
        mesh.hosts[0].failed_addresses,
        [get_address(1), get_address(2)]
    );
    assert!(mesh.hosts.iter().all(|host| host.peers.is_empty()));
}

#[test]
fn messages_of_every_size_arrive_in_order_despite_loss() {
    let mut mesh = create_star(2, 30.0, 5.0);
    let sizes = (0..70)
        .chain(1400..1500)
        .chain([16_383, 16_384, MAX_MESSAGE_BYTES, 1]);
    let messages: Vec<Vec<u8>> = sizes
        .map(|size| (0..size).map(|index| (index % 251) as u8).collect())
        .collect();
    for message in &messages {
        mesh.send_message(0, 1, Priority::Unreferenced, message.clone());
    }
    mesh.run_for_ms(10_000);
    assert!(
        mesh.hosts[1]
            .messages
            .iter()
            .map(|(_, message)| message)
            .eq(&messages)
    );
}

#[test]
fn priority_is_strict_across_connections() {
    let mut mesh = create_star(4, 100.0, 0.0);
    send_bundles(&mut mesh, 1, Priority::History, 100);
    send_bundles(&mut mesh, 2, Priority::Unreferenced, 200);
    for receiver in [1, 2, 3] {
        mesh.run_for_ms(500);
        let sent_at = mesh.now;
        mesh.send_message(0, receiver, Priority::Control, vec![1; 1460]);
        mesh.run_for_ms(100);
        let messages = &mesh.hosts[receiver].messages;
        let (received_at, _) = messages
            .iter()
            .find(|(_, message)| message[0] == 1)
            .unwrap();
        assert!(
            *received_at - sent_at <= Duration::from_millis(60),
            "{:?}",
            *received_at - sent_at
        );
    }
    assert_eq!(mesh.hosts[1].messages.len(), 1);
    mesh.run_for_ms(2500);
    assert_eq!(
        (mesh.hosts[1].messages.len(), mesh.hosts[2].messages.len()),
        (101, 201)
    );
}

#[test]
fn an_idle_connection_sends_a_block_at_the_link_rate() {
    let mut mesh = create_star(2, 300.0, 0.0);
    mesh.run_for_ms(20_000);
    mesh.send_message(0, 1, Priority::Block, vec![0; 90_000]);
    // 150 ms of delay and 75 ms of serialization.
    mesh.run_for_ms(230);
    assert_eq!(mesh.hosts[1].messages.len(), 1);
}

#[test]
fn random_loss_on_a_long_path_does_not_reduce_goodput() {
    let mut mesh = create_star(2, 300.0, 0.5);
    send_bundles(&mut mesh, 1, Priority::Unreferenced, 500);
    // 8 MB take 6.8 s, and repairing the last losses up to two more round trips.
    mesh.run_for_ms(7800);
    assert_eq!(mesh.hosts[1].messages.len(), 500);
    assert!(
        mesh.hosts[0].sent_ip_bytes < 8_440_000,
        "{}",
        mesh.hosts[0].sent_ip_bytes
    );
}

#[test]
fn one_connection_fills_a_fast_link_although_its_thread_wakes_rarely() {
    let mut mesh = Mesh::new_star(&vec![create_link(100.0, 200.0, 0.05); 2]);
    send_bundles(&mut mesh, 1, Priority::Unreferenced, 500);
    let initial_bytes = mesh.hosts[0].sent_ip_bytes;
    mesh.run_in_steps(600, 10);
    let sent_bytes = mesh.hosts[0].sent_ip_bytes - initial_bytes;
    assert!((7_200_000..7_700_000).contains(&sent_bytes), "{sent_bytes}");
}

#[test]
fn a_sender_backs_off_on_a_path_with_less_capacity() {
    let mut mesh = Mesh::new_star(&[create_link(10.0, 100.0, 0.0), create_link(2.0, 100.0, 0.0)]);
    send_bundles(&mut mesh, 1, Priority::Unreferenced, 500);
    mesh.run_for_ms(20_000);
    let received_bytes = mesh.hosts[1].count_received_bytes();
    assert!(received_bytes > 4_300_000, "{received_bytes}");
    assert!(
        mesh.hosts[0].sent_ip_bytes < 6_000_000,
        "{}",
        mesh.hosts[0].sent_ip_bytes
    );
}

#[test]
fn a_path_with_a_small_mtu_still_carries_messages() {
    let mut mesh = create_star(2, 100.0, 0.0);
    mesh.hosts[1].max_ip_bytes = 1280;
    send_bundles(&mut mesh, 1, Priority::Unreferenced, 100);
    mesh.run_for_ms(10_000);
    assert_eq!(mesh.hosts[1].messages.len(), 100);
}

#[test]
fn a_dead_peer_blocks_nobody_and_is_detected() {
    let mut mesh = create_star(3, 100.0, 0.0);
    mesh.hosts[1].is_paused = true;
    send_bundles(&mut mesh, 1, Priority::Committed, 400);
    send_bundles(&mut mesh, 2, Priority::History, 100);
    mesh.run_for_ms(1800);
    assert_eq!(mesh.hosts[2].messages.len(), 100);
    assert_eq!(mesh.hosts[0].transport.get_queued_bytes(), 0);
    mesh.run_for_ms(u64::from(IDLE_TIMEOUT_MS) - 1700);
    assert_eq!(mesh.hosts[0].peers.len(), 1);
}

#[test]
fn a_restarted_peer_resets_its_old_connection() {
    let mut mesh = create_star(2, 30.0, 0.0);
    mesh.hosts[1] = Host::new(
        1,
        Hash32::default(),
        &create_link(10.0, 30.0, 0.0),
        mesh.now,
    );
    mesh.send_message(0, 1, Priority::Control, vec![0; 100]);
    mesh.run_for_ms(100);
    assert!(mesh.hosts[0].peers.is_empty());
}

#[test]
fn unprocessed_messages_stop_their_sender_until_they_are_processed() {
    let mut mesh = create_star(2, 30.0, 0.0);
    mesh.hosts[1].held_permits = Some(Vec::new());
    send_bundles(&mut mesh, 1, Priority::Unreferenced, 300);
    mesh.run_for_ms(8000);
    assert!(mesh.hosts[1].count_received_bytes() <= MAX_UNPROCESSED_BYTES);
    assert!(mesh.hosts[0].sent_ip_bytes < 2_000_000);
    mesh.hosts[1].held_permits = None;
    mesh.run_for_ms(4000);
    assert_eq!(mesh.hosts[1].messages.len(), 300);
}

#[test]
fn an_oversized_message_or_send_queue_closes_the_connection() {
    let mut mesh = create_star(3, 30.0, 0.0);
    mesh.send_message(0, 1, Priority::Unreferenced, vec![0; MAX_MESSAGE_BYTES + 1]);
    send_bundles(
        &mut mesh,
        2,
        Priority::Unreferenced,
        MAX_SEND_QUEUE_BYTES / BUNDLE_BYTES + 1,
    );
    mesh.run_for_ms(200);
    assert!(
        mesh.hosts
            .iter()
            .all(|host| host.peers.is_empty() && host.messages.is_empty())
    );
}

#[test]
fn disconnect_delivers_the_last_control_message() {
    let mut mesh = create_star(2, 100.0, 0.0);
    mesh.send_message(0, 1, Priority::Control, vec![0; 5000]);
    mesh.submit_command(
        0,
        Command::Disconnect {
            peer: mesh.find_peer(0, 1),
            reason: "no free slot".into(),
        },
    );
    mesh.run_for_ms(400);
    assert_eq!(mesh.hosts[1].messages.len(), 1);
    assert!(mesh.hosts.iter().all(|host| host.peers.is_empty()));
}

#[test]
fn one_host_cannot_take_every_connection() {
    let mut mesh = create_star(1, 2.0, 0.0);
    let link = create_link(10.0, 2.0, 0.0);
    let hosts = [1, 2].map(|index| Host::new(index, Hash32::default(), &link, mesh.now));
    mesh.hosts.extend(hosts);
    for _ in 0..400 {
        mesh.submit_command(1, Command::Connect(get_address(0)));
        mesh.run_for_ms(4);
    }
    mesh.submit_command(2, Command::Connect(get_address(0)));
    mesh.run_for_ms(200);
    assert_eq!([1, 2].map(|index| mesh.hosts[index].peers.len()), [288, 1]);
}
