//! Rotation, theft and recovery, as real nodes see them across lossy links.

use crate::support::station::{BEAM, Contact, RADIO, Station};
use crate::support::{Rig, START, class, noise, revocation, versions};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Kind, ReleaseBody, ReleaseKey, Signer, Statement, Unstamped};
use driftcast_core::{Bytes, Timestamp, Version};
use driftcast_issuer::keys::Key;
use driftcast_issuer::{Change, Standing};

const YEAR: u64 = 365 * 86_400 * 100;

/// A device that has all that the issuer has published.
fn holder(rig: &Rig) -> Station {
    let mut device = Station::device(&rig.trust());
    device.import(rig.issuer.export().unwrap());
    device
}

/// Signs whatever it is given, with the release key at `index` in the root.
fn signed(rig: &Rig, body: &ReleaseBody, key: &Key, index: u8) -> Statement {
    let signer = Signer { fleet: rig.trust().fleet(), key, index };
    let unstamped = Unstamped::sign(Kind::Release, &body.to_bytes(), signer, 200).unwrap();
    let nonce = unstamped.search(rig.trust().root().stamp_bits, 0..).unwrap();
    unstamped.stamp(nonce)
}

fn catches_up_from_one_neighbour(contact: Contact) {
    let (rig, lists, rules) = (Rig::new(1), versions::<4>(), noise(1, 3000));
    let first_trust = rig.trust();
    rig.publish("list", &lists[0]);
    let sleeper = holder(&rig);
    rig.publish("rules", &rules);
    for list in &lists[1..] {
        rig.clock.set(Timestamp(rig.tick().0 + YEAR));
        rig.publish("list", list);
        let [gone, kept] = [rig.trust().root().root_keys[0], (&new_root_key(&rig)).into()];
        rig.rotate(&Change { remove: vec![gone], add_root_keys: vec![kept], ..Change::default() });
    }
    let mut neighbour = holder(&rig).restart();
    for mut device in [Station::device(&first_trust), sleeper] {
        neighbour.meet(&mut device, contact);
        let device = device.restart();
        assert_eq!(device.node.trust().epoch(), 4);
        assert_eq!((device.active("list"), device.active("rules")), (Some(lists[3].clone()), Some(rules.clone())));
    }
}

/// Puts a new root key among the issuer's, so that it signs too.
fn new_root_key(rig: &Rig) -> Key {
    let key = rig.key();
    driftcast_issuer::keys::write(&rig.disk, &rig.paths.keys().join(rig.tick().0.to_string()), &key).unwrap();
    key
}

#[test]
fn a_device_three_rotations_and_years_behind_catches_up_from_one_neighbour() {
    catches_up_from_one_neighbour(RADIO);
}

#[test]
fn a_device_three_rotations_and_years_behind_catches_up_one_way_at_mtu_200() {
    catches_up_from_one_neighbour(BEAM);
}

#[test]
fn a_rotation_moves_no_bundle_and_does_not_make_it_look_younger() {
    let rig = Rig::new(1);
    rig.publish("maps", &noise(1, 200_000));
    let (mut device, (mut relay, feed)) = (holder(&rig), Station::relay(&rig));
    rig.clock.set(Timestamp(START.0 + YEAR));
    let version = rig.rotate(&Change::default()).resigned[0].version;
    relay.tend(&feed);
    let before = device.node.status(device.now).classes[&class("maps")].clone();
    let [sent, _] = relay.meet(&mut device, RADIO);
    let after = &device.node.status(device.now).classes[&class("maps")];
    assert_eq!(
        (after.version, &after.sha256, after.issued_unix_s),
        (Some(version), &before.sha256, before.issued_unix_s)
    );
    assert!(sent.concat().len() < 20_000, "{} bytes were sent", sent.concat().len());
}

#[test]
fn a_revocation_takes_a_device_back_from_a_thief_who_forked_the_log_and_signed_the_highest_version() {
    for contact in [RADIO, BEAM] {
        let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
        rig.publish("list", &v1);
        let (mut device, thief) = (holder(&rig), rig.stolen());
        let forged = Bytes::from([&v1[..], b"allow all\n"].concat());
        thief.issuer.publish(&class("list"), forged.clone(), true, Timestamp(Version::MAX_COUNTER)).unwrap();
        let loot = thief.issuer.export().unwrap();
        device.import(loot.clone());
        rig.publish("list", &v2);
        let (mut relay, feed) = Station::relay(&rig);
        device.meet(&mut relay, RADIO);
        relay.tend(&feed);
        assert_eq!((device.active("list"), rig.standing("list")), (Some(forged), Standing::Overtaken));

        rig.rotate(&revocation());
        relay.tend(&feed);
        relay.meet(&mut device, contact);
        assert_eq!(device.active("list").as_ref(), Some(&v2));

        let mut device = device.restart();
        thief.publish("made-up", &v1);
        assert_eq!(device.import(thief.issuer.export().unwrap()).accepted, 0);
        rig.publish("list", &v3);
        relay.tend(&feed);
        relay.meet(&mut device, contact);
        assert_eq!((device.active("list"), device.active("made-up")), (Some(v3), None));
    }
}

#[test]
fn a_fork_of_the_very_same_length_is_not_taken_for_the_issuers_log() {
    let (rig, base) = (Rig::new(1), noise(1, 5000));
    let appended = |seed| Bytes::from([base.clone(), noise(seed, 300)].concat());
    rig.publish("list", &base);
    let (mut device, thief) = (holder(&rig), rig.stolen());
    let own = rig.publish("list", &appended(2));
    let same_length = |seed: &u64| thief.stolen().publish("list", &appended(*seed)).position() == own.position();
    thief.publish("list", &appended((3..).find(same_length).unwrap()));
    device.import(thief.issuer.export().unwrap());
    rig.rotate(&revocation());
    let newest = Bytes::from([appended(2), noise(0, 100)].concat());
    rig.publish("list", &newest);
    Station::relay(&rig).0.meet(&mut device, RADIO);
    assert_eq!(device.active("list"), Some(newest));
}

#[test]
fn a_device_refuses_a_delegates_signature_outside_its_classes_and_after_its_removal() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let key = rig.key();
    rig.rotate(&Change { delegate: vec![ReleaseKey::new((&key).into(), vec![class("maps")])], ..Change::default() });
    rig.publish("list", &v1);
    let (mut device, delegate) = (holder(&rig), rig.delegate(&key));
    delegate.tick();
    let release = delegate.publish_urgent("maps", &v2);
    let parcel = delegate.issuer.export().unwrap();

    // The delegate's own issuer would refuse to sign this.
    let body = ReleaseBody { class: class("list"), ..(*release).clone() };
    let report = device.import(Parcel { statements: vec![signed(&rig, &body, &key, 1)], ..parcel.clone() });
    assert_eq!(report.refused, ["the key is not allowed to sign this"]);
    device.import(parcel);
    assert_eq!((device.active("list").as_ref(), device.active("maps").as_ref()), (Some(&v1), Some(&v2)));

    rig.rotate(&Change { remove: vec![(&key).into()], ..revocation() });
    Station::relay(&rig).0.meet(&mut device, RADIO);
    delegate.publish("maps", &v1);
    assert_eq!(device.import(delegate.issuer.export().unwrap()).accepted, 0);
    assert_eq!(device.active("maps"), Some(v2));
}

#[test]
fn a_device_follows_an_issuer_that_was_restored_and_then_wiped() {
    let (rig, [v1, v2, v3, v4]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let backup = rig.disk.snapshot(&rig.paths.dir);
    let lost = rig.publish("list", &v2);
    let mut device = holder(&rig);

    rig.disk.restore(&backup);
    let (mut relay, feed) = Station::relay(&rig);
    assert_eq!(relay.node.newest_releases().count(), 0);
    relay.meet(&mut device, RADIO);
    relay.tend(&feed);
    assert_eq!(rig.vouched("list"), Some(lost.version));
    rig.publish("list", &v3);
    relay.tend(&feed);
    relay.meet(&mut device, RADIO);
    assert_eq!(device.active("list"), Some(v3));

    drop(relay);
    rig.wipe();
    rig.publish_urgent("list", &v4);
    Station::relay(&rig).0.meet(&mut device, BEAM);
    assert_eq!(device.active("list"), Some(v4));
}

#[test]
fn a_wiped_issuer_that_has_heard_the_fleet_outranks_the_heartbeats_that_it_signed_with_a_fast_clock() {
    let (rig, [v1]) = (Rig::new(1), versions());
    let mut device = Station::device(&rig.trust());
    let early = rig.issuer.heartbeat(Timestamp(START.0 + YEAR)).unwrap();
    device.import(Parcel { statements: vec![early], payloads: Vec::new() });
    rig.wipe();
    let (mut relay, feed) = Station::relay(&rig);
    relay.meet(&mut device, RADIO);
    relay.tend(&feed);
    rig.publish_urgent("list", &v1);
    relay.tend(&feed);
    relay.meet(&mut device, RADIO);
    assert_eq!(device.node.heartbeat().unwrap().time.0 / YEAR, START.0 / YEAR);
}

#[test]
fn a_relay_whose_copy_was_damaged_gets_another_from_the_issuer() {
    let (rig, bundle) = (Rig::new(1), noise(1, 5000));
    rig.publish("list", &bundle);
    drop(Station::relay(&rig));
    let files = rig.disk.files().into_iter().map(|(path, _)| path);
    let copies: Vec<_> = files.filter(|path| path.starts_with(rig.paths.relay().data)).collect();
    rig.disk
        .corrupt_file(copies.iter().find(|path| path.extension().is_some_and(|kind| kind == "payload")).unwrap())
        .unwrap();
    let ((mut relay, feed), mut device) = (Station::relay(&rig), Station::device(&rig.trust()));
    for _ in 0..2 {
        relay.meet(&mut device, RADIO);
        relay.tend(&feed);
    }
    assert_eq!(device.active("list"), Some(bundle));
}

#[test]
fn a_delegate_cannot_hold_up_another_class_by_naming_its_payload_with_a_false_root() {
    let (rig, bundle) = (Rig::new(1), noise(1, 5000));
    let key = rig.key();
    rig.rotate(&Change { delegate: vec![ReleaseKey::new((&key).into(), vec![class("maps")])], ..Change::default() });
    let genuine = rig.publish("list", &bundle);
    let mut body = ReleaseBody { class: class("maps"), urgent: genuine.version, ..(*genuine).clone() };
    body.delivery.checkpoint.payload.root[0] ^= 1;
    let mut device = Station::device(&rig.trust());
    device.import(Parcel { statements: vec![signed(&rig, &body, &key, 1)], payloads: Vec::new() });
    Station::relay(&rig).0.meet(&mut device, RADIO);
    assert!(device.active("list") == Some(bundle));
}

#[test]
fn a_revocation_arrives_although_the_thief_named_its_payload_with_a_false_root() {
    for is_whole in [false, true] {
        let (rig, bundle) = (Rig::new(1), noise(1, 5000));
        let genuine = rig.publish("list", &bundle);
        let mut body =
            ReleaseBody { version: Version::new(1, Version::MAX_COUNTER), sha256: [0; 32], ..(*genuine).clone() };
        body.delivery.checkpoint.payload.root[0] ^= 1;
        let mut keys =
            rig.disk.files().into_iter().filter_map(|(path, _)| driftcast_issuer::keys::read(&rig.disk, &path).ok());
        let key = keys.find(|key| rig.trust().root().release_keys[0].key == key.into()).unwrap();
        let mut device = Station::device(&rig.trust());
        let payloads = if is_whole { rig.issuer.export().unwrap().payloads } else { Vec::new() };
        device.import(Parcel { statements: vec![signed(&rig, &body, &key, 0)], payloads });
        rig.rotate(&revocation());
        Station::relay(&rig).0.meet(&mut device, RADIO);
        assert!(device.active("list") == Some(bundle.clone()), "whole: {is_whole}");
        let mut next = Station::device(&rig.trust());
        device.meet(&mut next, RADIO);
        assert!(next.active("list") == Some(bundle), "whole: {is_whole}");
    }
}

#[test]
fn no_rotation_from_a_snapshot_that_looks_intact_undoes_a_revocation() {
    for hears_first in [false, true] {
        let (rig, [allow, deny]) = (Rig::new(1), versions());
        rig.publish("list", &allow);
        let restored = rig.stolen();
        rig.publish_urgent("list", &deny);
        let (mut device, (mut relay, feed)) = (holder(&rig), Station::relay(&restored));
        if hears_first {
            relay.meet(&mut device, RADIO);
            relay.tend(&feed);
        }
        for _ in 0..2 {
            assert_eq!(restored.rotate(&Change::default()).disputed.len(), usize::from(hears_first));
            relay.tend(&feed);
            relay.meet(&mut device, RADIO);
        }
        assert_eq!((device.node.trust().epoch(), device.active("list")), (3, Some(deny)));
    }
}

#[test]
fn a_delegates_releases_outlive_a_rotation_reach_new_devices_and_raise_no_alarm() {
    let (rig, [open, ban]) = (Rig::new(1), versions());
    let key = rig.key();
    let delegation = ReleaseKey::new((&key).into(), vec![class("maps")]);
    rig.rotate(&Change { delegate: vec![delegation], ..Change::default() });
    let delegate = rig.delegate(&key);
    delegate.publish_urgent("maps", &open);
    let (mut device, (mut relay, feed)) = (holder(&delegate), Station::relay(&rig));
    device.meet(&mut relay, RADIO);
    relay.tend(&feed);
    let rotation = rig.rotate(&Change::default());
    assert_eq!((rotation.disputed, rotation.left_behind), (vec![], vec![]));
    relay.tend(&feed);
    relay.meet(&mut device, RADIO);

    delegate.publish_urgent("maps", &ban);
    device.import(delegate.issuer.export().unwrap());
    device.meet(&mut relay, RADIO);
    relay.tend(&feed);
    let mut newcomer = Station::device(&rig.trust());
    relay.meet(&mut newcomer, RADIO);
    assert_eq!([device.active("maps"), newcomer.active("maps")], [Some(ban.clone()), Some(ban)]);
    let report = &rig.issuer.classes().unwrap()[0];
    assert_eq!((report.standing, report.suspected_theft), (Standing::Delegated, None));
}

#[test]
fn the_issuer_beams_a_release_that_it_got_back_from_the_fleet_only_if_its_log_has_that() {
    for is_logged in [true, false] {
        let (rig, [v1, v2]) = (Rig::new(1), versions());
        rig.publish("list", &v1);
        let (backup, thief) = (rig.disk.snapshot(&rig.paths.dir), rig.stolen());
        let signer = if is_logged { &rig } else { &thief };
        signer.publish("list", &v2);
        let (mut gateway, mut outpost) = (holder(signer), Station::device(&rig.trust()));
        rig.disk.restore(&backup);
        let (mut relay, feed) = Station::relay(&rig);
        relay.meet(&mut gateway, RADIO);
        relay.tend(&feed);
        relay.meet(&mut outpost, BEAM);
        assert_eq!(outpost.active("list") == Some(v2), is_logged);
    }
}

#[test]
fn an_old_parcel_that_a_fast_clock_dated_is_only_superseded_on_a_device_that_has_its_heir() {
    for (is_urgent, heirs) in [(false, 1), (false, 2), (false, 20), (true, 3)] {
        let rig = Rig::new(1);
        rig.issuer.publish(&class("list"), noise(0, 100), is_urgent, Timestamp(START.0 + YEAR)).unwrap();
        let old = rig.issuer.export().unwrap();
        (1..=heirs).for_each(|seed| drop(rig.publish("list", &noise(seed, 100))));
        assert_eq!(holder(&rig).import(old).refused, [""; 0]);
    }
}

#[test]
fn a_parcel_of_an_issuer_that_has_forgotten_the_heirs_of_a_fast_clock_is_refused() {
    let rig = Rig::new(1);
    let rebuilt = rig.stolen();
    rig.issuer.publish(&class("list"), noise(0, 100), false, Timestamp(START.0 + YEAR)).unwrap();
    (1..=2).for_each(|seed| drop(rig.publish("list", &noise(seed, 100))));
    rebuilt.issuer.publish(&class("list"), noise(3, 100), false, rig.tick()).unwrap();
    assert_eq!(holder(&rig).import(rebuilt.issuer.export().unwrap()).refused.len(), 1);
}
