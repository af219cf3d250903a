//! The WebSocket of subscriptions.

use surge_core::Problem;
use surge_ledger::{Address, Credential, Output};
use tokio_tungstenite::tungstenite;

use super::ogmios::Socket;
use super::*;

const PATH: &str = "/v1/subscriptions";

fn create_address(byte: u8) -> Address {
    Address::new(
        0,
        Credential::Key(surge_crypto::Hash28::digest(&[byte])),
        None,
    )
}

impl Fixture {
    /// Spends fund `fund_index`, and pays to the address of each of `bytes`.
    fn create_deposit(&self, fund_index: usize, bytes: &[u8]) -> Transaction {
        let value = surge_ledger::Value::from_coin(5_000_000);
        let builder = (bytes.iter())
            .fold(self.network.begin_payment(fund_index), |builder, byte| {
                builder.add_output(Output::new(&create_address(*byte), &value))
            });
        self.network.sign_transaction(builder)
    }
}

struct Subscriber {
    socket: Socket,
    position: Value,
}

impl Subscriber {
    async fn connect(fixture: &Fixture) -> Self {
        Self {
            socket: Socket::try_connect(fixture, PATH).await.unwrap(),
            position: Value::Null,
        }
    }

    /// Returns a subscriber of addresses that have no pending or unconfirmed transaction.
    async fn subscribe(fixture: &Fixture, bytes: &[u8]) -> Self {
        let mut subscriber = Self::connect(fixture).await;
        subscriber.send_request("subscribe", bytes).await;
        subscriber.expect_event("subscribed", &[]).await;
        subscriber
    }

    async fn resume(fixture: &Fixture, bytes: &[u8], position: &Value) -> Self {
        let mut subscriber = Self::connect(fixture).await;
        let addresses = Vec::from_iter(bytes.iter().copied().map(create_address));
        let request = json!({"type": "subscribe", "addresses": addresses, "position": position});
        subscriber.socket.send_text(request).await;
        subscriber
    }

    async fn send_request(&mut self, method: &str, bytes: &[u8]) {
        let addresses = Vec::from_iter(bytes.iter().copied().map(create_address));
        let request = json!({"type": method, "id": 7, "addresses": addresses});
        self.socket.send_text(request).await;
    }

    async fn read_event(&mut self) -> Value {
        loop {
            let event = self.socket.read_response().await;
            if let Some(position) = event.get("position") {
                self.position = position.clone();
            }
            if event["type"] != "position" {
                return event;
            }
        }
    }

    async fn expect_event(&mut self, kind: &str, expected: &[&Transaction]) -> Value {
        let event = self.read_event().await;
        let transactions = event["transactions"].as_array().into_iter().flatten();
        let ids = Vec::from_iter(transactions.map(|transaction| &transaction["id"]));
        let expected_ids = Vec::from_iter(expected.iter().map(|transaction| transaction.id()));
        assert_eq!(json!([event["type"], ids]), json!([kind, expected_ids]));
        event
    }
}

#[tokio::test]
async fn a_subscriber_follows_only_its_transactions_through_every_state() {
    let mut fixture = Fixture::start().await;
    let (deposit, loser) = (
        fixture.create_deposit(0, &[1]),
        fixture.create_deposit(1, &[1]),
    );
    let (rival, other) = (
        fixture.create_deposit(1, &[3]),
        fixture.create_deposit(2, &[2]),
    );
    let mut subscriber = Subscriber::subscribe(&fixture, &[1]).await;
    let mut bystander = Subscriber::subscribe(&fixture, &[2]).await;

    fixture.admit_transaction(&deposit).await;
    let pending = subscriber.expect_event("pending", &[&deposit]).await;
    let description = &pending["transactions"][0];
    assert_eq!(
        description["inputs"],
        json!([deposit.inputs()[0].to_string()])
    );
    assert_eq!(
        description["outputs"][0],
        json!({"index": 0, "address": create_address(1), "lovelace": 5_000_000, "assets": {}})
    );
    fixture.include_transactions(&[&deposit]);
    let included = subscriber.expect_event("included", &[&deposit]).await;
    assert_eq!(included["transactions"], pending["transactions"]);
    assert_eq!(included["hash"], json!(fixture.view.tip().hash));

    fixture.view.unconfirmed.pop();
    fixture.publish_view();
    let rollback = subscriber.expect_event("rolled_back", &[&deposit]).await;
    assert_eq!(rollback["height"], 0);
    subscriber.expect_event("pending", &[&deposit]).await;

    fixture.admit_transaction(&loser).await;
    subscriber.expect_event("pending", &[&loser]).await;
    fixture.include_transactions(&[&rival, &other, &deposit]);
    subscriber.expect_event("included", &[&deposit]).await;
    let expiry = subscriber.expect_event("expired", &[&loser]).await;
    assert_eq!(
        expiry["transactions"][0]["conflict"]["transaction_id"],
        json!(rival.id())
    );
    fixture.confirm_blocks(1);
    subscriber.expect_event("confirmed", &[&deposit]).await;
    bystander.expect_event("included", &[&other]).await;
    bystander.expect_event("confirmed", &[&other]).await;
    fixture
        .wait_for_samples(&[
            r#"api_streams{route="/v1/subscriptions"} 2"#,
            r#"api_subscription_delay_seconds_count{type="confirmed"} 2"#,
            "api_subscribed_addresses 2",
        ])
        .await;
    drop(bystander);
    fixture
        .wait_for_samples(&["api_subscribed_addresses 1"])
        .await;
}

#[tokio::test]
async fn a_change_reports_each_transaction_once_and_names_the_block_of_the_snapshot() {
    let mut fixture = Fixture::start().await;
    let [old_shared, old_own, shared, own, late, last] =
        [&[1, 2][..], &[2], &[1, 2], &[2], &[1], &[2]]
            .into_iter()
            .zip(0..)
            .map(|(bytes, index)| fixture.create_deposit(index, bytes))
            .collect::<Vec<_>>()
            .try_into()
            .unwrap();
    fixture.commit_transactions(&[old_shared.clone(), old_own.clone()], &[]);
    fixture.admit_transaction(&shared).await;
    fixture.admit_transaction(&own).await;

    let mut subscriber = Subscriber::connect(&fixture).await;
    let mut reply = Value::Null;
    for (byte, pending, included) in [(1, &shared, &old_shared), (2, &own, &old_own)] {
        subscriber.send_request("subscribe", &[1, byte]).await;
        subscriber.expect_event("pending", &[pending]).await;
        reply = subscriber.expect_event("subscribed", &[included]).await;
        assert_eq!(reply["id"], 7);
        assert_eq!(reply["transactions"][0]["block_hash"], reply["hash"]);
    }
    fixture.include_transactions(&[&own, &shared]);
    subscriber.expect_event("included", &[&own, &shared]).await;
    let hash = reply["hash"].as_str().unwrap();
    let path = format!("/v1/addresses/{}/utxos?block={hash}", create_address(2));
    assert_eq!(fixture.get_json(&path).await.as_array().unwrap().len(), 2);

    subscriber.send_request("unsubscribe", &[1, 9]).await;
    subscriber.expect_event("unsubscribed", &[]).await;
    fixture.include_transactions(&[&late, &last]);
    subscriber.expect_event("included", &[&last]).await;
    fixture.confirm_blocks(2);
    subscriber
        .expect_event("confirmed", &[&old_shared, &old_own])
        .await;
}

#[tokio::test]
async fn the_owner_of_an_input_gets_a_transaction_that_was_never_pending() {
    let mut fixture = Fixture::start().await;
    let (mint, _, address) = fixture.create_mint(0, 10);
    let burn = fixture.create_burn(&mint);
    let mut subscriber = Subscriber::connect(&fixture).await;
    let request = json!({"type": "subscribe", "addresses": [address]});
    subscriber.socket.send_text(request).await;
    subscriber.expect_event("subscribed", &[]).await;
    fixture.commit_transactions(&[mint.clone(), burn.clone()], &[]);
    subscriber.expect_event("included", &[&mint, &burn]).await;
}

#[tokio::test]
async fn a_resumed_subscriber_gets_exactly_the_events_after_its_position() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::start().await;
        let [first, undone, missed, pending] =
            [0, 1, 2, 3].map(|index| fixture.create_deposit(index, &[1]));
        let mut subscriber = Subscriber::subscribe(&fixture, &[1]).await;
        fixture.include_transactions(&[&first]);
        subscriber.expect_event("included", &[&first]).await;
        fixture.include_transactions(&[&undone]);
        subscriber.expect_event("included", &[&undone]).await;
        let position = subscriber.position.clone();

        fixture.view.unconfirmed.pop();
        fixture.include_transactions(&[&fixture.create_deposit(4, &[2]), &missed]);
        subscriber.expect_event("rolled_back", &[&undone]).await;
        subscriber.expect_event("included", &[&missed]).await;
        fixture.confirm_blocks(2);
        subscriber.expect_event("confirmed", &[&first]).await;
        subscriber.expect_event("confirmed", &[&missed]).await;
        if is_restarted {
            fixture = fixture.restart().await;
        }
        fixture.admit_transaction(&pending).await;
        if !is_restarted {
            subscriber.expect_event("pending", &[&pending]).await;
        }

        let mut resumed = Subscriber::resume(&fixture, &[1], &position).await;
        let rollback = resumed.expect_event("rolled_back", &[]).await;
        // A node that never had the client's fork returns to the client's confirmed block.
        assert_eq!(rollback["height"], u64::from(!is_restarted));
        if is_restarted {
            resumed.expect_event("included", &[&first]).await;
        }
        resumed.expect_event("confirmed", &[&first]).await;
        resumed.expect_event("included", &[&missed]).await;
        resumed.expect_event("confirmed", &[&missed]).await;
        resumed.expect_event("pending", &[&pending]).await;
        resumed.expect_event("subscribed", &[]).await;
        fixture.include_transactions(&[&pending]);
        resumed.expect_event("included", &[&pending]).await;
        assert_eq!(fixture.database.get_history_path().exists(), is_restarted);
    }
}

#[tokio::test]
async fn an_invalid_request_gets_an_error_and_changes_nothing() {
    let mut fixture = Fixture::start().await;
    let mut subscriber = Subscriber::subscribe(&fixture, &[1]).await;
    let [own, other] = [1, 2].map(create_address);
    let create_request = |field: &str, value: Value| {
        json!({"type": "subscribe", "id": "a", "addresses": [other], field: value}).to_string()
    };
    for (request, expected_id, expected_text) in [
        ("{".into(), Value::Null, "EOF"),
        ("[".repeat(5_000), Value::Null, "invalid request"),
        (
            create_request("id", json!("x".repeat(200))),
            Value::Null,
            "`id` has 202 bytes",
        ),
        (
            create_request("type", json!("follow")),
            json!("a"),
            "unknown variant `follow`",
        ),
        (
            create_request("address", json!([])),
            json!("a"),
            "unknown field `address`",
        ),
        (
            create_request("addresses", json!([])),
            json!("a"),
            "needs `addresses`",
        ),
        (
            create_request("addresses", json!([other, 5])),
            json!("a"),
            "addresses[1]",
        ),
        (
            create_request("addresses", json!([other, "é".repeat(9_000)])),
            json!("a"),
            "invalid address",
        ),
        (
            create_request("addresses", json!(vec![&other; 10_001])),
            json!("a"),
            "the maximum is 10000",
        ),
        (
            create_request("position", subscriber.position.clone()),
            json!("a"),
            "without subscriptions",
        ),
        (
            json!({"type": "unsubscribe", "addresses": [own], "assets": ["z"]}).to_string(),
            Value::Null,
            "invalid asset `z`",
        ),
    ] {
        subscriber.socket.send_text(request).await;
        let error = subscriber.expect_event("error", &[]).await;
        assert_eq!(
            (&error["id"], &error["status_code"]),
            (&expected_id, &json!(400))
        );
        assert!(
            error["message"].as_str().unwrap().contains(expected_text),
            "{error}"
        );
    }
    let mut resumed = Subscriber::resume(&fixture, &[1], &json!("7")).await;
    assert_eq!(resumed.expect_event("error", &[]).await["status_code"], 400);
    let deposit = fixture.create_deposit(0, &[1]);
    fixture.include_transactions(&[&fixture.create_deposit(1, &[2]), &deposit]);
    subscriber.expect_event("included", &[&deposit]).await;
    assert_eq!(fixture.get_status_code(PATH).await, 400);
    assert_eq!(
        get_refusal(&fixture, &format!("{PATH}?addresses={own}")).await,
        400
    );
}

async fn get_refusal(fixture: &Fixture, path: &str) -> u16 {
    match Socket::try_connect(fixture, path).await {
        Err(tungstenite::Error::Http(response)) => response.status().as_u16(),
        _ => panic!("expected an HTTP error for {path}"),
    }
}

#[tokio::test]
async fn a_node_that_is_not_synced_closes_subscriptions_which_resume_later() {
    let mut fixture = Fixture::start().await;
    let mut subscriber = Subscriber::subscribe(&fixture, &[1]).await;
    fixture.set_problems([Problem::EventLoopStalled]);
    assert_eq!(subscriber.socket.read_close_code().await, 1013);
    assert_eq!(get_refusal(&fixture, PATH).await, 503);
    let deposit = fixture.create_deposit(0, &[1]);
    fixture.include_transactions(&[&deposit]);
    fixture.set_problems([]);
    let mut resumed = Subscriber::resume(&fixture, &[1], &subscriber.position).await;
    resumed.expect_event("included", &[&deposit]).await;
    resumed.expect_event("subscribed", &[&deposit]).await;
    let sample = r#"api_subscription_closures_total{cause="unavailable"} 1"#;
    fixture.wait_for_samples(&[sample]).await;
}

#[tokio::test]
async fn a_socket_needs_a_token_and_has_its_rate_limit_until_its_revocation() {
    let create_config = |secret: &str| {
        let limit = "rate_limit = { requests_per_s = 1000, burst = 5 }";
        toml::from_str::<ApiConfig>(&format!("[[tokens]]\nsecret = '{secret}'\n{limit}")).unwrap()
    };
    let fixture = Fixture::start_with_config(create_config("0123456789abcdef")).await;
    assert_eq!(get_refusal(&fixture, PATH).await, 401);
    let path = format!("/token/0123456789abcdef{PATH}");
    let mut socket = Socket::try_connect(&fixture, &path).await.unwrap();
    for (count, expected) in [(501, "error"), (500, "subscribed")] {
        let request = json!({"type": "subscribe", "addresses": vec![create_address(1); count]});
        socket.send_text(request).await;
        assert_eq!(socket.read_response().await["type"], expected);
    }
    fixture
        .config
        .send_replace(create_config("fedcba9876543210"));
    assert_eq!(socket.read_close_code().await, 1008);
}

#[tokio::test]
async fn a_foreign_page_subscribes_through_a_proxy_but_does_not_create_the_history_index() {
    let mut fixture = Fixture::start().await;
    let position = format!("0-0-{}", fixture.view.tip().hash);
    fixture.include_transactions(&[]);
    fixture.confirm_blocks(1);
    let headers = [
        ("origin", "https://example.com"),
        ("x-forwarded-for", "192.0.2.1"),
    ];
    let socket = Socket::try_connect_with_headers(&fixture, PATH, &headers).await;
    let (mut socket, addresses) = (socket.unwrap(), [create_address(1)]);
    let mut request = json!({"type": "subscribe", "addresses": addresses, "position": position});
    socket.send_text(&request).await;
    assert_eq!(socket.read_response().await["status_code"], 403);
    request["position"].take();
    socket.send_text(&request).await;
    assert_eq!(socket.read_response().await["type"], "subscribed");
    assert!(!fixture.database.get_history_path().exists());
}

#[tokio::test]
async fn the_addresses_of_all_sockets_of_a_client_share_its_quota() {
    let fixture = Fixture::start().await;
    let mut subscribers = Vec::new();
    let create_request = |method: &str| {
        let policies = (0..10_000).map(|index| format!("{index:056}"));
        json!({"type": method, "policies": Vec::from_iter(policies)})
    };
    let error = loop {
        let mut subscriber = Subscriber::connect(&fixture).await;
        subscriber
            .socket
            .send_text(create_request("subscribe"))
            .await;
        let reply = subscriber.read_event().await;
        subscribers.push(subscriber);
        if reply["type"] != "subscribed" {
            break reply;
        }
    };
    assert_eq!(
        (subscribers.len(), &error["status_code"]),
        (11, &json!(429))
    );
    for (index, method, expected) in [
        (0, "unsubscribe", "unsubscribed"),
        (10, "subscribe", "subscribed"),
    ] {
        subscribers[index]
            .socket
            .send_text(create_request(method))
            .await;
        subscribers[index].expect_event(expected, &[]).await;
    }
}
