//! A real node and store on a fake disk, with jobs run at once, and a link between two of them in virtual time.

use std::sync::Arc;

use driftcast_core::node::{Config, ImportReport, LinkConfig, LinkKind, Node, Profile};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::Trust;
use driftcast_core::{Bytes, Now, Timestamp, Uptime};
use driftcast_issuer::{Feed, Heard, relay_config};
use driftcast_store::{FakeDisk, Paths, Store, StoreError, settle};

use super::{Rig, START, class};

pub struct Station {
    pub disk: FakeDisk,
    pub paths: Paths,
    pub node: Node,
    pub now: Now,
    pub store: Store,
}

/// One way to meet.
#[derive(Clone, Copy)]
pub struct Contact {
    pub kinds: [LinkKind; 2],
    pub rate_bps: u64,
    pub mtu: usize,
    pub loss: f64,
    pub seconds: u64,
}

pub const RADIO: Contact =
    Contact { kinds: [LinkKind::Shared; 2], rate_bps: 3_000_000, mtu: 1400, loss: 0.2, seconds: 20 };
pub const BEAM: Contact =
    Contact { kinds: [LinkKind::SendOnly, LinkKind::ReceiveOnly], rate_bps: 4000, mtu: 200, loss: 0.1, seconds: 600 };

impl Contact {
    pub fn link(&self, side: usize) -> LinkConfig {
        LinkConfig { kind: self.kinds[side], rate_bps: self.rate_bps, mtu: self.mtu, frame_overhead: 20 }
    }
}

pub fn device_config() -> Config {
    Config { classes: None, storage_cap_bytes: 256_000_000, ..Config::default() }
}

impl Station {
    /// A newly enrolled device.
    pub fn device(trust: &Trust) -> Self {
        let (disk, paths) = (FakeDisk::new(1), Paths::beside("/device"));
        Store::enrol(&disk, &paths, trust).unwrap();
        Self::open(disk, paths, trust, device_config(), START).unwrap()
    }

    /// The issuer's relay, with all that the issuer has for it.
    pub fn relay(rig: &Rig) -> (Self, Feed) {
        let relay = Self::open(rig.disk.clone(), rig.paths.relay(), &rig.trust(), relay_config(), rig.tick());
        let (mut relay, feed) = (relay.unwrap(), Feed::new(rig.issuer.clone()));
        relay.tend(&feed);
        (relay, feed)
    }

    pub fn open(
        disk: FakeDisk,
        paths: Paths,
        trust: &Trust,
        config: impl Into<Profile>,
        time: Timestamp,
    ) -> Result<Self, StoreError> {
        let config = config.into();
        let (store, recovered) = Store::open(Arc::new(disk.clone()), &paths, trust, config.storage_cap_bytes)?;
        let now = Now { uptime: Uptime(0), wall_ms: time.unix_ms(), wall_trusted: false };
        let node = Node::restore_as(config, recovered, disk.operations(), now);
        let mut station = Self { disk, paths, node, now, store };
        station.run_jobs();
        Ok(station)
    }

    /// Cuts a device's power, and starts it again with the trust file that it was first given.
    pub fn restart(self) -> Self {
        let Self { disk, paths, node, now, store } = self;
        drop(store);
        disk.power_cut();
        let first = Trust::genesis(node.trust().roots()[0].clone()).unwrap();
        Self::open(disk, paths, &first, device_config(), Timestamp::from_unix_ms(now.wall_ms)).unwrap()
    }

    pub fn tend(&mut self, feed: &Feed) {
        feed.hear(&Heard::of(&self.node)).unwrap();
        while let Some(parcel) = feed.poll(self.now).unwrap() {
            assert_eq!(self.import(parcel).refused, [""; 0]);
        }
    }

    pub fn import(&mut self, parcel: Parcel) -> ImportReport {
        let report = self.node.import(self.now, parcel);
        self.run_jobs();
        report
    }

    pub fn run_jobs(&mut self) {
        settle(&mut self.node, &self.store, self.now);
    }

    /// Returns whether there was one.
    pub fn run_job(&mut self) -> bool {
        self.node.poll_job().map(|job| self.node.finish(self.now, job.run(&self.store))).is_some()
    }

    pub fn pass(&mut self, micros: u64) {
        (self.now.uptime, self.now.wall_ms) = (self.now.uptime + micros, self.now.wall_ms + (micros / 1000) as i64);
        if self.node.wake_at() <= self.now.uptime {
            self.node.wake(self.now);
        }
    }

    /// What a program on the device would read.
    pub fn active(&self, name: &str) -> Option<Bytes> {
        self.disk.peek(&self.paths.active(&class(name)))
    }

    /// Returns the frames that each side sent.
    pub fn meet(&mut self, other: &mut Self, contact: Contact) -> [Vec<Vec<u8>>; 2] {
        self.meet_until(other, contact, |_| false)
    }

    /// As [`Self::meet`], but they part as soon as the `other` is done.
    pub fn meet_until(
        &mut self,
        other: &mut Self,
        contact: Contact,
        is_done: impl Fn(&Self) -> bool,
    ) -> [Vec<Vec<u8>>; 2] {
        let mut sides = [self, other];
        let links = [0, 1].map(|side| sides[side].node.add_link(sides[side].now, contact.link(side)));
        let (mut sent, mut frame, mut dice) = ([Vec::new(), Vec::new()], Vec::new(), fastrand::Rng::with_seed(1));
        for _millisecond in 0..contact.seconds * 1000 {
            if is_done(sides[1]) {
                break;
            }
            for (from, to) in [(0, 1), (1, 0)] {
                sides[from].pass(1000);
                sides[from].run_jobs();
                let now = sides[from].now;
                let is_due = sides[from].node.send_at(links[from]).is_some_and(|at| at <= now.uptime);
                if is_due && sides[from].node.poll_frame(now, links[from], &mut frame).is_some() {
                    assert!(frame.len() <= contact.mtu);
                    if dice.f64() >= contact.loss {
                        sides[to].node.receive(sides[to].now, links[to], &frame);
                    }
                    sent[from].push(frame.clone());
                }
            }
        }
        for (side, link) in sides.into_iter().zip(links) {
            side.node.remove_link(link);
            side.run_jobs();
        }
        sent
    }
}
