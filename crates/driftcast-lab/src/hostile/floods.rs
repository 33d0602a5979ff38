//! Behaviours that bury a receiver in symbols: `junk`, `repeat`, `dependent` and `replay`.

use std::sync::LazyLock;

use driftcast_core::wire::{self, Part};
use fastrand::Rng;

use super::arsenal::{Derived, Purpose};
use super::choice::Choice;
use super::frames::{self, Aim, Battery, Cycle, Frames};
use super::shards::ShardForger;
use super::{Arsenal, Hostile};

/// Small enough to stay in the cache. Random frames are windows of it, of any start and length.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut noise = vec![0; 64 * 1024];
    Rng::with_seed(0).fill(&mut noise);
    noise
});

/// Random bytes, symbols with a true proof and a wrong payload, and shards with a true header.
pub(super) struct Junk {
    mtu: usize,
    rng: Rng,
    aim: Aim,
    battery: Derived<Battery>,
    /// The last frame of symbols overheard. Its proof may end at an anchor that the neighbours already trust.
    overheard: Vec<u8>,
    shards: ShardForger,
}

impl Junk {
    pub fn new(shards: ShardForger, mtu: usize, rng: Rng) -> Self {
        Self { mtu, rng, aim: Aim::default(), battery: Derived::NONE, overheard: Vec::new(), shards }
    }
}

impl Hostile for Junk {
    fn overhear(&mut self, _: u64, frame: &[u8]) {
        self.aim.overhear(frame);
        self.shards.overhear(frame);
        if wire::parts(frame).any(|part| matches!(part, Part::Branch { branch, .. } if branch.has_symbols)) {
            frame.clone_into(&mut self.overheard);
        }
    }

    fn frame<'a>(&'a mut self, _: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        if self.shards.write(arsenal, &mut self.rng, out).is_some() {
            return out;
        }
        let battery = self.battery.get(arsenal, |all| Battery::new(all.current_targets(), Choice::Sample, self.mtu));
        match self.rng.u8(..8) {
            0..3 => {}
            3 => out.extend_from_slice(&self.overheard),
            _ => out.extend_from_slice(battery.next(self.aim, &mut self.rng).unwrap_or_default()),
        }
        // Symbols end a frame, and the shortest has one byte.
        if let Some(last) = out.last_mut() {
            *last ^= self.rng.u8(1..);
            return out;
        }
        let len = self.rng.usize(1..=self.mtu.min(NOISE.len() / 2));
        &NOISE[self.rng.usize(..=NOISE.len() - len)..][..len]
    }
}

/// Genuine symbols of current releases that never add up to a payload.
pub(super) struct Stuffer {
    choice: Choice,
    mtu: usize,
    rng: Rng,
    aim: Aim,
    battery: Derived<Battery>,
}

impl Stuffer {
    pub fn new(choice: Choice, mtu: usize, rng: Rng) -> Self {
        Self { choice, mtu, rng, aim: Aim::default(), battery: Derived::NONE }
    }
}

impl Hostile for Stuffer {
    fn overhear(&mut self, _: u64, frame: &[u8]) {
        self.aim.overhear(frame);
    }

    fn frame<'a>(&'a mut self, _: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        let battery = self.battery.get(arsenal, |all| Battery::new(all.current_targets(), self.choice, self.mtu));
        battery.next(self.aim, &mut self.rng).unwrap_or_else(|| {
            // Payloads of one symbol leave nothing to send that would not help.
            wire::write_label(out, 0);
            out
        })
    }
}

/// Older releases with the symbols to decode them, and old heartbeats and roots.
pub(super) struct Replayer {
    mtu: usize,
    rng: Rng,
    aim: Aim,
    old: Derived<(Cycle, Battery)>,
    /// The old heartbeats, and the counter of the one that outdated them.
    heartbeats: Option<(u64, Cycle)>,
    shards: ShardForger,
}

impl Replayer {
    pub fn new(shards: ShardForger, mtu: usize, rng: Rng) -> Self {
        Self { mtu, rng, aim: Aim::default(), old: Derived::NONE, heartbeats: None, shards }
    }
}

impl Hostile for Replayer {
    fn overhear(&mut self, _: u64, frame: &[u8]) {
        self.aim.overhear(frame);
        self.shards.overhear(frame);
    }

    fn frame<'a>(&'a mut self, _: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        if self.shards.write(arsenal, &mut self.rng, out).is_some() {
            return out;
        }
        let turn = self.rng.u8(..4);
        if turn == 0
            && let [old @ .., newest] = &arsenal.heartbeats[..]
            && !old.is_empty()
        {
            self.heartbeats.take_if(|(counter, _)| *counter != newest.counter.0);
            let (_, cycle) = self.heartbeats.get_or_insert_with(|| {
                let frames: Frames = frames::of_statements(old.iter().map(|old| old.statement()), self.mtu);
                (newest.counter.0, Cycle::new(frames.into(), &mut self.rng))
            });
            return cycle.next();
        }
        let (statements, symbols) = self.old.get(arsenal, |all| {
            let statements = all.prepared.get((Purpose::OldStatements, self.mtu), || {
                let releases = all.classes.values().flat_map(|history| &history[..history.len() - 1]);
                frames::of_statements(all.trust.roots().iter().chain(releases.map(|old| old.statement())), self.mtu)
            });
            // A payload that a current release names too would be a gift.
            let targets = all.targets.iter().filter(|target| !all.is_current(target)).cloned().collect();
            (Cycle::new(statements, &mut self.rng), Battery::new(targets, Choice::Enough, self.mtu))
        });
        (turn >= 2).then(|| symbols.next(self.aim, &mut self.rng)).flatten().unwrap_or_else(|| statements.next())
    }
}
