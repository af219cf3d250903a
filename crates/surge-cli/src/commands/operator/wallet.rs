//! Funds, signs and submits the transaction of any command; `surge pay` is the simplest.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use surge_consensus::Parameters;
use surge_crypto::ed25519;
use surge_ledger::{
    Address, AssetId, BuildError, Coin, LedgerParameters, Output, OutputReference, Slot,
    TransactionBuilder, UnsignedTransaction, Value, compute_transaction_id,
};
use surge_node::api::types::{NodeStatus, UnspentOutput};
use surge_testbed::driver::NodeApi;

use super::connection::{NodeOptions, TargetStatus, wait_for_status};
use super::key::{WalletFiles, WalletKeys};
use super::parse_assignment;

const PAGE_SIZE: usize = 1_000;
/// How long a transaction stays valid, so that one that does not land gets a final status.
const VALIDITY_MS: u64 = 600_000;
/// Covers the validity period, the commit window and confirmation.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1_800);

#[derive(clap::Args)]
#[command(next_help_heading = "Wallet")]
pub struct WalletOptions {
    #[command(flatten)]
    files: WalletFiles,
    /// The fee as a percentage of the minimum. A higher fee has priority under overload.
    #[arg(long, value_name = "PERCENT", default_value_t = 100, value_parser = clap::value_parser!(u64).range(100..=100_000))]
    fee_percent: u64,
    #[command(flatten)]
    submit: SubmitOptions,
}

#[derive(clap::Args)]
pub struct SubmitOptions {
    /// The status of the transaction to wait for.
    #[arg(long, value_name = "STATUS", default_value = "included")]
    until: TargetStatus,
    #[command(flatten)]
    node: NodeOptions,
}

impl SubmitOptions {
    pub async fn submit_transaction(&self, cbor: Vec<u8>) -> Result<()> {
        let (api, id) = (self.node.connect()?, compute_transaction_id(&cbor)?);
        // The id lets the user find out whether a submission without an answer arrived.
        api.submit_transaction(cbor.into())
            .await
            .with_context(|| format!("cannot submit transaction {id}"))?;
        println!("{id}");
        wait_for_status(&api, id, self.until, WAIT_TIMEOUT)
            .await
            .map(drop)
    }
}

/// A wallet's keys, and what a node reported when the command started.
pub struct Wallet {
    pub api: NodeApi,
    pub keys: WalletKeys,
    pub parameters: Parameters,
    pub status: NodeStatus,
    ttl: Slot,
    options: WalletOptions,
}

impl WalletOptions {
    pub async fn open(self) -> Result<Wallet> {
        self.open_with_validity(VALIDITY_MS).await
    }

    /// Opens a wallet whose transactions stay valid for `validity_ms`.
    pub async fn open_with_validity(self, validity_ms: u64) -> Result<Wallet> {
        let (keys, api) = (self.files.read_keys()?, self.submit.node.connect()?);
        let mut parameters: Parameters = api.get_json("/v1/parameters").await?;
        let status = api.get_status().await?;
        let ttl = status.current_slot + validity_ms / status.slot_length_ms.max(1);
        let later: Parameters = api.get_json(&format!("/v1/parameters?slot={ttl}")).await?;
        raise_prices(&mut parameters.ledger, &later.ledger);
        Ok(Wallet {
            keys,
            parameters,
            status,
            ttl,
            api,
            options: self,
        })
    }
}

/// Raises each price to that of `later`, so that a transaction stays valid after a scheduled change.
fn raise_prices(parameters: &mut LedgerParameters, later: &LedgerParameters) {
    for (price, later_price) in [
        (&mut parameters.fee_constant, later.fee_constant),
        (&mut parameters.fee_per_byte, later.fee_per_byte),
        (
            &mut parameters.coins_per_utxo_byte,
            later.coins_per_utxo_byte,
        ),
    ] {
        *price = later_price.max(*price);
    }
}

impl Wallet {
    pub fn network_id(&self) -> u8 {
        self.parameters.ledger.network_id
    }

    /// Completes `builder`, signs it with the payment key and `other_keys`, and submits it.
    pub async fn send_transaction(
        &self,
        builder: TransactionBuilder,
        other_keys: &[&ed25519::SecretKey],
    ) -> Result<()> {
        let keys = [&[&self.keys.payment], other_keys].concat();
        let transaction = self
            .balance_transaction(builder, keys.len())
            .await?
            .sign(&keys);
        self.submit_transaction(transaction.bytes.into()).await
    }

    pub async fn submit_transaction(&self, cbor: Vec<u8>) -> Result<()> {
        self.options.submit.submit_transaction(cbor).await
    }

    /// Adds the inputs, the change, the TTL and the fee for `signer_count` signatures.
    pub async fn balance_transaction(
        &self,
        builder: TransactionBuilder,
        signer_count: usize,
    ) -> Result<UnsignedTransaction> {
        let builder = builder
            .set_ttl(self.ttl)
            .set_fee_percent(self.options.fee_percent);
        self.select_inputs(builder, self.list_funds().await?, signer_count)
    }

    /// Returns the outputs at the wallet's base and enterprise address, after pending transactions.
    /// Outputs with a datum or script serve other transactions as references, so they are omitted.
    async fn list_funds(&self) -> Result<Vec<(OutputReference, Output)>> {
        let mut addresses = vec![
            self.keys.get_address(self.network_id()),
            Address::from_key(self.network_id(), &self.keys.payment.public_key()),
        ];
        addresses.dedup();
        let mut funds = Vec::new();
        for address in addresses {
            for entry in list_outputs(&self.api, &address, true).await? {
                funds.push((
                    entry.transaction_id.get_output_reference(entry.index),
                    Output::from_bytes(&entry.cbor.0)?,
                ));
            }
        }
        funds.retain(|(_, output)| output.datum().is_none() && output.reference_script().is_none());
        Ok(funds)
    }

    /// Adds `funds` as inputs until the transaction balances: each time the output that holds the
    /// most of what is still missing.
    fn select_inputs(
        &self,
        mut builder: TransactionBuilder,
        mut funds: Vec<(OutputReference, Output)>,
        signer_count: usize,
    ) -> Result<UnsignedTransaction> {
        let address = self.keys.get_address(self.network_id());
        loop {
            let error =
                match builder
                    .clone()
                    .balance(&self.parameters.ledger, &address, signer_count)
                {
                    Ok(transaction) => return Ok(transaction),
                    Err(error) => error,
                };
            let quantities = funds.iter().map(|(_, output)| match &error {
                BuildError::InsufficientAsset { asset, .. } => output.value().get_quantity(asset),
                BuildError::NoInputs | BuildError::InsufficientCoin { .. } => output.coin(),
                BuildError::Overflow => 0,
            });
            let Some((1.., index)) = quantities.zip(0..).max() else {
                bail!("wallet {address} cannot fund the transaction: {error}");
            };
            let (reference, output) = funds.swap_remove(index);
            builder = builder.add_input(reference, &output);
        }
    }
}

/// Returns all pages of the unspent outputs of `address`.
pub async fn list_outputs(
    api: &NodeApi,
    address: &Address,
    includes_pending: bool,
) -> Result<Vec<UnspentOutput>> {
    let mut outputs = Vec::new();
    for page in 1.. {
        let path = format!(
            "/v1/addresses/{address}/utxos?pending={includes_pending}&count={PAGE_SIZE}&page={page}"
        );
        outputs.extend(api.get_json::<Vec<UnspentOutput>>(&path).await?);
        if outputs.len() < page * PAGE_SIZE {
            break;
        }
    }
    Ok(outputs)
}

#[derive(clap::Args)]
pub struct PayCommand {
    /// The recipient's address.
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// The amount; one ada is 1000000 lovelace.
    #[arg(long, value_name = "AMOUNT")]
    lovelace: Coin,
    /// A native asset to send as well. UNIT is the policy id followed by the name, in hexadecimal.
    #[arg(long, value_name = "UNIT=QUANTITY", value_parser = parse_assignment::<AssetId>)]
    asset: Vec<(AssetId, u64)>,
    #[command(flatten)]
    wallet: WalletOptions,
}

impl PayCommand {
    pub async fn run(self) -> Result<()> {
        let value = Value {
            coin: self.lovelace,
            assets: self.asset.into_iter().collect(),
        };
        let builder = TransactionBuilder::new()
            .add_output(Output::with_attachments(&self.to, &value, None, None)?);
        self.wallet
            .open()
            .await?
            .send_transaction(builder, &[])
            .await
    }
}
