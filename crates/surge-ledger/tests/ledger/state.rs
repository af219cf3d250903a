//! Diffs, layers, genesis and restoring.

use surge_crypto::codec;

use crate::fixture::*;

#[test]
fn a_diff_is_net_but_knows_every_spender() {
    let mut chain = Chain::new();
    let fund = chain.list_funds().remove(0);
    let parent = chain.sign(spend_output(&fund), &[]);
    let child = chain.sign(spend_output(&parent.outputs[0]), &[]);
    let diff = chain.apply(&[&parent, &child]).unwrap();
    assert!(diff.spent().eq([fund.0]));
    assert!(
        diff.created()
            .map(|(reference, output)| (reference, output.to_output()))
            .eq([child.outputs[0].clone()])
    );
    assert_eq!(diff.get_spender(&parent.outputs[0].0), Some(child.id));
    assert_eq!(
        chain.state.get_output(&parent.id.get_output_reference(1)),
        None
    );
}

#[test]
fn a_diff_does_not_apply_after_an_output_that_it_spends_or_reads_is_spent() {
    let chain = Chain::new();
    let funds = chain.list_funds();
    let reader = chain.sign(
        spend_output(&funds[0]).add_reference_input(funds[1].0, &funds[1].1),
        &[],
    );
    let validate = |transaction: &surge_ledger::BuiltTransaction, lane| {
        let mut batch = chain.begin_batch(lane);
        batch
            .apply(&surge_ledger::verify_transaction(&transaction.bytes).unwrap())
            .unwrap();
        batch.finish()
    };
    let (after_reader, diff) = validate(&reader, Lane::Endorser);
    assert!(after_reader.apply_diff(&diff).is_err());
    let cases = [Lane::Ranking, Lane::Endorser]
        .map(|lane| [(lane, 0, true), (lane, 1, true), (lane, 2, false)]);
    for (lane, index, is_conflict) in cases.concat() {
        let (fork, other) = validate(&chain.sign(spend_output(&funds[index]), &[]), lane);
        assert_eq!(diff.is_invalidated_by(&other), is_conflict);
        assert_eq!(
            fork.apply_diff(&diff).err(),
            is_conflict.then_some(TransactionError::MissingInput(funds[index].0))
        );
    }
}

#[test]
fn thousands_of_layers_drop_on_a_small_stack() {
    let mut chain = Chain::new();
    let diff = chain
        .apply(&[&chain.sign(chain.begin_transaction(), &[])])
        .unwrap();
    let state = (0..100_000).fold(chain.state, |state, _| state.assume_diff(&diff));
    let thread = std::thread::Builder::new().stack_size(64 * 1024);
    assert!(thread.spawn(|| drop(state)).unwrap().join().is_ok());
}

#[test]
fn flattening_releases_the_diffs_below_a_descendant() {
    let mut chain = Chain::new();
    let diff = std::sync::Arc::downgrade(
        &chain
            .apply(&[&chain.sign(chain.begin_transaction(), &[])])
            .unwrap(),
    );
    let confirmed = chain.state.clone();
    chain.submit(&[], |builder| builder).unwrap();
    assert!(diff.upgrade().is_some());
    confirmed.flatten();
    assert!(diff.upgrade().is_none());
}

#[test]
fn restoring_detects_a_missing_output_and_a_corrupt_summary() {
    let state = Chain::new().state;
    assert_error!(
        LedgerState::restore(state.get_summary(), state.iter_outputs().skip(1)),
        StateError::HashMismatch { .. }
    );
    let bytes = codec::encode(&state.get_summary());
    assert_eq!(bytes.len(), minicbor::len(state.get_summary()));
    for index in 0..bytes.len() {
        let mut corrupt = bytes.clone();
        corrupt[index] ^= 1;
        let restored = codec::decode(&corrupt)
            .ok()
            .and_then(|summary| LedgerState::restore(summary, state.iter_outputs()).ok());
        assert!(
            restored.is_none_or(|restored| codec::encode(&restored.get_summary()) == bytes),
            "byte {index}"
        );
    }
}

#[test]
fn an_invalid_genesis_is_rejected() {
    let build_edited = |edit: fn(&mut LedgerGenesis)| {
        let mut genesis = create_genesis();
        edit(&mut genesis);
        LedgerState::from_genesis(
            &serde_json::from_str(&serde_json::to_string(&genesis).unwrap()).unwrap(),
        )
    };
    assert_eq!(
        build_edited(|_| {}).unwrap().state_hash(),
        Chain::new().state.state_hash()
    );
    assert_error!(
        build_edited(|genesis| genesis.outputs[0].value.coin = 1 << 60),
        StateError::SupplyTooLarge { .. }
    );
    assert_error!(
        build_edited(|genesis| genesis.pools[1] = genesis.pools[0].clone()),
        StateError::DuplicatePool(_)
    );
    assert_error!(
        build_edited(|genesis| genesis.pools[1].keys.voting_key_proof =
            genesis.pools[0].keys.voting_key_proof),
        StateError::InvalidPool(StakeError::InvalidPossessionProof {
            key_name: "voting key",
            ..
        })
    );
}

#[test]
fn prefetching_changes_no_verdict() {
    let mut chain = Chain::new();
    let funds = chain.list_funds();
    let spent = chain.sign(spend_output(&funds[0]), &[]);
    let layered = chain.sign(spend_output(&spent.outputs[0]), &[]);
    chain.apply(&[&spent]).unwrap();
    chain.apply(&[&layered]).unwrap();
    let layered_child = chain.sign(spend_output(&layered.outputs[0]), &[]);
    let parent = chain.sign(spend_output(&funds[1]), &[]);
    let child = chain.sign(spend_output(&parent.outputs[0]), &[]);
    let cases = [
        (&spent, false),
        (&layered, false),
        (&layered_child, true),
        (&child, false),
        (&parent, true),
        (&parent, false),
        (&child, true),
    ]
    .map(|(built, is_valid)| {
        (
            surge_ledger::verify_transaction(&built.bytes).unwrap(),
            is_valid,
        )
    });
    let mut batch = chain.begin_batch(Lane::Endorser);
    batch.prefetch_transactions(cases.iter().map(|(transaction, _)| &**transaction));
    for (transaction, is_valid) in &cases {
        assert_eq!(batch.apply(transaction).is_ok(), *is_valid);
    }
}
