//! A rollout, and decisions that were made apart from it.

use super::*;
use driftcast_core::statement::ReleaseKey;

#[test]
fn a_halt_from_an_outage_beats_a_later_promotion_and_reaches_every_device() {
    for (urgent, audience) in [(false, "50%"), (false, "100%"), (true, "50%"), (true, "100%")] {
        let ((rig, _), [_, general, staged]) = (staging("5%", None), versions());
        promote(&rig, "100%").unwrap();
        let rollout = stage(&rig, &staged, "5%", None).unwrap().release;
        let [first, second] = shared(rig);
        let halted =
            second.undoing_unheard().without_store().halt(&class("list"), urgent, first.tick()).unwrap().release;
        let [wider, widest] = ["10%", audience].map(|audience| promote(&first, audience).unwrap().release);
        assert!(!urgent || !widest.may_follow(&halted));
        second.issuer.finish().unwrap();

        let sent = sent_plainly(&first, &general);
        assert!([rollout, halted, wider, widest].iter().all(|held| clears(&sent, held)), "{urgent} {audience}");
        assert!(first.issuer.classes().unwrap().remove(0).conflict.unwrap().is_in_force);
    }
}

#[test]
fn a_revocation_between_the_general_and_the_staged_version_is_signed_again_above_both() {
    let (rig, [general, staged, deny]) = (Rig::new(1), versions());
    rig.publish("list", &general);
    let [first, second] = shared(rig);
    first.tick();
    let revoked = second.issuer.without_store().publish(&class("list"), deny.clone(), true, first.tick());
    let just_before = Timestamp(revoked.unwrap().release.version.counter() - 9);
    let rollout = first.issuer.stage(&class("list"), staged, terms("5%", None), just_before).unwrap().release;
    second.issuer.finish().unwrap();
    assert!(clears(&sent_plainly(&first, &deny), &rollout));
}

#[test]
fn a_halt_that_reuses_the_version_of_a_forgotten_widening_is_signed_again_above_it() {
    let ((rig, _), [general]) = (staging("5%", None), versions());
    rig.clock.set(START);
    let restored = rig.stolen();
    let wider = promote(&rig, "50%").unwrap().release;
    let halted = restored.undoing_unheard().halt(&class("list"), true, restored.tick()).unwrap().release;
    assert_eq!(halted.place().id(), wider.place().id());
    restored.hear(&wider);
    assert!(clears(&sent_plainly(&restored, &general), &wider));
}

#[test]
fn a_delegate_stages_only_beside_a_bundle_of_its_own_and_the_issuer_can_cancel_that() {
    let (rig, [general, staged, deny]) = (Rig::new(1), versions());
    let key = rig.key();
    rig.rotate(&Change { delegate: vec![ReleaseKey::new(key.public(), vec![class("list")])], ..Change::default() });
    let delegate = rig.delegate(&key);
    assert!(matches!(stage(&delegate, &staged, "5%", None), Err(driftcast_issuer::IssuerError::MissedEpoch { .. })));
    assert_eq!(refusal(stage(&rig, &staged, "5%", None)), RolloutRefusal::UnknownGeneral);
    delegate.publish_urgent("list", &general);
    let rollout = stage(&delegate, &staged, "100%", Some(DATE)).unwrap().release;

    rig.hear(&rollout);
    assert_eq!(rig.issuer.classes().unwrap().remove(0).rollout.unwrap().version, rollout.top_version());
    assert!(rig.issuer.sign_due(DATE).unwrap().published.is_empty());
    let revoked = rig.publish_urgent("list", &deny);
    delegate.hear(&revoked);
    assert!(clears(&revoked, &rollout) && delegate.issuer.sign_due(DATE).unwrap().published.is_empty());
}
