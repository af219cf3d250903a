//! Manifests: an endorser block's list of bundles and of the transactions selected from each.

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use surge_crypto::Sealed;

use crate::format::{check_size, impl_byte_string_codec};
use crate::{Bitmap, BundleHash, EbHash, FormatError};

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
    /// Iterates over the selected elements of `transactions`, which are those of the bundle.
    pub fn select_from<'a, T>(&'a self, transactions: &'a [T]) -> impl Iterator<Item = &'a T> {
        self.selection.iter_ones().filter_map(|index| transactions.get(index))
    }
}

/// The entries of an endorser block in ledger order, with their exact bytes. Cloning it is cheap.
///
/// A bundle appears in several entries when dependencies interleave it with other bundles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest(Sealed<Vec<ManifestEntry>>);

impl Manifest {
    /// Encodes a manifest. Peers reject it if it exceeds [`MAX_MANIFEST_BYTES`].
    pub fn new(entries: Vec<ManifestEntry>) -> Self {
        Self(Sealed::new(entries))
    }

    /// Decodes the result of [`Manifest::bytes`].
    pub fn from_bytes(bytes: Bytes) -> Result<Self, FormatError> {
        check_size(&bytes, MAX_MANIFEST_BYTES)?;
        Ok(Self(Sealed::from_bytes(bytes)?))
    }

    /// Returns the encoding that the hash covers.
    pub fn bytes(&self) -> &Bytes {
        self.0.bytes()
    }

    /// Returns the endorser block's hash.
    pub fn hash(&self) -> EbHash {
        EbHash(self.0.digest())
    }

    /// Returns the entries in ledger order.
    pub fn entries(&self) -> &[ManifestEntry] {
        &self.0
    }
}

impl_byte_string_codec!(Manifest);
