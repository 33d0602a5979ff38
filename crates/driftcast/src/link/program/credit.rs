//! How many frames a program may be sent.
//!
//! Credit is lost whenever a modem's answer is. So when none has come for long, one frame goes without it, like TCP's
//! window probe (RFC 9293). The next credit pays for that frame, so credit that was only late leaves no queue behind.

use driftcast_core::Uptime;

use super::Description;

/// Credit is overdue after this many times a full frame's airtime and a round trip.
const PATIENCE_EXCHANGES: u64 = 4;
const LEAST_PATIENCE_US: u64 = 10_000_000;
/// The wait doubles with each probe that is not paid for, up to this many times.
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct Credit {
    frames: u32,
    /// Frames that were sent without credit, and have not been paid for.
    probes: u32,
    /// Set when credit has paid for probes and left nothing. If no more follows, the rest was lost.
    is_answering: bool,
    /// The last frame or credit.
    waiting_since: Uptime,
}

impl Credit {
    pub fn add(&mut self, now: Uptime, frames: u32) {
        let paid = frames.min(self.probes);
        (self.probes, self.frames) = (self.probes - paid, self.frames.saturating_add(frames - paid));
        if frames > 0 {
            (self.is_answering, self.waiting_since) = (paid == frames, now);
        }
    }

    /// Starts the wait for credit afresh.
    pub fn wait_from(&mut self, now: Uptime) {
        self.waiting_since = now;
    }

    pub fn spend(&mut self, now: Uptime) {
        match (self.frames, std::mem::take(&mut self.is_answering)) {
            (1.., _) => self.frames -= 1,
            (0, true) => self.probes = 0,
            (0, false) => self.probes += 1,
        }
        self.waiting_since = now;
    }

    pub fn ready_at(&self, medium: &Description) -> Uptime {
        if self.frames > 0 { Uptime(0) } else { self.patience_ends_at(medium) }
    }

    pub fn patience_ends_at(&self, medium: &Description) -> Uptime {
        let airtime_us = (medium.mtu + medium.overhead_bytes) as u64 * 8_000_000 / medium.rate_bps;
        let exchange_us = airtime_us + medium.round_trip.map_or(0, |time| time.as_micros() as u64);
        let doublings = if self.is_answering { 0 } else { self.probes.min(MAX_DOUBLINGS) };
        self.waiting_since + ((PATIENCE_EXCHANGES * exchange_us).max(LEAST_PATIENCE_US) << doublings)
    }

    pub fn is_overdue(&self) -> bool {
        self.probes > 0 && !self.is_answering
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use driftcast_core::node::LinkKind;

    use super::*;

    const MEDIUM: Description =
        Description { kind: LinkKind::SendOnly, mtu: 500, rate_bps: 4_000, overhead_bytes: 0, round_trip: None };

    /// Keeps a modem busy for an hour. It takes a second for each frame, unless `fate` gives another time, or says that
    /// its answer is lost. Returns the frames sent in the last minute, the queue at the end, and the seconds of warning.
    fn run(fate: impl Fn(u64) -> (u64, bool)) -> (usize, usize, usize) {
        let (mut credit, mut queue, mut late_frames, mut warned_s) = (Credit::default(), VecDeque::new(), 0, 0);
        credit.add(Uptime(0), 1);
        for now_s in 0..3_600 {
            let now = Uptime(now_s * 1_000_000);
            while let Some((_, is_answered)) = queue.pop_front_if(|(done_s, _)| *done_s <= now_s) {
                credit.add(now, u32::from(is_answered));
            }
            while credit.ready_at(&MEDIUM) <= now {
                credit.spend(now);
                let (start_s, (takes_s, is_answered)) = (queue.back().map_or(now_s, |last| last.0), fate(now_s));
                queue.push_back((start_s + takes_s, is_answered));
                late_frames += usize::from(now_s >= 3_540);
            }
            warned_s += usize::from(credit.is_overdue());
        }
        (late_frames, queue.len(), warned_s)
    }

    #[test]
    fn a_modem_that_loses_answers_gets_its_whole_rate_back() {
        for lost_s in [1, 30, 1_000] {
            let (late_frames, queued, warned_s) = run(|now_s| (1, !(100..100 + lost_s).contains(&now_s)));
            assert_eq!((late_frames, queued), (60, 1));
            assert!(warned_s as u64 + 10 >= lost_s, "{warned_s} s of warning");
        }
    }

    #[test]
    fn credit_that_is_only_late_leaves_no_queue() {
        let (late_frames, queued, _) = run(|now_s| (if now_s % 500 == 100 { 200 } else { 1 }, true));
        assert_eq!((late_frames, queued), (60, 1));
    }
}
