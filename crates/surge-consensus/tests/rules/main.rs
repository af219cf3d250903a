//! Tests of the block rules through the crate's public interface.

/// Asserts that `result` is an error that matches `pattern`.
macro_rules! assert_error {
    ($result:expr, $pattern:pat) => {
        let error = $result.err();
        assert!(matches!(error, Some($pattern)), "actual error: {error:?}");
    };
}

mod commits;
mod deferred_execution;
mod endorser_blocks;
mod epoch_proofs;
mod formats;
mod genesis;
mod parameter_updates;
mod positions;
mod praos;
mod retirement;
mod timing;
mod write_sets;
mod zero_withdrawals;

use std::sync::Arc;

use surge_consensus::testing::{BlockContent, TestNetwork};
use surge_consensus::{AppliedBlock, ChainRule, EbCommit, EbData, EbInput, EbProposal};
use surge_ledger::ProtocolVersion;

/// Pools 0 and 1 hold 74.9% of the stake, and pool 2 brings them to exactly 75%.
const STAKES: [u64; 4] = [400, 349, 1, 250];
const SHORT_EPOCH_SLOTS: u64 = 1_000;

fn create_network() -> TestNetwork {
    TestNetwork::new(ChainRule::Pipelined, &STAKES)
}

fn create_praos_network() -> TestNetwork {
    TestNetwork::with_genesis(ChainRule::Pipelined, &STAKES, |genesis| {
        genesis
            .consensus
            .set_min_gap(surge_consensus::PRAOS_GAP_SLOTS)
    })
}

fn create_versioned_network(chain_rule: ChainRule, version: ProtocolVersion) -> TestNetwork {
    TestNetwork::with_genesis(chain_rule, &STAKES, |genesis| {
        genesis.reset_to_version(version)
    })
}

fn create_short_epoch_network(chain_rule: ChainRule) -> TestNetwork {
    TestNetwork::with_genesis(chain_rule, &STAKES, |genesis| {
        genesis.consensus.confirmation_depth = 5;
        genesis.consensus.epoch_length_slots = SHORT_EPOCH_SLOTS
    })
}

fn create_empty_content(min_slot: u64) -> BlockContent {
    BlockContent {
        min_slot,
        ..BlockContent::default()
    }
}

/// A block whose header announces a certified endorser block.
struct Announced {
    block: Arc<AppliedBlock>,
    data: Arc<EbData>,
    commit: EbCommit,
}

impl Announced {
    /// Announces a payment from the genesis output at `fund_index`.
    fn new(
        network: &TestNetwork,
        parent: &AppliedBlock,
        fund_index: usize,
        content: BlockContent,
    ) -> Self {
        let slot = content.min_slot.max(parent.slot);
        let data = network.create_endorser_block(slot, &[network.create_payment(fund_index)]);
        let block = network.extend_chain(
            parent,
            BlockContent {
                proposal: Some(EbProposal {
                    budget_level: 0,
                    ..network.create_proposal(&data)
                }),
                ..content
            },
        );
        let commit = network.create_commit(block.header.as_ref().unwrap().announcement().unwrap());
        Self {
            block,
            data,
            commit,
        }
    }

    fn from_genesis(network: &TestNetwork) -> Self {
        Self::new(network, &network.genesis_block, 0, BlockContent::default())
    }

    fn get_earliest_slot(&self, network: &TestNetwork) -> u64 {
        let config = &network.config;
        self.block.slot
            + config.count_slots(config.get_min_commit_age_ms(&config.initial_parameters))
    }

    /// Returns the content of the first block that can commit the endorser block.
    fn create_content(&self, network: &TestNetwork) -> BlockContent {
        BlockContent {
            commits: vec![(self.commit.clone(), EbInput::Data(self.data.clone()))],
            ..create_empty_content(self.get_earliest_slot(network))
        }
    }
}
