//! Limits of admission, the pool and selection.

use surge_consensus::{ChainConfig, Parameters};

use super::BaseQuantities;

#[derive(Clone, Copy, Debug)]
pub struct MempoolLimits {}

impl MempoolLimits {
    pub(super) fn new(
        _base: &BaseQuantities,
        _config: &ChainConfig,
        _parameters: &Parameters,
    ) -> Self {
        Self {}
    }
}
