//! Thresholds, rotation, revocation and delegated keys, as the issuer sees them.

use crate::support::{Rig, class, noise, quick, revocation, versions};
use driftcast_core::statement::{PublicKey, ReleaseBody, ReleaseKey, StatementError};
use driftcast_core::{Bytes, Timestamp, Version};
use driftcast_issuer::{Change, Content, Decision, IssuerError, Proposal, Setup, Standing};

#[test]
fn rotation_signs_the_same_release_again_and_removes_the_old_keys() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish_urgent("list", &v1);
    let old = rig.publish("list", &v2);
    let rotation = rig.rotate(&Change::default());
    let (new, _) = rig.exported("list").unwrap();
    let [shortcut, repeat] = &rotation.resigned[..] else { panic!("{:?}", rotation.resigned) };
    assert_eq!((new.version.epoch(), repeat.version), (2, new.version));
    assert!(shortcut.version < new.version && shortcut.sha256 == driftcast_core::sha256(&v1));
    assert_eq!(new.repeats, Some(old.version));
    assert_eq!(ReleaseBody { version: old.version, repeats: None, ..(*new).clone() }, *old);
    assert_eq!(rig.disk.files().iter().filter(|(path, _)| path.starts_with(rig.paths.keys())).count(), 3);
    let next = rig.publish("list", &v3);
    assert_eq!((next.checkpoint, next.urgent), (old.checkpoint, old.urgent));
}

#[test]
fn offline_holders_sign_in_turn_and_fewer_than_the_threshold_change_nothing() {
    let spare = Rig::new(9);
    let [a, b, c, d] = std::array::from_fn(|_| spare.key());
    let root_keys = [&a, &b, &c].map(PublicKey::from).into();
    let rig = Rig::with(1, &Setup { new_root_keys: 0, root_keys, threshold: 2, ..quick() });
    let accept = |proposal: &Proposal| rig.issuer.accept(proposal);
    let too_few = |result| matches!(result, Err(IssuerError::Statement(StatementError::TooFewSignatures { .. })));

    let mut first = Proposal::read(&rig.disk, &rig.paths.proposal()).unwrap();
    first.sign(&[a.clone(), a.clone()]).unwrap();
    assert!(first.sign(std::slice::from_ref(&d)).is_err() && too_few(accept(&first)));
    assert!(matches!(rig.issuer.trust(), Err(IssuerError::NoRoot(_))));
    first.sign(std::slice::from_ref(&c)).unwrap();
    assert_eq!(accept(&first).unwrap().trust.epoch(), 1);

    let change = Change { remove: vec![(&a).into()], add_root_keys: vec![(&d).into()], ..Change::default() };
    let mut second = rig.issuer.propose(&change, &[a, b.clone()], rig.tick(), &mut || rig.secret()).unwrap();
    assert!(too_few(accept(&second)), "the old keys have signed, but only one of the new");
    second.sign(&[d]).unwrap();
    assert!(matches!(accept(&second), Err(IssuerError::Unsealed)));
    assert_eq!(rig.publish("list", &noise(1, 10)).version.epoch(), 1, "the old keys work meanwhile");
    second.sign(&[b]).unwrap();
    assert_eq!(accept(&second).unwrap().resigned.len(), 1);
    assert!(matches!(accept(&second), Err(IssuerError::StaleProposal { .. })));
    assert!(matches!(spare.issuer.accept(&second), Err(IssuerError::OtherFleet(_))));
}

#[test]
fn revocation_outranks_the_highest_version_of_a_thief_with_the_issuers_own_bundle() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let thief = rig.stolen();
    let forge = |name| thief.issuer.publish(&class(name), noise(1, 99), false, Timestamp(u64::MAX)).unwrap().release;
    let forged = forge("list");
    assert_eq!(forged.version.counter(), Version::MAX_COUNTER);
    assert!(rig.hear(&forged) && rig.hear(&forge("made-up")));
    let refused = rig.issuer.publish(&class("list"), v2.clone(), false, rig.tick());
    assert!(matches!(refused, Err(IssuerError::VersionsUsedUp(_))));

    assert_eq!(rig.rotate(&revocation()).disputed, [class("made-up")]);
    let (release, bundle) = rig.exported("list").unwrap();
    assert!(release.version > forged.version && release.urgent == release.version && bundle == v1);
    assert_eq!((rig.standing("list"), rig.vouched("list")), (Standing::Current, Some(release.version)));
    assert!(rig.publish("list", &v2).version.counter() < rig.tick().0);
}

#[test]
fn a_delegate_signs_its_classes_only_and_no_rotation_rolls_them_back() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("maps", &v1);
    let key = rig.key();
    let delegation = ReleaseKey::new((&key).into(), vec![class("maps")]);
    rig.rotate(&Change { delegate: vec![delegation], ..Change::default() });
    let delegate = rig.delegate(&key);
    let delegated = rig.trust().verify_release(delegate.publish_urgent("maps", &v2).statement()).unwrap();
    assert!(matches!(delegate.issuer.publish(&class("list"), v2, false, rig.tick()), Err(IssuerError::NoKey { .. })));

    assert_eq!(rig.vouched("maps"), None, "the issuer never heard the delegate's release");
    let rotation = rig.rotate(&Change::default());
    assert_eq!((rotation.left_behind, rotation.trust.root().release_keys.len()), (vec![class("maps")], 2));
    assert_eq!(
        rig.rotate(&Change { remove: vec![(&key).into()], ..Change::default() }).trust.root().release_keys.len(),
        1
    );
    assert_eq!(rig.vouched("maps"), None, "taking the class back does not make the old release the newest");
    assert_eq!(rig.rotate(&Change::default()).left_behind, [class("maps")]);
    let own = rig.publish_urgent("maps", &v1);
    assert!(rig.vouched("maps") == Some(own.version) && own.may_follow(&delegated));
}

/// Delegates `maps` and gives the delegate's machine, with the change that takes the class back.
fn delegate_maps(rig: &Rig) -> (Rig, Change) {
    let key = rig.key();
    let delegate = vec![ReleaseKey::new(key.public(), vec![class("maps")])];
    rig.rotate(&Change { delegate, ..Change::default() });
    (rig.delegate(&key), Change { remove: vec![key.public()], ..Change::default() })
}

#[test]
fn a_delegates_revocation_that_is_heard_after_its_key_was_dropped_stops_a_routine_job() {
    for (has_revoked, is_replaced) in [(false, false), (false, true), (true, false), (true, true)] {
        let (rig, [deny, routine]) = (Rig::new(1), versions());
        let (office, mut change) = delegate_maps(&rig);
        let release = office.publish_urgent("maps", &deny);
        if has_revoked {
            rig.rotate(&revocation());
        }
        change.delegate.extend(is_replaced.then(|| ReleaseKey::new(rig.key().public(), vec![class("maps")])));
        assert_eq!(rig.rotate(&change).left_behind, [class("maps")]);
        rig.hear(&release);
        assert!(rig.issuer.classes().unwrap().iter().any(|report| report.lapsed));
        let job = rig.issuer.publish(&class("maps"), routine.clone(), false, rig.tick());
        assert!(matches!(job, Err(IssuerError::Unreviewed { .. })));
        assert!(rig.publish_urgent("maps", &routine).may_follow(&release));
    }
}

#[test]
fn a_delegates_key_counts_as_revoked_only_if_a_revocation_dropped_it() {
    for is_stolen in [false, true] {
        let (rig, [deny]) = (Rig::new(1), versions());
        let (office, change) = delegate_maps(&rig);
        let release = office.publish_urgent("maps", &deny);
        rig.rotate(&Change { revocation: revocation().revocation.filter(|_| is_stolen), ..change });
        rig.rotate(&revocation());
        rig.hear(&release);
        assert_eq!(rig.issuer.classes().unwrap().iter().any(|report| report.lapsed), !is_stolen);
    }
}

#[test]
fn a_publication_that_undid_a_dropped_delegates_revocation_is_a_conflict_even_if_other_keys_were_revoked() {
    let (rig, [deny, routine]) = (Rig::new(1), versions());
    let (office, change) = delegate_maps(&rig);
    let release = office.publish_urgent("maps", &deny);
    rig.rotate(&revocation());
    rig.rotate(&change);
    rig.publish_urgent("maps", &routine);
    rig.hear(&release);
    assert!(rig.issuer.classes().unwrap()[0].conflict.is_some());
}

#[test]
fn no_signers_job_is_the_first_to_publish_a_class_whose_delegate_was_dropped() {
    for is_replaced in [false, true] {
        let (rig, [first, routine]) = (Rig::new(1), versions());
        rig.publish("maps", &first);
        let ((_, mut change), key) = (delegate_maps(&rig), rig.key());
        rig.rotate(&Change { stamp_bits: Some(7), ..Change::default() });
        rig.publish("maps", &routine);
        change.delegate.extend(is_replaced.then(|| ReleaseKey::new(key.public(), vec![class("maps")])));
        rig.rotate(&change);
        rig.rotate(&Change::default());
        let signer = if is_replaced { rig.delegate(&key) } else { rig };
        let job = signer.issuer.publish(&class("maps"), routine.clone(), false, signer.tick());
        assert!(matches!(job, Err(IssuerError::TakenBack(_))), "{job:?}");
        signer.publish_urgent("maps", &first);
        signer.publish("maps", &routine);
    }
}

#[test]
fn a_class_that_was_taken_back_unheard_can_be_retired() {
    let rig = Rig::new(1);
    rig.rotate(&delegate_maps(&rig).1);
    let decision = Decision { content: Content::Nothing, urgent: true, now: rig.tick() };
    rig.issuer.decide(rig.issuer.begin(&class("maps")).unwrap(), &decision, &|_| ()).unwrap();
    assert_eq!(rig.standing("maps"), Standing::Ended);
}

#[test]
fn the_later_revocation_wins_although_the_other_has_a_higher_version_and_is_known_only_by_its_heir() {
    // The second job runs while the counter is still ahead, or after the clock has caught up.
    for (issuers_cs, job_cs, issuer_wins) in [(300, 500, true), (300, 90_000, true), (100, 500, false)] {
        let (rig, [first, deny, other, routine]) = (Rig::new(1), versions());
        let (office, _) = delegate_maps(&rig);
        let start = rig.tick().0;
        let publish = |rig: &Rig, bundle: &Bytes, urgent, after_cs| {
            rig.issuer.publish(&class("maps"), bundle.clone(), urgent, Timestamp(start + after_cs)).unwrap().release
        };
        publish(&office, &first, true, 20_000);
        publish(&office, &other, true, 200);
        let own = publish(&rig, &deny, true, issuers_cs);
        publish(&office, &first, false, 400);
        let heir = publish(&office, &routine, false, job_cs);
        rig.hear(&heir);
        rig.issuer.finish().unwrap();
        let conflict = rig.issuer.classes().unwrap().remove(0).conflict.unwrap();
        assert_eq!(conflict.winner.unwrap().version, if issuer_wins { own.version } else { heir.version });
        assert!(!issuer_wins || rig.exported("maps").unwrap().0.may_follow(&heir));
    }
}
