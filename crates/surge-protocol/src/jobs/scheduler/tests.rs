use std::iter;

use surge_consensus::{Bundle, ChainRule, testing::TestNetwork};

use super::*;
use crate::{JobResult, diffusion::DiffusionJobResult};
use JobPriority::*;
use surge_core::testing::MemoryStore;

const START: Timestamp = Timestamp(0);

fn create_job(name: &'static str, priority: JobPriority, cost_ms: u64) -> Job {
    Job::new(name, priority, Duration::from_millis(cost_ms), |_| ())
}

fn start_jobs(scheduler: &mut JobScheduler) -> Vec<&'static str> {
    iter::from_fn(|| Some(scheduler.start_job(START)?.name)).collect()
}

/// Runs `count` jobs one after another, and returns their names.
fn run_jobs(scheduler: &mut JobScheduler, count: usize) -> Vec<&'static str> {
    let run_job = || {
        let job = scheduler.start_job(START)?;
        scheduler.finish_job(START, job.worker);
        Some(job.name)
    };
    iter::from_fn(run_job).take(count).collect()
}

fn count_names(names: &[&str], name: &str) -> usize {
    names.iter().filter(|other| **other == name).count()
}

#[test]
fn blocks_votes_and_ebs_start_while_bulk_jobs_wait() {
    let mut scheduler = JobScheduler::new(4);
    for _ in 0..300 {
        scheduler.add_job(START, create_job("bulk", Unreferenced, 10));
    }
    assert_eq!(start_jobs(&mut scheduler), ["bulk"; 2]);
    for (name, priority) in [
        ("uncertified", Uncertified),
        ("certified", Certified),
        ("committed", Committed),
        ("vote", Vote),
        ("block", Block),
    ] {
        scheduler.add_job(START, create_job(name, priority, 10));
    }
    assert_eq!(
        start_jobs(&mut scheduler),
        ["block", "vote", "committed", "certified"]
    );
    assert!(scheduler.is_backlogged(START, Unreferenced));
    assert!(!scheduler.is_backlogged(START, Uncertified));
    assert!(scheduler.is_backlogged(START + MAX_BACKLOG, Uncertified));
    assert_eq!(
        scheduler.get_delay(START + MAX_BACKLOG, Certified),
        Duration::ZERO
    );
}

#[test]
fn only_a_queued_job_can_be_promoted_or_cancelled() {
    let mut scheduler = JobScheduler::new(4);
    let [started, cancelled, unchanged, promoted] =
        ["started", "cancelled", "unchanged", "promoted"]
            .map(|name| scheduler.add_job(START, create_job(name, Unreferenced, 10)));
    assert_eq!(run_jobs(&mut scheduler, 1), ["started"]);
    assert!(!scheduler.cancel_job(started));
    assert!(scheduler.cancel_job(cancelled));
    scheduler.raise_priority(promoted, Certified);
    scheduler.raise_priority(unchanged, History);
    scheduler.add_job(START, create_job("script", Script, 10));
    assert_eq!(
        run_jobs(&mut scheduler, 9),
        ["promoted", "unchanged", "script"]
    );
}

#[test]
fn scripts_and_history_keep_a_share_under_a_backlog() {
    let mut scheduler = JobScheduler::new(4);
    for (name, priority) in [
        ("bundle", Unreferenced),
        ("script", Script),
        ("history", History),
    ] {
        for _ in 0..100 {
            scheduler.add_job(START, create_job(name, priority, 5));
        }
    }
    let names = run_jobs(&mut scheduler, 100);
    for name in ["script", "history"] {
        assert!((8..=10).contains(&count_names(&names, name)), "{names:?}");
    }
}

#[test]
fn a_shortage_needs_slow_jobs_that_wait_and_outlasts_the_wait() {
    let (mut scheduler, mut now) = (JobScheduler::new(4), START);
    for (run_time_ms, bundle_wait_ms, elapsed_s, expected) in [
        (20, 5_000, 1, false),
        (200, 300, 1, false),
        (200, 1_000, 1, true),
        (200, 300, 59, true),
        (200, 0, 59, true),
        (200, 0, 2, false),
        (200, 1_000, 1, true),
        (20, 1_000, 1, false),
    ] {
        now += Duration::from_secs(elapsed_s);
        for _ in 0..30 {
            scheduler.add_job(START, create_job("validate", Uncertified, 20));
            let worker = scheduler.start_job(START).unwrap().worker;
            scheduler.finish_job(START + Duration::from_millis(run_time_ms), worker);
        }
        let bundle_wait = Duration::from_millis(bundle_wait_ms);
        scheduler.update_shortage(now, bundle_wait, Duration::from_secs(60));
        assert_eq!(scheduler.is_cpu_scarce(), expected, "{now:?}");
    }
}

#[test]
fn a_slowdown_is_sustained_only_while_jobs_run_most_of_the_time() {
    for (period_ms, expected) in [(1_000, false), (200, true)] {
        let mut scheduler = JobScheduler::new(4);
        let mut now = START;
        for _ in 0..50 {
            scheduler.add_job(now, create_job("validate", Uncertified, 20));
            let worker = scheduler.start_job(now).unwrap().worker;
            scheduler.finish_job(now + Duration::from_millis(200), worker);
            now += Duration::from_millis(period_ms);
        }
        assert!(scheduler.get_slowdown() > 6.0);
        assert_eq!(scheduler.get_sustained_slowdown(now) > 1.0, expected);
    }
}

#[test]
fn short_jobs_between_long_ones_barely_change_the_slowdown() {
    let mut scheduler = JobScheduler::new(4);
    for (cost_ms, run_time_ms) in [(200, 200), (1, 30), (1, 30), (1, 30)] {
        scheduler.add_job(START, create_job("validate", Uncertified, cost_ms));
        let worker = scheduler.start_job(START).unwrap().worker;
        scheduler.finish_job(START + Duration::from_millis(run_time_ms), worker);
    }
    assert!(scheduler.get_slowdown() < 1.2);
}

#[test]
fn slowdown_follows_the_measured_speed_and_ignores_one_suspension() {
    let mut scheduler = JobScheduler::new(4);
    let mut measure_slowdown = |job_count, run_time_ms| {
        for _ in 0..job_count {
            scheduler.add_job(START, create_job("validate", Uncertified, 20));
            let worker = scheduler.start_job(START).unwrap().worker;
            scheduler.finish_job(START + Duration::from_millis(run_time_ms), worker);
        }
        scheduler.get_slowdown().round()
    };
    assert_eq!(measure_slowdown(5, 10), 1.0);
    assert_eq!(measure_slowdown(1, 60_000), 2.0);
    assert_eq!(measure_slowdown(30, 200), 10.0);
    assert_eq!(measure_slowdown(30, 20), 1.0);
}

#[test]
fn bundles_of_one_tick_share_a_bounded_batch_that_reports_each() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |_| {});
    let payment = network.create_payment(0).bytes().clone();
    let [empty, valid] = [0, 20].map(|count| {
        Bundle::sign(
            &network.config,
            &network.wallet_key,
            0,
            false,
            vec![payment.clone(); count],
        )
    });
    let create_job =
        |bundle: &Bundle| Job::verify_bundle(network.config.clone(), bundle.clone(), Unreferenced);
    let mut scheduler = JobScheduler::new(4);
    for bundle in [&empty, &valid, &valid, &valid, &valid, &valid] {
        assert!(scheduler.start_job(START).is_none());
        scheduler.add_job(START, create_job(bundle));
    }
    let result =
        crate::testing::run_job(&MemoryStore::default(), scheduler.start_job(START).unwrap());
    let JobResult::Diffusion(DiffusionJobResult::BundlesVerified(results)) = result else {
        panic!("unexpected result {result:?}");
    };
    let verdicts = results.iter().map(|(hash, result)| (*hash, result.is_ok()));
    let expected = iter::once((empty.hash(), false)).chain([(valid.hash(), true); 4]);
    assert_eq!(Vec::from_iter(verdicts), Vec::from_iter(expected));
    assert_eq!(run_jobs(&mut scheduler, 9).len(), 1);

    scheduler.add_job(START, create_job(&valid));
    assert!(scheduler.start_job(START).is_none());
    scheduler.handle_tick();
    assert!(scheduler.start_job(START).is_some());
}

#[test]
fn signature_batches_grow_with_the_load_up_to_a_bound() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |_| {});
    let payments = vec![network.create_payment(0).bytes().clone(); 31];
    let bundle = Bundle::sign(&network.config, &network.wallet_key, 0, false, payments);
    for (bundles_per_tick, expected_count) in [(1, 1), (12, 12), (100, 32)] {
        let (mut scheduler, mut max_count) = (JobScheduler::new(4), 0);
        for _ in 0..40 {
            for _ in 0..bundles_per_tick {
                let job = Job::verify_bundle(network.config.clone(), bundle.clone(), Unreferenced);
                scheduler.add_job(START, job);
            }
            scheduler.handle_tick();
            while let Some(job) = scheduler.start_job(START) {
                scheduler.finish_job(START, job.worker);
                max_count = job.split().count().max(max_count);
            }
        }
        assert_eq!(max_count, expected_count);
    }
}

#[test]
fn more_cores_run_more_bulk_jobs_at_once() {
    for (core_count, expected_count) in [(1, 2), (4, 2), (8, 4), (64, 8)] {
        let mut scheduler = JobScheduler::new(core_count);
        for _ in 0..10 {
            scheduler.add_job(START, Job::new("job", Unreferenced, MAX_BATCH_COST, |_| ()));
        }
        let jobs = iter::from_fn(|| scheduler.start_job(START));
        assert_eq!(jobs.count(), expected_count);
    }
}
