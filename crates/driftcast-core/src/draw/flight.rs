//! The asks that are open, and what their answers show of the path.
//!
//! A gateway answers one guest's asks for a payload in order. So each frame acknowledges itself, and shows that whatever
//! was asked for before it and has not come is lost. The window is given the same samples as a sender would take.

use std::collections::VecDeque;
use std::ops::Range;

use crate::Uptime;
use crate::congestion::{Sample, Window};
use crate::node::LinkConfig;
use crate::wire::draw::Ask;

/// An ask waits until this share of the window is free, or this many frames if that is more.
const ASKS_PER_WINDOW: u64 = 4;
const LEAST_ASK_FRAMES: u64 = 2;
/// So many frames of urgent payloads may be on their way, whatever else fills the window.
const URGENT_FRAMES: u64 = 10;
/// One answer takes at most this long at the guest's own rate, since all of it comes at once.
const BURST_US: u64 = 200_000;
/// The round trip until one has been measured.
const FIRST_ROUND_TRIP_US: u64 = 400_000;
/// A gateway may keep an ask this long before it serves it or says to wait.
const QUEUE_US: u64 = 350_000;
/// The rest of an answer that has begun is awaited for this long, on top of what the path explains.
const TAIL_US: u64 = 30_000;
/// A window that has been unused for this long, and for this many round trips, starts afresh.
const IDLE: (u64, f64) = (1_000_000, 3.0);
/// An ask has failed if less than one part in this many has come.
const FAILED_DIVISOR: f64 = 4.0;
/// The drawer is failing after this many of those in a row, and no fewer round trips.
const FAILURES: u8 = 3;

struct Open {
    tag: [u8; 4],
    first: u32,
    is_urgent: bool,
    /// The leaves that may still come.
    runs: VecDeque<Range<u32>>,
    /// What each symbol takes on the wire, with its share of proofs and headers.
    symbol_bytes: f64,
    symbols: u32,
    arrived: u32,
    asked_at: Uptime,
    /// All that was on its way then, with this.
    in_flight_bytes: f64,
    finds_base: bool,
}

impl Open {
    fn left(&self) -> u32 {
        self.runs.iter().map(|run| run.len() as u32).sum()
    }

    fn bytes(&self) -> f64 {
        f64::from(self.left()) * self.symbol_bytes
    }
}

pub struct Flight {
    config: LinkConfig,
    window: Window,
    open: VecDeque<Open>,
    /// The smoothed time to an answer's first frame, and its mean deviation, as in RFC 6298.
    rtt_us: (f64, f64),
    /// The mean time between two frames of an answer.
    gap_us: f64,
    heard_at: Uptime,
    next_ask_at: Uptime,
    /// What has been given up since the last frame came.
    lost_bytes: f64,
    /// Sending has stopped until the path is empty, so that the base round trip can be measured.
    is_draining: bool,
    /// How many asks in a row have failed, and when the last of those was counted.
    failures: (u8, Uptime),
    /// Whether the last ask that ended did not fail.
    pub is_sound: bool,
}

impl Flight {
    pub fn new(now: Uptime, config: LinkConfig, round_trip_us: Option<u64>) -> Self {
        let rtt_us = round_trip_us.unwrap_or(FIRST_ROUND_TRIP_US) as f64;
        Self {
            config,
            window: Window::new(config.mtu + config.frame_overhead, now),
            open: VecDeque::new(),
            rtt_us: (rtt_us, rtt_us / 4.0),
            gap_us: 0.0,
            heard_at: now,
            next_ask_at: now,
            lost_bytes: 0.0,
            is_draining: false,
            failures: (0, now),
            is_sound: false,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.open.iter().map(Open::bytes).sum::<f64>() as u64
    }

    pub fn leaves(&self) -> impl Iterator<Item = ([u8; 4], Range<u32>)> {
        self.open.iter().flat_map(|open| open.runs.iter().map(|run| (open.tag, run.clone())))
    }

    pub fn leaves_of(&self, tag: [u8; 4]) -> impl Iterator<Item = Range<u32>> {
        self.leaves().filter(move |(other, _)| *other == tag).map(|(_, leaves)| leaves)
    }

    /// When the pace allows the next ask.
    pub fn ready_at(&self, is_urgent: bool) -> Uptime {
        if is_urgent && !self.open.iter().any(|open| open.is_urgent) { Uptime(0) } else { self.next_ask_at }
    }

    /// Whether enough of the window is free for an ask.
    pub fn has_room(&self) -> bool {
        let least_bytes = (self.window.bytes() / ASKS_PER_WINDOW).max(LEAST_ASK_FRAMES * self.frame_bytes());
        let free_bytes = self.window.bytes().saturating_sub(self.bytes());
        self.open.is_empty() || (!self.is_draining && free_bytes >= least_bytes.min(Ask::MAX_BYTES as u64))
    }

    /// The most that the next ask may be for.
    pub fn room_bytes(&mut self, now: Uptime, is_urgent: bool) -> u64 {
        let idle_us = now.since(self.heard_at.max(self.next_ask_at));
        if self.open.is_empty() && idle_us > IDLE.0.max((IDLE.1 * self.rtt_us.0) as u64) {
            self.window.restart(now, 0);
        }
        let free_bytes = if self.has_room() { self.window.bytes().saturating_sub(self.bytes()) } else { 0 };
        let urgent_bytes = self.open.iter().filter(|open| open.is_urgent).map(Open::bytes).sum::<f64>() as u64;
        let passing_bytes = if is_urgent && urgent_bytes == 0 { URGENT_FRAMES * self.frame_bytes() } else { 0 };
        // A whole window at once would overflow a short queue.
        let burst_bytes = (self.window.bytes() / 2).max(URGENT_FRAMES * self.frame_bytes());
        let own_bytes = self.config.bytes_in(BURST_US).max(2 * self.frame_bytes());
        free_bytes.max(passing_bytes).min(burst_bytes).min(own_bytes)
    }

    pub fn add(&mut self, now: Uptime, ask: &Ask, symbol_bytes: f64) {
        let runs = VecDeque::from_iter(ask.runs.iter().map(|run| run.leaves()));
        let symbols = runs.iter().map(|run| run.len() as u32).sum();
        let bytes = f64::from(symbols) * symbol_bytes;
        let needs_base = self.window.needs_base(now) && !self.open.iter().any(|open| open.finds_base);
        let finds_base = needs_base && self.open.is_empty();
        self.is_draining = needs_base && !finds_base;
        let (tag, is_urgent, first) = (ask.tag, ask.is_urgent, runs[0].start);
        let in_flight_bytes = self.bytes() as f64 + bytes;
        self.open.push_back(Open {
            tag,
            first,
            is_urgent,
            runs,
            symbol_bytes,
            symbols,
            arrived: 0,
            asked_at: now,
            in_flight_bytes,
            finds_base,
        });
        let pause_us = self.window.pause_us(bytes as usize, self.rtt_us.0.max(1.0)) as u64;
        self.next_ask_at = now + pause_us.max(self.config.airtime_us(bytes as usize));
    }

    /// Takes a frame's leaves, and returns the payload that they were asked for.
    pub fn hear(&mut self, now: Uptime, tag: [u8; 2], leaves: Range<u32>) -> Option<[u8; 4]> {
        let has_leaf = |run: &Range<u32>| run.contains(&leaves.start);
        let place = self.open.iter().position(|open| open.tag.starts_with(&tag) && open.runs.iter().any(has_leaf))?;
        let (tag, mut place) = (self.open[place].tag, place);
        while let Some(earlier) = self.open.range(..place).position(|open| open.tag == tag) {
            self.give_up(now, earlier);
            place -= 1;
        }
        let open = &mut self.open[place];
        let before = open.left();
        while open.runs.pop_front_if(|run| !has_leaf(run)).is_some() {}
        let run = open.runs.front_mut()?;
        run.start = leaves.end.min(run.end);
        let arrived = run.start - leaves.start;
        open.runs.pop_front_if(|run| run.start == run.end);
        let rtt_us = now.since(open.asked_at) as f64;
        if open.arrived == 0 {
            let (smoothed, deviation) = self.rtt_us;
            self.rtt_us = (0.875 * smoothed + 0.125 * rtt_us, 0.75 * deviation + 0.25 * (smoothed - rtt_us).abs());
        } else {
            self.gap_us += (now.since(self.heard_at) as f64 - self.gap_us) / 4.0;
        }
        (open.arrived, self.heard_at) = (open.arrived + arrived, now);
        self.window.take(Sample {
            polled_at: open.asked_at,
            reported_at: now,
            sent_bytes: f64::from(before - open.left()) * open.symbol_bytes + std::mem::take(&mut self.lost_bytes),
            delivered_bytes: f64::from(arrived) * open.symbol_bytes,
            late_bytes: 0.0,
            in_flight_bytes: open.in_flight_bytes,
            finds_base: std::mem::take(&mut open.finds_base),
            waited_us: 0.0,
        });
        if open.runs.is_empty() {
            self.give_up(now, place);
        }
        Some(tag)
    }

    /// Closes an ask, and counts what is left of it as lost.
    fn give_up(&mut self, now: Uptime, place: usize) {
        let Some(open) = self.open.remove(place) else { return };
        self.lost_bytes += open.bytes();
        self.is_sound = f64::from(open.arrived) * FAILED_DIVISOR >= f64::from(open.symbols);
        if self.is_sound {
            self.failures.0 = 0;
        } else if open.asked_at >= self.failures.1 {
            self.failures = (self.failures.0.saturating_add(1), now);
        }
    }

    fn overdue_at_of(&self, open: &Open) -> Uptime {
        let ((rtt_us, deviation_us), since) = (self.rtt_us, self.heard_at.max(open.asked_at));
        let path_us = 4.0 * self.gap_us.max(self.config.airtime_us(self.config.mtu) as f64);
        match open.arrived {
            0 => since + (((rtt_us + 4.0 * deviation_us + path_us) as u64 + QUEUE_US) << self.failures.0.min(FAILURES)),
            _ => since + (rtt_us / 2.0 + deviation_us + path_us) as u64 + TAIL_US,
        }
    }

    pub fn overdue_at(&self) -> Option<Uptime> {
        self.open.iter().map(|open| self.overdue_at_of(open)).min()
    }

    pub fn give_up_overdue(&mut self, now: Uptime) {
        let overdue = Vec::from_iter((0..self.open.len()).filter(|at| self.overdue_at_of(&self.open[*at]) <= now));
        overdue.into_iter().rev().for_each(|place| self.give_up(now, place));
    }

    /// Takes back the ask that starts at this leaf, or all for the payload, without counting a loss. Returns whether it
    /// was urgent.
    pub fn withdraw(&mut self, tag: [u8; 4], first: Option<u32>) -> Option<bool> {
        let is_meant = |open: &Open| open.tag == tag && first.is_none_or(|first| first == open.first);
        let is_urgent = self.open.iter().find(|open| is_meant(open))?.is_urgent;
        self.open.retain(|open| !is_meant(open));
        Some(is_urgent)
    }

    /// Forgets the asks for payloads that are no longer wanted.
    pub fn retain(&mut self, stays: impl Fn([u8; 4]) -> bool) {
        self.open.retain(|open| stays(open.tag));
    }

    pub fn is_trusted(&self) -> bool {
        self.failures.0 == 0
    }

    pub fn is_failing(&self) -> bool {
        self.failures.0 >= FAILURES
    }

    fn frame_bytes(&self) -> u64 {
        (self.config.mtu + self.config.frame_overhead) as u64
    }
}
