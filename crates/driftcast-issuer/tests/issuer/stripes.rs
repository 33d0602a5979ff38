//! Machines that are cut off from their bucket together.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::support::{Rig, START, bucket, class, noise};
use driftcast_core::Version;
use driftcast_issuer::{Issuer, Joining};
use driftcast_store::FakeDisk;

pub fn join(first: &Rig, buckets: &FakeDisk, name: &str) -> Issuer {
    let (disk, joining) = (FakeDisk::new(0), Joining::Sharing(bucket::at(buckets, "/bucket")));
    let issuer = Issuer::join(Arc::new(disk.clone()), &first.paths, joining, &first.trust().into(), &[]).unwrap();
    disk.restore(&first.disk.snapshot(&first.paths.keys()));
    issuer.on_machine(name)
}

/// The versions that they choose at one moment.
fn outage_versions<'a>(machines: impl IntoIterator<Item = &'a Issuer>) -> BTreeSet<Version> {
    let publish = |(seed, machine): (u64, &Issuer)| {
        machine.without_store().publish(&class("list"), noise(seed, 100), true, START).unwrap().release.version
    };
    (0..).zip(machines).map(publish).collect()
}

#[test]
fn the_last_32_machines_to_write_never_give_two_bundles_one_version() {
    let buckets = FakeDisk::new(2);
    let [first, _] = Rig::new(1).share(&buckets);
    let join = |name: &str| join(&first, &buckets, name);
    let (daemon, mut runners) = (join("daemon"), Vec::new());
    for number in 0..50 {
        daemon.heartbeat(first.tick()).unwrap();
        let runner = join(&format!("runner {number}"));
        runner.claim_stripe().unwrap();
        runners.push(runner);
    }
    assert_eq!(outage_versions(runners.iter().rev().take(31).chain([&daemon])).len(), 32);
}

#[test]
fn a_silent_standby_keeps_its_stripe_however_many_runners_follow() {
    let buckets = FakeDisk::new(2);
    let [first, _] = Rig::new(1).share(&buckets);
    let standby = join(&first, &buckets, "standby");
    standby.enlist().unwrap();
    let runners: Vec<_> = (0..70).map(|number| join(&first, &buckets, &format!("runner {number}"))).collect();
    runners.iter().for_each(|runner| runner.claim_stripe().unwrap());
    runners[..20].iter().for_each(|evicted| drop(evicted.status().unwrap()));
    assert!(outage_versions([&standby]).is_disjoint(&outage_versions(&runners)));
}

#[test]
fn machines_that_have_lost_their_stripes_spread_over_those_of_the_longest_silent() {
    let buckets = FakeDisk::new(2);
    let [first, _] = Rig::new(1).share(&buckets);
    let machines: Vec<_> = (0..48).map(|number| join(&first, &buckets, &format!("runner {number}"))).collect();
    machines.iter().for_each(|machine| machine.claim_stripe().unwrap());
    let (evicted, latest) = (&machines[..16], &machines[32..]);
    evicted.iter().for_each(|machine| drop(machine.status().unwrap()));
    let versions = outage_versions(evicted);
    assert!(versions.len() > 4 && versions.is_disjoint(&outage_versions(latest)), "{versions:?}");
}
