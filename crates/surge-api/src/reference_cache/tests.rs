use surge_consensus::ChainRule;
use surge_consensus::testing::{BlockContent, TestNetwork};
use surge_crypto::Hash28;

use super::*;

#[test]
fn list_follows_new_blocks_and_rollbacks() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1_000]);
    let (cache, key) = (
        ReferenceCache::default(),
        OutputKey::Address(network.wallet_address.clone()),
    );
    let mut view = ChainView::new(network.genesis_block.clone());
    assert!(cache.get_list(&view, &key, 0..0).is_none());
    cache.insert_entry(&key, Entry::Requested);
    for (fund_index, kept_block_count) in [0, 1, 2, 2, 1, 2].into_iter().enumerate() {
        view.unconfirmed.truncate(kept_block_count);
        let payment = network.create_payment(fund_index);
        let transactions = vec![payment.clone(), network.create_child(&payment)];
        let block = network.extend_chain(
            view.tip(),
            BlockContent {
                transactions,
                ..Default::default()
            },
        );
        let expected = Vec::from_iter(block.ledger.iter_references(&key, false));
        view.unconfirmed.push(block);
        assert_eq!(
            cache.get_list(&view, &key, 0..0).unwrap().references,
            expected
        );
    }
}

#[test]
fn least_recently_used_list_is_evicted() {
    let cache = ReferenceCache::default();
    let keys = [0, 1, 2].map(|byte| OutputKey::ReferenceScript(Hash28([byte; 28])));
    let references = vec![OutputReference::default(); MAX_REFERENCE_COUNT / 2];
    let list = Arc::new(ReferenceList {
        unordered_heights: 0..0,
        height: 0,
        block_hash: BlockHash::default(),
        references,
    });
    for key in &keys {
        cache.insert_entry(key, Entry::Listed(list.clone()));
        cache.get_entry(&keys[0]);
    }
    assert_eq!(
        keys.map(|key| cache.get_entry(&key).is_some()),
        [true, false, true]
    );
}

#[test]
fn list_in_the_provisional_order_is_not_served_as_the_chain_order() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1_000]);
    let (cache, block) = (ReferenceCache::default(), &network.genesis_block);
    let key = OutputKey::Address(network.wallet_address.clone());
    let list = ReferenceList {
        unordered_heights: 0..1,
        height: block.height,
        block_hash: block.hash,
        references: block.ledger.iter_references(&key, true).collect(),
    };
    cache.insert_entry(&key, Entry::Listed(list.into()));
    let actual = cache.get_list(&ChainView::new(block.clone()), &key, 0..0);
    let expected = Vec::from_iter(block.ledger.iter_references(&key, false));
    assert_eq!(actual.unwrap().references, expected);
}
