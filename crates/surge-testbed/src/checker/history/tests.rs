//! Plants one violation at a time in a correct history.

use itertools::Itertools;
use smallvec::smallvec;
use surge_consensus::BlockHash;
use surge_crypto::Hash32;
use surge_ledger::TransactionId;

use super::check_history;
use crate::{
    checker::{
        Promise::{self, *},
        findings::assert_promises,
    },
    network::NetworkPlan,
    record::{NodeEventKind::*, ReportedStatus::*, *},
    scenario::{FaultKind, Scenario},
    workload::RowKind,
};

const SCENARIO: &str = "seed = 1
chain = { slots_per_block = 20, confirmation_depth = 2, slot_length_ms = 250, checkpoint_round_ms = 10000 }
network = { node_count = 5, stake_distribution = 'uniform', region_weights = [1], region_rtt_ms = [[30]] }
load = { trader_count = 10, phases = [{ duration_s = 300, tx_per_s = 0.1 }] }";
const BLOCK_INTERVAL_MS: RunTime = 10_000;
const BLOCK_COUNT: u64 = 40;
/// Included at 50 s and confirmed at 70 s.
const POSITION: Position = Position {
    height: 5,
    index: 3,
};

fn create_point(height: u64, fork: u64) -> BlockPoint {
    let hash = Hash32::digest(&(height + 1_000 * fork).to_le_bytes());
    BlockPoint {
        height,
        slot: height * 40,
        hash: BlockHash(hash),
        state_hash: hash,
    }
}

fn create_block(height: u64, fork: u64, parent_fork: u64) -> NodeEventKind {
    Block {
        point: create_point(height, fork),
        parent_hash: create_point(height - 1, parent_fork).hash,
    }
}

/// Returns the events of a node that follows the winning chain up to `tip_height`.
fn create_events(tip_height: u64, depth: u64) -> Vec<NodeEvent> {
    let mut events = vec![(0, Connected), (0, Sync { is_synced: true })];
    for height in 1..=tip_height {
        let at_ms = height as RunTime * BLOCK_INTERVAL_MS;
        events.push((at_ms, create_block(height, 0, 0)));
        events.extend(
            (height > depth).then(|| (at_ms, Confirmation(create_point(height - depth, 0)))),
        );
    }
    events
        .into_iter()
        .map(|(at_ms, kind)| NodeEvent { at_ms, kind })
        .collect()
}

fn create_record() -> RunRecord {
    let submission = Submission {
        transaction_id: TransactionId::default(),
        size_bytes: 500,
        entry_node: 0,
        revision: 0,
        is_resend: false,
        attempts: smallvec![Attempt {
            node: 0,
            sent_ms: 20_000,
            answered_ms: 20_010,
            answer: Answer::Admitted,
            final_status: Some(Confirmed(POSITION))
        }],
        landing: Some(Landing {
            position: POSITION,
            is_in_body: true,
        }),
    };
    RunRecord {
        mode: Mode::Processes,
        start_time_s: 1,
        end_ms: 409_000,
        final_query_ms: 408_000,
        driver_stalls: Vec::new(),
        is_reduced: false,
        rows: vec![RowRecord {
            row_index: 0,
            was_deferred: false,
            is_superseded: false,
            last_pending_ms: 0,
            scheduled_ms: 20_000,
            kind: RowKind::Transfer,
            effects: Default::default(),
            submissions: smallvec![submission],
        }],
        nodes: vec![
            NodeRecord {
                events: create_events(BLOCK_COUNT, 2),
                ..NodeRecord::default()
            };
            5
        ],
        chain: (1..=BLOCK_COUNT)
            .map(|height| ChainBlock {
                point: create_point(height, 0),
                eb_count: 0,
            })
            .collect(),
        faults: Vec::new(),
        replayed_blocks: Vec::new(),
        status_samples: Vec::new(),
        host_cpu_fraction: None,
        withdrawn_rows: None,
        duplicate_bundle_byte_fraction: None,
    }
}

impl RunRecord {
    fn get_submission(&mut self) -> &mut Submission {
        &mut self.rows[0].submissions[0]
    }

    fn set_unlanded_status(&mut self, status: Option<ReportedStatus>) {
        self.get_submission().landing = None;
        self.get_submission().attempts[0].final_status = status;
    }

    fn add_sample(&mut self, at_ms: RunTime, status: ReportedStatus) {
        self.status_samples.push(StatusSample {
            node: 0,
            sent_ms: at_ms,
            at_ms,
            transaction_id: TransactionId::default(),
            status,
        });
    }

    fn add_fault(&mut self, kind: FaultKind, nodes: &[usize], start_ms: RunTime, end_ms: RunTime) {
        self.faults.push(FaultRecord {
            kind,
            nodes: nodes.to_vec(),
            start_ms,
            end_ms,
            skew_ms: 0,
            core_count: None,
            sync_ms: None,
            link_mbit_s: None,
            seed: 0,
        });
    }

    /// Adds events to node 1 after the last block.
    fn add_events(&mut self, kinds: impl IntoIterator<Item = NodeEventKind>) {
        self.nodes[1]
            .events
            .extend(kinds.into_iter().map(|kind| NodeEvent {
                at_ms: 401_000,
                kind,
            }));
    }
}

#[track_caller]
fn assert_broken(expected: &[Promise], edit_record: impl FnOnce(&mut RunRecord)) {
    let plan = NetworkPlan::new(&Scenario::parse(SCENARIO, |_| {}).unwrap()).unwrap();
    let mut record = create_record();
    edit_record(&mut record);
    assert_promises(&check_history(&plan, &record), expected);
}

#[test]
fn accepts_a_correct_history_with_a_shallow_rollback() {
    assert_broken(&[], |record| {
        record.add_sample(30_000, Pending);
        record.add_sample(40_000, Expired { is_final: false });
        record.add_sample(60_000, Included(POSITION));
        record.add_sample(80_000, Confirmed(POSITION));
        record.add_events([Rollback(create_point(38, 0)), create_block(39, 1, 0)]);
    });
}

#[test]
fn detects_a_rollback_of_a_confirmed_block() {
    assert_broken(&[ConfirmedIsFinal], |record| {
        record.add_events([Rollback(create_point(37, 0))])
    });
}

#[test]
fn detects_another_confirmed_block_after_a_restart() {
    assert_broken(&[ConfirmedIsFinal], |record| {
        record.add_events([
            Connected,
            create_block(1, 1, 0),
            Confirmation(create_point(1, 1)),
        ]);
    });
}

#[test]
fn detects_a_synced_node_that_lost_confirmations_in_a_restart() {
    for (tip_height, expected) in [
        (BLOCK_COUNT, &[][..]),
        (BLOCK_COUNT - 1, &[ConfirmedIsFinal]),
    ] {
        assert_broken(expected, |record| {
            record.add_events(create_events(tip_height, 2).iter().map(|event| event.kind))
        });
    }
}

#[test]
fn detects_a_shallow_confirmation() {
    assert_broken(&[ConfirmedIsDeep], |record| {
        record.nodes[1].events = create_events(BLOCK_COUNT, 1)
    });
}

#[test]
fn requires_confirmations_exactly_while_a_quorum_votes() {
    for (silent_nodes, expected) in [(&[4][..], &[DeepBlocksConfirm][..]), (&[3, 4], &[])] {
        assert_broken(expected, |record| {
            record.nodes[1].events = create_events(BLOCK_COUNT, 9);
            record.add_fault(FaultKind::WithholdVotes, silent_nodes, 0, 400_000);
        });
    }
}

#[test]
fn detects_two_state_hashes_for_one_block() {
    let point = BlockPoint {
        state_hash: Hash32::default(),
        ..create_point(40, 0)
    };
    assert_broken(&[OneStatePerBlock], |record| {
        record.add_events([Block {
            point,
            parent_hash: create_point(39, 0).hash,
        }])
    });
}

#[test]
fn detects_a_block_with_another_parent() {
    assert_broken(&[ChainIsLinked], |record| {
        record.add_events([create_block(41, 1, 1)])
    });
}

#[test]
fn requires_convergence_within_60_s_of_each_outage() {
    let kinds = [
        FaultKind::Kill,
        FaultKind::Pause,
        FaultKind::Partition,
        FaultKind::WipeDisk,
    ];
    let cases = [(210_000, &[][..]), (210_001, &[Converges])];
    for (kind, (converged_ms, expected)) in kinds.into_iter().cartesian_product(cases) {
        assert_broken(expected, |record| {
            record.add_fault(kind, &[1], 100_000, 150_000);
            for event in record.nodes[1]
                .events
                .iter_mut()
                .filter(|event| event.at_ms > 100_000)
            {
                event.at_ms = event.at_ms.max(converged_ms);
            }
        });
    }
}

#[test]
fn detects_a_double_spend() {
    assert_broken(&[NoDoubleSpend], |record| {
        let conflicting = Submission {
            transaction_id: TransactionId(Hash32([1; 32])),
            ..record.get_submission().clone()
        };
        record.rows[0].submissions.push(conflicting);
    });
}

#[test]
fn detects_a_refused_transaction_that_lands_and_an_unanswered_one() {
    assert_broken(&[RefusedOrPending], |record| {
        record.get_submission().attempts[0].answer = Answer::Overloaded
    });
    assert_broken(&[RefusedOrPending], |record| {
        record.set_unlanded_status(None);
        record.get_submission().attempts[0].answer = Answer::NoResponse;
    });
}

#[test]
fn requires_a_status_unless_the_disk_was_lost_after_the_admission() {
    assert_broken(&[PendingKeepsStatus], |record| {
        record.set_unlanded_status(None)
    });
    for (kind, start_ms, expected) in [
        (FaultKind::Kill, 30_000, &[PendingKeepsStatus][..]),
        (FaultKind::WipeDisk, 10_000, &[PendingKeepsStatus]),
        (FaultKind::WipeDisk, 30_000, &[]),
    ] {
        assert_broken(expected, |record| {
            record.set_unlanded_status(Some(Unknown));
            record.add_fault(kind, &[0], start_ms, start_ms + 1_000);
        });
    }
}

#[test]
fn detects_a_final_expiry_that_lands_or_is_withdrawn() {
    assert_broken(&[FinalExpiryHolds], |record| {
        record.add_sample(30_000, Expired { is_final: true })
    });
    assert_broken(&[FinalExpiryHolds], |record| {
        record.set_unlanded_status(Some(Expired { is_final: true }));
        record.add_sample(30_000, Expired { is_final: true });
        record.add_sample(40_000, Pending);
    });
}

#[test]
fn detects_wrong_statuses() {
    let moved = Position {
        index: 4,
        ..POSITION
    };
    for (at_ms, status, expected) in [
        (60_000, Pending, StatusIsCorrect),
        (60_000, Included(moved), StatusIsCorrect),
        (60_000, Confirmed(POSITION), StatusIsCorrect),
        (
            40_000,
            Included(Position {
                height: 3,
                index: 0,
            }),
            StatusIsCorrect,
        ),
        (80_000, Included(POSITION), ConfirmedIsFinal),
        (80_000, Confirmed(moved), ConfirmedIsFinal),
    ] {
        assert_broken(&[expected], |record| record.add_sample(at_ms, status));
    }
    for status in [Unknown, Pending, Confirmed(moved)] {
        assert_broken(&[ConfirmedIsFinal], |record| {
            record.get_submission().attempts[0].final_status = Some(status)
        });
    }
}

#[test]
fn detects_a_partitioned_node_that_denies_a_confirmed_transaction() {
    let statuses = [Unknown, Rejected, Expired { is_final: false }];
    let cases = [(75_000, &[][..]), (120_000, &[AbsenceIsTrue])];
    for (status, (at_ms, expected)) in statuses.into_iter().cartesian_product(cases) {
        assert_broken(expected, |record| {
            record.add_fault(FaultKind::Partition, &[1], 30_000, 409_000);
            record.nodes[1].events = create_events(3, 2);
            record.add_sample(at_ms, status);
            record.status_samples[0].node = 1;
        });
    }
}

#[test]
fn detects_a_400_for_a_transaction_that_stays_pending() {
    for (status, expected) in [
        (Expired { is_final: false }, &[][..]),
        (Pending, &[AnswersAgree]),
    ] {
        assert_broken(expected, |record| {
            record.add_sample(30_000, Pending);
            record.add_sample(30_010, Rejected);
            record.add_sample(30_020, status);
        });
    }
}

#[test]
fn detects_a_pending_child_of_an_expired_parent() {
    assert_broken(&[AnswersAgree], |record| {
        let (mut child, id) = (record.rows[0].clone(), TransactionId(Hash32([1; 32])));
        child.submissions[0].transaction_id = id;
        child.effects.parent_rows.push(0);
        record.rows.push(child);
        record.add_sample(30_000, Expired { is_final: false });
        record.add_sample(30_000, Pending);
        record.status_samples[1].transaction_id = id;
    });
}

#[test]
fn requires_a_final_expiry_after_a_confirmed_conflict() {
    for (is_final, expected) in [(true, &[][..]), (false, &[ExpiryBecomesFinal])] {
        assert_broken(expected, |record| {
            let winner = Submission {
                transaction_id: TransactionId(Hash32([1; 32])),
                ..record.get_submission().clone()
            };
            record.rows[0].submissions.push(winner);
            record.set_unlanded_status(Some(Expired { is_final }));
        });
    }
}

#[test]
fn detects_a_ready_node_that_refuses_everything() {
    for (is_ready, expected) in [(false, &[][..]), (true, &[ReadyNodeAdmits])] {
        assert_broken(expected, |record| {
            record.add_events([Readiness { is_ready }]);
            for (row_index, answered_ms) in (1..).zip([402_000, 405_000, 408_000]) {
                let mut row = RowRecord {
                    row_index,
                    ..record.rows[0].clone()
                };
                let attempts = &mut row.submissions[0].attempts;
                attempts.push(Attempt {
                    node: 1,
                    answered_ms,
                    answer: Answer::Unavailable,
                    ..attempts[0]
                });
                record.rows.push(row);
            }
        });
    }
}

#[test]
fn detects_a_node_that_stays_unready_with_a_correct_clock() {
    for (skewed_node, expected) in [(1, &[][..]), (2, &[Converges])] {
        assert_broken(expected, |record| {
            record.add_fault(FaultKind::ClockSkew, &[skewed_node], 0, 409_000);
            let events = &mut record.nodes[1].events;
            let kind = Readiness { is_ready: false };
            events.insert(2, NodeEvent { kind, ..events[1] });
        });
    }
}

#[test]
fn truncated_chain_is_inconclusive() {
    assert_broken(&[CompleteRecord], |record| {
        record.chain.truncate(4);
        record.get_submission().landing = None;
    });
}

#[test]
fn missing_answers_during_a_driver_stall_are_inconclusive() {
    for (stall, expected) in [
        (408_000..409_000, CompleteRecord),
        (300_000..310_000, PendingKeepsStatus),
    ] {
        assert_broken(&[expected], |record| {
            record.set_unlanded_status(None);
            record.driver_stalls.push(stall);
        });
    }
    assert_broken(&[CompleteRecord], |record| {
        record.set_unlanded_status(None);
        record.get_submission().attempts[0].answer = Answer::NoResponse;
        record.driver_stalls.push(20_000..30_000);
    });
}

#[test]
fn accepts_a_late_answer_that_was_true_when_its_query_was_sent() {
    assert_broken(&[], |record| {
        record.add_sample(80_000, Confirmed(POSITION));
        record.add_sample(90_000, Pending);
        record.status_samples[1].sent_ms = 45_000;
    });
}

#[test]
fn confirmation_that_the_event_stream_reports_late_is_inconclusive() {
    assert_broken(&[CompleteRecord], |record| {
        let mut events = record.nodes[0].events.iter_mut();
        events
            .find(|event| event.kind == Confirmation(create_point(5, 0)))
            .unwrap()
            .at_ms = 76_000;
        record.add_sample(71_000, Confirmed(POSITION));
    });
}

#[test]
fn delayed_event_stream_makes_confirmed_heights_inconclusive() {
    // Confirmations carry the time at which the stream resumed, and blocks that of their execution.
    assert_broken(&[CompleteRecord], |record| {
        for event in &mut record.nodes[1].events {
            if matches!(event.kind, Confirmation(_)) && (200_000..290_000).contains(&event.at_ms) {
                event.at_ms = 289_000;
            }
        }
    });
    // After a reconnection, the replay from the genesis stalls at block 5 for 7 s.
    assert_broken(&[CompleteRecord], |record| {
        let mut replay = create_events(BLOCK_COUNT, 2);
        for event in &mut replay {
            if !matches!(event.kind, Block { .. }) {
                event.at_ms = if event.at_ms <= 50_000 {
                    401_000
                } else {
                    408_000
                };
            }
        }
        record.nodes[1].events.extend(replay);
    });
}

#[test]
fn status_is_failed_exactly_if_the_replay_finds_a_failed_script() {
    let failure = Failed {
        position: POSITION,
        is_final: true,
    };
    for (status, failed_index, expected) in [
        (failure, POSITION.index, &[][..]),
        (failure, 0, &[StatusIsCorrect]),
        (Confirmed(POSITION), POSITION.index, &[StatusIsCorrect]),
        (
            Failed {
                position: POSITION,
                is_final: false,
            },
            POSITION.index,
            &[ConfirmedIsFinal],
        ),
    ] {
        assert_broken(expected, |record| {
            let block = ReplayedBlock {
                issuer: surge_ledger::PoolId(Default::default()),
                is_void: false,
                failed_indexes: vec![failed_index],
                bundles: Vec::new(),
            };
            record.replayed_blocks = vec![block; 5];
            record.get_submission().attempts[0].final_status = Some(status);
        });
    }
}

impl RunRecord {
    /// Adds a row that node 0 admits at 20 s, and that lands at `height`.
    fn add_landed_row(&mut self, height: u32, size_bytes: u32) {
        let (mut row, position) = (self.rows[0].clone(), Position { height, index: 0 });
        let submission = &mut row.submissions[0];
        submission.size_bytes = size_bytes;
        submission.landing = Some(Landing {
            position,
            is_in_body: false,
        });
        submission.attempts[0].final_status = Some(Confirmed(position));
        self.rows.push(row);
    }
}

#[test]
fn backlog_lands_at_a_tenth_of_the_capacity_while_a_quorum_is_honest() {
    for (block_bytes, faulty_nodes, expected) in [
        (1_100_000, &[4][..], &[][..]),
        (900_000, &[4], &[PendingTransactionsLand]),
        (200_000, &[3, 4], &[]),
        (200_000, &[0], &[]),
    ] {
        assert_broken(expected, |record| {
            (3..=38).for_each(|height| record.add_landed_row(height, block_bytes));
            record.add_landed_row(38, 100_000_000);
            record.add_fault(FaultKind::WithholdVotes, faulty_nodes, 0, 400_000);
        });
    }
}

#[test]
fn detects_one_transaction_that_stays_pending_while_nothing_lands() {
    for (last_pending_ms, expected) in [(144_000, &[][..]), (145_000, &[PendingTransactionsLand])] {
        assert_broken(expected, |record| {
            record.set_unlanded_status(Some(Expired { is_final: true }));
            record.rows[0].last_pending_ms = last_pending_ms;
        });
    }
}

#[test]
fn requires_confirmations_from_slow_pools() {
    for (kind, core_count, sync_ms) in [
        (FaultKind::SlowCpu, Some(0.01), None),
        (FaultKind::SlowDisk, None, Some(2_000)),
    ] {
        assert_broken(&[DeepBlocksConfirm], |record| {
            record.nodes[1].events = create_events(BLOCK_COUNT, 9);
            record.add_fault(kind, &[3, 4], 0, 400_000);
            (record.faults[0].core_count, record.faults[0].sync_ms) = (core_count, sync_ms);
        });
    }
}

#[test]
fn pool_that_calls_itself_unsynced_still_counts_toward_the_quorum() {
    assert_broken(&[DeepBlocksConfirm], |record| {
        record.add_fault(FaultKind::Kill, &[3], 100_000, 101_000);
        record.add_fault(FaultKind::WithholdVotes, &[4], 103_000, 400_000);
        let events = &mut record.nodes[3].events;
        events.extend(
            [(100_000, Unreachable), (104_000, Reachable)]
                .map(|(at_ms, kind)| NodeEvent { at_ms, kind }),
        );
        events.sort_by_key(|event| event.at_ms);
        record.nodes[1].events.retain(|event| {
            !(matches!(event.kind, Confirmation(_)) && (100_000..=160_000).contains(&event.at_ms))
        });
    });
}
