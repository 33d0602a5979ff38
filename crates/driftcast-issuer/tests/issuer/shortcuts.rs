//! Which revocation a rotation signs again beside a class's newest release.

use driftcast_core::statement::Release;
use driftcast_issuer::{Change, Revocation, Standing};
use driftcast_store::FakeDisk;

use crate::support::station::Station;
use crate::support::{Rig, class, noise};

fn sent(rig: &Rig) -> Vec<Release> {
    let (parcel, trust) = (rig.issuer.export().unwrap(), rig.trust());
    parcel.statements.iter().filter_map(|statement| trust.verify_release(statement).ok()).collect()
}

#[test]
fn a_shortcut_outlives_rotations_and_routine_releases_until_the_next_revocation() {
    let rig = Rig::new(1);
    rig.publish_urgent("list", &noise(1, 100));
    let (revocation, routine) = (rig.publish_urgent("list", &noise(2, 100)), rig.publish("list", &noise(3, 100)));
    for round in 1..=2 {
        rig.rotate(&Change::default());
        (0..20).for_each(|job| drop(rig.publish("list", &noise(100 * round + job, 100))));
        let [newest, shortcut] = &sent(&rig)[..] else { panic!("no shortcut") };
        assert_eq!((shortcut.sha256, shortcut.decision()), (revocation.sha256, revocation.version));
        assert!(rig.trust().upholds(shortcut) && newest.may_follow(shortcut) && !shortcut.may_follow(&routine));
        rig.hear(shortcut);
        assert_eq!((rig.standing("list"), rig.vouched("list")), (Standing::Current, Some(newest.version)));
    }
    rig.publish_urgent("list", &noise(4, 100));
    assert_eq!((rig.rotate(&Change::default()).resigned.len(), sent(&rig).len()), (1, 1));
}

#[test]
fn a_device_that_hears_only_a_shortcut_gives_the_true_version_of_its_successor() {
    let [shared, _] = Rig::new(1).share(&FakeDisk::new(0));
    for rig in [Rig::new(1), shared] {
        rig.publish_urgent("list", &noise(1, 100));
        rig.publish("list", &noise(2, 100));
        rig.rotate(&Change::default());
        let [newest, _] = &sent(&rig)[..] else { panic!("no shortcut") };
        let (mut parcel, mut truck) = (rig.issuer.export().unwrap(), Station::device(&rig.trust()));
        parcel.statements.retain(|statement| statement != newest.statement());
        truck.import(parcel);
        assert_eq!(truck.node.status(truck.now).classes[&class("list")].newest_version, Some(newest.version));
    }
}

#[test]
fn no_rotation_signs_a_shortcut_of_a_revoked_key() {
    let [rig, other] = Rig::new(1).share(&FakeDisk::new(0));
    other.publish_urgent("list", &noise(1, 100));
    let routine = rig.publish("list", &noise(2, 100));
    let revoked = rig.rotate(&Change { revocation: Some(Revocation::default()), ..Change::default() });
    assert_eq!(revoked.only_repeated.len(), 1);
    let signed = [revoked.resigned, rig.rotate(&Change::default()).resigned].concat();
    assert_eq!(Vec::from_iter(signed.iter().map(|record| record.sha256)), [routine.sha256; 2]);
    assert_eq!(sent(&rig).len(), 1);
}
