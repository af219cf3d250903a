//! Runs a scenario and answers questions about its history.

use std::ops::Range;

use surge_consensus::AppliedEb;
use surge_testbed::{
    network::{LOAD_START_MS, NetworkPlan},
    record::{Answer, Attempt, NodeEventKind, RunTime},
    report::Report,
    scenario::Scenario,
    simulator::{Settings, SimulatedBlock, Simulation, simulate},
};

/// Small bodies switch the lane on at a load that is cheap to sign, and long slots save VRF proofs.
const CHAIN: &str = "
    [chain]
    slot_length_ms = 1000
    slots_per_block = 5
    delta_slots = 1
    confirmation_depth = 3
    max_body_bytes = 17000
";

pub struct Run {
    pub plan: NetworkPlan,
    pub simulation: Simulation,
    pub report: Report,
}

impl Run {
    /// Runs `text`, whose leading keys amend the `[chain]` table, and asserts that every promise held.
    pub fn new(text: &str) -> Self {
        Self::with_settings(text, &Settings::default())
    }

    pub fn with_settings(text: &str, settings: &Settings) -> Self {
        Self::with_edit(text, settings, |_| {})
    }

    pub fn with_seed(text: &str, seed: u64) -> Self {
        Self::with_edit(text, &Settings::default(), |scenario| scenario.seed = seed)
    }

    fn with_edit(text: &str, settings: &Settings, edit_scenario: impl Fn(&mut Scenario)) -> Self {
        let edit_scenario = |scenario: &mut Scenario| {
            // A resend could land a transaction that its node has stopped forwarding.
            scenario.load.resend_after_s = Some(u32::MAX);
            edit_scenario(scenario);
        };
        let is_overridden = |line: &&str| {
            line.split_once('=')
                .is_some_and(|(key, _)| text.contains(key.trim()))
        };
        let chain = Vec::from_iter(CHAIN.lines().filter(|line| !is_overridden(line))).join("\n");
        let scenario = Scenario::parse(&format!("{chain}\n{text}"), edit_scenario).unwrap();
        let plan = NetworkPlan::new(&scenario).unwrap();
        let simulation = simulate(&plan, settings, |_| {}).unwrap();
        assert_eq!(simulation.violations, []);
        assert!(
            simulation.record.end_ms < plan.drain_deadline_ms(),
            "the load did not drain"
        );
        for name in [
            "peer_bans_total",
            "invalid_blocks_total",
            "invalid_ebs_total",
        ] {
            assert_eq!(simulation.metrics.get_sum(name), 0, "{name}");
        }
        Self {
            report: Report::new(&plan, &simulation.record, Vec::new()),
            plan,
            simulation,
        }
    }

    /// Asserts that the run produced the situation that a metric counts.
    #[track_caller]
    pub fn assert_counted(&self, name: &str, label: Option<&str>) {
        let metrics = &self.simulation.metrics;
        let count = label.map_or(metrics.get_sum(name), |label| {
            metrics.get_labeled_sum(name, label)
        });
        assert!(count > 0, "{name} {label:?} is 0 in:\n{metrics}");
    }

    #[track_caller]
    pub fn assert_all_landed(&self) {
        assert_eq!(
            self.report.load.landed_count,
            self.report.load.submitted_count
        );
    }

    /// Iterates over the winning blocks that were forged in `period_s`, from the start of the load.
    pub fn iter_blocks(&self, period_s: Range<u32>) -> impl Iterator<Item = &SimulatedBlock> {
        let blocks = self.simulation.chain.blocks.iter();
        blocks.filter(move |block| {
            convert_period(&period_s).contains(&self.plan.get_slot_start_ms(block.header.slot))
        })
    }

    /// Iterates over the committed EBs that were announced in `period_s`.
    pub fn iter_ebs(&self, period_s: Range<u32>) -> impl Iterator<Item = &AppliedEb> {
        let ebs = self
            .simulation
            .chain
            .blocks
            .iter()
            .flat_map(|block| &block.endorser_blocks);
        ebs.filter(move |eb| {
            convert_period(&period_s).contains(&self.plan.get_slot_start_ms(eb.slot))
        })
    }

    pub fn iter_events(
        &self,
        node: usize,
        period_s: Range<u32>,
    ) -> impl Iterator<Item = NodeEventKind> {
        let events = self.simulation.record.nodes[node].events.iter();
        events
            .filter(move |event| convert_period(&period_s).contains(&event.at_ms))
            .map(|event| event.kind)
    }

    pub fn count_adoptions(&self, node: usize, period_s: Range<u32>) -> usize {
        self.iter_events(node, period_s)
            .filter(|event| matches!(event, NodeEventKind::Block { .. }))
            .count()
    }

    pub fn count_confirmations(&self, node: usize, period_s: Range<u32>) -> usize {
        self.iter_events(node, period_s)
            .filter(|event| matches!(event, NodeEventKind::Confirmation(_)))
            .count()
    }

    /// Iterates over the requests that were answered `pending` in `period_s`.
    pub fn iter_admissions(&self, period_s: Range<u32>) -> impl Iterator<Item = &Attempt> {
        let submissions = self
            .simulation
            .record
            .rows
            .iter()
            .flat_map(|row| &row.submissions);
        let attempts = submissions.flat_map(|submission| &submission.attempts);
        attempts.filter(move |attempt| {
            attempt.answer == Answer::Admitted
                && convert_period(&period_s).contains(&attempt.answered_ms)
        })
    }
}

fn convert_period(period_s: &Range<u32>) -> Range<RunTime> {
    LOAD_START_MS + period_s.start * 1_000..LOAD_START_MS + period_s.end * 1_000
}

/// Returns the tables of equal pools under a load of several times the capacity of ranking blocks.
pub fn describe_surge(node_count: usize, duration_s: u32) -> String {
    format!(
        "[network]\nnode_count = {node_count}\n[load]\ntrader_count = 100\n\
         phases = [{{ duration_s = {duration_s}, tx_per_s = 4, size_bytes = 6000 }}]\n"
    )
}

/// Returns one `[[faults]]` table.
pub fn describe_fault(kind: &str, nodes: Range<usize>, period_s: Range<u32>) -> String {
    let (nodes, at_s, duration_s) = (Vec::from_iter(nodes), period_s.start, period_s.len());
    format!(
        "[[faults]]\nkind = {kind:?}\nnodes = {nodes:?}\nat_s = {at_s}\nduration_s = {duration_s}\n"
    )
}
