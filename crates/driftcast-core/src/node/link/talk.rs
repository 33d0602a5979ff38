//! A two-way link. There is no session: offers and wants say where a device stands, and whoever can help does.

use std::sync::Arc;

use fastrand::Rng;

use super::answers::Answers;
use super::ask::{Asker, Occasion, needy};
use super::beacon::{Beacon, MOST_SKIPPED};
use super::crowd::Crowd;
use super::prompt::{Need, Prompter, STALL_SLOTS};
use super::serve::{Request, Server};
use super::spool::ANCHOR_EVERY;
use super::{LinkConfig, LinkId, LinkKind, offer};
use crate::Uptime;
use crate::node::gather::{Gather, Intake};
use crate::node::state::{News, State};
use crate::payload::{Branch, PayloadId, ProofError, Sheaf};
use crate::statement::Kind;
use crate::wire::{Offer, Want};

/// A heartbeat is never pressing, so it is given at most once in this many intervals.
const HEARTBEAT_INTERVALS: u64 = 4;
/// A regular beacon that has waited this long goes ahead of answers.
const BEACON_PATIENCE_US: u64 = 10_000_000;
const MOST_WANTS: u8 = 4;
const MOST_TURNS_YIELDED: u32 = 24;

/// What the parts of a frame so far say about the rest.
#[derive(Default)]
struct Hearing {
    voice: Option<u8>,
    has_offer: bool,
    wants: u8,
    has_served: bool,
    urgent_only: bool,
}

pub struct Talk {
    config: LinkConfig,
    rng: Rng,
    nonce: [u8; 2],
    beacon: Beacon,
    crowd: Crowd,
    prompter: Prompter,
    /// On a wire: the peer's last nonce, and when it last agreed with this device.
    peer: Option<[u8; 2]>,
    agreed_at: Option<Uptime>,
    answers: Answers,
    answered_last: bool,
    heartbeat_due_at: Uptime,
    asker: Asker,
    server: Server,
    hearing: Hearing,
}

impl Talk {
    pub fn new(link: LinkId, config: LinkConfig, seed: u64, now: Uptime) -> Self {
        let mut rng = Rng::with_seed(seed);
        let beacon = Beacon::new(&config, rng.u64(..), now);
        Self {
            config,
            nonce: rng.u16(..).to_le_bytes(),
            prompter: Prompter::new(&config, &beacon, rng.u64(..)),
            rng,
            crowd: Crowd::new(beacon.interval_us * u64::from(MOST_SKIPPED)),
            peer: None,
            agreed_at: None,
            answers: Answers::new(beacon.interval_us),
            answered_last: false,
            heartbeat_due_at: now,
            asker: Asker::default(),
            server: Server::new(link, config, beacon.interval_us),
            hearing: Hearing::default(),
            beacon,
        }
    }

    fn is_wire(&self) -> bool {
        self.config.kind == LinkKind::Wire
    }

    /// Whether the device shows its inventory whatever its neighbours say. A liar can pose as one that has shown the
    /// same, and on a slow link the next chance is minutes away.
    fn must_speak_for_itself(&self, state: &State) -> bool {
        self.beacon.is_slow() && !self.is_wire() && offer::is_surely_behind(&state.catalog)
    }

    fn backoff_us(&mut self) -> u64 {
        self.crowd.backoff_us(self.config.slot_us(), &mut self.rng)
    }

    pub fn neighbours(&self, now: Uptime) -> u32 {
        match self.config.kind {
            LinkKind::Wire => self.has_agreed(now).into(),
            _ if self.beacon.is_quiet(now) => 0,
            _ => self.crowd.others(),
        }
    }

    fn has_agreed(&self, now: Uptime) -> bool {
        self.agreed_at.is_some_and(|at| now.since(at) < 3 * self.beacon.settled_gap_us())
    }

    pub fn quiet_lead_us(&self, now: Uptime) -> Option<u64> {
        let is_idle = || {
            self.prompter.due_at().is_none() && self.server.is_idle() && self.answers.send_at(&self.config).is_none()
        };
        (self.beacon.is_quiet(now) && is_idle()).then_some(4 * self.beacon.interval_us)
    }

    #[inline]
    pub fn start_frame(&mut self, now: Uptime, urgent_only: bool) {
        if self.beacon.is_quiet(now) {
            self.crowd.forget();
            self.prompter.start_afresh();
            self.asker = Asker::default();
        }
        self.beacon.heard(now);
        self.hearing = Hearing { urgent_only, ..Hearing::default() };
    }

    pub fn hear_voice(&mut self, voice: u8) {
        self.hearing.voice = Some(voice);
    }

    pub fn hear_piece(&mut self, now: Uptime, piece: &[u8]) {
        self.answers.overhear(piece, now, &mut self.rng);
    }

    /// Somebody seems to be serving a payload.
    #[inline]
    pub fn hear_sender(&mut self, now: Uptime, tag: [u8; 2], branch: &Branch<'_>) {
        if let Some(voice) = self.hearing.voice.filter(|_| !self.is_wire()) {
            let resume_at = || {
                let slot_us = self.config.slot_us();
                now + STALL_SLOTS * slot_us + self.crowd.backoff_us(slot_us, &mut self.rng)
            };
            self.server.overhear(now, tag, voice, branch, resume_at);
        }
    }

    pub fn hear_offer(&mut self, state: &mut State, now: Uptime, offer: &Offer, wants_nothing: bool) {
        if std::mem::replace(&mut self.hearing.has_offer, true) {
            return;
        }
        let agrees = offer::agrees(&state.catalog, offer);
        let is_new = if self.is_wire() {
            self.server.forget_requests();
            self.agreed_at = agrees.then_some(now);
            self.prompter.owes_inventory &= !agrees;
            self.peer.replace(offer.nonce) != Some(offer.nonce)
        } else {
            self.crowd.hear(now, offer.nonce)
        };
        if is_new && !self.is_wire() {
            state.counters.neighbours_met += 1;
            state.counters.neighbours_current += u64::from(agrees && wants_nothing);
        }
        if agrees && offer.inventory.is_some() && !self.is_wire() {
            self.prompter.hear_equal_inventory(now);
        }
        // Under a flood of stamped forgeries, an honest answer takes many tries to win a signature check.
        if state.gate.next_turn_at().is_some() {
            self.prompter.start_afresh();
            self.answers.hush.start_afresh();
        }
        let mut due_at = None;
        offer::lacked(&state.catalog, offer, |statement| {
            if statement.head().kind == Kind::Heartbeat {
                if now < self.heartbeat_due_at {
                    return;
                }
                self.heartbeat_due_at = now + HEARTBEAT_INTERVALS * self.beacon.interval_us;
            }
            let backoff = || now + self.crowd.backoff_us(self.config.slot_us(), &mut self.rng);
            self.answers.add(statement, now, *due_at.get_or_insert_with(backoff), &mut state.counters);
        });
        // A lone neighbour that is behind is prompted too, since the answer to it may be lost.
        if offer::may_be_ahead(&state.catalog, offer) || (!agrees && is_new && self.crowd.others() == 1) {
            self.prompter.owes_inventory = true;
            self.prompter.hurry_and_repeat(now, &self.crowd);
        } else if is_new && (self.is_wire() || (self.crowd.others() <= 2 && !state.wanted.is_empty())) {
            self.prompter.hurry_and_repeat(now, &self.crowd);
        } else if agrees && (offer.inventory.is_some() || self.crowd.others() == 1) && !self.is_wire() {
            self.prompter.owes_inventory &= self.must_speak_for_itself(state);
        }
    }

    pub fn hear_want(&mut self, state: &mut State, now: Uptime, want: Want) {
        if self.hearing.wants == MOST_WANTS {
            return;
        }
        self.hearing.wants += 1;
        if !self.is_wire() {
            self.asker.overhear(state, now, &want);
            let mut same = state.wanted.iter().filter(|wanted| wanted.id.tag() == want.tag);
            if same.any(|wanted| self.asker.is_flowing(wanted.id, now, self.beacon.interval_us / 2)) {
                self.hearing.has_served = true;
                return;
            }
        }
        if want.urgent || !self.hearing.urgent_only {
            let request = Request { now, is_later: self.hearing.has_served, backoff_us: self.backoff_us() };
            self.hearing.has_served |= self.server.hear(state, want, &request, &mut self.rng);
        }
    }

    pub fn hear_symbols(&mut self, state: &State, now: Uptime, id: PayloadId, intake: Intake, bytes: usize) {
        // A short answer ends before its second anchor, so there is nothing to wait for: the device must ask again.
        let is_short = |gather: &Gather| gather.needed_bytes() <= u64::from(ANCHOR_EVERY) * self.config.mtu as u64;
        if matches!(intake, Intake::Nodes | Intake::Refused(ProofError::Unanchored))
            && state.gather(id).is_some_and(is_short)
        {
            return;
        }
        if self.asker.note(now, id, intake, bytes, self.beacon.interval_us) {
            self.prompter.hurry(now, &self.crowd);
        }
        if let Intake::Symbols(1..) = intake {
            // Symbols of a lesser payload must not hide that a better one has stalled.
            let mut better = needy(state, false).take_while(|(wanted, _)| wanted.id != id);
            if !better.any(|(wanted, _)| self.asker.is_flowing(wanted.id, now, self.beacon.interval_us)) {
                self.prompter.flowed(now);
            }
            self.beacon.quicken(now);
            if !self.is_wire() {
                self.server.stop_forwarding(id);
                // Liars can make every device stream something. Verified urgent symbols are the one reason to keep
                // quiet that they cannot fake, and each buys only about one round of turns.
                if state.wanted.iter().any(|wanted| wanted.id == id && wanted.urgent) {
                    let turns = u64::from(self.crowd.others().min(MOST_TURNS_YIELDED)) + 1;
                    self.server.hold_off(now + turns * self.config.airtime_us(self.config.mtu));
                }
            }
        }
    }

    /// Reacts to a change in what the device knows, holds or wants.
    pub fn stir(&mut self, state: &mut State, now: Uptime, news: &News) {
        self.asker.forget_finished(state);
        if news.has_new_plan {
            self.prompter.start_afresh();
        }
        self.server.drop_lapsed(state, now);
        if self.is_wire() {
            // The peer probably lacks it, and asking first would cost a round trip.
            news.statements.iter().for_each(|statement| self.answers.add(statement, now, now, &mut state.counters));
            if news.has_new_plan {
                (self.nonce, self.agreed_at) = (self.rng.u16(..).to_le_bytes(), None);
                self.beacon.quicken(now);
                self.prompter.announce(now, &self.crowd);
            }
        } else if !news.statements.is_empty() && !self.beacon.is_quiet(now) && self.must_speak_for_itself(state) {
            self.prompter.owes_inventory = true;
            self.prompter.hurry_and_repeat(now, &self.crowd);
        } else if news.has_new_plan && !self.beacon.is_quiet(now) {
            // Whoever gave a root has releases of its epoch too, and gives those only in answer to an inventory.
            self.prompter.owes_inventory = news.statements.iter().any(|new| new.head().kind == Kind::Root);
            if self.prompter.owes_inventory || needy(state, false).next().is_some() {
                self.prompter.hurry_and_repeat(now, &self.crowd);
            } else {
                self.asker = Asker::default();
            }
        }
    }

    pub fn minted(&mut self, id: PayloadId, sheaf: &Arc<Sheaf>) {
        self.server.minted(id, sheaf);
    }

    pub fn send_at(&self) -> Uptime {
        let timers = [self.prompter.due_at(), self.answers.send_at(&self.config), self.server.send_at()];
        timers.into_iter().flatten().fold(self.beacon.due_at(), Uptime::min)
    }

    pub fn poll(&mut self, state: &mut State, now: Uptime, urgent_only: bool, out: &mut Vec<u8>) {
        self.server.drop_lapsed(state, now);
        // Liars can give a device something to answer at each of its turns, and then it could never ask for itself.
        if now.since(self.beacon.due_at()) > BEACON_PATIENCE_US {
            self.poll_beacon(state, now, urgent_only, out);
            if !out.is_empty() {
                return;
            }
        }
        // On a busy channel a device gets few turns, and false inventories must not take them all.
        if self.answered_last {
            self.server.poll(state, now, out);
        }
        let has_served = !out.is_empty();
        if !has_served {
            self.answers.poll(&self.config, now, &mut state.counters, out);
        }
        self.answered_last = !has_served && !out.is_empty();
        if out.is_empty() {
            self.poll_beacon(state, now, urgent_only, out);
        }
        if out.is_empty() {
            self.server.poll(state, now, out);
        }
    }

    fn poll_beacon(&mut self, state: &mut State, now: Uptime, urgent_only: bool, out: &mut Vec<u8>) {
        let (interval_us, is_quiet) = (self.beacon.interval_us, self.beacon.is_quiet(now));
        let is_needy = || needy(state, urgent_only).next().is_some();
        let need = || match needy(state, urgent_only).next() {
            None => Need::Nothing,
            Some((wanted, _)) if wanted.urgent => Need::Urgent,
            Some(_) => Need::Ordinary,
        };
        self.prompter.try_again(now, &self.crowd, &mut self.asker, || (!is_quiet).then(need));
        let is_regular = self.beacon.is_due(now, self.crowd.others(), &mut self.rng);
        let hurry = self.prompter.take_due(now);
        if !is_regular && hurry.is_none() {
            return;
        }
        if !is_quiet && !self.is_wire() && is_needy() {
            self.asker.judge(&self.config, now, interval_us);
        }
        if let Some(hurry) = hurry {
            let has_unvoiced = match hurry.unless_voiced_since {
                Some(since) => self.asker.has_unvoiced(state, since, urgent_only),
                None => is_needy(),
            };
            if !(is_regular || self.is_wire() || self.prompter.must_send_inventory(now) || has_unvoiced) {
                return;
            }
        }

        let draw = if is_quiet { self.beacon.draw(now) } else { self.rng.u64(..) };
        let is_alone = if self.is_wire() { self.agreed_at.is_none() } else { is_quiet && self.beacon.is_roomy };
        let with_inventory =
            is_alone || (!is_quiet && (self.prompter.owes_inventory || self.must_speak_for_itself(state)));
        offer::compose(&state.catalog, self.nonce, with_inventory, draw).write(out);
        let occasion = Occasion { now, interval_us, draw, urgent_only };
        if is_quiet {
            Asker::default().write(state, &occasion, self.config.mtu, out);
        } else {
            self.asker.write(state, &occasion, self.config.mtu, out);
            self.prompter.sent(now);
        }
        if self.is_wire() {
            self.beacon.sent_on_wire(now, self.has_agreed(now) && !is_needy());
        } else {
            self.beacon.sent_on_shared(now, self.crowd.others(), &mut self.rng);
        }
        state.counters.sent_control_bytes += out.len() as u64;
    }
}
