//! The unsigned parts of a frame. Anyone can forge them, so they may only add to what a device sends, or postpone it
//! up to a deadline.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ClassId, Timestamp, Version};

/// What the sender knows, and what it can give.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advert {
    /// Random, and drawn again every minute or so. Neighbours count these to learn how crowded the link is.
    pub nonce: [u8; 2],
    /// Equal on devices that know the same newest releases.
    pub digest: [u8; 4],
    /// The epoch of the newest root.
    pub epoch: u32,
    /// The counter of the newest heartbeat.
    pub heartbeat: Version,
    /// Whether every class that the sender takes is at the newest version that it knows.
    pub is_current: bool,
    /// What the digest stands for, or a page of it.
    pub inventory: Option<Inventory>,
    /// Classes in which the sender would take an older release than its newest.
    pub lacking: Vec<Lacking>,
    /// How many neighbours the sender hears, which need not hear each other. It follows the other fields, or is left
    /// out if it is 0.
    #[serde(skip)]
    pub crowd: u8,
    /// Only a device without its floor has this. It follows `crowd`, which is then never left out.
    #[serde(skip)]
    pub awaited: Option<Awaited>,
    /// Bit `i` is set if the release of the page's entry `i` has failed the sender's check. It follows `awaited`, or is
    /// left out if it is 0.
    #[serde(skip)]
    pub rejected: u64,
    /// It follows `rejected`, or is left out if the sender is in no stage.
    #[serde(skip)]
    pub stages: Stages,
    /// The classes whose shortcut the sender would hold for others. It follows `stages`, or is left out if empty.
    #[serde(skip)]
    pub sought: ClassFilter,
    /// On a radio, bit `i` is set if the sender does not take the class of the page's entry `i`. It follows `sought`, or is
    /// left out if it is 0.
    #[serde(skip)]
    pub skipped: u64,
}

/// What a device in a rollout's audience has done with the staged release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uptake {
    /// It waits for the date or the bytes.
    Waiting = 1,
    /// The staged release is active.
    Running = 2,
    /// The staged release has failed its check.
    Rejected = 3,
}

impl Uptake {
    /// From its two bits. Both are zero for a device outside the stage.
    pub fn from_code(code: u64) -> Option<Self> {
        [Self::Waiting, Self::Running, Self::Rejected].into_iter().find(|it| *it as u64 == code)
    }
}

/// The sender's [`Uptake`] of each entry of a page. The low bits are in one number, and the high bits in the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stages([u64; 2]);

impl Stages {
    /// From the uptake of each entry, in the page's order.
    pub fn of(uptakes: impl DoubleEndedIterator<Item = Option<Uptake>>) -> Self {
        let codes = uptakes.rev().map(|uptake| uptake.map_or(0, |uptake| uptake as u64));
        Self(codes.fold([0; 2], |[low, high], code| [low << 1 | code & 1, high << 1 | code >> 1]))
    }

    /// `None` if the entry has no rollout, or the sender is outside its audience.
    pub fn at(self, place: u32) -> Option<Uptake> {
        let [low, high] = self.0.map(|bits| bits.unbounded_shr(place) & 1);
        Uptake::from_code(high << 1 | low)
    }
}

/// The delegates' heartbeats without which the sender cannot activate some class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// Bit `i` is set for the root's release key `i`.
    pub keys: u16,
    /// The sender has no use for a heartbeat that is not dated after this.
    pub after: Timestamp,
}

/// The newest release that the sender knows of each class, in the order of their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// If set, this page says nothing about classes up to and including this id.
    pub after: Option<ClassId>,
    /// If true, this page says nothing about classes after its last.
    pub more: bool,
    /// Bit `i` is set if the sender can give the bundle of entry `i`, and has not only heard of it.
    pub gives: u64,
    /// The page's classes, each with its newest version. There are at most 64, since `gives` has a bit for each.
    pub newest: Vec<(ClassId, Version)>,
}

/// A class in which the sender lacks an urgent version, and would take a release older than its newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lacking {
    /// The class.
    pub class: ClassId,
    /// The version that is active.
    pub active: Version,
    /// The in-between release that it already has, if any.
    pub fallback: Version,
}

/// Why a device wants a payload, least pressing first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// It would only hold it for others.
    #[default]
    Carried,
    /// It leads to a bundle that the device takes.
    Taken,
    /// It leads to an urgent version that the device lacks.
    Urgent,
}

/// A request for symbols of one payload. A frame lists its requests best first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The first bytes of the payload's id.
    pub tag: [u8; 4],
    /// Why the sender wants it.
    pub priority: Priority,
    /// On a shared link: the labels of the senders that the asker chooses.
    pub senders: Vec<u8>,
    /// On a shared link: whether others should volunteer too.
    pub is_open: bool,
    /// On a shared link: for how many slots a chosen sender may go on before it is chosen again.
    pub window_slots: u8,
    /// The block that `needs` starts at.
    pub first_block: u32,
    /// Symbols to send of each block.
    pub needs: Vec<u16>,
    /// Bit `i` is set if the sender has symbols in the `i`th 64th of any block, so that a holder can start elsewhere.
    pub touched: [u8; 8],
    /// For neighbours that have only part of the payload, and must pick among the symbols that they have.
    pub map: LeafMap,
    /// On a shared link: whether senders that cannot hear each other collide at the asker. It follows the other fields,
    /// or is left out if it is false.
    #[serde(skip)]
    pub is_jammed: bool,
}

/// Which leaves of a range are of no use to an asker. It lacks all the others in that range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafMap {
    /// The first leaf of the range.
    pub start: u32,
    /// The length of the range.
    pub len: u32,
    /// From `start` on: a number of leaves that it lacks, and then one bit for each leaf, lowest first, set if it has it.
    pub stretches: Vec<(u32, Vec<u8>)>,
}

/// What the two ends of a wire tell each other about it. Times are microseconds on each end's own clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerState {
    /// When this frame was made.
    pub stamp: u64,
    /// The last stamp heard, plus the time since. What was sent before then has arrived or is lost.
    pub echo: Option<u64>,
    /// Whether the sender has news or doubts, and is waiting for an advert.
    pub wants_reply: bool,
    /// The most that the sender wants to be sent, in bits a second.
    pub rate_bps: u64,
    /// The largest frame that the sender wants to be sent.
    pub mtu: u32,
    /// It has its default if the part ends before it.
    #[serde(skip)]
    pub synopsis: Synopsis,
}

/// What lets two ends find an urgent release without their inventories, and save a spent budget for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Synopsis {
    /// Whether the sender's budget holds ordinary data back.
    pub holds_back: bool,
    /// Whether the sender has lost its floor, and can activate nothing without a new heartbeat.
    pub awaits_heartbeat: bool,
    /// Equal on devices that know the same root and urgent versions.
    pub urgent_digest: [u8; 4],
    /// The highest of those versions, or the start of that root's epoch if that is higher.
    pub newest_urgent: Version,
    /// It follows the other fields, or is left out if it has its default.
    #[serde(skip)]
    pub search: Search,
}

/// What makes the search for a revocation cheaper while an end holds back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    /// The sum of the urgent versions. Of two ends with the same newest one, the lower sum surely lacks something.
    pub urgent_sum: Option<u64>,
    /// The only classes whose releases the sender can pay for. An end that hears this says it too, if only with no class.
    /// Once both say it, their synopses cover only the classes that either has named.
    pub classes: Option<ClassFilter>,
}

/// A set of classes that may seem to have others too: a Bloom filter of 64 bits, with one for each class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassFilter(pub u64);

impl ClassFilter {
    /// Every class.
    pub const ALL: Self = Self(u64::MAX);
    /// No class.
    pub const NONE: Self = Self(0);

    /// The least filter that has these classes.
    pub fn of(classes: impl IntoIterator<Item = ClassId>) -> Self {
        Self(classes.into_iter().fold(0, |bits, class| bits | 1 << (class.0[0] % 64)))
    }

    /// Whether the class may be in the set.
    pub fn has(self, class: ClassId) -> bool {
        self.0 & Self::of([class]).0 != 0
    }
}

impl Advert {
    /// With this many classes named as lacking, an advert leaves room for a request in the smallest frame.
    pub const MAX_LACKING: usize = 2;
    /// Set in a nonce that was drawn in company, so that those who count arrivals do not count its sender again.
    const STAYING: u16 = 1 << 15;

    /// A new nonce, from a random number.
    pub fn nonce_of(random: u16, is_in_company: bool) -> [u8; 2] {
        (random & !Self::STAYING | if is_in_company { Self::STAYING } else { 0 }).to_le_bytes()
    }

    /// Whether `lacking` has room left, so that the sender has the urgent version of every other class.
    pub fn names_all_lacking(&self) -> bool {
        self.lacking.len() + usize::from(self.awaited.is_some()) < Self::MAX_LACKING
    }

    /// Whether its page says that the sender does not take a class.
    pub fn skips(&self, class: ClassId) -> bool {
        let mut entries = (0..u64::BITS).zip(self.inventory.iter().flat_map(|page| &page.newest));
        entries.any(|(place, (id, _))| *id == class && self.skipped >> place & 1 == 1)
    }

    /// Whether the sender was alone when it drew its nonce, so that it is new to whoever has not heard that nonce.
    pub fn is_arrival(&self) -> bool {
        u16::from_le_bytes(self.nonce) & Self::STAYING == 0
    }
}

impl Inventory {
    /// Whether the page speaks of a class. One that it speaks of and does not list has no version.
    pub fn covers(&self, class: ClassId) -> bool {
        Some(class) > self.after && (!self.more || self.newest.last().is_some_and(|(last, _)| class <= *last))
    }

    /// The version listed for a class.
    pub fn version_of(&self, class: ClassId) -> Version {
        self.newest.iter().find(|(id, _)| *id == class).map_or(Version::NONE, |(_, version)| *version)
    }

    /// The entries that the sender can give.
    pub fn given(&self) -> impl Iterator<Item = (ClassId, Version)> {
        (0..u64::BITS).zip(&self.newest).filter(|(place, _)| self.gives >> place & 1 == 1).map(|(_, entry)| *entry)
    }
}

impl LeafMap {
    /// A new stretch costs about as much as this many bits.
    const GAP_LEAVES: u32 = 32;
    /// The most that a stretch takes beside its bits.
    const STRETCH_BYTES: usize = 6;

    /// As much of `range` as fits in about `room` bytes. `useless` must be in order, and within the range.
    pub fn new(range: Range<u32>, useless: impl Iterator<Item = u32>, mut room: usize) -> Self {
        let mut map = Self { start: range.start, len: range.end - range.start, stretches: Vec::new() };
        let mut end = range.start;
        for leaf in useless {
            if map.stretches.is_empty() || leaf >= end + Self::GAP_LEAVES {
                room = room.saturating_sub(Self::STRETCH_BYTES);
                map.stretches.push((leaf - end, Vec::new()));
                end = leaf;
            }
            let (_, bits) = map.stretches.last_mut().expect("one was just pushed");
            let more = (leaf + 1).saturating_sub(end).div_ceil(8);
            let Some(left) = room.checked_sub(more as usize) else {
                map.len = leaf - range.start;
                map.stretches.pop_if(|(_, bits)| bits.is_empty());
                break;
            };
            bits.resize(bits.len() + more as usize, 0);
            (room, end) = (left, end + 8 * more);
            let place = 8 * bits.len() - (end - leaf) as usize;
            bits[place / 8] |= 1 << (place % 8);
        }
        map
    }

    /// The leaves that the map speaks of.
    pub fn range(&self) -> Range<u32> {
        self.start..self.start.saturating_add(self.len)
    }

    /// The leaves that are of no use, in order.
    pub fn useless(&self) -> impl Iterator<Item = u32> {
        let placed = self.stretches.iter().scan(self.start, |end, (gap, bits)| {
            let first = end.checked_add(*gap)?;
            *end = first.checked_add(8 * bits.len() as u32)?;
            Some((first..*end, bits))
        });
        placed.flat_map(|(leaves, bits)| {
            leaves.enumerate().filter(|(place, _)| bits[place / 8] >> (place % 8) & 1 == 1).map(|(_, leaf)| leaf)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_map_fits_its_room_and_is_exact_as_far_as_it_goes(
            gaps in prop::collection::vec(prop_oneof![4 => 1..4u32, 1 => 1..3000u32], 0..600),
            start in 0..100_000u32,
            room in 0..300usize,
        ) {
            let useless: Vec<u32> = gaps.iter().scan(start, |leaf, gap| { *leaf += gap; Some(*leaf - 1) }).collect();
            let map = LeafMap::new(start..1 << 24, useless.iter().copied(), room);
            prop_assert!(crate::encoding::size(&map.stretches) <= room + 1);
            let covered: Vec<u32> = useless.iter().copied().filter(|leaf| map.range().contains(leaf)).collect();
            prop_assert_eq!(map.useless().collect::<Vec<_>>(), covered);
        }
    }
}
