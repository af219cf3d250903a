//! Blake2b hashes in the two sizes that Cardano uses.

use pallas_crypto::hash::Hasher;

use crate::macros::define_byte_array;

define_byte_array!(
    /// A Blake2b-256 hash.
    #[derive(Default)]
    Hash32, 32
);

define_byte_array!(
    /// A Blake2b-224 hash, which identifies a key or a script.
    #[derive(Default)]
    Hash28, 28
);

impl Hash32 {
    /// Hashes `bytes`.
    pub fn digest(bytes: &[u8]) -> Self {
        Self(*Hasher::<256>::hash(bytes))
    }

    /// Hashes `domain` and `parts`, each with a length prefix, so that different arguments never
    /// have the same preimage.
    pub fn digest_parts(domain: &str, parts: &[&[u8]]) -> Self {
        let mut hasher = Hasher::<256>::new();
        for part in std::iter::once(&domain.as_bytes()).chain(parts) {
            hasher.input(&(part.len() as u64).to_be_bytes());
            hasher.input(part);
        }
        Self(*hasher.finalize())
    }
}

impl Hash28 {
    /// Hashes `bytes`.
    pub fn digest(bytes: &[u8]) -> Self {
        Self(*Hasher::<224>::hash(bytes))
    }
}
