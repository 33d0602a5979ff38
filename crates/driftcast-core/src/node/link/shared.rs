//! A broadcast medium. There is no session: devices report what they know and need, and whoever can help does.

use std::ops::Range;

use fastrand::Rng;

use super::asker::Asker;
use super::contention::Contention;
use super::idle::IdleClock;
use super::outbox::{Next, Outbox};
use super::requests::Arrival;
use super::tenure::Tenure;
use super::timers::Timers;
use super::trickle::{Limits, Trickle};
use super::tuning::{
    LINE_NEIGHBOURS, LONGEST_SILENCE_US, MAX_REQUESTS, NONCE_US, PARTIAL_LABEL, REPEATS, REQUEST_ROUND_TRIPS, Timing,
    YIELDED_TURNS,
};
use super::{Allowance, Context, LinkId, Traffic, advert};
use crate::Uptime;
use crate::node::agenda::News;
use crate::payload::{Branch, PayloadId};
use crate::statement::{Kind, Statement};
use crate::wire::{Advert, Priority, Request};

pub struct Shared {
    pub timers: Timers,
    pub outbox: Outbox,
    pub clock: IdleClock,
    asker: Asker,
    contention: Contention,
    nonce: [u8; 2],
    nonce_until: Uptime,
    /// From then on the device is alone, and only sends a beacon now and then.
    alone_at: Uptime,
    /// When the next beacon is due, while it is alone.
    beacon_at: Option<Uptime>,
    /// Prompted by a neighbour that knows something else. Its deadline is the regular advert.
    advert: Trickle,
    advert_repeats: u8,
    inconsistent_at: Uptime,
    page: u64,
    /// When symbols were last sent, and of what.
    streamed_at: Uptime,
    last_streamed: Option<PayloadId>,
    /// The spell for which verified symbols have kept this device from sending its own.
    yields: Range<Uptime>,
    frame: Frame,
}

/// What the parts of a frame so far say about the rest.
#[derive(Default)]
struct Frame {
    len: usize,
    uncounted: usize,
    label: Option<u8>,
    has_advert: bool,
    requests: usize,
    has_foreign_request: bool,
    is_served: bool,
}

impl Shared {
    pub fn new(link: LinkId, timing: Timing, mut rng: Rng, now: Uptime) -> Self {
        Self {
            outbox: Outbox::new(link, rng.u64(..)),
            asker: Asker::new(now, &mut rng),
            clock: IdleClock::default(),
            contention: Contention::default(),
            nonce: [0; 2],
            nonce_until: now,
            alone_at: now,
            beacon_at: Some(now),
            advert: Trickle::new(now, &mut rng),
            advert_repeats: 0,
            inconsistent_at: now,
            page: 0,
            streamed_at: now,
            last_streamed: None,
            yields: now..now,
            frame: Frame::default(),
            timers: Timers::new(timing, rng),
        }
    }

    pub fn neighbours(&self, now: Uptime) -> u32 {
        if self.clock.read(now) < self.alone_at { self.timers.others() } else { 0 }
    }

    #[inline]
    pub fn start_frame(&mut self, cx: &Context<'_>, len: usize) {
        if self.beacon_at.take().is_some() {
            self.timers.forget_group();
            self.advert.reset(cx.now);
            self.asker.start_afresh(cx, &mut self.timers);
        }
        self.alone_at = cx.now + self.timers.timing.patience_us();
        self.contention.heard(|| self.timers.timing.config.airtime_us(len));
        self.frame = Frame { len, uncounted: len, ..Frame::default() };
    }

    pub fn hear_label(&mut self, label: u8) {
        self.frame.label = Some(label);
        self.timers.labels_heard |= 1 << label;
    }

    /// Counts the frame's airtime, once.
    fn hear_control(&mut self, cx: &Context<'_>) {
        if let len @ 1.. = std::mem::take(&mut self.frame.uncounted) {
            let timing = &self.timers.timing;
            self.clock.heard(cx.real_now, timing.config.airtime_us(len), timing.most_stretch());
        }
    }

    pub fn hear_piece(&mut self, cx: &Context<'_>, is_head: bool, piece: &[u8]) {
        self.hear_control(cx);
        self.outbox.statements.overhear(cx.now, is_head, piece, &mut self.timers);
    }

    /// Somebody seems to be sending symbols.
    #[inline]
    pub fn hear_branch(&mut self, now: Uptime, tag: [u8; 2], branch: &Branch<'_>) {
        let (timing, is_from_whole) =
            (&self.timers.timing, self.frame.label.is_some_and(|label| label < PARTIAL_LABEL));
        let rival = self.frame.label.filter(|_| !self.contention.is_slow_radio());
        for stream in &mut self.outbox.streams.all {
            if stream.spec.id.tag() != tag {
                // What is only carried takes the airtime that nothing else wants, down to a frame in each round.
                let until = (now + timing.answer_us()).min(self.streamed_at + timing.round_us());
                let held_until = &mut self.outbox.held_until[Priority::Carried as usize];
                *held_until = until.max(*held_until);
            } else if if stream.is_forwarding() { self.timers.others() > LINE_NEIGHBOURS } else { is_from_whole } {
                stream
                    .tenure
                    .iter_mut()
                    .for_each(|tenure| tenure.overhear(now, &stream.spec, rival, branch, &self.timers));
            }
        }
    }

    /// Verified symbols are the one reason to keep quiet that a liar cannot fake. In a line, though, the next device
    /// is waiting for the same ones.
    pub fn hear_symbols(&mut self, cx: &Context<'_>, arrival: Arrival) {
        let (others, timing) = (self.timers.others(), self.timers.timing);
        // A liar that drips symbols must not keep this device quiet for ever, so long spells alternate with short ones.
        if cx.now.since(self.yields.end) > timing.patience_us() {
            self.yields = cx.now..cx.now;
        }
        let is_brief = cx.now.since(self.yields.start) / LONGEST_SILENCE_US % 2 == 1;
        let turns = if is_brief { 1 } else { u64::from(others.min(YIELDED_TURNS)) };
        let earned_us = turns * timing.config.airtime_us(timing.config.mtu);
        let is_crowded = others > YIELDED_TURNS;
        let from = if is_crowded && !is_brief {
            self.yields.end.max(cx.now + timing.answer_us())
        } else {
            cx.now + timing.answer_us()
        };
        let until = (from + earned_us).min(cx.now + timing.patience_us());
        self.yields.end = until;
        let yielding = arrival.priority as usize + usize::from(others > LINE_NEIGHBOURS);
        self.outbox.held_until[..yielding].iter_mut().for_each(|held_until| *held_until = until.max(*held_until));
        if others > LINE_NEIGHBOURS && self.frame.label.is_some_and(|label| label < PARTIAL_LABEL) {
            self.outbox.streams.all.retain(|stream| stream.spec.id != arrival.id);
        }
        self.advert.relax();
        self.timers.is_source = false;
        // Padding a frame must not make its sender seem better.
        let bytes = (self.frame.len as u64).min(2 * arrival.bytes) + timing.config.frame_overhead as u64;
        self.asker.hear_symbols(cx, Arrival { label: self.frame.label, bytes, ..arrival }, &mut self.timers);
        self.make_room(cx.now);
    }

    pub fn hear_advert(&mut self, cx: &mut Context<'_>, heard: &Advert) {
        if std::mem::replace(&mut self.frame.has_advert, true) {
            return;
        }
        self.hear_control(cx);
        let (now, catalog) = (cx.now, cx.view.catalog);
        if self.timers.hear_nonce(now, heard.nonce) {
            cx.effects.met(cx.view, heard);
            if advert::gives_wanted(cx.view, heard) {
                self.asker.hurry(now, &mut self.timers);
            }
        }
        let as_of = Uptime(now.0.saturating_sub(2 * self.timers.timing.slot_us));
        advert::lacked(catalog, heard, |statement| {
            self.outbox.statements.owe(now, as_of, statement, &mut self.timers, cx.effects.counters);
        });
        if !advert::is_consistent(catalog, heard) {
            // One that is only behind gets its answers, and in a crowd it will soon hear whether it has had them all.
            if self.timers.others() <= LINE_NEIGHBOURS || !advert::is_only_behind(catalog, heard) {
                self.prompt_advert(now);
            }
            return;
        }
        if heard.is_current {
            self.timers.hear_equal(now, heard.nonce);
        }
        let stands_in = || advert::stands_in(cx.view, heard, self.timers.timing.config.mtu, self.page);
        if self.advert.due_at().is_some() && stands_in() && self.advert.suppress(now, self.advert_limits()) {
            self.page += 1;
            self.repeat_advert(now);
        }
    }

    fn prompt_advert(&mut self, now: Uptime) {
        if now.since(std::mem::replace(&mut self.inconsistent_at, now)) > 2 * self.timers.pressing.max_us {
            self.advert.hurry(now, self.timers.backoff_us(0));
        }
        self.advert_repeats = REPEATS;
        self.advert.prompt(now, |rounds| self.timers.backoff_us(rounds));
    }

    fn repeat_advert(&mut self, now: Uptime) {
        self.advert_repeats = self.advert_repeats.saturating_sub(1);
        if self.advert_repeats > 0 {
            self.advert.prompt(now, |rounds| self.timers.backoff_us(rounds));
        }
    }

    /// A device that has just come into company, or brings news, speaks soon whatever it hears. Its floor then doubles
    /// until the whole group sends about one advert in each beacon, as in RTCP (RFC 3550).
    #[inline]
    fn advert_limits(&self) -> Limits {
        let (pressing, group_us) =
            (self.timers.pressing, 2 * u64::from(self.timers.others() + 1) * self.timers.timing.beacon_us);
        Limits {
            floor_us: pressing.floor_us.max(2 * pressing.max_us),
            max_floor_us: group_us.min(self.timers.routine.max_floor_us),
            ..pressing
        }
    }

    pub fn hear_request(&mut self, cx: &mut Context<'_>, request: &Request) {
        self.frame.requests += 1;
        if self.frame.requests > MAX_REQUESTS {
            return;
        }
        let (now, timing) = (cx.now, self.timers.timing);
        // A holder may pass over a request that follows another, so it stands in only if this device needs that one too.
        if !self.frame.has_foreign_request {
            self.frame.has_foreign_request = !self.asker.overhear(cx, request, &mut self.timers);
        }
        // An asker gets the best that this device has for it, and asks again when that is done.
        let Some(holding) = cx.view.tagged(request.tag).filter(|_| !self.frame.is_served) else { return };
        let mut streams = self.outbox.streams.all.iter().filter(|stream| stream.spec.id == holding.spec.id);
        let is_chosen = streams.any(|stream| stream.tenure.iter().any(|tenure| tenure.is_chosen_by(request)));
        // A partial holder has little that is new, so it volunteers only to one who has no sender at all.
        let may_forward = || request.senders.is_empty() && self.outbox.yields_until(request.priority) <= now;
        let is_asked = is_chosen || (request.is_open && (holding.partial().is_none() || may_forward()));
        // A radio that can fill only a small part of the link is in nobody's way.
        let gives_way = !is_chosen && !request.is_open && !self.contention.is_slow_radio();
        let is_known = self.outbox.streams.all.iter().any(|stream| stream.spec.id == holding.spec.id);
        if !(is_asked || (gives_way && (is_known || holding.partial().is_none()))) {
            return;
        }
        self.outbox.streams.reseed(self.timers.rng.u64(..));
        let stream = self.outbox.streams.entry(cx, &timing, holding, request);
        stream.lapses_at = now + timing.patience_us();
        let tenure = stream.tenure.get_or_insert_with(|| Tenure::new(now, &holding.spec, &mut self.timers));
        if gives_way {
            tenure.give_way(now, request, &self.timers);
        }
        if is_asked {
            let request_age_us = timing.slot_us + REQUEST_ROUND_TRIPS * timing.round_trip_us;
            self.frame.is_served = stream.hear(cx, request, Uptime(now.0.saturating_sub(request_age_us)));
            let asked_bytes =
                request.needs.iter().map(|need| u64::from(*need) * u64::from(holding.spec.symbol_size)).sum();
            stream.tenure.iter_mut().for_each(|tenure| tenure.hear(now, request, asked_bytes, &mut self.timers));
        }
    }

    /// Reacts to a change in what the device knows, holds or wants.
    pub fn on_change(&mut self, cx: &mut Context<'_>, news: &News) {
        let now = cx.now;
        self.outbox.streams.on_change(cx.view, &self.timers.timing, now);
        self.asker.on_change(cx, &mut self.timers);
        self.make_room(now);
        if now >= self.alone_at || !news.changes_inventory() {
            return;
        }
        // What came by this link has probably reached the neighbours too, and many of them would speak at once.
        self.timers.is_source = news.link != Some(self.outbox.streams.link());
        self.timers.forget_equals();
        if self.timers.is_source {
            self.advert.reset(now);
        } else if news.statements.iter().any(|statement| advert::is_pressing(&statement.head())) {
            self.advert.relax();
        }
        self.advert.hurry(now, self.timers.backoff_us(0));
        self.prompt_advert(now);
        let times =
            if self.timers.is_source { REPEATS } else { (2..=LINE_NEIGHBOURS).contains(&self.timers.others()).into() };
        let is_source = self.timers.is_source;
        let is_pushed = |statement: &Statement| {
            advert::is_pressing(&statement.head()) || (is_source && statement.head().kind == Kind::Release)
        };
        for statement in news.statements.iter().filter(|statement| times > 0 && is_pushed(statement)) {
            self.outbox.statements.push(now, statement, times, &mut self.timers, cx.effects.counters);
        }
    }

    /// A device that needs something leaves the air to the answer. In a pair there is nobody else to make room for.
    /// The wait ends with the need, which another link may have met: the device may then be the only holder here.
    fn make_room(&mut self, now: Uptime) {
        let others = self.timers.others();
        let Outbox { muted_until, waiting_until, .. } = &mut self.outbox;
        match self.asker.waits(&self.timers.timing) {
            Some((Priority::Urgent, until)) if others > 1 => return *muted_until = until,
            Some((Priority::Taken, until)) if others > LINE_NEIGHBOURS => *waiting_until = until,
            Some(_) => *waiting_until = now.min(*waiting_until),
            None => {}
        }
        *muted_until = now.min(*muted_until);
    }

    /// When the advert is next due, and when the requests are.
    #[inline]
    fn report_at(&self, allowance: Allowance) -> [Option<Uptime>; 2] {
        let in_company =
            || self.advert.due_at().into_iter().fold(self.advert.deadline(self.advert_limits()), Uptime::min);
        let advert_at = self.beacon_at.unwrap_or_else(|| in_company().min(self.alone_at));
        [
            self.timers.timing.permits_report(allowance).then_some(advert_at),
            self.asker.due_at(&self.timers.timing, allowance).filter(|_| self.beacon_at.is_none()),
        ]
    }

    #[inline]
    pub fn send_at(&self, allowance: Allowance) -> Option<Uptime> {
        let timers = self.report_at(allowance).into_iter().chain([self.outbox.send_at(&self.timers.timing, allowance)]);
        timers.flatten().min().map(|at| self.clock.real(at)).into_iter().chain(self.contention.poll_at()).min()
    }

    pub fn poll(&mut self, cx: &mut Context<'_>, out: &mut Vec<u8>) -> Traffic {
        let (now, timing) = (cx.now, self.timers.timing);
        if let Some(congested_us) = self.contention.polled(cx.real_now, &timing) {
            let streams =
                self.outbox.streams.all.iter_mut().filter(|stream| Some(stream.spec.id) == self.last_streamed);
            streams.for_each(|stream| stream.pace(now, congested_us, &timing));
        }
        if now < self.alone_at {
            self.asker.poll(cx, &mut self.timers);
        } else {
            self.asker.rest();
            self.outbox.statements.forget_all_but_those_sent_since(now);
            self.beacon_at.get_or_insert(now);
        }
        self.make_room(now);
        let [is_advert, has_requests] = self.report_at(cx.allowance).map(|at| at.is_some_and(|at| at <= now));
        match self.outbox.poll(cx, &mut self.timers, is_advert || has_requests, out) {
            Next::Nothing => Traffic::Ordinary,
            Next::Statements(traffic) => traffic,
            Next::Symbols(traffic, id) => {
                self.contention.sent(cx.real_now, timing.config.airtime_us(out.len()));
                (self.streamed_at, self.last_streamed) = (now, Some(id));
                traffic
            }
            Next::Report => self.write_report(cx, is_advert || self.asker.is_retrying(now), out),
        }
    }

    fn write_report(&mut self, cx: &mut Context<'_>, is_advert: bool, out: &mut Vec<u8>) -> Traffic {
        let (now, timing, draw) = (cx.now, self.timers.timing, self.timers.rng.u64(..));
        if self.nonce_until <= now {
            self.nonce = Advert::nonce_of(self.timers.rng.u16(..), self.beacon_at.is_none() && self.nonce != [0; 2]);
            self.nonce_until = now + NONCE_US.max(2 * timing.longest_floor_us());
        }
        let mut advert = advert::compose(cx.view.catalog, self.nonce, draw);
        if is_advert {
            // In a group that has long agreed, the digest is enough.
            let is_settled =
                self.advert.is_relaxed() && now.since(self.inconsistent_at) > timing.longest_floor_us() / 4;
            if !is_settled || self.beacon_at.is_some() || self.advert.due_at().is_some() {
                advert.inventory = Some(advert::page(cx.view, timing.config.mtu, self.page));
                self.page += 1;
            }
            self.advert.fire(now, self.advert_limits());
            self.repeat_advert(now);
        }
        advert.write(out);
        if self.beacon_at.is_some() {
            // The inventory saves a round trip when somebody comes, but a slow link cannot spare the airtime.
            if timing.lone_gap_us(out.len()) > timing.beacon_us {
                out.clear();
                Advert { inventory: None, ..advert }.write(out);
            }
            let gap_us = timing.lone_gap_us(out.len());
            self.beacon_at = Some(now + self.timers.rng.u64(gap_us * 3 / 4..=gap_us * 5 / 4));
        }
        let traffic = self.asker.write(cx, &mut self.timers, now < self.alone_at, out);
        self.outbox.charge_report(cx, &timing, out.len());
        traffic
    }
}
