use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::TransactionId;

const KEY_COUNT: u16 = 2_000;

fn get_reference(index: u16) -> OutputReference {
    TransactionId::default().get_output_reference(index)
}

fn assert_batch_equals_single_lookups(map: &OutputMap, references: &[OutputReference]) {
    let outputs = map.get_many(references.iter()).into_iter();
    let expected = references
        .iter()
        .map(|reference| Some(map.get(reference)?.0));
    assert!(outputs.map(|output| Some(output?.0)).eq(expected));
}

#[test]
fn batch_lookup_distinguishes_ids_with_a_common_prefix() {
    let references = Vec::from_iter((0..=u8::MAX).map(|byte| {
        let mut id = TransactionId::default();
        (id.0.0[0], id.0.0[31]) = (byte / 16, byte);
        id.get_output_reference((u8::MAX - byte).into())
    }));
    let stored = references.iter().step_by(2);
    let updates = stored.map(|key| (*key, Some(EncodedOutput(key.transaction_id.as_ref()))));
    let mut map = OutputMap::default();
    map.apply_updates(&Vec::from_iter(updates));
    assert_batch_equals_single_lookups(&map, &references);
}

#[test]
fn every_version_equals_a_sorted_map_and_has_pages_within_their_bounds() {
    let generator = &mut ChaCha8Rng::seed_from_u64(1);
    let mut versions = vec![(OutputMap::default(), BTreeMap::new())];
    for round in 0..200u8 {
        let (mut map, mut model) = versions.last().unwrap().clone();
        let value = vec![round; generator.random_range(1..9)];
        let start = generator.random_range(0..KEY_COUNT);
        let end = generator.random_range(start..KEY_COUNT);
        let insertion_probability = [0.0, 0.5, 1.0][generator.random_range(0..3)];
        let mut updates = Vec::new();
        for _ in 0..1 << generator.random_range(0..13) {
            let is_insertion = generator.random_bool(insertion_probability);
            let reference = get_reference(generator.random_range(start..=end));
            updates.push((reference, is_insertion.then_some(EncodedOutput(&value))));
        }
        for (reference, output) in updates.iter().rev() {
            match output {
                Some(_) => model.insert(*reference, value.clone()),
                None => model.remove(reference),
            };
        }
        sort_updates(&mut updates);
        map.apply_updates(&updates);
        versions.push((map, model));
    }
    for (map, model) in versions {
        for reference in (0..KEY_COUNT).map(get_reference) {
            let expected = model.get(&reference).map(Vec::as_slice);
            assert_eq!(map.get(&reference).map(|output| output.0), expected);
            let next = model.range(reference..).next().map(|(next, _)| *next);
            let actual = map.iter_from(reference).next().map(|(next, _)| next);
            assert_eq!(actual, next);
        }
        let references = Vec::from_iter((0..KEY_COUNT).map(get_reference));
        assert_batch_equals_single_lookups(&map, &references);
        for (index, page) in map.pages.values().enumerate() {
            assert!(page.references.len() <= MAX_PAGE_LENGTH);
            assert!(page.references.len() >= MIN_PAGE_LENGTH || index + 1 == map.pages.len());
        }
    }
}
