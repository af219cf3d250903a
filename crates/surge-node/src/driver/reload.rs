//! Applies changes of the configuration, the pool's keys and DNS records to a running node.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use surge_consensus::{ChainConfig, NodeKeys};
use surge_crypto::{ed25519, kes};
use surge_protocol::Event;
use tokio::{signal::unix::Signal, sync::watch, task::block_in_place};

use super::{Input, Shared, settings::Resolver};
use crate::{NodeConfig, NodeError, api::ApiConfig, files, metrics::Metrics};

/// Names are resolved this often, which covers both failures and changed records.
const RESOLVE_INTERVAL: Duration = Duration::from_secs(15);

pub struct Reloader {
    pub config_file: PathBuf,
    pub config: NodeConfig,
    pub chain: Arc<ChainConfig>,
    pub node_key: ed25519::PublicKey,
    pub local_address: SocketAddr,
    pub resolver: Resolver,
    pub api_config: watch::Sender<ApiConfig>,
}

impl Reloader {
    pub(super) async fn run(mut self, shared: Arc<Shared>, mut hangups: Signal) {
        loop {
            if tokio::time::timeout(RESOLVE_INTERVAL, hangups.recv())
                .await
                .is_ok()
            {
                match block_in_place(|| self.reload_files(&shared)) {
                    Ok(()) => {
                        tracing::info!("reloaded the pool keys, API tokens and peer addresses")
                    }
                    Err(error) => tracing::error!(%error, "cannot reload; nothing has changed"),
                }
            }
            let addresses = block_in_place(|| {
                self.resolver
                    .resolve_addresses(&self.config.peers, self.local_address)
            });
            shared.send_input(Input::Event(Event::AddressesResolved(addresses)));
        }
    }

    fn reload_files(&mut self, shared: &Shared) -> Result<(), NodeError> {
        let config = NodeConfig::load(&self.config_file)?;
        let keys = files::load_keys(&self.config.keys_file)?;
        if keys.node_key.public_key() != self.node_key {
            return Err(NodeError::in_file(
                &self.config.keys_file,
                "a new node key requires a restart",
            ));
        }
        publish_kes_expiry(&shared.metrics, &self.chain, &keys);
        if let Some(pool) = keys.pool {
            shared.send_input(Input::Event(Event::PoolKeysReplaced(Box::new(pool))));
        }
        self.api_config.send_replace(config.api);
        self.config.peers = config.peers;
        Ok(())
    }
}

pub fn publish_kes_expiry(metrics: &Metrics, chain: &ChainConfig, keys: &NodeKeys) {
    if let Some(pool) = &keys.pool {
        let start_period = pool.operational_certificate.start_period;
        let end_period = start_period.saturating_add(kes::PERIOD_COUNT.into());
        let expiry =
            chain.get_slot_start(end_period.saturating_mul(chain.consensus.kes_period_slots));
        metrics
            .kes_expiry_timestamp_seconds
            .set((expiry.0 / 1_000_000) as i64);
    }
}
