//! The vocabulary of hints that liars use: where a part of a frame is copied from, and how it is then altered.

use driftcast_core::Version;
use driftcast_core::wire::{Advert, Inventory, LABELS, Lacking, LeafMap, Priority, Request};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::Arsenal;

/// So many classes' versions fit the smallest frame beside the rest of their part.
const PAGE_CLASSES: usize = 8;
/// The source symbols of the largest block.
const MOST_NEED: u16 = 1024;

/// Where a part of a frame comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Source {
    /// The last advert overheard, the last from a device that is behind, and the last from one that is not.
    Advert,
    StaleAdvert,
    FreshAdvert,
    /// The best request of the last frame that had any.
    Request,
    /// The first request that it ever overheard.
    FirstRequest,
    /// A request for all of the last urgent release's smallest payload, of its largest, of the largest of any
    /// release, and of any payload at all.
    PatchRequest,
    CheckpointRequest,
    LargestRequest,
    AnyRequest,
    /// The last urgent release, and the one of its class before it.
    Statement,
    OldStatement,
    /// The last urgent release, unless that alone would bring a device up to date.
    Announcement,
    /// The release that `DripSymbols` are of.
    DripStatement,
    /// The last symbols overheard.
    Symbols,
    /// A symbol of the payload last asked for, with no proof, so that nobody can keep it or call it false.
    FalseSymbols,
    /// One of a few genuine symbols of the payload last asked for, and of the last urgent release's largest.
    GenuineSymbols,
    CheckpointSymbols,
    /// A genuine symbol of the payload last asked for, which it has not sent before. `SpareSymbols` go on with a block
    /// long after it can be solved, and `UsefulSymbols` do not. Neither ever finishes the payload.
    SpareSymbols,
    UsefulSymbols,
    /// As `UsefulSymbols`, of the last payload asked for that is not the urgent release's, or else of the largest such.
    DripSymbols,
    /// As `SpareSymbols`, of the first block that was last asked for.
    AskedSymbols,
    /// The claim that only short frames reach it. It is also the shortest part.
    Chopped,
}

/// A change to a part. One that does not apply to its kind of part does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Edit {
    NewNonce,
    NewDigest,
    NoInventory,
    NewestInventory,
    EmptyInventory,
    /// The page speaks only of classes after its own last.
    LastPage,
    GivesAll,
    GivesNothing,
    NoHeartbeat,
    FutureHeartbeat,
    NoEpoch,
    NextEpoch,
    LacksAll,
    LacksNothing,

    NeedsNothing,
    NeedsOne,
    NeedsAll,
    /// It needs only one block of those that it named.
    OneBlock,
    /// It needs all of the first block and no other, which is where `SpareSymbols` begin.
    FirstBlock,
    Open,
    Closed,
    NoSenders,
    AllSenders,
    FalseSender,
    /// It chooses the label that `FirstLabel` gives.
    FirstSender,
    /// It chooses one of the last two senders overheard, which then counts as preferred.
    HeardSender,
    ShortWindow,
    LongWindow,
    Urgent,
    Carried,
    /// It has every leaf that a partial holder could forward, and steers whole holders to the first leaves.
    HasAll,
    /// It steers whole holders to the leaves that the asker has.
    InvertTouched,
    /// It lacks every leaf of its map, so that partial holders repeat what the asker has.
    EmptyMap,
    /// It says that hidden senders collide, so that its holders leave pauses.
    Jammed,

    /// A statement's head is sent as a later piece.
    Mislabel,
    /// A statement's last piece is left out.
    Partial,
    NewLabel,
    FirstLabel,
    /// New symbols leave gaps, as if most frames had collided.
    Gaps,
    /// One bit is flipped, anywhere.
    Flip,
    /// The last byte is changed.
    Spoil,
    /// The rest of the frame is filled.
    Pad,
}

impl Source {
    pub const ALL: [Self; 22] = [
        Self::Advert,
        Self::StaleAdvert,
        Self::FreshAdvert,
        Self::Request,
        Self::FirstRequest,
        Self::PatchRequest,
        Self::CheckpointRequest,
        Self::LargestRequest,
        Self::AnyRequest,
        Self::Statement,
        Self::OldStatement,
        Self::Announcement,
        Self::DripStatement,
        Self::Symbols,
        Self::FalseSymbols,
        Self::GenuineSymbols,
        Self::CheckpointSymbols,
        Self::SpareSymbols,
        Self::UsefulSymbols,
        Self::DripSymbols,
        Self::AskedSymbols,
        Self::Chopped,
    ];

    /// The edits that do something to its parts.
    #[rustfmt::skip]
    pub fn edits(self) -> &'static [Edit] {
        use Edit::*;
        match self {
            Self::Chopped => &[Pad],
            Self::Advert | Self::StaleAdvert | Self::FreshAdvert => &[
                NewNonce, NewDigest, NoInventory, NewestInventory, EmptyInventory, LastPage, GivesAll, GivesNothing,
                NoHeartbeat, FutureHeartbeat, NoEpoch, NextEpoch, LacksAll, LacksNothing, Flip, Pad,
            ],
            Self::Request | Self::FirstRequest | Self::PatchRequest | Self::CheckpointRequest | Self::LargestRequest
            | Self::AnyRequest => &[
                NeedsNothing, NeedsOne, NeedsAll, OneBlock, Open, Closed, NoSenders, AllSenders, FalseSender,
                FirstSender, ShortWindow, LongWindow, Urgent, Carried, HasAll, Flip, Pad, FirstBlock,
                InvertTouched, EmptyMap, HeardSender, Jammed,
            ],
            Self::Statement | Self::OldStatement | Self::Announcement | Self::DripStatement => {
                &[Mislabel, Partial, Flip, Spoil, Pad]
            }
            Self::Symbols | Self::FalseSymbols | Self::GenuineSymbols | Self::CheckpointSymbols => {
                &[NewLabel, FirstLabel, Flip, Spoil]
            }
            Self::SpareSymbols | Self::UsefulSymbols | Self::DripSymbols | Self::AskedSymbols => {
                &[NewLabel, FirstLabel, Gaps]
            }
        }
    }
}

impl Edit {
    pub(super) fn alter_advert(self, advert: &mut Advert, arsenal: &Arsenal, rng: &mut Rng) {
        let all = &arsenal.catalogue;
        match (self, &mut advert.inventory) {
            (Self::NewNonce, _) => advert.nonce = rng.u16(..).to_le_bytes(),
            (Self::NewDigest, _) => advert.digest = rng.u32(..).to_le_bytes(),
            (Self::NoInventory, inventory) => *inventory = None,
            (Self::NewestInventory, inventory) => {
                let (newest, more) = (all.inventory.iter().take(PAGE_CLASSES), all.inventory.len() > PAGE_CLASSES);
                *inventory = Some(Inventory { after: None, more, gives: 0, newest: newest.copied().collect() });
            }
            (Self::EmptyInventory, inventory) => *inventory = Some(Inventory::default()),
            (Self::LastPage, Some(page)) => page.after = page.newest.last().map(|(class, _)| *class),
            (Self::GivesAll, Some(page)) => page.gives = u64::MAX >> (64 - page.newest.len().clamp(1, 64)),
            (Self::GivesNothing, Some(page)) => page.gives = 0,
            (Self::NoHeartbeat, _) => advert.heartbeat = Version::NONE,
            (Self::FutureHeartbeat, _) => advert.heartbeat = Version::new(all.trust.epoch(), Version::MAX_COUNTER),
            (Self::NoEpoch, _) => advert.epoch = 0,
            (Self::NextEpoch, _) => advert.epoch = all.trust.epoch() + 1,
            (Self::LacksAll, _) => {
                let lack =
                    |(class, _): &(_, _)| Lacking { class: *class, active: Version::NONE, fallback: Version::NONE };
                advert.lacking = all.inventory.iter().take(2).map(lack).collect();
            }
            (Self::LacksNothing, _) => advert.lacking.clear(),
            _ => {}
        }
    }

    pub(super) fn alter_request(self, request: &mut Request, heard_labels: [u8; 2], rng: &mut Rng) {
        match self {
            Self::NeedsNothing => request.needs.fill(0),
            Self::NeedsOne => request.needs.fill(1),
            Self::NeedsAll => request.needs.fill(u16::MAX),
            Self::OneBlock if !request.needs.is_empty() => {
                let place = rng.usize(..request.needs.len());
                request.first_block = request.first_block.saturating_add(place as u32);
                request.needs = vec![request.needs[place]];
            }
            Self::FirstBlock => (request.first_block, request.needs) = (0, vec![MOST_NEED]),
            Self::InvertTouched => request.touched = request.touched.map(|byte| !byte),
            Self::EmptyMap => request.map.stretches.clear(),
            Self::Open | Self::Closed => request.is_open = self == Self::Open,
            Self::Jammed => request.is_jammed = true,
            Self::NoSenders => request.senders.clear(),
            Self::AllSenders => request.senders = (0..LABELS).collect(),
            Self::FalseSender => request.senders = vec![rng.u8(..LABELS)],
            Self::FirstSender => request.senders = vec![0],
            Self::HeardSender => request.senders = vec![heard_labels[rng.usize(..2)]],
            Self::ShortWindow => request.window_slots = 0,
            Self::LongWindow => request.window_slots = u8::MAX,
            Self::Urgent => request.priority = Priority::Urgent,
            Self::Carried => request.priority = Priority::Carried,
            Self::HasAll => (request.map, request.touched) = (LeafMap::default(), (!1u64).to_le_bytes()),
            _ => {}
        }
    }

    /// Alters the part that begins at `start` and ends the frame.
    pub(super) fn alter_bytes(self, frame: &mut Vec<u8>, start: usize, mtu: usize, rng: &mut Rng) {
        let len = frame.len();
        match self {
            Self::Flip if start < len => frame[rng.usize(start..len)] ^= 1 << rng.u8(..8),
            Self::Spoil if start < len => frame[len - 1] ^= rng.u8(1..),
            Self::Pad => frame.resize(mtu.max(len), 0),
            _ => {}
        }
    }
}
