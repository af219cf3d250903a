//! Parses the addresses and credentials of a request.

use surge_crypto::Hash28;
use surge_ledger::{Address, Credential, OutputKey, RewardAddress};

use super::ApiState;
use super::error::{ApiError, ApiResult};

/// Parses an address, a stake address or a payment credential.
///
/// Refuses an address of another network, for which every list would be empty.
pub fn parse_owner(state: &ApiState, text: &str) -> ApiResult<OutputKey> {
    let network_id = state.get_network_id();
    let check_network = |actual| match actual == network_id {
        true => Ok(()),
        false => Err(format!(
            "it has network id {actual}, and this chain has {network_id}"
        )),
    };
    let parse_text = || -> Result<OutputKey, Box<dyn std::error::Error>> {
        let address_error = match text.parse::<Address>() {
            Ok(address) => {
                check_network(address.network_id())?;
                return Ok(OutputKey::Address(address));
            }
            Err(error) => error,
        };
        let (prefix, bytes) = bech32::decode(text)?;
        Ok(match prefix.to_lowercase().as_str() {
            "addr_vkh" => OutputKey::Payment(Credential::Key(Hash28::try_from(&bytes[..])?)),
            "script" => OutputKey::Payment(Credential::Script(Hash28::try_from(&bytes[..])?)),
            "addr" | "addr_test" => Err(address_error)?,
            "stake" | "stake_test" => {
                let address: RewardAddress = text.parse()?;
                check_network(address.network_id)?;
                OutputKey::Stake(address.credential)
            }
            prefix => Err(format!(
                "the prefix is `{prefix}`, expected addr, addr_test, stake, stake_test, addr_vkh or script"
            ))?,
        })
    };
    parse_text()
        .map_err(|error| ApiError::bad_request(format!("invalid address `{text}`: {error}")))
}

/// Parses a stake address.
pub fn parse_account(state: &ApiState, text: &str) -> ApiResult<Credential> {
    match parse_owner(state, text)? {
        OutputKey::Stake(credential) => Ok(credential),
        _ => Err(ApiError::bad_request(format!(
            "`{text}` is not a stake address"
        ))),
    }
}
