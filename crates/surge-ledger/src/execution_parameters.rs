//! The limits and prices of work and of Plutus scripts.

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::parameters::MAX_PRICE;
use crate::{CostModel, ExUnits, Language, Rules, Work};

/// The denominator of the prices of execution units.
pub const EX_UNIT_PRICE_DENOMINATOR: u64 = 1_000_000_000;

/// The parameters that protocol version 2 adds. Defaults for scripts are those of Cardano mainnet.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExecutionParameters {
    #[n(0)]
    pub max_transaction_work: Work,
    /// A transaction pays at least `fee_per_byte` for each this much work.
    #[n(1)]
    pub work_per_fee_byte: Work,
    /// Limit on the memory units of a transaction's redeemers.
    #[n(2)]
    pub max_memory_units: u64,
    /// Limit on the steps of a transaction's redeemers.
    #[n(3)]
    pub max_step_units: u64,
    /// Lovelace per [`EX_UNIT_PRICE_DENOMINATOR`] memory units.
    #[n(4)]
    pub memory_price: u64,
    /// Lovelace per [`EX_UNIT_PRICE_DENOMINATOR`] steps.
    #[n(5)]
    pub step_price: u64,
    /// The least collateral, as a percentage of the fee.
    #[n(6)]
    pub collateral_percent: u64,
    #[n(7)]
    pub max_collateral_inputs: u64,
    /// The TTL of a transaction with redeemers is less than this many slots ahead, so that a later
    /// change of the slot length cannot alter a time that a script has seen.
    #[n(8)]
    pub forecast_slots: u64,
    /// Fixed by the protocol version, because the work of a step is calibrated on them.
    #[cbor(skip)]
    #[serde(skip)]
    pub cost_models: CostModels,
}

/// The cost model of each language, including those that the protocol version does not run.
#[derive(Clone, PartialEq, Eq)]
pub struct CostModels(pub Arc<std::collections::BTreeMap<Language, CostModel>>);

impl Default for CostModels {
    fn default() -> Self {
        static DEFAULTS: LazyLock<CostModels> = LazyLock::new(|| {
            let get_entry = |language| (language, CostModel::get_default(language).clone());
            CostModels(Arc::new(Language::ALL.map(get_entry).into()))
        });
        DEFAULTS.clone()
    }
}

impl std::fmt::Debug for CostModels {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.0.keys()).finish()
    }
}

impl Default for ExecutionParameters {
    fn default() -> Self {
        Self {
            max_transaction_work: 40_000_000,
            work_per_fee_byte: 1_400,
            max_memory_units: 14_000_000,
            max_step_units: 10_000_000_000,
            memory_price: 57_700_000,
            step_price: 72_100,
            collateral_percent: 150,
            max_collateral_inputs: 3,
            forecast_slots: 4_000_000,
            cost_models: CostModels::default(),
        }
    }
}

impl ExecutionParameters {
    /// Returns the limit on the execution units of one transaction.
    pub fn get_max_units(&self) -> ExUnits {
        ExUnits {
            memory: self.max_memory_units,
            steps: self.max_step_units,
        }
    }

    /// Returns the cost model of `language`, if its scripts can run under `rules`.
    pub fn get_cost_model(&self, language: Language, rules: Rules) -> Option<&CostModel> {
        (self.cost_models.0.get(&language)).filter(|_| rules.check_language(language).is_ok())
    }

    /// Returns each parameter's name, value and permitted range.
    pub(crate) fn list_limits(
        &self,
    ) -> impl Iterator<Item = (&'static str, u64, RangeInclusive<u64>)> {
        macro_rules! list_limits {
            ($($field:ident: $range:expr,)*) => {
                [$((concat!("execution.", stringify!($field)), self.$field, $range)),*].into_iter()
            };
        }
        list_limits! {
            // The minimum lets a transaction spend any output, or register keys.
            max_transaction_work: 10_000_000..=1_000_000_000,
            work_per_fee_byte: 1..=1_000_000_000,
            max_memory_units: 0..=1_000_000_000,
            max_step_units: 0..=1_000_000_000_000,
            memory_price: 0..=MAX_PRICE,
            step_price: 0..=MAX_PRICE,
            // Below 100, a failing script would cost less than its work.
            collateral_percent: 100..=10_000,
            max_collateral_inputs: 1..=100,
            forecast_slots: 1..=1_000_000_000_000,
        }
    }
}
