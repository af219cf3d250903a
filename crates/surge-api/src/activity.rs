//! When recent blocks and endorser blocks reached each stage on this node.

use std::collections::VecDeque;

use indexmap::IndexMap;
use surge_consensus::{AnnouncementId, BlockHash};
use surge_core::ChainView;
use surge_protocol::Notification;

use super::chain::{find_fork_height, get_blocks_after};
use super::types::EbProgress;

/// The node remembers at least this many adoptions, and at most twice as many.
const ADOPTION_COUNT: usize = 4_096;
const EB_COUNT: usize = 64;

/// The latest adoption of a block, which may have been rolled back since.
#[derive(Clone, Copy)]
pub struct Adoption {
    pub parent_hash: BlockHash,
    pub adopted_at_ms: u64,
}

#[derive(Default)]
pub struct Activity {
    adoptions: IndexMap<BlockHash, Adoption>,
    /// When fork choice first selected each recent block.
    selection_times_ms: IndexMap<BlockHash, u64>,
    /// Newest first.
    pub endorser_blocks: VecDeque<EbProgress>,
}

impl Activity {
    pub fn get_adoption(&self, hash: &BlockHash) -> Option<Adoption> {
        self.adoptions.get(hash).copied()
    }

    pub fn get_selection_time_ms(&self, hash: &BlockHash) -> Option<u64> {
        self.selection_times_ms.get(hash).copied()
    }

    pub fn is_certified(&self, id: AnnouncementId) -> bool {
        (self.endorser_blocks.iter()).any(|eb| {
            eb.announcement_id == id && eb.certified_at_ms.or(eb.committed_at_ms).is_some()
        })
    }

    pub fn handle_notification(&mut self, now_ms: u64, notification: &Notification) {
        match *notification {
            Notification::BlockAdopted(ref header) => {
                self.selection_times_ms
                    .entry(header.hash())
                    .or_insert(now_ms);
                drop_old_entries(&mut self.selection_times_ms);
            }
            Notification::EbAnnounced {
                id,
                slot,
                issuer,
                eb,
            } => {
                self.endorser_blocks.truncate(EB_COUNT - 1);
                self.endorser_blocks.push_front(EbProgress {
                    announcement_id: id,
                    slot,
                    issuer,
                    transaction_bytes: eb.transaction_bytes,
                    announced_at_ms: now_ms,
                    ..EbProgress::default()
                });
            }
            Notification::EbValidated {
                id,
                transaction_count,
            } => self.update_eb(id, |eb| {
                eb.transaction_count = Some(transaction_count);
                eb.validated_at_ms.get_or_insert(now_ms);
            }),
            Notification::EbVoted { id } => self.update_eb(id, |eb| eb.voted_at_ms = Some(now_ms)),
            Notification::EbCertified {
                id,
                signer_stake,
                total_stake,
            } => self.update_eb(id, |eb| {
                eb.signer_fraction = Some(signer_stake as f64 / total_stake as f64);
                eb.certified_at_ms.get_or_insert(now_ms);
            }),
            _ => {}
        }
    }

    /// Records the blocks that `view` has and `previous` lacks.
    pub fn handle_chain_change(&mut self, now_ms: u64, previous: &ChainView, view: &ChainView) {
        let fork_height = find_fork_height(previous, view).unwrap_or(view.confirmed.height);
        for eb in self
            .endorser_blocks
            .iter_mut()
            .filter(|eb| eb.block_height > Some(fork_height))
        {
            (eb.block_height, eb.committed_at_ms) = (None, None);
        }
        for block in get_blocks_after(view, fork_height) {
            let parent_hash = block
                .header
                .as_ref()
                .map(|header| header.parent_hash)
                .unwrap_or_default();
            self.adoptions.insert(
                block.hash,
                Adoption {
                    parent_hash,
                    adopted_at_ms: now_ms,
                },
            );
            for applied in &block.endorser_blocks {
                self.update_eb(applied.id, |eb| {
                    (eb.block_height, eb.committed_at_ms) = (Some(block.height), Some(now_ms))
                });
            }
        }
        drop_old_entries(&mut self.adoptions);
    }

    fn update_eb(&mut self, id: AnnouncementId, update: impl FnOnce(&mut EbProgress)) {
        if let Some(eb) = self
            .endorser_blocks
            .iter_mut()
            .find(|eb| eb.announcement_id == id)
        {
            update(eb);
        }
    }
}

fn drop_old_entries<T>(entries: &mut IndexMap<BlockHash, T>) {
    if entries.len() > 2 * ADOPTION_COUNT {
        entries.drain(..entries.len() - ADOPTION_COUNT);
    }
}
