//! Expected failures: each test asserts the correct behaviour for a known issue of the README.

use surge_consensus::evaluate_leadership;
use surge_ledger::StakeAction;

use crate::{parameter_updates::sign_action, *};

#[test]
#[should_panic(expected = "no slot of epochs 2 to 4 has a leader")]
fn chain_continues_after_every_pool_has_retired() {
    let network = create_short_epoch_network(ChainRule::Pipelined);
    let retirements = network.pools.iter().enumerate().map(|(index, pool)| {
        let pool_id = pool.genesis_pool.id;
        sign_action(
            &network,
            pool,
            index,
            StakeAction::RetirePool { pool_id, epoch: 1 },
        )
    });
    let content = BlockContent {
        transactions: retirements.collect(),
        ..BlockContent::default()
    };
    let parent = network.extend_chain(&network.genesis_block, content);
    let tip = network.extend_chain(&parent, create_empty_content(SHORT_EPOCH_SLOTS));

    let pool_keys = Vec::from_iter((0..STAKES.len()).map(|index| network.get_pool_keys(index)));
    let has_leader = |slot| {
        let context = tip.praos.get_epoch_context(&network.config, slot).unwrap();
        pool_keys.iter().any(|keys| {
            evaluate_leadership(&network.config, &context, &keys.pool_id, &keys.vrf, slot).is_some()
        })
    };
    assert!((tip.slot + 1..2 * SHORT_EPOCH_SLOTS).any(has_leader));
    assert!(
        (2 * SHORT_EPOCH_SLOTS..5 * SHORT_EPOCH_SLOTS).any(has_leader),
        "no slot of epochs 2 to 4 has a leader"
    );
}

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

/// Such a transaction fits no body, so it never lands if only ranking blocks may carry it.
#[test]
#[should_panic(expected = "max_transaction_work above max_body_ns is accepted")]
fn parameters_let_a_body_carry_the_costliest_transaction() {
    let changes = [
        ("ledger.execution.max_transaction_work".into(), 100_000_000),
        ("work.max_body_ns".into(), 100_000_000),
    ];
    let parameters = surge_consensus::Parameters::new(ChainRule::Pipelined);
    let parameters = parameters.apply_changes(&changes.into()).unwrap();
    let result = parameters.apply_changes(&[("work.max_body_ns".into(), 50_000_000)].into());
    assert!(
        result.is_err(),
        "max_transaction_work above max_body_ns is accepted"
    );
}
