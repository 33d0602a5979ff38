//! Threads that run the devices' tasks, so that no solve or sync delays a frame.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::mpsc::Sender;
use std::thread;
use std::time::Instant;

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::Input;
use crate::harness::{Task, WORKERS};

/// They mostly wait for the disk, and a file system commits many syncs at once.
pub const DISK_THREADS: usize = 8;
/// More than a small machine has cores, so that one long solve does not hold up every other device.
const COMPUTE_THREADS: std::ops::RangeInclusive<usize> = 4..=8;

/// Lowers the calling thread's priority on a machine where it would compete with the event loop for a core.
pub fn give_way() {
    // Only on Linux does this leave the process's other threads alone.
    if cfg!(target_os = "linux") && thread::available_parallelism().is_ok_and(|cores| cores.get() <= 2) {
        // Not much lower: starved solves keep their devices asking for symbols, which loads the loop further.
        rustix::process::nice(5).ok();
    }
}

/// Raises the calling thread's priority, if the user may. Frames and timers then go before the daemons' work too.
pub fn go_first() {
    if cfg!(target_os = "linux") {
        rustix::process::nice(-10).ok();
    }
}

pub struct Workers {
    /// In the order of [`WORKERS`].
    pools: [ThreadPool; 3],
    /// By slot, then as `pools`.
    queues: Vec<[Queue; 3]>,
    inbox: Sender<Input>,
}

#[derive(Default)]
struct Queue {
    running: usize,
    waiting: VecDeque<Task>,
}

impl Workers {
    pub fn new(slots: usize, inbox: Sender<Input>) -> Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let threads = cores.clamp(*COMPUTE_THREADS.start(), *COMPUTE_THREADS.end());
        let pool = |threads| ThreadPoolBuilder::new().num_threads(threads).start_handler(|_| give_way()).build();
        let pools = [pool(DISK_THREADS)?, pool(threads)?, pool(threads / 2)?];
        Ok(Self { pools, queues: (0..slots).map(|_| Default::default()).collect(), inbox })
    }

    pub fn add(&mut self, slot: usize, task: Task) {
        let lane = WORKERS.iter().position(|(lane, _)| *lane == task.lane()).expect("every lane is listed");
        self.queues[slot][lane].waiting.push_back(task);
        self.start(slot, lane);
    }

    /// Call for each [`Input::Finished`], once the device has had the result.
    pub fn finished(&mut self, slot: usize, lane: usize) {
        self.queues[slot][lane].running -= 1;
        self.start(slot, lane);
    }

    /// Forgets the device's tasks that have not begun.
    pub fn cancel(&mut self, slot: usize) {
        self.queues[slot].iter_mut().for_each(|queue| queue.waiting.clear());
    }

    pub fn is_busy(&self, slot: usize) -> bool {
        self.queues[slot].iter().any(|queue| queue.running > 0)
    }

    fn start(&mut self, slot: usize, lane: usize) {
        let ((_, at_once), pool, queue) = (WORKERS[lane], &self.pools[lane], &mut self.queues[slot][lane]);
        if let Some(task) = queue.waiting.pop_front_if(|_| queue.running < at_once) {
            queue.running += 1;
            let (inbox, queued) = (self.inbox.clone(), Instant::now());
            pool.spawn_fifo(move || {
                let waited = queued.elapsed();
                // Nobody listens once the run is over.
                inbox.send(Input::Finished { slot, lane, waited, finished: task.run().into() }).ok();
            });
        }
    }
}
