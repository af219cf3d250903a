//! Funds, signs and submits the transaction of any command; `surge pay` is the simplest.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use surge_consensus::Parameters;
use surge_crypto::ed25519;
use surge_ledger::{
    Address, AssetId, Coin, LedgerParameters, Output, Slot, TransactionBuilder, Value,
    compute_transaction_id,
};
use surge_node::api::types::{NodeStatus, UnspentOutput};
use surge_testbed::driver::NodeApi;

use super::built_files::find_built_files;
use super::connection::{NodeOptions, TargetStatus, report_problems, wait_for_status};
use super::funding::{Candidate, FundedTransaction, InputSelector, reserve_inputs};
use super::key::{WalletFiles, WalletKeys};
use super::parse_assignment;
use super::pool_files::check_absent;

const PAGE_SIZE: usize = 1_000;
/// How long a transaction stays valid, so that one that does not land gets a final status.
const VALIDITY_MS: u64 = 600_000;
const OFFLINE_VALIDITY_MS: u64 = 24 * 3_600_000;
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
    build_file: Option<PathBuf>,
    /// Serializes concurrent builds, so that each sees the files of the others.
    _build_lock: Option<File>,
}

impl WalletOptions {
    pub async fn open(self) -> Result<Wallet> {
        self.open_for_file(None).await
    }

    /// Opens a wallet whose transaction is written to `build_file`, if that is given.
    pub async fn open_for_file(self, build_file: Option<PathBuf>) -> Result<Wallet> {
        let (keys, api) = (self.files.read_keys()?, self.submit.node.connect()?);
        let (mut validity_ms, mut build_lock) = (VALIDITY_MS, None);
        if let Some(path) = &build_file {
            (validity_ms, build_lock) = (OFFLINE_VALIDITY_MS, Some(self.files.lock_payment_key()?));
            check_absent(path)?;
        }
        report_problems(&api).await;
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
            build_file,
            _build_lock: build_lock,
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
            .transaction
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
    ) -> Result<FundedTransaction> {
        let builder = builder
            .set_ttl(self.ttl)
            .set_fee_percent(self.options.fee_percent);
        let wallet_address = &self.keys.get_address(self.network_id());
        let mut candidates = self.list_candidates(wallet_address).await?;
        let files = find_built_files(self.build_file.as_deref(), self.status.current_slot);
        reserve_inputs(&mut candidates, files, self.build_file.is_some());
        let selector = InputSelector {
            parameters: &self.parameters.ledger,
            wallet_address,
            signer_count,
        };
        let funded = selector
            .fund_transaction(&builder, &candidates)
            .with_context(|| format!("wallet {wallet_address} cannot fund the transaction"))?;
        for side_effect in BTreeSet::from_iter(
            funded
                .inputs
                .iter()
                .filter_map(Candidate::describe_side_effect),
        ) {
            eprintln!("note: this transaction {side_effect}");
        }
        Ok(funded)
    }

    /// Returns the outputs at every address of the payment key, after pending transactions.
    async fn list_candidates(&self, wallet_address: &Address) -> Result<Vec<Candidate>> {
        let key_hash = self.keys.payment.public_key().hash();
        let owner =
            bech32::encode::<bech32::Bech32>(bech32::Hrp::parse("addr_vkh")?, key_hash.as_ref())?;
        let create_candidate = |entry: &UnspentOutput| {
            let reference = entry.transaction_id.get_output_reference(entry.index);
            Ok(Candidate::new(
                reference,
                Output::from_bytes(&entry.cbor.0)?,
                wallet_address,
            ))
        };
        list_outputs(&self.api, &owner, true)
            .await?
            .iter()
            .map(create_candidate)
            .collect()
    }
}

/// Returns all pages of the unspent outputs of `owner`: an address, a stake address or a credential.
pub async fn list_outputs(
    api: &NodeApi,
    owner: &str,
    includes_pending: bool,
) -> Result<Vec<UnspentOutput>> {
    let mut outputs = Vec::new();
    for page in 1.. {
        let path = format!(
            "/v1/addresses/{owner}/utxos?pending={includes_pending}&count={PAGE_SIZE}&page={page}"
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
