//! Hashes and counters that identify consensus objects.

use surge_crypto::{Hash32, define_hash};

/// Number of ranking blocks between genesis and a block, including that block.
pub type Height = u64;
/// Index of a checkpoint voting round since the start of the chain.
pub type Round = u64;
/// Index of a pool in a committee.
pub type SeatIndex = u16;

define_hash!(
    /// Hash of a ranking block's encoded header. The genesis block has the genesis hash.
    BlockHash,
    Hash32
);
define_hash!(
    /// Hash of an encoded bundle, including its signature.
    BundleHash,
    Hash32
);
define_hash!(
    /// Hash of an endorser block's encoded manifest.
    EbHash,
    Hash32
);
define_hash!(
    /// Identifies one announcement of an endorser block on one fork. Votes sign it.
    AnnouncementId,
    Hash32
);
