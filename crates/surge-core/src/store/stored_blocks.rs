//! Executes the unconfirmed blocks of a store without running a node.

use std::{collections::BTreeMap, sync::Arc};

use surge_consensus::{
    AppliedBlock, BlockBody, BlockHash, ChainConfig, EbData, EbHash, EbInput, Header, apply_block,
};

use super::{Object, ObjectKey, ReadResult, RecoveredState, Store, restore_bundle};

impl RecoveredState {
    /// Returns the confirmed block, and each valid descendant whose whole data is in `store`, so that
    /// the node could serve it to peers.
    pub fn execute_stored_blocks(
        &self,
        config: &ChainConfig,
        store: &dyn Store,
    ) -> ReadResult<BTreeMap<BlockHash, Arc<AppliedBlock>>> {
        let mut blocks = BTreeMap::from([(self.confirmed.hash, self.confirmed.clone())]);
        for header in &self.headers {
            if let Some(parent) = blocks.get(&header.parent_hash)
                && let Some(body) = read_body(store, header)?
            {
                let hashes = (body.commits().iter()).map(|eb| eb.announcement.proposal.eb.hash);
                let inputs: Option<Vec<_>> = hashes
                    .map(|hash| read_endorser_block(store, hash))
                    .collect::<ReadResult<_>>()?;
                // Only a block whose commits are out of order applies without them.
                let inputs = inputs.unwrap_or_default();
                if let Ok(block) = apply_block(config, parent, header, &body, &inputs) {
                    blocks.insert(block.hash, block);
                }
            }
        }
        Ok(blocks)
    }
}

fn read_body(store: &dyn Store, header: &Header) -> ReadResult<Option<BlockBody>> {
    Ok(match store.get_object(&ObjectKey::Body(header.hash()))? {
        Some(Object::Body(_, body)) => Some(body),
        _ => (header.body_bytes == 0).then(BlockBody::default),
    })
}

fn read_endorser_block(store: &dyn Store, hash: EbHash) -> ReadResult<Option<EbInput>> {
    let Some(Object::Manifest(manifest)) = store.get_object(&ObjectKey::Manifest(hash))? else {
        return Ok(None);
    };
    let bundles: Option<Vec<_>> = (manifest.entries().iter())
        .map(|entry| restore_bundle(store, entry.bundle))
        .collect::<ReadResult<_>>()?;
    Ok(bundles.map(|bundles| EbInput::Data(Arc::new(EbData::from_manifest(manifest, bundles)))))
}
