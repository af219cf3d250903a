//! The rows by which the pools of a running chain endorse a protocol version or another timing.

use surge_crypto::ed25519;
use surge_ledger::{ParameterProposal, PoolId, PoolUpdate, StakeAction};

use super::row::{Row, RowKind, RowTable};

/// The proposals that every pool endorses.
#[derive(Clone, Debug, Default)]
pub struct Upgrade {
    /// Each with the `offset_ms` of its endorsements.
    pub proposals: Vec<(u32, ParameterProposal)>,
    /// Each pool with its cold key, by node index.
    pub pools: Vec<(PoolId, ed25519::SecretKey)>,
}

impl Upgrade {
    /// Inserts one row per proposal and pool. The trader with the pool's index pays for it, and
    /// `market` is the index of the proposal.
    pub(super) fn insert_rows(&self, table: &mut RowTable, node_count: usize) {
        let kind = RowKind::Endorsement;
        for (market, &(offset_ms, _)) in (0..).zip(&self.proposals) {
            let create_row = |node: u16| Row {
                offset_ms,
                trader: node.into(),
                market,
                kind,
                size_bytes: 1,
                fee_percent: 1_000,
                ttl_s: 600,
                entry_set: table.intern_entry_nodes([node][..].into(), kind, node_count),
            };
            let rows: Vec<_> = (0..self.pools.len() as u16).map(create_row).collect();
            let index = table.rows.partition_point(|row| row.offset_ms < offset_ms);
            table.rows.splice(index..index, rows);
        }
    }

    pub(super) fn create_action(&self, row: &Row) -> StakeAction {
        StakeAction::UpdatePool {
            pool_id: self.pools[row.trader as usize].0,
            update: PoolUpdate::Endorsement(self.proposals[row.market as usize].1.clone()),
        }
    }
}
