//! What counts as evidence of how two decisions relate: signed statements do, and a failed read does not.

use driftcast_core::statement::Release;
use driftcast_core::{Bytes, Timestamp};
use driftcast_issuer::{Change, Conflict, Issuer, IssuerError};
use driftcast_store::{Access, Disk, FakeDisk, sealed};

use crate::support::bucket::{Request, watched};
use crate::support::station::Station;
use crate::support::{Rig, class, noise, versions};

/// Enough for the log to turn a page, and for a history to drop its oldest marks.
const MANY: u64 = 135;

fn pair() -> ([Rig; 2], FakeDisk) {
    let bucket = FakeDisk::new(2);
    let rigs = Rig::new(1).share(&bucket);
    rigs[0].publish_urgent("list", &noise(u64::MAX, 10));
    rigs[1].issuer.finish().unwrap();
    (rigs, bucket)
}

fn publish_routinely(rig: &Rig, count: u64) {
    (0..count).for_each(|seed| _ = rig.publish("list", &noise(seed, 10)));
}

/// The same issuer, to which the bucket gives no page of the log.
fn without_pages(rig: &Rig, bucket: &FakeDisk) -> Issuer {
    watched(rig, bucket, |request, name| match request == Request::Get && name.starts_with("log/") {
        true => Err(IssuerError::Unavailable { address: "/bucket".into(), cause: "503".into() }),
        false => Ok(()),
    })
}

fn conflict(issuer: &Issuer) -> Option<Conflict> {
    issuer.finish().unwrap();
    issuer.classes().unwrap().remove(0).conflict
}

#[test]
fn a_page_that_is_unreadable_or_lost_invents_no_conflict_and_stops_no_publication() {
    for is_lost in [false, true] {
        let ([first, second], bucket) = pair();
        second.publish("list", &noise(u64::MAX, 20));
        first.publish_urgent("list", &noise(u64::MAX, 30));
        publish_routinely(&first, MANY);
        let returning = if is_lost { second.issuer.clone() } else { without_pages(&second, &bucket) };
        if is_lost {
            bucket.remove_tree("/bucket/log".as_ref());
        }
        assert_eq!(conflict(&returning), None);
        for seed in 0..MANY {
            returning.publish(&class("list"), noise(seed, 40), false, first.tick()).unwrap();
        }
        assert_eq!([&returning, &first.issuer, &returning].map(conflict), [None, None, None]);
        first.publish("list", &noise(0, 50));
        assert_eq!(first.issuer.history().unwrap().len() as u64, 2 * MANY + 4);
    }
}

#[test]
fn an_unreadable_page_only_puts_off_the_alarm_for_a_routine_release_that_was_made_apart() {
    for (is_urgent, is_found_by_first) in [(true, true), (true, false), (false, true), (false, false)] {
        let ([first, second], bucket) = pair();
        let apart =
            second.issuer.without_store().publish(&class("list"), noise(0, 20), is_urgent, second.tick()).unwrap();
        first.clock.set(second.tick());
        publish_routinely(&first, 2);
        first.publish_urgent("list", &noise(0, 30));
        publish_routinely(&first, MANY);
        let returning = without_pages(&second, &bucket);
        // It only reaches the floor at first, and the bucket has moved on when it is written there.
        returning.begin(&class("list")).unwrap();
        publish_routinely(&first, 1);
        // The later statements show by themselves that they lack a revocation.
        assert_eq!(conflict(&returning).is_some(), is_urgent);
        assert!(is_urgent || matches!(returning.examine(), Err(IssuerError::Unavailable { .. })));

        let finder = if is_found_by_first { &first.issuer } else { &second.issuer };
        finder.examine().unwrap();
        let Conflict { winner, losers, .. } = conflict(finder).unwrap();
        assert_eq!(Vec::from_iter(losers.iter().map(|it| it.version)), [apart.release.version]);
        finder.settle_over(&class("list"), winner.unwrap().version, &[apart.release.version]).unwrap();
        publish_routinely(&first, 70);
        assert_eq!([&second.issuer, &first.issuer].map(conflict), [None, None]);
    }
}

#[test]
fn an_old_release_is_no_sign_of_theft_while_its_page_is_out_of_reach_but_a_new_one_is() {
    let ([first, second], bucket) = pair();
    let (old, trust) = (first.publish("list", &noise(0, 20)), first.trust());
    publish_routinely(&first, MANY);
    let returning = without_pages(&second, &bucket);
    let suspected = |issuer: &Issuer| issuer.classes().unwrap().remove(0).suspected_theft;
    returning.adopt(&trust, &[old], None).unwrap();
    assert_eq!([&returning, &returning.without_store(), &first.issuer].map(suspected), [None; 3]);
    bucket.remove_tree("/bucket/log".as_ref());
    assert_eq!(suspected(&second.issuer), None);

    let forged =
        first.issuer.without_store().publish(&class("list"), noise(0, 30), false, first.tick()).unwrap().release;
    returning.adopt(&trust, std::slice::from_ref(&forged), None).unwrap();
    assert_eq!([&returning, &returning.without_store()].map(suspected), [Some(forged.version); 2]);
}

/// The second machine revokes in an outage. The first then revokes by a slow clock, and publishes `count` times more.
fn outvoted_by_a_slow_clock([first, second]: &[Rig; 2], deny: &Bytes, count: u64) -> Release {
    second.clock.set(Timestamp(first.tick().0 + 60_000));
    second.issuer.without_store().publish(&class("list"), deny.clone(), true, second.tick()).unwrap();
    first.clock.set(second.tick());
    publish_routinely(first, 1);
    first.issuer.publish(&class("list"), noise(0, 20), true, Timestamp(first.tick().0 - 30_000)).unwrap();
    publish_routinely(first, count);
    first.exported("list").unwrap().0
}

#[test]
fn a_winner_is_signed_again_above_a_rival_however_many_releases_that_side_has() {
    for count in [2, 19, 70, 2 * MANY] {
        let ((rigs, _bucket), [deny]) = (pair(), versions());
        outvoted_by_a_slow_clock(&rigs, &deny, count);
        let mut truck = Station::device(&rigs[0].trust());
        truck.import(rigs[0].issuer.export().unwrap());
        assert!(conflict(&rigs[1].issuer).unwrap().is_in_force, "{count}");
        truck.import(rigs[0].issuer.export().unwrap());
        assert_eq!(truck.active("list"), Some(deny), "{count}");
    }
}

#[test]
fn a_revocation_that_its_rival_plainly_lacks_is_signed_again_without_the_pages() {
    let (([first, second], bucket), [deny]) = (pair(), versions());
    second.issuer.without_store().publish(&class("list"), deny.clone(), true, second.tick()).unwrap();
    publish_routinely(&first, MANY);
    assert!(conflict(&without_pages(&second, &bucket)).unwrap().is_in_force);
    assert_eq!(first.exported("list").unwrap().1, deny);
}

/// Leaves the catalog's lines as an earlier program makes them, with no statement behind the machine's name.
fn drop_statements(bucket: &FakeDisk) {
    let (format, body) = sealed::unseal(&bucket.peek("/bucket/catalog".as_ref()).unwrap()).unwrap();
    let mut state: serde_json::Value = serde_json::from_slice(&body).unwrap();
    for line in state["log"]["recent"].as_array_mut().unwrap() {
        assert!(line["machine"].take().is_string());
    }
    let catalog = sealed::seal_as(format, &serde_json::to_vec(&state).unwrap());
    bucket.replace("/bucket/catalog".as_ref(), catalog, Access::Public).unwrap();
}

#[test]
fn lines_without_statements_prove_only_what_the_shelf_has_until_a_floor_puts_them_back() {
    for count in [2, 19] {
        let ((rigs, bucket), [deny]) = (pair(), versions());
        let loser = outvoted_by_a_slow_clock(&rigs, &deny, count);
        drop_statements(&bucket);
        assert_eq!(conflict(&rigs[1].issuer).unwrap().is_in_force, count == 2);
        assert!(conflict(&rigs[0].issuer).unwrap().is_in_force);
        assert!(rigs[0].exported("list").unwrap().0.may_follow(&loser));
        assert_eq!(rigs[1].issuer.history().unwrap().len() as u64, count + 5);
    }
}

#[test]
fn a_replaced_keys_revocation_stops_a_routine_job_even_in_a_class_that_is_new_here() {
    let (rig, [deny, other]) = (Rig::new(1), versions());
    let copy = rig.stolen();
    copy.issuer.resume().unwrap();
    let heard = [copy.publish_urgent("list", &deny), copy.publish("maps", &other)];
    rig.rotate(&Change::default());
    rig.issuer.adopt(&rig.trust(), &heard, None).unwrap();
    assert_eq!(Vec::from_iter(rig.issuer.classes().unwrap().into_iter().map(|it| it.class)), [class("list")]);
    let job = rig.issuer.publish(&class("list"), other.clone(), false, rig.tick());
    assert!(matches!(job, Err(IssuerError::Unreviewed { .. })));

    assert!(rig.publish_urgent("list", &other).may_follow(&heard[0]));
    rig.issuer.adopt(&rig.trust(), &heard, None).unwrap();
    assert_eq!(conflict(&rig.issuer), None);
}
