//! The commit rules, certificates on the path that adopts blocks, and restoring a chain.

use surge_consensus::*;
use surge_crypto::codec;

use crate::*;

fn verify_commit(
    network: &TestNetwork,
    parent: &AppliedBlock,
    slot: u64,
    commits: &[&EbCommit],
) -> Result<(), CommitError> {
    let commits: Vec<_> = commits.iter().copied().cloned().collect();
    match verify_commits(&network.config, parent, slot, &commits) {
        Ok(_) => Ok(()),
        Err(BlockError::Commit { error, .. }) => Err(error),
        Err(error) => panic!("unexpected error: {error}"),
    }
}

fn create_follow_up(network: &TestNetwork, first: &Announced) -> EbCommit {
    let announcement = &first.commit.announcement;
    network.create_commit(Announcement {
        index: 1,
        parent: Some(announcement.id()),
        ..announcement.clone()
    })
}

pub fn validate_announced(network: &TestNetwork, announced: &Announced) -> EbInput {
    let Announced { block, data, .. } = announced;
    let result = validate_endorser_block(
        &network.config,
        block.praos.context(),
        &block.ledger,
        block.slot,
        &data.get_reference(),
        data,
    );
    EbInput::Validated(result.unwrap())
}

#[test]
fn the_commit_window_has_exact_bounds() {
    for (chain_rule, version, min_age_ms) in [
        (ChainRule::Pipelined, ProtocolVersion::V1, 18_000),
        (ChainRule::Pipelined, ProtocolVersion::V2, 3_000),
        (ChainRule::Cip164, ProtocolVersion::V1, 14_000),
        (ChainRule::Cip164, ProtocolVersion::V2, 14_000),
    ] {
        let network = create_versioned_network(chain_rule, version);
        let [min_age, max_age] =
            [min_age_ms, 180_000].map(|age_ms| network.config.count_slots(age_ms));
        let Announced { block, commit, .. } = Announced::from_genesis(&network);
        let verify_at_age = |age| verify_commit(&network, &block, block.slot + age, &[&commit]);
        assert!(verify_at_age(min_age).is_ok() && verify_at_age(max_age).is_ok());
        assert_error!(
            verify_at_age(min_age - 1),
            CommitError::OutsideWindow { .. }
        );
        assert_error!(
            verify_at_age(max_age + 1),
            CommitError::OutsideWindow { .. }
        );
    }
}

#[test]
fn a_block_needs_a_certificate_of_exactly_three_quarters() {
    let network = create_network();
    let announced = Announced::from_genesis(&network);
    let committee = &announced.block.praos.context().committee;
    let subject = VoteSubject::EndorserBlock(announced.commit.announcement.id());
    let certify = |pool_count| network.create_certificate(committee, subject, 0..pool_count);
    let apply_certificate = |certificate| {
        let mut content = announced.create_content(&network);
        content.commits[0].0.certificate = certificate;
        network.apply_block(
            &announced.block,
            &network.forge_block(&announced.block, content),
        )
    };
    let other_network = TestNetwork::new(ChainRule::Pipelined, &[1, 349, 400, 250]);
    let other_committee = &other_network.genesis_block.praos.context().committee;
    let invalid_certificates = [
        certify(2),
        Certificate {
            signers: certify(4).signers,
            ..certify(1)
        },
        Certificate {
            signers: Bitmap::from_ones(5, 0..4),
            ..certify(4)
        },
        network.create_certificate(other_committee, subject, [1, 2, 3]),
    ];
    for certificate in invalid_certificates {
        assert_error!(
            apply_certificate(certificate),
            BlockError::Commit {
                error: CommitError::Certificate(_),
                ..
            }
        );
    }
    assert_eq!(
        apply_certificate(certify(3)).unwrap().endorser_blocks[0].signer_stake,
        750
    );
}

#[test]
fn a_certificate_cannot_move_to_another_fork() {
    let network = create_network();
    let first = Announced::from_genesis(&network);
    let content = BlockContent {
        transactions: vec![network.create_payment(1)],
        ..BlockContent::default()
    };
    let second = Announced::new(&network, &network.genesis_block, 0, content);
    assert_eq!(
        (first.block.slot, first.data.get_reference()),
        (second.block.slot, second.data.get_reference())
    );
    let slot = second.get_earliest_slot(&network);
    assert_error!(
        verify_commit(&network, &second.block, slot, &[&first.commit]),
        CommitError::UnknownAnchor(_)
    );
    let moved = EbCommit {
        certificate: first.commit.certificate,
        ..second.commit
    };
    assert_error!(
        verify_commit(&network, &second.block, slot, &[&moved]),
        CommitError::Certificate(_)
    );
}

#[test]
fn a_header_certificate_covers_only_the_announcement_in_that_header() {
    let network = create_network();
    let mut announced = Announced::from_genesis(&network);
    announced.commit.announcement.proposal.eb.hash.0.0[0] ^= 1;
    let slot = announced.get_earliest_slot(&network);
    assert_error!(
        verify_commit(&network, &announced.block, slot, &[&announced.commit]),
        CommitError::HeaderMismatch(_)
    );
}

#[test]
fn commits_follow_the_announcement_chain_without_gaps_or_repeats() {
    let network = create_network();
    let first = Announced::from_genesis(&network);
    let second = create_follow_up(&network, &first);
    let slot = (network.config).get_announcement_slot(
        &network.genesis.parameters,
        first.get_earliest_slot(&network),
        1,
    );
    assert!(verify_commit(&network, &first.block, slot, &[&first.commit, &second]).is_ok());
    let announcements = [&first.commit.announcement, &second.announcement];
    assert_eq!(
        count_committable(&network.config, &first.block, slot - 1, announcements),
        1
    );
    assert_error!(
        verify_commit(&network, &first.block, slot, &[&second]),
        CommitError::Parent { .. }
    );
    let committed = network.extend_chain(&first.block, first.create_content(&network));
    assert_error!(
        verify_commit(&network, &committed, committed.slot + 1, &[&first.commit]),
        CommitError::Parent { .. }
    );
}

#[test]
fn one_block_commits_at_most_max_commit_bytes() {
    let network = create_network();
    let first = Announced::from_genesis(&network);
    let mut announcement = create_follow_up(&network, &first).announcement;
    let eb = &mut announcement.proposal.eb;
    eb.bundle_bytes = 24_000_000 - eb.referenced_bytes() as u32 - eb.manifest_bytes;
    let verify_pair = |second: &Announcement| {
        verify_commit(
            &network,
            &first.block,
            first.block.slot + 100,
            &[&first.commit, &network.create_commit(second.clone())],
        )
    };
    assert!(verify_pair(&announcement).is_ok());
    announcement.proposal.eb.bundle_bytes += 1;
    assert_error!(verify_pair(&announcement), CommitError::TooLarge { .. });
}

#[test]
fn only_the_pipelined_rule_commits_late_across_epochs_or_beside_transactions() {
    for chain_rule in [ChainRule::Cip164, ChainRule::Pipelined] {
        let network = create_short_epoch_network(chain_rule);
        let announced = Announced::new(
            &network,
            &network.genesis_block,
            0,
            create_empty_content(SHORT_EPOCH_SLOTS - 170),
        );
        let Announced { block, commit, .. } = &announced;
        let successor = network.extend_chain(block, BlockContent::default());
        let late = verify_commit(&network, &successor, SHORT_EPOCH_SLOTS - 1, &[commit]);
        let across_epochs = verify_commit(&network, block, SHORT_EPOCH_SLOTS, &[commit]);
        let content = BlockContent {
            transactions: vec![network.create_payment(1)],
            ..announced.create_content(&network)
        };
        let mixed = network.apply_block(block, &network.forge_block(block, content));
        if chain_rule == ChainRule::Pipelined {
            late.and(across_epochs).unwrap();
            assert_eq!(
                mixed
                    .unwrap()
                    .diffs()
                    .map(|diff| diff.transaction_ids().len())
                    .collect::<Vec<_>>(),
                [1, 1]
            );
        } else {
            assert_error!(late, CommitError::NotDirectSuccessor);
            assert_error!(across_epochs, CommitError::EpochBoundary { .. });
            assert_error!(mixed, BlockError::TransactionsWithCertificate);
        }
    }
}

#[test]
fn a_conflicting_ranking_block_makes_the_endorser_block_uncommittable() {
    let network = create_versioned_network(ChainRule::Pipelined, ProtocolVersion::V1);
    let announced = Announced::from_genesis(&network);
    let transactions = vec![network.sign_transaction(network.begin_payment(0))];
    let conflicting = network.extend_chain(
        &announced.block,
        BlockContent {
            transactions,
            ..BlockContent::default()
        },
    );
    let mut block = network.forge_block(&conflicting, announced.create_content(&network));
    assert_error!(
        network.apply_block(&conflicting, &block),
        BlockError::Commit {
            error: CommitError::EndorserBlock(_),
            ..
        }
    );
    block.inputs = vec![validate_announced(&network, &announced)];
    assert_error!(
        network.apply_block(&conflicting, &block),
        BlockError::Commit {
            error: CommitError::Conflict(_),
            ..
        }
    );
}

#[test]
fn wrong_inputs_do_not_make_a_block_invalid() {
    let network = create_network();
    let announced = Announced::from_genesis(&network);
    let other = Announced::new(&network, &network.genesis_block, 1, BlockContent::default());
    let mut block = network.forge_block(&announced.block, announced.create_content(&network));
    for inputs in [
        vec![],
        vec![EbInput::Data(other.data.clone())],
        vec![validate_announced(&network, &other)],
    ] {
        block.inputs = inputs;
        assert!(
            network
                .apply_block(&announced.block, &block)
                .unwrap_err()
                .is_input_mismatch()
        );
    }
    block.body = BlockBody::default();
    assert_error!(
        network.apply_block(&announced.block, &block),
        BlockError::BodyMismatch
    );
}

#[test]
fn body_transactions_and_the_parent_state_hash_are_checked() {
    let network = create_versioned_network(ChainRule::Pipelined, ProtocolVersion::V1);
    let transactions = vec![network.create_payment(0); 2];
    let block = network.forge_block(
        &network.genesis_block,
        BlockContent {
            transactions,
            ..BlockContent::default()
        },
    );
    assert_error!(
        network.apply_block(&network.genesis_block, &block),
        BlockError::Transaction { index: 1, .. }
    );
    let mut diverged = AppliedBlock::clone(&network.genesis_block);
    diverged.state_hash.0[0] ^= 1;
    assert_error!(
        network.apply_block(&diverged, &block),
        BlockError::ParentStateHash { .. }
    );
}

#[test]
fn a_follow_up_verifies_only_against_its_anchor() {
    let network = create_network();
    let first = Announced::from_genesis(&network);
    let anchor = first.block.header.as_ref().unwrap();
    let announcement = create_follow_up(&network, &first).announcement;
    let issuer = network.find_issuer(anchor);
    let sign_as = |pool_index, announcement: &Announcement| {
        FollowUp::sign(
            &network.config,
            announcement.clone(),
            first.block.anchors().last().unwrap(),
            &mut network.get_pool_keys(pool_index),
        )
    };
    let follow_up = sign_as(issuer, &announcement).unwrap();
    let successor = network.extend_chain(&first.block, BlockContent::default());
    let [anchor, successor] = successor.anchors().first_chunk().unwrap();
    follow_up.verify(&network.config, anchor).unwrap();
    assert_error!(
        follow_up.verify(&network.config, successor),
        FollowUpError::Anchor { .. }
    );
    assert_error!(
        sign_as((issuer + 1) % 4, &announcement)
            .unwrap()
            .verify(&network.config, anchor),
        FollowUpError::Kes(_)
    );
    assert_error!(
        sign_as(issuer, &first.commit.announcement),
        FollowUpError::ZeroIndex
    );
}

fn restore_from_disk(network: &TestNetwork, block: &AppliedBlock) -> Arc<AppliedBlock> {
    let summary = codec::decode(&codec::encode(&block.get_summary())).unwrap();
    AppliedBlock::restore(&network.config, summary, &block.ledger).unwrap()
}

#[test]
fn live_and_restarted_nodes_agree_on_committed_and_skipped_blocks() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &STAKES, |genesis| {
        genesis.consensus.confirmation_depth = 1;
        genesis.consensus.slot_length_ms = 250;
        genesis.consensus.epoch_length_slots = 120
    });
    let mut tip = restore_from_disk(&network, &network.genesis_block);
    for fund_index in 0..20 {
        let announced = Announced::new(
            &network,
            &tip,
            fund_index,
            create_empty_content(60 * fund_index as u64),
        );
        let is_committed = fund_index % 3 != 0;
        let content = if is_committed {
            announced.create_content(&network)
        } else {
            BlockContent::default()
        };
        let mut block = network.forge_block(&announced.block, content);
        let restarted = network
            .apply_block(&restore_from_disk(&network, &announced.block), &block)
            .unwrap();
        block.inputs.fill(validate_announced(&network, &announced));
        tip = network.apply_block(&announced.block, &block).unwrap();
        assert_eq!(restarted.state_hash, tip.state_hash);
        assert_eq!(
            tip.ledger
                .get_output(&network.funds[fund_index].0)
                .is_none(),
            is_committed
        );
    }
    assert!(tip.praos.context().snapshot_index > 8);
    assert!(tip.anchors().len() < 30, "old anchors are dropped");
}

#[test]
fn restore_detects_missing_and_changed_state() {
    let network = create_network();
    let block = Announced::from_genesis(&network).block;
    let restore = |summary, skipped_count| {
        AppliedBlock::restore(
            &network.config,
            summary,
            block.ledger.iter_outputs().skip(skipped_count),
        )
    };
    assert_error!(restore(block.get_summary(), 1), RestoreError::Ledger(_));
    let mut summary = block.get_summary();
    let mut pools = summary.snapshots.remove(&1).unwrap().to_vec();
    assert_error!(
        restore(summary.clone(), 0),
        RestoreError::MissingSnapshot(1)
    );
    pools[0].stake += 1;
    summary.snapshots.insert(1, StakeSnapshot::new(pools));
    assert_error!(restore(summary, 0), RestoreError::StateHash { .. });
}

#[test]
fn only_the_commits_that_fit_in_a_body_are_counted() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let data = network.create_endorser_block(0, &[network.create_payment(0)]);
    let [_, block] = network.commit_endorser_block(&network.genesis_block, &data, &[]);
    let commits = vec![block.body.commits()[0].clone(); 200];
    let get_size = |count: usize| BlockBody::new(commits[..count].to_vec(), Vec::new()).size();
    let count = BlockBody::count_fitting_commits(&commits, 17_000);
    assert!((get_size(count)..get_size(count + 1)).contains(&17_000));
    assert_eq!(BlockBody::count_fitting_commits(&commits, 90_112), 200);
}

#[test]
fn no_block_commits_a_transaction_at_or_after_its_ttl() {
    let network = create_network();
    let payments = [(0, 600), (1, 500)]
        .map(|(index, ttl)| network.sign_transaction(network.begin_payment(index).set_ttl(ttl)));
    let data = network.create_endorser_block(0, &payments);
    let [anchor, block] = network.commit_endorser_block(&network.genesis_block, &data, &[]);
    let commit = &block.body.commits()[0];
    assert!(verify_commit(&network, &anchor, 499, &[commit]).is_ok());
    assert_error!(
        verify_commit(&network, &anchor, 500, &[commit]),
        CommitError::OutsideWindow { latest: 499, .. }
    );
}

#[test]
fn version_1_rejects_the_declarations_of_version_2() {
    let network = create_versioned_network(ChainRule::Pipelined, ProtocolVersion::V1);
    let data = network.create_endorser_block(0, &[network.create_payment(0)]);
    for (valid_until, work_level) in [(Some(1_000), None), (None, Some(0))] {
        let proposal = Some(EbProposal {
            valid_until,
            work_level,
            ..network.create_proposal(&data)
        });
        let block = network.forge_block(
            &network.genesis_block,
            BlockContent {
                proposal,
                ..BlockContent::default()
            },
        );
        assert_error!(
            network.apply_block(&network.genesis_block, &block),
            BlockError::Header(HeaderError::Proposal(EbProposalError::UnsupportedField))
        );
    }
}
