//! Lossless compression of the transactions of one bundle, in two stages.
//!
//! 1. [`encode_transactions`] replaces each long string by a marker. The string moves to a stream of
//!    literals, or is omitted because the bundle implies it, or becomes a *shared* string: one that
//!    the receiver probably has, so that a short prefix of its hash can stand for it.
//! 2. [`compress_symbols`] range-codes what remains: CBOR heads, numbers and markers.
//!
//! Decoding needs the shared strings, but no other state. Its result is part of the validity rules, so
//! the format of a released protocol version never changes. `syntax.rs` and `entropy` define it.
// A panic on a peer's input would stop every node at once.
#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::panic,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

mod decoder;
mod dictionary;
mod encoder;
mod entropy;
mod implied_hashes;
mod syntax;
mod tokens;

pub use self::decoder::decode_transactions;
pub use self::dictionary::{Dictionary, Reference, Retention, Update};
pub use self::encoder::{EncodedTransactions, encode_transactions};
pub use self::entropy::{compress_symbols, decompress_symbols};
pub use self::tokens::visit_reusable_strings;

/// The namespaces of shared strings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StringKind {
    /// The id of the transaction that created an input.
    TransactionId,
    /// A key, a credential, a script or any other string that may recur.
    Reusable,
}

impl StringKind {
    pub const ALL: [Self; 2] = [Self::TransactionId, Self::Reusable];
}

/// Transactions without their shared strings.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Streams<T> {
    /// The input of [`compress_symbols`].
    pub symbols: T,
    /// Literals of the sizes of hashes, keys and signatures, which do not compress.
    pub random_literals: T,
    /// All other literals.
    pub other_literals: T,
}
