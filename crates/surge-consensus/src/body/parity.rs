//! Reed-Solomon parity chunks, with which any sufficient subset of a body's chunks restores it.
//!
//! They only speed up the relay. Validity depends on the data chunks alone, so a header with wrong
//! parity hashes is valid, and a node checks every chunk that it computes against its hash.

use bytes::Bytes;

use super::{BODY_CHUNK_BYTES, BlockBody};

/// Data chunks per parity chunk. `journal/block-relay.md` compares ratios.
const DATA_CHUNKS_PER_PARITY_CHUNK: usize = 3;

fn pad_chunk(chunk: &[u8]) -> Vec<u8> {
    let mut padded = chunk.to_vec();
    padded.resize(BODY_CHUNK_BYTES, 0);
    padded
}

fn encode_parity<'a>(body_bytes: u32, data: impl ExactSizeIterator<Item = &'a [u8]>) -> Vec<Bytes> {
    let parity_count = BlockBody::count_parity_chunks(body_bytes);
    if parity_count == 0 {
        return Vec::new();
    }
    #[allow(clippy::expect_used, reason = "MAX_BODY_BYTES bounds the chunk counts")]
    let parity = reed_solomon_simd::encode(data.len(), parity_count, data.map(pad_chunk))
        .expect("the code supports the chunk counts of every body");
    parity.into_iter().map(Bytes::from).collect()
}

impl BlockBody {
    /// Returns the number of data chunks of a body of `body_bytes`.
    pub fn count_data_chunks(body_bytes: u32) -> usize {
        (body_bytes as usize).div_ceil(BODY_CHUNK_BYTES)
    }

    /// Returns the number of parity chunks of a body of `body_bytes`.
    pub fn count_parity_chunks(body_bytes: u32) -> usize {
        Self::count_data_chunks(body_bytes).saturating_add(1) / DATA_CHUNKS_PER_PARITY_CHUNK
    }

    /// Computes the chunks that follow the data chunks.
    pub(crate) fn compute_parity_chunks(&self) -> Vec<Bytes> {
        encode_parity(self.size(), self.bytes().chunks(BODY_CHUNK_BYTES))
    }

    /// Returns all data and parity chunks of a body of `body_bytes`, unverified, given some of them.
    /// Returns `None` if too many are missing, or a parity chunk has the wrong size.
    pub fn recover_chunks(body_bytes: u32, chunks: &[Option<Bytes>]) -> Option<Vec<Bytes>> {
        let (data, parity) = chunks.split_at_checked(Self::count_data_chunks(body_bytes))?;
        let present_data = (data.iter().enumerate())
            .filter_map(|(index, chunk)| Some((index, pad_chunk(chunk.as_ref()?))));
        let present_parity =
            (parity.iter().enumerate()).filter_map(|(index, chunk)| Some((index, chunk.as_ref()?)));
        let mut recovered =
            reed_solomon_simd::decode(data.len(), parity.len(), present_data, present_parity)
                .ok()?;
        let mut chunks = Vec::new();
        for (index, chunk) in data.iter().enumerate() {
            let mut chunk = chunk
                .clone()
                .or(recovered.remove(&index).map(Bytes::from))?;
            chunk
                .truncate((body_bytes as usize).checked_sub(index.checked_mul(BODY_CHUNK_BYTES)?)?);
            chunks.push(chunk);
        }
        chunks.extend(encode_parity(body_bytes, chunks.iter().map(AsRef::as_ref)));
        Some(chunks)
    }
}
