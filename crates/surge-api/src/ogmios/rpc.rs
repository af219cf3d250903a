//! The envelopes of JSON-RPC 2.0.

use axum::http::{HeaderName, StatusCode, header};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use strum::VariantNames;

use crate::chunked_text::ChunkedText;
use crate::error::ApiError;

const PARSE_ERROR_CODE: i32 = -32700;
const INVALID_REQUEST_CODE: i32 = -32600;
const UNKNOWN_METHOD_CODE: i32 = -32601;
pub const INVALID_PARAMETERS_CODE: i32 = -32602;
/// Any failure that Ogmios lacks. Its data has the status code of the other interfaces.
const SERVER_ERROR_CODE: i32 = -32000;

#[derive(Clone, Copy, PartialEq, Eq, strum::EnumString, strum::IntoStaticStr, VariantNames)]
#[strum(serialize_all = "camelCase")]
pub enum Method {
    FindIntersection,
    NextBlock,
    SubmitTransaction,
    EvaluateTransaction,
    AcquireMempool,
    NextTransaction,
    HasTransaction,
    SizeOfMempool,
    ReleaseMempool,
    AcquireLedgerState,
    ReleaseLedgerState,
    #[strum(serialize = "queryLedgerState/epoch")]
    Epoch,
    #[strum(serialize = "queryLedgerState/eraStart")]
    EraStart,
    #[strum(serialize = "queryLedgerState/eraSummaries")]
    EraSummaries,
    #[strum(serialize = "queryLedgerState/liveStakeDistribution")]
    LiveStakeDistribution,
    #[strum(serialize = "queryLedgerState/protocolParameters")]
    ProtocolParameters,
    #[strum(serialize = "queryLedgerState/rewardAccountSummaries")]
    RewardAccountSummaries,
    #[strum(serialize = "queryLedgerState/stakePools")]
    StakePools,
    #[strum(serialize = "queryLedgerState/tip")]
    LedgerTip,
    #[strum(serialize = "queryLedgerState/treasuryAndReserves")]
    TreasuryAndReserves,
    #[strum(serialize = "queryLedgerState/utxo")]
    Utxo,
    #[strum(serialize = "queryNetwork/blockHeight")]
    BlockHeight,
    #[strum(serialize = "queryNetwork/genesisConfiguration")]
    GenesisConfiguration,
    #[strum(serialize = "queryNetwork/startTime")]
    StartTime,
    #[strum(serialize = "queryNetwork/tip")]
    NetworkTip,
}

pub type RpcResult<T = ChunkedText> = Result<T, RpcError>;

#[derive(Clone, Debug, Serialize)]
pub struct RpcError {
    code: i32,
    pub message: String,
    #[serde(skip_serializing_if = "Value::is_null")]
    data: Value,
    /// Whether the schema of the method lists the error. Clients take any other response that
    /// names its method for a result.
    #[serde(skip)]
    is_in_schema: bool,
    #[serde(skip)]
    status: StatusCode,
    #[serde(skip)]
    retry_after_s: Option<u64>,
}

impl RpcError {
    /// Returns an error that Ogmios defines for the request's method. A null `data` is omitted.
    pub fn new(code: i32, message: impl ToString, data: Value) -> Self {
        Self {
            code,
            message: message.to_string(),
            data,
            is_in_schema: true,
            status: StatusCode::BAD_REQUEST,
            retry_after_s: None,
        }
    }

    fn from_bad_request(code: i32, message: impl ToString) -> Self {
        Self {
            is_in_schema: false,
            ..Self::new(code, message, Value::Null)
        }
    }

    /// Like [`Self::new`], with the message and the status code of `error`, which `data` repeats.
    pub fn from_refusal(code: i32, error: ApiError, mut data: Value) -> Self {
        data["statusCode"] = error.status.as_u16().into();
        if let Some(delay) = error.retry_after_s {
            data["retryAfterSeconds"] = delay.into();
        }
        Self {
            status: error.status,
            retry_after_s: error.retry_after_s,
            ..Self::new(code, error.message, data)
        }
    }

    pub fn get_http_status(&self) -> (StatusCode, Option<[(HeaderName, u64); 1]>) {
        let retry_after = self
            .retry_after_s
            .map(|delay| [(header::RETRY_AFTER, delay)]);
        (self.status, retry_after)
    }
}

impl From<ApiError> for RpcError {
    fn from(error: ApiError) -> Self {
        match error.status {
            StatusCode::BAD_REQUEST => {
                Self::from_bad_request(INVALID_PARAMETERS_CODE, error.message)
            }
            _ => Self {
                is_in_schema: false,
                ..Self::from_refusal(SERVER_ERROR_CODE, error, json!({}))
            },
        }
    }
}

#[derive(Deserialize)]
struct Envelope {
    jsonrpc: Option<String>,
    method: Option<String>,
    params: Option<Box<RawValue>>,
    id: Option<Box<RawValue>>,
}

/// The undecoded `params` of a request.
#[derive(Clone, Default)]
pub struct Parameters(Option<Box<RawValue>>);

impl Parameters {
    /// Absent parameters equal an empty object.
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, ApiError> {
        let text = self.0.as_deref().map_or("{}", RawValue::get);
        serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(text))
            .map_err(|error| ApiError::bad_request(format!("invalid params: {error}")))
    }
}

pub struct Request {
    /// The error of a message that is no valid request.
    pub method: Result<Method, Box<RpcError>>,
    pub parameters: Parameters,
    id: Option<Box<RawValue>>,
}

impl Request {
    pub fn parse(message: &[u8]) -> Self {
        match parse_envelope(message) {
            Ok(envelope) => Self {
                method: parse_method(&envelope).map_err(Box::new),
                parameters: Parameters(envelope.params),
                id: envelope.id,
            },
            Err(error) => Self {
                method: Err(error.into()),
                parameters: Parameters::default(),
                id: None,
            },
        }
    }

    pub fn has_method(&self, expected: Method) -> bool {
        matches!(self.method, Ok(method) if method == expected)
    }

    /// Returns the memory of a request that was parsed from `message_bytes`.
    pub fn count_bytes(&self, message_bytes: usize) -> usize {
        let error_bytes = self
            .method
            .as_ref()
            .err()
            .map(|error| size_of::<RpcError>() + error.message.len());
        size_of::<Self>() + message_bytes + error_bytes.unwrap_or(0)
    }

    pub fn create_response(&self, result: RpcResult) -> ChunkedText {
        let (field, is_in_schema, mut text) = match result {
            Ok(text) => ("result", true, text),
            Err(error) => ("error", error.is_in_schema, ChunkedText::from_json(&error)),
        };
        let method = match self.method {
            Ok(method) if is_in_schema => format!(r#""method":"{}","#, <&str>::from(method)),
            _ => String::new(),
        };
        text.prepend_text(&format!(r#"{{"jsonrpc":"2.0",{method}"{field}":"#));
        let id = self.id.as_deref().map_or("null", RawValue::get);
        text.append_text(&format!(r#","id":{id}}}"#));
        text
    }
}

fn parse_envelope(message: &[u8]) -> RpcResult<Envelope> {
    // Serde would also read a struct from an array.
    if message.trim_ascii_start().starts_with(b"[") {
        let message = "expected one request object; batches are not supported";
        return Err(RpcError::from_bad_request(INVALID_REQUEST_CODE, message));
    }
    serde_json::from_slice(message).map_err(|error| {
        let code = match error.is_data() {
            true => INVALID_REQUEST_CODE,
            false => PARSE_ERROR_CODE,
        };
        RpcError::from_bad_request(code, format!("invalid JSON-RPC request: {error}"))
    })
}

fn parse_method(envelope: &Envelope) -> RpcResult<Method> {
    // Like Ogmios, it accepts a request without a version.
    let name = match (envelope.jsonrpc.as_deref(), &envelope.method) {
        (None | Some("2.0"), Some(name)) => name,
        _ => {
            let message = r#"expected {"jsonrpc": "2.0", "method": NAME}, a request of Ogmios 6"#;
            return Err(RpcError::from_bad_request(INVALID_REQUEST_CODE, message));
        }
    };
    name.parse().map_err(|_| {
        let names = Method::VARIANTS.join(", ");
        let message = format!("this node has no method `{name:.100}`; it has {names}");
        RpcError::from_bad_request(UNKNOWN_METHOD_CODE, message)
    })
}
