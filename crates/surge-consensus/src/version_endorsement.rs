//! Lets pools without cold keys, as in a devnet, endorse protocol version 4 with their node keys.
//!
//! An endorsement is an ordinary stake account, so older releases record it with the same state
//! hash. Its credential is a native script that names the epoch and that only the node key satisfies.
//! Anyone can register such an account, but its delegation needs that key's signature.

use surge_crypto::{Hash28, codec, ed25519};
use surge_ledger::{
    Coin, Credential, Epoch, LedgerState, NativeScript, PoolStake, ProtocolVersion,
};

use crate::EpochContext;

/// A pool's request, by its node key, to activate protocol version 4 at `epoch`.
#[derive(Clone, Copy, Debug)]
pub struct VersionEndorsement {
    /// The pool's registered node key.
    pub node_key: ed25519::PublicKey,
    /// The first epoch with the new version.
    pub epoch: Epoch,
}

impl VersionEndorsement {
    /// The endorsed version.
    pub const VERSION: ProtocolVersion = ProtocolVersion::V4;

    /// Returns the credential of the account that records the endorsement.
    pub fn get_credential(&self) -> Credential {
        Credential::Script(self.create_script().hash())
    }

    /// Returns the script that witnesses the delegation of that account to the pool.
    pub fn create_script(&self) -> NativeScript {
        // The preimage is longer than a public key, so no key has this hash.
        let subject = (
            "surge/node-key-version-endorsement",
            Self::VERSION,
            self.epoch,
        );
        NativeScript::require_any_key(&[
            self.node_key.hash(),
            Hash28::digest(&codec::encode(&subject)),
        ])
    }
}

/// Returns whether pools with a quorum of the active stake in `context` endorse `epoch`.
pub(crate) fn has_version_quorum(
    ledger: &LedgerState,
    context: &EpochContext,
    epoch: Epoch,
) -> bool {
    let get_endorsing_stake = |active: &PoolStake| {
        let pool = ledger.get_pool(&active.id)?;
        // The cold key overrules the node key, which is online.
        if pool
            .endorsement
            .is_some_and(|proposal| proposal.epoch >= epoch)
        {
            return None;
        }
        let endorsement = VersionEndorsement {
            node_key: pool.live.node_key?,
            epoch,
        };
        let account = ledger.get_account(&endorsement.get_credential())?;
        (account.pool_id == Some(active.id)).then_some(active.stake)
    };
    let stakes = context.stake.pools().iter().filter_map(get_endorsing_stake);
    stakes.fold(0, Coin::saturating_add) >= context.committee.quorum_stake()
}
