//! The order of a node's jobs: strict priority without preemption, within each lane's workers and the memory.
//!
//! A job is handed out only when its lane can start it, so a driver needs no order of its own. Priority is judged
//! at that moment, since a release may turn urgent while its jobs wait. Long work on the disk comes in steps.

use std::collections::VecDeque;

use super::{Job, Lane, Task, WHOLE_BYTES};
use crate::payload::PayloadId;
use crate::statement::Release;
use crate::storage::Key;

/// How many [`Lane::Compute`] jobs run at once. With one, a long patch would keep an urgent job from starting, and
/// each further one keeps a block's scratch space.
pub const COMPUTE_WORKERS: usize = 2;
/// Beyond those, jobs are given out until they come to this much. A job on a small block takes about as long as the
/// trip through the node's thread that starts the next, and a driver with more cores can run several.
const COMPUTE_AHEAD_BYTES: u64 = 2_000_000;
const MAX_COMPUTE_JOBS: usize = 8;
/// Work on a payload or bundle of this size takes milliseconds, and must not wait behind work that takes seconds.
pub const SMALL_BYTES: u64 = 128 * 1024;

/// Says which work leads to an urgent version that the device lacks.
pub trait Urgency {
    fn of_payload(&self, id: PayloadId) -> bool;
    fn of_release(&self, release: &Release) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// Takes no time to speak of, or must be done before any activation: removals, statements and roots.
    Prerequisite,
    Urgent,
    Small,
    Bulk,
    /// Syncs of the cache, which are shared by all that was written before them.
    Idle,
}

/// What a job takes up until it is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    lane: Lane,
    pub is_urgent: bool,
    bytes: u64,
    memory: Memory,
}

/// The memory that a job needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Memory {
    /// A block's worth at most.
    Little,
    /// It needs this much, which is bounded whatever the size of the bundle.
    Plain(u64),
    /// It needs this much to patch or compress a bundle, which only the device's limit bounds.
    Patching(u64),
    /// It holds this much already, so waiting would free nothing.
    Held(u64),
}

pub struct Queue {
    waiting: VecDeque<Task>,
    running: Vec<Load>,
    /// What all jobs together may hold.
    memory_bytes: u64,
    /// Whether the last look found nothing to start, and nothing has changed since.
    is_blocked: bool,
}

impl Queue {
    pub fn new(memory_bytes: u64) -> Self {
        let (waiting, running) = Default::default();
        Self { waiting, running, memory_bytes, is_blocked: false }
    }

    pub fn push(&mut self, task: Task) {
        match &task {
            // A removal overtakes other jobs, so none that it overtakes may make the file again.
            Task::Remove(key) => self.waiting.retain(|earlier| !earlier.writes(key)),
            Task::Sync if self.waiting.iter().any(|earlier| matches!(earlier, Task::Sync)) => return,
            _ => {}
        }
        self.waiting.push_back(task);
        self.is_blocked = false;
    }

    /// Queues the next step of a job ahead of its equals, so that one large file at a time is on its way in.
    pub fn resume(&mut self, task: Task) {
        self.waiting.push_front(task);
        self.is_blocked = false;
    }

    pub fn finish(&mut self, load: Load) {
        if let Some(place) = self.running.iter().position(|running| *running == load) {
            self.running.swap_remove(place);
        }
        self.is_blocked = false;
    }

    /// Call it when waiting jobs may have turned urgent.
    pub fn reconsider(&mut self) {
        self.is_blocked = false;
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    /// The best job that can start now.
    pub fn pop(&mut self, urgency: &impl Urgency) -> Option<Job> {
        if self.is_blocked {
            return None;
        }
        let in_use = self.memory_in_use();
        let startable = self.waiting.iter().enumerate().filter_map(|(place, task)| {
            let bytes = task.measure().1;
            let lane = Some(task.lane()).filter(|lane| self.has_worker(*lane, bytes))?;
            let priority = priority(task, urgency);
            let load = Load { lane, bytes, is_urgent: priority == Priority::Urgent, memory: task.memory() };
            (self.has_memory(load, in_use) && !self.awaits_urgent(lane, priority)).then_some((priority, place, load))
        });
        let best = startable.min_by_key(|(priority, place, _)| (*priority, *place));
        self.is_blocked = best.is_none();
        let (_, place, load) = best?;
        self.running.push(load);
        Some(Job { task: self.waiting.remove(place)?, load })
    }

    fn has_worker(&self, lane: Lane, bytes: u64) -> bool {
        let running = self.running.iter().filter(|running| running.lane == lane);
        let (count, total_bytes) = running.fold((0, bytes), |(count, sum), running| (count + 1, sum + running.bytes));
        match lane {
            Lane::Disk | Lane::Background => count == 0,
            Lane::Compute => count < COMPUTE_WORKERS || count < MAX_COMPUTE_JOBS && total_bytes <= COMPUTE_AHEAD_BYTES,
            Lane::Outside => true,
        }
    }

    /// Anticipatory scheduling: urgent work on the processor is about to need the disk, and a sync cannot be cut short.
    fn awaits_urgent(&self, lane: Lane, priority: Priority) -> bool {
        let is_coming = |running: &Load| running.is_urgent && running.lane == Lane::Compute;
        lane == Lane::Disk && priority > Priority::Urgent && self.running.iter().any(is_coming)
    }

    /// What jobs hold that need no patching, and what the others hold.
    pub fn memory_in_use(&self) -> (u64, u64) {
        let held = self.waiting.iter().map(Task::memory).filter(|memory| matches!(memory, Memory::Held(_)));
        let add = |(plain, patching): (u64, u64), memory| match memory {
            Memory::Little => (plain, patching),
            Memory::Plain(bytes) | Memory::Held(bytes) => (plain + bytes, patching),
            Memory::Patching(bytes) => (plain, patching.saturating_add(bytes)),
        };
        held.chain(self.running.iter().map(|running| running.memory)).fold((0, 0), add)
    }

    /// A job that is too large for its bound may still run alone.
    fn has_memory(&self, load: Load, (plain, patching): (u64, u64)) -> bool {
        let fits = |used: u64, bytes: u64, bound: u64| used == 0 || used.saturating_add(bytes) <= bound;
        match load.memory {
            Memory::Little | Memory::Held(_) => true,
            Memory::Plain(bytes) | Memory::Patching(bytes) if bytes <= 4 * SMALL_BYTES => true,
            Memory::Plain(bytes) if !load.is_urgent && !fits(plain, bytes, WHOLE_BYTES) => false,
            Memory::Plain(bytes) | Memory::Patching(bytes) => {
                fits(plain.saturating_add(patching), bytes, self.memory_bytes)
            }
        }
    }
}

/// The jobs of one payload or release all get one priority, so they keep their order.
fn priority(task: &Task, urgency: &impl Urgency) -> Priority {
    let (is_urgent, bytes) = match task {
        Task::Remove(_)
        | Task::Withdraw(_)
        | Task::Discard(_)
        | Task::SaveTrust(_)
        | Task::Write(Key::Release(..), _) => {
            return Priority::Prerequisite;
        }
        Task::Sync => return Priority::Idle,
        Task::Write(..) | Task::CheckActive(_) => return Priority::Bulk,
        _ => match (task.payload(), task.release()) {
            (Some(spec), _) => (urgency.of_payload(spec.id), spec.len),
            (_, release) => release.map_or((false, 0), |release| (urgency.of_release(release), release.len)),
        },
    };
    match bytes {
        _ if is_urgent => Priority::Urgent,
        ..=SMALL_BYTES => Priority::Small,
        _ => Priority::Bulk,
    }
}
