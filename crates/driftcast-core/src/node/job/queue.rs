//! The order of a node's jobs: strict priority, within each lane's workers and the memory.
//!
//! A job is handed out only when its lane can start it, so a driver needs no order of its own. Priority is judged
//! at that moment, since a release may turn urgent while its jobs wait. Long work on the disk comes in steps,
//! and long work on the processor is cancelled if urgent work needs its memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::{Job, JobKind, Lane, Recipe, Recompress, Start, Task, WHOLE_BYTES};
use crate::payload::PayloadId;
use crate::statement::Release;
use crate::storage::Key;
use crate::{ClassName, memory};

/// How many [`Lane::Compute`] jobs on blocks run at once, since each keeps a block's scratch space. Those on whole
/// bundles can take many seconds, so they are counted apart, and the urgent ones among them apart again.
pub const COMPUTE_WORKERS: usize = 2;
/// Beyond [`COMPUTE_WORKERS`], jobs are given out until they come to this much. A job on a small block takes about as
/// long as the trip through the node's thread that starts the next, and a driver with more cores can run several.
const COMPUTE_AHEAD_BYTES: u64 = 2_000_000;
const MAX_COMPUTE_JOBS: usize = 8;
/// Work on a payload or bundle of this size takes milliseconds, and must not wait behind work that takes seconds.
pub const SMALL_BYTES: u64 = 128 * 1024;
/// A job that needs no more memory than this never waits for it.
const LITTLE_BYTES: u64 = 4 * SMALL_BYTES;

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
    number: u64,
    lane: Lane,
    is_on_bundle: bool,
    pub is_urgent: bool,
    bytes: u64,
    memory: Memory,
    /// The memory that it may use, which can be more than it was known to need.
    pub granted_bytes: u64,
    pub is_risky: bool,
}

struct Running {
    load: Load,
    /// The release that it works on.
    release: Option<Release>,
    is_recompressing: bool,
    is_cancelled: Arc<AtomicBool>,
}

impl Running {
    fn cancel(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }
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

impl Memory {
    fn bytes(self) -> u64 {
        match self {
            Self::Little => 0,
            Self::Plain(bytes) | Self::Patching(bytes) | Self::Held(bytes) => bytes,
        }
    }
}

/// The memory that jobs hold.
#[derive(Clone, Copy, Default)]
struct InUse {
    /// What those hold that need no patching.
    plain_bytes: u64,
    all_bytes: u64,
}

pub struct Queue {
    waiting: VecDeque<Task>,
    running: Vec<Running>,
    /// How many jobs have been given out.
    given: u64,
    /// The device's limit on memory.
    limit_bytes: u64,
    /// Whether the last look found nothing to start, and nothing has changed since.
    is_blocked: bool,
}

impl Queue {
    pub fn new(limit_bytes: u64) -> Self {
        let (waiting, running) = Default::default();
        Self { waiting, running, given: 0, limit_bytes, is_blocked: false }
    }

    pub fn push(&mut self, task: Task) {
        match &task {
            // A removal overtakes other jobs, so none that it overtakes may make the file again.
            Task::Remove(key) => {
                self.waiting.retain(|earlier| !earlier.writes(key));
                let makes_it = |release: &Release| *key == Key::Payload(release.checkpoint.payload.id);
                let recompressing = self.running.iter().filter(|running| running.is_recompressing);
                recompressing
                    .filter(|running| running.release.as_ref().is_some_and(makes_it))
                    .for_each(Running::cancel);
            }
            Task::Sync if self.waiting.iter().any(|earlier| matches!(earlier, Task::Sync)) => return,
            Task::Tidy(_) if self.waiting.iter().any(|earlier| matches!(earlier, Task::Tidy(_))) => return,
            Task::CheckPayload(spec)
                if self.waiting.iter().any(|earlier| matches!(earlier, Task::CheckPayload(same) if same == spec)) =>
            {
                return;
            }
            Task::CheckActive(release)
                if self.waiting.iter().any(|earlier| matches!(earlier, Task::CheckActive(same) if same == release)) =>
            {
                return;
            }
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
        self.running.retain(|running| running.load.number != load.number);
        self.is_blocked = false;
    }

    /// Call it when waiting jobs may have turned urgent.
    pub fn reconsider(&mut self) {
        self.is_blocked = false;
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    /// Whether a job is running that may replace the class's active bundle.
    pub fn is_activating(&self, class: &ClassName) -> bool {
        let on_disk = self.running.iter().filter(|running| running.load.lane == Lane::Disk);
        on_disk.flat_map(|running| &running.release).any(|release| release.class == *class)
    }

    /// Ends the work on the bundles of some releases. Each ends in a [`Task::Discard`], unless it is done first.
    pub fn cancel(&mut self, is_unwanted: impl Fn(&Release) -> bool) {
        self.interrupt(&is_unwanted);
        self.discard_waiting(|task| !matches!(task, Task::Recompress(_)) && task.release().is_some_and(&is_unwanted));
    }

    /// As [`Self::cancel`], for only the jobs that are running.
    pub fn interrupt(&self, is_unwanted: impl Fn(&Release) -> bool) {
        let on_bundles = self.running.iter().filter(|running| !running.is_recompressing);
        on_bundles.filter(|running| running.release.as_ref().is_some_and(&is_unwanted)).for_each(Running::cancel);
    }

    fn discard_waiting(&mut self, is_unwanted: impl Fn(&Task) -> bool) {
        for task in &mut self.waiting {
            if let Some(release) = task.release().filter(|_| is_unwanted(task)) {
                (*task, self.is_blocked) = (Task::Discard(release.clone()), false);
            }
        }
    }

    /// The best job that can start now.
    pub fn pop(&mut self, urgency: &impl Urgency) -> Option<Job> {
        if self.is_blocked {
            return None;
        }
        let is_starved = self.make_way_for_urgent(urgency);
        let in_use = self.in_use();
        let startable = self.waiting.iter().enumerate().filter_map(|(place, task)| {
            let priority = priority(task, urgency);
            let load = self.load(task, priority == Priority::Urgent, in_use)?;
            let takes_memory = !matches!(load.memory, Memory::Held(_)) && load.memory.bytes() > LITTLE_BYTES;
            let must_wait = self.awaits_urgent(load.lane, priority) || is_starved && takes_memory && !load.is_urgent;
            (self.has_worker(load) && !must_wait).then_some((priority, place, load))
        });
        let best = startable.min_by_key(|(priority, place, _)| (*priority, *place));
        self.is_blocked = best.is_none();
        let (_, place, load) = best?;
        let (task, is_cancelled) = (self.waiting.remove(place)?, Arc::<AtomicBool>::default());
        let (release, is_recompressing) = (task.release().cloned(), matches!(task, Task::Recompress(_)));
        self.running.push(Running { load, release, is_recompressing, is_cancelled: is_cancelled.clone() });
        self.given += 1;
        Some(Job { task, load, is_cancelled, attempt: None, off_disk: Default::default() })
    }

    /// Cancels the ordinary work that holds memory, if urgent work is short of it. Returns whether it is.
    fn make_way_for_urgent(&mut self, urgency: &impl Urgency) -> bool {
        let in_use = self.in_use();
        let is_urgent = |task: &Task| priority(task, urgency) == Priority::Urgent;
        if !self.waiting.iter().any(|task| self.free_bytes(task.memory(), true, in_use).is_none() && is_urgent(task)) {
            return false;
        }
        let is_ordinary = |running: &&Running| {
            running.is_recompressing || running.release.as_ref().is_some_and(|release| !urgency.of_release(release))
        };
        self.running.iter().filter(|running| running.load.is_on_bundle).filter(is_ordinary).for_each(Running::cancel);
        self.discard_waiting(|task| {
            matches!(task.memory(), Memory::Held(bytes) if bytes > LITTLE_BYTES) && !is_urgent(task)
        });
        true
    }

    /// `None` if there is not the memory for it.
    fn load(&self, task: &Task, is_urgent: bool, in_use: InUse) -> Option<Load> {
        let ((kind, bytes), memory) = (task.measure(), task.memory());
        let (is_on_bundle, budget_bytes) =
            (matches!(kind, JobKind::Assemble | JobKind::Recompress), memory::for_jobs(self.limit_bytes));
        let (free_bytes, share_bytes) = (self.free_bytes(memory, is_urgent, in_use)?, budget_bytes / 8);
        // Patches may need more than their lengths show, and with a fair share most jobs need not be run twice.
        let granted_bytes = memory.bytes().max(if is_on_bundle { free_bytes.min(share_bytes) } else { 0 });
        let is_risky = is_on_bundle && memory.bytes() > share_bytes.max(memory::SAFE_JOB_BYTES);
        Some(Load {
            number: self.given,
            lane: task.lane(),
            is_on_bundle,
            is_urgent,
            bytes,
            memory,
            granted_bytes,
            is_risky,
        })
    }

    /// The memory that is free for a job, if it can start. One that is too large for its bound may still run alone.
    fn free_bytes(&self, memory: Memory, is_urgent: bool, in_use: InUse) -> Option<u64> {
        let reserve_bytes = if is_urgent { memory::for_urgent_jobs(self.limit_bytes) } else { 0 };
        let free_bytes = (memory::for_jobs(self.limit_bytes) + reserve_bytes).saturating_sub(in_use.all_bytes);
        let can_start = match memory {
            Memory::Little | Memory::Held(_) | Memory::Plain(..=LITTLE_BYTES) | Memory::Patching(..=LITTLE_BYTES) => {
                true
            }
            Memory::Plain(bytes)
                if !is_urgent && in_use.plain_bytes > 0 && in_use.plain_bytes + bytes > WHOLE_BYTES =>
            {
                false
            }
            Memory::Plain(bytes) | Memory::Patching(bytes) => in_use.all_bytes == 0 || bytes <= free_bytes,
        };
        can_start.then_some(free_bytes)
    }

    fn has_worker(&self, load: Load) -> bool {
        let group = |load: &Load| (load.lane == Lane::Compute && load.is_on_bundle).then_some(load.is_urgent);
        let rivals = self.loads().filter(|other| other.lane == load.lane && group(other) == group(&load));
        let (count, total_bytes) = rivals.fold((0, load.bytes), |(count, sum), other| (count + 1, sum + other.bytes));
        match load.lane {
            Lane::Disk | Lane::Background => count == 0,
            Lane::Compute if group(&load) == Some(true) => true,
            Lane::Compute if !load.is_on_bundle && !memory::allows_parallel_blocks(self.limit_bytes) => count == 0,
            Lane::Compute => count < COMPUTE_WORKERS || count < MAX_COMPUTE_JOBS && total_bytes <= COMPUTE_AHEAD_BYTES,
            Lane::Outside => true,
        }
    }

    /// Anticipatory scheduling: urgent work on the processor is about to need the disk, and a sync cannot be cut short.
    fn awaits_urgent(&self, lane: Lane, priority: Priority) -> bool {
        let is_coming = |running: &Load| running.is_urgent && running.lane == Lane::Compute;
        lane == Lane::Disk && priority > Priority::Urgent && self.loads().any(is_coming)
    }

    fn loads(&self) -> impl Iterator<Item = &Load> {
        self.running.iter().map(|running| &running.load)
    }

    /// How much less memory there is for the payloads that are arriving than there is on an idle, ample device.
    pub fn pressure_bytes(&self) -> u64 {
        let InUse { plain_bytes, all_bytes } = self.in_use();
        plain_bytes.max(memory::shortfall(self.limit_bytes, all_bytes))
    }

    /// The versions that waiting jobs keep in memory, to make checkpoints of them.
    pub fn parked_bytes(&self) -> u64 {
        let start = |task: &Task| match task {
            Task::Recompress(Recompress { recipe: Recipe { start: Start::Bytes(bytes), .. }, .. }) => {
                bytes.len() as u64
            }
            _ => 0,
        };
        self.waiting.iter().map(start).sum()
    }

    fn in_use(&self) -> InUse {
        let held = self.waiting.iter().map(Task::memory).filter(|memory| matches!(memory, Memory::Held(_)));
        let running = self.loads().map(|load| (load.memory, load.granted_bytes));
        held.map(|memory| (memory, memory.bytes())).chain(running).fold(
            InUse::default(),
            |sum, (memory, granted_bytes)| InUse {
                plain_bytes: sum.plain_bytes + if let Memory::Patching(_) = memory { 0 } else { memory.bytes() },
                all_bytes: sum.all_bytes.saturating_add(granted_bytes),
            },
        )
    }
}

/// The jobs of one payload or release all get one priority, so they keep their order.
fn priority(task: &Task, urgency: &impl Urgency) -> Priority {
    let (is_urgent, bytes) = match task {
        Task::Remove(_)
        | Task::ReadOut(_)
        | Task::Tidy(_)
        | Task::Discard(_)
        | Task::SaveTrust(_)
        | Task::SaveGivenUp(_)
        | Task::KeepDraw(_)
        | Task::Write(Key::Release(..), _) => {
            return Priority::Prerequisite;
        }
        Task::Sync => return Priority::Idle,
        Task::Write(..) | Task::Append(..) | Task::SaveClock(_) | Task::SaveCompleteSince(_) | Task::CheckActive(_) => {
            return Priority::Bulk;
        }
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
