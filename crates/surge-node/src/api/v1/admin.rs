//! Routes for the node's operator. They require the admin token.

use std::io;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures_util::{FutureExt, StreamExt};
use surge_storage::StorageError;
use tokio_util::io::{ReaderStream, SyncIoBridge};

use crate::api::access::Client;
use crate::api::error::{ApiError, ApiResult};
use crate::api::routes::SharedState;

const PIPE_BYTES: usize = 1 << 20;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BackupQuery {
    /// Accepts a backup without the confirmed transactions that the node has yet to fetch.
    #[serde(default)]
    allow_incomplete: bool,
}

/// Streams a consistent copy of the store, which `surge restore` reads. It holds no keys.
///
/// Answers 503 while the node has yet to fetch the transactions of a confirmed block.
#[utoipa::path(get, path = "/v1/admin/backup", tag = "operations", params(BackupQuery), responses((status = 200, content_type = "application/octet-stream")))]
pub async fn get_backup(
    State(state): SharedState,
    Extension(client): Extension<Client>,
    Query(query): Query<BackupQuery>,
) -> ApiResult<Body> {
    if !client.is_admin {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "this route requires the node's `api.admin_token`",
        ));
    }
    if !query.allow_incomplete {
        let database = state.database.clone();
        let check =
            tokio::task::spawn_blocking(move || database.read()?.require_complete_history());
        check.await?.map_err(|error| match error {
            StorageError::IncompleteHistory(_) => ApiError::unavailable(format!(
                "{error}; retry later, or pass `allow_incomplete=true`"
            )),
            error => error.into(),
        })?;
    }
    let (reader, writer) = tokio::io::duplex(PIPE_BYTES);
    let sink = io::BufWriter::with_capacity(PIPE_BYTES, SyncIoBridge::new(writer));
    let task = tokio::task::spawn_blocking(move || {
        let database = &state.database;
        database.write_backup_with(
            sink,
            || state.indexer.open_index(database),
            query.allow_incomplete,
        )
    });
    // A failure aborts the response, so the client cannot mistake a partial backup for a whole one.
    let outcome = task.map(|result| -> io::Result<_> {
        result?
            .inspect_err(|error| tracing::warn!(%error, "the backup failed"))
            .map_err(io::Error::other)?;
        Ok(bytes::Bytes::new())
    });
    Ok(Body::from_stream(
        ReaderStream::with_capacity(reader, PIPE_BYTES).chain(outcome.into_stream()),
    ))
}
