//! A real node on a real store, whose disk fails or stops in the middle of its jobs.

mod ages;
mod lost_floors;
mod truck;
mod upkeep;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use driftcast_core::node::{Config, Node};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::Trust;
use driftcast_core::{ClassName, Now, Timestamp, Uptime};
use driftcast_issuer::{Issuer, Setup};
use driftcast_store::{FakeDisk, Paths, Store, settle};

/// Three versions of one class: a whole bundle, a patch, and an unrelated bundle that evicts them.
struct Story {
    trust: Trust,
    class: ClassName,
    versions: Vec<(Bytes, Parcel)>,
}

fn story() -> Story {
    let mut rng = fastrand::Rng::with_seed(1);
    let (paths, setup) =
        (driftcast_issuer::Paths::beside(Path::new("/issuer")), Setup { stamp_bits: 4, ..Setup::default() });
    let mut entropy = || std::array::from_fn(|_| rng.u8(..));
    let issuer = Issuer::init(Arc::new(FakeDisk::new(0)), &paths, &setup, Timestamp(1), &mut entropy).unwrap();
    let noise: Bytes = std::iter::repeat_with(|| rng.u8(..)).take(4000).collect();
    let class: ClassName = "list".parse().unwrap();
    let versions = [0..2000, 0..2100, 2100..4000].map(|range| {
        issuer.publish(&class, noise.slice(range.clone()), false, Timestamp(2)).unwrap();
        (noise.slice(range), issuer.export().unwrap())
    });
    Story { trust: issuer.trust().unwrap(), class, versions: versions.into() }
}

struct Device {
    node: Node,
    store: Store,
    now: Now,
}

impl Device {
    fn start(disk: &FakeDisk, trust: &Trust) -> Self {
        let (config, now) =
            (Config { classes: None, storage_cap_bytes: 1_000_000, ..Config::default() }, Now::default());
        let (store, recovered) = Store::open(Arc::new(disk.clone()), &paths(), trust, 1_000_000).unwrap();
        Self { node: Node::restore(config, recovered, 1, now), store, now }
    }

    /// As if a neighbour offered the parcel, some seconds after the last.
    fn meet(&mut self, parcel: &Parcel) {
        self.now.uptime = self.now.uptime + 5_000_000;
        self.now.wall_ms = self.now.uptime.since(Uptime(0)) as i64 / 1000;
        self.node.import(self.now, parcel.clone());
        settle(&mut self.node, &self.store, self.now);
    }
}

fn paths() -> Paths {
    Paths::beside("/data")
}

/// Arms `accident` at each operation of each update in turn. `recover` ends it, and must leave a running device.
fn at_every_operation(accident: impl Fn(&FakeDisk, u64), recover: impl Fn(&FakeDisk, Device, &Trust) -> Device) {
    let Story { trust, class, versions } = story();
    for (struck, (bytes, parcel)) in versions.iter().enumerate() {
        for operation in 0.. {
            let disk = FakeDisk::new(operation);
            Store::enrol(&disk, &paths(), &trust).unwrap();
            let mut device = Device::start(&disk, &trust);
            versions[..struck].iter().for_each(|(_, parcel)| device.meet(parcel));
            let before = disk.operations();
            accident(&disk, operation);
            device.meet(parcel);
            if disk.operations() <= before + operation {
                assert!(operation > 20);
                break;
            }

            let version = |device: &Device| device.node.status(device.now).classes.get(&class).and_then(|c| c.version);
            let reported = version(&device);
            let mut device = recover(&disk, device, &trust);
            assert!(version(&device) >= reported, "update {struck}, operation {operation}");
            (0..3).for_each(|_| device.meet(parcel));
            assert!(
                disk.peek(&paths().active(&class)).as_ref() == Some(bytes),
                "update {struck}, operation {operation}"
            );
        }
    }
}

#[test]
fn work_resumes_by_itself_after_an_io_error_at_any_operation() {
    for count in [1, 3, u64::MAX] {
        at_every_operation(
            |disk, operation| disk.fail_after(operation, count),
            |disk, device, _| {
                disk.heal();
                device
            },
        );
    }
}

#[test]
fn a_power_cut_at_any_operation_loses_no_reported_version() {
    at_every_operation(FakeDisk::stop_after, |disk, _, trust| {
        disk.power_cut();
        Device::start(disk, trust)
    });
}
