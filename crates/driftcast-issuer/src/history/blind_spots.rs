//! Where a restored issuer may have forgotten a revocation. Each release hands these spans on to the next, so that a
//! device can tell that it holds such a revocation however many releases it has missed.

use driftcast_core::Version;
use driftcast_core::statement::BlindSpot;

use super::History;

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
    /// It is the class's first since a restore.
    Blind,
}

impl History {
    /// The blind spots of a new decision: those of the releases before it, less what has been heard of since, and its own.
    pub fn blind_spots(
        &self,
        inherited: impl IntoIterator<Item = BlindSpot>,
        version: Version,
        is_urgent: bool,
        sight: Sight,
    ) -> Vec<BlindSpot> {
        let narrowed = |BlindSpot { before, after }| {
            let known = self.marks.keys().flat_map(|mark| [mark.urgent(), mark.rank.urgent]);
            BlindSpot { before, after: known.filter(|urgent| *urgent < before).fold(after, Ord::max) }
        };
        let is_in_force = |spot: &BlindSpot| spot.before < version && spot.before.epoch() == version.epoch();
        let mut spots: Vec<_> = inherited.into_iter().filter(is_in_force).map(narrowed).collect();
        spots.sort_unstable();
        spots.dedup();
        let own = narrowed(BlindSpot { before: version, after: Version::NONE });
        match sight {
            Sight::Blind => {
                spots.truncate(MAX_BLIND_SPOTS - 1);
                spots.push(own);
            }
            Sight::Unheard if is_urgent => spots.push(own),
            Sight::Unheard | Sight::Clear => {}
        }
        spots.truncate(MAX_BLIND_SPOTS);
        spots
    }
}
