//! Measures whether the clients and the generator keep their schedule through an outage of 600 nodes.
//!
//! Scripted nodes answer in virtual time, so only the testbed's own work is timed. Run it with
//! `cargo test --release -p surge-testbed measure_outage -- --ignored --nocapture`.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use foldhash::HashSet;
use surge_consensus::{BlockHash, Timestamp};
use surge_crypto::Hash32;
use surge_ledger::TransactionId;

use super::{BlockContents, Client, SubmitRequest};
use crate::{
    network::{LOAD_START_MS, NetworkPlan},
    record::{Answer, BlockPoint, NodeEvent, NodeEventKind, RunTime},
    scenario::Scenario,
    workload::{LoadGenerator, LoadItem, MarketEvent, RowKind},
};

const SCENARIO: &str = "
    network.node_count = 600
    load.market_count = 20
    load.exchange = {}
    load.phases = [
        { start_s = 20, duration_s = 220, tx_per_s = 1820, mix = { transfer = 89, order = 11 } },
    ]";
const NODE_COUNT: usize = 600;
const MARKET_COUNT: u16 = 20;
const STEP_MS: RunTime = 20;
const BLOCK_INTERVAL_MS: RunTime = 2_500;
/// No block has a row, two fifths of the nodes are down, and most others change their readiness.
const OUTAGE_MS: Range<RunTime> = 60_000..150_000;
const READINESS_INTERVAL_MS: RunTime = 5_000;
/// Four fifths of the requests get 425.
const OVERLOAD_MS: Range<RunTime> = 120_000..220_000;
const MAX_BLOCK_ROW_COUNT: usize = 6_500;

/// The time that one thread spends, and by how much it falls behind.
#[derive(Default)]
struct Schedule {
    total: Duration,
    lag: Duration,
    max_lag: Duration,
}

impl Schedule {
    fn measure_work<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        let elapsed = start.elapsed();
        (self.total, self.lag) = (self.total + elapsed, self.lag + elapsed);
        result
    }

    fn finish_step(&mut self) {
        self.lag = self
            .lag
            .saturating_sub(Duration::from_millis(STEP_MS.into()));
        self.max_lag = self.max_lag.max(self.lag);
    }
}

#[derive(Default)]
struct ScriptedNodes {
    requests: Vec<SubmitRequest>,
    request_count: usize,
    admitted_ids: HashSet<TransactionId>,
    pending_ids: VecDeque<TransactionId>,
    /// The transactions that a pending feed lists.
    market_ids: HashSet<TransactionId>,
    feed_events: Vec<MarketEvent>,
    height: u64,
}

impl ScriptedNodes {
    /// Answers the requests of the previous step, and emits the events that are due at `now`.
    fn run_step(&mut self, client: &mut Client, now: RunTime) {
        for request in std::mem::take(&mut self.requests) {
            self.request_count += 1;
            let is_refused = OVERLOAD_MS.contains(&now) && !self.request_count.is_multiple_of(5);
            let ids = request
                .keys
                .iter()
                .map(|key| key.get(&client.rows).transaction_id);
            let answers = Vec::from_iter(ids.map(|id| self.answer_submission(id, is_refused)));
            client.handle_answers(now, request, &answers);
        }
        let block = now
            .is_multiple_of(BLOCK_INTERVAL_MS)
            .then(|| self.forge_block(client, now));
        for node in 0..NODE_COUNT {
            for kind in list_fault_events(node, now).into_iter().chain(block) {
                client.handle_node_event(node, NodeEvent { at_ms: now, kind });
            }
        }
    }

    fn answer_submission(&mut self, id: TransactionId, is_refused: bool) -> Answer {
        if is_refused && !self.admitted_ids.contains(&id) {
            return Answer::Overloaded;
        }
        if self.admitted_ids.insert(id) {
            self.pending_ids.push_back(id);
            self.feed_events
                .extend(self.market_ids.get(&id).copied().map(MarketEvent::Pending));
        }
        Answer::Admitted
    }

    fn forge_block(&mut self, client: &mut Client, now: RunTime) -> NodeEventKind {
        self.height += 1;
        let hash = Hash32::digest(&self.height.to_le_bytes());
        let max_count = if OUTAGE_MS.contains(&now) {
            0
        } else {
            MAX_BLOCK_ROW_COUNT
        };
        let contents = BlockContents {
            height: self.height,
            eb_count: 0,
            eb_transaction_count: 0,
            transaction_ids: self
                .pending_ids
                .drain(..max_count.min(self.pending_ids.len()))
                .collect(),
        };
        client.add_block_contents(BlockHash(hash), contents);
        NodeEventKind::Block {
            point: BlockPoint {
                height: self.height,
                slot: u64::from(now) / client.slot_length_ms,
                hash: BlockHash(hash),
                state_hash: hash,
            },
            parent_hash: BlockHash::default(),
        }
    }

    fn generate_rows(&mut self, generator: &mut LoadGenerator, end_ms: u64) -> Vec<LoadItem> {
        for (event, market) in itertools::iproduct!(self.feed_events.drain(..), 0..MARKET_COUNT) {
            generator.apply_feed_event(market, event);
        }
        let items = generator.generate_until(end_ms);
        let market_items = items.iter().filter(|item| item.kind != RowKind::Transfer);
        self.market_ids.extend(
            market_items
                .flat_map(|item| &item.submissions)
                .map(|copy| copy.transaction_id),
        );
        items
    }
}

fn list_fault_events(node: usize, now: RunTime) -> Vec<NodeEventKind> {
    let is_killed = node % 5 < 2;
    // The nodes are probed once a second, each at its own time.
    let probe_offset_ms = node as RunTime * STEP_MS % 1_000;
    let interval_index = now / READINESS_INTERVAL_MS;
    if now == LOAD_START_MS || (is_killed && now == OUTAGE_MS.end) {
        vec![
            NodeEventKind::Reachable,
            NodeEventKind::Sync { is_synced: true },
        ]
    } else if is_killed && now == OUTAGE_MS.start {
        vec![NodeEventKind::Unreachable]
    } else if node % 5 > 2 && now % READINESS_INTERVAL_MS == probe_offset_ms {
        let is_ready = !OUTAGE_MS.contains(&now) || interval_index.is_multiple_of(2);
        vec![NodeEventKind::Readiness { is_ready }]
    } else {
        Vec::new()
    }
}

#[test]
#[ignore = "a benchmark"]
fn measure_outage() {
    let plan = NetworkPlan::new(&Scenario::parse(SCENARIO, |_| {}).unwrap()).unwrap();
    let config = plan.genesis().build_config().unwrap();
    let mut generator = plan.workload.generate(&config, Timestamp(0));
    let (mut client, mut nodes) = (Client::new(&plan), ScriptedNodes::default());
    client.reserve_rows(plan.workload.row_count());
    let (mut client_schedule, mut generator_schedule) = (Schedule::default(), Schedule::default());
    let signing_pool = rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .build()
        .unwrap();
    for now in (LOAD_START_MS..plan.load_end_ms()).step_by(STEP_MS as usize) {
        let feedback = Vec::from_iter(std::iter::from_fn(|| client.poll_feedback()));
        let items = signing_pool.install(|| {
            generator_schedule.measure_work(|| {
                for (row_index, feedback) in feedback {
                    generator.apply_feedback(row_index, feedback);
                }
                nodes.generate_rows(&mut generator, (now + STEP_MS - LOAD_START_MS).into())
            })
        });
        client_schedule.measure_work(|| {
            nodes.run_step(&mut client, now);
            items.into_iter().for_each(|item| client.start_row(item));
            if now.is_multiple_of(1_000) {
                client.handle_tick(now);
                client.get_progress(now);
                client.status_queries.clear();
            }
            nodes
                .requests
                .extend(std::iter::from_fn(|| client.poll_request(now)));
        });
        client_schedule.finish_step();
        generator_schedule.finish_step();
    }
    println!("{}", client.get_progress(plan.load_end_ms()));
    for (name, Schedule { total, max_lag, .. }) in [
        ("clients", client_schedule),
        ("generator", generator_schedule),
    ] {
        println!("{name}: {total:.1?} of work, at most {max_lag:.2?} behind");
    }
}
