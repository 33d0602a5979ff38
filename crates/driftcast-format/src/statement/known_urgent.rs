//! Which revocations the signer of a release knew of, where several machines share a store. Each release hands that on to
//! the next, so a device can tell that a revocation was replaced unheard, however many releases it has missed.
//!
//! It is a version vector that needs no names. What is committed through the store has even versions, and a machine that
//! is cut off uses odd ones of its own. So a version shows its *stripe*, and each revocation in a stripe knew of those before
//! it. See `journal/given-up-revocations.md`.

use alloc::vec::Vec;
use core::cmp::Reverse;

use crate::Version;

/// How many counters it takes for each stripe of a machine that is cut off to have one.
pub const STRIPE_PERIOD: u64 = 64;
/// Each takes about six bytes of every release of the class.
const MAX_STRIPES: usize = 8;

/// The urgent versions that a signer may have known, besides those of the release's own urgent version and its stripe.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KnownUrgent {
    /// Any up to this one, in whatever stripe.
    pub through: Version,
    /// The highest in each stripe, if that is above `through`.
    pub latest: Vec<Version>,
}

fn stripe(version: Version) -> u64 {
    if version.counter().is_multiple_of(2) { 0 } else { version.counter() % STRIPE_PERIOD }
}

/// Whether a signer that knew of `known` may have known of `urgent` by that.
fn implies(known: Version, urgent: Version) -> bool {
    urgent <= known && stripe(urgent) == stripe(known)
}

impl KnownUrgent {
    /// The shortest that has all of `known`, for a release whose `own` urgent version goes without saying. If there are
    /// too many stripes, the longest silent pass for heard.
    pub fn of(mut through: Version, mut known: Vec<Version>, own: Version) -> Self {
        known.retain(|urgent| *urgent > through && !implies(own, *urgent));
        known.sort_unstable_by_key(|urgent| (stripe(*urgent), Reverse(*urgent)));
        known.dedup_by_key(|urgent| stripe(*urgent));
        known.sort_unstable_by_key(|urgent| Reverse(*urgent));
        through = known.get(MAX_STRIPES).copied().unwrap_or(through);
        known.truncate(MAX_STRIPES);
        Self { through, latest: known }
    }

    /// Whether the signer of a release that says this, and has this `own` urgent version, knew of no `urgent` one.
    pub fn lacks(&self, own: Version, urgent: Version) -> bool {
        urgent > self.through && !self.latest.iter().chain([&own]).any(|known| implies(*known, urgent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_latest_of_each_stripe_and_takes_the_longest_silent_for_heard() {
        let version = |counter| Version::new(1, counter);
        let known = KnownUrgent::of(version(10), [3, 65, 129, 131, 20, 40].map(version).into(), version(42));
        assert_eq!(known, KnownUrgent { through: version(10), latest: [131, 129].map(version).into() });
        let lacked = [5, 41, 42, 44, 65, 67, 69, 193].into_iter().filter(|it| known.lacks(version(42), version(*it)));
        assert_eq!(Vec::from_iter(lacked), [41, 44, 69, 193]);

        let crowded =
            KnownUrgent::of(Version::NONE, (0..20).map(|stripe| version(2 * stripe + 1)).collect(), Version::NONE);
        assert_eq!((crowded.through, crowded.latest.len()), (version(23), MAX_STRIPES));
        assert!((0..20).all(|stripe| !crowded.lacks(Version::NONE, version(2 * stripe + 1))));
    }
}
