//! `transactions.csv`: one line per attempt, with the outcome of its row.

use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use surge_ledger::TransactionId;

use crate::{
    client::{Outcome, Timeline},
    network::LOAD_START_MS,
    record::{Answer, ReportedStatus, RunRecord, RunTime},
    workload::RowKind,
};

/// Times count from the start of the load.
#[derive(Serialize)]
struct Line {
    row: u32,
    kind: RowKind,
    offset_ms: RunTime,
    transaction_id: TransactionId,
    size_bytes: u32,
    node: u16,
    sent_ms: RunTime,
    answered_ms: RunTime,
    answer: Answer,
    final_status: Option<&'static str>,
    block_height: Option<u32>,
    in_ranking_block: Option<bool>,
    row_outcome: Outcome,
    row_latency_ms: Option<RunTime>,
    row_confirmation_latency_ms: Option<RunTime>,
    revision: u8,
}

pub(super) fn write_transactions(record: &RunRecord, path: &Path) -> Result<()> {
    let timeline = Timeline::new(record);
    let mut writer = csv::Writer::from_path(path)?;
    for row in &record.rows {
        for submission in &row.submissions {
            for attempt in &submission.attempts {
                writer.serialize(Line {
                    row: row.row_index,
                    kind: row.kind,
                    offset_ms: row.scheduled_ms.saturating_sub(LOAD_START_MS),
                    transaction_id: submission.transaction_id,
                    size_bytes: submission.size_bytes,
                    node: attempt.node,
                    sent_ms: attempt.sent_ms.saturating_sub(LOAD_START_MS),
                    answered_ms: attempt.answered_ms.saturating_sub(LOAD_START_MS),
                    answer: attempt.answer,
                    final_status: attempt.final_status.map(get_status_name),
                    block_height: submission.landing.map(|landing| landing.position.height),
                    in_ranking_block: submission.landing.map(|landing| landing.is_in_body),
                    row_outcome: Outcome::of_row(row),
                    row_latency_ms: timeline.get_latency_ms(row),
                    row_confirmation_latency_ms: timeline.get_confirmation_latency_ms(row, 0),
                    revision: submission.revision,
                })?;
            }
        }
    }
    Ok(writer.flush()?)
}

fn get_status_name(status: ReportedStatus) -> &'static str {
    match status {
        ReportedStatus::Pending => "pending",
        ReportedStatus::Included(_) => "included",
        ReportedStatus::Confirmed(_) => "confirmed",
        ReportedStatus::Expired { .. } => "expired",
        ReportedStatus::Failed { .. } => "failed",
        ReportedStatus::Unknown => "unknown",
        ReportedStatus::Unavailable => "unavailable",
        ReportedStatus::Rejected => "rejected",
    }
}
