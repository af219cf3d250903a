use super::*;

const COST: Duration = Duration::from_millis(100);

/// Runs one task of `COST` on a thread of each nice value. Returns their finish times in ms.
fn run_threads(core_count: f64, nice_values: &[i32]) -> Vec<u64> {
    let mut cpu = Cpu::new(Timestamp(0), core_count);
    for (index, &nice) in nice_values.iter().enumerate() {
        let thread = cpu.add_thread(nice);
        cpu.add_task(Timestamp(0), thread, COST, Some(index));
    }
    let mut times_ms = vec![0; nice_values.len()];
    while cpu.get_next_time() != NEVER {
        let time_ms = cpu.get_next_time().0 / 1_000;
        times_ms[cpu.finish_task().unwrap()] = time_ms;
    }
    times_ms
}

#[test]
fn threads_share_the_cores_by_weight_and_use_at_most_one_each() {
    assert_eq!(run_threads(4.0, &[0, 5]), [100, 100]);
    assert_eq!(run_threads(0.25, &[0]), [400]);
    assert_eq!(run_threads(1.0, &[0, 0]), [200, 200]);
    assert_eq!(run_threads(1.0, &[5, 0]), [200, 132]);
    assert_eq!(run_threads(2.0, &[5, 0, 5]), [150, 100, 150]);
}

#[test]
fn a_change_of_the_core_count_applies_to_running_tasks() {
    let mut cpu = Cpu::new(Timestamp(0), 1.0);
    let thread = cpu.add_thread(0);
    cpu.add_task(Timestamp(0), thread, COST, Some(()));
    cpu.set_core_count(Timestamp(50_000), 0.0);
    assert_eq!(cpu.get_next_time(), NEVER);
    cpu.set_core_count(Timestamp(1_000_000), 0.5);
    assert_eq!(cpu.get_next_time(), Timestamp(1_100_000));
}
