//! Prints the latency of every paged route on long lists.
//!
//! `cargo test --release -p surge-api --test api page_benchmark -- --ignored --nocapture`

use std::time::{Duration, Instant};

use surge_crypto::Hash28;
use surge_ledger::{
    Address, AssetId, Credential, ExUnits, GenesisOutput, Language, Output, RedeemerPointer,
    RedeemerTag, RewardAddress, Script, TransactionBuilder, Value as Amount,
};
use surge_plutus::Expression;

use super::*;

const HOLDER_COUNT: u32 = 40_000;
const LARGE_WALLET_ENTRY_COUNT: usize = 4;
const OUTPUTS_PER_ENTRY: u16 = 50_000;
const COMMIT_COUNT: usize = 100;
const PAYMENTS_PER_COMMIT: usize = 2_000;
const ASSETS_PER_COMMIT: usize = 200;
const SCRIPT_RUNS_PER_COMMIT: usize = 50;
const PENDING_COUNT: usize = 20_000;
const UNCONFIRMED_COUNT: usize = 20;
const SAMPLE_COUNT: usize = 5;

fn create_credential(index: u32) -> Credential {
    Credential::Key(Hash28::digest(&index.to_be_bytes()))
}

struct Benchmark {
    fixture: Fixture,
    token: AssetId,
    /// Has the long list of outputs, and receives the minted assets and some of `token` in each commit.
    large_address: Address,
    script: Vec<u8>,
    /// The newest transaction of each chain of payments.
    parents: Vec<Transaction>,
    commit_count: usize,
}

impl Benchmark {
    async fn start() -> Self {
        let token = AssetId {
            policy: Hash28([1; 28]),
            name: b"token".into(),
        };
        let large_address =
            Address::new(0, create_credential(u32::MAX), Some(create_credential(0)));
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1_000], |genesis| {
            let outputs = &mut genesis.ledger.outputs;
            let coin = Amount::from_coin(2_000_000);
            let holding = coin.clone().with_asset(token.clone(), 5);
            outputs[0].value = outputs[0].value.clone().with_asset(token.clone(), 1);
            outputs.extend((0..HOLDER_COUNT).map(|index| {
                let address = Address::new(0, create_credential(index), None);
                GenesisOutput::new(address, holding.clone(), 1)
            }));
            let entry = GenesisOutput::new(large_address.clone(), coin, OUTPUTS_PER_ENTRY);
            outputs.extend(vec![entry; LARGE_WALLET_ENTRY_COUNT]);
        });
        let parents = (0..PAYMENTS_PER_COMMIT).map(|index| network.create_payment(index));
        let parents = Vec::from_iter(parents);
        let mut fixture = Fixture::start_with_network(network, ApiConfig::default()).await;
        fixture.commit_transactions(&parents, &[]);
        Self {
            fixture,
            token,
            large_address,
            script: Expression::create_unit()
                .wrap_in_lambda()
                .to_script(Language::V3),
            parents,
            commit_count: 0,
        }
    }

    fn get_script_hash(&self) -> Hash28 {
        Script::from_plutus(Language::V3, &self.script).hash()
    }

    fn create_asset(&self, index: usize) -> AssetId {
        AssetId {
            policy: self.fixture.create_policy().hash(),
            name: (index as u32).to_be_bytes().into(),
        }
    }

    fn create_mint(&self, mut builder: TransactionBuilder) -> TransactionBuilder {
        let mut value = Amount::from_coin(9_000_000).with_asset(self.token.clone(), 1);
        for index in 0..ASSETS_PER_COMMIT {
            let asset = self.create_asset(self.commit_count * ASSETS_PER_COMMIT + index);
            value = value.with_asset(asset.clone(), 1);
            builder = builder.mint_asset(asset, 1);
        }
        builder
            .add_output(Output::new(&self.large_address, &value))
            .add_script(self.fixture.create_policy())
    }

    fn create_script_run(&self, builder: TransactionBuilder) -> TransactionBuilder {
        let pointer = RedeemerPointer {
            tag: RedeemerTag::Mint,
            index: 0,
        };
        let units = ExUnits {
            memory: 10_000,
            steps: 2_000_000,
        };
        let asset = AssetId {
            policy: self.get_script_hash(),
            name: Vec::new(),
        };
        builder
            .mint_asset(asset, 1)
            .add_plutus_script(Language::V3, &self.script)
            .set_redeemer(pointer, &[0], units)
            .add_collateral(self.fixture.network.funds[4_095].0)
            .set_collateral_return(Output::new(
                &self.fixture.network.wallet_address,
                &Amount::from_coin(900_000_000).with_asset(self.token.clone(), 1),
            ))
    }

    /// Adopts two blocks, which change every list.
    fn commit_block(&mut self) {
        let network = &self.fixture.network;
        let children = self.parents.iter().enumerate().map(|(index, parent)| {
            let (reference, output) = parent.iter_outputs().last().unwrap();
            let builder = TransactionBuilder::new().add_input(reference, &output.to_output());
            network.sign_transaction(match index < SCRIPT_RUNS_PER_COMMIT {
                true => self.create_script_run(builder),
                false => builder,
            })
        });
        self.parents = children.collect();
        let builder = network.begin_payment(PAYMENTS_PER_COMMIT + self.commit_count);
        let mint = network.sign_transaction(self.create_mint(builder));
        let data = network.create_endorser_block(self.fixture.view.tip().slot, &self.parents);
        self.fixture.commit_endorser_block(data, &[mint]);
        let void_body = &self.fixture.view.tip().void_body;
        assert!(
            void_body.is_none(),
            "{:?}",
            void_body.as_ref().map(|body| &body.reason)
        );
        self.commit_count += 1;
        let count = self.fixture.view.unconfirmed.len();
        (self.fixture).confirm_blocks(count.saturating_sub(UNCONFIRMED_COUNT));
    }

    fn publish_pending(&self, transactions: &[Transaction]) {
        let view = &self.fixture.view;
        let branch = Arc::new(BranchView::new(&view.tip().ledger, Vec::new()));
        let admitted = transactions.iter().cloned().map(Some);
        let change = PendingChange::from_admitted(view.clone().into(), branch, admitted);
        self.fixture.notify(Notification::PendingChanged(change));
    }

    fn create_pending(&self) -> Vec<Transaction> {
        let mut transactions =
            Vec::from_iter((3_000..4_000).map(|index| self.fixture.network.create_payment(index)));
        for index in 0..PENDING_COUNT - transactions.len() {
            transactions.push(self.fixture.network.create_child(&transactions[index]));
        }
        transactions
    }

    /// Returns each route with the number of its last full page.
    fn list_routes(&self) -> Vec<(&'static str, String, usize)> {
        let (token, large, script) = (&self.token, &self.large_address, self.get_script_hash());
        let (busy, small) = (
            &self.fixture.network.wallet_address,
            Address::new(0, create_credential(1), None),
        );
        let account = RewardAddress {
            network_id: 0,
            credential: create_credential(0),
        };
        let (rare, pinned) = (self.create_asset(7), self.fixture.view.tip().hash);
        let (v0, policy) = ("/api/v0", rare.policy);
        #[rustfmt::skip]
        let routes = vec![
            ("outputs", format!("{v0}/addresses/{large}/utxos?"), 2_000),
            ("outputs at a block", format!("/v1/addresses/{large}/utxos?block={pinned}&"), 2_000),
            ("outputs by reference", format!("/by-reference{v0}/addresses/{large}/utxos?"), 2_000),
            ("pending outputs", format!("/pending{v0}/addresses/{large}/utxos?"), 2_000),
            ("pending outputs, small wallet", format!("/pending{v0}/addresses/{small}/utxos?"), 1),
            ("outputs with a rare asset", format!("{v0}/addresses/{large}/utxos/{rare}?"), 1),
            ("outputs with a common asset", format!("{v0}/addresses/{large}/utxos/{token}?"), 1),
            ("assets of an account", format!("{v0}/accounts/{account}/addresses/assets?"), 200),
            ("holders", format!("{v0}/assets/{token}/addresses?"), 400),
            ("assets of a policy", format!("{v0}/assets/policy/{policy}?"), 200),
            ("history, busy address", format!("{v0}/addresses/{busy}/transactions?"), 2_000),
            ("history, one row per block", format!("{v0}/addresses/{large}/transactions?"), 1),
            ("history of an asset", format!("{v0}/assets/{token}/transactions?order=desc&"), 2_000),
            ("mints of an asset", format!("{v0}/assets/{script}/history?"), 50),
            ("redeemers", format!("{v0}/scripts/{script}/redeemers?"), 50),
            ("transactions of a block", format!("{v0}/blocks/4/txs?"), 20),
            ("next blocks", format!("{v0}/blocks/0/next?"), 2),
            ("mempool", format!("{v0}/mempool?"), 200),
            ("mempool of an address", format!("{v0}/mempool/addresses/{small}?"), 1),
        ];
        routes
    }

    async fn measure_page_ms(&self, route: &str, page: usize) -> f64 {
        let request = (self.fixture).begin_request(Method::GET, &format!("{route}page={page}"));
        let start = Instant::now();
        let response = request.send().await.unwrap().error_for_status().unwrap();
        let (body, duration) = (response.bytes().await.unwrap(), start.elapsed());
        assert!(
            body != "[]" || route.contains("/mempool/"),
            "{route} is empty"
        );
        duration.as_secs_f64() * 1_000.0
    }

    async fn measure_median_ms(&self, route: &str, page: usize) -> f64 {
        let mut samples = Vec::new();
        for _ in 0..SAMPLE_COUNT {
            samples.push(self.measure_page_ms(route, page).await);
        }
        samples.sort_by(f64::total_cmp);
        samples[SAMPLE_COUNT / 2]
    }
}

#[tokio::test]
#[ignore = "a benchmark"]
async fn measure_pages() {
    let mut benchmark = Benchmark::start().await;
    let fixture = &benchmark.fixture;
    let warm_up = format!("/api/v0/addresses/{}/utxos", fixture.network.wallet_address);
    fixture.get_json(&warm_up).await;
    (0..COMMIT_COUNT).for_each(|_| benchmark.commit_block());
    let pending = benchmark.create_pending();
    let path = format!("/api/v0/assets/{}", benchmark.token);
    while benchmark.fixture.get_status_code(&path).await != 200 {}
    tokio::time::sleep(Duration::from_secs(5)).await;
    println!("| Route | First request | First page | Last page | Last page after a block |");
    for index in 0..benchmark.list_routes().len() {
        let (name, route, last_page) = benchmark.list_routes().swap_remove(index);
        benchmark.publish_pending(&pending);
        let cold_ms = benchmark.measure_page_ms(&route, 1).await;
        let first_ms = benchmark.measure_median_ms(&route, 1).await;
        let last_ms = benchmark.measure_median_ms(&route, last_page).await;
        benchmark.commit_block();
        benchmark.publish_pending(&pending);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let changed_ms = benchmark.measure_page_ms(&route, last_page).await;
        println!("| {name} | {cold_ms:.1} | {first_ms:.1} | {last_ms:.1} | {changed_ms:.1} |");
    }
}
