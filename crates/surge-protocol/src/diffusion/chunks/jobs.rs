//! The jobs that read and decode bodies and manifests.

use bytes::Bytes;
use surge_consensus::{BODY_CHUNK_BYTES, BlockBody, Manifest};
use surge_core::{JobPriority, Object, ObjectKey, PeerId, cost};

use crate::{Job, diffusion::DiffusionJobResult};

pub(super) fn create_read_job(key: ObjectKey, requester: Option<PeerId>) -> Job {
    let priority = if requester.is_some() {
        JobPriority::History
    } else {
        JobPriority::Vote
    };
    Job::new("read_object", priority, cost::READ_RECORD, move |context| {
        DiffusionJobResult::ObjectRead {
            key,
            requester,
            object: context.store.get_object(&key),
        }
    })
}

pub(super) fn create_decode_job(key: ObjectKey, chunks: Vec<Bytes>) -> Job {
    let priority = if matches!(key, ObjectKey::Body(_)) {
        JobPriority::Block
    } else {
        JobPriority::Vote
    };
    let job = Job::new("decode_object", priority, cost::READ_RECORD, move |_| {
        DiffusionJobResult::ObjectDecoded(key, decode_object(key, &chunks))
    });
    job.with_key(&[&surge_crypto::codec::encode(&key)])
}

fn decode_object(key: ObjectKey, chunks: &[Bytes]) -> Result<Object, String> {
    let content = Bytes::from(chunks.concat());
    // A decoded object is served in regular chunks, which must match the hashes that peers hold.
    if !content
        .chunks(BODY_CHUNK_BYTES)
        .map(<[u8]>::len)
        .eq(chunks.iter().map(Bytes::len))
    {
        return Err(format!(
            "{key:?} is not split into chunks of {BODY_CHUNK_BYTES} bytes"
        ));
    }
    let object = match key {
        ObjectKey::Body(hash) => {
            BlockBody::from_bytes(content).map(|body| Object::Body(hash, body))
        }
        _ => Manifest::from_bytes(content).map(Object::Manifest),
    };
    object.map_err(|error| format!("{key:?} does not decode: {error}"))
}
