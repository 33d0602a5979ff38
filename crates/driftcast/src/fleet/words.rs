//! A report's figures in words, for the page and the terminal.

use driftcast_core::node::{Counts, StageCounts, StagedCoverage};

use super::estimate::Estimate;
use super::forecast::TimeTo99;
use super::moment::Moment;
use super::report::{ReleaseReport, Report, UNRELEASED};
use crate::words::{date, span};

pub const LEFT_OUT: &str = "A later release was signed without this one's revocation; see `driftcast issuer status`.";

/// It rounds down, so that 99% and 100% are shown only when they are true.
pub fn percent(share: f64) -> String {
    let tenths = (share * 1_000.0 + 1e-9).floor();
    format!("{}%", if tenths > 900.0 { tenths / 10.0 } else { (tenths / 10.0).floor() })
}

pub fn number(count: impl Into<u64>) -> String {
    match count.into() {
        small @ ..1_000 => small.to_string(),
        large => format!("{},{:03}", number(large / 1_000), large % 1_000),
    }
}

/// The figure to show first, and the one to give after it, if there is a doubt. A count is surely as high as its share, but
/// a sample's share can be far off either way, so that leads with its range.
pub fn figures(moment: Moment) -> (String, Option<String>) {
    let [share, low, high] = [moment.share, moment.low, moment.high].map(percent);
    match moment.is_sample {
        _ if low == high => (share, None),
        true => (format!("{low} to {high}"), Some(format!("{share} in the sample"))),
        false => (share, Some(format!("{low} to {high}"))),
    }
}

pub fn time_to_99(estimate: &Estimate) -> String {
    let TimeTo99 { from_s, to_s, is_measured } = estimate.time_to_99;
    let unit_s = |seconds| match seconds {
        ..300 => 1.0,
        300..18_000 => 60.0,
        _ => 3_600.0,
    };
    let from = span((f64::from(from_s) / unit_s(from_s)).floor() * unit_s(from_s));
    let to = to_s.map(|to_s| span((f64::from(to_s) / unit_s(to_s)).ceil() * unit_s(to_s)));
    let how = if is_measured { "measured" } else { "projected" };
    match (from_s, to) {
        (_, None) if estimate.latest.is_barred() => "not while so many reject it".into(),
        (0, None) => "too little is known".into(),
        (_, None) => format!("over {from}, with no end in sight yet"),
        (0, Some(to)) => format!("at most {to}, {how}"),
        (_, Some(to)) => format!("{from} to {to}, {how}"),
    }
}

/// The newest release of each class, and the latest urgent one.
pub fn summary(report: &Report) -> String {
    let is_shown =
        |it: &&ReleaseReport| it.is_newest || report.headline().is_some_and(|first| std::ptr::eq(first, *it));
    let mut text = String::from_iter(report.unreleased.iter().map(|class| format!("{class} {UNRELEASED}\n")));
    for release in report.releases.iter().filter(is_shown) {
        let (urgent, age) = (if release.is_urgent { ", urgent" } else { "" }, span(release.age_s.into()));
        let retired = if release.retires { ", retirement" } else { "" };
        text += &format!("{} {}{urgent}{retired}, {age} old\n", release.class.shown(), release.version);
        text.extend(release.is_left_out.then(|| format!("  {LEFT_OUT}\n")));
        let groups = [("connected: ", &release.guests), ("passers-by:", &release.passers)];
        for (name, estimate) in groups {
            let line = estimate.as_ref().map(|estimate| line(estimate, release.age_s));
            text += &format!("  {name} {}\n", line.unwrap_or("none counted".into()));
        }
        if let Some(staged) = &release.staged {
            text += &format!("{} {}, {}\n", release.class, staged.version, terms(staged));
            for (name, estimate) in groups {
                let counts = estimate
                    .as_ref()
                    .map(|it| uptakes(it.latest.counts).map(|(_, label, count)| format!("{} {label}", number(count))));
                text += &format!("  {name} {}\n", counts.map_or("none counted".into(), |counts| counts.join(", ")));
            }
        }
    }
    text + &report.caveats[..3].join("\n") + "\n"
}

/// A source may have put anything in the stage, so that is escaped for the terminal.
pub fn terms(staged: &StagedCoverage) -> String {
    let from = staged.not_before_unix_s.map(|unix_s| format!(" from {}", date(unix_s as f64)));
    format!("staged for {}{}", staged.stage.escape_default(), from.unwrap_or_default())
}

/// The style, label and count of each way to stand towards a staged release.
pub fn uptakes(counts: Counts) -> [(&'static str, &'static str, u32); 5] {
    let StageCounts { running, rejected, waiting, outside } = counts.staged;
    let unknown = counts.total().saturating_sub(counts.staged.total()).try_into().unwrap_or(u32::MAX);
    [
        ("current", "run it", running),
        ("rejected", "rejected it", rejected),
        ("behind", "wait for it", waiting),
        ("outside", "outside the stage", outside),
        ("unknown", "unknown", unknown),
    ]
}

/// `None` unless the moment is before the present, at which the release has this age.
pub fn as_of(moment: Moment, age_s: u32) -> Option<String> {
    (moment.age_s < age_s).then(|| format!("as of {} ago", span((age_s - moment.age_s).into())))
}

fn line(estimate: &Estimate, age_s: u32) -> String {
    let (Moment { sample, counts, .. }, (first, second)) = (estimate.latest, figures(estimate.latest));
    let second = second.map(|second| format!(" ({second})")).unwrap_or_default();
    let (sample, rejected) = (number(sample), number(counts.rejected));
    let as_of = as_of(estimate.latest, age_s).map(|as_of| format!(", {as_of}")).unwrap_or_default();
    format!("{first}{second} of {sample} have it, {rejected} rejected it{as_of}; time to 99%: {}", time_to_99(estimate))
}
