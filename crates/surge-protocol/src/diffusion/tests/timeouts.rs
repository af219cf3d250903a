//! Who is blamed for late replies, and how retries back off.

use std::time::Duration;

use surge_consensus::Timestamp;
use surge_core::{PeerId, Priority, TICK_INTERVAL};

use crate::requests::{Request, RequestKey, RequestScheduler, ShortId};

fn create_scheduler(peer_count: usize) -> RequestScheduler {
    create_scheduler_on_link(peer_count, super::network::LINK_BYTES_PER_S)
}

fn create_scheduler_on_link(peer_count: usize, link_bytes_per_s: u64) -> RequestScheduler {
    let mut scheduler = RequestScheduler::new(link_bytes_per_s);
    for peer in 0..peer_count {
        let identity = surge_crypto::ed25519::PublicKey([peer as u8; 32]);
        let info = surge_core::testing::create_peer_info(identity, true, TICK_INTERVAL);
        scheduler.mesh.add_peer(PeerId(peer as u64), &info);
        scheduler.mesh[peer].has_stake = true;
    }
    scheduler
}

/// Sends each peer one request per second for a minute. Each answers after its delay.
fn run_requests(delays_s: &[u64]) -> RequestScheduler {
    run_requests_on(create_scheduler(delays_s.len()), delays_s)
}

fn run_requests_on(mut scheduler: RequestScheduler, delays_s: &[u64]) -> RequestScheduler {
    for second in 100..160 {
        let now = Timestamp::from_secs(second);
        for (peer, delay_s) in delays_s.iter().enumerate() {
            scheduler.finish_request(now, RequestKey::Bundle(ShortId(second - delay_s)), peer, 1);
            let key = RequestKey::Bundle(ShortId(second));
            scheduler.insert_request(
                now,
                Request::new(key, peer, 1, Priority::Unreferenced, None),
            );
        }
        scheduler.expire_requests(now);
    }
    scheduler
}

fn list_slow_peers(scheduler: &mut RequestScheduler) -> Vec<u64> {
    let mut peers = Vec::from_iter(std::iter::from_fn(|| {
        Some(scheduler.mesh.poll_slow_peer()?.0)
    }));
    peers.sort_unstable();
    peers
}

#[test]
fn delay_of_most_peers_lengthens_the_timeout_and_blames_none() {
    let mut scheduler = run_requests(&[4, 4, 4, 4, 1]);
    assert!(list_slow_peers(&mut scheduler).is_empty());
    assert_eq!(scheduler.mesh.timeout_count, 4);
}

#[test]
fn late_minority_is_replaced_and_does_not_lengthen_the_timeout() {
    let mut scheduler = run_requests(&[4, 4, 1, 1, 1]);
    assert_eq!(list_slow_peers(&mut scheduler), [0, 1]);
    assert_eq!(scheduler.timeout(), Duration::from_secs(2));
}

#[test]
fn late_pool_is_kept_unless_another_can_replace_it() {
    let mut scheduler = create_scheduler(5);
    scheduler.mesh.has_spare_pool = false;
    scheduler.mesh[0].has_stake = false;
    let mut scheduler = run_requests_on(scheduler, &[4, 4, 1, 1, 1]);
    assert_eq!(list_slow_peers(&mut scheduler), [0]);
}

#[test]
fn majority_that_delivers_nothing_is_replaced() {
    assert_eq!(
        list_slow_peers(&mut run_requests(&[99, 99, 99, 1])),
        [0, 1, 2]
    );
}

#[test]
fn stall_of_the_node_itself_causes_no_timeout() {
    let mut scheduler = create_scheduler(1);
    let (start_time, key) = (Timestamp::from_secs(100), RequestKey::Bundle(ShortId(0)));
    scheduler.handle_tick(start_time);
    scheduler.insert_request(
        start_time,
        Request::new(key, 0, 1, Priority::Committed, None),
    );
    let now = start_time + Duration::from_secs(4);
    scheduler.handle_tick(now);
    scheduler.expire_requests(now);
    assert!(scheduler.finish_request(now, key, 0, 1).is_some());
}

#[test]
fn relay_keeps_its_producer_despite_timeouts() {
    let mut scheduler = create_scheduler(2);
    scheduler.mesh[0].is_own_producer = true;
    assert_eq!(
        list_slow_peers(&mut run_requests_on(scheduler, &[99, 99])),
        [1]
    );
}

#[test]
fn requests_to_one_peer_cover_a_long_round_trip_of_a_fast_link() {
    const BUNDLE_BYTES: u64 = 4_000;
    for link_bytes_per_s in [1_250_000, 12_500_000, 125_000_000] {
        let mut scheduler = create_scheduler_on_link(1, link_bytes_per_s);
        let (now, priority, mut request_count) = (Timestamp::default(), Priority::History, 0);
        while let Some(peer) = scheduler.find_fastest_peer(now, scheduler.mesh.members(), false) {
            let key = RequestKey::Bundle(ShortId(request_count));
            scheduler.insert_request(now, Request::new(key, peer, BUNDLE_BYTES, priority, None));
            request_count += 1;
        }
        let link_time = scheduler
            .mesh
            .get_transfer_time(request_count * BUNDLE_BYTES);
        assert!(link_time >= Duration::from_millis(300), "{link_time:?}");
    }
}
