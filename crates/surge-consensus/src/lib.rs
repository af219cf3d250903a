//! Praos, the chain rules, certificates and checkpoints.

mod config;
mod ids;
mod parameters;
mod time;

pub use config::ChainConfig;
pub use ids::{AnnouncementId, BlockHash, BundleHash, EbHash, Height, Round, SeatIndex};
pub use parameters::{ChainRule, ConsensusParameters, LaneTiming, ParameterUpdate, Parameters};
pub use time::Timestamp;
