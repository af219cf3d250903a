//! Pools in virtual time, on a model of the node. Clients' histories are checked for linearizability.
//!
//! The seed chooses the load, the delays and the faults. Raft's election timeouts are not seeded.

mod cluster;
mod history;
mod host;

use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use surge_gateway_pool::SubmitFailure;

use crate::{
    cluster::{Cluster, MAX_LOG_BYTES},
    history::{Answer, check_history},
};

/// An input that the load never spends.
const SPEND: (u64, u64) = (u64::MAX, 7);
const ADMITTED: Answer = Answer::Submitted(Ok(()));

/// `SEED_COUNT` sets the number of runs of each randomized test.
fn iter_seeds(default_count: u64) -> impl Iterator<Item = u64> {
    let count = std::env::var("SEED_COUNT").map_or(default_count, |count| count.parse().unwrap());
    (0..count).inspect(|seed| println!("seed {seed}"))
}

fn read_fee(cluster: &mut Cluster, index: usize) -> Option<u64> {
    match cluster.run_operation(index, (SPEND.0, 0)) {
        Answer::Read(result) => result.map(|(fee, _)| fee),
        answer => panic!("{answer:?}"),
    }
}

/// Faults overlap, and may take the majority. Only one member at a time has lost data.
fn inject_random_fault(cluster: &mut Cluster) {
    let member_count = cluster.machines.len();
    let [random_index, other] = [(); 2].map(|()| cluster.rng.random_range(0..member_count));
    let index = (cluster.find_leader().filter(|_| cluster.rng.random())).unwrap_or(random_index);
    let are_all_complete = (0..member_count).all(|index| {
        cluster
            .get_report(index)
            .is_some_and(|report| !report.is_recovering)
    });
    match cluster.rng.random_range(0..9) {
        0 => cluster.kill_member(index),
        1 => cluster.machines[index].is_paused = true,
        2 => cluster.isolate_member(index),
        3 => _ = cluster.cut_links.insert((index, other)),
        4 => cluster.machines[index].chain_lag_ms = None,
        5 => (0..member_count).for_each(|index| cluster.kill_member(index)),
        6 if are_all_complete => {
            cluster.wipe_member(index);
            cluster.start_member(index);
        }
        // An old store, whose log the marker has exposed.
        7 if are_all_complete => {
            let store = cluster.machines[index].store.lock().clone();
            cluster.run_for(1_000);
            cluster.wipe_member(index);
            cluster.machines[index].store = Arc::new(Mutex::new(store));
            cluster.start_member(index);
        }
        _ => {}
    }
}

#[test]
fn a_history_under_random_faults_is_linearizable() {
    let (mut answer_count, mut snapshot_count) = (0, 0);
    for seed in iter_seeds(8) {
        let mut cluster = Cluster::new(if seed % 4 == 3 { 5 } else { 3 }, seed);
        for _ in 0..20 {
            inject_random_fault(&mut cluster);
            let duration_ms = cluster.rng.random_range(5..3_000);
            cluster.run_for(duration_ms);
            if cluster.rng.random_bool(0.6) {
                cluster.end_faults();
                cluster.run_for(duration_ms);
            }
            let mut reports = (0..3).filter_map(|index| cluster.get_report(index));
            assert!(reports.all(|report| report.log_bytes < 5 * MAX_LOG_BYTES));
        }
        cluster.check_outcome();
        answer_count += (cluster.operations.lock().iter())
            .flat_map(|operation| operation.get_observation())
            .count();
        snapshot_count += cluster.snapshot_count;
    }
    println!("{answer_count} answers, {snapshot_count} snapshots");
    assert!(answer_count > 10_000 && snapshot_count > 0);
}

#[test]
fn the_others_answer_every_request_within_two_seconds_of_one_fault() {
    let faults: [fn(&mut Cluster, usize); 4] = [
        Cluster::kill_member,
        Cluster::isolate_member,
        |cluster, index| cluster.machines[index].is_paused = true,
        |cluster, index| cluster.machines[index].chain_lag_ms = None,
    ];
    for seed in iter_seeds(8) {
        let mut cluster = Cluster::new(3, seed);
        cluster.run_for(1_000);
        let index = (cluster.find_leader().unwrap() + seed as usize / 4 % 2) % 3;
        let start_index = cluster.operations.lock().len();
        faults[seed as usize % 4](&mut cluster, index);
        cluster.run_for(4_000);
        cluster.has_load = false;
        cluster.run_for(2_000);
        let operations = cluster.operations.lock()[start_index..].to_vec();
        let waits = operations
            .iter()
            .filter(|operation| operation.member != index)
            .map(|operation| {
                let observation = operation.get_observation();
                observation.unwrap_or_else(|| panic!("{operation:?}")).0 - operation.start_ms
            });
        let max_wait_ms = waits.max().unwrap();
        println!("longest wait {max_wait_ms} ms");
        assert!(max_wait_ms <= 2_000);
        cluster.check_outcome();
    }
}

#[test]
fn a_leader_without_a_majority_answers_nothing_and_releases_nothing() {
    let mut cluster = Cluster::new(3, 0);
    let leader = cluster.find_leader().unwrap();
    cluster.isolate_member(leader);
    let no_majority = Answer::Submitted(Err(SubmitFailure::NoMajority));
    assert_eq!(cluster.run_operation(leader, (SPEND.0, 9)), no_majority);
    assert_eq!(cluster.run_operation((leader + 1) % 3, SPEND), ADMITTED);
    assert_eq!(read_fee(&mut cluster, leader), None);
    assert!(
        !cluster.machines[leader]
            .process
            .as_ref()
            .unwrap()
            .host
            .is_leader()
    );
    cluster.check_outcome();
    assert_eq!(read_fee(&mut cluster, leader), Some(SPEND.1));
}

#[test]
fn a_member_with_an_empty_disk_elects_nobody_who_lacks_an_admission() {
    let mut cluster = Cluster::new(3, 0);
    let leader = cluster.find_leader().unwrap();
    let [wiped, stale] = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.isolate_member(stale);
    assert_eq!(cluster.run_operation(leader, SPEND), ADMITTED);
    cluster.wipe_member(wiped);
    cluster.kill_member(leader);
    cluster.start_member(wiped);
    cluster.cut_links.clear();
    cluster.run_for(5_000);
    assert_eq!(read_fee(&mut cluster, stale), None);
    cluster.check_outcome();
    assert_eq!(read_fee(&mut cluster, stale), Some(SPEND.1));
}

#[test]
fn a_member_whose_whole_disk_is_old_catches_up() {
    for offset in 0..2 {
        let mut cluster = Cluster::new(3, offset as u64);
        let index = (cluster.find_leader().unwrap() + offset) % 3;
        let machine = &cluster.machines[index];
        let backup = (
            machine.log.clone(),
            Arc::new(Mutex::new(machine.store.lock().clone())),
        );
        cluster.run_for(8_000);
        cluster.kill_member(index);
        (cluster.machines[index].log, cluster.machines[index].store) = backup;
        cluster.start_member(index);
        cluster.run_for(3_000);
        cluster.check_outcome();
        assert!(cluster.snapshot_count > 0);
    }
}

#[test]
fn two_members_restart_while_the_third_is_lost() {
    let mut cluster = Cluster::new(3, 0);
    assert_eq!(cluster.run_operation(0, SPEND), ADMITTED);
    (0..3).for_each(|index| cluster.kill_member(index));
    (1..3).for_each(|index| cluster.start_member(index));
    cluster.run_until(|cluster| cluster.count_available() == 2);
    assert_eq!(read_fee(&mut cluster, 2), Some(SPEND.1));
}

#[test]
fn no_member_reports_a_lower_tip_than_another_has() {
    let mut cluster = Cluster::new(3, 0);
    let leader = cluster.find_leader().unwrap();
    for (offset, lag_ms) in [(0, 300), (1, 0), (2, 600)] {
        cluster.machines[(leader + offset) % 3].chain_lag_ms = Some(lag_ms);
    }
    cluster.run_for(1_000);
    let start_index = cluster.operations.lock().len();
    cluster.run_for(5_000);
    let operations = cluster.operations.lock();
    let reads =
        Vec::from_iter(operations[start_index..].iter().filter_map(
            |operation| match operation.end {
                Some((end_ms, Answer::Read(result))) => {
                    Some((operation.start_ms, end_ms, result.unwrap().1))
                }
                _ => None,
            },
        ));
    assert!(reads.len() > 500);
    for (start_ms, _, height) in &reads {
        assert!(
            reads
                .iter()
                .all(|(_, end_ms, earlier_height)| end_ms >= start_ms || earlier_height <= height)
        );
    }
}

#[test]
fn a_leader_whose_chain_lags_hands_over_and_stops_answering() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run_for(10_000);
    let leader = cluster.find_leader().unwrap();
    cluster.machines[leader].chain_lag_ms = Some(8_000);
    cluster.run_for(4_000);
    assert!(
        cluster
            .find_leader()
            .is_some_and(|successor| successor != leader)
    );
    assert_eq!(read_fee(&mut cluster, leader), None);
    cluster.check_outcome();
}

#[test]
fn a_refused_retry_is_undecided_while_its_first_attempt_can_be_admitted() {
    let mut cluster = Cluster::new(3, 0);
    cluster.has_load = false;
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    let rival = (SPEND.0, SPEND.1 + 1);
    assert_eq!(cluster.run_operation(follower, rival), ADMITTED);
    cluster.run_for(500);
    cluster.delays_next_submission = true;
    let answer = cluster.run_operation(follower, SPEND);
    (cluster.iter_processes()).for_each(|process| process.host.expire_spend(rival));
    cluster.deliver_delayed_submission();
    cluster.run_for(500);
    assert_eq!(read_fee(&mut cluster, follower), Some(SPEND.1));
    assert_eq!(answer, Answer::Submitted(Err(SubmitFailure::Undecided)));
}

#[test]
fn a_member_with_a_hung_disk_holds_a_bounded_number_of_requests() {
    let mut cluster = Cluster::new(3, 0);
    let leader = cluster.find_leader().unwrap();
    let follower = (leader + 1) % 3;
    cluster.machines[follower].has_hung_disk = true;
    cluster.run_for(100);
    cluster.has_load = false;
    let counts = [(); 2].map(|()| {
        cluster.run_for(60_000);
        let process = cluster.machines[follower].process.as_ref().unwrap();
        process.count_open_requests()
    });
    assert!(counts[0] > 0 && counts[1] <= counts[0] + 2, "{counts:?}");
    assert_eq!(cluster.run_operation(leader, SPEND), ADMITTED);
    cluster.check_outcome();
}

#[test]
fn the_checker_finds_a_stale_read_and_a_lost_admission() {
    let mut cluster = Cluster::new(3, 0);
    assert_eq!(cluster.run_operation(0, SPEND), ADMITTED);
    cluster.run_for(5);
    read_fee(&mut cluster, 1);
    cluster.check_outcome();
    let (mut operations, mut store) = (
        cluster.operations.lock().clone(),
        cluster.machines[0].store.lock().clone(),
    );
    let read = operations
        .iter_mut()
        .find(|operation| operation.spend == (SPEND.0, 0))
        .unwrap();
    read.end = Some((read.start_ms, Answer::Read(Some((0, 0)))));
    assert!(
        check_history(&operations, &store)
            .unwrap_err()
            .contains("stale")
    );
    store.remove(&SPEND);
    assert!(
        check_history(&operations, &store)
            .unwrap_err()
            .contains("lost")
    );
}
