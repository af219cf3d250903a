//! Fetches the damaged objects of a confirmed block again, one block at a time.
//!
//! It only demands the block's body and EBs. Diffusion reads what is intact from the disk, and
//! fetches and stores the rest.

use std::time::Duration;

use surge_consensus::{Header, Height, Timestamp};

use crate::diffusion::{Demand, Diffusion, EbDemand, EbStatus};
use crate::{
    BlockData, Effects, Job, JobClass, JobResult, NO_EXPIRY_SLOT, Object, Priority, Record, cost,
};

/// Ends a repair for which no peer has the data, so that another can start.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);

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
            effects.spawn(create_header_job(height, JobResult::RepairHeader));
        }
    }

    pub fn handle_header(&mut self, effects: &Effects, header: Option<Header>) {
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
    pub fn advance(&mut self, effects: &mut Effects, diffusion: &Diffusion) -> Option<Demand> {
        if !std::mem::take(&mut self.needs_advance) {
            return None;
        }
        self.target
            .take_if(|(header, _)| complete_block(effects, header, diffusion).is_some());
        Some(create_demand(
            self.target.iter().map(|(header, _)| header),
            diffusion,
        ))
    }
}

/// Creates the job that reads the header of the confirmed block at `height`.
pub(crate) fn create_header_job(
    height: Height,
    wrap_result: fn(Option<Header>) -> JobResult,
) -> Job {
    Job::new(
        "read_confirmed_header",
        JobClass::Background,
        cost::READ_RECORD,
        move |context| {
            let block = context.store.get_confirmed_block(height);
            wrap_result(block.and_then(|block| block.header))
        },
    )
}

/// Demands the bodies of `headers`, and the EBs of those that have arrived, as history.
pub(crate) fn create_demand<'a>(
    headers: impl IntoIterator<Item = &'a Header>,
    diffusion: &Diffusion,
) -> Demand {
    let (mut demand, priority) = (Demand::default(), Priority::History);
    for header in headers {
        demand.bodies.push((header.clone(), priority));
        let body = diffusion.get_body(&header.hash()).unwrap_or_default();
        demand
            .endorser_blocks
            .extend(body.commits().iter().map(|commit| EbDemand {
                eb: commit.announcement.proposal.eb,
                slot: header.slot,
                priority,
            }));
    }
    demand
}

/// Stores the objects of a block for good once all have arrived, and then returns them.
/// The store would otherwise delete those that arrived after the block's confirmation.
pub(crate) fn complete_block(
    effects: &mut Effects,
    header: &Header,
    diffusion: &Diffusion,
) -> Option<BlockData> {
    let body = diffusion.get_body(&header.hash())?;
    let mut endorser_blocks = Vec::new();
    let mut objects = vec![Object::Body(header.hash(), body.clone())];
    for commit in body.commits() {
        let EbStatus::Complete { data, .. } =
            diffusion.get_endorser_block(&commit.announcement.proposal.eb)
        else {
            return None;
        };
        objects.push(Object::Manifest(data.manifest.clone()));
        objects.extend(
            data.bundles
                .iter()
                .map(|verified| Object::Bundle(verified.bundle.clone())),
        );
        endorser_blocks.push(data);
    }
    let records = objects.into_iter().map(|object| Record::Object {
        object,
        expiry_slot: NO_EXPIRY_SLOT,
    });
    effects.write(records.collect());
    Some(BlockData {
        height: header.height,
        body,
        endorser_blocks,
    })
}
