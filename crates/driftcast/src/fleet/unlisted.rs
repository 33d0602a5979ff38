//! What a report must show although no source has counts of it. Leaving it out would make the fleet look better.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_core::node::{Coverage, ReleaseCoverage};
use driftcast_core::statement::{Holder, Release, Trust, TrustFile};
use driftcast_core::{ClassName, Timestamp, Version};

use super::ages;
use super::sources::newest_of;

/// One more source, which has no guests. It has what no other lists of these: the trust file's releases, the urgent
/// versions inside them, and the latest urgent version that the sources know in each class.
pub fn releases(counted: &[&Coverage], file: Option<&TrustFile>) -> Coverage {
    let heard = || counted.iter().flat_map(|source| &source.releases);
    let mut releases = Vec::from_iter(file.iter().flat_map(|file| &file.newest).map(uncounted));
    let mut listed = BTreeSet::from_iter(heard().map(|it| (it.class.clone(), it.version)));
    let unheard = releases.iter().filter(|it| !listed.contains(&(it.class.clone(), it.version)));
    let urgent = heard().chain(unheard).filter(|it| it.is_urgent);
    let brought = BTreeSet::from_iter(urgent.map(|it| (it.class.clone(), it.urgent)));
    let urgent_inside = |later| urgent_inside(later).filter(|it| !brought.contains(&(it.class.clone(), it.version)));
    let inside = Vec::from_iter(releases.iter().filter_map(urgent_inside));
    let mut by_urgent = Vec::from_iter(heard());
    // A gateway of 0.2.0 counts a repeat's age from when it heard it, so the release with the truest age dates the urgent version.
    by_urgent.sort_by_key(|it| (it.urgent, it.issued_unix_s.saturating_add(it.age_s.into())));
    let latest = BTreeMap::from_iter(by_urgent.into_iter().map(|it| (&it.class, it)));
    releases.extend(Vec::from_iter(inside.into_iter().chain(latest.into_values().filter_map(urgent_inside))));
    releases.retain(|it| listed.insert((it.class.clone(), it.version)));
    Coverage { releases, ..Coverage::default() }
}

/// The classes that are known to exist, and have no release under the present keys.
pub fn classes(counted: &[&Coverage], trust: Option<&Trust>) -> BTreeSet<ClassName> {
    let releases = || counted.iter().flat_map(|source| &source.releases);
    let newest = newest_of(releases());
    let lacks_since = |class: &ClassName, epoch| newest.get(class).is_none_or(|version| version.epoch() < epoch);
    let by_sources = counted.iter().flat_map(|it| it.unreleased.iter().filter(|class| lacks_since(class, it.epoch)));
    // The issuer's own key may list spare names.
    let keys = trust.iter().flat_map(|trust| &trust.root().release_keys).filter(|key| key.holder != Holder::Issuer);
    let never_released = keys.flat_map(|key| &key.classes).filter(|class| lacks_since(class, 0));
    let live = releases().filter(|it| it.version == newest[&it.class] && !it.retires);
    let lapsed = live.filter(|it| trust.is_some_and(|trust| has_lapsed(it, trust))).map(|it| &it.class);
    by_sources.chain(never_released).chain(lapsed).cloned().collect()
}

/// Whether a later root has replaced every key that could have signed it.
fn has_lapsed(release: &ReleaseCoverage, trust: &Trust) -> bool {
    let (epoch, class) = (release.version.epoch(), release.class.as_str());
    epoch < trust.epoch() && !(0..=u8::MAX).any(|signer| trust.upholds_signer(epoch, signer, class))
}

fn uncounted(release: &Release) -> ReleaseCoverage {
    let release = ReleaseCoverage::new(release);
    ReleaseCoverage { age_s: ages::between(release.issued_unix_s, ages::now_unix_s()), ..release }
}

/// Its date is taken from its version, whose counter is the time of issue.
fn urgent_inside(later: &ReleaseCoverage) -> Option<ReleaseCoverage> {
    let version = Some(later.urgent).filter(|urgent| *urgent != Version::NONE && *urgent < later.version)?;
    let issued_unix_s = later.issued_unix_s.min(Timestamp(version.counter()).unix_ms() as u64 / 1_000);
    Some(ReleaseCoverage {
        class: later.class.clone(),
        version,
        is_urgent: true,
        retires: false,
        urgent: version,
        blind_spots: Vec::new(),
        joins: false,
        issued_unix_s,
        age_s: later.age_s.saturating_add(ages::between(issued_unix_s, later.issued_unix_s)),
        is_undated: false,
        guests: Vec::new(),
        passers: Vec::new(),
        staged: None,
    })
}
