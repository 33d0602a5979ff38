//! The receiving side of a transfer: writing wants, and judging how well they are answered.

use std::collections::BTreeMap;

use super::LinkConfig;
use crate::Uptime;
use crate::node::gather::{Gather, Intake, Stage};
use crate::node::plan::Wanted;
use crate::node::state::State;
use crate::payload::{PayloadId, ProofError};
use crate::wire::{MAX_INSISTENCE, Want};

/// A want covers blocks of about this many bytes in all, which is also the most that one want can set flowing.
const WINDOW_BYTES: usize = 4_000_000;
const MAX_WINDOW_BLOCKS: usize = 24;
/// The best few payloads are in every frame, and the others take turns in one more place.
const STEADY_WANTS: usize = 3;
const MAP_BYTES: usize = 120;
const MOST_RELAXATIONS: u8 = 5;
/// Symbols that cannot be checked are believed for the shorter of these after the last useful one.
const PATIENCE_INTERVALS: u64 = 16;
const LONGEST_PATIENCE_US: u64 = 10_000_000;
/// After this many wants for a payload have brought nothing, a dearer route that avoids it is asked for as well.
const WANTS_BEFORE_DETOUR: u8 = 4;

/// How one payload's transfer is going on this link.
#[derive(Clone, Copy, Default)]
struct Asking {
    useful_at: Option<Uptime>,
    /// When a neighbour last asked for as much, so that the answer will serve both.
    covered_at: Option<Uptime>,
    fruitless_wants: u8,
    first_block: u32,
    /// Where the next map of held symbols starts.
    window: u32,
}

#[derive(Default)]
pub struct Asker {
    payloads: BTreeMap<PayloadId, Asking>,
    insistence: u8,
    good_intervals: u8,
    judged_at: Option<Uptime>,
    first_heard_at: Option<Uptime>,
    /// How often insistence has been dropped. Each time it takes twice as long, as a liar may be the cause.
    relaxations: u8,
    pub others_served_at: Option<Uptime>,
    useful_bytes: u64,
    useless_bytes: u64,
    bytes_since_want: usize,
}

/// What a frame of wants may depend on.
pub struct Occasion {
    pub now: Uptime,
    pub interval_us: u64,
    pub draw: u64,
    pub urgent_only: bool,
}

/// The payloads that still need symbols, best first, without detours.
pub fn needy(state: &State, urgent_only: bool) -> impl Iterator<Item = (&Wanted, &Gather)> {
    unfinished(state, urgent_only).filter(|(wanted, _)| wanted.instead_of.is_none())
}

fn unfinished(state: &State, urgent_only: bool) -> impl Iterator<Item = (&Wanted, &Gather)> {
    state.wanted.iter().filter(move |wanted| wanted.urgent || !urgent_only).filter_map(|wanted| {
        let gather = state.gather(wanted.id).filter(|gather| gather.stage == Stage::Collecting)?;
        (0..gather.geometry.blocks).any(|block| gather.need(block) > 0).then_some((wanted, gather))
    })
}

impl Asker {
    pub fn forget_finished(&mut self, state: &State) {
        self.payloads.retain(|id, _| state.gather(*id).is_some());
    }

    /// Returns whether so much has come since the last want that the sender may soon run out.
    pub fn note(&mut self, now: Uptime, id: PayloadId, intake: Intake, bytes: usize, interval_us: u64) -> bool {
        match intake {
            Intake::Symbols(1..) => {
                // The wait for an answer says nothing about how good the answer is.
                if self.useful_bytes == 0 {
                    self.judged_at = Some(now);
                }
                let asking = self.payloads.entry(id).or_default();
                (asking.useful_at, asking.fruitless_wants) = (Some(now), 0);
                self.useful_bytes += bytes as u64;
                self.bytes_since_want += bytes;
            }
            // A holder seems to be serving others the blocks that they lack, or the next anchor has yet to come.
            // Such symbols are not checked, so they are believed only for a while.
            Intake::Unwanted | Intake::Nodes | Intake::Refused(ProofError::Unanchored) => {
                let since_first_us = now.since(*self.first_heard_at.get_or_insert(now));
                let patience_us = (PATIENCE_INTERVALS * interval_us).min(LONGEST_PATIENCE_US);
                if since_first_us < patience_us.min(3 * interval_us) || self.is_flowing(id, now, patience_us / 2) {
                    self.others_served_at = Some(now);
                    self.useful_bytes += bytes as u64;
                }
            }
            _ => self.useless_bytes += bytes as u64,
        }
        self.bytes_since_want > WINDOW_BYTES / 4
    }

    /// Whether useful symbols of the payload came in the last two intervals.
    pub fn is_flowing(&self, id: PayloadId, now: Uptime, interval_us: u64) -> bool {
        self.payloads.get(&id).and_then(|asking| asking.useful_at).is_some_and(|at| now.since(at) < 2 * interval_us)
    }

    pub fn overhear(&mut self, state: &State, now: Uptime, want: &Want) {
        let is_same = |wanted: &&Wanted| wanted.id.tag() == want.tag && want.urgent >= wanted.urgent;
        let Some(wanted) = state.wanted.iter().find(is_same).filter(|_| want.insistence >= self.insistence) else {
            return;
        };
        let Some(gather) = state.gather(wanted.id) else { return };
        let theirs = (want.first_block..gather.geometry.blocks).zip(&want.needs);
        let served: u32 = theirs.map(|(block, need)| gather.need(block).min((*need).into())).sum();
        let needs = (0..gather.geometry.blocks).map(|block| gather.need(block)).filter(|need| *need > 0);
        if served * 4 >= needs.take(window_blocks(gather)).sum::<u32>() * 3 {
            self.payloads.entry(wanted.id).or_default().covered_at = Some(now);
        }
    }

    /// Whether any want has not been voiced by a neighbour since `since`.
    pub fn has_unvoiced(&self, state: &State, since: Uptime, urgent_only: bool) -> bool {
        let is_covered = |id| self.payloads.get(id).is_some_and(|asking| asking.covered_at >= Some(since));
        needy(state, urgent_only).take(STEADY_WANTS).any(|(wanted, _)| !is_covered(&wanted.id))
    }

    /// Called when a want has brought nothing.
    pub fn insist(&mut self) {
        (self.insistence, self.good_intervals) = (MAX_INSISTENCE.min(self.insistence + 1), 0);
    }

    /// Holders give way to each other, and a liar can pose as one. So when little that is useful comes, wants
    /// tell ever more holders to answer regardless.
    pub fn judge(&mut self, config: &LinkConfig, now: Uptime, interval_us: u64) {
        if self.useless_bytes > self.useful_bytes + 4 * config.mtu as u64 {
            (self.insistence, self.good_intervals) = (MAX_INSISTENCE, 0);
        }
        let elapsed_us = now.since(*self.judged_at.get_or_insert(now));
        if elapsed_us < interval_us * 3 / 2 {
            return;
        }
        if self.useful_bytes < config.bytes_in(elapsed_us) / 4 {
            self.insist();
        } else if self.insistence > 0 && self.good_intervals + 1 < 1 << self.relaxations {
            self.good_intervals += 1;
        } else if self.insistence > 0 && self.useless_bytes <= self.useful_bytes {
            (self.insistence, self.relaxations) = (0, MOST_RELAXATIONS.min(self.relaxations + 1));
        }
        (self.judged_at, self.useful_bytes, self.useless_bytes) = (Some(now), 0, 0);
    }

    /// Appends as many wants as fit in `mtu`.
    pub fn write(&mut self, state: &State, occasion: &Occasion, mtu: usize, out: &mut Vec<u8>) {
        self.bytes_since_want = 0;
        let is_stuck = |id| self.payloads.get(&id).is_some_and(|asking| asking.fruitless_wants >= WANTS_BEFORE_DETOUR);
        let is_worth_asking = |(wanted, _): &(&Wanted, _)| wanted.instead_of.is_none_or(is_stuck);
        let mut payloads: Vec<_> = unfinished(state, occasion.urgent_only).filter(is_worth_asking).collect();
        let steady = if mtu < 2 * crate::MIN_MTU { 1 } else { STEADY_WANTS };
        let flowing =
            payloads.iter().position(|(wanted, _)| self.is_flowing(wanted.id, occasion.now, occasion.interval_us));
        if let Some(others) = payloads.get_mut(steady..).filter(|others| !others.is_empty()) {
            let by_turn = (occasion.draw >> 8) as usize % others.len();
            others.rotate_left(flowing.and_then(|place| place.checked_sub(steady)).unwrap_or(by_turn));
        }
        let count = payloads.len().min(STEADY_WANTS + 1);
        for (place, (wanted, gather)) in payloads.into_iter().take(count).enumerate() {
            let room = (mtu - out.len()) / (count - place).min(2);
            let want = self.compose(wanted, gather, occasion, room);
            if out.len() + want.size() <= mtu {
                want.write(out);
            }
        }
    }

    fn compose(&mut self, wanted: &Wanted, gather: &Gather, occasion: &Occasion, room: usize) -> Want {
        let is_flowing = self.is_flowing(wanted.id, occasion.now, occasion.interval_us);
        let (geometry, asking) = (gather.geometry, self.payloads.entry(wanted.id).or_default());
        let unfinished: Vec<u32> = (0..geometry.blocks).filter(|block| gather.need(*block) > 0).collect();
        let span = window_blocks(gather).min(room.saturating_sub(28) / 3).max(1) as u32;
        // A neighbour that has only part of the payload may have none of the first blocks, so the window roams
        // until something comes. It stays put every other time, so that blocks tend to be finished in order.
        if !is_flowing {
            let roams = occasion.draw >> 16 & 1 == 1 && unfinished[unfinished.len() - 1] - unfinished[0] >= span;
            asking.first_block = if roams { unfinished[(occasion.draw >> 17) as usize % unfinished.len()] } else { 0 };
        }
        let first_block = *unfinished.iter().find(|block| **block >= asking.first_block).unwrap_or(&unfinished[0]);
        let end_block = unfinished.iter().rfind(|block| **block < first_block + span).unwrap_or(&first_block) + 1;
        let leaves = geometry.leaves_of(first_block).start..geometry.leaves_of(end_block - 1).end;
        let mut want = Want {
            tag: wanted.id.tag(),
            urgent: wanted.urgent,
            insistence: self.insistence,
            first_block,
            needs: (first_block..end_block).map(|block| gather.need(block) as u16).collect(),
            touched: gather.touched.to_le_bytes(),
            window: if leaves.contains(&asking.window) { asking.window } else { leaves.start },
            runs: Vec::new(),
        };
        let (mut at, mut room) = (want.window, room.saturating_sub(want.size() + 1).min(MAP_BYTES));
        while at < leaves.end && room >= 3 {
            let end = gather.end_of_stretch(at, leaves.end, want.runs.len() % 2 == 1);
            room -= crate::encoding::size(&(end - at));
            want.runs.push(end - at);
            at = end;
        }
        (asking.window, asking.fruitless_wants) = (at, asking.fruitless_wants.saturating_add(1));
        want
    }
}

fn window_blocks(gather: &Gather) -> usize {
    (WINDOW_BYTES / gather.geometry.block_bytes()).clamp(2, MAX_WINDOW_BLOCKS)
}
