//! Zero withdrawals in endorser blocks: every commit path gives one result, whatever the account does.

use std::collections::BTreeSet;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use surge_consensus::*;
use surge_crypto::ed25519::SecretKey;
use surge_ledger::{
    Address, Credential, Output, RewardAddress, StakeAction, TEST_NETWORK_ID, TransactionBuilder,
    TransactionError, Value, VerifiedTransaction, WriteSetForm, verify_transaction,
};

use crate::{write_sets::create_write_set, *};

/// Builds the transactions of one stake account, each from a new genesis output.
struct Account<'a> {
    network: &'a TestNetwork,
    key: SecretKey,
    credential: Credential,
    fund_index: usize,
}

impl<'a> Account<'a> {
    fn new(network: &'a TestNetwork) -> Self {
        let key = SecretKey::from_seed(&[9; 32]);
        Self {
            network,
            credential: Credential::Key(key.public_key().hash()),
            key,
            fund_index: 0,
        }
    }

    fn begin_transaction(&mut self, action: StakeAction) -> TransactionBuilder {
        self.fund_index += 1;
        // High fees make the rewards exceed the pool's fixed cost.
        self.network
            .begin_payment(self.fund_index)
            .add_stake_action(action)
            .set_fee_percent(200_000)
    }

    fn begin_withdrawal(&mut self, amount: u64) -> TransactionBuilder {
        let address = RewardAddress {
            network_id: TEST_NETWORK_ID,
            credential: self.credential,
        };
        self.begin_transaction(StakeAction::Withdraw { address, amount })
    }

    fn sign_transaction(&self, builder: TransactionBuilder) -> Arc<VerifiedTransaction> {
        let TestNetwork {
            genesis,
            wallet_address,
            wallet_key,
            ..
        } = self.network;
        let built = builder.build(
            &genesis.parameters.ledger,
            wallet_address,
            &[wallet_key, &self.key],
        );
        verify_transaction(&built.unwrap().bytes).unwrap()
    }

    /// Registers, funds and delegates the account, or withdraws its rewards, or deregisters it.
    fn create_transition(&mut self, rewards: Option<u64>) -> Arc<VerifiedTransaction> {
        let (network, credential) = (self.network, self.credential);
        let builder = match rewards {
            None => {
                let address = Address::new(TEST_NETWORK_ID, credential, Some(credential));
                let pool_id = network.pools[0].genesis_pool.id;
                self.begin_transaction(StakeAction::Register {
                    credential,
                    deposit: Some(network.genesis.parameters.ledger.key_deposit),
                })
                .add_stake_action(StakeAction::Delegate {
                    credential,
                    pool_id,
                })
                .add_output(Output::new(&address, &Value::from_coin(100_000_000)))
            }
            Some(0) => self.begin_transaction(StakeAction::Deregister {
                credential,
                refund: Some(network.genesis.parameters.ledger.key_deposit),
            }),
            Some(amount) => self.begin_withdrawal(amount),
        };
        self.sign_transaction(builder)
    }

    /// Returns the reward balance that a child of `block` at `slot` sees, if the account is registered.
    fn get_rewards(&self, block: &AppliedBlock, slot: u64) -> Option<u64> {
        let ledger = block.get_ledger_at(&self.network.config, slot);
        ledger
            .get_account(&self.credential)
            .map(|account| account.rewards)
    }
}

fn validate_on(
    network: &TestNetwork,
    anchor: &AppliedBlock,
    data: &EbData,
) -> Result<Arc<ValidatedEb>, EbError> {
    let (context, reference) = (anchor.praos.context(), data.get_reference());
    validate_endorser_block(
        &network.config,
        context,
        &anchor.ledger,
        anchor.slot,
        &reference,
        data,
    )
}

#[test]
fn endorser_block_has_only_witnessed_zero_withdrawals_and_only_from_version_3() {
    for version in ProtocolVersion::iter_supported() {
        let network = create_versioned_network(ChainRule::Pipelined, version);
        let get_error = |transaction| {
            let data = network.create_endorser_block(0, &[transaction]);
            validate_on(&network, &network.genesis_block, &data)
                .err()
                .map(|error| match error {
                    EbError::InvalidTransaction { error, .. } => *error,
                    error => panic!("{error}"),
                })
        };
        let mut account = Account::new(&network);
        let [zero, positive] = [0, 1].map(|amount| account.begin_withdrawal(amount));
        let credential = account.credential;
        let with_certificate = zero.clone().add_stake_action(StakeAction::Register {
            credential,
            deposit: Some(network.genesis.parameters.ledger.key_deposit),
        });
        for builder in [positive, with_certificate] {
            assert_eq!(
                get_error(account.sign_transaction(builder)),
                Some(TransactionError::RankingBlockOnly)
            );
        }
        let expected =
            (version < ProtocolVersion::V3).then_some(TransactionError::RankingBlockOnly);
        assert_eq!(get_error(account.sign_transaction(zero.clone())), expected);
        assert_eq!(
            get_error(network.sign_transaction(zero)),
            expected.or(Some(TransactionError::MissingSignature(credential.hash())))
        );
    }
}

#[test]
fn commit_paths_agree_on_random_histories() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[100_000_000], |genesis| {
        genesis.consensus.confirmation_depth = 5;
        genesis.consensus.epoch_length_slots = SHORT_EPOCH_SLOTS
    });
    let mut covered_cases = BTreeSet::new();
    for seed in 0..8 {
        let generator = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut account, mut tip) = (Account::new(&network), network.genesis_block.clone());
        for _ in 0..20 {
            let builder = account.begin_withdrawal(0);
            let withdrawal = account.sign_transaction(builder);
            let has_conflict = generator.random_bool(0.15);
            let mut conflict = has_conflict.then(|| network.create_payment(account.fund_index));
            let child = network.create_child(&withdrawal);
            let data = network.create_endorser_block(tip.slot, &[withdrawal, child]);
            let proposal = Some(network.create_proposal(&data));
            let anchor = network.extend_chain(
                &tip,
                BlockContent {
                    proposal,
                    ..BlockContent::default()
                },
            );

            tip = anchor.clone();
            for _ in 0..generator.random_range(1..4) {
                let (slot, ..) =
                    network.find_leader(&tip, tip.slot + generator.random_range(0..250));
                let mut content = create_empty_content(slot);
                content.transactions.extend(conflict.take());
                if generator.random_bool(0.4) {
                    let rewards = account.get_rewards(&tip, slot);
                    content
                        .transactions
                        .push(account.create_transition(rewards));
                }
                tip = network.extend_chain(&tip, content);
                assert!(tip.void_body.is_none(), "seed {seed}: {:?}", tip.void_body);
            }

            let commit =
                network.create_commit(anchor.header.as_ref().unwrap().announcement().unwrap());
            let content = BlockContent {
                commits: vec![(commit, EbInput::Data(data.clone()))],
                ..create_empty_content(tip.slot + generator.random_range(24..250))
            };
            let mut block = network.forge_block(&tip, content);
            let expected = network.apply_block(&tip, &block).unwrap();
            assert_eq!(expected.void_body.is_some(), has_conflict, "seed {seed}");
            for input in [
                EbInput::Validated(validate_on(&network, &anchor, &data).unwrap()),
                EbInput::WriteSet(create_write_set(&data, WriteSetForm::Full).into()),
            ] {
                block.inputs = vec![input];
                let actual = network.apply_block(&tip, &block).unwrap();
                assert_eq!(actual.state_hash, expected.state_hash, "seed {seed}");
            }
            if !has_conflict {
                let has_rewards = account
                    .get_rewards(&tip, expected.slot)
                    .map(|amount| amount > 0);
                let crosses_epoch = anchor.praos.context().epoch < expected.praos.context().epoch;
                covered_cases.insert((has_rewards, crosses_epoch));
            }
            tip = expected;
        }
    }
    // Unregistered, empty and rewarded accounts, within the anchor's epoch and after it.
    assert_eq!(covered_cases.len(), 6, "{covered_cases:?}");
}
