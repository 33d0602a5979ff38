//! Backs off when too many senders share a link.
//!
//! A driver polls only when the last frame has left, so a late poll shows how long that frame waited for the air. If
//! little was heard while it waited, others' frames collided. If it waited a whole round, dozens are sending. A liar can
//! fake neither without really jamming. The gap between a stream's frames then grows, and otherwise it halves.

use super::tuning::Timing;
use crate::Uptime;

/// The memory of the averages, in frames.
const MEMORY_FRAMES: u64 = 8;
/// The air counts as wasted if the waits are this many times what was heard in them. Ordinary loss stays below it.
const WASTED_RATIO: u64 = 3;

#[derive(Default)]
pub struct Contention {
    /// When the last frame was handed over, and its airtime, until the driver has polled again.
    pending: Option<(Uptime, u64)>,
    /// The least that a frame has taken to leave, in airtimes. It is over one on a radio that is slower than it was said
    /// to be or has a duty cycle, and only a wait beyond it is contention, as in LEDBAT (RFC 6817).
    base: Option<f64>,
    waited_us: u64,
    heard_us: u64,
}

impl Contention {
    /// When to be polled, even with nothing to send.
    pub fn poll_at(&self) -> Option<Uptime> {
        self.pending.map(|(at, airtime_us)| at + airtime_us)
    }

    /// Whether the radio has never sent at even a quarter of the link's rate.
    pub fn is_slow_radio(&self) -> bool {
        self.base.is_some_and(|base| base > 4.0)
    }

    pub fn sent(&mut self, now: Uptime, airtime_us: u64) {
        self.pending = Some((now, airtime_us.max(1)));
    }

    pub fn heard(&mut self, airtime_us: impl FnOnce() -> u64) {
        if self.pending.is_some() {
            self.heard_us += airtime_us();
        }
    }

    /// If a frame of symbols has just left, returns how long congestion held it up, or zero.
    pub fn polled(&mut self, now: Uptime, timing: &Timing) -> Option<u64> {
        let (sent_at, airtime_us) = self.pending.take()?;
        let airtimes = now.since(sent_at) as f64 / airtime_us as f64;
        let base = *self.base.insert(self.base.map_or(airtimes, |base| base.min(airtimes)).max(1.0));
        // A host that was paused has not waited for the air.
        let wait_us = (((airtimes - base) * airtime_us as f64) as u64).min(timing.round_us());
        self.waited_us += wait_us;
        let is_wasted =
            wait_us > timing.slot_us + timing.round_trip_us && self.waited_us > WASTED_RATIO * self.heard_us;
        self.waited_us -= self.waited_us / MEMORY_FRAMES;
        self.heard_us -= self.heard_us / MEMORY_FRAMES;
        Some(if is_wasted || wait_us == timing.round_us() { wait_us } else { 0 })
    }
}

/// The gap after a frame whose verdict was `congested_us`.
pub fn next_gap_us(gap_us: u64, congested_us: u64, timing: &Timing) -> u64 {
    if congested_us == 0 { gap_us / 2 } else { (2 * gap_us + congested_us).min(timing.longest_floor_us() / 4) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::node::{LinkConfig, LinkKind, Path};

    /// The gap after frames that have each waited `wait_us`, of which `heard_us` were others' frames.
    fn gap_after(waits: &[(u64, u64)]) -> u64 {
        let config = LinkConfig { kind: LinkKind::Shared, rate_bps: 3_000_000, mtu: 1400, frame_overhead: 60 };
        let (timing, mut contention) = (Timing::new(config, Path::default()), Contention::default());
        waits.iter().flat_map(|wait| [*wait; 20]).fold(0, |gap_us, (wait_us, heard_us)| {
            contention.sent(Uptime(0), 4000);
            contention.heard(|| heard_us);
            next_gap_us(gap_us, contention.polled(Uptime(4000 + wait_us), &timing).unwrap(), &timing)
        })
    }

    #[test]
    fn a_duty_cycle_is_not_contention_but_a_crowd_of_senders_is() {
        assert_eq!(gap_after(&[(126_000, 0)]), 0);
        assert!(gap_after(&[(0, 0), (200_000, 200_000)]) > 1_000_000);
    }

    proptest! {
        #[test]
        fn only_waits_that_are_mostly_collisions_open_a_gap(wait_us in 10_000..100_000u64, forged_us in 0..1_000_000u64) {
            let (idle, colliding) = ((0, 0), (wait_us, wait_us / 5));
            prop_assert_eq!(gap_after(&[idle, (4000, forged_us), (wait_us, wait_us / 2)]), 0);
            prop_assert!(gap_after(&[idle, colliding]) >= 10 * wait_us);
            prop_assert!(gap_after(&[idle, colliding, idle]) < 100);
        }
    }
}
