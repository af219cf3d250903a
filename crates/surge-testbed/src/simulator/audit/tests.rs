use surge_consensus::{Checkpoint, CheckpointLink, Round, Vote};
use surge_crypto::bls;

use super::*;

fn create_vote(source_round: Round, target_round: Round) -> VoteMessage {
    let create_checkpoint = |round| Checkpoint {
        round,
        step: None,
        block: BlockHash::default(),
        height: 0,
        snapshot_index: 0,
        state_hash: None,
    };
    let link = CheckpointLink {
        nominee: None,
        source: create_checkpoint(source_round),
        target: create_checkpoint(target_round),
    };
    let vote = Vote {
        seat: 0,
        signature: bls::SecretKey::from_seed(&[1; 32]).sign(b""),
    };
    VoteMessage::OwnVote {
        subject: VoteSubject::Checkpoint(link),
        vote,
    }
}

fn store_vote(audit: &mut SigningAudit, source_round: Round, target_round: Round) {
    let bytes = codec::encode(&create_vote(source_round, target_round)).into();
    audit.check_record(&Record::Signed {
        kind: SignedKind::Vote,
        slot: 0,
        bytes,
    });
}

fn list_promises(audit: &SigningAudit) -> Vec<&str> {
    audit
        .violations
        .iter()
        .map(|violation| violation.promise)
        .collect()
}

#[test]
fn detects_two_headers_for_one_slot() {
    let mut audit = SigningAudit::new(0, PoolId::default());
    for (slot, bytes) in [(1, "a"), (1, "a"), (2, "b"), (2, "c")] {
        audit.check_record(&Record::Signed {
            kind: SignedKind::Header,
            slot,
            bytes: bytes.into(),
        });
    }
    assert_eq!(list_promises(&audit), ["signs_once"]);
}

#[test]
fn detects_a_second_vote_in_one_round_after_a_disk_loss() {
    let mut audit = SigningAudit::new(0, PoolId::default());
    store_vote(&mut audit, 4, 5);
    audit.handle_disk_loss();
    store_vote(&mut audit, 3, 5);
    assert_eq!(list_promises(&audit), ["signs_once"]);
}

#[test]
fn detects_a_surrounding_vote() {
    let mut audit = SigningAudit::new(0, PoolId::default());
    store_vote(&mut audit, 4, 5);
    store_vote(&mut audit, 3, 6);
    assert_eq!(list_promises(&audit), ["signs_once"]);
}

#[test]
fn detects_a_vote_that_is_sent_before_it_is_durable() {
    let mut audit = SigningAudit::new(0, PoolId::default());
    store_vote(&mut audit, 4, 5);
    audit.check_message(&create_vote(4, 5).into());
    audit.check_message(&create_vote(5, 6).into());
    assert_eq!(list_promises(&audit), ["durable_before_sent"]);
}

#[test]
fn detects_a_vote_that_is_routed_before_it_is_durable() {
    let mut audit = SigningAudit::new(0, PoolId::default());
    let VoteMessage::OwnVote { subject, vote } = create_vote(0, 1) else {
        unreachable!()
    };
    audit.check_message(
        &VoteMessage::Votes {
            subject,
            votes: vec![vote],
        }
        .into(),
    );
    store_vote(&mut audit, 0, 1);
    assert_eq!(list_promises(&audit), ["durable_before_sent"]);
}

#[test]
fn detects_votes_of_two_pools_for_different_announcements_of_one_position() {
    let audits = [(1, b"a"), (1, b"a"), (2, b"b"), (2, b"c")].map(|(slot, content)| {
        let (id, issuer) = (AnnouncementId(Hash32::digest(content)), PoolId::default());
        let mut audit = SigningAudit::new(0, issuer);
        audit.vote_duties.insert(id, Duty::EbVote { issuer, slot });
        audit.handle_notification(&Notification::EbVoted { id });
        audit
    });
    assert_eq!(find_split_votes(audits[..3].iter()), []);
    assert_eq!(find_split_votes(audits.iter()).len(), 1);
}
