//! Serves the outcomes of blocks, which a node cannot read from headers under deferred execution.

use std::sync::Arc;

use surge_consensus::Height;

use super::{SyncJobResult, SyncMessage};
use crate::{
    ChainPoint, ChainView, Effects, Job, JobPriority, PeerId, Store, cost,
    token_bucket::TokenBucket,
};

/// The most outcomes that fit in a message, and so the most blocks that one snapshot replaces.
pub(super) const MAX_OUTCOME_COUNT: u64 = 28_000;
const OUTCOMES_PER_S: u64 = 200;

pub(super) fn create_allowance() -> TokenBucket {
    TokenBucket::new(OUTCOMES_PER_S, OUTCOMES_PER_S)
}

/// Spawns the job that answers [`SyncMessage::GetOutcomes`], if `allowance` is not in debt.
pub(super) fn serve_outcomes(
    effects: &mut Effects,
    allowance: &mut TokenBucket,
    view: &Arc<ChainView>,
    peer: PeerId,
    from_height: Height,
    target: ChainPoint,
) {
    let count = target.height.saturating_add(1).saturating_sub(from_height);
    if !(1..=MAX_OUTCOME_COUNT).contains(&count) || !allowance.has_tokens(effects.now) {
        return;
    }
    allowance.take(effects.now, count);
    let (view, cost) = (view.clone(), cost::READ_RECORD * count as u32);
    effects.spawn(Job::new(
        "read_outcomes",
        JobPriority::History,
        cost,
        move |context| {
            SyncJobResult::OutcomesRead(
                peer,
                read_outcomes(context.store, &view, from_height, target),
            )
        },
    ));
}

fn read_outcomes(
    store: &dyn Store,
    view: &ChainView,
    from_height: Height,
    target: ChainPoint,
) -> Option<SyncMessage> {
    let read_block = |height| match view.get_block(height) {
        Some(block) => Some((block.hash, block.get_outcome())),
        None => {
            (store.get_confirmed_block(height).ok()?).map(|block| (block.hash, block.get_outcome()))
        }
    };
    read_block(target.height).filter(|(hash, _)| *hash == target.hash)?;
    let outcomes = (from_height..=target.height).map(|height| Some(read_block(height)?.1));
    Some(SyncMessage::Outcomes {
        target,
        outcomes: outcomes.collect::<Option<_>>()?,
    })
}
