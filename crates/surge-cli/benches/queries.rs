//! Times queries on one node of a devnet, while all of a surge enters at that same node.
//!
//! One address holds 100,000 outputs, and every transaction of the surge spends one of them and
//! returns it. A first phase has no queries, which shows their effect on inclusion and on block
//! adoption. Requests are open loop: a latency runs from the scheduled time, whatever earlier
//! requests are doing.

mod devnet;

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use futures_util::TryStreamExt;
use rand::Rng;
use reqwest::{Client, RequestBuilder};
use surge_api::types::{ActivityReport, ChainEvent, NodeStatus, UnspentOutput};
use surge_client::NodeApi;
use surge_crypto::ed25519::SecretKey;
use surge_ledger::{
    Address, BuiltTransaction, LedgerParameters, Output, OutputReference, TransactionBuilder,
    TransactionId, Value,
};
use surge_testbed::report::Percentiles;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use self::devnet::Devnet;

const OUTPUT_COUNT: usize = 100_000;
const OUTPUTS_PER_SPLIT: usize = 400;
const TRANSACTIONS_PER_S: u32 = 2_000;
/// 40,000 clients that each poll every 5 s.
const QUERIES_PER_S: u32 = 8_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Keeps the connection pool below the node's limit of 4,096. The wait counts as latency.
static CONNECTION_PERMITS: Semaphore = Semaphore::const_new(2_048);

#[derive(Parser)]
struct Arguments {
    /// Duration of each of the two phases.
    #[arg(long, default_value_t = 120)]
    phase_s: u32,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Wallet {
    key: SecretKey,
    address: Address,
    unspent: VecDeque<(OutputReference, Output)>,
}

impl Wallet {
    /// Spends the oldest output into `split_count` small outputs and change.
    fn create_transaction(&mut self, split_count: usize) -> Result<BuiltTransaction> {
        let (reference, output) = self
            .unspent
            .pop_front()
            .expect("every transaction has change");
        let outputs = std::iter::repeat_n(
            Output::new(&self.address, &Value::from_coin(100_000_000)),
            split_count,
        );
        let builder = outputs.fold(
            TransactionBuilder::new().add_input(reference, &output),
            TransactionBuilder::add_output,
        );
        let built =
            builder
                .pad_to(500)
                .build(&LedgerParameters::default(), &self.address, &[&self.key])?;
        self.unspent.extend(built.outputs.iter().cloned());
        Ok(built)
    }
}

struct Benchmark {
    client: Client,
    url: String,
    wallet: Wallet,
    submitted_ids: Vec<TransactionId>,
}

impl Benchmark {
    async fn connect(devnet: &Devnet) -> Result<Self> {
        let (key, funds) = devnet.read_faucet().await?;
        let url = devnet.manifest.nodes[0].api_url.clone();
        Ok(Self {
            client: NodeApi::connect(&url, None)?.http_client().clone(),
            url,
            wallet: Wallet {
                key,
                address: devnet.manifest.faucet.address.clone(),
                unspent: VecDeque::from([funds]),
            },
            submitted_ids: Vec::new(),
        })
    }

    fn begin_query(&self, path: &str) -> RequestBuilder {
        self.client
            .get(format!("{}{path}", self.url))
            .timeout(REQUEST_TIMEOUT)
    }

    async fn get_json<T: serde::de::DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(self.begin_query(path).send().await?.json().await?)
    }

    fn begin_submission(&mut self, split_count: usize) -> Result<RequestBuilder> {
        let transaction = self.wallet.create_transaction(split_count)?;
        self.submitted_ids.push(transaction.id);
        Ok(self
            .client
            .post(format!("{}/api/v0/tx/submit", self.url))
            .timeout(REQUEST_TIMEOUT)
            .body(transaction.bytes))
    }

    async fn create_outputs(&mut self) -> Result<()> {
        let path = format!("/v1/addresses/{}/utxos?count=1", self.wallet.address);
        for _ in 0..OUTPUT_COUNT / OUTPUTS_PER_SPLIT {
            let request = self.begin_submission(OUTPUTS_PER_SPLIT)?;
            let send_request = || request.try_clone().expect("the body is no stream").send();
            let mut response = send_request().await?;
            // The splits can exceed the node's budget for validation.
            while response.status() == reqwest::StatusCode::TOO_EARLY {
                sleep(Duration::from_secs(1)).await;
                response = send_request().await?;
            }
            response.error_for_status()?;
            // The change funds the next split.
            self.wallet.unspent.rotate_right(1);
        }
        let last_page = format!("{path}&page={OUTPUT_COUNT}");
        while self
            .get_json::<Vec<UnspentOutput>>(&last_page)
            .await?
            .is_empty()
        {
            sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    }

    fn choose_query(&self, max_height: u64) -> (&'static str, RequestBuilder) {
        let mut rng = rand::rng();
        let (kind, path) = match rng.random_range(0..10) {
            0 => (
                "UTxO page",
                format!(
                    "/api/v0/addresses/{}/utxos?page={}",
                    self.wallet.address,
                    rng.random_range(1..=OUTPUT_COUNT / 100)
                ),
            ),
            1 => (
                "block",
                format!("/v1/blocks/{}", rng.random_range(0..=max_height)),
            ),
            _ => {
                // A client first polls 5 s after its submission.
                let index =
                    rng.random_range(0..self.submitted_ids.len() - 5 * TRANSACTIONS_PER_S as usize);
                (
                    "status",
                    format!("/v1/transactions/{}", self.submitted_ids[index]),
                )
            }
        };
        (kind, self.begin_query(&path))
    }

    async fn run_phase(&mut self, duration_s: u32, queries_per_s: u32) -> Result<()> {
        println!(
            "{TRANSACTIONS_PER_S} tx/s and {queries_per_s} queries/s at {}",
            self.url
        );
        let max_height = self.get_json::<NodeStatus>("/v1/status").await?.tip.height;
        let (start_time, mut requests) = (Instant::now(), JoinSet::new());
        let mut samples = BTreeMap::<_, Vec<_>>::new();
        let mut add_sample = |(kind, sample)| samples.entry(kind).or_default().push(sample);
        for index in 0..duration_s * TRANSACTIONS_PER_S {
            let scheduled_time =
                start_time + Duration::from_secs(index.into()) / TRANSACTIONS_PER_S;
            sleep_until(scheduled_time).await;
            let submission = ("submission", self.begin_submission(0)?);
            let queries =
                (0..queries_per_s / TRANSACTIONS_PER_S).map(|_| self.choose_query(max_height));
            for (kind, request) in queries.chain([submission]) {
                requests.spawn(async move {
                    let _permit = CONNECTION_PERMITS.acquire().await;
                    let is_ok = async { request.send().await?.error_for_status()?.bytes().await }
                        .await
                        .is_ok();
                    (kind, (scheduled_time.elapsed(), is_ok))
                });
            }
            while let Some(result) = requests.try_join_next() {
                add_sample(result?);
            }
        }
        requests.join_all().await.into_iter().for_each(add_sample);
        for (kind, mut samples) in samples {
            samples.sort_unstable();
            let [p50, p99] = [50, 99].map(|percent| samples[samples.len() * percent / 100].0);
            let failure_count = samples.iter().filter(|(_, is_ok)| !is_ok).count();
            println!(
                "  {kind}: p50 {p50:.1?}, p99 {p99:.1?}; {failure_count} of {} failed",
                samples.len()
            );
        }
        if let Some(latency) = self
            .get_json::<ActivityReport>("/v1/activity")
            .await?
            .latency
        {
            println!(
                "  inclusion of the last {}: p50 {} ms, p99 {} ms",
                latency.sample_count, latency.p50_ms, latency.p99_ms
            );
        }
        println!(
            "  block adoption on this node: {}",
            self.measure_adoption(max_height).await?
        );
        Ok(())
    }

    /// Returns the times from the slot's start to the adoption of the blocks above `start_height`.
    async fn measure_adoption(&self, start_height: u64) -> Result<Percentiles> {
        let api = NodeApi::connect(&self.url, None)?;
        let status = api.get_status().await?;
        let mut events = std::pin::pin!(api.stream_events().await?);
        let mut delays_ms = Vec::new();
        while start_height + (delays_ms.len() as u64) < status.tip.height
            && let Some(event) = events.try_next().await?
        {
            if let ChainEvent::Block(block) = event
                && block.point.height > start_height
            {
                let slot_ms = status.start_time_ms + block.point.slot * status.slot_length_ms;
                delays_ms.push(
                    block
                        .adopted_at_ms
                        .map(|time_ms| time_ms.saturating_sub(slot_ms) as u32),
                );
            }
        }
        Ok(delays_ms.into_iter().collect())
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let [binary, directory] =
        [env!("CARGO_BIN_EXE_surge"), env!("CARGO_TARGET_TMPDIR")].map(Path::new);
    let devnet = Devnet::start(binary, directory, &["--nodes", "3", "--rtt-ms", "100"]).await?;
    let mut benchmark = Benchmark::connect(&devnet).await?;
    benchmark.create_outputs().await?;
    benchmark.run_phase(arguments.phase_s, 0).await?;
    benchmark.run_phase(arguments.phase_s, QUERIES_PER_S).await
}
