//! The receiving side of transfers: what has come of each payload on this link, and the requests for the rest.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::budget::admission::{Admission, Verdict};
use super::budget::orders::{Orders, Wish};
use super::budget::shortcuts;
use super::config::Need;
use super::radio::choice::Choice;
use super::radio::jam::Jam;
use super::tuning::{
    MAX_REQUESTS, PARTIAL_LABEL, PRUNE_FRAMES, REQUEST_BYTES, SHARED_REQUEST_BYTES, SHORT_FRAMES, Timing, WINDOW_GAIN,
    WINDOW_SLOTS,
};
use super::view::{Needy, needy};
use super::{Allowance, Context, Traffic, View, advert};
use crate::Uptime;
use crate::node::partial::PartialPayload;
use crate::node::plan::Wanted;
use crate::payload::{Branch, PayloadId};
use crate::wire::{Advert, LeafMap, Priority, Request};

/// A request's window is at most this many times the airtime of what is still needed, since a sender that went on for
/// longer would only jam others.
const LEASE_MARGIN: f64 = 1.5;
/// That limit on the window is kept between these numbers of slots.
const LEASE_SLOTS: [u64; 2] = [24, 64];
/// The most that a request takes, apart from its needs and its map.
const FIXED_BYTES: usize = 32;
/// Even the smallest frame has this many requests.
const LEAST_REQUESTS: usize = 2;
/// A device that lacks something that it takes tries this often before it asks a group for what it would only carry.
const RETRIES_BEFORE_OTHERS: u8 = 16;
/// A payload that has been asked for in vain this often takes turns with the others, and its dearer route is asked for too.
const PATIENT_TRIES: u8 = 3;
/// A payload that has been asked for in vain this often keeps no part of a budget from the others. It is then asked for
/// a frame at a time.
const HOPEFUL_TRIES: u8 = 7;
/// When a frame has no room for all requests, an urgent payload's turn comes this many times as often as another's.
const URGENT_TURNS: u64 = 4;
/// A payload that a neighbour has said it can give has this many times the turns, since that request is likely to be
/// answered.
const OFFERED_TURNS: u64 = 16;
/// The way to the newest release goes first if it is at most this many short answers.
pub const SHORT_WAYS: u64 = 4;
/// The share of symbols that is taken to be lost until it has been measured.
const ASSUMED_LOSS: f64 = 0.2;

/// Verified symbols that were new.
pub struct Arrival {
    pub id: PayloadId,
    pub priority: Priority,
    pub label: Option<u8>,
    pub leaves: std::ops::Range<u32>,
    pub bytes: u64,
}

impl Arrival {
    /// `kept` of the branch's symbols were new.
    pub fn new(view: View<'_>, id: PayloadId, branch: &Branch<'_>, kept: u32) -> Self {
        let priority = view.wanted.iter().find(|wanted| wanted.id == id).map_or(Priority::Carried, priority);
        let bytes = branch.content.len() as u64 * u64::from(kept) / u64::from(branch.span.count);
        Self { id, priority, label: None, leaves: branch.span.at(0), bytes }
    }

    pub fn traffic(&self) -> Traffic {
        traffic(self.priority)
    }
}

#[derive(Default)]
pub struct Requests {
    transfers: BTreeMap<PayloadId, Transfer>,
    /// How many frames of requests have been composed.
    frames: u64,
    orders: Orders,
    /// On a wire: the payloads that a stock is drawn on for, or that wait for those, each with what is left to request.
    pub drawn: BTreeMap<PayloadId, Verdict>,
}

/// How one payload is coming along.
#[derive(Default)]
pub struct Transfer {
    pub choice: Choice,
    pub jam: Jam,
    useful_at: Option<Uptime>,
    /// How often it has been asked for in vain since it stopped coming, and when that last rose.
    unanswered: u8,
    tried_at: Option<Uptime>,
    /// The number of the last frame that asked for it.
    asked_in: Option<u64>,
    /// Whether a neighbour has said since then that it can give it.
    is_offered: bool,
    /// The mean time between frames of useful symbols.
    gap_us: u64,
    /// The airtime of useful frames, less a share of the time that they took to come.
    earned_us: u64,
    first_block: u32,
    /// Where the next map starts.
    map_from: u32,
    /// On a wire: frames that were of no use, less those that were. See [`Requests::note_frame`].
    redundant: u32,
    /// On a wire: how many reports the peer has made right after one that asked for it.
    replies: u8,
}

/// What a frame of requests depends on.
pub struct Occasion<'a> {
    pub now: Uptime,
    pub timing: &'a Timing,
    pub allowance: Allowance,
    /// How many rounds of requests have brought nothing.
    pub fruitless: u8,
    pub draw: u64,
    /// Whether a reserve pays, and more urgent releases are about to be heard of. A long payload could leave them nothing.
    pub awaits_news: bool,
    /// See [`Node::relay_all`](crate::node::Node::relay_all).
    pub relays_all: bool,
    /// Whether a wire's peer is silent, so that a lack of symbols says nothing of what it can give.
    pub is_probe: bool,
    /// How many neighbours seem to share the link, or `None` on a wire.
    pub others: Option<u32>,
}

pub fn priority(wanted: &Wanted) -> Priority {
    match wanted {
        Wanted { urgent: true, .. } => Priority::Urgent,
        Wanted { taken: true, .. } => Priority::Taken,
        _ => Priority::Carried,
    }
}

pub fn traffic(priority: Priority) -> Traffic {
    Traffic::of(priority == Priority::Urgent)
}

/// [`needy`] for a shared link. A short way to the newest release goes before the way to a superseded one, so that a crowd
/// which knows of different releases asks for the same symbols.
pub fn needy_on_air<'a>(view: View<'a>, timing: &Timing) -> Vec<Needy<'a>> {
    let mut payloads: Vec<_> = needy(view).collect();
    let urgent = payloads.iter().take_while(|(wanted, _)| wanted.urgent && wanted.instead_of.is_none()).count();
    let is_short_way = |(wanted, partial): &(&Wanted, &PartialPayload)| {
        view.rank(wanted.id) < usize::MAX && partial.needed_bytes() <= SHORT_WAYS * timing.short_bytes()
    };
    payloads[..urgent].sort_by_cached_key(|payload| !is_short_way(payload));
    with_urgent_detours_raised(payloads)
}

/// Moves each dearer route to an urgent version ahead of all but the cheaper route and what is urgent and shorter.
fn with_urgent_detours_raised(mut payloads: Vec<Needy<'_>>) -> Vec<Needy<'_>> {
    for place in 0..payloads.len() {
        let (wanted, partial) = payloads[place];
        let Some(cheaper) = wanted.instead_of.filter(|_| wanted.urgent) else { continue };
        let Some(after) = payloads[..place].iter().position(|(other, _)| other.id == cheaper) else { continue };
        let is_ahead = |(other, theirs): &&Needy<'_>| other.urgent && theirs.needed_bytes() <= partial.needed_bytes();
        let first = after + 1 + payloads[after + 1..place].iter().take_while(is_ahead).count();
        payloads[first..=place].rotate_right(1);
    }
    payloads
}

impl Transfer {
    /// When its senders will have been silent for too long.
    pub fn stalls_at(&self, timing: &Timing) -> Option<Uptime> {
        self.useful_at.map(|at| at + timing.answer_us().max(4 * self.gap_us).max(self.jam.pause_us(at, timing)))
    }

    fn is_flowing(&self, now: Uptime, timing: &Timing) -> bool {
        self.stalls_at(timing).is_some_and(|at| now < at)
    }

    /// Whether a request has had the time to be answered, and nothing has come.
    fn is_unanswered(&self, now: Uptime, timing: &Timing) -> bool {
        let is_overdue = self.tried_at.is_some_and(|at| now.since(at) >= timing.answer_us());
        !self.is_flowing(now, timing) && (self.unanswered > 1 || (self.unanswered == 1 && is_overdue))
    }

    /// Counts a request that nothing has come for. A wire's reports may follow each other faster than an answer could.
    fn count_try(&mut self, Occasion { now, timing, others, .. }: &Occasion<'_>) {
        let is_try =
            others.map_or(self.tried_at.is_none_or(|at| now.since(at) >= timing.answer_us()), |others| others > 0);
        if is_try {
            (self.unanswered, self.tried_at) = (self.unanswered.saturating_add(1), Some(*now));
        }
    }

    /// The window grows while most of what is sent arrives and shrinks when little does, as TCP's does. So senders that
    /// jam each other fall silent.
    pub fn window_slots(&self, timing: &Timing) -> u8 {
        ((timing.answer_us() + WINDOW_GAIN * self.earned_us) / timing.slot_us + 1).min(WINDOW_SLOTS.into()) as u8
    }
}

impl Requests {
    pub fn get(&self, id: PayloadId) -> Option<&Transfer> {
        self.transfers.get(&id)
    }

    pub fn get_mut(&mut self, id: PayloadId) -> Option<&mut Transfer> {
        self.transfers.get_mut(&id)
    }

    pub fn forget_finished(&mut self, view: View<'_>) {
        self.transfers.retain(|id, _| view.partial(*id).is_some());
    }

    /// Notes the payloads that an advert's sender says it can give.
    pub fn hear_advert(&mut self, view: View<'_>, heard: &Advert) {
        // While all fit into each frame, none need take turns.
        if view.wanted.len() <= LEAST_REQUESTS {
            return;
        }
        let given = advert::given_and_wanted(view, heard).flat_map(|entry| advert::given(view, entry));
        for spec in given.flat_map(|release| release.payloads()) {
            self.transfers.entry(spec.id).and_modify(|transfer| transfer.is_offered = true);
        }
    }

    /// A wire's peer has reported.
    pub fn note_reply(&mut self) {
        let asked = self.transfers.values_mut().filter(|transfer| transfer.asked_in == Some(self.frames));
        asked.for_each(|transfer| transfer.replies = transfer.replies.saturating_add(1));
    }

    /// A wire's peer has fallen silent, so its lack of answers says nothing of what it can give.
    pub fn forgive(&mut self) {
        self.transfers.values_mut().for_each(|transfer| transfer.unanswered = 0);
    }

    /// The verdict on a payload. A peer that has offered no shortcut in a few replies has none.
    pub fn judge(&self, admission: &Admission<'_>, payload: Needy<'_>) -> Verdict {
        let has_had_its_chance = || self.get(payload.0.id).is_some_and(|transfer| transfer.replies >= PATIENT_TRIES);
        match self.drawn.get(&payload.0.id).copied().unwrap_or_else(|| admission.judge(payload)) {
            Verdict::Shortcut if has_had_its_chance() => Verdict::Nothing,
            verdict => verdict,
        }
    }

    /// A gap of over `longest_gap_us` is a pause, and not the pace. Returns whether the choice of senders changed.
    pub fn note(&mut self, cx: &Context<'_>, timing: &Timing, longest_gap_us: u64, arrival: &Arrival) -> bool {
        let (now, transfer) = (cx.now, self.transfers.entry(arrival.id).or_default());
        self.orders.note_arrival(arrival.id, arrival.bytes, now, timing);
        let gap_us = transfer.useful_at.map_or(0, |at| now.since(at)).min(longest_gap_us);
        (transfer.useful_at, transfer.gap_us) = (Some(now), (7 * transfer.gap_us + gap_us) / 8);
        transfer.unanswered = 0;
        // The frame is counted once more when it is heard as a hint.
        transfer.redundant = transfer.redundant.saturating_sub(2);
        let hear = |label| transfer.choice.hear(now, timing, label, arrival.leaves.clone(), arrival.bytes);
        let has_changed = arrival.label.is_some_and(hear);
        transfer.jam.hear_symbols(now, || transfer.choice.has_rivals(now, timing), timing);
        let earned_us = transfer.earned_us + timing.config.airtime_us(arrival.bytes as usize);
        let earned_us = earned_us.saturating_sub(gap_us.min(timing.answer_us()) / WINDOW_GAIN);
        transfer.earned_us = earned_us.min(u64::from(WINDOW_SLOTS) * timing.slot_us / WINDOW_GAIN);
        has_changed
    }

    /// Notes that a wire's peer has sent symbols, of use or not. Peers that have only part of a payload pass on the same
    /// ones, so those that are mostly late are told to stop until nothing else comes: Plumtree's prune and graft.
    /// Returns whether this peer has just become one of them.
    pub fn note_frame(&mut self, view: View<'_>, tag: [u8; 2]) -> bool {
        let Some(wanted) = view.wanted.iter().find(|wanted| wanted.id.tag() == tag) else { return false };
        let transfer = self.transfers.entry(wanted.id).or_default();
        transfer.redundant += 1;
        transfer.redundant == PRUNE_FRAMES
    }

    /// The requests to send, in at most `room` bytes.
    pub fn compose(&mut self, view: View<'_>, occasion: &Occasion<'_>, mut room: usize) -> Vec<Request> {
        let Occasion { now, timing, allowance, fruitless, others, .. } = *occasion;
        let is_flowing = |id| self.get(id).is_some_and(|transfer| transfer.is_flowing(now, timing));
        // A reserve pays for a routine release only if no shortcut brings the revocation in it.
        let is_unanswered = |id| self.get(id).is_some_and(|transfer| transfer.is_unanswered(now, timing));
        let is_for_reserve = |id| !shortcuts::waits(view, id, now, is_unanswered);
        // What is overheard on a shared link is not billed.
        let is_billed = others.is_none() && allowance.is_metered();
        let admission =
            Admission::new(view, if is_billed { allowance } else { Allowance::UNLIMITED }, occasion.relays_all);
        // A dearer route is worth asking for once the cheaper one has had its chance.
        let is_worth_asking = |&(wanted, partial): &(&Wanted, &PartialPayload)| {
            timing.config.permits(allowance, traffic(priority(wanted)))
                && (allowance.ordinary_bytes > 0 || is_for_reserve(wanted.id))
                && matches!(self.judge(&admission, (wanted, partial)), Verdict::Symbols | Verdict::Shortcut)
                && !(occasion.awaits_news && partial.needed_bytes() > timing.config.brief_bytes())
                // On a wire nobody else can use symbols that would be refused.
                && !(others.is_none() && partial.is_full)
                && !(others.is_none() && view.is_being_checked(wanted.id))
                // Its peer would send both at once, where on a shared link the better payload takes the air.
                && !(others.is_none() && shortcuts::is_needless(view, wanted.id, now, is_unanswered))
                // What comes of the shortcut over another link says nothing of this peer.
                && !(others.is_none() && shortcuts::is_behind(view, wanted.id, |it, _| is_unanswered(it)))
                && wanted.instead_of.is_none_or(|better| {
                    !is_flowing(better) && (fruitless.max(self.unanswered(better)) >= PATIENT_TRIES || is_flowing(wanted.id))
                })
        };
        let mut payloads = match others {
            Some(_) => needy_on_air(view, timing),
            None => with_urgent_detours_raised(needy(view).collect()),
        };
        payloads.retain(is_worth_asking);
        if others > Some(1)
            && payloads.first().is_some_and(|(wanted, _)| wanted.taken)
            && fruitless < RETRIES_BEFORE_OTHERS
        {
            payloads.retain(|(wanted, _)| wanted.taken);
        }
        // A contact that a probe finds may be too short for the proofs of two payloads.
        let is_resuming =
            occasion.is_probe && payloads.first().is_some_and(|(it, _)| it.urgent && self.has_brought(it.id));
        payloads.truncate(if is_resuming { 1 } else { usize::MAX });
        let flowing = payloads.iter().position(|(wanted, _)| is_flowing(wanted.id));
        // On a shared link a lesser payload would only take the air from the one that is coming, if that uses it.
        if let Some(place) = flowing.filter(|_| others.is_some()) {
            let has_room = self.transfers[&payloads[place].0.id].choice.wants_more();
            let lesser = payloads.split_off(place + 1);
            payloads.extend(lesser.into_iter().filter(|(wanted, _)| wanted.urgent && has_room));
        }
        let (mut leading, mut first_turn) = (flowing, None);
        if is_billed && self.seems_to_withhold(now, timing) {
            // A payload stops flowing when its part of the budget has come.
            let given = payloads.iter().position(|(wanted, _)| wanted.urgent && self.is_given(wanted.id));
            // Each contact starts the turns afresh, and may be too short for all.
            (leading, first_turn) =
                (given.into_iter().chain(flowing).min(), (occasion.draw as usize).checked_rem(payloads.len()));
        }
        let count = (room / (2 * FIXED_BYTES)).clamp(LEAST_REQUESTS, MAX_REQUESTS);
        let places = self.choose(&payloads, leading, first_turn, count);
        let budgets = is_billed.then(|| {
            let chosen = places.iter().map(|place| payloads[*place]);
            let wishes =
                self.wishes(view, occasion, chosen.filter(|it| self.judge(&admission, *it) == Verdict::Symbols));
            self.orders.place(&wishes, allowance, now, timing)
        });
        let mut requests = Vec::new();
        self.frames += 1;
        for (number, &place) in places.iter().enumerate() {
            let (wanted, partial) = payloads[place];
            let transfer = self.transfers.entry(wanted.id).or_default();
            let free_bytes = if self.drawn.contains_key(&wanted.id) { 0 } else { u64::MAX };
            let budget_bytes =
                budgets.as_ref().map_or(free_bytes, |budgets| budgets.get(&wanted.id).copied().unwrap_or(0));
            let own_room = room / (places.len() - number).min(2);
            let request = transfer.request(wanted, partial, occasion, own_room, budget_bytes);
            (transfer.asked_in, transfer.is_offered) = (Some(self.frames), false);
            // One that waits behind a better payload, or for the budget, has not been refused.
            if flowing.is_none_or(|flowing| place < flowing) && budget_bytes > 0 && !occasion.is_probe {
                transfer.count_try(occasion);
            }
            // A request for no symbols still draws a shortcut.
            let is_of_use = budget_bytes > 0 || (wanted.urgent && shortcuts::is_of_routine_release(view, wanted.id));
            if is_of_use && request.size() <= room {
                room -= request.size();
                requests.push(request);
            }
        }
        requests
    }

    /// The payloads in the order of their call on a budget: the urgent first, and of those the shortest. If the peer
    /// does not give all, those that it gives go before the other urgent ones.
    fn wishes<'a>(&self, view: View<'_>, occasion: &Occasion<'_>, all: impl Iterator<Item = Needy<'a>>) -> Vec<Wish> {
        let Occasion { now, timing, allowance, .. } = *occasion;
        let wish = |(wanted, partial): Needy<'_>| {
            let (id, geometry) = (wanted.id, partial.geometry);
            let needs = (0..geometry.blocks).map(|block| u64::from(partial.need(block))).filter(|need| *need > 0);
            // Each block may be asked for with a spare symbol.
            let frames = needs.map(|need| need + 1).sum::<u64>().div_ceil(frame_symbols(timing, partial));
            // The peer offers a shortcut once it has heard that ordinary data is held back.
            let spares_reserve = allowance.ordinary_bytes > 0 && shortcuts::is_of_routine_release(view, id);
            Wish {
                id,
                need: Need { urgent: view.urgent_version(id), bytes: partial.needed_bytes() },
                cost_bytes: frames * (timing.config.mtu + timing.config.frame_overhead) as u64,
                traffic: Traffic::of(wanted.urgent && !spares_reserve),
                is_long: !wanted.urgent && partial.needed_bytes() > allowance.ordinary_bytes,
                is_hopeful: self.unanswered(id) < HOPEFUL_TRIES,
                is_untested: wanted.urgent && !self.has_brought(id),
            }
        };
        let mut wishes = Vec::from_iter(all.map(|payload| (payload.0.urgent, wish(payload))));
        let withholds = self.seems_to_withhold(now, timing);
        wishes.sort_by_key(|(is_urgent, wish)| {
            (!is_urgent, is_urgent.then_some((withholds && wish.is_untested, wish.need.bytes)))
        });
        wishes.into_iter().map(|(_, wish)| wish).collect()
    }

    pub fn has_brought(&self, id: PayloadId) -> bool {
        self.get(id).is_some_and(|transfer| transfer.useful_at.is_some())
    }

    /// Whether a payload needs only a few frames more, and has not often been asked for in vain.
    pub fn may_come(&self, view: View<'_>, id: PayloadId, timing: &Timing) -> bool {
        let is_short = view.partial(id).is_some_and(|partial| partial.needed_bytes() <= timing.config.brief_bytes());
        is_short && self.unanswered(id) < PATIENT_TRIES
    }

    fn is_given(&self, id: PayloadId) -> bool {
        self.has_brought(id) && self.unanswered(id) < PATIENT_TRIES
    }

    /// Whether some payload has been asked for in vain, and has never brought anything.
    fn seems_to_withhold(&self, now: Uptime, timing: &Timing) -> bool {
        self.transfers.values().any(|transfer| transfer.useful_at.is_none() && transfer.is_unanswered(now, timing))
    }

    fn unanswered(&self, id: PayloadId) -> u8 {
        self.get(id).map_or(0, |transfer| transfer.unanswered)
    }

    fn claim_to_turn(&self, wanted: &Wanted) -> u64 {
        let Some(Transfer { asked_in: Some(asked_in), is_offered, .. }) = self.get(wanted.id) else { return u64::MAX };
        let turns = if wanted.urgent { URGENT_TURNS } else { 1 } * if *is_offered { OFFERED_TURNS } else { 1 };
        (self.frames + 1 - asked_in) * turns
    }

    /// The places of the `count` payloads that a frame asks for, in order. The one that is flowing is in every frame. The
    /// best keep their places while they may yet be answered, and the rest take turns, of which each frame has one.
    /// With a `first_turn`, all take turns from that place.
    fn choose(
        &self,
        payloads: &[Needy<'_>],
        flowing: Option<usize>,
        first_turn: Option<usize>,
        count: usize,
    ) -> Vec<usize> {
        let mut chosen = Vec::from_iter(flowing);
        let is_pressing = |place: &usize| payloads[*place].0.urgent || flowing.is_none_or(|flowing| *place < flowing);
        let (pressing, others): (Vec<_>, Vec<_>) =
            (0..payloads.len()).filter(|place| Some(*place) != flowing).partition(is_pressing);
        for mut places in [pressing, others] {
            let is_kept = |place: &&usize| **place == 0 || self.unanswered(payloads[**place].0.id) < PATIENT_TRIES;
            let kept_count = if first_turn.is_some() { 0 } else { count.saturating_sub(chosen.len() + 1) };
            chosen.extend(places.iter().filter(is_kept).take(kept_count));
            places.retain(|place| !chosen.contains(place));
            places.sort_by_cached_key(|place| {
                (Reverse(self.claim_to_turn(payloads[*place].0)), Some(*place) < first_turn)
            });
            chosen.extend(places.iter().take(count - chosen.len()));
        }
        chosen.sort_unstable();
        chosen
    }
}

impl Transfer {
    fn request(
        &mut self,
        wanted: &Wanted,
        partial: &PartialPayload,
        occasion: &Occasion<'_>,
        room: usize,
        budget_bytes: u64,
    ) -> Request {
        let Occasion { now, timing, fruitless, draw, others, .. } = *occasion;
        let (geometry, is_flowing) = (partial.geometry, self.is_flowing(now, timing));
        // Symbols of another payload are no sign that this one's senders are still there.
        let fruitless = if others.is_some() { fruitless.max(self.unanswered) } else { fruitless };
        let unfinished: Vec<u32> = (0..geometry.blocks).filter(|block| partial.need(*block) > 0).collect();
        let most_blocks = (room.saturating_sub(FIXED_BYTES) / 4).max(1) as u32;
        let span_bytes = if others.is_some() { SHARED_REQUEST_BYTES } else { REQUEST_BYTES };
        let span = ((span_bytes / geometry.block_bytes()).max(2) as u32).min(most_blocks);
        // A neighbour that has only part of the payload may have none of the first blocks, so the request roams
        // until something comes. It stays put every other time, so that blocks tend to be finished in order.
        if !is_flowing {
            let roams =
                fruitless > 0 && draw >> 16 & 1 == 1 && unfinished[unfinished.len() - 1] - unfinished[0] >= span;
            self.first_block = if roams { unfinished[(draw >> 17) as usize % unfinished.len()] } else { 0 };
        }
        let first_block = *unfinished.iter().find(|block| **block >= self.first_block).unwrap_or(&unfinished[0]);
        // A sender serves the blocks in turn, so they all end together. A wire would then stand idle until the next
        // request, so later blocks are added while little is left to come.
        let least_symbols = if others.is_none() && is_flowing { REQUEST_BYTES / 2 / geometry.symbol_size } else { 0 };
        let (mut end_block, mut symbols) = (first_block + 1, 0);
        for &block in unfinished.iter().filter(|block| (first_block..first_block + most_blocks).contains(block)) {
            if block >= first_block + span && symbols >= least_symbols {
                break;
            }
            (end_block, symbols) = (block + 1, symbols + partial.need(block) as usize);
        }

        // On a shared link a loss costs a backoff as well as a round trip, so the request allows for it.
        // On a wire, a spare symbol that shares a frame with the few that are needed is lost with them.
        let frame_symbols = frame_symbols(timing, partial);
        let is_spare_useful = frame_symbols == 1 || symbols as u64 > frame_symbols;
        let (factor, extra) = others.map_or((1.0, f64::from(is_spare_useful)), |others| {
            let factor = 1.0 / self.choice.delivery().unwrap_or(1.0 - ASSUMED_LOSS);
            // Losses come in runs, so each try for something urgent asks for a frame more, where frames are short.
            let is_cheap = 2 * timing.config.airtime_us(timing.config.mtu) <= timing.slot_us;
            let frames = if wanted.urgent && is_cheap && !is_flowing && others > 0 { fruitless } else { 0 };
            (factor.min(2.0), 1.0 + f64::from(others.max(1)).ln() + f64::from(frames) * frame_symbols as f64)
        });
        let spare = SHORT_FRAMES * frame_symbols;
        let mut affordable =
            (budget_bytes / (timing.config.mtu + timing.config.frame_overhead) as u64).saturating_mul(frame_symbols);
        let need = |block| {
            let need = partial.need(block);
            let asked = if need == 0 {
                0
            } else {
                affordable.min(u64::from(need) + ((f64::from(need) * (factor - 1.0) + extra) as u64).min(spare))
            };
            affordable -= asked;
            asked as u16
        };
        let mut request = Request {
            tag: wanted.id.tag(),
            priority: priority(wanted),
            first_block,
            needs: (first_block..end_block).map(need).collect(),
            touched: partial.touched.to_le_bytes(),
            ..Request::default()
        };
        if others.is_some() {
            if !is_flowing && fruitless > 0 {
                self.choice.stalled();
                self.earned_us /= 2;
            }
            request.is_jammed = self.jam.is_on(now) && timing.is_bulk(geometry.len);
            // A sender that has stopped is asked twice more, and then only volunteers are.
            if is_flowing || fruitless < 3 {
                request.senders = self.choice.chosen().take(room.saturating_sub(request.size() + 8)).collect();
                request.senders.sort_by_key(|label| Some(*label) != self.choice.best());
            } else {
                self.choice.give_up();
            }
            request.is_open = request.senders.is_empty()
                || (!is_flowing && fruitless > 0)
                || (self.choice.invites_others(request.priority) && !request.is_jammed);
            // A lease that outlasts the need would go on jamming those who hear another sender.
            let needed_us = LEASE_MARGIN * factor * timing.config.airtime_us(partial.needed_bytes() as usize) as f64;
            let needed_slots = (needed_us as u64 / timing.slot_us).clamp(LEASE_SLOTS[0], LEASE_SLOTS[1]);
            request.window_slots = self.window_slots(timing).min(needed_slots as u8);
        }
        let needs_map = request.senders.is_empty() || request.senders.iter().any(|label| *label >= PARTIAL_LABEL);
        if self.redundant >= PRUNE_FRAMES && now.since(partial.last_useful_at) > timing.round_us() {
            self.redundant = 0;
        }
        if needs_map && others != Some(0) && self.redundant < PRUNE_FRAMES {
            let leaves = geometry.leaves_of(first_block).start..geometry.leaves_of(end_block - 1).end;
            let range = if leaves.contains(&self.map_from) { self.map_from } else { leaves.start }..leaves.end;
            let map_room = room.saturating_sub(request.size() + 8).min(timing.config.mtu / 4);
            request.map = LeafMap::new(range.clone(), useless(partial, range), map_room);
            self.map_from = request.map.range().end;
        }
        request
    }
}

fn frame_symbols(timing: &Timing, partial: &PartialPayload) -> u64 {
    (timing.config.mtu / partial.geometry.symbol_size).max(1) as u64
}

/// The leaves of unfinished blocks that have been kept or would add nothing.
fn useless(partial: &PartialPayload, range: std::ops::Range<u32>) -> impl Iterator<Item = u32> {
    let geometry = partial.geometry;
    let unfinished =
        (geometry.block_of(range.start)..=geometry.block_of(range.end - 1)).filter(|it| partial.need(*it) > 0);
    unfinished.map(move |block| geometry.leaves_of(block)).flat_map(move |leaves| {
        let end = leaves.end.min(range.end);
        let stretch = move |from: u32| {
            let start = partial.end_of_stretch(from, end, false);
            (start < end).then(|| start..partial.end_of_stretch(start, end, true))
        };
        std::iter::successors(stretch(leaves.start.max(range.start)), move |last| stretch(last.end)).flatten()
    })
}
