//! The heartbeats' share of a beam. A device that has lost its minimum share has no bundle until it hears one.
//!
//! A heartbeat grows with the classes, and a listener needs all of its frames before the next replaces it. So the share goes by
//! its size and by the chance that it comes whole. `journal/bugs/beam-starves-heartbeats.md` has the figures.

use super::item::Item;
use super::unit::PROMISE_S;
use crate::node::link::{LinkConfig, Traffic, View};
use crate::statement::{Kind, Statement};

const LEAST_SHARE: f64 = 0.005;
const MOST_SHARE: f64 = 0.1;
/// The ten minutes are promised to listeners who hear this part of the frames.
pub const HEARD_PART: f64 = 0.8;
/// If stays at random times bring this many whole heartbeats on average, 99% of the listeners get one. The share pays for
/// that without [`copies`], so what those gain is a margin.
const MEAN_ARRIVALS: f64 = 4.6;

/// Its share comes on top of the others, which add up to 1. `None` if there is no heartbeat.
pub fn item(view: View<'_>, config: &LinkConfig) -> Option<Item> {
    let pieces = || view.catalog.heartbeats().map(|heartbeat| heartbeat.pieces());
    let round_s = pieces().flatten().map(|piece| config.airtime_us(piece.len())).sum::<u64>() as f64 / 1e6;
    let rounds = MEAN_ARRIVALS / HEARD_PART.powi(pieces().map(<[_]>::len).max()? as i32);
    let share = (rounds * round_s / PROMISE_S).clamp(LEAST_SHARE, MOST_SHARE);
    Item::chain(view.catalog.heartbeats().cloned().collect(), Traffic::Ordinary).map(|item| Item { share, ..item })
}

/// How many times in a row each frame of a statement goes out. A piece is of use only after the one before, so a second copy
/// of each frame can bring more whole heartbeats than a second round does.
pub fn copies(statement: &Statement, frames: usize) -> usize {
    let whole_per_copy = |copies: i32| (1.0 - (1.0 - HEARD_PART).powi(copies)).powi(frames as i32) / f64::from(copies);
    if statement.head().kind == Kind::Heartbeat && whole_per_copy(2) > whole_per_copy(1) { 2 } else { 1 }
}

/// The beam that the other items can count on. Their margins already allow for the least share.
pub fn rest_of_beam(item: &Item, config: &LinkConfig) -> LinkConfig {
    LinkConfig { rate_bps: (config.rate_bps as f64 / (1.0 + item.share - LEAST_SHARE)).round() as u64, ..*config }
}
