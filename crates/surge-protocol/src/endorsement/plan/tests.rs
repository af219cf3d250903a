use std::time::Duration;

use surge_consensus::{
    ChainRule, VoteSubject,
    testing::{BlockContent, TestNetwork, create_proposal},
    validate_endorser_block,
};
use surge_core::ChainView;

use super::*;
use crate::{Effects, endorsement::EndorsementJobResult};

/// A lane that receives announcements, but never their data.
struct Fixture {
    network: TestNetwork,
    effects: Effects,
    endorsement: Endorsement,
}

impl Fixture {
    fn new() -> Self {
        Self::with_genesis(|_| {})
    }

    /// Under a gap, a block instead leaves new EBs to the handover.
    fn without_gap() -> Self {
        Self::with_genesis(|genesis| genesis.set_min_gap(surge_consensus::PRAOS_GAP_SLOTS))
    }

    fn with_genesis(edit_genesis: fn(&mut surge_consensus::Genesis)) -> Self {
        Self::with_stakes(&[1], edit_genesis)
    }

    fn with_stakes(stakes: &[u64], edit_genesis: fn(&mut surge_consensus::Genesis)) -> Self {
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, stakes, edit_genesis);
        let now = network.config.start_time;
        let view = ChainView {
            confirmed: network.genesis_block.clone(),
            unconfirmed: Vec::new(),
        };
        let effects = crate::testing::create_effects(&network.config, now, [0; 32]);
        Self {
            endorsement: Endorsement::new(&effects, network.config.clone(), Arc::new(view), now),
            effects,
            network,
        }
    }

    fn announce_eb(&mut self, eb_tip: Option<AnnouncementId>) -> AnnouncementId {
        let Self {
            network,
            effects,
            endorsement,
        } = self;
        let data = network.create_endorser_block(0, &[network.create_payment(0)]);
        let content = BlockContent {
            proposal: Some(create_proposal(&data)),
            eb_tip,
            ..BlockContent::default()
        };
        let mut view = ChainView::clone(&endorsement.view);
        let block = network.extend_chain(view.tip(), content);
        effects.now = network.config.get_slot_start(block.slot);
        endorsement.handle_header(
            effects,
            block.get_anchor(&block.hash).unwrap().clone(),
            crate::chain::ChainMessage::Header(block.header.clone().unwrap()).into(),
            None,
        );
        let id = AnnouncementId(block.hash.0);
        view.unconfirmed.push(block);
        endorsement.set_chain(effects, Arc::new(view));
        id
    }

    fn certify_eb(&mut self, id: AnnouncementId) {
        let committee = &self.network.genesis_block.praos.context().committee;
        let certificate =
            self.network
                .create_certificate(committee, VoteSubject::EndorserBlock(id), 0..1);
        self.endorsement.handle_certificate(
            &mut self.effects,
            id,
            certificate,
            committee.total_stake(),
        );
    }

    /// Validates the EB of `announce_eb` on the tip's state, and returns the job's result.
    fn start_validation(&mut self, id: AnnouncementId) -> EndorsementJobResult {
        let (network, view) = (&self.network, self.endorsement.view.clone());
        let entry = self.endorsement.graph.entries.get_mut(&id).unwrap();
        let result = validate_endorser_block(
            &network.config,
            &entry.anchor.context,
            &view.tip().ledger,
            entry.slot,
            &entry.announcement.proposal.eb,
            &network.create_endorser_block(0, &[network.create_payment(0)]),
        );
        entry.validation = Validation::Running { data: None, view };
        let result = result.map_err(Box::new);
        EndorsementJobResult::Validated { id, result }
    }

    fn finish_validation(&mut self, result: EndorsementJobResult) {
        self.endorsement
            .handle_job_result(&mut self.effects, result);
    }

    /// Selects and confirms a block that spends `fund_index`, and its child, in one view change.
    fn confirm_payment(&mut self, fund_index: usize) {
        let content = BlockContent {
            transactions: vec![self.network.create_payment(fund_index)],
            ..BlockContent::default()
        };
        let block = self
            .network
            .extend_chain(self.endorsement.view.tip(), content);
        let view = ChainView {
            confirmed: self.network.extend_chain(&block, BlockContent::default()),
            unconfirmed: Vec::new(),
        };
        self.effects.now = self.network.config.get_slot_start(view.tip().slot);
        self.endorsement.set_chain(&mut self.effects, view.into());
    }

    fn plan_block(&self, delay_ms: u64) -> BlockPlan {
        let (config, now) = (
            &self.network.config,
            self.effects.now + Duration::from_millis(delay_ms),
        );
        (self.endorsement).plan_block(now, &config.initial_parameters, config.get_slot(now))
    }

    fn count_planned_commits(&self) -> usize {
        self.plan_block(5_000).create_body().commits().len()
    }

    fn plan_eb_tip(&self, delay: Duration) -> Option<AnnouncementId> {
        let (config, now) = (&self.network.config, self.effects.now + delay);
        self.endorsement
            .plan_block(now, &config.initial_parameters, config.get_slot(now))
            .eb_tip
    }
}

#[test]
fn block_waits_for_a_new_eb_until_the_timeout_and_only_while_the_lane_certifies() {
    let mut fixture = Fixture::without_gap();
    let parent = fixture.announce_eb(None);
    let child = fixture.announce_eb(Some(parent));
    assert_eq!(fixture.plan_eb_tip(Duration::from_secs(1)), None);
    fixture.certify_eb(parent);
    assert_eq!(
        fixture.plan_eb_tip(Duration::from_millis(375)),
        Some(parent)
    );
    assert_eq!(fixture.plan_eb_tip(Duration::from_millis(500)), Some(child));
    assert_eq!(
        fixture.plan_eb_tip(fixture.endorsement.limits.validation_timeout),
        Some(parent)
    );
}

#[test]
fn block_waits_for_an_eb_whose_validation_is_running() {
    let mut fixture = Fixture::without_gap();
    let id = fixture.announce_eb(None);
    let delay = Duration::from_millis(500);
    assert_eq!(fixture.plan_eb_tip(delay), None);
    let view = fixture.endorsement.view.clone();
    fixture
        .endorsement
        .graph
        .entries
        .get_mut(&id)
        .unwrap()
        .validation = Validation::Running { data: None, view };
    assert_eq!(fixture.plan_eb_tip(delay), Some(id));
    assert_eq!(
        fixture.plan_eb_tip(fixture.endorsement.limits.validation_timeout),
        None
    );
}

#[test]
fn block_under_a_gap_waits_for_a_first_eb_and_longer_behind_its_downloads() {
    let mut fixture = Fixture::new();
    let id = fixture.announce_eb(None);
    let timeout = fixture.endorsement.limits.validation_timeout;
    assert_eq!(fixture.plan_eb_tip(timeout / 8), Some(id));
    assert_eq!(fixture.plan_eb_tip(timeout), None);
    fixture.endorsement.download_wait = 10 * timeout;
    assert_eq!(fixture.plan_eb_tip(timeout), Some(id));
    assert_eq!(fixture.plan_eb_tip(2 * timeout), None);
}

#[test]
fn block_that_waits_for_an_eb_carries_transactions_but_no_announcement() {
    let mut fixture = Fixture::new();
    let parent = fixture.announce_eb(None);
    fixture.certify_eb(parent);
    let result = fixture.start_validation(parent);
    fixture.finish_validation(result);
    let child = fixture.announce_eb(Some(parent));
    let config = &fixture.network.config;
    let now = fixture.effects.now + Duration::from_millis(500);
    let plan =
        (fixture.endorsement).plan_block(now, &config.initial_parameters, config.get_slot(now));
    assert_eq!(plan.eb_tip, Some(child));
    assert!(plan.announcement.is_none());
    assert_eq!(plan.body.map(|body| body.awaited.len()), Some(1));
}

#[test]
fn block_bypasses_a_new_descendant_of_an_awaited_eb_until_it_has_the_manifest() {
    let mut fixture = Fixture::without_gap();
    let certified = fixture.announce_eb(None);
    fixture.certify_eb(certified);
    let awaited = fixture.announce_eb(Some(certified));
    let newest = fixture.announce_eb(Some(awaited));
    let (network, entries) = (&fixture.network, &mut fixture.endorsement.graph.entries);
    let (slot, time) = (
        entries[&newest].slot - 4,
        entries[&newest].time - Duration::from_millis(500),
    );
    for entry in entries.values_mut().filter(|entry| entry.id != newest) {
        (entry.slot, entry.time) = (slot, time);
    }
    let data = network.create_endorser_block(0, &[network.create_payment(0)]);
    assert_eq!(fixture.plan_eb_tip(Duration::ZERO), Some(awaited));
    let entries = &mut fixture.endorsement.graph.entries;
    entries.get_mut(&newest).unwrap().manifest = Some(data.manifest.clone());
    assert_eq!(fixture.plan_eb_tip(Duration::ZERO), Some(newest));
}

#[test]
fn while_voters_are_absent_an_eb_is_small_and_is_bypassed_before_its_deadline() {
    for (is_quorum_lost, has_absent_voters) in [(false, true), (true, false), (true, true)] {
        let mut fixture = Fixture::new();
        fixture.endorsement.has_absent_voters = has_absent_voters;
        let is_probing = is_quorum_lost && has_absent_voters;
        let failed = fixture.announce_eb(None);
        let probe = fixture.announce_eb(None);
        let result = fixture.start_validation(probe);
        fixture.finish_validation(result);
        if is_quorum_lost {
            let entry = fixture.endorsement.graph.entries.get_mut(&failed).unwrap();
            (entry.vote, entry.time) = (VoteState::Voted, entry.time - Duration::from_secs(20));
        }
        assert_eq!(fixture.plan_eb_tip(Duration::from_secs(2)), Some(probe));
        let expected = (!is_probing).then_some(probe);
        assert_eq!(fixture.plan_eb_tip(Duration::from_secs(4)), expected);

        let (config, now) = (&fixture.network.config, fixture.effects.now);
        let parameters = &config.initial_parameters;
        let plan =
            (fixture.endorsement).plan_announcement(parameters, config.get_slot(now), &[], 0);
        assert_eq!(plan.unwrap().available_bytes <= 550_000, is_probing);
    }
}

#[test]
fn quorum_is_lost_from_a_failed_vote_until_a_newer_certificate() {
    let mut fixture = Fixture::new();
    let [first, second] = [None, None].map(|eb_tip| fixture.announce_eb(eb_tip));
    let now = fixture.effects.now + Duration::from_secs(20);
    assert!(!fixture.endorsement.is_quorum_lost(now));
    fixture.endorsement.record_decision(first, None);
    assert!(fixture.endorsement.is_quorum_lost(now));
    fixture.certify_eb(second);
    assert!(!fixture.endorsement.is_quorum_lost(now));
}

#[test]
fn follow_ups_are_a_second_apart_while_certificates_need_polling() {
    let mut fixture = Fixture::without_gap();
    for (certificate_age_ms, expected) in [(3_000, [false, true]), (1_300, [true, true])] {
        let id = fixture.announce_eb(None);
        fixture.effects.now += Duration::from_millis(certificate_age_ms);
        fixture.certify_eb(id);
        let endorsement = &fixture.endorsement;
        let parent = &endorsement.graph.entries[&id];
        let slots = [1, 2].map(|index| {
            parent.slot
                + index
                    * endorsement
                        .config
                        .get_follow_up_slots(&parent.anchor.context.parameters)
        });
        assert_eq!(
            slots.map(|slot| endorsement.is_successor_due(parent, slot)),
            expected
        );
    }
}

#[test]
fn spacing_under_a_gap_grows_with_the_smoothed_certification_delay() {
    let mut fixture = Fixture::with_stakes(&[1, 1], |genesis| genesis.set_min_gap(8));
    // The single late certificate is followed by a timely one, so that no certificate needs polling.
    let cases = [
        (vec![900; 30], 2),
        (vec![60_000, 300], 2),
        (vec![1_800; 30], 4),
        (vec![900; 30], 2),
    ];
    for (certificate_ages_ms, expected_slots) in cases {
        for &age_ms in &certificate_ages_ms {
            let id = fixture.announce_eb(None);
            fixture.effects.now += Duration::from_millis(age_ms);
            fixture.certify_eb(id);
        }
        let id = fixture.announce_eb(None);
        let endorsement = &fixture.endorsement;
        let parent = &endorsement.graph.entries[&id];
        let spacing_slots = (2..)
            .step_by(2)
            .find(|slots| endorsement.is_successor_due(parent, parent.slot + slots));
        assert_eq!(
            spacing_slots,
            Some(expected_slots),
            "{certificate_ages_ms:?}"
        );
    }
}

#[test]
fn eb_is_revalidated_if_a_confirmed_block_was_in_no_view() {
    for (is_job_running, has_conflict) in
        [(false, true), (true, true), (false, false), (true, false)]
    {
        let mut fixture = Fixture::new();
        let id = fixture.announce_eb(None);
        fixture.certify_eb(id);
        let result = fixture.start_validation(id);
        let fund_index = usize::from(!has_conflict);
        if is_job_running {
            fixture.confirm_payment(fund_index);
            fixture.finish_validation(result);
        } else {
            fixture.finish_validation(result);
            fixture.confirm_payment(fund_index);
        }
        assert_eq!(fixture.count_planned_commits(), 0);
        let validation = &fixture.endorsement.graph.entries[&id].validation;
        assert!(matches!(validation, Validation::Waiting));

        let result = fixture.start_validation(id);
        fixture.finish_validation(result);
        assert_eq!(fixture.count_planned_commits(), usize::from(!has_conflict));
    }
}

#[test]
fn eb_is_small_enough_for_a_voter_that_lacks_all_of_it() {
    let endorsement = Fixture::new().endorsement;
    let config = &endorsement.config;
    let plan = endorsement.plan_block(config.get_slot_start(1), &config.initial_parameters, 1);
    let link_bytes_per_s = surge_core::NodeSettings::default().link_bytes_per_s;
    let transfer_ms = plan.announcement.unwrap().available_bytes * 1_000 / link_bytes_per_s;
    assert_eq!(transfer_ms, config.initial_timing.vote_deadline_ms / 3);
}

#[test]
fn eb_is_smaller_while_voters_are_behind() {
    let available_bytes = [1.0, 2.0 / 3.0, 1.0 / 3.0].map(|capacity_fraction| {
        let mut endorsement = Fixture::new().endorsement;
        endorsement.capacity_fraction = capacity_fraction;
        let config = &endorsement.config;
        let plan = endorsement.plan_block(config.get_slot_start(1), &config.initial_parameters, 1);
        plan.announcement.unwrap().available_bytes
    });
    let max_bytes = Fixture::new().endorsement.limits.max_announced_bytes;
    assert_eq!(available_bytes[0], max_bytes);
    assert!(available_bytes[0].abs_diff(available_bytes[1]) <= 3);
    assert!(available_bytes[0].abs_diff(2 * available_bytes[2]) <= 6);
}

#[test]
fn block_commits_unvalidated_ebs_only_up_to_one_that_is_anchored_in_its_parent() {
    let mut fixture = Fixture::with_genesis(|genesis| genesis.set_min_gap(8));
    let parent = fixture.announce_eb(None);
    fixture.certify_eb(parent);
    assert_eq!(fixture.plan_block(5_000).create_body().commits().len(), 1);
    // The block of the child may conflict with `parent`, until a quorum has voted on top of both.
    let child = fixture.announce_eb(Some(parent));
    assert_eq!(fixture.plan_block(5_000).create_body().commits().len(), 0);
    fixture.certify_eb(child);
    let plan = fixture.plan_block(5_000);
    assert_eq!(plan.create_body().commits().len(), 2);
    assert!(plan.body.is_none());
}

#[test]
fn eb_that_echoes_have_certified_early_leaves_a_block_its_body() {
    let mut fixture = Fixture::with_stakes(&[1, 1], |genesis| genesis.set_min_gap(8));
    let id = fixture.announce_eb(None);
    fixture.certify_eb(id);
    let plan = fixture.plan_block(1_000);
    assert_eq!(
        (plan.eb_tip, plan.create_body().commits().len()),
        (Some(id), 0)
    );
    assert_eq!(plan.body.map(|body| body.awaited.len()), Some(1));
    assert!(fixture.plan_block(1_250).body.is_none());
}
