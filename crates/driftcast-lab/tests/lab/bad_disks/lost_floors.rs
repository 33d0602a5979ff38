//! What may vouch for a class on a device that has lost its floor.

use std::path::Path;
use std::sync::Arc;

use driftcast_core::node::ClassState;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{HeartbeatBody, Listing, ReleaseKey, SecretKey, SigningKey, Statement, Unstamped};
use driftcast_core::{Now, Timestamp, Version};
use driftcast_issuer::{Change, Content, Decision, Feed, Issuer, Joining};
use driftcast_store::{Access, Adoption, Disk, FakeDisk, Store};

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
        let delegate = vec![ReleaseKey::new(key.public(), vec![class.parse().unwrap()])];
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

    /// The truck hears a fresh heartbeat of a delegate's key, which lists `newest`.
    fn hear_delegate(&mut self, key: &SigningKey, counter: u64, newest: Vec<Listing>) -> Statement {
        let (trust, time) = (self.truck.issuer.trust().unwrap(), Timestamp::from_unix_ms(self.truck.true_ms));
        let body = HeartbeatBody { counter: Version::new(trust.epoch(), counter), time, newest };
        let signed = Unstamped::delegates_heartbeat(&body, &trust, key, 200).unwrap();
        let nonce = signed.search(trust.root().stamp_bits, 0..).unwrap();
        let statement = signed.stamp(nonce);
        self.truck.hear(vec![statement.clone()]);
        statement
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
fn a_delegates_retirement_counts_only_beside_its_heartbeat_that_lists_no_later_release() {
    for is_revived in [true, false] {
        let mut fleet = Fleet::delegating("list");
        fleet.decide(Content::Bundle("allow 17".into()));
        let retirement = fleet.decide(Content::Nothing);
        if is_revived {
            fleet.decide(Content::Bundle("DENY 17".into()));
        }
        fleet.wipe(0);
        fleet.truck.import(retirement);
        fleet.truck.hear_heartbeats(0);
        // An office that is off looks the same as one whose heartbeats a relay hides.
        assert_eq!(fleet.truck.status().state, ClassState::Waiting);
        let fresh = fleet.heartbeat();
        fleet.truck.hear(fresh);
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
fn a_delegate_that_has_heard_the_issuers_revocation_vouches_for_it_and_for_nothing_older() {
    let mut fleet = Fleet::delegating("list");
    let allowing = fleet.decide(Content::Bundle("allow 17".into()));
    fleet.truck.pass(10);
    let issuer = fleet.truck.issuer.clone();
    issuer.publish(&class(), "DENY 17".into(), true, Timestamp::from_unix_ms(fleet.truck.true_ms)).unwrap();
    let (denying, trust) = (issuer.export().unwrap(), issuer.trust().unwrap());
    let heard: Vec<_> = denying.statements.iter().filter_map(|it| trust.verify_release(it).ok()).collect();
    fleet.office.adopt(&trust, &heard, None).unwrap();
    fleet.wipe(0);
    fleet.truck.import(allowing);
    fleet.truck.hear_heartbeats(0);
    let fresh = fleet.heartbeat();
    fleet.truck.hear(fresh);
    assert_eq!(fleet.truck.shown(), None);
    fleet.truck.import(denying);
    assert_eq!(fleet.truck.shown(), Some(b"DENY 17".to_vec()));
}

#[test]
fn a_class_with_two_delegates_waits_for_both() {
    let mut fleet = Fleet::delegating("list");
    let allowing = fleet.decide(Content::Bundle("allow 17".into()));
    let delegate = vec![ReleaseKey::new(SigningKey::from_bytes(&[8; 32]).public(), vec![class()])];
    fleet.truck.rotate(&Change { delegate, ..Change::default() });
    let trust = fleet.truck.issuer.trust().unwrap();
    let newest = vec![Listing::of(&trust.verify_release(allowing.statements.last().unwrap()).unwrap())];
    fleet.wipe(0);
    fleet.truck.import(allowing);
    fleet.truck.hear_heartbeats(0);
    for (seed, is_shown) in [(9, false), (8, true)] {
        fleet.hear_delegate(&SigningKey::from_bytes(&[seed; 32]), 1, newest.clone());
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
    let statement = fleet.hear_delegate(&fleet.key.clone(), Version::MAX_COUNTER, newest);
    assert!(trust.verify_heartbeat(&statement).is_err());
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
fn a_device_that_has_recovered_takes_what_was_signed_since_until_it_loses_its_floor_again() {
    for is_copied in [false, true] {
        let mut fleet = Fleet::delegating("list");
        let allowing = fleet.decide(Content::Bundle("allow 17".into()));
        fleet.truck.disk.set_identity(1);
        fleet.wipe(0);
        fleet.truck.hear_heartbeats(0);
        let denying = fleet.decide(Content::Bundle("DENY 17".into()));
        fleet.truck.pass(10);
        fleet.truck.disk.set_identity(1 + u64::from(is_copied));
        fleet.truck.restart();
        fleet.truck.import(allowing);
        assert_eq!(fleet.truck.shown(), None);
        fleet.truck.import(denying);
        assert_eq!(fleet.truck.shown(), (!is_copied).then(|| b"DENY 17".to_vec()));
    }
}

fn unmount_floor(truck: &Truck) {
    truck.disk.remove_tree(&paths().floor);
    truck.disk.create_dir_all(&paths().floor, Access::Public).unwrap();
}

#[test]
fn a_floor_that_was_begun_on_a_bare_mount_point_is_never_believed_at_a_start() {
    for restarts in [false, true] {
        let mut truck = Truck::holding(b"allow 16");
        let card = truck.disk.snapshot(&paths().floor);
        unmount_floor(&truck);
        if restarts {
            truck.restart()
        } else {
            truck.scrub()
        }
        truck.pass(2);
        truck.deliver(b"allow 17");
        let backups = [paths().data, paths().floor].map(|dir| truck.disk.snapshot(&dir));
        truck.disk.restore(&card);
        truck.scrub();
        truck.deliver(b"DENY 17");
        truck.restart();
        assert_eq!(truck.shown(), Some(b"DENY 17".to_vec()), "{restarts}");

        // The data is restored block by block, and the card is out again.
        backups.iter().for_each(|old| truck.disk.restore(old));
        truck.restart();
        assert_eq!((truck.status().state, truck.shown()), (ClassState::Waiting, None), "{restarts}");
        truck.import(truck.issuer.export().unwrap());
        truck.hear_heartbeats(0);
        assert_eq!(truck.shown(), Some(b"DENY 17".to_vec()));
    }
}

#[test]
fn a_floor_on_a_new_card_outlasts_a_boot_without_it_once_it_is_enrolled_or_adopted() {
    for is_adopted in [false, true] {
        let mut truck = Truck::holding(b"allow 16");
        truck.stop();
        unmount_floor(&truck);
        if !is_adopted {
            Store::enrol(&truck.disk, &paths(), &truck.issuer.trust().unwrap()).unwrap();
        }
        truck.restart();
        assert_eq!(truck.shown(), None);
        truck.pass(2);
        truck.deliver(b"DENY 17");
        truck.stop();
        if is_adopted {
            Store::adopt(&truck.disk, &paths(), Adoption::Here).unwrap();
        }
        let card = truck.disk.snapshot(&paths().floor);
        unmount_floor(&truck);
        truck.restart();
        truck.scrub();
        truck.disk.restore(&card);
        truck.restart();
        assert_eq!(truck.shown(), Some(b"DENY 17".to_vec()), "{is_adopted}");
    }
}

#[test]
fn a_restored_floor_waits_for_one_fresh_heartbeat_and_is_then_believed() {
    let mut truck = Truck::holding(b"allow 17");
    truck.disk.set_identity(1);
    truck.restart();
    let (allowing, backups) =
        (truck.issuer.export().unwrap(), [paths().data, paths().floor].map(|dir| truck.disk.snapshot(&dir)));
    truck.deliver(b"DENY 17");
    truck.pass(10);
    backups.iter().for_each(|old| truck.disk.restore(old));
    truck.disk.set_identity(2);
    for _ in 0..2 {
        truck.restart();
        truck.import(allowing.clone());
        assert_eq!((truck.status().state, truck.shown()), (ClassState::Waiting, None));
    }
    truck.hear_heartbeats(0);
    assert_eq!(truck.shown(), None);
    truck.import(truck.issuer.export().unwrap());
    truck.restart();
    assert_eq!(truck.shown(), Some(b"DENY 17".to_vec()));
}

#[test]
fn a_copy_that_is_adopted_after_its_first_start_has_its_bundle_back_without_a_link() {
    let mut truck = Truck::holding(b"DENY 17");
    for (identity, is_shown) in [(1, true), (2, false)] {
        truck.disk.set_identity(identity);
        truck.restart();
        assert_eq!(truck.shown().is_some(), is_shown);
    }
    truck.stop();
    Store::adopt(&truck.disk, &paths(), Adoption::Here).unwrap();
    truck.restart();
    assert_eq!(truck.shown(), Some(b"DENY 17".to_vec()));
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
        // A delegate that was restored has forgotten its class.
        fleet.hear_delegate(&fleet.key.clone(), 1, Vec::new());
        assert_eq!(fleet.truck.status().state, if is_revived { ClassState::Waiting } else { ClassState::Retired });
    }
}

#[test]
fn removing_a_delegate_that_has_stopped_ends_the_wait_for_its_retirement() {
    let mut fleet = Fleet::delegating("list");
    fleet.decide(Content::Bundle("allow 17".into()));
    let retirement = fleet.decide(Content::Nothing);
    fleet.wipe(0);
    fleet.truck.import(retirement);
    fleet.truck.hear_heartbeats(0);
    assert_eq!(fleet.truck.status().state, ClassState::Waiting);
    fleet.truck.rotate(&Change { remove: vec![fleet.key.public()], ..Change::default() });
    fleet.office = fleet.truck.issuer.clone();
    let retirement = fleet.decide(Content::Nothing);
    fleet.truck.import(retirement);
    fleet.truck.hear_heartbeats(0);
    assert_eq!(fleet.truck.status().state, ClassState::Retired);
}
