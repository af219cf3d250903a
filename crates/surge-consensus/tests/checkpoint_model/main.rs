//! Model checks and examples of the checkpoint rules, on the production rule functions.

mod casper;
mod cool_down;
mod links;
mod nomination;
mod restart;

use surge_consensus::{BlockHash, Checkpoint, CheckpointLink, FinalityState, Round};
use surge_crypto::Hash32;
use surge_ledger::ProtocolVersion;

const GENESIS_HASH: Hash32 = Hash32([0; 32]);

/// Block numbers from genesis to each tip. The tree forks at genesis and after block 1.
const CHAINS: [&[u8]; 4] = [&[0, 1], &[0, 1, 2], &[0, 1, 3], &[0, 4]];

const SAFETY: &str = "all finalized blocks lie on one chain";
const PROGRESS: &str = "a block at height 2 is finalized";

fn get_block_hash(number: u8) -> BlockHash {
    BlockHash(Hash32([number; 32]))
}

fn contains_block(chain: &[u8], block: BlockHash) -> bool {
    chain.iter().any(|&number| get_block_hash(number) == block)
}

fn is_on_one_chain(blocks: impl Iterator<Item = BlockHash> + Clone) -> bool {
    (CHAINS.iter()).any(|chain| blocks.clone().all(|block| contains_block(chain, block)))
}

/// Lists `chain` from its tip downwards.
fn list_checkpoints(
    chain: &[u8],
    round: Round,
    version: ProtocolVersion,
) -> impl Iterator<Item = Checkpoint> + Clone {
    let blocks = chain.iter().enumerate().rev();
    blocks.map(move |(height, &number)| Checkpoint {
        round,
        step: None,
        block: get_block_hash(number),
        height: height as u64,
        snapshot_index: 0,
        state_hash: (version >= ProtocolVersion::V2).then_some(Hash32([number; 32])),
    })
}

fn create_link(source: Checkpoint, target: Checkpoint) -> CheckpointLink {
    CheckpointLink {
        source,
        target,
        nominee: None,
    }
}

fn create_finality(justified: Checkpoint) -> FinalityState {
    FinalityState {
        justified,
        ..FinalityState::new(GENESIS_HASH)
    }
}
