use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::*;

fn compress_strings(strings: &[Vec<u8>]) -> CompressedOutputs {
    let mut list = CompressedOutputs::default();
    for string in strings {
        list.push(EncodedOutput(string));
    }
    list.compress();
    list
}

/// Concatenates runs of the format's special bytes, with lengths around each of its limits.
fn generate_string(rng: &mut StdRng, run_count: usize) -> Vec<u8> {
    let generate_run = |_| {
        let byte = [BYTE_STRING_HEADER, FINAL_LITERAL, 0, 1]
            .choose(rng)
            .unwrap();
        vec![*byte; *[1, 1, 2, 11, 12, 254, 255].choose(rng).unwrap()]
    };
    (0..run_count).flat_map(generate_run).collect()
}

#[test]
fn decompression_restores_every_string() {
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let strings = Vec::from_iter((0..40).map(|index| generate_string(&mut rng, index % 7)));
        let list = compress_strings(&strings);
        for (index, expected) in strings.iter().enumerate() {
            assert_eq!(list.get(index).decompress(), &expected[..], "seed {seed}");
        }
        assert!(list.bytes.len() <= strings.concat().len() + strings.len());
    }
}

#[test]
fn repeated_address_is_stored_once() {
    let create_output = |coin| [&[0x82, 0x58, 29, 0x60][..], &[7; 28], &[coin]].concat();
    let list = compress_strings(&[create_output(1), create_output(2)]);
    assert_eq!(list.ends, [34, 34 + 9]);
}
