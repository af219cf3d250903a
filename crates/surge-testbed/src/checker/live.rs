//! Replays the confirmed chain of running nodes, over HTTP.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, future::try_join_all, stream};
use surge_api::types::{Block, BlockObjects, CommitteeReport, NodeStatus};
use surge_client::NodeApi;
use surge_consensus::Genesis;
use surge_ledger::TransactionId;

use super::{
    Promise, ReplaySummary,
    replay::{BlockReport, EbReport, Replay, Voters},
};
use crate::record::{BlockPoint, RunRecord};

/// Time after which the nodes that are still fetching their history are left out.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Upper bound on the blocks that are downloaded at once.
const MAX_PREFETCH_COUNT: usize = 32;

/// Replays every block that one of `apis` has confirmed, and compares it with `record`, if any.
///
/// The nodes take turns. One serves the bytes of a block, and the next its own view of that block.
pub async fn check_live_chain(
    genesis: &Genesis,
    apis: &[NodeApi],
    record: Option<&RunRecord>,
) -> Result<ReplaySummary> {
    let genesis_hash = genesis.build_config()?.genesis_hash;
    let (mut replay, mut committees) = (Replay::new(genesis)?, HashMap::new());
    let mut sources = Vec::new();
    let statuses = try_join_all(apis.iter().map(wait_for_backfill))
        .await
        .context("cannot read a node's status")?;
    ensure!(
        (statuses.windows(2)).all(|pair| pair[0].0.restarts == pair[1].0.restarts),
        "the nodes have installed different restart statements"
    );
    for (api, (status, has_progressed)) in apis.iter().zip(statuses) {
        ensure!(
            status.genesis_hash == genesis_hash,
            "a node has genesis {}; expected {genesis_hash}",
            status.genesis_hash
        );
        replay.set_restarts(&status.restarts)?;
        if status.backfill_block_count == 0 {
            sources.push((api, status.confirmed.height as usize));
        } else if !has_progressed && record.is_some() {
            // The load of a recorded run has ended, so the link has capacity.
            replay.findings.add_violation(
                Promise::BlocksAreAvailable,
                format_args!(
                    "a node lacks the bundles of {} blocks, and completed none in {BACKFILL_TIMEOUT:?}",
                    status.backfill_block_count
                ),
            );
        }
    }
    ensure!(
        apis.is_empty() || !sources.is_empty(),
        "every node still lacks a part of its history after {BACKFILL_TIMEOUT:?}"
    );
    let prefetch_count = sources.len().clamp(1, MAX_PREFETCH_COUNT);
    let downloads = (1..).map_while(|height| {
        sources.retain(|&(_, confirmed_height)| confirmed_height >= height);
        let select_api = |index: usize| Some(sources[index.checked_rem(sources.len())?].0.clone());
        Some(tokio::spawn(fetch_block(
            select_api(height)?,
            select_api(height + 1)?,
            height,
        )))
    });
    let mut downloads = stream::iter(downloads)
        .buffered(prefetch_count)
        .zip(stream::iter(1..));
    while let Some((download, height)) = downloads.next().await {
        let download = download?;
        match async { complete_report(download?, &mut committees).await }.await {
            Ok((objects, mut report)) => {
                // A block without transactions of its own is void only if its body has more.
                report.is_void &= !objects.body.transactions().is_empty()
                    || objects.body.commits().len() > report.endorser_blocks.len();
                replay.apply_block(&objects, &report);
            }
            Err(error) => {
                // A failed connection is no answer, unlike an error status or wrong bytes.
                replay.findings.add_finding(
                    Promise::BlocksAreAvailable,
                    !error.is::<reqwest::Error>(),
                    format_args!("cannot read the confirmed block {height}: {error:#}"),
                );
                break;
            }
        }
    }
    if let Some(record) = record {
        replay.compare_record(record);
    }
    Ok(replay.into_summary())
}

/// Returns the node's status once its history is complete, or after [`BACKFILL_TIMEOUT`], and
/// whether its `backfill_block_count` fell in that time.
async fn wait_for_backfill(api: &NodeApi) -> Result<(NodeStatus, bool)> {
    let deadline = Instant::now() + BACKFILL_TIMEOUT;
    let mut status = api.get_status().await?;
    let initial_count = status.backfill_block_count;
    while status.backfill_block_count > 0 && Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
        status = api.get_status().await?;
    }
    let has_progressed = status.backfill_block_count < initial_count;
    Ok((status, has_progressed))
}

/// The bytes of a block from one node, and the view of it from the node `api`.
struct FetchedBlock {
    objects: BlockObjects,
    api: NodeApi,
    block: Block,
    transaction_ids: Vec<TransactionId>,
}

async fn fetch_block(objects_api: NodeApi, api: NodeApi, height: usize) -> Result<FetchedBlock> {
    let path = format!("/v1/blocks/{height}");
    Ok(FetchedBlock {
        objects: minicbor::decode(&objects_api.get_bytes(&format!("{path}/objects")).await?)?,
        block: api.get_json(&path).await?,
        transaction_ids: api.get_json(&format!("{path}/transactions")).await?,
        api,
    })
}

/// `committees` caches the committees by snapshot index.
async fn complete_report(
    fetched: FetchedBlock,
    committees: &mut HashMap<u64, Arc<Voters>>,
) -> Result<(BlockObjects, BlockReport)> {
    let FetchedBlock {
        objects,
        api,
        block,
        transaction_ids,
    } = fetched;
    let mut endorser_blocks = Vec::new();
    for eb in &block.endorser_blocks {
        if let Entry::Vacant(entry) = committees.entry(eb.snapshot_index) {
            let committee: CommitteeReport = api
                .get_json(&format!(
                    "/v1/committee?snapshot_index={}",
                    eb.snapshot_index
                ))
                .await?;
            let seats = committee
                .seats
                .iter()
                .map(|seat| (seat.stake, seat.voting_key));
            entry.insert(Arc::new(Voters::new(seats, committee.total_stake)));
        }
        endorser_blocks.push(EbReport {
            signer_stake: eb.signer_stake,
            voters: committees[&eb.snapshot_index].clone(),
        });
    }
    let endorsed_count: u64 = block
        .endorser_blocks
        .iter()
        .map(|eb| eb.transaction_count)
        .sum();
    let report = BlockReport {
        point: BlockPoint {
            height: block.height,
            slot: block.slot,
            hash: block.hash,
            state_hash: block.state_hash,
        },
        protocol_version: None,
        is_void: block.transaction_count == endorsed_count,
        endorser_blocks,
        transaction_ids: Some(transaction_ids),
    };
    Ok((objects, report))
}
