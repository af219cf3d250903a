//! Hashes and the CBOR and hex forms of values.

use bytes::Bytes;
use surge_crypto::codec::{self, DecodeError};
use surge_crypto::{Hash28, Hash32, LatticeHash, Sealed, define_hash};

define_hash!(TestId, Hash28);

#[test]
fn blake2b_matches_reference_digests() {
    assert_eq!(
        Hash32::digest(b"abc").to_string(),
        "bddd813c634239723171ef3fee98579b94964e3bb1cb3e427262c8c068d52319"
    );
    assert_eq!(
        Hash28::digest(b"abc").to_string(),
        "9bd237b02a29e43bdd6738afa5b53ff0eee178d6210b618e4511aec8"
    );
}

#[test]
fn digest_parts_depends_on_part_boundaries() {
    let digest = Hash32::digest_parts("a", &[b"bc", b"d"]);
    assert_ne!(digest, Hash32::digest_parts("a", &[b"b", b"cd"]));
    assert_ne!(digest, Hash32::digest_parts("ab", &[b"c", b"d"]));
}

#[test]
fn defined_hash_round_trips_through_cbor_and_json() {
    let id = TestId(Hash28::digest(b"id"));
    let encoded = codec::encode(&id);
    assert_eq!(minicbor::len(id), encoded.len());
    assert_eq!(codec::decode(&encoded), Ok(id));
    let json = serde_json::to_string(&id).unwrap();
    assert_eq!(json, format!("\"{id}\""));
    assert_eq!(serde_json::from_str::<TestId>(&json).unwrap(), id);
}

#[test]
fn wrong_length_error_names_both_lengths() {
    let error = "abcd".parse::<Hash32>().unwrap_err();
    assert_eq!(error.to_string(), "Hash32 has 2 bytes, expected 32");
}

#[test]
fn decode_rejects_trailing_bytes() {
    let expected = DecodeError::TrailingBytes {
        value_bytes: 1,
        input_bytes: 2,
    };
    assert_eq!(codec::decode::<u8>(&[1, 2]), Err(expected));
}

#[test]
fn sealed_value_keeps_a_non_canonical_encoding() {
    let two_byte_five = Bytes::from_static(&[0x18, 5]);
    let sealed = Sealed::<u8>::from_bytes(two_byte_five.clone()).unwrap();
    let encoded = codec::encode(&sealed);
    assert_eq!(minicbor::len(&sealed), encoded.len());
    let relayed: Sealed<u8> = codec::decode(&encoded).unwrap();
    assert_eq!((*relayed, relayed.bytes()), (5, &two_byte_five));
    assert_ne!(relayed, Sealed::new(5));
}

#[test]
fn lattice_hash_depends_only_on_the_final_multiset() {
    let hash_elements = |elements: &[&str]| {
        let mut hash = LatticeHash::default();
        elements
            .iter()
            .for_each(|element| hash.insert(element.as_bytes()));
        hash
    };
    let mut difference = hash_elements(&["c"]);
    difference.remove(b"a");
    let mut hash = hash_elements(&["a", "b"]);
    hash.add(&difference);
    assert_eq!(hash.digest(), hash_elements(&["c", "b"]).digest());
    assert_ne!(hash.digest(), hash_elements(&["c", "b", "a", "a"]).digest());
    assert_eq!(codec::decode(&codec::encode(&hash)), Ok(hash));
}
