//! Junk that is aimed at the shards of a capsule, by a flooder that has overheard some.

use std::collections::VecDeque;

use driftcast_core::capsule::{Capsule, MAX_SYMBOLS, Name, Shape, Shard, TRAILER_BYTES};
use driftcast_core::statement::MAX_ENDING_BYTES;
use driftcast_core::wire::{self, Part};
use fastrand::Rng;

use super::Arsenal;
use super::arsenal::Catalogue;
use super::frames::scribble;

/// How many genuine shards are kept to be replayed.
const MAX_OVERHEARD: usize = 16;
/// After this many genuine frames with no shard, nobody is collecting any, and junk does more harm elsewhere.
const LONGEST_LULL_FRAMES: u64 = 256;
/// Inside the signature of a packed statement.
const SIGNATURE_AT: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    /// The last genuine shard, with other bytes in its symbol.
    Altered,
    /// The same, but with the next point and the genuine one's name, so that it claims to be the next.
    Successor,
    /// A genuine shard, of this capsule or an earlier one.
    Replayed,
    /// Shards that name each other, of a capsule with the genuine shape and statement but other bytes of the payload.
    FalseBytes,
    /// The same, with a false signature too.
    FalseStatement,
    /// The same, of a capsule so long and so unknown that it takes the most work to solve.
    Dearest,
}

pub(super) const JUNK: &[Tactic] = &[Tactic::Altered, Tactic::Successor, Tactic::FalseBytes];
pub(super) const FORGERY: &[Tactic] = &[Tactic::FalseStatement, Tactic::Dearest];
pub(super) const REPLAY: &[Tactic] = &[Tactic::Replayed];

/// A false capsule that is being sent.
struct Run {
    capsule: Capsule,
    point: u8,
    sent: Vec<Name>,
    left: usize,
}

pub(super) struct ShardForger {
    tactics: &'static [Tactic],
    /// Frames that are one shard each, latest first.
    overheard: VecDeque<Vec<u8>>,
    /// How many other genuine frames have come since the last of them.
    plain_frames: u64,
    run: Option<Run>,
}

fn shard_of(frame: &[u8]) -> Option<Shard<'_>> {
    if let Some(Part::Shard(shard)) = wire::parts(frame).last() { Some(shard) } else { None }
}

impl ShardForger {
    pub fn new(tactics: &'static [Tactic]) -> Self {
        Self { tactics, overheard: VecDeque::new(), plain_frames: 0, run: None }
    }

    pub fn overhear(&mut self, frame: &[u8]) {
        self.plain_frames += 1;
        if shard_of(frame).is_some() {
            self.plain_frames = 0;
            self.overheard.truncate(MAX_OVERHEARD - 1);
            self.overheard.push_front(frame.to_vec());
        }
    }

    /// Writes a frame if it is this forger's turn. It has every turn after a shard, and half of those after other frames.
    #[inline]
    pub fn write(&mut self, arsenal: &Arsenal, rng: &mut Rng, out: &mut Vec<u8>) -> Option<()> {
        let frame = self
            .overheard
            .front()
            .filter(|_| self.plain_frames == 0 || (self.plain_frames <= LONGEST_LULL_FRAMES && rng.bool()))?;
        let (shard, tactic) = (shard_of(frame)?, *rng.choice(self.tactics)?);
        match tactic {
            Tactic::Replayed => out.extend_from_slice(&self.overheard[rng.usize(..self.overheard.len())]),
            Tactic::Altered | Tactic::Successor => {
                out.extend_from_slice(frame);
                let symbol_at = frame.len() - shard.shape.symbol_size();
                scribble(out, rng.usize(symbol_at..frame.len()), rng);
                if tactic == Tactic::Successor {
                    let names_at = symbol_at - shard.follows.as_flattened().len();
                    let names = [&shard.name(), shard.follows.as_flattened()].concat();
                    out[names_at..symbol_at].copy_from_slice(&names[..symbol_at - names_at]);
                    out[names_at - 1] = shard.point.wrapping_add(1);
                }
            }
            Tactic::FalseBytes | Tactic::FalseStatement | Tactic::Dearest => {
                if self.run.as_ref().is_none_or(|run| run.left == 0) {
                    let capsule = false_capsule(&arsenal.catalogue, shard.shape, tactic, rng)?;
                    // Each shard after the first few makes the listener solve again.
                    let left = rng.usize(1..=4) * capsule.shape().symbols(0);
                    self.run = Some(Run { capsule, point: shard.point, sent: shard.follows.to_vec(), left });
                }
                let Run { capsule, point, sent, left } = self.run.as_mut()?;
                (*point, *left) = (point.wrapping_add(1), *left - 1);
                sent.insert(0, capsule.write_shard(out, *point, sent));
                sent.pop();
            }
        }
        Some(())
    }
}

/// `None` if no known release has a capsule of `shape`.
fn false_capsule(all: &Catalogue, shape: Shape, tactic: Tactic, rng: &mut Rng) -> Option<Capsule> {
    let releases = all.classes.values().flatten().rev().filter(|release| shape.may_be_of(release.class.id()));
    releases.flat_map(|release| [(release, true), (release, false)]).find_map(|(release, is_abridged)| {
        let (spec, mut statement) = (release.capsule_payload()?.0, release.pack(is_abridged)?);
        let payload = &all.targets.iter().find(|target| target.spec == *spec)?.bytes;
        let step_bytes = shape.bytes_before(release.tip())?;
        let first = if release.segments.is_empty() { 0 } else { payload.len().checked_sub(step_bytes)? };
        let mut bytes = payload.get(first..payload.len() - release.tail.len())?.to_vec();
        let (class, size, mut start) = (release.class.id(), shape.symbol_size(), release.tip() - step_bytes as u64);
        Capsule::new(class, start, &bytes, &statement, size).filter(|genuine| genuine.shape() == shape)?;
        if tactic == Tactic::Dearest {
            bytes.resize((MAX_SYMBOLS * size - statement.len() - TRAILER_BYTES).min(MAX_ENDING_BYTES), 1);
            start = release.tip() + 1;
        }
        if tactic != Tactic::FalseBytes {
            scribble(&mut statement, SIGNATURE_AT, rng);
        }
        *bytes.last_mut()? ^= rng.u8(1..);
        Capsule::new(class, start, &bytes, &statement, size)
    })
}
