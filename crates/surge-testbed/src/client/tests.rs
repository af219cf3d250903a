use itertools::Itertools;
use surge_crypto::Hash32;

use super::{submission::INVALID_RETRY_MS, *};
use crate::{
    network::LOAD_START_MS,
    record::{Answer, BlockPoint, NodeEventKind, Position, ReportedStatus},
    report::Report,
    scenario::Scenario,
    workload::{LoadItem, LoadSubmission, RowKind, RowState},
};

const FIXTURE_NODE_COUNT: usize = 3;

struct Fixture {
    plan: NetworkPlan,
    client: Client,
    now: RunTime,
}

fn create_item(row: u8) -> LoadItem {
    let submission = LoadSubmission {
        entry_node: 0,
        transaction_id: TransactionId(Hash32([row; 32])),
        bytes: vec![row].into(),
    };
    LoadItem {
        row_index: row.into(),
        offset_ms: 0,
        kind: RowKind::Transfer,
        effects: Default::default(),
        submissions: vec![submission],
    }
}

impl Fixture {
    fn new() -> Self {
        Self::with_load("load.phases = [{ duration_s = 10, tx_per_s = 1 }]")
    }

    fn with_load(load: &str) -> Self {
        let text = format!("network.node_count = {FIXTURE_NODE_COUNT}\n{load}");
        let plan = NetworkPlan::new(&Scenario::parse(&text, |_| ()).unwrap()).unwrap();
        let mut fixture = Self {
            client: Client::new(&plan),
            plan,
            now: LOAD_START_MS,
        };
        (0..FIXTURE_NODE_COUNT).for_each(|node| fixture.start_node(node));
        fixture
    }

    fn send_event(&mut self, node: usize, kind: NodeEventKind) {
        self.client.handle_node_event(
            node,
            NodeEvent {
                at_ms: self.now,
                kind,
            },
        );
    }

    fn start_node(&mut self, node: usize) {
        self.send_event(node, NodeEventKind::Connected);
        self.send_event(node, NodeEventKind::Sync { is_synced: true });
    }

    fn advance_time(&mut self, duration_ms: RunTime) {
        self.now += duration_ms;
        self.client.handle_tick(self.now);
    }

    /// Returns the node and the rows of each request.
    fn answer_requests(&mut self, answer: Answer) -> Vec<(usize, Vec<u8>)> {
        let mut sent = Vec::new();
        while let Some(request) = self.client.poll_request(self.now) {
            sent.push((request.node, request.transactions.concat()));
            let answers = vec![answer; request.transactions.len()];
            self.client.handle_answers(self.now, request, &answers);
        }
        sent
    }

    fn submit_row(&mut self, row: u8, answer: Answer) -> Vec<(usize, Vec<u8>)> {
        self.client.start_row(create_item(row));
        self.answer_requests(answer)
    }

    /// Makes `nodes` adopt a block of the current slot that applies `rows`.
    fn add_block(&mut self, nodes: &[usize], height: u64, rows: &[u8]) -> BlockPoint {
        let slot = u64::from(self.now) / self.plan.slot_length_ms();
        let hash = Hash32::digest(&[slot, height].map(u64::to_le_bytes).concat());
        let point = BlockPoint {
            height,
            slot,
            hash: BlockHash(hash),
            state_hash: hash,
        };
        for &node in nodes {
            self.send_event(
                node,
                NodeEventKind::Block {
                    point,
                    parent_hash: BlockHash::default(),
                },
            );
        }
        let transaction_ids = rows
            .iter()
            .map(|&row| TransactionId(Hash32([row; 32])))
            .collect();
        self.client.add_block_contents(
            point.hash,
            BlockContents {
                height,
                eb_count: 0,
                eb_transaction_count: 0,
                transaction_ids,
            },
        );
        point
    }

    fn take_states(&mut self) -> Vec<(u32, RowState)> {
        let feedback = std::iter::from_fn(|| self.client.poll_feedback());
        let states = feedback.filter_map(|(row, feedback)| match feedback {
            RowFeedback::StateChanged(state) => Some((row, state)),
            _ => None,
        });
        states.collect()
    }

    /// Answers the next poll with `status`, and returns the requests that follow.
    fn answer_poll(&mut self, status: ReportedStatus) -> Vec<(usize, Vec<u8>)> {
        self.now += pending::WALLET_POLL_INTERVAL_MS;
        self.client.poll_pending_rows(self.now);
        while let Some(query) = self.client.poll_status_query(self.now) {
            let statuses = vec![status; query.ids.len()];
            self.client.handle_statuses(self.now, query, &statuses);
        }
        self.client.queue_retries(self.now);
        self.answer_requests(Answer::Admitted)
    }

    fn create_report(self) -> Report {
        Report::new(
            &self.plan,
            &self.client.finish(Mode::Simulation, 0, self.now),
            Vec::new(),
        )
    }
}

#[test]
fn failover_order_starts_at_the_entry_node_and_visits_every_node() {
    for node_count in 1..50 {
        let order = iter_failover_order(node_count / 2, node_count).collect_vec();
        assert_eq!(order[0], node_count / 2);
        assert!(order.into_iter().sorted().eq(0..node_count));
    }
}

#[test]
fn client_fails_over_and_its_clock_keeps_running() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.submit_row(0, Answer::Admitted), [(0, vec![0])]);
    fixture.send_event(0, NodeEventKind::Unreachable);
    fixture.advance_time(1_000);
    assert_eq!(
        fixture.submit_row(1, Answer::Admitted),
        [(1, vec![0]), (1, vec![1])]
    );
    fixture.advance_time(6_000);
    fixture.add_block(&[1, 2], 1, &[0, 1]);
    assert_eq!(fixture.create_report().load.latency_s.max, Some(7.0));
}

#[test]
fn failover_sends_consecutive_batches_within_one_tick() {
    let mut fixture = Fixture::new();
    for row in 0..3 {
        let mut item = create_item(row);
        item.submissions[0].bytes = vec![row; 300_000].into();
        fixture.client.start_row(item);
    }
    fixture.answer_requests(Answer::Admitted);
    fixture.send_event(0, NodeEventKind::Unreachable);
    fixture.advance_time(1_000);
    let requests = fixture.answer_requests(Answer::Admitted);
    let first_rows = requests.iter().map(|(node, rows)| (*node, rows[0]));
    assert_eq!(first_rows.collect_vec(), [(1, 0), (1, 1), (1, 2)]);
}

#[test]
fn overload_is_a_miss_and_is_not_retried() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Admitted);
    fixture.submit_row(1, Answer::Overloaded);
    assert_eq!(fixture.take_states(), [(1, RowState::Refused)]);
    fixture.advance_time(2_000);
    assert_eq!(fixture.answer_requests(Answer::Admitted), []);
    fixture.add_block(&[0], 1, &[0]);
    let load = fixture.create_report().load;
    assert_eq!((load.landed_count, load.refused_count), (1, 1));
    assert_eq!((load.latency_s.p50, load.latency_s.p99), (Some(2.0), None));
    assert_eq!(load.within_60_s_fraction, Some(0.5));
}

#[test]
fn invalid_transactions_are_retried_in_order_and_then_refused() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Invalid);
    fixture.submit_row(1, Answer::Invalid);
    assert_eq!(fixture.take_states(), []);
    fixture.advance_time(INVALID_RETRY_MS);
    assert_eq!(fixture.answer_requests(Answer::Invalid), [(0, vec![0, 1])]);
    fixture.advance_time(1_000);
    assert_eq!(fixture.answer_requests(Answer::Invalid), []);
    assert_eq!(fixture.client.get_progress(fixture.now).refused_count, 2);
}

#[test]
fn latency_counts_the_winning_block_and_rate_excludes_the_drain() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Admitted);
    fixture.submit_row(1, Answer::Admitted);
    fixture.add_block(&[0], 1, &[0, 1]);
    fixture.advance_time(20_000);
    fixture.add_block(&[0, 1, 2], 1, &[]);
    fixture.add_block(&[0, 1, 2], 2, &[0]);
    let Report { load, chain, .. } = fixture.create_report();
    assert_eq!((load.landed_count, load.unresolved_count), (1, 1));
    assert_eq!(load.latency_s.p50, Some(20.0));
    assert_eq!(load.landed_tx_per_s, 0.0);
    assert_eq!(chain.orphaned_block_fraction, Some(1.0 / 3.0));
}

#[test]
fn run_drains_when_every_node_has_confirmed_the_load() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Admitted);
    fixture.advance_time(20_000);
    assert!(!fixture.client.is_drained(fixture.now));
    let point = fixture.add_block(&[0, 1, 2], 1, &[0]);
    fixture.advance_time(10_000);
    for node in 0..FIXTURE_NODE_COUNT {
        assert!(!fixture.client.is_drained(fixture.now));
        fixture.send_event(node, NodeEventKind::Confirmation(point));
    }
    assert!(fixture.client.is_drained(fixture.now));
    assert_eq!(
        fixture.create_report().load.confirmation_latency_s.max,
        Some(30.0)
    );
}

#[test]
fn restarted_node_is_queried_before_any_resubmission() {
    let mut fixture = Fixture::new();
    fixture.submit_row(7, Answer::Admitted);
    (0..FIXTURE_NODE_COUNT).for_each(|node| fixture.send_event(node, NodeEventKind::Unreachable));
    fixture.start_node(0);
    assert_eq!(
        fixture.client.poll_status_query(fixture.now).unwrap().ids,
        [TransactionId(Hash32([7; 32]))]
    );
    fixture.advance_time(0);
    assert_eq!(fixture.answer_requests(Answer::Admitted), []);
    fixture.advance_time(1_000);
    assert_eq!(fixture.answer_requests(Answer::Admitted), [(0, vec![7])]);
}

#[test]
fn restored_client_keeps_landings_and_resends_only_unanswered_rows() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Admitted);
    fixture.submit_row(1, Answer::Admitted);
    fixture.client.start_row(create_item(2));
    fixture.add_block(&[0], 1, &[0]);
    fixture.advance_time(1_000);
    let history = std::mem::replace(&mut fixture.client, Client::new(&fixture.plan)).get_history();
    for (row, stored) in (0..).zip(fixture.client.restore_history(history)) {
        fixture.client.restore_row(create_item(row), stored);
    }
    fixture.advance_time(1_000);
    assert_eq!(fixture.answer_requests(Answer::Admitted), [(0, vec![2])]);
    fixture.add_block(&[0], 2, &[1, 2]);
    assert_eq!(fixture.create_report().load.landed_count, 3);
}

#[test]
fn reduced_history_keeps_a_wrong_position() {
    for (reported_index, is_correct) in [(1, true), (0, false)] {
        let mut fixture = Fixture::new();
        fixture.submit_row(0, Answer::Admitted);
        fixture.add_block(&[0], 1, &[9, 0]);
        fixture.advance_time(1_000);
        fixture.client.start_final_queries(fixture.now);
        let query = fixture.client.poll_status_query(fixture.now).unwrap();
        fixture.client.handle_statuses(
            fixture.now,
            query,
            &[ReportedStatus::Confirmed(Position {
                height: 1,
                index: reported_index,
            })],
        );
        let mut history = fixture.client.get_history();
        history.reduce();
        let submission = &history
            .rows
            .remove(0)
            .into_record(create_row(&create_item(0)))
            .submissions[0];
        let expected = ReportedStatus::Confirmed(submission.landing.unwrap().position);
        assert_eq!(
            submission.attempts[0].final_status == Some(expected),
            is_correct
        );
    }
}

#[test]
fn convergence_ends_at_the_common_tip_and_backfill_at_the_whole_history() {
    let mut fixture = Fixture::new();
    let (start_ms, end_ms) = (fixture.now, fixture.now + 10_000);
    fixture.client.faults.push(FaultRecord {
        kind: crate::scenario::FaultKind::Pause,
        nodes: vec![2],
        start_ms,
        end_ms,
        skew_ms: 0,
        core_count: None,
        sync_ms: None,
        link_mbit_s: None,
        seed: 0,
    });
    fixture.advance_time(1_100);
    let point = fixture.add_block(&[0, 1], 1, &[]);
    fixture.advance_time(12_900);
    fixture.send_event(
        2,
        NodeEventKind::Block {
            point,
            parent_hash: BlockHash::default(),
        },
    );
    fixture.client.handle_backfill(2, fixture.now, 1);
    // Of the link's 12.5 MB in 10 s, other traffic takes 7.5 MB and backfill 2.5 MB.
    for step in 0..2 {
        let mut sample = CounterSample {
            at_ms: fixture.now,
            received_ip_bytes: step * 10_000_000,
            received_bytes_by_kind: [("bundle".into(), step * 8_000_000)].into(),

            ..CounterSample::default()
        };
        sample.add_metric("backfill_bytes_total", step * 2_000_000);
        fixture.client.add_sample(2, sample);
        fixture.advance_time(10_000);
    }
    fixture.client.handle_backfill(2, fixture.now, 0);
    let chain = fixture.create_report().chain;
    assert_eq!(chain.max_convergence_s, Some(4.0));
    assert_eq!(chain.max_backfill_s, Some(24.0));
    assert_eq!(chain.backfill_spare_link_fraction, Some(0.5));
    assert_eq!(chain.block_adoption_s.max, Some(0.1));
}

impl Fixture {
    fn set_active_entry_nodes(&mut self, nodes: &[usize]) {
        self.client.active_entry_nodes = Some(nodes.iter().copied().collect());
    }
}

#[test]
fn backup_sends_in_order_the_rows_that_have_not_settled() {
    let mut fixture = Fixture::new();
    fixture.set_active_entry_nodes(&[]);
    (0..3).for_each(|row| {
        fixture
            .client
            .start_or_queue_row(create_item(row), fixture.now)
    });
    fixture.add_block(&[0, 1, 2], 1, &[0]);
    for height in 2..=4 {
        fixture.add_block(&[0, 1, 2], height, &[]);
    }
    fixture.advance_time(1_000);
    assert_eq!(fixture.answer_requests(Answer::Admitted), []);
    fixture.set_active_entry_nodes(&[0]);
    fixture.advance_time(1_000);
    assert_eq!(fixture.answer_requests(Answer::Admitted), [(0, vec![1, 2])]);
}

#[test]
fn prepared_copy_goes_to_its_entry_node_on_another_host() {
    let mut fixture = Fixture::new();
    fixture.client = Client::new(&fixture.plan);
    fixture.start_node(0);
    fixture.set_active_entry_nodes(&[0]);
    let mut item = create_item(0);
    item.submissions.push(LoadSubmission {
        entry_node: 2,
        ..item.submissions[0].clone()
    });
    fixture.client.start_or_queue_row(item, fixture.now);
    assert_eq!(
        fixture.answer_requests(Answer::Admitted),
        [(0, vec![0]), (2, vec![0])]
    );
}

#[test]
fn refused_prepared_row_is_sent_until_admitted_and_stays_a_miss() {
    for answer in [Answer::Overloaded, Answer::Invalid] {
        let mut fixture = Fixture::new();
        fixture.set_active_entry_nodes(&[0]);
        fixture.submit_row(0, answer);
        fixture.advance_time(INVALID_RETRY_MS);
        fixture.answer_requests(answer);
        fixture.advance_time(prepared::SLOW_RETRY_INTERVAL_MS);
        assert_eq!(fixture.answer_requests(Answer::Admitted), [(0, vec![0])]);
        assert_eq!(
            fixture
                .client
                .measure_health(fixture.now, 0..1)
                .refused_count,
            1
        );
        fixture.add_block(&[0], 1, &[0]);
        let load = fixture.create_report().load;
        assert_eq!((load.refused_count, load.latency_s.p50), (1, None));
    }
}

#[test]
fn prepared_backlog_has_a_bounded_number_of_requests() {
    let mut fixture = Fixture::new();
    fixture.set_active_entry_nodes(&[0]);
    (0..5_000).for_each(|_| {
        fixture
            .client
            .start_or_queue_row(create_item(0), fixture.now)
    });
    fixture.advance_time(1_000);
    let requests = std::iter::from_fn(|| fixture.client.poll_request(fixture.now));
    assert_eq!(requests.count(), prepared::MAX_UNANSWERED_REQUEST_COUNT + 1);
}

#[test]
fn time_to_settlement_runs_from_the_order() {
    let mut fixture = Fixture::new();
    fixture.client.start_row(LoadItem {
        kind: RowKind::Order,
        ..create_item(0)
    });
    fixture.answer_requests(Answer::Admitted);
    fixture.advance_time(3_000);
    let mut settlement = create_item(1);
    settlement.offset_ms = 3_000;
    settlement.effects.settled_rows = [0].into();
    fixture.client.start_row(settlement);
    fixture.answer_requests(Answer::Admitted);
    fixture.advance_time(4_000);
    fixture.add_block(&[0], 1, &[0, 1]);
    assert_eq!(
        fixture.create_report().trades.order_to_settlement_s.max,
        Some(7.0)
    );
}

#[test]
fn only_the_loser_of_a_close_race_is_no_miss() {
    use RowKind::{Cancel, Order, Settle};
    let mut fixture = Fixture::with_load(
        "load.exchange = {}
        load.phases = [{ start_s = 20, duration_s = 10, tx_per_s = 1, mix = { order = 1 } }]
        periods = [{ name = 'first', start_s = 0, end_s = 1 }]",
    );
    // The indexes of settlements follow those of all scheduled rows.
    for (row, offset_ms, kind, orders, answer) in [
        (0, 0, Order, &[][..], Answer::Admitted),
        (100, 0, Settle, &[0], Answer::Admitted),
        (1, 0, Order, &[], Answer::Admitted),
        (2, 1_000, Order, &[], Answer::Admitted),
        (3, 1_000, Cancel, &[0], Answer::Admitted),
        (4, 1_000, Cancel, &[1], Answer::Admitted),
        (101, 6_000, Settle, &[0, 1], Answer::Overloaded),
        (102, 6_000, Settle, &[0, 1], Answer::Admitted),
    ] {
        let mut item = LoadItem {
            offset_ms,
            kind,
            ..create_item(row)
        };
        match kind {
            Cancel => item.effects.cancelled_row = Some(orders[0]),
            _ => item.effects.settled_rows = orders.into(),
        }
        fixture.client.start_row(item);
        fixture.answer_requests(answer);
    }
    fixture.advance_time(9_000);
    fixture.add_block(&[0], 1, &[0, 1, 2, 102]);
    let Report {
        trades,
        load,
        periods,
        ..
    } = fixture.create_report();
    assert_eq!(
        (
            trades.superseded_settlement_count,
            trades.superseded_cancellation_count
        ),
        (1, 1)
    );
    assert_eq!(
        (load.submitted_count, load.landed_count, load.refused_count),
        (6, 4, 1)
    );
    assert_eq!(trades.landed_early_cancellation_fraction, Some(0.0));
    assert_eq!(
        (trades.missed_order_count, trades.order_to_settlement_s.max),
        (1, None)
    );
    assert_eq!(periods[0].trades.order_to_settlement_s.max, Some(9.0));
}

#[test]
fn convergence_excludes_a_node_that_another_outage_holds() {
    use crate::scenario::FaultKind::{Partition, Pause};
    let mut fixture = Fixture::new();
    for (kind, node, duration_ms) in [(Partition, 1, 10_000), (Pause, 2, 30_000)] {
        fixture.client.faults.push(FaultRecord {
            kind,
            nodes: vec![node],
            start_ms: fixture.now,
            end_ms: fixture.now + duration_ms,
            skew_ms: 0,
            core_count: None,
            sync_ms: None,
            link_mbit_s: None,
            seed: 0,
        });
    }
    fixture.add_block(&[0, 1], 1, &[]);
    fixture.advance_time(40_000);
    let faults = fixture.create_report().chain.faults;
    assert_eq!(
        (faults[0].convergence_s, faults[1].convergence_s),
        (Some(0.0), None)
    );
}

#[test]
fn overdue_row_is_resent_once_and_keeps_its_clock() {
    for status in [ReportedStatus::Pending, ReportedStatus::Unknown] {
        let mut fixture = Fixture::new();
        fixture.submit_row(0, Answer::Admitted);
        assert_eq!(fixture.answer_poll(ReportedStatus::Pending), []);
        assert_eq!(fixture.answer_poll(status), [(1, vec![0])]);
        let sample = fixture.client.status_samples[0];
        assert_eq!((sample.node, sample.status), (0, status));
        assert_eq!(fixture.answer_poll(status), []);
        fixture.add_block(&[1], 1, &[0]);
        let load = fixture.create_report().load;
        assert_eq!((load.resent_count, load.latency_s.max), (1, Some(90.0)));
    }
}

#[test]
fn wallets_learn_of_expiry_inclusion_and_settlement() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Admitted);
    fixture.answer_poll(ReportedStatus::Expired { is_final: false });
    assert_eq!(fixture.take_states(), [(0, RowState::Expired)]);
    fixture.add_block(&[0], 1, &[0]);
    fixture.advance_time(1_000);
    assert_eq!(fixture.take_states(), [(0, RowState::Included)]);
    for height in 2..=4 {
        fixture.add_block(&[0], height, &[]);
    }
    fixture.advance_time(1_000);
    assert_eq!(fixture.take_states(), [(0, RowState::Settled)]);
}

#[test]
fn clients_leave_a_node_that_is_not_ready_unless_none_is() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Admitted);
    fixture.send_event(0, NodeEventKind::Readiness { is_ready: false });
    fixture.advance_time(1_000);
    assert_eq!(
        fixture.submit_row(1, Answer::Admitted),
        [(1, vec![0]), (1, vec![1])]
    );
    for node in [1, 2] {
        fixture.send_event(node, NodeEventKind::Readiness { is_ready: false });
    }
    fixture.send_event(0, NodeEventKind::Unreachable);
    assert_eq!(fixture.submit_row(2, Answer::Admitted), [(1, vec![2])]);
}

#[test]
fn requests_merge_in_order_only_above_the_limit() {
    for (max_count, expected) in [
        (2, vec![vec![0, 1, 2]]),
        (3, vec![vec![0], vec![1], vec![2]]),
    ] {
        let mut fixture = Fixture::new();
        (0..3).for_each(|row| fixture.client.start_row(create_item(row)));
        fixture.client.merge_requests(max_count);
        let requests = fixture.answer_requests(Answer::Admitted);
        assert_eq!(
            requests.into_iter().map(|(_, rows)| rows).collect_vec(),
            expected
        );
    }
}

#[test]
fn delta_ends_at_adoption_and_latency_at_execution() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Admitted);
    let point = fixture.add_block(&[], 1, &[0]);
    fixture.advance_time(2_000);
    for node in 0..FIXTURE_NODE_COUNT {
        fixture
            .client
            .add_adoption(node, point.hash, LOAD_START_MS + 500);
        let parent_hash = BlockHash::default();
        fixture.send_event(node, NodeEventKind::Block { point, parent_hash });
    }
    let Report { chain, load, .. } = fixture.create_report();
    assert_eq!(
        [
            chain.delta_s.max,
            chain.execution_lag_s.max,
            load.latency_s.max
        ],
        [0.5, 1.5, 2.0].map(Some)
    );
}

#[test]
fn row_expectations_apply_to_each_selection_and_window() {
    let mut fixture = Fixture::new();
    let text = "max_refused_count = 1\nrows = [{ admitted_only = true, max_latency_p99_s = 3 }, \
        { window_s = 1, max_missed_count = 0 }, { kinds = ['settle'], max_missed_count = 0 }]";
    fixture.plan.scenario.expect = toml::from_str(text).unwrap();
    fixture.submit_row(0, Answer::Admitted);
    fixture.advance_time(2_000);
    fixture.client.start_row(LoadItem {
        offset_ms: 2_000,
        ..create_item(1)
    });
    fixture.answer_requests(Answer::Overloaded);
    fixture.add_block(&[0], 1, &[0]);
    let expected = [
        "rows[1] from 2 s: the number of misses was 1; max_missed_count requires at most 0",
        "rows[2] selects no row",
    ];
    assert_eq!(fixture.create_report().missed_expectations, expected);
}

#[test]
fn retries_back_off_unless_backoff_is_disabled() {
    for (is_backoff_disabled, expected) in
        [(false, vec![1, 2, 4, 8, 12]), (true, (1..=12).collect())]
    {
        let mut fixture = Fixture::new();
        fixture.client.is_backoff_disabled = is_backoff_disabled;
        fixture.submit_row(0, Answer::Invalid);
        let retry_times_s = (1..=12).filter(|_| {
            fixture.advance_time(1_000);
            !fixture.answer_requests(Answer::Invalid).is_empty()
        });
        assert_eq!(retry_times_s.collect_vec(), expected);
    }
}

#[test]
fn refused_row_is_replaced_twice_unless_a_node_may_have_admitted_it() {
    let is_replaced = |fixture: &mut Fixture| {
        std::iter::from_fn(|| fixture.client.poll_feedback())
            .contains(&(0, RowFeedback::ReplacementRequested))
    };
    let mut fixture = Fixture::new();
    for expected in [true, true, false] {
        fixture.submit_row(0, Answer::Overloaded);
        assert_eq!(is_replaced(&mut fixture), expected);
    }
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::NoResponse);
    fixture.advance_time(1_000);
    fixture.answer_requests(Answer::Overloaded);
    assert!(!is_replaced(&mut fixture));
    assert_eq!(fixture.create_report().load.unanswered_count, 1);
}

#[test]
fn landed_replacement_keeps_its_clock_and_its_refusal() {
    let mut fixture = Fixture::new();
    let text = "rows = [{ highest_fee_fraction = 0.5, max_refused_count = 0, max_latency_p99_s = 4 }, { max_late_count = 0, min_landed_fraction = 1 }]";
    fixture.plan.scenario.expect = toml::from_str(text).unwrap();
    fixture.submit_row(0, Answer::Overloaded);
    fixture.submit_row(1, Answer::Admitted);
    fixture.advance_time(2_000);
    fixture.client.start_row(LoadItem {
        row_index: 0,
        offset_ms: 2_000,
        ..create_item(9)
    });
    fixture.answer_requests(Answer::Admitted);
    fixture.advance_time(3_000);
    fixture.add_block(&[0], 1, &[9, 1]);
    let Report {
        load,
        missed_expectations,
        ..
    } = fixture.create_report();
    assert_eq!(
        (
            load.submitted_count,
            load.refused_count,
            load.landed_replacement_count
        ),
        (2, 1, 1)
    );
    assert_eq!(
        (load.latency_s.max, load.admitted_latency_s.max),
        (None, Some(5.0))
    );
    assert_eq!(
        missed_expectations,
        [
            "rows[0] from 0 s: the p99 latency was 5 s; max_latency_p99_s requires at most 4 s",
            "rows[1] from 0 s: the number of missed or late transactions was 1; max_late_count requires at most 0"
        ]
    );
}

#[test]
fn rate_expectation_spreads_a_block_over_the_time_since_its_parent() {
    let mut fixture = Fixture::new();
    fixture.plan.scenario.expect =
        toml::from_str("rates = [{ window_s = 5, min_landed_tx_per_s = 1 }]").unwrap();
    let rows = (0..8).collect_vec();
    rows.iter()
        .for_each(|&row| drop(fixture.submit_row(row, Answer::Admitted)));
    fixture.add_block(&[0], 1, &[]);
    fixture.advance_time(8_000);
    fixture.add_block(&[0], 2, &rows);
    assert_eq!(
        fixture.create_report().missed_expectations,
        [
            "rates[0] from 5 s: the landing rate was 0.6 tx/s; min_landed_tx_per_s requires at least 1 tx/s"
        ]
    );
}

#[test]
fn deferred_row_is_one_row_and_keeps_its_clock() {
    let mut fixture = Fixture::new();
    fixture.client.start_row(LoadItem {
        submissions: Vec::new(),
        ..create_item(0)
    });
    fixture.advance_time(2_000);
    fixture.client.start_row(LoadItem {
        offset_ms: 2_000,
        ..create_item(0)
    });
    fixture.answer_requests(Answer::Admitted);
    fixture.add_block(&[0], 1, &[0]);
    let load = fixture.create_report().load;
    assert_eq!((load.submitted_count, load.deferred_count), (1, 1));
    assert_eq!(load.latency_s.max, Some(2.0));
    assert!(!load.is_generator_limited);
}

#[test]
fn nothing_is_admitted_or_overwritten_after_the_final_queries_start() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Admitted);
    fixture.advance_time(10_000);
    let earlier_query = std::iter::from_fn(|| fixture.client.poll_status_query(fixture.now))
        .last()
        .unwrap();
    fixture.submit_row(1, Answer::Unavailable);
    fixture.client.stop_submissions();
    fixture
        .client
        .start_or_queue_row(create_item(2), fixture.now);
    fixture.advance_time(1_000);
    assert!(!fixture.client.has_open_requests());

    fixture.client.start_final_queries(fixture.now);
    let query = fixture.client.poll_status_query(fixture.now).unwrap();
    let status = ReportedStatus::Confirmed(Position {
        height: 1,
        index: 0,
    });
    fixture
        .client
        .handle_statuses(fixture.now, query, &[status]);
    fixture
        .client
        .handle_statuses(fixture.now, earlier_query, &[ReportedStatus::Pending]);
    assert!(!fixture.client.has_confirmed_chain());
    fixture.add_block(&[0], 1, &[0]);
    fixture.advance_time(9_000);
    assert!(fixture.client.has_confirmed_chain());
    let record = fixture.client.finish(Mode::Processes, 0, fixture.now);
    assert_eq!(
        record.rows[0].submissions[0].attempts[0].final_status,
        Some(status)
    );
    assert_eq!(
        record
            .driver_stalls
            .iter()
            .map(|stall| stall.len())
            .collect_vec(),
        [8_000]
    );
}

#[test]
fn invalid_transaction_is_not_retried_after_its_ttl_and_is_no_admission() {
    let mut fixture = Fixture::new();
    fixture.now += 600_000;
    fixture.submit_row(0, Answer::Invalid);
    assert_eq!(fixture.take_states(), [(0, RowState::Refused)]);
    fixture.submit_row(1, Answer::Admitted);
    fixture.add_block(&[0], 1, &[1]);
    let load = fixture.create_report().load;
    assert_eq!(
        (load.refused_count, load.admitted_latency_s.max),
        (1, Some(600.0))
    );
}

#[test]
fn pipelined_rows_follow_an_admission_in_one_batch_and_are_rebuilt_after_a_refusal() {
    for (answer, expected_requests, expected_replacement_count) in [
        (Answer::Admitted, vec![(0, vec![0]), (0, vec![1, 2])], 0),
        (Answer::Overloaded, vec![(0, vec![0])], 3),
    ] {
        let mut fixture = Fixture::new();
        for row in 0..3 {
            let mut item = LoadItem {
                kind: RowKind::Chain,
                ..create_item(row)
            };
            item.effects
                .parent_rows
                .extend(u32::from(row).checked_sub(1));
            fixture.client.start_row(item);
        }
        assert_eq!(fixture.answer_requests(answer), expected_requests);
        let feedback = std::iter::from_fn(|| fixture.client.poll_feedback());
        let replacements =
            feedback.filter(|(_, feedback)| *feedback == RowFeedback::ReplacementRequested);
        assert_eq!(replacements.count(), expected_replacement_count);
    }
}

#[test]
fn inclusion_is_withdrawn_only_if_its_own_node_reports_the_row_pending_again() {
    let mut fixture = Fixture::new();
    for row in 0..4 {
        fixture.submit_row(row, Answer::Admitted);
    }
    let all_nodes = [0, 1, 2];
    let parent = fixture.add_block(&all_nodes, 1, &[]);
    // The node of the rows never has this block.
    fixture.advance_time(1_000);
    fixture.add_block(&[1], 2, &[0]);
    fixture.advance_time(1_000);
    fixture.add_block(&[0], 2, &[1, 2]);
    fixture.advance_time(1_000);
    for node in [0, 1] {
        fixture.send_event(node, NodeEventKind::Rollback(parent));
    }
    fixture.add_block(&all_nodes, 2, &[1]);
    fixture.advance_time(1_000);
    fixture.add_block(&all_nodes, 3, &[0, 2, 3]);
    let record = fixture.client.finish(Mode::Simulation, 0, fixture.now);
    assert_eq!(record.withdrawn_rows, Some(vec![2]));
    let report = Report::new(&fixture.plan, &record, Vec::new());
    assert_eq!(report.load.withdrawn_inclusion_fraction, Some(0.25));
}

#[test]
fn drain_stalls_only_once_the_awaited_nodes_make_no_progress() {
    let mut fixture = Fixture::new();
    fixture.submit_row(0, Answer::Admitted);
    let block = fixture.add_block(&[0, 1, 2], 1, &[0]);
    let wait_for_stall = |fixture: &mut Fixture, duration_ms: RunTime| {
        for _ in 0..duration_ms / 1_000 {
            fixture.advance_time(1_000);
        }
        let (client, now) = (&fixture.client, fixture.now);
        assert!(!client.is_drained(now));
        (
            client.get_progress(now).drain_wait.unwrap().to_string(),
            client.has_drain_stalled(now),
        )
    };
    let timeout_ms = status::STALL_TIMEOUT_MS;
    assert_eq!(
        wait_for_stall(&mut fixture, timeout_ms + 20_000),
        ("the confirmation of height 1".into(), false)
    );
    (0..3).for_each(|node| fixture.send_event(node, NodeEventKind::Confirmation(block)));
    for block_count in [9, 8] {
        fixture.client.handle_backfill(1, fixture.now, block_count);
        assert!(!wait_for_stall(&mut fixture, timeout_ms - 10_000).1);
    }
    assert_eq!(
        wait_for_stall(&mut fixture, 20_000),
        (
            "node 1 (1 in all) to store and confirm 8 blocks".into(),
            true
        )
    );
    fixture.client.handle_backfill(1, fixture.now, 0);
    assert!(fixture.client.is_drained(fixture.now));
}

#[test]
fn trader_retries_an_invalid_cancellation_until_its_order_has_settled_in_the_chain() {
    let mut fixture = Fixture::with_load(
        "load.exchange = {}\nload.phases = [{ start_s = 20, duration_s = 9, tx_per_s = 1, mix = { order = 1 } }]",
    );
    let [mut order, mut cancellation] = [0, 1].map(create_item);
    (order.kind, cancellation.kind) = (RowKind::Order, RowKind::Cancel);
    cancellation.effects.cancelled_row = Some(0);
    fixture.client.start_row(order);
    fixture.answer_requests(Answer::Admitted);
    fixture.client.start_row(cancellation);
    let request_counts = Vec::from_iter((1..=9).map(|height| {
        fixture.add_block(&[0], height, if height == 5 { &[0] } else { &[] });
        fixture.advance_time(4_000);
        fixture.answer_requests(Answer::Invalid).len()
    }));
    assert_eq!(request_counts, [1, 1, 1, 1, 1, 1, 1, 1, 0]);
}

#[test]
fn trader_retries_the_last_revision_of_a_refused_cancellation() {
    for (kind, retry_count) in [(RowKind::Cancel, 1), (RowKind::Order, 0)] {
        let mut fixture = Fixture::with_load(
            "load.exchange = {}\nload.phases = [{ start_s = 20, duration_s = 9, tx_per_s = 1, mix = { order = 1 } }]",
        );
        for _ in 0..=crate::workload::MAX_REVISION {
            fixture.client.start_row(LoadItem {
                kind,
                ..create_item(0)
            });
            assert_eq!(fixture.answer_requests(Answer::Overloaded).len(), 1);
            fixture.advance_time(1_000);
        }
        assert_eq!(fixture.answer_requests(Answer::Admitted).len(), retry_count);
        assert_eq!(Outcome::of_row(&fixture.client.rows[0]), Outcome::Refused);
    }
}
