//! The contents of the winning chain, for the checker.

use std::sync::Arc;

use surge_api::types::BlockObjects;
use surge_consensus::{AppliedBlock, AppliedEb, BlockBody, Header, ValidatedEb, VoidBody};
use surge_core::{Object, ObjectKey};
use surge_ledger::ProtocolVersion;

use super::archive::Archive;

/// A ranking block without its ledger state.
#[derive(Clone, Debug)]
pub struct SimulatedBlock {
    pub header: Header,
    pub protocol_version: ProtocolVersion,
    /// Empty if the signed body is void.
    pub body: BlockBody,
    pub void_body: Option<VoidBody>,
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
            protocol_version: block.praos.context().parameters.protocol_version,
            body: block.body.clone(),
            void_body: block.void_body.clone(),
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
    /// Returns the objects of `block`, or `None` if no node stored one of its bundles.
    pub fn get_objects(&self, block: &SimulatedBlock) -> Option<BlockObjects> {
        let manifests = block
            .endorser_blocks
            .iter()
            .map(|applied| applied.eb.manifest.clone());
        let (body, manifests) = match block.void_body.clone() {
            Some(void) => (void.body, manifests.chain(void.manifests).collect()),
            None => (block.body.clone(), manifests.collect()),
        };
        let get_bundle = |hash| match self
            .archive
            .find_object(&ObjectKey::Bundle(hash))
            .map(|index| self.archive.get_object(index))
        {
            Some(Object::Bundle(bundle)) => Ok(bundle),
            _ => Err(()),
        };
        BlockObjects::collect(block.header.clone(), body, manifests, get_bundle).ok()
    }
}
