//! The contents of the winning chain, for the checker.

use std::sync::Arc;

use bytes::Bytes;
use surge_consensus::{AppliedBlock, AppliedEb, BlockBody, Header, ValidatedEb};
use surge_protocol::{Object, ObjectKey};

use super::archive::Archive;

/// A ranking block without its ledger state.
#[derive(Clone, Debug)]
pub struct SimulatedBlock {
    pub header: Header,
    pub body: BlockBody,
    /// The committed endorser blocks. Their diffs are empty.
    pub endorser_blocks: Vec<AppliedEb>,
}

impl SimulatedBlock {
    pub(super) fn new(header: Header, block: &AppliedBlock) -> Self {
        let endorser_blocks = block.endorser_blocks.iter().map(|applied| AppliedEb {
            eb: Arc::new(ValidatedEb {
                diff: Arc::default(),
                ..(*applied.eb).clone()
            }),
            ..applied.clone()
        });
        Self {
            header,
            body: block.body.clone(),
            endorser_blocks: endorser_blocks.collect(),
        }
    }
}

/// The winning chain of a simulation.
pub struct SimulatedChain {
    /// From height 1.
    pub blocks: Vec<SimulatedBlock>,
    pub(super) archive: Arc<Archive>,
}

impl SimulatedChain {
    /// Returns the transactions of `block` in ledger order, or `None` if no node stored one of its bundles.
    pub fn list_transactions(&self, block: &SimulatedBlock) -> Option<Vec<Bytes>> {
        let mut transactions = Vec::new();
        for entry in block
            .endorser_blocks
            .iter()
            .flat_map(|applied| applied.eb.manifest.entries())
        {
            let index = self.archive.find_object(&ObjectKey::Bundle(entry.bundle))?;
            let Object::Bundle(bundle) = self.archive.get_object(index) else {
                return None;
            };
            transactions.extend(entry.select_from(bundle.transactions()).cloned());
        }
        transactions.extend_from_slice(block.body.transactions());
        Some(transactions)
    }
}
