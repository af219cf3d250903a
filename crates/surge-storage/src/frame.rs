//! Streams of checksummed CBOR values, for files that are too large to decode at once.

use std::io::{self, Read, Write};

use minicbor::{Decode, Encode};
use surge_crypto::codec;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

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

/// Hashes the bytes that pass through it, because a frame's checksum does not cover its position.
pub struct HashedStream<T> {
    stream: T,
    hasher: Xxh3,
}

impl<T> HashedStream<T> {
    pub fn new(stream: T) -> Self {
        Self {
            stream,
            hasher: Xxh3::new(),
        }
    }

    pub fn get_checksum(&self) -> u64 {
        self.hasher.digest()
    }
}

impl<T: Read> Read for HashedStream<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.stream.read(buffer)?;
        self.hasher.update(&buffer[..byte_count]);
        Ok(byte_count)
    }
}

impl<T: Write> Write for HashedStream<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = self.stream.write(bytes)?;
        self.hasher.update(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}
