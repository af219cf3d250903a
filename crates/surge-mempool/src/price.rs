//! The prices of the lane, of script work and of ranking blocks, from the newest committed blocks.
//!
//! Nodes with the same tip and capacity compute the same prices, and only fees that were paid move them. The size
//! of blocks cannot show an overload, because slow links lower the capacity and the backlog of an
//! outage fills it. So each origin states its wait and its floor in its bundles.

use std::collections::VecDeque;

use surge_consensus::{AppliedBlock, ChainConfig, Height, QueueReport, Timestamp};
use surge_ledger::{Coin, restore_transaction};

use super::{
    batches::{Change, Views},
    fees::{FeeHistogram, FeeLevel},
    lane::LaneMonitor,
    pacer::PRIORITY_FRACTION,
    pool::{BundleTable, get_selection_mask, iter_masked},
};

/// The wait at the entry nodes from which a higher fee is recommended.
const MIN_PRICED_WAIT_S: u8 = 3;
/// The fewest blocks from which prices are computed.
const MIN_BLOCK_COUNT: usize = 3;
/// The most blocks that are kept, for the prices after a rollback.
const MAX_BLOCK_COUNT: usize = 32;

/// What some blocks have paid, by fee level.
#[derive(Debug, Default)]
struct PaidFees {
    eb_count: u64,
    /// Bundle bytes in EBs.
    lane_bytes: FeeHistogram,
    /// Those whose origins had a queue, by that origin's floor.
    queued_bytes: FeeHistogram,
    script_work: FeeHistogram,
    body_bytes: FeeHistogram,
    /// The bodies with transactions, and those without room for their largest one again.
    body_count: usize,
    full_body_count: usize,
    /// Those that no EB could have carried.
    ranking_only_bytes: FeeHistogram,
}

impl PaidFees {
    /// `own_report` stands for every origin's under a protocol version whose bundles state none.
    fn from_block(
        block: &AppliedBlock,
        pool: &BundleTable,
        own_report: Option<QueueReport>,
    ) -> Self {
        let (mut fees, parameters) = (Self::default(), &block.praos.context().parameters);
        fees.eb_count = block.endorser_blocks.len() as u64;
        let manifests = block.endorser_blocks.iter().map(|eb| &eb.eb.manifest);
        for entry in manifests.flat_map(|manifest| manifest.entries()) {
            let Some(verified) = pool.get_bundle(entry.bundle) else {
                continue;
            };
            let size = u64::from(entry.bundle_bytes) / verified.transactions.len() as u64;
            let report = match parameters.rules().has_queue_reports {
                true => verified.bundle.queue_report(),
                false => own_report,
            };
            let floor = report
                .filter(|report| report.wait_s >= MIN_PRICED_WAIT_S || report.floor > 0)
                .map(|report| FeeLevel::from_code(report.floor));
            for (_, transaction) in iter_masked(&verified.transactions, get_selection_mask(entry)) {
                let level = FeeLevel::from_transaction(&parameters.ledger, transaction);
                fees.lane_bytes.add_amount(level, size);
                fees.script_work
                    .add_amount(level, transaction.get_script_work());
                if let Some(floor) = floor {
                    fees.queued_bytes.add_amount(floor, size);
                }
            }
        }
        let encodings = block.body.transactions().iter();
        if let Some(max_size) = encodings.clone().map(|bytes| bytes.len() as u64).max() {
            let size = u64::from(block.body.size()) + max_size;
            fees.body_count = 1;
            fees.full_body_count = (size >= parameters.max_body_bytes / 8 * 7).into();
        }
        for transaction in encodings.filter_map(|bytes| restore_transaction(bytes).ok()) {
            let (level, size) = (
                FeeLevel::from_transaction(&parameters.ledger, &transaction),
                transaction.size() as u64,
            );
            fees.body_bytes.add_amount(level, size);
            if !transaction.is_endorsable(parameters.protocol_version) {
                fees.ranking_only_bytes.add_amount(level, size);
            }
        }
        fees
    }

    fn add_fees(&mut self, other: &Self) {
        self.eb_count += other.eb_count;
        self.body_count += other.body_count;
        self.full_body_count += other.full_body_count;
        self.lane_bytes.add_histogram(&other.lane_bytes);
        self.queued_bytes.add_histogram(&other.queued_bytes);
        self.script_work.add_histogram(&other.script_work);
        self.body_bytes.add_histogram(&other.body_bytes);
        (self.ranking_only_bytes).add_histogram(&other.ranking_only_bytes);
    }
}

/// Returns the surplus per byte that outbids half of `paid`, or 0 unless the resource `is_scarce`.
fn compute_surplus(paid: &FeeHistogram, is_scarce: bool) -> Coin {
    let median = paid.find_level(paid.sum_amounts() / 2);
    median.get_outbidding_surplus() * Coin::from(is_scarce)
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Prices {
    /// The highest level that does not overtake other transactions.
    pub ordinary_level: FeeLevel,
    /// The lowest level that the median origin admits.
    pub floor: FeeLevel,
    /// The surplus per byte that avoids a wait for the lane, for script work and for ranking blocks.
    pub lane_surplus: Coin,
    pub script_surplus: Coin,
    pub ranking_surplus: Coin,
}

#[derive(Debug, Default)]
pub(super) struct PriceEstimator {
    blocks: VecDeque<(Height, Timestamp, PaidFees)>,
    pub prices: Prices,
}

impl PriceEstimator {
    pub fn apply_change(
        &mut self,
        config: &ChainConfig,
        change: &Change,
        (views, pool, lane, own_report): (&Views, &BundleTable, &LaneMonitor, Option<QueueReport>),
    ) {
        if change.new.blocks.is_empty() && change.old.blocks.is_empty() {
            return;
        }
        let tip = views.chain.tip();
        let common_height = tip.height - change.new.blocks.len() as Height;
        self.blocks.retain(|(height, ..)| {
            *height <= common_height && tip.height < height + MAX_BLOCK_COUNT as Height
        });
        for block in change.new.blocks.iter().rev().take(MAX_BLOCK_COUNT).rev() {
            let fees = PaidFees::from_block(block, pool, own_report);
            (self.blocks).push_back((block.height, config.get_slot_start(block.slot), fees));
        }
        let tip_time = config.get_slot_start(tip.slot);
        self.prices = self.compute_prices(lane, tip_time);
    }

    fn compute_prices(&self, lane: &LaneMonitor, tip_time: Timestamp) -> Prices {
        let (limits, mut paid) = (lane.limits(), PaidFees::default());
        let period = 2 * limits.certification_delay;
        let blocks = self.blocks.iter().rev().enumerate();
        blocks
            .take_while(|(index, (_, time, _))| {
                *index < MIN_BLOCK_COUNT || tip_time < *time + period
            })
            .for_each(|(_, (.., fees))| paid.add_fees(fees));
        let lane_bytes = paid.lane_bytes.sum_amounts();
        // To raise a price in an idle network, an origin must pay it for half of the capacity.
        let majority_bytes =
            lane_bytes.max((lane.get_capacity() * period.as_secs_f64()) as u64) / 2;
        // A third of what may overtake, because fees rise while these blocks age.
        let priority_bytes = (lane_bytes as f64 * PRIORITY_FRACTION / 3.0) as u64;
        // The median of the fees that overtook is steadier than their lowest.
        let priority_level = paid.lane_bytes.find_level(priority_bytes / 2);
        let has_queue = paid.queued_bytes.sum_amounts() > majority_bytes;

        let body_bytes = paid.body_bytes.sum_amounts();
        let are_bodies_full = paid.full_body_count >= MIN_BLOCK_COUNT.max(paid.body_count / 2 + 1);
        let ranking_only_bytes = paid.ranking_only_bytes.sum_amounts();
        let is_lane_lost =
            are_bodies_full && lane_bytes == 0 && ranking_only_bytes < body_bytes / 2;
        let max_script_work = limits.max_eb_script_work.saturating_mul(paid.eb_count);
        Prices {
            ordinary_level: paid.lane_bytes.find_level(priority_bytes),
            floor: paid
                .queued_bytes
                .find_level(majority_bytes)
                .min(priority_level),
            lane_surplus: compute_surplus(&paid.body_bytes, is_lane_lost)
                .max(priority_level.get_outbidding_surplus() * Coin::from(has_queue)),
            script_surplus: compute_surplus(
                &paid.script_work,
                paid.script_work.sum_amounts() > max_script_work / 4 * 3,
            ),
            ranking_surplus: compute_surplus(
                &paid.ranking_only_bytes,
                are_bodies_full && ranking_only_bytes >= body_bytes / 8,
            ),
        }
    }
}
