//! Genesis validation and key files.

use surge_consensus::*;

use crate::*;

#[test]
fn an_unsafe_parameter_is_named_in_the_error() {
    let network = create_praos_network();
    let unsafe_values = [
        ("/version", 2),
        ("/start_time_s", 1_800_000_000_000),
        ("/consensus/slot_length_ms", 0),
        ("/consensus/slots_per_block", 19),
        ("/consensus/epoch_length_slots", u64::MAX),
        ("/consensus/epoch_length_slots", 1_319),
        ("/consensus/delta_slots", u64::MAX),
        ("/lane/vote_deadline_ms", 3_000),
        ("/lane/min_commit_age_ms", 10_999),
        ("/parameters/max_body_bytes", 1 << 20),
        ("/parameters/max_commit_bytes", 1_000_000),
    ];
    for (pointer, value) in unsafe_values {
        let mut json = serde_json::to_value(&network.genesis).unwrap();
        *json.pointer_mut(pointer).unwrap() = value.into();
        let message = serde_json::from_value::<Genesis>(json)
            .unwrap()
            .build()
            .unwrap_err()
            .to_string();
        assert!(
            message.contains(&pointer[1..].replace('/', ".")),
            "{pointer}: {message}"
        );
    }
    let mut genesis = network.genesis.clone();
    genesis.consensus.epoch_length_slots = 1_320;
    genesis.build_config().unwrap();
    assert_error!(
        Genesis::new(ChainRule::Pipelined, 0, Default::default()).build(),
        GenesisError::NoStake
    );
}

#[test]

fn a_key_file_is_checked_when_it_is_loaded() {
    let [keys, other_keys] =
        [1, 2].map(|seed| serde_json::to_value(generate_pool(&[seed; 32], 1).keys).unwrap());
    let loaded: NodeKeys = serde_json::from_value(keys.clone()).unwrap();
    assert_eq!(serde_json::to_value(loaded).unwrap(), keys);
    for (pointer, value, expected) in [
        ("/version", 2.into(), "version 2"),
        ("/pool/kes", other_keys["pool"]["kes"].clone(), "`kes`"),
        (
            "/pool/pool_id",
            other_keys["pool"]["pool_id"].clone(),
            "`pool_id`",
        ),
    ] {
        let mut edited = keys.clone();
        *edited.pointer_mut(pointer).unwrap() = value;
        let message = serde_json::from_value::<NodeKeys>(edited)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn committee_of_a_new_genesis_holds_a_quorum() {
    let mut genesis = create_praos_network().genesis.clone();
    genesis.consensus.committee_size = 2;
    genesis.build().unwrap();
    genesis.parameters.protocol_version = ProtocolVersion::V4;
    genesis.consensus.committee_size = 3;
    genesis.build().unwrap();
    genesis.consensus.committee_size = 2;
    let message = genesis.build().map(drop).unwrap_err().to_string();
    assert!(message.contains("consensus.committee_size"), "{message}");
    genesis.parameters.protocol_version = ProtocolVersion::V3;
    genesis.build().unwrap();
}
