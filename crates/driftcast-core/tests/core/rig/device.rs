//! A node with its store, and a lossy channel between several.

use driftcast_core::node::{ClassStatus, Config, Job, Lane, LinkConfig, LinkId, Node, Profile};
use driftcast_core::statement::*;
use driftcast_core::storage::{Key, Recovered, Storage};
use driftcast_core::{Boot, ClassName, Now, Uptime, Version, wire};

use super::signer::{Published, Signer};
use super::store::{Files, Memory};
use super::{SECOND, START_MS, name};

pub struct Device {
    pub node: Node,
    pub disk: Memory,
    pub link: LinkId,
    pub now: Now,
    pub is_enrolled: bool,
    /// Background jobs never finish, as on a device whose cores are all busy.
    pub is_overloaded: bool,
    pub config: Profile,
    /// What its next start is told that it died in.
    pub fatal: Vec<(ClassName, Version)>,
    /// The boot that its next start is in.
    pub boot: Boot,
    link_config: LinkConfig,
    seed: u64,
}

impl Device {
    pub fn new(signer: &Signer, seed: u64, link_config: LinkConfig) -> Self {
        Self::with_config(
            signer,
            seed,
            link_config,
            Config { classes: None, storage_cap_bytes: 256_000_000, ..Config::default() },
        )
    }

    pub fn with_config(signer: &Signer, seed: u64, link_config: LinkConfig, config: impl Into<Profile>) -> Self {
        let config = config.into();
        let now = Now { uptime: Uptime(0), wall_ms: START_MS, wall_trusted: false };
        let mut node = Node::restore_as(config.clone(), Recovered::enrolled(signer.trust.clone()), seed, now);
        let link = node.add_link(now, link_config);
        Self {
            node,
            disk: Memory::default(),
            link,
            now,
            is_enrolled: true,
            is_overloaded: false,
            config,
            fatal: Vec::new(),
            boot: Boot::default(),
            link_config,
            seed,
        }
    }

    pub fn holding(mut self, published: &Published) -> Self {
        self.node.import(self.now, published.parcel());
        self.work();
        self
    }

    /// Starts again from what is on its disk, without warning.
    pub fn restart(&mut self) {
        let (trust, files) = (self.node.trust().clone(), self.disk.0.lock().unwrap());
        let mut recovered =
            Recovered { fatal: self.fatal.clone(), boot: self.boot, ..Recovered::enrolled(trust.clone()) };
        (recovered.floor.enrolled, recovered.floor.versions) = (self.is_enrolled, files.floor.clone());
        recovered.active = files.active.values().map(|active| active.0.clone()).collect();
        for (key, bytes) in &files.objects {
            match key {
                Key::Release(..) => {
                    recovered.releases.push(trust.verify_release(&Statement::from_bytes(bytes).unwrap()).unwrap())
                }
                Key::Payload(id) => recovered.payloads.push(*id),
                Key::Journal(id) => recovered.journals.push((*id, bytes.clone().into())),
                Key::Notes => recovered.notes = Some(bytes.clone()),
                Key::Heard => recovered.heard = Some(bytes.clone()),
                Key::Fountain => recovered.fountain = Some(bytes.clone()),
                Key::MerkleCap(_) => {}
            }
        }
        drop(files);
        self.seed += 1000;
        self.node = Node::restore_as(self.config.clone(), recovered, self.seed, self.now);
        self.link = self.node.add_link(self.now, self.link_config);
        self.work();
    }

    pub fn work(&mut self) {
        if self.node.wake_at() <= self.now.uptime {
            self.node.wake(self.now);
        }
        while let Some(job) = self.node.poll_job() {
            if !(self.is_overloaded && job.lane() == Lane::Background) {
                self.node.finish(self.now, job.run(&self.disk));
            }
        }
    }

    /// Runs so many jobs, and gives out the next.
    pub fn start_job_after(&mut self, jobs: usize) -> Option<Job> {
        for _ in 0..jobs {
            self.node.poll_job().into_iter().for_each(|job| self.node.finish(self.now, job.run(&self.disk)));
        }
        self.node.poll_job()
    }

    pub fn pass(&mut self, micros: u64) {
        let before = self.now.uptime;
        self.now.uptime = before + micros;
        self.now.wall_ms += (self.now.uptime.0 / 1000 - before.0 / 1000) as i64;
        self.work();
    }

    pub fn hear(&mut self, frame: &[u8]) {
        self.node.receive(self.now, self.link, frame);
        self.work();
    }

    pub fn hear_statement(&mut self, statement: &Statement) {
        wire::statement_frames(statement, 1400).unwrap().iter().for_each(|frame| self.hear(frame));
    }

    pub fn speak(&mut self) -> Option<Vec<u8>> {
        let mut frame = Vec::new();
        let has_spoken = self.node.poll_frame(self.now, self.link, &mut frame).is_some();
        assert!(frame.len() <= self.link_config.mtu);
        self.work();
        has_spoken.then_some(frame)
    }

    pub fn has(&self, published: &Published) -> bool {
        self.disk.read_active(&published.release.class).is_ok_and(|bytes| bytes == published.bundle)
    }

    pub fn status(&self, class: &str) -> ClassStatus {
        self.node.status(self.now).classes[&name(class)].clone()
    }

    pub fn files(&self) -> std::sync::MutexGuard<'_, Files> {
        self.disk.0.lock().unwrap()
    }
}

/// Puts the devices on one channel, where they take turns, until `is_done` or for `seconds`. Returns the time taken.
pub fn meet(devices: &mut [&mut Device], loss: f64, seconds: f64, is_done: impl Fn(&[&mut Device]) -> bool) -> f64 {
    let config = devices[0].link_config;
    let (mut rng, mut elapsed_us, mut turn) = (fastrand::Rng::with_seed(devices[0].now.uptime.0), 0, 0);
    while !is_done(devices) && (elapsed_us as f64) < seconds * 1e6 {
        let spoken = (0..devices.len()).find_map(|_| {
            turn = (turn + 1) % devices.len();
            devices[turn].speak()
        });
        let step_us = spoken
            .as_ref()
            .map_or(1000, |frame| (frame.len() + config.frame_overhead) as u64 * 8 * SECOND / config.rate_bps);
        for (place, device) in devices.iter_mut().enumerate() {
            device.pass(step_us);
            if let Some(frame) = spoken.as_ref().filter(|_| place != turn && rng.f64() >= loss) {
                device.hear(frame);
            }
        }
        elapsed_us += step_us;
    }
    elapsed_us as f64 / 1e6
}

/// Lets `device` fetch from `holder`, and checks that it did so in time.
#[track_caller]
pub fn fetch(holder: &mut Device, device: &mut Device, published: &Published, loss: f64, seconds: f64) {
    meet(&mut [holder, device], loss, seconds, |devices| devices[1].has(published));
    assert!(
        device.has(published),
        "not there after {seconds} s: {:?}\n{:?}",
        device.status(published.release.class.as_str()),
        device.node.counters()
    );
}
