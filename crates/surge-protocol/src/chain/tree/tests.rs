use surge_consensus::{
    ChainRule,
    testing::{BlockContent, TestNetwork},
};

use super::*;

fn check_indexes(tree: &BlockTree) {
    let headers = Vec::from_iter(tree.iter_from_height(0).rev());
    for header in &headers {
        let ancestors = BTreeSet::from_iter(tree.iter_ancestry(&header.hash()).map(Header::hash));
        for other in headers.iter().map(|other| other.hash()) {
            assert_eq!(
                tree.is_ancestor(other, header.hash()),
                ancestors.contains(&other)
            );
        }
    }
    let hashes = headers.iter().map(|header| header.hash());
    let leaves = hashes.filter(|hash| headers.iter().all(|child| child.parent_hash != *hash));
    assert!(tree.iter_leaves(0).map(Header::hash).eq(leaves));
}

#[test]
fn indexes_match_the_parent_hashes_after_insertions_and_removals() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let mut tree = BlockTree::new(network.config.clone(), network.genesis_block.clone());
    let mut blocks = vec![network.genesis_block.clone()];
    // A chain of 40 blocks, and a fork of 15 from its 20th.
    for parent_index in (0..40).chain([20]).chain(41..55) {
        let content = BlockContent {
            min_slot: blocks.last().unwrap().slot + 1,
            ..BlockContent::default()
        };
        let block = network.extend_chain(&blocks[parent_index], content);
        tree.insert_header(&network.config, block.header.as_ref().unwrap())
            .unwrap();
        tree.insert_applied(block.clone());
        blocks.push(block);
    }
    check_indexes(&tree);
    tree.advance_root(blocks[17].clone());
    check_indexes(&tree);
    assert_eq!(
        tree.select_tip(blocks[17].hash, blocks[55].hash, 0),
        blocks[40].hash
    );
    assert_eq!(
        tree.select_tip(blocks[41].hash, blocks[40].hash, 0),
        blocks[55].hash
    );
    tree.invalidate(blocks[30].hash);
    check_indexes(&tree);
    assert_eq!(
        tree.select_tip(blocks[17].hash, blocks[40].hash, 0),
        blocks[55].hash
    );
}
