//! Bundles whose signed payload is packed and compressed.

use bytes::Bytes;
use surge_consensus::{Bundle, ChainRule, FormatError, testing::TestNetwork, verify_bundles};
use surge_crypto::{codec, ed25519};
use surge_ledger::ProtocolVersion;

fn sign_bundle(network: &TestNetwork, version: ProtocolVersion, transactions: &[Bytes]) -> Bundle {
    let key = &network.pools[0].keys.node_key;
    Bundle::sign_for_version(
        &network.config,
        version,
        key,
        0,
        false,
        transactions.to_vec(),
    )
}

fn create_payments(network: &TestNetwork, count: usize) -> Vec<Bytes> {
    (0..count)
        .map(|index| network.create_payment(index).bytes().clone())
        .collect()
}

#[test]
fn packed_bundle_restores_its_transactions_and_omits_implied_hashes() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    for count in [1, 4, 30] {
        let payments = create_payments(&network, count);
        let plain = sign_bundle(&network, ProtocolVersion::V1, &payments);
        let packed = sign_bundle(&network, ProtocolVersion::V2, &payments);
        assert!(!plain.is_packed());
        assert!(packed.size() + 28 * count as u32 <= plain.size());
        assert_eq!(packed.size() as usize, packed.to_bytes().len());

        let decoded = Bundle::from_bytes(packed.to_bytes()).unwrap();
        assert!(decoded.is_packed());
        assert_eq!(
            (decoded.hash(), decoded.transactions()),
            (packed.hash(), &payments[..])
        );
        verify_bundles(&network.config, &[decoded])
            .remove(0)
            .unwrap();
    }
}

#[test]
fn expansion_is_bounded() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let payment = create_payments(&network, 1).remove(0);
    let repetitive = sign_bundle(&network, ProtocolVersion::V2, &vec![payment.clone(); 30]);
    assert!(repetitive.to_bytes().len() < 2 * payment.len());
    assert_eq!(repetitive.size() as usize, 15 * payment.len());

    let oversized = sign_bundle(&network, ProtocolVersion::V2, &vec![payment; 40]);
    assert!(matches!(
        Bundle::from_bytes(oversized.to_bytes()),
        Err(FormatError::PackedPayload)
    ));
}

#[test]
fn changed_content_is_rejected_or_fails_verification() {
    type Encoding = (
        (ed25519::PublicKey, u64, bool, minicbor::bytes::ByteVec),
        ed25519::Signature,
    );
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let bundle = sign_bundle(&network, ProtocolVersion::V2, &create_payments(&network, 2));
    let mut encoding: Encoding = codec::decode(&bundle.to_bytes()).unwrap();
    let content = zstd::bulk::decompress(&encoding.0.3, 10_000).unwrap();
    for index in 0..200 {
        for byte in [0x00, 0x09, 0x1b, 0x5b, 0x5f, 0x7b, 0xff] {
            let mut changed = content.clone();
            changed[index] = byte;
            encoding.0.3 = zstd::bulk::compress(&changed, 1).unwrap().into();
            if changed != content
                && let Ok(decoded) = Bundle::from_bytes(codec::encode(&encoding).into())
            {
                assert!(decoded.verify_signature(&network.config).is_err());
            }
        }
    }
}

#[test]
fn only_the_format_of_version_2_carries_a_transaction_that_version_1_cannot_decode() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let payment = network.create_payment(0);
    let builder = surge_ledger::TransactionBuilder::new()
        .add_input(payment.inputs()[0], &payment.get_output(0).unwrap())
        .add_collateral(payment.id().get_output_reference(0));
    for size in [0, surge_ledger::MAX_TRANSACTION_BYTES] {
        let transactions = [builder.clone().pad_to(size).build_with_fee(0, &[]).bytes];
        let bundles = [ProtocolVersion::V1, ProtocolVersion::V2].map(|version| {
            Bundle::from_bytes(sign_bundle(&network, version, &transactions).to_bytes()).unwrap()
        });
        let results = surge_consensus::verify_bundles(&network.config, &bundles);
        assert!(matches!(results[..], [Err(_), Ok(_)]), "{results:?}");
    }
}
