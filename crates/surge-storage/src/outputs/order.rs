//! Gives the outputs under one block one order, although a backfill changes their positions.
//!
//! A snapshot does not tell the order of the outputs that its skipped blocks created. The
//! *provisional order* sorts all of those by reference, whether or not the backfill has reached
//! them. A block that has been listed in that order keeps it, also after a restart.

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

#[derive(Default, PartialEq, Encode, Decode)]
struct ProvisionalOrder {
    /// The blocks whose outputs are sorted by reference.
    #[n(0)]
    unordered_heights: Range<Height>,
    /// The highest block that has been listed in this order.
    #[n(1)]
    max_listed_height: Height,
}

/// Selects the order of the lists of one [`Database`].
#[derive(Default)]
pub struct OutputOrder(Mutex<Option<ProvisionalOrder>>);

impl OutputOrder {
    /// Reads the stored order. Also returns its `unordered_heights` if the node may have been listing
    /// outputs in it when it stopped at `confirmed`, and an empty range otherwise.
    pub fn recover(database: &Database, confirmed: &AppliedBlock) -> Result<(Self, Range<Height>)> {
        let order = read_order(&database.opener.directory.store.join(FILE_NAME))?;
        let next_height = confirmed.ledger.get_unpositioned_heights().next();
        let was_in_use = confirmed.height <= order.max_listed_height
            || next_height.is_some_and(|height| order.unordered_heights.contains(&height));
        let heights = if was_in_use {
            order.unordered_heights.clone()
        } else {
            0..0
        };
        Ok((Self(Some(order).into()), heights))
    }

    /// Makes the provisional order of the store at `store_path` start at the genesis block, for a
    /// store that has the unpositioned outputs below `end_height` there.
    pub(crate) fn store_from_genesis(store_path: &Path, end_height: Height) -> Result<()> {
        let order = ProvisionalOrder {
            unordered_heights: 0..end_height,
            max_listed_height: 0,
        };
        replace_file(&store_path.join(FILE_NAME), |file| {
            write_frame(file, &order)
        })
    }

    /// Returns the `unordered_heights` with which every list under `block` must be read.
    pub fn select_unordered_heights(
        &self,
        database: &Database,
        block: &AppliedBlock,
    ) -> Result<Range<Height>> {
        let get_path = || database.opener.directory.store.join(FILE_NAME);
        let mut guard = self.0.lock();
        let order = match &mut *guard {
            Some(order) => order,
            unread => unread.insert(read_order(&get_path())?),
        };
        let mut heights = block.ledger.get_unpositioned_heights();
        // A lower end belongs to a block from before the latest import.
        if !heights.is_empty() && heights.end >= order.unordered_heights.end {
            if heights.start < order.unordered_heights.end {
                heights.start = heights.start.min(order.unordered_heights.start);
            }
            let extended = ProvisionalOrder {
                unordered_heights: heights,
                max_listed_height: order.max_listed_height.max(block.height),
            };
            if extended != *order {
                // A full disk must not stop queries. Only pages that span a restart need the file.
                if let Err(error) = replace_file(&get_path(), |file| write_frame(file, &extended)) {
                    tracing::warn!(%error, "cannot store the provisional order of outputs");
                }
                *order = extended;
            }
        }
        Ok(match block.height <= order.max_listed_height {
            true => order.unordered_heights.clone(),
            false => 0..0,
        })
    }
}

fn read_order(path: &Path) -> Result<ProvisionalOrder> {
    if !path.try_exists()? {
        return Ok(ProvisionalOrder::default());
    }
    match read_frame(&mut File::open(path)?) {
        Err(StorageError::Corrupt(cause)) => {
            tracing::warn!(cause, "ignoring the damaged provisional order of outputs");
            Ok(ProvisionalOrder::default())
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
