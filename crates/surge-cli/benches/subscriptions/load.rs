//! The traders, their payments, and the chain against which every answer is checked.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use foldhash::HashMap;
use futures_util::TryStreamExt;
use rand::Rng;
use surge_api::types::ChainEvent;
use surge_client::NodeApi;
use surge_consensus::{BlockHash, Height};
use surge_crypto::ed25519::SecretKey;
use surge_ledger::{
    Address, BuiltTransaction, Credential, LedgerParameters, Output, OutputReference,
    TransactionBuilder, TransactionId, Value,
};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::devnet::Devnet;

const OUTPUTS_PER_SPLIT: usize = 200;
/// These traders receive a tenth of all payments.
const BUSY_TRADER_COUNT: usize = 20;

pub fn get_time_ms() -> u64 {
    surge_node::get_time().0 / 1_000
}

pub struct Payment {
    pub transaction: BuiltTransaction,
    pub input: OutputReference,
    /// The owners of its outputs: the recipient, and then the sender.
    pub traders: [usize; 2],
    pub answered_at_ms: AtomicU64,
}

pub struct Load {
    pub addresses: Vec<String>,
    /// The first output of each trader.
    pub funds: Vec<OutputReference>,
    pub payments: Vec<Payment>,
    pub indexes_by_id: HashMap<TransactionId, usize>,
    /// The indexes of the payments of each trader.
    pub indexes_by_trader: Vec<Vec<usize>>,
}

impl Load {
    /// Funds the traders, signs all payments, and waits until a block has the funding.
    pub async fn prepare(
        devnet: &Devnet,
        api: &NodeApi,
        trader_count: usize,
        payment_count: usize,
    ) -> Result<Arc<Self>> {
        let (faucet_key, mut change) = devnet.read_faucet().await?;
        let (faucet_address, parameters) = (change.1.address(), LedgerParameters::default());
        let mut rng = rand::rng();
        let keys = Vec::from_iter((0..trader_count).map(|_| SecretKey::from_seed(&rng.random())));
        let addresses = Vec::from_iter(keys.iter().map(|key| {
            let stake = Credential::Key(surge_crypto::Hash28::digest(&rng.random::<[u8; 8]>()));
            let payment = Credential::Key(key.public_key().hash());
            Address::new(faucet_address.network_id(), payment, Some(stake))
        }));
        let mut unspent = Vec::new();
        for addresses in addresses.chunks(OUTPUTS_PER_SPLIT) {
            let builder = TransactionBuilder::new().add_input(change.0, &change.1);
            let builder = addresses.iter().fold(builder, |builder, address| {
                builder.add_output(Output::new(address, &Value::from_coin(200_000_000)))
            });
            let mut split = builder.build(&parameters, &faucet_address, &[&faucet_key])?;
            api.submit_transaction(split.bytes).await?;
            change = split.outputs.pop().context("a split has no change")?;
            unspent.extend(split.outputs);
        }
        let mut load = Self {
            addresses: Vec::from_iter(addresses.iter().map(ToString::to_string)),
            funds: Vec::from_iter(unspent.iter().map(|(reference, _)| *reference)),
            payments: Vec::new(),
            indexes_by_id: HashMap::default(),
            indexes_by_trader: vec![Vec::new(); trader_count],
        };
        for (index, sender) in (0..trader_count).cycle().take(payment_count).enumerate() {
            let recipient = match rng.random_ratio(1, 10) {
                true => rng.random_range(0..BUSY_TRADER_COUNT.min(trader_count)),
                false => rng.random_range(0..trader_count),
            };
            let (input, output) = unspent[sender].clone();
            let payment = Output::new(&addresses[recipient], &Value::from_coin(1_500_000));
            let transaction = (TransactionBuilder::new().add_input(input, &output))
                .add_output(payment)
                .pad_to(500)
                .build(&parameters, &addresses[sender], &[&keys[sender]])?;
            unspent[sender] = transaction.outputs[1].clone();
            load.indexes_by_id.insert(transaction.id, index);
            load.indexes_by_trader[sender].push(index);
            load.indexes_by_trader[recipient].extend((recipient != sender).then_some(index));
            load.payments.push(Payment {
                transaction,
                input,
                traders: [recipient, sender],
                answered_at_ms: AtomicU64::default(),
            });
        }
        // The first query creates the index of addresses.
        let path = format!("/v1/addresses/{}/utxos", load.addresses[trader_count - 1]);
        while (api.get_json::<Vec<serde_json::Value>>(&path).await?).is_empty() {
            sleep(Duration::from_secs(1)).await;
        }
        Ok(load.into())
    }

    /// Submits each payment at its scheduled time, whatever earlier requests are doing.
    pub async fn submit_payments(self: Arc<Self>, api: NodeApi, tx_per_s: u32) -> Result<()> {
        static CONNECTION_PERMITS: Semaphore = Semaphore::const_new(1_024);
        let (start, mut requests) = (Instant::now(), JoinSet::new());
        for index in 0..self.payments.len() {
            sleep_until(start + Duration::from_secs(index as u64) / tx_per_s).await;
            let (load, api) = (self.clone(), api.clone());
            requests.spawn(async move {
                let (_permit, payment) =
                    (CONNECTION_PERMITS.acquire().await, &load.payments[index]);
                (api.submit_transaction(payment.transaction.bytes.clone())).await?;
                (payment.answered_at_ms).store(get_time_ms(), Ordering::Relaxed);
                anyhow::Ok(())
            });
            while let Some(result) = requests.try_join_next() {
                result??;
            }
        }
        requests.join_all().await.into_iter().collect()
    }
}

/// The gateway's chain, by its other routes.
#[derive(Default)]
pub struct ObservedChain {
    /// The gateway's own time of each block's adoption.
    pub adoption_times_ms: HashMap<BlockHash, u64>,
    /// The height and the gateway's time of each confirmation.
    pub confirmations: HashMap<BlockHash, (Height, u64)>,
    /// The confirmed block of each payment.
    pub blocks: HashMap<usize, (Height, BlockHash)>,
    pub max_transaction_count: u64,
    pub rollback_count: usize,
}

impl ObservedChain {
    /// Follows the chain until it has confirmed every payment.
    pub async fn follow_chain(api: NodeApi, load: Arc<Load>) -> Result<Self> {
        let (mut chain, mut events) = (Self::default(), Box::pin(api.stream_events().await?));
        while chain.blocks.len() < load.payments.len() {
            match events.try_next().await?.context("the events have ended")? {
                ChainEvent::Block(block) => {
                    let (hash, count) = (block.point.hash, block.transaction_count.unwrap_or(0));
                    (chain.adoption_times_ms).extend(block.adopted_at_ms.map(|time| (hash, time)));
                    chain.max_transaction_count = chain.max_transaction_count.max(count);
                }
                ChainEvent::Confirmation(event) => {
                    let (height, hash) = (event.point.height, event.point.hash);
                    chain.confirmations.insert(hash, (height, event.at_ms));
                    let path = format!("/v1/blocks/{hash}/transactions");
                    let ids: Vec<TransactionId> = api.get_json(&path).await?;
                    let indexes = ids.iter().filter_map(|id| load.indexes_by_id.get(id));
                    (chain.blocks).extend(indexes.map(|index| (*index, (height, hash))));
                }
                ChainEvent::Rollback(_) => chain.rollback_count += 1,
                ChainEvent::Sync { .. } => {}
            }
        }
        Ok(chain)
    }
}
