//! Verifies that a quorum of stake signed the hash of each committed endorser block.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use blst::{BLST_ERROR, min_sig};
use itertools::Itertools;
use surge_consensus::{Certificate, EbCommit, Genesis, Header, VoteSubject};
use surge_crypto::{Hash32, bls};

use super::EbReport;
use crate::checker::{QUORUM_PERCENT, count_genesis_seats, is_quorum};

/// The IETF ciphersuite of minimal signatures with proof of possession.
const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// The first epochs have the committee of the genesis, whatever the chain contains.
const GENESIS_COMMITTEE_EPOCH_COUNT: u64 = 2;

/// A committee.
pub(in crate::checker) struct Voters {
    /// The stake and key of each seat.
    seats: Vec<(u64, Option<min_sig::PublicKey>)>,
    total_stake: u64,
}

impl Voters {
    pub fn new(
        seats: impl Iterator<Item = (u64, Option<bls::PublicKey>)>,
        total_stake: u64,
    ) -> Self {
        let decode_key =
            |key: bls::PublicKey| min_sig::PublicKey::key_validate(&key.to_bytes()).ok();
        Self {
            seats: seats
                .map(|(stake, key)| (stake, key.and_then(decode_key)))
                .collect(),
            total_stake,
        }
    }

    /// Returns the stake that signed `message`.
    fn verify_certificate(&self, certificate: &Certificate, message: &[u8]) -> Result<u64> {
        let (mut stake, mut keys) = (0u64, Vec::new());
        for index in certificate.signers.iter_ones() {
            let (seat_stake, key) = self
                .seats
                .get(index)
                .with_context(|| format!("signer {index} has no seat"))?;
            keys.push(
                key.as_ref()
                    .with_context(|| format!("signer {index} has no voting key"))?,
            );
            stake = stake.saturating_add(*seat_stake);
        }
        ensure!(
            is_quorum(stake, self.total_stake),
            "the signers hold {stake} of {} stake, less than {QUORUM_PERCENT}%",
            self.total_stake
        );
        let signature = min_sig::Signature::from_bytes(certificate.signature.as_ref());
        let result = signature.map_or_else(
            |error| error,
            |signature| signature.fast_aggregate_verify(true, message, CIPHERSUITE, &keys),
        );
        ensure!(
            result == BLST_ERROR::BLST_SUCCESS,
            "the aggregate signature fails with {result:?}"
        );
        Ok(stake)
    }
}

pub(super) struct CertificateChecker {
    genesis_voters: Voters,
    /// From this slot on, the committee is the one that the node reports.
    first_reported_slot: u64,
}

impl CertificateChecker {
    pub fn new(genesis: &Genesis) -> Self {
        let pools = genesis.ledger.pools.iter();
        let ranked_pools = pools
            .clone()
            .sorted_by_key(|pool| (Reverse(pool.stake), pool.id));
        let seats = ranked_pools
            .take(count_genesis_seats(genesis))
            .map(|pool| (pool.stake, Some(pool.keys.voting_key)));
        Self {
            genesis_voters: Voters::new(seats, pools.map(|pool| pool.stake).sum()),
            first_reported_slot: genesis
                .consensus
                .epoch_length_slots
                .saturating_mul(GENESIS_COMMITTEE_EPOCH_COUNT),
        }
    }

    pub fn check_commit(
        &self,
        commit: &EbCommit,
        anchor: &Header,
        era_id: &Hash32,
        report: Option<&EbReport>,
    ) -> Result<()> {
        let announcement = &commit.announcement;
        // Votes on announcement 0 sign the anchor's hash, which covers only the anchor's own proposal.
        ensure!(
            announcement.index > 0 || anchor.proposal.as_ref() == Some(&announcement.proposal),
            "the header that was voted on announces another endorser block"
        );
        let report = report.context("the node does not list it")?;
        let voters = if anchor.slot < self.first_reported_slot {
            &self.genesis_voters
        } else {
            &report.voters
        };
        let message = VoteSubject::EndorserBlock(announcement.id()).compute_digest(era_id);
        let stake = voters.verify_certificate(&commit.certificate, message.as_ref())?;
        ensure!(
            stake == report.signer_stake,
            "the signers hold {stake} stake, but the node reports {}",
            report.signer_stake
        );
        Ok(())
    }
}
