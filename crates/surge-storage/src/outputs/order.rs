//! Tells which outputs under a block have no known chain order.
//!
//! A snapshot does not tell the order of the outputs that its skipped blocks created, so lists sort
//! those by reference until the backfill reaches them. While the backfill is stalled, that becomes
//! the *provisional order* of each listed block, which keeps it, also after a restart.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use itertools::{Either, Itertools};
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::OutputReference;

use super::keys::{Position, get_position};
use crate::Database;
use crate::directory::replace_file;
use crate::error::{Result, StorageError};
use crate::frame::{read_frame, write_frame};

const FILE_NAME: &str = "provisional-order";

#[derive(Encode, Decode)]
struct ProvisionalOrder {
    #[n(0)]
    unordered_heights: Range<Height>,
    /// The highest block that has been listed in this order.
    #[n(1)]
    max_listed_height: Height,
}

#[derive(Default, Encode, Decode)]
struct StoredOrders {
    /// The unpositioned outputs of the blocks below this height have the position of the genesis outputs.
    #[n(0)]
    migrated_end_height: Height,
    /// One for each stall, oldest first.
    #[n(1)]
    provisional: Vec<ProvisionalOrder>,
}

/// The order of the lists under one block.
pub struct ListingOrder {
    /// The blocks whose outputs are sorted by reference.
    pub unordered_heights: Range<Height>,
    /// Whether the block keeps this order, even if the backfill reaches those blocks.
    pub is_provisional: bool,
}

/// Selects the order of the lists of one [`Database`].
#[derive(Default)]
pub struct OutputOrder(Mutex<Option<StoredOrders>>);

impl OutputOrder {
    /// Records that the store at `store_path` has the unpositioned outputs below `end_height` at
    /// the genesis block.
    pub(crate) fn store_from_genesis(store_path: &Path, end_height: Height) -> Result<()> {
        let orders = StoredOrders {
            migrated_end_height: end_height,
            provisional: Vec::new(),
        };
        replace_file(&store_path.join(FILE_NAME), |file| {
            write_frame(file, &orders)
        })
    }

    /// Returns the order of the lists under `block`. No block below `confirmed_height` is listed any more.
    pub fn select_order(
        &self,
        database: &Database,
        block: &AppliedBlock,
        confirmed_height: Height,
        is_backfill_stalled: bool,
    ) -> Result<ListingOrder> {
        let get_path = || database.opener.directory.store.join(FILE_NAME);
        let mut guard = self.0.lock();
        let orders = match &mut *guard {
            Some(orders) => orders,
            unread => unread.insert(read_orders(&get_path())?),
        };
        let mut heights = block.ledger.get_unpositioned_heights();
        if heights.is_empty() {
            heights = 0..0;
        } else if heights.start < orders.migrated_end_height {
            heights.start = 0;
        }
        // A higher end belongs to a later import, which has replaced the listed blocks.
        let listed = orders.provisional.iter().find(|order| {
            block.height <= order.max_listed_height && heights.end <= order.unordered_heights.end
        });
        if let Some(order) = listed {
            return Ok(ListingOrder {
                unordered_heights: order.unordered_heights.clone(),
                is_provisional: true,
            });
        }
        let is_provisional = is_backfill_stalled && !heights.is_empty();
        if is_provisional {
            orders.provisional.retain(|order| {
                order.max_listed_height >= confirmed_height && order.unordered_heights != heights
            });
            orders.provisional.push(ProvisionalOrder {
                unordered_heights: heights.clone(),
                max_listed_height: block.height,
            });
            // A full disk must not stop queries. Only pages that span a restart need the file.
            if let Err(error) = replace_file(&get_path(), |file| write_frame(file, orders)) {
                tracing::warn!(%error, "cannot store the provisional order of outputs");
            }
        }
        Ok(ListingOrder {
            unordered_heights: heights,
            is_provisional,
        })
    }
}

fn read_orders(path: &Path) -> Result<StoredOrders> {
    if !path.try_exists()? {
        return Ok(StoredOrders::default());
    }
    match read_frame(&mut File::open(path)?) {
        Err(StorageError::Corrupt(cause)) => {
            tracing::warn!(cause, "ignoring the damaged provisional order of outputs");
            Ok(StoredOrders::default())
        }
        result => result,
    }
}

/// Returns the references of `outputs`, which are sorted by position, after sorting those at
/// `unordered_heights` by reference. It reads them only once the iteration reaches the first.
pub(super) fn sort_unordered(
    outputs: impl Iterator<Item = (Position, OutputReference)>,
    unordered_heights: Range<Height>,
    is_reversed: bool,
) -> impl Iterator<Item = OutputReference> {
    let positions =
        get_position(unordered_heights.start, 0)..get_position(unordered_heights.end, 0);
    let groups = outputs.peekable().batching(move |outputs| {
        let (position, first) = outputs.next()?;
        if !positions.contains(&position) {
            return Some(Either::Left(std::iter::once(first)));
        }
        let others = outputs.peeking_take_while(|(position, _)| positions.contains(position));
        let mut references = Vec::from_iter(others.map(|(_, reference)| reference).chain([first]));
        references.sort_unstable();
        if is_reversed {
            references.reverse();
        }
        Some(Either::Right(references.into_iter()))
    });
    groups.flatten()
}
