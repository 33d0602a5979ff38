//! Brings a source's ages to the present. They are too low if its clock was, or if the counts are a saved copy.

use std::time::UNIX_EPOCH;

use driftcast_core::node::{Coverage, Point, ReleaseCoverage};

/// A source's clock is taken for right if it is no further behind than this.
const SKEW_S: u32 = 2;

pub fn now_unix_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

pub fn between(from_unix_s: u64, to_unix_s: u64) -> u32 {
    to_unix_s.saturating_sub(from_unix_s).try_into().unwrap_or(u32::MAX)
}

/// For counts that were asked for at `asked_unix_s`, and have just come. They are of the present, so they are left without a date.
pub fn of_live(mut source: Coverage, asked_unix_s: u64) -> Coverage {
    let is_slow = source.counted_unix_s.take().is_some_and(|clock_s| between(clock_s, asked_unix_s) > SKEW_S);
    source.releases.iter_mut().filter(|it| is_slow || it.is_undated).for_each(|it| date(it, now_unix_s()));
    source
}

/// A copy that has no date was made no sooner than its releases' ages show.
pub fn of_copy(mut source: Coverage, now_unix_s: u64) -> Coverage {
    let shown = source.releases.iter().map(|it| it.issued_unix_s.saturating_add(it.age_s.into()));
    source.counted_unix_s = source.counted_unix_s.or(shown.max());
    let copy_age_s = of_counts(&source, now_unix_s);
    for release in &mut source.releases {
        match release.is_undated {
            true => date(release, now_unix_s),
            false => release.age_s = release.age_s.saturating_add(copy_age_s),
        }
    }
    source
}

/// How long ago the source counted.
pub fn of_counts(source: &Coverage, now_unix_s: u64) -> u32 {
    source.counted_unix_s.map_or(0, |counted_unix_s| between(counted_unix_s, now_unix_s))
}

/// Makes the release as old as its date says, and moves its points along with it.
fn date(release: &mut ReleaseCoverage, now_unix_s: u64) {
    let missed_s = between(release.issued_unix_s, now_unix_s).saturating_sub(release.age_s);
    release.age_s += missed_s;
    for point in release.guests.iter_mut().chain(&mut release.passers) {
        point.age_s = Point::step(point.age_s.saturating_add(missed_s)).start;
    }
}
