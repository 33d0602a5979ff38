//! A rollback undoes only the revocations that its operator chose to.

use crate::evidence::delegating;
use crate::support::{Rig, class, revocation, versions};
use driftcast_core::statement::Release;
use driftcast_core::{Bytes, Version};
use driftcast_issuer::{Change, Content, Decision, Issuer, IssuerError};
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

/// Whether every device that has `active` fetches `back` as urgent traffic, and beams take it for a new revocation.
fn is_hurried(back: &Release, active: &Release) -> bool {
    back.urgent == back.version && back.urgent > active.version && back.urgent_at() == Some(back.issued)
}

fn roll_back(issuer: &Issuer, rig: &Rig, target: &Release, urgent: bool) -> Result<Release, IssuerError> {
    let decision = Decision { content: Content::Earlier(target.version), urgent, now: rig.tick() };
    Ok(issuer.decide(issuer.begin(&class("list"))?, &decision, &|_| ())?.release)
}

/// The routine rollback that the refusal of an urgent one offers.
fn offered_instead(issuer: &Issuer, rig: &Rig, target: &Release) -> Release {
    let refusal = roll_back(issuer, rig, target, true);
    assert!(matches!(refusal, Err(IssuerError::MayUndo { allows_routine: true, .. })), "{refusal:?}");
    roll_back(issuer, rig, target, false).unwrap()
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
fn a_rollback_in_an_outage_is_routine_and_loses_to_an_unheard_revocation_with_a_slow_clock() {
    let ([first, second], [good, bad, deny]) = (Rig::new(1).share(&FakeDisk::new(2)), versions());
    let (good, bad) = (second.publish("list", &good), second.publish("list", &bad));
    first.clock.set(good.issued);
    let revocation = first.publish_urgent("list", &deny);
    let back = offered_instead(&second.issuer.without_store(), &first, &good);
    assert!(back.may_follow(&bad) && back.urgent == bad.urgent && !back.may_follow(&revocation));
    second.issuer.finish().unwrap();
    let (sent, bundle) = first.exported("list").unwrap();
    assert!(bundle == deny && sent.may_follow(&back));
}

#[test]
fn a_rollback_in_an_outage_that_may_undo_the_unheard_is_as_urgent_as_a_file() {
    let ([rig, _], [good, bad]) = (Rig::new(1).share(&FakeDisk::new(2)), versions());
    let [good, bad] = [good, bad].map(|it| rig.publish("list", &it));
    let back = roll_back(&rig.undoing_unheard().without_store(), &rig, &good, true).unwrap();
    assert!(back.may_follow(&bad) && back.urgent > bad.version && is_hurried(&back, &bad));
    rig.issuer.finish().unwrap();
    assert_eq!(refused_for(&rig, bad.version, false, &[]), [back.version]);
    assert_eq!(refused_for(&rig, bad.version, true, &[]), []);
}

#[test]
fn a_rollback_in_an_outage_undoes_the_urgent_release_straight_after_its_target() {
    let ([rig, _], [good, bad]) = (Rig::new(1).share(&FakeDisk::new(2)), versions());
    let (good, bad, alone) = (rig.publish("list", &good), rig.publish_urgent("list", &bad), rig.issuer.without_store());
    assert!(matches!(roll_back(&alone, &rig, &good, false), Err(IssuerError::Undoes { .. })));
    assert!(matches!(roll_back(&alone, &rig, &good, true), Err(IssuerError::MayUndo { allows_routine: false, .. })));
    let back = roll_back(&rig.undoing_unheard().without_store(), &rig, &good, true).unwrap();
    assert!(back.sha256 == good.sha256 && back.may_follow(&bad) && back.urgent > bad.version);
}

#[test]
fn leave_to_undo_the_unheard_is_no_leave_to_undo_a_known_revocation() {
    let ((_, [delegate]), [good, bad, deny]) = (delegating(), versions());
    let [good, _, _] = [good, bad, deny].map(|it| delegate.publish_urgent("list", &it));
    assert!(matches!(roll_back(&delegate.undoing_unheard(), &delegate, &good, true), Err(IssuerError::Undoes { .. })));
}

#[test]
fn a_restored_issuer_is_offered_no_routine_rollback_even_after_a_rotation() {
    let (rig, [good, bad]) = (Rig::new(1), versions());
    rig.rotate(&Change::default());
    let [good, _] = [good, bad].map(|it| rig.publish("list", &it));
    rig.disk.remove_tree(&rig.paths.floor);
    for _ in 0..2 {
        let refusal = roll_back(&rig.issuer, &rig, &good, true);
        assert!(matches!(refusal, Err(IssuerError::MayUndo { allows_routine: false, .. })), "{refusal:?}");
        rig.rotate(&Change { unheard: true, ..Change::default() });
    }
}

#[test]
fn a_delegates_rollback_replaces_an_older_unheard_revocation_only_with_leave() {
    let ((rig, [delegate]), [good, bad, deny]) = (delegating(), versions());
    let good = delegate.publish_urgent("list", &good);
    rig.clock.set(delegate.tick());
    let revocation = rig.publish_urgent("list", &deny);
    delegate.clock.set(rig.tick());
    let bad = delegate.publish("list", &bad);
    let back = offered_instead(&delegate.issuer, &delegate, &good);
    assert!(back.may_follow(&bad) && !back.may_follow(&revocation));

    let worse = delegate.publish("list", &Bytes::from("worse"));
    let back = roll_back(&delegate.undoing_unheard(), &delegate, &good, true).unwrap();
    assert!(back.may_follow(&worse) && is_hurried(&back, &worse) && back.may_follow(&revocation));
    assert_eq!(refused_for(&delegate, bad.version, false, &[]), [back.version]);
}

#[test]
fn whatever_roots_have_followed_an_unheard_urgent_release_a_delegates_rollback_replaces_it_only_with_leave() {
    fn check<const DELEGATES: usize>(change: &Change) {
        let ((rig, delegates), [good, unheard, later]) = (delegating::<DELEGATES>(), versions());
        let (delegate, good) = (&delegates[0], delegates[0].publish_urgent("list", &good));
        rig.clock.set(delegate.tick());
        let unheard = rig.stolen().publish_urgent("list", &unheard);
        rig.rotate(change);
        rig.rotate(&Change::default());
        let later = rig.publish_urgent("list", &later);
        delegate.issuer.adopt(&rig.trust(), &[], None).unwrap();
        delegate.clock.set(rig.tick());
        let back = offered_instead(&delegate.issuer, delegate, &good);
        assert!(!back.may_follow(&later) && !back.may_follow(&unheard));
        assert!(roll_back(&delegate.undoing_unheard(), delegate, &good, true).unwrap().may_follow(&unheard));
    }
    for change in [revocation(), Change::default()] {
        check::<1>(&change);
        check::<2>(&change);
    }
}
