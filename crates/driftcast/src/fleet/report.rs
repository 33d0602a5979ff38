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
use super::{ages, unlisted};
use crate::words::span;

/// Room for the newest release and the latest urgent one of every class that a fleet can ever have had.
const MAX_ROWS: usize = 2 * MAX_NAMES;
/// Counts of this age get a warning.
const OLD_COUNTS_S: u32 = 60;

const CAVEATS: [&str; 6] = [
    "Trucks that no source has heard are unknown. They are in no figure here, and are the likeliest to be behind.",
    "The counts are what devices say, unsigned. A liar can skew them either way.",
    "A release that no source has heard of is shown only if the file given with --trust lists it.",
    "Connected trucks that take the class are counted once at each gateway that they use. One that has gone is counted for about five more minutes.",
    "A connected truck can take 20 s to show that a release is active. One that runs 0.2.0 counts even in a class that it does not take.",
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
    /// How long ago it counted, which is 0 unless it is a saved copy.
    pub age_s: Option<u32>,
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
    pub fn join(mut answers: Vec<Answer>, trust: Option<&TrustFile>) -> Self {
        leave_out_repeats(&mut answers);
        let fleet = trust.map(|file| file.trust.fleet().to_string());
        let all = || answers.iter().filter_map(|(_, answer)| answer.as_ref().ok());
        let commonest = || all().rev().max_by_key(|it| all().filter(|other| other.fleet == it.fleet).count());
        let fleet = fleet.or_else(|| Some(commonest()?.fleet.clone())).unwrap_or_default();
        let mut counted = Vec::from_iter(all().filter(|it| it.fleet == fleet));
        let now_unix_s = ages::now_unix_s();
        let counts_age_s = counted.iter().map(|source| ages::of_counts(source, now_unix_s)).min().unwrap_or(0);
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
        let join = |parts: &Vec<(_, _)>| ReleaseReport::join(parts, is_newest(parts[0].1), &counted, counts_age_s);
        let mut releases = Vec::from_iter(kept.iter().take(MAX_ROWS).map(join));
        releases.sort_by_key(|release| Reverse((release.issued_unix_s, release.version)));
        let mut latest = Vec::from_iter(kept.iter().map(|parts| parts[0].1).filter(|release| is_newest(release)));
        latest.sort_by_key(|release| &release.class);
        let sources = answers.iter().map(|answer| SourceReport::of(answer, &fleet, &latest, now_unix_s)).collect();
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
    fn of((from, answer): &Answer, fleet: &str, newest: &[&ReleaseCoverage], now_unix_s: u64) -> Self {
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
                    age_s: Some(ages::of_counts(source, now_unix_s)),
                    guests: Some(*guests),
                    behind_in,
                }
            }
        }
    }

    pub fn warning(&self) -> Option<String> {
        let left_out = self.problem.as_ref().map(|problem| format!("is left out: {problem}"));
        let old = self.age_s.filter(|age_s| *age_s >= OLD_COUNTS_S);
        let old = old.map(|age_s| format!("has counts from {} ago", span(age_s.into())));
        let behind = match &self.behind_in[..] {
            [] => None,
            [class] => Some(format!("has not heard of the newest release of {class}")),
            [class, more @ ..] => {
                Some(format!("has not heard of the newest releases of {class} and {} more", more.len()))
            }
        };
        [left_out, old, behind].into_iter().flatten().reduce(|first, second| format!("{first}, and {second}"))
    }

    /// Whether it began to count after a release of this age was published.
    pub fn started_after(&self, age_s: u32) -> bool {
        self.counted_s.zip(self.age_s).is_some_and(|(counted_s, ago_s)| counted_s.saturating_add(ago_s) < age_s)
    }

    pub fn counted_for(&self) -> Option<String> {
        self.counted_s.map(|seconds| span(seconds.into()))
    }
}

impl ReleaseReport {
    /// The freshest source counted `counts_age_s` ago, and the curves end there.
    fn join(
        parts: &[(&Coverage, &ReleaseCoverage)],
        is_newest: bool,
        counted: &[&Coverage],
        counts_age_s: u32,
    ) -> Self {
        // The median keeps one wrong clock from moving the present.
        let mut by_age = Vec::from_iter(parts.iter().map(|(_, release)| *release));
        by_age.sort_by_key(|release| release.age_s);
        let release = by_age[by_age.len() / 2];
        let &ReleaseCoverage { ref class, version, retires, issued_unix_s, age_s, .. } = release;
        let is_urgent = by_age.iter().any(|it| it.is_urgent);
        let last_points = by_age.iter().flat_map(|it| it.guests.last().into_iter().chain(it.passers.last()));
        let end_s = last_points.map(|it| it.age_s).fold(age_s.saturating_sub(counts_age_s), u32::max).min(age_s);
        let known = Vec::from_iter(counted.iter().flat_map(|it| &it.releases).filter(|it| it.reaches(release)));
        // A source counts a truck with any higher version as having it, which is wrong if one of those leaves it out.
        let is_left_out = known.iter().any(|it| it.leaves_out(release));
        let (parts, by_age) = if is_left_out { (&[][..], Vec::new()) } else { (parts, by_age) };
        let has_counts =
            |source: &Coverage| source.releases.iter().any(|it| it.reaches(release) && release.reaches(it));
        let others = counted.iter().filter(|source| is_left_out || !has_counts(source));
        let heirs_from = heirs_from(&known, release);
        let others = others.map(|source| inferred_guests(source, release, heirs_from)).sum();
        let (guests, passers) = (Estimate::of_guests(parts, others, end_s), Estimate::of_passers(&by_age, end_s));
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

/// Of the answers from one run of a gateway, only the latest counts.
fn leave_out_repeats(answers: &mut [Answer]) {
    let mut latest = BTreeMap::new();
    for (place, (name, answer)) in answers.iter().enumerate() {
        if let Ok(Coverage { run: Some(run), counted_s, .. }) = answer {
            let own = (*counted_s, Reverse(place), name.clone());
            latest
                .entry(run.clone())
                .and_modify(|best: &mut (_, _, _)| *best = own.clone().max(best.clone()))
                .or_insert(own);
        }
    }
    for (place, (_, answer)) in answers.iter_mut().enumerate() {
        let kept = answer.as_ref().ok().and_then(|source| latest.get(source.run.as_ref()?));
        if let Some((_, _, name)) = kept.filter(|(_, kept, _)| kept.0 != place) {
            *answer = Err(anyhow::anyhow!("it is the same gateway as {name}"));
        }
    }
}

/// The lowest version that may include `release`, among the `later` ones of all sources. What follows a release that
/// overlooks it lacks it too, until one joins the two sides.
fn heirs_from(later: &[&ReleaseCoverage], release: &ReleaseCoverage) -> Version {
    let Some(rival) = later.iter().filter(|it| it.overlooks(release)).map(|it| it.version).max() else {
        return Version::NONE;
    };
    let joining = later.iter().filter(|it| it.joins && it.version > rival);
    joining.map(|it| it.version).min().unwrap_or(Version(u64::MAX))
}

/// The guests of a source that has no counts of a release, which must not drop out of its share. If the source has not
/// heard of it they are behind, since one that had it would have brought it.
fn inferred_guests(source: &Coverage, release: &ReleaseCoverage, heirs_from: Version) -> Counts {
    let later = Vec::from_iter(source.releases.iter().filter(|it| it.reaches(release)));
    let takers = source.takers(&release.class);
    if has_not_heard(source, release) {
        return Counts { behind: takers, ..Counts::default() };
    }
    let may_be_heir = |it: &ReleaseCoverage| it.version > release.version && it.version >= heirs_from;
    let heirs = later.iter().rev().take_while(|it| may_be_heir(it) && !it.leaves_out(release));
    let current = heirs.last().and_then(|first| first.guests.last()).map_or(0, |point| point.counts.current);
    Counts { current, unknown: takers.saturating_sub(current), ..Counts::default() }
}

/// A source that lists nothing of a retired class may well know of its end, since it keeps only so many retirements.
fn has_not_heard(source: &Coverage, release: &ReleaseCoverage) -> bool {
    let of_class = source.releases.iter().filter(|it| it.class == release.class);
    of_class.map(|it| it.version).max().map_or(!release.retires, |newest| newest < release.version)
}
