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
    let mut transactions = cases.iter().map(|(transaction, _)| &**transaction);
    batch.prefetch_transactions(transactions.next().into_iter(), transactions);
    for (transaction, is_valid) in &cases {
        assert_eq!(batch.apply(transaction).is_ok(), *is_valid);
    }
}

#[test]
fn a_large_batch_has_one_result_for_every_thread_count() {
    const FUND_COUNT: u16 = 1_700;
    let mut genesis = create_genesis();
    let fund =
        |seed| GenesisOutput::new(get_address(seed), Value::from_coin(FUND_COIN), FUND_COUNT);
    genesis.outputs = vec![fund(None), fund(Some(7))];
    let chain = Chain {
        state: LedgerState::from_genesis(&genesis).unwrap(),
        ..Chain::new()
    };
    let payments = (chain.list_funds().iter())
        .map(|fund| chain.sign(spend_output(fund), &[]))
        .collect::<Vec<_>>();
    let children = (payments.iter().step_by(9))
        .map(|parent| chain.sign(spend_output(&parent.outputs[0]), &[]));
    let built = payments.iter().cloned().chain(children);
    let transactions =
        Vec::from_iter(built.map(|built| restore_transaction(&built.bytes).unwrap()));
    let segments = Vec::from_iter(transactions.chunks(500).map(|transactions| {
        let transactions = transactions.iter().map(AsRef::as_ref);
        WriteSetSegment {
            hash: hash_write_set(transactions.clone()),
            bytes: encode_write_set(transactions, WriteSetForm::Compact).into(),
        }
    }));
    let apply_transactions = |thread_count: Option<usize>| {
        let create_pool = |count| {
            rayon::ThreadPoolBuilder::new()
                .num_threads(count)
                .build()
                .unwrap()
                .into()
        };
        parallel::set_thread_pool(thread_count.map(create_pool));
        let mut batch = chain.begin_batch(Lane::Endorser);
        let mut groups = transactions
            .chunks(30)
            .map(|group| group.iter().map(AsRef::as_ref));
        while let Some(mut group) = groups.next() {
            if thread_count.is_some() {
                batch.prefetch_transactions(group.clone(), groups.clone().flatten());
            }
            group.try_for_each(|next| batch.apply(next)).unwrap();
        }
        let (mut state, diff) = batch.finish();
        let replayed = chain.state.apply_write_set(&segments).unwrap().1;
        assert!(codec::encode(&*replayed) == codec::encode(&*diff));
        state.hash_positions(&chain.state, [&diff].into_iter());
        (state.state_hash(), codec::encode(&*diff))
    };
    let expected = apply_transactions(None);
    for thread_count in [1, 2, 3] {
        assert!(
            apply_transactions(Some(thread_count)) == expected,
            "{thread_count} threads"
        );
    }
}

#[test]
fn cached_outputs_are_those_of_their_own_state() {
    let mut chain = Chain::new();
    let fund = chain.list_funds().remove(0);
    let payment = chain.sign(spend_output(&fund), &[]);
    let references = [fund.0, payment.outputs[0].0];
    let read_outputs = |state: &LedgerState| references.map(|input| state.get_output(&input));
    let earlier = chain.state.share_layers();
    earlier.cache_outputs(&references);
    chain.state = earlier.clone();
    chain.apply(&[&payment]).unwrap();
    assert_eq!(read_outputs(&earlier), [Some(fund.1), None]);
    for state in [chain.state.share_layers(), chain.state] {
        assert_eq!(
            read_outputs(&state),
            [None, Some(payment.outputs[0].1.clone())]
        );
    }
}

#[test]
fn one_forged_signature_in_a_large_batch_fails_only_its_transaction() {
    let chain = Chain::new();
    let payment = chain.sign(chain.begin_transaction(), &[]).bytes;
    let mut forged = payment.to_vec();
    forged[payment.len() - 20] ^= 1;
    for forged_index in [0, 31, 32, 69] {
        let mut encodings = vec![payment.clone(); 70];
        encodings[forged_index] = forged.clone().into();
        let results = verify_transactions(&encodings).into_iter().enumerate();
        let failures = results.filter_map(|(index, result)| Some((index, result.err()?)));
        let expected = TransactionError::InvalidSignature(get_credential(WALLET).hash());
        assert_eq!(Vec::from_iter(failures), [(forged_index, expected)]);
    }
}
