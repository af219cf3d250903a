//! What a wallet reads about its stake account, and the parameters of past epochs.

use surge_ledger::{
    Credential, ParameterProposal, PoolUpdate, RewardAddress, StakeAction, verify_transaction,
};

use super::*;

impl Fixture {
    fn get_account(&self) -> (Credential, String) {
        let credential = self.network.wallet_address.payment_credential();
        let address = RewardAddress {
            network_id: 0,
            credential,
        };
        (credential, format!("/api/v0/accounts/{address}"))
    }

    /// `deposit` is the part that no certificate states.
    fn create_certificates(
        &self,
        fund_index: usize,
        deposit: u64,
        actions: &[StakeAction],
    ) -> Transaction {
        let builder = (actions.iter().cloned())
            .fold(self.network.begin_payment(fund_index), |builder, action| {
                builder.add_stake_action(action)
            });
        self.network.sign_transaction(builder.add_deposit(deposit))
    }

    /// Returns the field `name` of each row.
    pub async fn get_column(&self, path: &str, name: &str) -> Value {
        let rows = self.get_json(path).await;
        (rows.as_array().unwrap().iter().map(|row| row[name].clone())).collect()
    }
}

#[tokio::test]
async fn certificates_are_listed_from_a_new_index_and_from_that_of_an_earlier_release() {
    let mut fixture = Fixture::start_with_admin_token().await;
    let (credential, path) = fixture.get_account();
    for list in [
        "registrations",
        "delegations",
        "withdrawals",
        "rewards",
        "transactions",
    ] {
        assert_eq!(fixture.get_json(&format!("{path}/{list}")).await, json!([]));
    }
    let deposit = fixture.network.genesis.parameters.ledger.key_deposit;
    let register = |deposit| StakeAction::Register {
        credential,
        deposit,
    };
    let deregister = StakeAction::Deregister {
        credential,
        refund: Some(deposit),
    };
    let pool_id = fixture.network.pools[1].genesis_pool.id;
    let first = fixture.create_certificates(
        0,
        deposit,
        &[
            register(None),
            StakeAction::Delegate {
                credential,
                pool_id,
            },
        ],
    );
    let second = fixture.create_certificates(1, 0, &[deregister, register(Some(deposit))]);
    fixture.include_transactions(&[&first]);
    fixture.confirm_blocks(1);
    let registrations = format!("{path}/registrations");
    assert_eq!(
        fixture.get_column(&registrations, "deposit").await,
        json!([deposit.to_string()])
    );

    let mut fixture = fixture.restart_with_legacy_index().await;
    fixture.include_transactions(&[&second]);
    for confirmed_count in [0, 1] {
        fixture.confirm_blocks(confirmed_count);
        fixture
            .assert_history(&registrations, &[&first, &second, &second])
            .await;
        let newest = format!("{registrations}?order=desc&count=2");
        assert_eq!(
            fixture.get_column(&newest, "action").await,
            json!(["registered", "deregistered"])
        );
        fixture
            .assert_history(&format!("{path}/delegations"), &[&first])
            .await;
        fixture
            .assert_history(&format!("{path}/transactions"), &[&first, &second])
            .await;
    }
    let delegation = &fixture.get_json(&format!("{path}/delegations")).await[0];
    let (_, pool_bytes) = bech32::decode(delegation["pool_id"].as_str().unwrap()).unwrap();
    assert_eq!(
        (&pool_bytes[..], &delegation["active_epoch"]),
        (pool_id.as_ref(), &json!(2))
    );
}

#[tokio::test]
async fn a_past_epoch_has_only_parameters_that_are_certain() {
    let network = TestNetwork::new(ChainRule::Pipelined, &[1_000]);
    let mut fixture = Fixture::start_with_network(network, ApiConfig::default()).await;
    let ledger = fixture.network.genesis.parameters.ledger.clone();
    let epoch_length = fixture.network.config.consensus.epoch_length_slots;
    for epoch in 0..6 {
        let (network, name) = (
            &fixture.network,
            ["ledger.key_deposit", "ledger.fee_per_byte"][usize::from(epoch > 0)],
        );
        let action = StakeAction::UpdatePool {
            pool_id: network.pools[0].genesis_pool.id,
            update: PoolUpdate::Endorsement(ParameterProposal {
                epoch: epoch + 2,
                changes: [(name.into(), 50 + epoch)].into(),
            }),
        };
        let keys = [&network.wallet_key, &network.pools[0].cold_key];
        let builder = network
            .begin_payment(epoch as usize)
            .add_stake_action(action);
        let built = builder
            .set_fee_percent(200)
            .build(&ledger, &network.wallet_address, &keys);
        let endorsement = verify_transaction(&built.unwrap().bytes).unwrap();
        let content = BlockContent {
            min_slot: epoch * epoch_length,
            transactions: Vec::from_iter((epoch < 3).then_some(endorsement)),
            ..Default::default()
        };
        fixture.adopt_block(network.extend_chain(fixture.view.tip(), content));
    }
    let (old_fee, old_deposit) = (json!(ledger.fee_per_byte), ledger.key_deposit.to_string());
    for (epoch, fee, deposit, is_complete) in [
        (1, old_fee.clone(), &old_deposit[..], true),
        (2, old_fee, "50", false),
        (3, Value::Null, "50", false),
        (4, json!(52), "50", true),
        (5, json!(52), "50", true),
    ] {
        let actual = fixture
            .get_json(&format!("/api/v0/epochs/{epoch}/parameters"))
            .await;
        assert_eq!(
            (&actual["min_fee_a"], &actual["key_deposit"]),
            (&fee, &json!(deposit)),
            "{epoch}"
        );
        assert_eq!(actual["max_tx_size"].is_number(), is_complete, "{epoch}");
    }
    assert_eq!(
        fixture.get_status_code("/api/v0/epochs/6/parameters").await,
        404
    );
}
