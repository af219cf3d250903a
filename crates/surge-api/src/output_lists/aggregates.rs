//! The sums over a list of outputs that routes page through.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use surge_ledger::{Address, AssetId, Coin, Output, OutputKey};

use super::list::Aggregate;

/// The heap memory of an address or of an asset's id and quantity, with the allocator's overhead.
const ITEM_BYTES: usize = 128;

impl Aggregate for () {
    type Row = ();

    fn extract_row(_: &OutputKey, _: impl FnOnce() -> Option<Output>) -> Option<()> {
        Some(())
    }

    fn from_rows(_: &[()]) {}

    fn estimate_heap_bytes(&self, _: &[()]) -> usize {
        0
    }
}

/// The addresses that hold the asset of an [`OutputKey::Asset`], in the order of their first outputs.
/// Each has the index of that output, and its total quantity.
pub struct Holders(pub Vec<(usize, u128)>);

impl Aggregate for Holders {
    type Row = Arc<(Address, u64)>;

    fn extract_row(
        key: &OutputKey,
        get_output: impl FnOnce() -> Option<Output>,
    ) -> Option<Self::Row> {
        let (OutputKey::Asset(asset), output) = (key, get_output()?) else {
            return None;
        };
        Some((output.address(), output.value().get_quantity(asset)).into())
    }

    fn from_rows(rows: &[Self::Row]) -> Self {
        let mut holdings = IndexMap::<_, _, RandomState>::default();
        for (index, (address, quantity)) in rows.iter().map(Arc::as_ref).enumerate() {
            holdings.entry(address).or_insert((index, 0)).1 += u128::from(*quantity);
        }
        Self(holdings.into_values().collect())
    }

    fn estimate_heap_bytes(&self, rows: &[Self::Row]) -> usize {
        size_of_val(&self.0[..]) + rows.len() * ITEM_BYTES
    }
}

/// The total of each unit.
pub struct Balance {
    pub lovelace: u128,
    /// Sorted by id.
    pub assets: Vec<(AssetId, u128)>,
}

/// The assets of one output. Most outputs have none, and so need no allocation.
type Assets = Option<Arc<[(AssetId, u64)]>>;

impl Aggregate for Balance {
    type Row = (Coin, Assets);

    fn extract_row(
        _: &OutputKey,
        get_output: impl FnOnce() -> Option<Output>,
    ) -> Option<Self::Row> {
        let value = get_output()?.value();
        let assets = (!value.assets.is_empty()).then(|| value.assets.into_iter().collect());
        Some((value.coin, assets))
    }

    fn from_rows(rows: &[Self::Row]) -> Self {
        let mut totals = BTreeMap::<_, u128>::new();
        for (asset, quantity) in rows.iter().flat_map(|row| row.1.as_deref()).flatten() {
            *totals.entry(asset).or_default() += u128::from(*quantity);
        }
        Self {
            lovelace: rows.iter().map(|(coin, _)| u128::from(*coin)).sum(),
            assets: Vec::from_iter(totals.into_iter().map(|(id, total)| (id.clone(), total))),
        }
    }

    fn estimate_heap_bytes(&self, rows: &[Self::Row]) -> usize {
        let entry_count = rows
            .iter()
            .flat_map(|row| row.1.as_deref())
            .flatten()
            .count();
        (entry_count + self.assets.len()) * ITEM_BYTES
    }
}
