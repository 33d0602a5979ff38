//! Where a restored issuer may have forgotten a revocation. Each release hands these spans on to the next, so that a
//! device can tell that it holds such a revocation however many releases it has missed.

use std::collections::BTreeSet;

use driftcast_format::Version;
use driftcast_format::statement::BlindSpot;

use super::{History, Mark};

/// Each takes about ten bytes of every release of the class, until the next rotation.
const MAX_BLIND_SPOTS: usize = 8;

/// How much of a class's past a new decision can be sure of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sight {
    /// Nothing is thought to be forgotten.
    Clear,
    /// The class has been published since a restore, but the fleet has not been heard. If a clock was wrong, a
    /// forgotten revocation may be above all that was published.
    Unheard,
    /// It is the class's first since a restore, or this signer's first of a delegated class.
    Blind,
}

impl History {
    /// The blind spots of a new decision: what none of the latest decisions knew, given `spots_of` each, and its own.
    pub fn blind_spots<'a>(
        &self,
        spots_of: impl Fn(&Mark) -> &'a [BlindSpot],
        version: Version,
        is_urgent: bool,
        sight: Sight,
    ) -> Vec<BlindSpot> {
        // `own` has the versions above every urgent one that the heads so far include.
        let (mut spots, mut own) = (Vec::new(), BlindSpot { before: version, after: Version::NONE });
        for head in self.heads() {
            let above = BlindSpot { after: head.urgent(), ..own };
            let stated = || spots_of(head).iter().take(MAX_BLIND_SPOTS);
            let pairs = spots.iter().flat_map(|spot| stated().chain([&above]).map(move |other| (spot, other)));
            spots = widest(pairs.chain(stated().map(|spot| (spot, &own))).map(|(one, other)| common(one, other)));
            own = common(&own, &above);
        }
        spots.retain(|spot| spot.before.epoch() == version.epoch());
        match sight {
            Sight::Blind => spots.truncate(MAX_BLIND_SPOTS - 1),
            Sight::Unheard if is_urgent => {}
            Sight::Unheard | Sight::Clear => return spots,
        }
        widest(spots.into_iter().chain([own]))
    }
}

fn common(one: &BlindSpot, other: &BlindSpot) -> BlindSpot {
    BlindSpot { before: one.before.min(other.before), after: one.after.max(other.after) }
}

/// The oldest of those that are not empty, and lie within no other.
fn widest(spots: impl Iterator<Item = BlindSpot>) -> Vec<BlindSpot> {
    let all: BTreeSet<_> = spots.filter(|spot| spot.after < spot.before).collect();
    let is_within_another = |spot: &BlindSpot| all.iter().any(|other| other != spot && common(spot, other) == *spot);
    all.iter().filter(|spot| !is_within_another(spot)).take(MAX_BLIND_SPOTS).copied().collect()
}
