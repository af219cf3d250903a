//! A bounded queue in front of standard error, so that a stalled reader of the log blocks no thread.

use std::{
    io::{self, Write},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

/// About a megabyte, or an hour of the default log.
const MAX_QUEUED_LINE_COUNT: usize = 4096;
/// Longest time for which an ending process waits for the reader.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static STANDARD_ERROR: OnceLock<LogQueue> = OnceLock::new();

#[derive(Default)]
struct LineCounts {
    unwritten: AtomicUsize,
    dropped: AtomicU64,
}

/// Takes one line per write. It drops the line if the queue is full or the output fails.
pub struct LogQueue {
    lines: mpsc::SyncSender<Vec<u8>>,
    counts: Arc<LineCounts>,
}

impl LogQueue {
    /// Returns the process's queue for standard error. The first call starts its thread, and routes
    /// panic messages through it: a panic that waits for the reader would never abort the process.
    pub fn install() -> &'static Self {
        STANDARD_ERROR.get_or_init(|| {
            std::panic::set_hook(Box::new(|info| {
                let (thread, backtrace) = (thread::current(), std::backtrace::Backtrace::capture());
                let name = thread.name().unwrap_or_default();
                print_last_line(&format!("thread '{name}' {info}\n{backtrace}"));
            }));
            Self::spawn(io::stderr())
        })
    }

    fn spawn(output: impl Write + Send + 'static) -> Self {
        let (lines, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let counts = Arc::<LineCounts>::default();
        let thread_counts = counts.clone();
        thread::Builder::new()
            .name("log".into())
            .spawn(move || write_lines(&receiver, output, &thread_counts))
            .expect("a starting process can create a thread");
        Self { lines, counts }
    }

    fn push_line(&self, line: Vec<u8>) {
        self.counts.unwritten.fetch_add(1, Ordering::Relaxed);
        if self.lines.try_send(line).is_err() {
            self.counts.unwritten.fetch_sub(1, Ordering::Relaxed);
            self.counts.dropped.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn wait_until_written(&self, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        while self.counts.unwritten.load(Ordering::Relaxed) > 0 && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Logs the number of dropped lines whenever the output has caught up after a loss.
fn write_lines(lines: &mpsc::Receiver<Vec<u8>>, mut output: impl Write, counts: &LineCounts) {
    let mut reported_count = 0;
    for line in lines {
        let is_written = output.write_all(&line).is_ok();
        let failure_count = u64::from(!is_written);
        let dropped_count = counts.dropped.fetch_add(failure_count, Ordering::Relaxed);
        let is_last = counts.unwritten.load(Ordering::Relaxed) == 1;
        if is_written && is_last && dropped_count > reported_count {
            let line_count = dropped_count - reported_count;
            tracing::warn!(line_count, "dropped log lines that the output did not take");
            reported_count = dropped_count;
        }
        counts.unwritten.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Waits until the queued lines are written, but at most a second. Call it before the process ends.
pub fn flush_log() {
    if let Some(queue) = STANDARD_ERROR.get() {
        queue.wait_until_written(FLUSH_TIMEOUT);
    }
}

/// Prints `text` on standard error, after the queued lines if there is a queue, and flushes it.
pub fn print_last_line(text: &str) {
    match STANDARD_ERROR.get() {
        Some(queue) => queue.push_line(format!("{text}\n").into()),
        None => eprintln!("{text}"),
    }
    flush_log();
}

pub(crate) fn count_dropped_lines() -> u64 {
    let queue = STANDARD_ERROR.get();
    queue.map_or(0, |queue| queue.counts.dropped.load(Ordering::Relaxed))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn every_line_is_written_whole_and_in_order_or_counted_as_dropped() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::spawn(writer);
        let line_count = 4 * MAX_QUEUED_LINE_COUNT;
        for index in 0..line_count {
            queue.push_line(format!("{index:0200}\n").into());
        }
        let dropped_count = queue.counts.dropped.load(Ordering::Relaxed) as usize;
        drop(queue);
        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let indexes = Vec::from_iter(lines.map(|line| line.parse::<usize>().unwrap()));
        assert!(indexes.is_sorted() && indexes.len() >= MAX_QUEUED_LINE_COUNT);
        assert!(dropped_count > 0);
        assert_eq!(indexes.len() + dropped_count, line_count);
    }

    #[test]
    fn line_that_the_output_refuses_counts_as_dropped() {
        let queue = LogQueue::spawn(io::Cursor::new([0; 4]));
        for line in ["one\n", "two\n", "three\n"] {
            queue.push_line(line.into());
        }
        queue.wait_until_written(Duration::from_secs(60));
        assert_eq!(queue.counts.dropped.load(Ordering::Relaxed), 2);
    }
}
