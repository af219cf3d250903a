use surge_consensus::{ChainRule, testing::TestNetwork};
use surge_core::JobPriority;

use super::*;
use crate::testing::create_effects;

#[test]
fn only_running_time_counts_toward_a_stall() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |_| {});
    let mut effects = create_effects(&network.config, Timestamp(0), [0; 32]);
    let ticket = effects.write(Vec::new());
    for name in ["running", "queued"] {
        effects.spawn(Job::new(name, JobPriority::Vote, Duration::ZERO, |_| ()));
    }
    let worker = effects.jobs.start_job(effects.now).unwrap().worker;
    // The process is suspended for the first 600 s.
    effects.resume_time = effects.now + Duration::from_secs(600);
    effects.now = effects.resume_time + STALL_THRESHOLD;
    assert_eq!(effects.find_stalls(), [None, None]);
    effects.now += Duration::from_secs(1);
    effects.write(Vec::new());
    assert_eq!(
        effects.find_stalls(),
        [Problem::StoreStalled, Problem::WorkerStalled].map(Some)
    );

    effects.written_ticket = ticket;
    effects.jobs.finish_job(effects.now, worker);
    effects.now += Duration::from_secs(1);
    assert_eq!(effects.find_stalls(), [None, None]);
    assert_eq!(effects.get_write_delay(), Duration::from_secs(1));
}
