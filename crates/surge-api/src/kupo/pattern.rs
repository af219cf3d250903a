//! Kupo's patterns, as far as an index of this node answers them.

use axum::http::StatusCode;
use surge_crypto::Hash28;
use surge_ledger::{Address, AssetId, Credential, OutputKey, TransactionId};

use crate::ApiState;
use crate::error::{ApiError, ApiResult};
use crate::owner::parse_owner;

const WILDCARD: &str = "*";

pub enum Pattern {
    /// The outputs with any of `keys`, and with the stake credential `stake_hash` if it is given.
    Keys {
        keys: Vec<OutputKey>,
        stake_hash: Option<Hash28>,
    },
    /// All outputs of a transaction, or the one at an index.
    Transaction(TransactionId, Option<u16>),
}

fn report_missing_index(pattern: &str) -> ApiError {
    let message = format!(
        "this node has no index for the pattern `{pattern}`; name an address, a credential, an asset or a transaction"
    );
    ApiError::new(StatusCode::NOT_IMPLEMENTED, message)
}

fn report_invalid(part: &str, cause: impl std::fmt::Display) -> ApiError {
    ApiError::bad_request(format!("invalid `{part}` in the pattern: {cause}"))
}

/// Parses a key or a hash, in hexadecimal or bech32. Returns `None` for the wildcard.
fn parse_credential_hash(text: &str) -> ApiResult<Option<Hash28>> {
    if text == WILDCARD {
        return Ok(None);
    }
    let bytes = hex::decode(text).or_else(|_| bech32::decode(text).map(|(_, bytes)| bytes));
    match bytes.as_deref() {
        Ok(key) if key.len() == 32 => Ok(Some(Hash28::digest(key))),
        Ok(hash) if hash.len() == 28 => Ok(hash.try_into().ok()),
        _ => Err(report_invalid(
            text,
            "expected a key or a hash, in hexadecimal or bech32",
        )),
    }
}

impl Pattern {
    fn from_key(key: OutputKey) -> Self {
        Self::Keys {
            keys: vec![key],
            stake_hash: None,
        }
    }

    pub fn parse(state: &ApiState, text: &str) -> ApiResult<Self> {
        if let Some((index, id)) = text.split_once('@') {
            let parsed_index = (index != WILDCARD).then(|| index.parse());
            return Ok(Self::Transaction(
                id.parse().map_err(|error| report_invalid(id, error))?,
                (parsed_index.transpose()).map_err(|error| report_invalid(index, error))?,
            ));
        }
        let key = match text.split_once('.') {
            None if text == WILDCARD => return Err(report_missing_index(text)),
            Some((_, WILDCARD)) => return Err(report_missing_index(text)),
            Some((policy, name)) => OutputKey::Asset(AssetId {
                policy: policy
                    .parse()
                    .map_err(|error| report_invalid(policy, error))?,
                name: hex::decode(name).map_err(|error| report_invalid(name, error))?,
            }),
            None => {
                let address =
                    (hex::decode(text).ok()).and_then(|bytes| Address::from_bytes(&bytes).ok());
                parse_owner(state, &address.map_or(text.into(), String::from))?
            }
        };
        Ok(Self::from_key(key))
    }

    /// Parses the pattern `payment/stake`, whose hashes match both keys and scripts.
    pub fn parse_credentials(payment: &str, stake: &str) -> ApiResult<Self> {
        let list_keys = |create_key: fn(Credential) -> OutputKey, hash| {
            vec![
                create_key(Credential::Key(hash)),
                create_key(Credential::Script(hash)),
            ]
        };
        let (keys, stake_hash) = match (
            parse_credential_hash(payment)?,
            parse_credential_hash(stake)?,
        ) {
            (Some(hash), stake_hash) => (list_keys(OutputKey::Payment, hash), stake_hash),
            (None, Some(hash)) => (list_keys(OutputKey::Stake, hash), None),
            (None, None) => return Err(report_missing_index("*/*")),
        };
        Ok(Self::Keys { keys, stake_hash })
    }
}
