//! From protocol version 5, the state hash covers the position of each unspent output.

use surge_consensus::{testing::*, *};
use surge_ledger::{OutputSet, ProtocolVersion, get_position};

#[test]
fn state_has_the_position_of_each_output_and_rejects_another_from_version_5() {
    for version in [ProtocolVersion::V4, ProtocolVersion::V5] {
        let network =
            TestNetwork::with_genesis(ChainRule::Pipelined, &[1_000_000_000], |genesis| {
                genesis.reset_to_version(version)
            });
        let payments = Vec::from_iter((0..4).map(|index| network.create_payment(index)));
        let children = [0, 1].map(|index| network.create_child(&payments[index]));
        let data = network.create_endorser_block(0, &payments[..3]);
        let own = [payments[3].clone(), children[0].clone()];
        let [_, commit] = network.commit_endorser_block(&network.genesis_block, &data, &own);
        let content = BlockContent {
            transactions: vec![children[1].clone()],
            ..BlockContent::default()
        };
        let tip = network.extend_chain(&commit, content);

        let expected = [
            (&payments[2], 2, 2),
            (&payments[3], 2, 3),
            (&children[0], 2, 4),
            (&children[1], 3, 0),
        ];
        for _ in 0..2 {
            for (transaction, height, index) in expected {
                let position = tip
                    .ledger
                    .get_position(&transaction.id().get_output_reference(0));
                assert_eq!(position, Some(get_position(height, index)));
            }
            assert!(tip.ledger.verify_outputs());
            tip.ledger.flatten();
        }

        let restore_with_index = |index| {
            let outputs =
                tip.ledger
                    .iter_positioned_outputs()
                    .map(|(reference, position, output)| {
                        let is_changed = reference.transaction_id == payments[2].id();
                        (
                            reference,
                            if is_changed {
                                get_position(2, index)
                            } else {
                                position
                            },
                            output,
                        )
                    });
            AppliedBlock::restore(
                &network.config,
                tip.get_summary(),
                OutputSet::from_positioned_outputs(outputs),
            )
            .is_ok()
        };
        assert!(restore_with_index(2));
        assert_eq!(restore_with_index(1), version == ProtocolVersion::V4);
    }
}
