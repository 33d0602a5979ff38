//! A wire: one peer, in both directions. Nothing is suppressed, and each report replaces the last.
//!
//! Reports carry timestamps and their echoes, as TCP's do (RFC 7323). They measure the round trip, and tell the sender
//! what was still on its way when a request was made, so that nothing is sent twice however long the path is.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use fastrand::Rng;
use rustc_hash::FxHasher;

use super::outbox::{Next, Outbox, ungoverned};
use super::portion::Portion;
use super::requests::{Arrival, Occasion, Requests, needy, priority, traffic};
use super::timers::Timers;
use super::trickle::{Limits, Trickle};
use super::tuning::{LONGEST_SILENCE_US, MAX_REQUESTS, QUICK_RETRIES, REQUEST_BYTES, Timing};
use super::{Allowance, Context, LinkConfig, LinkId, Path, Traffic, View, advert};
use crate::Uptime;
use crate::node::agenda::News;
use crate::payload::PayloadId;
use crate::wire::{Advert, PeerState, Priority, Request};

pub struct Peer {
    pub timers: Timers,
    pub outbox: Outbox,
    config: LinkConfig,
    path: Path,
    /// The last state that the peer sent, and when it came.
    theirs: Option<(PeerState, Uptime)>,
    /// Stamps count from here, so that they do not show the uptime.
    opened_at: Uptime,
    round_trip_us: Option<u64>,
    /// What was sent before this had arrived, or been lost, when the frame in hand was made.
    as_of: Uptime,
    requests: Requests,
    portions: BTreeMap<PayloadId, Portion>,
    /// The best priority among the needs.
    need: Option<Priority>,
    report: Trickle,
    /// A hash of what a report would say, to notice when that changes.
    told: u64,
    changed_at: Uptime,
    is_consistent: bool,
    /// Reports that asked for a reply, since the peer was last heard.
    unanswered: u8,
    fruitless: u8,
    reply_at: Option<Uptime>,
    reported_at: Uptime,
    bytes_since_report: u64,
    page: u64,
    parts: usize,
}

impl Peer {
    /// Wires with the same `origins` send the same leaves of a payload, so a gateway mints them once for all.
    pub fn new(link: LinkId, config: LinkConfig, origins: u64, mut rng: Rng, now: Uptime) -> Self {
        let mut report = Trickle::new(now, &mut rng);
        report.prompt(now, |_| 0);
        let mut peer = Self {
            timers: Timers::new(Timing::new(config, Path::default()), rng),
            outbox: Outbox::new(link, origins),
            config,
            path: Path::default(),
            theirs: None,
            opened_at: now,
            round_trip_us: None,
            as_of: now,
            requests: Requests::default(),
            portions: BTreeMap::new(),
            need: None,
            report,
            told: 0,
            changed_at: now,
            is_consistent: false,
            unanswered: 0,
            fruitless: 0,
            reply_at: None,
            reported_at: now,
            bytes_since_report: 0,
            page: 0,
            parts: 0,
        };
        peer.measure(config, Path::default());
        peer
    }

    /// The lower of the two ends' rates and frame sizes.
    pub fn ceiling(&self) -> LinkConfig {
        let Some((theirs, _)) = self.theirs else { return self.config };
        let (rate_bps, mtu) = (self.config.rate_bps.min(theirs.rate_bps), self.config.mtu.min(theirs.mtu as usize));
        LinkConfig { rate_bps, mtu, ..self.config }.within_limits()
    }

    pub fn measure(&mut self, config: LinkConfig, path: Path) {
        (self.config, self.path) = (config, path);
        let round_trip_us = path.round_trip_us.or(self.round_trip_us);
        self.timers.set_timing(Timing::new(self.ceiling(), Path { round_trip_us, ..path }));
        // A wire has no governor, so its pauses grow from the start.
        self.timers.pressing =
            Limits { min_us: self.timers.timing.answer_us(), quick_rounds: 1, ..self.timers.pressing };
        // A statement is sent until the peer has it, ever less often.
        self.timers.pressing.max_us = self.timers.pressing.max_us.max(LONGEST_SILENCE_US / 2);
    }

    pub fn neighbours(&self, now: Uptime) -> u32 {
        self.theirs.is_some_and(|(_, at)| now.since(at) < 3 * LONGEST_SILENCE_US && self.unanswered < 8).into()
    }

    pub fn start_frame(&mut self) {
        self.parts = 0;
    }

    pub fn hear_state(&mut self, now: Uptime, theirs: PeerState) {
        // An echo from the future is of an earlier start of this device.
        let echo = theirs.echo.map(|echo| self.opened_at + echo).filter(|echo| *echo <= now);
        if let Some(sample_us) = echo.map(|echo| now.since(echo).min(2 * LONGEST_SILENCE_US)) {
            self.round_trip_us = Some(self.round_trip_us.map_or(sample_us, |mean_us| (3 * mean_us + sample_us) / 4));
        }
        self.theirs = Some((theirs, now));
        self.measure(self.config, self.path);
        // The echo does not allow for a queue that has grown since its stamp, nor for a full frame's airtime.
        let margin_us = self.timers.timing.slot_us;
        self.as_of = echo.map_or(self.opened_at, |echo| echo.earlier_by(margin_us));
        if theirs.wants_reply {
            self.reply_at.get_or_insert(now.max(self.reported_at + self.timers.timing.slot_us / 2));
        }
        // The wire is back after an outage.
        if std::mem::take(&mut self.unanswered) > 2 && self.is_waiting() {
            self.report.hurry(now, 0);
        }
    }

    pub fn hear_advert(&mut self, cx: &mut Context<'_>, heard: &Advert) {
        self.parts += 1;
        if self.parts > 1 {
            return;
        }
        let (now, catalog) = (cx.now, cx.view.catalog);
        let was_consistent = std::mem::replace(&mut self.is_consistent, advert::is_consistent(catalog, heard));
        let has_news =
            was_consistent || (heard.inventory.is_some() && self.theirs.is_some_and(|(theirs, _)| theirs.wants_reply));
        if (was_consistent && !self.is_consistent)
            || (has_news && self.report.rounds() > 2 && advert::gives_wanted(cx.view, heard))
        {
            self.report.hurry(now, 0);
        }
        if self.is_consistent && self.need.is_none() && self.as_of + 2 * self.timers.timing.slot_us >= self.changed_at {
            self.report.defer(now + self.timers.rng.u64(LONGEST_SILENCE_US / 2..=LONGEST_SILENCE_US));
        }
        self.outbox.statements.forget_all_but_those_sent_since(if self.is_consistent { now } else { self.as_of });
        advert::lacked(catalog, heard, |statement| {
            self.outbox.statements.owe(now, self.as_of, statement, &mut self.timers, cx.effects.counters);
        });
        for stream in &mut self.outbox.streams.all {
            stream.cancel();
            stream.lapses_at = stream.lapses_at.min(now + self.timers.timing.patience_us());
        }
    }

    pub fn hear_request(&mut self, cx: &mut Context<'_>, request: &Request) {
        self.parts += 1;
        let Some(holding) = cx.view.tagged(request.tag).filter(|_| self.parts <= 1 + MAX_REQUESTS) else { return };
        let timing = self.timers.timing;
        let stream = self.outbox.streams.entry(cx, &timing, holding, request);
        stream.lapses_at = cx.now + 4 * timing.patience_us();
        stream.hear(cx, request, self.as_of);
    }

    pub fn hear_branch(&mut self, cx: &Context<'_>, tag: [u8; 2]) {
        if self.requests.note_frame(cx.view, tag) {
            self.report.hurry(cx.now, 0);
        }
    }

    /// The next report is due when the symbols stop, or before the sender runs out or forgets.
    pub fn hear_symbols(&mut self, cx: &Context<'_>, arrival: &Arrival) {
        let (now, timing) = (cx.now, self.timers.timing);
        self.requests.note(cx, &timing, timing.patience_us(), arrival);
        self.bytes_since_report += arrival.bytes;
        let stalls_at = self.requests.get(arrival.id).and_then(|transfer| transfer.stalls_at(&timing)).unwrap_or(now);
        let is_running_out = self.bytes_since_report > REQUEST_BYTES as u64 / 4;
        let is_stale =
            cx.view.partial(arrival.id).zip(self.portions.get_mut(&arrival.id)).is_some_and(|(partial, portion)| {
                portion.count(partial, arrival.bytes / partial.geometry.symbol_size as u64)
            });
        let renew_at = if is_running_out || is_stale { now } else { self.reported_at + timing.patience_us() / 2 };
        (self.fruitless, self.unanswered) = (0, 0);
        self.report.reset(now);
        self.report.prompt(now, |_| stalls_at.min(renew_at).since(now));
    }

    /// Reacts to a change in what the device knows, holds or wants.
    pub fn on_change(&mut self, cx: &mut Context<'_>, news: &News) {
        let now = cx.now;
        self.requests.forget_finished(cx.view);
        self.portions.retain(|id, _| cx.view.partial(*id).is_some());
        self.outbox.streams.on_change(cx.view, &self.timers.timing, now);
        // The peer probably lacks them, and asking first would cost a round trip. A pressing one is sent until the peer
        // has it, since a peer that has spent its budget cannot ask.
        for statement in news.statements.iter().filter(|_| news.link != Some(self.outbox.streams.link())) {
            let times = if advert::is_pressing(&statement.head()) { u8::MAX } else { 1 };
            self.outbox.statements.push(now, statement, times, &mut self.timers, cx.effects.counters);
        }
        self.need = needy(cx.view).next().map(|(wanted, _)| priority(wanted));
        let told = fingerprint(cx.view);
        if std::mem::replace(&mut self.told, told) != told {
            self.is_consistent &= !news.changes_inventory();
            (self.changed_at, self.fruitless) = (now, 0);
            self.report.reset(now);
            self.report.prompt(now, |_| (self.reported_at + self.timers.timing.slot_us / 2).since(now));
        }
    }

    fn is_waiting(&self) -> bool {
        !self.is_consistent || self.need.is_some() || self.as_of + 2 * self.timers.timing.slot_us < self.changed_at
    }

    /// A peer that answers but cannot help is asked ever less often. A silent one may be back at any moment.
    fn limits(&self) -> Limits {
        let is_ignored = self.unanswered > 1 && self.is_waiting();
        let timing = &self.timers.timing;
        let least_us = if self.unanswered > QUICK_RETRIES { 2 * timing.beacon_us } else { 0 };
        let max_us = if is_ignored { timing.longest_retry_us().max(least_us) } else { LONGEST_SILENCE_US };
        Limits { max_us: max_us.max(self.timers.pressing.min_us), ..self.timers.pressing }
    }

    fn report_at(&self, allowance: Allowance) -> Option<Uptime> {
        let timing = &self.timers.timing;
        if timing.permits_report(allowance) {
            return self.report.due_at().into_iter().chain(self.reply_at).min();
        }
        self.report.due_at().filter(|_| self.need.is_some_and(|need| timing.config.permits(allowance, traffic(need))))
    }

    pub fn send_at(&self, allowance: Allowance) -> Option<Uptime> {
        self.report_at(allowance)
            .into_iter()
            .chain(self.outbox.send_at(&self.timers.timing, allowance, ungoverned))
            .min()
    }

    pub fn poll(&mut self, cx: &mut Context<'_>, out: &mut Vec<u8>) -> Traffic {
        // A busy gateway gives each wire a turn only now and then. If it spent those on telling impatient peers what
        // they already know, none would get what it is waiting for.
        let is_due = |at: Option<Uptime>| at.is_some_and(|at| at <= cx.now);
        let says_nothing = self.is_consistent && self.need.is_none();
        let gives_way = says_nothing && is_due(self.outbox.send_at(&self.timers.timing, cx.allowance, ungoverned));
        let has_report = is_due(self.report_at(cx.allowance)) && !gives_way;
        match self.outbox.poll(cx, &mut self.timers, has_report, ungoverned, out) {
            Next::Nothing => Traffic::Ordinary,
            Next::Statements(traffic) | Next::Symbols { traffic, .. } => {
                self.reply_at.take_if(|_| gives_way);
                traffic
            }
            Next::Report => self.write_report(cx, out),
        }
    }

    fn apportion(&mut self, cx: &Context<'_>, request: &mut Request) {
        let Some((wanted, partial)) = needy(cx.view).find(|(wanted, _)| wanted.id.tag() == request.tag) else { return };
        let stalls_at = self.requests.get(wanted.id).and_then(|transfer| transfer.stalls_at(&self.timers.timing));
        let portion = self.portions.entry(wanted.id).or_insert_with(|| Portion::new(partial));
        portion.apply(partial, stalls_at.is_some_and(|at| cx.now < at), request);
    }

    fn write_report(&mut self, cx: &mut Context<'_>, out: &mut Vec<u8>) -> Traffic {
        let (now, timing, draw) = (cx.now, self.timers.timing, self.timers.rng.u64(..));
        self.need = needy(cx.view).next().map(|(wanted, _)| priority(wanted));
        // A reply asks for none, or two ends that cannot agree would never stop.
        let is_own = self.report.is_due(now);
        let wants_reply = is_own && self.is_waiting() && std::mem::take(&mut self.bytes_since_report) == 0;
        let echo = self.theirs.map(|(theirs, at)| theirs.stamp.saturating_add(now.since(at)));
        let (rate_bps, mtu) = (self.config.rate_bps, self.config.mtu as u32);
        PeerState { stamp: now.since(self.opened_at), echo, wants_reply, rate_bps, mtu }.write(out);
        let mut advert = advert::compose(cx.view.catalog, [0; 2], draw);
        if self.is_waiting() || !is_own {
            (advert.inventory, self.page) =
                (Some(advert::page(cx.view, timing.config.mtu * 3 / 4, self.page)), self.page + 1);
        }
        advert.write(out);
        let occasion =
            Occasion { now, timing: &timing, allowance: cx.allowance, fruitless: self.fruitless, draw, others: None };
        let mut requests = self.requests.compose(cx.view, &occasion, timing.config.mtu.saturating_sub(out.len()));
        for request in &mut requests {
            self.apportion(cx, request);
            request.write(out);
        }
        (self.reply_at, self.reported_at, self.bytes_since_report) = (None, now, 0);
        if is_own {
            self.unanswered = self.unanswered.saturating_add(wants_reply.into());
            self.fruitless = self.fruitless.saturating_add(1);
            self.report.fire(now, self.limits());
            let idle_us = if self.is_waiting() { 0 } else { LONGEST_SILENCE_US };
            self.report.prompt(now, |_| 0);
            self.report.defer(now + idle_us);
        }
        self.outbox.charge_report(cx, &timing, out.len());
        Traffic::of(requests.iter().any(|request| request.priority == Priority::Urgent))
    }
}

/// Changes whenever the device knows, can give or needs something else.
fn fingerprint(view: View<'_>) -> u64 {
    let mut hasher = FxHasher::default();
    (view.catalog.trust.epoch(), view.catalog.digest).hash(&mut hasher);
    view.catalog.inventory().for_each(|(id, _)| advert::can_give(view, id).hash(&mut hasher));
    needy(view).for_each(|(wanted, _)| wanted.id.hash(&mut hasher));
    hasher.finish()
}
