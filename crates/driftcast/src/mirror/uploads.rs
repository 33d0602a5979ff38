//! Writes blocks beside the writer's own thread. One block takes minutes on a slow line, so each kind has a lane of its own,
//! in which it waits for no other kind's.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Result;
use driftcast_core::mirror::BlockFile;
use driftcast_core::payload::MAX_LINEAR_BYTES;
use driftcast_store::locked;

use super::site::{Block, Site};

/// A small file's time is mostly the bucket's delay, so a lane writes several at once, within both of these.
const LANE_FILES: usize = 8;
const LANE_BYTES: u64 = 64_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    UrgentShort,
    /// A long payload that brings a revocation to the devices that were up to date.
    UrgentNewest,
    /// One that only new devices need, or those that were behind. It can take hours, so it holds up no routine one.
    UrgentOlder,
    RoutineShort,
    RoutineLong,
}

/// The order in which blocks are begun.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub lane: Lane,
    has_failed: bool,
    is_older: bool,
    len: u64,
}

pub struct Uploads {
    site: Arc<dyn Site>,
    state: Mutex<State>,
    has_changed: Condvar,
}

#[derive(Default)]
pub struct State {
    /// The best first.
    waiting: Vec<(Rank, Block)>,
    /// By their paths.
    running: BTreeMap<String, (Rank, BlockFile)>,
    ended: Vec<(BlockFile, Result<()>)>,
    /// Whether one of those has failed, or was the last of its payload.
    has_news: bool,
}

impl Rank {
    /// `is_older` is false only for a general release's newest payload.
    pub fn new(len: u64, is_urgent: bool, is_older: bool, has_failed: bool) -> Self {
        let lane = match (is_urgent, len > MAX_LINEAR_BYTES) {
            (true, false) => Lane::UrgentShort,
            (true, true) if is_older => Lane::UrgentOlder,
            (true, true) => Lane::UrgentNewest,
            (false, false) => Lane::RoutineShort,
            (false, true) => Lane::RoutineLong,
        };
        Self { lane, has_failed, is_older, len }
    }

    /// Whether the lanes behind leave it the line. One that keeps failing must not stop them for good.
    fn is_pressing(&self) -> bool {
        self.lane <= Lane::UrgentNewest && !self.has_failed
    }
}

impl State {
    fn ranks(&self) -> impl Iterator<Item = &Rank> {
        self.waiting.iter().map(|(rank, _)| rank).chain(self.running.values().map(|(rank, _)| rank))
    }

    pub fn has_work_up_to(&self, lane: Lane) -> bool {
        self.ranks().any(|rank| rank.lane <= lane)
    }

    pub fn is_busy(&self) -> bool {
        self.has_work_up_to(Lane::RoutineLong)
    }

    pub fn is_pressed(&self) -> bool {
        self.ranks().any(Rank::is_pressing)
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// The blocks that have been written, or have failed, since the last call.
    pub fn take_ended(&mut self) -> Vec<(BlockFile, Result<()>)> {
        self.has_news = false;
        std::mem::take(&mut self.ended)
    }

    fn next(&mut self) -> Option<(Rank, Block)> {
        let is_pressed = self.is_pressed();
        let has_room = |rank: &Rank, bytes: u64| {
            let beside = self.running.values().filter(|(other, _)| other.lane == rank.lane);
            let (count, bytes) = beside.fold((0, bytes), |(count, bytes), (other, _)| (count + 1, bytes + other.len));
            count == 0 || (count < LANE_FILES && bytes <= LANE_BYTES)
        };
        let mut last_lane = None;
        let place = self.waiting.iter().position(|(rank, _)| {
            let is_first = last_lane.replace(rank.lane) != Some(rank.lane);
            is_first && (rank.lane <= Lane::UrgentNewest || !is_pressed) && has_room(rank, rank.len)
        })?;
        Some(self.waiting.remove(place))
    }

    fn end(&mut self, file: BlockFile, outcome: Result<()>) {
        self.running.remove(&file.path());
        let is_sibling = |other: &BlockFile| other.spec.id == file.spec.id;
        self.waiting.retain(|(_, block)| outcome.is_ok() || !is_sibling(&block.file));
        let mut left = self.waiting.iter().map(|(_, block)| &block.file).chain(self.running.values().map(|it| &it.1));
        self.has_news |= outcome.is_err() || !left.any(is_sibling);
        self.ended.push((file, outcome));
    }
}

impl Uploads {
    pub fn new(site: Arc<dyn Site>) -> Arc<Self> {
        Arc::new(Self { site, state: Mutex::default(), has_changed: Condvar::new() })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        locked(&self.state)
    }

    /// Replaces all that has not been begun.
    pub fn assign(self: &Arc<Self>, mut blocks: Vec<(Rank, Block)>) {
        blocks.sort_by_key(|(rank, block)| (*rank, block.file.spec.id, block.file.block));
        let mut state = self.state();
        let is_taken = |file: &BlockFile| {
            let has_ended = |(other, outcome): &(BlockFile, Result<()>)| {
                other == file || (outcome.is_err() && other.spec.id == file.spec.id)
            };
            state.running.contains_key(&file.path()) || state.ended.iter().any(has_ended)
        };
        blocks.retain(|(_, block)| !is_taken(&block.file));
        state.waiting = blocks;
        self.begin(&mut state);
    }

    /// Waits while `holds`, for up to `limit`.
    pub fn wait_while(&self, limit: Duration, holds: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        let waited = self.has_changed.wait_timeout_while(self.state(), limit, |state| holds(state));
        waited.unwrap_or_else(PoisonError::into_inner).0
    }

    fn begin(self: &Arc<Self>, state: &mut State) {
        while let Some((rank, block)) = state.next() {
            let (uploads, file) = (self.clone(), block.file);
            state.running.insert(file.path(), (rank, file));
            let upload = move || {
                let outcome = uploads.site.put_block(block);
                let mut state = uploads.state();
                state.end(file, outcome);
                uploads.begin(&mut state);
            };
            if let Err(error) = std::thread::Builder::new().name("mirror".into()).spawn(upload) {
                state.end(file, Err(anyhow::Error::new(error).context("cannot start a thread")));
            }
        }
        self.has_changed.notify_all();
    }
}
