//! A wire: one peer, in both directions. Nothing is suppressed, and each report replaces the last.
//!
//! Reports carry timestamps and their echoes, as TCP's do (RFC 7323). They measure the round trip, and tell the sender
//! what was still on its way when a request was made, so that nothing is sent twice however long the path is.

mod drawing;
mod editions;
mod needs;
mod nonces;
mod pace;
mod pages;
mod portion;
mod pushed;
mod reports;
mod seeking;
mod synopsis;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use fastrand::Rng;
use rustc_hash::FxHasher;

use self::drawing::Drawing;
use self::editions::Editions;
pub use self::editions::SUBSCRIPTION_US;
use self::nonces::NonceFrames;
use self::pace::Pace;
use self::pages::Pages;
use self::portion::Portion;
use self::seeking::Seeking;
use super::budget::ration::{Ration, pause_us};
use super::budget::window::Window;
use super::outbox::{Next, Outbox, ungoverned};
use super::requests::Requests;
use super::timers::Timers;
use super::trickle::{Limits, Trickle};
use super::tuning::{LONGEST_NOTICE_US, LONGEST_SILENCE_US, MAX_REQUESTS, QUICK_ANSWERS, SLOWEST_FRAME_S, Timing};
use super::view::needy;
use super::{Allowance, Context, LinkConfig, LinkId, Path, Quiet, Traffic, View, advert};
use crate::node::agenda::News;
use crate::payload::PayloadId;
use crate::statement::{Kind, Statement};
use crate::wire::{Advert, ClassFilter, PeerState, Priority, Request, SEAL_BYTES, Synopsis};
use crate::{ClassId, Uptime, Version};

/// After this many unanswered reports the inventory is left out, since a peer that cannot answer may still pay for them.
const FULL_RETRIES: u8 = 3;
/// An end that holds back forgets a stream after this long without a request. Otherwise the symbols that are lost at
/// the end of each short contact would add up, and make the stream count as worn.
const HELD_LAPSE_US: u64 = 8_000_000;
/// After an urgent release has come, more are expected for a time, and no long payload is asked for. That time is a
/// spent budget's first pause, doubled this many times.
const NEWS_DOUBLINGS: u8 = 3;

pub struct Peer {
    pub timers: Timers,
    pub outbox: Outbox,
    pub editions: Editions,
    pub nonces: NonceFrames,
    pub drawing: Drawing,
    pub quiet: Quiet,
    /// See [`Node::relay_all`](crate::node::Node::relay_all).
    pub relays_all: bool,
    config: LinkConfig,
    path: Path,
    /// The last state that the peer sent, and when it came.
    theirs: Option<(PeerState, Uptime)>,
    /// Stamps count from here, so that they do not show the uptime.
    opened_at: Uptime,
    round_trip_us: Option<u64>,
    /// What was sent before this had arrived, or been lost, when the frame in hand was made.
    as_of: Uptime,
    /// The peer has shown that it heard this wire's reports up to then.
    echoed_to: Uptime,
    /// Whether all that has changed since then came by a push, which the driver has acknowledged.
    is_excused: bool,
    /// This end's synopsis, and the classes that it covers.
    own: Synopsis,
    read_for: ClassFilter,
    /// The newest urgent version when the ends last agreed, or else the first that the peer showed.
    agreed_urgent: Option<Version>,
    /// Whether the peer has ever given something urgent that was verified and new.
    has_given_urgent: bool,
    is_metered: bool,
    /// Whether the last report said that this end holds back.
    has_said_held: bool,
    /// Whether the peer will go on sending something urgent in vain until the next report.
    owes_receipt: bool,
    /// Until then, more urgent releases may follow the last that was learned.
    news_expected_until: Uptime,
    /// While either end holds back, these bound what the peer's reports can draw: notices, urgent replies, and statements.
    notices: Ration,
    replies: Ration,
    answers: Ration,
    /// Whether the peer's last report has been granted an urgent answer.
    is_granted: bool,
    pace: Pace,
    /// When the peer was last told that this end's budget had refilled.
    resumed_at: Uptime,
    /// What the peer has offered of the releases that are wanted.
    offers: BTreeMap<ClassId, Version>,
    requests: Requests,
    portions: BTreeMap<PayloadId, Portion>,
    /// The best priority among the needs.
    need: Option<Priority>,
    /// The best urgent payload among them, and what is lacking of it.
    best: Option<PayloadId>,
    best_bytes: u64,
    /// See [`View::needs_shortcut`].
    needs_shortcut: bool,
    seeking: Seeking,
    /// Whether a long payload waits for the budget.
    pub awaits_refill: bool,
    /// The payloads that the last report asked for, and the best priority among them.
    asked: Vec<[u8; 4]>,
    asked_priority: Option<Priority>,
    report: Trickle,
    /// A hash of what a report would say, to notice when that changes.
    told: u64,
    changed_at: Uptime,
    is_consistent: bool,
    /// The digest in the peer's last advert, if it was not this end's then, and whether a request followed that advert.
    differing_digest: Option<[u8; 4]>,
    is_asked: bool,
    /// Whether an advert under this end's root has been answered.
    has_answered: bool,
    /// Reports that asked for a reply, since the peer was last heard.
    unanswered: u8,
    fruitless: u8,
    reply_at: Option<Uptime>,
    reported_at: Uptime,
    bytes_since_report: u64,
    /// The symbols that come, as a peer that holds back counts them.
    inflow: Window,
    pages: Pages,
    parts: usize,
}

impl Peer {
    pub fn new(link: LinkId, config: LinkConfig, origins: u64, mut rng: Rng, now: Uptime) -> Self {
        let mut report = Trickle::new(now, &mut rng);
        report.prompt(now, |_| 0);
        let mut peer = Self {
            pages: Pages::new(&mut rng),
            timers: Timers::new(Timing::new(config, Path::default()), rng),
            outbox: Outbox::new(link, origins),
            editions: Editions::default(),
            nonces: NonceFrames::default(),
            drawing: Drawing::default(),
            quiet: Quiet::default(),
            config,
            path: Path::default(),
            theirs: None,
            opened_at: now,
            round_trip_us: None,
            as_of: now,
            echoed_to: now,
            is_excused: false,
            relays_all: false,
            own: Synopsis::default(),
            read_for: ClassFilter::ALL,
            agreed_urgent: None,
            has_given_urgent: false,
            is_metered: false,
            has_said_held: false,
            owes_receipt: false,
            news_expected_until: now,
            notices: Ration::new(0, LONGEST_NOTICE_US),
            replies: Ration::new(QUICK_ANSWERS, LONGEST_SILENCE_US),
            answers: Ration::new(QUICK_ANSWERS, LONGEST_SILENCE_US),
            is_granted: false,
            pace: Pace::default(),
            resumed_at: now,
            offers: BTreeMap::new(),
            requests: Requests::default(),
            portions: BTreeMap::new(),
            need: None,
            best: None,
            best_bytes: 0,
            needs_shortcut: false,
            seeking: Seeking::default(),
            awaits_refill: false,
            asked: Vec::new(),
            asked_priority: None,
            report,
            told: 0,
            changed_at: now,
            is_consistent: false,
            differing_digest: None,
            is_asked: false,
            has_answered: false,
            unanswered: 0,
            fruitless: 0,
            reply_at: None,
            reported_at: now,
            bytes_since_report: 0,
            inflow: Window::default(),
            parts: 0,
        };
        peer.measure(config, Path::default());
        peer
    }

    /// The lower of the two ends' rates and frame sizes.
    pub fn ceiling(&self) -> LinkConfig {
        let Some((theirs, _)) = self.theirs else { return self.config };
        let asked = LinkConfig { rate_bps: theirs.rate_bps, mtu: theirs.mtu as usize, ..self.config }.within_limits();
        let mtu = self.config.mtu.min(asked.mtu);
        let least_bps = 8 * (mtu + self.config.frame_overhead) as u64 / SLOWEST_FRAME_S;
        LinkConfig { rate_bps: self.config.rate_bps.min(asked.rate_bps.max(least_bps)), mtu, ..self.config }
    }

    pub fn allow(&mut self, allowance: Allowance) {
        (self.own.holds_back, self.is_metered) = (allowance.upkeep_bytes.is_some(), allowance.is_metered());
    }

    /// The driver has seen a sign that a silent peer can be reached again.
    pub fn note_path_back(&mut self, now: Uptime) {
        if self.is_waiting() {
            self.unanswered = self.unanswered.min(FULL_RETRIES - 1);
            self.pace.excuse();
            self.report.hurry(now, 0);
        }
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
        let is_recent = |at| self.quiet.reports || now.since(at) < 3 * LONGEST_SILENCE_US;
        self.theirs.is_some_and(|(_, at)| is_recent(at) && self.unanswered < 8).into()
    }

    /// Whether the peer's last advert showed the releases that this end knew then, or knows by now.
    pub fn knows_the_same(&self, digest: [u8; 4]) -> bool {
        self.is_consistent || self.differing_digest == Some(digest)
    }

    /// Ends a silence with a report that asks for a reply, so that the peer says what it holds by now.
    pub fn ask_for_report(&mut self, now: Uptime) {
        if now.since(self.reported_at) >= self.timers.timing.patience_us() {
            self.changed_at = now;
            self.pace.excuse();
            self.report.hurry(now, 0);
        }
    }

    pub fn start_frame(&mut self) {
        self.parts = 0;
    }

    pub fn hear_state(&mut self, cx: &Context<'_>, theirs: PeerState) {
        let now = cx.now;
        // An echo from the future is of an earlier start of this device.
        let echo = theirs.echo.map(|echo| self.opened_at + echo).filter(|echo| *echo <= now);
        if let Some(sample_us) = echo.map(|echo| now.since(echo).min(2 * LONGEST_SILENCE_US)) {
            // One false or late echo must not outlast the next true one.
            let mean_us = self.round_trip_us.map_or(sample_us, |mean_us| (3 * mean_us + sample_us) / 4);
            self.round_trip_us = Some(mean_us.min(4 * sample_us));
        }
        let (old_slot_us, was_held_back) = (self.timers.timing.slot_us, self.is_peer_holding_back());
        let had_agreed = !self.disagrees();
        self.theirs = Some((theirs, now));
        self.review_classes(cx);
        self.agreed_urgent = self.agreed_urgent.filter(|_| self.disagrees()).or(Some(theirs.synopsis.newest_urgent));
        self.measure(self.config, self.path);
        let timing = self.timers.timing;
        // The echo does not allow for a queue that has grown since its stamp, nor for a full frame's airtime.
        self.echoed_to = echo.map_or(self.opened_at, |echo| echo.earlier_by(timing.slot_us));
        self.as_of = if echo.is_some() { self.echoed_to } else { now.earlier_by(timing.answer_us()) };
        // Pauses that came from an earlier hint must not outlast it.
        let is_faster = 2 * timing.slot_us < old_slot_us;
        if is_faster {
            self.outbox.statements.hurry(now);
            self.reply_at = self.reply_at.map(|at| at.min(now));
        }
        if theirs.wants_reply || (self.own.holds_back && !self.has_said_held) {
            self.reply_at.get_or_insert(now.max(self.reported_at + timing.slot_us / 2));
        }
        self.is_granted = theirs.wants_reply && self.is_held() && self.disagrees() && self.replies.grant(now, &timing);
        let is_back = std::mem::take(&mut self.unanswered) >= FULL_RETRIES || (was_held_back && !self.is_held());
        if is_back {
            self.seek_again();
            self.pace.excuse();
        }
        let has_news = had_agreed && self.disagrees() && self.is_held();
        if (is_back || is_faster || has_news) && self.is_waiting() {
            // The answer to a request is on its way, and a reserve would pay for another reply ahead of it.
            let is_answer_due = was_held_back && self.is_held() && self.asked_priority == Some(Priority::Urgent);
            self.report.hurry(now, if is_answer_due { timing.answer_us() } else { 0 });
        }
    }

    /// A peer that sends a statement may repeat it, or send others that a spent budget cannot pay for.
    pub fn hear_head(&mut self, now: Uptime) {
        if self.is_held() {
            self.reply_at.get_or_insert(now + self.timers.timing.answer_us());
        }
    }

    pub fn hear_advert(&mut self, cx: &mut Context<'_>, heard: &Advert) {
        self.parts += 1;
        if self.parts > 1 {
            return;
        }
        let (now, catalog) = (cx.now, cx.view.catalog);
        let was_consistent = std::mem::replace(&mut self.is_consistent, advert::is_consistent(catalog, heard));
        (self.differing_digest, self.is_asked) = (Some(heard.digest).filter(|it| *it != catalog.digest), false);
        // An offer is news once. The peer may have a bundle and not its payloads.
        let offered = advert::given_and_wanted(cx.view, heard);
        let new_offers = offered.filter(|(id, version)| self.offers.insert(*id, *version) != Some(*version)).count();
        if (was_consistent && !self.is_consistent) || (new_offers > 0 && self.report.rounds() > 2) {
            self.report.hurry(now, 0);
            if !self.is_held() {
                self.pace.excuse();
            }
        }
        if !self.is_waiting() {
            self.report.defer(now + self.timers.rng.u64(LONGEST_SILENCE_US / 2..=LONGEST_SILENCE_US));
        }
        // Agreement can be forged, so it starts afresh only tries that the general bucket pays for.
        if !self.is_waiting() && !self.is_held() {
            self.pace = Pace::default();
        }
        self.pages.hear(catalog, heard, self.timers.timing.config.mtu, !self.is_held());
        self.answer(cx, heard);
        self.requests.hear_advert(cx.view, heard);
        self.requests.note_reply();
        for stream in &mut self.outbox.streams.all {
            stream.cancel();
            stream.lapses_at = stream.lapses_at.min(now + self.timers.timing.patience_us());
        }
    }

    /// Owes the statements that an advert shows to be lacking, and forgets those that it shows not to be.
    fn answer(&mut self, cx: &mut Context<'_>, heard: &Advert) {
        let (now, catalog, theirs, is_held) = (cx.now, cx.view.catalog, self.synopsis(), self.is_held());
        let mut lacked = Vec::new();
        if let Some(theirs) = theirs.filter(|_| heard.epoch == catalog.trust.epoch() && !self.is_consistent) {
            lacked.extend(advert::urgent_above(catalog, theirs.newest_urgent));
            lacked.extend(self.probably_lost(catalog, heard));
        }
        advert::lacked(cx.view, heard, |statement| lacked.push(statement));
        // The peer reports after each root, and would be sent the ones after it again. Rationed answers are too rare for that.
        if self.is_paced() && !is_held {
            lacked.retain(|it| it.head().kind != Kind::Root || it.head().version.epoch() <= heard.epoch.max(1) + 1);
        }
        if !is_held && !self.disagrees() {
            lacked.extend(advert::revocations(catalog, heard.sought).map(|revocation| revocation.statement()));
        }
        self.hear_sought(cx, heard.sought);
        // An advert does not say which of the delegates' heartbeats its sender has, and the next may be a minute away.
        let is_first = heard.epoch == catalog.trust.epoch() && !std::mem::replace(&mut self.has_answered, true);
        if is_first && !self.is_metered && !is_held {
            lacked.extend(catalog.delegates.statements());
        }
        let is_worth_sending = |statement: &Statement| {
            !is_held || advert::is_pressing_for(heard, &statement.head()) || is_awaited(theirs, statement)
        };
        lacked.retain(|statement| is_worth_sending(statement) && self.is_covered(&statement.head()));
        // An honest peer that is refused asks again.
        if is_held && !lacked.is_empty() {
            if !self.answers.grant(now, &self.timers.timing) {
                return;
            }
            self.is_granted = true;
        }
        if self.is_consistent || (is_held && !self.disagrees() && lacked.is_empty() && heard.lacking.is_empty()) {
            self.outbox.statements.forget_all_but_those_sent_since(now);
        }
        // What an earlier page called for stays owed, since the pages may come faster than the answers go.
        self.outbox.statements.take_report(self.as_of, |statement| {
            let head = statement.head();
            let is_current = |class| catalog.classes.get(&class).is_some_and(|it| it.newest_version() == head.version);
            let may_lack = |(class, _)| is_current(class) && !advert::shows(heard, class, head.version);
            advert::lead_of(&head).is_some_and(may_lack) && is_worth_sending(statement)
        });
        for statement in lacked {
            self.outbox.statements.owe(now, self.as_of, statement, &mut self.timers, cx.effects.counters);
        }
    }

    pub fn hear_request(&mut self, cx: &mut Context<'_>, request: &Request) {
        (self.parts, self.is_asked) = (self.parts + 1, true);
        let Some(holding) = cx.view.tagged(request.tag).filter(|_| self.parts <= 1 + MAX_REQUESTS) else { return };
        if holding.partial().is_some() && !cx.effects.mints.commons.may_forward() {
            return;
        }
        let timing = self.timers.timing;
        self.outbox.hear_asker(cx, &timing);
        // Each stream starts at leaves of its own, or short contacts, and two wires to one peer, would bring the same.
        self.outbox.streams.reseed(self.timers.rng.u64(..));
        let stream = self.outbox.streams.wire_entry(cx, &timing, holding, request);
        let lapse_us =
            if self.own.holds_back { HELD_LAPSE_US.max(timing.round_us()) } else { 4 * timing.patience_us() };
        stream.lapses_at = cx.now + lapse_us;
        stream.hear(cx, request, self.as_of);
        stream.place = if stream.priority == Priority::Urgent { self.parts } else { 0 };
    }

    /// Reacts to a change in what the device knows, holds or wants.
    pub fn on_change(&mut self, cx: &mut Context<'_>, news: &News) {
        let now = cx.now;
        self.requests.forget_finished(cx.view);
        self.portions.retain(|id, _| cx.view.partial(*id).is_some());
        self.outbox.streams.on_change(cx, &self.timers.timing);
        let is_from_peer = news.link == Some(self.outbox.streams.link());
        self.editions.on_change(cx, is_from_peer && !news.statements.is_empty());
        let has_urgent_news = self.read_synopsis(cx);
        self.review_classes(cx);
        self.has_given_urgent |= has_urgent_news && is_from_peer;
        // A silent peer that pays for what it hears is probed no faster for any amount of news.
        let is_spared = self.is_silent() && self.quiet.repeats && !is_from_peer;
        if has_urgent_news && self.theirs.is_some() && !is_spared {
            self.news_expected_until = now + pause_us(&self.timers.timing, NEWS_DOUBLINGS, u64::MAX);
            self.note_progress();
        }
        for statement in news.statements.iter().filter(|_| !is_from_peer) {
            self.push(cx, statement, has_urgent_news, news.has_objections);
        }
        self.nonces.on_change(cx, self.outbox.streams.link(), news, self.ceiling().mtu - SEAL_BYTES);
        let (had_need, old_best, was_seeking) = (self.need.is_some(), self.best, self.is_seeking());
        self.review_needs(cx);
        self.give_sought(cx);
        if had_need && self.need.is_none() {
            self.drawing.note_finished();
        }
        if !was_seeking && self.is_seeking() {
            self.report.hurry(now, self.timers.timing.answer_us());
        }
        let urgent = Some(Priority::Urgent);
        self.owes_receipt |=
            (has_urgent_news && is_from_peer) || (self.asked_priority == urgent && self.need != urgent);
        let told = fingerprint(cx.view);
        // A report that was made during a solve asked for nothing. If that solve fails, nothing else has changed.
        let has_changed = std::mem::replace(&mut self.told, told) != told || (!had_need && self.need.is_some());
        // A crowded gateway is not told by each guest what that can now give, unless it has a link for it, which stamps
        // its reports. One that needs anything keeps some.
        let is_crowd = self.quiet.pushed_news && self.theirs.is_none_or(|(theirs, _)| theirs.stamp == 0);
        let is_of_interest = news.changes_inventory() || had_need || self.need.is_some() || self.needs_shortcut;
        if has_changed && (is_of_interest || !is_crowd) {
            self.is_consistent &= !news.changes_inventory();
            self.is_excused &= self.is_consistent;
            (self.changed_at, self.fruitless) = (now, 0);
            // Routine news is no reason to try harder for a revocation, and no news says anything of a silent peer.
            if !is_spared && (!self.is_held() || has_urgent_news || self.best != old_best) {
                if self.is_silent() { self.pace.excuse() } else { self.pace = Pace::default() }
            }
            self.report.reset(now);
            self.report.prompt(now, |_| (self.reported_at + self.timers.timing.slot_us / 2).since(now));
        }
    }

    /// The peer probably lacks a new statement, and asking first would cost a round trip.
    fn push(&mut self, cx: &mut Context<'_>, statement: &Statement, has_urgent_news: bool, is_objection: bool) {
        let (head, classes) = (statement.head(), &cx.view.catalog.classes);
        let is_newest = |(id, _)| classes.get(&id).is_some_and(|it| it.newest_version() == head.version);
        // Every later release of a class names its urgent version too.
        let is_routine = !has_urgent_news && advert::lead_of(&head).is_some_and(is_newest);
        let is_pressing = advert::is_pressing(&head);
        let is_left_to_driver = self.quiet.heartbeats && head.kind == Kind::Heartbeat;
        let is_admitted =
            (!self.is_held() && !is_left_to_driver) || (is_pressing && !is_routine && self.is_covered(&head));
        let may_answer = head.kind == Kind::Heartbeat && self.nonces.is_asked(cx.now);
        if (is_admitted || may_answer || is_awaited(self.synopsis(), statement)) && (is_objection || !self.is_silent())
        {
            let times = if is_pressing { u8::MAX } else { 1 };
            self.outbox.statements.push(cx.now, statement, times, &mut self.timers, cx.effects.counters);
            if is_objection {
                self.outbox.statements.pin(statement);
            }
        }
    }

    /// Something has come that was verified and new.
    fn note_progress(&mut self) {
        self.replies.reset();
        self.answers.reset();
        self.pace = Pace::default();
    }

    /// Whether tries are known to cost somebody a budget.
    fn is_paced(&self) -> bool {
        self.is_metered || self.is_held() || self.quiet.repeats
    }

    /// Whether the peer is only probed until it is heard again.
    fn is_silent(&self) -> bool {
        self.is_paced() && self.unanswered >= FULL_RETRIES
    }

    /// Whether this end's budget has refilled, and the peer has yet to be told.
    fn has_resumed(&self) -> bool {
        self.has_said_held && !self.own.holds_back
    }

    fn is_waiting(&self) -> bool {
        !self.is_consistent
            || self.disagrees()
            || self.need.is_some()
            || self.needs_shortcut
            || self.is_seeking()
            || !self.has_echoed(self.changed_at.max(self.resumed_at))
    }

    fn has_echoed(&self, at: Uptime) -> bool {
        self.is_excused || self.echoed_to + 2 * self.timers.timing.slot_us >= at
    }

    fn owes_nonce(&self, allowance: Allowance) -> bool {
        !self.nonces.frame.is_empty() && self.timers.timing.permits_report(allowance)
    }

    pub fn send_at(&self, allowance: Allowance) -> Option<Uptime> {
        let report_at = self.next_report(allowance).map(|(at, _)| at);
        let outbox_at = self.outbox.send_at(&self.timers.timing, allowance, ungoverned);
        let edition_at = self.editions.send_at(&self.config, allowance);
        [
            report_at,
            outbox_at,
            edition_at,
            self.owes_nonce(allowance).then_some(Uptime(0)),
            self.drawing.send_at(allowance),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn poll(&mut self, cx: &mut Context<'_>, out: &mut Vec<u8>) -> Traffic {
        let now = cx.now;
        let is_due = |at: Option<Uptime>| at.is_some_and(|at| at <= now);
        if let Some(traffic) = is_due(self.drawing.send_at(cx.allowance)).then(|| self.draw(cx, out)).flatten() {
            return traffic;
        }
        // A busy gateway gives each wire a turn only now and then. If it spent those on telling impatient peers what
        // they already know, none would get what it is waiting for.
        let says_nothing = self.is_consistent && self.need.is_none();
        let gives_way = says_nothing && is_due(self.outbox.send_at(&self.timers.timing, cx.allowance, ungoverned));
        let has_edition_due = is_due(self.editions.send_at(&self.config, cx.allowance));
        let report = self.next_report(cx.allowance).filter(|(at, _)| *at <= cx.now && !gives_way);
        match (self.outbox.poll(cx, &mut self.timers, report.is_some(), ungoverned, out), report) {
            (Next::Statements(traffic) | Next::Symbols { traffic, .. }, _) => {
                self.reply_at.take_if(|_| gives_way);
                // Where bytes are paid for, it is the peer's reply that shows whether a statement must go again.
                if self.is_paced() {
                    self.outbox.statements.cancel_repeats(cx.now);
                }
                traffic
            }
            (Next::Report, Some((_, reason))) => self.write_report(cx, reason, out),
            _ if self.owes_nonce(cx.allowance) => {
                out.append(&mut self.nonces.frame);
                Traffic::Ordinary
            }
            _ if has_edition_due => {
                self.editions.write(cx, self.ceiling().mtu, out);
                Traffic::Ordinary
            }
            _ => Traffic::Ordinary,
        }
    }
}

/// Whether it is a heartbeat, and the peer can activate nothing without one.
fn is_awaited(theirs: Option<Synopsis>, statement: &Statement) -> bool {
    theirs.is_some_and(|theirs| theirs.awaits_heartbeat) && statement.head().kind == Kind::Heartbeat
}

/// Changes whenever the device knows, can give or needs something else.
fn fingerprint(view: View<'_>) -> u64 {
    let mut hasher = FxHasher::default();
    (view.catalog.trust.epoch(), view.catalog.digest, view.needs_shortcut()).hash(&mut hasher);
    view.catalog.inventory().for_each(|(id, _)| advert::can_give(view, id).hash(&mut hasher));
    needy(view).for_each(|(wanted, _)| wanted.id.hash(&mut hasher));
    hasher.finish()
}
