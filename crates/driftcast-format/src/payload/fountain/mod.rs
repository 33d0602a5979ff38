//! The *fountain*: one linear code over the recent changes of all classes, with their statements.
//!
//! Its content is a set of *units*, each a statement, a step or a small checkpoint, which a [`Table`] names by their
//! hashes. A listener fills in the units that it holds, and needs about as many bytes of symbols as it lacks. When releases
//! change, the issuer signs a new [`Edition`]. A symbol of any edition is an equation in units, so those of all editions
//! are [solved](solve) together.

mod mint;
mod revision;
mod solve;
mod table;
#[cfg(test)]
mod tests;
mod unit;

use serde::{Deserialize, Serialize};

pub use self::mint::Minted;
pub use self::solve::{Heard, Shortfall, Solution, solve};
pub use self::table::Table;
pub use self::unit::{Entry, Known, MAX_UNITS, Unit, UnitName};
use super::{CODEC_LINEAR, Digest, Node, PayloadSpec};
use crate::Version;

/// A symbol is cut into this many *cells*. The cells at one place of all symbols make a *stripe*, which is a linear system
/// of its own. So a unit is padded only to whole cells, where whole symbols would waste a seventh of the beam.
pub const STRIPES: usize = 16;
/// The symbols of one edition, which last a 4 kbit/s beam about 50 minutes.
pub const LEAVES: u32 = 4096;
/// The [windows](Window) of the leaves repeat after this many.
pub const PATTERN_LEAVES: u32 = 32;
/// The most content, in symbols. The work of solving grows with its cube.
pub const MAX_SYMBOLS: usize = 768;
/// The sizes that a symbol may have. It must also be a multiple of [`STRIPES`].
pub const SYMBOL_BYTES: std::ops::RangeInclusive<usize> = 160..=400;
/// The longest table. One revision with [`MAX_UNITS`] fits.
pub const MAX_TABLE_BYTES: u16 = 2048;

/// What a description signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    /// Rises with each edition, and has the epoch in it.
    pub version: Version,
    /// Editions that have this in common add their revisions to the same [`Table`].
    pub series: [u8; 4],
    /// The bytes in one symbol.
    pub symbol_size: u16,
    /// The length of the table's revisions.
    pub table_len: u16,
    /// How many of each [`PATTERN_LEAVES`] code the table.
    pub table_leaves: u8,
    /// How many of them code only the urgent entries.
    pub urgent_leaves: u8,
    /// Salts the tree and the coefficients.
    pub digest: Digest,
    /// The root of the tree over the symbols.
    pub root: Node,
}

/// What one leaf codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Window {
    /// The table's revisions.
    Table,
    /// The urgent entries, so that they can be solved before the rest.
    Urgent,
    /// Every entry.
    All,
}

impl Edition {
    /// Whether its sizes are within the limits. A verified description has only such editions.
    pub fn is_valid(&self) -> bool {
        let size = usize::from(self.symbol_size);
        (SYMBOL_BYTES.contains(&size) && size % STRIPES == 0)
            && (1..=MAX_TABLE_BYTES).contains(&self.table_len)
            && self.table_leaves > 0
            && u32::from(self.table_leaves) + u32::from(self.urgent_leaves) <= PATTERN_LEAVES
    }

    /// Whether the shorter of the two tables is the start of the other.
    pub fn is_in_series_of(&self, other: &Self) -> bool {
        (self.version.epoch(), self.series, self.symbol_size)
            == (other.version.epoch(), other.series, other.symbol_size)
    }

    /// What stands for the edition in a frame.
    pub fn tag(&self) -> [u8; 2] {
        [self.root[0], self.root[1]]
    }

    /// A payload whose tree has the same shape, salt and root.
    pub fn tree(&self) -> PayloadSpec {
        self.spec(u64::from(LEAVES / super::geometry::EXPANSION) * u64::from(self.symbol_size))
    }

    /// The table's leaves are spread evenly over each pattern, from its first. The urgent ones are spread evenly over the rest.
    pub fn window(&self, leaf: u32) -> Window {
        let (leaf, table) = (leaf % PATTERN_LEAVES, u32::from(self.table_leaves));
        if leaf * table % PATTERN_LEAVES < table {
            return Window::Table;
        }
        let place = leaf - (leaf * table).div_ceil(PATTERN_LEAVES);
        let (urgent, rest) = (u32::from(self.urgent_leaves), PATTERN_LEAVES - table);
        if place * urgent % rest < urgent { Window::Urgent } else { Window::All }
    }

    fn spec(&self, len: u64) -> PayloadSpec {
        PayloadSpec::from((CODEC_LINEAR, len, self.symbol_size, self.digest, self.root))
    }

    fn cell_bytes(&self) -> usize {
        usize::from(self.symbol_size) / STRIPES
    }
}
