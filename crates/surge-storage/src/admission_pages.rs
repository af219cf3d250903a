//! Lists all admissions in pages, each from its own snapshot of the store.

use surge_core::Admission;
use surge_crypto::codec;

use crate::{
    Reader,
    error::Result,
    schema::{MARKER_PREFIX, Prefix},
};

/// The position of a page. The open admissions come first, so one that closes meanwhile is not missed.
#[derive(Clone, Debug, Default)]
pub struct AdmissionCursor {
    is_closed: bool,
    /// The first id, or empty.
    start: Vec<u8>,
}

impl Reader {
    /// Returns about `max_bytes` of admissions from `cursor` on, and the cursor of the next page.
    pub fn list_admissions(
        &self,
        AdmissionCursor { is_closed, start }: AdmissionCursor,
        max_bytes: usize,
    ) -> Result<(Vec<Admission>, Option<AdmissionCursor>)> {
        let (keyspace, prefix) = match is_closed {
            false => (&self.tables.local.live, Prefix::Admission.to_key().to_vec()),
            true => (&self.tables.local.expired, Vec::new()),
        };
        let keys = [&prefix[..], &start].concat()..=[&prefix[..], &[u8::MAX; 32]].concat();
        let (mut admissions, mut byte_count) = (Vec::new(), 0);
        for entry in self.scan_range(keyspace, keys) {
            let (key, value) = entry.into_inner()?;
            if key.starts_with(&MARKER_PREFIX) {
                continue;
            }
            if byte_count >= max_bytes {
                let start = key[prefix.len()..].to_vec();
                return Ok((admissions, Some(AdmissionCursor { is_closed, start })));
            }
            byte_count += value.len();
            admissions.push(codec::decode(&value)?);
        }
        let closed = AdmissionCursor {
            is_closed: true,
            start: Vec::new(),
        };
        Ok((admissions, (!is_closed).then_some(closed)))
    }
}
