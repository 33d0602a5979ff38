//! An issuer, and a device that runs for as long as a test says.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use driftcast_core::node::{ClassStatus, Config, Event, Node, Status};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Release, Statement};
use driftcast_core::{Boot, ClassName, Now, Timestamp, Uptime, Version};
use driftcast_issuer::{Change, Content, Decision, Issuer, Setup};
use driftcast_store::{Access, BundleCheck, Disk, FakeDisk, Store, settle};

use super::paths;

/// 2027-01-01.
const START_MS: i64 = 1_798_761_600_000;

pub fn class() -> ClassName {
    "list".parse().unwrap()
}

pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

pub struct Truck {
    pub issuer: Issuer,
    pub disk: FakeDisk,
    pub config: Config,
    pub boot: Boot,
    pub now: Now,
    pub true_ms: i64,
    /// The version that its check rejects.
    pub rejected: Option<Version>,
    program: Option<(Node, Store)>,
}

struct Rejecting(Version);

impl BundleCheck for Rejecting {
    fn covers(&self, _: &ClassName) -> bool {
        true
    }

    fn run(&self, release: &Release, _: &Path) -> Result<(), String> {
        if release.version == self.0 { Err("it is bad".into()) } else { Ok(()) }
    }
}

impl Truck {
    /// It has no hardware clock, and has `bundle` active.
    pub fn holding(bundle: &[u8]) -> Self {
        let mut rng = fastrand::Rng::with_seed(1);
        let (at, setup) =
            (driftcast_issuer::Paths::beside(Path::new("/issuer")), Setup { stamp_bits: 4, ..Setup::default() });
        let (mut entropy, time) = (|| std::array::from_fn(|_| rng.u8(..)), Timestamp::from_unix_ms(START_MS));
        let issuer = Issuer::init(Arc::new(FakeDisk::new(0)), &at, &setup, time, &mut entropy).unwrap();
        let mut truck = Self {
            issuer,
            disk: FakeDisk::new(0),
            config: Config::default(),
            boot: Boot { id: Some(0), has_hardware_clock: false, hardware_lead_ms: 0 },
            now: Now { uptime: Uptime(0), wall_ms: START_MS, wall_trusted: false },
            true_ms: START_MS,
            rejected: None,
            program: None,
        };
        Store::enrol(&truck.disk, &paths(), &truck.issuer.trust().unwrap()).unwrap();
        truck.restart();
        truck.deliver(bundle);
        truck.pass(3);
        truck
    }

    pub fn stop(&mut self) {
        self.program = None;
    }

    pub fn restart(&mut self) {
        self.stop();
        let (disk, trust) = (Arc::new(self.disk.clone()), self.issuer.trust().unwrap());
        let (store, mut recovered) = Store::open(disk, &paths(), &trust, self.config.storage_cap_bytes).unwrap();
        self.rejected.into_iter().for_each(|version| store.check_with(Arc::new(Rejecting(version))));
        recovered.boot = self.boot;
        self.program = Some((Node::restore(self.config.clone(), recovered, 1, self.now), store));
        self.work();
    }

    /// The power is off for `off_s`, and the wall clock then reads `error_ms` more than the true time.
    pub fn reboot(&mut self, off_s: i64, error_ms: i64) {
        self.true_ms += 1000 * off_s;
        self.now = Now { uptime: Uptime(0), wall_ms: self.true_ms + error_ms, wall_trusted: false };
        self.boot.id = self.boot.id.map(|id| id + 1);
        self.restart();
    }

    pub fn parts(&mut self) -> (&mut Node, &Store, Now) {
        let (node, store) = self.program.as_mut().unwrap();
        (node, store, self.now)
    }

    pub fn work(&mut self) {
        let (node, store, now) = self.parts();
        settle(node, store, now);
    }

    pub fn pass(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now.uptime = self.now.uptime + 1_000_000;
            (self.now.wall_ms, self.true_ms) = (self.now.wall_ms + 1000, self.true_ms + 1000);
            let (node, _, now) = self.parts();
            node.wake(now);
            self.work();
        }
    }

    /// As the daemon does when a file is touched, and every half hour.
    pub fn scrub(&mut self) {
        let (node, _, now) = self.parts();
        node.scrub(now);
        self.work();
    }

    pub fn publish_at(&self, bundle: &[u8], at_ms: i64) -> Parcel {
        self.issuer.publish(&class(), Bytes::copy_from_slice(bundle), false, Timestamp::from_unix_ms(at_ms)).unwrap();
        self.issuer.export().unwrap()
    }

    pub fn publish(&self, bundle: &[u8]) -> Parcel {
        self.publish_at(bundle, self.true_ms)
    }

    pub fn retire(&mut self) {
        let decision =
            Decision { content: Content::Nothing, urgent: false, now: Timestamp::from_unix_ms(self.true_ms) };
        self.issuer.decide(self.issuer.begin(&class()).unwrap(), &decision, &|_| ()).unwrap();
        self.import(self.issuer.export().unwrap());
    }

    /// The device is not told.
    pub fn rotate(&self, change: &Change) {
        let mut rng = fastrand::Rng::with_seed(self.true_ms as u64);
        let (mut entropy, now) = (|| std::array::from_fn(|_| rng.u8(..)), Timestamp::from_unix_ms(self.true_ms));
        self.issuer.accept(&self.issuer.propose(change, &[], now, &mut entropy).unwrap()).unwrap();
    }

    pub fn import(&mut self, parcel: Parcel) {
        let (node, _, now) = self.parts();
        node.import(now, parcel);
        self.work();
    }

    pub fn deliver(&mut self, bundle: &[u8]) {
        self.import(self.publish(bundle));
    }

    pub fn hear(&mut self, statements: Vec<Statement>) {
        self.import(Parcel { statements, payloads: Vec::new() });
    }

    /// Two heartbeats, a minute apart, each signed `delay_s` before it is heard.
    pub fn hear_heartbeats(&mut self, delay_s: i64) {
        for _ in 0..2 {
            self.pass(60);
            let time = Timestamp::from_unix_ms(self.true_ms - 1000 * delay_s);
            self.hear(vec![self.issuer.heartbeat(time).unwrap()]);
        }
    }

    pub fn report(&mut self) -> Status {
        let (node, _, now) = self.parts();
        node.status(now)
    }

    pub fn status(&mut self) -> ClassStatus {
        self.report().classes[&class()].clone()
    }

    pub fn events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.parts().0.poll_event()).collect()
    }

    pub fn shown(&self) -> Option<Vec<u8>> {
        self.disk.peek(&paths().active(&class())).map(Vec::from)
    }

    /// As another program would.
    pub fn overwrite(&self, bytes: &[u8]) {
        self.disk.write(&paths().active(&class()), Bytes::copy_from_slice(bytes), Access::Public).unwrap();
    }

    pub fn files_ending(&self, end: &str) -> Vec<PathBuf> {
        self.disk
            .files()
            .into_iter()
            .map(|(path, _)| path)
            .filter(|path| path.to_string_lossy().ends_with(end))
            .collect()
    }

    /// Leaves nothing from which a bundle could be rebuilt.
    pub fn lose_payloads(&self) {
        self.files_ending(".payload").iter().for_each(|path| self.disk.remove_tree(path));
    }
}

pub fn version_in(parcel: &Parcel) -> Version {
    parcel.statements.last().unwrap().head().version
}
