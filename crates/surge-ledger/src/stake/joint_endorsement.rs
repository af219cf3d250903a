//! Lets pools whose cold keys are lost, as in a devnet of protocol version 1, endorse version 2.
//!
//! The metadatum `[2, epoch]` never makes a transaction invalid. It has an effect only under
//! version 1, in a transaction that has a stake action and that the node keys of 75% of stake sign.

use surge_crypto::{Hash28, codec};

use super::StakeState;
use crate::{Epoch, ParameterProposal, PoolStake, ProtocolVersion};

/// The metadata label of a joint endorsement.
pub const JOINT_ENDORSEMENT_LABEL: u64 = 78_744;

/// Returns the epoch at which `metadatum` asks for version 2.
pub(crate) fn decode_joint_endorsement(metadatum: &[u8]) -> Option<Epoch> {
    let (version, epoch): (ProtocolVersion, _) = codec::decode(metadatum).ok()?;
    (version == ProtocolVersion::V2).then_some(epoch)
}

impl StakeState {
    /// Sets the endorsement of each pool whose node key is in the sorted `signers`, if those pools
    /// have a quorum.
    pub fn endorse_jointly(&mut self, signers: &[Hash28], epoch: Epoch) {
        let sum_stake = |pools: &[PoolStake]| {
            pools
                .iter()
                .map(|pool| u128::from(pool.stake))
                .sum::<u128>()
        };
        let mut pools = self.get_pool_stakes();
        let total_stake = sum_stake(&pools);
        pools.retain(|pool| {
            pool.node_key
                .is_some_and(|key| signers.binary_search(&key.hash()).is_ok())
        });
        if 4 * sum_stake(&pools) < 3 * total_stake {
            return;
        }
        for pool in pools {
            let changes = [("protocol_version".to_owned(), ProtocolVersion::V2.0.into())].into();
            self.pools.update(&pool.id, |pool| {
                pool.endorsement = Some(ParameterProposal { epoch, changes })
            });
        }
    }
}
