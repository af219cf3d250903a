//! Replays a chain from the bytes of its blocks, one block at a time.
//!
//! It does not verify witnesses, scripts, fees, work limits, the start of a validity interval,
//! rewards, leader election or checkpoint certificates, and computes no state hash. It assumes the
//! deposits of the genesis, and from the third epoch on takes the committee from the node.

mod certificates;
mod ledger;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, HashSet},
    fmt,
    sync::Arc,
};

use anyhow::Result;
use bytes::Bytes;
use surge_api::types::BlockObjects;
use surge_consensus::{
    Announcement, AnnouncementId, BlockHash, ChainConfig, EbCommit, Genesis, Header,
};
use surge_ledger::{ProtocolVersion, TransactionId};

pub(super) use self::certificates::Voters;
use self::{certificates::CertificateChecker, ledger::Ledger};
use super::findings::{Findings, Promise};
use crate::record::{BlockPoint, CommittedBundle, Position, ReplayedBlock, RunRecord, Violation};

/// What a node says about a block.
#[derive(Clone)]
pub(super) struct BlockReport {
    pub point: BlockPoint,
    /// `None` from the API, which has no version per block. The genesis's is then a lower bound.
    pub protocol_version: Option<ProtocolVersion>,
    pub is_void: bool,
    pub endorser_blocks: Vec<EbReport>,
    /// `None` if the clients' record holds the reported order instead.
    pub transaction_ids: Option<Vec<TransactionId>>,
}

/// What a node says about a committed endorser block.
#[derive(Clone)]
pub(super) struct EbReport {
    pub signer_stake: u64,
    pub voters: Arc<Voters>,
}

/// The extent and the result of a replay.
#[derive(Debug, Default)]
pub struct ReplaySummary {
    pub block_count: usize,
    pub certificate_count: usize,
    pub transaction_count: usize,
    pub violations: Vec<Violation>,
    pub blocks: Vec<ReplayedBlock>,
}

impl fmt::Display for ReplaySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let gap_count = self
            .violations
            .iter()
            .filter(|finding| finding.is_inconclusive())
            .count();
        write!(
            formatter,
            "Replayed {} blocks, {} certificates and {} transactions: {} violations",
            self.block_count,
            self.certificate_count,
            self.transaction_count,
            self.violations.len() - gap_count
        )?;
        if gap_count > 0 {
            write!(
                formatter,
                ", but the replay is incomplete and so inconclusive"
            )?;
        }
        self.violations.iter().try_for_each(|violation| {
            write!(
                formatter,
                "\n  {}: {}",
                violation.promise, violation.evidence
            )
        })
    }
}

pub(super) struct Replay {
    config: Arc<ChainConfig>,
    blocks: Vec<ReplayedBlock>,
    ledger: Ledger,
    certificates: CertificateChecker,
    points: Vec<BlockPoint>,
    headers: HashMap<BlockHash, Header>,
    /// The anchor and index of each committed announcement.
    elections: HashSet<(BlockHash, u16)>,
    last_commit: Option<AnnouncementId>,
    /// The heights of the void blocks in which the replay finds no fault.
    unexplained_void_heights: Vec<u32>,
    pub findings: Findings,
}

impl Replay {
    pub fn new(genesis: &Genesis) -> Result<Self> {
        Ok(Self {
            config: genesis.build_config()?,
            blocks: Vec::new(),
            ledger: Ledger::new(genesis)?,
            certificates: CertificateChecker::new(genesis),
            points: Vec::new(),
            headers: HashMap::new(),
            elections: HashSet::new(),
            last_commit: None,
            unexplained_void_heights: Vec::new(),
            findings: Findings::default(),
        })
    }

    /// Sets the restarts whose era ids the certificates of later blocks use.
    pub fn set_restarts(&mut self, statements: &[surge_consensus::RestartStatement]) -> Result<()> {
        self.config = self.config.with_restarts(statements)?;
        Ok(())
    }

    /// Checks and applies the next block of the chain.
    pub fn apply_block(&mut self, objects: &BlockObjects, report: &BlockReport) {
        self.check_header(objects, report.point);
        let height = self.points.len() as u32 + 1;
        let mut commits = objects.body.commits();
        let (mut transactions, mut bundles) =
            self.list_transactions(height, objects, commits, objects.body.transactions());
        if report.is_void {
            let is_in_order = commits
                .first()
                .is_none_or(|commit| commit.announcement.parent == self.last_commit);
            let applied_count = report.endorser_blocks.len().min(commits.len());
            let version = (report.protocol_version)
                .unwrap_or(self.config.initial_parameters.protocol_version);
            // From version 4, the first commit that the node omits must itself fail.
            if (applied_count > 0 || version.rules().has_void_body_commits)
                && let Some(attempted) = commits.get(..=applied_count)
            {
                (transactions, _) = self.list_transactions(height, objects, attempted, &[]);
            }
            if is_in_order && self.ledger.can_apply(&transactions) {
                self.unexplained_void_heights.push(height);
            }
            commits = &commits[..applied_count];
            (transactions, bundles) = self.list_transactions(height, objects, commits, &[]);
        }
        for (index, commit) in commits.iter().enumerate() {
            self.check_commit(
                height,
                objects.header.slot,
                commit,
                report.endorser_blocks.get(index),
            );
        }
        let mut ids = Vec::new();
        for (index, (bytes, slot)) in (0..).zip(transactions) {
            ids.extend(self.ledger.apply_transaction(
                Position { height, index },
                bytes,
                slot,
                &mut self.findings,
            ));
        }
        if let Some(reported) = report
            .transaction_ids
            .as_ref()
            .filter(|reported| **reported != ids)
        {
            let index = ids
                .iter()
                .zip(reported)
                .take_while(|(left, right)| left == right)
                .count();
            self.findings.add_violation(Promise::OneOrder, format_args!(
                "at index {index}, block {height} applies transaction {:?}, but the node lists {:?}", ids.get(index), reported.get(index)
            ));
        }
        self.points.push(report.point);
        self.blocks.push(ReplayedBlock {
            issuer: objects.header.issuer(),
            is_void: report.is_void,
            failed_indexes: std::mem::take(&mut self.ledger.failed_indexes),
            bundles,
        });
        self.headers
            .insert(objects.header.hash(), objects.header.clone());
    }

    fn check_header(&mut self, objects: &BlockObjects, point: BlockPoint) {
        let (header, parent) = (&objects.header, self.points.last());
        let height = self.points.len() as u64 + 1;
        let is_reported_block = (header.hash(), header.slot, header.height, point.height)
            == (point.hash, point.slot, height, height);
        let extends_parent = parent.is_none_or(|parent| parent.hash == header.parent_hash);
        let has_body = objects.body.matches(header);
        if !(is_reported_block && extends_parent && has_body) {
            self.findings.add_violation(Promise::ChainIsLinked, format_args!(
                "header {} at height {height}: is the reported block: {is_reported_block}; extends its parent: {extends_parent}; matches the body: {has_body}", header.hash()
            ));
        }
        if let Some((parent, stated_hash)) = parent.zip(header.parent_state_hash)
            && parent.state_hash != stated_hash
        {
            self.findings.add_violation(
                Promise::OneStatePerBlock,
                format_args!(
                    "block {height} was forged on state {}, but the node reports {} for its parent",
                    stated_hash, parent.state_hash
                ),
            );
        }
    }

    fn check_commit(
        &mut self,
        height: u32,
        slot: u64,
        commit: &EbCommit,
        report: Option<&EbReport>,
    ) {
        let Announcement {
            anchor,
            index,
            parent,
            ref proposal,
        } = commit.announcement;
        let mut add_violation = |promise, cause: &dyn fmt::Display| {
            self.findings.add_violation(promise, format_args!(
                "block {height} commits endorser block {} as announcement {index} of block {anchor}: {cause}", proposal.eb.hash
            ));
        };
        if self.last_commit.replace(commit.announcement.id()) != parent {
            add_violation(Promise::OneOrder, &"its parent is not the previous commit");
        }
        if !self.elections.insert((anchor, index)) {
            add_violation(
                Promise::OneBodyPerAnnouncement,
                &"the chain already applies a body for it",
            );
        }
        let Some(anchor_header) = self.headers.get(&anchor) else {
            return add_violation(Promise::ChainIsLinked, &"that block is no ancestor");
        };
        if let Err(error) = self.certificates.check_commit(
            commit,
            anchor_header,
            &self.config.get_era_id_at(slot),
            report,
        ) {
            add_violation(Promise::CertifiedByQuorum, &error);
        }
    }

    /// Follows the hashes from each committed announcement to its transactions. Each comes with
    /// the slot that its TTL must exceed.
    fn list_transactions<'a>(
        &mut self,
        height: u32,
        objects: &'a BlockObjects,
        commits: &[EbCommit],
        own_transactions: &'a [Bytes],
    ) -> (Vec<(&'a Bytes, u64)>, Vec<CommittedBundle>) {
        let bundles: HashMap<_, _> = objects
            .bundles
            .iter()
            .map(|bundle| (bundle.hash(), bundle))
            .collect();
        let (mut transactions, mut committed) = (Vec::new(), Vec::new());
        let mut add_endorser_block = |hash, announcement_slot, validity_slot| {
            for entry in objects
                .manifests
                .iter()
                .find(|manifest| manifest.hash() == hash)?
                .entries()
            {
                let bundle = bundles.get(&entry.bundle)?;
                for index in entry.selection.iter_ones() {
                    transactions.push((bundle.transactions().get(index)?, validity_slot));
                }
                committed.push(CommittedBundle {
                    end_index: transactions.len() as u32,
                    seal_slot: bundle.slot(),
                    announcement_slot,
                });
            }
            Some(())
        };
        for commit in commits {
            let hash = commit.announcement.proposal.eb.hash;
            let anchor = self
                .headers
                .get(&commit.announcement.anchor)
                .unwrap_or(&objects.header);
            let slot = self.config.get_announcement_slot(
                &self.config.initial_parameters,
                anchor.slot,
                commit.announcement.index,
            );
            // Version 1 checks an EB's TTLs at its announcement. Only later versions state a work level.
            let is_version_1 = self.config.initial_parameters.protocol_version
                == ProtocolVersion::V1
                && commit.announcement.proposal.work_level.is_none();
            let validity_slot = if is_version_1 {
                slot
            } else {
                objects.header.slot
            };
            if add_endorser_block(hash, slot, validity_slot).is_none() {
                self.findings.add_violation(Promise::CertifiedByQuorum, format_args!(
                    "the data of block {height} does not match the certified endorser block {hash}"
                ));
            }
        }
        transactions.extend(
            own_transactions
                .iter()
                .map(|bytes| (bytes, objects.header.slot)),
        );
        (transactions, committed)
    }

    /// Checks that the clients saw the replayed blocks, and each transaction at its replayed position.
    pub fn compare_record(&mut self, record: &RunRecord) {
        // The replay omits witnesses and fees, but no faulty behaviour of the testbed breaks those.
        for height in &self.unexplained_void_heights {
            self.findings.add_violation(
                Promise::VoidOnlyIfInvalid,
                format_args!("a node calls block {height} void, but its body executes"),
            );
        }
        let pairs = self.points.iter().zip(&record.chain);
        let max_height = pairs.len() as u32;
        for (replayed, observed) in pairs.filter(|(point, block)| **point != block.point) {
            self.findings.add_violation(
                Promise::ConfirmedIsFinal,
                format_args!(
                    "a node serves {replayed:?}, but the clients saw {:?}",
                    observed.point
                ),
            );
        }
        for submission in record.rows.iter().flat_map(|row| &row.submissions) {
            let id = submission.transaction_id;
            let [replayed, observed] = [
                self.ledger.positions.get(&id).copied(),
                submission.landing.map(|landing| landing.position),
            ]
            .map(|position| position.filter(|position| position.height <= max_height));
            if replayed != observed {
                self.findings.add_violation(Promise::OneOrder, format_args!("the blocks apply transaction {id} at {replayed:?}, but a node listed it at {observed:?}"));
            }
        }
    }

    pub fn into_summary(self) -> ReplaySummary {
        ReplaySummary {
            block_count: self.points.len(),
            certificate_count: self.elections.len(),
            transaction_count: self.ledger.positions.len(),
            violations: self.findings.into_violations(),
            blocks: self.blocks,
        }
    }
}
