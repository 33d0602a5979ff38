//! An alarm lasts until the operator answers it, and the answer lasts too.

use driftcast_core::Version;
use driftcast_core::statement::{Release, ReleaseKey};
use driftcast_issuer::{Change, IssuerError, Standing};
use driftcast_store::FakeDisk;

use crate::support::{Rig, class, noise};

/// An issuer, and delegates of `list` that have heard nothing.
pub fn delegating<const N: usize>() -> (Rig, [Rig; N]) {
    let rig = Rig::new(1);
    let keys = [(); N].map(|()| rig.key());
    let delegate = keys.iter().map(|key| ReleaseKey::new(key.public(), vec![class("list")])).collect();
    rig.rotate(&Change { delegate, ..Change::default() });
    let delegates = keys.map(|key| rig.delegate(&key));
    (rig, delegates)
}

/// Publishes `count` times by the time of `clock`, and returns the last release.
fn publish(signer: &Rig, clock: &Rig, urgent: bool, count: usize) -> Release {
    let one = |now: driftcast_core::Timestamp| signer.issuer.publish(&class("list"), noise(now.0, 10), urgent, now);
    Vec::from_iter((0..count).map(|_| one(clock.tick()).unwrap().release)).pop().unwrap()
}

fn losers(rig: &Rig) -> Vec<Version> {
    let conflict = rig.issuer.classes().unwrap().remove(0).conflict;
    conflict.into_iter().flat_map(|conflict| conflict.losers).map(|loser| loser.version).collect()
}

fn refuses_job(rig: &Rig) -> bool {
    matches!(rig.issuer.publish(&class("list"), noise(0, 10), false, rig.tick()), Err(IssuerError::Unreviewed { .. }))
}

#[test]
fn a_conflict_that_was_seen_in_an_outage_outlasts_the_buckets_return_and_so_does_its_answer() {
    let (rig, [delegate]) = delegating();
    let [first, second] = rig.share(&FakeDisk::new(2));
    first.hear(&publish(&delegate, &first, true, 1));
    let revocation = publish(&first, &first, true, 1);
    first.issuer.without_store().adopt(&delegate.trust(), &[publish(&delegate, &first, true, 2)], None).unwrap();
    second.publish("maps", &noise(0, 10));
    assert_eq!([&first, &second].map(losers), [[revocation.version]; 2]);
    assert!(refuses_job(&second));

    publish(&second, &first, true, 1);
    publish(&second, &first, false, 140);
    assert_eq!([&first, &second].map(losers), [[]; 2]);
}

#[test]
fn a_conflict_between_delegates_is_seen_in_either_order_and_outlasts_any_number_of_jobs() {
    for (is_heard_late, missed) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let (rig, [one, other]) = delegating();
        rig.hear(&publish(&other, &rig, true, 1));
        one.hear(&other.exported("list").unwrap().0);
        let revocation = publish(&one, &rig, true, 1);
        let mut heard = [revocation.clone(), publish(&other, &rig, true, 2)];
        heard.rotate_left(usize::from(is_heard_late));
        heard.iter().for_each(|release| _ = rig.hear(release));
        for _ in 0..20 {
            assert_eq!(losers(&rig), [revocation.version]);
            assert!(refuses_job(&rig));
            rig.hear(&publish(&other, &rig, false, 1 + missed));
        }

        let winner = rig.issuer.classes().unwrap()[0].version;
        rig.issuer.settle_over(&class("list"), winner, &[revocation.version]).unwrap();
        for _ in 0..20 {
            rig.hear(&publish(&other, &rig, false, 1));
            rig.hear(&revocation);
            assert_eq!(losers(&rig), []);
        }
    }
}

#[test]
fn a_delegate_that_has_heard_a_revocation_raises_no_alarm_however_many_of_its_releases_are_missed() {
    let (rig, [one, other]) = delegating();
    let revocation = publish(&one, &rig, true, 1);
    [&rig, &other].iter().for_each(|listener| _ = listener.hear(&revocation));
    for _ in 0..20 {
        rig.hear(&publish(&other, &rig, true, 2));
        rig.hear(&revocation);
        assert_eq!(losers(&rig), []);
    }
}

#[test]
fn a_routine_release_is_in_conflict_only_if_it_was_not_heard_however_many_later_ones_are_missed() {
    for (is_apart, is_heard_late) in [(false, false), (false, true), (true, false), (true, true)] {
        let (rig, [one, other]) = delegating();
        let first = publish(&one, &rig, true, 1);
        [&rig, &other].iter().for_each(|listener| _ = listener.hear(&first));
        let second = publish(&other, &rig, true, 1);
        [&rig, &one].iter().for_each(|listener| _ = listener.hear(&second));
        let routine = publish(&other, &rig, false, 1);
        if !is_apart {
            one.hear(&routine);
        }
        let mut heard = [routine.clone(), publish(&one, &rig, true, 3)];
        heard.rotate_left(usize::from(is_heard_late));
        heard.iter().for_each(|release| _ = rig.hear(release));
        assert_eq!(losers(&rig), Vec::from_iter(is_apart.then_some(routine.version)));
    }
}

#[test]
fn the_spare_that_a_drill_left_behind_vouches_for_no_later_backup() {
    let live = Rig::new(1);
    publish(&live, &live, false, 1);
    let drill = live.stolen();
    drill.disk.remove_tree(&drill.paths.floor);
    drill.issuer.resume().unwrap();
    (0..10).for_each(|_| _ = drill.vouched("list"));
    publish(&live, &live, false, 1);
    drill.disk.restore(&live.disk.snapshot(&live.paths.dir));
    assert_eq!((drill.standing("list"), drill.vouched("list")), (Standing::Unknown, None));
}

#[test]
fn the_spare_that_a_disk_image_left_behind_vouches_for_no_later_backup() {
    // Heartbeats put the first machine's spare behind the backup, level with it, or ahead.
    for heartbeats in [0, 2, 10] {
        let first = Rig::new(1);
        publish(&first, &first, false, 1);
        let second = first.stolen();
        (0..heartbeats).for_each(|_| _ = first.vouched("list"));
        publish(&second, &second, false, 2);
        first.disk.restore(&second.disk.snapshot(&second.paths.dir));
        assert_eq!((first.standing("list"), first.vouched("list")), (Standing::Unknown, None), "{heartbeats}");
    }
}
