//! The HTTP API on a loopback socket and a real store. The tests play the state machine.

mod access;
mod accounts;
mod blockfrost;
mod events;
mod evidence;
mod failed_scripts;
mod feed;
mod history;
mod known_issues;
mod kupo;
mod large_responses;
mod long_lists;
mod metrics;
mod ogmios;
mod origin;
mod outputs;
mod page_benchmark;
mod paging;
mod pending_feed;
mod proofs;
mod proxy;
mod pruning;
mod queries;
mod restored_index;
mod snapshot_import;
mod submission;
mod subscriptions;
mod void_bodies;
mod wallet_readiness;

use std::sync::Arc;

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use surge_api::{ApiConfig, ApiState, Submission, serve};
use surge_consensus::testing::{BlockContent, TestNetwork};
use surge_consensus::{AppliedBlock, ChainRule, Timestamp};
use surge_core::{Admission, AdmissionStatus, BranchView, ChainView, Expiry, Object, Record};
use surge_ledger::VerifiedTransaction;
use surge_mempool::PendingChange;
use surge_protocol::Notification;
use surge_storage::Database;
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
};

type Transaction = Arc<VerifiedTransaction>;

struct Fixture {
    network: TestNetwork,
    database: Arc<Database>,
    state: Arc<ApiState>,
    metrics: Arc<surge_runtime::metrics::Metrics>,
    submissions: mpsc::Receiver<Submission>,
    view: ChainView,
    config: watch::Sender<ApiConfig>,
    admitted: Vec<Transaction>,
    client: reqwest::Client,
    url: String,
    _directory: tempfile::TempDir,
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with_config(ApiConfig::default()).await
    }

    async fn start_with_config(config: ApiConfig) -> Self {
        Self::start_with_network(TestNetwork::new(ChainRule::Pipelined, &[600, 400]), config).await
    }

    async fn start_with_network(network: TestNetwork, config: ApiConfig) -> Self {
        Self::start_in_directory(network, config, tempfile::tempdir().unwrap()).await
    }

    async fn start_in_directory(
        network: TestNetwork,
        config: ApiConfig,
        directory: tempfile::TempDir,
    ) -> Self {
        let (database, recovered) =
            Database::open(directory.path(), &network.config, &network.genesis).unwrap();
        let database = Arc::new(database);
        let (sender, submissions) = mpsc::channel(16);
        let metrics = Arc::default();
        let state = ApiState::new(
            network.config.clone(),
            &network.genesis,
            database.clone(),
            recovered.confirmed.clone(),
            sender,
            Arc::clone(&metrics),
        );
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let config = watch::Sender::new(config);
        tokio::spawn(serve(
            listener,
            config.subscribe(),
            state.clone(),
            std::future::pending(),
        ));
        #[allow(deprecated, reason = "the node links only this provider")]
        drop(rustls::crypto::ring::default_provider().install_default());
        let client = reqwest::Client::builder()
            .no_proxy()
            .timeout(std::time::Duration::from_secs(60))
            .build()
            .unwrap();
        let view = ChainView::new(recovered.confirmed);
        let fixture = Self {
            network,
            database,
            state,
            metrics,
            submissions,
            view,
            config,
            admitted: Vec::new(),
            client,
            url,
            _directory: directory,
        };
        fixture.set_problems([]);
        fixture
    }

    async fn restart(self) -> Self {
        self.database.close();
        Self::start_in_directory(self.network, ApiConfig::default(), self._directory).await
    }

    fn set_problems(&self, problems: impl IntoIterator<Item = surge_core::Problem>) {
        self.notify(Notification::ReadinessChanged(surge_core::Readiness::new(
            problems,
        )));
    }

    fn notify(&self, notification: Notification) {
        self.state
            .handle_notification(Timestamp::from_secs(7), notification);
    }

    fn publish_view(&self) {
        self.notify(Notification::ChainChanged(self.view.clone().into()));
        self.publish_branch(BranchView::new(&self.view.tip().ledger, Vec::new()));
    }

    /// Publishes `branch` and the admitted transactions that are still pending, as a mempool does.
    fn publish_branch(&self, branch: BranchView) {
        let (branch, store) = (Arc::new(branch), self.database.read().unwrap());
        let admitted = self.admitted.iter().map(|transaction| {
            let (id, tip) = (transaction.id(), self.view.tip());
            let status = store
                .get_admission(&id)
                .unwrap()
                .map(|admission| admission.status);
            let has_landed = self.view.find_transaction(&id).is_some()
                || tip.ledger.get_output(&id.get_output_reference(0)).is_some();
            (status == Some(AdmissionStatus::Pending) && !has_landed).then(|| transaction.clone())
        });
        let change =
            PendingChange::from_admitted(self.view.clone().into(), branch.clone(), admitted);
        self.notify(Notification::PendingChanged(change));
        self.notify(Notification::BranchChanged(branch));
    }

    fn write_object(&self, object: Object) {
        self.database
            .write(&[Record::Object {
                object,
                expiry_slot: u64::MAX,
            }])
            .unwrap();
    }

    fn adopt_block(&mut self, block: Arc<AppliedBlock>) {
        self.write_object(Object::Body(block.hash, block.get_signed_body().clone()));
        self.view.unconfirmed.push(block);
        self.publish_view();
    }

    fn include_transactions(&mut self, transactions: &[&Transaction]) {
        let transactions = transactions.iter().copied().cloned().collect();
        self.adopt_block(self.network.extend_chain(
            self.view.tip(),
            BlockContent {
                transactions,
                ..Default::default()
            },
        ));
    }

    /// Adopts a block that announces an EB of `endorsed`, and one that commits it and carries `carried`.
    fn commit_transactions(&mut self, endorsed: &[Transaction], carried: &[Transaction]) {
        self.commit_endorser_block(self.network.create_endorser_block(0, endorsed), carried);
    }

    fn commit_endorser_block(
        &mut self,
        data: Arc<surge_consensus::EbData>,
        carried: &[Transaction],
    ) {
        self.write_object(Object::Manifest(data.manifest.clone()));
        for verified in &data.bundles {
            self.write_object(Object::Bundle(verified.bundle.clone()));
        }
        for block in self
            .network
            .commit_endorser_block(self.view.tip(), &data, carried)
        {
            self.adopt_block(block);
        }
    }

    fn confirm_blocks(&mut self, count: usize) {
        for block in self.view.unconfirmed.drain(..count) {
            self.database
                .write(&[Record::Confirm(block.clone())])
                .unwrap();
            self.view.confirmed = block;
        }
        self.publish_view();
    }

    fn write_admission(&self, transaction: &Transaction, status: AdmissionStatus) {
        let admission = Admission {
            id: transaction.id(),
            admitted_slot: 0,
            status,
            bytes: transaction.bytes().clone(),
            conditions: None,
            is_replicated: None,
        };
        self.database
            .write(&[Record::Admission(admission)])
            .unwrap();
    }

    fn expire_transaction(&self, transaction: &Transaction) {
        self.write_admission(
            transaction,
            AdmissionStatus::Expired(Expiry {
                reason: "replaced".into(),
                is_final: false,
            }),
        );
        self.publish_view();
    }

    fn begin_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.url))
    }

    fn begin_submission(&self, bytes: &[u8]) -> RequestBuilder {
        self.begin_request(Method::POST, "/api/v0/tx/submit")
            .body(bytes.to_vec())
    }

    async fn admit_transaction(&mut self, transaction: &Transaction) {
        let response = tokio::spawn(send_request(self.begin_submission(transaction.bytes())));
        let submission = self.submissions.recv().await.unwrap();
        self.write_admission(&submission.transaction, AdmissionStatus::Pending);
        self.admitted.push(submission.transaction);
        self.publish_view();
        submission.reply.send(Ok(())).unwrap();
        assert_eq!(response.await.unwrap(), (200, json!(transaction.id())));
    }

    async fn get_status_code(&self, path: &str) -> u16 {
        send_request(self.begin_request(Method::GET, path)).await.0
    }

    async fn get_json(&self, path: &str) -> Value {
        let (status, body) = send_request(self.begin_request(Method::GET, path)).await;
        assert_eq!(status, 200, "{path}: {body}");
        body
    }
}

/// Returns the status and the JSON body, and checks the format of an error.
async fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    let status = response.status().as_u16();
    assert_eq!(
        response.headers().contains_key("retry-after"),
        [425, 429, 503].contains(&status)
    );
    let body: Value = response.json().await.unwrap();
    if status != 200 {
        assert!(
            body["status_code"] == status
                && body["error"].is_string()
                && body["message"].is_string(),
            "{body}"
        );
    }
    (status, body)
}

#[tokio::test]
async fn fees_have_the_price_of_script_steps() {
    let fees = Fixture::start().await.get_json("/v1/fees").await;
    assert_eq!(fees["recommended_surplus_per_byte"], 0);
    assert_eq!(fees["steps_per_byte"], 500_000);
}
