//! Validation of a complete endorser block against a ledger state.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use surge_crypto::Hash32;
use surge_ledger::{
    BatchRecord, Epoch, Lane, LedgerBatch, LedgerDiff, LedgerState, Slot, TransactionError,
    TransactionId, VerifiedTransaction, Work, WriteSetError, WriteSetSegment, hash_write_set,
    parallel,
};

use crate::format::saturate_size;
use crate::manifest::split_segments;
use crate::{
    BundleHash, ChainConfig, EbReference, EpochContext, MAX_MANIFEST_BYTES, Manifest,
    ManifestEntry, Parameters, VerifiedBundle,
};

/// Hashing this many takes about 2 ms, which pays for waking a thread.
const MIN_SEGMENTS_PER_THREAD: usize = 8;

/// Why an endorser block is invalid.
#[derive(Clone, Debug, thiserror::Error)]
pub enum EbError {
    #[error("manifest_bytes is {0}; the maximum is {MAX_MANIFEST_BYTES}")]
    ManifestTooLarge(u32),
    #[error("the manifest has no entry")]
    Empty,
    #[error("{actual} bundles were supplied for {expected} manifest entries")]
    BundleCount { actual: usize, expected: usize },
    #[error("manifest entry {0} differs from its bundle in hash, size or transaction count")]
    EntryMismatch(usize),
    #[error("manifest entry {0} selects no transaction")]
    EmptyEntry(usize),
    #[error("bundle {bundle} of slot {bundle_slot} has expired at slot {slot}")]
    ExpiredBundle {
        bundle: BundleHash,
        bundle_slot: Slot,
        slot: Slot,
    },
    #[error("the announcement declares {declared:?}, but the data is {actual:?}")]
    ReferenceMismatch {
        declared: Box<EbReference>,
        actual: Box<EbReference>,
    },
    #[error("the endorser block references {actual} bytes; the maximum is {maximum}")]
    TooLarge { actual: u64, maximum: u64 },
    #[error("transaction {id} is invalid: {error}")]
    InvalidTransaction {
        id: TransactionId,
        error: Box<TransactionError>,
    },
    #[error("valid_until is {actual:?}; the earliest TTL of the transactions is {expected:?}")]
    ValidUntil {
        actual: Option<Slot>,
        expected: Option<Slot>,
    },
    #[error("valid_until is {actual}; the minimum is {minimum}")]
    ExpiresTooSoon { actual: Slot, minimum: Slot },
    #[error("the origin of bundle {0} is not the node key of a pool")]
    UnregisteredOrigin(BundleHash),
    #[error("bundle {0} is packed, which requires protocol version 2")]
    PackedBundle(BundleHash),
    #[error("bundle {0} is coded, which requires protocol version 5")]
    CodedBundle(BundleHash),
    #[error("bundle {0} has a queue report, which requires protocol version 5")]
    QueueReport(BundleHash),
    #[error("bundle {0} has a Plutus V1 witness, which needs protocol version 5")]
    PlutusV1Witness(BundleHash),
    #[error(
        "bundle {0} has a nonconforming Zstandard frame, which only protocol version 2 permits"
    )]
    NonconformingBundle(BundleHash),
    #[error("write_set_hashes differs from the hashes of the selected transactions")]
    WriteSetHashes,
    #[error(transparent)]
    WriteSet(#[from] WriteSetError),
}

impl EbError {
    /// Returns the segment that a peer must send again. The endorser block may then be valid.
    pub fn get_mismatched_segment(&self) -> Option<&WriteSetSegment> {
        match self {
            Self::WriteSet(WriteSetError::Mismatch(segment)) => Some(segment),
            _ => None,
        }
    }
}

impl EbReference {
    /// Estimates the referenced bytes with their shared strings. Write sets, outputs and memory grow
    /// with that, and not with what the budget counts.
    pub fn estimate_unabridged_bytes(&self) -> u64 {
        let transaction_bytes = u64::from(self.transaction_bytes).saturating_mul(4) / 5;
        self.referenced_bytes().max(transaction_bytes)
    }

    /// Checks the declared sizes, which bound the download, against their limits.
    pub fn check_sizes(&self, parameters: &Parameters) -> Result<(), EbError> {
        let (actual, maximum) = (self.referenced_bytes(), parameters.max_eb_bytes);
        ensure!(actual <= maximum, EbError::TooLarge { actual, maximum });
        ensure!(
            self.manifest_bytes as usize <= MAX_MANIFEST_BYTES,
            EbError::ManifestTooLarge(self.manifest_bytes)
        );
        Ok(())
    }
}

/// A manifest with all the data that it references.
#[derive(Clone, Debug)]
pub struct EbData {
    /// The endorser block.
    pub manifest: Manifest,
    /// One bundle per manifest entry.
    pub bundles: Vec<Arc<VerifiedBundle>>,
    /// Empty, except at the producer.
    pub selection: SelectionRecord,
}

/// The batch in which a producer has applied the transactions of its endorser block, all with
/// checked scripts. The first validation takes it, and then need not apply them again.
#[derive(Clone, Debug, Default)]
pub struct SelectionRecord(Arc<Mutex<Option<BatchRecord>>>);

impl From<LedgerBatch> for SelectionRecord {
    fn from(batch: LedgerBatch) -> Self {
        Self(Arc::new(Some(batch.into_record()).into()))
    }
}

/// Sizes of a subset of an endorser block's bundles.
pub(crate) struct BundleTotals {
    /// Wire size, with each bundle counted once.
    pub bundle_bytes: u64,
    /// Size of the transactions selected from them.
    pub transaction_bytes: u64,
}

impl EbData {
    /// Creates the endorser block of `entries`, given one of `bundles` per entry.
    pub fn new(entries: Vec<ManifestEntry>, bundles: Vec<Arc<VerifiedBundle>>) -> Self {
        let write_set_hashes = hash_segments(&entries, &bundles);
        Self::from_manifest(Manifest::new(entries, write_set_hashes), bundles)
    }

    /// Joins `manifest` with one of `bundles` per entry, without checking that they match.
    pub fn from_manifest(manifest: Manifest, bundles: Vec<Arc<VerifiedBundle>>) -> Self {
        Self {
            manifest,
            bundles,
            selection: SelectionRecord::default(),
        }
    }

    /// Computes the hash and sizes that an announcement must declare.
    pub fn get_reference(&self) -> EbReference {
        let totals = self.compute_totals(|_| true);
        EbReference {
            hash: self.manifest.hash(),
            manifest_bytes: saturate_size(self.manifest.bytes().len()),
            bundle_bytes: saturate_size(totals.bundle_bytes),
            transaction_bytes: saturate_size(totals.transaction_bytes),
        }
    }

    /// Iterates over the selected transactions in ledger order.
    pub fn iter_transactions(&self) -> impl Iterator<Item = &Arc<VerifiedTransaction>> {
        let entries = self.manifest.entries().iter().zip(&self.bundles);
        entries.flat_map(|(entry, bundle)| entry.select_from(&bundle.transactions))
    }

    /// Returns a lower bound on the work of applying the selected transactions.
    pub fn estimate_application_work(&self) -> Work {
        self.iter_transactions()
            .map(|transaction| {
                transaction
                    .get_stateless_work()
                    .saturating_sub(transaction.get_verification_work())
            })
            .sum()
    }

    /// Computes the `valid_until` that an announcement under `parameters` must declare.
    pub fn compute_valid_until(&self, parameters: &Parameters) -> Option<Slot> {
        let ttls = self
            .iter_transactions()
            .filter_map(|transaction| transaction.ttl());
        ttls.min()
            .filter(|_| parameters.rules().has_eb_validity_bounds)
    }

    pub(crate) fn compute_totals(&self, is_counted: impl Fn(&BundleHash) -> bool) -> BundleTotals {
        let mut totals = BundleTotals {
            bundle_bytes: 0,
            transaction_bytes: 0,
        };
        let mut counted_bundles = HashSet::with_capacity(self.bundles.len());
        let entries = self.manifest.entries().iter().zip(&self.bundles);
        for (entry, bundle) in entries.filter(|(entry, _)| is_counted(&entry.bundle)) {
            if counted_bundles.insert(entry.bundle) {
                totals.bundle_bytes = totals
                    .bundle_bytes
                    .saturating_add(bundle.bundle.size().into());
            }
            let selected = entry.select_from(bundle.bundle.transactions());
            let selected_bytes = selected.map(|bytes| bytes.len() as u64).sum();
            totals.transaction_bytes = totals.transaction_bytes.saturating_add(selected_bytes);
        }
        totals
    }

    /// Returns whether `batch` has taken over the producer's application of exactly these transactions.
    fn adopt_selection(&self, batch: &mut LedgerBatch) -> bool {
        self.selection.0.lock().take().is_some_and(|record| {
            let ids = self.iter_transactions().map(|transaction| transaction.id());
            ids.eq(record.transaction_ids().iter().copied()) && batch.adopt_record(record)
        })
    }

    fn apply_transactions(&self, batch: &mut LedgerBatch) -> Result<(), EbError> {
        let entries = self.manifest.entries().iter().zip(&self.bundles);
        let mut groups = entries
            .map(|(entry, bundle)| entry.select_from(&bundle.transactions).map(AsRef::as_ref));
        while let Some(group) = groups.next() {
            let transactions = Vec::from_iter(group);
            batch.prefetch_transactions(transactions.iter().copied(), groups.clone().flatten());
            for transaction in transactions {
                batch
                    .apply(transaction)
                    .map_err(|error| EbError::InvalidTransaction {
                        id: transaction.id(),
                        error: Box::new(error),
                    })?;
            }
        }
        Ok(())
    }

    fn check_entries(
        &self,
        config: &ChainConfig,
        context: &EpochContext,
        slot: Slot,
    ) -> Result<(), EbError> {
        let entries = self.manifest.entries();
        ensure!(!entries.is_empty(), EbError::Empty);
        let (actual, expected) = (self.bundles.len(), entries.len());
        ensure!(
            actual == expected,
            EbError::BundleCount { actual, expected }
        );
        for (index, (entry, verified)) in entries.iter().zip(&self.bundles).enumerate() {
            let bundle = &verified.bundle;
            let is_consistent = entry.bundle == bundle.hash()
                && entry.bundle_bytes == bundle.size()
                && entry.selection.len() == verified.transactions.len();
            ensure!(is_consistent, EbError::EntryMismatch(index));
            ensure!(entry.selection.count_ones() > 0, EbError::EmptyEntry(index));
            let rules = context.parameters.rules();
            ensure!(
                bundle.is_conforming() || rules.permits_nonconforming_bundles,
                EbError::NonconformingBundle(entry.bundle)
            );
            ensure!(
                rules.has_packed_bundles || !bundle.is_packed(),
                EbError::PackedBundle(entry.bundle)
            );
            ensure!(
                rules.has_coded_bundles || !bundle.is_coded(),
                EbError::CodedBundle(entry.bundle)
            );
            ensure!(
                rules.has_queue_reports || bundle.queue_report().is_none(),
                EbError::QueueReport(entry.bundle)
            );
            ensure!(
                rules.has_plutus_v1 || !bundle.has_plutus_v1_witness(),
                EbError::PlutusV1Witness(entry.bundle)
            );
            ensure!(
                context.permits_origin(bundle.origin()),
                EbError::UnregisteredOrigin(entry.bundle)
            );
            ensure!(
                !bundle.is_expired(config, slot),
                EbError::ExpiredBundle {
                    bundle: entry.bundle,
                    bundle_slot: bundle.slot(),
                    slot
                }
            );
        }
        Ok(())
    }
}

fn hash_segments(entries: &[ManifestEntry], bundles: &[Arc<VerifiedBundle>]) -> Vec<Hash32> {
    let mut remaining = bundles;
    let segments = Vec::from_iter(split_segments(entries).map(|segment| {
        let count = segment.len().min(remaining.len());
        (segment, remaining.split_off(..count).unwrap_or_default())
    }));
    let hash_segment = |(segment, bundles): &(&[ManifestEntry], &[Arc<VerifiedBundle>])| {
        let entries = segment.iter().zip(*bundles);
        let selected = entries.flat_map(|(entry, bundle)| entry.select_from(&bundle.transactions));
        hash_write_set(selected.map(AsRef::as_ref))
    };
    let hash_slice = |slice: &[_]| slice.iter().map(hash_segment).collect();
    parallel::map_slices(&segments, MIN_SEGMENTS_PER_THREAD, hash_slice).collect()
}

/// A manifest with the write set of its transactions, which stands in for a certified endorser
/// block's bundles.
#[derive(Clone, Debug)]
pub struct EbWriteSet {
    /// The endorser block.
    pub manifest: Manifest,
    /// One untrusted encoding per element of [`Manifest::write_set_hashes`].
    pub segments: Vec<Bytes>,
}

impl EbWriteSet {
    /// Hashes the segments as they were received.
    pub fn digest_segments(&self) -> Hash32 {
        let parts: Vec<&[u8]> = self.segments.iter().map(AsRef::as_ref).collect();
        Hash32::digest_parts("surge/write-set/encoding", &parts)
    }

    /// Applies the write set to `ledger`. The caller must have verified a certificate of an
    /// announcement with this `scope`, because no transaction is validated.
    pub fn apply_to(
        &self,
        ledger: &LedgerState,
        scope: (EbReference, Slot, Epoch),
    ) -> Result<(LedgerState, Arc<ValidatedEb>), EbError> {
        let hashes = self.manifest.write_set_hashes().iter().enumerate();
        let segments = hashes.map(|(index, &hash)| WriteSetSegment {
            hash,
            bytes: self.segments.get(index).cloned().unwrap_or_default(),
        });
        let (ledger, diff) = ledger.apply_write_set(&Vec::from_iter(segments))?;
        let manifest = self.manifest.clone();
        Ok((
            ledger,
            Arc::new(ValidatedEb {
                manifest,
                diff,
                scope,
            }),
        ))
    }
}

/// The effect of a valid endorser block. It holds no bundle.
#[derive(Clone, Debug)]
pub struct ValidatedEb {
    /// The endorser block.
    pub manifest: Manifest,
    /// Its net change to the ledger.
    pub diff: Arc<LedgerDiff>,
    /// The declaration, slot and parameter epoch for which the result holds.
    pub scope: (EbReference, Slot, Epoch),
}

/// Validates every selected transaction of `data` in order on `ledger`.
///
/// `context` is that of the anchor's epoch, and `slot` is the announcement's.
pub fn validate_endorser_block(
    config: &ChainConfig,
    context: &EpochContext,
    ledger: &LedgerState,
    slot: Slot,
    reference: &EbReference,
    data: &EbData,
) -> Result<Arc<ValidatedEb>, EbError> {
    apply_endorser_block(config, context, ledger, slot, reference, data).map(|(_, eb)| eb)
}

/// Does what [`validate_endorser_block`] does, and also returns the resulting state.
pub(crate) fn apply_endorser_block(
    config: &ChainConfig,
    context: &EpochContext,
    ledger: &LedgerState,
    slot: Slot,
    reference: &EbReference,
    data: &EbData,
) -> Result<(LedgerState, Arc<ValidatedEb>), EbError> {
    reference.check_sizes(&context.parameters)?;
    data.check_entries(config, context, slot)?;
    let actual = data.get_reference();
    ensure!(
        actual == *reference,
        EbError::ReferenceMismatch {
            declared: Box::new(*reference),
            actual: Box::new(actual)
        }
    );

    let hashes = hash_segments(data.manifest.entries(), &data.bundles);
    ensure!(
        hashes == data.manifest.write_set_hashes(),
        EbError::WriteSetHashes
    );

    let batch_context =
        config.create_batch_context(&context.parameters, slot, context.epoch, Lane::Endorser);
    let mut batch = ledger.begin_batch(&context.parameters.ledger, batch_context);
    batch.set_work_limit(context.parameters.get_work_limits().max_eb_ns);
    // Voters check the accounts, in the anchor's state. `ledger` may be a later one.
    batch.assume_zero_withdrawals_checked();
    if !data.adopt_selection(&mut batch) {
        data.apply_transactions(&mut batch)?;
    }
    let (ledger, diff) = batch.finish();
    let scope = (*reference, slot, context.epoch);
    Ok((
        ledger,
        Arc::new(ValidatedEb {
            manifest: data.manifest.clone(),
            diff,
            scope,
        }),
    ))
}
