//! For how long a device has lacked something in this company. It is *starved* once that has gone on for too long.
//!
//! What helps a [chopped](super::chop) device fills the air with short frames, so in a crowd it chops the neighbours, and
//! they then keep each other chopped. It is therefore a last resort.

use crate::Uptime;
use crate::node::link::tuning::{LONGEST_SILENCE_US, Timing};

/// A device is starved after this long without something pressing. An honest crowd has passed news on by then.
const PRESSING_US: u64 = 20_000_000;
/// On a slow link it needs this long, since honest holders that cannot hear each other take as long to back off.
const SLOW_PRESSING_US: u64 = 60_000_000;
/// It is starved after this long without anything else, which may be on its way over several hops.
pub const ORDINARY_US: u64 = LONGEST_SILENCE_US;

#[derive(Default)]
pub struct Hunger {
    /// The signs that a neighbour knows something else.
    news: Run,
    pressing: Run,
    any: Run,
}

/// The first and the latest of a run of signs.
#[derive(Clone, Copy, Default)]
struct Run(Option<(Uptime, Uptime)>);

impl Run {
    /// A gap of over `longest_gap_us` starts a new run.
    fn extend(&mut self, now: Uptime, longest_gap_us: u64) {
        let first = self.0.filter(|_| self.goes_on(now, longest_gap_us)).map_or(now, |(first, _)| first);
        self.0 = Some((first, now));
    }

    fn goes_on(self, now: Uptime, longest_gap_us: u64) -> bool {
        self.0.is_some_and(|(_, latest)| now.since(latest) <= longest_gap_us)
    }

    fn length_us(self) -> u64 {
        self.0.map_or(0, |(first, latest)| latest.since(first))
    }
}

impl Hunger {
    /// An advert differs, and does not show that its sender is only behind. The difference may be a revocation.
    pub fn hear_of_news(&mut self, now: Uptime, timing: &Timing) {
        self.news.extend(now, timing.longest_deadline_us());
        self.lack(now, true, timing);
    }

    /// The device lacks something. A slow link needs most of the ten minutes for slices, so there all is pressing.
    pub fn lack(&mut self, now: Uptime, is_urgent: bool, timing: &Timing) {
        self.any.extend(now, ORDINARY_US);
        if is_urgent || timing.is_slow() {
            self.pressing.extend(now, timing.longest_deadline_us());
        }
    }

    /// Whether it has lacked anything of late.
    pub fn goes_on(&self, now: Uptime, timing: &Timing) -> bool {
        self.any.goes_on(now, timing.longest_deadline_us())
    }

    /// Whether it is starved, if it has been chopped for `chopped_us`.
    pub fn is_starved(&self, now: Uptime, chopped_us: u64, timing: &Timing) -> bool {
        let pressing_us = if timing.is_slow() { SLOW_PRESSING_US } else { PRESSING_US };
        let is_pressing = self.pressing.goes_on(now, timing.longest_deadline_us());
        (is_pressing && self.pressing.length_us().min(chopped_us) > pressing_us)
            || self.any.length_us().min(chopped_us) > ORDINARY_US
    }

    /// Whether a neighbour has differed for so long that this device's adverts may not be reaching it.
    pub fn is_unheard(&self, now: Uptime, timing: &Timing) -> bool {
        self.news.goes_on(now, timing.longest_deadline_us()) && self.news.length_us() > ORDINARY_US
    }
}
