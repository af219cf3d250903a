//! Describes a body by references to bundles, from which a node restores chunks instead of receiving them.
//!
//! An outline is only a hint: each restored chunk is checked against its hash in the header. The
//! producer signs it, so that a node can relay it before it has the body, and no relay can forge one.
//!
//! An outline does not help a body of unseen transactions, so the budget for Δ cannot rely on it.

use std::{iter, ops::Range};

use bytes::Bytes;
use foldhash::HashMap;
use minicbor::{CborLen, Decode, Encode, bytes::ByteSlice};
use surge_consensus::{
    BODY_CHUNK_BYTES, BlockBody, BlockHash, Bundle, Header, MAX_BUNDLE_BYTES,
    MAX_BUNDLE_TRANSACTIONS, StakeDistribution,
};
use surge_crypto::{Hash32, codec, ed25519};

use crate::diffusion::ShortId;

/// The transaction index of a reference to a transaction that is in no bundle.
const UNBUNDLED_INDEX: usize = u8::MAX as usize;
const _: () =
    assert!(MAX_BUNDLE_TRANSACTIONS <= UNBUNDLED_INDEX && MAX_BUNDLE_BYTES <= u16::MAX as usize);
/// An outline is flooded, so it may take one chunk, or the body's size divided by this if that is more.
const BODY_SIZE_DIVISOR: usize = 16;

/// A bundle's short id (40 bits), a transaction's index in it (8), and the transaction's size in the
/// body (16). The sizes locate each transaction even if earlier ones are missing.
#[derive(Clone, Copy, Debug, Encode, Decode, CborLen)]
#[cbor(transparent)]
struct TransactionReference(#[n(0)] u64);

impl TransactionReference {
    fn new((bundle_id, index): (ShortId, usize), size: u16) -> Self {
        Self(bundle_id.0 << 24 | (index as u64) << 16 | u64::from(size))
    }

    fn bundle_id(self) -> ShortId {
        ShortId(self.0 >> 24)
    }

    fn transaction_index(self) -> usize {
        usize::from((self.0 >> 16) as u8)
    }

    fn size(self) -> usize {
        usize::from(self.0 as u16)
    }
}

/// A body whose transactions are replaced by references, signed with its producer's node key.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct BodyOutline {
    /// The bytes before the first transaction, which hold the commits. Empty if they do not fit.
    #[cbor(n(0), with = "surge_crypto::codec::bytes")]
    prefix: Bytes,
    #[n(1)]
    references: Vec<TransactionReference>,
    #[n(2)]
    signature: ed25519::Signature,
}

impl BodyOutline {
    /// Describes the body of the block `block_hash` by references to `bundles`. Returns `None` if the
    /// body is flooded itself, if `bundles` restore no chunk, or if the outline would be too large.
    pub fn sign(
        node_key: &ed25519::SecretKey,
        block_hash: BlockHash,
        body: &BlockBody,
        bundles: &[Bundle],
    ) -> Option<Self> {
        let chunk_count = BlockBody::count_data_chunks(body.size());
        if chunk_count <= 1 {
            return None;
        }
        let references = create_references(body, bundles)?;
        let prefix_bytes = count_prefix_bytes(body.size(), &references)?;
        let outlines = [body.bytes().slice(..prefix_bytes), Bytes::new()]
            .into_iter()
            .map(|prefix| {
                let digest = compute_signing_digest(block_hash, &prefix, &references);
                Self {
                    prefix,
                    references: references.clone(),
                    signature: node_key.sign(digest.as_ref()),
                }
            });
        outlines
            .filter(|outline| outline.is_within_size_limit(body.size()))
            .find(|outline| (0..chunk_count).any(|index| outline.covers_chunk(body.size(), index)))
    }

    /// Returns whether the issuer of `header` has signed the outline, and its size is within the limit.
    pub(super) fn is_authentic(&self, stake: &StakeDistribution, header: &Header) -> bool {
        let is_signer = |node_key: ed25519::PublicKey| {
            let digest = compute_signing_digest(header.hash(), &self.prefix, &self.references);
            node_key.verify(digest.as_ref(), &self.signature).is_ok()
        };
        let issuer = stake.get_pool(&header.issuer());
        self.is_within_size_limit(header.body_bytes)
            && issuer.and_then(|pool| pool.node_key).is_some_and(is_signer)
    }

    /// Returns whether a node that has all the referenced bundles can restore the data chunk `index`.
    pub(super) fn covers_chunk(&self, body_bytes: u32, index: usize) -> bool {
        self.iter_parts(body_bytes, index)
            .all(|(reference, _)| match reference {
                Some(reference) => reference.transaction_index() != UNBUNDLED_INDEX,
                None => !self.prefix.is_empty(),
            })
    }

    /// Returns the data chunk `index`, unverified, or `None` if a part of it is missing.
    pub(super) fn restore_chunk(
        &self,
        body_bytes: u32,
        index: usize,
        find_bundle: impl Fn(ShortId) -> Option<Bundle>,
    ) -> Option<Bytes> {
        let mut chunk = Vec::with_capacity(BODY_CHUNK_BYTES);
        for (reference, range) in self.iter_parts(body_bytes, index) {
            let Some(reference) = reference else {
                chunk.extend_from_slice(self.prefix.get(range)?);
                continue;
            };
            let bundle = find_bundle(reference.bundle_id())?;
            let transaction = bundle.transactions().get(reference.transaction_index())?;
            chunk.extend_from_slice(codec::encode::<ByteSlice>(transaction[..].into()).get(range)?);
        }
        Some(chunk.into())
    }

    /// Iterates over the parts of the data chunk `index`: ranges of transactions, or of the prefix.
    fn iter_parts(
        &self,
        body_bytes: u32,
        index: usize,
    ) -> impl Iterator<Item = (Option<TransactionReference>, Range<usize>)> {
        let prefix_bytes = count_prefix_bytes(body_bytes, &self.references).unwrap_or(0);
        let transactions =
            (self.references.iter()).map(|&reference| (Some(reference), reference.size()));
        let mut offset = 0;
        iter::once((None, prefix_bytes))
            .chain(transactions)
            .filter_map(move |(reference, size)| {
                let [start, end] = [index, index + 1]
                    .map(|index| (index * BODY_CHUNK_BYTES).saturating_sub(offset).min(size));
                offset += size;
                (start < end).then_some((reference, start..end))
            })
    }

    fn is_within_size_limit(&self, body_bytes: u32) -> bool {
        minicbor::len(self) <= BODY_CHUNK_BYTES.max(body_bytes as usize / BODY_SIZE_DIVISOR)
    }
}

fn create_references(body: &BlockBody, bundles: &[Bundle]) -> Option<Vec<TransactionReference>> {
    let mut locations = HashMap::default();
    for bundle in bundles {
        for (index, transaction) in bundle.transactions().iter().enumerate() {
            let location = (ShortId::from(bundle.hash()), index);
            locations.entry(transaction).or_insert(location);
        }
    }
    let create_reference = |transaction: &Bytes| {
        let location = locations.get(transaction).copied();
        let size = minicbor::len(<&ByteSlice>::from(&transaction[..]));
        Some(TransactionReference::new(
            location.unwrap_or((ShortId(0), UNBUNDLED_INDEX)),
            size.try_into().ok()?,
        ))
    };
    body.transactions().iter().map(create_reference).collect()
}

/// Returns `None` if `references` exceed `body_bytes`.
fn count_prefix_bytes(body_bytes: u32, references: &[TransactionReference]) -> Option<usize> {
    (body_bytes as usize).checked_sub(references.iter().map(|reference| reference.size()).sum())
}

fn compute_signing_digest(
    block_hash: BlockHash,
    prefix: &[u8],
    references: &[TransactionReference],
) -> Hash32 {
    let fields = (block_hash, <&ByteSlice>::from(prefix), references);
    Hash32::digest_parts("surge/outline", &[&codec::encode(&fields)])
}
