//! How far a device that only relays a class can bring its neighbours. It stands where others have their active release.

use super::holding::Holdings;
use crate::Version;
use crate::payload::PayloadSpec;
use crate::statement::Release;

/// About a minute of the slowest link, and more than most revocations take.
pub const BRIEF_BYTES: u64 = 32_000;

/// The latest release to which the device has had a [way](Self::ways) whole.
#[derive(Clone, Copy, Default)]
pub struct Carried {
    pub decision: Version,
    pub urgent: Version,
    tip: Option<u64>,
}

impl Carried {
    /// The sets of payloads, any of which would bring a neighbour from here to `release`. There is always one.
    pub fn ways(self, release: &Release) -> Vec<Vec<&PayloadSpec>> {
        let whole = || release.whole().collect();
        match self.tip.map(|tip| release.offset_of(tip)) {
            _ if release.len == 0 => vec![Vec::new()],
            Some(Some(from)) => vec![release.segments_after(from).collect(), whole()],
            // A device that has carried nothing yet takes its neighbours to be nearly up to date.
            None => vec![recent(release)],
            // They may also be less far behind than it is.
            Some(None) => {
                let recent = recent(release);
                vec![recent.iter().copied().chain(release.whole().filter(|spec| !recent.contains(spec))).collect()]
            }
        }
    }

    /// Moves on through `releases`, as far as what is held leads.
    pub fn advanced<'a>(mut self, releases: impl Iterator<Item = &'a Release>, holdings: &Holdings) -> Self {
        let is_whole = |spec: &&PayloadSpec| holdings.get(&spec.id).is_some_and(|holding| holding.partial().is_none());
        let mut later: Vec<_> =
            releases.filter(|release| !release.is_staged() && release.decision() > self.decision).collect();
        later.sort_by_key(|release| release.version);
        for release in later {
            if release.decision() > self.decision && self.ways(release).iter().any(|way| way.iter().all(is_whole)) {
                self = Self { decision: release.decision(), urgent: release.urgent, tip: Some(release.tip()) };
            }
        }
        self
    }
}

/// What those who have the version before need, and earlier payloads while the sum is brief.
fn recent(release: &Release) -> Vec<&PayloadSpec> {
    let count = release.segments.len() + usize::from(!release.opens_with_checkpoint);
    let (mut payloads, least) =
        (Vec::from_iter(release.payloads().take(count)), usize::from(release.recent_bytes != Some(0)));
    while payloads.len() > least && payloads.iter().map(|spec| spec.len).sum::<u64>() > BRIEF_BYTES {
        payloads.pop();
    }
    payloads
}
