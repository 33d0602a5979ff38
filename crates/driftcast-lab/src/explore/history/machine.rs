//! A disk, two clocks and a node: what a device and an issuer's site have in common.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use driftcast_core::node::{Event, Node, Profile};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::Trust;
use driftcast_core::{Boot, ClassName, Now, Uptime, Version};
use driftcast_store::{Disk, FakeDisk, Paths, Snapshot, Store, settle};

use super::Parts;

/// What the oracle knows to be in a machine's data directory and in its floor. It is saved and lost with them.
#[derive(Clone, Debug, Default)]
pub(super) struct Contents<T> {
    pub data: T,
    pub floor: T,
}

pub(super) struct Machine<T> {
    pub disk: FakeDisk,
    /// The data directory and the floor.
    dirs: [PathBuf; 2],
    pub clock_error_ms: i64,
    pub is_synchronised: bool,
    pub has_hardware_clock: bool,
    pub contents: Contents<T>,
    pub backup: Option<Backup<T>>,
    /// Each activation since the last audit, as some last only a moment.
    pub activated: Vec<(ClassName, Version)>,
    running: Option<(Node, Store)>,
    booted_ms: i64,
}

#[derive(Clone)]
pub(super) struct Backup<T> {
    snapshots: [Snapshot; 2],
    contents: Contents<T>,
    /// What the files had, and have again if their blocks are put back.
    pub identity: u64,
}

impl<T: Clone + Default> Machine<T> {
    pub fn new(dirs: [PathBuf; 2]) -> Self {
        let (disk, contents) = (FakeDisk::new(0), Contents::default());
        Self {
            disk,
            dirs,
            clock_error_ms: 0,
            is_synchronised: false,
            has_hardware_clock: false,
            contents,
            backup: None,
            activated: Vec::new(),
            running: None,
            booted_ms: 0,
        }
    }

    pub fn now(&self, true_ms: i64) -> Now {
        let uptime = Uptime((true_ms - self.booted_ms) as u64 * 1000);
        Now { uptime, wall_ms: true_ms + self.clock_error_ms, wall_trusted: self.is_synchronised }
    }

    pub fn start(&mut self, true_ms: i64, paths: &Paths, trust: &Trust, config: impl Into<Profile>) -> Result<()> {
        let config = config.into();
        self.booted_ms = true_ms;
        let (store, mut recovered) = Store::open(Arc::new(self.disk.clone()), paths, trust, config.storage_cap_bytes)?;
        if self.has_hardware_clock {
            recovered.boot =
                Boot { id: Some(true_ms as u64), has_hardware_clock: true, hardware_lead_ms: -self.clock_error_ms };
        }
        self.running = Some((Node::restore_as(config, recovered, 0, self.now(true_ms)), store));
        self.work(true_ms);
        Ok(())
    }

    pub fn cut_power(&mut self) {
        self.running = None;
        self.disk.power_cut();
    }

    pub fn node(&self) -> &Node {
        &self.running.as_ref().expect("a machine is started again in the step that stops it").0
    }

    /// Lets the node see the clocks, and finish its jobs.
    pub fn work(&mut self, true_ms: i64) {
        let now = self.now(true_ms);
        if let Some((node, store)) = &mut self.running {
            node.wake(now);
            settle(node, store, now);
            while let Some(event) = node.poll_event() {
                if let Event::Activated { class, version } = event {
                    self.activated.push((class, version));
                }
            }
        }
    }

    pub fn import(&mut self, true_ms: i64, parcel: Parcel) {
        let now = self.now(true_ms);
        self.running.iter_mut().for_each(|(node, _)| drop(node.import(now, parcel.clone())));
        self.work(true_ms);
    }

    pub fn join_groups(&mut self, true_ms: i64, config: &Profile) {
        let now = self.now(true_ms);
        self.running.iter_mut().for_each(|(node, _)| node.join_groups(now, config.groups.clone()));
    }

    pub fn export(&self) -> Result<Parcel> {
        let Some((node, store)) = &self.running else { return Ok(Parcel::default()) };
        Ok(node.export().open(store).load()?)
    }

    pub fn back_up(&self) -> Result<Backup<T>> {
        let identity = self.disk.identity(&self.dirs[0])?.map_or(Ok(0), |identity| identity.parse())?;
        let snapshots = self.dirs.each_ref().map(|dir| self.disk.snapshot(dir));
        Ok(Backup { snapshots, contents: self.contents.clone(), identity })
    }

    /// Puts back `parts` of a backup, or with none loses them.
    pub fn restore(&mut self, backup: Option<&Backup<T>>, parts: Parts) {
        self.cut_power();
        let Contents { data, floor } = backup.map(|backup| backup.contents.clone()).unwrap_or_default();
        let both = [(Parts::Data, &mut self.contents.data, data), (Parts::Floor, &mut self.contents.floor, floor)];
        for (place, (part, kept, restored)) in both.into_iter().enumerate() {
            if [part, Parts::Both].contains(&parts) {
                self.disk.remove_tree(&self.dirs[place]);
                backup.iter().for_each(|backup| self.disk.restore(&backup.snapshots[place]));
                *kept = restored;
            }
        }
    }
}
