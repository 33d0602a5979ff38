//! Writes a small scenario as a story, one thing after another, and runs it in the simulator.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::{Options, Run, run_keeping_disks};
use crate::harness::{FakeDrive, device_paths};
use crate::record::{Event, EventKind, Totals};
use crate::scenario::{
    Action, Behaviour, BundleSpec, CONTACTS_HEADER, FaultSpec, GroupSpec, HostileSpec, Kind, LinkSpec, ListSpec,
    Scenario, Spec,
};

/// A fleet with one link, `v2v`, and a clock that each meeting moves on. It is for tests, so it panics on a mistake.
pub struct Rig {
    /// For whatever the methods do not cover, such as a further link.
    pub spec: Spec,
    files: BTreeMap<String, Bytes>,
    rows: String,
    now_s: f64,
    rng: fastrand::Rng,
}

/// What happened.
pub struct Story {
    pub scenario: Arc<Scenario>,
    run: Run,
}

impl Rig {
    pub fn seeded(seed: u64) -> Self {
        let v2v = LinkSpec {
            rate_bps: 3_000_000,
            mtu: 1400,
            frame_overhead: 60,
            latency_ms: 5.0,
            loss: 0.2,
            ..LinkSpec::default()
        };
        let (name, contacts, links) = ("story".into(), "contacts.csv".into(), [("v2v".into(), v2v)].into());
        let spec = Spec { name, seed, contacts, links, stamp_bits: Some(16), ..Spec::default() };
        let rows = CONTACTS_HEADER.join(",") + "\n";
        Self { spec, files: BTreeMap::new(), rows, now_s: 0.0, rng: fastrand::Rng::with_seed(seed) }
    }

    /// Adds `t0`, `t1` and so on.
    pub fn trucks(mut self, count: u32) -> Self {
        let prefix = "t".to_owned();
        self.spec.devices.push(GroupSpec {
            kind: Kind::Truck,
            prefix,
            count,
            buffer_mb: Some(256.0),
            ..GroupSpec::default()
        });
        self
    }

    pub fn hostile(mut self, devices: &str, behaviour: Behaviour, ratio: Option<u32>) -> Self {
        self.spec.hostile.push(HostileSpec { devices: devices.into(), behaviour, ratio, ..HostileSpec::default() });
        self
    }

    pub fn now_s(&self) -> f64 {
        self.now_s
    }

    /// Bytes that do not compress.
    pub fn noise(&mut self, len: usize) -> Bytes {
        std::iter::repeat_with(|| self.rng.u8(..)).take(len).collect()
    }

    /// Puts a bundle of noise on every device before the story starts.
    pub fn preinstall(&mut self, class: &str, len: usize) -> Bytes {
        let bytes = self.noise(len);
        self.add_bundle(class, bytes.clone(), None, false);
        bytes
    }

    /// Publishes a bundle of noise as urgent.
    pub fn publish(&mut self, class: &str, len: usize) -> Bytes {
        let bytes = self.noise(len);
        self.publish_bytes(class, bytes.clone(), true);
        bytes
    }

    pub fn publish_bytes(&mut self, class: &str, bytes: Bytes, urgent: bool) {
        self.add_bundle(class, bytes, Some(self.now_s), urgent);
    }

    /// Adds a list that starts with `ids`. `changes` is the text of its CSV file.
    pub fn list(&mut self, class: &str, ids: &str, changes: &str) {
        let spec = ListSpec { class: class.into(), file: format!("{class}.txt"), changes: format!("{class}.csv") };
        self.files.extend(
            [(&spec.file, ids), (&spec.changes, changes)].map(|(name, text)| (name.clone(), text.to_owned().into())),
        );
        self.spec.lists.push(spec);
    }

    /// Puts devices in one channel of `v2v`, and waits until they part.
    pub fn meet(&mut self, devices: &str, for_s: f64) {
        self.begin_meeting("v2v", devices, for_s);
        self.wait(for_s);
    }

    /// Puts devices in one channel of a link, while the story goes on.
    pub fn begin_meeting(&mut self, link: &str, devices: &str, for_s: f64) {
        self.rows += &format!("{},{},{link},,{devices},\n", self.now_s, self.now_s + for_s);
    }

    pub fn wait(&mut self, for_s: f64) {
        self.now_s += for_s;
    }

    /// Begins a fault, while the story goes on. Set `from_s` or `by_s` in what this returns.
    pub fn fault(&mut self, devices: &str, action: Action, for_s: f64) -> &mut FaultSpec {
        let faults = &mut self.spec.faults;
        faults.push(FaultSpec { at_s: self.now_s, devices: devices.into(), action, for_s, from_s: None, by_s: None });
        faults.last_mut().expect("one was just added")
    }

    /// Cuts the power, and waits until it is back.
    pub fn power_loss(&mut self, devices: &str) {
        self.fault(devices, Action::PowerLoss, 1.0);
        self.wait(2.0);
    }

    /// The story so far.
    pub fn scenario(&self) -> Scenario {
        let mut files = self.files.clone();
        files.insert(self.spec.contacts.clone(), self.rows.clone().into());
        Scenario::in_memory(Spec { duration_s: self.now_s, ..self.spec.clone() }, files)
            .expect("the story is a scenario")
    }

    /// Runs the story so far from its start. It can then go on, and be run again.
    pub fn run(&self) -> Story {
        self.run_with(&Options::default())
    }

    pub fn run_with(&self, options: &Options) -> Story {
        let scenario = Arc::new(self.scenario());
        Story { run: run_keeping_disks(scenario.clone(), options).expect("the story runs"), scenario }
    }

    fn add_bundle(&mut self, class: &str, bytes: Bytes, at_s: Option<f64>, urgent: bool) {
        let file = format!("bundles/{}.bin", self.spec.bundles.len());
        self.files.insert(file.clone(), bytes);
        self.spec.bundles.push(BundleSpec { class: class.into(), file, at_s, urgent, ..BundleSpec::default() });
    }
}

impl Story {
    pub fn events(&self) -> &[Event] {
        &self.run.events
    }

    pub fn events_of<'a>(&'a self, device: &'a str) -> impl Iterator<Item = &'a Event> {
        self.run.events.iter().filter(move |event| event.device == device)
    }

    /// What a program on the device reads at the end.
    pub fn active_bytes(&self, device: &str, class: &str) -> Option<Bytes> {
        let disk = &self.run.disks[self.scenario.roster.id(device).expect("the device exists").index()];
        disk.peek(&device_paths(Path::new(FakeDrive::ROOT)).active(&class.parse().expect("a class name")))
    }

    /// The times at which the device activated something in the class.
    pub fn activations_s(&self, device: &str, class: &str) -> Vec<f64> {
        let counts =
            |event: &&Event| matches!(&event.kind, EventKind::Activated { class: theirs, .. } if theirs == class);
        self.events_of(device).filter(counts).map(|event| event.t).collect()
    }

    pub fn totals(&self, device: &str) -> Totals {
        let totals =
            |event: &Event| if let EventKind::Totals(totals) = &event.kind { Some(*totals.clone()) } else { None };
        self.events_of(device).find_map(totals).expect("an honest device has totals")
    }
}
