//! Measures the path to one peer and says when it can take a frame. It has no I/O.
//!
//! Lost frames are never sent again, so they need no numbers. The sender polls every few frames, as in SSCOP and RLC,
//! and the peer reports how many bytes it has received in all. That gives the round trip, the loss and what is in
//! flight, and a lost report is made good by the next.

use std::collections::VecDeque;

use driftcast_core::Uptime;
use driftcast_core::congestion::{Sample, Window};
use driftcast_core::node::Path;

use super::frame_size::{FrameSize, Large};
use super::tally::Tally;
use crate::link::control::{self, Control, HEADER_BYTES};
use crate::link::seal;

const POLLS_PER_WINDOW: u64 = 8;
const MAX_POLL_GAP_FRAMES: u64 = 64;
/// An end that sends little but requests also polls after receiving this much, since its timers need the round trip.
const RECEIVER_POLL_BYTES: u32 = 16_000;
/// Polls beyond this many are forgotten, oldest first.
const MAX_POLLS: usize = 1_024;
/// The wait for a report until the round trip is known, and the least wait on top of the round trip.
const FIRST_TIMEOUT_US: u64 = 800_000;
const TIMEOUT_MARGIN_US: f64 = 10_000.0;
/// A stalled flow tries this often before it doubles the wait, since on a bad path few polls get there and back.
const STALLED_TRIES: u32 = 4;
/// Urgent frames that pass a stalled window wait for a timeout, and for a pause that doubles between these bounds.
const PASS_US: (u64, u64) = (250_000, 30_000_000);
/// A window that has been less than half used for this long, and for this many round trips, starts afresh.
const IDLE: (u64, f64) = (1_000_000, 3.0);
/// A round trip of over this long, which few queues hold, and this many times the usual, may only show that a host was paused.
const SPIKE: (f64, f64) = (3_000_000.0, 8.0);
/// How much of a pause may be made up in a burst, since a thread wakes late.
const CATCH_UP_US: f64 = 2_000.0;
/// Above this rate, in bytes a microsecond, a system call for each frame takes much of a core. It is 400 Mbit/s.
const BATCH_RATE: f64 = 50.0;

/// Running totals of what has been sent.
#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    bytes: u64,
    large: Large,
    /// How long bursts have waited for the sender, after the path was ready for them.
    waited_us: f64,
}

#[derive(Clone, Copy, Debug)]
struct Poll {
    id: u32,
    at: Uptime,
    len: usize,
    sent: Totals,
    in_flight_bytes: u64,
    /// It was the first on an empty path, and measures the base round trip.
    finds_base: bool,
}

/// A round trip far above the usual. A new poll tells whether it was the path's, much as in RFC 4015.
#[derive(Clone, Copy, Debug)]
struct Spike {
    at: Uptime,
    rtt_us: f64,
    usual_rtt_us: f64,
    is_polled: bool,
}

#[derive(Clone, Debug)]
pub struct Flow {
    window: Window,
    size: FrameSize,
    /// A poll's id cannot be guessed, so only a peer that hears us can open the window.
    ids: fastrand::Rng,
    polls: VecDeque<Poll>,
    sent: Totals,
    polled_bytes: u64,
    /// The totals at the last poll that was answered.
    settled: Totals,
    tally: Tally,
    received_bytes: u32,
    received_when_polled: u32,
    latest_rtt_us: f64,
    /// The smoothed round trip and its mean deviation, as in RFC 6298.
    rtt_us: Option<(f64, f64)>,
    spike: Option<Spike>,
    /// The last poll or report, from which a timeout runs, and how many have passed in a row.
    waiting_since: Uptime,
    timeouts: u32,
    /// The last frame, and how many have passed a stalled window since the peer was last heard.
    sent_at: Uptime,
    passes: u32,
    asked_at: Option<Uptime>,
    next_frame_us: f64,
    used_at: Uptime,
    /// Sending has stopped until the path is empty, so that the base round trip can be measured.
    is_draining: bool,
    /// The path has been empty since then, and the next poll measures it.
    is_refilling: bool,
}

impl Flow {
    /// `rtt_us` is whatever the handshake has shown.
    pub fn new(now: Uptime, mtu: usize, rtt_us: Option<u64>, seed: u64) -> Self {
        Self {
            window: Window::new(mtu + HEADER_BYTES, now),
            size: FrameSize::new(mtu),
            ids: fastrand::Rng::with_seed(seed),
            polls: VecDeque::new(),
            sent: Totals::default(),
            polled_bytes: 0,
            settled: Totals::default(),
            tally: Tally::default(),
            received_bytes: 0,
            received_when_polled: 0,
            latest_rtt_us: f64::INFINITY,
            rtt_us: rtt_us.map(|rtt_us| (rtt_us as f64, rtt_us as f64 / 2.0)),
            spike: None,
            waiting_since: now,
            timeouts: 0,
            sent_at: now,
            passes: 0,
            asked_at: None,
            next_frame_us: 0.0,
            used_at: now,
            is_draining: false,
            is_refilling: false,
        }
    }

    /// Takes over from a gateway's row, whose guest has been counting all along. No frame over `frame_bytes` arrived.
    pub fn follow_row(&mut self, now: Uptime, frame_bytes: usize) {
        self.size.narrow_to(frame_bytes);
        (self.tally, self.window) = (Tally::joining(), Window::new(self.size.bytes() + HEADER_BYTES, now));
    }

    /// When the path can take a frame; `None` until a report comes.
    pub fn ready_at(&self) -> Option<Uptime> {
        (!self.is_stalled()).then_some(Uptime(self.next_frame_us as u64))
    }

    /// When an urgent frame may pass a stalled window, as TCP's probes do. The peer may hear well, and have no budget
    /// left for reports.
    pub fn pass_at(&self) -> Uptime {
        self.sent_at + self.timeout_us().max((PASS_US.0 << self.passes.min(32)).min(PASS_US.1))
    }

    /// Counts a frame that passes for another reason than a stalled window.
    pub fn count_pass(&mut self) {
        self.passes += u32::from(!self.is_stalled());
    }

    /// The largest frame that the path is known to carry.
    pub fn frame_bytes(&self) -> usize {
        self.size.bytes()
    }

    /// How many frames may go at once: those whose time has come by the pace, within the window. That saves system calls
    /// and costs padding, so it is more than one only on a fast path, or while the sender `is_behind`.
    pub fn burst_frames(&self, now: Uptime, is_behind: bool) -> usize {
        let is_fast = |rtt_us: f64| self.window.bytes() as f64 > BATCH_RATE * rtt_us;
        let Some((rtt_us, _)) = self.rtt_us.filter(|(rtt_us, _)| is_behind || is_fast(*rtt_us)) else { return 1 };
        // The poll that measures the base round trip must not wait behind many frames.
        if self.has_rested(now, rtt_us) || (self.polls.is_empty() && self.window.needs_base(now)) {
            return 2;
        }
        let bytes = self.size.bytes() + HEADER_BYTES;
        let due = 1.0 + (now.0 as f64 + 1.0 - self.next_frame_us) / self.window.pause_us(bytes, rtt_us.max(1.0));
        let room = self.window.bytes().saturating_sub(self.in_flight_bytes()).div_ceil(bytes as u64);
        (due as usize).min(room as usize)
    }

    /// Call it before sending asks, whose answers measure the round trip themselves. Returns whether the peer has sent
    /// nothing since the last frame although it has had the time, so that a poll should find out whether it is there.
    pub fn note_ask(&mut self, now: Uptime) -> bool {
        let has_received =
            std::mem::replace(&mut self.received_when_polled, self.received_bytes) != self.received_bytes;
        let was_ask = self.asked_at.replace(now) == Some(self.sent_at);
        was_ask && !has_received && self.polls.is_empty() && now.since(self.sent_at) > self.timeout_us()
    }

    /// Counts some frames of one length, and returns the poll that must follow them, if one must.
    pub fn send(&mut self, now: Uptime, len: usize, frames: usize) -> Option<Control> {
        let (bytes, rtt_us) = (frames * (len + HEADER_BYTES), self.rtt_us.map_or(0.0, |(smoothed, _)| smoothed));
        let is_passing = self.is_stalled();
        (self.sent_at, self.passes) = (now, self.passes + u32::from(is_passing));
        if self.has_rested(now, rtt_us) {
            self.window.restart(now, self.in_flight_bytes());
            self.used_at = now;
        }
        // Frames that no poll has followed are gone too, once they have had time.
        let is_empty = self.polls.is_empty()
            && (self.in_flight_bytes() == 0 || now.since(Uptime(self.next_frame_us as u64)) as f64 > 2.0 * rtt_us);
        let needs_base = self.window.needs_base(now) && !self.polls.front().is_some_and(|poll| poll.finds_base);
        self.is_refilling |= needs_base && is_empty;
        self.is_draining = needs_base && !self.is_refilling && self.is_busy();
        self.sent.bytes += bytes as u64;
        self.sent.large.add(len, frames as u64, bytes as u64);
        if frames > 1 {
            self.sent.waited_us += (now.0 as f64 - CATCH_UP_US - self.next_frame_us).max(0.0);
        }
        let pause_us = self.window.pause_us(bytes, rtt_us.max(1.0));
        self.next_frame_us = (self.next_frame_us + pause_us).max(now.0 as f64 - CATCH_UP_US + pause_us / frames as f64);
        if self.is_busy() || self.next_frame_us > now.0 as f64 {
            self.used_at = now.max(Uptime(self.next_frame_us as u64));
        }
        let frame_bytes = (self.size.bytes() + HEADER_BYTES) as u64;
        let gap_bytes = if self.is_refilling { 0 } else { self.window.bytes() / POLLS_PER_WINDOW };
        let gap_bytes = gap_bytes.clamp(frame_bytes * 3 / 2, MAX_POLL_GAP_FRAMES * frame_bytes);
        let is_rtt_stale = self.received_bytes.wrapping_sub(self.received_when_polled) > RECEIVER_POLL_BYTES;
        let probe = self.size.take_probe();
        let is_due = self.sent.bytes - self.polled_bytes >= gap_bytes || (self.is_stalled() && self.polls.is_empty());
        (is_due || is_passing || is_rtt_stale || self.is_draining || probe.is_some())
            .then(|| self.padded_poll(now, probe.unwrap_or(0)))
    }

    /// Makes a poll, whether or not one is due.
    pub fn poll(&mut self, now: Uptime) -> Control {
        self.padded_poll(now, 0)
    }

    /// When to poll again because the reports that the window waits for may have been lost, or to check a spike.
    pub fn timeout_at(&self, longest_us: u64) -> Option<Uptime> {
        let check_at = self.spike.filter(|spike| !spike.is_polled).map(|spike| spike.at);
        let (once_us, doublings) = (self.timeout_us(), (self.timeouts / STALLED_TRIES).min(32));
        let pause_us = once_us.saturating_mul(1 << doublings).min(longest_us.max(once_us));
        check_at.or((self.is_stalled() || self.spike.is_some()).then_some(self.waiting_since + pause_us))
    }

    /// How long a report may take. A spike counts little until it has been checked, or a lost check would wait it out.
    pub fn timeout_us(&self) -> u64 {
        let Some((smoothed, deviation)) = self.rtt_us else { return FIRST_TIMEOUT_US };
        let longest_us = self.spike.map_or(f64::INFINITY, |spike| least_spike_us(spike.usual_rtt_us));
        (smoothed + (4.0 * deviation).max(TIMEOUT_MARGIN_US)).min(longest_us) as u64
    }

    /// Gives up the polls that are unanswered, and returns whether there were any.
    pub fn forget_polls(&mut self) -> bool {
        !std::mem::take(&mut self.polls).is_empty()
    }

    pub fn time_out(&mut self, now: Uptime) -> Control {
        self.timeouts += 1;
        self.poll(now)
    }

    /// Since when a poll has gone unanswered.
    pub fn unanswered_since(&self) -> Option<Uptime> {
        self.polls.front().map(|poll| poll.at)
    }

    /// Gives the poll that has just been made another id. If an earlier one has that too, a report is for the later.
    pub fn rename_poll(&mut self, id: u32) -> Control {
        self.polls.back_mut().into_iter().for_each(|poll| poll.id = id);
        Control::Poll { id, padded_to: 0 }
    }

    pub fn awaits(&self, id: u32) -> bool {
        self.polls.iter().any(|poll| poll.id == id)
    }

    pub fn receive(&mut self, len: usize) {
        self.received_bytes = control::count_frame(self.received_bytes, len);
        (self.timeouts, self.passes) = (0, 0);
    }

    /// Answers the peer's poll.
    pub fn report(&mut self, id: u32) -> Control {
        self.timeouts = 0;
        Control::Report { id, received_bytes: self.received_bytes }
    }

    /// Returns whether the report answers a poll of ours.
    pub fn take_report(&mut self, now: Uptime, id: u32, received_bytes: u32) -> bool {
        let Some(skipped) = self.polls.iter().rposition(|poll| poll.id == id) else { return false };
        let poll = self.polls[skipped];
        self.polls.drain(..=skipped);
        if self.is_stalled() {
            // No burst makes up for the time that the window was full.
            self.next_frame_us = self.next_frame_us.max(now.0 as f64 - CATCH_UP_US);
        }
        (self.waiting_since, self.timeouts, self.passes) = (now, 0, 0);
        let rtt_us = now.since(poll.at) as f64;
        self.judge_spike(now, poll.at, rtt_us);
        self.latest_rtt_us = rtt_us;
        self.rtt_us = Some(self.rtt_us.map_or((rtt_us, rtt_us / 2.0), |(smoothed, deviation)| {
            (0.875 * smoothed + 0.125 * rtt_us, 0.75 * deviation + 0.25 * (smoothed - rtt_us).abs())
        }));
        if self.is_busy() {
            self.used_at = self.used_at.max(now);
        }
        let before = std::mem::replace(&mut self.settled, poll.sent);
        let sent_bytes = poll.sent.bytes - before.bytes;
        let verdict = self.tally.take(received_bytes, sent_bytes, self.window.bytes());
        let delivered = verdict.map(|verdict| sent_bytes - verdict.lost_bytes);
        self.window.take(Sample {
            polled_at: poll.at,
            reported_at: now,
            sent_bytes: sent_bytes as f64,
            delivered_bytes: delivered.unwrap_or(sent_bytes) as f64,
            late_bytes: verdict.unwrap_or_default().late_bytes as f64,
            in_flight_bytes: poll.in_flight_bytes as f64,
            finds_base: poll.finds_base,
            waited_us: poll.sent.waited_us - before.waited_us,
        });
        let old_size = self.size.bytes();
        if let Some(verdict) = verdict {
            // Where polls were lost as well, the path may just have been down.
            let sent_at = (skipped == 0).then_some(poll.at);
            self.size.count(now, sent_at, poll.sent.large.since(before.large), verdict.lost_bytes);
        }
        self.size.confirm(now, poll.len);
        if self.size.bytes() != old_size {
            self.window = Window::new(self.size.bytes() + HEADER_BYTES, now);
        }
        self.is_draining &= !self.polls.is_empty();
        true
    }

    /// What the node should know of the path.
    pub fn path(&self) -> Path {
        // A receiver has few samples, so one late answer would otherwise slow its timers for a whole transfer.
        let round_trip_us = self.rtt_us.map(|(smoothed, _)| smoothed.min(2.0 * self.latest_rtt_us) as u64);
        let round_trip_us = self.spike.map(|spike| spike.usual_rtt_us as u64).or(round_trip_us);
        Path { rate_bps: None, round_trip_us, mtu: Some(self.size.bytes()) }
    }

    /// Starts afresh once a spike has proved to be a pause, since the pace and the window have gone by it.
    fn judge_spike(&mut self, now: Uptime, polled_at: Uptime, rtt_us: f64) {
        let checked = self.spike.take_if(|spike| polled_at >= spike.at);
        if checked.is_some_and(|spike| SPIKE.1 * rtt_us < spike.rtt_us) {
            (self.rtt_us, self.next_frame_us) = (None, now.0 as f64);
            self.window = Window::new(self.size.bytes() + HEADER_BYTES, now);
        } else if let (None, Some((usual_rtt_us, _))) = (self.spike, self.rtt_us)
            && rtt_us > least_spike_us(usual_rtt_us)
        {
            self.spike = Some(Spike { at: now, rtt_us, usual_rtt_us, is_polled: false });
        }
    }

    fn padded_poll(&mut self, now: Uptime, len: usize) -> Control {
        self.spike.iter_mut().for_each(|spike| spike.is_polled = true);
        if self.polls.len() == MAX_POLLS {
            self.polls.pop_front();
        }
        let id = seal::marked_id(self.ids.u32(..));
        self.received_when_polled = self.received_bytes;
        let (sent, in_flight_bytes) = (self.sent, self.in_flight_bytes());
        let finds_base = std::mem::take(&mut self.is_refilling);
        self.polls.push_back(Poll { id, at: now, len, sent, in_flight_bytes, finds_base });
        (self.polled_bytes, self.waiting_since) = (self.sent.bytes, now);
        Control::Poll { id, padded_to: len }
    }

    fn in_flight_bytes(&self) -> u64 {
        self.sent.bytes - self.settled.bytes
    }

    fn is_busy(&self) -> bool {
        2 * self.in_flight_bytes() >= self.window.bytes()
    }

    fn has_rested(&self, now: Uptime, rtt_us: f64) -> bool {
        !self.is_busy() && now.since(self.used_at) > IDLE.0.max((IDLE.1 * rtt_us) as u64)
    }

    fn is_stalled(&self) -> bool {
        self.is_draining || self.in_flight_bytes() >= self.window.bytes()
    }
}

fn least_spike_us(usual_rtt_us: f64) -> f64 {
    SPIKE.0.max(SPIKE.1 * usual_rtt_us)
}
