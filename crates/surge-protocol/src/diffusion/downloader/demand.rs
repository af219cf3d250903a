//! The bodies and EBs that the node needs, and those that it has produced itself.

use std::{collections::BTreeMap, mem};

use surge_consensus::{BlockBody, EbData, EbReference, Header};
use surge_core::{ChainView, Object, ObjectKey, Priority};
use surge_ledger::Slot;

use super::{
    Downloader,
    assembly::{Assembly, AssemblyState},
};
use crate::Effects;
use crate::diffusion::{
    BodyOutline, DiffusionEvent, SnapshotDemand,
    chunks::{ObjectDemand, OutlineContext},
};
use crate::requests::{Mesh, RequestScheduler};

/// The objects that the node needs, most urgent first. The order ranks this node's downlink; each
/// priority ranks the uplink of the peer that is asked.
#[derive(Clone, Debug, Default)]
pub struct Demand {
    pub bodies: Vec<(Header, Priority)>,
    pub endorser_blocks: Vec<EbDemand>,
    pub snapshot: Option<SnapshotDemand>,
}

/// An EB that the node needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EbDemand {
    pub eb: EbReference,
    /// The slot of its announcement.
    pub slot: Slot,
    pub priority: Priority,
}

impl Downloader {
    pub fn set_demand(
        &mut self,
        effects: &mut Effects,
        scheduler: &mut RequestScheduler,
        view: &ChainView,
        demand: Demand,
    ) {
        let mut objects = BTreeMap::new();
        let previous_bodies = mem::take(&mut self.bodies);
        for (header, priority) in demand.bodies {
            let (hash, key) = (header.hash(), ObjectKey::Body(header.hash()));
            if matches!(self.chunks.get_object(&key), Some(Err(_)))
                && !previous_bodies.contains(&hash)
            {
                self.events.push_back(DiffusionEvent::InvalidBody(hash));
            }
            self.bodies.push(hash);
            objects.entry(key).or_insert(ObjectDemand {
                priority,
                bytes: header.body_bytes,
                created_at: self.config.get_slot_start(header.slot),
                expiry_slot: header.slot,
                header: Some(header),
            });
        }
        let mut previous_assemblies = mem::take(&mut self.assemblies);
        for EbDemand { eb, slot, priority } in demand.endorser_blocks {
            let (bytes, expiry_slot) = (eb.manifest_bytes, self.get_manifest_expiry_slot(slot));
            let created_at = self.config.get_slot_start(slot);
            let manifest = ObjectDemand {
                priority,
                bytes,
                created_at,
                expiry_slot,
                header: None,
            };
            // Announcements may share a manifest, and a false size or slot in one must not affect another.
            let manifest = objects
                .entry(ObjectKey::Manifest(eb.hash))
                .or_insert(manifest);
            manifest.bytes = manifest.bytes.max(bytes);
            manifest.expiry_slot = manifest.expiry_slot.max(expiry_slot);
            self.assemblies.entry(eb).or_insert_with(|| {
                let previous = previous_assemblies.swap_remove(&eb);
                let is_credited = previous
                    .as_ref()
                    .is_some_and(|assembly| assembly.is_credited);
                let state =
                    previous.map_or(AssemblyState::AwaitingManifest, |assembly| assembly.state);
                let mut assembly = Assembly {
                    slot,
                    priority,
                    state,
                    is_credited,
                };
                if !assembly.accepts_write_set()
                    && let AssemblyState::Collecting(collection) = &mut assembly.state
                {
                    collection.write_set = None;
                }
                assembly
            });
        }
        let context = OutlineContext {
            view,
            cache: &self.cache,
        };
        self.chunks.set_demand(effects, scheduler, context, objects);
        self.use_complete_objects(effects);
    }

    /// Stores and pushes the body of a block that this node has forged, in a network of `pool_count`.
    pub fn publish_body(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        pool_count: usize,
        header: &Header,
        body: BlockBody,
        outline: Option<BodyOutline>,
    ) {
        let entry = self.chunks.insert_own_object(
            effects.now,
            Object::Body(header.hash(), body),
            Some(header),
        );
        if let Some(outline) = outline {
            entry.flood_outline(effects, mesh, outline);
        }
        entry.push_object(effects, mesh, pool_count);
        entry.store_object(&mut self.writer, header.slot);
        self.report_object(effects, ObjectKey::Body(header.hash()));
    }

    /// Likewise for the manifest of an EB that this node has announced in `slot`.
    pub fn publish_endorser_block(
        &mut self,
        effects: &mut Effects,
        mesh: &mut Mesh,
        pool_count: usize,
        slot: Slot,
        data: &EbData,
    ) {
        for verified in &data.bundles {
            if self.cache.get_by_hash(verified.bundle.hash()).is_none() {
                self.store_bundle(&verified.bundle);
                self.cache
                    .insert_bundle(effects.now, verified.clone(), effects.now, 0);
            }
            self.cache
                .reference_bundle(effects.now, verified.bundle.hash());
        }
        self.own_selection = Some((data.manifest.hash(), data.selection.clone()));
        let expiry_slot = self.get_manifest_expiry_slot(slot);
        let entry = self.chunks.insert_own_object(
            effects.now,
            Object::Manifest(data.manifest.clone()),
            None,
        );
        entry.push_object(effects, mesh, pool_count);
        entry.store_object(&mut self.writer, expiry_slot);
        self.report_object(effects, ObjectKey::Manifest(data.manifest.hash()));
    }

    /// Tells the node about the body or manifest `key`, if it is now complete or invalid.
    pub fn report_object(&mut self, effects: &mut Effects, key: ObjectKey) {
        let Some(result) = self.chunks.get_object(&key) else {
            return;
        };
        if let ObjectKey::Body(hash) = key
            && self.bodies.contains(&hash)
        {
            let event = if result.is_ok() {
                DiffusionEvent::Progress
            } else {
                DiffusionEvent::InvalidBody(hash)
            };
            self.events.push_back(event);
        }
        self.use_complete_objects(effects);
    }

    fn use_complete_objects(&mut self, effects: &mut Effects) {
        self.chunks.store_demanded_objects(&mut self.writer);
        self.writer.flush(effects);
        self.begin_collections(effects);
    }

    fn get_manifest_expiry_slot(&self, announcement_slot: Slot) -> Slot {
        announcement_slot
            .saturating_add(self.config.count_slots(self.config.lane.max_commit_age_ms))
    }
}
