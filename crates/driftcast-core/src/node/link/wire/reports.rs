//! When a wire reports, and what each report says.
//!
//! A report is either this end's own *try*, which asks for a reply, or a reply, which asks for none. Each has a purpose,
//! urgent or ordinary, and goes once the budgets of both ends admit that. If they do not, a short *notice* says why.

use super::pace::Prospect;
use super::{FULL_RETRIES, Peer};
use crate::Uptime;
use crate::node::link::requests::Occasion;
use crate::node::link::trickle::Limits;
use crate::node::link::tuning::{HELD_REPORT_US, LONGEST_NOTICE_US, LONGEST_SILENCE_US, QUICK_RETRIES};
use crate::node::link::view::needy;
use crate::node::link::{Allowance, Context, Traffic, advert};
use crate::payload::PayloadId;
use crate::wire::draw::Draw;
use crate::wire::{Advert, PeerState, Priority, Request, SEAL_BYTES};

/// A peer with a later urgent version sends it without seeing the inventory, which only the tries after these include.
const SHORT_TRIES: u32 = 2;

/// Why a report is due.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    Try,
    /// It answers the peer, or goes on with the inventory.
    Reply,
    Notice,
}

impl Peer {
    /// What a report would be for.
    fn purpose(&self) -> Traffic {
        Traffic::of(self.need == Some(Priority::Urgent) || (self.is_held() && (self.disagrees() || self.owes_receipt)))
    }

    fn admits(&self, allowance: Allowance, purpose: Traffic) -> bool {
        let timing = &self.timers.timing;
        (!self.is_held() && timing.permits_report(allowance))
            || (purpose == Traffic::Urgent && timing.config.permits(allowance, purpose))
    }

    /// When the next report is due, and why.
    pub(super) fn next_report(&self, allowance: Allowance) -> Option<(Uptime, Reason)> {
        let purpose = self.purpose();
        let is_admitted = self.admits(allowance, purpose);
        let is_called_for = self.has_resumed() || (self.awaits_refill && allowance.long_bytes > 0);
        let timer_at = self.report.due_at().filter(|_| self.is_waiting() || !self.quiet.reports);
        let try_at =
            if is_called_for { Some(Uptime(0)) } else { timer_at.map(|at| at.max(self.paced_until(allowance))) };
        let try_at = try_at.filter(|_| self.payer_of_try(allowance).is_some());
        let is_prompt = self.pages.is_sweeping() || (self.owes_receipt && self.is_held());
        let reply_at = if is_prompt { Some(Uptime(0)) } else { self.reply_at };
        let reply = if is_admitted && (is_prompt || !self.is_held() || self.is_granted) {
            reply_at.map(|at| (at, Reason::Reply))
        } else if self.is_held() && self.timers.timing.permits_report(allowance) {
            // The peer's word that it holds back may have been forged, and so may this end's.
            let unasked_at = (!self.own.holds_back).then_some(self.reported_at + HELD_REPORT_US);
            let asked_at = self.reply_at.map(|at| at.max(self.notices.free_at()));
            asked_at.into_iter().chain(unasked_at).min().map(|at| (at, Reason::Notice))
        } else {
            None
        };
        try_at.map(|at| (at, Reason::Try)).into_iter().chain(reply).min()
    }

    /// What would pay for a try, if one may be made.
    fn payer_of_try(&self, allowance: Allowance) -> Option<Traffic> {
        let purpose = self.purpose();
        let own = match self.theirs {
            // A greeting may find a revocation, so upkeep pays for it.
            None if self.timers.timing.permits_report(allowance) => Some(purpose),
            _ => self.admits(allowance, purpose).then_some(purpose),
        };
        let is_pressed = self.is_pursuing(allowance) || self.hasty_pause_us(allowance).is_some();
        let is_retry = self.is_paced() && (self.pace.is_retrying() || self.is_silent()) && !is_pressed;
        // A turn that is kept for urgent frames is not for a probe.
        let may_probe = own.is_some() || (self.theirs.is_none() && self.own.holds_back);
        let probe = allowance.probe_us_per_byte.filter(|_| may_probe).map(|_| Traffic::Probe);
        // A request for a revocation still goes, rarely, when no probe can be paid for.
        if is_retry { probe.or(own.filter(|_| self.need == Some(Priority::Urgent))) } else { own.or(probe) }
    }

    /// Whether a peer that has given urgent data has left with more to give, and the reserve still pays for looking for it.
    fn is_pursuing(&self, allowance: Allowance) -> bool {
        let has_more = (self.need == Some(Priority::Urgent) && self.unanswered > 0) || self.may_lack();
        has_more && self.has_given_urgent && self.pace.pursuit.is_affordable(allowance, self.best_bytes)
    }

    /// The pause between tries, if a silent peer lacks a revocation and only this end is known to pay for them.
    fn hasty_pause_us(&self, allowance: Allowance) -> Option<u64> {
        let is_behind = self.unanswered > 0 && self.disagrees() && !self.may_lack();
        let (_, heard_at) = self.theirs.filter(|_| is_behind && !self.is_held() && !self.quiet.repeats)?;
        self.pace.hasty_pause_us(allowance, heard_at)
    }

    fn paced_until(&self, allowance: Allowance) -> Uptime {
        let holds_back = self.is_peer_holding_back();
        // Two ends that answer each other and still disagree never will agree.
        let is_hopeless = self.is_held() && self.need != Some(Priority::Urgent);
        let prospect = match self.unanswered {
            _ if self.is_pursuing(allowance) => Prospect::Pursued,
            0 => Prospect::Answers { longest_us: if is_hopeless { LONGEST_NOTICE_US } else { LONGEST_SILENCE_US } },
            _ => self
                .hasty_pause_us(allowance)
                .map_or(Prospect::Silent { holds_back }, |pause_us| Prospect::Behind { pause_us }),
        };
        if self.is_paced() { self.pace.free_at(&self.timers.timing, allowance, prospect) } else { Uptime(0) }
    }

    /// A peer that answers but cannot help is asked ever less often. A silent one may be back at any moment.
    fn limits(&self) -> Limits {
        let is_ignored = self.unanswered > 1 && self.is_waiting();
        let timing = &self.timers.timing;
        let least_us = if self.unanswered > QUICK_RETRIES { 2 * timing.beacon_us } else { 0 };
        let max_us = if is_ignored { timing.longest_retry_us().max(least_us) } else { LONGEST_SILENCE_US };
        Limits { max_us: max_us.max(self.timers.pressing.min_us), ..self.timers.pressing }
    }

    fn wants_reply(&self, now: Uptime) -> bool {
        // An idle wire must notice that its peer has gone, or it would pay for heartbeats that nobody hears.
        let is_unheard = self.is_paced() && self.theirs.is_none_or(|(_, at)| now.since(at) > 2 * LONGEST_SILENCE_US);
        (self.is_waiting() || is_unheard) && self.bytes_since_report == 0
    }

    /// Whether the report has a page of the inventory.
    fn plan_page(&mut self, cx: &Context<'_>, reason: Reason) -> bool {
        let is_heard = self.unanswered < FULL_RETRIES;
        if !self.is_held() {
            // Between ends that know the same releases, a page says only what its sender can give.
            let tells_gifts = !self.has_echoed(self.changed_at) || (reason == Reason::Reply && !self.is_metered);
            // A budget pays for one only once the peer has shown that it differs, or has asked for something.
            let differs = self.differing_digest.is_some_and(|digest| digest != cx.view.catalog.digest);
            let is_of_use = match self.is_metered && self.theirs.is_some() {
                true => differs || (tells_gifts && self.is_asked),
                false => !self.is_consistent || tells_gifts,
            };
            return (is_of_use && is_heard) || self.pages.is_sweeping();
        }
        // A reserve pays only for pages that may draw a revocation, or a later release that includes a withheld one.
        let (catalog, mtu) = (cx.view.catalog, self.timers.timing.config.mtu);
        let is_late_try = reason == Reason::Try && self.pace.tries() >= SHORT_TRIES;
        // A search would take a short contact from the revocation that has been found already.
        if !self.may_lack() || self.best.is_some_and(|best| self.requests.may_come(cx.view, best, &self.timers.timing))
        {
            self.pages.stop();
            let is_withheld =
                |id: &PayloadId| is_late_try && is_heard && !self.may_lack() && !self.requests.has_brought(*id);
            let withheld = self.best.filter(is_withheld).filter(|_| !self.is_consistent);
            return withheld.inspect(|id| self.pages.turn_to(catalog, *id, mtu)).is_some();
        }
        let is_called_for = self.differs_below_newest() || is_late_try;
        if is_called_for && self.unanswered == 0 && reason != Reason::Notice && !self.pages.is_sweeping() {
            self.pages.sweep(catalog, mtu, &mut self.timers.rng);
        }
        self.pages.is_sweeping() && reason != Reason::Notice
    }

    pub(super) fn write_report(&mut self, cx: &mut Context<'_>, due: Reason, out: &mut Vec<u8>) -> Traffic {
        let (now, timing, draw) = (cx.now, self.timers.timing, self.timers.rng.u64(..));
        let (purpose, payer) = (self.purpose(), self.payer_of_try(cx.allowance));
        if self.has_resumed() || (self.awaits_refill && cx.allowance.long_bytes > 0) {
            self.resumed_at = if self.has_resumed() { now } else { self.resumed_at };
            self.pace = Default::default();
            self.report.hurry(now, 0);
        }
        self.is_excused = false;
        self.review_classes(cx);
        self.review_needs(cx);
        let may_try = payer.is_some() && self.report.is_due(now) && self.paced_until(cx.allowance) <= now;
        let is_try = due == Reason::Try || (due == Reason::Reply && may_try);
        let reason = if is_try { Reason::Try } else { due };
        let (wants_reply, has_page) = (is_try && self.wants_reply(now), self.plan_page(cx, reason));
        let echo = self.theirs.map(|(theirs, at)| theirs.stamp.saturating_add(now.since(at)));
        let (stamp, rate_bps, mtu) = (now.since(self.opened_at), self.config.rate_bps, self.config.mtu as u32);
        PeerState { stamp, echo, wants_reply, rate_bps, mtu, synopsis: self.synopsis_to_say() }.write(out);
        // A peer that holds back answers a request for a revocation, or an advert that lacks one, but maybe nothing else.
        let lacks_urgent = self.may_lack() || self.need == Some(Priority::Urgent);
        let is_bare = self.is_silent()
            && self.is_waiting()
            && !(lacks_urgent && (self.pace.is_turn_to_ask() || self.is_pursuing(cx.allowance)));
        let mut requests = Vec::new();
        if self.is_silent() {
            self.requests.forgive();
            self.fruitless = 0;
        }
        if !is_bare {
            let inventory = has_page.then(|| self.pages.take(cx.view, timing.config.mtu));
            Advert { inventory, sought: self.take_sought(), ..advert::compose(cx.view.catalog, [0; 2], draw) }
                .write(out);
            let is_able = self.drawing.would_take_offer() && !self.is_held();
            let kept_bytes = SEAL_BYTES + if is_able { Draw::ABLE_BYTES } else { 0 };
            requests = self.compose_requests(cx, draw, timing.config.mtu.saturating_sub(out.len() + kept_bytes));
            requests.iter().for_each(|request| request.write(out));
            if is_able && !requests.is_empty() {
                Draw::Able.write(out);
            }
        }
        self.asked = requests.iter().map(|request| request.tag).collect();
        self.asked_priority = requests.iter().map(|request| request.priority).max();
        (self.reply_at, self.reported_at, self.bytes_since_report) = (None, now, 0);
        (self.has_said_held, self.owes_receipt) = (self.own.holds_back, false);
        self.inflow.confirm(now, &timing);
        self.pace.pursuit.spend(out.len() + self.config.frame_overhead);
        self.outbox.charge_report(cx, &timing, out.len());
        let traffic = Traffic::of(self.asked_priority == Some(Priority::Urgent));
        let traffic = if self.is_held() { purpose.max(traffic) } else { traffic };
        match reason {
            Reason::Try => self.count_try(cx, wants_reply, out.len()),
            Reason::Reply => {}
            Reason::Notice => self.notices.spend(now, &timing),
        }
        match (reason, payer) {
            (Reason::Try, Some(Traffic::Probe)) => Traffic::Probe,
            (Reason::Notice, _) => Traffic::Ordinary,
            _ => traffic,
        }
    }

    /// Sets the timer of the next try.
    fn count_try(&mut self, cx: &Context<'_>, wants_reply: bool, len: usize) {
        if self.is_paced() && self.is_waiting() {
            self.pace.count(cx.now, len + self.config.frame_overhead, self.timers.rng.f64());
        }
        self.unanswered = self.unanswered.saturating_add(wants_reply.into());
        self.fruitless = self.fruitless.saturating_add(1);
        self.report.fire(cx.now, self.limits());
        self.report.prompt(cx.now, |_| 0);
        if !self.is_waiting() {
            self.report.defer(cx.now + LONGEST_SILENCE_US);
        }
    }

    fn compose_requests(&mut self, cx: &Context<'_>, draw: u64, room: usize) -> Vec<Request> {
        let (now, timing) = (cx.now, self.timers.timing);
        let mut allowance = if self.is_held() { cx.allowance.urgent_only() } else { cx.allowance };
        // The peer's reserve would take a request for a part for all that is lacking.
        if self.is_peer_holding_back() {
            allowance.kept_bytes = allowance.urgent_bytes;
        }
        let awaits_news = self.is_held() && self.may_lack() && now < self.news_expected_until;
        let (fruitless, relays_all, is_probe) = (self.fruitless, self.relays_all, self.is_silent());
        let occasion = Occasion {
            now,
            timing: &timing,
            allowance,
            fruitless,
            draw,
            awaits_news,
            relays_all,
            is_probe,
            others: None,
        };
        let mut requests = self.requests.compose(cx.view, &occasion, room);
        for request in &mut requests {
            let Some((wanted, partial)) = needy(cx.view).find(|(it, _)| it.id.tag() == request.tag) else { continue };
            let stalls_at = self.requests.get(wanted.id).and_then(|transfer| transfer.stalls_at(&timing));
            let portion = self.portions.entry(wanted.id).or_insert_with(|| super::Portion::new(partial));
            portion.apply(partial, stalls_at.is_some_and(|at| now < at), request);
        }
        requests
    }
}
