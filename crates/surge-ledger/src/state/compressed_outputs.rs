//! The outputs of a diff, with each address and policy id stored once.
//!
//! The format is LZ77 with random access. A record alternates literals and copies. A literal starts
//! with its length, or with [`FINAL_LITERAL`]. A copy is a length and a 32-bit offset into the
//! compressed bytes, so reading one output decompresses no other.
#![expect(
    clippy::arithmetic_side_effects,
    clippy::indexing_slicing,
    reason = "it reads only the records that it has written"
)]

#[cfg(test)]
mod tests;

use std::borrow::Cow;

use foldhash::HashMap;
use minicbor::{Decode, Encode, Encoder};

use super::indexed_set::release_capacity;
use super::output_list::get_range;
use crate::{Credential, EncodedOutput, Output};

/// Starts a literal that extends to the end of its record.
const FINAL_LITERAL: u8 = u8::MAX;
/// The CBOR header of a string of 24 to 255 bytes. A copy starts only at such a byte.
const BYTE_STRING_HEADER: u8 = 0x58;
const MIN_COPY_BYTES: usize = 12;

/// A list of outputs.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(super) struct CompressedOutputs {
    /// For each output, the end of its record in `bytes`.
    #[n(0)]
    ends: Vec<u32>,
    #[cbor(n(1), with = "minicbor::bytes")]
    bytes: Vec<u8>,
}

impl CompressedOutputs {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn get(&self, index: usize) -> CreatedOutput<'_> {
        CreatedOutput { list: self, index }
    }

    /// Appends `output` as one literal, because most batches are discarded.
    pub fn push(&mut self, output: EncodedOutput) {
        self.bytes.push(FINAL_LITERAL);
        self.bytes.extend_from_slice(output.0);
        self.ends.push(self.bytes.len() as u32);
    }

    /// Replaces repeated strings with copies, and releases spare capacity.
    pub fn compress(&mut self) {
        let mut list = Self {
            ends: Vec::with_capacity(self.len()),
            bytes: Vec::with_capacity(self.bytes.len()),
        };
        let mut offsets = HashMap::with_capacity_and_hasher(self.len(), Default::default());
        for index in 0..self.len() {
            list.push_compressed(&self.get(index).decompress(), &mut offsets);
        }
        *self = list;
        release_capacity(&mut self.bytes);
    }

    /// `offsets` maps the start of each earlier string to its offset in `self.bytes`.
    fn push_compressed(
        &mut self,
        mut input: &[u8],
        offsets: &mut HashMap<[u8; MIN_COPY_BYTES], u32>,
    ) {
        let mut header_offset = self.bytes.len();
        self.bytes.push(FINAL_LITERAL);
        while let Some(&byte) = input.first() {
            let literal_length = self.bytes.len() - header_offset - 1;
            if byte == BYTE_STRING_HEADER
                && literal_length < FINAL_LITERAL.into()
                && let Some(key) = input.first_chunk()
            {
                let offset = *offsets.entry(*key).or_insert(self.bytes.len() as u32);
                // The open literal is excluded, because its header changes below.
                let source = self.bytes.get(offset as usize..header_offset);
                let pairs = source.unwrap_or_default().iter().zip(input);
                let matches = pairs.take_while(|(left, right)| left == right);
                let copy_length = matches.take(u8::MAX.into()).count();
                if copy_length >= MIN_COPY_BYTES {
                    self.bytes[header_offset] = literal_length as u8;
                    self.bytes.push(copy_length as u8);
                    self.bytes.extend(offset.to_le_bytes());
                    header_offset = self.bytes.len();
                    self.bytes.push(FINAL_LITERAL);
                    input = &input[copy_length..];
                    continue;
                }
            }
            self.bytes.push(byte);
            input = &input[1..];
        }
        self.ends.push(self.bytes.len() as u32);
    }
}

/// An output that is borrowed from the diff that creates it.
#[derive(Clone, Copy, Debug)]
pub struct CreatedOutput<'a> {
    list: &'a CompressedOutputs,
    index: usize,
}

impl<'a> CreatedOutput<'a> {
    /// Copies the output and locates its parts, without validating them again.
    pub fn to_output(self) -> Output {
        EncodedOutput(&self.decompress()).to_output()
    }

    /// See [`EncodedOutput::may_have_credential`].
    pub fn may_have_credential(self, credential: &Credential) -> bool {
        EncodedOutput(&self.decompress()).may_have_credential(credential)
    }

    /// Returns the output's CBOR.
    pub fn decompress(self) -> Cow<'a, [u8]> {
        let CompressedOutputs { ends, bytes } = self.list;
        let mut record = &bytes[get_range(ends, self.index)];
        if let [FINAL_LITERAL, literal @ ..] = record {
            return literal.into();
        }
        let mut output = Vec::with_capacity(record.len() + usize::from(u8::MAX));
        while record[0] != FINAL_LITERAL {
            let (literal, copy) = record[1..].split_at(record[0].into());
            let offset = u32::from_le_bytes([copy[1], copy[2], copy[3], copy[4]]);
            output.extend_from_slice(literal);
            output.extend_from_slice(&bytes[offset as usize..][..copy[0].into()]);
            record = &copy[5..];
        }
        output.extend_from_slice(&record[1..]);
        output.into()
    }
}

impl<C> Encode<C> for CreatedOutput<'_> {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        EncodedOutput(&self.decompress()).encode(encoder, context)
    }
}
