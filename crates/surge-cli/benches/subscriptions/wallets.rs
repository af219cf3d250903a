//! Lists the outputs of random traders, on Blockfrost's route and on the native one in turn.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde::Deserialize;
use surge_consensus::BlockHash;
use surge_ledger::{OutputReference, TransactionId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::load::{Load, ObservedChain};

const PAGE_SIZE: usize = 100;

#[derive(Deserialize)]
struct ListedOutput {
    #[serde(alias = "tx_hash")]
    transaction_id: TransactionId,
    #[serde(alias = "output_index")]
    index: u16,
}

pub struct Answer {
    /// From the scheduled time.
    pub duration: Duration,
    trader: usize,
    /// Only the native route names the block that it reflects.
    block_hash: Option<BlockHash>,
    references: Vec<OutputReference>,
}

/// Spreads the queries over `connection_count` connections. One that is late sends at once.
pub async fn send_queries(
    load: Arc<Load>,
    (client, url): (&reqwest::Client, &str),
    (queries_per_s, connection_count): (u32, u32),
    duration: Duration,
) -> Result<Vec<Answer>> {
    let start = Instant::now();
    let tasks = (0..connection_count.min(queries_per_s)).map(|offset| {
        let (load, client, url) = (load.clone(), client.clone(), url.to_owned());
        async move {
            let mut answers = Vec::new();
            for index in (offset..).step_by(connection_count as usize) {
                let time = start + Duration::from_secs(index.into()) / queries_per_s;
                if time.max(Instant::now()) >= start + duration {
                    break;
                }
                sleep_until(time).await;
                let trader = rand::rng().random_range(0..load.addresses.len());
                let (prefix, address) =
                    (["v1", "api/v0"][answers.len() % 2], &load.addresses[trader]);
                let url = format!("{url}/{prefix}/addresses/{address}/utxos?count={PAGE_SIZE}");
                let response = client.get(url).send().await?.error_for_status()?;
                let block_hash = (response.headers().get("surge-block"))
                    .and_then(|hash| hash.to_str().ok()?.parse().ok());
                let outputs: Vec<ListedOutput> = response.json().await?;
                let references = (outputs.iter())
                    .map(|output| output.transaction_id.get_output_reference(output.index));
                answers.push(Answer {
                    duration: time.elapsed(),
                    trader,
                    block_hash,
                    references: references.collect(),
                });
            }
            anyhow::Ok(answers)
        }
    });
    let mut answers = Vec::new();
    for result in JoinSet::from_iter(tasks).join_all().await {
        answers.extend(result?);
    }
    Ok(answers)
}

impl Answer {
    /// Checks that the trader has received each listed output. If the answer names a block that was
    /// confirmed later, the list must also be that of the block.
    pub fn check_outputs(&self, load: &Load, chain: &ObservedChain) -> Result<()> {
        let confirmation = (self.block_hash).and_then(|hash| chain.confirmations.get(&hash));
        let (mut created, mut spent) = (vec![load.funds[self.trader]], Vec::new());
        for index in &load.indexes_by_trader[self.trader] {
            let payment = &load.payments[*index];
            if confirmation.is_none_or(|(height, _)| chain.blocks[index].0 <= *height) {
                let outputs = payment.transaction.outputs.iter().zip(payment.traders);
                let own = outputs.filter(|(_, trader)| *trader == self.trader);
                created.extend(own.map(|((reference, _), _)| *reference));
                spent.extend(confirmation.map(|_| payment.input));
            }
        }
        let spent = foldhash::HashSet::from_iter(spent);
        let mut expected = foldhash::HashSet::from_iter(created);
        expected.retain(|reference| !spent.contains(reference));
        let expected_count = confirmation.map(|_| expected.len().min(PAGE_SIZE));
        self.references.first().context("a list is empty")?;
        ensure!(
            (self.references.iter()).all(|reference| expected.remove(reference))
                && expected_count.is_none_or(|count| count == self.references.len()),
            "trader {} has the wrong outputs {:?} at block {:?}",
            self.trader,
            self.references,
            self.block_hash
        );
        Ok(())
    }
}
