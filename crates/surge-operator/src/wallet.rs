//! Funds, signs and submits the transaction of any command; `surge pay` is the simplest.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use surge_api::types::NodeStatus;
use surge_client::NodeApi;
use surge_consensus::Parameters;
use surge_crypto::ed25519;
use surge_ledger::{
    Address, AssetId, Coin, LedgerParameters, Metadatum, Output, Slot, TransactionBuilder, Value,
    compute_transaction_id,
};

use super::built_files::find_built_files;
use super::connection::{
    NodeOptions, TargetStatus, detect_undecided_expiry, report_problems, wait_for_status,
};
use super::funding::{Candidate, FundedTransaction, InputSelector, reserve_inputs};
use super::key::{WalletFiles, WalletKeys};
use super::listing::{MAX_LISTING_COUNT, list_pending_outputs};
use super::parse_assignment;
use super::pool_files::check_absent;

/// The metadata label, from CIP-10's private range, of the random bytes that make a transaction
/// differ from that of an equal command. A node takes equal bytes for a repeated submission.
const NONCE_METADATA_LABEL: u64 = 78_745;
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
    /// Releases `wallet_lock` as soon as the node lists the transaction as pending.
    pub async fn submit_transaction(&self, cbor: Vec<u8>, wallet_lock: Option<File>) -> Result<()> {
        let (api, id) = (self.node.connect()?, compute_transaction_id(&cbor)?);
        // The user needs the id however the command ends from here on.
        println!("{id}");
        api.submit_transaction(cbor.into())
            .await
            .with_context(|| format!("cannot submit transaction {id}"))?;
        drop(wallet_lock);
        tokio::select! {
            result = wait_for_status(&api, id, self.until, WAIT_TIMEOUT) => result.map(drop),
            error = detect_undecided_expiry(&api, id) => Err(error),
        }
    }
}

/// A wallet's keys, and what a node reported when the command started.
pub struct Wallet {
    pub api: NodeApi,
    pub keys: WalletKeys,
    pub parameters: Parameters,
    pub status: NodeStatus,
    pub ttl: Slot,
    options: WalletOptions,
    build_file: Option<PathBuf>,
    /// Serializes concurrent commands, so that each sees the files and submissions of the others.
    lock: Cell<Option<File>>,
}

impl WalletOptions {
    pub async fn open(self) -> Result<Wallet> {
        self.open_for_file(None).await
    }

    /// Opens a wallet whose transaction is written to `build_file`, if that is given.
    pub async fn open_for_file(self, build_file: Option<PathBuf>) -> Result<Wallet> {
        let (keys, api) = (self.files.read_keys()?, self.submit.node.connect()?);
        let mut validity_ms = VALIDITY_MS;
        if let Some(path) = &build_file {
            validity_ms = OFFLINE_VALIDITY_MS;
            check_absent(path)?;
        }
        report_problems(&api).await;
        let mut parameters: Parameters = api.get_json("/v1/parameters").await?;
        let status = api.get_status().await?;
        let ttl = status.current_slot + validity_ms / status.slot_length_ms.max(1);
        let later: Parameters = api.get_json(&format!("/v1/parameters?slot={ttl}")).await?;
        raise_prices(&mut parameters.ledger, &later.ledger);
        // Only now, so that a node that does not answer delays no other command.
        let lock = match self.files.lock_payment_key().await {
            Err(error) if build_file.is_none() => {
                eprintln!("note: {error:#}; this transaction may conflict with another command's");
                None
            }
            result => Some(result?),
        };
        Ok(Wallet {
            keys,
            parameters,
            status,
            ttl,
            api,
            options: self,
            build_file,
            lock: Cell::new(lock),
        })
    }
}

/// Raises each price to that of `later`, so that a transaction stays valid after a scheduled change.
fn raise_prices(parameters: &mut LedgerParameters, later: &LedgerParameters) {
    for (price, later_price) in [
        (&mut parameters.fee_constant, later.fee_constant),
        (&mut parameters.fee_per_byte, later.fee_per_byte),
        (
            &mut parameters.fee_per_reference_script_byte,
            later.fee_per_reference_script_byte,
        ),
        (
            &mut parameters.coins_per_utxo_byte,
            later.coins_per_utxo_byte,
        ),
    ] {
        *price = later_price.max(*price);
    }
    if let Some(later) = &later.execution {
        let execution = parameters.execution.get_or_insert_with(|| later.clone());
        execution.work_per_fee_byte = execution.work_per_fee_byte.min(later.work_per_fee_byte);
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
        self.options
            .submit
            .submit_transaction(cbor, self.lock.take())
            .await
    }

    /// Adds the inputs, the change, the TTL, a nonce and the fee for `signer_count` signatures.
    pub async fn balance_transaction(
        &self,
        builder: TransactionBuilder,
        signer_count: usize,
    ) -> Result<FundedTransaction> {
        let nonce = Metadatum::Bytes(rand::random::<[u8; 8]>().to_vec().into());
        let builder = builder
            .set_metadata(NONCE_METADATA_LABEL, &nonce)
            .set_ttl(self.ttl)
            .set_fee_percent(self.options.fee_percent);
        let wallet_address = &self.keys.get_address(self.network_id());
        let selector = InputSelector {
            parameters: &self.parameters.ledger,
            wallet_address,
            signer_count,
        };
        let funded = self.fund_transaction(&selector, &builder).await?;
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

    /// A listing can omit outputs, so a failure or a side effect stands only once a further listing
    /// shows no new output.
    async fn fund_transaction(
        &self,
        selector: &InputSelector<'_>,
        builder: &TransactionBuilder,
    ) -> Result<FundedTransaction> {
        let wallet_address = selector.wallet_address;
        let (mut known_references, mut listing_count) = (BTreeSet::new(), 0);
        loop {
            let mut candidates = self.list_candidates(wallet_address).await?;
            listing_count += 1;
            let known_count = known_references.len();
            known_references.extend(candidates.iter().map(|candidate| candidate.reference));
            let files = find_built_files(self.build_file.as_deref(), self.status.current_slot);
            reserve_inputs(&mut candidates, files, self.build_file.is_some());
            let result = selector.fund_transaction(builder, &candidates);
            let is_harmless = result.as_ref().is_ok_and(|funded| {
                (funded.inputs.iter()).all(|input| input.describe_side_effect().is_none())
            });
            if is_harmless
                || known_references.len() == known_count
                || listing_count == MAX_LISTING_COUNT
            {
                return result.with_context(|| {
                    format!("wallet {wallet_address} cannot fund the transaction")
                });
            }
        }
    }

    /// Returns the distinct outputs at every address of the payment key, after pending transactions.
    async fn list_candidates(&self, wallet_address: &Address) -> Result<Vec<Candidate>> {
        let key_hash = self.keys.payment.public_key().hash();
        let owner =
            bech32::encode::<bech32::Bech32>(bech32::Hrp::parse("addr_vkh")?, key_hash.as_ref())?;
        let mut candidates = BTreeMap::new();
        for entry in list_pending_outputs(&self.api, &owner).await? {
            let reference = entry.transaction_id.get_output_reference(entry.index);
            let output = Output::from_bytes(&entry.cbor.0)?;
            candidates.insert(reference, Candidate::new(reference, output, wallet_address));
        }
        Ok(candidates.into_values().collect())
    }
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
        let mut value = Value::from_coin(self.lovelace);
        for (asset, quantity) in self.asset {
            let sum = (value.get_quantity(&asset).checked_add(quantity))
                .with_context(|| format!("the quantities of --asset {asset} exceed 64 bits"))?;
            value = value.with_asset(asset, sum);
        }
        let builder = TransactionBuilder::new()
            .add_output(Output::with_attachments(&self.to, &value, None, None)?);
        self.wallet
            .open()
            .await?
            .send_transaction(builder, &[])
            .await
    }
}
