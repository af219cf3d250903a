//! Where the verdicts of the protocol versions differ. Version 2 has Conway's.

use surge_crypto::{Hash28, Hash32, codec};

use crate::decoding::{HASH, INPUT};
use crate::fixture::*;

const ONLY_V1: [bool; 2] = [true, false];
const ONLY_V2: [bool; 2] = [false, true];
const BOTH: [bool; 2] = [true, true];
const NEITHER: [bool; 2] = [false, false];

/// Returns whether versions 1 and 2 decode a transaction with the given hexadecimal parts.
fn decode_parts(
    output: &str,
    body_fields: &str,
    witness_set: &str,
    auxiliary_data: &str,
) -> [bool; 2] {
    let text =
        format!("84bf0081{INPUT}019f{output}ff0200{body_fields}ff{witness_set}f5{auxiliary_data}");
    let transaction = verify_transaction(&hex::decode(text).unwrap().into());
    [ProtocolVersion::V1, ProtocolVersion::V2].map(|version| {
        transaction
            .as_ref()
            .is_ok_and(|transaction| transaction.check_version(version).is_ok())
    })
}

fn wrap_bytes(content: &str) -> String {
    format!("58{:02x}{content}", content.len() / 2)
}

#[test]
fn outputs_decode_by_the_rules_of_each_version() {
    let create_pointer =
        |pointer: &str| format!("82{}00", wrap_bytes(&format!("40{HASH}{pointer}")));
    let attach_datum = |datum: &str| format!("a300581d60{HASH}0100028201d818{}", wrap_bytes(datum));
    let attach_script = |script: &str| format!("a300581d60{HASH}010003d818{}", wrap_bytes(script));
    for (output, expected) in [
        (create_pointer("8fffffff7f83ff7f00"), BOTH),
        (create_pointer("90808080000203"), ONLY_V1),
        (create_pointer("0184800003"), ONLY_V1),
        (create_pointer("80010203"), ONLY_V2),
        (create_pointer("010283"), NEITHER),
        (create_pointer("01020304"), NEITHER),
        (attach_datum("d866820780"), BOTH),
        (attach_datum("d8669f0780ff"), ONLY_V2),
        (attach_datum("d86683078001"), NEITHER),
        (attach_datum("d8024101"), ONLY_V1),
        (attach_script(&format!("82008300581c{HASH}01")), ONLY_V1),
        (
            attach_script(&format!("82008201818300581c{HASH}01")),
            ONLY_V1,
        ),
        (attach_script(&format!("82009f00581c{HASH}ff")), ONLY_V2),
        (
            attach_script(&format!("820082019f9f00581c{HASH}ffff")),
            ONLY_V2,
        ),
        (attach_script("820346450101002499"), ONLY_V2),
        (attach_script("820340"), NEITHER),
    ] {
        assert_eq!(decode_parts(&output, "", "a0", "f6"), expected, "{output}");
        // A snapshot must be able to hold an output of either version.
        assert!(expected == NEITHER || Output::from_bytes(&hex::decode(output).unwrap()).is_ok());
    }
}

#[test]
fn body_fields_decode_by_the_rules_of_each_version() {
    let credential = format!("8200581c{HASH}");
    let register_pool = |margin_tag: &str, relays: &str, metadata: &str| {
        format!(
            "04818a03581c{HASH}5820{HASH}000000000000{margin_tag}820102581de0{HASH}80{relays}{metadata}"
        )
    };
    let create_url = |size| format!("8278{size:02x}{}40", "61".repeat(size));
    for (fields, expected) in [
        (format!("0e82581c{HASH}581c{HASH}"), ONLY_V1),
        (format!("04818200{credential}"), BOTH),
        (format!("04818300{credential}00"), ONLY_V1),
        (format!("048182008300581c{HASH}01"), ONLY_V1),
        (format!("04819f00{credential}ff"), ONLY_V2),
        (format!("048182009f00581c{HASH}ff"), ONLY_V2),
        (format!("04828200{credential}821800{credential}"), ONLY_V1),
        (
            register_pool("d81e", "8184000144c0000201f6", &create_url(128)),
            BOTH,
        ),
        (register_pool("d81e", "80", &create_url(129)), ONLY_V1),
        (register_pool("d81e", "8184000143616263f6", "f6"), ONLY_V1),
        (register_pool("d81e", "8183011a000111706161", "f6"), ONLY_V1),
        (register_pool("d81f", "80", "f6"), ONLY_V1),
        (format!("0d81{INPUT}"), ONLY_V2),
    ] {
        assert_eq!(decode_parts("", &fields, "a0", "f6"), expected, "{fields}");
    }
}

#[test]
fn metadata_decodes_by_the_rules_of_each_version() {
    let long_text = format!("7f7840{}6161ff", "61".repeat(64));
    for (metadatum, expected) in [
        ("7f61616162ff", ONLY_V2),
        ("5f41614162ff", ONLY_V2),
        ("3bffffffffffffffff", BOTH),
        ("c24101", NEITHER),
        ("bf01ff", NEITHER),
        (&long_text, NEITHER),
    ] {
        let metadata = format!("a101{metadatum}");
        let fields = format!("075820{}", Hash32::digest(&hex::decode(&metadata).unwrap()));
        assert_eq!(
            decode_parts("", &fields, "a0", &metadata),
            expected,
            "{metadatum}"
        );
    }
}

#[test]
fn version_2_refuses_the_signature_that_anyone_can_make_for_a_small_order_key() {
    let [zero, identity] = ["00", "01"].map(|first| format!("{first}{}", "00".repeat(31)));
    let unreduced_identity = format!("ee{}7f", "ff".repeat(30));
    for key in [&zero, &identity, &unreduced_identity] {
        let witness_set = format!("a10081825820{key}5840{identity}{zero}");
        assert_eq!(decode_parts("", "", &witness_set, "f6"), ONLY_V1, "{key}");
    }
}

#[test]
fn a_batch_applies_only_what_its_version_decodes() {
    let mut chain = Chain::new().with_version(ProtocolVersion::V1);
    let collateral = chain.list_funds()[1].0;
    let transaction = chain.sign(chain.begin_transaction().add_collateral(collateral), &[]);
    assert_error!(
        chain.apply(&[&transaction]),
        TransactionError::Unsupported(UnsupportedFeature::Plutus)
    );
    chain
        .with_version(ProtocolVersion::V2)
        .apply(&[&transaction])
        .unwrap();
}

#[test]
fn version_2_makes_an_output_with_a_large_reference_script_spendable() {
    let mut chain = Chain::new().with_version(ProtocolVersion::V1);
    let script = NativeScript::require_any_key(&[Hash28([1; 28]); 480]);
    let output = Output::with_attachments(
        &get_address(None),
        &Value::from_coin(99 * ADA),
        None,
        Some(&script),
    );
    let funding = chain
        .submit(&[], |builder| builder.add_output(output.unwrap()))
        .unwrap();
    let transaction = chain.sign(spend_output(&funding.outputs[0]), &[]);
    assert_error!(
        chain.apply(&[&transaction]),
        TransactionError::ReferenceScriptsTooLarge { .. }
    );
    let mut chain = chain.with_version(ProtocolVersion::V2);
    chain.apply(&[&transaction]).unwrap();
    chain.parameters.max_reference_script_bytes = 4_096;
    assert_error!(
        chain.parameters.validate(ProtocolVersion::V2),
        StateError::ParameterOutOfRange { .. }
    );
}

#[test]
fn omitted_parameters_of_version_1_keep_their_defaults() {
    let expected = LedgerParameters::default().with_version(ProtocolVersion::V1);
    assert_eq!(
        serde_json::from_str::<LedgerParameters>("{}").unwrap(),
        expected
    );
    assert_eq!(codec::decode(&codec::encode(&expected)), Ok(expected));
}

#[test]
fn a_joint_endorsement_needs_an_older_version_and_the_node_keys_of_a_quorum() {
    for (version, endorsed_version, signers, expected_count) in [
        (1, 2, &GENESIS_POOLS[..], 2),
        (1, 2, &GENESIS_POOLS[..1], 0),
        (1, 3, &GENESIS_POOLS[..], 2),
        (2, 3, &GENESIS_POOLS[..], 2),
        (2, 3, &GENESIS_POOLS[..1], 0),
        (2, 4, &GENESIS_POOLS[..], 0),
        (3, 3, &GENESIS_POOLS[..], 0),
        (2, 2, &GENESIS_POOLS[..], 0),
    ] {
        let mut chain = Chain::new().with_version(ProtocolVersion(version));
        let metadatum = codec::decode(&codec::encode(&(endorsed_version, 7))).unwrap();
        chain
            .submit(signers, |builder| {
                builder
                    .add_stake_action(create_registration(WALLET))
                    .set_metadata(JOINT_ENDORSEMENT_LABEL, &metadatum)
            })
            .unwrap();
        let expected = ParameterProposal {
            epoch: 7,
            changes: [("protocol_version".to_owned(), endorsed_version)].into(),
        };
        let proposals = chain
            .state
            .iter_endorsements()
            .map(|(_, proposal)| proposal);
        assert_eq!(Vec::from_iter(proposals), vec![&expected; expected_count]);
    }
}
