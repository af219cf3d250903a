use bytes::Bytes;
use surge_consensus::{Bundle, ChainRule, testing::TestNetwork};
use surge_core::Object;

use super::Archive;

#[test]
fn duplicate_fraction_counts_the_bytes_of_later_copies_in_other_bundles() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let archive = Archive::default();
    let insert_bundle = |sizes: &[usize]| {
        let transactions = sizes
            .iter()
            .map(|&size| Bytes::from(vec![0; size]))
            .collect();
        let bundle = Bundle::sign(&network.config, &network.wallet_key, 0, false, transactions);
        archive.insert_object(Object::Bundle(bundle));
    };
    assert_eq!(archive.compute_duplicate_fraction(), None);
    insert_bundle(&[100, 300]);
    insert_bundle(&[100, 300]);
    assert_eq!(archive.compute_duplicate_fraction(), Some(0.0));
    insert_bundle(&[100, 500]);
    assert_eq!(archive.compute_duplicate_fraction(), Some(0.1));
}
