//! Tests of the configuration file, the key file and the metrics.

use std::{fs, os::unix::fs::PermissionsExt};

use surge_consensus::{ChainRule, Genesis, generate_pool};
use surge_core::Metric;
use surge_ledger::LedgerGenesis;

use crate::{
    NodeConfig, NodeError, files::evolve_key_file, metrics::Metrics, read_keys, write_keys,
};

const MINIMAL_CONFIG: &str = "genesis_file = 'genesis.json'
keys_file = 'keys.json'
data_directory = '/data'
[peers]
";

#[test]
fn a_configuration_from_a_windows_editor_loads_with_paths_relative_to_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("config.toml");
    let text = format!("\u{feff}{MINIMAL_CONFIG}link_mbit_s = 20\n").replace('\n', "\r\n");
    fs::write(&path, text).unwrap();
    let config = NodeConfig::load(&path).unwrap();
    assert_eq!(config.keys_file, directory.path().join("keys.json"));
    assert_eq!(config.data_directory.to_str(), Some("/data"));
    assert_eq!(config.peers.link_mbit_s, 20.0);
    assert!(config.api.listen_address.ip().is_loopback());
}

#[test]
fn a_configuration_needs_no_peers_table() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("config.toml");
    fs::write(&path, MINIMAL_CONFIG.replace("[peers]", "")).unwrap();
    let config = NodeConfig::load(&path).unwrap();
    assert_eq!(config.peers.listen_address.port(), 3001);
}

#[test]
fn an_invalid_configuration_names_the_file_and_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("config.toml");
    for (line, expected) in [
        ("link_speed = 10", "unknown field `link_speed`"),
        ("listen_address = 'localhost'", "line 5"),
        (
            "link_mbit_s = 0",
            "peers.link_mbit_s is 0, but must be from 0.1",
        ),
        ("link_mbit_s = nan", "peers.link_mbit_s is NaN"),
        ("target_peer_count = 0", "peers.target_peer_count is 0"),
        (
            "[link_emulation]\nmbit_s = 1\nloss_percent = 101",
            "loss_percent is 101",
        ),
        (
            "[link_emulation]\nmbit_s = 1\ndefault_delay_ms = -1",
            "default_delay_ms is -1",
        ),
    ] {
        fs::write(&path, format!("{MINIMAL_CONFIG}{line}")).unwrap();
        let message = NodeConfig::load(&path).unwrap_err().to_string();
        assert!(
            message.contains("config.toml") && message.contains(expected),
            "{message}"
        );
    }
}

#[test]
fn a_key_file_is_private_and_refused_otherwise() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys.json");
    let keys = generate_pool(&[1; 32], 1).keys;
    write_keys(&path, &keys).unwrap();
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    assert_eq!(
        read_keys(&path).unwrap().node_key.public_key(),
        keys.node_key.public_key()
    );
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(
        read_keys(&path),
        Err(NodeError::KeyFileMode { mode: 0o640, .. })
    ));
}

#[test]
fn the_kes_key_on_disk_only_evolves_forward_and_within_its_validity() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys.json");
    let pool = generate_pool(&[1; 32], 1);
    write_keys(&path, &pool.keys).unwrap();
    let ledger = LedgerGenesis {
        outputs: Vec::new(),
        pools: vec![pool.genesis_pool],
    };
    let (config, _) = Genesis::new(ChainRule::Pipelined, 0, ledger)
        .build()
        .unwrap();
    for (chain_period, expected_period) in [(0, 0), (3, 3), (1, 3), (64, 3), (63, 63)] {
        evolve_key_file(
            &path,
            &config,
            chain_period * config.consensus.kes_period_slots,
        )
        .unwrap();
        assert_eq!(
            read_keys(&path).unwrap().pool.unwrap().kes.period(),
            expected_period
        );
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn protocol_samples_of_one_name_form_one_metric_family() {
    let metrics = Metrics::default();
    let create_sample =
        |pool, value| Metric::new("faults_total", "Faults", value).with_label("pool", pool);
    metrics.set_protocol_metrics(vec![
        create_sample("a", 1),
        Metric::new("height", "Height", 7),
        create_sample("b", 2),
    ]);
    assert_eq!(metrics.get_protocol_metric("faults_total"), Some(3));
    assert_eq!(metrics.get_protocol_metric("absent"), None);
    let expected = r#"# TYPE surge_faults_total counter
surge_faults_total{pool="a"} 1
surge_faults_total{pool="b"} 2
# HELP surge_height Height
# TYPE surge_height gauge
surge_height 7
"#;
    assert!(metrics.encode().ends_with(expected), "{}", metrics.encode());
}
