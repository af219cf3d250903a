//! Records what clients send and get back, and checks that one node could have given those answers.

use std::collections::{BTreeMap, BTreeSet};

use surge_gateway_pool::{Refusal, SubmitFailure};

use crate::host::{Spend, Store};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Submitted(Result<(), SubmitFailure>),
    /// The fee of the input's pending spend, and the tip's height.
    Read(Option<(u64, u64)>),
}

#[derive(Clone, Debug)]
pub struct Operation {
    pub member: usize,
    /// A query has a fee of 0.
    pub spend: Spend,
    pub start_ms: u64,
    /// The time and the answer, unless the member has crashed.
    pub end: Option<(u64, Answer)>,
}

impl Operation {
    /// Returns when the operation has ended, and the pending fee that its answer proves.
    pub fn get_observation(&self) -> Option<(u64, u64)> {
        let (end_ms, answer) = self.end.as_ref()?;
        let fee = match answer {
            Answer::Submitted(Ok(())) => self.spend.1,
            Answer::Submitted(Err(SubmitFailure::Refused(Refusal::Conflict(fee)))) => {
                fee.parse().unwrap()
            }
            Answer::Read(result) => result.as_ref()?.0,
            Answer::Submitted(Err(_)) => return None,
        };
        Some((*end_ms, fee))
    }

    /// Returns whether the answer promises that the spend has left no trace. A conflict does not,
    /// because an earlier attempt may have been admitted and replaced.
    fn is_refused(&self) -> bool {
        use SubmitFailure::*;
        matches!(
            self.end,
            Some((
                _,
                Answer::Submitted(Err(NoMajority | Refused(Refusal::Unavailable(_))))
            ))
        )
    }
}

/// The pending fee of an input only grows, so a history is linearizable if no answer shows less than
/// an earlier one, and if all answers lie on one sequence of replacements. `store` is the final state.
pub fn check_history(operations: &[Operation], store: &Store) -> Result<(), String> {
    let mut last_fees = BTreeMap::new();
    for (&(input, fee), record) in store {
        let previous_fee = last_fees.insert(input, fee).unwrap_or(0);
        let is_last = store
            .range((input, fee + 1)..=(input, u64::MAX))
            .next()
            .is_none();
        if record.replaced_fee != previous_fee || record.is_pending != is_last {
            return Err(format!(
                "input {input}, fee {fee}: {record:?} follows fee {previous_fee}"
            ));
        }
    }
    let submissions = BTreeMap::from_iter(
        operations
            .iter()
            .map(|operation| (operation.spend, operation)),
    );
    let mut observations = BTreeMap::<u64, BTreeSet<(u64, u64)>>::new();
    for operation in operations {
        let input = operation.spend.0;
        if operation.is_refused() && store.contains_key(&operation.spend) {
            return Err(format!("{operation:?} is stored"));
        }
        let Some((end_ms, fee)) = operation.get_observation() else {
            continue;
        };
        if fee > 0
            && !(store.contains_key(&(input, fee)) && submissions[&(input, fee)].start_ms <= end_ms)
        {
            return Err(format!("{operation:?} shows a spend that is lost"));
        }
        let earlier = observations.entry(input).or_default();
        let stale =
            (earlier.range(..(operation.start_ms, 0))).find(|(_, earlier_fee)| *earlier_fee > fee);
        if let Some((earlier_ms, earlier_fee)) = stale {
            return Err(format!(
                "{operation:?} is stale: an answer at {earlier_ms} ms showed fee {earlier_fee}"
            ));
        }
        earlier.insert((end_ms, fee));
    }
    Ok(())
}
