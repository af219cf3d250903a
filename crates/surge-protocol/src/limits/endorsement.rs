//! Limits of EB validation and voting.

use surge_consensus::{ChainConfig, Parameters};

use super::BaseQuantities;

#[derive(Clone, Copy, Debug)]
pub struct EndorsementLimits {}

impl EndorsementLimits {
    pub(super) fn new(
        _base: &BaseQuantities,
        _config: &ChainConfig,
        _parameters: &Parameters,
    ) -> Self {
        Self {}
    }
}
