//! The threads that run the node's jobs, so that receiving never waits for a disk or a solve.
//!
//! The node holds back what cannot start soon, so the order is its own.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use driftcast_core::node::{COMPUTE_WORKERS, Done, Job, JobKind, Lane};
use driftcast_core::storage::Storage;
use tracing::debug;

use super::risk::Risks;
use super::{Waker, sys};

/// Eight measured slower than four.
const MAX_SMALL_THREADS: usize = 4;
const SMALL_JOB_BYTES: u64 = 500_000;
/// About a third of a normal thread's share. A restarted holder serves nothing until this lane has
/// checked its payloads, and at 19 a busy machine can put that off for seconds.
const BACKGROUND_NICENESS: i32 = 5;

/// A job of this size gets fresh pages, so the heap's free ones are given back first, to keep the peak low.
const LARGE_JOB_BYTES: u64 = 4_000_000;

type Outcome = (Lane, JobKind, thread::Result<Done>);

/// The store goes with each job, so that an idle thread does not keep it locked.
type Order = (Job, Arc<dyn Storage>);

pub struct Lanes {
    storage: Arc<dyn Storage>,
    disk: Sender<Order>,
    compute: Sender<Order>,
    /// Has threads of its own, so that only two heaps ever grow to hold a large block's scratch space.
    small_compute: Sender<Order>,
    background: Sender<Order>,
    worker: Worker,
    outcomes: Receiver<Outcome>,
    /// Disk and compute jobs that have not come back. A stop waits for these.
    pub foreground_jobs: usize,
    /// Trees that are being built. A stop waits a little for these too.
    pub index_jobs: usize,
}

#[derive(Clone)]
struct Worker {
    risks: Risks,
    done: Sender<Outcome>,
    waker: Waker,
}

impl Lanes {
    /// If memory `is_tight`, no thread keeps scratch space between jobs.
    pub fn start(storage: Arc<dyn Storage>, risks: Risks, is_tight: bool, waker: &Waker) -> io::Result<Self> {
        let (done, outcomes) = channel();
        let worker = Worker { risks, done, waker: waker.clone() };
        let lane = |lane: Lane, name: &str, threads: usize| {
            let (jobs, queue) = channel();
            let queue = Arc::new(Mutex::new(queue));
            for _ in 0..threads {
                let (queue, worker) = (queue.clone(), worker.clone());
                let serve = move || {
                    let _scratch = (lane == Lane::Compute && !is_tight).then(sys::keep_scratch_space);
                    worker.serve(lane == Lane::Background, &queue)
                };
                super::thread(name).spawn(serve)?;
            }
            io::Result::Ok(jobs)
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Ok(Self {
            storage,
            disk: lane(Lane::Disk, "disk", 1)?,
            compute: lane(Lane::Compute, "compute", COMPUTE_WORKERS)?,
            small_compute: lane(Lane::Compute, "compute", cores.min(MAX_SMALL_THREADS))?,
            background: lane(Lane::Background, "background", 1)?,
            worker,
            outcomes,
            foreground_jobs: 0,
            index_jobs: 0,
        })
    }

    pub fn submit(&mut self, job: Job) {
        self.foreground_jobs += usize::from(is_foreground(job.lane()));
        self.index_jobs += usize::from(job.kind() == JobKind::Index);
        let lane = match job.lane() {
            Lane::Disk => &self.disk,
            // These can take many seconds, and must hold up neither urgent work nor the work on blocks.
            Lane::Compute if matches!(job.kind(), JobKind::Assemble | JobKind::Recompress) => {
                &self.thread_for_one_job("bundle", !job.is_urgent())
            }
            Lane::Compute if job.bytes() <= SMALL_JOB_BYTES => &self.small_compute,
            Lane::Compute => &self.compute,
            Lane::Background => &self.background,
            Lane::Outside => &self.thread_for_one_job("check", false),
        };
        lane.send((job, self.storage.clone())).expect("a lane's threads outlive its sender");
    }

    /// Falls back on the background lane if the system has no thread to spare.
    fn thread_for_one_job(&self, name: &str, gives_way: bool) -> Sender<Order> {
        let ((jobs, queue), worker) = (channel(), self.worker.clone());
        let serve = move || worker.serve(gives_way, &Mutex::new(queue));
        super::thread(name).spawn(serve).map_or_else(|_| self.background.clone(), |_| jobs)
    }

    /// Call it at a stop, which leaves background jobs unfinished through no fault of theirs.
    pub fn forget_risks(&self) {
        self.worker.risks.forget(|_| true);
    }

    /// A job's panic is raised again here: the node would otherwise wait for that job for ever.
    pub fn poll(&mut self) -> Option<Done> {
        let (lane, kind, outcome) = self.outcomes.try_recv().ok()?;
        self.foreground_jobs -= usize::from(is_foreground(lane));
        self.index_jobs -= usize::from(kind == JobKind::Index);
        Some(outcome.unwrap_or_else(|panic| resume_unwind(panic)))
    }
}

fn is_foreground(lane: Lane) -> bool {
    matches!(lane, Lane::Disk | Lane::Compute)
}

impl Worker {
    fn serve(&self, gives_way: bool, queue: &Mutex<Receiver<Order>>) {
        if gives_way {
            // On Linux this lowers the one thread. If it is refused, the work only competes as an equal.
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), BACKGROUND_NICENESS);
        }
        let next = || queue.lock().ok()?.recv().ok();
        while let Some((job, storage)) = next() {
            let (lane, kind, bytes, started) = (job.lane(), job.kind(), job.bytes(), Instant::now());
            if job.made_bytes() >= LARGE_JOB_BYTES {
                sys::release_free_memory();
            }
            let outcome = catch_unwind(AssertUnwindSafe(|| self.risks.run(job, &*storage)));
            drop(storage);
            debug!("{kind:?} of {bytes} bytes took {:.1?}", started.elapsed());
            if self.done.send((lane, kind, outcome)).is_err() {
                break;
            }
            self.waker.wake();
        }
    }
}
