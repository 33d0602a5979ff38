//! What the commands that try many random scenarios share: their options, their threads and their dice.

use std::num::NonZeroUsize;
use std::ops::{Deref, DerefMut, Range, RangeInclusive};
use std::sync::Mutex;

use anyhow::{Context, Result};
use fastrand::Rng;

use crate::locked;

/// Which seeds to run.
#[derive(clap::Args)]
pub struct Seeds {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    pub count: u64,
    /// How many seeds to run at once. The default is one for each core.
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

impl Seeds {
    pub fn range(&self) -> Result<Range<u64>> {
        Ok(self.seed..self.seed.checked_add(self.count).context("the last seed is over 2^64")?)
    }

    pub fn threads(&self) -> Result<usize> {
        Ok(self.threads.map_or_else(std::thread::available_parallelism, Ok)?.get())
    }
}

/// Calls `run` with each seed, and returns the results in the seeds' order.
pub fn map<T: Send>(seeds: Range<u64>, threads: usize, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let (seeds, results) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    // Plain threads, because a run uses rayon itself and must not be interleaved with another.
    std::thread::scope(|scope| {
        for _ in 0..threads.max(1) {
            scope.spawn(|| {
                for seed in std::iter::from_fn(|| locked(&seeds).next()) {
                    let result = run(seed);
                    locked(&results).push((seed, result));
                }
            });
        }
    });
    let mut results = std::mem::take(&mut *locked(&results));
    results.sort_by_key(|(seed, _)| *seed);
    results.into_iter().map(|(_, result)| result).collect()
}

/// A random source with the draws that scenarios need.
pub struct Dice(pub Rng);

impl Dice {
    pub fn uniform(&mut self, range: RangeInclusive<f64>) -> f64 {
        range.start() + (range.end() - range.start()) * self.f64()
    }

    pub fn log_uniform(&mut self, range: RangeInclusive<f64>) -> f64 {
        range.start() * (range.end() / range.start()).powf(self.f64())
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.u32(..count) == 0
    }

    /// One of the choices, of which there must be some.
    pub fn pick<T>(&mut self, choices: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>) -> T {
        self.choice(choices).expect("there is a choice")
    }
}

impl Deref for Dice {
    type Target = Rng;

    fn deref(&self) -> &Rng {
        &self.0
    }
}

impl DerefMut for Dice {
    fn deref_mut(&mut self) -> &mut Rng {
        &mut self.0
    }
}

/// Down to thousandths, which keeps a saved scenario readable.
pub fn round(number: f64) -> f64 {
    (number * 1e3).floor() / 1e3
}

/// The length of one line of an [`id_list`].
pub const ID_LINE_BYTES: usize = 33;

/// A revocation list: the ids in order, in lines of hex.
pub fn id_list(ids: &[u128]) -> Vec<u8> {
    let mut sorted = ids.to_vec();
    sorted.sort_unstable();
    sorted.iter().flat_map(|id| format!("{id:032x}\n").into_bytes()).collect()
}
