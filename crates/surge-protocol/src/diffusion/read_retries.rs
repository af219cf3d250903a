//! Repeats the failed disk reads of demanded objects. Peers are asked too, but may not have them.

use std::{collections::BTreeSet, mem, time::Duration};

use surge_consensus::Timestamp;
use surge_core::{JobPriority, ObjectKey};

use super::{Diffusion, downloader::create_disk_check_job};
use crate::Effects;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct FailedReads {
    pub keys: BTreeSet<ObjectKey>,
    retry_time: Timestamp,
}

impl Diffusion {
    pub(super) fn retry_failed_reads(&mut self, effects: &mut Effects) {
        if effects.now < self.failed_reads.retry_time {
            return;
        }
        self.failed_reads.retry_time = effects.now + RETRY_INTERVAL;
        let mut hashes = Vec::new();
        for key in mem::take(&mut self.failed_reads.keys) {
            match key {
                ObjectKey::Bundle(hash) => hashes.push(hash),
                key => self.downloader.chunks.retry_read(effects, key),
            }
        }
        hashes.retain(|hash| self.downloader.is_bundle_missing(*hash));
        if !hashes.is_empty() {
            effects.spawn(create_disk_check_job(None, JobPriority::History, hashes));
        }
    }
}
