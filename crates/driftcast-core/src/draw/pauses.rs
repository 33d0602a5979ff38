//! When each payload may be asked for again, after the gateway has put it off or has lacked it.

use std::collections::BTreeMap;

use crate::Uptime;
use crate::wire::draw::Ask;

/// However short the gateway's pauses are, each in a row is twice as long as the last, between these bounds.
const LEAST_WAIT_US: (u64, u64) = (25_000, 5_000_000);
/// The same for what is ordinary, while the gateway is busy. A million trucks that asked for each payload in turn left it no time to serve any.
const BUSY_WAIT_US: (u64, u64) = (250_000, 30_000_000);
/// A guest that pays for its asks doubles them further for what is ordinary, so hours of waiting cost it little.
const METERED_WAIT_US: u64 = 120_000_000;
/// No longer pause is believed, for an ordinary payload and for an urgent one.
const LONGEST_WAIT_US: [u64; 2] = [60_000_000, 10_000_000];
/// A gateway often hears of a release a moment after its guest, which has two. So the first misses are only waited out.
const MISS_PAUSES_US: [u64; 2] = [1_000_000, 2_000_000];
/// After more, the payload is sought in another way for a time that doubles between these bounds.
const ABSENT_US: (u64, u64) = (20_000_000, 3_600_000_000);

/// A gateway lets each kind of transfer in by itself.
#[derive(Clone, Copy)]
pub struct Kind {
    pub is_urgent: bool,
    is_brief: bool,
}

impl Kind {
    pub fn of(is_urgent: bool, left_kb: u32) -> Self {
        Self { is_urgent, is_brief: left_kb <= Ask::BRIEF_KB }
    }

    fn place(self) -> usize {
        2 * usize::from(self.is_urgent) + usize::from(self.is_brief)
    }
}

#[derive(Default)]
pub struct Pauses {
    /// Those of all payloads of each kind.
    busy: [Pause; 4],
    all: BTreeMap<[u8; 4], Pause>,
    pub is_metered: bool,
}

#[derive(Default)]
struct Pause {
    until: Uptime,
    waits: u8,
    misses: u8,
}

impl Pauses {
    pub fn held_until(&self, tag: [u8; 4], kind: Kind) -> Uptime {
        self.all.get(&tag).map_or(Uptime(0), |pause| pause.until).max(self.busy[kind.place()].until)
    }

    pub fn absent_until(&self, tag: [u8; 4]) -> Uptime {
        let absent = self.all.get(&tag).filter(|pause| usize::from(pause.misses) > MISS_PAUSES_US.len());
        absent.map_or(Uptime(0), |pause| pause.until)
    }

    /// Several asks that were open together count as one.
    pub fn wait(&mut self, now: Uptime, (tag, kind): ([u8; 4], Kind), pause_us: u64, is_busy: bool) {
        let pause = if is_busy { &mut self.busy[kind.place()] } else { self.all.entry(tag).or_default() };
        if pause.until <= now {
            let is_urgent = kind.is_urgent;
            let (first_us, most_us) = if is_busy && !is_urgent { BUSY_WAIT_US } else { LEAST_WAIT_US };
            let least_us =
                doubled((first_us, if self.is_metered && !is_urgent { METERED_WAIT_US } else { most_us }), pause.waits);
            let pause_us = pause_us.min(LONGEST_WAIT_US[usize::from(is_urgent)]).max(least_us);
            *pause = Pause { until: now + pause_us, waits: pause.waits.saturating_add(1), misses: 0 };
        }
    }

    pub fn miss(&mut self, now: Uptime, tag: [u8; 4]) {
        let pause = self.all.entry(tag).or_default();
        let absent_us = || doubled(ABSENT_US, pause.misses - MISS_PAUSES_US.len() as u8);
        pause.until = now + MISS_PAUSES_US.get(usize::from(pause.misses)).copied().unwrap_or_else(absent_us);
        pause.misses = pause.misses.saturating_add(1);
    }

    /// Symbols have come. A pause that is running stays.
    pub fn forget(&mut self, tag: [u8; 4], kind: Option<Kind>) {
        kind.inspect(|kind| self.busy[kind.place()].waits = 0);
        self.all.entry(tag).and_modify(|pause| (pause.waits, pause.misses) = (0, 0));
    }

    pub fn retain(&mut self, stays: impl Fn([u8; 4]) -> bool) {
        self.all.retain(|tag, _| stays(*tag));
    }
}

fn doubled((first_us, longest_us): (u64, u64), times: u8) -> u64 {
    (first_us << times.min(16)).min(longest_us)
}
