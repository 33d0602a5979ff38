//! Machines that are cut off from their bucket together.

mod support;

use std::collections::BTreeSet;
use std::sync::Arc;

use driftcast_issuer::{Issuer, Joining};
use driftcast_store::FakeDisk;
use support::{Rig, START, bucket, class, noise};

#[test]
fn the_last_32_machines_to_write_never_give_two_bundles_one_version() {
    let buckets = FakeDisk::new(2);
    let [first, _] = Rig::new(1).share(&buckets);
    let join = |name: &str| {
        let (disk, joining) = (FakeDisk::new(0), Joining::Sharing(bucket::at(&buckets, "/bucket")));
        let issuer = Issuer::join(Arc::new(disk.clone()), &first.paths, joining, &first.trust().into(), &[]).unwrap();
        disk.restore(&first.disk.snapshot(&first.paths.keys()));
        issuer.on_machine(name)
    };
    let (daemon, mut runners) = (join("daemon"), Vec::new());
    for number in 0..50 {
        daemon.heartbeat(first.tick()).unwrap();
        let runner = join(&format!("runner {number}"));
        runner.claim_lane().unwrap();
        runners.push(runner);
    }
    let publish = |(seed, machine): (u64, &Issuer)| {
        machine.without_store().publish(&class("list"), noise(seed, 100), true, START).unwrap().release.version
    };
    let versions: BTreeSet<_> = (0..).zip(runners.iter().rev().take(31).chain([&daemon])).map(publish).collect();
    assert_eq!(versions.len(), 32);
}
