//! The explorer: random small fleets on the simulator, each from a seed, checked for safety and for convergence.

mod draw;
mod everything;
pub mod history;
mod pairs;
mod passes;
mod plot;
mod rollouts;

use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;

pub use self::everything::everything_at_once;
pub use self::plot::{Failure, Plot};
use crate::seeds::{self, Seeds};

/// One seed in this many also stands for a story of passes.
const PASSES_EVERY: u64 = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    seeds: Seeds,
    /// Cut each failing scenario down to what its failure needs, and save it in this folder for `sim`.
    #[arg(long)]
    out: Option<PathBuf>,
    /// Draw histories of clock faults, restores, rebuilds and copies of the issuer, in place of simulated fleets.
    #[arg(long, conflicts_with = "out")]
    histories: bool,
    /// Draw only stories of many classes, budgets and short contacts, and one for every seed.
    #[arg(long, conflicts_with = "histories")]
    passes: bool,
    /// Add staged and scheduled releases to each fleet or history.
    #[arg(long, conflicts_with = "passes")]
    rollouts: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (seeds, threads) = (args.seeds.range()?, args.seeds.threads()?);
    let failure_of = match (args.passes, args.rollouts) {
        (true, _) => failure_of_passes,
        (_, true) => failure_of_rollouts,
        _ => first_failure,
    };
    let save = |seed, failure: &Failure| {
        say(if args.passes || args.rollouts { format!("seed {seed}: {failure}") } else { describe(seed, failure) });
        let Some(out) = &args.out else { return };
        let Some((plot, failure)) = failure_of(seed) else { return };
        let (plot, failure) = plot.shrink(failure);
        match plot.scenario().and_then(|scenario| scenario.save(&out.join(seed.to_string()))) {
            Ok(path) => say(format!("seed {seed}, cut down in {}: {failure}", path.display())),
            Err(error) => eprintln!("seed {seed}: {error:#}"),
        }
    };
    let histories = if args.rollouts { rollout_histories } else { histories };
    let failures = match args.histories {
        true => histories(seeds, threads, &|seed, failure| say(format!("seed {seed}: {failure}"))),
        false => check_all(seeds, threads, &|seed| failure_of(seed).map(|(_, failure)| failure), &save),
    };
    say(format!("{} of {} seeds failed", failures.len(), args.seeds.count));
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// If nobody reads the output any more, the exit code still tells.
fn say(line: String) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// Runs the scenarios that a seed stands for, until one fails.
fn first_failure(seed: u64) -> Option<(Plot, Failure)> {
    let failure = draw::draw(seed).into_iter().find_map(|plot| plot.check().map(|failure| (plot, failure)));
    failure.or_else(|| seed.is_multiple_of(PASSES_EVERY).then(|| failure_of_passes(seed))?)
}

fn failure_of_passes(seed: u64) -> Option<(Plot, Failure)> {
    let plot = passes::draw(seed);
    plot.check().map(|failure| (plot, failure))
}

fn failure_of_rollouts(seed: u64) -> Option<(Plot, Failure)> {
    let plot = rollouts::draw(seed);
    plot.check().map(|failure| (plot, failure))
}

/// A failure, with the command that replays it.
pub fn describe(seed: u64, failure: &Failure) -> String {
    format!("seed {seed}: {failure}\n  replay: driftcast-lab explore --seed {seed} --out failures")
}

/// Checks every seed, telling `found` of each failure as it happens. Returns them all, by seed.
pub fn explore(seeds: Range<u64>, threads: usize, found: &(dyn Fn(u64, &Failure) + Sync)) -> Vec<(u64, Failure)> {
    check_all(seeds, threads, &|seed| first_failure(seed).map(|(_, failure)| failure), found)
}

/// As [`explore`], for the story of passes alone. Only every eighth seed has that among its scenarios there.
pub fn passes(seeds: Range<u64>, threads: usize, found: &(dyn Fn(u64, &Failure) + Sync)) -> Vec<(u64, Failure)> {
    check_all(seeds, threads, &|seed| failure_of_passes(seed).map(|(_, failure)| failure), found)
}

/// As [`explore`], for each seed's whole story with rollouts.
pub fn rollouts(seeds: Range<u64>, threads: usize, found: &(dyn Fn(u64, &Failure) + Sync)) -> Vec<(u64, Failure)> {
    check_all(seeds, threads, &|seed| failure_of_rollouts(seed).map(|(_, failure)| failure), found)
}

/// As [`explore`], for the [`history`] that each seed stands for. A failure names the steps that it needs.
pub fn histories(seeds: Range<u64>, threads: usize, found: &(dyn Fn(u64, &Failure) + Sync)) -> Vec<(u64, Failure)> {
    check_all(seeds, threads, &|seed| history::failure(history::draw(seed)), found)
}

/// As [`histories`], for each seed's history with rollouts.
pub fn rollout_histories(
    seeds: Range<u64>,
    threads: usize,
    found: &(dyn Fn(u64, &Failure) + Sync),
) -> Vec<(u64, Failure)> {
    check_all(seeds, threads, &|seed| history::failure(history::draw_rollouts(seed)), found)
}

fn check_all(
    seeds: Range<u64>,
    threads: usize,
    check: &(dyn Fn(u64) -> Option<Failure> + Sync),
    found: &(dyn Fn(u64, &Failure) + Sync),
) -> Vec<(u64, Failure)> {
    let check = |seed| check(seed).map(|failure| (seed, failure)).inspect(|(_, failure)| found(seed, failure));
    seeds::map(seeds, threads, check).into_iter().flatten().collect()
}
