//! Bundles: signed, expiring batches of transactions, and the unit of diffusion and storage.

mod abridged;
mod coded;
pub mod compressed;
mod packing;
mod payload;
mod zstandard;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use parking_lot::Mutex;
use surge_codec::Dictionary;
use surge_crypto::{Hash32, codec, ed25519, impl_byte_string_codec};
use surge_ledger::{
    MAX_TRANSACTION_BYTES, ProtocolVersion, Rules, Slot, TransactionError, VerifiedTransaction,
    verify_transactions,
};

use self::abridged::Abridgement;
pub use self::abridged::{AbridgedBundle, HashPrefix};
use self::coded::CodedPayload;
use self::payload::{Payload, PayloadFormat, pack_transactions, unpack_transactions};
use crate::format::{
    borrow_transactions, check_canonical, check_size, saturate_size, slice_transactions,
};
use crate::{BundleHash, ChainConfig, FormatError, TRANSACTION_FRAMING_BYTES};

/// Most bytes of a bundle other than its transactions and their framing.
pub const BUNDLE_OVERHEAD_BYTES: usize = 115;
/// Maximum size of an encoded bundle. It fits one transaction of the largest size.
pub const MAX_BUNDLE_BYTES: usize =
    BUNDLE_OVERHEAD_BYTES + TRANSACTION_FRAMING_BYTES + MAX_TRANSACTION_BYTES;

/// Maximum number of transactions in a bundle.
pub const MAX_BUNDLE_TRANSACTIONS: usize = 128;

/// Why a well-formed bundle is invalid.
#[derive(Clone, Debug, thiserror::Error)]
pub enum BundleError {
    #[error("the bundle has {0} transactions; it must have 1 to {MAX_BUNDLE_TRANSACTIONS}")]
    TransactionCount(usize),
    #[error("the origin's signature is invalid")]
    InvalidSignature,
    #[error("transaction {index} of the bundle is invalid: {error}")]
    InvalidTransaction {
        index: usize,
        error: TransactionError,
    },
}

/// What the origin signs.
#[derive(Encode, Decode, CborLen)]
struct BundleFields<'a> {
    #[n(0)]
    origin: ed25519::PublicKey,
    #[n(1)]
    slot: Slot,
    #[n(2)]
    is_urgent: bool,
    #[b(3)]
    payload: Payload<'a>,
    #[n(4)]
    queue_report: Option<QueueReport>,
}

/// The queue of a bundle's origin. No rule depends on it. Nodes weigh it by the bytes that EBs select.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct QueueReport {
    /// The predicted wait of a new transaction for its release.
    #[n(0)]
    pub wait_s: u8,
    /// The lowest admitted fee beyond the minimum, in units of 16 lovelace per byte.
    #[n(1)]
    pub floor: u16,
}

/// What an origin states besides its transactions.
#[derive(Clone, Copy, Debug, Default)]
pub struct BundleMarks {
    /// See [`Bundle::is_urgent`].
    pub is_urgent: bool,
    /// See [`Bundle::queue_report`].
    pub queue_report: Option<QueueReport>,
}

impl From<bool> for BundleMarks {
    fn from(is_urgent: bool) -> Self {
        Self {
            is_urgent,
            queue_report: None,
        }
    }
}

impl BundleFields<'_> {
    fn compute_signing_digest(&self, config: &ChainConfig) -> Hash32 {
        config.compute_signing_digest("surge/bundle", &codec::encode(self))
    }
}

/// It omits the encoding, so that an origin's bundle shares the bytes of its admitted transactions.
#[derive(Debug)]
struct BundleContent {
    size: u32,
    /// The length of the signed encoding.
    signed_size: u32,
    /// The signed payload, unless it is plain.
    payload: Option<(PayloadFormat, Box<[u8]>)>,
    /// The form in which peers exchange a bundle that has shared strings.
    abridgement: Mutex<Option<Arc<Abridgement>>>,
    /// The form in which peers exchange a bundle whose payload is plain.
    compressed_bytes: Mutex<Option<Box<[u8]>>>,
    hash: BundleHash,
    origin: ed25519::PublicKey,
    slot: Slot,
    is_urgent: bool,
    queue_report: Option<QueueReport>,
    is_conforming: bool,
    has_plutus_v1_witness: OnceLock<bool>,
    transactions: Vec<Bytes>,
    signature: ed25519::Signature,
}

/// A well-formed bundle, whose signatures are not necessarily valid. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct Bundle(Arc<BundleContent>);

impl Bundle {
    /// Most bytes of transactions per byte of [`Bundle::size`].
    pub const MAX_EXPANSION: u32 = 4;
    /// The same for a bundle that is not coded.
    const MAX_PACKED_EXPANSION: u32 = 2;

    /// Signs a bundle with a node key. Peers reject it if it exceeds [`MAX_BUNDLE_BYTES`].
    pub fn sign(
        config: &ChainConfig,
        key: &ed25519::SecretKey,
        slot: Slot,
        is_urgent: bool,
        transactions: Vec<Bytes>,
    ) -> Self {
        let payload = Payload::Plain(borrow_transactions(&transactions));
        Self::sign_payload(config, key, slot, is_urgent.into(), payload, &transactions)
    }

    /// Does what [`Bundle::sign`] does, in the packed form if `version` permits that.
    pub fn sign_for_version(
        config: &ChainConfig,
        version: ProtocolVersion,
        key: &ed25519::SecretKey,
        slot: Slot,
        marks: impl Into<BundleMarks>,
        transactions: Vec<Bytes>,
    ) -> Self {
        let mut marks: BundleMarks = marks.into();
        if version.rules().has_packed_bundles
            && let Some(frame) = pack_transactions(&transactions)
        {
            let is_permitted = |report: &QueueReport| {
                version.rules().has_queue_reports
                    && frame.len().saturating_add(minicbor::len(report))
                        <= const { MAX_BUNDLE_BYTES - BUNDLE_OVERHEAD_BYTES }
            };
            marks.queue_report = marks.queue_report.filter(is_permitted);
            let payload = Payload::Compressed(PayloadFormat::Packed, &frame);
            return Self::sign_payload(config, key, slot, marks, payload, &transactions);
        }
        Self::sign(config, key, slot, marks.is_urgent, transactions)
    }

    /// Does what [`Bundle::sign_for_version`] does, in the coded form if `version` permits that and it fits.
    pub fn sign_with_dictionary(
        config: &ChainConfig,
        version: ProtocolVersion,
        key: &ed25519::SecretKey,
        slot: Slot,
        marks: BundleMarks,
        transactions: Vec<Bytes>,
        dictionary: &Dictionary,
    ) -> Self {
        if version.rules().has_coded_bundles
            && let Some(bytes) = CodedPayload::encode_transactions(&transactions, dictionary)
        {
            let payload = Payload::Compressed(PayloadFormat::Coded, &bytes);
            let bundle = Self::sign_payload(config, key, slot, marks, payload, &transactions);
            if bundle.check_sizes().is_ok() {
                return bundle;
            }
        }
        Self::sign_for_version(config, version, key, slot, marks, transactions)
    }

    fn sign_payload(
        config: &ChainConfig,
        key: &ed25519::SecretKey,
        slot: Slot,
        marks: BundleMarks,
        payload: Payload,
        transactions: &[Bytes],
    ) -> Self {
        let fields = BundleFields {
            origin: key.public_key(),
            slot,
            is_urgent: marks.is_urgent,
            payload,
            queue_report: marks.queue_report,
        };
        let signature = key.sign(fields.compute_signing_digest(config).as_ref());
        let bytes = codec::encode(&(&fields, signature));
        Self::new(&bytes, &fields, transactions.to_vec(), signature, true)
    }

    /// Decodes the result of [`Bundle::to_bytes`].
    pub fn from_bytes(bytes: Bytes) -> Result<Self, FormatError> {
        check_size(&bytes, MAX_BUNDLE_BYTES)?;

        let decoded: (BundleFields, ed25519::Signature) = codec::decode(&bytes)?;
        check_canonical(&decoded, &bytes)?;
        let (fields, signature) = decoded;
        let (transactions, is_conforming) = match &fields.payload {
            Payload::Plain(transactions) => (slice_transactions(&bytes, transactions), true),
            Payload::Compressed(PayloadFormat::Coded, bytes) => CodedPayload::from_bytes(bytes)
                .and_then(|payload| payload.decode_transactions(&payload.frame.decompress()?))
                .map(|transactions| (transactions, true))
                .ok_or(FormatError::PackedPayload)?,
            Payload::Compressed(PayloadFormat::Packed, frame) => unpack_transactions(frame)
                .filter(|(transactions, _)| {
                    count_transaction_bytes(transactions) <= MAX_BUNDLE_BYTES
                })
                .ok_or(FormatError::PackedPayload)?,
        };
        let bundle = Self::new(&bytes, &fields, transactions, signature, is_conforming);
        bundle.check_sizes().map(|()| bundle)
    }

    /// References can be longer than their strings, and peers reject either form beyond the limit.
    fn check_sizes(&self) -> Result<(), FormatError> {
        let (actual, maximum) = (
            self.0.signed_size.max(self.size()) as usize,
            MAX_BUNDLE_BYTES,
        );
        ensure!(actual <= maximum, FormatError::TooLarge { actual, maximum });
        Ok(())
    }

    /// `bytes` is the encoding of `fields` and `signature`, and `transactions` equals those of `fields`.
    fn new(
        bytes: &[u8],
        fields: &BundleFields,
        transactions: Vec<Bytes>,
        signature: ed25519::Signature,
        is_conforming: bool,
    ) -> Self {
        let (size, max_expansion) = match fields.payload {
            Payload::Compressed(PayloadFormat::Coded, payload) => {
                let payload = codec::decode::<CodedPayload>(payload);
                let size = payload.map(|payload| payload.compute_abridged_size(bytes.len()));
                (size.unwrap_or(bytes.len()), Self::MAX_EXPANSION)
            }
            _ => (bytes.len(), Self::MAX_PACKED_EXPANSION),
        };
        let min_size =
            saturate_size(count_transaction_bytes(&transactions)).div_ceil(max_expansion);
        Self(Arc::new(BundleContent {
            size: saturate_size(size).max(min_size),
            signed_size: saturate_size(bytes.len()),
            payload: match fields.payload {
                Payload::Plain(_) => None,
                Payload::Compressed(format, bytes) => Some((format, bytes.into())),
            },
            abridgement: Mutex::default(),
            compressed_bytes: Mutex::default(),
            hash: BundleHash(Hash32::digest(bytes)),
            origin: fields.origin,
            slot: fields.slot,
            is_urgent: fields.is_urgent,
            queue_report: fields.queue_report,
            is_conforming,
            has_plutus_v1_witness: OnceLock::new(),
            transactions,
            signature,
        }))
    }

    fn get_fields(&self) -> BundleFields<'_> {
        BundleFields {
            origin: self.0.origin,
            slot: self.0.slot,
            is_urgent: self.0.is_urgent,
            queue_report: self.0.queue_report,
            payload: match &self.0.payload {
                Some((format, bytes)) => Payload::Compressed(*format, bytes),
                None => Payload::Plain(borrow_transactions(self.transactions())),
            },
        }
    }

    /// Returns the encoding that the hash covers.
    pub fn to_bytes(&self) -> Bytes {
        codec::encode(&(self.get_fields(), self.0.signature)).into()
    }

    /// Returns the bundle's identifier.
    pub fn hash(&self) -> BundleHash {
        self.0.hash
    }

    /// Returns whether the bundle is packed or coded, which version 1 does not permit.
    pub fn is_packed(&self) -> bool {
        self.0.payload.is_some()
    }

    /// Returns whether the bundle has the format of protocol version 5.
    pub fn is_coded(&self) -> bool {
        matches!(self.0.payload, Some((PayloadFormat::Coded, _)))
    }

    /// Returns whether nodes relay and vote for a bundle of this format under `rules`.
    pub fn has_permitted_format(&self, rules: Rules) -> bool {
        (rules.has_packed_bundles || !self.is_packed())
            && (rules.has_coded_bundles || !self.is_coded())
            && (rules.has_queue_reports || self.queue_report().is_none())
            && (rules.has_plutus_v1 || !self.has_plutus_v1_witness())
            && self.is_conforming()
    }

    /// Returns whether a transaction has a Plutus V1 witness. A node that implements only protocol
    /// version 4 bans the sender of such a bundle.
    pub fn has_plutus_v1_witness(&self) -> bool {
        let mut transactions = self.transactions().iter();
        *(self.0.has_plutus_v1_witness)
            .get_or_init(|| transactions.any(|bytes| surge_ledger::has_plutus_v1_witness(bytes)))
    }

    /// Returns whether all Zstandard decoders agree on the payload. Any other bundle is valid only in
    /// an endorser block of protocol version 2, and this node neither selects nor votes for it.
    pub fn is_conforming(&self) -> bool {
        self.0.is_conforming
    }

    /// Returns the size that all limits and budgets count: that of the signed encoding with references in
    /// place of shared strings, but at least half that of the transactions, or a quarter if they are coded.
    pub fn size(&self) -> u32 {
        self.0.size
    }

    /// Returns the node key of the pool that claims to have signed the bundle.
    pub fn origin(&self) -> &ed25519::PublicKey {
        &self.0.origin
    }

    /// Returns the slot in which the origin claims to have signed the bundle.
    pub fn slot(&self) -> Slot {
        self.0.slot
    }

    /// Returns whether the origin marked the bundle as carrying high fees.
    pub fn is_urgent(&self) -> bool {
        self.0.is_urgent
    }

    /// Returns the origin's queue at the time of sealing, or `None` if its clients did not wait.
    pub fn queue_report(&self) -> Option<QueueReport> {
        self.0.queue_report
    }

    /// Returns whether the bundle is too old for an endorser block announced at `slot`.
    pub fn is_expired(&self, config: &ChainConfig, slot: Slot) -> bool {
        slot.saturating_sub(self.0.slot) > config.count_slots(config.lane.bundle_lifetime_ms)
    }

    /// Returns the encoded transactions.
    pub fn transactions(&self) -> &[Bytes] {
        &self.0.transactions
    }

    fn check_transaction_count(&self) -> Result<(), BundleError> {
        let count = self.transactions().len();
        ensure!(
            (1..=MAX_BUNDLE_TRANSACTIONS).contains(&count),
            BundleError::TransactionCount(count)
        );
        Ok(())
    }

    /// Verifies everything but the transactions.
    pub fn verify_signature(&self, config: &ChainConfig) -> Result<(), BundleError> {
        self.check_transaction_count()?;
        self.origin()
            .verify(
                self.get_fields().compute_signing_digest(config).as_ref(),
                &self.0.signature,
            )
            .map_err(|_| BundleError::InvalidSignature)
    }
}

fn count_transaction_bytes(transactions: &[Bytes]) -> usize {
    transactions.iter().map(Bytes::len).sum()
}

impl PartialEq for Bundle {
    fn eq(&self, other: &Self) -> bool {
        self.hash() == other.hash()
    }
}

impl Eq for Bundle {}

impl_byte_string_codec!(Bundle, |bundle| &bundle.to_bytes(), |bytes| {
    Self::from_bytes(Bytes::copy_from_slice(bytes))
});

/// A bundle whose origin signature and transactions have passed every stateless check.
#[derive(Clone, Debug)]
pub struct VerifiedBundle {
    /// The encoded bundle.
    pub bundle: Bundle,
    /// Its transactions, in order.
    pub transactions: Vec<Arc<VerifiedTransaction>>,
}

/// Verifies each bundle, with one signature batch for all origins and one for all transactions.
///
/// One invalid transaction makes its bundle invalid, because the origin has verified each one.
pub fn verify_bundles(
    config: &ChainConfig,
    bundles: &[Bundle],
) -> Vec<Result<Arc<VerifiedBundle>, BundleError>> {
    let digests = Vec::from_iter(
        bundles
            .iter()
            .map(|bundle| bundle.get_fields().compute_signing_digest(config)),
    );
    let signatures = bundles
        .iter()
        .zip(&digests)
        .map(|(bundle, digest)| (bundle.origin(), digest.as_ref(), &bundle.0.signature));
    let is_batch_valid = ed25519::verify_batch(signatures).is_ok();
    let authenticated: Vec<Result<&Bundle, BundleError>> = bundles
        .iter()
        .map(|bundle| match is_batch_valid {
            true => bundle.check_transaction_count().map(|()| bundle),
            false => bundle.verify_signature(config).map(|()| bundle),
        })
        .collect();
    let encoded: Vec<Bytes> = authenticated
        .iter()
        .flatten()
        .flat_map(|bundle| bundle.transactions())
        .cloned()
        .collect();
    let mut results = verify_transactions(&encoded).into_iter();
    let assemble_bundle = |bundle: Result<&Bundle, BundleError>| {
        let bundle = bundle?.clone();
        // Collected first, so that an early error cannot leave results for the next bundle.
        let own_results: Vec<_> = results.by_ref().take(bundle.transactions().len()).collect();
        // A plain bundle has the stateless rules of version 1, whatever the version of its EB.
        let check_version = |transaction: Arc<VerifiedTransaction>| match bundle.is_packed() {
            false => transaction
                .check_version(ProtocolVersion::V1)
                .map(|()| transaction),
            true => Ok(transaction),
        };
        let transactions = own_results
            .into_iter()
            .enumerate()
            .map(|(index, result)| {
                result
                    .and_then(check_version)
                    .map_err(|error| BundleError::InvalidTransaction { index, error })
            })
            .collect::<Result<_, _>>()?;
        Ok(Arc::new(VerifiedBundle {
            bundle,
            transactions,
        }))
    };
    authenticated.into_iter().map(assemble_bundle).collect()
}
