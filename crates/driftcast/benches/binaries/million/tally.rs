//! When each truck reached what, and how long a goal took the trucks that it was for.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, RwLock};
use std::time::Instant;

use driftcast_core::{ClassName, Version};

/// A bundle that was published: the number of its class, and its place among that class's bundles. The place of
/// a [list's](driftcast_core::patch::list) file is its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bundle {
    pub class: u16,
    pub place: u64,
}

impl Bundle {
    /// It stands for a gateway's first answer.
    pub const ADMISSION: Self = Self { class: u16::MAX, place: 0 };
}

#[derive(Default)]
pub struct Tally {
    published: RwLock<BTreeMap<[u8; 32], Bundle>>,
    /// The numbers of the classes whose files the issuer makes by itself, and the hash that each version was seen with.
    lists: RwLock<BTreeMap<ClassName, u16>>,
    pub list_files: Mutex<BTreeMap<Bundle, [u8; 32]>>,
    pub arrivals: Mutex<Vec<(Instant, u32, Bundle)>>,
    /// A light truck that has not reached a goal, and whose thread should print its state.
    pub straggler: AtomicU32,
    /// Bytes that the issuer did not sign, and bundles that it did not publish.
    pub wrong: AtomicU64,
    /// The bytes of symbols that light trucks needed.
    pub useful_bytes: AtomicU64,
}

impl Tally {
    pub fn announce(&self, sha256: [u8; 32], bundle: Bundle) {
        self.published.write().unwrap().insert(sha256, bundle);
    }

    pub fn announce_list(&self, class: ClassName, number: u16) {
        self.lists.write().unwrap().insert(class, number);
    }

    /// The same as [`Self::bundle_of`], for any class. A list's version counts as wrong if it is seen with two hashes.
    pub fn bundle_at(&self, class: &ClassName, version: Version, sha256: &[u8; 32]) -> Option<Bundle> {
        let Some(&class) = self.lists.read().unwrap().get(class) else { return self.bundle_of(sha256) };
        let bundle = Bundle { class, place: version.0 };
        let is_same = self.list_files.lock().unwrap().entry(bundle).or_insert(*sha256) == sha256;
        self.wrong.fetch_add((!is_same).into(), Relaxed);
        is_same.then_some(bundle)
    }

    /// A hash that was never published counts as wrong.
    pub fn bundle_of(&self, sha256: &[u8; 32]) -> Option<Bundle> {
        let bundle = self.published.read().unwrap().get(sha256).copied();
        self.wrong.fetch_add(bundle.is_none().into(), Relaxed);
        bundle
    }

    /// Each arrival has the number of its truck.
    pub fn note(&self, arrivals: impl IntoIterator<Item = (u32, Bundle)>) {
        let mut arrivals = arrivals.into_iter().peekable();
        if arrivals.peek().is_some() {
            let (mut all, now) = (self.arrivals.lock().unwrap(), Instant::now());
            all.extend(arrivals.map(|(truck, bundle)| (now, truck, bundle)));
        }
    }
}

/// Some bundles, which a truck has reached once it has each of them or a later one.
pub struct Goal {
    started: Instant,
    bundles: Vec<Bundle>,
    /// For each truck, a bit for each bundle that it still lacks.
    lacked: Vec<u8>,
    /// The real trucks have the numbers before this.
    first_light: u32,
    /// How many of the tally's arrivals have been read.
    read: usize,
    /// The seconds that light trucks and real ones have taken, and how many there are of each.
    times_s: [Vec<f64>; 2],
    counts: [usize; 2],
}

/// The seconds until half of some trucks had reached a goal, 90%, 99% and all. They are infinite if that never came.
pub struct Score {
    pub times_s: [f64; 4],
    pub missing: usize,
}

impl Goal {
    /// Call it before the bundles are published. `is_for` has a flag for each truck.
    pub fn new(tally: &Tally, bundles: &[Bundle], is_for: impl Iterator<Item = bool>, first_light: u32) -> Self {
        let lacked = Vec::from_iter(is_for.map(|is_for| u8::from(is_for) * ((1 << bundles.len()) - 1)));
        let (real, light) = lacked.split_at(first_light as usize);
        let counts = [light, real].map(|lacked| lacked.iter().filter(|bits| **bits != 0).count());
        let (read, started) = (tally.arrivals.lock().unwrap().len(), Instant::now());
        Self { started, bundles: bundles.to_vec(), lacked, first_light, read, times_s: Default::default(), counts }
    }

    pub fn elapsed_s(&self) -> f64 {
        self.started.elapsed().as_secs_f64()
    }

    /// Reads what has arrived, and returns the share of its trucks that have reached it.
    pub fn follow(&mut self, tally: &Tally) -> f64 {
        // The load waits for the lock, so it is held only for a copy of a few.
        while let new @ [_, ..] =
            &Vec::from_iter(tally.arrivals.lock().unwrap()[self.read..].iter().take(1 << 14).copied())[..]
        {
            self.read += new.len();
            for &(at, truck, bundle) in new {
                let is_met = |it: &Bundle| it.class == bundle.class && it.place <= bundle.place;
                let (met, lacked) = (self.bundles.iter().position(is_met), &mut self.lacked[truck as usize]);
                if let Some(bit) = met.map(|place| 1 << place).filter(|bit| *lacked & bit != 0) {
                    *lacked &= !bit;
                    let time_s = at.saturating_duration_since(self.started).as_secs_f64();
                    self.times_s[usize::from(truck < self.first_light)].extend((*lacked == 0).then_some(time_s));
                }
            }
        }
        self.times_s.iter().map(Vec::len).sum::<usize>() as f64 / self.trucks() as f64
    }

    /// The light trucks that have yet to reach it.
    pub fn stragglers(&self) -> impl Iterator<Item = u32> {
        (self.first_light..self.lacked.len() as u32).filter(|truck| self.lacked[*truck as usize] != 0)
    }

    pub fn trucks(&self) -> usize {
        self.counts.iter().sum()
    }

    /// Of the light trucks, and of the real ones.
    pub fn scores(&self) -> [Score; 2] {
        [0, 1].map(|kind| Score::of(&self.times_s[kind], self.counts[kind]))
    }
}

impl Score {
    /// Of so many trucks, some of which have taken these rising times.
    pub fn of(times_s: &[f64], count: usize) -> Self {
        let until = |percent: usize| times_s.get((percent * count).div_ceil(100).max(1) - 1).copied();
        Self { times_s: [50, 90, 99, 100].map(|it| until(it).unwrap_or(f64::INFINITY)), missing: count - times_s.len() }
    }
}

impl std::fmt::Display for Score {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [half, ninety, most, all] = self.times_s;
        write!(f, "{half:.2}/{ninety:.2}/{most:.2}/")?;
        if self.missing == 0 { write!(f, "{all:.1}") } else { write!(f, "{} lack it", self.missing) }
    }
}
