//! A node's timer table: one deadline for each reason to wake, as in quinn's `TimerTable`. Links keep their own.

use crate::Uptime;

/// How long work that the store refused waits before it is tried again.
pub const RETRY_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug)]
pub enum Timer {
    /// The stored files are due for their regular check.
    Scrub,
    /// A waiting head may have its signature checked.
    Verify,
    /// A journal is due to be written, or the memory of partial payloads to be reviewed.
    Journal,
    /// What has been written to the cache is due to be made durable.
    Sync,
    /// Work that the store refused is tried again.
    Retry,
    /// The store may now be able to read what it has kept back.
    Reread,
    /// A release that has room under the storage cap may have stalled.
    Turn,
    /// A barred payload may be fetched again, or a rejected bundle checked again.
    Setback,
    /// A fountain's description has come, its symbols are due to be saved, or its next edition to be drafted.
    Fountain,
    /// A scheduled release is due, or a staged one has been awaited for long enough.
    Rollout,
    /// The time that has been counted towards a schedule's date is due to be saved.
    Countdown,
    /// A heartbeat or a setback has just come, and the next wake acts on it.
    Soon,
}

#[derive(Default)]
pub struct Timers([Option<Uptime>; Timer::Soon as usize + 1]);

impl Timers {
    pub fn get(&self, timer: Timer) -> Option<Uptime> {
        self.0[timer as usize]
    }

    /// Replaces the deadline. `None` stops the timer.
    pub fn set(&mut self, timer: Timer, at: impl Into<Option<Uptime>>) {
        self.0[timer as usize] = at.into();
    }

    /// Brings the deadline forward to `at`, and never puts it off.
    pub fn set_by(&mut self, timer: Timer, at: impl Into<Option<Uptime>>) {
        self.set(timer, self.get(timer).into_iter().chain(at.into()).min());
    }

    /// Stops the timer if it is due, and says whether it was.
    pub fn take_due(&mut self, timer: Timer, now: Uptime) -> bool {
        self.0[timer as usize].take_if(|at| *at <= now).is_some()
    }

    /// The earliest deadline.
    pub fn next(&self) -> Uptime {
        self.0.iter().flatten().copied().min().unwrap_or(Uptime(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_only_brought_forward_and_fires_once() {
        let mut timers = Timers::default();
        timers.set(Timer::Scrub, Uptime(100));
        for at in [Some(Uptime(30)), Some(Uptime(20)), Some(Uptime(40)), None] {
            timers.set_by(Timer::Retry, at);
        }
        assert_eq!(timers.next(), Uptime(20));
        assert_eq!([19, 20, 21].map(|now| timers.take_due(Timer::Retry, Uptime(now))), [false, true, false]);
        assert_eq!(timers.next(), Uptime(100));
    }
}
