//! Routes for the node's operator. They require the admin token.

use std::io;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{StatusCode, Version};
use axum::response::{IntoResponse, Response};
use futures_util::{FutureExt, StreamExt};
use surge_core::Problem;
use surge_storage::StorageError;
use tokio_util::io::{ReaderStream, SyncIoBridge};

use crate::access::Client;
use crate::error::{ApiError, ApiResult};
use crate::routes::SharedState;

const PIPE_BYTES: usize = 1 << 20;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BackupQuery {
    /// Accepts a backup without the confirmed transactions that the node has yet to fetch, or that
    /// are damaged and that no peer supplies.
    #[serde(default)]
    allow_incomplete: bool,
}

/// Streams a consistent copy of the store, which `surge restore` reads. It holds no keys.
///
/// Answers 503 while the node has yet to fetch the transactions of a confirmed block, unless no peer
/// supplies them (`backfill_stalled`). The header `Surge-Incomplete-Heights` names the blocks that a backup lacks.
#[utoipa::path(get, path = "/v1/admin/backup", tag = "operations", params(BackupQuery), responses((status = 200, content_type = "application/octet-stream")))]
pub async fn get_backup(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Query(query): Query<BackupQuery>,
    version: Version,
) -> ApiResult<Response> {
    if !client.is_admin {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "this route requires the node's `api.admin_token`",
        ));
    }
    // Without chunked encoding, an aborted response looks like a complete one.
    if version < Version::HTTP_11 {
        return Err(ApiError::new(
            StatusCode::HTTP_VERSION_NOT_SUPPORTED,
            "a backup needs HTTP/1.1 to signal a failure; in nginx, set `proxy_http_version 1.1`",
        ));
    }
    let is_stalled = |problem: &Problem| matches!(problem, Problem::BackfillStalled(_));
    let allows_incomplete =
        query.allow_incomplete || state.get_view().readiness.problems().iter().any(is_stalled);
    let database = state.database.clone();
    let heights = tokio::task::spawn_blocking(move || database.read()?.get_incomplete_heights());
    let header = match heights.await?? {
        heights if heights.is_empty() => None,
        heights if allows_incomplete => {
            tracing::warn!(
                ?heights,
                "the backup lacks the transactions of these heights"
            );
            Some([(
                "surge-incomplete-heights",
                format!("{}-{}", heights.start, heights.end - 1),
            )])
        }
        heights => {
            let error = StorageError::IncompleteHistory(heights);
            return Err(ApiError::unavailable(format!(
                "{error}; retry later, or pass `allow_incomplete=true`"
            )));
        }
    };
    let (reader, writer) = tokio::io::duplex(PIPE_BYTES);
    let sink = io::BufWriter::with_capacity(PIPE_BYTES, SyncIoBridge::new(writer));
    let task = tokio::task::spawn_blocking(move || {
        let database = &state.database;
        database.write_backup_with(
            sink,
            || state.indexer.open_index(database),
            allows_incomplete,
            |height| _ = state.damaged_height.send_replace(height),
        )
    });
    // A failure aborts the response, so the client cannot mistake a partial backup for a whole one.
    let outcome = task.map(|result| -> io::Result<_> {
        result?
            .inspect_err(|error| tracing::warn!(%error, "the backup failed"))
            .map_err(io::Error::other)?;
        Ok(bytes::Bytes::new())
    });
    let chunks = ReaderStream::with_capacity(reader, PIPE_BYTES).chain(outcome.into_stream());
    Ok((header, Body::from_stream(chunks)).into_response())
}
