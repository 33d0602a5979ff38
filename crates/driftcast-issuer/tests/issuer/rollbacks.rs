//! A rollback undoes only the revocations that its operator chose to.

use crate::evidence::delegating;
use crate::support::{Rig, class, revocation, versions};
use driftcast_core::statement::Release;
use driftcast_core::{Bytes, Version};
use driftcast_issuer::{Change, Content, Decision, IssuerError};
use driftcast_store::FakeDisk;

/// The revocations for which a rollback is refused. A dry run must agree.
fn refused_for(rig: &Rig, target: Version, urgent: bool, undo: &[Version]) -> Vec<Version> {
    let issuer = rig.undoing(undo.to_vec());
    let (class, decision) = (class("list"), Decision { content: Content::Earlier(target), urgent, now: rig.tick() });
    let rehearsed = issuer.rehearse(&class, &decision, &|_| ()).err();
    let decided = issuer.decide(issuer.begin(&class).unwrap(), &decision, &|_| ()).err();
    let [rehearsed, decided] = [rehearsed, decided].map(|error| match error {
        None => Vec::new(),
        Some(IssuerError::Undoes { revocations, .. }) => revocations,
        Some(other) => panic!("{other}"),
    });
    assert_eq!(rehearsed, decided);
    decided
}

/// Whether a device that has `active` fetches `back` as urgent traffic, and beams take it for a new revocation.
fn is_hurried(back: &Release, active: &Release) -> bool {
    back.urgent > active.urgent && back.urgent_at() == Some(back.issued)
}

fn roll_back(rig: &Rig, target: &Release) -> Release {
    let decision = Decision { content: Content::Earlier(target.version), urgent: true, now: rig.tick() };
    rig.issuer.decide(rig.issuer.begin(&class("list")).unwrap(), &decision, &|_| ()).unwrap().release
}

#[test]
fn only_the_release_straight_after_the_target_needs_no_name() {
    let (rig, [good, bad, deny, more]) = (Rig::new(1), versions());
    let good = rig.publish("list", &good).version;
    let all @ [_, deny, more] = [bad, deny, more].map(|bundle| rig.publish_urgent("list", &bundle).version);
    rig.rotate(&Change::default());
    for (urgent, undo) in [(false, &all[..]), (true, &[]), (true, &[deny]), (true, &[more])] {
        assert_eq!(refused_for(&rig, good, urgent, undo), all);
    }
    assert_eq!(refused_for(&rig, good, true, &[deny, more]), []);
    // What was given up once is not asked about again.
    rig.publish("list", &Bytes::from("routine"));
    assert_eq!(refused_for(&rig, good, false, &[]), []);
}

#[test]
fn a_revocation_from_an_outage_does_not_pass_for_the_release_that_is_rolled_back() {
    let (rig, [good, bad, deny]) = (Rig::new(1), versions());
    let good = rig.publish("list", &good).version;
    let [first, second] = rig.share(&FakeDisk::new(2));
    first.publish("list", &bad);
    let deny = second.issuer.without_store().publish(&class("list"), deny, true, first.tick()).unwrap().release.version;
    second.issuer.finish().unwrap();
    assert_eq!(refused_for(&first, good, true, &[]), [deny]);
    assert_eq!(refused_for(&first, good, true, &[deny]), []);
}

#[test]
fn the_last_revocation_stays_within_reach_after_the_history_has_dropped_it() {
    let rig = Rig::new(1);
    let deny = rig.publish_urgent("list", &Bytes::from("deny")).version;
    (0..70).for_each(|number| drop(rig.publish("list", &number.to_string().into())));
    assert_eq!(refused_for(&rig, deny, false, &[]), []);
}

#[test]
fn a_rollback_in_an_outage_is_urgent_to_devices_but_loses_to_an_unheard_revocation_with_a_slow_clock() {
    let ([first, second], [good, bad, deny]) = (Rig::new(1).share(&FakeDisk::new(2)), versions());
    let (good, bad) = (second.publish("list", &good), second.publish("list", &bad));
    first.clock.set(good.issued);
    let (revocation, alone) = (first.publish_urgent("list", &deny), second.issuer.without_store());
    let decision = Decision { content: Content::Earlier(good.version), urgent: true, now: first.tick() };
    let back = alone.decide(alone.begin(&class("list")).unwrap(), &decision, &|_| ()).unwrap().release;
    assert!(back.may_follow(&bad) && is_hurried(&back, &bad) && !back.may_follow(&revocation));
    second.issuer.finish().unwrap();
    let (sent, bundle) = first.exported("list").unwrap();
    assert!(bundle == deny && sent.may_follow(&back));
}

#[test]
fn a_rollback_from_an_outage_is_named_by_its_line_in_the_log() {
    let ([rig, _], [good, bad]) = (Rig::new(1).share(&FakeDisk::new(2)), versions());
    let ([good, bad], alone) = ([good, bad].map(|it| rig.publish("list", &it).version), rig.issuer.without_store());
    let decision = Decision { content: Content::Earlier(good), urgent: true, now: rig.tick() };
    let back = alone.decide(alone.begin(&class("list")).unwrap(), &decision, &|_| ()).unwrap().release;
    rig.issuer.finish().unwrap();
    assert_eq!(refused_for(&rig, bad, false, &[]), [back.version]);
    assert_eq!(refused_for(&rig, bad, true, &[]), []);
}

#[test]
fn a_rollback_in_an_outage_undoes_the_urgent_release_straight_after_its_target() {
    let ([rig, _], [good, bad]) = (Rig::new(1).share(&FakeDisk::new(2)), versions());
    let (good, bad, alone) = (rig.publish("list", &good), rig.publish_urgent("list", &bad), rig.issuer.without_store());
    let roll_back = |urgent| {
        let decision = Decision { content: Content::Earlier(good.version), urgent, now: rig.tick() };
        alone.decide(alone.begin(&class("list")).unwrap(), &decision, &|_| ())
    };
    assert!(matches!(roll_back(false), Err(IssuerError::Undoes { .. })));
    let back = roll_back(true).unwrap().release;
    assert!(back.sha256 == good.sha256 && back.may_follow(&bad) && back.urgent > bad.version);
}

#[test]
fn a_delegates_rollback_gives_way_to_an_older_revocation_and_is_named_by_its_line_each_time() {
    let ((rig, [delegate]), [good, bad, deny]) = (delegating(), versions());
    let good = delegate.publish_urgent("list", &good);
    rig.clock.set(delegate.tick());
    let revocation = rig.publish_urgent("list", &deny);
    delegate.clock.set(rig.tick());
    let bad = delegate.publish("list", &bad);
    let (mut active, mut backs) = (bad.clone(), Vec::new());
    for _ in 0..2 {
        let back = roll_back(&delegate, &good);
        assert!(back.may_follow(&active) && is_hurried(&back, &active) && !back.may_follow(&revocation));
        backs.push(back.version);
        assert_eq!(refused_for(&delegate, bad.version, false, &[]), backs);
        active = delegate.publish("list", &Bytes::from("worse"));
        assert!(active.urgent_at() < Some(back.issued));
    }
}

#[test]
fn a_delegates_rollback_replaces_no_unheard_urgent_release_whatever_roots_have_followed_it() {
    fn replaces<const DELEGATES: usize>(change: &Change) -> bool {
        let ((rig, delegates), [good, unheard, later]) = (delegating::<DELEGATES>(), versions());
        let good = delegates[0].publish_urgent("list", &good);
        rig.clock.set(delegates[0].tick());
        let unheard = rig.stolen().publish_urgent("list", &unheard);
        rig.rotate(change);
        rig.rotate(&Change::default());
        let later = rig.publish_urgent("list", &later);
        delegates[0].issuer.adopt(&rig.trust(), &[], None).unwrap();
        delegates[0].clock.set(rig.tick());
        let back = roll_back(&delegates[0], &good);
        assert!(!back.may_follow(&later));
        back.may_follow(&unheard)
    }
    assert!(!replaces::<1>(&revocation()));
    assert!(!replaces::<1>(&Change::default()) && !replaces::<2>(&revocation()));
}
