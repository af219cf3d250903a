//! Decides whether the voters of a link rule out that other pools confirm blocks without them.

use std::{collections::BTreeSet, iter, ops::RangeInclusive};

use surge_consensus::{AppliedBlock, Bitmap, ChainConfig, CheckpointLink, Committee};
use surge_ledger::{Coin, PoolId};

use crate::ChainView;

/// Returns whether the pools at `voted_seats` of the target's committee have a majority in every
/// committee that may be confirming blocks. `target` is the block of `link.target`.
pub(super) fn has_every_majority(
    config: &ChainConfig,
    view: &ChainView,
    target: &AppliedBlock,
    link: &CheckpointLink,
    voted_seats: &Bitmap,
) -> bool {
    let seats = target.praos.context().committee.seats();
    let voters = voted_seats.iter_ones().filter_map(|index| seats.get(index));
    let voter_ids = voters.map(|seat| seat.pool_id).collect();
    list_snapshot_indexes(config, view, target, link).all(|index| {
        (target.praos.get_committee(index))
            .is_some_and(|committee| has_majority(&committee, &voter_ids))
    })
}

/// Lists the stake snapshots whose committees may be confirming blocks in the round of `link`.
///
/// The next committee needs only one nomination of a block of its epoch, and this node may never
/// have received that certificate. So it counts from the start of that epoch, unless `link` shows
/// that its voters still nominate earlier blocks. Only a link that justifies a new block shows that,
/// because any other may merely renew an old nomination. Protocol version 1 changes the
/// committee without a nomination, so there the source's committee may be confirming too.
fn list_snapshot_indexes(
    config: &ChainConfig,
    view: &ChainView,
    target: &AppliedBlock,
    link: &CheckpointLink,
) -> RangeInclusive<u64> {
    let is_in_later_epoch = |slot| config.get_epoch(slot) > target.praos.context().epoch;
    let mut blocks = iter::once(&view.confirmed).chain(&view.unconfirmed);
    let may_have_changed =
        is_in_later_epoch(config.get_slot(config.get_round_start(link.target.round)))
            && !(link.target.height > link.source.height
                && blocks.any(|block| {
                    Some(block.hash) == link.nominee && !is_in_later_epoch(block.slot)
                }));
    let first = match link.source.state_hash {
        Some(_) => link.target,
        None => link.source,
    };
    first.snapshot_index..=link.target.snapshot_index + u64::from(may_have_changed)
}

/// A committee without stake has no block to confirm.
fn has_majority(committee: &Committee, voter_ids: &BTreeSet<PoolId>) -> bool {
    let seats = (committee.seats().iter()).filter(|seat| voter_ids.contains(&seat.pool_id));
    committee.total_stake() == 0
        || seats.map(|seat| seat.stake).sum::<Coin>() > committee.total_stake() / 2
}
