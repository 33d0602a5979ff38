//! No machine of a bucket confirms what a standby may have replaced.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use driftcast_core::{Now, Uptime, Version};
use driftcast_issuer::{Feed, IssuerError, RETRY_US};
use driftcast_store::FakeDisk;

use crate::support::{Rig, class, noise};

/// Two standbys, with a class that the first has published.
fn pair(bucket: &FakeDisk) -> [Rig; 2] {
    let mut rigs = Rig::new(1).share(bucket);
    for (rig, name) in rigs.iter_mut().zip(["a", "b"]) {
        rig.issuer = rig.issuer.clone().on_machine(name);
    }
    rigs[0].publish("list", &noise(1, 100));
    rigs.iter().for_each(|rig| rig.issuer.enlist().unwrap());
    rigs
}

fn silent(rig: &Rig) -> Vec<String> {
    match rig.issuer.heartbeat(rig.tick()) {
        Err(IssuerError::Silent(silent)) => silent.into_iter().map(|standby| standby.name).collect(),
        signed => signed.map(|_| Vec::new()).unwrap(),
    }
}

fn revoke_alone(rig: &Rig) -> Version {
    rig.issuer.without_store().publish(&class("list"), noise(2, 100), true, rig.tick()).unwrap().release.version
}

#[test]
fn a_revocation_that_comes_with_an_answer_is_in_the_heartbeat_that_asked() {
    let [a, b] = pair(&FakeDisk::new(2));
    let (mut answerer, is_over) = (b.issuer.answerer(), AtomicBool::new(false));
    answerer.answer().unwrap();
    let revocation = revoke_alone(&b);
    let vouched = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                answerer.answer().unwrap();
                thread::sleep(Duration::from_millis(10));
            }
        });
        let heartbeat = a.issuer.heartbeat(a.tick());
        is_over.store(true, Ordering::Relaxed);
        heartbeat
    });
    assert_eq!(a.trust().verify_heartbeat(&vouched.unwrap()).unwrap().version_of(class("list").id()), Some(revocation));
}

#[test]
fn a_late_answer_confirms_only_as_of_the_call_and_no_later_call() {
    let [a, b] = pair(&FakeDisk::new(2));
    let (feed, called) = (Feed::new(a.issuer.clone()), a.tick());
    let at = |us: u64| Now { uptime: Uptime(us), wall_ms: called.unix_ms() + us as i64 / 1000, wall_trusted: false };
    assert!(matches!(feed.heartbeat(at(0)), Err(IssuerError::Silent(_))) && feed.silent().len() == 1);
    b.issuer.answerer().answer().unwrap();
    let parcel = feed.heartbeat(at(RETRY_US)).unwrap().unwrap();
    assert_eq!(a.trust().verify_heartbeat(&parcel.statements[0]).unwrap().time, called);
    assert_eq!((feed.silent(), silent(&a)), (vec![], vec!["b".into()]));
}

#[test]
fn a_machine_that_leaves_hands_over_what_it_signed_and_holds_nothing_up() {
    let [a, b] = pair(&FakeDisk::new(2));
    let revocation = revoke_alone(&b);
    assert!(silent(&a) == ["b"] && !b.issuer.without_store().is_unawaited());
    b.issuer.leave_roll().unwrap();
    assert_eq!(a.vouched("list"), Some(revocation));

    let alone = b.issuer.without_store();
    let routine = alone.publish(&class("maps"), noise(3, 100), false, b.tick());
    assert!(alone.is_unawaited() && matches!(routine, Err(IssuerError::Unawaited(_))));
    alone.publish(&class("maps"), noise(3, 100), true, b.tick()).unwrap();
}

#[test]
fn a_dismissal_outlasts_the_dead_machines_spare_and_ends_with_its_next_answer() {
    let [a, b] = pair(&FakeDisk::new(2));
    assert!(matches!(a.issuer.dismiss("c"), Err(IssuerError::NoStandby { .. })));
    a.issuer.dismiss("b").unwrap();
    b.issuer.finish().unwrap();
    assert!(silent(&a).is_empty());
    b.issuer.answerer().answer().unwrap();
    assert_eq!(silent(&a), ["b"]);
}

#[test]
fn a_bucket_that_is_restored_from_before_a_standby_enlisted_still_waits_for_it() {
    let bucket = FakeDisk::new(2);
    let [a, b] = pair(&bucket);
    b.issuer.leave_roll().unwrap();
    let backup = bucket.snapshot("/bucket".as_ref());
    b.issuer.enlist().unwrap();
    a.issuer.finish().unwrap();
    bucket.restore(&backup);
    a.issuer.resume().unwrap();
    assert_eq!(silent(&a), ["b"]);
}
