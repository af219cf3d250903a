//! A small chain with one funded wallet and two genesis pools.

use std::sync::Arc;

use surge_crypto::{Hash32, bls, ed25519};
pub use surge_ledger::*;

pub const ADA: Coin = 1_000_000;
pub const FUND_COIN: Coin = 10_000 * ADA;
pub const GENESIS_POOL_STAKE: Coin = 1_000 * ADA;
pub const WALLET: u8 = 0;
pub const GENESIS_POOLS: [u8; 2] = [101, 102];
pub const SLOT: Slot = 100;
pub const SLOT_SCHEDULE: SlotSchedule = SlotSchedule {
    start_time_ms: 1_800_000_000_000,
    slot_length_ms: 125,
};

pub fn create_key(seed: u8) -> ed25519::SecretKey {
    ed25519::SecretKey::from_seed(&[seed; 32])
}

pub fn get_credential(seed: u8) -> Credential {
    Credential::Key(create_key(seed).public_key().hash())
}

pub fn get_pool_id(seed: u8) -> PoolId {
    PoolId(get_credential(seed).hash())
}

pub fn get_reward_address(seed: u8) -> RewardAddress {
    RewardAddress {
        network_id: TEST_NETWORK_ID,
        credential: get_credential(seed),
    }
}

/// Returns an address that the wallet can spend from, with the stake key of `stake_seed`.
pub fn get_address(stake_seed: Option<u8>) -> Address {
    Address::new(
        TEST_NETWORK_ID,
        get_credential(WALLET),
        stake_seed.map(get_credential),
    )
}

pub fn create_output(stake_seed: Option<u8>, coin: Coin) -> Output {
    Output::new(&get_address(stake_seed), &Value::from_coin(coin))
}

pub fn create_script(seed: u8) -> NativeScript {
    NativeScript::require_any_key(&[get_credential(seed).hash()])
}

pub fn get_asset(script: &NativeScript) -> AssetId {
    AssetId {
        policy: script.hash(),
        name: b"token".to_vec(),
    }
}

pub fn create_genesis() -> LedgerGenesis {
    let create_pool = |seed| {
        let voting_key = bls::SecretKey::from_seed(&[seed; 32]);
        GenesisPool::new(
            get_pool_id(seed),
            GENESIS_POOL_STAKE,
            Hash32([seed; 32]),
            &voting_key,
            &create_key(seed),
        )
    };
    LedgerGenesis {
        outputs: vec![GenesisOutput::new(
            get_address(None),
            Value::from_coin(FUND_COIN),
            64,
        )],
        pools: GENESIS_POOLS.map(create_pool).into(),
    }
}

#[derive(Clone)]
pub struct Chain {
    pub state: LedgerState,
    pub parameters: LedgerParameters,
    pub epoch: Epoch,
    pub version: ProtocolVersion,
}

impl Chain {
    pub fn new() -> Self {
        let parameters = LedgerParameters {
            min_pool_cost: ADA,
            ..LedgerParameters::default()
        };
        Self {
            state: LedgerState::from_genesis(&create_genesis()).unwrap(),
            parameters,
            epoch: 0,
            version: ProtocolVersion::LATEST,
        }
    }

    pub fn with_version(self, version: ProtocolVersion) -> Self {
        Self {
            parameters: self.parameters.with_version(version),
            version,
            ..self
        }
    }

    /// Returns the genesis outputs that are still unspent.
    pub fn list_funds(&self) -> Vec<(OutputReference, Output)> {
        self.state
            .iter_outputs()
            .filter(|(_, output)| output.coin() == FUND_COIN)
            .collect()
    }

    /// Starts a transaction that spends one genesis output.
    pub fn begin_transaction(&self) -> TransactionBuilder {
        spend_output(&self.list_funds()[0])
    }

    /// Balances `builder` and signs it with the wallet key and the keys of `signers`.
    pub fn sign(&self, builder: TransactionBuilder, signers: &[u8]) -> BuiltTransaction {
        let keys: Vec<_> = [WALLET]
            .iter()
            .chain(signers)
            .map(|seed| create_key(*seed))
            .collect();
        builder
            .build(&self.parameters, &get_address(None), &Vec::from_iter(&keys))
            .unwrap()
    }

    pub fn begin_batch(&self, lane: Lane) -> LedgerBatch {
        self.state.begin_batch(
            &self.parameters,
            BatchContext {
                protocol_version: self.version,
                slot: SLOT,
                epoch: self.epoch,
                lane,
                slot_schedule: SLOT_SCHEDULE,
            },
        )
    }

    /// Applies `transactions` as one batch, or none of them.
    pub fn apply(
        &mut self,
        transactions: &[&BuiltTransaction],
    ) -> Result<Arc<LedgerDiff>, TransactionError> {
        self.apply_in_lane(Lane::Ranking, transactions)
    }

    /// Applies `transactions` under the validity rules of a block of `lane`.
    pub fn apply_in_lane(
        &mut self,
        lane: Lane,
        transactions: &[&BuiltTransaction],
    ) -> Result<Arc<LedgerDiff>, TransactionError> {
        let mut batch = self.begin_batch(lane);
        batch.assume_zero_withdrawals_checked();
        for transaction in transactions {
            batch.apply(&*verify_transaction(&transaction.bytes)?)?;
        }
        let diff;
        (self.state, diff) = batch.finish();
        Ok(diff)
    }

    /// Applies a funded transaction to which `edit` adds the content.
    pub fn submit(
        &mut self,
        signers: &[u8],
        edit: impl FnOnce(TransactionBuilder) -> TransactionBuilder,
    ) -> Result<BuiltTransaction, TransactionError> {
        let transaction = self.sign(edit(self.begin_transaction()), signers);
        self.apply(&[&transaction]).map(|_| transaction)
    }

    /// Records one block for each of the pools `forgers`, then enters the next epoch.
    pub fn finish_epoch(&mut self, forgers: &[u8]) {
        for seed in forgers {
            self.state = self.state.record_block(&get_pool_id(*seed));
        }
        self.epoch += 1;
        self.state = self.state.begin_epoch(self.epoch);
    }
}

pub fn spend_output((reference, output): &(OutputReference, Output)) -> TransactionBuilder {
    TransactionBuilder::new().add_input(*reference, output)
}

pub fn create_registration(seed: u8) -> StakeAction {
    StakeAction::Register {
        credential: get_credential(seed),
        deposit: Some(2 * ADA),
    }
}

pub fn create_delegation(seed: u8, pool_seed: u8) -> StakeAction {
    StakeAction::Delegate {
        credential: get_credential(seed),
        pool_id: get_pool_id(pool_seed),
    }
}

/// Returns terms with a cost of 1 ada and a margin of 10%, payable to the account of `reward_seed`.
pub fn create_pool_parameters(pool_seed: u8, reward_seed: u8) -> PoolParameters {
    PoolParameters {
        cost: ADA,
        margin: Margin {
            numerator: 1,
            denominator: 10,
        },
        ..PoolParameters::new(Hash32([pool_seed; 32]), get_reward_address(reward_seed))
    }
}
