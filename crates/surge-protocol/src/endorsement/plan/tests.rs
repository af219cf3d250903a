use std::time::Duration;

use surge_consensus::{
    ChainRule, VoteSubject,
    testing::{BlockContent, TestNetwork, create_proposal},
};

use super::*;
use crate::{ChainView, Effects};

/// A lane that receives announcements, but never their data.
struct Fixture {
    network: TestNetwork,
    effects: Effects,
    endorsement: Endorsement,
}

impl Fixture {
    fn new() -> Self {
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |_| {});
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

    fn plan_eb_tip(&self, delay: Duration) -> Option<AnnouncementId> {
        let (config, now) = (&self.network.config, self.effects.now + delay);
        self.endorsement
            .plan_block(now, &config.initial_parameters, config.get_slot(now))
            .eb_tip
    }
}

#[test]
fn block_waits_for_a_new_eb_until_the_timeout_and_only_while_the_lane_certifies() {
    let mut fixture = Fixture::new();
    let parent = fixture.announce_eb(None);
    let child = fixture.announce_eb(Some(parent));
    assert_eq!(fixture.plan_eb_tip(Duration::from_secs(1)), None);
    fixture.certify_eb(parent);
    assert_eq!(
        fixture.plan_eb_tip(Duration::from_millis(750)),
        Some(parent)
    );
    assert_eq!(fixture.plan_eb_tip(Duration::from_secs(1)), Some(child));
    assert_eq!(
        fixture.plan_eb_tip(fixture.endorsement.limits.validation_timeout),
        Some(parent)
    );
}

#[test]
fn block_waits_for_an_eb_whose_validation_is_running() {
    let mut fixture = Fixture::new();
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
