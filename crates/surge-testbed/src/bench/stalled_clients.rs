//! The fault `stalled_clients`: connections that occupy a node's API and make no progress.

use std::{fs, net::SocketAddr, path::Path, time::Duration};

use anyhow::{Result, ensure};
use tokio::{
    io::{AsyncWriteExt, copy, sink},
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    checker::Promise,
    driver::RunClock,
    process::{Endpoint, NodeFiles},
    record::{Answer, FaultRecord, RunRecord, RunTime, Violation},
    scenario::FaultKind,
};

/// The token that the load presents to the targets.
pub const LOAD_TOKEN: &str = "surge-testbed-load";
const CONNECTIONS_PER_NODE: usize = 10_000;
/// A closed connection is opened again after this time, so the node must evict continuously.
const RECONNECT_DELAY: Duration = Duration::from_secs(2);
const MAX_ANSWER_MS: RunTime = 1_000;
/// What a connection sends before it stalls.
const REQUESTS: [&str; 5] = [
    "",
    "GET /v1/status HTTP/1.1\r\n",
    "GET /v1/events HTTP/1.1\r\nHost: a\r\n\r\n",
    "POST /api/v0/tx/submit HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n",
    "POST /v1/transactions HTTP/1.1\r\nHost: a\r\nContent-Length: 4000000\r\n\r\n{",
];

pub fn iter_faults(faults: &[FaultRecord]) -> impl Iterator<Item = &FaultRecord> {
    faults
        .iter()
        .filter(|fault| fault.kind == FaultKind::StalledClients)
}

/// Makes [`LOAD_TOKEN`] the admin token of each target, so that anonymous clients stay admitted.
pub fn configure_token(faults: &[FaultRecord], network_directory: &Path) -> Result<()> {
    for &node in iter_faults(faults).flat_map(|fault| &fault.nodes) {
        let path = NodeFiles::new(network_directory, node).config_file;
        let mut config: surge_node::NodeConfig = toml::from_str(&fs::read_to_string(&path)?)?;
        config.api.admin_token = Some(
            LOAD_TOKEN
                .to_owned()
                .try_into()
                .map_err(anyhow::Error::msg)?,
        );
        fs::write(path, toml::to_string(&config)?)?;
    }
    Ok(())
}

/// Starts one task per connection. Dropping the result ends them.
pub fn spawn_connections(
    faults: &[FaultRecord],
    endpoints: &[Endpoint],
    clock: RunClock,
) -> Result<JoinSet<()>> {
    let mut tasks = JoinSet::new();
    for fault in iter_faults(faults) {
        for address in fault.nodes.iter().map(|&node| endpoints[node].address) {
            ensure!(
                address.ip().is_loopback(),
                "{} needs a target on loopback, not {address}",
                fault.kind
            );
            let (start_ms, end_ms) = (fault.start_ms, fault.end_ms);
            for (index, request) in REQUESTS
                .iter()
                .cycle()
                .take(CONNECTIONS_PER_NODE)
                .enumerate()
            {
                let offset = RECONNECT_DELAY.mul_f64(index as f64 / CONNECTIONS_PER_NODE as f64);
                tasks.spawn(async move {
                    sleep(clock.get_remaining(start_ms) + offset).await;
                    drop(
                        timeout(
                            clock.get_remaining(end_ms),
                            stall_repeatedly(address, request),
                        )
                        .await,
                    );
                });
            }
        }
    }
    Ok(tasks)
}

async fn stall_repeatedly(address: SocketAddr, request: &str) {
    let wait_for_close = async || {
        let mut stream = TcpStream::connect(address).await?;
        // A reset leaves no socket in TIME_WAIT, which would exhaust the local ports.
        stream.set_zero_linger()?;
        stream.write_all(request.as_bytes()).await?;
        copy(&mut stream, &mut sink()).await
    };
    loop {
        if let Err(error) = wait_for_close().await {
            tracing::debug!(%address, %error, "a stalled connection failed");
        }
        sleep(RECONNECT_DELAY).await;
    }
}

/// Checks that the targets answered the load, which presents a token, in time.
pub fn check_answer_times(record: &RunRecord) -> impl Iterator<Item = Violation> {
    iter_faults(&record.faults).filter_map(|fault| {
        let submissions = record.rows.iter().flat_map(|row| &row.submissions);
        let attempts = submissions
            .flat_map(|submission| &submission.attempts)
            .filter(|attempt| {
                // An attempt with any other answer spans its retries.
                matches!(attempt.answer, Answer::Admitted | Answer::NoResponse)
                    && fault.nodes.contains(&attempt.node.into())
                    && (fault.start_ms..fault.end_ms).contains(&attempt.sent_ms)
            });
        let slowest = attempts
            .map(|attempt| {
                (
                    attempt.answer == Answer::NoResponse,
                    attempt.answered_ms - attempt.sent_ms,
                )
            })
            .max();
        let evidence = match slowest {
            Some((false, ..=MAX_ANSWER_MS)) => return None,
            Some((false, time_ms)) => format!(
                "a submission was answered after {time_ms} ms; the limit is {MAX_ANSWER_MS} ms"
            ),
            Some((true, _)) => "a submission got no response".into(),
            None => "the targets admitted no submission".into(),
        };
        Some(Violation {
            promise: match record.has_driver_stall(fault.start_ms..fault.end_ms) {
                true => Promise::CompleteRecord.into(),
                false => "api_responsive",
            },
            evidence,
        })
    })
}
