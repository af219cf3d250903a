//! Limits of header sync, block adoption and block production.

use surge_consensus::{ChainConfig, Parameters};

use super::BaseQuantities;

#[derive(Clone, Copy, Debug)]
pub struct ChainLimits {}

impl ChainLimits {
    pub(super) fn new(
        _base: &BaseQuantities,
        _config: &ChainConfig,
        _parameters: &Parameters,
    ) -> Self {
        Self {}
    }
}
