use std::time::Duration;

use super::*;

fn create_task() -> (Task, Arc<AtomicBool>) {
    let is_stopped = Arc::<AtomicBool>::default();
    let task = Task {
        parent_hash: BlockHash::default(),
        start_time: Timestamp::default(),
        draft: None,
        running_job_count: 1,
        lacks_parent_state: false,
        is_stopped: is_stopped.clone(),
    };
    (task, is_stopped)
}

#[test]
fn selection_stops_before_its_deadline() {
    let (task, is_stopped) = create_task();
    let get_time = |elapsed_ms| task.start_time + Duration::from_millis(elapsed_ms);
    for (elapsed_ms, expected) in [(399, false), (400, true)] {
        task.limit_selection(get_time(elapsed_ms), get_time(600));
        assert_eq!(is_stopped.load(Ordering::Relaxed), expected);
    }
}

#[test]
fn selection_stops_when_its_task_is_dropped() {
    let (task, is_stopped) = create_task();
    drop(task);
    assert!(is_stopped.load(Ordering::Relaxed));
}
