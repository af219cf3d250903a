//! Computes write set segments for peers from the stored bundles.

use bytes::Bytes;
use surge_ledger::{WriteSetForm, encode_write_set, restore_transaction};

use crate::diffusion::{
    Diffusion, DiffusionJobResult, DiffusionMessage, SegmentKey, peer::PeerIndex,
    serving::read_bundle,
};
use crate::{Effects, Job, JobClass, Object, ObjectKey, PeerId, Priority, Store, cost};

/// A segment that a peer requested.
#[derive(Clone, Debug)]
pub struct SegmentReply {
    peer: PeerId,
    key: SegmentKey,
    form: WriteSetForm,
    priority: Priority,
    /// `None` if the node lacks the data, or the peer exceeded its allowance.
    bytes: Option<Bytes>,
}

impl Diffusion {
    pub(in crate::diffusion) fn serve_segment(
        &mut self,
        effects: &mut Effects,
        peer: PeerIndex,
        key: SegmentKey,
        form: WriteSetForm,
        priority: Priority,
    ) {
        let lacks_bundles = self
            .assemblies
            .iter()
            .any(|(eb, assembly)| eb.hash == key.eb && assembly.uses_write_set());
        let peer = &mut self.mesh[peer];
        let reply = SegmentReply {
            peer: peer.id,
            key,
            form,
            priority: priority.max(Priority::Committed),
            bytes: self
                .segment_cache
                .get_segment(&key)
                .filter(|_| form == WriteSetForm::Compact),
        };
        if reply.bytes.is_some()
            || lacks_bundles
            || !peer.segment_allowance.try_take(effects.now, 1)
        {
            return self.send_segment(effects, reply);
        }
        effects.spawn(Job::new(
            "serve_write_set",
            JobClass::Lane,
            cost::ENCODE_SEGMENT,
            move |context| {
                let bytes = compute_segment(context.store, key, form);
                DiffusionJobResult::SegmentComputed(SegmentReply { bytes, ..reply })
            },
        ));
    }

    pub(in crate::diffusion) fn send_segment(
        &mut self,
        effects: &mut Effects,
        reply: SegmentReply,
    ) {
        let SegmentReply {
            peer,
            key,
            form,
            priority,
            bytes,
        } = reply;
        let message = bytes.map(|bytes| DiffusionMessage::Segment { key, form, bytes });
        self.send_replies(effects, peer, priority, [(key.into(), message)]);
    }
}

fn compute_segment(store: &dyn Store, key: SegmentKey, form: WriteSetForm) -> Option<Bytes> {
    let Object::Manifest(manifest) = store.get_object(&ObjectKey::Manifest(key.eb))? else {
        return None;
    };
    let mut transactions = Vec::new();
    for entry in manifest.iter_segments().nth(key.index.into())? {
        let bundle = read_bundle(store, entry.bundle)?;
        // The declared sizes bound the work for a segment, and this manifest may be invalid.
        if bundle.size() != entry.bundle_bytes {
            return None;
        }
        for bytes in entry.select_from(bundle.transactions()) {
            transactions.push(restore_transaction(bytes).ok()?);
        }
    }
    Some(encode_write_set(transactions.iter().map(AsRef::as_ref), form).into())
}
