//! Assembles each demanded EB from its manifest and bundles.

use std::sync::Arc;

use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexMap;
use rand::Rng;
use surge_consensus::{
    BundleHash, EbData, EbReference, MAX_BUNDLE_BYTES, Manifest, VerifiedBundle,
};
use surge_core::{JobPriority, Object, ObjectKey, Priority, cost, restore_bundle};
use surge_ledger::Slot;

use super::{Downloader, sources::Sources, write_sets::WriteSetDownload};
use crate::diffusion::{DiffusionEvent, DiffusionJobResult, EbStatus, ShortId};
use crate::{Effects, Job};

type BundleSizes = IndexMap<BundleHash, u32, RandomState>;

#[derive(Debug)]
pub(super) struct Assembly {
    pub slot: Slot,
    pub priority: Priority,
    pub state: AssemblyState,
    /// Whether the origins of its bundles have been credited.
    pub is_credited: bool,
}

#[derive(Debug)]
pub(super) enum AssemblyState {
    AwaitingManifest,
    Collecting(Box<Collection>),
    Finished(EbStatus),
}

/// An EB whose manifest is known.
#[derive(Debug)]
pub(super) struct Collection {
    pub manifest: Manifest,
    found: HashMap<BundleHash, Arc<VerifiedBundle>>,
    /// The size that the manifest declares for each bundle that has not arrived.
    pub missing: BundleSizes,
    /// The shared strings that the arrived bundles have needed beyond their declared sizes.
    unresolved_bytes: u64,
    pub sources: Sources,
    pub is_disk_checked: bool,
    /// Whether a bundle of a paced origin has arrived while the EB was speculative.
    has_paced_origin: bool,
    /// If set, it is requested instead of the missing bundles.
    pub write_set: Option<WriteSetDownload>,
}

impl Assembly {
    /// Returns whether the EB is unlikely to be committed: it has no certificate, and is abandoned
    /// or references much unseen data. Otherwise any producer could fill every link for its tenure.
    /// An honest producer may hold the `backlog_bytes` that wait at this node.
    pub fn is_speculative(&self, effects: &Effects, backlog_bytes: u64) -> bool {
        match (&self.state, self.priority) {
            (_, Priority::Unreferenced) => true,
            (AssemblyState::Collecting(collection), Priority::Uncertified) => {
                collection
                    .count_missing_bytes()
                    .saturating_sub(backlog_bytes)
                    > effects.limits.endorsement.max_unseen_bytes
            }
            _ => false,
        }
    }

    pub fn get_fetch_priority(&self, effects: &Effects, backlog_bytes: u64) -> Priority {
        if self.is_speculative(effects, backlog_bytes) {
            Priority::Unreferenced
        } else {
            self.priority
        }
    }
}

impl Collection {
    /// Returns whether the missing bundles are fetched while the EB is speculative. A paced pool
    /// could otherwise exceed its share by announcing its data instead of offering it.
    pub fn permits_speculation(&self, effects: &Effects) -> bool {
        !self.has_paced_origin
            || self.count_missing_bytes() <= effects.limits.endorsement.max_unseen_bytes
    }

    fn count_missing_bytes(&self) -> u64 {
        self.unresolved_bytes + self.missing.values().copied().map(u64::from).sum::<u64>()
    }

    fn build_data(&self) -> EbData {
        let entries = self.manifest.entries().iter();
        let bundles = entries
            .filter_map(|entry| self.found.get(&entry.bundle).cloned())
            .collect();
        EbData::from_manifest(self.manifest.clone(), bundles)
    }
}

impl Downloader {
    pub(super) fn get_collection(&mut self, eb: &EbReference) -> Option<&mut Collection> {
        match &mut self.assemblies.get_mut(eb)?.state {
            AssemblyState::Collecting(collection) => Some(collection),
            _ => None,
        }
    }

    pub fn is_speculative(&self, effects: &Effects, eb: &EbReference) -> bool {
        self.assemblies
            .get(eb)
            .is_some_and(|assembly| assembly.is_speculative(effects, self.backlog_bytes))
    }

    /// Returns the priority of the most urgent EB that lacks the bundle `hash`.
    pub fn get_bundle_priority(&self, effects: &Effects, hash: BundleHash) -> Priority {
        let priorities = self
            .iter_waiting_ebs(hash)
            .map(|eb| self.assemblies[&eb].get_fetch_priority(effects, self.backlog_bytes));
        priorities.min().unwrap_or(Priority::Unreferenced)
    }

    /// Lists the missing bundles of each EB, with its priority.
    pub fn list_missing_bundles(&self, effects: &Effects) -> Vec<(&BundleSizes, Priority)> {
        let lists = self
            .assemblies
            .values()
            .filter_map(|assembly| match &assembly.state {
                AssemblyState::Collecting(collection) => Some((
                    &collection.missing,
                    assembly.get_fetch_priority(effects, self.backlog_bytes),
                )),
                _ => None,
            });
        lists.collect()
    }

    /// Returns the hash of the bundle `id`, if `eb` lacks it.
    pub fn find_missing_hash(&mut self, eb: &EbReference, id: ShortId) -> Option<BundleHash> {
        let mut hashes = self.get_collection(eb)?.missing.keys().copied();
        hashes.find(|&hash| id == hash.into())
    }

    /// Counts the shared strings of the bundle `hash` as unseen data of the EBs that lack it.
    pub fn record_unresolved_bytes(&mut self, effects: &Effects, hash: BundleHash, bytes: u32) {
        for eb in Vec::from_iter(self.iter_waiting_ebs(hash)) {
            if self.is_speculative(effects, &eb) {
                self.speculation_allowance
                    .record_request(effects.now, bytes.into());
            }
            if let Some(collection) = self.get_collection(&eb) {
                collection.unresolved_bytes += u64::from(bytes);
            }
        }
    }

    pub fn is_bundle_missing(&self, hash: BundleHash) -> bool {
        self.iter_waiting_ebs(hash).next().is_some()
    }

    /// Returns whether the bundle `hash` is needed only as history, so that it is not new to anyone.
    pub fn is_history(&self, hash: BundleHash) -> bool {
        let priorities = self
            .iter_waiting_ebs(hash)
            .map(|eb| self.assemblies[&eb].priority);
        priorities.min() == Some(Priority::History)
    }

    /// Starts collecting bundles for every EB whose manifest has become available.
    pub(super) fn begin_collections(&mut self, effects: &mut Effects) {
        let find_manifest = |(&eb, assembly): (&EbReference, &Assembly)| match (
            &assembly.state,
            self.chunks.get_object(&ObjectKey::Manifest(eb.hash))?,
        ) {
            (AssemblyState::AwaitingManifest, Ok(Object::Manifest(manifest))) => {
                Some((eb, Ok(manifest.clone())))
            }
            (AssemblyState::AwaitingManifest, Err(reason)) => Some((eb, Err(reason.clone()))),
            _ => None,
        };
        for (eb, manifest) in self
            .assemblies
            .iter()
            .filter_map(find_manifest)
            .collect::<Vec<_>>()
        {
            if let Err(reason) =
                manifest.and_then(|manifest| self.begin_collection(effects, eb, manifest))
            {
                self.finish_assembly(&eb, EbStatus::Invalid(reason));
            }
            self.events.push_back(DiffusionEvent::Progress);
        }
    }

    pub fn get_manifest(&self, eb: &EbReference) -> Option<&Manifest> {
        match &self.assemblies.get(eb)?.state {
            AssemblyState::Collecting(collection) => Some(&collection.manifest),
            AssemblyState::Finished(EbStatus::Complete { data, .. }) => Some(&data.manifest),
            _ => None,
        }
    }

    /// Lets the node request the bundles of `eb` that are still missing, and record offers of those
    /// that it dropped earlier, for example because their origin was at its limit.
    pub fn finish_disk_check(
        &mut self,
        eb: &EbReference,
        is_being_verified: impl Fn(&BundleHash) -> bool,
    ) {
        if let Some(AssemblyState::Collecting(collection)) = self
            .assemblies
            .get_mut(eb)
            .map(|assembly| &mut assembly.state)
        {
            collection.is_disk_checked = true;
            for &hash in collection
                .missing
                .keys()
                .filter(|hash| !is_being_verified(hash))
            {
                self.cache.forget_id(hash.into());
            }
        }
    }

    pub fn add_to_assemblies(&mut self, effects: &mut Effects, verified: &Arc<VerifiedBundle>) {
        let (hash, size) = (verified.bundle.hash(), verified.bundle.size());
        let waiting_ebs = Vec::from_iter(self.iter_waiting_ebs(hash));
        if !waiting_ebs
            .iter()
            .any(|eb| self.is_speculative(effects, eb))
        {
            self.speculation_allowance
                .record_other_bundle(effects.now, size.into());
        }
        let is_paced = self.cache.origins.has_paced_origin(&verified.bundle);
        for eb in waiting_ebs {
            // The bundles of a speculative EB stay charged to their origins.
            let is_speculative = self.is_speculative(effects, &eb);
            if !is_speculative {
                self.cache.reference_bundle(effects.now, hash);
            }
            if !matches!(
                self.assemblies[&eb].priority,
                Priority::Uncertified | Priority::Unreferenced
            ) {
                self.cache.mark_certified(hash);
            }
            let Some(collection) = self.get_collection(&eb) else {
                continue;
            };
            collection.has_paced_origin |= is_speculative && is_paced;
            collection.found.insert(hash, verified.clone());
            match collection.missing.swap_remove(&hash) {
                Some(declared) if declared != size => {
                    let reason = format!(
                        "bundle {hash} has {size} bytes, but the manifest declares {declared}"
                    );
                    self.finish_assembly(&eb, EbStatus::Invalid(reason));
                }
                _ => self.finish_if_complete(effects, &eb),
            }
        }
    }

    pub fn invalidate_assemblies(&mut self, hash: BundleHash, reason: &str) {
        for eb in self.iter_waiting_ebs(hash).collect::<Vec<_>>() {
            self.finish_assembly(&eb, EbStatus::Invalid(reason.to_owned()));
        }
    }

    /// Credits the origins of each EB that has become both certified and complete.
    pub fn credit_certified_bundles(&mut self) {
        for assembly in self.assemblies.values_mut() {
            if let AssemblyState::Finished(EbStatus::Complete { data, .. }) = &assembly.state
                && assembly.priority <= Priority::Certified
                && !std::mem::replace(&mut assembly.is_credited, true)
            {
                self.cache.credit_bundles(&data.manifest);
            }
        }
    }

    /// Iterates over the EBs that lack the bundle `hash`.
    fn iter_waiting_ebs(&self, hash: BundleHash) -> impl Iterator<Item = EbReference> {
        self.assemblies
            .iter()
            .filter_map(move |(&eb, assembly)| match &assembly.state {
                AssemblyState::Collecting(collection) if collection.missing.contains_key(&hash) => {
                    Some(eb)
                }
                _ => None,
            })
    }

    fn begin_collection(
        &mut self,
        effects: &mut Effects,
        eb: EbReference,
        manifest: Manifest,
    ) -> Result<(), String> {
        let mut missing = collect_bundle_sizes(&eb, &manifest)?;
        let mut found = HashMap::default();
        missing.retain(|&hash, _| {
            let Some(bundle) = self.cache.reference_bundle(effects.now, hash) else {
                return true;
            };
            found.insert(hash, bundle);
            false
        });
        // Nodes that catch up together fetch in different orders, so that they can serve each other.
        missing.sort_by_cached_key(|_, _| effects.rng.random::<u32>());
        if !missing.is_empty() {
            let priority = self.assemblies[&eb].priority.into();
            effects.spawn(create_disk_check_job(
                Some(eb),
                priority,
                missing.keys().copied().collect(),
            ));
        }
        let collection = Collection {
            manifest,
            found,
            missing,
            unresolved_bytes: 0,
            sources: Sources::default(),
            is_disk_checked: false,
            has_paced_origin: false,
            write_set: None,
        };
        self.assemblies[&eb].state = AssemblyState::Collecting(Box::new(collection));
        self.finish_if_complete(effects, &eb);
        Ok(())
    }

    fn finish_if_complete(&mut self, effects: &mut Effects, eb: &EbReference) {
        let Some(collection) = self
            .get_collection(eb)
            .filter(|collection| collection.missing.is_empty())
        else {
            return;
        };
        let mut data = collection.build_data();
        if let Some((_, selection)) = self.own_selection.take_if(|(hash, _)| *hash == eb.hash) {
            data.selection = selection;
        }
        let status = match data.get_reference() {
            actual if actual == *eb => EbStatus::Complete {
                data: data.into(),
                ticket: self.writer.flush(effects),
            },
            actual => {
                EbStatus::Invalid(format!("the data is {actual:?}, but {eb:?} was announced"))
            }
        };
        self.finish_assembly(eb, status);
    }

    fn finish_assembly(&mut self, eb: &EbReference, status: EbStatus) {
        self.assemblies[eb].state = AssemblyState::Finished(status);
        self.events.push_back(DiffusionEvent::Progress);
    }
}

/// Returns the declared size of each bundle, if those agree with the announced sizes, which bound
/// the download.
fn collect_bundle_sizes(eb: &EbReference, manifest: &Manifest) -> Result<BundleSizes, String> {
    let entries = manifest.entries().iter();
    let sizes: IndexMap<_, _, RandomState> = entries
        .map(|entry| (entry.bundle, entry.bundle_bytes))
        .collect();
    let manifest_bytes = manifest.bytes().len() as u64;
    let bundle_bytes: u64 = sizes.values().copied().map(u64::from).sum();
    if (manifest_bytes, bundle_bytes) != (eb.manifest_bytes.into(), eb.bundle_bytes.into()) {
        return Err(format!(
            "the manifest has {manifest_bytes} bytes and lists {bundle_bytes} bundle bytes, but {eb:?} was announced"
        ));
    }
    if let Some((hash, bytes)) = sizes
        .iter()
        .find(|&(_, &bytes)| bytes as usize > MAX_BUNDLE_BYTES)
    {
        return Err(format!(
            "the manifest declares {bytes} bytes for bundle {hash}, but the limit is {MAX_BUNDLE_BYTES}"
        ));
    }
    if let Some(entry) =
        (manifest.entries().iter()).find(|entry| entry.bundle_bytes != sizes[&entry.bundle])
    {
        return Err(format!(
            "the manifest declares both {} and {} bytes for bundle {}",
            entry.bundle_bytes, sizes[&entry.bundle], entry.bundle
        ));
    }
    Ok(sizes)
}

pub fn create_disk_check_job(
    eb: Option<EbReference>,
    priority: JobPriority,
    hashes: Vec<BundleHash>,
) -> Job {
    Job::new(
        "read_bundles",
        priority,
        cost::LOOK_UP_KEY * hashes.len() as u32,
        move |context| {
            let (mut bundles, mut unread_hashes) = (Vec::new(), Vec::new());
            for hash in hashes {
                match restore_bundle(context.store, hash) {
                    Ok(bundle) => bundles.extend(bundle),
                    Err(_) => unread_hashes.push(hash),
                }
            }
            DiffusionJobResult::BundlesRead(eb, bundles, unread_hashes)
        },
    )
}
