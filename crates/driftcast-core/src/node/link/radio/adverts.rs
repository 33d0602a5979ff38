//! When a device on a shared link says what it knows: beacons while it is alone, and Trickle in company.

use fastrand::Rng;

use super::super::timers::Timers;
use super::super::trickle::{Limits, Trickle};
use super::super::tuning::{BATTERY_BEACON_US, LINE_NEIGHBOURS, NONCE_US, REPEATS};
use super::super::{View, advert};
use super::turns::PageTurns;
use crate::Uptime;
use crate::node::link::budget::upkeep::Detail;
use crate::wire::Advert;

/// A lull is reckoned from at least this gap, so that a few lost adverts do not make one.
const LEAST_LULL_US: u64 = 1_000_000;
/// A typical advert without its inventory.
const DIGEST_BYTES: usize = 18;

pub struct Adverts {
    nonce: [u8; 2],
    nonce_until: Uptime,
    /// From then on the device is alone, and only sends a beacon now and then.
    alone_at: Uptime,
    /// When it last heard a frame or sent an advert, and how long a silence after that is a *lull*.
    silent_from: Uptime,
    lull_us: u64,
    /// When the next beacon is due, while it is alone.
    beacon_at: Option<Uptime>,
    /// The mean gap after the last beacon.
    beacon_gap_us: u64,
    /// Prompted by a neighbour that knows something else. Its deadline is the regular advert.
    timer: Trickle,
    repeats: u8,
    /// Whether the next advert is due although nobody has prompted it.
    is_shown: bool,
    inconsistent_at: Uptime,
    pages: PageTurns,
}

/// A device that has just come into company, or brings news, speaks soon whatever it hears. Its deadline then doubles
/// until the whole group sends about one advert in each beacon, as in RTCP (RFC 3550).
#[inline]
fn limits(timers: &Timers) -> Limits {
    let (pressing, group_us) = (timers.pressing, 2 * u64::from(timers.others() + 1) * timers.timing.beacon_us);
    Limits {
        deadline_us: pressing.deadline_us.max(2 * pressing.max_us),
        max_deadline_us: group_us.min(timers.routine.max_deadline_us),
        ..pressing
    }
}

impl Adverts {
    pub fn new(now: Uptime, rng: &mut Rng) -> Self {
        Self {
            nonce: [0; 2],
            nonce_until: now,
            alone_at: now,
            silent_from: now,
            lull_us: LEAST_LULL_US,
            beacon_at: Some(now),
            beacon_gap_us: 0,
            timer: Trickle::new(now, rng),
            repeats: 0,
            is_shown: false,
            inconsistent_at: now,
            pages: PageTurns::new(rng.clone().u32(..)),
        }
    }

    pub fn is_in_company(&self, now: Uptime) -> bool {
        now < self.alone_at
    }

    pub fn is_beaconing(&self) -> bool {
        self.beacon_at.is_some()
    }

    #[cfg(feature = "lab")]
    pub fn beacon_gap_us(&self) -> Option<u64> {
        self.beacon_at.map(|_| self.beacon_gap_us)
    }

    pub fn start_beaconing(&mut self, now: Uptime) {
        self.beacon_at.get_or_insert(now);
    }

    /// Some frame has been heard. Returns whether the device has been alone until now.
    #[inline]
    pub fn hear_frame(&mut self, now: Uptime, timers: &Timers) -> bool {
        (self.silent_from, self.alone_at) = (now, now + timers.timing.patience_us());
        self.beacon_at.take().inspect(|_| self.timer.reset(now)).is_some()
    }

    pub fn hear(&mut self, now: Uptime, view: View<'_>, heard: &Advert, speaks_for_itself: bool, timers: &mut Timers) {
        if !advert::is_consistent(view.catalog, heard) {
            if let Some(mut page) = heard.inventory.clone() {
                // Another fleet's classes would always seem to be news.
                page.newest.retain(|(id, _)| view.catalog.classes.contains_key(id));
                advert::pages_behind(view.catalog, &page, timers.timing.config.mtu)
                    .for_each(|it| self.pages.note_behind(it));
            }
            // One that is only behind gets its answers, and in a crowd it will soon hear whether it has had them all.
            if timers.others() <= LINE_NEIGHBOURS || !advert::is_only_behind(view.catalog, heard) {
                self.prompt(now, timers);
            }
            return;
        }
        if heard.is_current {
            timers.hear_equal(now, heard.nonce);
        }
        let stands_in = || advert::stands_in(view, heard, timers.timing.config.mtu, self.pages.next());
        if speaks_for_itself || self.timer.due_at().is_none() || !stands_in() {
            return;
        }
        // The deadline is for the whole inventory.
        let (pages, whole) = (advert::pages(view.catalog, timers.timing.config.mtu), limits(timers));
        let limits =
            Limits { deadline_us: whole.deadline_us / pages, max_deadline_us: whole.max_deadline_us / pages, ..whole };
        if self.timer.suppress(now, limits) {
            self.pages.pass();
            self.repeat(now, timers);
        }
    }

    /// The device has news. It is the source if the news came by another link.
    pub fn announce(&mut self, now: Uptime, is_pressing: bool, timers: &mut Timers) {
        self.pages.forget_behind();
        if timers.is_source {
            self.timer.reset(now);
        } else if is_pressing {
            self.timer.relax();
        }
        self.timer.hurry(now, timers.backoff_us(0));
        self.prompt(now, timers);
    }

    /// Symbols are coming, so the regular advert can wait.
    pub fn relax(&mut self) {
        self.timer.relax();
    }

    /// Sends an advert now, for a passer-by that this device cannot hear above the traffic.
    pub fn show(&mut self) {
        self.is_shown = true;
    }

    /// Whether the next advert is one that [`Self::show`] has called for.
    pub fn is_shown(&self) -> bool {
        self.is_shown && !self.is_beaconing()
    }

    /// Sends another advert now, alone or in company.
    pub fn say_more(&mut self, now: Uptime) {
        (self.is_shown, self.beacon_at) = (true, self.beacon_at.map(|_| now));
    }

    fn prompt(&mut self, now: Uptime, timers: &mut Timers) {
        if now.since(std::mem::replace(&mut self.inconsistent_at, now)) > 2 * timers.pressing.max_us {
            self.timer.hurry(now, timers.backoff_us(0));
        }
        self.repeats = REPEATS;
        self.timer.prompt(now, |rounds| timers.backoff_us(rounds));
    }

    fn repeat(&mut self, now: Uptime, timers: &mut Timers) {
        self.repeats = self.repeats.saturating_sub(1);
        if self.repeats > 0 {
            self.timer.prompt(now, |rounds| timers.backoff_us(rounds));
        }
    }

    #[inline]
    pub fn due_at(&self, timers: &Timers) -> Uptime {
        let in_company = || self.timer.due_at().into_iter().fold(self.timer.deadline(limits(timers)), Uptime::min);
        self.beacon_at.unwrap_or_else(|| if self.is_shown { Uptime(0) } else { in_company().min(self.alone_at) })
    }

    /// When the device ends a lull with its digest. One on a battery says nothing until it hears a frame, and a group
    /// whose members come and go counts too many of them, so its regular adverts leave long gaps.
    #[inline]
    pub fn lull_ends_at(&self, timers: &Timers) -> Option<Uptime> {
        (timers.timing.is_slow() && !timers.is_on_battery).then(|| self.silent_from + self.lull_us)
    }

    /// Writes the advert that begins a report. Unless `is_due`, it only introduces the requests that follow.
    pub fn write(
        &mut self,
        now: Uptime,
        view: View<'_>,
        is_due: bool,
        detail: Detail,
        timers: &mut Timers,
        out: &mut Vec<u8>,
    ) {
        let (timing, draw) = (timers.timing, timers.rng.u64(..));
        if self.nonce_until <= now {
            self.nonce = Advert::nonce_of(timers.rng.u16(..), self.beacon_at.is_none() && self.nonce != [0; 2]);
            self.nonce_until = now + NONCE_US.max(2 * timing.longest_deadline_us());
        }
        let mut advert = advert::compose(view.catalog, self.nonce, draw);
        if self.beacon_at.is_none() && timers.others() > 1 {
            advert.crowd = timers.others().try_into().unwrap_or(u8::MAX);
        }
        if is_due {
            // In a group that has long agreed, the digest is enough.
            let is_settled =
                self.timer.is_relaxed() && now.since(self.inconsistent_at) > timing.longest_deadline_us() / 4;
            let is_worthwhile =
                !is_settled || self.is_shown || self.beacon_at.is_some() || self.timer.due_at().is_some();
            // A spent budget pays for each page about once, so none may take another's turn.
            if detail == Detail::Page {
                self.pages.forget_behind();
            }
            if detail == Detail::Page || (detail == Detail::Usual && is_worthwhile) {
                let number = self.pages.take(advert::pages(view.catalog, timing.config.mtu));
                let page = advert::page(view, timing.config.mtu, number);
                advert.stages = view.stages_on(&page);
                // Only trucks that arrive are to be counted, so no other advert pays for this.
                let is_passer = advert.is_arrival() && !view.catalog.is_issuers;
                advert.skipped = if is_passer { view.skipped_on(&page) } else { 0 };
                (advert.rejected, advert.inventory) = (view.rejected_on(&page), Some(page));
            }
            // A shortcut is only for others, so neither a spent budget nor a battery pays for it.
            if detail == Detail::Usual && !timers.is_on_battery {
                advert.sought = advert::sought(view.catalog);
            }
            self.is_shown = false;
            self.timer.fire(now, limits(timers));
            self.repeat(now, timers);
        }
        advert.write(out);
        // Each device draws its own lull, so that one speaks for all.
        let half_us = timing.lone_gap_us(DIGEST_BYTES).max(LEAST_LULL_US) / 2;
        (self.silent_from, self.lull_us) = (now, half_us + draw % half_us);
        if self.beacon_at.is_some() {
            // The inventory saves a round trip when somebody comes, but a slow link cannot spare the airtime.
            if timing.lone_gap_us(out.len()) > timing.beacon_us && detail != Detail::Page {
                out.clear();
                let (inventory, rejected, stages, sought, skipped) = Default::default();
                Advert { inventory, rejected, stages, sought, skipped, ..advert }.write(out);
            }
            let least_us = if timers.is_on_battery { BATTERY_BEACON_US } else { 0 };
            self.beacon_gap_us = timing.lone_gap_us(out.len()).max(least_us);
            self.beacon_at = Some(now + timers.rng.u64(self.beacon_gap_us * 3 / 4..=self.beacon_gap_us * 5 / 4));
        }
    }
}
