//! One entry of a beam's schedule, and the airtime that its listeners need.

use super::cycle;
use super::shards::Offer;
use super::unit::Need;
use crate::Version;
use crate::node::link::{LinkConfig, Traffic, View};
use crate::payload::PayloadSpec;
use crate::statement::{Kind, Release, Statement};

/// A listener that lacks a chain of roots needs the rest of the promised time for its releases. So the chain's minimum
/// share is enough to send it this many times.
const CHAIN_ROUNDS: f64 = 2.0;

/// Something that the beam repeats.
pub struct Item {
    pub statement: Statement,
    /// The roots or heartbeats that go out before it, in turn, if it is one itself.
    pub before: Vec<Statement>,
    pub payload: Option<PayloadSpec>,
    /// If this is set, its shards go out in place of the statement.
    pub capsule: Option<Offer>,
    /// Whether those shards also [ride](super::rides) on other items' symbols.
    pub rides: bool,
    /// The length of the shards that ride on its symbols. It is zero unless the item carries them.
    pub rider_bytes: usize,
    /// The size of the need for which the payload is cut into cycles.
    pub need_bytes: u64,
    /// Whether some listeners need about all of its share to be done within the promised time.
    pub is_tight: bool,
    /// Whether it is a revocation's stream that has the checkpoint too, so that no capsule hastens it.
    pub is_awaited: bool,
    /// Whether it takes its [turns](super::turns) by the frame.
    pub is_fast: bool,
    /// The schedule is made again once its track has sent this much.
    pub until_bytes: Option<u64>,
    pub traffic: Traffic,
    pub share: f64,
}

/// An item of the last schedule, and the bytes that its track has sent.
pub type Sent<'a> = (&'a Item, u64);

impl Item {
    /// A statement alone, which has no share yet.
    pub fn of(statement: &Statement, traffic: Traffic) -> Self {
        let (before, payload, capsule, need_bytes, is_tight, is_fast, until_bytes, share) = Default::default();
        let (statement, rides, rider_bytes, is_awaited) = (statement.clone(), false, 0, false);
        Self {
            statement,
            before,
            payload,
            capsule,
            rides,
            rider_bytes,
            need_bytes,
            is_tight,
            is_awaited,
            is_fast,
            until_bytes,
            traffic,
            share,
        }
    }

    /// The general release that has its statement, unless its payload is another than that release's newest.
    pub fn release<'a>(&self, view: View<'a>) -> Option<&'a Release> {
        let mut releases = view.catalog.classes.values().flat_map(|class| class.known_releases());
        let release = releases.find(|release| !release.is_staged() && *release.statement() == self.statement)?;
        (self.capsule.is_some() || release.payloads().next() == self.payload.as_ref()).then_some(release)
    }

    /// An item that sends this one's release as shards.
    pub fn as_capsule(&self, offer: Offer, share: f64) -> Self {
        let until_bytes = self.until_bytes;
        Self { capsule: Some(offer), share, is_fast: true, until_bytes, ..Self::of(&self.statement, self.traffic) }
    }

    /// Statements that go out in turn. `None` if there are none.
    pub fn chain(mut before: Vec<Statement>, traffic: Traffic) -> Option<Self> {
        before.pop().map(|last| Self { before, ..Self::of(&last, traffic) })
    }

    /// Whether one track can go on from this item to the other.
    pub fn is_like(&self, other: &Self) -> bool {
        let kinds = [self, other].map(|item| item.statement.head().kind);
        let is_successor = kinds == [Kind::Heartbeat; 2] || kinds == [Kind::Description; 2];
        (self.payload, &self.capsule) == (other.payload, &other.capsule)
            && (self.payload.is_some() || self.statement == other.statement || is_successor)
    }

    /// Of two statements that must both go next, the one with more goes first.
    pub fn precedence(&self) -> (Traffic, Version) {
        (self.traffic, self.statement.head().version)
    }

    /// The need for so many `bytes` of this item, which is at `place` in the schedule.
    pub fn need(&self, place: usize, bytes: u64, config: &LinkConfig) -> Need {
        let frame_s = |len: usize| config.airtime_us(len) as f64 / 1e6;
        let airtime_s = |it: &Statement| it.pieces().iter().map(|piece| frame_s(piece.len())).sum::<f64>();
        let (statement_s, before_s) = (airtime_s(&self.statement), self.before.iter().map(airtime_s).sum::<f64>());
        let anchor_bytes = cycle::anchor_bytes(config, self.statement.pieces().last().map_or(0, |piece| piece.len()));
        let opening_s = statement_s + 8.0 * anchor_bytes as f64 / config.rate_bps as f64;
        let (symbol_s, opening_s) = self.payload.map_or((0.0, 0.0), |it| (frame_s(it.symbol_size as usize), opening_s));
        let byte_s = frame_s(config.mtu) / config.mtu as f64;
        let airtime_s = CHAIN_ROUNDS * before_s + statement_s + bytes as f64 * byte_s;
        Need { item: place, bytes, airtime_s, frame_s: statement_s.max(symbol_s), opening_s }
    }
}
