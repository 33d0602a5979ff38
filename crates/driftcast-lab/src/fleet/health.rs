//! How well a host kept up. None of this is the scenario's own loss.

use std::fmt;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use serde::{Deserialize, Serialize};

use crate::scenario::seconds;

/// A host takes a step at its due time if it is at most this late, in scenario time. Beyond that it takes the step
/// at a later time, so lateness costs airtime and shows in the scores.
pub const SLACK_US: u64 = 50_000;
/// A real device has cores of its own. On a host a task may wait behind other devices' tasks, and is late if it waits
/// longer than this, in scenario time.
const TASK_SLACK_US: u64 = 1_000_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    pub devices: usize,
    pub daemons: usize,
    /// Frames to send or deliver, and timers.
    pub steps: u64,
    /// Steps that were taken more than [`SLACK_US`] after they were due.
    pub late_steps: u64,
    /// In scenario time.
    pub worst_lateness_us: u64,
    /// Solves, writes and the like that have finished.
    pub tasks: u64,
    /// Tasks that waited more than [`TASK_SLACK_US`] for a thread.
    pub late_tasks: u64,
    pub worst_task_wait_us: u64,
    pub frames_delivered: u64,
    /// Frames that the link model took: the scenario's loss, and the intake cap.
    pub frames_lost_by_scenario: u64,
    /// Frames to and from other hosts.
    pub frames_sent: u64,
    pub frames_received: u64,
    /// Frames that came too late, or faster than the host or a daemon could take them.
    pub frames_dropped: u64,
    /// Real seconds from the start of the devices on.
    pub real_s: f64,
    pub cpu_s: f64,
    pub peak_memory_bytes: u64,
}

/// The CPU seconds and the peak memory of this process.
pub fn usage() -> (f64, u64) {
    getrusage(UsageWho::RUSAGE_SELF).map_or((0.0, 0), |usage| {
        let cpu_us = (usage.user_time() + usage.system_time()).num_microseconds();
        let unit = if cfg!(target_vendor = "apple") { 1 } else { 1024 };
        (cpu_us as f64 / 1e6, usage.max_rss() as u64 * unit)
    })
}

impl Health {
    pub fn note_step(&mut self, lateness_us: u64) {
        self.steps += 1;
        self.late_steps += u64::from(lateness_us > SLACK_US);
        self.worst_lateness_us = self.worst_lateness_us.max(lateness_us);
    }

    pub fn note_task(&mut self, wait_us: u64) {
        self.tasks += 1;
        self.late_tasks += u64::from(wait_us > TASK_SLACK_US);
        self.worst_task_wait_us = self.worst_task_wait_us.max(wait_us);
    }

    /// Adds another life of the same host, or another host. Devices and peaks take the larger value.
    pub fn add(&mut self, other: &Self) {
        self.devices = self.devices.max(other.devices);
        self.daemons = self.daemons.max(other.daemons);
        self.steps += other.steps;
        self.late_steps += other.late_steps;
        self.worst_lateness_us = self.worst_lateness_us.max(other.worst_lateness_us);
        self.tasks += other.tasks;
        self.late_tasks += other.late_tasks;
        self.worst_task_wait_us = self.worst_task_wait_us.max(other.worst_task_wait_us);
        self.frames_delivered += other.frames_delivered;
        self.frames_lost_by_scenario += other.frames_lost_by_scenario;
        self.frames_sent += other.frames_sent;
        self.frames_received += other.frames_received;
        self.frames_dropped += other.frames_dropped;
        self.real_s += other.real_s;
        self.cpu_s += other.cpu_s;
        self.peak_memory_bytes = self.peak_memory_bytes.max(other.peak_memory_bytes);
    }

    /// Whether under 1% of the steps and of the tasks were late.
    pub fn kept_up(&self) -> bool {
        self.late_steps * 100 <= self.steps && self.late_tasks * 100 <= self.tasks
    }

    pub fn lateness(&self) -> String {
        let share = |what, late: u64, all: u64, worst_us| {
            let percent = late as f64 * 100.0 / all.max(1) as f64;
            format!("{percent:.3}% of {what} late, by {:.3} s at worst", seconds(worst_us))
        };
        let steps = share("steps", self.late_steps, self.steps, self.worst_lateness_us);
        format!("{steps}; {}", share("tasks", self.late_tasks, self.tasks, self.worst_task_wait_us))
    }

    pub fn cores(&self) -> f64 {
        self.cpu_s / self.real_s.max(f64::MIN_POSITIVE)
    }
}

impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "frames: {} delivered, {} lost by the scenario",
            self.frames_delivered, self.frames_lost_by_scenario
        )?;
        writeln!(
            f,
            "emulator: {} frames sent between hosts, {} received, {} dropped as late; {}",
            self.frames_sent,
            self.frames_received,
            self.frames_dropped,
            self.lateness(),
        )?;
        write!(
            f,
            "a host: up to {} devices, {:.2} cores on average, up to {} MB",
            self.devices,
            self.cores(),
            self.peak_memory_bytes / 1_000_000
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_whose_tasks_queue_has_not_kept_up_though_every_step_is_on_time() {
        let (mut first_life, mut second_life) = (Health::default(), Health::default());
        for _ in 0..98 {
            first_life.note_step(SLACK_US);
            first_life.note_task(TASK_SLACK_US);
        }
        assert!(first_life.kept_up());
        second_life.note_task(90_000_000);
        second_life.note_task(2_000_000);
        first_life.add(&second_life);
        assert!(!first_life.kept_up());
        assert!(first_life.lateness().ends_with("2.000% of tasks late, by 90.000 s at worst"));
    }
}
