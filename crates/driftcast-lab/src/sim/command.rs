//! `driftcast-lab sim`: runs a scenario file, shows progress, and writes the record.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::fuse::Crashes;
use super::{Options, run_despite_crashes};
use crate::record::{self, AS_RUN_FILE, RECORD_FILE};
use crate::scenario::{Scenario, Spec, micros, seconds};
use crate::score;

#[derive(clap::Args)]
pub struct Args {
    /// The scenario's TOML file.
    scenario: PathBuf,
    /// The folder for the record, events.jsonl.
    #[arg(long)]
    out: PathBuf,
    /// How many threads to use. The record is the same for any number. [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Print this device's frames, tasks and events to standard error.
    #[arg(long, value_name = "DEVICE")]
    trace: Option<String>,
    /// Only write the record.
    #[arg(long)]
    no_score: bool,
    /// Skip to the end once every device has all its bundles. The scores are the same, but not the bytes sent.
    #[arg(long)]
    stop_early: bool,
    /// After this many seconds of real time, finish the work that is planned (at most 27 simulated minutes) and end the run.
    /// The record is then scored by as-run.toml, which is written beside it.
    #[arg(long, value_name = "SECONDS")]
    stop_after: Option<u32>,
    /// Share nothing between devices. This is far slower, and gives the same record.
    #[arg(long)]
    no_shortcuts: bool,
    /// Also make the beacons that nobody can hear, which are otherwise counted. This is slower, and acts like another seed.
    // It is off because it costs a third more time. Turn it on to check a change to what a lone device does. See
    // `journal/the-whole-day.md`.
    #[arg(long)]
    every_beacon: bool,
    /// Group the devices afresh for each window of this many seconds. Only speed depends on it.
    #[arg(long, default_value_t = seconds(Options::default().window_us), hide_short_help = true)]
    window_s: f64,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let began = Instant::now();
    let scenario = Arc::new(Scenario::load(&args.scenario)?);
    scenario.warn_of_unknown_keys(&args.scenario);
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let options = Options {
        threads,
        stops_early: args.stop_early,
        counts_beacons: !args.every_beacon,
        deadline: args.stop_after.map(|seconds| began + Duration::from_secs(seconds.into())),
        shortcuts: !args.no_shortcuts,
        window_us: micros(args.window_s).context("--window-s")?,
        trace: args.trace.as_ref().map(|name| scenario.roster.id(name)).transpose().context("--trace")?,
    };
    std::fs::create_dir_all(&args.out).with_context(|| format!("cannot create {}", args.out.display()))?;
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;

    let mut progress = Progress::new(scenario.duration_us, options.trace.is_none() && std::io::stderr().is_terminal());
    let crashes = Crashes::default();
    let outcome =
        run_despite_crashes(scenario.clone(), &options, &crashes, &mut |reached_us| progress.show(reached_us));
    progress.clear();
    let (run, path) = (outcome?, args.out.join(RECORD_FILE));
    record::write(&path, &run.events)?;
    let (devices, simulated) = (scenario.roster.count() - 1, clock(seconds(run.end_us)));
    let took_s = began.elapsed().as_secs_f64();
    println!("Simulated {devices} devices for {simulated} in {took_s:.1} s. The record is {}", path.display());
    let end_us = run.end_us;
    drop(run);
    let scenario =
        if end_us < scenario.duration_us { Arc::new(cut_short(&scenario, end_us, &args)?) } else { scenario };
    crashes.check()?;
    if args.no_score { Ok(ExitCode::SUCCESS) } else { score::print(&scenario, &path) }
}

/// Writes the part of the scenario that ran.
fn cut_short(scenario: &Scenario, end_us: u64, args: &Args) -> Result<Scenario> {
    let mut spec = Spec { duration_s: seconds(end_us), ..scenario.spec.clone() };
    spec.make_paths_absolute(&args.scenario)?;
    let path = args.out.join(AS_RUN_FILE);
    spec.write(&path)?;
    println!("The time was up, so score the record by {}", path.display());
    Scenario::load(&path)
}

struct Progress {
    duration_us: u64,
    /// Whether one line is rewritten, as on a terminal.
    in_place: bool,
    /// When virtual time began to pass.
    began: Option<Instant>,
    shown: Instant,
}

impl Progress {
    fn new(duration_us: u64, in_place: bool) -> Self {
        Self { duration_us, in_place, began: None, shown: Instant::now() }
    }

    fn show(&mut self, reached_us: u64) {
        let began = *self.began.get_or_insert_with(Instant::now);
        if reached_us == 0 || self.shown.elapsed() < Duration::from_millis(if self.in_place { 500 } else { 20_000 }) {
            return;
        }
        self.shown = Instant::now();
        let share = reached_us as f64 / self.duration_us as f64;
        let (reached, duration) = (clock(seconds(reached_us)), clock(seconds(self.duration_us)));
        let left = clock(began.elapsed().as_secs_f64() * (1.0 - share) / share);
        self.clear();
        let end = if self.in_place { "" } else { "\n" };
        eprint!("{reached} of {duration} simulated ({:.0}%), about {left} left{end}", share * 100.0);
    }

    fn clear(&self) {
        if self.in_place {
            eprint!("\r\x1b[K");
        }
    }
}

fn clock(seconds: f64) -> String {
    let whole = seconds.round() as u64;
    format!("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60)
}
