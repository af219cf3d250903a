//! Compares the decoder with libzstd. `SURGE_FUZZ_CASES` sets the number of cases.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;

const MAX_BYTES: usize = 33_000;

fn iter_generators() -> impl Iterator<Item = ChaCha8Rng> {
    let count = std::env::var("SURGE_FUZZ_CASES").map_or(1_000, |count| count.parse().unwrap());
    (0..count).map(ChaCha8Rng::seed_from_u64)
}

/// Draws a size below 2^`max_exponent`, of any order of magnitude.
fn draw_size(generator: &mut ChaCha8Rng, max_exponent: u32) -> usize {
    let limit = 1 << generator.random_range(0..=max_exponent);
    generator.random_range(0..limit)
}

/// Mixes bytes of a skewed distribution with copies of earlier content.
fn create_content(generator: &mut ChaCha8Rng) -> Vec<u8> {
    let (size, max_byte) = (draw_size(generator, 15), generator.random::<u8>());
    let (copy_probability, skew) = (
        generator.random::<f64>().powi(4),
        generator.random_range(1..9),
    );
    let mut content: Vec<u8> = Vec::new();
    while content.len() < size {
        content.extend(
            (0..skew)
                .map(|_| generator.random_range(0..=max_byte))
                .min(),
        );
        if generator.random_bool(copy_probability) {
            let offset = 1 + draw_size(generator, 14) % content.len();
            let max_exponent = if generator.random_bool(0.01) { 15 } else { 6 };
            for _ in 0..draw_size(generator, max_exponent) {
                content.push(content[content.len() - offset]);
            }
        }
    }
    content.truncate(size);
    content
}

/// Returns whether libzstd accepts `input` although it is not conforming.
#[track_caller]
fn compare_with_libzstd(input: &[u8]) -> bool {
    match (
        decompress_bytes(input, MAX_BYTES),
        zstd::bulk::decompress(input, MAX_BYTES),
    ) {
        (Some(actual), Ok(expected)) if actual.content == expected => !actual.is_conforming,
        (
            None
            | Some(Decompressed {
                is_conforming: false,
                ..
            }),
            Err(_),
        ) => false,
        (actual, expected) => panic!("{input:02x?} gives {actual:?}, expected {expected:?}"),
    }
}

/// Creates a frame whose `size` bytes are the literals of four Huffman `streams`.
fn create_huffman_frame(tree: &[u8], streams: [&[u8]; 4], size: usize) -> Vec<u8> {
    let jump_table = streams.map(|stream| (stream.len() as u16).to_le_bytes());
    let literals = [tree, jump_table[..3].as_flattened(), &streams.concat()].concat();
    let header = (0b1110 | size << 4 | literals.len() << 22).to_le_bytes();
    let block = [&header[..5], &literals, &[0]].concat();
    let block_header = (0b101 | block.len() << 3).to_le_bytes();
    [
        &FRAME_MAGIC[..],
        &[0xa0],
        &(size as u32).to_le_bytes(),
        &block_header[..3],
        &block,
    ]
    .concat()
}

#[test]
fn compressed_content_is_conforming_and_limited_to_max_bytes() {
    for mut generator in iter_generators() {
        let content = create_content(&mut generator);
        let frame = zstd::bulk::compress(&content, generator.random_range(1..10)).unwrap();
        if let Some(max_bytes) = content.len().checked_sub(1) {
            assert_eq!(decompress_bytes(&frame, max_bytes), None);
        }
        assert_eq!(
            decompress_bytes(&frame, content.len()),
            Some(Decompressed {
                content,
                is_conforming: true
            })
        );
    }
}

#[test]
fn mutated_frames_have_the_content_that_libzstd_gives() {
    use std::io::Write;
    let mut nonconforming_count = 0;
    for mut generator in iter_generators() {
        let content = create_content(&mut generator);
        let mut input = zstd::bulk::compress(&content, 6).unwrap();
        if content.len() < MAX_BYTES / 2 && generator.random_bool(0.2) {
            // A skippable frame, then one with several blocks and no declared size.
            input.extend([0x53, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 7]);
            let mut encoder = zstd::Encoder::new(input, 1).unwrap();
            encoder.include_checksum(generator.random()).unwrap();
            for chunk in content.chunks(content.len() / 4 + 1) {
                encoder
                    .write_all(chunk)
                    .and_then(|()| encoder.flush())
                    .unwrap();
            }
            input = encoder.finish().unwrap();
            assert!(compare_with_libzstd(&input));
        }
        for _ in 0..30 {
            let mut input = input.clone();
            for _ in 0..generator.random_range(1..3) {
                let offset = draw_size(&mut generator, 15) % input.len();
                let index = if generator.random() {
                    offset
                } else {
                    input.len() - 1 - offset
                };
                match generator.random_range(0..8) {
                    0 => input.truncate(index + 1),
                    1..4 => input[index] = generator.random(),
                    _ => input[index] ^= 1 << generator.random_range(0..8),
                }
            }
            nonconforming_count += usize::from(compare_with_libzstd(&input));
        }
    }
    assert!(nonconforming_count > 0);
}

#[test]
fn random_huffman_streams_have_the_content_that_libzstd_gives() {
    for mut generator in iter_generators() {
        // Splitting a leaf keeps the tree complete.
        let mut depths = vec![1u8, 1];
        for _ in 0..draw_size(&mut generator, 7).min(126) {
            let index = generator.random_range(0..depths.len());
            if depths[index] < 12 {
                depths[index] += 1;
                depths.push(depths[index]);
            }
        }
        let max_depth = *depths.iter().max().unwrap();
        let weights = Vec::from_iter(depths[1..].iter().map(|depth| max_depth + 1 - depth));
        let mut tree = vec![127 + weights.len() as u8];
        tree.extend(
            weights
                .chunks(2)
                .map(|pair| pair[0] << 4 | pair.get(1).unwrap_or(&0)),
        );
        for _ in 0..10 {
            let min_bytes = generator.random_range(1..20);
            let streams: [Vec<u8>; 4] = std::array::from_fn(|_| {
                (0..min_bytes + draw_size(&mut generator, 7))
                    .map(|_| generator.random())
                    .collect()
            });
            let size = draw_size(&mut generator, 13);
            compare_with_libzstd(&create_huffman_frame(
                &tree,
                streams.each_ref().map(Vec::as_slice),
                size,
            ));
        }
    }
}

#[test]
fn random_table_descriptions_have_the_content_that_libzstd_gives() {
    let mut nonconforming_count = 0;
    for mut generator in iter_generators() {
        for _ in 0..100 {
            // 31 equal literals and one match of 3 bytes. Only the literal length has a description.
            let block = [
                &[31 << 3 | 1, 7, 1, 0b1001_0100][..],
                &generator.random::<[u8; 5]>(),
                &[0, 0, generator.random()],
            ]
            .concat();
            let header = [0x20, 34, 0b101 | (block.len() as u8) << 3, 0, 0];
            let frame = [&FRAME_MAGIC[..], &header, &block].concat();
            nonconforming_count += usize::from(compare_with_libzstd(&frame));
        }
    }
    assert!(nonconforming_count > 0);
}

#[test]
fn inexact_huffman_stream_has_one_verdict_on_every_cpu() {
    // Symbols 0 and 1 have one bit each, so this stream has 64 ones.
    let (tree, exact) = ([128, 0x10], [[0xff; 8].as_slice(), &[1]].concat());
    let with_surplus_byte = [&[0], &exact[..]].concat();
    let decompress_with = |stream: &[u8]| {
        let frame = create_huffman_frame(&tree, [stream, &exact, &exact, &exact], 256);
        decompress_bytes(&frame, MAX_BYTES).map(|result| (result.content, result.is_conforming))
    };
    let mut expected = vec![1; 256];
    assert_eq!(decompress_with(&exact), Some((expected.clone(), true)));
    assert_eq!(
        decompress_with(&with_surplus_byte),
        Some((expected.clone(), false))
    );
    // A stream that lacks a byte continues in the jump table, whose last byte is 0.
    expected[56..64].fill(0);
    assert_eq!(decompress_with(&exact[1..]), Some((expected, false)));
}
