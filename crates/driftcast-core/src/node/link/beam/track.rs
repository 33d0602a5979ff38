//! A *track* is one endless run of frames. The carousel may put other tracks' frames between any two of its own.

use std::sync::Arc;

use fastrand::Rng;

use super::fountain::FountainTrack;
use super::item::Item;
use super::plain::Plain;
use super::shards::Shards;
use crate::node::Counters;
use crate::node::link::{Effects, LinkConfig, LinkId, View};
use crate::payload::{PayloadId, Subtree};
use crate::statement::Kind;

pub enum Track {
    Plain(Plain),
    Shards(Shards),
    Fountain(FountainTrack),
}

/// The link that a track is for.
pub struct Site {
    pub link: LinkId,
    pub config: LinkConfig,
    pub rng: Rng,
}

impl Track {
    /// The track for `item`. It goes on from `kept`, which sent the [same](Item::is_like) under the last schedule.
    /// `None` if the item does not fit the link's frames.
    pub fn new(
        item: &Item,
        kept: Option<Self>,
        site: &mut Site,
        view: View<'_>,
        effects: &mut Effects<'_>,
    ) -> Option<Self> {
        match (kept, &item.capsule) {
            (Some(Self::Shards(kept)), _) => Some(Self::Shards(kept)),
            (Some(Self::Fountain(kept)), _) => Some(Self::Fountain(kept.go_on_to(view.fountain?, &mut site.rng))),
            (Some(Self::Plain(kept)), _) => Plain::new(item, Some(kept), site, view, effects).map(Self::Plain),
            (None, Some(offer)) => Some(Self::Shards(Shards::new(offer.clone(), &mut site.rng))),
            (None, None) if item.statement.head().kind == Kind::Description => {
                Some(Self::Fountain(FountainTrack::new(view.fountain?, site.config.mtu, &mut site.rng)))
            }
            (None, None) => Plain::new(item, None, site, view, effects).map(Self::Plain),
        }
    }

    /// Whether it has a frame to give. It has none while it waits for symbols to be minted.
    pub fn is_ready(&self) -> bool {
        match self {
            Self::Plain(plain) => plain.is_ready(),
            Self::Shards(_) | Self::Fountain(_) => true,
        }
    }

    /// Whether its next frame must go before any other track's.
    pub fn goes_next(&self) -> bool {
        match self {
            Self::Plain(plain) => plain.goes_next(),
            Self::Shards(_) | Self::Fountain(_) => false,
        }
    }

    /// Whether its last frames are of little use without the next ones.
    pub fn is_in_cycle(&self) -> bool {
        match self {
            Self::Plain(plain) => plain.is_in_cycle(),
            Self::Shards(_) | Self::Fountain(_) => false,
        }
    }

    /// About what one of its cycles takes. Frames that stand alone are a cycle each.
    pub fn cycle_bytes(&self) -> usize {
        match self {
            Self::Plain(plain) => plain.cycle_bytes(),
            Self::Fountain(fountain) => fountain.mtu,
            Self::Shards(shards) => shards.offer.frame_bytes(),
        }
    }

    /// Has its statement go out at once, without waiting for its turn or its symbols. Returns the frames' lengths.
    pub fn announce(&mut self, counters: &mut Counters) -> Vec<usize> {
        match self {
            Self::Plain(plain) => plain.announce(counters),
            Self::Shards(_) | Self::Fountain(_) => Vec::new(),
        }
    }

    pub fn minted(&mut self, id: PayloadId, subtree: &Arc<Subtree>) {
        match self {
            Self::Plain(plain) => plain.minted(id, subtree),
            Self::Shards(_) | Self::Fountain(_) => {}
        }
    }

    pub fn next_frame(&mut self, view: View<'_>, effects: &mut Effects<'_>) -> Option<Vec<u8>> {
        match self {
            Self::Plain(plain) => plain.next_frame(view, effects),
            Self::Fountain(fountain) => fountain.next_frame(effects.counters),
            Self::Shards(shards) => Some(shards.next_frame(effects.counters)),
        }
    }
}
