//! What requests and symbols on a shared link mean for the streams that a device serves, and what the governor is told.

use super::super::outbox::{Gate, Load};
use super::super::requests::{Arrival, SHORT_WAYS};
use super::super::serve::Stream;
use super::super::timers::Timers;
use super::super::tuning::{
    FIRST_RATIONED_US, LINE_NEIGHBOURS, PARTIAL_LABEL, REPORT_BYTES, REQUEST_ROUND_TRIPS, weight,
};
use super::governor::{Governor, Service, Talk};
use super::tenure::{Call, Offer, Tenure};
use super::{Allowance, Context, Shared, Traffic};
use crate::Uptime;
use crate::payload::Branch;
use crate::wire::{Priority, Request};

/// A radio that hides its queue cannot feel a crowd of senders, so it stops for this many times less help.
const BLIND_CAUTION: u64 = 8;
/// A device that is waiting for an answer leaves the air to it. Its fresh streams give way for the link's patience, and
/// its worn ones for a *spell* of this many patiences.
const WORN_PATIENCES: u64 = 5;
/// While the device goes on waiting, its worn streams give way for one spell in this many.
const WAITING_SPELLS: u64 = 3;
/// After an asker has named a whole holder, a partial one does not volunteer for this many patiences. The whole holder
/// has probably only paused, and its symbols serve both of them.
const SHARED_PATIENCES: u64 = 2;
/// An overdue probe waits for a window for at most this many rounds.
const OVERDUE_ROUNDS: u64 = 4;

impl Shared {
    /// Returns whether this device has anything for the request.
    pub(super) fn serve(&mut self, cx: &mut Context<'_>, request: &Request) -> bool {
        let (now, timing) = (cx.now, self.timers.timing);
        let Some(holding) = cx.view.tagged(request.tag) else { return false };
        let (spec, partial) = (&holding.spec, holding.partial());
        let bytes = request.needs.iter().map(|need| u64::from(*need) * u64::from(spec.symbol_size)).sum();
        let is_bulk = timing.is_bulk(spec.len);
        if let Some(nonce) = self.frame.nonce.filter(|_| is_bulk) {
            self.frontier.hear_request(now, nonce, bytes, spec, &timing);
        }
        let known = self.outbox.streams.all.iter().find(|stream| stream.spec.id == spec.id);
        let is_chosen = known.and_then(|stream| stream.tenure.as_ref()).is_some_and(|it| it.is_chosen_by(request));
        // A partial holder has little that is new, so it volunteers only in a small and quiet group, to one who has no sender at all.
        let others = self.timers.others();
        let may_forward = request.senders.is_empty()
            && self.timers.is_quiet
            && others <= 2 * LINE_NEIGHBOURS
            && self.shares_holder_until <= now;
        // With only two neighbours, that asker may be the one before this device in a line.
        if partial.is_some() && others > 2 && request.senders.iter().any(|label| *label < PARTIAL_LABEL) {
            self.shares_holder_until = now + SHARED_PATIENCES * timing.patience_us();
        }
        // It stops for an asker that has found a whole holder, or it would take the air from what it needs itself.
        let is_chosen = is_chosen && (partial.is_none() || request.senders.iter().all(|label| *label >= PARTIAL_LABEL));
        let is_asked = is_chosen || (request.is_open && (partial.is_none() || may_forward));
        if !is_asked && (request.is_open || (known.is_none() && partial.is_some())) {
            return false;
        }
        // An asker that is drowned out may not get a word in before its stream lapses.
        if is_asked && known.is_none() && self.governor.knows(spec.id) {
            self.timers.backoff.repeated(now, Talk::Answer, &timing);
        }
        let held_bytes = spec.len.saturating_sub(partial.map_or(0, |partial| partial.needed_bytes()));
        self.outbox.hear_asker(cx, &timing);
        self.outbox.streams.reseed(self.timers.rng.u64(..));
        let stream = self.outbox.streams.entry(cx, &timing, holding, request);
        let lull_us = self.governor.chatter.flood_lull_us();
        let patience_us = timing.patience_us().max(lull_us);
        // Many honest askers in a row wear a stream too, and a spent budget would shut them out for as long as they ask.
        let is_shut_out = stream.priority == Priority::Urgent && stream.traffic(&timing) == Traffic::Ordinary;
        if !(is_shut_out && cx.allowance.upkeep_bytes.is_some()) {
            stream.lapses_at = now + patience_us;
        }
        stream.is_worn_on_air = self.governor.asked(now, spec.id, spec.len, held_bytes, &timing);
        // A sender with no other neighbour needs no pauses, since the asker can stop it by not choosing it.
        if request.is_jammed && is_bulk && self.timers.others() > 1 {
            self.governor.hear_of_jam(now, spec.id, &timing, &mut self.timers.rng);
        }
        let tenure = stream.tenure.get_or_insert_with(|| Tenure::new(now, &mut self.timers));
        if !is_asked {
            tenure.give_way(now, request, &self.timers);
            return false;
        }
        stream.keep_asked_blocks(now, request, patience_us);
        let request_age_us = timing.slot_us + REQUEST_ROUND_TRIPS * timing.round_trip_us;
        // The round trip may be far longer than the slots suggest, and a reserve cannot pay for each repeat within it.
        let request_age_us = request_age_us.max(cx.allowance.upkeep_bytes.map_or(0, |_| 2 * FIRST_RATIONED_US));
        let is_served = stream.hear(cx, request, now.earlier_by(request_age_us));
        let rank =
            self.frontier.rank(spec.id, self.timers.others()).filter(|_| partial.is_none() && !self.timers.is_source);
        let gap_us = self.governor.chatter.gap_us(
            now,
            timing.config.airtime_us(REPORT_BYTES),
            self.timers.others(),
            false,
            &timing,
        );
        let call = Call {
            request,
            priority: stream.priority,
            bytes,
            gap_us,
            lull_us,
            rank,
            is_pausing: self.governor.is_pausing(now, spec.id),
        };
        stream.tenure.iter_mut().for_each(|tenure| tenure.hear(now, &call, &mut self.timers));
        is_served
    }

    /// Forgets what is owed of a revocation that a newer one has made a little longer. Most of its askers will want the
    /// newer, and the rest ask again.
    pub(super) fn end_outgrown_streams(&mut self, cx: &Context<'_>) {
        let short_bytes = SHORT_WAYS * self.timers.timing.short_bytes();
        self.outbox.streams.all.retain(|stream| {
            stream.priority < Priority::Urgent
                || cx.view.outgrown_by(stream.spec.id).is_none_or(|bytes| bytes > short_bytes)
        });
    }

    /// Somebody seems to be sending symbols.
    #[inline]
    pub fn hear_branch(&mut self, now: Uptime, tag: [u8; 2], branch: &Branch<'_>) {
        let (timing, label) = (self.timers.timing, self.frame.label);
        for place in 0..self.outbox.streams.all.len() {
            let stream = &mut self.outbox.streams.all[place];
            if stream.spec.id.tag() != tag {
                // What is only carried takes the airtime that nothing else wants.
                if stream.priority == Priority::Carried {
                    stream.deferred_until = now + timing.round_us();
                }
                continue;
            }
            let is_rival = if stream.is_forwarding() {
                // In a line, the sender before this one is out of the asker's reach.
                self.timers.others() > LINE_NEIGHBOURS || stream.tenure.iter().any(Tenure::is_passed_over)
            } else {
                label.is_some_and(|label| label < PARTIAL_LABEL)
            };
            if !is_rival {
                continue;
            }
            let met_us = stream.overhear(branch).map(|bytes| {
                // Padding a frame must not make its sender seem better.
                let len = self.frame.len.min(bytes + bytes / 4);
                let met_us =
                    if bytes > 0 { self.count_service(now, place, len, self.radio.turn_us(len), false) } else { 0 };
                met_us * if self.radio.is_blind() { BLIND_CAUTION } else { 1 }
            });
            let Stream { tenure, is_worn_on_air, .. } = &mut self.outbox.streams.all[place];
            let memory_us = timing.help_memory_us(*is_worn_on_air);
            tenure.iter_mut().for_each(|tenure| tenure.overhear(now, label, met_us, memory_us, &self.timers));
        }
    }

    /// Tells the governor of symbols that serve a stream's askers, and returns for how long they meet its guaranteed
    /// rate. If the stream is the one that should finish first, the others leave it the air.
    pub(super) fn count_service(&mut self, now: Uptime, place: usize, len: usize, turn_us: u64, is_own: bool) -> u64 {
        let (timing, streams) = (&self.timers.timing, &self.outbox.streams);
        let (id, priority) = (streams.all[place].spec.id, streams.all[place].priority);
        let (mut own, mut total, mut most) = (0.0, 0.0, 0.0);
        // A payload keeps its part until its last symbols are paid for, or requests in turn would give each a whole
        // guaranteed rate.
        let takes_part = |stream: &Stream| {
            stream.spec.id == id || stream.is_owing() || self.governor.is_in_debt(now, stream.spec.id)
        };
        for (other, weight) in streams.weighted(timing, takes_part) {
            total += weight;
            most = if other == place || streams.all[other].is_owing() { weight.max(most) } else { most };
            own = if other == place { weight } else { own };
        }
        // What is only carried, or holds up an answer to this device, has the guaranteed rate that it would have beside
        // a better one.
        if priority == Priority::Carried || self.awaits_answer(now, &streams.all[place]) {
            total += weight::FIRST * weight::URGENT;
        }
        let airtime_us = timing.config.airtime_us(len);
        if !is_own && timing.is_bulk(streams.all[place].spec.len) && !streams.all[place].is_forwarding() {
            self.frontier.hear_symbols(now, &streams.all[place].spec, len, timing);
        }
        let is_rivals = !is_own && streams.all[place].tenure.iter().any(Tenure::has_credit);
        let met_us = self.governor.served(
            now,
            id,
            &Service { priority, part: own / total, airtime_us, turn_us, is_rivals },
            timing,
        );
        let streams = &mut self.outbox.streams.all;
        streams[place].is_worn_on_air = self.governor.is_worn(id);
        if own == most && !streams[place].is_worn(timing) {
            let lesser = streams.iter_mut().filter(|stream| stream.spec.id != id && stream.priority <= priority);
            lesser.for_each(|stream| stream.defer(now, airtime_us, timing));
        }
        met_us
    }

    /// Whether the stream should leave the air to an answer that this device is waiting for. Its sender may be hidden
    /// from the other holders, which need the same. In a pair there is nobody else to make room for.
    fn awaits_answer(&self, now: Uptime, stream: &Stream) -> bool {
        let Some((priority, since)) = self.asker.waits().filter(|_| self.timers.others() > 1) else {
            return false;
        };
        let timing = &self.timers.timing;
        let patiences = now.since(since) / timing.patience_us();
        if !stream.is_worn(timing) {
            let is_overtaken = priority == Priority::Urgent && stream.is_superseded();
            return (priority > stream.priority || is_overtaken) && patiences == 0;
        }
        priority >= stream.priority.max(Priority::Taken) && (patiences / WORN_PATIENCES).is_multiple_of(WAITING_SPELLS)
    }

    pub(super) fn make_room_for_answer(&mut self, now: Uptime) {
        for place in 0..self.outbox.streams.all.len() {
            if self.awaits_answer(now, &self.outbox.streams.all[place]) {
                self.outbox.streams.all[place].deferred_until = now + self.timers.timing.round_us();
            }
        }
    }

    /// Symbols that this device needed have come, in a frame of `len` bytes. Its own streams leave the air to them, unless
    /// they are more pressing. In a line, though, the next device is waiting for the same symbols.
    pub(super) fn make_room_for_symbols(&mut self, now: Uptime, arrival: &Arrival, len: usize) {
        let (is_line, timing) = (self.timers.others() <= LINE_NEIGHBOURS, self.timers.timing);
        for stream in &mut self.outbox.streams.all {
            let is_awaited = is_line && !stream.is_worn(&timing) && !stream.tenure.iter().any(Tenure::is_passed_over);
            let is_equal = arrival.priority == stream.priority && !is_awaited;
            if arrival.priority > stream.priority || is_equal {
                stream.defer(now, timing.config.airtime_us(len), &timing);
                self.governor.displaced(now, stream.spec.id, self.radio.turn_us(len), &timing);
            }
        }
    }
}

/// Asks the governor when each load may go.
pub(super) fn gate<'a>(
    governor: &'a Governor,
    timers: &Timers,
    allowance: Allowance,
    now: Uptime,
) -> impl Gate + use<'a> {
    let (is_source, round_us) = (timers.is_lone_source(), timers.timing.round_us());
    let answer_at = move |is_urgent| governor.chatter.opens_at(Talk::Answer, is_urgent, is_source);
    // Bulk and fast links gain little from an early start, and a budget pays for haste only with what is urgent.
    let (timing, may_hurry) = (timers.timing, timers.timing.is_slow() && !allowance.is_metered());
    let is_patch = move |it: &Stream| it.priority == Priority::Taken && may_hurry && !timing.is_bulk(it.spec.len);
    let repeat_at = timers.backoff.opens_at(Talk::Answer);
    move |load: Load<'_>| match load {
        Load::Statements { pressing } => answer_at(pressing).max(repeat_at),
        Load::Offer(stream) => {
            // An overdue offer goes with the urgent ones, which would otherwise take every turn.
            let is_overdue = stream.tenure.iter().any(|tenure| tenure.offer() == Offer::Overdue);
            let is_urgent = stream.priority == Priority::Urgent;
            // A source's pushes use up its share, and nobody else could give a fresh release while it waited.
            let is_sole = (is_urgent || is_patch(stream)) && is_source && !stream.is_worn_on_air;
            let at = if is_sole { Uptime(0) } else { answer_at(is_urgent || is_overdue) };
            if stream.tenure.iter().any(Tenure::is_unheeded) { at.max(repeat_at) } else { at }
        }
        Load::Symbols(stream) => {
            let at = governor.symbols_at(now, stream.spec.id, stream.priority, stream.deferred_until);
            match &stream.tenure {
                // An overdue probe is chatter, since the guaranteed rate counts help that a hidden asker may not hear.
                Some(tenure) if tenure.offer() == Offer::Overdue => match tenure.due_at() {
                    Some(due_at) => governor.window_at(now).min(due_at + OVERDUE_ROUNDS * round_us),
                    None => at.min(answer_at(stream.priority == Priority::Urgent)),
                },
                _ => at.max(governor.chatter.symbols_at(stream.is_preferred(now))),
            }
        }
    }
}
