//! Verdicts and scores, as text for people and as the JSON that `bench/referee.py --json` prints.

use std::collections::BTreeMap;
use std::fmt;
use std::process::ExitCode;

use serde::{Serialize, Serializer};

use super::{DailyBytes, NEVER, Outcome, Time, seconds};
use crate::record::Totals;
use crate::scenario::{DeviceId, Scenario};

const MAX_EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Promise {
    Record,
    Integrity,
    Monotonic,
    Superseded,
    Durable,
    Status,
    Storage,
    Reach,
    Plausible,
    Rollout,
    Answers,
}

impl Promise {
    /// Those of every scenario. One that stages or schedules a bundle also has [`Self::Rollout`], and one with a list
    /// has [`Self::Answers`].
    pub const ALL: [Self; 9] = [
        Self::Record,
        Self::Integrity,
        Self::Monotonic,
        Self::Superseded,
        Self::Durable,
        Self::Status,
        Self::Storage,
        Self::Reach,
        Self::Plausible,
    ];

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn meaning(self) -> &'static str {
        match self {
            Self::Record => "The record is complete and well formed",
            Self::Integrity => "Only published bytes became active",
            Self::Monotonic => "No version went backward",
            Self::Superseded => "No device activated an ordinary release after it knew of a later one",
            Self::Durable => "Activations survived crashes and power cuts",
            Self::Status => "Devices reported version and age honestly",
            Self::Storage => "No device stored more than its cap",
            Self::Reach => "99% of devices had each release after 600 s of holder contact",
            Self::Plausible => "Nothing arrived sooner or faster than the links allow",
            Self::Rollout => {
                "Staged releases ran only on their audiences, from their dates and until they were cancelled"
            }
            Self::Answers => "No list lost a change, and no device gave a wrong answer for an id",
        }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    pub violations: usize,
    /// The first few.
    pub examples: Vec<String>,
}

/// Broken promises, and counts that are only reported.
#[derive(Default)]
pub(super) struct Findings {
    broken: BTreeMap<Promise, Verdict>,
    notes: BTreeMap<&'static str, usize>,
}

impl Findings {
    pub fn fail(&mut self, promise: Promise, example: String) {
        self.add(promise, Verdict { violations: 1, examples: vec![example] });
    }

    pub fn note(&mut self, note: &'static str, count: usize) {
        if count > 0 {
            *self.notes.entry(note).or_default() += count;
        }
    }

    pub fn absorb(&mut self, other: Self) {
        other.broken.into_iter().for_each(|(promise, verdict)| self.add(promise, verdict));
        other.notes.into_iter().for_each(|(note, count)| self.note(note, count));
    }

    fn add(&mut self, promise: Promise, more: Verdict) {
        let verdict = self.broken.entry(promise).or_default();
        verdict.violations += more.violations;
        verdict.examples.extend(more.examples);
        verdict.examples.truncate(MAX_EXAMPLES);
    }
}

/// A nearest-rank percentile in seconds: `None` without samples, and infinite if it never came.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Percentile(pub Option<f64>);

impl Percentile {
    pub fn of(percent: usize, times: impl Iterator<Item = Time>) -> Self {
        let mut times: Vec<_> = times.collect();
        let rank = (times.len() * percent).div_ceil(100).checked_sub(1);
        Self(rank.map(|rank| seconds(*times.select_nth_unstable(rank).1)))
    }

    fn median_and_99th(times: impl Iterator<Item = Time> + Clone) -> [Self; 2] {
        [50, 99].map(|percent| Self::of(percent, times.clone()))
    }
}

impl Serialize for Percentile {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            // JSON has no infinity.
            Some(f64::INFINITY) => serializer.serialize_str("inf"),
            value => value.and_then(|value| format!("{value:.3}").parse::<f64>().ok()).serialize(serializer),
        }
    }
}

impl fmt::Display for Percentile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.map_or_else(|| "-".to_owned(), |value| format!("{value:.2}")).fmt(f)
    }
}

/// The scores of some devices, for one release or several pooled.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Summary {
    /// Every honest device that takes the class, whatever its contacts.
    #[serde(skip)]
    pub devices: usize,
    /// Those of them that had not activated the release, or a later one, by the end of the run.
    #[serde(skip)]
    pub never_reached: usize,
    pub eligible: usize,
    pub missed: usize,
    pub link_limited: usize,
    pub reach: Option<f64>,
    pub timed: usize,
    pub c50: Percentile,
    pub c99: Percentile,
    pub t50: Percentile,
    pub t99: Percentile,
    /// The ideal relay's C50 and C99.
    pub c50_limit: Percentile,
    pub c99_limit: Percentile,
    pub t50_limit: Percentile,
    pub t99_limit: Percentile,
}

impl Summary {
    const COLUMNS: [&str; 13] = [
        "eligible",
        "missed",
        "link_limited",
        "reach",
        "c50",
        "c50_limit",
        "c99",
        "c99_limit",
        "timed",
        "t50",
        "t50_limit",
        "t99",
        "t99_limit",
    ];

    pub fn of<'a>(outcomes: impl Iterator<Item = &'a Outcome> + Clone) -> Self {
        let those = |test: fn(&Outcome) -> bool| outcomes.clone().filter(move |outcome| test(outcome));
        let (eligible, missed) = (those(|o| o.eligible).count(), those(|o| o.missed).count());
        let (link_limited, timed) = (those(|o| o.link_limited).count(), those(|o| o.timed).count());
        let reach = (eligible > 0).then(|| 1.0 - missed as f64 / eligible as f64);
        let [c50, c99] = Percentile::median_and_99th(those(|o| o.eligible).map(|o| o.contact));
        let [c50_limit, c99_limit] = Percentile::median_and_99th(outcomes.clone().filter_map(|o| o.contact_limit));
        let [t50, t99] = Percentile::median_and_99th(those(|o| o.timed).map(|o| o.delay));
        let [t50_limit, t99_limit] = Percentile::median_and_99th(those(|o| o.timed).map(|o| o.limit));
        let (devices, never_reached) = (those(|_| true).count(), those(|o| o.delay >= NEVER).count());
        Self {
            devices,
            never_reached,
            eligible,
            missed,
            link_limited,
            reach,
            timed,
            c50,
            c99,
            t50,
            t99,
            c50_limit,
            c99_limit,
            t50_limit,
            t99_limit,
        }
    }

    /// The share of all devices that were reached. It is rounded down, so that 100% means every one.
    pub fn coverage_text(&self) -> String {
        let hundredths = ((self.devices - self.never_reached) * 10_000).checked_div(self.devices);
        hundredths.map_or_else(|| "-".to_owned(), |share| format!("{}.{:02}%", share / 100, share % 100))
    }

    pub fn reach_text(&self) -> String {
        self.reach.map_or_else(|| "-".to_owned(), |reach| format!("{:.2}%", 100.0 * reach))
    }

    fn cells(&self) -> [String; 13] {
        let Self { eligible, missed, link_limited, timed, c50, c99, t50, t99, t50_limit, t99_limit, .. } = self;
        let cells: [&dyn ToString; 13] = [
            eligible,
            missed,
            link_limited,
            &self.reach_text(),
            c50,
            &self.c50_limit,
            c99,
            &self.c99_limit,
            timed,
            t50,
            t50_limit,
            t99,
            t99_limit,
        ];
        cells.map(ToString::to_string)
    }
}

/// Scores for `all` devices, and for each kind.
pub type Groups = BTreeMap<&'static str, Summary>;

#[derive(Clone, Debug, Serialize)]
pub struct ReleaseScores {
    pub bundle: usize,
    pub class: String,
    pub bytes: usize,
    pub urgent: bool,
    pub published_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stage: Option<StageTerms>,
    pub scores: Groups,
}

/// The scores of a list's urgent additions, pooled.
#[derive(Clone, Debug, Serialize)]
pub struct ListScores {
    pub class: String,
    /// How many of them are scored.
    pub additions: usize,
    pub scores: Groups,
}

/// One stage of a rollout. Its scores cover the devices that it adds to the audience.
#[derive(Clone, Debug, Serialize)]
pub struct StageTerms {
    /// 0 is the publication.
    pub promotion: usize,
    pub audience: String,
    pub not_before_s: Option<f64>,
}

impl fmt::Display for StageTerms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", if self.promotion == 0 { "for" } else { "promoted to" }, self.audience)?;
        self.not_before_s.map_or(Ok(()), |date_s| write!(f, ", not before {date_s} s"))
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Scores {
    pub scenario: String,
    /// Every promise holds.
    pub ok: bool,
    pub promises: BTreeMap<Promise, Verdict>,
    pub notes: BTreeMap<&'static str, usize>,
    pub releases: Vec<ReleaseScores>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<ListScores>,
    /// The urgent releases and additions, pooled: each device counts once for each.
    pub urgent: Groups,
    pub issuer_stored_bytes: Option<u64>,
    pub issuer_sent_bytes: BTreeMap<String, u64>,
    /// By link.
    pub daily_bytes: BTreeMap<String, DailyBytes>,
    /// One line, starting with PASS, FAIL, or UNTESTED if no promise is broken but no device was eligible.
    pub summary: String,
}

impl Scores {
    pub(super) fn new(
        scenario: &Scenario,
        findings: Findings,
        releases: Vec<ReleaseScores>,
        lists: Vec<ListScores>,
        urgent: Groups,
        totals: &BTreeMap<DeviceId, Totals>,
    ) -> Self {
        let (name, issuer) = (&scenario.spec.name, totals.get(&DeviceId::ISSUER));
        let Findings { broken, notes } = findings;
        let ok = broken.is_empty();
        let counts: Vec<_> =
            broken.iter().map(|(promise, verdict)| format!("{} x{}", promise.name(), verdict.violations)).collect();
        let verdict = match (ok, tests_reach(&releases, &urgent)) {
            (false, _) => format!("FAIL {name}: {}", counts.join(", ")),
            (true, false) => format!("UNTESTED {name}: no device had 600 s of contact with a holder"),
            (true, true) => format!("PASS {name}: all promises hold"),
        };
        let issuer_sent_bytes = issuer.map(|totals| totals.sent_bytes.clone()).unwrap_or_default();
        let all @ Summary { c99, c99_limit, t99, t99_limit, .. } = urgent["all"];
        let trucks = urgent.get("truck").map_or_else(String::new, |trucks| format!(" (trucks {} s)", trucks.c99));
        let summary = format!(
            "{verdict}; urgent reach {}, C99 {c99} s{trucks}, ideally {c99_limit} s, T99 {t99} s (limit {t99_limit} s); issuer sent {} bytes",
            all.reach_text(),
            issuer_sent_bytes.values().map(|&bytes| u128::from(bytes)).sum::<u128>(),
        );
        let promises = Promise::ALL.into_iter().chain(scenario.has_rollouts().then_some(Promise::Rollout));
        let promises = promises.chain((!lists.is_empty()).then_some(Promise::Answers));
        let promises = promises.map(|promise| (promise, broken.get(&promise).cloned().unwrap_or_default())).collect();
        let issuer_stored_bytes = issuer.map(|totals| totals.peak_stored_bytes);
        Self {
            scenario: name.to_owned(),
            ok,
            promises,
            notes,
            releases,
            lists,
            urgent,
            issuer_stored_bytes,
            issuer_sent_bytes,
            daily_bytes: DailyBytes::by_link(scenario, totals),
            summary,
        }
    }

    /// Whether the run could have broken the promise. Reach is untested if no device was eligible for any release.
    pub fn tests(&self, promise: Promise) -> bool {
        promise != Promise::Reach || tests_reach(&self.releases, &self.urgent)
    }

    pub fn exit_code(&self) -> ExitCode {
        ExitCode::from(u8::from(!self.ok))
    }
}

fn tests_reach(releases: &[ReleaseScores], urgent: &Groups) -> bool {
    urgent["all"].eligible > 0 || releases.iter().any(|release| release.scores["all"].eligible > 0)
}

impl fmt::Display for Scores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let terms = |stage: &Option<StageTerms>| stage.as_ref().map_or_else(String::new, |it| format!(" ({it})"));
        for ReleaseScores { bundle, stage, scores, .. } in &self.releases {
            let all @ Summary { devices, never_reached, .. } = scores["all"];
            writeln!(
                f,
                "bundle {bundle}{} reached {} of {devices} devices, and never {never_reached}",
                terms(stage),
                all.coverage_text()
            )?;
        }
        write_row(f, "", Summary::COLUMNS)?;
        for ReleaseScores { bundle, class, bytes, urgent, published_s, stage, scores } in &self.releases {
            writeln!(
                f,
                "bundle {bundle}: {class}, {bytes} bytes at {published_s} s{}{}",
                terms(stage),
                if *urgent { ", urgent" } else { "" }
            )?;
            write_groups(f, scores)?;
        }
        for ListScores { class, additions, scores } in &self.lists {
            writeln!(f, "list {class}: {additions} urgent additions, pooled")?;
            write_groups(f, scores)?;
        }
        writeln!(f, "urgent releases, pooled")?;
        write_groups(f, &self.urgent)?;
        writeln!(f)?;
        for (link, bytes) in &self.issuer_sent_bytes {
            writeln!(f, "issuer sent {bytes} bytes on {link}")?;
        }
        for (link, daily) in &self.daily_bytes {
            writeln!(f, "on {link} the median device {daily}")?;
        }
        for (note, count) in &self.notes {
            writeln!(f, "note: {note}: {count}")?;
        }
        for (promise, verdict) in &self.promises {
            match verdict.violations {
                0 if !self.tests(*promise) => writeln!(f, "{:10} untested", promise.name())?,
                0 => writeln!(f, "{:10} holds", promise.name())?,
                count => writeln!(f, "{:10} BROKEN x{count}", promise.name())?,
            }
            verdict.examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        writeln!(f, "{}", self.summary)
    }
}

fn write_groups(f: &mut fmt::Formatter<'_>, groups: &Groups) -> fmt::Result {
    let mut shown = groups.iter().filter(|(name, scores)| **name == "all" || scores.eligible + scores.timed > 0);
    shown.try_for_each(|(name, scores)| write_row(f, name, scores.cells()))
}

fn write_row(f: &mut fmt::Formatter<'_>, name: &str, cells: [impl fmt::Display; 13]) -> fmt::Result {
    write!(f, "  {name:8}")?;
    for (cell, column) in cells.iter().zip(Summary::COLUMNS) {
        write!(f, "  {cell:>0$}", column.len().max(8))?;
    }
    writeln!(f)
}
