//! Fetches the damaged objects of a confirmed block again, one block at a time.
//!
//! It only demands the block's body and EBs. Diffusion reads what is intact from the disk, and
//! fetches and stores the rest.

use std::time::Duration;

use surge_consensus::{Header, Height, Timestamp};

use crate::diffusion::{Demand, Diffusion, EbDemand, EbStatus};
use crate::{Effects, Job, JobClass, Priority, cost};

/// Ends a repair for which no peer has the data, so that another can start.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);

/// The header of the block to repair, if the store has it.
#[derive(Clone, Debug)]
pub struct RepairJobResult(Option<Header>);

#[derive(Debug, Default)]
pub struct Repair {
    /// The block under repair, and its deadline.
    target: Option<(Header, Timestamp)>,
    needs_advance: bool,
}

impl Repair {
    /// Starts to repair the block at `height`, unless another repair is running.
    pub fn start_repair(&mut self, effects: &mut Effects, height: Height) {
        if self.target.is_none() {
            effects.spawn(Job::new(
                "read_damaged_block",
                JobClass::Background,
                cost::READ_RECORD,
                move |context| {
                    RepairJobResult(
                        context
                            .store
                            .get_confirmed_block(height)
                            .and_then(|block| block.header),
                    )
                },
            ));
        }
    }

    pub fn handle_job_result(
        &mut self,
        effects: &Effects,
        RepairJobResult(header): RepairJobResult,
    ) {
        if self.target.is_none() {
            self.target = header.map(|header| (header, effects.now + REPAIR_TIMEOUT));
        }
    }

    pub fn handle_tick(&mut self, effects: &Effects) {
        self.needs_advance = self.target.is_some();
        self.target
            .take_if(|(_, deadline)| *deadline <= effects.now);
    }

    /// Returns the new demand: once per tick during a repair, and an empty one at its end.
    pub fn advance(&mut self, diffusion: &Diffusion) -> Option<Demand> {
        if !std::mem::take(&mut self.needs_advance) {
            return None;
        }
        let demand = self
            .target
            .as_ref()
            .and_then(|(header, _)| compute_demand(header, diffusion));
        self.target.take_if(|_| demand.is_none());
        Some(demand.unwrap_or_default())
    }
}

/// Returns `None` once nothing of the block is missing.
fn compute_demand(header: &Header, diffusion: &Diffusion) -> Option<Demand> {
    let (body, priority) = (diffusion.get_body(&header.hash()), Priority::History);
    let commits = body.iter().flat_map(|body| body.commits());
    let endorser_blocks: Vec<_> = commits
        .map(|commit| EbDemand {
            eb: commit.announcement.proposal.eb,
            slot: header.slot,
            priority,
        })
        .collect();
    let is_missing =
        |demand: &EbDemand| matches!(diffusion.get_endorser_block(&demand.eb), EbStatus::Missing);
    (body.is_none() || endorser_blocks.iter().any(is_missing)).then(|| Demand {
        bodies: vec![(header.clone(), priority)],
        endorser_blocks,
    })
}
