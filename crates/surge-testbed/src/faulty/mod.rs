//! Byzantine behaviours and clock skew, as a wrapper around an unmodified [`Node`].
//!
//! A behaviour filters the node's events and outputs, and sends messages of its own with the
//! node's keys. The simulator and the benchmark's faulty processes run the same wrapper. Each
//! behaviour counts what it did in the `faulty_actions_total` metric.

mod checkpoint_withholding;
mod chunk_server;
mod conflicting_block;
mod context;
mod costly_blocks;
mod equivocation;
mod inbound_slots;
mod late_data;
mod late_equivocation;
mod private_certificates;
mod siblings;
mod spam;
mod stale_position;
mod unseen;
mod unseen_body;
mod withholding;

use std::{ops::Range, sync::Arc, time::Duration};

use indexmap::IndexMap;
use surge_consensus::{ChainConfig, NodeKeys, Timestamp};
use surge_core::Metric;
use surge_ledger::PoolId;
use surge_protocol::{Event, JobResult, Node, Output, StateMachine, production::Draft};

pub(crate) use self::unseen::list_genesis_outputs;
use self::{
    context::Context,
    inbound_slots::{InboundSlots, SlotUse},
    private_certificates::PrivateCertificates,
    siblings::{SiblingMode, Siblings},
    unseen::Content,
    unseen_body::UnseenBodies,
};
use crate::{network::derive_pool, record::FaultRecord, scenario::FaultKind};

/// One deviation from the protocol. It is called only while its fault is active.
trait Behavior: Send {
    /// Returns the event that the node receives in place of `event`.
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event>;

    /// Returns the output that the driver receives in place of `output`.
    fn filter_output(&mut self, _context: &mut Context, output: Output) -> Option<Output> {
        Some(output)
    }

    /// Sees every output of the node until the fault ends, also before it starts.
    fn observe_output(&mut self, _context: &Context, _output: &Output) {}

    /// Releases what the behaviour holds.
    fn end_fault(&mut self, _context: &mut Context) {}
}

/// Returns the block or follow-up that the node signs when it receives `event`.
fn get_draft(event: &mut Event) -> Option<&mut Draft> {
    match event {
        Event::JobFinished(JobResult::Production(result)) => result.draft.as_deref_mut(),
        _ => None,
    }
}

struct ScheduledFault {
    period: Range<Timestamp>,
    skew_ms: i64,
    behavior: Option<Box<dyn Behavior>>,
}

struct FaultyNode {
    node: Node,
    context: Context,
    faults: Vec<ScheduledFault>,
}

/// Returns `node`, with each of `faults` active between its start and end.
pub fn wrap_node(
    node: Node,
    config: Arc<ChainConfig>,
    keys: NodeKeys,
    faults: Vec<FaultRecord>,
) -> Box<dyn StateMachine> {
    if faults.is_empty() {
        return Box::new(node);
    }
    let get_timestamp = |run_time| config.start_time + Duration::from_millis(u64::from(run_time));
    let faults = faults.into_iter().map(|fault| ScheduledFault {
        period: get_timestamp(fault.start_ms)..get_timestamp(fault.end_ms),
        skew_ms: fault.skew_ms,
        behavior: create_behavior(&fault),
    });
    Box::new(FaultyNode {
        node,
        faults: faults.collect(),
        context: Context::new(config, keys),
    })
}

/// Returns the keys of all targets of `fault`, so that they can collude.
fn derive_target_keys(fault: &FaultRecord) -> impl Iterator<Item = NodeKeys> {
    fault
        .nodes
        .iter()
        .map(|&node| derive_pool(&fault.seed.to_le_bytes(), node, 1).keys)
}

fn derive_colluders(fault: &FaultRecord) -> IndexMap<PoolId, NodeKeys> {
    derive_target_keys(fault)
        .filter_map(|keys| Some((keys.pool.as_ref()?.pool_id, keys)))
        .collect()
}

fn create_behavior(fault: &FaultRecord) -> Option<Box<dyn Behavior>> {
    Some(match fault.kind {
        FaultKind::Equivocate => Box::new(equivocation::Equivocation::default()),
        FaultKind::WithholdVotes => Box::new(withholding::VoteWithholding),
        FaultKind::WithholdCheckpoints => {
            Box::new(checkpoint_withholding::CheckpointWithholding::new(
                derive_target_keys(fault)
                    .filter_map(|keys| keys.pool)
                    .collect(),
            ))
        }
        FaultKind::WithholdData => Box::new(withholding::DataWithholding::default()),
        FaultKind::ConflictingBlock => Box::new(conflicting_block::ConflictingBlocks::default()),
        FaultKind::SiblingBlocks => Box::new(Siblings::new(SiblingMode::Flood)),
        FaultKind::LateRelease => Box::new(Siblings::new(SiblingMode::Late)),
        FaultKind::LateFullRelease => Box::new(Siblings::new(SiblingMode::LateFull)),
        FaultKind::HiddenBodies => Box::new(Siblings::new(SiblingMode::HiddenBody)),
        FaultKind::DistinctVersions => Box::new(Siblings::new(SiblingMode::DistinctVersions)),
        FaultKind::Spam => Box::new(spam::Spam::default()),
        FaultKind::UnseenBodies => Box::new(UnseenBodies {
            is_void: false,
            content: Content::Padding,
        }),
        FaultKind::VoidBodies => Box::new(UnseenBodies {
            is_void: true,
            content: Content::Padding,
        }),
        FaultKind::CostlyBlocks => Box::new(costly_blocks::CostlyBlocks::new()),
        FaultKind::CostlySpam => Box::new(spam::Spam::with_needless_signatures()),
        FaultKind::LateData => Box::new(PrivateCertificates::new(
            fault,
            late_data::LateData::new(fault),
        )),
        FaultKind::LateEquivocation => Box::new(PrivateCertificates::new(
            fault,
            late_equivocation::LateEquivocation::default(),
        )),
        FaultKind::StalePosition => Box::new(stale_position::StalePosition::default()),
        FaultKind::SilentPeers => Box::new(InboundSlots::new(SlotUse::Silent)),
        FaultKind::LyingPeers => Box::new(InboundSlots::new(SlotUse::Lying)),
        FaultKind::DownloadingPeers => Box::new(InboundSlots::new(SlotUse::Downloading)),
        _ => return None,
    })
}

fn iter_active_behaviors(
    faults: &mut [ScheduledFault],
    now: Timestamp,
) -> impl Iterator<Item = &mut Box<dyn Behavior>> {
    faults
        .iter_mut()
        .filter(move |fault| fault.period.contains(&now))
        .filter_map(|fault| fault.behavior.as_mut())
}

impl StateMachine for FaultyNode {
    fn handle_event(&mut self, now: Timestamp, event: Event) {
        let Self {
            node,
            context,
            faults,
        } = self;
        let ended_faults = faults.extract_if(.., |fault| now >= fault.period.end);
        for mut behavior in ended_faults.filter_map(|fault| fault.behavior) {
            behavior.end_fault(context);
        }
        let skew_ms: i64 = faults
            .iter()
            .filter(|fault| fault.period.contains(&now))
            .map(|fault| fault.skew_ms)
            .sum();
        context.now = Timestamp(now.0.saturating_add_signed(skew_ms * 1_000));
        context.observe_event(&event);
        for event in context.injected_events.drain(..) {
            node.handle_event(now, event);
        }
        if let Some(event) = iter_active_behaviors(faults, now)
            .try_fold(event, |event, behavior| {
                behavior.filter_event(context, event)
            })
        {
            if matches!(event, Event::Tick { .. }) {
                node.handle_event(now, Event::WallClock(context.now));
            }
            node.handle_event(now, event);
        }
        while let Some(output) = node.poll_output() {
            context.observe_output(&output);
            for behavior in faults
                .iter_mut()
                .filter_map(|fault| fault.behavior.as_mut())
            {
                behavior.observe_output(context, &output);
            }
            let output = iter_active_behaviors(faults, now).try_fold(output, |output, behavior| {
                behavior.filter_output(context, output)
            });
            context.outputs.extend(output);
        }
    }

    fn get_time(&self) -> Timestamp {
        self.node.get_time()
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    fn collect_metrics(&self) -> Vec<Metric> {
        let mut metrics = self.node.collect_metrics();
        metrics.extend(self.context.action_counts.iter().map(|(action, &count)| {
            Metric::new(
                "faulty_actions_total",
                "Deliberate deviations from the protocol",
                count,
            )
            .with_label("action", action)
        }));
        metrics
    }
}
