//! Hashes, signatures, VRF, KES and the CBOR helpers that every format uses.
//!
//! Each scheme is a thin wrapper that gives a library's types one CBOR form (a byte string) and
//! one text form (hex), and closes the gaps in that library's checks. Secret keys are erased when
//! dropped and are never printed by `Debug`.

pub mod bls;
pub mod codec;
pub mod ed25519;
mod error;
mod hash;
pub mod kes;
mod lattice_hash;
mod macros;
mod sealed;
pub mod vrf;

pub use error::CryptoError;
pub use hash::{Hash28, Hash32};
pub use lattice_hash::LatticeHash;
pub use sealed::Sealed;

/// Paths that the exported macros expand to.
#[doc(hidden)]
pub mod macro_support {
    pub use {const_hex, hex, minicbor, serde};
}
