//! Moving the state to a bucket, and following it there.

use std::sync::Arc;

use crate::support::station::{RADIO, Station};
use crate::support::{Rig, bucket, class, exported, versions};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{ReleaseKey, TrustFile};
use driftcast_issuer::{Change, Issuer, IssuerError, Joining};
use driftcast_store::FakeDisk;

fn join(rig: &Rig, of: &Rig, buckets: &FakeDisk, address: &str) -> Result<Issuer, IssuerError> {
    let joining = Joining::Sharing(bucket::at(buckets, address));
    Issuer::join(Arc::new(rig.disk.clone()), &rig.paths, joining, &of.handed_out().into(), &[])
}

#[test]
fn a_machine_that_follows_the_state_to_a_new_bucket_brings_its_revocation_from_the_outage() {
    let (buckets, [v1, deny]) = (FakeDisk::new(2), versions());
    let [first, second] = Rig::new(1).share(&buckets);
    first.publish("list", &v1);
    second.issuer.without_store().publish(&class("list"), deny.clone(), true, second.tick()).unwrap();
    let moved = first.issuer.without_store().move_to(bucket::at(&buckets, "/new")).unwrap();
    join(&second, &first, &buckets, "/new").unwrap();
    assert_eq!(exported(&moved, "list").unwrap().1, deny);

    let stranger = Rig::new(3);
    stranger.issuer.move_to(bucket::at(&buckets, "/other")).unwrap();
    second.disk.remove_tree(&second.paths.floor);
    for (of, address) in [(&first, "/new"), (&stranger, "/other")] {
        assert!(matches!(join(&second, of, &buckets, address), Err(IssuerError::Exists(_))));
    }
}

#[test]
fn a_move_into_a_bucket_that_is_in_use_keeps_what_others_have_noted_there() {
    let (buckets, [v1]) = (FakeDisk::new(2), versions());
    let [first, second] = Rig::new(1).share(&buckets);
    first.publish("list", &v1);
    second.issuer.report_twin_root(&second.trust().roots()[0]).unwrap();
    let moved = first.issuer.without_store().move_to(bucket::at(&buckets, "/bucket")).unwrap();
    assert!(moved.status().unwrap().has_twin_roots);
}

#[test]
fn a_move_or_a_join_that_is_cut_short_at_any_point_can_be_run_again() {
    let names_bucket = |rig: &Rig| {
        let settings = rig.disk.peek(&rig.paths.dir.join("settings.json")).unwrap_or_default();
        String::from_utf8_lossy(&settings).contains("/bucket")
    };
    for operations in 0.. {
        let (rig, buckets, [v1]) = (Rig::new(1), FakeDisk::new(2), versions());
        rig.publish("list", &v1);
        let mut other = rig.stolen();
        other.disk = FakeDisk::new(3);
        let open = |rig: &Rig| {
            Issuer::open_with(Arc::new(rig.disk.clone()), &rig.paths.dir, |_| Ok(bucket::at(&buckets, "/bucket")))
        };
        let move_it = || open(&rig)?.move_to(bucket::at(&buckets, "/bucket"));
        let commands: [(_, &dyn Fn() -> _); 2] =
            [(&rig, &move_it), (&other, &|| join(&other, &rig, &buckets, "/bucket"))];
        let were_whole = commands.map(|(machine, command)| {
            machine.disk.stop_after(operations);
            let was_whole = command().is_ok();
            machine.disk.heal();
            command().unwrap();
            assert!(names_bucket(machine));
            assert_eq!(exported(&open(machine).unwrap(), "list").unwrap().1, v1);
            was_whole
        });
        if were_whole == [true; 2] {
            break;
        }
    }
}

#[test]
fn a_second_move_does_not_hide_that_the_floor_was_lost() {
    let (buckets, [v1]) = (FakeDisk::new(2), versions());
    let [rig, _] = Rig::new(1).share(&buckets);
    rig.publish("list", &v1);
    rig.issuer.move_to(bucket::at(&buckets, "/bucket")).unwrap();
    assert!(rig.vouched("list").is_some());
    rig.disk.remove_tree(&rig.paths.floor);
    rig.issuer.move_to(bucket::at(&buckets, "/bucket")).unwrap();
    assert_eq!(rig.vouched("list"), None);
}

#[test]
fn a_second_join_is_refused_if_its_trust_file_lists_an_unknown_release() {
    let (rig, disk, [allow, deny]) = (Rig::new(1), FakeDisk::new(2), versions());
    let [stale, newest] = [allow, deny]
        .map(|bundle| TrustFile { newest: vec![rig.publish_urgent("list", &bundle)], ..rig.trust().into() });
    let (keys, alone) = ([rig.key_of_releases()], Joining::Alone { mtu: 200 });
    let join = |file| Issuer::join(Arc::new(disk.clone()), &rig.paths, alone.clone(), file, &keys).map(drop);
    assert!(matches!([&stale, &stale, &newest].map(join), [Ok(()), Ok(()), Err(IssuerError::Exists(_))]));
}

/// Lets `rig` hear a gateway that has the releases and a heartbeat of `sharer`. Returns whether it then knows itself apart.
fn hears_of_bucket(rig: &Rig, sharer: &Rig) -> bool {
    let (mut gateway, (mut relay, feed)) = (Station::device(&sharer.trust()), Station::relay(rig));
    gateway.import(sharer.issuer.export().unwrap());
    let later = driftcast_core::Timestamp(sharer.tick().0 + 1_000_000);
    gateway.import(Parcel { statements: vec![sharer.issuer.heartbeat(later).unwrap()], payloads: Vec::new() });
    gateway.meet(&mut relay, RADIO);
    relay.tend(&feed);
    rig.issuer.status().unwrap().is_apart
}

#[test]
fn a_backup_from_before_the_move_hears_of_the_bucket_and_brings_its_revocation_back_there() {
    let (rig, buckets, [v1, v2, deny]) = (Rig::new(1), FakeDisk::new(2), versions());
    rig.publish("list", &v1);
    let restored = rig.stolen();
    restored.wipe();
    let [_, standby] = rig.share(&buckets);
    standby.publish("list", &v2);
    assert!(hears_of_bucket(&restored, &standby));
    let routine = restored.issuer.publish(&class("list"), v1, false, standby.tick());
    assert!(matches!(routine, Err(IssuerError::Apart)), "{routine:?}");
    assert!(standby.hear(&restored.publish_urgent("list", &deny)));

    let moved = restored.issuer.move_to(bucket::at(&buckets, "/bucket")).unwrap();
    for issuer in [&moved, &standby.issuer] {
        let status = issuer.status().unwrap();
        assert_eq!(
            (status.is_apart, status.classes[0].suspected_theft, &status.classes[0].conflict),
            (false, None, &None)
        );
        assert_eq!((issuer.history().unwrap().len(), exported(issuer, "list").unwrap().1), (3, deny.clone()));
    }
}

#[test]
fn a_shared_heartbeat_stops_neither_a_delegate_nor_an_intact_issuer_nor_one_that_has_rotated_since() {
    let (rig, [v1]) = (Rig::new(1), versions());
    let key = rig.key();
    let delegation = ReleaseKey::new((&key).into(), vec![class("maps")]);
    rig.rotate(&Change { delegate: vec![delegation], ..Change::default() });
    rig.publish("list", &v1);
    let (delegate, intact, restored) = (rig.delegate(&key), rig.stolen(), rig.stolen());
    [&delegate, &restored].into_iter().for_each(Rig::wipe);
    let [sharer, _] = rig.share(&FakeDisk::new(2));
    assert_eq!([&delegate, &intact, &restored].map(|rig| hears_of_bucket(rig, &sharer)), [false, false, true]);
    restored.rotate(&Change { unheard: true, ..Change::default() });
    restored.publish_urgent("list", &v1);
    restored.publish("list", &v1);
}
