//! Selects the unconfirmed blocks that a node can execute from a backup alone.

use std::collections::HashSet;

use surge_consensus::Header;
use surge_core::{Object, ObjectKey};

use crate::error::Result;
use crate::reader::Reader;
use crate::schema::{Prefix, get_header_key};

impl Reader {
    /// Returns the keys of the stored headers whose blocks and unconfirmed ancestors have all their
    /// objects. If every node restored any other header, they would all wait for its objects.
    pub(super) fn list_complete_header_keys(&self) -> Result<HashSet<Vec<u8>>> {
        let confirmed = self.require_block(self.get_confirmed_height()?)?.block;
        let (mut hashes, mut keys) = (HashSet::from([confirmed.hash]), HashSet::new());
        for header in self.collect_values::<Header>(&self.tables.unconfirmed, Prefix::Header)? {
            if hashes.contains(&header.parent_hash) && self.has_block_objects(&header) {
                hashes.insert(header.hash());
                keys.insert(get_header_key(header.height, &header.hash()));
            }
        }
        Ok(keys)
    }

    fn has_block_objects(&self, header: &Header) -> bool {
        let Ok(Some(Object::Body(_, body))) = self.read_object(&ObjectKey::Body(header.hash()))
        else {
            return header.body_bytes == 0;
        };
        body.commits().iter().all(|commit| {
            let key = ObjectKey::Manifest(commit.announcement.proposal.eb.hash);
            let Ok(Some(Object::Manifest(manifest))) = self.read_object(&key) else {
                return false;
            };
            ObjectKey::iter_endorser_block(&manifest).all(|key| self.has_intact_object(&key))
        })
    }
}
