//! The explorer: random small fleets on the simulator, each from a seed, checked for safety and for convergence.

mod draw;
mod everything;
mod pairs;
mod plan;

use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};

pub use self::everything::everything_at_once;
pub use self::plan::{Failure, Plan};
use crate::locked;

#[derive(clap::Args)]
pub struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many seeds to run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Cut each failing scenario down to what its failure needs, and save it in this folder for `sim`.
    #[arg(long)]
    out: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let end = args.seed.checked_add(args.count).context("the last seed is over 2^64")?;
    let threads = args.threads.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
    let failures = explore(args.seed..end, threads, &|seed, failure| {
        say(describe(seed, failure));
        let Some(out) = &args.out else { return };
        let Some((plan, failure)) = first_failure(seed) else { return };
        let (plan, failure) = plan.shrink(failure);
        match plan.scenario().and_then(|scenario| scenario.save(&out.join(seed.to_string()))) {
            Ok(path) => say(format!("seed {seed}, cut down in {}: {failure}", path.display())),
            Err(error) => eprintln!("seed {seed}: {error:#}"),
        }
    });
    say(format!("{} of {} seeds failed", failures.len(), args.count));
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// If nobody reads the output any more, the exit code still tells.
fn say(line: String) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// Runs the scenarios that a seed stands for, until one fails.
fn first_failure(seed: u64) -> Option<(Plan, Failure)> {
    draw::draw(seed).into_iter().find_map(|plan| plan.check().map(|failure| (plan, failure)))
}

/// A failure, with the command that replays it.
pub fn describe(seed: u64, failure: &Failure) -> String {
    format!("seed {seed}: {failure}\n  replay: driftcast-lab explore --seed {seed} --out failures")
}

/// Checks every seed, telling `found` of each failure as it happens. Returns them all, by seed.
pub fn explore(seeds: Range<u64>, threads: usize, found: &(dyn Fn(u64, &Failure) + Sync)) -> Vec<(u64, Failure)> {
    let (taken, failures) = (AtomicU64::new(0), Mutex::new(Vec::new()));
    let next_seed = || seeds.clone().nth(taken.fetch_add(1, Ordering::Relaxed) as usize);
    // Plain threads, because a run uses rayon itself and must not be interleaved with another.
    std::thread::scope(|scope| {
        for _ in 0..threads.max(1) {
            scope.spawn(|| {
                for seed in std::iter::from_fn(next_seed) {
                    let Some((_, failure)) = first_failure(seed) else { continue };
                    found(seed, &failure);
                    locked(&failures).push((seed, failure));
                }
            });
        }
    });
    let mut failures = std::mem::take(&mut *locked(&failures));
    failures.sort_by_key(|(seed, _)| *seed);
    failures
}
