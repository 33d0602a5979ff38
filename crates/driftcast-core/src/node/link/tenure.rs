//! Whether a holder is one of a payload's senders on a shared link.
//!
//! It *volunteers* when a request is open to all, sends a short probe under a fresh label, and goes on only for as long
//! as askers keep choosing that label. Without progress nobody renews the lease, and the load falls.
//!
//! A request that chooses somebody else shows that a neighbour is listening to a sender which this device may not hear.
//! So it keeps quiet, as a station does on overhearing 802.11's clear-to-send, and of two senders the higher label
//! stops. Such requests can be forged. The silence that they command must therefore be earned, by genuine symbols.

use super::leaves::LeafSet;
use super::timers::Timers;
use super::trickle::{Limits, Trickle};
use super::tuning::{LINE_NEIGHBOURS, PARTIAL_LABEL, PROBE_FRAMES, SILENCE_PER_AIRTIME, WINDOW_SLOTS};
use crate::Uptime;
use crate::payload::{Branch, PayloadSpec, Tree};
use crate::wire::{LABELS, Request};

/// What has been verified of other senders' proofs is forgotten when it has this many nodes.
const MAX_RIVAL_NODES: usize = 8192;

pub struct Tenure {
    label: Option<u8>,
    /// What it may send whatever the time: the rest of a probe.
    credit_bytes: u64,
    leased_until: Option<Uptime>,
    timer: Trickle,
    /// Whether the timer was set while the stream could not have sent.
    is_early: bool,
    calls: Calls,
    /// Until then a neighbour is listening to another sender.
    yields_until: Uptime,
    /// How much longer it will yield while it is wanted, and the most that this can be.
    earned_silence_us: u64,
    most_silence_us: u64,
    /// Since when, and how many, verified bytes have come from lower labels while this device was sending.
    better_senders: (Uptime, u64),
    others_sent_bytes: u64,
    /// The verified symbols of other senders.
    rivals: Option<Box<(Tree, LeafSet)>>,
}

/// The open requests since this device last sent.
#[derive(Default)]
struct Calls {
    first_at: Uptime,
    /// When they began, or were last met by others.
    met_at: Uptime,
    last_at: Uptime,
    /// How much more others must be seen to send before they count as met.
    unmet_bytes: u64,
    /// Whether any was for so little that it is answered whole.
    has_short: bool,
}

/// A liar may have been calling and posing as a sender long before a real asker came, so this floor does not grow.
fn limits(timers: &Timers) -> Limits {
    Limits { min_us: timers.timing.slot_us, max_floor_us: timers.pressing.floor_us, ..timers.pressing }
}

impl Tenure {
    /// A device that got the payload by this link has seen its whole airtime verified.
    pub fn new(now: Uptime, spec: &PayloadSpec, timers: &mut Timers) -> Self {
        let airtime_us = timers.timing.config.airtime_us(spec.len as usize);
        let most_silence_us = (SILENCE_PER_AIRTIME * airtime_us).min(timers.timing.longest_floor_us());
        Self {
            label: None,
            credit_bytes: 0,
            leased_until: None,
            timer: Trickle::new(now, &mut timers.rng),
            is_early: true,
            calls: Calls { first_at: now, met_at: now, last_at: now, ..Calls::default() },
            yields_until: now,
            earned_silence_us: if timers.is_source { 0 } else { most_silence_us },
            most_silence_us,
            better_senders: (now, 0),
            others_sent_bytes: 0,
            rivals: None,
        }
    }

    pub fn label(&self) -> Option<u8> {
        self.label
    }

    /// How much of the payload others have been seen to send.
    pub fn others_sent_bytes(&self) -> u64 {
        self.others_sent_bytes
    }

    pub fn has_credit(&self) -> bool {
        self.credit_bytes > 0 || self.leased_until.is_some()
    }

    pub fn due_at(&self) -> Option<Uptime> {
        self.timer.due_at()
    }

    pub fn is_chosen_by(&self, request: &Request) -> bool {
        self.label.is_some_and(|label| request.senders.contains(&label))
    }

    /// Takes a request that chooses others.
    pub fn give_way(&mut self, now: Uptime, request: &Request, timers: &Timers) {
        let Some(&lowest) = request.senders.iter().min().filter(|lowest| **lowest < PARTIAL_LABEL) else { return };
        // Stopping costs a sender more than the silence, since it must be chosen again.
        let may_stop = self.label > Some(lowest)
            && self.earned_silence_us >= self.most_silence_us.min(2 * timers.timing.round_us());
        if self.earned_silence_us > 0 && (!self.has_credit() || may_stop) {
            let quiet_us = (window_us(request, timers) / 2).max(2 * timers.timing.round_us());
            self.stop(now + quiet_us);
            if !self.calls.has_short {
                self.timer.reset(now);
            }
        }
    }

    /// Takes a request that chooses this sender, or is open.
    pub fn hear(&mut self, now: Uptime, request: &Request, asked_bytes: u64, timers: &mut Timers) {
        let (timing, limits) = (timers.timing, limits(timers));
        let (is_short, since_last_us) = (asked_bytes <= 2 * timing.short_bytes(), now.since(self.calls.last_at));
        self.leased_until.take_if(|until| *until <= now);
        // The floor counts only while somebody keeps calling. One who goes unanswered may call as seldom as its own floor.
        let lull_us = 2 * limits.max_us + if self.calls.unmet_bytes > 0 { timers.pressing.max_floor_us } else { 0 };
        if self.timer.due_at().is_none() && since_last_us > lull_us {
            self.start_afresh(now);
        }
        self.calls.last_at = now;
        if now < self.yields_until && self.earned_silence_us > 0 && !is_short {
            self.earned_silence_us = self.earned_silence_us.saturating_sub(since_last_us.min(2 * limits.max_us));
        } else if self.is_chosen_by(request) {
            self.leased_until = self.leased_until.max(Some(now + window_us(request, timers)));
            // A radio with a duty cycle may get no turn within a short lease.
            self.credit_bytes = self.credit_bytes.max(PROBE_FRAMES * timing.config.mtu as u64);
            self.start_afresh(now);
        } else if !self.has_credit() {
            // Others must fill a third of the link, or give all that was asked.
            let enough_bytes = timing.config.bytes_in(self.timer.floor_us(limits).min(2 * limits.max_us) / 3);
            self.calls.unmet_bytes = self.calls.unmet_bytes.max(enough_bytes.min(asked_bytes / 2));
            self.calls.has_short |= is_short;
            self.timer.prompt(now, |rounds| timers.answer_backoff_us(rounds));
        }
    }

    fn start_afresh(&mut self, now: Uptime) {
        self.timer.reset(now);
        self.calls = Calls { first_at: now, met_at: now, last_at: now, ..Calls::default() };
    }

    /// Somebody seems to be sending the payload. Only symbols that are genuine and new move the deadline, and even those
    /// not for ever: the asker may be out of their reach.
    pub fn overhear(
        &mut self,
        now: Uptime,
        spec: &PayloadSpec,
        label: Option<u8>,
        branch: &Branch<'_>,
        timers: &Timers,
    ) {
        let is_overdue = now.since(self.calls.first_at) > timers.longest_yield_us().max(self.most_silence_us)
            && now.since(self.calls.last_at) <= 2 * timers.pressing.max_us;
        let fresh_bytes = if is_overdue { 0 } else { self.verify(spec, branch) };
        let earned_us = if fresh_bytes > 0 {
            SILENCE_PER_AIRTIME * timers.timing.config.airtime_us(fresh_bytes as usize)
        } else {
            0
        };
        self.earned_silence_us = (self.earned_silence_us + earned_us).min(self.most_silence_us);
        if self.has_credit() && label.is_some() && label < self.label {
            self.count_better_senders(now, fresh_bytes, timers);
        }
        self.others_sent_bytes += fresh_bytes;
        if (1..=fresh_bytes).contains(&self.calls.unmet_bytes) {
            self.timer.reset(now);
            self.calls.met_at = now;
        }
        self.calls.unmet_bytes = self.calls.unmet_bytes.saturating_sub(fresh_bytes);
        // A new sender has a round in which to meet the calls. Its proofs may end at a node that is yet to be heard.
        if now < self.calls.met_at + timers.timing.round_us() {
            self.timer.skip(now, limits(timers));
        } else if fresh_bytes > 0 {
            self.timer.suppress(now, limits(timers));
        }
    }

    /// However many senders a liar chooses, one that hears lower labels fill a third of the link stops.
    fn count_better_senders(&mut self, now: Uptime, fresh_bytes: u64, timers: &Timers) {
        let (timing, (since, bytes)) = (&timers.timing, &mut self.better_senders);
        if now.since(*since) > timing.round_us() {
            (*since, *bytes) = (now, 0);
        }
        *bytes += fresh_bytes;
        if *bytes > timing.config.bytes_in(timing.round_us() / 3) {
            self.stop(now + 2 * timing.round_us());
        }
    }

    fn stop(&mut self, until: Uptime) {
        (self.credit_bytes, self.leased_until, self.yields_until) = (0, None, self.yields_until.max(until));
    }

    /// Returns how many of the branch's bytes are symbols that are genuine, and have not been heard before.
    fn verify(&mut self, spec: &PayloadSpec, branch: &Branch<'_>) -> u64 {
        let (tree, seen) = &mut **self.rivals.get_or_insert_with(|| (Tree::new(spec), LeafSet::default()).into());
        if tree.trusted_nodes() > MAX_RIVAL_NODES {
            *tree = Tree::new(spec);
        }
        let is_repeat = branch.has_symbols && seen.contains(branch.span.first);
        if is_repeat || tree.verify(branch).is_err() || !branch.has_symbols {
            return 0;
        }
        branch.span.at(0).filter(|leaf| seen.insert(*leaf)).count() as u64 * u64::from(spec.symbol_size)
    }

    /// Volunteers if it is time. The stream has been held back until `held_until`, and may have nothing ready yet.
    pub fn poll(&mut self, now: Uptime, is_ready: bool, held_until: Uptime, is_forwarding: bool, timers: &mut Timers) {
        self.leased_until.take_if(|until| *until <= now);
        let Some(due_at) = self.timer.due_at() else { return };
        // Whatever held this device back may have held many, which must not all begin at once.
        if std::mem::replace(&mut self.is_early, !is_ready) || due_at < held_until {
            // What a whole holder sends is new to everyone, so it goes first.
            let is_reserve = is_forwarding && timers.others() > LINE_NEIGHBOURS;
            let delay_us = if is_reserve { timers.timing.patience_us() / 2 } else { 0 };
            self.timer.reset(now);
            self.timer.prompt(now, |rounds| delay_us + timers.answer_backoff_us(rounds));
        }
        if is_ready && self.timer.is_due(now) {
            self.timer.fire(now, limits(timers));
            self.label = Some(timers.draw_label(if is_forwarding { PARTIAL_LABEL..LABELS } else { 0..PARTIAL_LABEL }));
            let probe_bytes = PROBE_FRAMES * timers.timing.config.mtu as u64;
            self.credit_bytes = if self.calls.has_short { 3 * timers.timing.short_bytes() } else { probe_bytes };
            self.calls =
                Calls { first_at: now, met_at: self.calls.met_at, last_at: self.calls.last_at, ..Calls::default() };
        }
    }

    /// Credit that is left when all has been sent lapses, or holders that cannot hear each other would answer as one.
    pub fn sent(&mut self, bytes: usize, is_done: bool) {
        self.credit_bytes = if is_done { 0 } else { self.credit_bytes.saturating_sub(bytes as u64) };
        self.leased_until.take_if(|_| is_done);
    }
}

fn window_us(request: &Request, timers: &Timers) -> u64 {
    u64::from(request.window_slots.min(WINDOW_SLOTS)) * timers.timing.slot_us
}
