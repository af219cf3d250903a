//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

use crate::*;

#[test]
#[should_panic(expected = "the input of the certified transaction is unspent")]
fn certified_eb_applies_although_the_committing_body_is_void() {
    let network = create_network();
    let announced = Announced::from_genesis(&network);
    let content = BlockContent {
        transactions: vec![network.create_payment(9); 2],
        ..announced.create_content(&network)
    };
    let mut tip = network.extend_chain(&announced.block, content);
    for _ in 0..network.config.consensus.confirmation_depth {
        tip = network.extend_chain(&tip, BlockContent::default());
    }
    assert!(
        tip.ledger.get_output(&network.funds[0].0).is_none(),
        "the input of the certified transaction is unspent"
    );
}
