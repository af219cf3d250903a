//! The first 2,048 bytes of BLAKE3's keyed output.
//!
//! Without AVX-512, the `blake3` crate computes output blocks one at a time, and a node expands about
//! eight elements per transaction. This module then computes one block per SIMD lane: see
//! `journal/cpu-per-transaction.md`.

#[cfg(test)]
mod tests;

use std::num::Wrapping;
use std::ops::{Add, BitXor};

use blake3::{BLOCK_LEN, CHUNK_LEN};
use fearless_simd::{Level, dispatch, prelude::*};

pub const OUTPUT_BYTES: usize = 2_048;
const BLOCK_COUNT: usize = OUTPUT_BYTES / BLOCK_LEN;

const KEY: &[u8; 32] = b"surge/lattice-hash/element/v1\0\0\0";

// The constants of the BLAKE3 specification.
const IV: [u32; 4] = [0x6A09_E667, 0xBB67_AE85, 0x3C6E_F372, 0xA54F_F53A];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

pub fn expand_element(element: &[u8], output: &mut [u8; OUTPUT_BYTES]) {
    match element.len() > CHUNK_LEN || is_library_vectorized() {
        true => expand_with_library(element, output),
        false => dispatch!(Level::new(), simd => expand_chunk(simd, element, output)),
    }
}

fn is_library_vectorized() -> bool {
    cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("avx512vl"),
        _ => false,
    }
}

fn expand_with_library(element: &[u8], output: &mut [u8; OUTPUT_BYTES]) {
    let mut hasher = blake3::Hasher::new_keyed(KEY);
    hasher.update(element).finalize_xof().fill(output);
}

/// `chunk` has at most [`CHUNK_LEN`] bytes, so its last block is the root.
#[inline(always)]
fn expand_chunk<S: Simd>(simd: S, chunk: &[u8], output: &mut [u8; OUTPUT_BYTES]) {
    let (blocks, last_block) =
        chunk.split_at(chunk.len().saturating_sub(1) / BLOCK_LEN * BLOCK_LEN);
    let (mut chaining_value, mut flags) = (read_words(KEY), KEYED_HASH | CHUNK_START);
    for block in blocks.chunks(BLOCK_LEN) {
        let words = compress_block(&Scalar, &chaining_value, block, Wrapping(0), flags);
        (chaining_value, flags) = (std::array::from_fn(|index| words[index].0), KEYED_HASH);
    }
    flags |= CHUNK_END | ROOT;
    let counters: [u32; BLOCK_COUNT] = std::array::from_fn(|index| index as u32);
    let (output_words, _) = output.as_chunks_mut();
    let (output_blocks, _) = output_words.as_chunks_mut::<16>();
    let groups = counters.chunks_exact(S::u32s::LEN);
    for (counters, blocks) in groups.zip(output_blocks.chunks_exact_mut(S::u32s::LEN)) {
        let counter = S::u32s::from_slice(simd, counters);
        let vectors = compress_block(&Vector(simd), &chaining_value, last_block, counter, flags);
        for (lane, block) in blocks.iter_mut().enumerate() {
            for index in 0..16 {
                block[index] = vectors[index].as_slice()[lane].to_le_bytes();
            }
        }
    }
}

/// Pads `bytes` with zeros.
#[inline(always)]
fn read_words<const COUNT: usize>(bytes: &[u8]) -> [u32; COUNT] {
    let mut words = [[0; 4]; COUNT];
    words.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
    words.map(u32::from_le_bytes)
}

/// Arithmetic on one 32-bit word, or on one per lane.
trait Arithmetic {
    /// Its addition wraps.
    type Word: Copy + Add<Output = Self::Word> + BitXor<Output = Self::Word>;

    fn create_word(&self, value: u32) -> Self::Word;
    fn rotate_right(word: Self::Word, bit_count: u32) -> Self::Word;
}

struct Scalar;

impl Arithmetic for Scalar {
    type Word = Wrapping<u32>;

    #[inline(always)]
    fn create_word(&self, value: u32) -> Self::Word {
        Wrapping(value)
    }

    #[inline(always)]
    fn rotate_right(word: Self::Word, bit_count: u32) -> Self::Word {
        Wrapping(word.0.rotate_right(bit_count))
    }
}

struct Vector<S>(S);

impl<S: Simd> Arithmetic for Vector<S> {
    type Word = S::u32s;

    #[inline(always)]
    fn create_word(&self, value: u32) -> Self::Word {
        S::u32s::splat(self.0, value)
    }

    #[inline(always)]
    fn rotate_right(word: Self::Word, bit_count: u32) -> Self::Word {
        (word >> bit_count) | (word << (u32::BITS - bit_count))
    }
}

/// BLAKE3's compression function, for a `counter` below 2^32.
#[inline(always)]
fn compress_block<A: Arithmetic>(
    arithmetic: &A,
    chaining_value: &[u32; 8],
    block: &[u8],
    counter: A::Word,
    flags: u32,
) -> [A::Word; 16] {
    let mut state = [counter; 16];
    for index in 0..8 {
        state[index] = arithmetic.create_word(chaining_value[index]);
    }
    for index in 0..4 {
        state[8 + index] = arithmetic.create_word(IV[index]);
    }
    state[13] = arithmetic.create_word(0);
    state[14] = arithmetic.create_word(block.len() as u32);
    state[15] = arithmetic.create_word(flags);
    let message: [u32; 16] = read_words(block);
    for order in const { compute_schedule() } {
        let mut words = [counter; 16];
        for index in 0..16 {
            words[index] = arithmetic.create_word(message[order[index] % 16]);
        }
        mix_words::<A>(&mut state, [0, 4, 8, 12], words[0], words[1]);
        mix_words::<A>(&mut state, [1, 5, 9, 13], words[2], words[3]);
        mix_words::<A>(&mut state, [2, 6, 10, 14], words[4], words[5]);
        mix_words::<A>(&mut state, [3, 7, 11, 15], words[6], words[7]);
        mix_words::<A>(&mut state, [0, 5, 10, 15], words[8], words[9]);
        mix_words::<A>(&mut state, [1, 6, 11, 12], words[10], words[11]);
        mix_words::<A>(&mut state, [2, 7, 8, 13], words[12], words[13]);
        mix_words::<A>(&mut state, [3, 4, 9, 14], words[14], words[15]);
    }
    for index in 0..8 {
        state[index] = state[index] ^ state[index + 8];
        state[index + 8] = state[index + 8] ^ arithmetic.create_word(chaining_value[index]);
    }
    state
}

/// Returns the order of the message words in each round.
const fn compute_schedule() -> [[usize; 16]; 7] {
    let (mut schedule, mut position) = ([[0; 16]; 7], 0);
    while position < 7 * 16 {
        let (round, index) = (position / 16, position % 16);
        schedule[round][index] = match round {
            0 => index,
            _ => schedule[round - 1][PERMUTATION[index]],
        };
        position += 1;
    }
    schedule
}

/// The specification's function G.
#[inline(always)]
fn mix_words<A: Arithmetic>(
    state: &mut [A::Word; 16],
    [a, b, c, d]: [usize; 4],
    first_word: A::Word,
    second_word: A::Word,
) {
    state[a] = state[a] + first_word + state[b];
    state[d] = A::rotate_right(state[d] ^ state[a], 16);
    state[c] = state[c] + state[d];
    state[b] = A::rotate_right(state[b] ^ state[c], 12);
    state[a] = state[a] + second_word + state[b];
    state[d] = A::rotate_right(state[d] ^ state[a], 8);
    state[c] = state[c] + state[d];
    state[b] = A::rotate_right(state[b] ^ state[c], 7);
}
