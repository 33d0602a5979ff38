//! A report as one HTML file, with no script and nothing to fetch. All text passes through maud, which escapes it.

use driftcast_core::node::Counts;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::chart::chart;
use super::estimate::Estimate;
use super::moment::{GOAL, Moment};
use super::report::{ReleaseReport, Report};
use super::words::{self, number};
use crate::words::span;

/// Further warnings are only in the table of sources, so that the figures stay on the first screen.
const TOP_WARNINGS: usize = 4;
/// The passers-by of a release's first moments are too few to draw, so their curve starts at this part of its age.
const FIRST_PART: u32 = 100;
/// A share whose range reaches below this is not shown as good, however high it is.
const SURE: f64 = 0.9;

/// The whole page.
pub fn page(report: &Report) -> String {
    let (newest, superseded): (Vec<_>, Vec<_>) = report.releases.iter().partition(|release| release.is_newest);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { "Fleet report, " (report.made) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                h1 { "How much of the fleet has it" }
                p.muted {
                    (report.made) " · " (report.counted_sources()) " of " (report.sources.len())
                    " sources counted · fleet " (report.fleet)
                }
                (warnings(report))
                @if let Some(release) = report.headline() {
                    section.headline {
                        h2 { (name(release)) " " span.muted { "published " (span(release.age_s.into())) " ago" } }
                        (panels(report, release))
                    }
                } @else { p { "No source has heard of a release." } }
                @for release in &newest { (rollout(release)) }
                ul.muted { @for caveat in report.caveats { li { (caveat) } } }
                (list(report, "The newest release of each class", &newest))
                (list(report, "Earlier releases", &superseded))
                (sources(report))
            }
        }
    };
    page.into_string()
}

fn warnings(report: &Report) -> Markup {
    let count = report.warnings().count();
    html! {
        @if count > 0 {
            div.warning role="alert" {
                @for (from, warning) in report.warnings().take(TOP_WARNINGS) { p { b { (from) } " " (warning) } }
                @if count > TOP_WARNINGS { p { a href="#sources" { "And " (count - TOP_WARNINGS) " more" } } }
            }
        }
    }
}

fn name(release: &ReleaseReport) -> Markup {
    html! {
        b { (release.class.as_str()) }
        @if release.is_urgent { " " span.urgent { "urgent" } }
        @if release.retires { " " span.muted { "retirement" } }
    }
}

fn panels(report: &Report, release: &ReleaseReport) -> Markup {
    let age_s = release.age_s;
    let late = report.sources.iter().filter(|source| source.started_after(age_s)).count();
    html! {
        div.panels {
            (panel("Connected trucks", "at gateways", release.guests.as_ref(), 0, age_s))
            (panel("Passers-by", "recent passes", release.passers.as_ref(), (age_s / FIRST_PART).min(60), age_s))
        }
        p.muted {
            "Version " (release.version.0) ". "
            @if release.is_left_out { b { (words::LEFT_OUT) } } @else { "A truck with a later version counts as having it." }
            @if late > 0 { " " (late) " of the sources started after it was published, and lack the earlier counts." }
        }
    }
}

fn panel(title: &str, sample: &str, estimate: Option<&Estimate>, from_s: u32, age_s: u32) -> Markup {
    html! {
        div {
            h3 { (title) }
            @if let Some(estimate @ &Estimate { latest, .. }) = estimate {
                @let (first, second) = words::figures(latest);
                p {
                    strong class=(tone(latest)) { (first) } " of " (number(latest.sample)) " " (sample)
                    @if let Some(second) = second { span.muted { " · " (second) } }
                    @if let Some(as_of) = words::as_of(latest, age_s) { b { " · " (as_of) } }
                }
                (bar(&kinds(latest.counts)))
                (key(&kinds(latest.counts)))
                p { "Time to 99%: " b { (words::time_to_99(estimate)) } }
                (chart(&estimate.curve, from_s, age_s))
            } @else { p.muted { "None were counted, so nothing is known." } }
        }
    }
}

fn rollout(release: &ReleaseReport) -> Markup {
    let Some(staged) = &release.staged else { return html! {} };
    html! {
        section.headline {
            h2 { b { (release.class.as_str()) } " " span.muted { (words::terms(staged)) } }
            div.panels {
                @for (title, estimate) in [("Connected trucks", &release.guests), ("Passers-by", &release.passers)] {
                    div {
                        h3 { (title) }
                        @if let Some(kinds) = estimate.as_ref().map(|it| words::uptakes(it.latest.counts)) {
                            (bar(&kinds)) (key(&kinds))
                        } @else { p.muted { "None were counted, so nothing is known." } }
                    }
                }
            }
            p.muted { "Version " (staged.version.0) ". A truck whose program is too old to be asked counts as unknown, or as outside if it passes by." }
        }
    }
}

fn tone(moment: Moment) -> &'static str {
    match moment.share >= GOAL {
        true if moment.low < SURE => "muted",
        true => "good",
        false if moment.is_barred() => "bad",
        false => "short",
    }
}

fn kinds(counts: Counts) -> [(&'static str, &'static str, u32); 4] {
    [
        ("current", "have it", counts.current),
        ("behind", "behind", counts.behind),
        ("rejected", "rejected it", counts.rejected),
        ("unknown", "unknown", counts.unknown),
    ]
}

fn key(kinds: &[(&str, &str, u32)]) -> Markup {
    html! { p.key { @for (class, label, count) in kinds { span { i class=(class) {} (number(*count)) " " (label) } } } }
}

fn bar(kinds: &[(&str, &str, u32)]) -> Markup {
    let parts = kinds.iter().filter(|(_, _, count)| *count > 0);
    html! { span.bar { @for (class, _, count) in parts { i class=(class) style={ "flex:" (count) } {} } } }
}

fn list(report: &Report, title: &str, releases: &[&ReleaseReport]) -> Markup {
    html! {
        @if !releases.is_empty() {
            h2 { (title) }
            div.row.muted { span { "Class" } span { "Age" } span { "Connected trucks" } span { "Passers-by" } }
        }
        @for release in releases {
            details {
                summary.row {
                    span { (name(release)) }
                    span { (span(release.age_s.into())) }
                    (cell(release.guests.as_ref()))
                    (cell(release.passers.as_ref()))
                }
                (panels(report, release))
            }
        }
    }
}

fn cell(estimate: Option<&Estimate>) -> Markup {
    let Some(&Estimate { latest, .. }) = estimate else { return html! { span.muted { "none counted" } } };
    html! {
        span {
            b class=(tone(latest)) { (words::figures(latest).0) } " of " (number(latest.sample))
            @if latest.counts.rejected > 0 { b.bad { " · " (number(latest.counts.rejected)) " rejected" } }
            (bar(&kinds(latest.counts)))
        }
    }
}

fn sources(report: &Report) -> Markup {
    let mut sources = Vec::from_iter(report.sources.iter().map(|source| (source, source.warning())));
    sources.sort_by_key(|(_, warning)| warning.is_none());
    html! {
        h2 id="sources" { "Sources" }
        table {
            tr.muted { th { "Source" } th { "Connected" } th { "Counting for" } th { "State" } }
            @for (source, warning) in sources {
                tr {
                    td { (source.from) }
                    td { (source.guests.map(number).unwrap_or_default()) }
                    td { (source.counted_for().unwrap_or_default()) }
                    @if let Some(warning) = warning { td.bad { "It " (warning) } } @else { td { "Counted" } }
                }
            }
        }
    }
}
