//! The rows by which the pools of a running chain endorse the newest protocol version.

use surge_crypto::ed25519;
use surge_ledger::{Epoch, ParameterProposal, PoolId, PoolUpdate, ProtocolVersion, StakeAction};

use super::row::{Row, RowKind, RowTable};

/// An upgrade that every pool endorses.
#[derive(Clone, Debug, Default)]
pub struct Upgrade {
    pub epoch: Epoch,
    /// Each pool with its cold key, by node index.
    pub pools: Vec<(PoolId, ed25519::SecretKey)>,
}

impl Upgrade {
    /// Prepends one row per pool. The trader with the pool's index pays for it.
    pub(super) fn insert_rows(&self, table: &mut RowTable, node_count: usize) {
        let kind = RowKind::Endorsement;
        let create_row = |node: u16| Row {
            offset_ms: 0,
            trader: node.into(),
            market: 0,
            kind,
            size_bytes: 1,
            fee_percent: 1_000,
            ttl_s: 600,
            entry_set: table.intern_entry_nodes([node][..].into(), kind, node_count),
        };
        let rows: Vec<_> = (0..self.pools.len() as u16).map(create_row).collect();
        table.rows.splice(..0, rows);
    }

    pub(super) fn create_action(&self, row: &Row) -> StakeAction {
        let changes = [("protocol_version".into(), ProtocolVersion::LATEST.0.into())].into();
        StakeAction::UpdatePool {
            pool_id: self.pools[row.trader as usize].0,
            update: PoolUpdate::Endorsement(ParameterProposal {
                epoch: self.epoch,
                changes,
            }),
        }
    }
}
