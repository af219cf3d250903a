//! The results of deferred execution, which no header states, and the hash chain over them.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, codec};

use crate::{AppliedBlock, BlockBody, Manifest};

/// A body that failed deferred execution, and so applies none of its own transactions.
#[derive(Clone, Debug)]
pub struct VoidBody {
    /// The body that the header commits to.
    pub body: BlockBody,
    /// The number of commits that preceded the failure and took effect. Zero before protocol version 4.
    pub applied_commit_count: usize,
    /// One per remaining commit. A node needs their data to find that the body is void, so stores
    /// keep it. Empty if the first commit is out of order, and in a restored block.
    pub manifests: Vec<Manifest>,
    /// The failed rule. Empty in a restored block.
    pub reason: String,
}

/// What executing a block yields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct BlockOutcome {
    /// The state hash after the block.
    #[n(0)]
    pub state_hash: Hash32,
    /// Whether its body is void.
    #[n(1)]
    pub is_void: bool,
    /// [`VoidBody::applied_commit_count`], unless that is zero.
    #[n(2)]
    pub applied_commit_count: Option<usize>,
}

impl BlockOutcome {
    /// Returns the history hash of a child of the block that has this outcome and `history_hash`.
    pub fn extend_history(self, history_hash: Option<Hash32>) -> Hash32 {
        Hash32::digest_parts("surge/history", &[&codec::encode(&(history_hash, self))])
    }
}

impl AppliedBlock {
    /// Returns whether the block's body failed execution.
    pub fn is_void(&self) -> bool {
        self.void_body.is_some()
    }

    /// Returns what executing the block yielded.
    pub fn get_outcome(&self) -> BlockOutcome {
        BlockOutcome {
            state_hash: self.state_hash,
            is_void: self.is_void(),
            applied_commit_count: (self.void_body.as_ref())
                .map(|void| void.applied_commit_count)
                .filter(|count| *count > 0),
        }
    }

    /// Returns the body that the header commits to, even if it is void.
    pub fn get_signed_body(&self) -> &BlockBody {
        self.void_body
            .as_ref()
            .map_or(&self.body, |void| &void.body)
    }

    /// Iterates over the manifests whose data a node needs to execute the block.
    pub fn iter_manifests(&self) -> impl Iterator<Item = &Manifest> {
        let committed = self
            .endorser_blocks
            .iter()
            .map(|applied| &applied.eb.manifest);
        committed.chain(self.void_body.iter().flat_map(|void| &void.manifests))
    }

    /// Returns the hash chain over the outcomes of the ancestors, or `None` unless execution is deferred.
    pub fn history_hash(&self) -> Option<Hash32> {
        self.history_hash
    }
}
