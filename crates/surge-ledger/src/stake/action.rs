//! What a transaction can do to accounts and pools.

use minicbor::{CborLen, Decode, Encode};
use surge_crypto::{Hash28, Hash32};

use super::MIN_KEY_REGISTRATION_BYTES;
use crate::{Coin, Credential, Epoch, PoolId, PoolUpdate, RewardAddress, StakeError};

/// A withdrawal, a certificate or a pool update.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StakeAction {
    /// Withdraws the whole reward balance.
    Withdraw {
        address: RewardAddress,
        amount: Coin,
    },
    /// Opens an account. The pre-Conway form states no deposit and needs no witness.
    Register {
        credential: Credential,
        deposit: Option<Coin>,
    },
    /// Closes an account and refunds its deposit. The pre-Conway form states no refund.
    Deregister {
        credential: Credential,
        refund: Option<Coin>,
    },
    /// Delegates an account's stake.
    Delegate {
        credential: Credential,
        pool_id: PoolId,
    },
    /// Registers a pool. For a registered pool, it cancels any retirement and replaces the
    /// parameters at the next epoch.
    RegisterPool {
        pool_id: PoolId,
        parameters: PoolParameters,
    },
    /// Schedules retirement for the start of `epoch`.
    RetirePool { pool_id: PoolId, epoch: Epoch },
    /// Changes what Conway's certificates cannot express. It is encoded as metadata.
    UpdatePool { pool_id: PoolId, update: PoolUpdate },
}

/// The terms of a pool registration certificate. Relays and pool metadata are not kept.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct PoolParameters {
    #[n(0)]
    pub vrf_key_hash: Hash32,
    /// The stake that the owners must delegate to the pool for it to earn rewards.
    #[n(1)]
    pub pledge: Coin,
    /// The operator's fixed part of each epoch's reward.
    #[n(2)]
    pub cost: Coin,
    #[n(3)]
    pub margin: Margin,
    #[n(4)]
    pub reward_address: RewardAddress,
    /// Hashes of the owners' stake keys.
    #[n(5)]
    pub owners: Vec<Hash28>,
}

/// The operator's share, from 0 to 1, of the reward that remains after the cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Margin {
    #[n(0)]
    pub numerator: u64,
    #[n(1)]
    pub denominator: u64,
}

impl StakeAction {
    /// Returns the credentials that must authorize the action.
    pub fn get_authorizers(&self) -> Vec<Credential> {
        match self {
            Self::Register { deposit: None, .. } => Vec::new(),
            Self::Withdraw { address, .. } => vec![address.credential],
            Self::Register { credential, .. }
            | Self::Deregister { credential, .. }
            | Self::Delegate { credential, .. } => vec![*credential],
            Self::RetirePool { pool_id, .. } | Self::UpdatePool { pool_id, .. } => {
                vec![Credential::Key(pool_id.0)]
            }
            Self::RegisterPool {
                pool_id,
                parameters,
            } => parameters
                .owners
                .iter()
                .copied()
                .chain([pool_id.0])
                .map(Credential::Key)
                .collect(),
        }
    }

    /// Returns the pool that the action registers, retires or updates.
    pub(super) fn get_acting_pool(&self) -> Option<PoolId> {
        match self {
            Self::RegisterPool { pool_id, .. }
            | Self::RetirePool { pool_id, .. }
            | Self::UpdatePool { pool_id, .. } => Some(*pool_id),
            _ => None,
        }
    }

    /// Verifies the proofs of possession that the action carries.
    pub(crate) fn verify_proofs(&self, transaction_size: usize) -> Result<(), StakeError> {
        let Self::UpdatePool {
            pool_id,
            update: PoolUpdate::Keys(keys),
        } = self
        else {
            return Ok(());
        };
        if transaction_size < MIN_KEY_REGISTRATION_BYTES {
            return Err(StakeError::KeyRegistrationTooSmall {
                actual: transaction_size,
                minimum: MIN_KEY_REGISTRATION_BYTES,
            });
        }
        keys.verify(*pool_id)
    }
}
