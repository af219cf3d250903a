//! Limits of announcing, validating and voting for EBs.

use std::time::Duration;

use surge_consensus::{ChainConfig, Parameters, Timing};

use super::BaseQuantities;

/// Least difference between the indexes of two follow-ups of one anchor that abandon the live branch.
const MIN_CUT_DISTANCE: u64 = 4;

/// Under a gap, a link carries this much between two EBs that are not full. The announcement, echoes and
/// votes of each take about 17 kB of every link, which would be a fifth of a slow one.
const LINK_BYTES_PER_EB: u64 = 250_000;

#[derive(Clone, Copy, Debug)]
pub struct EndorsementLimits {
    /// An EB with this many transactions has left a backlog.
    pub max_eb_transactions: usize,
    /// Most that a producer's EB pays under the pipelined rule. A voter that lacks all of it still
    /// votes in time, so nodes whose backlogs have diverged can certify.
    pub max_announced_bytes: u64,
    /// Least time from an EB that is not full to the next.
    pub announcement_spacing: Duration,
    /// The same while certificates need polling, which costs about eight times as much as a route.
    pub polling_spacing: Duration,
    /// The same while EBs miss their quorum, because each then costs a whole period of vote polling.
    pub retry_spacing: Duration,
    /// While EBs miss their quorum: the most that one pays, and the age at which it is bypassed.
    pub max_probe_bytes: u64,
    pub probe_timeout: Duration,
    /// Age up to which a producer waits for the data of an EB instead of bypassing it.
    pub validation_timeout: Duration,
    /// Under a minimum gap, the least time from a block's slot to the draft of its first follow-up.
    pub handover_delay: Duration,
    /// A node lags if it has not validated a certified EB of this age.
    pub lagging_age: Duration,
    /// How long votes may take to reach the announcer, and its certificate to come back.
    pub aggregation_timeout: Duration,
    /// An uncertified EB that lacks more data neither outranks unreferenced bundles, nor does a
    /// producer wait for it. Unbounded if that data may count toward Δ.
    pub max_unseen_bytes: u64,
}

impl EndorsementLimits {
    /// Returns how many indexes after abandoning the live branch an anchor with `parameters` may do so
    /// again. It bounds how often a producer can have the same data validated again.
    pub fn get_min_cut_distance(config: &ChainConfig, parameters: &Parameters) -> u16 {
        let interval_slots =
            config.count_slots(4 * config.get_timing(parameters).header_diffusion_ms);
        let distance = interval_slots.div_ceil(config.get_follow_up_slots(parameters));
        u16::try_from(distance.max(MIN_CUT_DISTANCE)).unwrap_or(u16::MAX)
    }

    /// Returns how long after the vote deadline a producer still expects a certificate.
    pub fn get_quorum_grace_period(timing: &Timing) -> Duration {
        2 * Duration::from_millis(timing.header_diffusion_ms)
    }

    pub(super) fn new(
        base: &BaseQuantities,
        config: &ChainConfig,
        parameters: &Parameters,
    ) -> Self {
        let BaseQuantities {
            header_diffusion,
            equivocation_wait,
            vote_deadline,
            ..
        } = *base;
        // Each EB costs one vote of every pool, which is wasted if it barely shortens the wait.
        let announcement_spacing =
            Duration::from_millis(config.get_min_commit_age_ms(parameters) / 8);
        let link_spacing = Duration::from_millis(
            LINK_BYTES_PER_EB * 1_000 / base.link_bytes_per_s * u64::from(base.timing.has_gap()),
        );
        let announcement_spacing = announcement_spacing.max(link_spacing.min(vote_deadline / 5));
        Self {
            max_eb_transactions: super::MempoolLimits::new(base, config, parameters)
                .large_eb_transactions,
            max_announced_bytes: base
                .count_link_bytes(vote_deadline / 3)
                .max(base.count_budget_bytes(vote_deadline / 3)),
            announcement_spacing,
            polling_spacing: announcement_spacing.max(header_diffusion * 3 / 5),
            retry_spacing: announcement_spacing.max(vote_deadline / 5),
            max_probe_bytes: base.count_budget_bytes(vote_deadline / 20),
            probe_timeout: vote_deadline * 3 / 10,
            validation_timeout: equivocation_wait + header_diffusion,
            handover_delay: base.delta * 3 / 5,
            lagging_age: vote_deadline + equivocation_wait,
            aggregation_timeout: header_diffusion * 3 / 4,
            max_unseen_bytes: match config.is_execution_deferred(parameters) {
                true => base.count_budget_bytes(header_diffusion),
                false => u64::MAX,
            },
        }
    }
}
