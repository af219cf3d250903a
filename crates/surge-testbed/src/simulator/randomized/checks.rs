//! The checks that hold for every generated case, beyond the promises that hold for any scenario.

use surge_consensus::{ChainRule, Genesis};

use super::case::{PROBE_DURATION_S, PROBE_TTL_S};
use crate::{
    client::Outcome,
    network::NetworkPlan,
    record::{Answer, Counter, RowRecord, RunRecord, RunTime, Violation},
    simulator::{SimulatedBlock, Simulation},
};

/// Counters that stay at zero: neither an honest node nor any of the faulty behaviours sends an invalid message.
const MISBEHAVIOR_METRICS: [&str; 3] = [
    "peer_bans_total",
    "invalid_blocks_total",
    "invalid_ebs_total",
];

/// Forks can cost a few EBs their quorum, but not this many in a row.
const MAX_UNCERTIFIED_EB_COUNT: u64 = 4;

/// Time in which a node notices that no producer has one of its bundles, and sends it again.
const RESEND_PERIOD_MS: RunTime = 60_000;
/// Most empty blocks that may pass over a valid transaction after that.
const MAX_EMPTY_BLOCK_COUNT: usize = 5;
/// Most blocks under cip164 that could have committed a transaction that expired.
const MAX_UNUSED_COMMIT_COUNT: usize = 1;

/// Mean block intervals by which a TTL in an EB must exceed the vote deadline.
const TTL_MARGIN_BLOCK_COUNT: u64 = 12;

pub fn check_case(plan: &NetworkPlan, simulation: &Simulation) -> Vec<Violation> {
    let record = &simulation.record;
    let probe_start_ms = plan.load_end_ms() - PROBE_DURATION_S * 1_000;
    let mut probe_rows = record
        .rows
        .iter()
        .filter(|row| row.scheduled_ms >= probe_start_ms);
    let failures = [
        ("recovers_after_faults", check_drain(plan, record)),
        (
            "recovers_after_faults",
            probe_rows.find_map(|row| check_probe_row(plan, simulation, row)),
        ),
        (
            "recovers_after_faults",
            check_certification(record, probe_start_ms),
        ),
        ("honest_nodes_agree", check_metrics(simulation)),
    ];
    failures
        .into_iter()
        .filter_map(|(promise, evidence)| {
            Some(Violation {
                promise,
                evidence: evidence?,
            })
        })
        .collect()
}

fn check_drain(plan: &NetworkPlan, record: &RunRecord) -> Option<String> {
    let duration_s = (record.end_ms - plan.drain_start_ms()) / 1_000;
    (record.end_ms >= plan.drain_deadline_ms())
        .then(|| format!("the load had not drained {duration_s} s after it ended"))
}

fn check_probe_row(plan: &NetworkPlan, simulation: &Simulation, row: &RowRecord) -> Option<String> {
    let (index, outcome) = (row.row_index, Outcome::of_row(row));
    // Under cip164, frequent blocks and short epochs can skip nearly every EB until a TTL ends.
    if outcome == Outcome::Expired
        && (plan.scenario.chain.rule == ChainRule::Pipelined
            || count_unused_commits(plan, simulation, row) > MAX_UNUSED_COMMIT_COUNT)
    {
        return Some(format!("row {index} of the probe expired"));
    }
    let height = row
        .find_landing()
        .map_or(usize::MAX, |landing| landing.position.height as usize);
    let empty_blocks = simulation.chain.blocks.iter().take(height).filter(|block| {
        block.body.size() == 0
            && !has_pending_eb(simulation, block)
            && can_select_row(plan, block, row)
    });
    let block_count = empty_blocks.count();
    (block_count > MAX_EMPTY_BLOCK_COUNT)
        .then(|| format!("{block_count} empty blocks passed over row {index} of the probe"))
}

/// Whether `row` is still valid, and has had time since its admission to reach the producer of `block`.
pub(super) fn can_select_row(plan: &NetworkPlan, block: &SimulatedBlock, row: &RowRecord) -> bool {
    let forged_ms = plan.get_slot_start_ms(block.header.slot);
    forged_ms < row.scheduled_ms + PROBE_TTL_S * 1_000
        && row.iter_attempts().any(|attempt| {
            attempt.answer == Answer::Admitted
                && attempt.answered_ms + RESEND_PERIOD_MS <= forged_ms
        })
}

/// Counts the blocks that cip164 permitted to commit an EB with `row`, and that committed less than
/// half of `max_eb_bytes`.
fn count_unused_commits(plan: &NetworkPlan, simulation: &Simulation, row: &RowRecord) -> usize {
    let Genesis {
        consensus,
        lane,
        parameters,
        ..
    } = plan.create_genesis(simulation.record.start_time_s);
    let is_unused = |[anchor, block]: &&[SimulatedBlock; 2]| {
        let (anchor_slot, slot) = (anchor.header.slot, block.header.slot);
        let age_ms = (slot - anchor_slot) * consensus.slot_length_ms;
        let ebs = block.endorser_blocks.iter();
        let committed_bytes: u64 = ebs
            .map(|eb| eb.announcement.proposal.eb.referenced_bytes())
            .sum();
        // Only version 2 states `valid_until`, and its voters require a margin before it.
        let earlier_blocks = &simulation.chain.blocks[..anchor.header.height as usize];
        let mut proposals = earlier_blocks
            .iter()
            .flat_map(|block| &block.header.proposal);
        let margin_ms = TTL_MARGIN_BLOCK_COUNT * plan.block_interval_ms() + lane.vote_deadline_ms;
        let lacks_margin = plan.get_slot_start_ms(anchor_slot) + margin_ms as RunTime
            > row.scheduled_ms + PROBE_TTL_S * 1_000
            && proposals.any(|proposal| proposal.valid_until.is_some());
        can_select_row(plan, anchor, row)
            && !lacks_margin
            && (lane.min_commit_age_ms..lane.max_commit_age_ms).contains(&age_ms)
            && anchor_slot / consensus.epoch_length_slots == slot / consensus.epoch_length_slots
            && committed_bytes < parameters.max_eb_bytes / 2
    };
    simulation
        .chain
        .blocks
        .array_windows()
        .filter(is_unused)
        .count()
}

/// Whether `block` announces or builds on an uncommitted EB, whose transactions it must leave out.
fn has_pending_eb(simulation: &Simulation, block: &SimulatedBlock) -> bool {
    let ancestry = simulation.chain.blocks[..block.header.height as usize]
        .iter()
        .rev();
    let last_commit = ancestry
        .filter_map(|block| block.endorser_blocks.last())
        .map(|eb| eb.id)
        .next();
    block.header.proposal.is_some() || block.header.eb_tip != last_commit
}

fn check_certification(record: &RunRecord, start_ms: RunTime) -> Option<String> {
    record.nodes.iter().enumerate().find_map(|(index, node)| {
        let first = node
            .samples
            .iter()
            .rfind(|sample| sample.at_ms <= start_ms)?;
        let last = node.samples.last()?;
        let get_increase = |counter| last.get_counter(counter) - first.get_counter(counter);
        let eb_count = get_increase(Counter::EbsAnnounced);
        let is_stalled =
            eb_count > MAX_UNCERTIFIED_EB_COUNT && get_increase(Counter::EbsCertified) == 0;
        is_stalled.then(|| {
            format!("node {index} saw {eb_count} EBs after {start_ms} ms, and no certificate")
        })
    })
}

fn check_metrics(simulation: &Simulation) -> Option<String> {
    MISBEHAVIOR_METRICS.into_iter().find_map(|name| {
        let count = simulation.metrics.get_sum(name);
        (count > 0).then(|| format!("{name} is {count}; expected 0"))
    })
}
