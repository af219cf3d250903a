//! Path parameters that several routes have.

use serde::Deserialize;
use surge_ledger::{AssetId, TransactionId};
use utoipa::IntoParams;

use super::chain::BlockSelector;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct BlockPath {
    /// A height, a block hash or `latest`.
    #[param(value_type = String)]
    pub block: BlockSelector,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct TransactionPath {
    /// The transaction's id.
    #[param(value_type = String)]
    pub id: TransactionId,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct AddressPath {
    /// A bech32 address or stake address, or a payment credential with the prefix `addr_vkh` or `script`.
    pub address: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct AssetPath {
    /// A policy id followed by an asset name.
    #[param(value_type = String)]
    pub asset: AssetId,
}
