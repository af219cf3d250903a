//! Stands in for the nodes' HTTP API: connects the [`Client`] to the hosts, between windows.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use surge_api::cursor::{Cursor, CursorSource, CursorStep};
use surge_client::REQUEST_TIMEOUT;
use surge_consensus::{AppliedBlock, BlockHash, Timestamp};
use surge_core::{ChainView, Expiry, Readiness, Store, SubmissionId, TransactionLocation};
use surge_ledger::TransactionId;
use surge_mempool::{TransactionState, get_transaction_state};

use super::{
    archive::Archive,
    chain::SimulatedBlock,
    host::{Host, Observation},
    process::Task,
    world::World,
};
use crate::{
    client::{BlockContents, Client, SubmitRequest},
    record::{Answer, BlockPoint, NodeEvent, NodeEventKind, Position, ReportedStatus},
};

struct OpenRequest {
    request: SubmitRequest,
    answers: Vec<Answer>,
    missing_count: usize,
    deadline: Timestamp,
}

/// The state of one node's event stream.
#[derive(Clone, Default)]
struct EventStream {
    view: Option<Arc<ChainView>>,
    /// `None` until the first event: a client replays the chain from genesis when it connects.
    cursor: Option<Cursor>,
    readiness: Readiness,
    /// When the clients notice that the node is paused.
    pause_deadline: Option<Timestamp>,
}

/// The chain of one node.
struct NodeChain<'a> {
    view: &'a ChainView,
    archive: &'a Archive,
    blocks: &'a HashMap<BlockHash, SimulatedBlock>,
}

impl CursorSource for NodeChain<'_> {
    type Error = ();

    fn view(&self) -> &ChainView {
        self.view
    }

    fn get_stored_point(&self, height: u64) -> Result<BlockPoint, ()> {
        Ok(BlockPoint::from(
            &self.archive.get_confirmed_block(height).ok_or(())?,
        ))
    }

    fn find_parent_hash(&self, hash: &BlockHash) -> Option<BlockHash> {
        Some(self.blocks.get(hash)?.header.parent_hash)
    }
}

/// The clients of a simulation and their connections to the nodes.
pub struct Api<'a> {
    pub client: Client,
    /// Every block that some node has adopted.
    pub blocks: HashMap<BlockHash, SimulatedBlock>,
    /// The transactions of which the execution of those blocks took only the collateral.
    failed_ids: HashSet<TransactionId>,
    world: &'a World<'a>,
    streams: Vec<EventStream>,
    /// By the id of their first transaction, which is the order of their deadlines.
    open_requests: BTreeMap<SubmissionId, OpenRequest>,
    next_submission_id: SubmissionId,
}

impl<'a> Api<'a> {
    pub fn new(world: &'a World<'a>) -> Self {
        Self {
            client: Client::new(world.plan),
            blocks: HashMap::new(),
            failed_ids: HashSet::new(),
            world,
            streams: vec![EventStream::default(); world.plan.nodes.len()],
            open_requests: BTreeMap::new(),
            next_submission_id: SubmissionId(0),
        }
    }

    /// Delivers the client's queued submissions at `now`, which no host has passed yet.
    pub fn send_requests(&mut self, now: Timestamp, hosts: &mut [Host]) {
        while let Some(request) = self.client.poll_request(self.world.get_run_time(now)) {
            let (id, missing_count) = (self.next_submission_id, request.transactions.len());
            self.next_submission_id.0 += missing_count as u64;
            let answers = vec![Answer::NoResponse; missing_count];
            let open = OpenRequest {
                request,
                answers,
                missing_count,
                deadline: now + REQUEST_TIMEOUT,
            };
            if let Some(process) = &mut hosts[open.request.node].process {
                process
                    .tasks
                    .push(now, Task::Submit(id, open.request.transactions.clone()));
                self.open_requests.insert(id, open);
            } else {
                self.close_request(now, open);
            }
        }
    }

    /// Answers the client's status queries. A node that is down or catching up answers none.
    pub fn answer_queries(&mut self, now: Timestamp, hosts: &[Host]) {
        while let Some(query) = self.client.poll_status_query(self.world.get_run_time(now)) {
            let (host, readiness) = (&hosts[query.node], &self.streams[query.node].readiness);
            if let Some(view) = self.streams[query.node]
                .view
                .as_ref()
                .filter(|_| host.is_running() && readiness.may_report_chain())
            {
                let statuses: Vec<_> = query
                    .ids
                    .iter()
                    .map(|id| {
                        get_status(
                            view,
                            readiness,
                            &host.disk,
                            id,
                            self.failed_ids.contains(id),
                        )
                    })
                    .collect();
                self.client
                    .handle_statuses(self.world.get_run_time(now), query, &statuses);
            }
        }
    }

    /// Tells the client what happened in the window that ended at `now`.
    pub fn collect_observations(&mut self, now: Timestamp, hosts: &mut [Host]) {
        for (node, host) in hosts.iter_mut().enumerate() {
            for (time, observation) in host.observations.drain(..) {
                self.handle_observation(node, time, observation);
            }
            if let Some(deadline) = self.streams[node]
                .pause_deadline
                .take_if(|deadline| *deadline <= now)
            {
                self.emit_event(node, deadline, NodeEventKind::Unreachable);
            }
        }
        while let Some(entry) = self
            .open_requests
            .first_entry()
            .filter(|entry| entry.get().deadline <= now)
        {
            let open = entry.remove();
            self.close_request(open.deadline, open);
        }
    }

    fn handle_observation(&mut self, node: usize, time: Timestamp, observation: Observation) {
        match observation {
            Observation::Started => {
                self.client
                    .handle_backfill(node, self.world.get_run_time(time), 0);
                self.emit_event(node, time, NodeEventKind::Connected);
            }
            Observation::Killed => {
                self.streams[node] = EventStream::default();
                self.emit_event(node, time, NodeEventKind::Unreachable);
                let failed: Vec<_> = self
                    .open_requests
                    .extract_if(.., |_, open| open.request.node == node)
                    .collect();
                failed
                    .into_iter()
                    .for_each(|(_, open)| self.close_request(time, open));
            }
            Observation::Paused => self.streams[node].pause_deadline = Some(time + REQUEST_TIMEOUT),
            Observation::Resumed if self.streams[node].pause_deadline.take().is_some() => {}
            Observation::Resumed => self.emit_event(node, time, NodeEventKind::Reachable),
            Observation::ChainChanged(view) => {
                self.streams[node].view = Some(view);
                self.emit_chain_events(node, time);
            }
            Observation::ReadinessChanged(readiness) => {
                let (is_synced, is_ready) = (readiness.is_synced(), readiness.is_ready());
                if std::mem::replace(&mut self.streams[node].readiness, readiness).is_synced()
                    != is_synced
                {
                    self.emit_chain_events(node, time);
                    self.emit_event(node, time, NodeEventKind::Sync { is_synced });
                }
                self.emit_event(node, time, NodeEventKind::Readiness { is_ready })
            }
            Observation::BlockAdopted(hash) => {
                self.client
                    .add_adoption(node, hash, self.world.get_run_time(time))
            }
            Observation::EbProgressed(event) => {
                self.client
                    .add_eb_event(node, self.world.get_run_time(time), event)
            }
            Observation::BackfillChanged(block_count) => {
                self.client
                    .handle_backfill(node, self.world.get_run_time(time), block_count)
            }
            Observation::Answered(id, answer) => self.handle_answer(time, id, answer),
        }
    }

    fn handle_answer(&mut self, time: Timestamp, id: SubmissionId, answer: Answer) {
        let Some((&first_id, open)) = self.open_requests.range_mut(..=id).next_back() else {
            return;
        };
        let Some(stored_answer) = open.answers.get_mut((id.0 - first_id.0) as usize) else {
            return;
        };
        *stored_answer = answer;
        open.missing_count -= 1;
        if open.missing_count == 0
            && let Some(open) = self.open_requests.remove(&first_id)
        {
            self.close_request(time, open);
        }
    }

    fn close_request(&mut self, time: Timestamp, mut open: OpenRequest) {
        if open.missing_count > 0 {
            open.answers.fill(Answer::NoResponse);
        }
        self.client
            .handle_answers(self.world.get_run_time(time), open.request, &open.answers);
    }

    fn emit_chain_events(&mut self, node: usize, time: Timestamp) {
        let Some(view) = self.streams[node].view.clone() else {
            return;
        };
        while let Some(step) = self.advance_cursor(node, &view) {
            let kind = match step {
                CursorStep::Block { point, parent_hash } => {
                    // A confirmed block may come from a snapshot, without its transactions.
                    let is_unconfirmed = point.height > view.confirmed.height;
                    if let Some(block) = view.get_block(point.height).filter(|_| is_unconfirmed) {
                        self.record_block(block);
                    }
                    NodeEventKind::Block { point, parent_hash }
                }
                CursorStep::Rollback(point) => NodeEventKind::Rollback(point),
                CursorStep::Confirmation(point) => NodeEventKind::Confirmation(point),
            };
            self.emit_event(node, time, kind);
        }
    }

    fn advance_cursor(&mut self, node: usize, view: &ChainView) -> Option<CursorStep> {
        let chain = NodeChain {
            view,
            archive: &self.world.archive,
            blocks: &self.blocks,
        };
        let stream = &mut self.streams[node];
        if stream.cursor.is_none() {
            stream.cursor = Some(Cursor::new(chain.get_point(0).ok()?, 0));
        }
        stream
            .cursor
            .as_mut()?
            .advance(&chain, stream.readiness.is_synced())
            .ok()?
    }

    fn record_block(&mut self, block: &Arc<AppliedBlock>) {
        let Some(header) = &block.header else { return };
        if !self.client.has_block_contents(&block.hash) {
            let transaction_ids: Vec<_> = block
                .diffs()
                .flat_map(|diff| diff.transaction_ids())
                .copied()
                .collect();
            let contents = BlockContents {
                height: block.height,
                eb_count: block.endorser_blocks.len(),
                eb_transaction_count: transaction_ids.len()
                    - block.body_diff.transaction_ids().len(),
                transaction_ids,
            };
            for diff in block.diffs() {
                self.failed_ids.extend(
                    diff.iter_failed_indexes()
                        .map(|index| diff.transaction_ids()[index]),
                );
            }
            self.world.archive.insert_adopted_block(block.clone());
            self.client.add_block_contents(block.hash, contents);
            self.blocks
                .insert(block.hash, SimulatedBlock::new(header.clone(), block));
        }
    }

    fn emit_event(&mut self, node: usize, time: Timestamp, kind: NodeEventKind) {
        self.client.handle_node_event(
            node,
            NodeEvent {
                at_ms: self.world.get_run_time(time),
                kind,
            },
        );
    }
}

fn get_status(
    view: &ChainView,
    readiness: &Readiness,
    store: &dyn Store,
    id: &TransactionId,
    has_failed: bool,
) -> ReportedStatus {
    let state = store.get_history_gap().and_then(|gap| {
        get_transaction_state(
            view,
            &gap,
            id,
            || store.get_transaction_location(id),
            || store.get_admission(id),
        )
    });
    let Ok(state) = state else {
        return ReportedStatus::Unavailable;
    };
    let convert_location = |TransactionLocation { height, index }| Position {
        height: height as u32,
        index,
    };
    match state.restrict_to(readiness) {
        TransactionState::Unknown => ReportedStatus::Unknown,
        TransactionState::Unavailable => ReportedStatus::Unavailable,
        TransactionState::Pending => ReportedStatus::Pending,
        TransactionState::Included(location) | TransactionState::Confirmed(location)
            if has_failed =>
        {
            ReportedStatus::Failed {
                position: convert_location(location),
                is_final: location.height <= view.confirmed.height,
            }
        }
        TransactionState::Included(location) => {
            ReportedStatus::Included(convert_location(location))
        }
        TransactionState::Confirmed(location) => {
            ReportedStatus::Confirmed(convert_location(location))
        }
        TransactionState::Expired(Expiry { is_final, .. }) => ReportedStatus::Expired { is_final },
    }
}
