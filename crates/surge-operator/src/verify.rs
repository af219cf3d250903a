//! `surge verify`, and the proof that `surge wait` can require.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use surge_client::{NodeApi, UnknownOutcome, write_json};
use surge_consensus::Genesis;
use surge_ledger::TransactionId;
use surge_node::read_json;
use surge_verifier::{Confirmation, ProofDocument, TrustAnchor};
use tokio::time::Instant;

use super::query::{parse_transaction_id, print_json};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Proof")]
pub struct AnchorOptions {
    /// Trusts this anchor, from `surge query anchor` on your own node or from --save-anchor.
    #[arg(long, value_name = "FILE", group = "trust")]
    anchor: Option<PathBuf>,
    /// Trusts the pools of this genesis file, and every committee that descends from them.
    #[arg(long, value_name = "FILE", group = "trust")]
    genesis: Option<PathBuf>,
    /// Writes the anchor of the proof's newest committee, from which later proofs are shorter.
    #[arg(long, value_name = "FILE", requires = "trust")]
    save_anchor: Option<PathBuf>,
}

impl AnchorOptions {
    pub fn read_anchor(&self) -> Result<Option<TrustAnchor>> {
        if let Some(path) = &self.genesis {
            let (config, block) = read_json::<Genesis>(path)?.build()?;
            return Ok(Some(TrustAnchor::from_block(&config, &block)));
        }
        Ok(self.anchor.as_deref().map(read_json).transpose()?)
    }

    /// Prints `confirmation`, and fails if the transaction lost its collateral.
    pub fn report_confirmation(
        &self,
        anchor: &TrustAnchor,
        confirmation: &Confirmation,
    ) -> Result<()> {
        if let Some(path) = &self.save_anchor {
            // Any other error would tell the caller to send the transaction again.
            write_json(path, &confirmation.newest_anchor).context(UnknownOutcome)?;
        }
        print_json(&describe_confirmation(anchor, confirmation)).context(UnknownOutcome)?;
        ensure!(
            !confirmation.outcome.has_failed,
            "transaction {} failed: a script rejected it, so block {} took its collateral and made none of its payments; this is final",
            confirmation.outcome.id,
            confirmation.block_height
        );
        Ok(())
    }
}

fn describe_confirmation(anchor: &TrustAnchor, confirmation: &Confirmation) -> Value {
    json!({
        "id": confirmation.outcome.id,
        "status": if confirmation.outcome.has_failed { "failed" } else { "confirmed" },
        "block_height": confirmation.block_height,
        "block_hash": confirmation.block_hash,
        "finalized_height": confirmation.finalized_height,
        "anchor": {
            "id": anchor.compute_id(),
            "era_id": anchor.era_id(),
            "snapshot_index": anchor.snapshot_index(),
        },
    })
}

#[derive(clap::Args)]
pub struct VerifyCommand {
    /// The answer of `surge query proof` or of GET /v1/transactions/ID/proof.
    proof_file: PathBuf,
    /// Fails unless the proof is of this transaction.
    #[arg(long, value_name = "ID", value_parser = parse_transaction_id)]
    transaction_id: Option<TransactionId>,
    #[command(flatten)]
    trust: AnchorOptions,
}

impl VerifyCommand {
    pub fn run(self) -> Result<()> {
        let anchor = self
            .trust
            .read_anchor()?
            .context("expected --anchor or --genesis")?;
        let document: ProofDocument = read_json(&self.proof_file)?;
        let actual = document.transaction_id;
        if let Some(expected) = self.transaction_id.filter(|expected| *expected != actual) {
            bail!("the proof is of transaction {actual}; expected {expected}");
        }
        let confirmation = (document.verify(&anchor))
            .with_context(|| format!("{} is not a valid proof", self.proof_file.display()))?;
        self.trust.report_confirmation(&anchor, &confirmation)
    }
}

/// Polls until the node serves a valid proof of transaction `id`. Nothing else that the node says is
/// believed, so every error is an [`UnknownOutcome`]. A zero `timeout` polls once.
pub async fn wait_for_proof(
    api: &NodeApi,
    id: TransactionId,
    anchor: &TrustAnchor,
    timeout: Duration,
) -> Result<Confirmation> {
    let api = api.clone().with_retry_timeout(Duration::ZERO);
    let path = format!(
        "/v1/transactions/{id}/proof?snapshot_index={}",
        anchor.snapshot_index()
    );
    let start_time = Instant::now();
    loop {
        let request = api.get_json::<ProofDocument>(&path);
        let limit =
            (timeout.saturating_sub(start_time.elapsed())).max(surge_client::REQUEST_TIMEOUT);
        let error = match tokio::time::timeout(limit, request).await {
            Ok(Ok(ProofDocument { cbor, .. })) => {
                let document = ProofDocument {
                    transaction_id: id,
                    cbor,
                };
                let result = document.verify(anchor).context(UnknownOutcome);
                return result.context("the node has served an invalid proof");
            }
            Ok(Err(error)) => error,
            Err(error) => error.into(),
        };
        if start_time.elapsed() >= timeout {
            return Err(UnknownOutcome).context(format!(
                "timeout after {timeout:?} waiting for a proof of transaction {id} (last answer: {error:#})"
            ));
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
