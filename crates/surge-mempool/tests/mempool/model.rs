//! Compares submission, status and pending outputs with a reference model, on random chains,
//! conflicts, replacements, rollbacks and restarts.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use surge_consensus::testing::TestNetwork;
use surge_core::{Expiry, SubmitError};
use surge_ledger::{LedgerState, OutputReference, TransactionBuilder, TransactionId};
use surge_mempool::TransactionState;

use crate::{feed::Subscriber, node::*};

const FUND_COUNT: usize = 8;
const TRANSACTION_COUNT: usize = 40;
const STEP_COUNT: usize = 80;

/// Returns a random dependency graph, parents first, in which many transactions conflict.
fn create_transactions(network: &TestNetwork, rng: &mut ChaCha8Rng) -> Vec<Transaction> {
    let mut outputs = network.funds[..FUND_COUNT].to_vec();
    let transactions = (0..TRANSACTION_COUNT as u64).map(|index| {
        let input_count = rng.random_range(1..=5_usize).div_ceil(4);
        let builder = outputs
            .choose_multiple(rng, input_count)
            .fold(TransactionBuilder::new(), |builder, (reference, output)| {
                builder.add_input(*reference, output)
            });
        let fee_percent = 100 * rng.random_range(1..=5) + index;
        let transaction = network.sign_transaction(builder.set_fee_percent(fee_percent));
        outputs.extend(
            (transaction.iter_outputs()).map(|(reference, output)| (reference, output.to_output())),
        );
        transaction
    });
    transactions.collect()
}

/// Returns those of `candidates` that apply in order on `ledger`.
fn filter_applicable(
    ledger: &LedgerState,
    candidates: impl Iterator<Item = Transaction>,
) -> Vec<Transaction> {
    let mut applied: Vec<Transaction> = Vec::new();
    for candidate in candidates {
        if candidate
            .inputs()
            .iter()
            .all(|input| is_unspent(ledger, &applied, input))
        {
            applied.push(candidate);
        }
    }
    applied
}

fn is_unspent(ledger: &LedgerState, applied: &[Transaction], input: &OutputReference) -> bool {
    (ledger.get_output(input).is_some() || collect_ids(applied).contains(&input.transaction_id))
        && applied
            .iter()
            .all(|spender| !spender.inputs().contains(input))
}

struct Model {
    node: TestNode,
    rng: ChaCha8Rng,
    transactions: Vec<Transaction>,
    admitted_ids: BTreeSet<TransactionId>,
    final_ids: BTreeSet<TransactionId>,
}

impl Model {
    fn new(network: &TestNetwork, seed: u64) -> Self {
        println!("seed {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            node: TestNode::new(network),
            transactions: create_transactions(network, &mut rng),
            rng,
            admitted_ids: BTreeSet::new(),
            final_ids: BTreeSet::new(),
        }
    }

    fn collect_matching(&self, is_match: fn(TransactionState) -> bool) -> Vec<Transaction> {
        let matching = self
            .transactions
            .iter()
            .filter(|transaction| is_match(self.node.get_state(transaction)));
        matching.cloned().collect()
    }

    /// Returns whether one of `landed` conflicts with `transaction` or with one of its ancestors.
    fn has_lost(&self, transaction: &Transaction, landed: &[Transaction]) -> bool {
        !collect_ids(landed).contains(&transaction.id())
            && transaction.inputs().iter().any(|input| {
                landed
                    .iter()
                    .any(|spender| spender.inputs().contains(input))
                    || (self.transactions.iter()).any(|parent| {
                        parent.id() == input.transaction_id && self.has_lost(parent, landed)
                    })
            })
    }

    fn draw_block_content(&mut self) -> Vec<Transaction> {
        let candidates = self
            .transactions
            .iter()
            .filter(|_| self.rng.random_bool(0.15));
        filter_applicable(&self.node.chain.tip().ledger, candidates.cloned())
    }

    /// Returns the listed transactions that the live branch lacks, parents first.
    fn collect_listed(&self) -> Vec<Transaction> {
        let listed_ids = self.node.list_pending();
        let mut listed =
            self.collect_matching(|state| !matches!(state, TransactionState::Included(_)));
        listed.retain(|transaction| {
            let mut ebs = self.node.branch.endorser_blocks.iter();
            listed_ids.contains(&transaction.id())
                && ebs.all(|(_, eb)| !eb.diff.transaction_ids().contains(&transaction.id()))
        });
        listed
    }

    fn has_listed_inputs(&self, transaction: &Transaction, listed: &[Transaction]) -> bool {
        let mut inputs = transaction.inputs().iter();
        inputs.all(|input| is_unspent(&self.node.branch.ledger, listed, input))
    }

    fn submit_transaction(&mut self, transaction: &Transaction) {
        let previous_state = self.node.get_state(transaction);
        let has_listed_inputs = self.has_listed_inputs(transaction, &self.collect_listed());
        let result = self.node.submit_transaction(transaction);
        let state = self.node.get_state(transaction);
        let is_refused = matches!(
            state,
            TransactionState::Unknown | TransactionState::Expired(_)
        );
        assert_eq!(result.is_err(), is_refused, "{result:?}, but {state:?}");
        match result {
            Ok(()) => drop(self.admitted_ids.insert(transaction.id())),
            Err(error) => {
                assert!(matches!(
                    error,
                    SubmitError::Invalid(_) | SubmitError::Conflict(_)
                ));
                assert!(!has_listed_inputs, "a spend of listed outputs got: {error}");
                assert_eq!(state, previous_state);
            }
        }
    }

    fn apply_random_event(&mut self) {
        let transaction = self.transactions.choose(&mut self.rng).unwrap().clone();
        let content = self.draw_block_content();
        let node = &mut self.node;
        let has_branch = !node.branch.endorser_blocks.is_empty();
        match self.rng.random_range(0..16) {
            0..4 => node.receive_transactions(&[transaction]),
            4 | 5 if has_branch => node.commit_branch(),
            4 => node.add_body(&Vec::from_iter(&content)),
            5 if !content.is_empty() => {
                let data = node
                    .network
                    .create_endorser_block(node.get_slot(), &content);
                data.bundles
                    .iter()
                    .for_each(|bundle| node.add_bundle(bundle.clone()));
                node.announce_endorser_block(&data);
            }
            6 => {
                let block_count = self.rng.random_range(0..=node.chain.unconfirmed.len());
                node.chain.unconfirmed.truncate(block_count);
                node.branch.endorser_blocks.clear();
                node.publish_views();
            }
            7 if self.rng.random_bool(0.5) => node.confirm_tip(),
            8 => node.advance_seconds(1),
            _ => {
                for transaction in self.transactions.clone() {
                    if self.rng.random_bool(0.1) {
                        self.submit_transaction(&transaction);
                    }
                }
            }
        }
    }

    /// Checks what holds after every event.
    fn check_statuses(&mut self) {
        let listed = self.collect_listed();
        let applicable = filter_applicable(&self.node.branch.ledger, listed.iter().cloned());
        assert_eq!(collect_ids(&applicable), collect_ids(&listed));
        let confirmed =
            self.collect_matching(|state| matches!(state, TransactionState::Confirmed(_)));
        let mut landed =
            self.collect_matching(|state| matches!(state, TransactionState::Included(_)));
        landed.extend(confirmed.iter().cloned());
        for transaction in &self.transactions {
            let (id, state) = (transaction.id(), self.node.get_state(transaction));
            // A listed transaction that only a bundle has is not in the store.
            assert!(
                matches!(state, TransactionState::Pending | TransactionState::Unknown)
                    || !collect_ids(&listed).contains(&id)
            );
            match state {
                TransactionState::Unknown => assert!(!self.admitted_ids.contains(&id)),
                TransactionState::Pending => {
                    assert!(!self.has_lost(transaction, &landed), "{id} has lost")
                }
                TransactionState::Expired(Expiry {
                    is_final,
                    ref reason,
                }) => {
                    assert_eq!(is_final, self.has_lost(transaction, &confirmed), "{reason}");
                    self.final_ids.extend(is_final.then_some(id));
                }
                _ => {}
            }
            let is_final = matches!(
                state,
                TransactionState::Expired(Expiry { is_final: true, .. })
            );
            assert_eq!(is_final, self.final_ids.contains(&id));
        }
    }

    /// Checks that `subscriber` has the live branch and all listed transactions, and no invalid one.
    fn check_feed(&mut self, subscriber: &mut Subscriber) {
        subscriber.read_events(&mut self.node);
        let branch = &self.node.branch;
        let selected_ids = Vec::from_iter(
            (branch.endorser_blocks.iter())
                .flat_map(|(_, eb)| eb.diff.transaction_ids())
                .copied(),
        );
        for id in self.node.list_pending().iter().chain(&selected_ids) {
            assert!(subscriber.pending.contains_key(id), "{id} is missing");
        }
        for id in subscriber
            .pending
            .keys()
            .filter(|id| !selected_ids.contains(id))
        {
            let (mut ids, mut ancestry) = (vec![*id], Vec::new());
            for transaction in self.transactions.iter().rev() {
                let id = &transaction.id();
                if ids.contains(id)
                    && subscriber.pending.contains_key(id)
                    && !selected_ids.contains(id)
                {
                    ids.extend(
                        transaction
                            .inputs()
                            .iter()
                            .map(|input| input.transaction_id),
                    );
                    ancestry.insert(0, transaction.clone());
                }
            }
            let applicable = filter_applicable(&branch.ledger, ancestry.iter().cloned());
            assert_eq!(applicable.len(), ancestry.len(), "{id} is invalid");
        }
    }

    /// Checks that no admitted transaction stays expired or unlisted although it is valid.
    fn check_readmission(&mut self) {
        self.node.advance_seconds(6);
        self.check_statuses();
        let listed = self.collect_listed();
        for transaction in &self.transactions {
            assert!(
                !self.admitted_ids.contains(&transaction.id())
                    || !self.has_listed_inputs(transaction, &listed),
                "a valid transaction is unlisted and {:?}",
                self.node.get_state(transaction)
            );
        }
    }
}

#[test]
fn submission_status_and_pending_outputs_agree_with_the_model() {
    let network = create_network();
    for seed in 0..200 {
        let mut model = Model::new(&network, seed);
        for step in 1..=STEP_COUNT {
            model.apply_random_event();
            model.check_statuses();
            if step % 20 == 0 {
                model.check_readmission();
            }
            if step == STEP_COUNT / 2 {
                let node = &mut model.node;
                node.restart_mempool();
                node.publish_views();
                node.set_problems([]);
                node.process_outputs();
            }
        }
    }
}

#[test]
fn the_feed_agrees_with_the_model_however_many_changes_an_update_spans() {
    let network = create_network();
    for seed in 0..200 {
        let mut model = Model::new(&network, seed);
        let mut subscribers = [1, 5].map(|period| (period, Subscriber::new(&model.node)));
        for step in 1..=STEP_COUNT {
            model.apply_random_event();
            for (period, subscriber) in &mut subscribers {
                if step % *period == 0 {
                    model.check_feed(subscriber);
                }
            }
        }
    }
}
