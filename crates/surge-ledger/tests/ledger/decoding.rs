//! Malformed, unsupported and mutated encodings.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use surge_crypto::{Hash32, codec};

use crate::fixture::*;

pub const INPUT: &str = "825820111111111111111111111111111111111111111111111111111111111111111100";
pub const HASH: &str = "22222222222222222222222222222222222222222222222222222222";

/// Verifies a transaction with one input, no signature and the given hexadecimal parts.
fn verify_parts(
    outputs: &str,
    body_fields: &str,
    witness_set: &str,
) -> Result<(), TransactionError> {
    verify_hex(&format!(
        "84bf0081{INPUT}019f{outputs}ff0200{body_fields}ff{witness_set}f5f6"
    ))
}

fn verify_hex(text: &str) -> Result<(), TransactionError> {
    verify_transaction(&hex::decode(text).unwrap().into()).map(drop)
}

#[test]
fn ambiguous_encodings_are_rejected_with_their_cause() {
    assert_eq!(verify_parts("", "", "a0"), Ok(()));
    assert_eq!(
        verify_hex(&format!("84a300d9010281{INPUT}0180021800a0f5f6")),
        Ok(())
    );
    let verify_assets =
        |assets: &str| verify_parts(&format!("82581d60{HASH}8200a1581c{HASH}{assets}"), "", "a0");
    for (result, expected) in [
        (verify_parts("", "0201", "a0"), "field 2 appears twice"),
        (verify_parts("", "0600", "a0"), "field 6 is unknown"),
        (verify_parts("", "1700", "a0"), "field 23 is unknown"),
        (verify_parts("", "1280", "a0"), "field 18 is an empty set"),
        (verify_parts("", "09a0", "a0"), "mint field is empty"),
        (verify_parts("", "", "a10380"), "field 3 is an empty set"),
        (
            verify_parts(
                "",
                &format!("0b5820{HASH}00000000"),
                "a103814746010000224981",
            ),
            "has no redeemer",
        ),
        (
            verify_parts("", "", "a10880"),
            "witness set: field 8 is unknown",
        ),
        (
            verify_parts(&format!("82581e60{HASH}0000"), "", "a0"),
            "not a valid payment address",
        ),
        (
            verify_parts(&format!("82581de0{HASH}00"), "", "a0"),
            "not a valid payment address",
        ),
        (verify_assets("a240014001"), "duplicate key"),
        (verify_assets("a14000"), "quantity 0"),
        (verify_assets("a14020"), "expected u64"),
        (verify_assets("a0"), "has no assets"),
        (
            verify_hex(&format!("84a30082{INPUT}{INPUT}01800200a0f5f6")),
            "duplicate element in inputs",
        ),
        (
            verify_hex(&format!("84a30081{INPUT}01800200a0f5f600")),
            "1 trailing bytes",
        ),
        (verify_hex("84a3008001800200a0f5f6"), "no inputs"),
    ] {
        let message = result.unwrap_err().to_string();
        assert!(
            message.contains(expected),
            "expected `{expected}` in `{message}`"
        );
    }
}

#[test]
fn governance_is_refused_by_name() {
    use UnsupportedFeature::*;
    for (result, feature) in [
        (verify_parts("", "1601", "a0"), Governance),
        (
            verify_parts("", &format!("048183098200581c{HASH}8102"), "a0"),
            Governance,
        ),
    ] {
        assert_eq!(result, Err(feature.into()));
    }
}

#[test]
fn deep_nesting_is_an_error_and_not_a_stack_overflow() {
    let script = format!("a10181{}820180", "820181".repeat(5_000));
    let datum = format!(
        "a300581d60{HASH}0100028201d818593001{}00",
        "81".repeat(0x3000)
    );
    for result in [
        verify_parts("", "", &script),
        verify_parts(&datum, "", "a0"),
    ] {
        assert!(result.unwrap_err().to_string().contains("maximum depth"));
    }
}

#[test]
fn addresses_round_trip_through_bech32() {
    let script = Credential::Script(create_script(1).hash());
    for (payment, stake, prefix) in [
        (get_credential(1), Some(get_credential(2)), "addr_test1q"),
        (script, Some(get_credential(2)), "addr_test1z"),
        (get_credential(1), Some(script), "addr_test1y"),
        (get_credential(1), None, "addr_test1v"),
        (script, None, "addr_test1w"),
    ] {
        let text = Address::new(TEST_NETWORK_ID, payment, stake).to_string();
        assert!(text.starts_with(prefix), "{text}");
        let address: Address = text.parse().unwrap();
        assert_eq!(
            (address.payment_credential(), address.stake_credential()),
            (payment, stake)
        );
        assert!(text.parse::<RewardAddress>().is_err());
    }
    assert_eq!(
        get_reward_address(1).to_string().parse(),
        Ok(get_reward_address(1))
    );
}

#[test]
fn an_address_needs_the_bech32_prefix_of_its_header() {
    let parse_with_prefix = |prefix, bytes: &[u8]| {
        let text = bech32::encode::<bech32::Bech32>(bech32::Hrp::parse(prefix).unwrap(), bytes);
        text.unwrap().parse::<Address>()
    };
    let address = get_address(None);
    assert_error!(
        parse_with_prefix("addr_vk", address.bytes()),
        AddressError::UnknownPrefix(_)
    );
    for prefix in ["addr", "stake_test"] {
        assert_error!(
            parse_with_prefix(prefix, address.bytes()),
            AddressError::WrongPrefix {
                expected: "addr_test",
                ..
            }
        );
    }
    assert_error!(
        parse_with_prefix("addr_test", &[address.bytes(), &[0; 3]].concat()),
        AddressError::Invalid { .. }
    );
    assert_error!(
        parse_with_prefix("addr_test", &[]),
        AddressError::Invalid { .. }
    );
    assert_error!("".parse::<Address>(), AddressError::Bech32(_));
}

#[test]
fn a_byron_address_round_trips_through_base58() {
    let text = "Ae2tdPwUPEZLs4HtbuNey7tK4hTKrwNwYtGqp7bDfCy2WdR3P6735W5Yfpe";
    let address: Address = text.parse().unwrap();
    assert_eq!(
        (address.to_string().as_str(), address.network_id()),
        (text, 1)
    );
    assert!(text.replace("Ney", "Nex").parse::<Address>().is_err());
}

fn create_corpus(chain: &Chain) -> [BuiltTransaction; 3] {
    let script = create_script(WALLET);
    let value = Value::from_coin(9 * ADA).with_asset(get_asset(&script), 3);
    let datum = Datum::Inline(&[0xd8, 0x79, 0x9f, 0x01, 0x41, 0x00, 0xff]);
    let output = Output::with_attachments(
        &get_address(Some(WALLET)),
        &value,
        Some(datum),
        Some(&script),
    )
    .unwrap();
    let (reference, referenced) = chain.list_funds().remove(1);
    let pool_id = get_pool_id(WALLET);
    [
        chain.begin_transaction().set_ttl(500).pad_to(300),
        chain
            .begin_transaction()
            .mint_asset(get_asset(&script), 5)
            .add_script(script)
            .add_output(output)
            .add_reference_input(reference, &referenced),
        chain
            .begin_transaction()
            .add_stake_action(create_registration(WALLET))
            .add_stake_action(StakeAction::RegisterPool {
                pool_id,
                parameters: create_pool_parameters(WALLET, WALLET),
            })
            .add_stake_action(create_delegation(WALLET, WALLET))
            .add_stake_action(StakeAction::RetirePool { pool_id, epoch: 1 })
            .add_deposit(chain.parameters.pool_deposit),
    ]
    .map(|builder| chain.sign(builder, &[]))
}

fn mutate_bytes(bytes: &mut Vec<u8>, generator: &mut ChaCha8Rng) {
    const CBOR_HEADERS: [u8; 12] = [
        0x00, 0x1b, 0x3b, 0x40, 0x5f, 0x80, 0x9b, 0x9f, 0xbb, 0xbf, 0xd8, 0xff,
    ];
    let index = generator.random_range(0..bytes.len());
    let end = (index + generator.random_range(1..40)).min(bytes.len());
    match generator.random_range(0..6) {
        0 => bytes[index] = CBOR_HEADERS[generator.random_range(0..CBOR_HEADERS.len())],
        1 => bytes.insert(index, generator.random()),
        2 => drop(bytes.drain(index..end)),
        3 => drop(bytes.splice(index..index, Vec::from(&bytes[index..end]))),
        _ => bytes[index] ^= 1 << generator.random_range(0..8),
    }
}

/// Replaces the wallet's signature, so that a mutated body reaches the state-dependent rules.
fn sign_again(bytes: &mut [u8]) {
    let Ok(id) = compute_transaction_id(bytes) else {
        return;
    };
    let key = create_key(WALLET);
    let witness = codec::encode(&(key.public_key(), key.sign(id.0.as_ref())));
    let key_part = &witness[..size_of::<Hash32>()];
    if let Some(start) = bytes
        .windows(witness.len())
        .position(|window| window.starts_with(key_part))
    {
        bytes[start..][..witness.len()].copy_from_slice(&witness);
    }
}

/// `SURGE_FUZZ_CASES` raises the number of cases for a longer run.
#[test]
fn mutated_transactions_never_panic_or_create_lovelace() {
    let case_count = std::env::var("SURGE_FUZZ_CASES").map_or(30_000, |text| text.parse().unwrap());
    let chain = Chain::new();
    let corpus = create_corpus(&chain);
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let mut applied_count = 0;
    for original in corpus.iter().cycle().take(case_count) {
        let mut bytes = original.bytes.to_vec();
        for _ in 0..generator.random_range(1..=3) {
            mutate_bytes(&mut bytes, &mut generator);
        }
        sign_again(&mut bytes);
        let mut fork = chain.clone();
        if fork
            .apply(&[&BuiltTransaction {
                bytes: bytes.into(),
                ..original.clone()
            }])
            .is_ok()
        {
            fork.finish_epoch(&[WALLET]);
            assert_eq!(crate::properties::sum_supply(&fork.state), 64 * FUND_COIN);
            applied_count += 1;
        }
    }
    assert!(
        applied_count > case_count / 200,
        "only {applied_count} mutants were valid"
    );
}
