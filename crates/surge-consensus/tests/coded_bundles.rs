//! Bundles whose payload is coded against a dictionary.

use bytes::Bytes;
use surge_codec::Dictionary;
use surge_consensus::{
    AbridgedBundle, Bundle, ChainRule, MAX_BUNDLE_BYTES,
    testing::{TestNetwork, create_dictionary},
    verify_bundles,
};
use surge_crypto::codec;
use surge_ledger::{MAX_TRANSACTION_BYTES, ProtocolVersion, TransactionBuilder};

fn sign_bundle(
    network: &TestNetwork,
    version: ProtocolVersion,
    transactions: Vec<Bytes>,
    dictionary: &Dictionary,
) -> Bundle {
    let key = &network.pools[0].keys.node_key;
    Bundle::sign_with_dictionary(
        &network.config,
        version,
        key,
        0,
        false.into(),
        transactions,
        dictionary,
    )
}

/// Returns a bundle that spends the outputs of the transactions in the dictionary.
fn create_bundle(network: &TestNetwork) -> (Bundle, Dictionary) {
    let parents = Vec::from_iter((0..8).map(|index| network.create_payment(index)));
    let children = Vec::from_iter(parents.iter().map(|parent| network.create_child(parent)));
    let dictionary = create_dictionary(&parents);
    let verified = network.create_coded_bundle(0, &children, &dictionary);
    (verified.bundle.clone(), dictionary)
}

#[test]
fn signed_bytes_decode_without_a_dictionary_and_the_size_is_that_of_the_abridged_form() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let (bundle, dictionary) = create_bundle(&network);
    let stored = Bundle::from_bytes(bundle.to_bytes()).unwrap();
    assert_eq!(
        (stored.transactions(), stored.size()),
        (bundle.transactions(), bundle.size())
    );

    let bytes = codec::encode(&stored.abridge().unwrap());
    assert!((bytes.len()..bytes.len() + 8).contains(&(bundle.size() as usize)));
    assert!(bytes.len() < 130 + 8 * 80, "{}", bytes.len());
    let abridged: AbridgedBundle = codec::decode(&bytes).unwrap();
    let restored = abridged.restore_from(&dictionary).unwrap();
    assert_eq!(restored.to_bytes(), bundle.to_bytes());
    verify_bundles(&network.config, &[restored])
        .remove(0)
        .unwrap();
}

#[test]
fn strings_that_a_dictionary_lacks_are_counted_and_cannot_be_replaced() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let (bundle, dictionary) = create_bundle(&network);
    let partial = create_dictionary(&[network.create_payment(0)]);
    assert_eq!(bundle.count_unresolved_bytes(&dictionary), 0);
    assert_eq!(bundle.count_unresolved_bytes(&partial), 7 * 34);

    let abridged: AbridgedBundle =
        codec::decode(&codec::encode(&bundle.abridge().unwrap())).unwrap();
    assert!(abridged.restore_from(&partial).is_none());
    assert!(abridged.find_unresolved(&partial).iter_ones().eq(1..8));
    let mut strings = bundle.list_shared_strings();
    assert_eq!(abridged.restore_bundle(&strings).as_ref(), Some(&bundle));
    strings.swap(0, 1);
    assert_eq!(abridged.restore_bundle(&strings), None);
}

#[test]
fn changed_bytes_never_yield_another_valid_bundle() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let (bundle, dictionary) = create_bundle(&network);
    let mutate_each_byte = |bytes: Vec<u8>| {
        (0..bytes.len()).flat_map(move |index| {
            [1, 0x80].map(|mask| {
                let mut changed = bytes.clone();
                changed[index] ^= mask;
                changed
            })
        })
    };
    for bytes in mutate_each_byte(bundle.to_bytes().into()) {
        let decoded = Bundle::from_bytes(bytes.into());
        assert!(!decoded.is_ok_and(|bundle| bundle.verify_signature(&network.config).is_ok()));
    }
    for bytes in mutate_each_byte(codec::encode(&bundle.abridge().unwrap())) {
        let decoded = codec::decode::<AbridgedBundle>(&bytes).ok();
        assert_eq!(
            decoded.and_then(|abridged| abridged.restore_from(&dictionary)),
            None
        );
    }
}

#[test]
fn size_is_at_least_a_quarter_of_the_transactions() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let payment = network.create_payment(0).bytes().clone();
    let bundle = sign_bundle(
        &network,
        ProtocolVersion::V5,
        vec![payment.clone(); 8],
        &Dictionary::default(),
    );
    assert!(bundle.is_coded() && bundle.to_bytes().len() < 2 * payment.len());
    assert_eq!(bundle.size() as usize, 2 * payment.len());
}

#[test]
fn largest_incompressible_transaction_still_fits() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let builder = TransactionBuilder::new().pad_to(MAX_TRANSACTION_BYTES);
    let transactions = vec![builder.build_with_fee(0, &[]).bytes];
    let bundle = sign_bundle(
        &network,
        ProtocolVersion::V5,
        transactions,
        &Dictionary::default(),
    );
    assert!(bundle.size() as usize <= MAX_BUNDLE_BYTES);
    assert_eq!(
        Bundle::from_bytes(bundle.to_bytes())
            .unwrap()
            .transactions(),
        bundle.transactions()
    );
}

#[test]
fn version_4_neither_signs_nor_permits_the_coded_form() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let (coded, dictionary) = create_bundle(&network);
    let packed = sign_bundle(
        &network,
        ProtocolVersion::V4,
        coded.transactions().to_vec(),
        &dictionary,
    );
    assert!(packed.has_permitted_format(ProtocolVersion::V4.rules()) && packed.abridge().is_none());
    assert!(!coded.has_permitted_format(ProtocolVersion::V4.rules()));
    assert!(coded.has_permitted_format(ProtocolVersion::V5.rules()));
}

#[test]
fn abridged_form_of_a_largest_bundle_decodes() {
    use minicbor::{Encoder, bytes::ByteSlice};
    use surge_codec::{Reference, compress_symbols, encode_transactions};
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let key = &network.pools[0].keys.node_key;
    let asset = surge_ledger::AssetId {
        policy: surge_ledger::Script::from_plutus(surge_ledger::Language::V2, &[0x40]).hash(),
        name: b"8 bytes!".to_vec(),
    };
    let transaction = network.sign_transaction(network.begin_payment(0).mint_asset(asset, 1));
    let encoded = encode_transactions([&transaction.bytes()[..]], |kind, string| {
        (string.len() == 8).then(|| Reference::new(kind, string, true))
    })
    .unwrap();
    // The range decoder ignores trailing zeros.
    let sign_padded = |padding_bytes: usize| {
        let mut symbols = compress_symbols(&encoded.streams.symbols).unwrap();
        symbols.resize(symbols.len() + padding_bytes, 0);
        let streams = [
            &symbols,
            &encoded.streams.random_literals,
            &encoded.streams.other_literals,
        ];
        let [symbols, random, other] = streams.map(|bytes| <&ByteSlice>::from(&bytes[..]));
        let strings = [<&ByteSlice>::from(&b"8 bytes!"[..])];
        let payload = codec::encode(&((symbols, random, other, false, 0_u16, [0_u16]), strings));
        let mut fields = Encoder::new(Vec::new());
        fields.array(4).unwrap().encode(key.public_key()).unwrap();
        fields.u64(0).unwrap().bool(false).unwrap();
        fields
            .map(1)
            .unwrap()
            .u8(0)
            .unwrap()
            .bytes(&payload)
            .unwrap();
        let digest = (network.config).compute_signing_digest("surge/bundle", fields.writer());
        [
            &[0x82],
            &fields.writer()[..],
            &codec::encode(&key.sign(digest.as_ref())),
        ]
        .concat()
    };
    let max_padding_bytes = 1_000 + MAX_BUNDLE_BYTES - sign_padded(1_000).len();
    let paddings = max_padding_bytes - 20..=max_padding_bytes;
    let bundles =
        Vec::from_iter(paddings.flat_map(|bytes| Bundle::from_bytes(sign_padded(bytes).into())));
    assert!(!bundles.is_empty());
    for bundle in bundles {
        assert!(bundle.size() as usize <= MAX_BUNDLE_BYTES);
        codec::decode::<AbridgedBundle>(&codec::encode(&bundle.abridge().unwrap())).unwrap();
    }
}
