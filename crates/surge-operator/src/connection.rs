//! The options that select a node, and waiting for a transaction on it.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use surge_api::types::{TransactionReport, TransactionStatus};
use surge_client::{NodeApi, REQUEST_TIMEOUT, UnknownOutcome};
use surge_ledger::TransactionId;
use tokio::time::Instant;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_secs(1);
const PROBLEM_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// How long a command waits for a node that is catching up or overloaded.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(next_help_heading = "Node")]
pub struct NodeOptions {
    /// Base URL of a node's HTTP API.
    #[arg(
        long,
        global = true,
        env = "SURGE_API_URL",
        value_name = "URL",
        default_value = "http://127.0.0.1:8100"
    )]
    api_url: String,
    /// Token for a node that requires one. Prefer the variable: other users can see arguments.
    #[arg(
        long,
        global = true,
        env = "SURGE_API_TOKEN",
        value_name = "TOKEN",
        hide_env_values = true
    )]
    api_token: Option<String>,
}

impl NodeOptions {
    pub fn connect(&self) -> Result<NodeApi> {
        let api = NodeApi::connect(&self.api_url, self.api_token.as_deref())?;
        Ok(api.with_retry_timeout(RETRY_TIMEOUT))
    }
}

/// The status at which a command stops waiting for a transaction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum TargetStatus {
    /// The node has accepted it.
    Pending,
    /// It is in a block, which can still be rolled back.
    Included,
    /// It is final.
    Confirmed,
}

/// Prints a warning for each problem of the node whose cause this process has not printed yet.
pub async fn report_problems(api: &NodeApi) {
    static REPORTED_CAUSES: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    // If the node does not answer, the command's own request reports that.
    let status = api
        .clone()
        .with_retry_timeout(Duration::ZERO)
        .get_status()
        .await;
    let mut reported_causes = REPORTED_CAUSES.lock().expect("no holder panics");
    for problem in status.into_iter().flat_map(|status| status.problems) {
        if reported_causes.insert(problem.cause.clone()) {
            eprintln!(
                "warning: the node reports {}: {}",
                problem.cause, problem.message
            );
        }
    }
}

/// Polls until transaction `id` reaches `target`. Fails once it has finally expired or failed, but
/// not while the node is restarting or has yet to see the transaction. After `timeout`, the error is
/// an [`UnknownOutcome`]. A zero `timeout` polls once.
pub async fn wait_for_status(
    api: &NodeApi,
    id: TransactionId,
    target: TargetStatus,
    timeout: Duration,
) -> Result<TransactionReport> {
    let api = &api.clone().with_retry_timeout(Duration::ZERO);
    let mut last_answer = "none".to_owned();
    let poll_status = async {
        let mut next_problem_poll = Instant::now();
        loop {
            last_answer = match api.get_json(&format!("/v1/transactions/{id}")).await {
                Ok(report) if get_progress(&report, target)? >= Some(target) => {
                    return anyhow::Ok(Some(report));
                }
                Ok(report) => serde_json::to_string(&report)?,
                Err(error) => format!("{error:#}"),
            };
            if Instant::now() >= next_problem_poll {
                report_problems(api).await;
                next_problem_poll = Instant::now() + PROBLEM_POLL_INTERVAL;
            }
            if timeout.is_zero() {
                return Ok(None);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let limit = if timeout.is_zero() {
        REQUEST_TIMEOUT
    } else {
        timeout
    };
    let report = tokio::time::timeout(limit, poll_status)
        .await
        .unwrap_or(Ok(None))?;
    report.ok_or(UnknownOutcome).with_context(|| {
        format!(
            "timeout after {timeout:?} waiting for transaction {id} (last answer: {last_answer})"
        )
    })
}

/// Returns an [`UnknownOutcome`] once transaction `id` is expired at a confirmed block, but not
/// finally. Only its TTL will then decide it, which can take a day.
pub async fn detect_undecided_expiry(api: &NodeApi, id: TransactionId) -> anyhow::Error {
    let mut expiry_height = None;
    loop {
        tokio::time::sleep(EXPIRY_POLL_INTERVAL).await;
        let status = api.get_status().await;
        let report = api
            .get_json::<TransactionReport>(&format!("/v1/transactions/{id}"))
            .await;
        let (
            Ok(status),
            Ok(TransactionStatus::Expired {
                reason,
                is_final: false,
            }),
        ) = (status, report.map(|report| report.status))
        else {
            expiry_height = None;
            continue;
        };
        // The node writes a final expiry after the confirmation, so this waits for a further one.
        let (height, confirmed_height) = expiry_height.get_or_insert((status.tip.height, None));
        if status.confirmed.height > *height
            && status.confirmed.height > *confirmed_height.get_or_insert(status.confirmed.height)
        {
            return anyhow::Error::new(UnknownOutcome).context(format!(
                "transaction {id} has expired, but not finally ({reason})"
            ));
        }
    }
}

fn get_progress(report: &TransactionReport, target: TargetStatus) -> Result<Option<TargetStatus>> {
    Ok(match &report.status {
        TransactionStatus::Pending => Some(TargetStatus::Pending),
        TransactionStatus::Included(_) => Some(TargetStatus::Included),
        TransactionStatus::Confirmed(_) => Some(TargetStatus::Confirmed),
        TransactionStatus::Failed {
            inclusion,
            is_final,
        } if *is_final || target < TargetStatus::Confirmed => bail!(
            "transaction {} failed: a script rejected it, so block {} took its collateral and made none of its payments; {}",
            report.id,
            inclusion.block_height,
            if *is_final {
                "this is final"
            } else {
                "a rollback can still undo this"
            }
        ),
        TransactionStatus::Expired {
            reason,
            is_final: true,
        } => bail!("transaction {} expired: {reason}", report.id),
        TransactionStatus::Failed { .. }
        | TransactionStatus::Expired { .. }
        | TransactionStatus::Unknown
        | TransactionStatus::Unavailable => None,
    })
}
