//! Manifests: an endorser block's list of bundles and of the transactions selected from each.

use std::iter;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, codec, impl_byte_string_codec};
use surge_ledger::MAX_SEGMENT_TRANSACTION_BYTES;

use crate::format::check_size;
use crate::{BODY_CHUNK_BYTES, Bitmap, Bundle, BundleHash, EbHash, FormatError};

/// Maximum size of an encoded manifest: about 12,000 entries.
pub const MAX_MANIFEST_BYTES: usize = 512_000;

/// Selects transactions from one bundle. They apply in the bundle's order.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct ManifestEntry {
    /// The bundle's hash.
    #[n(0)]
    pub bundle: BundleHash,
    /// The bundle's wire size.
    #[n(1)]
    pub bundle_bytes: u32,
    /// One bit per transaction of the bundle.
    #[n(2)]
    pub selection: Bitmap,
}

impl ManifestEntry {
    /// Selects the transactions of `bundle` at `indexes`.
    pub fn new(bundle: &Bundle, indexes: impl IntoIterator<Item = usize>) -> Self {
        Self {
            bundle: bundle.hash(),
            bundle_bytes: bundle.size(),
            selection: Bitmap::from_ones(bundle.transactions().len(), indexes),
        }
    }

    /// Iterates over the selected elements of `transactions`, which are those of the bundle.
    pub fn select_from<'a, T>(&'a self, transactions: &'a [T]) -> impl Iterator<Item = &'a T> {
        self.selection
            .iter_ones()
            .filter_map(|index| transactions.get(index))
    }
}

/// The entries of an endorser block in ledger order, with their exact bytes. Cloning it is cheap.
///
/// A bundle appears in several entries when dependencies interleave it with other bundles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest(Arc<ManifestContent>);

#[derive(Debug, PartialEq, Eq)]
struct ManifestContent {
    hash: EbHash,
    chunk_hashes: Vec<Hash32>,
    bytes: Bytes,
    entries: Vec<ManifestEntry>,
    write_set_hashes: Vec<Hash32>,
}

impl EbHash {
    /// Computes a manifest's hash from the hashes of its chunks, so that a node can authenticate
    /// and relay each chunk before it has the rest.
    pub fn from_chunk_hashes(chunk_hashes: &[Hash32]) -> Self {
        let parts: Vec<&[u8]> = chunk_hashes.iter().map(AsRef::as_ref).collect();
        Self(Hash32::digest_parts("surge/manifest", &parts))
    }
}

impl Manifest {
    /// Encodes a manifest. Peers reject it if it exceeds [`MAX_MANIFEST_BYTES`].
    pub fn new(entries: Vec<ManifestEntry>, write_set_hashes: Vec<Hash32>) -> Self {
        let bytes = codec::encode(&(&entries, &write_set_hashes)).into_boxed_slice();
        Self::from_parts(bytes.into(), entries, write_set_hashes)
    }

    /// Decodes the result of [`Manifest::bytes`].
    pub fn from_bytes(bytes: Bytes) -> Result<Self, FormatError> {
        check_size(&bytes, MAX_MANIFEST_BYTES)?;
        let (entries, write_set_hashes) = codec::decode(&bytes)?;
        Ok(Self::from_parts(bytes, entries, write_set_hashes))
    }

    fn from_parts(
        bytes: Bytes,
        entries: Vec<ManifestEntry>,
        write_set_hashes: Vec<Hash32>,
    ) -> Self {
        let chunk_hashes: Vec<_> = bytes.chunks(BODY_CHUNK_BYTES).map(Hash32::digest).collect();
        let hash = EbHash::from_chunk_hashes(&chunk_hashes);
        Self(Arc::new(ManifestContent {
            hash,
            chunk_hashes,
            bytes,
            entries,
            write_set_hashes,
        }))
    }

    /// Returns the hashes of consecutive chunks of [`BODY_CHUNK_BYTES`].
    pub fn chunk_hashes(&self) -> &[Hash32] {
        &self.0.chunk_hashes
    }

    /// Returns the encoding that the hash covers.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Returns the endorser block's hash.
    pub fn hash(&self) -> EbHash {
        self.0.hash
    }

    /// Returns the entries in ledger order.
    pub fn entries(&self) -> &[ManifestEntry] {
        &self.0.entries
    }

    /// Returns the hash of the write set of each segment. Voters check them, so a certificate
    /// lets a node that is far behind apply the write set before it has the bundles.
    pub fn write_set_hashes(&self) -> &[Hash32] {
        &self.0.write_set_hashes
    }

    /// Iterates over the entries of each write set segment.
    pub fn iter_segments(&self) -> impl Iterator<Item = &[ManifestEntry]> {
        split_segments(self.entries())
    }

    /// Returns the number of selected transactions.
    pub fn count_transactions(&self) -> usize {
        let entries = self.entries().iter();
        entries.map(|entry| entry.selection.count_ones()).sum()
    }
}

/// Splits `entries` into the longest non-empty runs whose bundles can expand to at most
/// [`MAX_SEGMENT_TRANSACTION_BYTES`].
pub(crate) fn split_segments(
    mut entries: &[ManifestEntry],
) -> impl Iterator<Item = &[ManifestEntry]> {
    iter::from_fn(move || {
        let mut total_bytes = 0;
        let fitting = entries.iter().take_while(|entry| {
            let max_bytes =
                u64::from(entry.bundle_bytes).saturating_mul(Bundle::MAX_EXPANSION.into());
            total_bytes = max_bytes.saturating_add(total_bytes);
            total_bytes <= MAX_SEGMENT_TRANSACTION_BYTES
        });
        let count = fitting.count().max(1);
        entries.split_off(..count)
    })
}

impl_byte_string_codec!(Manifest);
