//! What a replaced key has signed, when it turns up later.

use super::*;

#[test]
fn a_revoked_key_makes_up_no_class_on_a_restored_issuer() {
    let (rig, [evil]) = (Rig::new(1), versions());
    let thief = rig.stolen();
    rig.wipe();
    rig.rotate(&Change { unheard: true, ..crate::support::revocation() });
    rig.hear(&thief.publish_urgent("permits", &evil));
    assert_eq!(rig.issuer.status().unwrap().classes, []);
}

#[test]
fn what_a_replaced_key_goes_on_signing_neither_refuses_nor_holds_up_an_urgent_publication() {
    for revocation in [Some(Revocation::default()), None] {
        let (rig, [v1, v2]) = (Rig::new(1), versions());
        rig.publish("list", &v1);
        let (thief, builds) = (rig.stolen(), Cell::new(0));
        // A key that was only replaced may have signed a revocation which a restored snapshot lacks.
        let may_be_forgotten = revocation.is_none();
        rig.rotate(&Change { revocation, ..Change::default() });
        let steal = || _ = rig.hear(&thief.publish_urgent("list", &noise(thief.tick().0, 10)));
        let start = rig.issuer.begin(&class("list")).unwrap();
        steal();
        let meanwhile = |stage| {
            builds.set(builds.get() + u32::from(stage == Stage::Signing));
            steal();
        };
        let decision = Decision { content: Content::Bundle(v2), urgent: true, now: rig.tick() };
        rig.issuer.decide(start, &decision, &meanwhile).unwrap();
        steal();
        assert_eq!((builds.get(), has_conflict(&rig)), (1, may_be_forgotten));
    }
}

#[test]
fn a_revoked_keys_retirements_of_made_up_names_are_not_disputed() {
    let (rig, [evil]) = (Rig::new(1), versions());
    let thief = rig.stolen();
    for name in ["ended", "live"] {
        rig.hear(&thief.publish_urgent(name, &evil));
    }
    rig.hear(&retire(&thief, "ended").unwrap());
    assert_eq!(revoke(&rig, true, &[]).disputed, [class("live")]);
    retire(&rig, "live").unwrap();
    assert_eq!(rig.issuer.classes().unwrap().len(), 1);
}

#[test]
fn a_thiefs_release_of_a_delegated_class_that_a_device_shows_after_the_revocation_is_a_conflict() {
    let (rig, [good, evil]) = (Rig::new(1), versions());
    let (office, thief) = (rig.delegate(&delegate_maps(&rig)), thief_of(&rig));
    office.publish_urgent("maps", &good);
    let (mut relay, feed) = Station::relay(&rig);
    relay.import(office.issuer.export().unwrap());
    relay.tend(&feed);
    drop(relay);
    thief.publish_urgent("maps", &evil);
    meet_after_revocation(&rig, &mut Station::device(&rig.trust()), &thief);
    assert!(has_conflict(&rig));
}

#[test]
fn a_thiefs_class_that_a_device_shows_after_the_revocation_is_named_and_can_be_retired() {
    let (rig, [evil]) = (Rig::new(1), versions());
    let (thief, mut device) = (rig.stolen(), Station::device(&rig.trust()));
    thief.publish_urgent("permits", &evil);
    let (mut relay, feed) = meet_after_revocation(&rig, &mut device, &thief);
    assert_eq!(rig.issuer.status().unwrap().leftovers, [class("permits")]);
    assert!(matches!(retire(&rig, "permitz"), Err(IssuerError::NoClass(_))));
    retire(&rig, "permits").unwrap();
    relay.tend(&feed);
    relay.meet(&mut device, RADIO);
    assert_eq!((device.active("permits"), has_conflict(&rig)), (None, false));
    assert_eq!(rig.issuer.status().unwrap().leftovers, []);
}

#[test]
fn a_class_that_the_thief_has_retired_is_named_and_can_be_retired_for_a_device_that_missed_that() {
    let (rig, [evil]) = (Rig::new(1), versions());
    let (thief, mut device) = (rig.stolen(), Station::device(&rig.trust()));
    rig.hear(&thief.publish_urgent("permits", &evil));
    device.import(thief.issuer.export().unwrap());
    rig.hear(&retire(&thief, "permits").unwrap());
    assert_eq!(revoke(&rig, true, &[]).leftovers, [class("permits")]);
    assert_eq!(rig.issuer.status().unwrap().leftovers, [class("permits")]);
    retire(&rig, "permits").unwrap();
    Station::relay(&rig).0.meet(&mut device, RADIO);
    assert_eq!((device.active("permits"), rig.issuer.status().unwrap().leftovers), (None, vec![]));
}

#[test]
fn what_a_revoked_key_signs_does_not_stop_a_delegates_routine_job() {
    let (rig, [v1, v2, evil]) = (Rig::new(1), versions());
    let (office, thief) = (rig.delegate(&delegate_maps(&rig)), thief_of(&rig));
    let own = office.publish_urgent("maps", &v1);
    let trust = revoke(&rig, false, &[]).trust;
    office.issuer.adopt(&trust, &[thief.publish_urgent("maps", &evil)], None).unwrap();
    assert_eq!((office.issuer.classes().unwrap()[0].version, has_conflict(&office)), (own.version, false));
    office.publish("maps", &v2);
}

#[test]
fn a_refused_routine_job_leaves_the_settle_command_to_the_status_which_names_the_losers() {
    let [v1, v2, v3] = versions();
    let [first, second] = Rig::new(1).share(&FakeDisk::new(2));
    first.publish("list", &v1);
    second.issuer.without_store().publish(&class("list"), v2, true, second.tick()).unwrap();
    second.issuer.finish().unwrap();
    let refusal = first.issuer.publish(&class("list"), v3, false, first.tick()).unwrap_err().to_string();
    assert!(refusal.contains("the `settle` command that the status gives"), "{refusal}");
}

#[test]
fn an_issuer_that_is_rebuilt_from_its_trust_file_knows_which_replaced_keys_were_revoked() {
    for is_revoked in [true, false] {
        let (rig, [bundle]) = (Rig::new(1), versions());
        let release = rig.stolen().publish_urgent("extra", &bundle);
        rig.rotate(&if is_revoked { revocation() } else { Change::default() });
        let file = rig.disk.peek(&rig.paths.trust()).unwrap();
        rig.wipe();
        rig.disk.replace(&rig.paths.trust(), file, Access::Public).unwrap();
        rig.hear(&release);
        let status = rig.issuer.status().unwrap();
        assert_eq!((status.leftovers.len(), status.classes.len()), if is_revoked { (1, 0) } else { (0, 1) });
    }
}

#[test]
fn a_rotation_frees_the_oldest_names_that_thieves_made_up_and_a_device_that_still_has_one_is_noticed() {
    let (rig, [bundle]) = (Rig::new(1), versions());
    rig.publish("own", &bundle);
    retire(&rig, "own").unwrap();
    let made_up: Vec<_> = (0..194).map(|n| thief_of(&rig).publish_urgent(&format!("made-up-{n}"), &bundle)).collect();
    rig.issuer.adopt(&rig.trust(), &made_up, None).unwrap();
    revoke(&rig, true, &[]);
    made_up.iter().for_each(|release| drop(retire(&rig, release.class.as_str()).unwrap()));
    let carried = |rotation: Rotation| {
        assert_eq!((rotation.disputed, rotation.left_behind), (vec![], vec![]));
        let has = |name| rotation.resigned.iter().any(|record| record.class == class(name));
        (rotation.resigned.len(), ["own", "made-up-2", "made-up-3"].map(has))
    };
    assert_eq!(carried(rig.rotate(&Change::default())), (192, [true, false, true]));
    assert_eq!(carried(revoke(&rig, true, &[])), (192, [true, false, true]));
    assert_eq!(rig.issuer.status().unwrap().leftovers, []);

    rig.hear(&made_up[0]);
    assert_eq!(rig.issuer.status().unwrap().leftovers, [class("made-up-0")]);
    retire(&rig, "made-up-0").unwrap();
    assert_eq!((rig.standing("made-up-0"), rig.issuer.status().unwrap().leftovers), (Standing::Ended, vec![]));
    let routine = rig.issuer.publish(&class("made-up-1"), bundle.clone(), false, rig.tick());
    assert!(matches!(routine, Err(IssuerError::Unreviewed { .. })));
    rig.publish_urgent("made-up-1", &bundle);
    assert_eq!(rig.exported("made-up-1").unwrap().1, bundle);
}

#[test]
fn no_routine_job_overrules_what_a_revocation_of_keys_has_left_to_the_operator() {
    let is_refused = |rig: &Rig, name, bundle: &Bytes| {
        let job = rig.issuer.publish(&class(name), bundle.clone(), false, rig.tick());
        matches!(job, Err(IssuerError::NotOverruled(_)))
    };
    let bundles = versions();
    let ([first, _], ..) = revoked_during_an_outage(&bundles);
    let alone = Rig::new(1);
    alone.delegate(&delegate_maps(&alone)).publish_urgent("maps", &bundles[1]);
    revoke(&alone, false, &[]);
    for (rig, name) in [(first, "list"), (alone, "maps")] {
        assert!(is_refused(&rig, name, &bundles[0]), "{name}");
        rig.rotate(&Change::default());
        assert!(is_refused(&rig, name, &bundles[0]), "{name}");
        rig.publish("new", &bundles[0]);
        rig.publish_urgent(name, &bundles[1]);
        rig.publish(name, &bundles[0]);
    }
}

#[test]
fn a_delegates_job_undoes_no_other_signers_revocation_across_a_rotation() {
    let (rig, [old, denied, job]) = (Rig::new(1), versions());
    let (office, mut truck) = (rig.delegate(&delegate_maps(&rig)), Station::device(&rig.trust()));
    office.publish_urgent("maps", &old);
    rig.clock.set(office.tick());
    rig.publish_urgent("maps", &denied);
    truck.import(rig.issuer.export().unwrap());
    rig.rotate(&Change::default());
    office.issuer.adopt(&rig.trust(), &[], None).unwrap();
    let release = office.publish("maps", &job);
    truck.import(office.issuer.export().unwrap());
    rig.hear(&release);
    assert!(truck.active("maps") == Some(denied) && has_conflict(&rig));
}

#[test]
fn a_parcel_that_a_fast_clock_dated_is_only_old_after_an_overruling() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    let mut device = Station::device(&rig.trust());
    rig.issuer.publish(&class("list"), v1, false, Timestamp(rig.tick().0 + 360_000)).unwrap();
    let old = rig.issuer.export().unwrap();
    rig.publish("list", &v2);
    rig.publish("list", &v3);
    revoke(&rig, true, &[]);
    device.import(rig.issuer.export().unwrap());
    assert_eq!((device.import(old).refused, device.active("list")), (vec![], Some(v3)));
}
