//! Limits of the peer mesh.

use surge_consensus::{ChainConfig, Parameters};

use super::BaseQuantities;

#[derive(Clone, Copy, Debug)]
pub struct PeerLimits {}

impl PeerLimits {
    pub(super) fn new(
        _base: &BaseQuantities,
        _config: &ChainConfig,
        _parameters: &Parameters,
    ) -> Self {
        Self {}
    }
}
