//! Divides the mean wait of the rows that landed in endorser blocks into stages.
//!
//! | Stage | Ends when | Floor |
//! |---|---|---|
//! | `admission` | A node answers 200 | One sync of the disk |
//! | `sealing` | The bundle is signed | 0 |
//! | `diffusion` | The bundle arrives, on average | The mean one-way delay |
//! | `announcement` | The slot of the committed EB starts | Half the interval between EBs |
//! | `certificate` | A node has the certificate, on average | The equivocation wait and one delay; under a gap, two delays |
//! | `commit` | The slot of the committing block starts | The mean wait for the next block |
//! | `execution` | The client's node reports the block | The mean one-way delay |

use serde::Serialize;
use surge_consensus::{ChainRule, Timing};

use super::window::Window;
use crate::{
    client::Timeline,
    network::{LOAD_START_MS, NetworkPlan},
    record::{Answer, Counter, RowRecord, RunRecord},
};

/// One `fsync` of a fast disk.
const MIN_SYNC_MS: f64 = 1.0;

/// One part of the wait. The means of all stages add up to the mean latency.
#[derive(Clone, Debug, Serialize)]
pub struct Stage {
    pub name: &'static str,
    pub mean_s: f64,
    /// The least mean that the propagation delays and the chain's timing permit.
    pub floor_s: f64,
}

/// Returns no stage if no replayed endorser block has a row.
pub(super) fn compute_stages(
    plan: &NetworkPlan,
    timeline: &Timeline,
    window: &Window,
) -> Vec<Stage> {
    let record = window.record;
    let (mut sums, mut row_count) = ([0.0; 5], 0);
    for ages in record
        .rows
        .iter()
        .filter(|row| window.contains_row(row))
        .filter_map(|row| compute_ages_ms(plan, record, timeline, row))
    {
        row_count += 1;
        sums.iter_mut().zip(ages).for_each(|(sum, age)| *sum += age);
    }
    if row_count == 0 {
        return Vec::new();
    }
    let [admitted, sealed, announced, committed, executed] =
        sums.map(|sum| sum / f64::from(row_count));
    // The chain does not show when a bundle or a certificate reached the nodes, but they count it.
    let compute_mean = |sum, count| window.compute_counter_ratio(sum, count).unwrap_or(0.0);
    let diffusion_ms =
        compute_mean(Counter::FreshBundleAgeMs, Counter::FreshBundles) - get_half_slot_ms(plan);
    let diffused = (sealed + diffusion_ms.max(0.0)).min(announced);
    let certified = (announced + compute_mean(Counter::EbCertificationMs, Counter::EbsCertified))
        .min(committed);

    let start_ms = f64::from(LOAD_START_MS) + window.times_s.start * 1_000.0;
    let timing = plan.get_timing(start_ms as u64 / plan.slot_length_ms());
    let block_wait_ms = compute_block_wait_slots(&timing) * plan.slot_length_ms() as f64;
    let crossing_ms = compute_mean_delay_ms(plan);
    let eb_wait_ms = match plan.scenario.chain.rule {
        ChainRule::Pipelined => timing.follow_up_interval_ms as f64 / 2.0,
        ChainRule::Cip164 => block_wait_ms,
    };
    // Under a gap, the echoes end the equivocation wait.
    let vote_age_ms = match timing.has_gap() {
        true => crossing_ms,
        false => plan.min_vote_age_ms as f64,
    };
    let stages = [
        ("admission", admitted, MIN_SYNC_MS),
        ("sealing", sealed - admitted, 0.0),
        ("diffusion", diffused - sealed, crossing_ms),
        ("announcement", announced - diffused, eb_wait_ms),
        (
            "certificate",
            certified - announced,
            vote_age_ms + crossing_ms,
        ),
        ("commit", committed - certified, block_wait_ms),
        ("execution", executed - committed, crossing_ms),
    ];
    stages
        .map(|(name, mean_ms, floor_ms)| Stage {
            name,
            mean_s: mean_ms / 1_000.0,
            floor_s: floor_ms / 1_000.0,
        })
        .into()
}

/// Returns the age of `row` at its admission, sealing, announcement, commit and execution.
fn compute_ages_ms(
    plan: &NetworkPlan,
    record: &RunRecord,
    timeline: &Timeline,
    row: &RowRecord,
) -> Option<[f64; 5]> {
    let position = row.find_landing()?.position;
    let bundles = &record
        .replayed_blocks
        .get(position.height as usize - 1)?
        .bundles;
    let bundle =
        bundles.get(bundles.partition_point(|bundle| bundle.end_index <= position.index))?;
    let attempts = row
        .submissions
        .iter()
        .flat_map(|submission| &submission.attempts);
    let admissions = attempts.filter(|attempt| attempt.answer == Answer::Admitted);
    let get_age = |time_ms| f64::from(time_ms) - f64::from(row.scheduled_ms);
    let get_slot_age = |slot| get_age(plan.get_slot_start_ms(slot));
    Some([
        get_age(admissions.map(|attempt| attempt.answered_ms).min()?),
        get_slot_age(bundle.seal_slot) + get_half_slot_ms(plan),
        get_slot_age(bundle.announcement_slot),
        get_slot_age(record.chain.get(position.height as usize - 1)?.point.slot),
        timeline.get_latency_ms(row)?.into(),
    ])
}

/// Returns the mean time from a random instant until the next block. An interval is the minimum gap
/// and a geometric wait for a leader, and a long interval is more likely to hold that instant.
fn compute_block_wait_slots(timing: &Timing) -> f64 {
    let (mean, election_slots) = (
        timing.slots_per_block as f64,
        timing.get_slots_per_election() as f64,
    );
    let variance = election_slots * (election_slots - 1.0);
    (mean + variance / mean) / 2.0
}

/// A bundle states only the slot in which it was sealed.
fn get_half_slot_ms(plan: &NetworkPlan) -> f64 {
    plan.slot_length_ms() as f64 / 2.0
}

fn compute_mean_delay_ms(plan: &NetworkPlan) -> f64 {
    let nodes = 0..plan.nodes.len();
    let pairs = itertools::iproduct!(nodes.clone(), nodes.clone());
    let total_s: f64 = pairs
        .map(|(sender, receiver)| plan.get_delay(sender, receiver).as_secs_f64())
        .sum();
    total_s * 1_000.0 / nodes.len().pow(2) as f64
}
