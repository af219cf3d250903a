//! Header validation, epochs and chain selection.

use surge_consensus::*;
use surge_crypto::{Hash32, kes};
use surge_ledger::StakeAction;

use crate::*;

/// Forges the first header, changes it and its issuer's keys, and signs it again.
fn forge_edited(
    network: &TestNetwork,
    edit: impl FnOnce(&mut HeaderFields, &mut PoolKeys),
) -> Header {
    let header = network
        .forge_block(&network.genesis_block, BlockContent::default())
        .header;
    let mut keys = network.get_pool_keys(network.find_issuer(&header));
    let mut fields = HeaderFields::clone(&header);
    edit(&mut fields, &mut keys);
    Header::sign_fields(&network.config, fields, &mut keys).unwrap()
}

#[test]
fn each_header_field_is_checked() {
    let network = create_network();
    let apply_edited = |edit: &dyn Fn(&mut HeaderFields)| {
        let header = forge_edited(&network, |fields, _| edit(fields));
        network
            .genesis_block
            .praos
            .apply_header(&network.config, &header)
    };
    let set_body_bytes = |fields: &mut HeaderFields, size: u32| {
        fields.body_bytes = size;
        fields.body_chunk_hashes =
            vec![Hash32::default(); (size as usize).div_ceil(BODY_CHUNK_BYTES)];
    };
    assert!(apply_edited(&|fields| set_body_bytes(fields, 49_152)).is_ok());
    assert_error!(
        apply_edited(&|fields| set_body_bytes(fields, 49_153)),
        HeaderError::BodyTooLarge { .. }
    );
    assert_error!(
        apply_edited(&|fields| fields.body_bytes = 1),
        HeaderError::ChunkCount { .. }
    );
    assert_error!(
        apply_edited(&|fields| fields.height = 2),
        HeaderError::Height { .. }
    );
    assert_error!(
        apply_edited(&|fields| fields.slot = 0),
        HeaderError::SlotNotIncreasing { .. }
    );
    assert_error!(
        apply_edited(&|fields| fields.slot += 1),
        HeaderError::InvalidVrfProof
    );
    assert_error!(
        apply_edited(&|fields| fields.parent_hash.0.0[0] ^= 1),
        HeaderError::ParentHash { .. }
    );
    assert_error!(
        apply_edited(&|fields| fields.leader_proof.randomness.0[0] ^= 1),
        HeaderError::InvalidVrfProof
    );
    assert_error!(
        apply_edited(&|fields| fields.leader_proof.vrf_key.0[0] ^= 1),
        HeaderError::UnregisteredVrfKey(_)
    );
    assert_error!(
        apply_edited(&|fields| fields.operational_certificate.counter = 1),
        HeaderError::Kes(KesError::InvalidCertificate)
    );
}

#[test]
fn only_the_registered_pool_can_sign() {
    let network = create_network();
    let outsider = generate_pool(&[9; 32], 1).keys.pool.unwrap();
    let praos = &network.genesis_block.praos;
    let wrong_key = forge_edited(&network, |_, keys| keys.kes = outsider.kes.clone());
    assert_error!(
        praos.apply_header(&network.config, &wrong_key),
        HeaderError::Kes(KesError::InvalidSignature)
    );
    let wrong_pool = forge_edited(&network, |fields, keys| {
        fields.operational_certificate = outsider.operational_certificate.clone();
        *keys = outsider;
    });
    assert_error!(
        praos.apply_header(&network.config, &wrong_pool),
        HeaderError::UnknownPool(_)
    );
    let other_chain = create_short_epoch_network(ChainRule::Pipelined);
    assert_error!(
        forge_edited(&network, |_, _| {}).verify_signature(&other_chain.config),
        KesError::InvalidSignature
    );
}

#[test]
fn a_valid_proof_above_the_threshold_is_rejected() {
    let network = create_network();
    let header = forge_edited(&network, |_, _| {});
    let context = network.genesis_block.praos.context();
    let mut pools = context.stake.pools().to_vec();
    pools
        .iter_mut()
        .filter(|pool| pool.id != header.issuer())
        .for_each(|pool| pool.stake <<= 40);
    let diluted = EpochContext {
        stake: Arc::new(StakeDistribution::new(pools)),
        ..EpochContext::clone(context)
    };
    assert_error!(
        verify_issuer(&network.config, &diluted, &header),
        HeaderError::NotLeader { .. }
    );
}

#[test]
fn leadership_is_proportional_to_stake() {
    let network = create_praos_network();
    let (context, keys) = (
        network.genesis_block.praos.context(),
        network.get_pool_keys(0),
    );
    let proofs = (0..5_000).filter_map(|slot| {
        evaluate_leadership(&network.config, context, &keys.pool_id, &keys.vrf, slot)
    });
    // 5,000 × (1 - 0.95^0.4) = 101.5, with a standard deviation of 10.
    assert!((70..=132).contains(&proofs.count()));
}

#[test]
fn kes_key_covers_exactly_its_periods_and_never_returns() {
    let network = create_network();
    let period_slots = network.config.consensus.kes_period_slots;
    let end_slot = u64::from(kes::PERIOD_COUNT) * period_slots;
    let mut keys = network.get_pool_keys(0);
    keys.evolve_kes_key(&network.config, end_slot - 1).unwrap();
    assert_error!(
        keys.evolve_kes_key(&network.config, end_slot),
        KesError::PeriodOutOfRange { .. }
    );
    assert_error!(
        keys.evolve_kes_key(&network.config, 0),
        KesError::AlreadyEvolved { .. }
    );
    let block = network.extend_chain(
        &network.genesis_block,
        create_empty_content(end_slot - period_slots),
    );
    assert_eq!(network.config.get_kes_period(block.slot), 63);
}

#[test]
fn a_new_operational_certificate_revokes_the_old_one() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1]);
    let mut rotated = network.clone();
    let pool = &mut rotated.pools[0];
    let keys = pool.keys.pool.as_mut().unwrap();
    keys.kes = kes::SecretKey::from_seed(&[7; 32]);
    keys.operational_certificate =
        OperationalCertificate::sign(&pool.cold_key, keys.kes.public_key(), 1, 0);
    let block = rotated.extend_chain(&network.genesis_block, BlockContent::default());
    let stale = network.forge_block(&block, BlockContent::default());
    assert_error!(
        block.praos.apply_header(&network.config, &stale.header),
        HeaderError::RevokedCertificate { .. }
    );

    let (old_header, new_header) = (
        forge_edited(&network, |_, _| {}),
        block.header.as_ref().unwrap(),
    );
    let (old_rank, new_rank) = (TieRank::from(&old_header), TieRank::from(new_header));
    assert!(new_rank.is_preferred(&network.config.initial_timing, &old_rank));
    assert!(!old_rank.is_preferred(&network.config.initial_timing, &new_rank));
}

#[test]
fn the_tie_break_applies_only_within_delta() {
    let network = create_praos_network();
    let create_header = |height, slot, randomness| {
        forge_edited(&network, |fields, _| {
            (fields.height, fields.slot) = (height, slot);
            fields.leader_proof.randomness = Hash32([randomness; 32]);
        })
    };
    let current = create_header(5, 100, 2);
    for (height, slot, randomness, expected) in [
        (5, 105, 1, true),
        (5, 106, 1, false),
        (5, 101, 3, false),
        (5, 100, 2, false),
    ] {
        let actual = TieRank::from(&create_header(height, slot, randomness))
            .is_preferred(&network.config.initial_timing, &(&current).into());
        assert_eq!(actual, expected, "height {height}, slot {slot}");
    }
}

#[test]
fn blocks_in_the_stability_window_leave_the_next_nonce_unchanged() {
    let network = create_short_epoch_network(ChainRule::Pipelined);
    let get_next_nonce = |block: &AppliedBlock| {
        block
            .praos
            .get_epoch_context(&network.config, SHORT_EPOCH_SLOTS)
            .unwrap()
            .nonce
    };
    let first = network.extend_chain(&network.genesis_block, BlockContent::default());
    let early = network.extend_chain(&first, create_empty_content(400));
    let late = network.extend_chain(&first, create_empty_content(600));
    assert_ne!(get_next_nonce(&early), get_next_nonce(&first));
    assert_eq!(get_next_nonce(&late), get_next_nonce(&first));
}

#[test]
fn headers_validate_one_epoch_transition_beyond_the_ledger() {
    let network = create_short_epoch_network(ChainRule::Pipelined);
    let first = network.extend_chain(
        &network.genesis_block,
        create_empty_content(7 * SHORT_EPOCH_SLOTS),
    );
    let second = network.forge_block(&first, create_empty_content(8 * SHORT_EPOCH_SLOTS));
    let folded = network
        .genesis_block
        .praos
        .apply_header(&network.config, first.header.as_ref().unwrap())
        .unwrap();
    assert_eq!(
        (folded.context().epoch, folded.context().snapshot_index),
        (7, 1)
    );
    assert_error!(
        folded.apply_header(&network.config, &second.header),
        HeaderError::BeyondHorizon(_)
    );
    assert!(
        first
            .praos
            .apply_header(&network.config, &second.header)
            .is_ok()
    );
}

#[test]
fn a_retirement_reaches_the_committee_one_snapshot_later() {
    let network = create_short_epoch_network(ChainRule::Pipelined);
    let pool = &network.pools[3];
    let action = StakeAction::RetirePool {
        pool_id: pool.genesis_pool.id,
        epoch: 1,
    };
    let keys = [&network.wallet_key, &pool.cold_key];
    let built = network.begin_payment(0).add_stake_action(action).build(
        &network.genesis.parameters.ledger,
        &network.wallet_address,
        &keys,
    );
    let transactions = vec![surge_ledger::verify_transaction(&built.unwrap().bytes).unwrap()];
    let mut block = network.extend_chain(
        &network.genesis_block,
        BlockContent {
            transactions,
            ..BlockContent::default()
        },
    );
    for (epoch, expected_stake) in [(1, 1_000), (2, 750)] {
        block = network.extend_chain(&block, create_empty_content(epoch * SHORT_EPOCH_SLOTS));
        assert_eq!(
            block.praos.context().committee.total_stake(),
            expected_stake
        );
    }
}
