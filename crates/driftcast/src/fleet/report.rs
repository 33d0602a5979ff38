//! Joins the sources' counts, release by release. This is what `--json` prints, and what the page shows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use driftcast_core::node::{Counts, Coverage, ReleaseCoverage, StagedCoverage};
use driftcast_core::statement::TrustFile;
use driftcast_core::{ClassName, Version};
use driftcast_issuer::MAX_NAMES;
use serde::Serialize;

use super::estimate::Estimate;
use super::sources::{Answer, newest_of};
use super::unlisted;
use crate::words::span;

/// Room for the newest release and the latest urgent one of every class that a fleet can ever have had.
const MAX_ROWS: usize = 2 * MAX_NAMES;

const CAVEATS: [&str; 6] = [
    "Trucks that no source has heard are unknown. They are in no figure here, and are the likeliest to be behind.",
    "The counts are what devices say, unsigned. A liar can skew them either way.",
    "A release that no source has heard of is shown only if the file given with --trust lists it.",
    "Connected trucks are counted once at each gateway that they use. One that has gone is counted for about five more minutes.",
    "A connected truck counts as having a release once it has received it. If it cannot activate it, that shows within 20 s.",
    "Passers-by are a sample, in which trucks that drive more weigh more. Their ranges allow only for chance.",
];

pub const UNRELEASED: &str = "has no release under the present keys, so trucks keep whatever they had of it";

/// How much of the fleet has each recent release.
#[derive(Serialize)]
pub struct Report {
    pub(super) fleet: String,
    pub(super) made: String,
    pub(super) sources: Vec<SourceReport>,
    /// The latest first.
    pub(super) releases: Vec<ReleaseReport>,
    /// The classes that have no release under the present keys.
    pub(super) unreleased: BTreeSet<ClassName>,
    pub(super) caveats: [&'static str; CAVEATS.len()],
}

#[derive(Default, Serialize)]
pub struct SourceReport {
    pub from: String,
    /// Why it is left out.
    pub problem: Option<String>,
    pub counted_s: Option<u32>,
    pub guests: Option<u32>,
    /// The classes of which another source knows a newer release.
    pub behind_in: Vec<ClassName>,
}

#[derive(Serialize)]
pub struct ReleaseReport {
    pub class: ClassName,
    pub version: Version,
    pub is_urgent: bool,
    pub retires: bool,
    pub is_newest: bool,
    /// Whether a later release lacks its revocation.
    pub is_left_out: bool,
    pub issued_unix_s: u64,
    pub age_s: u32,
    pub guests: Option<Estimate>,
    pub passers: Option<Estimate>,
    /// The staged release beside it, unless a later release has ended that rollout.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub staged: Option<StagedCoverage>,
}

impl Report {
    /// Counts the sources of the trust file's fleet, or else of the one that has the most. In a tie, the first named decides.
    pub fn join(answers: Vec<Answer>, trust: Option<&TrustFile>) -> Self {
        let fleet = trust.map(|file| file.trust.fleet().to_string());
        let all = || answers.iter().filter_map(|(_, answer)| answer.as_ref().ok());
        let commonest = || all().rev().max_by_key(|it| all().filter(|other| other.fleet == it.fleet).count());
        let fleet = fleet.or_else(|| Some(commonest()?.fleet.clone())).unwrap_or_default();
        let mut counted = Vec::from_iter(all().filter(|it| it.fleet == fleet));
        let uncounted = unlisted::releases(&counted, trust);
        counted.push(&uncounted);
        let unreleased = unlisted::classes(&counted, trust.map(|file| &file.trust));
        let newest = newest_of(counted.iter().flat_map(|source| &source.releases));
        let mut by_release = BTreeMap::<_, Vec<_>>::new();
        for (source, release) in counted.iter().flat_map(|it| it.releases.iter().map(move |release| (*it, release))) {
            by_release.entry((release.version, &release.class)).or_default().push((source, release));
        }
        let is_newest = |release: &ReleaseCoverage| newest[&release.class] == release.version;
        let mut kept = Vec::from_iter(by_release.into_values().rev());
        let urgent = newest_of(counted.iter().flat_map(|source| &source.releases).filter(|it| it.is_urgent));
        let is_needed = |it: &ReleaseCoverage| is_newest(it) || urgent.get(&it.class) == Some(&it.version);
        kept.sort_by_key(|parts| (!is_needed(parts[0].1), !parts[0].1.is_urgent));
        let join = |parts: &Vec<(_, _)>| ReleaseReport::join(parts, is_newest(parts[0].1), &counted);
        let mut releases = Vec::from_iter(kept.iter().take(MAX_ROWS).map(join));
        releases.sort_by_key(|release| Reverse((release.issued_unix_s, release.version)));
        let mut latest = Vec::from_iter(kept.iter().map(|parts| parts[0].1).filter(|release| is_newest(release)));
        latest.sort_by_key(|release| &release.class);
        let sources = answers.iter().map(|answer| SourceReport::of(answer, &fleet, &latest)).collect();
        let made = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        Self { fleet, made, sources, releases, unreleased, caveats: CAVEATS }
    }

    pub(super) fn counted_sources(&self) -> usize {
        self.sources.iter().filter(|source| source.problem.is_none()).count()
    }

    /// Each class without a release and each source that is left out or behind, with the rest of a sentence that says so.
    pub(super) fn warnings(&self) -> impl Iterator<Item = (&str, String)> {
        let classes = self.unreleased.iter().map(|class| (class.as_str(), UNRELEASED.into()));
        classes.chain(self.sources.iter().filter_map(|source| Some((&*source.from, source.warning()?))))
    }

    /// The latest urgent release, or else the latest of all.
    pub(super) fn headline(&self) -> Option<&ReleaseReport> {
        self.releases.iter().find(|release| release.is_urgent).or(self.releases.first())
    }
}

impl SourceReport {
    fn of((from, answer): &Answer, fleet: &str, newest: &[&ReleaseCoverage]) -> Self {
        let left_out = |problem| Self { from: from.clone(), problem: Some(problem), ..Self::default() };
        match answer {
            Err(error) => left_out(format!("{error:#}")),
            Ok(coverage) if coverage.fleet != fleet => left_out(format!("it is of another fleet, {}", coverage.fleet)),
            Ok(source @ Coverage { counted_s, guests, .. }) => {
                let behind_in =
                    newest.iter().filter(|it| has_not_heard(source, it)).map(|it| it.class.clone()).collect();
                Self {
                    from: from.clone(),
                    problem: None,
                    counted_s: Some(*counted_s),
                    guests: Some(*guests),
                    behind_in,
                }
            }
        }
    }

    pub fn warning(&self) -> Option<String> {
        match (&self.problem, &self.behind_in[..]) {
            (Some(problem), _) => Some(format!("is left out: {problem}")),
            (None, []) => None,
            (None, [class]) => Some(format!("has not heard of the newest release of {class}")),
            (None, [class, more @ ..]) => {
                Some(format!("has not heard of the newest releases of {class} and {} more", more.len()))
            }
        }
    }

    pub fn counted_for(&self) -> Option<String> {
        self.counted_s.map(|seconds| span(seconds.into()))
    }
}

impl ReleaseReport {
    fn join(parts: &[(&Coverage, &ReleaseCoverage)], is_newest: bool, counted: &[&Coverage]) -> Self {
        // The median keeps one wrong clock from moving the present.
        let mut by_age = Vec::from_iter(parts.iter().map(|(_, release)| *release));
        by_age.sort_by_key(|release| release.age_s);
        let release = by_age[by_age.len() / 2];
        let &ReleaseCoverage { ref class, version, is_urgent, retires, issued_unix_s, age_s, .. } = release;
        // A source counts a truck with any higher version as having it, which is wrong if one of those leaves it out.
        let is_left_out = counted.iter().flat_map(|source| &source.releases).any(|it| it.leaves_out(release));
        let (parts, by_age) = if is_left_out { (&[][..], Vec::new()) } else { (parts, by_age) };
        let has_counts =
            |source: &Coverage| source.releases.iter().any(|it| it.reaches(release) && release.reaches(it));
        let others = counted.iter().filter(|source| is_left_out || !has_counts(source));
        let others = others.map(|source| inferred_guests(source, release)).sum();
        let (guests, passers) = (Estimate::of_guests(parts, others, age_s), Estimate::of_passers(&by_age, age_s));
        let staged = release.staged.clone().filter(|_| is_newest);
        Self {
            class: class.clone(),
            version,
            is_urgent,
            retires,
            is_newest,
            is_left_out,
            issued_unix_s,
            age_s,
            guests,
            passers,
            staged,
        }
    }
}

/// The guests of a source that has no counts of a release, which must not drop out of its share. If the source has not
/// heard of it they are behind, since one that had it would have brought it.
fn inferred_guests(source: &Coverage, release: &ReleaseCoverage) -> Counts {
    let later = Vec::from_iter(source.releases.iter().filter(|it| it.reaches(release)));
    if has_not_heard(source, release) {
        return Counts { behind: source.guests, ..Counts::default() };
    }
    let heirs = later.iter().rev().take_while(|it| it.version > release.version && !it.leaves_out(release));
    let current = heirs.last().and_then(|first| first.guests.last()).map_or(0, |point| point.counts.current);
    Counts { current, unknown: source.guests.saturating_sub(current), ..Counts::default() }
}

/// A source that lists nothing of a retired class may well know of its end, since an earlier program lists no retirement.
fn has_not_heard(source: &Coverage, release: &ReleaseCoverage) -> bool {
    let of_class = source.releases.iter().filter(|it| it.class == release.class);
    of_class.map(|it| it.version).max().map_or(!release.retires, |newest| newest < release.version)
}
