//! When a device sends its requests on a shared link. One request serves everyone who needs the same, so a neighbour's
//! stands for this device's own, up to a deadline: NACK suppression, as in NORM (RFC 5740).

use fastrand::Rng;

use super::governor::Talk;
use crate::node::link::budget::ration::Ration;
use crate::node::link::requests::{Arrival, Occasion, Requests, needy_on_air, priority, traffic};
use crate::node::link::timers::Timers;
use crate::node::link::trickle::{Limits, Trickle};
use crate::node::link::tuning::{
    LEISURE, LONGEST_SILENCE_US, MAX_REQUESTS, QUICK_ANSWERS_ON_AIR, Timing, WINDOW_SLOTS,
};
use crate::node::link::{Allowance, Context, Traffic};
use crate::payload::PayloadId;
use crate::wire::{Advert, Priority, Request};
use crate::{Uptime, Version};

pub struct Asker {
    requests: Requests,
    /// The payloads that were needed at the last look, and the priority of the best.
    needed: Vec<PayloadId>,
    priority: Priority,
    /// Runs while the best of them is not coming.
    retry: Trickle,
    /// Slows it while a budget holds back, since the round trip may be far longer than the slots suggest.
    spent_retries: Ration,
    /// The newest urgent version that the needs lead to, if the link has a budget.
    urgent: Version,
    fruitless: u8,
    /// Since when the best payload has been needed in this company.
    needed_since: Option<Uptime>,
    inflow: Option<Inflow>,
    /// Until then, neighbours are taken to be asking for the same.
    rivalled_until: Uptime,
}

/// The best payload that is coming.
struct Inflow {
    id: PayloadId,
    priority: Priority,
    stalls_at: Uptime,
    /// When its senders should be chosen again, and when this device will do so unless a neighbour does.
    renew_from: Uptime,
    renew_at: Option<Uptime>,
    /// Since when closed requests have stood for this device's own, which would have been open.
    closed_since: Option<Uptime>,
}

impl Asker {
    pub fn new(now: Uptime, rng: &mut Rng) -> Self {
        let (requests, needed, priority) = Default::default();
        Self {
            requests,
            needed,
            priority,
            retry: Trickle::new(now, rng),
            spent_retries: Ration::new(QUICK_ANSWERS_ON_AIR, LONGEST_SILENCE_US),
            urgent: Version(u64::MAX),
            fruitless: 0,
            needed_since: None,
            inflow: None,
            rivalled_until: now,
        }
    }

    fn limits(&self, cx: &Context<'_>, timers: &Timers) -> Limits {
        timers
            .limits(self.priority > Priority::Carried && timers.timing.config.permits(cx.allowance, Traffic::Ordinary))
    }

    /// The device is alone. Its beacons carry its requests.
    pub fn rest(&mut self) {
        (self.inflow, self.fruitless) = (None, 0);
    }

    /// The device has come into company.
    pub fn start_afresh(&mut self, cx: &Context<'_>, timers: &mut Timers) {
        (self.requests, self.needed) = Default::default();
        self.rest();
        self.spent_retries.reset();
        self.on_change(cx, timers);
    }

    /// Asks soon if something new is needed.
    pub fn on_change(&mut self, cx: &Context<'_>, timers: &mut Timers) {
        self.requests.forget_finished(cx.view);
        let needy = needy_on_air(cx.view, &timers.timing);
        let needed: Vec<_> = needy.iter().map(|(wanted, _)| wanted.id).collect();
        self.priority = needy.first().map_or(Priority::Carried, |(wanted, _)| priority(wanted));
        if cx.allowance != Allowance::UNLIMITED {
            let urgent = needy.iter().filter(|(wanted, _)| wanted.urgent);
            self.urgent = urgent.map(|(wanted, _)| cx.view.urgent_version(wanted.id)).max().unwrap_or_default();
        }
        self.inflow.take_if(|inflow| cx.view.partial(inflow.id).is_none());
        if needed.first() != self.needed.first() || needed.iter().any(|id| !self.needed.contains(id)) {
            self.retry.reset(cx.now);
            self.spent_retries.reset();
        }
        if needed.first() != self.needed.first() {
            (self.fruitless, self.needed_since) = (0, Some(cx.now));
        }
        self.needed = needed;
        self.prompt(cx.now, timers);
    }

    fn prompt(&mut self, now: Uptime, timers: &mut Timers) {
        if self.needed.first().is_some_and(|best| self.inflow.as_ref().is_none_or(|inflow| inflow.id != *best)) {
            let patience = if self.priority == Priority::Carried { LEISURE } else { 1 };
            self.retry.prompt(now, |rounds| patience * timers.request_backoff_us(now, rounds));
        }
    }

    /// A holder has come into range, which no earlier retry has reached.
    pub fn meet_holder(&mut self) {
        self.spent_retries.reset();
    }

    pub fn hear_advert(&mut self, cx: &Context<'_>, heard: &Advert) {
        self.requests.hear_advert(cx.view, heard);
    }

    /// A neighbour has come that says it can give what is needed.
    pub fn hurry(&mut self, now: Uptime, timers: &mut Timers) {
        if self.retry.due_at().is_some() && self.retry.rounds() > 1 {
            self.retry.hurry(now, timers.backoff_us(0));
        }
    }

    pub fn hear_symbols(&mut self, cx: &Context<'_>, arrival: Arrival, timers: &mut Timers) {
        let (now, id) = (cx.now, arrival.id);
        self.spent_retries.reset();
        let has_changed = self.requests.note(cx, &timers.timing, timers.timing.beacon_us, &arrival);
        let place = |id| self.needed.iter().position(|needed| *needed == id).unwrap_or(usize::MAX);
        self.inflow.take_if(|inflow| inflow.id != id && (inflow.stalls_at <= now || place(id) < place(inflow.id)));
        let inflow = self.inflow.get_or_insert(Inflow {
            id,
            priority: arrival.priority,
            stalls_at: now,
            renew_from: now,
            renew_at: None,
            closed_since: None,
        });
        let Some(stalls_at) =
            self.requests.get(id).and_then(|transfer| transfer.stalls_at(&timers.timing)).filter(|_| inflow.id == id)
        else {
            return;
        };
        (inflow.stalls_at, self.fruitless) = (stalls_at, 0);
        if has_changed || inflow.renew_from <= now {
            inflow.renew_at.get_or_insert_with(|| now + timers.request_backoff_us(now, 0));
        }
        if self.needed.first() == Some(&id) {
            self.retry.reset(now);
        }
    }

    /// What the device is waiting for, and since when.
    pub fn waits(&self) -> Option<(Priority, Uptime)> {
        self.needed_since.filter(|_| !self.needed.is_empty()).map(|since| (self.priority, since))
    }

    /// Takes a neighbour's request for this device's own, if it asks for as much of the same senders.
    /// Returns whether this device needs that payload.
    pub fn overhear(&mut self, cx: &Context<'_>, request: &Request, timers: &mut Timers) -> bool {
        let is_needed = self.needed.iter().take(MAX_REQUESTS).any(|id| id.tag() == request.tag);
        if is_needed {
            self.rivalled_until = cx.now + timers.timing.patience_us();
            self.consider(cx, request, timers);
        }
        is_needed
    }

    fn consider(&mut self, cx: &Context<'_>, request: &Request, timers: &mut Timers) {
        let (now, timing) = (cx.now, timers.timing);
        let inflow = self.inflow.as_ref().map(|inflow| inflow.id);
        let Some(id) = inflow.iter().chain(self.needed.first()).copied().find(|id| id.tag() == request.tag) else {
            return;
        };
        let Some(partial) = cx.view.partial(id) else { return };
        if let Some(transfer) = self.requests.get_mut(id).filter(|_| timing.is_bulk(partial.geometry.len)) {
            if request.is_jammed {
                transfer.jam.hear_of_neighbours(now, &timing);
            } else if transfer.jam.is_on(now) {
                return;
            }
        }
        let window_us = u64::from(request.window_slots.min(WINDOW_SLOTS)) * timing.slot_us;
        let theirs = (request.first_block..partial.geometry.blocks).zip(&request.needs);
        let covered: u64 = theirs.map(|(block, need)| u64::from(partial.need(block).min((*need).into()))).sum();
        let needed: u64 = (0..partial.geometry.blocks).map(|block| u64::from(partial.need(block))).sum();
        if covered
            < needed.min(
                timing.config.bytes_in((window_us / 3).max(timing.round_us())) / partial.geometry.symbol_size as u64,
            )
        {
            return;
        }
        if let (Some(inflow), Some(transfer)) =
            (self.inflow.as_mut().filter(|inflow| inflow.id == id), self.requests.get(id))
        {
            // A closed request draws no volunteers, so a sender that drips could keep its askers to itself for ever.
            let is_narrower = !request.is_open && transfer.choice.invites_others(inflow.priority);
            inflow.closed_since = is_narrower.then(|| inflow.closed_since.unwrap_or(now));
            // Each open request may be lost, and a revocation should not wait as long for the next.
            let wait_us = timing.patience_us() / if inflow.priority == Priority::Urgent { 2 } else { 1 };
            let is_overdue = inflow.closed_since.is_some_and(|since| now.since(since) > wait_us);
            if !is_overdue && transfer.choice.is_renewed_by(&request.senders) {
                inflow.renewed(now, &timing, request);
            }
        } else if (request.is_open || self.fruitless == 0) && request.priority >= self.priority {
            let rounds = self.retry.rounds();
            if self.retry.suppress(now, self.limits(cx, timers)) {
                self.fruitless = self.fruitless.saturating_add(self.retry.rounds() - rounds);
                self.prompt(now, timers);
            }
        }
    }

    #[inline]
    pub fn due_at(&self, timing: &Timing, allowance: Allowance) -> Option<Uptime> {
        let inflow_at =
            self.inflow.as_ref().map(|inflow| inflow.renew_at.map_or(inflow.stalls_at, |at| at.min(inflow.stalls_at)));
        let free_at = allowance.upkeep_bytes.map_or(Uptime(0), |_| self.spent_retries.free_at());
        let due_at = self.retry.due_at().map(|at| at.max(free_at)).into_iter().chain(inflow_at).min();
        due_at.filter(|_| timing.config.permits(allowance.for_version(self.urgent), traffic(self.priority)))
    }

    /// Notices a stall.
    pub fn poll(&mut self, cx: &Context<'_>, timers: &mut Timers) {
        if self.inflow.take_if(|inflow| inflow.stalls_at <= cx.now).is_some() {
            self.retry.reset(cx.now);
            self.on_change(cx, timers);
        }
    }

    /// One of this device's frames has left, after waiting for `unheard` frames that it did not hear.
    pub fn waited(&mut self, now: Uptime, unheard: f64, timing: &Timing) {
        let stalled = self.needed.first().filter(|_| self.fruitless > 0);
        if let Some(transfer) = stalled.and_then(|id| self.requests.get_mut(*id)) {
            transfer.jam.waited(now, unheard, timing);
        }
    }

    pub fn is_receiving(&self) -> bool {
        self.inflow.is_some()
    }

    pub fn is_retrying(&self, now: Uptime) -> bool {
        self.retry.is_due(now)
    }

    /// Appends the requests to an advert.
    pub fn write(&mut self, cx: &Context<'_>, timers: &mut Timers, in_company: bool, out: &mut Vec<u8>) -> Traffic {
        let (now, timing) = (cx.now, timers.timing);
        let (fruitless, draw) = (if in_company { self.fruitless } else { u8::MAX }, timers.rng.u64(..));
        let occasion = Occasion {
            now,
            timing: &timing,
            allowance: cx.allowance,
            fruitless,
            draw,
            awaits_news: false,
            relays_all: true,
            is_probe: false,
            others: Some(if in_company { timers.others().max(1) } else { 0 }),
        };
        let requests = self.requests.compose(cx.view, &occasion, timing.config.mtu.saturating_sub(out.len()));
        requests.iter().for_each(|request| request.write(out));
        if let Some(inflow) = &mut self.inflow {
            inflow.renew_at = None;
            let id = inflow.id;
            requests
                .iter()
                .filter(|request| request.tag == id.tag())
                .for_each(|request| inflow.renewed(now, &timing, request));
        }
        if self.retry.due_at().is_some() {
            if in_company
                && self.fruitless > 0
                && (now < self.rivalled_until || timers.backoff.is_in_hidden_crowd(now, &timing))
            {
                timers.backoff.repeated(now, Talk::Question, &timing);
            }
            if cx.allowance.upkeep_bytes.is_some() {
                self.spent_retries.spend(now, &timing);
            }
            self.retry.fire(now, self.limits(cx, timers));
            self.fruitless = self.fruitless.saturating_add(1);
            self.on_change(cx, timers);
        }
        Traffic::of(in_company && requests.iter().any(|request| request.priority == Priority::Urgent))
    }
}

impl Inflow {
    /// Two more requests can be lost before the window ends.
    fn renewed(&mut self, now: Uptime, timing: &Timing, request: &Request) {
        self.closed_since.take_if(|_| request.is_open);
        let window_us = u64::from(request.window_slots.min(WINDOW_SLOTS)) * timing.slot_us;
        (self.renew_from, self.renew_at) = ((now + (window_us / 3).max(2 * timing.slot_us)).max(self.renew_from), None);
    }
}
