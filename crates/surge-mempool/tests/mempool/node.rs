//! One mempool with an in-memory store, and a chain that the test controls.

use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};

use surge_consensus::{
    AppliedBlock, Bundle, BundleMarks, ChainRule, EbData, EbInput, QueueReport, VerifiedBundle,
    budget,
    testing::{BlockContent, TestNetwork, create_proposal},
    validate_endorser_block,
};
use surge_core::{
    Admission, AdmissionStatus, BranchView, ChainView, ClientKey, Expiry, Object, PeerId, Record,
    Store, SubmissionId, SubmitError, TransactionLocation, WriteTicket,
    testing::{self, MemoryStore},
};
use surge_crypto::ed25519;
use surge_ledger::{Slot, TransactionBuilder, TransactionId, VerifiedTransaction};
use surge_mempool::{
    Effects, FeeFloor, HostLoad, Job, Mempool, MempoolMessage, MempoolSnapshot, Output,
    PendingView, PoolChange, TransactionState, get_transaction_state,
    testing::{Action, TestHost},
};

pub type Transaction = Arc<VerifiedTransaction>;

pub const STEP: Duration = Duration::from_millis(100);

pub fn create_network() -> TestNetwork {
    TestNetwork::with_genesis(
        ChainRule::Pipelined,
        &[1; 3],
        surge_consensus::testing::set_long_intervals,
    )
}

/// The budget rate of a network that carries 10 payments a second.
pub const SLOW_BYTES_PER_S: u64 = 5_000;

pub fn create_slow_network() -> TestNetwork {
    create_slow_network_of(3)
}

pub fn create_slow_network_of(pool_count: usize) -> TestNetwork {
    TestNetwork::with_genesis(ChainRule::Pipelined, &vec![1; pool_count], |genesis| {
        surge_consensus::testing::set_long_intervals(genesis);
        genesis.parameters.budget_rate_bytes_s = SLOW_BYTES_PER_S;
        genesis.parameters.budget_depth_bytes = 32 * SLOW_BYTES_PER_S;
        genesis.parameters.budget_burst_bytes = 12 * SLOW_BYTES_PER_S;
    })
}

pub fn create_payments(network: &TestNetwork, fund_indexes: Range<usize>) -> Vec<Transaction> {
    fund_indexes
        .map(|index| network.create_payment(index))
        .collect()
}

pub fn create_large_payment(network: &TestNetwork, fund_index: usize, size: usize) -> Transaction {
    network.sign_transaction(network.begin_payment(fund_index).pad_to(size))
}

/// Returns a payment with `fee_percent` of the minimum fee.
pub fn create_bid(network: &TestNetwork, fund_index: usize, fee_percent: u64) -> Transaction {
    network.sign_transaction(
        network
            .begin_payment(fund_index)
            .set_fee_percent(fee_percent),
    )
}

/// Returns a valid transaction with 400 reference inputs.
pub fn create_costly(network: &TestNetwork, fund_index: usize) -> Transaction {
    let builder = network.funds[3_000..3_400].iter().fold(
        network.begin_payment(fund_index),
        |builder, (reference, output)| builder.add_reference_input(*reference, output),
    );
    network.sign_transaction(builder)
}

/// Begins a transaction that spends the last output of each of `parents`.
pub fn begin_child(parents: &[&Transaction]) -> TransactionBuilder {
    (parents.iter()).fold(TransactionBuilder::new(), |builder, parent| {
        let (reference, output) = parent.iter_outputs().last().unwrap();
        builder.add_input(reference, &output.to_output())
    })
}

pub fn collect_ids<'a>(
    transactions: impl IntoIterator<Item = &'a Transaction>,
) -> Vec<TransactionId> {
    transactions
        .into_iter()
        .map(|transaction| transaction.id())
        .collect()
}

pub struct TestNode {
    pub network: TestNetwork,
    pub node_key: ed25519::SecretKey,
    pub effects: TestHost,
    pub mempool: Mempool,
    pub chain: ChainView,
    pub branch: BranchView,
    pub sealed: Vec<Arc<VerifiedBundle>>,
    pub sent: Vec<(PeerId, MempoolMessage)>,
    pub answers: Vec<Result<(), SubmitError>>,
    pub proposals: Vec<Vec<PoolChange>>,
    pub pending: PendingView,
    pub load: HostLoad,
    pub fee_floor: FeeFloor,
    pub is_disk_paused: bool,
    /// Whether EBs leave transactions to ranking blocks, as a producer's do.
    pub reserves_for_bodies: bool,
    pub store: MemoryStore,
    last_ticket: WriteTicket,
}

fn start_mempool(
    effects: &mut Effects,
    network: &TestNetwork,
    node_key: &ed25519::SecretKey,
    admissions: Vec<Admission>,
    chain: &ChainView,
) -> Mempool {
    Mempool::new(
        effects,
        network.config.clone(),
        node_key.clone(),
        admissions,
        Arc::new(chain.clone()),
    )
}

impl TestNode {
    /// Creates the node of the first pool.
    pub fn new(network: &TestNetwork) -> Self {
        Self::with_key(network, &network.pools[0].keys.node_key)
    }

    pub fn with_key(network: &TestNetwork, node_key: &ed25519::SecretKey) -> Self {
        let mut effects = TestHost::new(&network.config);
        let chain = ChainView::new(network.genesis_block.clone());
        let mempool = start_mempool(&mut effects, network, node_key, Vec::new(), &chain);
        effects.readiness = surge_core::Readiness::new([]);
        Self {
            network: network.clone(),
            node_key: node_key.clone(),
            branch: BranchView::new(&chain.tip().ledger, Vec::new()),
            pending: PendingView::new(Arc::new(chain.clone())),
            effects,
            mempool,
            chain,
            sealed: Vec::new(),
            sent: Vec::new(),
            answers: Vec::new(),
            proposals: Vec::new(),
            load: HostLoad::default(),
            fee_floor: FeeFloor::default(),
            is_disk_paused: false,
            reserves_for_bodies: false,
            store: MemoryStore::default(),
            last_ticket: WriteTicket::default(),
        }
    }

    /// Replaces the mempool with one that has only the store, and has not caught up.
    pub fn restart_mempool(&mut self) {
        let admissions = self
            .store
            .admissions
            .keys()
            .filter_map(|id| self.store.get_admission(id).unwrap());
        let admissions = admissions
            .filter(|admission| !admission.is_closed())
            .collect();
        self.effects.readiness = Default::default();
        self.mempool = start_mempool(
            &mut self.effects,
            &self.network,
            &self.node_key,
            admissions,
            &self.chain,
        );
        (self.mempool).register_committed_ebs(self.store.committed_ebs.clone());
        self.sealed.clear();
        self.pending = PendingView::new(Arc::new(self.chain.clone()));
    }

    /// Runs jobs and writes, and collects the other outputs, until there is none left.
    pub fn process_outputs(&mut self) {
        loop {
            if !self.is_disk_paused {
                self.effects.written_ticket = self.last_ticket;
                self.mempool.handle_written(&mut self.effects);
            }
            while let Some(bundle) = self.mempool.poll_bundle() {
                self.sealed.push(bundle.clone());
                self.add_bundle(bundle);
            }
            match self.effects.poll_action() {
                Some(Action::Run(job)) => self.run_job(job),
                Some(Action::Write(ticket, records)) => {
                    self.last_ticket = ticket;
                    for record in records {
                        let Record::Admission(admission) = record else {
                            panic!("unexpected record {record:?}")
                        };
                        self.store.admissions.insert(admission.id, admission);
                    }
                }
                Some(Action::Emit(Output::SubmitResult { result, .. })) => {
                    self.answers.push(result)
                }
                Some(Action::Emit(Output::Propose { changes, .. })) => self.proposals.push(changes),
                Some(Action::Send(peer, message)) => self.sent.push((peer, message)),
                Some(Action::Emit(Output::PendingChanged(change))) => {
                    self.pending.apply_change(change)
                }
                Some(Action::Emit(Output::FeeFloorChanged(floor))) => self.fee_floor = floor,
                None => return,
            }
        }
    }

    pub fn run_job(&mut self, job: Job) {
        let result = job.run(&self.store);
        self.mempool.handle_job_result(&mut self.effects, result);
    }

    pub fn add_bundle(&mut self, bundle: Arc<VerifiedBundle>) {
        let object = Object::Bundle(bundle.bundle.clone());
        self.store.objects.insert(object.key(), object);
        self.mempool.add_bundle(&mut self.effects, bundle);
    }

    /// Delivers `transactions` in bundles of 16, as if another node had admitted them.
    pub fn receive_transactions(&mut self, transactions: &[Transaction]) {
        for chunk in transactions.chunks(16) {
            self.add_bundle(self.network.create_bundle(self.get_slot(), chunk));
        }
    }

    /// Delivers `transactions` in one bundle of the pool at `pool_index`.
    pub fn receive_bundle(
        &mut self,
        pool_index: usize,
        queue_report: Option<QueueReport>,
        transactions: &[Transaction],
    ) {
        let marks = BundleMarks {
            is_urgent: false,
            queue_report,
        };
        let bundle = Bundle::sign_for_version(
            &self.network.config,
            surge_ledger::ProtocolVersion::LATEST,
            &self.network.pools[pool_index].keys.node_key,
            self.get_slot(),
            marks,
            Vec::from_iter(
                transactions
                    .iter()
                    .map(|transaction| transaction.bytes().clone()),
            ),
        );
        let transactions = transactions.to_vec();
        self.add_bundle(Arc::new(VerifiedBundle {
            bundle,
            transactions,
        }));
    }

    pub fn submit_transaction(&mut self, transaction: &Transaction) -> Result<(), SubmitError> {
        self.mempool.submit(
            &mut self.effects,
            SubmissionId(0),
            ClientKey(0),
            transaction.clone(),
        );
        self.process_outputs();
        self.answers.pop().unwrap()
    }

    pub fn advance_step(&mut self) {
        self.effects.now += STEP;
        self.mempool.handle_tick(&mut self.effects, self.load);
        self.process_outputs();
    }

    pub fn advance_seconds(&mut self, seconds: u32) {
        (0..seconds * 10).for_each(|_| self.advance_step());
    }

    pub fn get_slot(&self) -> Slot {
        self.network.config.get_slot(self.effects.now)
    }

    /// Returns the stored expiry of an admitted transaction, or `None` while it is pending.
    pub fn get_expiry(&self, transaction: &Transaction) -> Option<Expiry> {
        match self.store.admissions[&transaction.id()].status.clone() {
            AdmissionStatus::Pending => None,
            AdmissionStatus::Expired(expiry) => Some(expiry),
        }
    }

    pub fn get_state(&self, transaction: &Transaction) -> TransactionState {
        let (id, store) = (&transaction.id(), &self.store);
        let Ok(state) = get_transaction_state::<Infallible>(
            &self.chain,
            &store.history_gap,
            id,
            || Ok(store.get_transaction_location(id).unwrap()),
            || Ok(store.get_admission(id).unwrap()),
        );
        state
    }

    pub fn list_pending(&self) -> Vec<TransactionId> {
        let mut query = self
            .pending
            .begin_query(&self.network.config, self.get_slot());
        collect_ids(query.list_transactions(|_| true))
    }

    pub fn has_admission(&self, transaction: &Transaction) -> bool {
        self.store.admissions.contains_key(&transaction.id())
    }

    pub fn get_metric(&self, name: &str) -> u64 {
        testing::get_metric(name, |metrics| self.mempool.collect_metrics(metrics))
    }

    pub fn get_sealed_ids(&self) -> Vec<TransactionId> {
        collect_ids(self.sealed.iter().flat_map(|bundle| &bundle.transactions))
    }

    /// Passes `chain` and the EBs of `branch` to the mempool.
    pub fn publish_views(&mut self) {
        self.branch = BranchView::new(
            &self.chain.tip().ledger,
            self.branch.endorser_blocks.clone(),
        );
        self.mempool.set_chain(
            &mut self.effects,
            Arc::new(self.chain.clone()),
            Arc::new(self.branch.clone()),
        );
        self.process_outputs();
    }

    /// Adopts a new block, and moves the clock to its slot without a tick.
    fn add_block(&mut self, content: BlockContent) -> Arc<AppliedBlock> {
        let content = BlockContent {
            min_slot: content.min_slot.max(self.get_slot() + 1),
            ..content
        };
        let block = self.network.extend_chain(self.chain.tip(), content);
        self.effects.now = self.network.config.get_slot_start(block.slot);
        self.chain.unconfirmed.push(block.clone());
        self.publish_views();
        block
    }

    pub fn add_body(&mut self, transactions: &[&Transaction]) {
        self.add_block(BlockContent {
            transactions: transactions.iter().copied().cloned().collect(),
            ..BlockContent::default()
        });
    }

    /// Adopts a block that announces `data`, which becomes the live branch.
    pub fn announce_endorser_block(&mut self, data: &EbData) {
        let block = self.add_block(BlockContent {
            proposal: Some(create_proposal(data)),
            ..BlockContent::default()
        });
        let eb = validate_endorser_block(
            &self.network.config,
            block.praos.context(),
            &block.ledger,
            block.slot,
            &data.get_reference(),
            data,
        );
        self.branch.endorser_blocks =
            vec![(surge_consensus::AnnouncementId(block.hash.0), eb.unwrap())];
        self.publish_views();
    }

    /// Adopts a block that commits the tip's announcement.
    pub fn commit_branch(&mut self) {
        let (id, eb) = self.branch.endorser_blocks.remove(0);
        self.store.committed_ebs.insert(id, eb.clone());
        let header = self.chain.tip().header.as_ref().unwrap();
        let commit = self.network.create_commit(header.announcement().unwrap());
        self.add_block(BlockContent {
            min_slot: header.slot + 72,
            commits: vec![(commit, EbInput::Validated(eb))],
            ..BlockContent::default()
        });
    }

    /// Commits an EB with every valid transaction of the pool.
    pub fn commit_pool(&mut self) {
        self.announce_endorser_block(&self.select_endorser_block(u64::MAX).unwrap());
        self.commit_branch();
    }

    /// Adopts three blocks whose bodies have the highest fees of the pool, which holds `transactions`.
    pub fn add_full_bodies(&mut self, transactions: &[Transaction]) {
        for _ in 0..3 {
            let ids = self.select_body(self.network.genesis.parameters.max_body_bytes - 1_000);
            let find_transaction = |id| {
                transactions
                    .iter()
                    .find(|transaction| transaction.id() == id)
            };
            self.add_body(&Vec::from_iter(
                ids.into_iter().filter_map(find_transaction),
            ));
        }
    }

    pub fn collect_sealed(&self) -> Vec<Transaction> {
        Vec::from_iter(
            self.sealed
                .iter()
                .flat_map(|bundle| bundle.transactions.clone()),
        )
    }

    /// Discards the live branch and all unconfirmed blocks.
    pub fn roll_back_chain(&mut self) {
        self.chain.unconfirmed.clear();
        self.branch.endorser_blocks.clear();
        self.publish_views();
    }

    pub fn confirm_tip(&mut self) {
        for block in std::mem::take(&mut self.chain.unconfirmed) {
            for (index, id) in (0..).zip(block.diffs().flat_map(|diff| diff.transaction_ids())) {
                self.store.locations.insert(
                    *id,
                    TransactionLocation {
                        height: block.height,
                        index,
                    },
                );
            }
            self.chain.confirmed = block;
        }
        self.publish_views();
    }

    pub fn set_problems(&mut self, problems: impl IntoIterator<Item = surge_core::Problem>) {
        self.effects.readiness = surge_core::Readiness::new(problems);
        self.mempool.handle_readiness_change(&mut self.effects);
    }

    /// Skips to a block with `transactions`, and catches up ten seconds later.
    pub fn skip_body(&mut self, transactions: &[&Transaction]) {
        let content = BlockContent {
            transactions: transactions.iter().copied().cloned().collect(),
            ..BlockContent::default()
        };
        let block = self.network.extend_chain(self.chain.tip(), content);
        let import =
            testing::create_snapshot_import(&self.network.config, self.chain.tip(), &[block]);
        self.set_problems([surge_core::Problem::CatchingUp]);
        self.store.history_gap.add_snapshot_import(&import);
        self.chain.confirmed = import.target.clone();
        self.publish_views();
        self.advance_seconds(10);
        self.set_problems([]);
        self.process_outputs();
    }

    pub fn select_body(&self, max_bytes: u64) -> Vec<TransactionId> {
        let tip = self.chain.tip();
        collect_ids(&self.mempool.get_snapshot().select_body(
            &self.network.config,
            tip.praos.context(),
            self.get_slot(),
            &tip.ledger,
            &self.branch,
            max_bytes,
        ))
    }

    pub fn should_announce(&self) -> bool {
        self.mempool.get_snapshot().should_announce(
            &self.network.config,
            self.chain.tip().praos.context(),
            self.get_slot(),
            &self.branch,
        )
    }

    /// Selects an EB, and checks it as a voter would.
    pub fn select_endorser_block(&self, available_bytes: u64) -> Option<EbData> {
        let (config, context, slot) = (
            &self.network.config,
            self.chain.tip().praos.context(),
            self.get_slot(),
        );
        let mut snapshot = self.mempool.get_snapshot();
        if self.reserves_for_bodies {
            snapshot = snapshot.reserve_for_bodies(config, context, slot, &self.branch);
        }
        self.select_from(&snapshot, available_bytes)
    }

    pub fn select_from(&self, snapshot: &MempoolSnapshot, available_bytes: u64) -> Option<EbData> {
        let (config, context, slot) = (
            &self.network.config,
            self.chain.tip().praos.context(),
            self.get_slot(),
        );
        let (data, _) = snapshot.select_endorser_block(
            config,
            context,
            slot,
            &self.branch,
            (available_bytes, u64::MAX),
            &Default::default(),
            u64::MAX,
        )?;
        validate_endorser_block(
            config,
            context,
            &self.branch.ledger,
            slot,
            &data.get_reference(),
            &data,
        )
        .unwrap();
        assert!(
            budget::compute_charge(&context.parameters, &data, |_| false).unwrap()
                <= available_bytes
        );
        Some(data)
    }

    /// Returns the transactions of an EB with a full budget.
    pub fn select_all(&self) -> Vec<TransactionId> {
        collect_ids(
            self.select_endorser_block(12_000_000)
                .iter()
                .flat_map(EbData::iter_transactions),
        )
    }
}
