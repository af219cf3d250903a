//! Void bodies, and the hash chain over the outcomes of execution.

use surge_consensus::*;
use surge_crypto::codec;

use crate::*;

fn add_double_spend(network: &TestNetwork, content: BlockContent) -> BlockContent {
    BlockContent {
        transactions: vec![network.create_payment(9); 2],
        ..content
    }
}

#[test]
fn a_void_body_has_no_effect_and_leaves_its_endorser_block_committable_under_version_3() {
    let network = create_versioned_network(ChainRule::Pipelined, ProtocolVersion::V3);
    let announced = Announced::from_genesis(&network);
    let content = announced.create_content(&network);
    let void = network.extend_chain(
        &announced.block,
        add_double_spend(&network, content.clone()),
    );
    assert!(void.is_void() && void.body.bytes().is_empty() && void.endorser_blocks.is_empty());
    assert!(
        void.ledger
            .iter_outputs()
            .eq(announced.block.ledger.iter_outputs())
    );
    assert!(void.iter_manifests().eq([&announced.data.manifest]));

    let summary = codec::decode(&codec::encode(&void.get_summary())).unwrap();
    let restored = AppliedBlock::restore(&network.config, summary, &void.ledger).unwrap();
    assert_eq!(restored.get_outcome(), void.get_outcome());
    let [child, restored_child] =
        [void, restored].map(|parent| network.extend_chain(&parent, content.clone()));
    assert_eq!(child.endorser_blocks.len(), 1);
    assert_eq!(child.state_hash, restored_child.state_hash);
}

#[test]
fn certified_eb_applies_although_the_committing_body_is_void() {
    let network = create_network();
    let announced = Announced::from_genesis(&network);
    let content = announced.create_content(&network);
    let expected = network.extend_chain(&announced.block, content.clone());
    let void = network.extend_chain(&announced.block, add_double_spend(&network, content));
    assert!(void.is_void() && void.body.bytes().is_empty());
    assert_eq!(void.last_committed_eb, expected.last_committed_eb);
    assert_eq!(void.ledger.state_hash(), expected.ledger.state_hash());
    assert!(void.iter_manifests().eq([&announced.data.manifest]));

    let summary = codec::decode(&codec::encode(&void.get_summary())).unwrap();
    let restored = AppliedBlock::restore(&network.config, summary, &void.ledger);
    assert_eq!(restored.unwrap().get_outcome(), void.get_outcome());
}

#[test]
fn commits_before_a_conflicting_one_apply() {
    let network = create_network();
    let content = BlockContent {
        transactions: vec![network.sign_transaction(network.begin_payment(1))],
        ..BlockContent::default()
    };
    let anchor = network.extend_chain(&network.genesis_block, content);
    let (mut parent, mut manifests) = (None, Vec::new());
    let commits = [0, 1, 2].map(|index| {
        let data = network.create_endorser_block(anchor.slot, &[network.create_payment(index)]);
        let announcement = Announcement {
            anchor: anchor.hash,
            index: index as u16 + 1,
            parent,
            proposal: network.create_proposal(&data),
        };
        parent = Some(announcement.id());
        manifests.push(data.manifest.clone());
        (network.create_commit(announcement), EbInput::Data(data))
    });
    let content = BlockContent {
        commits: commits.to_vec(),
        ..create_empty_content(anchor.slot + 80)
    };
    let void = network.extend_chain(&anchor, content);
    assert!(void.is_void() && void.iter_manifests().eq(&manifests));
    assert_eq!(
        void.last_committed_eb.map(|eb| eb.id),
        Some(commits[0].0.announcement.id())
    );
    let is_unspent = [0, 2].map(|index| void.ledger.get_output(&network.funds[index].0).is_some());
    assert_eq!(is_unspent, [false, true]);
}

#[test]
fn a_conflicting_commit_is_void_whether_or_not_the_node_has_validated_it() {
    let network = create_network();
    let announced = Announced::from_genesis(&network);
    let transactions = vec![network.sign_transaction(network.begin_payment(0))];
    let parent = network.extend_chain(
        &announced.block,
        BlockContent {
            transactions,
            ..BlockContent::default()
        },
    );
    let mut block = network.forge_block(&parent, announced.create_content(&network));
    let expected = network.apply_block(&parent, &block).unwrap().get_outcome();
    assert!(expected.is_void);
    block.inputs = vec![commits::validate_announced(&network, &announced)];
    assert_eq!(
        network.apply_block(&parent, &block).unwrap().get_outcome(),
        expected
    );
}

#[test]
fn a_void_block_keeps_its_epoch_transition_and_its_announcement() {
    let network = create_short_epoch_network(ChainRule::Pipelined);
    let content = add_double_spend(&network, create_empty_content(SHORT_EPOCH_SLOTS));
    let announced = Announced::new(&network, &network.genesis_block, 0, content);
    assert!(announced.block.is_void());
    assert!(announced.block.praos.get_committee(2).is_some());
    let child = network.extend_chain(&announced.block, announced.create_content(&network));
    assert_eq!(child.endorser_blocks.len(), 1);
}

#[test]
fn cip164_rejects_a_body_that_fails_execution() {
    let network = TestNetwork::new(ChainRule::Cip164, &STAKES);
    let block = network.forge_block(
        &network.genesis_block,
        add_double_spend(&network, BlockContent::default()),
    );
    assert_error!(
        network.apply_block(&network.genesis_block, &block),
        BlockError::Transaction { index: 1, .. }
    );
}

#[test]
fn two_announcements_with_one_anchor_and_index_are_never_both_committed() {
    let network = create_network();
    let anchor = network.extend_chain(&network.genesis_block, BlockContent::default());
    let mut parent = None;
    let commits = [0, 1].map(|fund_index| {
        let data =
            network.create_endorser_block(anchor.slot, &[network.create_payment(fund_index)]);
        let announcement = Announcement {
            anchor: anchor.hash,
            index: 1,
            parent,
            proposal: network.create_proposal(&data),
        };
        parent = Some(announcement.id());
        (network.create_commit(announcement), EbInput::Data(data))
    });
    let create_content = |commits: &[_]| BlockContent {
        commits: commits.to_vec(),
        ..create_empty_content(anchor.slot + 80)
    };
    assert_error!(
        network.apply_block(
            &anchor,
            &network.forge_block(&anchor, create_content(&commits))
        ),
        BlockError::Commit {
            index: 1,
            error: CommitError::Position { .. }
        }
    );
    let first = network.extend_chain(&anchor, create_content(&commits[..1]));
    let second = network.extend_chain(&first, create_content(&commits[1..]));
    assert_eq!([first.is_void(), second.is_void()], [false, true]);
}

#[test]
fn a_state_authenticates_the_outcome_of_every_ancestor() {
    let network = create_network();
    let mut tip = network.genesis_block.clone();
    let blocks = [0, 2, 1, 0].map(|payment_count| {
        let transactions = vec![network.create_payment(0); payment_count];
        tip = network.extend_chain(
            &tip,
            BlockContent {
                transactions,
                ..BlockContent::default()
            },
        );
        BlockLink::from_block(&tip).unwrap()
    });
    let genesis = &network.genesis_block;
    assert!(blocks[0].has_parent(genesis.hash, genesis.get_outcome(), None));
    assert!(!blocks[2].follows_link(&blocks[0]));
    for [parent, child] in blocks.array_windows() {
        assert!(child.follows_link(parent));
        let edits: [fn(&mut BlockLink); 4] = [
            |link| link.outcome.is_void ^= true,
            |link| link.outcome.state_hash.0[0] ^= 1,
            |link| link.outcome.applied_commit_count = Some(1),
            |link| link.history_hash = None,
        ];
        for edit in edits {
            let mut wrong = parent.clone();
            edit(&mut wrong);
            assert!(!child.follows_link(&wrong));
        }
    }
}

#[test]
fn a_body_above_the_work_limit_is_void() {
    let network = create_network();
    let content = BlockContent {
        transactions: vec![network.create_payment(0), network.create_payment(1)],
        ..BlockContent::default()
    };
    let block = network.extend_chain(&network.genesis_block, content);
    let work = block.body_diff.work().unwrap();
    for (max_body_ns, is_void) in [(work, false), (work - 1, true)] {
        let mut anchor = block.anchors()[0].clone();
        let parameters = Arc::make_mut(&mut Arc::make_mut(&mut anchor.context).parameters);
        parameters.work.as_mut().unwrap().max_body_ns = max_body_ns;
        let adopted = adopt_block(&network.config, &[], anchor, block.body.clone(), &[]).unwrap();
        let executed = execute_block(&network.config, &network.genesis_block, &adopted, &[]);
        assert_eq!(executed.unwrap().is_void(), is_void);
    }
}
