//! A write set has the same effect as its endorser block, and nothing else is accepted.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_consensus::*;
use surge_ledger::{LedgerState, WriteSetError, WriteSetForm, encode_write_set};

use crate::*;

const FORMS: [WriteSetForm; 2] = [WriteSetForm::Compact, WriteSetForm::Full];

/// Creates `count` payments, then a child of each.
fn create_chained_eb(network: &TestNetwork, count: usize) -> Arc<EbData> {
    let mut transactions: Vec<_> = (0..count)
        .map(|index| network.create_payment(index))
        .collect();
    transactions.extend(
        transactions
            .clone()
            .iter()
            .map(|parent| network.create_child(parent)),
    );
    network.create_endorser_block(0, &transactions)
}

pub fn create_write_set(data: &EbData, form: WriteSetForm) -> EbWriteSet {
    let mut transactions = data.iter_transactions().map(AsRef::as_ref);
    let segments = data.manifest.iter_segments().map(|entries| {
        let count = entries
            .iter()
            .map(|entry| entry.selection.count_ones())
            .sum();
        Bytes::from(encode_write_set(transactions.by_ref().take(count), form))
    });
    EbWriteSet {
        segments: segments.collect(),
        manifest: data.manifest.clone(),
    }
}

fn apply_write_set(
    data: &EbData,
    write_set: &EbWriteSet,
    ledger: &LedgerState,
) -> Result<LedgerState, EbError> {
    Ok(write_set.apply_to(ledger, (data.get_reference(), 0, 0))?.0)
}

fn apply_data(network: &TestNetwork, data: &EbData) -> Result<LedgerState, EbError> {
    let block = &network.genesis_block;
    let eb = validate_endorser_block(
        &network.config,
        block.praos.context(),
        &block.ledger,
        0,
        &data.get_reference(),
        data,
    )?;
    Ok(block.ledger.apply_diff(&eb.diff).unwrap())
}

#[test]
fn write_set_yields_the_state_of_its_transactions() {
    let network = create_network();
    let first = create_chained_eb(&network, 400);
    assert!(first.manifest.write_set_hashes().len() > 1);
    let children = first
        .iter_transactions()
        .skip(400)
        .map(|parent| network.create_child(parent));
    let second = network.create_endorser_block(0, &Vec::from_iter(children));
    let both = testing::select_bundles([&first.bundles[..], &second.bundles].concat());
    let expected = apply_data(&network, &both).unwrap().state_hash();
    for form in FORMS {
        let ledger = apply_write_set(
            &first,
            &create_write_set(&first, form),
            &network.genesis_block.ledger,
        )
        .unwrap();
        let apply_second = || {
            apply_write_set(&second, &create_write_set(&second, form), &ledger)
                .unwrap()
                .state_hash()
        };
        assert_eq!(apply_second(), expected);
        ledger.flatten();
        assert_eq!(apply_second(), expected);
    }
}

#[test]
fn wrong_write_set_hashes_invalidate_an_endorser_block() {
    let network = create_network();
    let data = create_chained_eb(&network, 2);
    let hash = data.manifest.write_set_hashes()[0];
    for hashes in [vec![], vec![Default::default()], vec![hash, hash]] {
        let manifest = Manifest::new(data.manifest.entries().to_vec(), hashes);
        assert_error!(
            apply_data(
                &network,
                &EbData::from_manifest(manifest, data.bundles.clone())
            ),
            EbError::WriteSetHashes
        );
    }
}

#[test]
fn only_the_full_form_proves_a_conflict() {
    let network = create_network();
    let data = create_chained_eb(&network, 2);
    let spent = apply_data(&network, &data).unwrap();
    let [compact, full] =
        FORMS.map(|form| apply_write_set(&data, &create_write_set(&data, form), &spent));
    assert_error!(compact, EbError::WriteSet(WriteSetError::Mismatch(_)));
    assert_error!(full, EbError::WriteSet(WriteSetError::MissingInput(_)));
}

#[test]
fn no_mutation_of_a_segment_changes_the_result() {
    let network = create_network();
    let data = create_chained_eb(&network, 3);
    let expected = apply_data(&network, &data).unwrap().state_hash();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for form in FORMS {
        let mut write_set = create_write_set(&data, form);
        let original = zstd::decode_all(&write_set.segments[0][..]).unwrap();
        for _ in 0..3_000 {
            let mut mutated = original.clone();
            mutated[rng.random_range(0..original.len())] = rng.random();
            write_set.segments[0] = zstd::bulk::compress(&mutated, 1).unwrap().into();
            match apply_write_set(&data, &write_set, &network.genesis_block.ledger) {
                Ok(ledger) => assert_eq!(ledger.state_hash(), expected),
                Err(error) => assert!(error.get_mismatched_segment().is_some(), "{error}"),
            }
        }
    }
}

#[test]
fn compact_input_may_be_over_a_hundred_segments_older_than_its_spender() {
    let network = create_network();
    let mut transactions: Vec<_> = (0..720)
        .map(|index| network.sign_transaction(network.begin_payment(index).pad_to(16_000)))
        .collect();
    transactions.push(network.create_child(&transactions[0]));
    let bundles = transactions
        .chunks(1)
        .map(|chunk| network.create_bundle(0, chunk));
    let data = testing::select_bundles(bundles.collect());
    assert!(data.manifest.write_set_hashes().len() > 101);
    let write_set = create_write_set(&data, WriteSetForm::Compact);
    let ledger = apply_write_set(&data, &write_set, &network.genesis_block.ledger).unwrap();
    assert_eq!(
        ledger.state_hash(),
        apply_data(&network, &data).unwrap().state_hash()
    );
}
