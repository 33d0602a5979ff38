//! The asks that are open, and what their answers show of the path.
//!
//! A gateway answers one guest's asks for a payload in order. So each frame acknowledges itself, and shows that whatever
//! was asked for well before it and has not come is lost. The window is given the same samples as a sender would take.
//! Silence alone proves no loss, since the line may be slow. It only lets another ask go.

use std::collections::VecDeque;
use std::ops::Range;

use super::bursts::Bursts;
use super::losses::Losses;
use super::pauses::Kind;
use crate::Uptime;
use crate::congestion::{Sample, TIMER_NOISE_US, Window};
use crate::node::LinkConfig;
use crate::wire::draw::Ask;

/// An ask waits until this share of the window is free.
const ASKS_PER_WINDOW: u64 = 4;
const SAMPLES_PER_WINDOW: f64 = 8.0;
/// So many frames of urgent payloads may be on their way, whatever else fills the window.
const URGENT_FRAMES: u64 = 10;
/// The round trip until one has been measured.
const FIRST_ROUND_TRIP_US: u64 = 400_000;
/// A gateway may keep an ask this long before it serves it or says to wait.
const QUEUE_US: u64 = 350_000;
/// The rest of an answer that has begun is awaited for this long, on top of what the path explains.
const TAIL_US: u64 = 30_000;
/// An ask may overtake one that was made less than this share of a round trip before it, as in RACK (RFC 8985).
const OVERTAKING_SHARE: f64 = 0.25;
/// A window that has been unused for this long, and for this many round trips, starts afresh.
const IDLE: (u64, f64) = (1_000_000, 3.0);
/// An ask has failed if less than one part in this many has come in time.
const FAILED_DIVISOR: u32 = 4;
/// The drawer is failing after this many of those in a row, and no fewer round trips.
const FAILURES: u8 = 3;
/// An ask that brings nothing counts as the loss of at most this many frames.
const LOST_ASK_FRAMES: f64 = 2.0;
const MAX_OPEN: usize = 256;

struct Open {
    tag: [u8; 4],
    first: u32,
    kind: Kind,
    /// The leaves that may still come.
    runs: VecDeque<Range<u32>>,
    /// What a frame takes on the wire, and each symbol's share of that.
    frame_bytes: f64,
    symbol_bytes: f64,
    symbols: u32,
    arrived: u32,
    asked_at: Uptime,
    /// All that was on its way then, with this.
    in_flight_bytes: f64,
    finds_base: bool,
    /// Whether it is no longer counted on.
    is_overdue: bool,
}

impl Open {
    fn bytes(&self) -> f64 {
        self.runs.iter().map(ExactSizeIterator::len).sum::<usize>() as f64 * self.symbol_bytes
    }
}

pub struct Flight {
    config: LinkConfig,
    window: Window,
    bursts: Bursts,
    losses: Losses,
    open: VecDeque<Open>,
    /// What the asks that are not overdue have yet to bring.
    bytes: u64,
    /// The smoothed time to an answer's first frame, and its mean deviation, as in RFC 6298.
    rtt_us: (f64, f64),
    /// The mean time between two frames of an answer.
    gap_us: Option<f64>,
    heard_at: Uptime,
    /// When the last sample was taken or the last answer began, and what has come since that sample.
    sampled_at: Uptime,
    unsampled_bytes: f64,
    next_ask_at: Uptime,
    /// Asking has stopped until the path is empty, so that the base round trip can be measured.
    is_draining: bool,
    /// How many asks in a row have failed, and when the last of those was counted.
    failures: (u8, Uptime),
    /// Whether the last ask that was judged did not fail.
    pub is_sound: bool,
}

impl Flight {
    pub fn new(now: Uptime, config: LinkConfig, round_trip_us: Option<u64>) -> Self {
        let rtt_us = round_trip_us.unwrap_or(FIRST_ROUND_TRIP_US) as f64;
        Self {
            config,
            window: Window::new(config.mtu + config.frame_overhead, now),
            bursts: Bursts::new(config),
            losses: Losses::default(),
            open: VecDeque::new(),
            bytes: 0,
            rtt_us: (rtt_us, rtt_us / 4.0),
            gap_us: None,
            heard_at: now,
            sampled_at: now,
            unsampled_bytes: 0.0,
            next_ask_at: now,
            is_draining: false,
            failures: (0, now),
            is_sound: false,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    fn awaited(&self) -> impl Iterator<Item = &Open> {
        self.open.iter().filter(|open| !open.is_overdue)
    }

    fn recount(&mut self) {
        self.bytes = self.awaited().map(Open::bytes).sum::<f64>() as u64;
    }

    /// The leaves that are counted on, each with its payload.
    pub fn leaves(&self) -> impl Iterator<Item = ([u8; 4], Range<u32>)> {
        self.awaited().flat_map(|open| open.runs.iter().map(|run| (open.tag, run.clone())))
    }

    /// The leaves of a payload that may still come, each with whether it is counted on.
    pub fn leaves_of(&self, tag: [u8; 4]) -> impl Iterator<Item = (Range<u32>, bool)> {
        let open = self.open.iter().filter(move |open| open.tag == tag);
        let open = open.flat_map(|open| open.runs.iter().map(|run| (run.clone(), !open.is_overdue)));
        open.chain(self.losses.leaves_of(tag).map(|leaves| (leaves, false)))
    }

    /// Stops waiting for those that are not counted on, so that they can be asked for again.
    pub fn forget_doubtful(&mut self, now: Uptime, tag: [u8; 4]) {
        while let Some(place) = self.open.iter().position(|open| open.tag == tag && open.is_overdue) {
            self.close(now, place);
        }
        self.losses.forget(tag);
    }

    /// When the pace allows the next ask.
    pub fn ready_at(&self, is_urgent: bool) -> Uptime {
        if is_urgent && !self.awaited().any(|open| open.kind.is_urgent) { Uptime(0) } else { self.next_ask_at }
    }

    /// An ask is made only once a part of the window is free, so half of that part is added.
    fn free_bytes(&self) -> u64 {
        let least_bytes = self.bursts.within(self.window.bytes() / ASKS_PER_WINDOW);
        let free_bytes = (self.window.bytes() + least_bytes / 2).saturating_sub(self.bytes);
        match self.bytes {
            0 => self.window.bytes(),
            _ if self.is_draining || free_bytes < least_bytes || self.open.len() >= MAX_OPEN => 0,
            _ => free_bytes,
        }
    }

    /// Whether enough of the window is free for an ask.
    pub fn has_room(&self) -> bool {
        self.free_bytes() > 0
    }

    /// The most that the next ask may be for.
    pub fn room_bytes(&mut self, now: Uptime, is_urgent: bool) -> u64 {
        let idle_us = now.since(self.heard_at.max(self.next_ask_at).max(self.failures.1));
        if self.open.is_empty() && idle_us > IDLE.0.max((IDLE.1 * self.rtt_us.0) as u64) {
            self.window.restart(now, 0);
        }
        let first_bytes = URGENT_FRAMES * (self.config.mtu + self.config.frame_overhead) as u64;
        let passing_bytes = if is_urgent && !self.awaited().any(|open| open.kind.is_urgent) { first_bytes } else { 0 };
        // After a silence, one short ask at a time finds out what has become of the others.
        let most_bytes = match self.open.iter().any(|open| open.is_overdue) || self.failures.0 > 1 {
            true if self.bytes > 0 && passing_bytes == 0 => 0,
            true if self.failures.0 > 1 || self.gap_us.is_none() => self.bursts.within(0),
            true => self.bursts.within(first_bytes),
            false if self.window.bytes() < first_bytes && !is_urgent => self.bursts.within(self.window.bytes() / 2),
            false => self.bursts.within(first_bytes.max(self.window.bytes() / 2)),
        };
        self.free_bytes().max(passing_bytes).min(most_bytes)
    }

    /// A frame of the answer takes so many bytes on the wire, and has so many symbols.
    pub fn add(&mut self, now: Uptime, ask: &Ask, frame_bytes: usize, frame_symbols: usize) {
        let (frame_bytes, symbol_bytes) = (frame_bytes as f64, frame_bytes as f64 / frame_symbols as f64);
        let runs = VecDeque::from_iter(ask.runs.iter().map(|run| run.leaves()));
        let symbols = runs.iter().map(|run| run.len() as u32).sum();
        let bytes = f64::from(symbols) * symbol_bytes;
        let needs_base = self.window.needs_base(now) && !self.awaited().any(|open| open.finds_base);
        let finds_base = needs_base && self.open.is_empty();
        self.is_draining = needs_base && !finds_base;
        self.open.drain(..self.open.len().saturating_sub(MAX_OPEN));
        self.open.push_back(Open {
            tag: ask.tag,
            first: runs[0].start,
            kind: Kind::of(ask.is_urgent, ask.left_kb),
            runs,
            frame_bytes,
            symbol_bytes,
            symbols,
            arrived: 0,
            asked_at: now,
            in_flight_bytes: self.bytes as f64 + bytes,
            finds_base,
            is_overdue: false,
        });
        self.recount();
        let pause_us = self.window.pause_us(bytes as usize, self.rtt_us.0.max(1.0)) as u64;
        self.next_ask_at = now + pause_us.max(self.config.airtime_us(bytes as usize));
    }

    /// Takes a frame's leaves, and returns the payload that they were asked for, with the kind of an ask that is open.
    pub fn hear(&mut self, now: Uptime, tag: [u8; 2], leaves: Range<u32>) -> Option<([u8; 4], Option<Kind>)> {
        let has_leaf = |run: &Range<u32>| run.contains(&leaves.start);
        let place = self.open.iter().position(|open| open.tag.starts_with(&tag) && open.runs.iter().any(has_leaf));
        let Some(mut place) = place else { return self.losses.hear_late(tag, leaves).map(|tag| (tag, None)) };
        let Open { tag, kind, asked_at, symbol_bytes, .. } = self.open[place];
        self.losses.forget_before(asked_at);
        let overtaking_us = (OVERTAKING_SHARE * self.rtt_us.0) as u64;
        let is_lost =
            |open: &Open| open.tag == tag && (open.is_overdue || asked_at.since(open.asked_at) > overtaking_us);
        while let Some(earlier) = self.open.range(..place).position(is_lost) {
            self.close(now, earlier);
            place -= 1;
        }
        if self.open[place].is_overdue {
            self.open.range_mut(place..).for_each(|open| open.is_overdue = false);
        }
        let open = &mut self.open[place];
        while let Some(run) = open.runs.pop_front_if(|run| !has_leaf(run)) {
            self.losses.add(now, tag, run, symbol_bytes, f64::MAX);
        }
        let run = open.runs.front_mut()?;
        self.losses.add(now, tag, run.start..leaves.start, symbol_bytes, f64::MAX);
        run.start = leaves.end.min(run.end);
        let arrived = run.start - leaves.start;
        open.runs.pop_front_if(|run| run.start == run.end);
        // An answer whose end was lost has had no sample.
        let is_owed = open.arrived == 0 && self.unsampled_bytes > 0.0;
        if open.arrived == 0 {
            let (rtt_us, (mean_us, deviation_us)) = (now.since(asked_at) as f64, self.rtt_us);
            self.rtt_us = (0.875 * mean_us + 0.125 * rtt_us, 0.75 * deviation_us + 0.25 * (mean_us - rtt_us).abs());
            self.sampled_at = now;
        } else {
            let gap_us = now.since(self.heard_at) as f64;
            self.gap_us = Some(self.gap_us.map_or(gap_us, |mean_us| mean_us + (gap_us - mean_us) / 4.0));
        }
        (open.arrived, self.heard_at) = (open.arrived + arrived, now);
        self.unsampled_bytes += f64::from(arrived) * symbol_bytes;
        self.sample(now, place, is_owed);
        if self.open[place].runs.is_empty() {
            self.close(now, place);
        }
        self.recount();
        Some((tag, Some(kind)))
    }

    /// Gives the window a sample at the end of each answer, and within one that takes a while about as often as a sender
    /// would poll.
    fn sample(&mut self, now: Uptime, place: usize, is_owed: bool) {
        let open = &mut self.open[place];
        let gap_bytes = (self.window.bytes() as f64 / SAMPLES_PER_WINDOW).max(1.5 * open.frame_bytes);
        let is_due = self.unsampled_bytes >= gap_bytes && now.since(self.sampled_at) as f64 >= TIMER_NOISE_US;
        if is_due || is_owed || open.finds_base || open.runs.is_empty() {
            let (lost_bytes, overtaken_bytes, late_bytes) = self.losses.take();
            let delivered_bytes = std::mem::take(&mut self.unsampled_bytes) + overtaken_bytes;
            self.sampled_at = now;
            self.window.take(Sample {
                polled_at: open.asked_at,
                reported_at: now,
                sent_bytes: delivered_bytes + lost_bytes,
                delivered_bytes,
                late_bytes,
                in_flight_bytes: open.in_flight_bytes,
                finds_base: std::mem::take(&mut open.finds_base),
                waited_us: 0.0,
            });
        }
    }

    /// Closes an ask, and counts what is left of it as lost. If none of it has come, it may only be the ask that was lost.
    fn close(&mut self, now: Uptime, place: usize) {
        if !self.open[place].is_overdue {
            self.judge(now, place);
        }
        let Some(open) = self.open.remove(place) else { return };
        let mut most_bytes = LOST_ASK_FRAMES * open.frame_bytes;
        if open.arrived > 0 {
            let asked_bytes = f64::from(open.symbols) * open.symbol_bytes;
            self.bursts.judge(asked_bytes, open.bytes(), open.frame_bytes);
            most_bytes = f64::MAX;
        }
        // Its sample would be taken with a later ask's.
        if !open.runs.is_empty() && !self.window.awaits(open.asked_at) {
            (most_bytes, self.unsampled_bytes) = (0.0, 0.0);
            self.losses.take();
        }
        for run in open.runs {
            most_bytes -= self.losses.add(now, open.tag, run, open.symbol_bytes, most_bytes);
        }
    }

    fn judge(&mut self, now: Uptime, place: usize) {
        let Open { arrived, symbols, asked_at, .. } = self.open[place];
        self.is_sound = arrived * FAILED_DIVISOR >= symbols;
        if self.is_sound {
            self.failures.0 = 0;
        } else if asked_at >= self.failures.1 {
            self.failures = (self.failures.0.saturating_add(1), now);
        }
    }

    fn overdue_at_of(&self, open: &Open) -> Uptime {
        let ((rtt_us, deviation_us), since) = (self.rtt_us, self.heard_at.max(open.asked_at));
        // Until two frames have come, all the time that the first took may have been the line's.
        let gap_us = self.gap_us.unwrap_or(self.heard_at.since(open.asked_at) as f64 / 2.0);
        let path_us = 4.0 * gap_us.max(self.config.airtime_us(self.config.mtu) as f64);
        match open.arrived {
            0 => since + (((rtt_us + 4.0 * deviation_us + path_us) as u64 + QUEUE_US) << self.failures.0.min(FAILURES)),
            _ => since + (rtt_us / 2.0 + deviation_us + path_us) as u64 + TAIL_US,
        }
    }

    pub fn overdue_at(&self) -> Option<Uptime> {
        self.awaited().map(|open| self.overdue_at_of(open)).min()
    }

    pub fn note_overdue(&mut self, now: Uptime) {
        let is_overdue = |place: &usize| !self.open[*place].is_overdue && self.overdue_at_of(&self.open[*place]) <= now;
        for place in Vec::from_iter((0..self.open.len()).filter(is_overdue)) {
            self.judge(now, place);
            self.open[place].is_overdue = true;
            self.recount();
        }
    }

    /// Takes back the ask that starts at this leaf, or all for the payload, without counting a loss. Returns whether it
    /// was urgent. The gateway has shown that it is there, so the failures that were only silence are forgiven.
    pub fn withdraw(&mut self, tag: [u8; 4], first: Option<u32>) -> Option<Kind> {
        let is_meant = |open: &Open| open.tag == tag && first.is_none_or(|first| first == open.first);
        let kind = self.open.iter().find(|open| is_meant(open))?.kind;
        self.open.retain(|open| !is_meant(open) && (!open.is_overdue || open.arrived > 0));
        self.failures.0 = 0;
        self.recount();
        Some(kind)
    }

    /// Forgets the asks for payloads that are no longer wanted.
    pub fn retain(&mut self, stays: impl Fn([u8; 4]) -> bool) {
        self.open.retain(|open| stays(open.tag));
        self.recount();
    }

    pub fn is_trusted(&self) -> bool {
        self.failures.0 == 0
    }

    pub fn is_failing(&self) -> bool {
        self.failures.0 >= FAILURES
    }
}
