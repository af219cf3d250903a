//! Error responses. Every one is JSON, because some SDKs check the body and not the status.

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde_json::Value;
use surge_core::SubmitError;
use surge_ledger::TransactionError;
use surge_storage::StorageError;

use super::types::ErrorBody;

/// Longest text of a framework rejection that becomes the `message`.
const MAX_REJECTION_BYTES: usize = 4_096;

pub type ApiResult<T> = Result<T, ApiError>;

#[derive(Debug)]
pub struct ApiError {
    pub status: StatusCode,
    pub message: String,
    pub retry_after_s: Option<u64>,
    /// The rule that a submitted transaction breaks.
    pub violation: Option<Box<TransactionError>>,
}

impl ApiError {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        Self {
            status,
            message: message.to_string(),
            retry_after_s: None,
            violation: None,
        }
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn not_found(message: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    pub fn unavailable(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message).with_retry_after(Duration::from_secs(1))
    }

    pub fn with_retry_after(self, delay: Duration) -> Self {
        Self {
            retry_after_s: Some(delay.as_nanos().div_ceil(1_000_000_000).max(1) as u64),
            ..self
        }
    }
}

/// Refuses a request whose list `name` has more than `maximum` elements.
pub fn check_count(name: &str, actual: usize, maximum: usize) -> ApiResult<()> {
    if actual > maximum {
        return Err(ApiError::bad_request(format!(
            "{name} is {actual}; the maximum is {maximum}"
        )));
    }
    Ok(())
}

impl From<StorageError> for ApiError {
    fn from(error: StorageError) -> Self {
        Self::unavailable(error)
    }
}

impl From<tokio::task::JoinError> for ApiError {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::unavailable(error)
    }
}

impl From<surge_core::Problem> for ApiError {
    fn from(problem: surge_core::Problem) -> Self {
        Self::unavailable(problem)
    }
}

impl From<TransactionError> for ApiError {
    fn from(error: TransactionError) -> Self {
        Self {
            violation: Some(error.clone().into()),
            ..Self::bad_request(error)
        }
    }
}

impl From<SubmitError> for ApiError {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::Invalid(error) => error.into(),
            SubmitError::Conflict(_) => Self::bad_request(error),
            SubmitError::Undecided => Self::new(StatusCode::INTERNAL_SERVER_ERROR, error),
            SubmitError::Overloaded { retry_after }
            | SubmitError::LeaderOverloaded { retry_after, .. } => {
                Self::new(StatusCode::TOO_EARLY, error).with_retry_after(retry_after)
            }
            SubmitError::TtlTooShort { .. } | SubmitError::ExecutionPending(_) => {
                Self::new(StatusCode::TOO_EARLY, error).with_retry_after(Duration::from_secs(1))
            }
            SubmitError::NotSynced
            | SubmitError::LeaderUnavailable(_)
            | SubmitError::HistoryIncomplete(_)
            | SubmitError::ChainUnverified(_)
            | SubmitError::StoreUnreadable(_)
            | SubmitError::Unavailable(_) => Self::unavailable(error),
        }
    }
}

impl From<ApiError> for ErrorBody {
    fn from(error: ApiError) -> Self {
        Self {
            status_code: error.status.as_u16(),
            error: error.status.canonical_reason().unwrap_or("Error").into(),
            message: error.message,
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let retry_after = self
            .retry_after_s
            .map(|seconds| [(header::RETRY_AFTER, seconds)]);
        let (status, body) = (self.status, ErrorBody::from(self));
        (status, retry_after, Extension(body.clone()), Json(body)).into_response()
    }
}

pub fn is_sent_by_lucid(headers: &HeaderMap) -> bool {
    headers.contains_key("lucid")
}

/// Edits the failures that Lucid would take for an absence, or whose message it would hide.
pub async fn adapt_error_to_lucid(
    uri: Uri,
    headers: HeaderMap,
    mut response: Response,
) -> Response {
    let Some(body) = response.extensions().get::<ErrorBody>() else {
        return response;
    };
    let (field, value): (_, Value) = match Vec::from_iter(uri.path().split('/'))[..] {
        // With any other value, it reports only "Could not submit transaction", without the price.
        ["", "api", "v0", "tx", "submit"]
            if response.status() == StatusCode::TOO_EARLY && is_sent_by_lucid(&headers) =>
        {
            ("status_code", 400.into())
        }
        // Any other value reads as "no such output".
        ["", "api", "v0", "txs", _, "utxos"] if response.status() != StatusCode::NOT_FOUND => {
            ("error", "".into())
        }
        // Without a type, an output lacks its script. With this one, Lucid requests the script's
        // JSON, and throws unless that is a native script.
        ["", "api", "v0", "scripts", _] => ("type", "timelock".into()),
        _ => return response,
    };
    let mut body = serde_json::json!(body);
    body[field] = value;
    response.headers_mut().remove(header::CONTENT_LENGTH);
    *response.body_mut() = Json(body).into_response().into_body();
    response
}

/// Rewrites the framework's plain-text rejections as JSON.
pub async fn convert_rejection(response: Response) -> Response {
    let content_type = response.headers().get(header::CONTENT_TYPE);
    let is_text = content_type.is_some_and(|value| value.as_bytes().starts_with(b"text/plain"));
    let status = match response.status() {
        StatusCode::UNPROCESSABLE_ENTITY => StatusCode::BAD_REQUEST,
        status if is_text && !status.is_success() => status,
        _ => return response,
    };
    let text = axum::body::to_bytes(response.into_body(), MAX_REJECTION_BYTES).await;
    let text = text.unwrap_or("the request is malformed".into());
    ApiError::new(status, String::from_utf8_lossy(&text)).into_response()
}
