//! The decoder of protocol version 2 against the Cardano Multiplatform Library (CML), which is
//! generated from Conway's CDDL.

use cml_chain::Deserialize;
use surge_crypto::Hash32;
use surge_ledger::{ProtocolVersion, TransactionError, restore_transaction};

use crate::mutation::list_mutants;

const HASH: &str = "22222222222222222222222222222222222222222222222222222222";

/// Messages of the rules that Cardano's decoders have by their source, and that CML does not enforce.
const RULES_BEYOND_CML: &[&str] = &[
    "duplicate element",
    "duplicate key",
    "(definite length)",
    "overflows target type",
    "exceeds 63 bits",
    "has no assets",
    "is an empty set",
    "is empty",
    "pool margin is",
    "tag 102 must have 2 elements",
    "wide header: invalid CBOR: tag 2",
];
/// Mutants that Cardano accepts and CML refuses: a repeated redeemer, a negative threshold and a
/// short pool metadata hash.
const CML_RESTRICTIONS: &[&str] = &[
    "witnesses/7 repeated entry",
    "native script/1/1/1/1 negative",
    "pool/9/1 empty",
];

type Wrapper = fn(&[u8]) -> String;

fn create_input() -> String {
    format!("825820{HASH}1111111100")
}

fn create_transaction(output: &str, fields: &str, witnesses: &str, auxiliary_data: &str) -> String {
    format!(
        "84bf0081{}019f{output}ff0200{fields}ff{witnesses}f5{auxiliary_data}",
        create_input()
    )
}

fn wrap_in_output(field_prefix: &str, bytes: &[u8]) -> String {
    let output = format!(
        "a300581d60{HASH}0100{field_prefix}d81859{:04x}{}",
        bytes.len(),
        hex::encode(bytes)
    );
    create_transaction(&output, "", "a0", "f6")
}

/// Returns named items, each with the function that makes a transaction around it.
fn list_samples() -> Vec<(&'static str, String, Wrapper)> {
    let (input, credential, hash) = (
        create_input(),
        format!("8200581c{HASH}"),
        format!("5820{HASH}11111111"),
    );
    let (assets, address, program) = (
        format!("a1581c{HASH}a1416101"),
        format!("581d60{HASH}"),
        "46450101002499",
    );
    let wrap_certificate: Wrapper =
        |bytes| create_transaction("", &format!("0481{}", hex::encode(bytes)), "a0", "f6");
    let wrap_witnesses: Wrapper = |bytes| create_transaction("", "", &hex::encode(bytes), "f6");
    let wrap_auxiliary_data: Wrapper = |bytes| {
        create_transaction(
            "",
            &format!("075820{}", Hash32::digest(bytes)),
            "a0",
            &hex::encode(bytes),
        )
    };
    let body = [
        format!(
            "ae0081{input}018283{address}8201{assets}{hash}a300{address}0101028200{hash}02010301"
        ),
        format!(
            "04818200{credential}05a1581de0{HASH}01080109{assets}0d81{input}0e81581c{HASH}0f00"
        ),
        format!("1082{address}0111011281{input}"),
    ];
    let relays = format!("8384000144c000020150{}830101616182026161", "00".repeat(16));
    vec![
        (
            "transaction",
            format!("84{}a0f5f6", body.concat()),
            |bytes| hex::encode(bytes),
        ),
        (
            "witnesses",
            format!(
                "a6008182{hash}5840{}0181{credential}04810105a182000082018201010681{program}0781{program}",
                "22".repeat(64)
            ),
            wrap_witnesses,
        ),
        (
            "redeemer list",
            "a1058184000001820101".to_owned(),
            wrap_witnesses,
        ),
        (
            "datum",
            "d87986a10102d866820780c2410141ff20d9050080".to_owned(),
            |bytes| wrap_in_output("028201", bytes),
        ),
        (
            "native script",
            format!("8200820184820281{credential}83030180820401820501"),
            |bytes| wrap_in_output("03", bytes),
        ),
        (
            "metadata",
            "a10184016161416aa10102".to_owned(),
            wrap_auxiliary_data,
        ),
        (
            "auxiliary array",
            format!("82a1010181{credential}"),
            wrap_auxiliary_data,
        ),
        (
            "auxiliary map",
            format!("d90103a300a101010181{credential}0481{program}"),
            wrap_auxiliary_data,
        ),
        (
            "delegation",
            format!("840b{credential}581c{HASH}01"),
            wrap_certificate,
        ),
        (
            "registration",
            format!("8307{credential}01"),
            wrap_certificate,
        ),
        ("retirement", format!("8304581c{HASH}01"), wrap_certificate),
        (
            "pool",
            format!(
                "8a03581c{HASH}{hash}0101d81e820102581de0{HASH}81581c{HASH}{relays}826161{hash}"
            ),
            wrap_certificate,
        ),
    ]
}

/// Returns the error if `bytes` fail to decode, as opposed to breaking a later rule.
fn find_decoding_error(bytes: &[u8]) -> Option<String> {
    use TransactionError::*;
    match restore_transaction(&bytes.to_vec().into())
        .and_then(|transaction| transaction.check_version(ProtocolVersion::V2))
    {
        Err(error @ (Malformed(_) | InvalidAddress(_) | MetadataStringTooLong { .. })) => {
            Some(error.to_string())
        }
        _ => None,
    }
}

#[test]
fn structural_mutants_have_equal_verdicts() {
    let (mut mutant_count, mut differences) = (0, Vec::new());
    for (name, sample, wrap_item) in list_samples() {
        let sample = hex::decode(sample).unwrap();
        restore_transaction(&hex::decode(wrap_item(&sample)).unwrap().into()).expect(name);
        for (mutation, item) in list_mutants(&sample) {
            let bytes = hex::decode(wrap_item(&item)).unwrap();
            let is_accepted = restore_transaction(&bytes.clone().into())
                .is_ok_and(|transaction| transaction.check_version(ProtocolVersion::V2).is_ok());
            let is_expected = std::panic::catch_unwind(|| {
                cml_chain::transaction::Transaction::from_cbor_bytes(&bytes).is_ok()
            })
            .unwrap_or(false);
            let (difference, explanations) = match find_decoding_error(&bytes) {
                Some(error) if is_expected => {
                    (format!("{name}{mutation}: {error}"), RULES_BEYOND_CML)
                }
                None if is_accepted && !is_expected => {
                    (format!("{name}{mutation}: accepted"), CML_RESTRICTIONS)
                }
                _ => {
                    mutant_count += 1;
                    continue;
                }
            };
            if !explanations.iter().any(|text| difference.contains(text)) {
                differences.push(difference);
            }
        }
    }
    println!("{mutant_count} mutants have equal verdicts");
    assert!(differences.is_empty(), "{differences:#?}");
}
