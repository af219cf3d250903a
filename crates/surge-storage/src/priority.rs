//! Scheduling priority of threads.

/// Adds `nice_increment` to the nice value of the calling thread. Only Linux has one per thread.
pub fn lower_thread_priority(nice_increment: i32) {
    use rustix::process::{getpid, getpriority_process, setpriority_process};
    // Relative to the main thread, because a thread inherits the value of its creator.
    if cfg!(target_os = "linux")
        && let Err(error) = getpriority_process(Some(getpid()))
            .and_then(|nice| setpriority_process(None, nice + nice_increment))
    {
        tracing::warn!(%error, nice_increment, "cannot lower the priority of a thread");
    }
}
