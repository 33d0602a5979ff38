//! The threads that run the node's jobs, so that receiving never waits for a disk or a solve.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use driftcast_core::node::{Done, Job, JobKind, Lane};
use driftcast_core::storage::Storage;
use tracing::debug;

use super::warm::WarmStorage;
use super::{Waker, sys};

/// Eight measured slower than four, and each keeps scratch space.
const MAX_COMPUTE_THREADS: usize = 4;
/// A solve holds several times its block. Small blocks may take every thread, and large ones wait
/// their turn. A job that is larger still, such as patching a bundle, counts as half of this, so
/// that it does not stop symbols being minted meanwhile.
const MAX_COMPUTE_BYTES: u64 = 4_000_000;
/// About a third of a normal thread's share. A restarted holder serves nothing until this lane has
/// checked its payloads, and at 19 a busy machine can put that off for seconds.
const BACKGROUND_NICENESS: i32 = 5;

/// With the job's lane, kind and [`weight_bytes`].
type Outcome = (Lane, JobKind, u64, thread::Result<Done>);

pub struct Lanes {
    disk: Sender<Job>,
    compute: Sender<Job>,
    background: Sender<Job>,
    outcomes: Receiver<Outcome>,
    pub storage: Arc<WarmStorage>,
    /// Compute jobs that wait for `computing_bytes` to fall.
    held: VecDeque<Job>,
    computing_bytes: u64,
    /// Disk and compute jobs that have not come back. A stop waits for these.
    pub foreground_jobs: usize,
    /// Trees that are being built. A stop waits a little for these too.
    pub index_jobs: usize,
}

impl Lanes {
    pub fn start(storage: Arc<dyn Storage>, waker: &Waker) -> io::Result<Self> {
        let storage = Arc::new(WarmStorage::new(storage));
        let (done, outcomes) = channel();
        let lane = |lane: Lane, name: &str, threads: usize| {
            let (jobs, queue) = channel();
            let queue = Arc::new(Mutex::new(queue));
            for _ in 0..threads {
                let (queue, storage, done, waker) = (queue.clone(), storage.clone(), done.clone(), waker.clone());
                thread::Builder::new().name(name.into()).spawn(move || work(lane, &queue, &*storage, &done, &waker))?;
            }
            io::Result::Ok(jobs)
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Ok(Self {
            disk: lane(Lane::Disk, "disk", 1)?,
            compute: lane(Lane::Compute, "compute", cores.min(MAX_COMPUTE_THREADS))?,
            background: lane(Lane::Background, "background", 1)?,
            outcomes,
            storage,
            held: VecDeque::new(),
            computing_bytes: 0,
            foreground_jobs: 0,
            index_jobs: 0,
        })
    }

    pub fn submit(&mut self, job: Job) {
        self.foreground_jobs += usize::from(job.lane() != Lane::Background);
        self.index_jobs += usize::from(job.kind() == JobKind::Index);
        match job.lane() {
            Lane::Disk => hand_over(&self.disk, job),
            Lane::Background => hand_over(&self.background, job),
            Lane::Compute => self.held.push_back(job),
        }
        self.release();
    }

    fn release(&mut self) {
        while let Some(job) =
            self.held.pop_front_if(|job| self.computing_bytes + weight_bytes(job) <= MAX_COMPUTE_BYTES)
        {
            self.computing_bytes += weight_bytes(&job);
            hand_over(&self.compute, job);
        }
    }

    /// A job's panic is raised again here: the node would otherwise wait for that job for ever.
    pub fn poll(&mut self) -> Option<Done> {
        let (lane, kind, bytes, outcome) = self.outcomes.try_recv().ok()?;
        self.computing_bytes -= bytes;
        self.release();
        self.foreground_jobs -= usize::from(lane != Lane::Background);
        self.index_jobs -= usize::from(kind == JobKind::Index);
        Some(outcome.unwrap_or_else(|panic| resume_unwind(panic)))
    }
}

fn weight_bytes(job: &Job) -> u64 {
    if job.lane() == Lane::Compute { job.bytes().min(MAX_COMPUTE_BYTES / 2) } else { 0 }
}

fn hand_over(lane: &Sender<Job>, job: Job) {
    lane.send(job).expect("a lane's threads outlive its sender");
}

fn work(lane: Lane, queue: &Mutex<Receiver<Job>>, storage: &dyn Storage, done: &Sender<Outcome>, waker: &Waker) {
    if lane == Lane::Background {
        // On Linux this lowers the one thread. If it is refused, the work only competes as an equal.
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), BACKGROUND_NICENESS);
    }
    let _scratch = (lane == Lane::Compute).then(sys::keep_scratch_space);
    let next = || queue.lock().ok()?.recv().ok();
    while let Some(job) = next() {
        let (kind, bytes, started) = (job.kind(), weight_bytes(&job), Instant::now());
        let outcome = catch_unwind(AssertUnwindSafe(|| job.run(storage)));
        debug!("{kind:?} took {:.1?}", started.elapsed());
        if done.send((lane, kind, bytes, outcome)).is_err() {
            break;
        }
        waker.wake();
    }
}
