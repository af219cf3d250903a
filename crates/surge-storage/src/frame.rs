//! Streams of checksummed CBOR values, for files that are too large to decode at once.

use std::io::{Read, Write};

use minicbor::{Decode, Encode};
use surge_crypto::codec;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Result, StorageError};

/// Writes the length, the checksum and the encoding of `value`.
pub fn write_frame(sink: &mut impl Write, value: &impl Encode<()>) -> Result<()> {
    let bytes = codec::encode(value);
    sink.write_all(&(bytes.len() as u64).to_be_bytes())?;
    sink.write_all(&xxh3_64(&bytes).to_be_bytes())?;
    Ok(sink.write_all(&bytes)?)
}

/// Reads one result of [`write_frame`].
pub fn read_frame<T: for<'b> Decode<'b, ()>>(source: &mut impl Read) -> Result<T> {
    let mut header = [[0; 8]; 2];
    source.read_exact(header.as_flattened_mut())?;
    let [length, checksum] = header.map(u64::from_be_bytes);
    let mut bytes = Vec::new();
    source
        .take(length.min(MAX_FRAME_BYTES))
        .read_to_end(&mut bytes)?;
    if xxh3_64(&bytes) != checksum {
        return Err(StorageError::Corrupt(format!(
            "a frame of {length} bytes has a wrong checksum"
        )));
    }
    Ok(codec::decode(&bytes)?)
}

/// Bounds the allocation for a damaged length. The largest value is one block's change of the UTxO set.
pub const MAX_FRAME_BYTES: u64 = 256 << 20;
