//! Keeps one frame waiting in a KISS modem behind the one on the air, and no more. It has no I/O.
//!
//! Frames are paced by an estimate of the air rate. Now and then the modem is asked what it has queued, at a moment
//! when just the last frame should be waiting, and the answer corrects the estimate as in a phase-locked loop.

use driftcast_core::Uptime;
use driftcast_core::node::Path;

/// The frames between queries: at first, their growth while answers agree with the estimate, and at most.
const FIRST_QUERY_GAP_FRAMES: u32 = 2;
const QUERY_GAP_GROWTH: u32 = 4;
const MAX_QUERY_GAP_FRAMES: u32 = 16;
/// A modem that has left this many queries in a row unanswered is paced by the link's rate alone. It may only be
/// starting, so it is still asked after every [`MAX_QUERY_GAP_FRAMES`], though no answer is waited for.
const MAX_UNANSWERED: u32 = 3;
const ANSWER_WITHIN_US: u64 = 2_000_000;
/// A modem that is behind is asked again within these limits.
const FIRST_RECHECK_US: u64 = 10_000;
const LAST_RECHECK_US: u64 = 2_000_000;
/// It is still given a frame this often, since on some lines another station can answer in its place.
const LONGEST_HOLD_US: u64 = 30_000_000;
/// With KISS's usual settings, about how long a modem listens to a clear channel, and then sends a preamble.
const CHANNEL_ACCESS_US: u64 = 500_000;
const KEY_UP_US: u64 = 300_000;
/// A radio hears nothing while it sends, and nobody else can speak. So on a two-way link it pauses after this long and
/// this many frames, as AX.25 does after a window.
const BURST_US: u64 = 6_000_000;
const BURST_FRAMES: u64 = 7;
const MIN_RATE_BPS: f64 = 100.0;

pub struct Backlog {
    rate_bps: f64,
    ceiling_bps: f64,
    /// The last frame's bytes, and when it should start and end on the air.
    last_bytes: u64,
    starts_at: Uptime,
    ends_at: Uptime,
    longest_bytes: u64,
    /// Whether the last frame had to wait for the one before.
    is_streaming: bool,
    was_behind: bool,
    /// When the transmitter was last idle; `None` on a beam, which never pauses.
    burst_from: Option<Uptime>,
    /// The frames since the last answer, while each has had to wait for the one before.
    streamed_frames: u32,
    query_gap_frames: u32,
    ask_at: Option<Uptime>,
    /// Set while the modem is behind, and nothing more is written.
    recheck_us: Option<u64>,
    /// When a frame may pass even so.
    held_until: Uptime,
    /// The last answer, and whether answers have grown during the hold. The modem then keeps what passes, so only urgent
    /// frames do.
    queued_bytes: u64,
    is_blocked: bool,
    unanswered: u32,
    has_answered: bool,
    /// The frames since the last query to a modem that does not answer.
    unasked_frames: u32,
}

impl Backlog {
    /// With no `first_rate_bps`, the modem is never asked.
    pub fn new(now: Uptime, first_rate_bps: Option<u64>, ceiling_bps: u64, is_two_way: bool) -> Self {
        Self {
            rate_bps: first_rate_bps.unwrap_or(ceiling_bps).min(ceiling_bps) as f64,
            ceiling_bps: ceiling_bps as f64,
            last_bytes: 0,
            longest_bytes: 0,
            starts_at: now,
            ends_at: now,
            is_streaming: false,
            was_behind: false,
            burst_from: is_two_way.then_some(now),
            streamed_frames: 0,
            query_gap_frames: FIRST_QUERY_GAP_FRAMES,
            ask_at: first_rate_bps.map(|_| now),
            recheck_us: None,
            held_until: now,
            queued_bytes: 0,
            is_blocked: false,
            unanswered: 0,
            has_answered: false,
            unasked_frames: 0,
        }
    }

    /// What the node should know of the radio, if the modem answers queries. Each way, a frame waits for the channel,
    /// for the transmitter and for the frame before it.
    pub fn path(&self) -> Option<Path> {
        let round_trip_us = 2 * (CHANNEL_ACCESS_US + KEY_UP_US + self.airtime_us(self.longest_bytes));
        let path = Path { rate_bps: Some(self.rate_bps as u64), round_trip_us: Some(round_trip_us), mtu: None };
        self.has_answered.then_some(path)
    }

    /// When the modem can take a frame; `None` until it has answered, or failed to.
    pub fn ready_at(&self) -> Option<Uptime> {
        let is_awaited = if self.has_answered { self.unanswered > 0 } else { self.unanswered == 1 };
        let burst_us = BURST_US.max(self.airtime_us(BURST_FRAMES * self.longest_bytes));
        let must_pause = self.burst_from.is_some_and(|from| self.ends_at.since(from) > burst_us);
        let at = if must_pause { self.ends_at + CHANNEL_ACCESS_US } else { self.starts_at };
        if self.recheck_us.is_some() {
            self.urgent_at().filter(|_| !self.is_blocked)
        } else {
            (!is_awaited).then_some(at)
        }
    }

    /// When a modem that is behind is given an urgent frame.
    pub fn urgent_at(&self) -> Option<Uptime> {
        self.recheck_us.and(Some(self.held_until))
    }

    pub fn ask_at(&self) -> Option<Uptime> {
        self.ask_at
    }

    pub fn count_frame(&mut self, now: Uptime, bytes: usize) {
        if !self.has_answered {
            self.unasked_frames += u32::from(self.unanswered == MAX_UNANSWERED);
            if self.unasked_frames >= MAX_QUERY_GAP_FRAMES {
                self.ask_at = Some(now);
            }
            return;
        }
        if self.recheck_us.is_some() {
            self.held_until = now + LONGEST_HOLD_US;
            return;
        }
        self.last_bytes = bytes as u64;
        self.longest_bytes = self.longest_bytes.max(self.last_bytes);
        self.starts_at = self.ends_at.max(now);
        self.is_streaming = self.starts_at > now;
        let wait_us = if self.is_streaming { 0 } else { CHANNEL_ACCESS_US + KEY_UP_US };
        self.ends_at = self.starts_at + wait_us + self.airtime_us(self.last_bytes);
        self.streamed_frames += 1;
        if !self.is_streaming {
            (self.streamed_frames, self.query_gap_frames, self.was_behind) = (0, FIRST_QUERY_GAP_FRAMES, false);
            self.burst_from = self.burst_from.and(Some(now));
        }
        self.ask_at = match self.streamed_frames {
            // Another station may hold the channel, and then even a lone frame waits.
            0 => Some(self.ends_at),
            frames => (frames >= self.query_gap_frames).then(|| now + self.starts_at.since(now) / 2),
        };
    }

    /// Whether a query must be written now.
    pub fn take_query(&mut self, now: Uptime) -> bool {
        if self.ask_at.is_none_or(|at| at > now) {
            return false;
        }
        if self.unanswered == MAX_UNANSWERED {
            (self.has_answered, self.recheck_us, self.ask_at) = (false, None, None);
            return std::mem::take(&mut self.unasked_frames) > 0;
        }
        self.unanswered += 1;
        self.ask_at = Some(now + ANSWER_WITHIN_US);
        true
    }

    /// Takes the modem's count of the bytes that it has yet to start sending, if a query awaits it.
    pub fn take_answer(&mut self, now: Uptime, queued_bytes: u64) {
        if self.unanswered == 0 {
            return;
        }
        (self.has_answered, self.unanswered, self.ask_at) = (true, 0, None);
        let frames = f64::from(std::mem::take(&mut self.streamed_frames));
        let expected_bytes = if self.is_streaming { self.last_bytes } else { 0 };
        let excess_bytes = queued_bytes.saturating_sub(expected_bytes);
        let was_held = self.recheck_us.is_some();
        let has_grown = queued_bytes > std::mem::replace(&mut self.queued_bytes, queued_bytes);
        self.is_blocked = was_held && (self.is_blocked || has_grown);
        if frames > 0.0 {
            self.correct_rate(frames, queued_bytes, excess_bytes);
        }
        if excess_bytes > if self.is_streaming && !was_held { self.longest_bytes } else { 0 } {
            // A stream is looked at before the modem can run dry, since it would then have to win the channel again.
            let soon_us = self.airtime_us(excess_bytes.clamp(self.longest_bytes / 2, 4 * self.longest_bytes));
            let recheck_us = self.recheck_us.filter(|_| !self.is_streaming).map_or(soon_us, |last_us| 2 * last_us);
            let recheck_us = recheck_us.clamp(FIRST_RECHECK_US, LAST_RECHECK_US);
            (self.recheck_us, self.ask_at) = (Some(recheck_us), Some(now + recheck_us));
            self.held_until = if was_held { self.held_until } else { now + LONGEST_HOLD_US };
        } else if was_held || excess_bytes > 0 || (queued_bytes == 0 && frames > 0.0) {
            // Whatever is on the air is taken to be half sent.
            let ahead_bytes = if queued_bytes == 0 { 0 } else { excess_bytes + self.longest_bytes / 2 };
            self.starts_at = now + self.airtime_us(ahead_bytes);
            self.ends_at = self.starts_at + self.airtime_us(self.last_bytes / if queued_bytes == 0 { 2 } else { 1 });
            self.recheck_us = None;
        }
    }

    fn correct_rate(&mut self, frames: f64, queued_bytes: u64, excess_bytes: u64) {
        // A modem falls behind once whenever it waits for the channel, but again and again only if it is slower.
        let is_slower = std::mem::replace(&mut self.was_behind, excess_bytes > 0) && excess_bytes > 0;
        let is_faster = queued_bytes == 0 && self.rate_bps < self.ceiling_bps;
        if is_slower {
            // Half a frame's lag is enough to leave a whole one waiting.
            let lag_frames = (excess_bytes as f64 / self.longest_bytes as f64 - 0.5).max(0.0);
            self.scale_rate(frames / (frames + lag_frames));
        } else if is_faster {
            // A modem that is fed too slowly waits for the channel before each frame, which hides that on most queries.
            self.scale_rate(1.5);
        }
        self.query_gap_frames = match excess_bytes {
            0 if !is_faster => self.query_gap_frames * QUERY_GAP_GROWTH,
            bytes if bytes <= self.longest_bytes && !is_slower && !is_faster => self.query_gap_frames * 2,
            _ if is_faster => FIRST_QUERY_GAP_FRAMES,
            _ => self.query_gap_frames / 2,
        }
        .clamp(FIRST_QUERY_GAP_FRAMES, MAX_QUERY_GAP_FRAMES);
    }

    fn scale_rate(&mut self, factor: f64) {
        self.rate_bps = (self.rate_bps * factor).max(MIN_RATE_BPS).min(self.ceiling_bps);
    }

    fn airtime_us(&self, bytes: u64) -> u64 {
        (bytes as f64 * 8e6 / self.rate_bps) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_BYTES: u64 = 250;

    /// Streams to a modem for ten minutes. Returns the share of its airtime that was used, the most frames that waited
    /// in it, and the queries for each frame.
    fn stream(air_bps: u64, busy_s: std::ops::Range<u64>, is_two_way: bool) -> (f64, usize, f64) {
        let (mut backlog, airtime_us) =
            (Backlog::new(Uptime(0), Some(1_200), 100_000, is_two_way), FRAME_BYTES * 8_000_000 / air_bps);
        let (mut starts_us, mut most_waiting, mut queries) = (Vec::<u64>::new(), 0, 0);
        let (mut dice, mut free_us) = (fastrand::Rng::with_seed(air_bps), 0);
        for now in (0..600_000).map(|ms| Uptime(ms * 1_000)) {
            let waiting = starts_us.iter().rev().take_while(|&&at| at > now.0).count();
            most_waiting = most_waiting.max(waiting);
            if backlog.take_query(now) {
                backlog.take_answer(now, waiting as u64 * FRAME_BYTES);
                queries += 1;
            } else if backlog.ready_at().is_some_and(|at| at <= now) {
                backlog.count_frame(now, FRAME_BYTES as usize);
                // An idle modem takes the channel with a chance of a quarter in each tenth of a second.
                let access_us = 100_000 * (1..).find(|_| dice.u8(..4) == 0).unwrap();
                let (start_us, key_up_us) = if free_us > now.0 { (free_us, 0) } else { (now.0 + access_us, KEY_UP_US) };
                let start_us = if busy_s.contains(&(start_us / 1_000_000)) { busy_s.end * 1_000_000 } else { start_us };
                starts_us.push(start_us);
                free_us = start_us + key_up_us + airtime_us;
            }
        }
        let frames = starts_us.len() as f64;
        (frames * airtime_us as f64 / 600e6, most_waiting, f64::from(queries) / frames)
    }

    #[test]
    fn any_air_rate_is_found_and_filled_with_a_short_queue() {
        for air_bps in [300, 1_150, 1_200, 2_400, 9_600, 38_400] {
            let (used, most_waiting, queries) = stream(air_bps, 0..0, false);
            let is_short = most_waiting as u64 <= 5.max(air_bps / 8 / FRAME_BYTES / 2);
            assert!(used > 0.85 && is_short && queries < 0.4, "{air_bps}: {used} {most_waiting} {queries}");
        }
    }

    #[test]
    fn a_channel_that_another_station_holds_stops_the_writing() {
        let (used, most_waiting, _) = stream(9_600, 100..160, false);
        assert!(used > 0.8 && most_waiting <= MAX_QUERY_GAP_FRAMES as usize + 1, "{used} {most_waiting}");
    }

    #[test]
    fn false_answers_are_ignored_unless_asked_for_and_then_only_slow_the_link() {
        for (first_rate_bps, expected) in [(None, 600), (Some(1_200), 19)] {
            let (mut backlog, mut frames) = (Backlog::new(Uptime(0), first_rate_bps, 9_600, true), 0);
            for now in (0..600).map(|second| Uptime(second * 1_000_000)) {
                backlog.take_query(now);
                backlog.take_answer(now, 99_999);
                if backlog.ready_at().is_some_and(|at| at <= now) {
                    backlog.count_frame(now, FRAME_BYTES as usize);
                    frames += 1;
                }
            }
            assert_eq!(frames, expected);
        }
    }

    #[test]
    fn a_two_way_radio_pauses_for_others_and_still_fills_most_of_the_time() {
        for air_bps in [1_200, 9_600] {
            let (used, ..) = stream(air_bps, 0..0, true);
            assert!((0.65..0.97).contains(&used), "{air_bps}: {used}");
        }
    }

    #[test]
    fn a_modem_that_never_answers_is_asked_three_times_and_holds_up_only_the_first_frame() {
        let mut backlog = Backlog::new(Uptime(0), Some(1_200), 9_600, true);
        let seconds = (0..60).map(|second| Uptime(second * 1_000_000));
        let (asked, ready): (Vec<_>, Vec<_>) =
            seconds.map(|now| (backlog.take_query(now), backlog.ready_at().is_some())).unzip();
        assert_eq!([asked, ready].map(|flags| flags.iter().filter(|&&flag| flag).count()), [3, 58]);
    }

    #[test]
    fn a_modem_that_starts_late_or_restarts_is_paced_before_many_frames_wait_in_it() {
        let mut backlog = Backlog::new(Uptime(0), Some(1_200), 9_600, false);
        let mut times = (0..).map(|tenth| Uptime(tenth * 100_000));
        for _starts in 0..2 {
            for now in times.by_ref().take(600) {
                if !backlog.take_query(now) && backlog.ready_at().is_some_and(|at| at <= now) {
                    backlog.count_frame(now, FRAME_BYTES as usize);
                }
            }
            assert_eq!(backlog.path(), None);
            let is_asked = |now: &Uptime| {
                backlog.count_frame(*now, FRAME_BYTES as usize);
                backlog.take_query(*now)
            };
            let now = times.by_ref().take(MAX_QUERY_GAP_FRAMES as usize).find(is_asked).unwrap();
            backlog.take_answer(now, 10 * FRAME_BYTES);
            assert!(backlog.path().is_some() && backlog.ready_at() == Some(now + LONGEST_HOLD_US));
            let later = backlog.ask_at().unwrap();
            assert!(backlog.take_query(later));
            backlog.take_answer(later, 11 * FRAME_BYTES);
            assert!(backlog.ready_at().is_none());
        }
    }

    #[test]
    fn a_modem_that_cannot_send_is_given_one_more_routine_frame_and_then_only_urgent_ones() {
        let (mut backlog, mut waiting) = (Backlog::new(Uptime(0), Some(1_200), 9_600, false), 10);
        for now in (0..86_400).map(|second| Uptime(second * 1_000_000)) {
            if backlog.take_query(now) {
                backlog.take_answer(now, waiting * FRAME_BYTES);
            }
            if backlog.ready_at().is_some_and(|at| at <= now) {
                backlog.count_frame(now, FRAME_BYTES as usize);
                waiting += 1;
            }
        }
        assert_eq!((waiting, backlog.ready_at(), backlog.urgent_at()), (11, None, Some(Uptime(2 * LONGEST_HOLD_US))));
    }
}
