//! Bundle verification, endorser block validation and the byte budget.

use bytes::Bytes;
use surge_consensus::*;
use surge_crypto::codec;
use surge_ledger::{
    Lane, LedgerBatch, LedgerState, Output, Value, VerifiedTransaction, verify_transaction,
};

use crate::*;

fn validate_at(
    network: &TestNetwork,
    slot: u64,
    reference: EbReference,
    data: &EbData,
) -> Result<Arc<ValidatedEb>, EbError> {
    let block = &network.genesis_block;
    validate_endorser_block(
        &network.config,
        block.praos.context(),
        &block.ledger,
        slot,
        &reference,
        data,
    )
}

fn validate_data(network: &TestNetwork, data: &EbData) -> Result<Arc<ValidatedEb>, EbError> {
    validate_at(network, 10, data.get_reference(), data)
}

fn create_data(bundle: &Arc<VerifiedBundle>, entries: Vec<ManifestEntry>) -> EbData {
    let bundles = vec![bundle.clone(); entries.len()];
    EbData::new(entries, bundles)
}

#[test]
fn one_bad_transaction_or_signature_invalidates_only_its_bundle() {
    let network = create_network();
    let payment = network.create_payment(0).bytes().clone();
    let mut forged = network
        .sign_transaction(network.begin_payment(1))
        .bytes()
        .to_vec();
    let signature_index = forged.len() - 40;
    forged[signature_index] ^= 1;
    let sign =
        |config, transactions| Bundle::sign(config, &network.wallet_key, 0, false, transactions);
    let other_chain = create_short_epoch_network(ChainRule::Pipelined);
    let bundles = [
        sign(&network.config, vec![forged.into(), payment.clone()]),
        sign(
            &network.config,
            vec![payment.clone(), Bytes::from_static(b"undecodable")],
        ),
        sign(&other_chain.config, vec![payment.clone()]),
        sign(&network.config, Vec::new()),
        sign(
            &network.config,
            vec![payment.clone(); MAX_BUNDLE_TRANSACTIONS + 1],
        ),
        sign(&network.config, vec![payment.clone()]),
    ];
    let results = verify_bundles(&network.config, &bundles);
    assert_error!(
        results[0].clone(),
        BundleError::InvalidTransaction { index: 0, .. }
    );
    assert_error!(
        results[1].clone(),
        BundleError::InvalidTransaction { index: 1, .. }
    );
    assert_error!(results[2].clone(), BundleError::InvalidSignature);
    assert_error!(results[3].clone(), BundleError::TransactionCount(0));
    assert_error!(results[4].clone(), BundleError::TransactionCount(129));
    // Here the batch of origin signatures is valid.
    assert_error!(
        verify_bundles(&network.config, &bundles[3..]).remove(0),
        BundleError::TransactionCount(0)
    );
    assert_eq!(
        results[5].as_ref().unwrap().transactions[0].bytes(),
        &payment
    );
}

#[test]
fn one_invalid_transaction_invalidates_the_endorser_block() {
    let network = create_network();
    let excess = Output::new(&network.wallet_address, &Value::from_coin(2_000_000_000));
    let overspend = network
        .begin_payment(1)
        .add_output(excess)
        .build_with_fee(200_000, &[&network.wallet_key]);
    let wrong_key = [&network.pools[0].cold_key];
    let unauthorized = network.begin_payment(1).build(
        &network.genesis.parameters.ledger,
        &network.wallet_address,
        &wrong_key,
    );
    let invalid_transactions = [
        verify_transaction(&overspend.bytes).unwrap(),
        verify_transaction(&unauthorized.unwrap().bytes).unwrap(),
        network.sign_transaction(network.begin_payment(0)),
        network.create_payment(0),
        network.sign_transaction(network.begin_payment(1).set_ttl(10)),
    ];
    for invalid in invalid_transactions {
        let data = network.create_endorser_block(0, &[network.create_payment(0), invalid]);
        assert_error!(
            validate_data(&network, &data),
            EbError::InvalidTransaction { .. }
        );
    }
}

#[test]
fn a_manifest_must_describe_its_bundles() {
    let network = create_network();
    let bundle = network.create_bundle(0, &[network.create_payment(0)]);
    let entry = ManifestEntry::new(&bundle.bundle, [0]);
    let validate_entries = |entries| validate_data(&network, &create_data(&bundle, entries));
    assert_error!(validate_entries(Vec::new()), EbError::Empty);
    assert_error!(
        validate_entries(vec![ManifestEntry::new(&bundle.bundle, [])]),
        EbError::EmptyEntry(0)
    );
    assert_error!(
        validate_entries(vec![ManifestEntry {
            bundle_bytes: 1,
            ..entry.clone()
        }]),
        EbError::EntryMismatch(0)
    );
    assert_error!(
        validate_entries(vec![ManifestEntry {
            selection: Bitmap::from_ones(200, [0, 199]),
            ..entry
        }]),
        EbError::EntryMismatch(0)
    );
}

#[test]
fn declared_sizes_and_the_bundle_lifetime_are_exact() {
    let network = create_network();
    let data = network.create_endorser_block(0, &[network.create_payment(0)]);
    let reference = data.get_reference();
    assert!(validate_at(&network, 960, reference, &data).is_ok());
    assert_error!(
        validate_at(&network, 961, reference, &data),
        EbError::ExpiredBundle { .. }
    );
    let understated = EbReference {
        transaction_bytes: 1,
        ..reference
    };
    assert_error!(
        validate_at(&network, 0, understated, &data),
        EbError::ReferenceMismatch { .. }
    );
    let oversized = EbReference {
        bundle_bytes: 24_000_000,
        ..reference
    };
    assert_error!(
        validate_at(&network, 0, oversized, &data),
        EbError::TooLarge { .. }
    );
}

#[test]
fn a_repeated_bundle_orders_dependencies_and_is_charged_once() {
    let network = create_network();
    let parent = network.create_payment(0);
    let bundle = network.create_bundle(0, &[network.create_child(&parent), parent]);
    let data = create_data(
        &bundle,
        [1, 0]
            .map(|index| ManifestEntry::new(&bundle.bundle, [index]))
            .into(),
    );
    assert_eq!(
        validate_data(&network, &data)
            .unwrap()
            .diff
            .transaction_ids()
            .len(),
        2
    );
    let manifest_bytes = data.manifest.bytes().len() as u64;
    let compute_charge =
        |is_paid| budget::compute_charge(&network.genesis.parameters, &data, |_| is_paid);
    assert_eq!(
        compute_charge(false),
        Ok(manifest_bytes + u64::from(bundle.bundle.size()))
    );
    assert_eq!(compute_charge(true), Ok(manifest_bytes));
}

#[test]
fn half_of_the_charge_beyond_the_allowance_must_be_selected() {
    let network = create_network();
    let payments: Vec<_> = (0..8).map(|index| network.create_payment(index)).collect();
    let bundle = network.create_bundle(0, &payments);
    let data = create_data(&bundle, vec![ManifestEntry::new(&bundle.bundle, [0])]);
    let mut parameters = network.genesis.parameters.clone();
    parameters.budget_allowance_bytes =
        data.get_reference().referenced_bytes() - 2 * payments[0].size() as u64;
    assert!(budget::compute_charge(&parameters, &data, |_| false).is_ok());
    parameters.budget_allowance_bytes -= 1;
    assert!(budget::compute_charge(&parameters, &data, |_| false).is_err());
}

#[test]
fn the_bucket_refills_at_its_rate_up_to_its_depth() {
    let network = create_network();
    let get_available = |parent, slot| {
        budget::get_available_bytes(&network.config, &network.genesis.parameters, parent, slot)
    };
    assert_eq!(get_available(None, 0), 36_000_000);
    assert_eq!(get_available(Some((100, 7)), 132), 4_000_007);
    assert_eq!(get_available(Some((100, 7)), 99), 7);
    assert_eq!(get_available(Some((0, u64::MAX)), u64::MAX), 36_000_000);
}

#[test]
fn nonconforming_bundle_is_valid_only_under_version_2() {
    for version in ProtocolVersion::iter_supported() {
        let network = create_versioned_network(ChainRule::Pipelined, version);
        let data = testing::select_bundles(vec![network.create_nonconforming_bundle()]);
        let (context, ledger) = (
            network.genesis_block.praos.context(),
            &network.genesis_block.ledger,
        );
        assert!(!context.permits_format(&data.bundles[0].bundle));
        let result = validate_endorser_block(
            &network.config,
            context,
            ledger,
            0,
            &data.get_reference(),
            &data,
        );
        if version == ProtocolVersion::V2 {
            result.unwrap();
        } else {
            assert_error!(result, EbError::NonconformingBundle(_));
        }
    }
}

/// Earlier releases cannot verify such a bundle, whichever transactions the EB selects.
#[test]
fn bundle_with_a_plutus_v1_witness_needs_version_5_even_if_that_is_not_selected() {
    for version in [ProtocolVersion::V4, ProtocolVersion::V5] {
        let network = create_versioned_network(ChainRule::Pipelined, version);
        let transactions = [network.create_payment(0), network.create_plutus_v1_mint(1)];
        let encodings = Vec::from_iter(transactions.iter().map(|each| each.bytes().clone()));
        let (config, key) = (&network.config, &network.pools[0].keys.node_key);
        let bundle = Bundle::sign_for_version(config, version, key, 0, false, encodings);
        let verified = verify_bundles(config, &[bundle]).remove(0).unwrap();
        let (context, ledger) = (
            network.genesis_block.praos.context(),
            &network.genesis_block.ledger,
        );
        let is_permitted = version == ProtocolVersion::V5;
        assert_eq!(context.permits_format(&verified.bundle), is_permitted);
        for index in 0..2 {
            let data = create_data(
                &verified,
                vec![ManifestEntry::new(&verified.bundle, [index])],
            );
            let result =
                validate_endorser_block(config, context, ledger, 0, &data.get_reference(), &data);
            if is_permitted {
                result.unwrap();
            } else {
                assert_error!(result, EbError::PlutusV1Witness(_));
            }
        }
    }
}

#[test]
fn a_selection_stands_in_only_for_the_same_transactions_on_the_same_state() {
    let network = create_network();
    let (block, payment) = (&network.genesis_block, network.create_payment(0));
    let (context, child) = (block.praos.context(), network.create_child(&payment));
    let select = |ledger: &LedgerState, slot, transactions: &[&Arc<VerifiedTransaction>]| {
        let (config, parameters) = (&network.config, &context.parameters);
        let batch_context = config.create_batch_context(parameters, slot, 0, Lane::Endorser);
        let mut batch = ledger.begin_batch(&parameters.ledger, batch_context);
        for transaction in transactions {
            batch.apply(transaction).unwrap();
        }
        batch
    };
    let validate = |transactions: &[Arc<VerifiedTransaction>], batch: Option<LedgerBatch>| {
        let mut data = EbData::clone(&network.create_endorser_block(10, transactions));
        data.selection = batch.map(Into::into).unwrap_or_default();
        let diff = validate_data(&network, &data)?.diff.clone();
        Ok::<_, EbError>((codec::encode(&*diff), diff.work(), diff.consumed_work()))
    };

    let transactions = [payment.clone(), child.clone()];
    let mut batch = select(&block.ledger, 10, &[&payment, &child]);
    assert!(batch.apply(&payment).is_err());
    let mut other = select(&block.ledger, 10, &[]);
    other.assume_zero_withdrawals_checked();
    assert!(other.clone().adopt_record(batch.clone().into_record()));
    assert!(!other.adopt_record(select(&block.ledger, 11, &[&payment]).into_record()));
    assert_eq!(
        validate(&transactions, Some(batch)).unwrap(),
        validate(&transactions, None).unwrap()
    );

    let (later_ledger, _) = select(&block.ledger, 10, &[&payment]).finish();
    for batch in [
        select(&later_ledger, 10, &[&child]),
        select(&block.ledger, 10, &[&payment]),
    ] {
        assert_error!(
            validate(&transactions[1..], Some(batch)),
            EbError::InvalidTransaction { .. }
        );
    }
}

#[test]
fn coded_bundle_needs_version_5() {
    for version in [ProtocolVersion::V4, ProtocolVersion::V5] {
        let network = create_versioned_network(ChainRule::Pipelined, version);
        let bundle =
            network.create_coded_bundle(0, &[network.create_payment(0)], &Default::default());
        let (data, block) = (
            surge_consensus::testing::select_bundles(vec![bundle]),
            &network.genesis_block,
        );
        let (context, reference) = (block.praos.context(), data.get_reference());
        let result = validate_endorser_block(
            &network.config,
            context,
            &block.ledger,
            0,
            &reference,
            &data,
        );
        match version {
            ProtocolVersion::V4 => {
                assert_error!(result, EbError::CodedBundle(_));
            }
            _ => drop(result.unwrap()),
        }
    }
}
