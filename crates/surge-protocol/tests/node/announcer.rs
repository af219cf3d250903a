//! The producer of an earlier block announces while the tip's producer has equivocated.

use std::{ops::Range, time::Duration};

use surge_consensus::{testing::*, *};
use surge_protocol::{chain::ChainMessage, endorsement::EndorsementMessage};

use crate::harness::Harness;

/// A follow-up of the tip's parent, and the rival of the tip's header.
struct Fixture {
    harness: Harness,
    follow_up: FollowUp,
    slot_start: Timestamp,
    rival: Header,
}

impl Fixture {
    /// Adopts an anchor and its child, whose body spends fund 20. The follow-up spends `fund_indexes`,
    /// and its slot is 8 s after the child's.
    fn new(min_gap_slots: u64, fund_indexes: Range<usize>) -> Self {
        let mut harness = Harness::with_genesis(ChainRule::Pipelined, |genesis| {
            genesis.consensus.set_min_gap(min_gap_slots);
            genesis.lane.follow_up_interval_ms = 125;
        });
        let data = harness.diffuse_endorser_block(fund_indexes);
        harness.send_block(&harness.forge_block(&harness.get_tip(), BlockContent::default()));
        let anchor = harness.get_tip();
        let [child, rival] = [20, 21].map(|fund_index| {
            let content = BlockContent {
                transactions: vec![harness.network.create_payment(fund_index)],
                ..BlockContent::default()
            };
            harness.forge_block(&anchor, content)
        });
        let slot = child.header.slot + 64;
        let proposal = harness.network.create_proposal(&data);
        let follow_up = harness.sign_follow_up((slot - anchor.slot) as u16, None, proposal);
        harness.send_block(&child);
        harness.serve_endorser_block(&data);
        Self {
            slot_start: harness.network.config.get_slot_start(slot),
            harness,
            follow_up,
            rival: rival.header,
        }
    }

    /// Floods the rival header `lead_ms` before the follow-up's slot.
    fn send_rival(&mut self, lead_ms: u64) {
        (self.harness).run_until(self.slot_start - Duration::from_millis(lead_ms));
        (self.harness).send_message(ChainMessage::Header(self.rival.clone()));
    }

    /// Floods the follow-up in its slot. Returns whether the node stores it, and whether it votes for it.
    fn send_follow_up(mut self) -> (bool, bool) {
        let id = self.follow_up.announcement().id();
        self.harness.run_until(self.slot_start);
        (self.harness).send_message(EndorsementMessage::FollowUp(self.follow_up));
        self.harness.run_for_ms(3_000);
        (
            self.harness.get_metric("ebs_announced_total", None) == 1,
            self.harness.list_voted_ids() == [id],
        )
    }
}

#[test]
fn follow_up_of_the_parent_gets_a_vote_only_delta_after_the_evidence_against_the_tip() {
    for (min_gap_slots, evidence_lead_ms, expected) in [
        (8, Some(2_500), (true, true)),
        (8, Some(750), (true, true)),
        (8, Some(500), (true, false)),
        (8, None, (false, false)),
        (1, Some(2_500), (false, false)),
    ] {
        let mut fixture = Fixture::new(min_gap_slots, 0..5);
        if let Some(lead_ms) = evidence_lead_ms {
            fixture.send_rival(lead_ms);
        }
        let actual = fixture.send_follow_up();
        assert_eq!(actual, expected, "{min_gap_slots}, {evidence_lead_ms:?}");
    }
}

#[test]
fn follow_up_that_conflicts_with_the_skipped_tip_gets_no_vote() {
    let mut fixture = Fixture::new(8, 19..22);
    fixture.send_rival(2_500);
    assert_eq!(fixture.send_follow_up(), (true, false));
}

#[test]
fn next_honest_block_supersedes_the_follow_up() {
    let mut fixture = Fixture::new(8, 0..5);
    let harness = &mut fixture.harness;
    harness.send_message(ChainMessage::Header(fixture.rival.clone()));
    let block = harness.forge_block(&harness.get_tip(), BlockContent::default());
    let superseded_time = harness
        .network
        .config
        .get_slot_start(block.header.slot + 10);
    assert!(superseded_time < fixture.slot_start);
    harness.send_block(&block);
    assert_eq!(fixture.send_follow_up(), (false, false));
}
