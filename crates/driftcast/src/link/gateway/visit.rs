//! What a desk says to one guest, and when that guest needs a link in the node instead.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use driftcast_core::node::{Path, PeerFrame, PeerReport, Stock, Traffic};
use driftcast_core::wire::{self, Part};
use driftcast_core::{Uptime, Version};
use driftcast_store::locked;

use super::bulletin::Bulletin;
use super::outbox::Outbox;
use super::push::{self, Push};
use super::row::{Habits, Row, Seat};
use super::shared::Shared;
use crate::link::control::{self, Control, Digest, Terms, Token};
use crate::link::datagram::{self, Target};
use crate::link::door::{Door, Limits};
use crate::link::seal;

/// A curious node gives a link to any guest that reports, while fewer than this have one.
const CURIOUS_LINKS: usize = 1_024;
/// A guest that has missed the latest news is sent it again if it has no more frames than this.
const REPAIR_FRAMES: usize = 3;
/// The most symbols that answer one report without a window. It is TCP's first window.
const SERVED_BYTES: usize = 14_000;
/// The symbols that answer a report are sent at once, so the rates of both ends must carry them in this time.
const BURST_US: u64 = 200_000;
/// Each answer uses up at least this much of a guest's stock, so that one whose path drops them soon gets a link.
const LEAST_SERVED_LEAVES: u32 = 64;

/// Why the node's thread must see a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    /// Its sender cannot be a row.
    Peer,
    /// It may hold something signed, and nobody answers it.
    Stranger,
    /// It is for its sender's link, which must be opened if there is none.
    ToLink(Guest),
    /// It has been answered, and shows that its sender needs a link.
    Open(Guest),
}

/// What a link needs to know of the row that it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Guest {
    pub habits: Habits,
    pub round_trip_us: Option<u64>,
    /// The size that its frames start at, if the route allows.
    pub frame_bytes: u16,
    /// What the link is needed for.
    pub traffic: Traffic,
    /// Whether the row did not count as linked before.
    pub is_new: bool,
    /// Whether the link should ask for its gaps.
    pub is_asked: bool,
}

/// What a row needs to know of its link, when that closes.
#[derive(Default)]
pub struct Parting {
    pub path: Path,
    /// Whether the guest lacked nothing.
    pub is_idle: bool,
    /// Whether larger frames than the path's vanished.
    pub is_narrowed: bool,
    /// Whether the guest had stopped answering.
    pub is_silent: bool,
}

impl Guest {
    /// Marks the row as linked.
    pub(super) fn seat(row: &mut Row, traffic: Traffic) -> Self {
        let is_new = std::mem::replace(&mut row.seat, Seat::Linked) != Seat::Linked;
        row.misses = u8::MAX;
        let frame_bytes = if row.is_narrowed { row.habits.mtu } else { u16::MAX };
        Self { habits: row.habits, round_trip_us: row.round_trip_us(), frame_bytes, traffic, is_new, is_asked: false }
    }
}

/// A row and its desk, for the length of one frame.
pub struct Visit<'a> {
    pub shared: &'a Shared,
    pub bulletin: &'a Bulletin,
    pub door: &'a mut Door,
    pub limits: Limits<'a>,
    /// When the link's rate would allow the first frame of the outbox.
    pub free_at: Uptime,
    pub outbox: &'a mut Outbox,
    pub target: Target,
    pub row: &'a mut Row,
}

impl Visit<'_> {
    /// A reply `asks` the guest for its gaps.
    pub fn take(&mut self, frame: &[u8], asks: bool) -> Option<Pass> {
        let control = Control::parse(frame);
        if !seal::is_bare(frame) {
            self.row.note_heard(self.limits.now);
        }
        if !self.row.habits.seal.is_agreed() {
            return self.offer_word(control);
        }
        match control {
            Some(Control::Ack { token, digest }) => return self.take_ack(&token, digest),
            Some(Control::Keepalive { terms, .. }) => self.row.habits.hear(terms),
            Some(_) => {}
            None => {
                self.row.received_bytes = control::count_frame(self.row.received_bytes, frame.len());
                if let Some(Part::PeerState(state)) = wire::parts(frame).find(|part| !matches!(part, Part::Skipped)) {
                    self.row.habits.hear_limits(&state);
                }
            }
        }
        // A guest that has a link is noted too, since its subscription must outlast the link.
        let is_subscription = control.is_none() && self.note_subscription(frame);
        match control {
            _ if self.row.seat == Seat::Linked => {
                Some(Pass::ToLink(Guest { is_asked: asks, ..Guest::seat(self.row, Traffic::Ordinary) }))
            }
            Some(Control::Poll { id, .. }) => {
                self.answer_poll(id, None, asks);
                self.call_if_unknown();
                None
            }
            Some(Control::Keepalive { id, terms }) => {
                self.answer_poll(id, Some(terms), asks);
                self.call_if_unknown();
                self.compare(terms.digest, Traffic::Ordinary).map(Pass::Open)
            }
            Some(_) => None,
            None if is_subscription => None,
            None => match self.bulletin.template.read(frame) {
                PeerFrame::Repeat => None,
                PeerFrame::Report(report) => self.take_report(&report).map(Pass::ToLink),
                PeerFrame::Probe(traffic) => self.ask_for_link(traffic).map(Pass::ToLink),
                PeerFrame::Other => Some(Pass::Stranger),
            },
        }
    }

    /// Sends the push's frames if `is_full`, they fit the path and the guest is not silent. Otherwise it sends a call.
    pub fn push(&mut self, push: &Push, is_full: bool) {
        let frames = if is_full && !self.row.is_silent() { push.frames_for(self.row.habits) } else { &[] };
        let (token, count) = (push.token(self.target.0), frames.len().max(1));
        let (before_bytes, mtu) = (self.outbox.wire_bytes, self.mtu());
        for index in 0..count {
            self.outbox.write(self.target, |out| {
                let start = out.len();
                Control::Push { token, index: index as u8, count: count as u8 }.write(out);
                match frames.get(index) {
                    Some(frame) => out.extend_from_slice(frame),
                    None => self.bulletin.template.write_call(&self.shared.config, out),
                }
                let trailer = self.row.habits.seal.trailer(&out[start..]);
                if out.len() - start + trailer.len() <= mtu {
                    out.extend(trailer);
                }
            });
        }
        self.row.count_unanswered(self.outbox.wire_bytes - before_bytes);
    }

    /// Sends the heartbeats that are new to a guest which wants them unasked, if the rate allows.
    pub fn offer_heartbeats(&mut self) {
        let frames = self.heartbeat_frames(false, false);
        if !frames.is_empty() && !self.row.is_silent() {
            self.answer(&frames);
        }
    }

    /// Answers a guest that has yet to use a word. Its greeting has been dropped, and a call draws another at once.
    fn offer_word(&mut self, control: Option<Control>) -> Option<Pass> {
        let report = |id| Control::Report { id, received_bytes: self.row.received_bytes };
        let age_us = self.bulletin.heartbeat_age_us(self.limits.now);
        let answer = match control {
            Some(Control::Poll { id, .. }) => report(id),
            Some(Control::Keepalive { id, .. }) => report(id).into_reply(age_us, self.bulletin.is_crowded),
            _ => return Some(Pass::Stranger),
        };
        self.send_if_spare(&[answer.with_first_of(&mut Vec::new(), self.mtu(), false, self.row.habits.seal.offer())]);
        self.call_if_unknown();
        None
    }

    /// Returns whether the frame is a subscription, which always has a frame to itself.
    fn note_subscription(&mut self, mut frame: &[u8]) -> bool {
        let Some(Part::Subscription(heard)) = Part::take(&mut frame).filter(|_| frame.is_empty()) else { return false };
        let lacks_edition = heard.held < self.bulletin.template.edition();
        self.row.subscribe(self.limits.now, lacks_edition);
        self.shared.owes_edition.fetch_or(lacks_edition, Ordering::Relaxed);
        let mut least = locked(&self.shared.subscribed);
        *least = Some(least.unwrap_or(u16::MAX).min(heard.symbol_size));
        true
    }

    fn answer_poll(&mut self, id: u32, terms: Option<Terms>, asks: bool) {
        let (bulletin, received_bytes) = (self.bulletin, self.row.received_bytes);
        let mut answer = Control::Report { id: self.row.habits.seal.reply_id(id), received_bytes };
        let asked = terms.and_then(|terms| terms.heartbeat_after);
        let lacks = asked.is_some_and(|after| bulletin.template.heartbeat_counter().0 > after);
        // Only its delegates confirm a delegated class, so their heartbeats go with the one that was asked for.
        let mut frames = match lacks && self.row.habits.is_quiet {
            true => self.frames_of_heartbeats(|_| true),
            false => self.heartbeat_frames(lacks, false),
        };
        if terms.is_some() {
            answer = answer.into_reply(bulletin.heartbeat_age_us(self.limits.now), bulletin.is_crowded);
        }
        let first = answer.with_first_of(&mut frames, self.mtu(), asks, None);
        frames.insert(0, first);
        self.answer(&frames);
    }

    /// Calls a guest that has never reported. One that comes from a new port, or that a gateway has forgotten, does not
    /// greet again, and its polls state no limits.
    fn call_if_unknown(&mut self) {
        if self.row.habits.take_call() {
            let mut call = Vec::new();
            self.bulletin.template.write_call(&self.shared.config, &mut call);
            self.send_if_spare(&[self.row.habits.seal.sealed(&call)]);
        }
    }

    /// Sends frames that include the row's new heartbeats.
    fn answer(&mut self, frames: &[Vec<u8>]) {
        if self.send_if_spare(frames) {
            self.row.heartbeats = self.bulletin.heartbeat_serial;
        }
    }

    /// Sends the frames unless answers have had their share of the rate, and returns whether it did.
    fn send_if_spare(&mut self, frames: &[Vec<u8>]) -> bool {
        let wire_bytes = frames.iter().map(|frame| frame.len() + datagram::overhead_bytes(self.target.0)).sum();
        let may = self.door.may_answer(&self.limits, self.target.0, wire_bytes, Traffic::Ordinary);
        if may {
            frames.iter().for_each(|frame| self.outbox.add(self.target, frame));
        }
        may
    }

    /// The heartbeats that are new to the row, with the issuer's if it `lacks` that, and the delegates' if it `is_new`.
    fn heartbeat_frames(&self, lacks: bool, is_new: bool) -> Vec<Vec<u8>> {
        let (bulletin, Habits { is_quiet, holds_back, .. }) = (self.bulletin, self.row.habits);
        let is_issuers = |place| place == 0 && bulletin.template.heartbeat_counter() != Version::NONE;
        let is_unsent = |place| bulletin.is_new_heartbeat(place, self.row) || (is_new && !is_issuers(place));
        let is_owed = |place| (lacks && is_issuers(place)) || (!is_quiet && !holds_back && is_unsent(place));
        self.frames_of_heartbeats(is_owed)
    }

    /// `is_owed` is given each heartbeat's place in the template.
    fn frames_of_heartbeats(&self, is_owed: impl Fn(usize) -> bool) -> Vec<Vec<u8>> {
        let owed = self.bulletin.template.heartbeats.iter().enumerate().filter(|(place, _)| is_owed(*place));
        owed.filter_map(|(_, heartbeat)| wire::statement_frames(heartbeat, self.mtu())).flatten().collect()
    }

    fn take_ack(&mut self, token: &Token, digest: Digest) -> Option<Pass> {
        let bulletin = self.bulletin;
        let place = bulletin.pushes.iter().position(|push| push.is_named_by(token, self.target.0))?;
        // A guest that is current needs no earlier push either. An old token says nothing of a later one.
        let (push, first) = (&bulletin.pushes[place], if bulletin.is_current(digest) { 0 } else { place });
        self.row.done |= push::bits(bulletin.pushes.range(first..=place));
        let awaits_more = bulletin.bits() & !self.row.done != 0 || self.row.seat == Seat::Linked;
        if awaits_more { None } else { self.compare(digest, push.traffic).map(Pass::Open) }
    }

    /// Asks for a link, unless the digest is current or a push will make it so.
    fn compare(&mut self, digest: Digest, traffic: Traffic) -> Option<Guest> {
        if self.bulletin.is_current(digest) || self.repair(digest) {
            return None;
        }
        let owed = self.bulletin.pushes.iter().filter(|push| self.row.done & push.bit() == 0);
        self.ask_for_link(owed.map(|push| push.traffic).fold(traffic, Traffic::max))
    }

    /// Returns whether a push is on its way that should bring a guest with this digest level. That is believed twice,
    /// since a keepalive and a report often come together.
    fn repair(&mut self, digest: Digest) -> bool {
        let (bulletin, misses) = (self.bulletin, self.row.count_miss());
        let missed = bulletin.before.filter(|(before, _)| *before == digest).map_or(0, |(_, bits)| bits);
        let pushes = || bulletin.pushes.iter().filter(|push| push.bit() & missed != 0);
        let habits = self.row.habits;
        let fits = |push: &Arc<Push>| !push.frames_for(habits).is_empty();
        let frames = pushes().map(|push| push.frames_for(habits).len()).sum();
        let is_short = (1..=REPAIR_FRAMES).contains(&frames) && pushes().all(fits);
        match misses {
            _ if habits.holds_back => false,
            0 if is_short && self.has_rate_for(frames * self.mtu()) => {
                self.row.done &= !missed;
                pushes().for_each(|push| self.push(push, true));
                true
            }
            1 if is_short => self.row.done & missed != missed,
            0 | 1 => {
                let mut owed = bulletin.pushes.iter().filter(|push| self.row.done & push.bit() == 0);
                owed.any(fits) && locked(&self.shared.sweeps).is_busy()
            }
            _ => false,
        }
    }

    fn take_report(&mut self, report: &PeerReport) -> Option<Guest> {
        let (bulletin, state, digest) = (self.bulletin, &report.state, Terms::digest_of(report.digest));
        self.row.habits.holds_back = state.synopsis.holds_back;
        let is_curious = bulletin.template.is_curious && self.shared.links.load(Ordering::Relaxed) < CURIOUS_LINKS;
        // A guest that reports as soon as a push has come still lacks its urgent version, and reports again once it has it.
        let is_activating = !report.is_level && report.knows_all && self.is_excused_by_push();
        if (report.is_level || is_activating) && !is_curious {
            let mut frames = self.heartbeat_frames(report.lacks_heartbeat, state.echo.is_none());
            let mut answer = Vec::new();
            bulletin.template.write_answer(&self.shared.config, state, &mut answer);
            if !answer.is_empty() {
                answer.extend(self.row.habits.seal.trailer(&answer));
            }
            frames.push(answer);
            self.answer(&frames);
            self.row.seat = Seat::Idle;
            return None;
        }
        let is_answered = match report.requests[..] {
            [] => !bulletin.is_current(digest) && self.repair(digest),
            _ => !state.synopsis.holds_back && self.serve(report).is_some(),
        };
        if is_answered { None } else { self.ask_for_link(report.traffic) }
    }

    /// Whether a push is in progress or has just been repaired, and the guest has not often been excused already.
    fn is_excused_by_push(&mut self) -> bool {
        match self.row.count_miss() {
            0 => locked(&self.shared.sweeps).is_busy(),
            misses => misses <= 3,
        }
    }

    /// Answers a report's requests from the stocks, if it can answer them all. It starts from each stock's end, since
    /// pushes have the first leaves.
    fn serve(&mut self, report: &PeerReport) -> Option<()> {
        let asked = |request| self.bulletin.stocks.iter().find_map(|stock| Some((stock, stock.asked_by(request)?)));
        let asked: Vec<_> = report.requests.iter().map(asked).collect::<Option<_>>()?;
        let bytes: usize = asked.iter().map(|(stock, symbols)| stock.bytes_of(*symbols)).sum();
        let is_small = bytes <= SERVED_BYTES && airtime_us(bytes, report.state.rate_bps) <= BURST_US;
        let leaves = asked.iter().map(|(_, symbols)| *symbols).fold(LEAST_SERVED_LEAVES, u32::max);
        let served = self.row.served.checked_add(leaves.try_into().ok()?);
        let served = served.filter(|_| is_small && self.has_rate_for(bytes))?;
        let end = Stock::LEAVES - u32::from(self.row.served);
        let frames = asked.iter().map(|(stock, symbols)| push::symbol_frames(stock, end - symbols..end, self.mtu()));
        let frames: Vec<_> = frames.collect::<Option<_>>()?;
        frames.iter().flatten().for_each(|frame| self.outbox.add(self.target, frame));
        (self.row.served, self.row.seat) = (served, Seat::Idle);
        Some(())
    }

    /// `None` if the pool is full, and the row must wait for its turn.
    fn ask_for_link(&mut self, traffic: Traffic) -> Option<Guest> {
        let is_full = self.shared.links.load(Ordering::Relaxed) >= self.shared.most_links.load(Ordering::Relaxed);
        match self.row.seat {
            Seat::Waiting(earlier) if earlier >= traffic => None,
            Seat::Idle | Seat::Linked if !is_full => Some(Guest::seat(self.row, traffic)),
            _ => {
                self.row.seat = Seat::Waiting(traffic);
                self.shared.note_waiting(traffic);
                None
            }
        }
    }

    fn has_rate_for(&self, bytes: usize) -> bool {
        let owed_us = self.free_at.since(self.limits.now);
        owed_us + airtime_us(self.outbox.wire_bytes + bytes, self.shared.config.rate_bps) <= BURST_US
    }

    fn mtu(&self) -> usize {
        self.shared.config.mtu.min(self.row.habits.mtu.into())
    }
}

fn airtime_us(bytes: usize, rate_bps: u64) -> u64 {
    bytes as u64 * 8_000_000 / rate_bps.max(1)
}
