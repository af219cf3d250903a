//! Applies changes of the configuration, the pool's keys and DNS records to a running node.

use std::{collections::BTreeSet, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde_json::{Value, json};
use surge_api::ApiConfig;
use surge_consensus::{ChainConfig, NodeKeys};
use surge_core::Problem;
use surge_crypto::{ed25519, kes};
use surge_protocol::Event;
use tokio::{signal::unix::Signal, sync::watch, task::block_in_place};

use super::{Shared, settings::Resolver};
use crate::{NodeConfig, NodeError, files, get_time, metrics::Metrics};

/// Names are resolved this often, which covers both failures and changed records.
const RESOLVE_INTERVAL: Duration = Duration::from_secs(15);

/// What outlives an automatic restart, which must apply no change that a reload has not applied.
pub struct RunningSettings {
    pub config: NodeConfig,
    /// Those of the last reload that a start does not end. It reads the key file again.
    pub problems: Vec<Problem>,
    pub voting_keys: files::LoadedVotingKeys,
}

pub struct Reloader {
    pub running: Arc<Mutex<RunningSettings>>,
    pub config_file: PathBuf,
    pub config: NodeConfig,
    pub chain: Arc<ChainConfig>,
    pub node_key: ed25519::PublicKey,
    pub local_address: SocketAddr,
    pub resolver: Resolver,
    pub api_config: watch::Sender<ApiConfig>,
}

impl Reloader {
    /// Reports what a reload has not applied as problems, until the next reload.
    pub(super) async fn run(mut self, shared: Arc<Shared>, mut hangups: Signal) {
        let send_problem = |problem: &Problem, is_present| {
            let problem = problem.clone();
            shared.send_event(Event::HostProblem {
                problem,
                is_present,
            });
        };
        let mut problems = self.running.lock().problems.clone();
        problems
            .iter()
            .for_each(|problem| send_problem(problem, true));
        loop {
            if tokio::time::timeout(RESOLVE_INTERVAL, hangups.recv())
                .await
                .is_ok()
            {
                problems
                    .iter()
                    .for_each(|problem| send_problem(problem, false));
                problems = block_in_place(|| self.reload_files(&shared)).unwrap_or_else(|error| {
                    // The error may quote an API token, so the status omits it.
                    tracing::error!(%error, "cannot reload; nothing has changed");
                    self.running.lock().problems = vec![Problem::ReloadFailed];
                    vec![Problem::ReloadFailed]
                });
                if problems.is_empty() {
                    tracing::info!("reloaded the pool keys, API tokens and peer addresses");
                }
            }
            // A state machine that has restarted after a clock step has forgotten them.
            problems
                .iter()
                .for_each(|problem| send_problem(problem, true));
            let addresses = block_in_place(|| {
                self.resolver
                    .resolve_addresses(&self.config.peers, self.local_address)
            });
            shared.send_event(Event::AddressesResolved(addresses));
        }
    }

    fn reload_files(&mut self, shared: &Shared) -> Result<Vec<Problem>, NodeError> {
        let config = NodeConfig::load(&self.config_file)?;
        let keys = files::load_keys(&self.config.keys_file, &mut self.running.lock().voting_keys)?;
        self.resolver
            .resolve_new_config(&config.peers, self.local_address)?;
        let mut unapplied = apply_config(&mut self.config, &config);
        self.running.lock().config = self.config.clone();
        self.running.lock().problems = Vec::from_iter(report_unapplied(&unapplied));
        self.api_config.send_replace(self.config.api.clone());

        let mut problems = Vec::new();
        let is_pool = shared.metrics.kes_expiry_timestamp_seconds.get() != 0;
        if keys.node_key.public_key() != self.node_key {
            unapplied.push("a keys_file with a new node key".into());
        } else if let Some(pool) = &keys.pool {
            let (certificate, slot) = (
                &pool.operational_certificate,
                self.chain.get_slot(get_time()),
            );
            if certificate.get_evolution(&self.chain, slot).is_ok() {
                publish_kes_expiry(&shared.metrics, &self.chain, &keys);
                shared.send_event(Event::PoolKeysReplaced(Box::new(pool.clone())));
            } else {
                problems.push(Problem::CertificateNotLoaded {
                    first: certificate.start_period,
                    last: (certificate.start_period)
                        .saturating_add(u64::from(kes::PERIOD_COUNT) - 1),
                    current: self.chain.get_kes_period(slot),
                });
            }
        } else if is_pool {
            unapplied.push("a keys_file without pool keys".into());
        }
        problems.extend(report_unapplied(&unapplied));
        Ok(problems)
    }
}

fn report_unapplied(changes: &[String]) -> Option<Problem> {
    (!changes.is_empty()).then(|| Problem::RestartRequired(changes.join(", ")))
}

/// Copies the reloadable settings of `new` to `running`. Returns the keys that still differ.
fn apply_config(running: &mut NodeConfig, new: &NodeConfig) -> Vec<String> {
    running.api = ApiConfig {
        listen_address: running.api.listen_address,
        ..new.api.clone()
    };
    let peers = &mut running.peers;
    peers.public_address = new.peers.public_address.clone();
    peers.bootstrap_addresses = new.peers.bootstrap_addresses.clone();
    if peers.relay_addresses.is_empty() == new.peers.relay_addresses.is_empty() {
        peers.relay_addresses = new.peers.relay_addresses.clone();
    }
    list_differing_keys("", &json!(running), &json!(new))
}

fn list_differing_keys(path: &str, left: &Value, right: &Value) -> Vec<String> {
    let (Some(left_table), Some(right_table)) = (left.as_object(), right.as_object()) else {
        return Vec::from_iter((left != right).then(|| path.trim_start_matches('.').to_owned()));
    };
    BTreeSet::from_iter(left_table.keys().chain(right_table.keys()))
        .into_iter()
        .flat_map(|key| list_differing_keys(&format!("{path}.{key}"), &left[key], &right[key]))
        .collect()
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
