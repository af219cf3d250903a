//! Verifies the commits of a block that a snapshot has skipped, as the adoption of a live block does.

use std::{collections::BTreeSet, sync::Arc};

use surge_consensus::{Anchor, BlockBody, ChainConfig, EpochContext, Header, Height, adopt_block};
use surge_core::{JobPriority, Store, cost};

use super::SyncJobResult;
use crate::Job;

/// The result of verifying one block.
#[derive(Clone, Debug)]
pub enum CommitVerdict {
    /// Has the epochs of the block and of its anchors, which are slow to read.
    Valid(Vec<Arc<EpochContext>>),
    Invalid(String),
    /// The store could not supply an anchor or an epoch.
    Unknown,
}

/// `contexts` are those of an earlier [`CommitVerdict::Valid`].
pub(super) fn create_verification_job(
    config: Arc<ChainConfig>,
    header: Header,
    body: BlockBody,
    mut contexts: Vec<Arc<EpochContext>>,
) -> Job {
    let cost = cost::VERIFY_CERTIFICATE * body.commits().len() as u32;
    Job::new(
        "verify_skipped_commits",
        JobPriority::History,
        cost,
        move |context| {
            let height = header.height;
            let anchors = read_anchors(&config, context.store, header, &body, &mut contexts);
            let verdict = match anchors.as_deref().and_then(<[_]>::split_last) {
                None => CommitVerdict::Unknown,
                Some((block, parents)) => {
                    match adopt_block(&config, parents, block.clone(), body, &[]) {
                        Ok(_) => {
                            contexts.retain(|context| {
                                context.snapshot_index + 1 >= block.context.snapshot_index
                            });
                            CommitVerdict::Valid(contexts)
                        }
                        Err(error) => CommitVerdict::Invalid(error.to_string()),
                    }
                }
            };
            SyncJobResult::SkippedCommitsVerified(height, verdict)
        },
    )
}

/// Returns the blocks from the oldest anchor of `body` up to `header`. The search ends with the commit window.
fn read_anchors(
    config: &ChainConfig,
    store: &dyn Store,
    header: Header,
    body: &BlockBody,
    contexts: &mut Vec<Arc<EpochContext>>,
) -> Option<Vec<Anchor>> {
    let mut missing = BTreeSet::from_iter(
        body.commits()
            .iter()
            .map(|commit| commit.announcement.anchor),
    );
    let mut headers = vec![header];
    while let Some(oldest) = headers.last()
        && !missing.is_empty()
        && oldest.height > 1
        // The parent's anchors end with the first block before its window.
        && headers.get(1).is_none_or(|parent| {
            oldest.slot + config.count_slots(config.lane.max_commit_age_ms) >= parent.slot
        })
    {
        let height: Height = oldest.height - 1;
        let block = store.get_confirmed_block(height).ok()??;
        missing.remove(&block.hash);
        headers.push(block.header?);
    }
    let anchors = headers.into_iter().rev().map(|header| {
        let epoch = config.get_epoch(header.slot);
        if !contexts.iter().any(|context| context.epoch == epoch) {
            contexts.push(store.get_epoch(epoch).ok()??.to_context(config));
        }
        let context = contexts
            .iter()
            .find(|context| context.epoch == epoch)?
            .clone();
        Some(Anchor { header, context })
    });
    anchors.collect()
}
