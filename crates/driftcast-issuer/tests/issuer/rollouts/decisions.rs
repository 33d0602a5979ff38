//! One machine stages, widens, promotes and halts.

use super::*;
use driftcast_core::MAX_CLASSES;
use driftcast_issuer::{Content, Decision, Proof, Standing};
use driftcast_store::Disk;

#[test]
fn each_step_clears_the_floors_of_all_before_it_although_the_clock_stands_still() {
    let ((rig, first), [general, staged]) = (staging("5%", None), versions());
    let mut signed = vec![first];
    for audience in ["group:depot", "50%", "100%"] {
        let next = rig.issuer.promote(&class("list"), audience.parse().unwrap(), rig.clock.get()).unwrap().release;
        assert!(signed.iter().all(|earlier| clears(&next, earlier)));
        signed.push(next);
    }
    assert_eq!(signed[2].rollout_terms(), Some(&terms("50%,group:depot", None)));
    assert_eq!((signed[2].sha256, signed[2].staged().unwrap().sha256), (sha256(&general), sha256(&staged)));
    assert!(sent_plainly(&rig, &staged).payloads().eq(signed[0].staged().unwrap().payloads()));
}

#[test]
fn a_command_that_is_run_again_signs_nothing() {
    let ((rig, first), [general, staged, next]) = (staging("5%", None), versions());
    let unchanged = rig.issuer.publish(&class("list"), general, false, rig.tick());
    for again in [stage(&rig, &staged, "5%", None), promote(&rig, "5%"), unchanged] {
        assert_eq!(again.map(|it| (it.is_new, it.release)).unwrap(), (false, first.clone()));
    }
    assert_eq!([(); 2].map(|()| promote(&rig, "100%").unwrap().is_new), [true, false]);
    assert_eq!(refusal(halt(&rig)), RolloutRefusal::NothingToHalt);
    stage(&rig, &next, "5%", None).unwrap();
    assert_eq!([(); 2].map(|()| halt(&rig).unwrap().is_new), [true, false]);
    assert_eq!(rig.issuer.history().unwrap().len(), 5);
    sent_plainly(&rig, &staged);
}

#[test]
fn what_would_take_the_bundle_from_a_device_or_bring_it_early_is_refused() {
    let ((rig, _), [general, staged]) = (staging("5%,group:depot", Some(DATE)), versions());
    for narrower in [promote(&rig, "4%"), promote(&rig, "0%"), stage(&rig, &staged, "50%", Some(DATE))] {
        assert!(matches!(refusal(narrower), RolloutRefusal::Narrows(_)));
    }
    assert_eq!(refusal(stage(&rig, &staged, "100%", None)), RolloutRefusal::DropsDate);
    assert_eq!(refusal(stage(&rig, &general, "5%", None)), RolloutRefusal::AlreadyGeneral);
    let urgent = Decision { content: Content::Promotion(Audience::EVERYONE), urgent: true, now: rig.tick() };
    let start = rig.issuer.begin(&class("list")).unwrap();
    assert_eq!(refusal(rig.issuer.decide(start, &urgent, &|_| ())), RolloutRefusal::Urgent);
    rig.clock.set(DATE);
    assert_eq!(refusal(stage(&rig, &staged, "100%", Some(Timestamp(2 * DATE.0)))), RolloutRefusal::HasBegun);
    assert_eq!(rig.issuer.history().unwrap().len(), 2);
}

#[test]
fn nothing_brings_back_a_rollout_that_a_later_release_has_ended() {
    let [general, _, other] = versions();
    type Ending<'a> = &'a dyn Fn(&Rig) -> Release;
    let endings: [(Ending<'_>, _); 4] = [
        (&|rig| halt(rig).unwrap().release, &general),
        (&|rig| rig.publish_urgent("list", &general), &general),
        (&|rig| rig.publish_urgent("list", &other), &other),
        (&|rig| rig.publish("list", &other), &other),
    ];
    for (end, bundle) in endings {
        let (rig, rollout) = staging("100%", Some(DATE));
        let backup = rig.disk.snapshot(&rig.paths.dir);
        assert!(clears(&end(&rig), &rollout));
        sent_plainly(&rig, bundle);
        rig.disk.restore(&backup);
        rig.clock.set(DATE);
        rig.rotate(&Change::default());
        assert!(rig.issuer.sign_due(rig.tick()).unwrap().published.is_empty());
        assert_eq!(refusal(promote(&rig, "100%")), RolloutRefusal::NoRollout);
        assert_eq!(rig.issuer.classes().unwrap()[0].rollout, None);
    }
}

#[test]
fn a_promotion_is_only_of_the_bundle_that_was_staged_when_it_began() {
    let ((rig, _), [.., other]) = (staging("5%", None), versions::<3>());
    let start = rig.issuer.begin(&class("list")).unwrap();
    stage(&rig, &other, "5%", None).unwrap();
    let promotion = Decision { content: Content::Promotion(Audience::EVERYONE), urgent: false, now: rig.tick() };
    assert!(matches!(rig.issuer.decide(start, &promotion, &|_| ()), Err(IssuerError::Superseded { .. })));
}

#[test]
fn a_rotation_keeps_a_rollout() {
    let ((rig, before), [_, staged]) = (staging("5%", None), versions());
    rig.rotate(&Change::default());
    let (after, _) = rig.exported("list").unwrap();
    assert!(after.version.epoch() == 2 && after.rollout == before.rollout && after.may_follow(&before));
    assert!(clears(after.staged().unwrap(), &before));
    assert!(clears(&promote(&rig, "100%").unwrap().release, &after));
    sent_plainly(&rig, &staged);
}

#[test]
fn a_first_release_is_staged_beside_a_retirement_and_takes_a_place_among_the_classes() {
    let (rig, [bundle]) = (Rig::new(1), versions());
    assert!(stage(&rig, &bundle, "5%", None).unwrap().release.retires);
    assert!(halt(&rig).unwrap().release.retires && rig.standing("list") == Standing::Ended);
    stage(&rig, &bundle, "5%", None).unwrap();
    let wider = promote(&rig, "50%").unwrap().release;
    assert!(wider.retires && rig.vouched("list") == Some(wider.version));
    (1..MAX_CLASSES).for_each(|number| drop(rig.publish(&format!("class-{number}"), &bundle)));
    let extra = rig.issuer.publish(&class("extra"), bundle.clone(), false, rig.tick());
    assert!(matches!(extra, Err(IssuerError::TooManyClasses(_))));
    promote(&rig, "100%").unwrap();
    assert!(sent_plainly(&rig, &bundle).payloads().eq(wider.staged().unwrap().payloads()));
}

#[test]
fn the_log_proves_a_staged_bundle_after_its_line_has_gone_to_a_page() {
    let (rig, rollout) = staging("5%", Some(DATE));
    (0..130).for_each(|number| drop(rig.publish("other", &number.to_string().into())));
    let audit = rig.issuer.log().unwrap().audit;
    let staged = audit.lines[1].record.rollout.clone().unwrap();
    assert!(audit.faults.is_empty() && audit.lines[1].proof == Proof::Proven);
    assert_eq!((staged.version, staged.sha256), (rollout.top_version(), rollout.staged().unwrap().sha256));
    assert_eq!((staged.stage.to_string(), staged.not_before_unix_ms), ("5%".into(), Some(DATE.unix_ms())));
}

#[test]
fn a_staged_bundle_that_is_lost_is_reported_and_publishing_it_again_puts_it_back() {
    let ((rig, rollout), [_, bundle]) = (staging("5%", None), versions());
    let staged = rollout.staged().unwrap();
    let own = staged.payloads().filter(|spec| rollout.payloads().all(|general| general != *spec));
    let names = Vec::from_iter(own.map(|spec| spec.id.to_string()).chain([hex::encode(staged.sha256)]));
    let lost =
        rig.disk.files().into_iter().filter(|(path, _)| names.iter().any(|it| path.to_str().unwrap().contains(it)));
    lost.for_each(|(path, _)| rig.disk.remove(&path).unwrap());
    let losses = rig.issuer.examine().unwrap();
    assert_eq!((losses.classes, losses.staged), (vec![], vec![class("list")]));
    assert_eq!(refusal(promote(&rig, "100%")), RolloutRefusal::Lost("staged"));
    assert!(stage(&rig, &bundle, "5%", None).unwrap().release.rollout.is_some());
    assert_eq!(rig.issuer.examine().unwrap(), Default::default());
}
