//! Work that a device hands to its driver, to be run on any thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use driftcast_core::lab::{self, Spent};
use driftcast_core::node::{Done, Job, JobKind, Lane};
use driftcast_store::Store;

use super::Setup;
use super::publisher::{Errand, Outcome};

/// How many tasks of each lane a device runs at once: one on each of four cores. The daemon too computes two large
/// jobs at once, but up to four small ones.
pub const WORKERS: [(Lane, usize); 3] = [(Lane::Disk, 1), (Lane::Compute, 2), (Lane::Background, 1)];

pub struct Task {
    /// Which of the device's starts it belongs to.
    pub(super) life: u32,
    pub(super) setup: Arc<Setup>,
    pub(super) work: Work,
}

pub(super) enum Work {
    Job(Box<Job>, Arc<Store>),
    Errand(Box<Errand>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskKind {
    Job(JobKind),
    Publish,
    Heartbeat,
    /// The issuer and its node tell each other what they know.
    Confer,
}

/// A task's result, for [`super::Device::finish`].
pub struct Finished {
    pub(super) life: u32,
    pub(super) kind: TaskKind,
    pub(super) bytes: u64,
    /// The work that depended on the form of its patches or its checkpoint.
    pub spent: Spent,
    /// The real time that it ran for, which only a trace shows.
    pub(super) took: Duration,
    pub(super) product: Product,
}

pub(super) enum Product {
    Job(Done),
    Errand(Outcome),
}

impl Task {
    /// The issuer's own tasks come one at a time, so they need no lane of their own.
    pub fn lane(&self) -> Lane {
        match &self.work {
            Work::Job(job, _) => job.lane(),
            Work::Errand(_) => Lane::Compute,
        }
    }

    pub fn kind(&self) -> TaskKind {
        match &self.work {
            Work::Job(job, _) => TaskKind::Job(job.kind()),
            Work::Errand(errand) => errand.kind(),
        }
    }

    /// How much it works on, for charging time.
    pub fn bytes(&self) -> u64 {
        match &self.work {
            Work::Job(job, _) => job.bytes(),
            Work::Errand(errand) => errand.bytes(&self.setup.scenario),
        }
    }

    pub fn run(self) -> Finished {
        let (kind, bytes, began) = (self.kind(), self.bytes(), Instant::now());
        let (product, spent) = match self.work {
            Work::Job(job, store) => lab::metered(|| Product::Job(lab::with(&self.setup.memo, || job.run(&*store)))),
            Work::Errand(errand) => (Product::Errand(errand.run(&self.setup.scenario)), Spent::default()),
        };
        Finished { life: self.life, kind, bytes, spent, took: began.elapsed(), product }
    }
}

impl Finished {
    pub fn kind(&self) -> TaskKind {
        self.kind
    }
}
