//! Checks that the causes which an honest pool reports are true and specific.

use surge_core::{HistorySource, Problem, Readiness};
use surge_protocol::Notification;

/// A running node compares its clock every 4 s, so this is two minutes, excluding pauses.
const MAX_IDLE_COMPARISON_COUNT: u32 = 30;

#[derive(Default)]
pub struct ReadinessAudit {
    readiness: Readiness,
    /// The clock comparisons since the chain or the readiness changed.
    idle_comparison_count: u32,
}

impl ReadinessAudit {
    /// Returns the evidence of a false or missing cause.
    pub fn check_notification(&mut self, notification: &Notification) -> Option<String> {
        match notification {
            Notification::ChainChanged(_) => self.idle_comparison_count = 0,
            Notification::ClockCompared { .. } => {
                self.idle_comparison_count += 1;
                if self.idle_comparison_count == MAX_IDLE_COMPARISON_COUNT
                    && self.readiness.check_ready() == Err(Problem::CatchingUp)
                {
                    return Some(
                        "made no progress for 2 minutes, and named no cause but catching_up".into(),
                    );
                }
            }
            Notification::ReadinessChanged(readiness) => {
                (self.readiness, self.idle_comparison_count) = (readiness.clone(), 0);
                let problem = readiness
                    .problems()
                    .iter()
                    .find(|problem| is_impossible(problem))?;
                return Some(format!("falsely reported: {problem}"));
            }
            _ => {}
        }
        None
    }
}

/// No scenario copies an honest pool's keys, sets `trusted_checkpoint` or finalizes two chains.
fn is_impossible(problem: &Problem) -> bool {
    matches!(
        problem,
        Problem::DuplicateNodeKey
            | Problem::HistoryConflict(..)
            | Problem::HistoryMissing(HistorySource::TrustedCheckpoint, _)
            | Problem::StateHashMismatch
            | Problem::InvalidHistory(_)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn false_and_unspecific_causes_are_found() {
        for (problem, expected_count) in [
            (Problem::CatchingUp, 1),
            (Problem::DuplicateNodeKey, 1),
            (Problem::BlocksUnavailable(1), 0),
        ] {
            let mut audit = ReadinessAudit::default();
            let mut notifications = vec![Notification::ClockCompared { offset_us: 0 }; 40];
            notifications[0] = Notification::ReadinessChanged(Readiness::new([problem]));
            let findings = notifications
                .iter()
                .filter_map(|notification| audit.check_notification(notification));
            assert_eq!(findings.count(), expected_count);
        }
    }
}
