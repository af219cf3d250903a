//! Round trips, untrusted input, and the bounds of the dictionary.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use surge_codec::{
    Dictionary, EncodedTransactions, Reference, Retention, Streams, StringKind, Update,
    compress_symbols, decode_transactions, decompress_symbols, encode_transactions,
    visit_reusable_strings,
};
use surge_crypto::{Hash28, Hash32};

const MAX_BYTES: usize = 100_000;
const KEY: [u8; 32] = [1; 32];
const STAKE_CREDENTIAL: [u8; 28] = [2; 28];
const SCRIPT: [u8; 100] = [3; 100];
const RETENTION: Retention = Retention {
    lifetime_s: 100,
    capacity_bytes: 100_000,
};

fn encode_string(content: &[u8]) -> Vec<u8> {
    [&[0x59][..], &(content.len() as u16).to_be_bytes(), content].concat()
}

/// Returns the body and the whole of a transaction that has every kind of implied hash.
fn create_transaction(parent_id: [u8; 32]) -> (Vec<u8>, Vec<u8>) {
    let key_hash = Hash28::digest(&KEY).0;
    let address = encode_string(&[&[1][..], &key_hash, &STAKE_CREDENTIAL].concat());
    let datum = [&[0xd8, 0x79, 0x9f][..], &encode_string(&key_hash), &[0xff]].concat();
    let metadata = [&[0xa1, 1][..], &encode_string(&[4; 40])].concat();
    let script_hash = Hash28::digest(&[&[2][..], &SCRIPT].concat()).0;
    let body = [
        &[0xa4, 0, 0x81, 0x82, 0x58, 32][..],
        &parent_id,
        &[0, 1, 0x82, 0x83],
        &address,
        &[0x18, 99],
        &encode_string(&Hash32::digest(&datum).0),
        &[0x83],
        &address,
        &[1, 0xd8, 24],
        &encode_string(&datum),
        &[7],
        &encode_string(&Hash32::digest(&metadata).0),
        &[9, 0xa1],
        &encode_string(&script_hash),
        &[0xa0],
    ]
    .concat();
    let transaction = [
        &[0x84][..],
        &body,
        &[0xa3, 0, 0x81, 0x82, 0x58, 32],
        &KEY,
        &[0x58, 64],
        &[parent_id; 2].concat(),
        &[4, 0x81],
        &datum,
        &[6, 0x81],
        &encode_string(&SCRIPT),
        &[0xf5],
        &metadata,
    ]
    .concat();
    (body, transaction)
}

fn create_chain() -> Vec<Vec<u8>> {
    let (body, parent) = create_transaction([9; 32]);
    vec![parent, create_transaction(Hash32::digest(&body).0).1]
}

fn encode(transactions: &[Vec<u8>], is_shared: bool) -> Option<EncodedTransactions<'_>> {
    encode_transactions(transactions.iter().map(Vec::as_slice), |kind, string| {
        is_shared.then(|| Reference::new(kind, string, false))
    })
}

fn decode(encoded: &EncodedTransactions, symbols: &[u8], max_bytes: usize) -> Option<Vec<Vec<u8>>> {
    let streams = Streams {
        symbols,
        random_literals: &encoded.streams.random_literals,
        other_literals: &encoded.streams.other_literals,
    };
    let [ids, strings] = (encoded.shared_strings.each_ref())
        .map(|list| Vec::from_iter(list.iter().map(|(string, _)| *string)));
    decode_transactions(streams, [&ids, &strings], max_bytes)
}

#[test]
fn literals_omit_implied_hashes_repetitions_and_parents_in_the_bundle() {
    let transactions = create_chain();
    let encoded = encode(&transactions, false).unwrap();
    let streams = &encoded.streams;
    assert_eq!(streams.random_literals.len(), 32 + 28 + 32 + 2 * 64);
    assert_eq!(streams.other_literals.len(), SCRIPT.len() + 40);
    assert_eq!(
        decode(&encoded, &streams.symbols, MAX_BYTES).unwrap(),
        transactions
    );
}

#[test]
fn signatures_and_binary_metadata_are_neither_shared_nor_reusable() {
    let transactions = create_chain();
    let encoded = encode(&transactions, true).unwrap();
    let streams = &encoded.streams;
    assert_eq!(
        (streams.random_literals.len(), streams.other_literals.len()),
        (2 * 64, 40)
    );
    assert_eq!(encoded.shared_strings.each_ref().map(Vec::len), [1, 3]);
    assert_eq!(
        decode(&encoded, &streams.symbols, MAX_BYTES).unwrap(),
        transactions
    );
    visit_reusable_strings(&transactions[0], |string| {
        assert!(![40, 64].contains(&string.len()) && string != [9; 32]);
    });
}

/// Signed history depends on every detail of the model.
#[test]
fn compressed_symbols_are_pinned() {
    let transactions = create_chain();
    let symbols = encode(&transactions, true).unwrap().streams.symbols;
    let compressed = compress_symbols(&symbols).unwrap();
    assert_eq!(
        decompress_symbols(&compressed, symbols.len()).unwrap(),
        symbols
    );
    assert_eq!(decompress_symbols(&compressed, symbols.len() - 1), None);
    // Arbitrary input reaches the contexts that this transaction does not.
    let inputs = (0..200_u8).map(|seed| Hash32::digest(&[seed]).0.repeat(8));
    let outputs = inputs.filter_map(|input| decompress_symbols(&input, 5_000));
    let outputs = Vec::from_iter(outputs.chain([compressed]).flatten());
    assert!(outputs.len() > 10_000, "{}", outputs.len());
    assert_eq!(
        Hash32::digest(&outputs).to_string(),
        "61e76a9dd6c5f82edce8ec9d1360a7655bab63914c0cf302b70f8632123d72fb"
    );
}

#[test]
fn expansion_is_bounded() {
    let transactions = create_chain();
    let (encoded, size) = (
        encode(&transactions, true).unwrap(),
        transactions.concat().len(),
    );
    assert!(decode(&encoded, &encoded.streams.symbols, size).is_some());
    for max_bytes in 0..size {
        assert_eq!(decode(&encoded, &encoded.streams.symbols, max_bytes), None);
    }
}

fn mutate_bytes(rng: &mut ChaCha8Rng, bytes: &[u8]) -> Vec<u8> {
    const HEADS: [u8; 12] = [0, 3, 5, 9, 0x1b, 0x5b, 0x5f, 0x7b, 0x9b, 0xbb, 0xbf, 0xff];
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..4) {
        let index = rng.random_range(0..bytes.len());
        match rng.random_range(0..4) {
            0 => bytes[index] = rng.random(),
            1 => bytes[index] = *HEADS.choose(rng).unwrap(),
            2 => bytes.insert(index, *HEADS.choose(rng).unwrap()),
            _ => drop(bytes.remove(index)),
        }
    }
    bytes
}

#[test]
fn mutated_symbols_never_panic_or_exceed_the_limit() {
    let (transactions, mut rng) = (create_chain(), ChaCha8Rng::seed_from_u64(1));
    let (encoded, max_bytes) = (
        encode(&transactions, true).unwrap(),
        transactions.concat().len(),
    );
    let mut decoded_count = 0;
    for _ in 0..20_000 {
        let symbols = mutate_bytes(&mut rng, &encoded.streams.symbols);
        if let Some(compressed) = compress_symbols(&symbols) {
            assert_eq!(decompress_symbols(&compressed, MAX_BYTES).unwrap(), symbols);
        }
        if let Some(decoded) = decode(&encoded, &symbols, max_bytes) {
            assert!(decoded.concat().len() <= max_bytes);
            decoded_count += 1;
        }
    }
    assert!(decoded_count > 100, "{decoded_count}");
}

#[test]
fn mutated_transactions_are_refused_or_restored() {
    let (original, mut rng) = (create_chain(), ChaCha8Rng::seed_from_u64(2));
    let mut restored_count = 0;
    for _ in 0..20_000 {
        let transactions = [mutate_bytes(&mut rng, &original[0]), original[1].clone()];
        if let Some(encoded) = encode(&transactions, rng.random())
            && let Some(decoded) = decode(&encoded, &encoded.streams.symbols, MAX_BYTES)
        {
            assert_eq!(decoded, transactions);
            restored_count += 1;
        }
    }
    assert!(restored_count > 1_000, "{restored_count}");
}

fn add_ids(dictionary: &Dictionary, time_s: u32, ids: &[[u8; 32]]) -> Dictionary {
    let update = Update {
        time_s,
        strings: [ids.iter().map(|id| &id[..]).collect(), Vec::new()],
        is_restoration: false,
    };
    dictionary.apply_update(&update, [RETENTION; 2])
}

/// Returns whether `dictionary` resolves the short reference to `id`, and whether it shares `id`.
fn get_id_state(dictionary: &Dictionary, id: &[u8; 32]) -> (bool, bool) {
    let kind = StringKind::TransactionId;
    let resolved = dictionary.resolve_reference(kind, Reference::new(kind, id, false));
    (
        resolved == Some(id),
        dictionary.select_reference(kind, id).is_some(),
    )
}

#[test]
fn string_is_shared_later_than_it_resolves_and_resolves_for_longer() {
    let mut dictionary = add_ids(&Dictionary::default(), 1_000, &[KEY]);
    assert_eq!(get_id_state(&dictionary, &KEY), (true, false));
    for (time_s, ids, expected) in [
        (1_005, &[][..], (true, true)),
        (1_080, &[], (true, false)),
        (1_090, &[KEY], (true, true)),
        (1_190, &[], (true, false)),
        (1_191, &[], (false, false)),
    ] {
        dictionary = add_ids(&dictionary, time_s, ids);
        assert_eq!(get_id_state(&dictionary, &KEY), expected, "{time_s}");
    }
    assert!(dictionary.is_empty());
}

#[test]
fn restored_string_is_shared_only_after_a_block_has_used_it() {
    let update = Update {
        time_s: 1_000,
        strings: [vec![&KEY], Vec::new()],
        is_restoration: true,
    };
    let restored = Dictionary::default().apply_update(&update, [RETENTION; 2]);
    let dictionary = add_ids(&add_ids(&restored, 1_001, &[]), 1_002, &[KEY]);
    assert_eq!(get_id_state(&dictionary, &KEY), (true, false));
    assert_eq!(
        get_id_state(&add_ids(&dictionary, 1_003, &[]), &KEY),
        (true, true)
    );
}

#[test]
fn colliding_string_only_lengthens_the_reference() {
    let (kind, mut colliding) = (StringKind::TransactionId, KEY);
    colliding[4] = 0;
    let dictionary = add_ids(&add_ids(&Dictionary::default(), 1, &[KEY]), 2, &[colliding]);
    let [short, long] = [false, true].map(|is_long| Reference::new(kind, &KEY, is_long));
    assert_eq!(dictionary.select_reference(kind, &KEY), Some(long));
    assert_eq!(dictionary.resolve_reference(kind, long), Some(&KEY[..]));
    assert_eq!(dictionary.resolve_reference(kind, short), None);
}

#[test]
fn flood_stays_within_the_capacity_and_evicts_no_string_in_use() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let (mut dictionary, mut all_ids) = (add_ids(&Dictionary::default(), 0, &[KEY]), Vec::new());
    for time_s in 1..50 {
        let mut ids: Vec<[u8; 32]> = (0..200).map(|_| rng.random()).collect();
        ids.extend((time_s % 5 == 0).then_some(KEY));
        let previous = dictionary;
        dictionary = add_ids(&previous, time_s, &ids);
        assert!(dictionary.count_bytes() <= RETENTION.capacity_bytes + 100);
        assert_eq!(get_id_state(&dictionary, &KEY), (true, true));
        // A receiver that is one update ahead or behind resolves whatever a sender shares.
        for id in &all_ids {
            let [old, new] =
                [&previous, &dictionary].map(|dictionary| get_id_state(dictionary, id));
            assert!((!old.1 || new.0) && (!new.1 || old.0));
        }
        all_ids.extend(ids);
    }
    assert_eq!(get_id_state(&dictionary, &all_ids[0]), (false, false));
}
