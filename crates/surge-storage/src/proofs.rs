//! Reads the parts of a transaction's proof.

use minicbor::bytes::ByteVec;
use surge_consensus::{
    ChainConfig, CompressedCommittee, CompressedPool, EpochProof, FinalizedState, NodePosition,
};
use surge_crypto::{Hash32, Sealed};

use crate::error::Result;
use crate::reader::Reader;
use crate::schema::Prefix;

/// Keys ascend in the order in which blocks complete the nodes.
pub(crate) fn get_node_key(position: NodePosition) -> Vec<u8> {
    let end_index = (position.index + 1) << position.level;
    let mut key = Prefix::BlockTreeNode.join_number(end_index);
    key.push(position.level as u8);
    key
}

impl Reader {
    /// Returns the newest state that its own committee has finalized, possibly in an earlier era.
    pub fn get_finalized_state(&self) -> Result<Option<FinalizedState>> {
        self.get_value(&self.tables.chain, Prefix::FinalizedState.to_key())
    }

    /// Returns the first state that the committee of `snapshot_index` has finalized in its epoch,
    /// unless that precedes protocol version 5, or its record is missing or damaged.
    pub fn get_epoch_state(&self, snapshot_index: u64) -> Result<Option<FinalizedState>> {
        let key = Prefix::EpochProof.join_number(snapshot_index);
        let bytes: Option<ByteVec> = self.get_replaceable_value(key)?;
        Ok(bytes.and_then(|bytes| EpochProof::decode_finalized_state(&bytes).ok()?))
    }

    /// Like [`Self::get_committee`], without the cost of decompressing the keys.
    pub fn get_compressed_committee(
        &self,
        config: &ChainConfig,
        snapshot_index: u64,
    ) -> Result<Option<CompressedCommittee>> {
        let version = self.get_snapshot_version(snapshot_index)?;
        let key = Prefix::Stake.join_number(snapshot_index);
        let pools: Option<Sealed<Vec<CompressedPool>>> = self.get_replaceable_value(key)?;
        Ok(pools.map(|pools| config.select_compressed_committee(&pools, version)))
    }

    /// Returns a node of the tree of blocks. One that has a leaf in the history gap may be missing.
    pub fn get_tree_node(&self, position: NodePosition) -> Result<Option<Hash32>> {
        self.get_value(&self.tables.chain, get_node_key(position))
    }
}
