//! A broadcast medium. There is no session: devices report what they know and need, and whoever can help does.
//!
//! Every frame that the device sends in company passes the [`Governor`], and every frame that it hears is counted there.

mod adverts;
mod answers;
mod asker;
mod capsules;
pub mod choice;
mod chop;
pub mod equals;
mod frontier;
pub mod governor;
pub mod group;
mod hunger;
pub mod jam;
pub mod labels;
mod meter;
pub mod newcomer;
mod outsider;
mod serving;
mod slices;
pub mod tenure;
mod turns;

use fastrand::Rng;

use self::adverts::Adverts;
use self::answers::Answers;
use self::asker::Asker;
use self::chop::Chop;
use self::frontier::Frontier;
use self::governor::{Governor, Talk};
use self::hunger::Hunger;
use self::meter::Radio;
use self::outsider::Outsider;
use self::serving::gate;
use self::slices::{Joiners, Slicer};
use self::tenure::Offer;
use super::budget::upkeep::Detail;
use super::outbox::{Next, Outbox};
use super::requests::Arrival;
use super::timers::Timers;
use super::tuning::{LINE_NEIGHBOURS, MAX_REQUESTS, REPEATS, Timing};
use super::{Allowance, Context, LinkConfig, LinkId, Path, Silence, Traffic, advert};
use crate::Uptime;
use crate::node::agenda::News;
use crate::statement::{Kind, Release, Statement};
use crate::wire::slice::{Slice, write_chopped};
use crate::wire::{self, Advert, ClassFilter, Priority, Request};

/// A device that has come into company needs this many rounds to tell whether the link is quiet.
const LISTENED_ROUNDS: u64 = 2;
/// An inventory is long if it takes more than one part in this many of a full page.
const SHORT_PAGE_PARTS: usize = 4;
/// A device that seems to go unheard leaves a long inventory out of one advert in this many.
const BRIEF_ONE_IN: u8 = 4;

pub struct Shared {
    pub outbox: Outbox,
    pub timers: Timers,
    pub adverts: Adverts,
    answers: Answers,
    asker: Asker,
    radio: Radio,
    governor: Governor,
    frontier: Frontier,
    hunger: Hunger,
    chop: Chop,
    outsider: Outsider,
    slicer: Slicer,
    joiners: Joiners,
    config: LinkConfig,
    path: Path,
    leaving: Option<Leaving>,
    /// The time of the latest frame or poll.
    seen_at: Uptime,
    /// Until then a neighbour that lacks what this device lacks is taken to have a whole holder.
    shares_holder_until: Uptime,
    /// From then on it has been in this company for long enough to tell whether the link is quiet.
    listened_at: Uptime,
    frame: Frame,
}

/// The frame that the driver has yet to send. What it costs depends on how long it waits.
struct Leaving {
    charge: Charge,
    airtime_us: u64,
    /// Its airtime without a capsule. The device's own share pays only that, or its answers in a flood would be rarer still.
    bare_us: u64,
}

/// Which of the governor's shares a frame is set against, beside the ceiling.
#[derive(Clone, Copy)]
enum Charge {
    Chatter(Talk),
    Symbols,
}

/// What the parts of a frame so far say about the rest.
#[derive(Default)]
struct Frame {
    len: usize,
    label: Option<u8>,
    /// That of its first advert.
    nonce: Option<[u8; 2]>,
    requests: usize,
    has_foreign_request: bool,
    is_served: bool,
    /// Whether its advert shows that its sender knows something else than this device.
    differs: bool,
    has_slice: bool,
    joined: Option<Vec<u8>>,
}

impl Shared {
    pub fn new(link: LinkId, config: LinkConfig, mut rng: Rng, now: Uptime) -> Self {
        Self {
            outbox: Outbox::new(link, rng.u64(..)),
            asker: Asker::new(now, &mut rng),
            adverts: Adverts::new(now, &mut rng),
            answers: Answers::default(),
            timers: Timers::new(Timing::new(config, Path::default()), rng),
            radio: Radio::new(config),
            governor: Governor::default(),
            frontier: Frontier::default(),
            hunger: Hunger::default(),
            chop: Chop::default(),
            outsider: Outsider::default(),
            slicer: Slicer::default(),
            joiners: Joiners::default(),
            config,
            path: Path::default(),
            leaving: None,
            seen_at: now,
            shares_holder_until: now,
            listened_at: now,
            frame: Frame::default(),
        }
    }

    pub fn measure(&mut self, config: LinkConfig, path: Path) {
        (self.config, self.path) = (config, path);
        // Neighbours keep to the pace of the medium, however little this device may send.
        let medium = LinkConfig { rate_bps: config.rate_bps.max(path.rate_bps.unwrap_or(0)), ..config };
        self.radio.configure(medium, path.rate_bps);
        let timing = Timing::new(medium, Path { rate_bps: Some(self.radio.rate_bps()), ..path });
        self.timers.set_timing(Timing { ceiling_bps: timing.ceiling_bps.min(config.rate_bps), ..timing });
    }

    pub fn neighbours(&self, now: Uptime) -> u32 {
        if self.adverts.is_in_company(now) { self.timers.others() } else { 0 }
    }

    pub fn silence(&self, now: Uptime, allowance: Allowance) -> Option<Silence> {
        self.outbox.silence(now, &self.timers.timing, allowance, gate(&self.governor, &self.timers, allowance, now))
    }

    /// Counts the airtime of a frame that has arrived.
    #[inline]
    pub fn count_airtime(&mut self, now: Uptime, frame: &[u8]) {
        let (airtime_us, is_symbols) =
            (self.timers.timing.config.airtime_us(frame.len()), wire::starts_with_symbols(frame));
        self.seen_at = now;
        if !self.radio.heard(now, frame.len(), airtime_us) {
            return;
        }
        if let Some((priority, _)) = self.asker.waits() {
            self.hunger.lack(now, priority == Priority::Urgent, &self.timers.timing);
        }
        self.chop.hear(now, frame.len(), airtime_us, &self.hunger, &self.timers.timing);
        self.count_carried(now, airtime_us, is_symbols);
        if !is_symbols {
            let airtime_us = (airtime_us as f64 * self.radio.deafness()) as u64;
            self.governor.chatter.carried(now, airtime_us, &self.timers.timing, &mut self.timers.rng);
        }
    }

    /// While symbols fill the air, a holder may be heard by a passer-by that it cannot hear. So it shows what it has.
    fn count_carried(&mut self, now: Uptime, airtime_us: u64, is_symbols: bool) {
        let is_unheard = self.timers.backoff.holds_answers(now, &self.timers.timing);
        let unheard = if is_unheard { self.timers.others() } else { 0 };
        let Timers { timing, rng, .. } = &mut self.timers;
        self.governor.carried(now, airtime_us, is_symbols, timing, rng);
        let lacks_urgent = self.asker.waits().is_some_and(|(priority, _)| priority == Priority::Urgent);
        if is_symbols && !lacks_urgent && self.governor.chatter.takes_turn_to_show(now, unheard, timing, rng) {
            self.adverts.show();
        }
    }

    #[inline]
    pub fn start_frame(&mut self, cx: &Context<'_>, len: usize) {
        if self.adverts.hear_frame(cx.now, &self.timers) {
            self.timers.forget_group();
            (self.frontier, self.hunger) = Default::default();
            self.asker.start_afresh(cx, &mut self.timers);
            self.listened_at = cx.now + LISTENED_ROUNDS * self.timers.timing.round_us();
        }
        self.timers.is_quiet = self.governor.chatter.quiet_at() <= cx.now;
        // The draw is then holding the crowd back, and backing off too would only help a liar.
        if self.governor.chatter.is_busy() {
            self.timers.backoff.reset();
        }
        self.frame = Frame { len, ..Frame::default() };
    }

    pub fn hear_label(&mut self, label: u8) {
        self.frame.label = Some(label);
        self.timers.labels.hear(self.seen_at, label, &self.timers.timing);
    }

    pub fn hear_piece(&mut self, now: Uptime, is_head: bool, piece: &[u8]) {
        self.outbox.statements.overhear(now, is_head, piece, &mut self.timers);
    }

    /// No honest frame has two slices, so only the first is worked on.
    pub fn hear_slice(&mut self, slice: &Slice<'_>) {
        if !std::mem::replace(&mut self.frame.has_slice, true) {
            self.frame.joined = self.joiners.add(slice);
        }
    }

    #[inline]
    pub fn take_joined(&mut self) -> Option<Vec<u8>> {
        self.frame.joined.take()
    }

    /// The frame's sender is chopped. That matters only if one of the two has something that the other wants.
    /// The claim follows an advert, so that noise seldom makes it.
    pub fn hear_of_chop(&mut self, now: Uptime) {
        let matters = self.frame.differs || self.frame.is_served || self.asker.waits().is_some();
        if matters && self.frame.nonce.is_some() {
            self.slicer.hear_of_chop(now, &self.timers.timing);
        }
    }

    /// Symbols have come that passed their check and were new.
    pub fn hear_symbols(&mut self, cx: &Context<'_>, arrival: Arrival) {
        // Padding a frame must not make its sender seem better.
        let len = self.frame.len.min(2 * arrival.bytes as usize);
        self.make_room_for_symbols(cx.now, &arrival, len);
        let timing = &self.timers.timing;
        if let Some(holding) = cx.view.holdings.get(&arrival.id).filter(|holding| timing.is_bulk(holding.spec.len)) {
            self.frontier.hear_symbols(cx.now, &holding.spec, len, timing);
        }
        self.adverts.relax();
        self.chop.hear_symbols(timing.config.airtime_us(len));
        self.timers.is_source = false;
        self.timers.backoff.relieve(self.timers.timing.config.airtime_us(len));
        let bytes = (len + self.config.frame_overhead) as u64;
        self.asker.hear_symbols(cx, Arrival { label: self.frame.label, bytes, ..arrival }, &mut self.timers);
    }

    pub fn hear_advert(&mut self, cx: &mut Context<'_>, heard: &Advert) {
        if self.frame.nonce.is_some() {
            return;
        }
        (self.frame.nonce, self.frame.differs) = (Some(heard.nonce), !advert::is_consistent(cx.view.catalog, heard));
        if heard.is_current {
            self.frontier.forget(heard.nonce);
        }
        let (now, timing) = (cx.now, self.timers.timing);
        let is_new = self.timers.hear_nonce(now, heard.nonce);
        if is_new {
            cx.effects.met(now, cx.view, heard);
        }
        self.timers.backoff.hear_crowd(now, heard.crowd.into(), &timing);
        let may_give = match self.frame.differs {
            true => !advert::is_only_behind(cx.view.catalog, heard),
            false => heard.is_current && self.asker.waits().is_some(),
        };
        if may_give && self.frame.differs {
            self.hunger.hear_of_news(now, &timing);
        }
        if may_give {
            self.outsider.hear(now, heard.crowd, self.timers.others(), &timing);
        }
        if is_new && heard.is_arrival() {
            self.timers.backoff.meet(heard.nonce);
        }
        // In a pair, a holder that keeps advertising and does not answer has lost the requests in a fade. But it may never
        // have a staged payload, so only a new neighbour is hurried for that.
        let is_worth_hurry = |release: &Release| is_new || (!release.is_staged() && cx.view.wants_some_of(release));
        let view = cx.view;
        let mut given = advert::given_and_wanted(view, heard).flat_map(|entry| advert::given(view, entry));
        if (is_new || self.timers.others() <= 1) && given.any(is_worth_hurry) {
            self.asker.hurry(now, &mut self.timers);
            if is_new && heard.is_arrival() {
                self.asker.meet_holder();
            }
        }
        self.asker.hear_advert(cx, heard);
        let as_of = now.earlier_by(2 * timing.slot_us);
        let mut lacked = Vec::new();
        advert::lacked(cx.view, heard, |statement| lacked.push(statement));
        let holds_back = cx.allowance.upkeep_bytes.is_some();
        if holds_back {
            self.answers.ration(cx, &timing, heard, &mut lacked);
        } else if heard.sought != ClassFilter::NONE && !self.frame.differs {
            lacked.extend(advert::revocations(cx.view.catalog, heard.sought).map(Release::statement));
        }
        self.outbox.statements.owe_all(now, as_of, (heard, &lacked), &mut self.timers, cx.effects.counters);
        self.timers.equals.watch(now, governor::LONGEST_GAP_US, self.outbox.statements.due_at(true).is_some());
        // A spent budget pays for no guesses, and for no repeats that nobody has asked for.
        if holds_back {
            self.outbox.statements.forgo_repeats();
        }
        self.adverts.hear(now, cx.view, heard, self.speaks_for_itself(now), &mut self.timers);
    }

    /// Whether no neighbour's advert or request can stand in for this device's own. It would not ask for slices, or a
    /// holder may not hear it.
    fn speaks_for_itself(&self, now: Uptime) -> bool {
        self.chop.is_on(now) || (self.outsider.is_near(now) && !self.asker.is_receiving())
    }

    pub fn hear_request(&mut self, cx: &mut Context<'_>, request: &Request) {
        self.frame.requests += 1;
        if self.frame.requests > MAX_REQUESTS {
            return;
        }
        if let Some(preferred) = request.senders.first() {
            self.timers.labels.hear(cx.now, *preferred, &self.timers.timing);
        }
        // A holder may pass over a request that follows another, so it stands in only if this device needs that one too.
        // On a quiet link there is room for both, and the holder may not hear that neighbour. A crowd that arrives all
        // at once only sounds quiet, since its frames collide.
        let is_room = self.timers.is_quiet && self.listened_at <= cx.now && request.priority == Priority::Urgent;
        if !self.frame.has_foreign_request && !is_room && !self.speaks_for_itself(cx.now) {
            self.frame.has_foreign_request = !self.asker.overhear(cx, request, &mut self.timers);
        }
        // An asker gets the best that this device has for it, and asks again when that is done.
        self.frame.is_served = self.frame.is_served || self.serve(cx, request);
    }

    /// Reacts to a change in what the device knows, holds or wants.
    pub fn on_change(&mut self, cx: &mut Context<'_>, news: &News) {
        let now = cx.now;
        self.end_outgrown_streams(cx);
        self.outbox.streams.on_change(cx, &self.timers.timing);
        self.asker.on_change(cx, &mut self.timers);
        if !self.adverts.is_in_company(now) || !news.changes_inventory() {
            return;
        }
        // What came by this link has probably reached the neighbours too, and many of them would speak at once.
        let is_source = news.link != Some(self.outbox.streams.link());
        self.timers.is_source = is_source;
        self.timers.forget_equals();
        self.timers.backoff.reset();
        let is_pressing = |statement: &Statement| advert::is_pressing(&statement.head());
        self.adverts.announce(now, news.statements.iter().any(is_pressing), &mut self.timers);
        for statement in news.statements.iter().filter(|statement| is_pressing(statement)) {
            self.outbox.statements.supersede(statement);
            if is_source {
                self.governor.chatter.forgive_answers();
            }
        }
        let times = if is_source { REPEATS } else { (2..=LINE_NEIGHBOURS).contains(&self.timers.others()).into() };
        let is_pushed =
            |statement: &Statement| is_pressing(statement) || (is_source && statement.head().kind == Kind::Release);
        for statement in news.statements.iter().filter(|statement| times > 0 && is_pushed(statement)) {
            self.outbox.statements.push(now, statement, times, &mut self.timers, cx.effects.counters);
        }
    }

    /// When the advert is next due, and when the requests are, or a digest that ends a lull.
    #[inline]
    fn report_at(&self, allowance: Allowance) -> [Option<Uptime>; 2] {
        let (timing, chatter) = (&self.timers.timing, &self.governor.chatter);
        let advert_at = timing.permits_report(allowance).then(|| self.adverts.due_at(&self.timers));
        if self.adverts.is_beaconing() {
            return [advert_at, None];
        }
        let asks_at = self.asker.due_at(timing, allowance).map(|at| {
            let (priority, is_coming) = (self.asker.waits().map(|(priority, _)| priority), self.asker.is_receiving());
            // What would only be carried is asked for when the link is quiet.
            let is_spare = priority == Some(Priority::Carried) && !is_coming;
            let at = if is_spare { chatter.quiet_at().clamp(at, at + timing.longest_deadline_us()) } else { at };
            at.max(chatter.opens_at(Talk::Question, is_coming || priority == Some(Priority::Urgent), false))
        });
        // A budget does not pay for a guess that somebody has come.
        let lull_at = advert_at.and(self.adverts.lull_ends_at(&self.timers)).filter(|_| !allowance.is_metered());
        let backoff = &self.timers.backoff;
        let opens_at = chatter.opens_at(Talk::Question, false, false).max(backoff.advert_at());
        let asks_at = asks_at.map(|at| at.max(backoff.opens_at(Talk::Question)));
        [advert_at.map(|at| at.max(opens_at)), asks_at.or(lull_at.map(|at| at.max(opens_at)))]
    }

    #[inline]
    pub fn send_at(&self, allowance: Allowance) -> Option<Uptime> {
        if self.slicer.is_due(&self.timers.timing, allowance) {
            return Some(Uptime(0));
        }
        let gate = gate(&self.governor, &self.timers, allowance, self.seen_at);
        let outbox_at = self.outbox.send_at(&self.timers.timing, allowance, gate);
        self.report_at(allowance).into_iter().chain([outbox_at]).flatten().min()
    }

    /// When to be polled, even with nothing to send.
    pub fn poll_at(&self) -> Option<Uptime> {
        self.radio.poll_at()
    }

    /// The driver can take a frame, so the last one has left.
    pub fn polled(&mut self, now: Uptime) {
        self.seen_at = now;
        let (Some(unheard), Some(Leaving { charge, airtime_us, bare_us })) =
            (self.radio.polled(now), self.leaving.take())
        else {
            return;
        };
        self.asker.waited(now, unheard, &self.timers.timing);
        if self.radio.rate_bps() != self.timers.timing.config.rate_bps {
            self.measure(self.config, self.path);
        }
        let (others, is_source, chatter) =
            (self.timers.others(), self.timers.is_lone_source(), &mut self.governor.chatter);
        let Timers { timing, rng, backoff, .. } = &mut self.timers;
        chatter.waited(now, unheard, timing);
        match charge {
            Charge::Chatter(talk) => {
                let gap_us = chatter.gap_us(now, bare_us, others, is_source && matches!(talk, Talk::Answer), timing);
                chatter.spend(now, talk, gap_us, timing);
                chatter.carried(now, airtime_us, timing, rng);
                backoff.spend(now, talk, timing, rng);
            }
            Charge::Symbols => chatter.spend_on_symbols(now, airtime_us, others, timing),
        }
    }

    pub fn say_next_page(&mut self, now: Uptime) {
        self.adverts.say_more(now);
    }

    pub fn poll(&mut self, cx: &mut Context<'_>, detail: Detail, out: &mut Vec<u8>) -> Traffic {
        let now = cx.now;
        if !self.slicer.is_due(&self.timers.timing, cx.allowance) {
            self.slicer.drop_waiting();
        } else if let Some(traffic) = self.slicer.write_next(out) {
            self.count_sent(now, out);
            return traffic;
        }
        if self.adverts.is_in_company(now) {
            self.asker.poll(cx, &mut self.timers);
        } else {
            self.asker.rest();
            self.outbox.statements.forget_all_but_those_sent_since(now);
            self.adverts.start_beaconing(now);
        }
        self.make_room_for_answer(now);
        let [is_advert, has_requests] = self.report_at(cx.allowance).map(|at| at.is_some_and(|at| at <= now));
        let (timing, gate) = (self.timers.timing, gate(&self.governor, &self.timers, cx.allowance, now));
        let next = self.outbox.poll(cx, &mut self.timers, is_advert || has_requests, gate, out);
        let is_shown = is_advert && self.adverts.is_shown() && !self.timers.is_on_battery;
        let traffic = match next {
            Next::Nothing => return Traffic::Ordinary,
            Next::Statements(traffic) | Next::Symbols { traffic, .. } => traffic,
            Next::Report => self.write_report(cx, is_advert, detail, out),
        };
        let bare_len = out.len();
        match next {
            Next::Statements(Traffic::Urgent) => capsules::add_to_answer(cx, timing.config.mtu, out),
            Next::Report if is_shown => capsules::add_to_advert(cx, timing.config.mtu, out),
            _ => {}
        }
        let whole_us = timing.config.airtime_us(out.len());
        // Slices cost several times as much, which a liar must not be able to take from a reserve.
        let is_spent = cx.allowance.upkeep_bytes.is_some();
        let airtime_us =
            if is_spent { whole_us } else { self.slicer.cut(now, out, traffic, &timing, &mut self.timers.rng) };
        let charge = match next {
            Next::Symbols { place, offer, .. } => self.count_own_symbols(now, place, offer, bare_len, airtime_us),
            Next::Statements(_) => Charge::Chatter(Talk::Answer),
            Next::Report | Next::Nothing => Charge::Chatter(Talk::Question),
        };
        if !out.is_empty() && !self.adverts.is_beaconing() {
            self.count_sent(now, out);
            let bare_us = timing.config.airtime_us(bare_len) * airtime_us / whole_us;
            self.leaving = Some(Leaving { charge, airtime_us, bare_us });
        }
        traffic
    }

    fn count_sent(&mut self, now: Uptime, frame: &[u8]) {
        self.radio.sent(now, frame.len());
        self.count_carried(now, self.timers.timing.config.airtime_us(frame.len()), wire::starts_with_symbols(frame));
    }

    fn count_own_symbols(&mut self, now: Uptime, place: usize, offer: Offer, len: usize, airtime_us: u64) -> Charge {
        let timing = self.timers.timing;
        self.count_service(now, place, len, airtime_us, true);
        let stream = &mut self.outbox.streams.all[place];
        self.governor.sent(now, stream.priority, airtime_us, &timing);
        // A hidden queue may drop most frames, so until an asker confirms them, each is of use by itself.
        // A neighbour that is chopped misses whole spells of them.
        if (self.radio.is_blind() && !stream.is_preferred(now)) || self.slicer.is_wanted(now) {
            stream.prove_in_full();
        }
        let (is_urgent, is_source) = (stream.priority == Priority::Urgent, self.timers.is_lone_source());
        match offer {
            // It has passed as symbols do. If such frames added to the debt of answers, they would keep statements out.
            Offer::First | Offer::Overdue
                if self.governor.chatter.opens_at(Talk::Answer, is_urgent, is_source) > now =>
            {
                Charge::Symbols
            }
            Offer::First | Offer::Overdue => Charge::Chatter(Talk::Answer),
            Offer::None => Charge::Symbols,
        }
    }

    fn write_report(&mut self, cx: &mut Context<'_>, is_advert: bool, detail: Detail, out: &mut Vec<u8>) -> Traffic {
        let (now, timing) = (cx.now, self.timers.timing);
        // A long page may never reach a holder that is chopped, which then cannot know that it should say so.
        let is_long = || advert::pages(cx.view.catalog, timing.config.mtu / SHORT_PAGE_PARTS) > 1;
        let is_in_doubt = detail == Detail::Usual && self.hunger.is_unheard(now, &timing) && is_long();
        let detail = if is_in_doubt && self.timers.rng.u8(..BRIEF_ONE_IN) == 0 { Detail::Brief } else { detail };
        self.adverts.write(now, cx.view, is_advert || self.asker.is_retrying(now), detail, &mut self.timers, out);
        let traffic = self.asker.write(cx, &mut self.timers, self.adverts.is_in_company(now), out);
        if self.chop.is_on(now) {
            let len = out.len();
            write_chopped(out);
            out.truncate(if out.len() > timing.config.mtu { len } else { out.len() });
        }
        self.outbox.charge_report(cx, &timing, out.len());
        traffic
    }
}
