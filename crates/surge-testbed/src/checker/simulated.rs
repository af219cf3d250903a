//! Replays the winning chain of a simulation.

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;

use super::{
    Promise, ReplaySummary,
    replay::{BlockReport, EbReport, Replay, Voters},
};
use crate::{network::NetworkPlan, record::RunRecord, simulator::SimulatedChain};

/// Replays `chain`, and compares it with what the clients saw.
pub fn check_simulated_chain(
    plan: &NetworkPlan,
    record: &RunRecord,
    chain: &SimulatedChain,
) -> Result<ReplaySummary> {
    let mut replay = Replay::new(&plan.create_genesis(record.start_time_s))?;
    let mut committees = HashMap::new();
    for (block, observed) in chain.blocks.iter().zip(&record.chain) {
        let point = observed.point;
        let Some(objects) = chain.get_objects(block) else {
            replay.findings.add_violation(
                Promise::BlocksAreAvailable,
                format_args!("no node stored a bundle of block {}", point.height),
            );
            break;
        };
        let endorser_blocks = block.endorser_blocks.iter().map(|eb| {
            let voters = committees
                .entry(Arc::as_ptr(&eb.committee))
                .or_insert_with(|| {
                    let seats = eb
                        .committee
                        .seats()
                        .iter()
                        .map(|seat| (seat.stake, seat.voting_key));
                    Arc::new(Voters::new(seats, eb.total_stake))
                });
            EbReport {
                signer_stake: eb.signer_stake,
                voters: voters.clone(),
            }
        });
        replay.apply_block(
            &objects,
            &BlockReport {
                point,
                protocol_version: Some(block.protocol_version),
                is_void: block.void_body.is_some(),
                endorser_blocks: endorser_blocks.collect(),
                transaction_ids: None,
            },
        );
    }
    replay.compare_record(record);
    Ok(replay.into_summary())
}
