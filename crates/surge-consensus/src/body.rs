//! Ranking block bodies: certificates of endorser blocks, then the block's own transactions.

mod parity;

use std::sync::Arc;

use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash32, codec, impl_byte_string_codec};

use crate::format::{
    borrow_transactions, check_canonical, check_size, saturate_size, slice_transactions,
};
use crate::{Announcement, Certificate, FormatError, Header};

/// Size of every body chunk but the last.
pub const BODY_CHUNK_BYTES: usize = 4_096;
/// Upper bound of the parameter `max_body_bytes`.
pub const MAX_BODY_BYTES: usize = 64 * BODY_CHUNK_BYTES;
/// Most bytes that the encoding of a body or bundle adds for one transaction.
pub const TRANSACTION_FRAMING_BYTES: usize = 3;

/// Adds a certified endorser block to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct EbCommit {
    /// The announcement that was voted on.
    #[n(0)]
    pub announcement: Announcement,
    /// The votes of the committee of the anchor's epoch.
    #[n(1)]
    pub certificate: Certificate,
}

#[derive(Debug, Default, PartialEq, Eq)]
struct BodyContent {
    bytes: Bytes,
    commits: Vec<EbCommit>,
    transactions: Vec<Bytes>,
}

/// A body with its exact bytes. Cloning it is cheap. The default is the empty body, of zero bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockBody(Arc<BodyContent>);

impl BlockBody {
    /// Encodes a body.
    pub fn new(commits: Vec<EbCommit>, transactions: Vec<Bytes>) -> Self {
        if commits.is_empty() && transactions.is_empty() {
            return Self::default();
        }
        let bytes = codec::encode(&(&commits, borrow_transactions(&transactions))).into();
        // Copies release the bundles that `transactions` may be slices of.
        let transactions = transactions
            .iter()
            .map(|bytes| Bytes::copy_from_slice(bytes))
            .collect();
        Self(Arc::new(BodyContent {
            bytes,
            commits,
            transactions,
        }))
    }

    /// Decodes the result of [`BlockBody::bytes`].
    pub fn from_bytes(bytes: Bytes) -> Result<Self, FormatError> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        check_size(&bytes, MAX_BODY_BYTES)?;
        let decoded: (Vec<EbCommit>, Vec<&ByteSlice>) = codec::decode(&bytes)?;
        check_canonical(&decoded, &bytes)?;
        let (commits, transactions) = (decoded.0, slice_transactions(&bytes, &decoded.1));
        Ok(Self(Arc::new(BodyContent {
            bytes,
            commits,
            transactions,
        })))
    }

    /// Returns the space for transactions in a body that has `commits`. Each transaction takes
    /// its size plus [`TRANSACTION_FRAMING_BYTES`].
    pub fn compute_transaction_capacity(commits: &[EbCommit], max_body_bytes: u64) -> u64 {
        /// The outer array's header and the longest header of the transaction array.
        const ARRAY_HEADER_BYTES: usize = 1 + 3;
        max_body_bytes
            .saturating_sub(minicbor::len(commits).saturating_add(ARRAY_HEADER_BYTES) as u64)
    }

    /// Returns how many leading `commits` fit in a body.
    pub fn count_fitting_commits(commits: &[EbCommit], max_body_bytes: u64) -> usize {
        (1..=commits.len())
            .filter_map(|count| commits.get(..count))
            .take_while(|prefix| Self::compute_transaction_capacity(prefix, max_body_bytes) > 0)
            .count()
    }

    /// Returns the encoding that the header's chunk hashes cover.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Returns the size of the encoding.
    pub fn size(&self) -> u32 {
        saturate_size(self.0.bytes.len())
    }

    /// Returns the committed endorser blocks in ledger order.
    pub fn commits(&self) -> &[EbCommit] {
        &self.0.commits
    }

    /// Returns the block's own transactions, which follow those of its endorser blocks.
    pub fn transactions(&self) -> &[Bytes] {
        &self.0.transactions
    }

    /// Returns whether `header` commits to this body.
    pub fn matches(&self, header: &Header) -> bool {
        self.size() == header.body_bytes
            && self.iter_chunk_hashes().eq(header
                .body_chunk_hashes
                .iter()
                .take(Self::count_data_chunks(self.size()))
                .copied())
    }

    pub(crate) fn iter_chunk_hashes(&self) -> impl Iterator<Item = Hash32> {
        self.0.bytes.chunks(BODY_CHUNK_BYTES).map(Hash32::digest)
    }
}

impl_byte_string_codec!(BlockBody);
