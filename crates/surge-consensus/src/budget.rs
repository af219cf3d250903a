//! The byte and work budgets: token buckets that run along the endorser block chain, and limit how
//! fast certified data can outgrow the links and the CPUs. Voters enforce them; blocks only record
//! their levels.
//!
//! An EB pays for its manifest, and for the whole of each bundle that neither an ancestor nor a
//! replaced, certified branch references. The payment that its `budget_level` implies has the same
//! bound, so a producer cannot empty the bucket by declaring a low level.

use surge_ledger::{Slot, Work};

use crate::{BundleHash, ChainConfig, ChainRule, EbData, Parameters};

/// An endorser block pays for mostly unselected data, which would let spam drain the bucket.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the endorser block pays for {charge} bytes; its {selected_bytes} selected bytes permit {maximum}"
)]
pub struct BudgetError {
    /// Size of the manifest and the unpaid bundles.
    pub charge: u64,
    /// Size of the transactions selected from the unpaid bundles.
    pub selected_bytes: u64,
    /// The largest permitted charge.
    pub maximum: u64,
}

/// Returns the most that an endorser block announced at `slot` may pay.
///
/// `parent` is the slot and bucket level of its parent. Without a parent the bucket is full.
/// Chain rule `cip164` has no bucket, so only the size limit applies.
pub fn get_available_bytes(
    config: &ChainConfig,
    parameters: &Parameters,
    parent: Option<(Slot, u64)>,
    slot: Slot,
) -> u64 {
    if config.chain_rule == ChainRule::Cip164 {
        return parameters.max_eb_bytes;
    }
    refill_bucket(
        config,
        parameters.budget_rate_bytes_s,
        parameters.budget_depth_bytes,
        parent,
        slot,
    )
}

/// Returns the level of the work bucket from which an endorser block announced at `slot` pays, or
/// `None` if there is no such bucket. `parent` is the slot and work level of its parent.
pub fn get_available_work(
    config: &ChainConfig,
    parameters: &Parameters,
    parent: Option<(Slot, Work)>,
    slot: Slot,
) -> Option<Work> {
    let limits = parameters
        .work
        .filter(|_| config.chain_rule == ChainRule::Pipelined)?;
    Some(refill_bucket(
        config,
        limits.budget_rate_ns_s,
        limits.budget_depth_ns,
        parent,
        slot,
    ))
}

/// Returns the most that an endorser block of `work` may declare to pay. The allowance is an eighth
/// of a second's refill, so declarations alone cannot drain the bucket.
pub fn compute_max_work_charge(parameters: &Parameters, work: Work) -> Work {
    work.saturating_add(parameters.get_work_limits().budget_rate_ns_s / 8)
}

fn refill_bucket(
    config: &ChainConfig,
    rate_per_s: u64,
    depth: u64,
    parent: Option<(Slot, u64)>,
    slot: Slot,
) -> u64 {
    parent.map_or(depth, |(parent_slot, level)| {
        let elapsed_ms = slot
            .saturating_sub(parent_slot)
            .saturating_mul(config.consensus.slot_length_ms);
        level
            .saturating_add(elapsed_ms.saturating_mul(rate_per_s) / 1_000)
            .min(depth)
    })
}

/// Returns what an endorser block pays: its manifest, and once each bundle that is not yet paid for.
pub fn compute_charge(
    parameters: &Parameters,
    data: &EbData,
    is_paid: impl Fn(&BundleHash) -> bool,
) -> Result<u64, BudgetError> {
    let unpaid = data.compute_totals(|hash| !is_paid(hash));
    let charge = unpaid
        .bundle_bytes
        .saturating_add(data.manifest.bytes().len() as u64);
    let selected_bytes = unpaid.transaction_bytes;
    let maximum = compute_max_charge(parameters, selected_bytes);
    ensure!(
        charge <= maximum,
        BudgetError {
            charge,
            selected_bytes,
            maximum
        }
    );
    Ok(charge)
}

/// Returns the largest charge of an endorser block that selects `selected_bytes` from the bundles
/// that it pays for: beyond the allowance, it must select half of what it pays for.
pub fn compute_max_charge(parameters: &Parameters, selected_bytes: u64) -> u64 {
    selected_bytes
        .saturating_mul(2)
        .saturating_add(parameters.budget_allowance_bytes)
}
