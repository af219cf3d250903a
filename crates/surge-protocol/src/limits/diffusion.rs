//! Limits of bundle gossip, block relay and downloads.

use surge_consensus::{ChainConfig, Parameters};

use super::BaseQuantities;

#[derive(Clone, Copy, Debug)]
pub struct DiffusionLimits {}

impl DiffusionLimits {
    pub(super) fn new(
        _base: &BaseQuantities,
        _config: &ChainConfig,
        _parameters: &Parameters,
    ) -> Self {
        Self {}
    }
}
