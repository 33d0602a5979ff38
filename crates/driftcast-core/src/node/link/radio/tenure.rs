//! Whether a holder is one of a payload's senders on a shared link.
//!
//! It *volunteers* when a request is open to all, sends a short probe under a fresh label, and goes on only for as long
//! as askers keep choosing that label. Without progress nobody renews the lease, and the load falls.
//!
//! While the help of other senders meets the payload's guaranteed rate, the holder is *covered*. It then does not
//! volunteer, and it stops for lower labels. An asker may be out of their reach, though. So a covered holder still
//! volunteers when it is *overdue*, and goes on if an asker *prefers* it, by naming it first.
//!
//! A device on a battery *rests* for a while before each probe. Any help then keeps it from volunteering, even when it is overdue.

use std::ops::Range;

use super::frontier::Rank;
use super::governor::Talk;
use crate::Uptime;
use crate::node::link::timers::Timers;
use crate::node::link::trickle::{Limits, Trickle};
use crate::node::link::tuning::{LINE_NEIGHBOURS, PARTIAL_LABEL, PROBE_FRAMES, WINDOW_GAIN, WINDOW_SLOTS};
use crate::wire::{LABELS, Priority, Request};

/// A probe's length doubles up to this many times while nobody chooses or covers the sender.
const MOST_DOUBLINGS: u8 = 5;
/// With only one neighbour a probe jams nobody, so it starts as if it had doubled this many times.
const PAIR_DOUBLINGS: u8 = 4;
/// Each new sender that is heard puts off being overdue by this many full frames, so a crowd's probes stay rare.
const PROBE_GAP_FRAMES: u64 = 150;
/// However many senders it hears, a covered holder is overdue after this long.
const LONGEST_COVER_US: u64 = 240_000_000;
/// For a short urgent answer, it is overdue after this many times the link's patience.
const URGENT_COVER_PATIENCES: u64 = 10;
/// Requests that choose others can be forged, so they put off volunteering by at most this many rounds.
const MOST_YIELDED_ROUNDS: u64 = 4;
/// An overdue probe draws its time again at most this often, or a liar that keeps the windows shut could put it off for ever.
const MOST_REDRAWS: u8 = 2;
/// A partial holder probes this often before it believes that its asker hears the sender that it hears itself.
const FORWARDER_PROBES: u8 = 3;
/// A holder tries this often to take over from a sender of a worse rank.
const CHALLENGES: u8 = 2;
/// A pair's lease outlasts a fade of this long. A longer one would keep a slow radio on a payload that nobody needs now.
const LONGEST_FADE_US: u64 = 2_000_000;
/// Each rest is drawn up to this, so that a liar that drips symbols cannot count on it to outlast a short contact.
const LONGEST_REST_US: u64 = 30_000_000;
/// A request ends a rest only if it names the device among its first so many senders.
const FIRST_CHOICES: usize = 4;

pub struct Tenure {
    label: Option<u8>,
    /// What it may send whatever the time: the rest of a probe, or of a short answer.
    credit_bytes: u64,
    leased_until: Option<Uptime>,
    preferred_until: Uptime,
    covered_until: Uptime,
    timer: Trickle,
    /// Whether the timer was set while the stream could not have sent.
    is_early: bool,
    calls: Calls,
    /// The probes since it was last chosen or covered, and since it was last preferred.
    unheeded: u8,
    unpreferred: u8,
    /// Whether nothing has come of its last probe. Unlike the count, it outlasts a lull in the requests.
    is_unheeded: bool,
    /// The bytes that were asked for when it was last chosen, and those that it has sent since.
    chosen: (u64, u64),
    offer: Offer,
    yields_until: Uptime,
    rank: Option<Rank>,
    /// Whether it has heard a sender of a worse rank since its last probe.
    is_challenger: bool,
}

/// What the next frame is, if no asker has chosen it.
#[derive(Clone, Copy, PartialEq)]
pub enum Offer {
    None,
    /// The first of a probe.
    First,
    /// Any of a probe that is overdue.
    Overdue,
}

/// The requests that this device has left unanswered since it last volunteered or was chosen.
#[derive(Default)]
struct Calls {
    first_at: Uptime,
    last_at: Uptime,
    /// When it is overdue, and the latest that this can be.
    overdue_at: Uptime,
    latest_at: Uptime,
    /// Until then a device on a battery leaves them to any other sender, however little that helps.
    rests_until: Uptime,
    /// One bit for each label that has been heard helping.
    labels: u64,
    /// The most that any asked for, of those that asked for so little that they are answered whole.
    short_bytes: u64,
    is_urgent: bool,
    /// How often it has been held back since it was overdue.
    redraws: u8,
}

/// What a request means for one stream.
pub struct Call<'a> {
    pub request: &'a Request,
    pub priority: Priority,
    pub bytes: u64,
    /// For how long the governor may keep its asker from asking again.
    pub gap_us: u64,
    /// For how long a flood may keep it from being heard again.
    pub lull_us: u64,
    pub rank: Option<Rank>,
    /// Whether senders leave pauses for an asker that is jammed.
    pub is_pausing: bool,
}

/// A liar may call and pose as a sender long before a real asker comes, so this timer's deadline does not grow.
fn limits(timers: &Timers) -> Limits {
    Limits { min_us: timers.timing.slot_us, max_deadline_us: timers.pressing.deadline_us, ..timers.pressing }
}

fn labels(is_forwarding: bool) -> Range<u8> {
    if is_forwarding { PARTIAL_LABEL..LABELS } else { 0..PARTIAL_LABEL }
}

impl Calls {
    fn new(now: Uptime, timers: &mut Timers) -> Self {
        let patience_us = timers.timing.patience_us().min(LONGEST_COVER_US / 4);
        let overdue_at = now + timers.rng.u64(patience_us..=2 * patience_us);
        let latest_at = now + timers.rng.u64(LONGEST_COVER_US / 2..=LONGEST_COVER_US);
        let rests_until = if timers.is_on_battery { now + timers.rng.u64(..=LONGEST_REST_US) } else { now };
        Self { first_at: now, last_at: now, overdue_at, latest_at, rests_until, ..Self::default() }
    }

    fn is_resting(&self, now: Uptime) -> bool {
        self.labels != 0 && now < self.rests_until
    }

    fn is_overdue(&self, now: Uptime, timers: &Timers) -> bool {
        let urgent_us = if timers.is_quiet {
            timers.pressing.deadline_us
        } else {
            URGENT_COVER_PATIENCES * timers.timing.patience_us()
        };
        now >= self.overdue_at.min(self.latest_at)
            || (self.is_urgent && self.short_bytes > 0 && now.since(self.first_at) > urgent_us)
    }
}

impl Tenure {
    pub fn new(now: Uptime, timers: &mut Timers) -> Self {
        Self {
            label: None,
            credit_bytes: 0,
            leased_until: None,
            preferred_until: now,
            covered_until: now,
            timer: Trickle::new(now, &mut timers.rng),
            is_early: true,
            calls: Calls::new(now, timers),
            unheeded: 0,
            unpreferred: 0,
            is_unheeded: false,
            chosen: (0, 0),
            offer: Offer::None,
            yields_until: now,
            rank: None,
            is_challenger: false,
        }
    }

    pub fn label(&self) -> Option<u8> {
        self.label
    }

    pub fn has_credit(&self) -> bool {
        self.credit_bytes > 0 || self.leased_until.is_some()
    }

    pub fn due_at(&self) -> Option<Uptime> {
        self.timer.due_at()
    }

    pub fn offer(&self) -> Offer {
        self.offer
    }

    pub fn is_preferred(&self, now: Uptime) -> bool {
        now < self.preferred_until
    }

    /// Whether its askers seem to hear other senders as well as they hear this one.
    pub fn is_passed_over(&self) -> bool {
        self.unpreferred >= FORWARDER_PROBES
    }

    pub fn is_unheeded(&self) -> bool {
        self.is_unheeded
    }

    pub fn is_chosen_by(&self, request: &Request) -> bool {
        self.label.is_some_and(|label| request.senders.contains(&label))
    }

    /// Help comes in bursts, so it must be ahead of the guaranteed rate by more than chance.
    fn is_covered(&self, now: Uptime, timers: &Timers) -> bool {
        self.covered_until > now + timers.timing.answer_us() / 2
    }

    /// Takes a request that chooses others. Its asker may hear this device too, and they may not, so it puts off
    /// volunteering, as a station does on overhearing 802.11's clear-to-send.
    pub fn give_way(&mut self, now: Uptime, request: &Request, timers: &Timers) {
        if self.calls.short_bytes == 0 && request.senders.iter().any(|label| *label < PARTIAL_LABEL) {
            self.timer.suppress(now, limits(timers));
            if !self.has_credit() {
                self.yields_until = now + 2 * timers.timing.round_us();
            }
        }
    }

    /// Takes a request that chooses this sender, or is open.
    pub fn hear(&mut self, now: Uptime, call: &Call<'_>, timers: &mut Timers) {
        let (timing, request) = (timers.timing, call.request);
        self.leased_until.take_if(|until| *until <= now);
        // The deadline counts only while somebody keeps calling.
        let lull_us = call.lull_us.max(2 * timers.pressing.max_us + timers.pressing.max_deadline_us);
        if self.timer.due_at().is_none() && now.since(self.calls.last_at) > lull_us {
            self.start_afresh(now, timers);
        }
        (self.calls.last_at, self.rank) = (now, call.rank.clone());
        // In a pair nobody else needs the air, so a fade that takes the asker's requests does not end the lease.
        let window_us = |slots: u8| u64::from(slots.min(WINDOW_SLOTS)) * timing.slot_us;
        let fade_us = if timers.others() <= 1 { window_us(WINDOW_SLOTS).min(LONGEST_FADE_US) } else { 0 };
        let until = now + window_us(request.window_slots).max(fade_us).max((2 * call.gap_us).min(timing.patience_us()));
        let is_chosen = self.is_chosen_by(request);
        if is_chosen {
            self.is_unheeded = false;
            timers.backoff.relieve(window_us(request.window_slots) / 2);
        }
        if is_chosen && request.senders.first() == self.label.as_ref() {
            (self.preferred_until, self.unpreferred) = (self.preferred_until.max(until), 0);
        } else if is_chosen && !self.is_preferred(now) {
            self.unpreferred = FORWARDER_PROBES;
        }
        let is_spare =
            self.calls.is_resting(now) && !request.senders.iter().take(FIRST_CHOICES).any(|it| Some(*it) == self.label);
        let is_covered = !self.is_preferred(now) && (is_spare || self.is_covered(now, timers));
        if is_chosen && !is_covered {
            self.leased_until = self.leased_until.max(Some(until));
            // A radio with a duty cycle may get no turn within a short lease.
            self.credit_bytes = self.credit_bytes.max(PROBE_FRAMES * timing.config.mtu as u64);
            self.start_afresh(now, timers);
            self.part_from_twin(now, call.bytes, timers);
        } else if !self.has_credit() && !self.calls.is_resting(now) {
            let is_short = call.bytes <= 2 * timing.short_bytes();
            self.calls.short_bytes = self.calls.short_bytes.max(if is_short { call.bytes } else { 0 });
            self.calls.is_urgent |= call.priority == Priority::Urgent;
            // The pauses make an asker that has a sender call for more, but they are there for a sender that it cannot hear.
            let would_jam = call.is_pausing && now < self.calls.latest_at && !request.senders.is_empty();
            let is_overdue = !would_jam && call.priority > Priority::Carried && self.calls.is_overdue(now, timers);
            let is_yielding = now < self.yields_until
                && !is_short
                && now.since(self.calls.first_at) < MOST_YIELDED_ROUNDS * timing.round_us();
            // The asker has found a sender, which the probes of those that it did not hear would jam.
            let is_unheard =
                self.label.is_some() && timers.backoff.holds_answers(now, &timing) && !request.senders.is_empty();
            if is_overdue || !(is_covered || is_yielding || is_unheard) {
                self.offer = if is_overdue { Offer::Overdue } else { Offer::First };
                self.prompt(now, timers);
            } else if is_unheard {
                self.timer.skip(now, limits(timers));
            }
        }
    }

    fn prompt(&mut self, now: Uptime, timers: &mut Timers) {
        self.timer.prompt(now, |rounds| {
            let Timers { backoff, timing, rng, .. } = timers;
            let turn_us = if self.is_unheeded { backoff.hidden_turn_us(now, timing, rng) } else { 0 };
            let rank = self.rank.as_ref().filter(|_| self.offer != Offer::Overdue);
            turn_us.max(timers.reply_backoff_us(now, rounds)) + rank.map_or(0, |rank| rank.volunteers_at.since(now))
        });
    }

    /// Senders that cannot hear each other may have drawn the same label, and would collide for as long as it is chosen.
    /// So in a hidden crowd, one that is chosen again when little of what it sent has arrived may draw another.
    fn part_from_twin(&mut self, now: Uptime, asked_bytes: u64, timers: &mut Timers) {
        let (asked_before, sent_bytes) = std::mem::replace(&mut self.chosen, (asked_bytes, 0));
        let is_drowned = asked_before.saturating_sub(asked_bytes) < sent_bytes / WINDOW_GAIN;
        // With more neighbours the two requests probably came from different askers, and say nothing of progress.
        let is_drowned = is_drowned && timers.others() <= LINE_NEIGHBOURS;
        if is_drowned && timers.backoff.is_in_hidden_crowd(now, &timers.timing) && timers.rng.bool() {
            self.label = self.label.map(|label| timers.labels.draw(labels(label >= PARTIAL_LABEL), &mut timers.rng));
        }
    }

    fn start_afresh(&mut self, now: Uptime, timers: &mut Timers) {
        self.timer.reset(now);
        (self.calls, self.unheeded, self.offer) = (Calls::new(now, timers), 0, Offer::None);
    }

    /// Somebody seems to be sending the payload under `label`. If the frame was genuine and new, `met_us` is for how
    /// long it meets the guaranteed rate. Help is remembered for `memory_us`.
    pub fn overhear(&mut self, now: Uptime, label: Option<u8>, met_us: Option<u64>, memory_us: u64, timers: &Timers) {
        let (timing, is_better) = (&timers.timing, label <= self.label);
        // A sender that reaches fewer of the needy is no cover, until the askers have shown that they would keep it.
        let is_outranked = self.rank.as_ref().is_some_and(|rank| label > Some(rank.labels.end + 1));
        if is_outranked && self.unpreferred < CHALLENGES && !self.has_credit() {
            self.is_challenger = true;
            return;
        }
        if is_better || !self.has_credit() {
            self.covered_until = (self.covered_until.max(now) + met_us.unwrap_or(0)).min(now + memory_us);
        }
        let is_covered = self.is_covered(now, timers);
        if is_covered && is_better && self.offer != Offer::Overdue && !self.is_preferred(now) {
            (self.credit_bytes, self.leased_until) = (0, None);
        }
        if self.calls.is_overdue(now, timers)
            && self.offer == Offer::Overdue
            && self.calls.short_bytes > 0
            && self.calls.is_urgent
        {
            return;
        }
        if let (Some(label), Some(_)) = (label, met_us)
            && self.calls.labels >> label & 1 == 0
        {
            let known =
                if self.calls.labels.count_ones() < u32::from(PARTIAL_LABEL) / 2 { self.calls.labels } else { 0 };
            self.calls.labels = known | 1 << label;
            self.calls.overdue_at =
                self.calls.overdue_at + PROBE_GAP_FRAMES * timing.config.airtime_us(timing.config.mtu);
        }
        if self.calls.is_overdue(now, timers) {
            return;
        }
        if met_us > Some(0) && is_covered {
            self.timer.reset(now);
            (self.unheeded, self.is_unheeded) = (0, false);
        } else if now < self.calls.first_at + timing.round_us() {
            // A new sender has a round in which to be chosen. Its proofs may end at a node that is yet to be heard.
            self.timer.skip(now, limits(timers));
        } else if met_us.is_some() {
            self.timer.suppress(now, limits(timers));
        }
    }

    /// Volunteers if it is time. The stream has been held back until `held_until`, and may have nothing ready yet.
    pub fn poll(&mut self, now: Uptime, is_ready: bool, held_until: Uptime, is_forwarding: bool, timers: &mut Timers) {
        self.leased_until.take_if(|until| *until <= now);
        if self.calls.is_resting(now) {
            self.timer.reset(now);
        }
        let Some(due_at) = self.timer.due_at() else { return };
        // Whatever held this device back may have held many, which must not all begin at once.
        let was_held = due_at < held_until && self.calls.redraws < MOST_REDRAWS;
        self.calls.redraws += u8::from(was_held && self.offer == Offer::Overdue);
        if std::mem::replace(&mut self.is_early, !is_ready) || was_held {
            self.timer.reset(now);
            self.prompt(now, timers);
        }
        if is_ready && self.timer.is_due(now) {
            self.timer.fire(now, limits(timers));
            self.chosen = (u64::MAX, 0);
            let labels = self.rank.as_ref().map_or(labels(is_forwarding), |rank| rank.labels.clone());
            self.label = Some(timers.labels.draw(labels, &mut timers.rng));
            // A payload that nobody chooses must still get its guaranteed rate. The length is random, so that of two
            // hidden senders one is heard alone at the end.
            let doublings = self.unheeded.saturating_add(if timers.others() <= 1 { PAIR_DOUBLINGS } else { 0 });
            let frames = timers.rng.u64(PROBE_FRAMES..=PROBE_FRAMES << doublings.min(MOST_DOUBLINGS));
            self.credit_bytes = (frames * timers.timing.config.mtu as u64).max(self.calls.short_bytes * 3 / 2);
            if std::mem::replace(&mut self.is_unheeded, true) {
                timers.backoff.repeated(now, Talk::Answer, &timers.timing);
            }
            // Among many senders that collide, a long probe only jams the rest.
            let Timers { backoff, timing, .. } = timers;
            if backoff.holds_answers(now, timing) || backoff.is_in_hidden_crowd(now, timing) {
                self.credit_bytes = PROBE_FRAMES * timers.timing.config.mtu as u64;
            }
            // Askers change to a lower label only if it has given about as much as the other for a whole round.
            if std::mem::take(&mut self.is_challenger) {
                (self.credit_bytes, self.offer) =
                    (timers.timing.config.bytes_in(timers.timing.round_us()), Offer::First);
            }
            (self.unheeded, self.unpreferred) = (self.unheeded.saturating_add(1), self.unpreferred.saturating_add(1));
            self.calls = Calls { last_at: self.calls.last_at, ..Calls::new(now, timers) };
        }
    }

    /// Takes the bytes of a frame of symbols, or zero for a frame of nodes. Credit that is left when all has been sent
    /// lapses, or holders that cannot hear each other would answer as one.
    pub fn sent(&mut self, bytes: usize, is_done: bool) {
        self.credit_bytes = if is_done { 0 } else { self.credit_bytes.saturating_sub(bytes as u64) };
        self.leased_until.take_if(|_| is_done);
        self.chosen.1 += bytes as u64;
        if self.offer == Offer::First || !self.has_credit() {
            self.offer = Offer::None;
        }
    }
}
