use super::*;
use crate::Value;

fn create_reference(number: u32) -> OutputReference {
    TransactionId(Hash32::digest(&(number / 2).to_be_bytes()))
        .get_output_reference(number as u16 % 2)
}

fn create_set(references: impl IntoIterator<Item = OutputReference>) -> OutputChunk {
    let address = crate::Address::from_bytes(&[0x60; 29]).unwrap();
    let output = Output::new(&address, &Value::from_coin(2_000_000));
    let outputs = references.into_iter().map(|key| (key, output.clone()));
    LedgerState::from_outputs(outputs).to_output_chunk()
}

#[test]
fn differences_rebuild_the_set_and_cost_only_the_new_outputs() {
    let new = create_set((2_000..12_000).map(create_reference));
    let dictionary = new.create_dictionary();
    for (old_numbers, new_count) in [(0..0, 10_000), (0..11_000, 1_000), (2_000..12_000, 0)] {
        let old = create_set(old_numbers.map(create_reference));
        let (mut outputs, mut size) = (Vec::new(), 0);
        for chunk in new.iter_chunks() {
            let base = old.select_range(chunk.start, chunk.end);
            let bytes = chunk.encode_difference(&base.encode_fingerprints(), &dictionary);
            let received = base
                .apply_difference(&bytes, &dictionary, chunk.compute_hash())
                .unwrap();
            outputs.extend(received.iter_outputs());
            size += bytes.len();
        }
        assert_eq!(outputs, Vec::from_iter(new.iter_outputs()));
        assert!(
            size < 4_000 + 24 * new_count,
            "{size} B for {new_count} outputs"
        );
    }
}

#[test]
fn range_with_more_outputs_than_fingerprints_is_rebuilt() {
    let old = create_set((0..5_000).map(create_reference));
    let new = create_set((0..100).map(create_reference));
    let dictionary = new.create_dictionary();
    let bytes = new.encode_difference(&old.encode_fingerprints(), &dictionary);
    assert!(
        old.apply_difference(&bytes, &dictionary, new.compute_hash())
            .is_some()
    );
}

#[test]
fn fingerprint_collision_is_detected_and_resolved_without_fingerprints() {
    let (spent, mut created) = (create_reference(0), create_reference(0));
    created.transaction_id.0.0[0] ^= 1;
    let (old, new) = (create_set([spent]), create_set([created]));
    let dictionary = new.create_dictionary();
    let apply = |fingerprints: &[u8]| {
        old.apply_difference(
            &new.encode_difference(fingerprints, &dictionary),
            &dictionary,
            new.compute_hash(),
        )
    };
    assert!(apply(&old.encode_fingerprints()).is_none());
    assert!(apply(&[]).is_some());
}

#[test]
fn corrupt_difference_never_yields_other_outputs() {
    let old = create_set((0..8).map(create_reference));
    let new = create_set((4..12).map(create_reference));
    let dictionary = new.create_dictionary();
    let bytes = new.encode_difference(&old.encode_fingerprints(), &dictionary);
    for index in 0..bytes.len() * 8 {
        let mut corrupt = bytes.clone();
        corrupt[index / 8] ^= 1 << (index % 8);
        if let Some(chunk) = old.apply_difference(&corrupt, &dictionary, new.compute_hash()) {
            assert!(chunk.iter_outputs().eq(new.iter_outputs()));
        }
    }
    assert!(
        old.apply_difference(&bytes, &dictionary, old.compute_hash())
            .is_none()
    );
}

#[test]
fn dictionary_shortens_each_recurring_address_and_accepts_any_content() {
    let create_output = |number: u32| {
        let bytes = [&[0x60], &Hash32::digest(&number.to_be_bytes()).0[..28]].concat();
        Output::new(
            &crate::Address::from_bytes(&bytes).unwrap(),
            &Value::from_coin(1),
        )
    };
    let outputs = (0..120_000).map(|number| {
        (
            create_reference(2 * number + 1_000_000),
            create_output(number / 2),
        )
    });
    let set = LedgerState::from_outputs(outputs).to_output_chunk();
    let chunk = set.iter_chunks().next().unwrap();
    let zstandard_magic = [0x37, 0xa4, 0x30, 0xec, 1, 2, 3, 4, 5, 6];
    for (dictionary, output_bytes) in [
        (set.create_dictionary(), 32..39),
        (AddressDictionary::from_bytes(&zstandard_magic), 58..64),
    ] {
        let bytes = chunk.encode_difference(&[], &dictionary);
        let actual = bytes.len() / chunk.iter_entries().count();
        assert!(output_bytes.contains(&actual), "{actual} B per output");
        assert!(
            chunk
                .apply_difference(&bytes, &dictionary, chunk.compute_hash())
                .is_some()
        );
    }
}

#[test]
fn oversized_chunk_is_rejected() {
    let hashes = LedgerState::from_outputs([])
        .get_summary()
        .create_empty_hashes();
    for (count, is_valid) in [(100, true), (1_000, false)] {
        let chunk = create_set((0..count).map(create_reference));
        assert_eq!(chunk.hash_outputs(hashes.clone(), 1).is_some(), is_valid);
    }
}

#[test]
fn position_after_the_snapshot_or_within_the_genesis_is_rejected() {
    let hashes = LedgerState::from_outputs([])
        .get_summary()
        .create_empty_hashes();
    let (reference, _, output) = create_set([create_reference(0)])
        .iter_outputs()
        .next()
        .unwrap();
    for (height, index, is_valid) in [(0, 0, true), (0, 1, false), (7, 1, true), (8, 0, false)] {
        let value = [&get_position(height, index)[..], output.bytes()].concat();
        let chunk = OutputChunk::default().replace_entries([(reference, &value[..])].into_iter());
        assert_eq!(chunk.hash_outputs(hashes.clone(), 7).is_some(), is_valid);
    }
}
