//! When a two-way link sends a beacon out of turn: because a neighbour knows more, or a transfer has stalled.

use fastrand::Rng;

use super::ask::Asker;
use super::beacon::Beacon;
use super::crowd::Crowd;
use super::serve::PINNED_ONE_IN;
use super::{LinkConfig, LinkKind};
use crate::Uptime;

/// The silence after which a transfer has stalled.
pub const STALL_SLOTS: u64 = 2;
/// The least time between hurried beacons on a shared link. On a wire it is one slot.
const HURRY_GAP_SLOTS: u64 = 3;
/// After this many fruitless tries a device asks only once in `SLOW_TRY_INTERVALS`.
const QUICK_TRIES: u8 = 5;
/// A pair has the channel to itself, and only seconds together.
const QUICK_TRIES_IN_A_PAIR: u8 = 16;
/// On a slow link with few devices, they go on a quarter of an interval apart, and so for about 12 intervals.
const DOGGED_TRIES: u8 = 48;
/// With more neighbours than this, regular beacons are rare and tries are shared.
const FEW_NEIGHBOURS: u32 = 2;
const SLOW_TRY_INTERVALS: u64 = 4;
/// Tries are no further apart than this, unless a want and its answer take longer.
const LONGEST_TRY_GAP_US: u64 = 30_000_000;
/// Once in this many times `SLOW_TRY_INTERVALS`, a try is sent even if a neighbour seems to have asked: for an urgent
/// release, and for others.
const FIRM_ONE_IN: (u32, u32) = (3, 24);
/// A neighbour that seems to know more, but has taught nothing after this many inventories, may be a liar or of
/// another fleet. It then gets at most one in each interval, or on a wire one in the second number of intervals.
const FRUITLESS_INVENTORIES: u8 = 32;
const FRUITLESS_WIRE_INTERVALS: u64 = 16;
/// A neighbour's inventory, equal to this device's, stands for a fruitless one for this long. But the neighbour may
/// be a liar, so the device sends its own at least once in the second time.
const SPOKEN_FOR_US: (u64, u64) = (500_000, 4_000_000);

/// A beacon out of turn.
#[derive(Clone, Copy)]
pub struct Hurry {
    at: Uptime,
    /// It is dropped if neighbours have voiced its wants since then. A liar can pose as such a neighbour, so
    /// with each fruitless try more devices go ahead regardless, for which this is `None`.
    pub unless_voiced_since: Option<Uptime>,
    is_for_stall: bool,
}

/// The most pressing thing that a device lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Nothing,
    Ordinary,
    Urgent,
}

pub struct Prompter {
    slot_us: u64,
    interval_us: u64,
    is_wire: bool,
    /// Whether the link is slow and not metered. A burst of loss could outlast its regular beacons.
    is_dogged: bool,
    rng: Rng,
    hurry: Option<Hurry>,
    hurried_at: Option<Uptime>,
    /// When to hurry again if nothing useful has come by then, and how many tries have been made.
    next_try: Option<(Uptime, u8)>,
    /// Whether a neighbour that may know more has yet to see this device's inventory.
    pub owes_inventory: bool,
    inventories_sent: u8,
    inventory_sent_at: Uptime,
    spoken_for_until: Uptime,
}

impl Prompter {
    pub fn new(config: &LinkConfig, beacon: &Beacon, seed: u64) -> Self {
        Self {
            slot_us: config.slot_us(),
            interval_us: beacon.interval_us,
            is_wire: config.kind == LinkKind::Wire,
            is_dogged: beacon.is_slow(),
            rng: Rng::with_seed(seed),
            hurry: None,
            hurried_at: None,
            next_try: None,
            owes_inventory: false,
            inventories_sent: 0,
            inventory_sent_at: Uptime(0),
            spoken_for_until: Uptime(0),
        }
    }

    pub fn due_at(&self) -> Option<Uptime> {
        self.hurry.iter().map(|hurry| hurry.at).chain(self.next_try.map(|(at, _)| at)).min()
    }

    /// Call when something was learned, or the neighbours are new.
    pub fn start_afresh(&mut self) {
        // It may have been put off for minutes.
        self.hurry.take_if(|_| self.is_wire && self.is_dogged && self.inventories_sent >= FRUITLESS_INVENTORIES);
        self.inventories_sent = 0;
    }

    /// Call when a wire's plan has changed. A fast wire's regular beacons will do for the repeats.
    pub fn announce(&mut self, now: Uptime, crowd: &Crowd) {
        if self.is_dogged {
            self.next_try = Some((now + self.try_gap_us(0, crowd), 1));
        }
        self.hurry(now, crowd);
    }

    /// Call when useful symbols come: the transfer has not stalled, but will have if no more follow.
    pub fn flowed(&mut self, now: Uptime) {
        self.hurry.take_if(|hurry| hurry.is_for_stall);
        self.next_try = Some((now + STALL_SLOTS * self.slot_us, 0));
    }

    pub fn hurry(&mut self, now: Uptime, crowd: &Crowd) {
        self.schedule(now, crowd, Some(now), false);
    }

    pub fn hurry_and_repeat(&mut self, now: Uptime, crowd: &Crowd) {
        self.schedule(now, crowd, Some(now), !self.is_wire && !self.owes_inventory);
        // A liar that keeps posing as news must not keep putting off the later, firmer tries.
        if self.next_try.is_none_or(|(_, tries)| tries > self.quick_tries(crowd) + 1) {
            self.next_try = Some((now + self.try_gap_us(0, crowd), 1));
        }
    }

    /// Asks again if it is time to, since nothing useful has come. `need` is `None` once nobody is around.
    pub fn try_again(&mut self, now: Uptime, crowd: &Crowd, asker: &mut Asker, need: impl FnOnce() -> Option<Need>) {
        let Some((_, tries)) = self.next_try.take_if(|(at, _)| *at <= now) else { return };
        let lately = Uptime(now.0.saturating_sub(2 * self.interval_us));
        if asker.others_served_at.is_some_and(|at| now.since(at) < self.try_gap_us(0, crowd)) {
            self.schedule(now, crowd, Some(lately), true);
            self.next_try = Some((now + (2 * self.interval_us).min(LONGEST_TRY_GAP_US), 0));
            return;
        }
        let is_quick = tries < self.quick_tries(crowd);
        // Regular beacons carry the wants too, and are rare only in a crowd.
        let is_worth_it = |need: &Need| match need {
            Need::Nothing => is_quick && self.owes_inventory,
            _ => is_quick || crowd.others() > FEW_NEIGHBOURS,
        };
        let Some(need) = need().filter(is_worth_it) else {
            self.owes_inventory &= self.hurry.is_some();
            return;
        };
        if tries > 1 && need != Need::Nothing {
            asker.insist();
        }
        let gap_us = self.try_gap_us(tries, crowd);
        let slow_one_in = |one_in: u32| (u64::from(one_in) * SLOW_TRY_INTERVALS * self.interval_us / gap_us) as u32;
        let (firm_one_in, since) = match need {
            _ if is_quick => (PINNED_ONE_IN[usize::from(tries).min(PINNED_ONE_IN.len() - 1)], now),
            Need::Urgent => (slow_one_in(FIRM_ONE_IN.0), lately),
            _ => (slow_one_in(FIRM_ONE_IN.1), lately),
        };
        let is_firm = self.rng.u32(..firm_one_in) == 0;
        self.schedule(now, crowd, (!is_firm).then_some(since), !self.owes_inventory);
        self.next_try = Some((now + gap_us, tries.saturating_add(1)));
    }

    pub fn take_due(&mut self, now: Uptime) -> Option<Hurry> {
        let hurry = self.hurry.take_if(|hurry| hurry.at <= now)?;
        self.hurried_at = Some(now);
        Some(hurry)
    }

    /// Call when a neighbour on a shared link has sent the inventory that this device would.
    pub fn hear_equal_inventory(&mut self, now: Uptime) {
        self.spoken_for_until = (now + SPOKEN_FOR_US.0).min(self.inventory_sent_at + SPOKEN_FOR_US.1);
    }

    /// Whether the inventory is by itself a reason for a beacon out of turn.
    pub fn must_send_inventory(&self, now: Uptime) -> bool {
        self.owes_inventory && (self.inventories_sent < FRUITLESS_INVENTORIES || now >= self.spoken_for_until)
    }

    /// Call after each beacon, unless the link is quiet.
    pub fn sent(&mut self, now: Uptime) {
        if self.owes_inventory {
            (self.inventory_sent_at, self.spoken_for_until) = (now, now + SPOKEN_FOR_US.0);
        }
        self.inventories_sent = self.inventories_sent.saturating_add(self.owes_inventory.into());
        self.owes_inventory &= self.next_try.is_some();
    }

    fn schedule(&mut self, now: Uptime, crowd: &Crowd, unless_voiced_since: Option<Uptime>, is_for_stall: bool) {
        if let Some(hurry) = &mut self.hurry {
            hurry.unless_voiced_since = hurry.unless_voiced_since.zip(unless_voiced_since).map(|(a, b)| a.max(b));
            hurry.is_for_stall &= is_for_stall;
            return;
        }
        let gap_us = match (self.owes_inventory && self.inventories_sent >= FRUITLESS_INVENTORIES, self.is_wire) {
            (true, true) => FRUITLESS_WIRE_INTERVALS * self.interval_us,
            (true, false) => self.interval_us,
            (false, true) => self.slot_us,
            (false, false) => HURRY_GAP_SLOTS * self.slot_us,
        };
        let earliest = self.hurried_at.map_or(now, |at| now.max(at + gap_us));
        let at = earliest + crowd.backoff_us(self.slot_us, &mut self.rng);
        self.hurry = Some(Hurry { at, unless_voiced_since, is_for_stall });
    }

    /// Long enough for a want to be sent and answered. A wire's latency is unknown, so there it doubles.
    fn try_gap_us(&self, tries: u8, crowd: &Crowd) -> u64 {
        let round_us = 4 * self.slot_us + crowd.longest_backoff_us(self.slot_us) * 3 / 2;
        if tries >= self.quick_tries(crowd) {
            return (SLOW_TRY_INTERVALS * self.interval_us).min(LONGEST_TRY_GAP_US).max(round_us);
        }
        let doubled_us = round_us << tries.min(QUICK_TRIES);
        match (self.is_wire, self.is_dogged) {
            (true, true) => doubled_us.min(self.interval_us / 4),
            (true, false) => doubled_us,
            (false, _) if tries < brisk_tries(crowd) => round_us,
            (false, _) => self.interval_us / 4,
        }
    }

    fn quick_tries(&self, crowd: &Crowd) -> u8 {
        if self.is_dogged && crowd.others() <= FEW_NEIGHBOURS { DOGGED_TRIES } else { brisk_tries(crowd) }
    }
}

/// The quick tries that any link makes.
fn brisk_tries(crowd: &Crowd) -> u8 {
    if crowd.others() == 1 { QUICK_TRIES_IN_A_PAIR } else { QUICK_TRIES }
}
