//! The plain release that follows a schedule.

use super::*;
use driftcast_issuer::Due;

fn signed_at(rig: &Rig, now: Timestamp) -> (usize, usize, Option<Timestamp>) {
    let Due { published, withheld, next } = rig.issuer.sign_due(now).unwrap();
    (published.len(), withheld.len(), next)
}

#[test]
fn it_is_signed_on_the_date_once_the_bundle_is_for_everyone() {
    let ((rig, _), [_, staged]) = (staging("5%", Some(DATE)), versions());
    assert_eq!(signed_at(&rig, DATE), (0, 0, None));
    let scheduled = promote(&rig, "100%").unwrap().release;
    assert_eq!(scheduled.rollout_terms(), Some(&terms("100%", Some(DATE))));
    assert_eq!(signed_at(&rig, Timestamp(DATE.0 - 1)), (0, 0, Some(DATE)));
    assert_eq!([(); 2].map(|()| signed_at(&rig, DATE)), [(1, 0, None), (0, 0, None)]);
    assert!(clears(&sent_plainly(&rig, &staged), &scheduled));
}

#[test]
fn machines_that_race_sign_it_once() {
    let rigs = shared(staging("100%", Some(DATE)).0);
    let dues = std::thread::scope(|scope| {
        let threads = rigs.each_ref().map(|Rig { issuer, .. }| scope.spawn(|| issuer.sign_due(DATE).unwrap()));
        threads.map(|thread| thread.join().unwrap())
    });
    assert!(dues.iter().all(|due| due.withheld.is_empty()), "{dues:?}");
    assert_eq!(rigs[0].issuer.history().unwrap().len(), 3);
}

#[test]
fn a_machine_that_may_have_missed_a_cancellation_does_not_sign_it() {
    let [first, mut second] = shared(staging("100%", Some(DATE)).0);
    second.issuer = second.issuer.without_store();
    assert_eq!(signed_at(&second, DATE), (0, 1, None));
    assert_eq!(refusal(promote(&second, "100%")), RolloutRefusal::CutOff);

    first.disk.remove_tree(&first.paths.floor);
    assert_eq!(signed_at(&first, DATE), (0, 1, None));
    assert!(matches!(promote(&first, "100%"), Err(IssuerError::Restored(_))));
    first.issuer.resume().unwrap();
    assert_eq!(signed_at(&first, DATE), (1, 0, None));
}

#[test]
fn it_settles_no_conflict() {
    let (rig, [general, staged, other]) = (Rig::new(1), versions());
    rig.publish("list", &general);
    let [first, second] = shared(rig);
    second.issuer.without_store().publish(&class("list"), other, false, first.tick()).unwrap();
    let scheduled = stage(&first, &staged, "100%", Some(DATE)).unwrap().release;
    assert_eq!(signed_at(&second, DATE), (0, 1, None));
    assert_eq!(refusal(promote(&first, "100%")), RolloutRefusal::Conflict);
    first.issuer.settle(&class("list"), scheduled.version).unwrap();
    assert_eq!(signed_at(&second, DATE), (1, 0, None));
}

#[test]
fn until_it_is_signed_no_new_stage_or_routine_job_takes_the_fleet_back() {
    let ((rig, _), [general, _, other]) = (staging("100%", Some(DATE)), versions());
    rig.clock.set(DATE);
    assert_eq!(refusal(stage(&rig, &other, "5%", None)), RolloutRefusal::Overdue);
    assert!(!rig.issuer.publish(&class("list"), general.clone(), false, rig.tick()).unwrap().is_new);
    halt(&rig).unwrap();
    sent_plainly(&rig, &general);
}
