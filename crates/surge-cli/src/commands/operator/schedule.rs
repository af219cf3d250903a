//! `surge pool schedule`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use surge_consensus::{Committee, EpochContext, Genesis, StakeDistribution, evaluate_leadership};
use surge_crypto::Hash32;
use surge_ledger::{Epoch, PoolId, PoolStake};
use surge_node::api::types;
use surge_node::read_json;

use super::connection::{NodeOptions, report_problems};
use super::pool_files::{NODE_KEYS_FILE, PoolDirectory};

#[derive(clap::Args)]
pub struct ScheduleCommand {
    #[command(flatten)]
    pool: PoolDirectory,
    /// The chain's genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// How far to look ahead. The schedule ends with the current epoch.
    #[arg(long, value_name = "SECONDS", default_value_t = 3_600)]
    duration_s: u32,
    #[command(flatten)]
    node: NodeOptions,
}

#[derive(Deserialize)]
struct EpochNonce {
    epoch: Epoch,
    nonce: Hash32,
}

impl ScheduleCommand {
    pub async fn run(self) -> Result<()> {
        let config = read_json::<Genesis>(&self.genesis)?.build_config()?;
        let (keys, api) = (self.pool.read_secrets()?.keys, self.node.connect()?);
        report_problems(&api).await;
        let (status, pool, total_stake, nonce) = loop {
            let status = api.get_status().await?;
            let pool: types::Pool = api.get_json(&format!("/v1/pools/{}", keys.pool_id)).await?;
            let committee: types::CommitteeReport = api.get_json("/v1/committee").await?;
            let EpochNonce { epoch, nonce } =
                api.get_json("/api/v0/epochs/latest/parameters").await?;
            if epoch == status.epoch {
                break (status, pool, committee.total_stake, nonce);
            }
        };
        ensure!(
            status.genesis_hash == config.genesis_hash,
            "{} is not the genesis of the node's chain",
            self.genesis.display()
        );
        let vrf_key_hash = keys.vrf.public_key().hash();
        let expected_hash = pool
            .active_vrf_key_hash
            .or(pool.vrf_key_hash)
            .context("the node does not report VRF keys; upgrade it")?;
        ensure!(
            vrf_key_hash == expected_hash,
            "the VRF key in {NODE_KEYS_FILE} has hash {vrf_key_hash}, but epoch {} elects pool {} with {expected_hash}",
            status.epoch,
            pool.id
        );
        // Only the pool's share matters, so one entry stands for all other pools.
        let other_pools = (
            PoolId(Default::default()),
            total_stake.saturating_sub(pool.active_stake),
        );
        let stakes = [(pool.id, pool.active_stake), other_pools].map(|(id, stake)| PoolStake {
            id,
            stake,
            vrf_key_hash,
            voting_key: None,
            node_key: None,
        });
        let context = EpochContext {
            epoch: status.epoch,
            snapshot_index: 0,
            nonce,
            stake: Arc::new(StakeDistribution::new(stakes.into())),
            committee: Arc::new(Committee::new(&[], 0)),
            parameters: config.initial_parameters.clone(),
        };
        let slot_count = config.count_slots(1_000 * u64::from(self.duration_s));
        let slots = (status.current_slot + 1..=status.current_slot + slot_count)
            .take_while(|&slot| config.get_epoch(slot) == status.epoch)
            .filter(|&slot| {
                evaluate_leadership(&config, &context, &keys.pool_id, &keys.vrf, slot).is_some()
            })
            .map(|slot| json!({"slot": slot, "time_ms": config.get_slot_start(slot).0 / 1_000}));
        println!("{}", serde_json::to_string_pretty(&Vec::from_iter(slots))?);
        Ok(())
    }
}
