//! Tells which outputs under a block have no known chain order.
//!
//! The snapshots of earlier releases had no positions. If such a release left a history gap, lists sort
//! the outputs of its blocks by reference until the backfill reaches them.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use itertools::{Either, Itertools};
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use surge_consensus::{AppliedBlock, Height};
use surge_ledger::{OutputReference, Position, get_position};

use crate::Database;
use crate::directory::replace_file;
use crate::error::{Result, StorageError};
use crate::frame::{read_frame, write_frame};

const FILE_NAME: &str = "provisional-order";

#[derive(Default, Encode, Decode)]
struct StoredOrders {
    /// The unpositioned outputs of the blocks below this height have the position of the genesis outputs.
    #[n(0)]
    migrated_end_height: Height,
}

/// Tells which outputs of one [`Database`] have no known chain order.
#[derive(Default)]
pub struct OutputOrder(Mutex<Option<StoredOrders>>);

impl OutputOrder {
    /// Records that the store at `store_path` has the unpositioned outputs below `end_height` at
    /// the genesis block.
    pub(crate) fn store_from_genesis(store_path: &Path, end_height: Height) -> Result<()> {
        let orders = StoredOrders {
            migrated_end_height: end_height,
        };
        replace_file(&store_path.join(FILE_NAME), |file| {
            write_frame(file, &orders)
        })
    }

    /// Returns the heights of the blocks among whose outputs the state of `block` lacks the chain order.
    pub fn get_unordered_heights(
        &self,
        database: &Database,
        block: &AppliedBlock,
    ) -> Result<Range<Height>> {
        let mut guard = self.0.lock();
        let orders = match &mut *guard {
            Some(orders) => orders,
            unread => {
                let path = database.opener.directory.store.join(FILE_NAME);
                unread.insert(read_orders(&path)?)
            }
        };
        let mut heights = block.ledger.get_unpositioned_heights();
        if heights.is_empty() {
            heights = 0..0;
        } else if heights.start < orders.migrated_end_height {
            heights.start = 0;
        }
        Ok(heights)
    }
}

fn read_orders(path: &Path) -> Result<StoredOrders> {
    if !path.try_exists()? {
        return Ok(StoredOrders::default());
    }
    match read_frame(&mut File::open(path)?) {
        Err(StorageError::Corrupt(cause)) => {
            tracing::warn!(cause, "ignoring the damaged provisional order of outputs");
            // Only a migration writes the file, so unpositioned outputs may precede any other.
            Ok(StoredOrders {
                migrated_end_height: Height::MAX,
            })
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
