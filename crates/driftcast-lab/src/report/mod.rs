//! `driftcast-lab report`: one self-contained HTML page about a run. It has no scripts and fetches nothing.

mod chart;
#[cfg(test)]
mod tests;
mod traffic;

use std::path::PathBuf;

use anyhow::{Context, Result};
use maud::{DOCTYPE, Markup, PreEscaped, html};

use self::chart::{Chart, Curve};
use crate::scenario::Scenario;
use crate::score::{self, ALLOWANCE, Judgement, NEVER, Outcome, Percentile, Promise, Scores, Summary, Time};

/// Write a run's scores, charts and verdicts as one HTML page.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario's TOML file.
    scenario: PathBuf,
    /// The run's folder, or its events.jsonl.
    record: PathBuf,
    /// The page to write. The default is report.html beside the record.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let scenario = Scenario::load(&args.scenario)?;
    let judgement = score::judge_file(&scenario, &args.record)?;
    let out = args.out.unwrap_or_else(|| score::record_file(&args.record).with_file_name("report.html"));
    std::fs::write(&out, page(&scenario, &judgement).into_string())
        .with_context(|| format!("cannot write {}", out.display()))?;
    println!("wrote {}", out.display());
    Ok(())
}

fn page(scenario: &Scenario, judgement: &Judgement) -> Markup {
    let scores = &judgement.scores;
    let any_urgent = scores.releases.iter().any(|release| release.urgent);
    let shown = scores.releases.iter().zip(&judgement.outcomes).filter(|(release, _)| release.urgent || !any_urgent);
    let outcomes: Vec<&Outcome> = shown.flat_map(|(_, outcomes)| outcomes).collect();
    let pooled = Summary::of(outcomes.iter().copied());
    let hostile = scenario.roster.ids().filter(|&device| !scenario.is_honest(device)).count();
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (scores.scenario) " · Driftcast" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                header {
                    h1 { (scores.scenario) }
                    @if !scores.ok { span.badge.broken { "A promise is broken" } }
                    @else if scores.tests(Promise::Reach) { span.badge.holds { "All promises hold" } }
                    @else { span.badge.muted { "Delivery is untested: no device had 10 min of contact" } }
                }
                p.muted {
                    "Devices: " (count(scenario.roster.count() as f64 - 1.0))
                    ", of which " (count(hostile as f64)) " hostile. "
                    "Releases: " (scores.releases.len()) " in " (duration(scenario.spec.duration_s)) ". "
                    "The headline figures and charts pool "
                    (if any_urgent { "the urgent ones" } else { "them all" })
                    ", and count each honest device once for each."
                }
                div.tiles {
                    (tile(&pooled.coverage_text(), "of the whole fleet was reached"))
                    (tile(&count(pooled.never_reached as f64), &never_reached(&outcomes)))
                    (time_to_reach(&outcomes, 50))
                    (time_to_reach(&outcomes, 99))
                }
                @let eligible = format!("of the {} with 10 min of contact", count(pooled.eligible as f64));
                div.tiles {
                    (tile(&pooled.reach_text(), &format!("{eligible} had it by then")))
                    (tile(&percentile(pooled.c99), &format!("of contact sufficed for 99% {eligible}")))
                    (tile(&percentile(pooled.c99_limit), "is what an ideal relay would need for that"))
                }
                div.grid {
                    (coverage(&outcomes))
                    (contact_needed(&outcomes))
                    (traffic::airtime(scenario, judgement))
                    (traffic::junk(judgement))
                }
                (promises(scores))
                (releases(scores))
            }
        }
    }
}

fn tile(figure: &str, meaning: &str) -> Markup {
    html! { div { strong { (figure) } span.muted { (meaning) } } }
}

/// Tells a gap in the contacts, which no relay could cross, from a relay that was too slow.
fn never_reached(outcomes: &[&Outcome]) -> String {
    let cut_off = outcomes.iter().filter(|o| o.delay >= NEVER && o.limit >= NEVER).count();
    format!("never reached; no chain of contacts led to {}", count(cut_off as f64))
}

fn time_to_reach(outcomes: &[&Outcome], percent: usize) -> Markup {
    let time = |of: fn(&Outcome) -> Time| percentile(Percentile::of(percent, outcomes.iter().map(|o| of(o))));
    tile(&time(|o| o.delay), &format!("to reach {percent}% of the whole fleet; limit {}", time(|o| o.limit)))
}

fn coverage(outcomes: &[&Outcome]) -> Markup {
    let curves = vec![
        Curve::new("Activated", outcomes.iter().map(|o| o.delay)),
        Curve::new("Limit", outcomes.iter().map(|o| o.limit)).limit(),
    ];
    html! { section {
        h2 { "Coverage over time" }
        p.muted { "Share of the whole fleet, by time since publication. The limit is an instant flood." }
        (Chart::linear(curves))
    } }
}

fn contact_needed(outcomes: &[&Outcome]) -> Markup {
    let mut kinds: Vec<_> = outcomes.iter().filter(|outcome| outcome.eligible).map(|outcome| outcome.kind).collect();
    kinds.sort_unstable();
    kinds.dedup();
    let curve = |kind: crate::scenario::Kind| {
        Curve::new(kind.name(), outcomes.iter().filter(|o| o.eligible && o.kind == kind).map(|o| o.contact))
    };
    let ideal = Curve::new("Ideal relay", outcomes.iter().filter_map(|o| o.contact_limit)).limit();
    html! { section {
        h2 { "Contact needed" }
        p.muted { "Share of devices, by holder contact at activation, among those that had 10 min of it in the run." }
        (Chart::logarithmic(kinds.into_iter().map(curve).chain([ideal]).collect(), ALLOWANCE, "promise"))
    } }
}

fn promises(scores: &Scores) -> Markup {
    html! { section {
        h2 { "Promises" }
        table { @for (promise, verdict) in &scores.promises { tr {
            td.text { (promise.meaning()) @for example in &verdict.examples { div.muted { (example) } } }
            @if !scores.tests(*promise) { td.muted { "untested" } }
            @else if verdict.violations == 0 { td.holds { "holds" } }
            @else { td.broken { "broken ×" (verdict.violations) } }
        } } }
        @for (note, count) in &scores.notes { p.muted { "Note: " (note) ": " (count) } }
    } }
}

fn releases(scores: &Scores) -> Markup {
    let columns = [
        "Size",
        "Published at",
        "Reached",
        "Never",
        "Eligible",
        "Reach",
        "C50",
        "Limit",
        "C99",
        "Limit",
        "T50",
        "Limit",
        "T99",
        "Limit",
    ];
    html! { section {
        h2 { "Releases" }
        p.muted {
            "Reach, C50 and C99 are of the eligible devices, which had 10 min of contact with a holder. T50 and T99 "
            "are of those that an instant flood would reach in the first half of the remaining run."
        }
        table {
            tr { th.text { "Class" } @for name in columns { th { (name) } } }
            @for release in &scores.releases {
                @let all = release.scores["all"];
                tr {
                    td.text {
                        (release.class)
                        @if release.urgent { span.muted { " urgent" } }
                        @if let Some(stage) = &release.stage { span.muted { " " (stage) } }
                    }
                    td { (size(release.bytes as f64)) }
                    td { (duration(release.published_s)) }
                    td { (all.coverage_text()) }
                    td { (count(all.never_reached as f64)) }
                    td { (count(all.eligible as f64)) }
                    td { (all.reach_text()) }
                    @let contacts = [all.c50, all.c50_limit, all.c99, all.c99_limit];
                    @for time in contacts.into_iter().chain([all.t50, all.t50_limit, all.t99, all.t99_limit]) {
                        td { (percentile(time)) }
                    }
                }
            }
        }
    } }
}

fn percentile(time: Percentile) -> String {
    time.0.map_or_else(|| "-".to_owned(), duration)
}

fn duration(seconds: f64) -> String {
    if seconds.is_infinite() {
        return "never".to_owned();
    }
    scaled(seconds, &[(86_400.0, " d"), (3600.0, " h"), (60.0, " min"), (1.0, " s")])
}

fn size(bytes: f64) -> String {
    scaled(bytes, &[(1e12, " TB"), (1e9, " GB"), (1e6, " MB"), (1e3, " KB"), (1.0, " B")])
}

fn count(count: f64) -> String {
    if count < 1e6 { count.to_string() } else { scaled(count, &[(1e9, " billion"), (1e6, " million")]) }
}

/// About three digits, in the first unit that the value reaches, or else the last.
fn scaled(value: f64, units: &[(f64, &str)]) -> String {
    let (unit, name) = units.iter().find(|(unit, _)| value >= *unit).unwrap_or(&units[units.len() - 1]);
    let value = value / unit;
    let places = 10f64.powi(2 - value.log10().floor().clamp(-1.0, 2.0) as i32);
    format!("{}{name}", (value * places).round() / places)
}
