//! Lets pools whose cold keys are lost, as in a devnet, endorse protocol version 2 or 3.
//!
//! The metadatum `[version, epoch]` never makes a transaction invalid. It has an effect only under
//! an older version, in a transaction that has a stake action and that the node keys of 75% of stake
//! sign.

use surge_crypto::{Hash28, codec};

use super::StakeState;
use crate::{Epoch, ParameterProposal, PoolStake, ProtocolVersion};

/// The metadata label of a joint endorsement.
pub const JOINT_ENDORSEMENT_LABEL: u64 = 78_744;

/// A request to activate `version` at `epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct JointEndorsement {
    pub version: ProtocolVersion,
    pub epoch: Epoch,
}

pub(crate) fn decode_joint_endorsement(metadatum: &[u8]) -> Option<JointEndorsement> {
    let (version, epoch): (ProtocolVersion, _) = codec::decode(metadatum).ok()?;
    matches!(version, ProtocolVersion::V2 | ProtocolVersion::V3)
        .then_some(JointEndorsement { version, epoch })
}

impl StakeState {
    /// Sets the endorsement of each pool whose node key is in the sorted `signers`, if those pools
    /// have a quorum.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "the sums and products of 64-bit amounts have 128 bits"
    )]
    pub(crate) fn endorse_jointly(&mut self, signers: &[Hash28], endorsement: JointEndorsement) {
        let JointEndorsement { version, epoch } = endorsement;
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
            let changes = [("protocol_version".to_owned(), version.0.into())].into();
            self.pools.update(&pool.id, |pool| {
                pool.endorsement = Some(ParameterProposal { epoch, changes })
            });
        }
    }
}
