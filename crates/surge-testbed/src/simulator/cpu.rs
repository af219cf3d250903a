//! The cores of one host, which the threads of its node share in proportion to their weights.

#[cfg(test)]
mod tests;

use std::{collections::VecDeque, time::Duration};

use surge_consensus::Timestamp;

use super::event_queue::NEVER;

/// Linux divides a thread's weight by this factor for each nice level.
const NICE_WEIGHT_FACTOR: f64 = 1.25;

/// A thread of a [`Cpu`].
#[derive(Clone, Copy)]
pub struct ThreadId(usize);

struct Thread<T> {
    weight: f64,
    /// The remaining CPU time in microseconds of each task, and what it yields.
    tasks: VecDeque<(f64, Option<T>)>,
    /// The share of a core that the first task gets.
    speed: f64,
}

/// Runs the tasks of each thread in order. A thread uses at most one core.
pub struct Cpu<T> {
    core_count: f64,
    threads: Vec<Thread<T>>,
    /// The indexes of the threads with tasks, by descending weight.
    runnable: Vec<usize>,
    update_time: Timestamp,
    next_finish_time: Timestamp,
    used_us: f64,
}

impl<T> Cpu<T> {
    pub fn new(now: Timestamp, core_count: f64) -> Self {
        Self {
            core_count,
            threads: Vec::new(),
            runnable: Vec::new(),
            update_time: now,
            next_finish_time: NEVER,
            used_us: 0.0,
        }
    }

    pub fn add_thread(&mut self, nice: i32) -> ThreadId {
        self.threads.push(Thread {
            weight: libm::pow(NICE_WEIGHT_FACTOR, f64::from(-nice)),
            tasks: VecDeque::new(),
            speed: 0.0,
        });
        ThreadId(self.threads.len() - 1)
    }

    /// A `core_count` of 0 suspends all threads.
    pub fn set_core_count(&mut self, now: Timestamp, core_count: f64) {
        self.advance_time(now);
        self.core_count = core_count;
        self.assign_speeds();
    }

    /// Queues a task that needs `cost` of CPU time, and then yields `output`.
    pub fn add_task(&mut self, now: Timestamp, id: ThreadId, cost: Duration, output: Option<T>) {
        self.advance_time(now);
        let (thread, cost_us) = (&mut self.threads[id.0], cost.as_nanos() as f64 / 1e3);
        let (weight, was_idle) = (thread.weight, thread.tasks.is_empty());
        match thread.tasks.back_mut() {
            Some(last @ (_, None)) => *last = (last.0 + cost_us, output),
            _ => thread.tasks.push_back((cost_us, output)),
        }
        if was_idle {
            let is_heavier = |&index: &usize| self.threads[index].weight > weight;
            let position = self.runnable.partition_point(is_heavier);
            self.runnable.insert(position, id.0);
        }
        self.assign_speeds();
    }

    pub fn is_busy(&self, id: ThreadId) -> bool {
        !self.threads[id.0].tasks.is_empty()
    }

    /// Returns when the next task finishes.
    pub fn get_next_time(&self) -> Timestamp {
        self.next_finish_time
    }

    /// Returns the CPU time that all threads have used.
    pub fn get_used_time(&self) -> Duration {
        Duration::from_micros(self.used_us as u64)
    }

    /// Ends the task that is due at [`Self::get_next_time`], and returns its output.
    pub fn finish_task(&mut self) -> Option<T> {
        let (position, finish_time) = self.find_next_task()?;
        self.advance_time(finish_time);
        let tasks = &mut self.threads[self.runnable[position]].tasks;
        let (_, output) = tasks.pop_front()?;
        if tasks.is_empty() {
            self.runnable.remove(position);
        }
        self.assign_speeds();
        output
    }

    fn advance_time(&mut self, now: Timestamp) {
        let elapsed_us = (now.0 - std::mem::replace(&mut self.update_time, now).0) as f64;
        for &index in &self.runnable {
            let thread = &mut self.threads[index];
            let used_us = (thread.speed * elapsed_us).min(thread.tasks[0].0);
            thread.tasks[0].0 -= used_us;
            self.used_us += used_us;
        }
    }

    /// Divides the cores by weight. What exceeds one core goes to the lighter threads.
    fn assign_speeds(&mut self) {
        let weights = self
            .runnable
            .iter()
            .map(|&index| self.threads[index].weight);
        let (mut remaining_weight, mut remaining_cores) = (weights.sum::<f64>(), self.core_count);
        for &index in &self.runnable {
            let thread = &mut self.threads[index];
            thread.speed = (remaining_cores * thread.weight / remaining_weight).min(1.0);
            remaining_weight -= thread.weight;
            remaining_cores -= thread.speed;
        }
        self.next_finish_time = self.find_next_task().map_or(NEVER, |(_, time)| time);
    }

    /// Returns the position in `runnable` of the thread that finishes a task first, and the time.
    fn find_next_task(&self) -> Option<(usize, Timestamp)> {
        let finish_times = self.runnable.iter().map(|&index| {
            let thread = &self.threads[index];
            let duration_us = (thread.tasks[0].0 / thread.speed).ceil() as u64;
            Timestamp(self.update_time.0.saturating_add(duration_us))
        });
        finish_times.enumerate().min_by_key(|&(_, time)| time)
    }
}
