//! Proofs of confirmation from a real store, checked by the verifier.

use surge_consensus::{
    Checkpoint, CheckpointCertificate, CheckpointLink, EbData, ManifestEntry, VoteSubject,
};
use surge_core::{BlockData, testing::create_snapshot_import};
use surge_ledger::ProtocolVersion;
use surge_verifier::{Confirmation, ProofDocument, ProofError, TrustAnchor};

use super::*;

impl Fixture {
    /// Finalizes and confirms the tip in one batch.
    fn finalize_tip(&mut self) {
        let tip = self.view.tip().clone();
        let [source, target] = [1, 2].map(|round| Checkpoint::from_block(&tip, round));
        let link = CheckpointLink {
            source,
            target,
            nominee: None,
        };
        let (committee, subject) = (
            &tip.praos.context().committee,
            VoteSubject::Checkpoint(link),
        );
        let certificate = self.network.create_certificate(committee, subject, 0..2);
        let mut records = vec![Record::Finalized(CheckpointCertificate {
            link,
            certificate,
        })];
        records.extend(self.view.unconfirmed.drain(..).map(Record::Confirm));
        self.database.write(&records).unwrap();
        self.view.confirmed = tip;
        self.publish_view();
    }

    fn create_genesis_anchor(&self) -> TrustAnchor {
        TrustAnchor::from_block(&self.network.config, &self.network.genesis_block)
    }

    async fn get_anchor(&self) -> TrustAnchor {
        serde_json::from_value(self.get_json("/v1/anchor").await).unwrap()
    }

    async fn get_proof(&self, transaction: &Transaction, query: &str) -> ProofDocument {
        let path = get_path(transaction) + query;
        serde_json::from_value(self.get_json(&path).await).unwrap()
    }

    async fn verify_from_genesis(&self, transaction: &Transaction) -> Confirmation {
        let proof = self.get_proof(transaction, "").await;
        let confirmation = proof.verify(&self.create_genesis_anchor()).unwrap();
        assert_eq!(confirmation.outcome.id, transaction.id());
        confirmation
    }

    fn begin_epoch(&mut self, epoch: u64) {
        let content = BlockContent {
            min_slot: epoch * self.network.config.consensus.epoch_length_slots,
            ..Default::default()
        };
        self.adopt_block(self.network.extend_chain(self.view.tip(), content));
    }
}

fn get_path(transaction: &Transaction) -> String {
    format!("/v1/transactions/{}/proof", transaction.id())
}

#[tokio::test]
async fn only_applied_transactions_have_a_proof_and_it_tells_a_failure_even_after_pruning() {
    let mut fixture = Fixture::start().await;
    let failed = fixture.create_failed_spend();
    let payments = Vec::from_iter((2..45).map(|index| fixture.network.create_payment(index)));
    let [unselected, voided, carried, endorsed @ ..] = &payments[..] else {
        unreachable!()
    };
    let bundled = [endorsed, &[failed.clone(), unselected.clone()]].concat();
    let bundle = fixture.network.create_bundle(0, &bundled);
    let entry = ManifestEntry::new(&bundle.bundle, 0..bundled.len() - 1);
    let data = EbData::new(vec![entry], vec![bundle]);
    fixture.commit_endorser_block(data.into(), std::slice::from_ref(carried));
    fixture.include_transactions(&[voided, voided]);
    assert!(fixture.view.tip().is_void());
    assert_eq!(fixture.get_status_code(&get_path(carried)).await, 404);
    fixture.finalize_tip();
    fixture.prune_all_blocks().await;
    for transaction in [&endorsed[0], &endorsed[39], &failed, carried] {
        let confirmation = fixture.verify_from_genesis(transaction).await;
        assert_eq!(
            confirmation.outcome.has_failed,
            transaction.id() == failed.id()
        );
        assert_eq!(
            (confirmation.block_height, confirmation.finalized_height),
            (3, 4)
        );
    }
    for transaction in [unselected, voided] {
        assert_eq!(fixture.get_status_code(&get_path(transaction)).await, 404);
    }
}

#[tokio::test]
async fn old_transaction_is_proved_to_an_anchor_of_any_epoch() {
    let mut fixture = Fixture::start().await;
    let payment = fixture.network.create_payment(0);
    fixture.include_transactions(&[&payment]);
    fixture.confirm_blocks(1);
    assert_eq!(fixture.get_status_code(&get_path(&payment)).await, 503);
    let mut anchors = vec![fixture.get_anchor().await];
    assert_eq!(
        anchors[0].compute_id(),
        fixture.create_genesis_anchor().compute_id()
    );
    for epoch in [1, 2, 4] {
        fixture.begin_epoch(epoch);
        fixture.finalize_tip();
        anchors.push(fixture.get_anchor().await);
    }
    let fixture = fixture.restart().await;
    let complete = fixture.get_proof(&payment, "").await;
    for (index, anchor) in anchors.iter().enumerate() {
        let proof = fixture
            .get_proof(&payment, &format!("?snapshot_index={index}"))
            .await;
        assert_eq!(proof.cbor.len() < complete.cbor.len(), index > 0);
        for proof in [&proof, &complete] {
            let newest_anchor = proof.verify(anchor).unwrap().newest_anchor;
            assert_eq!(newest_anchor.compute_id(), anchors[3].compute_id());
        }
    }
    let path = get_path(&payment) + "?snapshot_index=4";
    assert_eq!(fixture.get_status_code(&path).await, 503);
}

#[tokio::test]
async fn node_proves_later_blocks_after_a_snapshot_and_all_after_the_backfill() {
    for base_height in [0, 1, 4] {
        let mut fixture = Fixture::start().await;
        let payments = Vec::from_iter((0..13).map(|index| fixture.network.create_payment(index)));
        for payment in &payments[..11] {
            fixture.include_transactions(&[payment]);
        }
        fixture.confirm_blocks(base_height);
        let blocks = std::mem::take(&mut fixture.view.unconfirmed);
        let import =
            create_snapshot_import(&fixture.network.config, &fixture.view.confirmed, &blocks);
        fixture.view.confirmed = import.target.clone();
        fixture
            .database
            .write(&[Record::SnapshotImport(import)])
            .unwrap();
        for payment in &payments[11..] {
            fixture.include_transactions(&[payment]);
            fixture.finalize_tip();
            fixture.verify_from_genesis(payment).await;
        }
        for payment in [&payments[0], &payments[10]] {
            assert_eq!(fixture.get_status_code(&get_path(payment)).await, 503);
        }
        let records = blocks.iter().map(|block| {
            Record::IndexSnapshotBlock(BlockData {
                is_void: false,
                height: block.height,
                body: block.body.clone(),
                endorser_blocks: Vec::new(),
            })
        });
        for batch in Vec::from_iter(records).chunks(3) {
            fixture.database.write(batch).unwrap();
        }
        for (payment, height) in payments.iter().zip(1..) {
            assert_eq!(
                fixture.verify_from_genesis(payment).await.block_height,
                height
            );
        }
    }
}

#[tokio::test]
async fn restart_ends_old_proofs_and_anchors_and_proves_what_it_keeps() {
    let mut fixture = Fixture::start().await;
    let [kept, lost] = [0, 1].map(|index| fixture.network.create_payment(index));
    fixture.include_transactions(&[&kept]);
    let restart_block = fixture.view.tip().clone();
    fixture.include_transactions(&[&lost]);
    fixture.finalize_tip();
    let (old_anchor, lost_proof) = (
        fixture.get_anchor().await,
        fixture.get_proof(&lost, "").await,
    );

    let (mut network, first_slot) = (fixture.network, fixture.view.confirmed.slot + 1);
    let restart = network.sign_restart(&restart_block, first_slot, 0..2);
    let mut old_node = Fixture::start_with_network(network.clone(), ApiConfig::default()).await;
    old_node.adopt_block(restart_block);
    old_node.finalize_tip();
    network.config = network.config.with_restarts(&restart.statements).unwrap();
    old_node.network = network;
    let mut fixture = old_node.restart().await;
    assert_eq!(fixture.get_status_code(&get_path(&kept)).await, 503);
    let content = BlockContent {
        min_slot: first_slot,
        ..Default::default()
    };
    fixture.adopt_block(fixture.network.extend_chain(fixture.view.tip(), content));
    fixture.finalize_tip();

    let (anchor, proof) = (
        fixture.get_anchor().await,
        fixture.get_proof(&kept, "").await,
    );
    assert_eq!(proof.verify(&anchor).unwrap().block_height, 1);
    assert_eq!(fixture.get_status_code(&get_path(&lost)).await, 404);
    for (proof, anchor) in [(&proof, &old_anchor), (&lost_proof, &anchor)] {
        assert!(matches!(proof.verify(anchor), Err(ProofError::Era { .. })));
    }
    let mut relabeled: surge_verifier::Proof =
        surge_crypto::codec::decode(&lost_proof.cbor).unwrap();
    relabeled.era_id = anchor.era_id();
    let result = ProofDocument::new(lost.id(), &relabeled).verify(&anchor);
    assert!(matches!(result, Err(ProofError::Certificate(_))));
}

#[tokio::test]
async fn transaction_of_protocol_version_4_has_no_proof() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[600, 400], |genesis| {
        genesis.reset_to_version(ProtocolVersion::V4)
    });
    let mut fixture = Fixture::start_with_network(network, ApiConfig::default()).await;
    let payment = fixture.network.create_payment(0);
    fixture.include_transactions(&[&payment]);
    fixture.finalize_tip();
    assert_eq!(fixture.get_status_code(&get_path(&payment)).await, 410);
}
