//! One machine: a disk, and a node that runs on it.

use std::sync::Arc;

use anyhow::Result;
use driftcast_core::lists::ListReader;
use driftcast_core::node::{Config, Event, Node};
use driftcast_core::statement::Trust;
use driftcast_core::{ClassName, Now, Uptime, Version};
use driftcast_store::{Disk, FakeDisk, Paths, Store};

use crate::harness::ORIGIN_UNIX_MS;

/// What every clock reads, so many microseconds into a run.
pub(super) fn now(at_us: u64) -> Now {
    Now { uptime: Uptime(at_us), wall_ms: ORIGIN_UNIX_MS + (at_us / 1000) as i64, wall_trusted: true }
}

pub(super) struct Station {
    pub disk: FakeDisk,
    pub paths: Paths,
    config: Config,
    trust: Trust,
    pub running: Option<Running>,
}

pub(super) struct Running {
    pub node: Node,
    pub store: Store,
    /// The newest urgent version that a release has named to it since it started.
    pub heard_urgent: Version,
    /// A program's view of the list, which lasts from one lookup to the next.
    reader: Option<ListReader>,
}

impl Station {
    /// It is enrolled, and not yet started.
    pub fn new(seed: u64, trust: &Trust, config: Config) -> Result<Self> {
        let (disk, paths) = (FakeDisk::new(seed), Paths::beside("/device"));
        disk.set_identity(1);
        Store::enrol(&disk, &paths, trust)?;
        Ok(Self { disk, paths, config, trust: trust.clone(), running: None })
    }

    pub fn start(&mut self, at_us: u64) -> Result<()> {
        self.running = None;
        let (disk, cap_bytes) = (Arc::new(self.disk.clone()), self.config.storage_cap_bytes);
        let (store, recovered) = Store::open(disk, &self.paths, &self.trust, cap_bytes)?;
        let node = Node::restore(self.config.clone(), recovered, at_us, now(at_us));
        self.running = Some(Running { node, store, heard_urgent: Version::NONE, reader: None });
        Ok(())
    }

    /// Runs one job, and says whether there was one.
    pub fn work(&mut self, at_us: u64) -> bool {
        let Some(Running { node, store, heard_urgent, .. }) = &mut self.running else { return false };
        let done = node.poll_job().map(|job| job.run(store));
        let has_worked = done.map(|done| node.finish(now(at_us), done)).is_some();
        while let Some(event) = node.poll_event() {
            if let Event::Learned { release } = event {
                *heard_urgent = release.urgent.max(*heard_urgent);
            }
        }
        has_worked
    }

    /// The list as a program on the machine finds it now.
    pub fn reader(&mut self, list: &ClassName, at_us: u64) -> Option<&ListReader> {
        let Running { node, reader, .. } = self.running.as_mut()?;
        let reader = reader.get_or_insert_with(|| ListReader::new(list));
        reader.follow(&node.status(now(at_us)), &Default::default(), |class| self.disk.open(&self.paths.active(class)));
        Some(reader)
    }
}
