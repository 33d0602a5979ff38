//! Checks a run's record against its scenario, and scores it.
//!
//! This is a second implementation of `bench/referee.py`, fast enough for a whole fleet's day, and a test keeps the two
//! in step. They may differ in one diagnostic: `link_limited` uses Driftcast's compression instead of xz, and bounds
//! a link's capacity over the whole contact instead of slice by slice.

mod audit;
mod flood;
mod hearing;
mod ideal;
mod ledger;
mod lists;
mod outcome;
mod rollouts;
mod stays;
mod summary;
#[cfg(test)]
pub(crate) mod tests;
mod traffic;
mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use rayon::prelude::*;

use self::audit::Conduct;
use self::ledger::Ledger;
pub use self::outcome::Outcome;
use self::summary::Findings;
pub use self::summary::{Groups, ListScores, Percentile, Promise, ReleaseScores, Scores, StageTerms, Summary, Verdict};
pub use self::traffic::DailyBytes;
use self::world::{Signing, World};
use crate::record::{self, Event, RECORD_FILE, Totals};
use crate::scenario::{DeviceId, Scenario};

/// Microseconds. Signed, because a real fleet's clocks may put an event just before the start.
pub type Time = i64;
pub const NEVER: Time = 1 << 61;
const SECOND: Time = 1_000_000;
/// The holder contact after which a device must have the release.
pub const ALLOWANCE: Time = 600 * SECOND;
/// Clock skew between the machines of a real fleet.
const EARLY_SLACK: Time = SECOND / 2;
/// How far a harness may miss a scheduled moment.
const LATE_SLACK: Time = 5 * SECOND;

pub fn seconds(time: Time) -> f64 {
    if time >= NEVER { f64::INFINITY } else { time as f64 / 1e6 }
}

/// Check the promises and compute the scores of a finished run.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario's TOML file.
    scenario: PathBuf,
    /// The run's folder, or its events.jsonl.
    record: PathBuf,
    /// Print the scores as one line of JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let scenario = Scenario::load(&args.scenario)?;
    if !args.json {
        return print(&scenario, &args.record);
    }
    let scores = judge_file(&scenario, &args.record)?.scores;
    writeln!(std::io::stdout(), "{}", serde_json::to_string(&scores)?)?;
    Ok(scores.exit_code())
}

/// Prints the scores and verdicts of a run, given its folder or record. The code is 1 if a promise is broken.
pub fn print(scenario: &Scenario, record: &Path) -> Result<ExitCode> {
    let scores = judge_file(scenario, record)?.scores;
    write!(std::io::stdout(), "{scores}")?;
    Ok(scores.exit_code())
}

/// The scores, and the figures for each device that they sum up.
pub struct Judgement {
    pub scores: Scores,
    /// For each of `scores.releases`, what happened on each device that takes its class.
    pub outcomes: Vec<Vec<Outcome>>,
    /// Of honest devices, the issuer included.
    pub totals: BTreeMap<DeviceId, Totals>,
}

/// Judges a record, or the one in a run's folder.
pub fn judge_file(scenario: &Scenario, record: &Path) -> Result<Judgement> {
    judge_with_limit(scenario, record::read(&record_file(record))?)
}

pub fn record_file(record: &Path) -> PathBuf {
    if record.is_dir() { record.join(RECORD_FILE) } else { record.to_owned() }
}

/// Judges events in any order. One that could not be parsed breaks the `record` promise.
pub fn judge(scenario: &Scenario, events: impl IntoIterator<Item = Result<Event>>) -> Result<Judgement> {
    judge_beside(&World::new(scenario)?, events, None)
}

/// As [`judge`], and works out the ideal relay's contact too. That takes as long as making the scenario's patches.
pub fn judge_with_limit(scenario: &Scenario, events: impl IntoIterator<Item = Result<Event>>) -> Result<Judgement> {
    let world = World::new(scenario)?;
    judge_beside(&world, events, Some(&ideal::conducts(&world)?))
}

fn judge_beside(
    world: &World,
    events: impl IntoIterator<Item = Result<Event>>,
    ideal: Option<&[Conduct]>,
) -> Result<Judgement> {
    let (scenario, mut findings) = (world.scenario, Findings::default());
    let mut stories = Vec::from_iter(scenario.lists.iter().map(|_| lists::Story::default()));
    let events = events.into_iter().filter_map(|it| it.and_then(|it| lists::take(world, &mut stories, it)).transpose());
    let ledger = Ledger::read(world, events, &mut findings)?;
    ledger.check_publications(world, &mut findings);
    let conducts = audit::check_devices(world, &ledger, &mut findings);
    audit::check_totals(world, &ledger, &mut findings);

    let judged: Vec<_> = Vec::from_iter(world.places())
        .into_par_iter()
        .filter(|place| scenario.bundles[place.bundle].at_us.is_some())
        .map(|place| {
            let (mut outcomes, found) = outcome::judge_release(world, &ledger.rollouts, place, &conducts)?;
            if let Some(ideal) = ideal.filter(|_| world.stage(place).is_none()) {
                let limits = outcome::judge_release(world, &ledger.rollouts, place, ideal)?.0.unwrap_or_default();
                for (outcome, limit) in outcomes.iter_mut().flatten().zip(limits) {
                    outcome.contact_limit = limit.eligible.then_some(limit.contact);
                }
            }
            Ok((place, (outcomes, found)))
        })
        .collect::<Result<_>>()?;
    let (mut releases, mut outcomes) = (Vec::new(), Vec::new());
    for (place @ Signing { bundle, promotion }, (outcome, found)) in judged {
        findings.absorb(found);
        let Some(outcome) = outcome else { continue };
        let scores = summarise(scenario, outcome.iter());
        let Summary { eligible, missed, link_limited, .. } = scores["all"];
        if missed * 100 > eligible {
            findings.fail(
                Promise::Reach,
                format!("bundle {bundle} missed {missed} of {eligible} ({link_limited} link-limited)"),
            );
        }
        findings.note("releases with no eligible device", usize::from(eligible == 0));
        let (listed, facts) = (&scenario.bundles[bundle], &world.bundles[bundle]);
        let (class, urgent) = (listed.class.clone(), listed.urgent);
        releases.push(ReleaseScores {
            bundle,
            class,
            bytes: facts.len,
            urgent,
            published_s: seconds(world.due(place)),
            stage: world.stage(place).map(|stage| StageTerms {
                promotion,
                audience: stage.audience.to_string(),
                not_before_s: listed.not_before_us().map(|date_us| seconds(date_us as Time)),
            }),
            scores,
        });
        outcomes.push(outcome);
    }

    let urgent = releases.iter().zip(&outcomes).filter(|(release, _)| release.urgent).flat_map(|(_, outcome)| outcome);
    let listed =
        scenario.lists.iter().zip(stories).map(|(list, story)| (list, story.judge(world, list, &mut findings)));
    let listed = Vec::from_iter(listed);
    let urgent = summarise(scenario, urgent.chain(listed.iter().flat_map(|(_, all)| all).flatten()));
    let lists = listed.iter().map(|(list, all)| ListScores {
        class: list.class.to_string(),
        additions: all.len(),
        scores: summarise(scenario, all.iter().flatten()),
    });
    let scores = Scores::new(scenario, findings, releases, lists.collect(), urgent, &ledger.totals);
    Ok(Judgement { scores, outcomes, totals: ledger.totals })
}

/// Scores for `all` devices, and for each kind in the fleet.
fn summarise<'a>(scenario: &Scenario, outcomes: impl Iterator<Item = &'a Outcome> + Clone) -> Groups {
    let kinds: BTreeSet<_> =
        scenario.spec.devices.iter().filter(|group| group.count > 0).map(|group| group.kind).collect();
    let of_kind = |kind| Summary::of(outcomes.clone().filter(move |outcome| outcome.kind == kind));
    kinds.into_iter().map(|kind| (kind.name(), of_kind(kind))).chain([("all", Summary::of(outcomes.clone()))]).collect()
}
