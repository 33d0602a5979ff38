//! What may vouch for a class on a device that has lost its floor.

use std::path::Path;
use std::sync::Arc;

use driftcast_core::node::ClassState;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{HeartbeatBody, Listing, ReleaseKey, SecretKey, SigningKey, Statement, Unstamped};
use driftcast_core::{Now, Timestamp, Version};
use driftcast_issuer::{Change, Content, Decision, Feed, Issuer, Joining};
use driftcast_store::FakeDisk;

use super::paths;
use super::truck::*;

/// A truck, and an office to which the issuer has delegated `class`.
struct Fleet {
    truck: Truck,
    office: Issuer,
    key: SigningKey,
}

impl Fleet {
    fn delegating(class: &str) -> Self {
        let (mut truck, key) = (Truck::holding(b"the issuer's"), SigningKey::from_bytes(&[9; 32]));
        let delegate = vec![ReleaseKey { key: key.public(), classes: vec![class.parse().unwrap()] }];
        truck.rotate(&Change { delegate, ..Change::default() });
        truck.import(truck.issuer.export().unwrap());
        let (at, file) = (driftcast_issuer::Paths::beside(Path::new("/office")), truck.issuer.trust().unwrap().into());
        let office =
            Issuer::join(Arc::new(FakeDisk::new(0)), &at, Joining::Alone { mtu: 200 }, &file, &[key.clone().into()]);
        Self { truck, office: office.unwrap(), key }
    }

    fn decide(&mut self, content: Content) -> Parcel {
        self.truck.pass(10);
        let decision = Decision { content, urgent: true, now: Timestamp::from_unix_ms(self.truck.true_ms) };
        self.office.decide(self.office.begin(&class()).unwrap(), &decision, &|_| ()).unwrap();
        self.office.export().unwrap()
    }

    fn heartbeat(&self) -> Vec<Statement> {
        let now = Now { wall_ms: self.truck.true_ms, ..self.truck.now };
        Feed::new(self.office.clone()).heartbeat(now).unwrap().unwrap().statements
    }

    /// The truck loses all that it has, and starts with a clock that has this error.
    fn wipe(&mut self, error_ms: i64) {
        self.truck.pass(10);
        [paths().data, paths().floor].iter().for_each(|dir| self.truck.disk.remove_tree(dir));
        self.truck.reboot(600, error_ms);
        self.truck.pass(1);
    }
}

#[test]
fn only_its_delegates_fresh_heartbeat_brings_a_delegated_class_back() {
    for error_ms in [0, -300_000] {
        let mut fleet = Fleet::delegating("list");
        let (allowing, replay) = (fleet.decide(Content::Bundle("allow 17".into())), fleet.heartbeat());
        let denying = fleet.decide(Content::Bundle("DENY 17".into()));
        fleet.wipe(error_ms);
        fleet.truck.import(allowing);
        fleet.truck.hear(replay);
        fleet.truck.hear_heartbeats(0);
        assert_eq!((fleet.truck.status().state, fleet.truck.shown()), (ClassState::Waiting, None));
        let fresh = fleet.heartbeat();
        fleet.truck.hear(fresh);
        assert_eq!(fleet.truck.shown(), None);
        fleet.truck.import(denying);
        assert_eq!(fleet.truck.shown(), Some(b"DENY 17".to_vec()), "{error_ms}");
    }
}

#[test]
fn a_delegates_retirement_counts_unless_its_heartbeat_lists_a_later_release() {
    for is_revived in [true, false] {
        let mut fleet = Fleet::delegating("list");
        fleet.decide(Content::Bundle("allow 17".into()));
        let retirement = fleet.decide(Content::Nothing);
        if is_revived {
            fleet.decide(Content::Bundle("DENY 17".into()));
        }
        fleet.wipe(0);
        fleet.truck.import(retirement);
        // An office that has retired its class may be off for good.
        if is_revived {
            let fresh = fleet.heartbeat();
            fleet.truck.hear(fresh);
        }
        fleet.truck.hear_heartbeats(0);
        assert_eq!(fleet.truck.status().state, if is_revived { ClassState::Waiting } else { ClassState::Retired });
    }
}

#[test]
fn a_delegate_that_missed_the_issuers_revocation_does_not_undo_it() {
    let mut fleet = Fleet::delegating("list");
    let allowing = fleet.decide(Content::Bundle("allow 17".into()));
    fleet.truck.pass(10);
    let denying = fleet.truck.publish(b"DENY 17");
    fleet.wipe(0);
    fleet.truck.import(allowing);
    let fresh = fleet.heartbeat();
    fleet.truck.hear(fresh);
    assert_eq!(fleet.truck.shown(), None);
    fleet.truck.hear_heartbeats(0);
    assert_eq!(fleet.truck.shown(), None);
    fleet.truck.import(denying);
    assert_eq!(fleet.truck.shown(), Some(b"DENY 17".to_vec()));
}

#[test]
fn a_class_with_two_delegates_waits_for_both() {
    let mut fleet = Fleet::delegating("list");
    let allowing = fleet.decide(Content::Bundle("allow 17".into()));
    let delegate = vec![ReleaseKey { key: SigningKey::from_bytes(&[8; 32]).public(), classes: vec![class()] }];
    fleet.truck.rotate(&Change { delegate, ..Change::default() });
    let trust = fleet.truck.issuer.trust().unwrap();
    let newest = vec![Listing::of(&trust.verify_release(allowing.statements.last().unwrap()).unwrap())];
    fleet.wipe(0);
    fleet.truck.import(allowing);
    fleet.truck.hear_heartbeats(0);
    for (seed, is_shown) in [(9, false), (8, true)] {
        let (counter, time) = (Version::new(trust.epoch(), 1), Timestamp::from_unix_ms(fleet.truck.true_ms));
        let (body, key) =
            (HeartbeatBody { counter, time, newest: newest.clone() }, SigningKey::from_bytes(&[seed; 32]));
        let signed = Unstamped::delegates_heartbeat(&body, &trust, &key, 200).unwrap();
        let nonce = signed.search(trust.root().stamp_bits, 0..).unwrap();
        fleet.truck.hear(vec![signed.stamp(nonce)]);
        assert_eq!(fleet.truck.shown().is_some(), is_shown);
    }
}

#[test]
fn a_delegates_heartbeat_vouches_for_no_other_class_and_never_stands_for_the_issuers() {
    let mut fleet = Fleet::delegating("maps");
    let (old, trust) = (fleet.truck.issuer.export().unwrap(), fleet.truck.issuer.trust().unwrap());
    let newest = vec![Listing::of(&trust.verify_release(old.statements.last().unwrap()).unwrap())];
    fleet.wipe(0);
    fleet.truck.import(old);
    let (counter, time) =
        (Version::new(trust.epoch(), Version::MAX_COUNTER), Timestamp::from_unix_ms(fleet.truck.true_ms));
    let signed =
        Unstamped::delegates_heartbeat(&HeartbeatBody { counter, time, newest }, &trust, &fleet.key, 200).unwrap();
    let nonce = signed.search(trust.root().stamp_bits, 0..).unwrap();
    let statement = signed.stamp(nonce);
    assert!(trust.verify_heartbeat(&statement).is_err());
    fleet.truck.hear(vec![statement]);
    assert_eq!((fleet.truck.shown(), fleet.truck.report().heartbeat_age_s), (None, None));
    fleet.truck.hear_heartbeats(0);
    assert_eq!(fleet.truck.status().state, ClassState::Current);
}

#[test]
fn a_new_root_does_not_make_a_device_that_was_behind_look_current() {
    let mut truck = Truck::holding(b"allow 17");
    truck.hear(truck.publish(&noise(1, 3000)).statements);
    truck.rotate(&Change::default());
    truck.hear(truck.issuer.trust().unwrap().roots().to_vec());
    assert_eq!(truck.status().state, ClassState::Fetching);
    truck.import(truck.issuer.export().unwrap());
    assert_eq!(truck.status().state, ClassState::Current);
}

#[test]
fn a_start_with_a_newer_trust_file_does_not_make_a_device_that_was_behind_look_current() {
    let mut truck = Truck::holding(b"allow 17");
    truck.hear(truck.publish(&noise(1, 3000)).statements);
    truck.rotate(&Change::default());
    truck.restart();
    assert_eq!(truck.status().state, ClassState::Fetching);
    truck.import(truck.issuer.export().unwrap());
    assert_eq!(truck.status().state, ClassState::Current);
}

#[test]
fn a_floor_that_was_begun_on_a_bare_mount_point_counts_only_until_the_real_one_is_back() {
    for restarts in [false, true] {
        let mut truck = Truck::holding(b"allow 16");
        truck.disk.set_inner_path("/floor");
        truck.restart();
        let card = truck.disk.snapshot(&paths().floor);
        truck.disk.set_inner_path("/mnt/card/floor");
        truck.disk.remove_tree(&paths().floor);
        truck.restart();
        truck.pass(2);
        truck.deliver(b"allow 17");
        truck.restart();
        assert_eq!(truck.shown(), Some(b"allow 17".to_vec()));
        let bare = truck.disk.snapshot(&paths().floor);
        truck.disk.set_inner_path("/floor");
        truck.disk.restore(&card);
        if restarts {
            truck.restart()
        } else {
            truck.scrub()
        }
        truck.scrub();
        let backup = truck.disk.snapshot(&paths().data);
        truck.deliver(b"DENY 17");
        truck.disk.set_inner_path("/mnt/card/floor");
        [backup, bare].iter().for_each(|old| truck.disk.restore(old));
        truck.restart();
        assert_eq!((truck.status().state, truck.shown()), (ClassState::Waiting, None), "{restarts}");
        truck.import(truck.issuer.export().unwrap());
        truck.hear_heartbeats(0);
        truck.restart();
        assert_eq!(truck.shown(), Some(b"DENY 17".to_vec()));
    }
}

#[test]
fn a_floor_on_a_new_card_is_no_stand_in_even_if_it_was_copied_from_one() {
    for is_copied in [false, true] {
        let mut truck = Truck::holding(b"allow 16");
        let boot_at = |truck: &mut Truck, place, is_blank| {
            truck.disk.set_inner_path(place);
            if is_blank {
                truck.disk.remove_tree(&paths().floor);
            }
            truck.restart();
            truck.pass(2);
        };
        boot_at(&mut truck, "/floor", false);
        boot_at(&mut truck, "/mnt/card/floor", true);
        truck.deliver(b"allow 17");
        boot_at(&mut truck, "/floor", !is_copied);
        truck.deliver(b"DENY 17");
        truck.scrub();
        let card = truck.disk.snapshot(&paths().floor);
        // As on a real disk, the next stand-in is tied to a new file.
        truck.disk.set_identity(2);
        boot_at(&mut truck, "/mnt/card/floor", true);
        truck.scrub();
        truck.disk.restore(&card);
        boot_at(&mut truck, "/floor", false);
        truck.import(truck.issuer.export().unwrap());
        assert_eq!(truck.shown(), Some(b"DENY 17".to_vec()), "{is_copied}");
    }
}

#[test]
fn a_card_that_looked_like_a_bare_mount_point_outlasts_a_boot_without_it_and_is_ordinary_once_it_has_covered_one() {
    for bare_mounts in [1, 2] {
        let mut truck = Truck::holding(b"allow 16");
        let boot_at = |truck: &mut Truck, place, mounts| {
            truck.disk.set_inner_path(place);
            truck.disk.set_mounts(mounts);
            truck.restart();
            truck.pass(2);
            truck.scrub();
        };
        boot_at(&mut truck, "/", 2);
        truck.disk.remove_tree(&paths().floor);
        boot_at(&mut truck, "/driftcast", 2);
        truck.deliver(b"DENY 17");
        let card = truck.disk.snapshot(&paths().floor);
        truck.disk.remove_tree(&paths().floor);
        boot_at(&mut truck, "/mnt/card", bare_mounts);
        truck.disk.restore(&card);
        boot_at(&mut truck, "/driftcast", 2);
        assert_eq!(truck.shown(), Some(b"DENY 17".to_vec()), "{bare_mounts}");

        // The data is restored.
        truck.disk.set_identity(2);
        truck.restart();
        assert_eq!(truck.shown().is_some(), bare_mounts == 1);
    }
}

#[test]
fn a_retirement_is_not_replayed_once_the_issuer_has_heard_of_the_revival() {
    for is_revived in [true, false] {
        let mut fleet = Fleet::delegating("list");
        fleet.decide(Content::Bundle("allow 17".into()));
        let retirement = fleet.decide(Content::Nothing);
        let last = if is_revived { fleet.decide(Content::Bundle("DENY 17".into())) } else { retirement.clone() };
        let trust = fleet.truck.issuer.trust().unwrap();
        let heard = trust.verify_release(last.statements.last().unwrap()).unwrap();
        fleet.truck.issuer.adopt(&trust, &[heard], None).unwrap();
        fleet.wipe(0);
        fleet.truck.import(retirement);
        fleet.truck.hear_heartbeats(0);
        assert_eq!(fleet.truck.status().state, if is_revived { ClassState::Waiting } else { ClassState::Retired });
    }
}
