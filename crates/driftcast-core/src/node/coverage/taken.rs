//! How a device that takes only some classes tells a gateway which, in the room of one gap.

use crate::ClassId;
use crate::node::catalog::Catalog;

/// A device tries the salts below this. This one says that none of those kept out every other class.
const INEXACT: u8 = 63;
/// Knuth's multiplier for hashing: 2^64 divided by the golden ratio.
const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;

/// A Bloom filter of the classes that a device takes, with a salt by which no other class that it knows passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Taken {
    pub salt: u8,
    pub bits: u64,
}

impl Taken {
    pub fn new(catalog: &Catalog) -> Self {
        let ids = |takes| catalog.classes.iter().filter(move |(_, it)| it.takes == takes).map(|(id, _)| *id);
        let salted = |salt| Self { salt, bits: ids(true).fold(0, |bits, id| bits | bits_of(id, salt)) };
        let exact = (0..INEXACT).map(salted).find(|filter| !ids(false).any(|id| filter.passes(id)));
        exact.unwrap_or_else(|| salted(INEXACT))
    }

    /// Whether the device takes a class. `None` if the filter cannot tell.
    pub fn has(self, class: ClassId) -> Option<bool> {
        Some(self.passes(class)).filter(|passes| !passes || self.salt < INEXACT)
    }

    fn passes(self, class: ClassId) -> bool {
        let bits = bits_of(class, self.salt);
        self.bits & bits == bits
    }
}

fn bits_of(class: ClassId, salt: u8) -> u64 {
    let hash = u64::from(u32::from_be_bytes(class.0)).wrapping_mul(MULTIPLIER.wrapping_pow(u32::from(salt) + 1));
    [58, 52, 46].into_iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63))
}
