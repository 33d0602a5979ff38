//! A share with its range, from one set of counts.

use driftcast_core::node::Counts;
use serde::Serialize;

pub const GOAL: f64 = 0.99;
/// The normal quantile of a range that holds 95 times in 100.
const Z: f64 = 1.96;

/// What was known when the release had this age.
#[derive(Clone, Copy, Serialize)]
pub struct Moment {
    pub age_s: u32,
    #[serde(flatten)]
    pub counts: Counts,
    pub sample: u64,
    /// The part of the sample that is current, and a range for it.
    pub share: f64,
    pub low: f64,
    pub high: f64,
    #[serde(skip)]
    pub is_sample: bool,
}

impl Moment {
    /// Whether so many have rejected the release that the goal is out of reach.
    pub fn is_barred(&self) -> bool {
        f64::from(self.counts.rejected) > (1.0 - GOAL) * self.sample as f64
    }

    /// Every guest is counted, so only those that are unknown leave a doubt. `None` if there are none.
    pub fn of_all(age_s: u32, counts: Counts) -> Option<Self> {
        let sample = Some(counts.total()).filter(|total| *total > 0)?;
        let [share, high] =
            [0, counts.unknown].map(|more| (f64::from(counts.current) + f64::from(more)) / sample as f64);
        Some(Self { age_s, counts, sample, share, low: share, high, is_sample: false })
    }

    /// Widens the range by Wilson's score interval.
    pub fn of_sample(age_s: u32, counts: Counts) -> Option<Self> {
        let all = Self::of_all(age_s, counts)?;
        let (size, pull) = (all.sample as f64, Z * Z / all.sample as f64);
        let bound = |share: f64, z: f64| {
            let spread = z * ((share * (1.0 - share) + pull / 4.0) / size).sqrt();
            (share + pull / 2.0 + spread) / (1.0 + pull)
        };
        Some(Self {
            low: bound(all.low, -Z).clamp(0.0, all.low),
            high: bound(all.high, Z).clamp(all.high, 1.0),
            is_sample: true,
            ..all
        })
    }
}
