//! `surge query` and `surge wait`.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use surge_client::{NodeApi, UnknownOutcome};
use surge_ledger::{Address, PoolId, RewardAddress, TransactionId};

use super::connection::{NodeOptions, TargetStatus, report_problems, wait_for_status};
use super::listing::list_chain_outputs;
use super::verify::{AnchorOptions, wait_for_proof};

#[derive(clap::Args)]
pub struct QueryCommand {
    #[command(subcommand)]
    subject: Subject,
    #[command(flatten)]
    node: NodeOptions,
}

#[derive(clap::Subcommand)]
enum Subject {
    /// The node's tip, confirmed block, epoch and sync state.
    Status,
    /// The fees, limits and byte budget of the current epoch.
    Parameters,
    /// The minimum fee, and the fee that currently lands in time.
    Fees,
    /// The pools that vote in the current epoch.
    Committee,
    /// The connected peers.
    Peers,
    /// A block, by height or hash.
    Block { height_or_hash: String },
    /// The status of a transaction.
    ///
    /// A pending one also has a `stage` (queued, bundled, announced or certified; none is final), and
    /// a `conflict` if another transaction suspends it. If `tracked` is false, the node has only
    /// seen it in a bundle and will not report its expiry.
    Transaction {
        #[arg(value_parser = parse_transaction_id)]
        id: TransactionId,
    },
    /// The proof that a transaction is confirmed, for `surge verify`.
    Proof {
        #[arg(value_parser = parse_transaction_id)]
        id: TransactionId,
        /// Omits the changes of committee up to this `snapshot_index` of the verifier's anchor.
        #[arg(long, value_name = "N")]
        snapshot_index: Option<u64>,
    },
    /// The trust anchor of the confirmed block, for `surge verify`. Ask only a node that you trust.
    Anchor,
    /// The unspent outputs of an address, a stake address or a payment credential.
    Utxos { address: String },
    /// A registered pool.
    Pool {
        #[arg(value_parser = PoolId::parse_text)]
        id: PoolId,
    },
    /// The stake, delegation and rewards of a stake address, or of the account of a base address.
    Account {
        #[arg(value_parser = parse_account)]
        address: RewardAddress,
    },
}

impl QueryCommand {
    pub async fn run(self) -> Result<()> {
        let api = self.node.connect()?;
        let result = self.subject.print_answer(&api).await;
        report_problems(&api).await;
        result
    }
}

impl Subject {
    async fn print_answer(self, api: &NodeApi) -> Result<()> {
        let path = match self {
            Subject::Utxos { address } => {
                return print_json(&list_chain_outputs(api, &address).await?);
            }
            Subject::Status => "status".to_owned(),
            Subject::Parameters => "parameters".to_owned(),
            Subject::Peers => "peers".to_owned(),
            Subject::Fees => "fees".to_owned(),
            Subject::Committee => "committee".to_owned(),
            Subject::Block { height_or_hash } => format!("blocks/{height_or_hash}"),
            Subject::Transaction { id } => format!("transactions/{id}"),
            Subject::Proof { id, snapshot_index } => match snapshot_index {
                Some(index) => format!("transactions/{id}/proof?snapshot_index={index}"),
                None => format!("transactions/{id}/proof"),
            },
            Subject::Anchor => "anchor".to_owned(),
            Subject::Pool { id } => format!("pools/{id}"),
            Subject::Account { address } => format!("accounts/{address}"),
        };
        print_json(
            &api.get_json::<serde_json::Value>(&format!("/v1/{path}"))
                .await?,
        )
    }
}

#[derive(clap::Args)]
pub struct WaitCommand {
    #[arg(value_parser = parse_transaction_id)]
    transaction_id: TransactionId,
    /// The status to wait for. With --anchor or --genesis, only a valid proof of confirmation counts.
    #[arg(
        long,
        value_name = "STATUS",
        default_value = "confirmed",
        conflicts_with = "trust"
    )]
    until: TargetStatus,
    /// Exits with status 3 after this many seconds. With 0, it asks the node once.
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    timeout_s: u64,
    #[command(flatten)]
    trust: AnchorOptions,
    #[command(flatten)]
    node: NodeOptions,
}

impl WaitCommand {
    pub async fn run(self) -> Result<()> {
        let timeout = Duration::from_secs(self.timeout_s);
        let api = self.node.connect()?;
        if let Some(anchor) = self.trust.read_anchor()? {
            let confirmation = wait_for_proof(&api, self.transaction_id, &anchor, timeout).await?;
            return self.trust.report_confirmation(&anchor, &confirmation);
        }
        let report = wait_for_status(&api, self.transaction_id, self.until, timeout).await?;
        // Any other error would tell the caller to send the transaction again.
        print_json(&report).context(UnknownOutcome)
    }
}

/// Also accepts the reference of one of the transaction's outputs, `ID#INDEX`.
pub fn parse_transaction_id(text: &str) -> Result<TransactionId> {
    Ok(text.split_once('#').map_or(text, |(id, _)| id).parse()?)
}

fn parse_account(text: &str) -> Result<RewardAddress> {
    let Ok(address) = text.parse::<Address>() else {
        return Ok(text.parse()?);
    };
    let credential = address
        .stake_credential()
        .context("this address has no stake credential, and so no account")?;
    Ok(RewardAddress {
        network_id: address.network_id(),
        credential,
    })
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    use std::io::Write;
    Ok(writeln!(
        std::io::stdout(),
        "{}",
        serde_json::to_string_pretty(value)?
    )?)
}
