//! A wire: one peer, in both directions. Nothing is suppressed, and each report replaces the last.
//!
//! Reports carry timestamps and their echoes, as TCP's do (RFC 7323). They measure the round trip, and tell the sender
//! what was still on its way when a request was made, so that nothing is sent twice however long the path is.

mod pages;
mod portion;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use fastrand::Rng;
use rustc_hash::FxHasher;

use self::pages::Pages;
use self::portion::Portion;
use super::budget::ration::pause_us;
use super::budget::thrift::Thrift;
use super::outbox::{Next, Outbox, ungoverned};
use super::requests::{Arrival, Occasion, Requests, needy, priority};
use super::timers::Timers;
use super::trickle::{Limits, Trickle, doubled};
use super::tuning::{
    LONGEST_SILENCE_US, MAX_REQUESTS, QUICK_RETRIES, REQUEST_BYTES, ROUNDS_PER_DOUBLING, SLOWEST_FRAME_S,
    SPENT_BEACON_US, Timing,
};
use super::{Allowance, Context, LinkConfig, LinkId, Path, Quiet, Traffic, View, advert};
use crate::node::agenda::News;
use crate::node::holding::Holding;
use crate::payload::PayloadId;
use crate::statement::{Kind, Statement};
use crate::wire::{Advert, PeerState, Priority, Request, Standing};
use crate::{ClassId, Uptime, Version};

/// After this many unanswered reports the inventory is left out, since a peer that cannot answer may still pay for them.
const FULL_RETRIES: u8 = 3;

pub struct Peer {
    pub timers: Timers,
    pub outbox: Outbox,
    pub quiet: Quiet,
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
    thrift: Thrift,
    /// When the peer was last told that this end's budget had refilled.
    resumed_at: Uptime,
    /// What the peer has offered of the releases that are wanted.
    offers: BTreeMap<ClassId, Version>,
    requests: Requests,
    portions: BTreeMap<PayloadId, Portion>,
    /// The best priority among the needs.
    need: Option<Priority>,
    /// The payloads that the last report asked for, and the best priority among them.
    asked: Vec<[u8; 4]>,
    asked_priority: Option<Priority>,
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
            quiet: Quiet::default(),
            config,
            path: Path::default(),
            theirs: None,
            opened_at: now,
            round_trip_us: None,
            as_of: now,
            echoed_to: now,
            thrift: Thrift::new(),
            resumed_at: now,
            offers: BTreeMap::new(),
            requests: Requests::default(),
            portions: BTreeMap::new(),
            need: None,
            asked: Vec::new(),
            asked_priority: None,
            report,
            told: 0,
            changed_at: now,
            is_consistent: false,
            unanswered: 0,
            fruitless: 0,
            reply_at: None,
            reported_at: now,
            bytes_since_report: 0,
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

    pub fn hold_back(&mut self, holds_back: bool) {
        self.thrift.own.holds_back = holds_back;
    }

    pub fn note_path_back(&mut self, now: Uptime) {
        if self.is_waiting() {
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

    pub fn start_frame(&mut self) {
        self.parts = 0;
    }

    pub fn hear_state(&mut self, now: Uptime, theirs: PeerState) {
        // An echo from the future is of an earlier start of this device.
        let echo = theirs.echo.map(|echo| self.opened_at + echo).filter(|echo| *echo <= now);
        if let Some(sample_us) = echo.map(|echo| now.since(echo).min(2 * LONGEST_SILENCE_US)) {
            // One false or late echo must not outlast the next true one.
            let mean_us = self.round_trip_us.map_or(sample_us, |mean_us| (3 * mean_us + sample_us) / 4);
            self.round_trip_us = Some(mean_us.min(4 * sample_us));
        }
        let (old_slot_us, was_held_back) = (self.timers.timing.slot_us, self.thrift.is_peer_holding_back());
        self.theirs = Some((theirs, now));
        self.thrift.hear(now, theirs.standing, theirs.wants_reply);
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
        if theirs.wants_reply {
            self.reply_at.get_or_insert(now.max(self.reported_at + timing.slot_us / 2));
        }
        let is_back =
            std::mem::take(&mut self.unanswered) > 2 || (was_held_back && !self.thrift.is_peer_holding_back());
        if (is_back || is_faster) && self.is_waiting() {
            self.report.hurry(now, 0);
        }
    }

    /// A peer that sends a statement may repeat it, or send others that a spent budget cannot pay for.
    pub fn hear_head(&mut self, now: Uptime) {
        self.thrift.call_for_notice(now + self.timers.timing.answer_us());
    }

    pub fn hear_advert(&mut self, cx: &mut Context<'_>, heard: &Advert) {
        self.parts += 1;
        if self.parts > 1 {
            return;
        }
        let (now, catalog) = (cx.now, cx.view.catalog);
        let was_consistent = std::mem::replace(&mut self.is_consistent, advert::is_consistent(catalog, heard));
        // An offer is news once. The peer may have a bundle and not its payloads.
        let offered = advert::given_and_wanted(cx.view, heard);
        let new_offers = offered.filter(|(id, version)| self.offers.insert(*id, *version) != Some(*version)).count();
        if (was_consistent && !self.is_consistent) || (new_offers > 0 && self.report.rounds() > 2) {
            self.report.hurry(now, 0);
        }
        if !self.is_waiting() {
            self.report.defer(now + self.timers.rng.u64(LONGEST_SILENCE_US / 2..=LONGEST_SILENCE_US));
        }
        self.pages.hear(catalog, heard, self.timers.timing.config.mtu, !self.thrift.is_on());
        self.answer(cx, heard);
        self.requests.hear_advert(cx.view, heard);
        for stream in &mut self.outbox.streams.all {
            stream.cancel();
            stream.lapses_at = stream.lapses_at.min(now + self.timers.timing.patience_us());
        }
    }

    /// Owes the statements that an advert shows to be lacking, and forgets those that it shows not to be.
    fn answer(&mut self, cx: &mut Context<'_>, heard: &Advert) {
        let (now, catalog, theirs, is_thrifty) = (cx.now, cx.view.catalog, self.thrift.theirs, self.thrift.is_on());
        let mut lacked = Vec::new();
        if let Some(theirs) = theirs.filter(|_| heard.epoch == catalog.trust.epoch() && !self.is_consistent) {
            lacked.extend(advert::urgent_above(catalog, theirs.newest_urgent));
        }
        advert::lacked(cx.view, heard, |statement| lacked.push(statement));
        let is_worth_sending = |statement: &Statement| {
            !is_thrifty || advert::is_pressing_for(heard, &statement.head()) || is_awaited(theirs, statement)
        };
        lacked.retain(|statement| is_worth_sending(statement));
        if is_thrifty && !lacked.is_empty() && !self.thrift.grants_answer(now, &self.timers.timing) {
            return;
        }
        if self.is_consistent || (is_thrifty && self.thrift.agrees() && lacked.is_empty()) {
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
        // One that has asked so often as to be rationed will ask again.
        if is_thrifty && self.thrift.would_answer(now) {
            self.outbox.statements.insist();
        }
    }

    pub fn hear_request(&mut self, cx: &mut Context<'_>, request: &Request) {
        self.parts += 1;
        let Some(holding) = cx.view.tagged(request.tag).filter(|_| self.parts <= 1 + MAX_REQUESTS) else { return };
        let timing = self.timers.timing;
        // Each stream starts at leaves of its own, or short contacts, and two wires to one peer, would bring the same.
        self.outbox.streams.reseed(self.timers.rng.u64(..));
        let stream = self.outbox.streams.wire_entry(cx, &timing, holding, request);
        stream.lapses_at = cx.now + 4 * timing.patience_us();
        stream.hear(cx, request, self.as_of);
    }

    pub fn hear_branch(&mut self, cx: &Context<'_>, tag: [u8; 2]) {
        let is_refused = |asked: &[u8; 4]| {
            asked.starts_with(&tag) && cx.view.tagged(*asked).and_then(Holding::partial).is_some_and(|it| it.is_full)
        };
        if self.requests.note_frame(cx.view, tag) || self.asked.iter().any(is_refused) {
            self.report.hurry(cx.now, 0);
        }
    }

    /// The next report is due when the symbols stop, or before the sender runs out or forgets.
    pub fn hear_symbols(&mut self, cx: &Context<'_>, arrival: &Arrival) {
        let (now, timing) = (cx.now, self.timers.timing);
        self.requests.note(cx, &timing, timing.patience_us(), arrival);
        self.outbox.streams.skip(arrival.id, arrival.leaves.clone());
        self.thrift.note_progress();
        self.bytes_since_report += arrival.bytes;
        let stalls_at = self.requests.get(arrival.id).and_then(|transfer| transfer.stalls_at(&timing)).unwrap_or(now);
        let is_running_out = self.bytes_since_report > REQUEST_BYTES as u64 / 4;
        let is_stale =
            cx.view.partial(arrival.id).zip(self.portions.get_mut(&arrival.id)).is_some_and(|(partial, portion)| {
                portion.count(partial, arrival.bytes / partial.geometry.symbol_size as u64)
            });
        let renew_at = if is_running_out || is_stale { now } else { self.reported_at + timing.patience_us() / 2 };
        let starves_at = self.starves_at(cx.view, arrival.id);
        (self.fruitless, self.unanswered) = (if starves_at.is_some() { self.fruitless } else { 0 }, 0);
        self.report.reset(now);
        self.report.prompt(now, |_| starves_at.into_iter().fold(stalls_at.min(renew_at), Uptime::min).since(now));
    }

    /// When to ask again for the best payload, if it is urgent and a lesser one that is coming would hide its silence.
    fn starves_at(&self, view: View<'_>, coming: PayloadId) -> Option<Uptime> {
        let timing = &self.timers.timing;
        let is_better = |id| view.wanted.iter().take_while(|it| it.id != coming).any(|it| it.id == id);
        let best = view.wanted.first().filter(|best| best.urgent && best.id != coming).and_then(|_| needy(view).next());
        let (best, _) = best.filter(|(best, _)| best.urgent && is_better(best.id))?;
        let first_us = if self.asked.contains(&best.id.tag()) { timing.answer_us() } else { timing.slot_us / 2 };
        let pause_us = doubled(first_us, self.fruitless / ROUNDS_PER_DOUBLING, timing.patience_us());
        let stalls_at = self.requests.get(best.id).and_then(|transfer| transfer.stalls_at(timing));
        Some(stalls_at.into_iter().fold(self.reported_at + pause_us, Uptime::max))
    }

    /// Reacts to a change in what the device knows, holds or wants.
    pub fn on_change(&mut self, cx: &mut Context<'_>, news: &News) {
        let now = cx.now;
        self.requests.forget_finished(cx.view);
        self.portions.retain(|id, _| cx.view.partial(*id).is_some());
        self.outbox.streams.on_change(cx.view, &self.timers.timing, now);
        let is_from_peer = news.link == Some(self.outbox.streams.link());
        let has_urgent_news = self.thrift.know(advert::standing(cx.view.catalog));
        // The peer probably lacks them, and asking first would cost a round trip. A pressing one is sent until the peer
        // has it, since a peer that has spent its budget may be unable to ask.
        for statement in news.statements.iter().filter(|_| !is_from_peer) {
            let head = statement.head();
            let is_newest =
                |(id, _)| cx.view.catalog.classes.get(&id).is_some_and(|it| it.newest_version() == head.version);
            // Every later release of a class names its urgent version too.
            let is_routine = !has_urgent_news && advert::lead_of(&head).is_some_and(is_newest);
            let is_pressing = advert::is_pressing(&head);
            let is_left_to_driver = self.quiet.heartbeats && head.kind == Kind::Heartbeat;
            let is_due = !self.thrift.is_on() && !is_left_to_driver;
            if is_due || (is_pressing && !is_routine) || is_awaited(self.thrift.theirs, statement) {
                let times = if is_pressing { u8::MAX } else { 1 };
                self.outbox.statements.push(now, statement, times, &mut self.timers, cx.effects.counters);
                if news.has_objections {
                    self.outbox.statements.pin(statement);
                }
            }
        }
        let had_need = self.need.is_some();
        self.need = needy(cx.view).next().map(|(wanted, _)| priority(wanted));
        let urgent = Some(Priority::Urgent);
        if (has_urgent_news && is_from_peer) || (self.asked_priority == urgent && self.need != urgent) {
            self.thrift.owe_receipt();
        }
        let told = fingerprint(cx.view);
        // A report that was made during a solve asked for nothing. If that solve fails, nothing else has changed.
        if std::mem::replace(&mut self.told, told) != told || (!had_need && self.need.is_some()) {
            self.is_consistent &= !news.changes_inventory();
            (self.changed_at, self.fruitless) = (now, 0);
            self.report.reset(now);
            self.report.prompt(now, |_| (self.reported_at + self.timers.timing.slot_us / 2).since(now));
        }
    }

    fn is_waiting(&self) -> bool {
        !self.is_consistent || self.need.is_some() || !self.has_echoed(self.changed_at.max(self.resumed_at))
    }

    /// An earlier release cannot say whether what it knows is urgent, so it has to be shown the whole inventory.
    fn is_earlier_release(&self) -> bool {
        self.theirs.is_some() && self.thrift.theirs.is_none()
    }

    fn has_echoed(&self, at: Uptime) -> bool {
        self.echoed_to + 2 * self.timers.timing.slot_us >= at
    }

    /// A peer that answers but cannot help is asked ever less often. A silent one may be back at any moment.
    fn limits(&self) -> Limits {
        let is_ignored = self.unanswered > 1 && self.is_waiting();
        let timing = &self.timers.timing;
        let least_us = if self.unanswered > QUICK_RETRIES { 2 * timing.beacon_us } else { 0 };
        let max_us = if is_ignored { timing.longest_retry_us().max(least_us) } else { LONGEST_SILENCE_US };
        Limits { max_us: max_us.max(self.timers.pressing.min_us), ..self.timers.pressing }
    }

    /// When a report is due that serves an urgent release, if the allowance has room for it.
    fn urgent_report_at(&self, allowance: Allowance) -> Option<Uptime> {
        let timing = &self.timers.timing;
        let request_at = self.report.due_at().filter(|_| self.need == Some(Priority::Urgent));
        let due_at = match self.thrift.is_on() {
            false => request_at,
            true if self.pages.is_sweeping() && self.thrift.may_lack() => Some(Uptime(0)),
            true => self.thrift.urgent_at(timing, request_at),
        };
        due_at.filter(|_| timing.config.permits(allowance, Traffic::Urgent))
    }

    fn report_at(&self, allowance: Allowance) -> Option<Uptime> {
        let ordinary_at = match self.thrift.is_on() {
            _ if !self.timers.timing.permits_report(allowance) => None,
            _ if self.thrift.has_resumed() => Some(Uptime(0)),
            // It answers only the last page that it has heard.
            true if self.is_earlier_release() && self.pages.is_sweeping() => {
                Some(self.reported_at + self.timers.timing.answer_us())
            }
            true => {
                // Only a notice shows it the inventory, and it cannot say whether its news is urgent.
                let may_lack = self.is_earlier_release() && self.pages.may_be_behind();
                let notice_at = self.thrift.notice_at(self.theirs.is_some(), self.reported_at);
                notice_at.into_iter().chain(may_lack.then_some(self.reported_at + SPENT_BEACON_US)).min()
            }
            false if self.pages.is_sweeping() => Some(Uptime(0)),
            false if self.quiet.reports && !self.is_waiting() => self.reply_at,
            false => self.report.due_at().into_iter().chain(self.reply_at).min(),
        };
        ordinary_at.into_iter().chain(self.urgent_report_at(allowance)).min()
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
                if self.thrift.is_on() {
                    let timing = &self.timers.timing;
                    self.outbox.statements.back_off(cx.now, |times| pause_us(timing, times, LONGEST_SILENCE_US));
                }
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

    /// What a report has beside its requests, while no budget holds anything back.
    fn plan_report(&self, cx: &Context<'_>, is_own: bool) -> Plan {
        // A reply asks for none, or two ends that cannot agree would never stop.
        let wants_reply = is_own && self.is_waiting() && self.bytes_since_report == 0;
        // Between ends that know the same releases, a page says only what its sender can give.
        let tells_gifts = !self.has_echoed(self.changed_at) || (!is_own && cx.allowance == Allowance::UNLIMITED);
        let has_page = (!self.is_consistent || tells_gifts) && self.unanswered < FULL_RETRIES;
        Plan { wants_reply, has_page: has_page || self.pages.is_sweeping(), traffic: Traffic::Ordinary }
    }

    /// The same while one does. It counts the report against its ration.
    fn plan_thrifty_report(&mut self, cx: &Context<'_>) -> Plan {
        let (now, timing) = (cx.now, self.timers.timing);
        let is_due = |at: Option<Uptime>| at.is_some_and(|at| at <= now);
        if !is_due(self.urgent_report_at(cx.allowance)) {
            if !(self.is_earlier_release() && self.pages.is_sweeping()) {
                self.thrift.count_notice(now, &timing);
                if self.is_earlier_release() && self.pages.may_be_behind() {
                    self.pages.sweep(cx.view.catalog, timing.config.mtu);
                }
            }
            let has_page = self.is_earlier_release() && self.pages.is_sweeping();
            return Plan { wants_reply: self.theirs.is_none(), has_page, traffic: Traffic::Ordinary };
        }
        if self.is_earlier_release() {
            self.thrift.count_urgent_report(now, &timing);
            return Plan { wants_reply: false, has_page: false, traffic: Traffic::Urgent };
        }
        if !self.thrift.may_lack() {
            self.pages.stop();
        }
        let mut wants_reply = false;
        if !self.pages.is_sweeping() {
            self.thrift.count_urgent_report(now, &timing);
            wants_reply = is_due(self.thrift.question_at(&timing));
        }
        if wants_reply {
            if self.thrift.needs_inventory() {
                self.pages.sweep(cx.view.catalog, timing.config.mtu);
            }
            self.thrift.count_question(now);
        }
        Plan { wants_reply, has_page: self.pages.is_sweeping(), traffic: Traffic::Urgent }
    }

    fn write_report(&mut self, cx: &mut Context<'_>, out: &mut Vec<u8>) -> Traffic {
        let (now, timing, draw) = (cx.now, self.timers.timing, self.timers.rng.u64(..));
        self.need = needy(cx.view).next().map(|(wanted, _)| priority(wanted));
        if self.thrift.has_resumed() {
            (self.resumed_at, self.unanswered) = (now, 0);
            self.report.hurry(now, 0);
        }
        let is_own = self.report.is_due(now);
        let Plan { wants_reply, has_page, traffic } =
            if self.thrift.is_on() { self.plan_thrifty_report(cx) } else { self.plan_report(cx, is_own) };
        let echo = self.theirs.map(|(theirs, at)| theirs.stamp.saturating_add(now.since(at)));
        let (rate_bps, mtu, standing) = (self.config.rate_bps, self.config.mtu as u32, Some(self.thrift.report()));
        PeerState { stamp: now.since(self.opened_at), echo, wants_reply, rate_bps, mtu, standing }.write(out);
        let inventory = has_page.then(|| self.pages.take(cx.view, timing.config.mtu));
        Advert { inventory, ..advert::compose(cx.view.catalog, [0; 2], draw) }.write(out);
        let mut allowance = if self.thrift.is_on() { cx.allowance.urgent_only() } else { cx.allowance };
        // The peer's reserve would take a request for a part for all that is lacking.
        if self.thrift.is_peer_holding_back() {
            allowance.kept_bytes = allowance.urgent_bytes;
        }
        let (fruitless, awaits_news) = (self.fruitless, self.thrift.awaits_news());
        let occasion = Occasion { now, timing: &timing, allowance, fruitless, draw, awaits_news, others: None };
        let mut requests = self.requests.compose(cx.view, &occasion, timing.config.mtu.saturating_sub(out.len()));
        for request in &mut requests {
            self.apportion(cx, request);
            request.write(out);
        }
        self.asked = requests.iter().map(|request| request.tag).collect();
        self.asked_priority = requests.iter().map(|request| request.priority).max();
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
        traffic.max(Traffic::of(self.asked_priority == Some(Priority::Urgent)))
    }
}

/// What a report has beside its requests, and what it is for unless they are urgent.
struct Plan {
    wants_reply: bool,
    has_page: bool,
    traffic: Traffic,
}

/// Whether it is a heartbeat, and the peer can activate nothing without one.
fn is_awaited(theirs: Option<Standing>, statement: &Statement) -> bool {
    theirs.is_some_and(|theirs| theirs.awaits_heartbeat) && statement.head().kind == Kind::Heartbeat
}

/// Changes whenever the device knows, can give or needs something else.
fn fingerprint(view: View<'_>) -> u64 {
    let mut hasher = FxHasher::default();
    (view.catalog.trust.epoch(), view.catalog.digest).hash(&mut hasher);
    view.catalog.inventory().for_each(|(id, _)| advert::can_give(view, id).hash(&mut hasher));
    needy(view).for_each(|(wanted, _)| wanted.id.hash(&mut hasher));
    hasher.finish()
}
