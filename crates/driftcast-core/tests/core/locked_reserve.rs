//! When an uplink may spend the part of its reserve that it keeps for the device's own revocation.

use driftcast_core::budget::{Meter, Saved, Start};
use driftcast_core::node::{Config, Traffic};

use crate::rig::*;

fn is_unlocked(device: &Device) -> bool {
    let mut meter =
        Meter::resume(1_000_000, 1400, Saved::default(), Start { now: device.now, boot_id: None, is_uplink: true });
    meter.follow(&device.node);
    while meter.send(100, Traffic::Urgent) {}
    // A device that surely may spend it shows whether any is left.
    let mut signer = Signer::new(1400, 0);
    meter.follow(&told(&mut signer, Config::default(), 3_000).node);
    meter.allowance().urgent_bytes < 20_000
}

/// A device that has only the statement of a revocation of this many bytes.
fn told(signer: &mut Signer, config: Config, bytes: usize) -> Device {
    let mut device = Device::with_config(signer, 1, radio(1400), config);
    device.hear_statement(signer.whole("revocations", &noise(1, bytes), true).release.statement());
    device.work();
    device
}

#[test]
fn a_revocation_that_has_still_to_come_unlocks_the_reserve() {
    let mut signer = Signer::new(1400, 0);
    assert!(!is_unlocked(&Device::new(&signer, 1, radio(1400))));
    assert!(is_unlocked(&told(&mut signer, Config::default(), 3_000)));
}

#[test]
fn a_rejected_revocation_leaves_the_reserve_locked() {
    let mut signer = Signer::new(1400, 0);
    let (device, revocation) = (Device::new(&signer, 1, radio(1400)), signer.whole("revocations", b"bad", true));
    device.files().rejected = Some(revocation.release.version);
    assert!(!is_unlocked(&device.holding(&revocation)));
}

#[test]
fn a_revocation_that_has_no_room_leaves_the_reserve_locked() {
    let small = Config { storage_cap_bytes: 200_000, ..Config::default() };
    assert!(!is_unlocked(&told(&mut Signer::new(1400, 0), small, 500_000)));
}
