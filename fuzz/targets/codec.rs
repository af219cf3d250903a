//! Runs both stages of the codec in both directions, and restores an abridged bundle.
#![no_main]

use std::sync::LazyLock;

use surge_codec::{
    Dictionary, Streams, compress_symbols, decode_transactions, decompress_symbols,
    encode_transactions,
};
use surge_consensus::{AbridgedBundle, Bundle, MAX_BUNDLE_BYTES, testing::create_dictionary};
use surge_crypto::codec;
use surge_fuzz::{FIXTURE, write_corpus};

static DICTIONARY: LazyLock<Dictionary> =
    LazyLock::new(|| create_dictionary(&FIXTURE.data.bundles[0].transactions));

fn check_symbols(symbols: &[u8], literals: &[u8]) {
    if let Some(compressed) = compress_symbols(symbols) {
        assert_eq!(
            decompress_symbols(&compressed, symbols.len()).unwrap(),
            symbols
        );
    }
    for length in [0, 28, 32, 64, literals.len()] {
        let streams = Streams {
            symbols,
            random_literals: &literals[..length.min(literals.len())],
            other_literals: &[],
        };
        let transactions = decode_transactions(streams, [&[], &[]], MAX_BUNDLE_BYTES);
        assert!(transactions.unwrap_or_default().concat().len() <= MAX_BUNDLE_BYTES);
    }
}

fn check_input(input: &[u8]) {
    check_symbols(input, input);
    decompress_symbols(input, 8 * input.len());
    if let Some(encoded) = encode_transactions([input], |_, _| None) {
        check_symbols(&encoded.streams.symbols, &encoded.streams.random_literals);
    }
    let abridged = codec::decode::<AbridgedBundle>(input).ok();
    if let Some(bundle) = abridged.and_then(|abridged| abridged.restore_from(&DICTIONARY)) {
        let stored = Bundle::from_bytes(bundle.to_bytes()).unwrap();
        assert_eq!(stored.transactions(), bundle.transactions());
    }
    if let Ok(bundle) = Bundle::from_bytes(input.to_vec().into())
        && let Some(abridged) = bundle.abridge()
    {
        assert!(abridged.size() <= bundle.size() as usize);
        let received: AbridgedBundle = codec::decode(&codec::encode(&abridged)).unwrap();
        assert_eq!(
            received.restore_bundle(&bundle.list_shared_strings()),
            Some(bundle)
        );
    }
}

fn write_seeds() {
    let transactions = &FIXTURE.data.bundles[0].transactions;
    let bundle = &FIXTURE
        .network
        .create_coded_bundle(0, transactions, &DICTIONARY)
        .bundle;
    let transaction = &transactions[0].bytes()[..];
    let encoded = encode_transactions([transaction], |_, _| None).unwrap();
    let abridged = codec::encode(&bundle.abridge().unwrap());
    write_corpus(
        "codec",
        [
            abridged,
            bundle.to_bytes().into(),
            encoded.streams.symbols,
            transaction.to_vec(),
        ],
    );
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| check_input(input));
