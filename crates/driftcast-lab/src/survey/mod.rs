//! The survey: realistic fleets, each drawn from a seed, and how far they fall short of the ideal relay.

mod draft;
mod feeds;
mod places;

use std::fmt;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use self::draft::Draft;
pub use self::places::Setting;
use crate::scenario::{Scenario, seconds};
use crate::score::{self, ALLOWANCE, Promise, Scores, Summary};
use crate::seeds::{self, Seeds};
use crate::sim;

/// A fleet is near its limit if its C99, less some slack, is at most this many times the ideal relay's: for the urgent
/// releases together, and for each ordinary one.
const MAX_URGENT_RATIO: f64 = 2.0;
const MAX_ORDINARY_RATIO: f64 = 3.0;
/// The slack is the longer of this time, and this many frames of the slowest link. It pays for finding a neighbour, and
/// for runs of losses.
const SLACK_S: f64 = 2.0;
const SLACK_FRAMES: u64 = 10;
/// The survey passes if this share of fleets is near its limit, and none breaks a promise.
const MIN_PERCENT_NEAR: usize = 95;

/// Simulate realistic fleets, each drawn from a seed, and compare them with the ideal relay.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    seeds: Seeds,
    /// Skip the seeds whose fleets are in other places.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Setting>,
    /// Run nothing, and write each seed's scenario to FOLDER/SEED, for `sim`.
    #[arg(long, value_name = "FOLDER")]
    save: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let is_chosen = |seed: &u64| args.only.is_empty() || args.only.contains(&place_of(*seed));
    let mut out = std::io::stdout();
    if let Some(folder) = &args.save {
        for seed in args.seeds.range()?.filter(is_chosen) {
            writeln!(out, "{}", draw(seed)?.0.save(&folder.join(seed.to_string()))?.display())?;
        }
        return Ok(ExitCode::SUCCESS);
    }
    writeln!(out, "{:13} {:>25} {:>25}", "", "urgent releases", "worst ordinary release")?;
    let columns = format!(" {:>7} {:>8} {:>8}", "ratio", "C99", "limit");
    writeln!(out, "{:>6} {:6}{columns}{columns} {:>6}  fleet", "seed", "result", "took")?;
    let rate_aloud = |seed| -> Result<Rating> {
        let rating = rate(seed)?;
        writeln!(std::io::stdout(), "{rating}")?;
        Ok(rating)
    };
    let ratings = seeds::map(args.seeds.range()?, args.seeds.threads()?, |it| is_chosen(&it).then(|| rate_aloud(it)));
    let ratings: Vec<_> = ratings.into_iter().flatten().collect::<Result<_>>()?;
    for place in Setting::ALL {
        let here: Vec<_> = ratings.iter().filter(|rating| place_of(rating.seed) == place).collect();
        let near = here.iter().filter(|rating| rating.is_near()).count();
        if !here.is_empty() {
            writeln!(out, "{place:?}: {near} of {} near the limit", here.len())?;
        }
    }
    let (count, near) = (ratings.len(), ratings.iter().filter(|rating| rating.is_near()).count());
    let broken = ratings.iter().filter(|rating| rating.broken.is_some()).count();
    let passes = count > 0 && broken == 0 && near * 100 >= count * MIN_PERCENT_NEAR;
    writeln!(
        out,
        "{}: {broken} of {count} fleets break a promise, and {near} are near the limit ({MIN_PERCENT_NEAR}% must)",
        if passes { "PASS" } else { "FAIL" }
    )?;
    Ok(ExitCode::from(u8::from(!passes)))
}

/// The places take turns, so that any run of seeds has its share of each.
fn place_of(seed: u64) -> Setting {
    Setting::ALL[(seed % Setting::ALL.len() as u64) as usize]
}

/// A seed's scenario, and its place and traits in words.
pub fn draw(seed: u64) -> Result<(Scenario, String)> {
    let (mut draft, place) = (Draft::new(seed), place_of(seed));
    place.draw(&mut draft);
    draft.crashes();
    draft.liars();
    let traits = Vec::from_iter(draft.traits.iter().map(String::as_str)).join(" ");
    Ok((draft.scenario()?, format!("{place:?} {traits}")))
}

/// How one seed's fleet did.
pub struct Rating {
    pub seed: u64,
    pub urgent: Shortfall,
    pub ordinary: Option<Shortfall>,
    /// The first broken promise, or why the run failed.
    pub broken: Option<String>,
    description: String,
    took: Duration,
}

/// A C99 beside the ideal relay's.
#[derive(Clone, Copy)]
pub struct Shortfall {
    /// C99 less the slack, over the limit. It is infinite if no device was eligible, so that nothing passes untested.
    pub ratio: f64,
    c99_s: f64,
    limit_s: f64,
}

/// Draws a seed's fleet, runs it and compares it with the ideal relay.
pub fn rate(seed: u64) -> Result<Rating> {
    let began = Instant::now();
    let (scenario, description) = draw(seed).with_context(|| format!("cannot draw seed {seed}"))?;
    let scenario = Arc::new(scenario);
    let (events, crash) =
        match sim::run(scenario.clone(), &sim::Options { stops_early: true, ..sim::Options::default() }) {
            Ok(events) => (events, None),
            Err(error) => (Vec::new(), Some(format!("{error:#}"))),
        };
    let scores = score::judge_with_limit(&scenario, events.into_iter().map(Ok))?.scores;
    let frame_us = scenario.links.iter().map(|link| link.airtime_us(link.mtu)).max().unwrap_or(0);
    let shortfall = |summary: &Summary| Shortfall::of(summary, SLACK_S.max(seconds(SLACK_FRAMES * frame_us)));
    let ordinary = scores.releases.iter().filter(|release| !release.urgent).map(|release| &release.scores["all"]);
    let ordinary =
        ordinary.filter(|summary| summary.eligible > 0).map(shortfall).max_by(|a, b| a.ratio.total_cmp(&b.ratio));
    let broken = crash.or_else(|| broken_promise(&scores));
    Ok(Rating { seed, urgent: shortfall(&scores.urgent["all"]), ordinary, broken, description, took: began.elapsed() })
}

/// Reach counts only for releases that the ideal relay delivers with half of the time to spare.
fn broken_promise(scores: &Scores) -> Option<String> {
    let mut others = scores.promises.iter().filter(|(promise, _)| **promise != Promise::Reach);
    let other =
        others.find_map(|(promise, verdict)| Some(format!("{}: {}", promise.name(), verdict.examples.first()?)));
    other.or_else(|| {
        scores.releases.iter().find_map(|release| {
            let Summary { eligible, missed, c99_limit, .. } = release.scores["all"];
            let is_within_reach = c99_limit.0.is_some_and(|limit_s| limit_s <= score::seconds(ALLOWANCE / 2));
            let (bundle, class) = (release.bundle, &release.class);
            (is_within_reach && missed * 100 > eligible).then(|| {
                format!("reach: bundle {bundle} of {class} missed {missed} of {eligible}; limit {c99_limit} s")
            })
        })
    })
}

impl Shortfall {
    fn of(summary: &Summary, slack_s: f64) -> Self {
        let (c99_s, limit_s) = (summary.c99.0.unwrap_or(f64::INFINITY), summary.c99_limit.0.unwrap_or(0.0));
        // What the ideal relay never delivers is no shortfall.
        let ratio = if c99_s <= slack_s || limit_s.is_infinite() { 0.0 } else { (c99_s - slack_s) / limit_s };
        Self { ratio, c99_s, limit_s }
    }
}

impl Rating {
    pub fn is_near(&self) -> bool {
        self.urgent.ratio <= MAX_URGENT_RATIO && self.ordinary.is_none_or(|it| it.ratio <= MAX_ORDINARY_RATIO)
    }
}

impl fmt::Display for Rating {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let speed = if self.is_near() { "near" } else { "slow" };
        write!(f, "{:6} {:6}", self.seed, if self.broken.is_some() { "BROKEN" } else { speed })?;
        for shortfall in [Some(self.urgent), self.ordinary] {
            match shortfall {
                Some(Shortfall { ratio, c99_s, limit_s }) => write!(f, " {ratio:7.1} {c99_s:8.2} {limit_s:8.2}")?,
                None => write!(f, " {0:>7} {0:>8} {0:>8}", "-")?,
            }
        }
        write!(f, " {:6.1}  {}", self.took.as_secs_f64(), self.description)?;
        self.broken.iter().try_for_each(|broken| write!(f, "; {}", broken.replace('\n', " ")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_stands_for_one_scenario_in_which_the_ideal_relay_is_scored() {
        for seed in 0..10 {
            let (scenario, again) = (draw(seed).unwrap().0, draw(seed).unwrap().0);
            assert_eq!(scenario.spec, again.spec);
            let scores = score::judge_with_limit(&scenario, []).unwrap().scores;
            assert!(scores.urgent["all"].c99_limit.0.is_some_and(f64::is_finite), "seed {seed}");
        }
    }

    #[test]
    fn stopping_early_changes_no_score() {
        for seed in [80_018, 80_025, 80_036, 80_047] {
            let scenario = Arc::new(draw(seed).unwrap().0);
            let [(early, fewer_bytes), (whole, bytes)] = [true, false].map(|stops_early| {
                let events = sim::run(scenario.clone(), &sim::Options { stops_early, ..Default::default() }).unwrap();
                let scores = score::judge(&scenario, events.into_iter().map(Ok)).unwrap().scores;
                (serde_json::json!((scores.promises, scores.releases)), scores.issuer_sent_bytes.values().sum::<u64>())
            });
            assert!(early == whole && fewer_bytes < bytes, "seed {seed}");
        }
    }

    #[test]
    fn the_ratio_is_taken_after_the_slack_and_an_untested_fleet_fails() {
        let ratio = |c99, limit| {
            let (c99, c99_limit) = (score::Percentile(c99), score::Percentile(limit));
            Shortfall::of(&Summary { c99, c99_limit, ..Summary::of([].iter()) }, 2.0).ratio
        };
        assert_eq!([ratio(Some(8.0), Some(3.0)), ratio(Some(1.9), Some(0.01))], [2.0, 0.0]);
        assert_eq!([ratio(None, Some(3.0)), ratio(None, None)], [f64::INFINITY; 2]);
    }
}
