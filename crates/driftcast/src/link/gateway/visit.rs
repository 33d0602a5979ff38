//! What a desk says to one guest, and when that guest needs a link in the node instead.

use std::sync::atomic::Ordering;

use driftcast_core::node::{Path, PeerFrame, PeerReport, Stock, Traffic};
use driftcast_core::wire::draw::Draw;
use driftcast_core::wire::{self, Part, Priority, Request};
use driftcast_core::{Uptime, Version};
use driftcast_store::locked;

use super::bulletin::Bulletin;
use super::drafts::Drafts;
use super::outbox::Outbox;
use super::push;
use super::row::{Habits, Row, Seat};
use super::shared::Shared;
use crate::link::cohorts::Cohorts;
use crate::link::control::{self, Control, Terms};
use crate::link::datagram::{self, Target};
use crate::link::door::{Door, Limits};
use crate::link::picks::Picks;
use crate::link::seal;

/// A curious node gives a link to any guest that reports, while fewer than this have one.
const CURIOUS_LINKS: usize = 1_024;
/// For this long after a push, so many of a guest's reports may show that it lacks an urgent version, and draw no link.
const ACTIVATION_US: u64 = 10_000_000;
const EXCUSES: u8 = 4;
/// The most symbols that answer one report without a window. It is TCP's first window.
const SERVED_BYTES: usize = 14_000;
/// The symbols that answer a report are sent at once, so the rates of both ends must carry them in this time.
const BURST_US: u64 = 200_000;
/// A crowd would keep that much in the uplink's queue, ahead of the next revocation.
const CROWDED_BURST_US: u64 = 5_000;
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
        row.progress.misses = u8::MAX;
        let frame_bytes = if row.is_narrowed { row.habits.mtu } else { u16::MAX };
        Self { habits: row.habits, round_trip_us: row.round_trip_us(), frame_bytes, traffic, is_new, is_asked: false }
    }
}

/// What waits to be sent, as a desk last saw it.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// When the link's rate would allow the first frame of the outbox.
    pub free_at: Uptime,
    /// Whether an urgent sweep is due.
    pub is_urgent: bool,
}

/// A row and its desk, for the length of one frame.
pub struct Visit<'a> {
    pub shared: &'a Shared,
    pub bulletin: &'a Bulletin,
    pub door: &'a mut Door,
    pub limits: Limits<'a>,
    pub backlog: Backlog,
    pub outbox: &'a mut Outbox,
    pub drafts: &'a mut Drafts,
    pub target: Target,
    pub row: &'a mut Row,
    /// The cohorts of the row's shard.
    pub picks: &'a Cohorts<Picks>,
    /// When a sweep must next look at the row, if the frame has changed that.
    pub due: Option<(Traffic, Uptime)>,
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
            Some(Control::Ack { token, digest }) => return self.take_ack(&token, digest).map(Pass::Open),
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
                self.follow_linked(control, frame);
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
                self.take_digest(terms.digest).map(Pass::Open)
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

    /// Notes how far its link has brought the guest, so that the next push starts from there.
    fn follow_linked(&mut self, control: Option<Control>, frame: &[u8]) {
        match control {
            Some(Control::Keepalive { terms, .. }) => _ = self.place(terms.digest),
            Some(_) => {}
            None => {
                if let PeerFrame::Report(report) = self.bulletin.template.read(frame) {
                    self.place(Terms::digest_of(report.digest));
                }
            }
        }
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
            self.call();
        }
    }

    pub(super) fn call(&mut self) {
        let mut call = Vec::new();
        self.bulletin.template.write_call(&self.shared.config, &mut call);
        self.send_if_spare(&[self.row.habits.seal.sealed(&call)]);
    }

    /// Sends frames that include the row's new heartbeats.
    fn answer(&mut self, frames: &[Vec<u8>]) {
        if self.send_if_spare(frames) {
            self.row.heartbeats = self.bulletin.heartbeat_serial;
        }
    }

    /// Sends the frames unless answers have had their share of the rate, and returns whether it did.
    pub(super) fn send_if_spare(&mut self, frames: &[Vec<u8>]) -> bool {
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
        let template = &self.bulletin.template;
        let is_owed = |place: usize| is_owed(place) && self.picks().wants_heartbeat_of(&template.delegated[place]);
        let owed = template.heartbeats.iter().enumerate().filter(|(place, _)| is_owed(*place));
        owed.filter_map(|(_, heartbeat)| wire::statement_frames(heartbeat, self.mtu())).flatten().collect()
    }

    fn take_report(&mut self, report: &PeerReport) -> Option<Guest> {
        let (bulletin, state, digest) = (self.bulletin, &report.state, Terms::digest_of(report.digest));
        self.row.habits.holds_back = state.synopsis.holds_back;
        self.place(digest);
        let is_curious =
            self.picks().may_help(&bulletin.template) && self.shared.links.load(Ordering::Relaxed) < CURIOUS_LINKS;
        // A guest that reports as soon as a push has come still lacks its urgent version, and reports again once it has it.
        let is_activating = !report.is_level && report.knows_all && self.is_excused_by_push();
        if (report.is_level || is_activating) && !is_curious {
            self.answer_report(report);
            self.row.seat = Seat::Idle;
            self.row.progress.misses = if report.is_level { 0 } else { self.row.progress.misses };
            return None;
        }
        let differs = report.digest != bulletin.template.digest();
        let is_answered = match report.requests[..] {
            [] => differs && self.take_difference(report, digest),
            // The push may have later releases, which need other symbols.
            _ if differs && !bulletin.is_current(digest) => {
                self.take_difference(report, digest) && (self.serve(report).is_some() || self.was_just_pushed())
            }
            _ => !state.synopsis.holds_back && self.serve(report).is_some(),
        };
        // A push may have brought what was urgent.
        if self.row.seat == Seat::Waiting(Traffic::Urgent) && report.traffic != Traffic::Urgent {
            self.row.seat = Seat::Waiting(Traffic::Ordinary);
            self.shared.note_waiting(Traffic::Ordinary);
        }
        if is_answered { None } else { self.ask_for_link(report.traffic) }
    }

    /// Sends the node's own report, and the heartbeats that the guest is owed.
    pub(super) fn answer_report(&mut self, report: &PeerReport) {
        let mut frames = self.heartbeat_frames(report.lacks_heartbeat, report.state.echo.is_none());
        let mut answer = Vec::new();
        self.bulletin.template.write_answer(&self.shared.config, &report.state, &mut answer);
        if !answer.is_empty() {
            // A guest that knows of the stock from the start needs no report to ask for it, when all have been pushed to.
            if report.state.echo.is_none() && self.shared.stockroom.is_offered() {
                Draw::Offer.write(&mut answer);
            }
            answer.extend(self.row.habits.seal.trailer(&answer));
        }
        frames.push(answer);
        self.answer(&frames);
    }

    /// Whether it has just been pushed to, and has not often been excused already.
    fn is_excused_by_push(&mut self) -> bool {
        self.row.progress.count_miss();
        self.was_just_pushed() && self.row.progress.misses <= EXCUSES
    }

    fn was_just_pushed(&self) -> bool {
        self.row.progress.pushed_us(self.limits.now).is_some_and(|pushed_us| pushed_us < ACTIVATION_US)
    }

    /// Answers a report's requests from the stocks, if it can answer them all. It starts from each stock's end, since
    /// pushes have the first leaves.
    fn serve(&mut self, report: &PeerReport) -> Option<()> {
        let stocks = &self.bulletin.news.stocks;
        let asked = |request| stocks.iter().find_map(|(.., stock)| Some((stock, stock.asked_by(request)?)));
        // The report itself is urgent while its guest lacks a revocation, whatever it requests.
        let is_urgent = |request: &Request| request.priority == Priority::Urgent;
        let traffic = Traffic::of(report.requests.iter().any(is_urgent));
        let passes_sweep = traffic == Traffic::Urgent && self.backlog.is_urgent;
        let requests = report.requests.iter().filter(|request| is_urgent(request) || !passes_sweep);
        let asked: Vec<_> = requests.map(asked).collect::<Option<_>>()?;
        let bytes: usize = asked.iter().map(|(stock, symbols)| stock.bytes_of(*symbols)).sum();
        let is_small = bytes <= SERVED_BYTES && airtime_us(bytes, report.state.rate_bps) <= BURST_US;
        let leaves = asked.iter().map(|(_, symbols)| *symbols).fold(LEAST_SERVED_LEAVES, u32::max);
        let served = self.row.progress.served.checked_add(leaves.try_into().ok()?);
        let served = served.filter(|_| is_small)?;
        if !self.has_rate_for(bytes, traffic) {
            // The guest asks again. A link would only move a crowd's wait to the node's thread.
            return self.bulletin.is_crowded.then_some(());
        }
        let end = Stock::LEAVES - u32::from(self.row.progress.served);
        let frames = asked.iter().map(|(stock, symbols)| push::symbol_frames(stock, end - symbols..end, self.mtu()));
        let frames: Vec<_> = frames.collect::<Option<_>>()?;
        frames.iter().flatten().for_each(|frame| self.outbox.add(self.target, frame));
        (self.row.progress.served, self.row.seat) = (served, Seat::Idle);
        Some(())
    }

    /// `None` if the pool is full, and the row must wait for its turn.
    pub(super) fn ask_for_link(&mut self, traffic: Traffic) -> Option<Guest> {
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

    /// Whether so many bytes may go at once. Nothing routine passes a revocation that is due.
    pub(super) fn has_rate_for(&self, bytes: usize, traffic: Traffic) -> bool {
        let (rate_bps, owed_us) = (self.shared.config.rate_bps, self.backlog.free_at.since(self.limits.now));
        let queued_us = owed_us + airtime_us(self.outbox.wire_bytes, rate_bps);
        (traffic == Traffic::Urgent || !self.backlog.is_urgent)
            && queued_us + airtime_us(bytes, rate_bps) <= BURST_US
            && (queued_us <= CROWDED_BURST_US || !self.bulletin.is_crowded)
    }

    pub(super) fn picks(&self) -> &Picks {
        self.picks.said_by(self.row.picks).unwrap_or(&Picks::ALL)
    }

    pub(super) fn mtu(&self) -> usize {
        self.shared.config.mtu.min(self.row.habits.mtu.into())
    }
}

fn airtime_us(bytes: usize, rate_bps: u64) -> u64 {
    bytes as u64 * 8_000_000 / rate_bps.max(1)
}
