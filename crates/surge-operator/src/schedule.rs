//! `surge pool schedule`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use surge_api::types;
use surge_consensus::{
    Committee, EpochContext, Genesis, Parameters, StakeDistribution, evaluate_leadership,
};
use surge_ledger::PoolStake;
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

impl ScheduleCommand {
    pub async fn run(self) -> Result<()> {
        let config = read_json::<Genesis>(&self.genesis)?.build_config()?;
        let (keys, api) = (self.pool.read_secrets()?.keys, self.node.connect()?);
        report_problems(&api).await;
        let (status, stake, parameters) = loop {
            let stake: types::StakeReport = api.get_json("/v1/stake").await?;
            let parameters: Parameters = api.get_json("/v1/parameters").await?;
            let status = api.get_status().await?;
            if stake.epoch == status.epoch {
                break (status, stake, parameters);
            }
        };
        ensure!(
            status.genesis_hash == config.genesis_hash,
            "{} is not the genesis of the node's chain",
            self.genesis.display()
        );
        let vrf_key_hash = keys.vrf.public_key().hash();
        let expected_hash = (stake.active.iter().chain(&stake.live))
            .find(|pool| pool.id == keys.pool_id)
            .with_context(|| format!("pool {} is not registered", keys.pool_id))?
            .vrf_key_hash;
        ensure!(
            vrf_key_hash == expected_hash,
            "the VRF key in {NODE_KEYS_FILE} has hash {vrf_key_hash}, but epoch {} elects pool {} with {expected_hash}",
            status.epoch,
            keys.pool_id
        );
        let stakes = stake.active.iter().map(|pool| PoolStake {
            id: pool.id,
            stake: pool.stake,
            vrf_key_hash: pool.vrf_key_hash,
            voting_key: None,
            node_key: None,
        });
        let context = EpochContext {
            epoch: status.epoch,
            snapshot_index: 0,
            nonce: stake.nonce,
            stake: Arc::new(StakeDistribution::new(stakes.collect())),
            committee: Arc::new(Committee::new(&[], 0)),
            parameters: Arc::new(parameters),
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
