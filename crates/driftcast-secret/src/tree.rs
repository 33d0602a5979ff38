//! The tree of serial numbers, and how a few of its subsets cover every device that is not evicted.
//!
//! This is the subset-difference method of Naor, Naor and Lotspiech (2001).

use std::{collections::BTreeSet, fmt, str::FromStr};

/// The depth of the leaves, which are the serial numbers.
pub(crate) const HEIGHT: u32 = 24;

/// A device's number, from 0 to 16,777,215.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Serial(u32);

/// The text or number is no [`Serial`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a serial is a whole number from 0 to {}", Serial::MAX)]
pub struct BadSerial;

impl Serial {
    /// The highest serial.
    pub const MAX: Self = Self((1 << HEIGHT) - 1);

    pub(crate) fn leaf(self) -> Node {
        Node(1 << HEIGHT | self.0)
    }
}

impl TryFrom<u32> for Serial {
    type Error = BadSerial;

    fn try_from(number: u32) -> Result<Self, BadSerial> {
        (number <= Self::MAX.0).then_some(Self(number)).ok_or(BadSerial)
    }
}

impl From<Serial> for u32 {
    fn from(serial: Serial) -> Self {
        serial.0
    }
}

impl FromStr for Serial {
    type Err = BadSerial;

    fn from_str(text: &str) -> Result<Self, BadSerial> {
        text.parse::<u32>().map_err(|_| BadSerial)?.try_into()
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The root is 1, and the children of node n are 2n and 2n + 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Node(u32);

impl Node {
    const ROOT: Self = Self(1);

    pub(crate) fn number(self) -> u32 {
        self.0
    }

    pub(crate) fn depth(self) -> u32 {
        self.0.ilog2()
    }

    pub(crate) fn ancestor(self, depth: u32) -> Self {
        Self(self.0 >> (self.depth() - depth))
    }

    pub(crate) fn sibling(self) -> Self {
        Self(self.0 ^ 1)
    }

    pub(crate) fn is_right_child(self) -> bool {
        self.0 & 1 == 1
    }

    fn holds(self, leaf: Self) -> bool {
        leaf.ancestor(self.depth()) == self
    }

    /// The deepest node that has this one and `leaf` at or below it.
    pub(crate) fn fork(self, leaf: Self) -> Self {
        let differing = self.0 ^ leaf.ancestor(self.depth()).0;
        Self(self.0 >> (u32::BITS - differing.leading_zeros()))
    }
}

/// Devices that share a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Subset {
    Everyone,
    /// The devices below `top` but not below `hole`, which is a descendant of `top`.
    Difference {
        top: Node,
        hole: Node,
    },
}

/// A node's number needs one bit more than a serial.
const NODE_BITS: u32 = HEIGHT + 1;

impl Subset {
    pub(crate) fn contains(self, serial: Serial) -> bool {
        match self {
            Self::Everyone => true,
            Self::Difference { top, hole } => top.holds(serial.leaf()) && !hole.holds(serial.leaf()),
        }
    }

    pub(crate) fn to_bytes(self) -> [u8; 4] {
        match self {
            Self::Everyone => [0; 4],
            Self::Difference { top, hole } => (top.depth() << NODE_BITS | hole.0).to_be_bytes(),
        }
    }

    pub(crate) fn from_bytes(bytes: [u8; 4]) -> Option<Self> {
        let code = u32::from_be_bytes(bytes);
        if code == 0 {
            return Some(Self::Everyone);
        }
        let (top_depth, hole) = (code >> NODE_BITS, Node(code % (1 << NODE_BITS)));
        (top_depth < hole.0.checked_ilog2()?).then(|| Self::Difference { top: hole.ancestor(top_depth), hole })
    }
}

/// Subsets that together hold each device that is not evicted exactly once. There are fewer than two for each evicted device.
pub(crate) fn cover(evicted: &BTreeSet<Serial>) -> Vec<Subset> {
    if evicted.is_empty() {
        return vec![Subset::Everyone];
    }
    let leaves: Vec<Node> = evicted.iter().map(|serial| serial.leaf()).collect();
    let mut subsets = Vec::new();
    cover_below(Node::ROOT, &leaves, &mut subsets);
    subsets
}

/// `evicted` are the evicted leaves below `top`, in order. There is at least one.
fn cover_below(top: Node, evicted: &[Node], subsets: &mut Vec<Subset>) {
    let hole = evicted[0].fork(evicted[evicted.len() - 1]);
    if hole != top {
        subsets.push(Subset::Difference { top, hole });
    }
    if evicted.len() > 1 {
        let left = Node(hole.0 * 2);
        let (in_left, in_right) = evicted.split_at(evicted.partition_point(|leaf| left.holds(*leaf)));
        cover_below(left, in_left, subsets);
        cover_below(left.sibling(), in_right, subsets);
    }
}
