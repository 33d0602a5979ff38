//! After a theft the thief loses: what a revocation signs again, and when the alarm is raised.

use std::cell::Cell;
use std::sync::Arc;

use crate::support::station::{RADIO, Station};
use crate::support::{Rig, class, noise, revocation, versions};
use driftcast_core::statement::{Release, ReleaseKey};
use driftcast_core::{Bytes, Timestamp, sha256};
use driftcast_issuer::keys::Key;
use driftcast_issuer::store::Directory;
use driftcast_issuer::{
    Change, Content, Decision, DecisionName, Fate, Feed, Issuer, IssuerError, Joining, Proposal, Revocation, Rotation,
    Stage, Standing,
};
use driftcast_store::{Access, Disk, FakeDisk, sealed};

fn revoke(rig: &Rig, overrule: bool, trusted: &[DecisionName]) -> Rotation {
    let revocation = Some(Revocation { overrule, trusted: trusted.into() });
    rig.rotate(&Change { revocation, unheard: true, ..Change::default() })
}

fn fates(rotation: &Rotation) -> Vec<Fate> {
    rotation.candidates.iter().map(|candidate| candidate.fate).collect()
}

fn exactly(release: &Release) -> DecisionName {
    format!("{}={}:{}", release.class, release.version, hex::encode(release.sha256)).parse().unwrap()
}

fn is_alarmed(rig: &Rig) -> bool {
    rig.issuer.classes().unwrap().iter().any(|report| report.suspected_theft.is_some())
}

fn delegate_maps(rig: &Rig) -> Key {
    let key = rig.key();
    let delegate = vec![ReleaseKey::new(key.public(), vec![class("maps")])];
    rig.rotate(&Change { delegate, ..Change::default() });
    key
}

/// A machine with the keys that `rig` has now, and none of its state.
fn thief_of(rig: &Rig) -> Rig {
    let thief = rig.delegate(&rig.key_of_releases());
    thief.issuer.resume().unwrap();
    thief.clock.set(Timestamp(rig.clock.get().0 + 50));
    thief
}

#[test]
fn a_publication_after_the_operator_looked_leaves_its_class_disputed_and_does_not_stop_the_revocation() {
    let [good, evil] = versions();
    let [first, runner] = Rig::new(1).share(&FakeDisk::new(2));
    let listed = runner.publish_urgent("list", &good);
    runner.publish_urgent("list", &evil);
    let rotation = revoke(&first, false, &[listed.version.into()]);
    assert_eq!((rotation.trust.epoch(), rotation.resigned, rotation.disputed), (2, vec![], vec![class("list")]));
}

#[test]
fn a_number_that_two_decisions_share_trusts_neither_and_an_exact_name_trusts_one() {
    for hides_ours in [false, true] {
        let [good, evil] = versions();
        let [first, runner] = Rig::new(1).share(&FakeDisk::new(2));
        let (now, publish) = (runner.tick(), |name, bundle: &Bytes, now| {
            runner.issuer.publish(&class(name), bundle.clone(), true, now).unwrap().release
        });
        let (ours, theirs) = (publish("routes", &good, now), publish("list", &evil, now));
        assert_eq!(ours.version, theirs.version);
        if hides_ours {
            publish("routes", &evil, runner.tick());
        }
        let rotation = revoke(&first, true, &[ours.version.into()]);
        assert_eq!((fates(&rotation)[0], rotation.resigned), (Fate::Ambiguous, vec![]));
        let rotation = revoke(&first, true, &[exactly(&ours)]);
        assert_eq!(fates(&rotation), [Fate::Untrusted, if hides_ours { Fate::Untrusted } else { Fate::Named }]);
        assert_eq!(first.exported("routes").map(|(_, bundle)| bundle), (!hides_ours).then_some(good));
    }
}

#[test]
fn a_rollback_refuses_a_number_that_a_thief_has_used_too_and_takes_an_exact_name() {
    let [good, evil, noticed] = versions();
    let [first, thief] = Rig::new(1).share(&FakeDisk::new(2));
    // Each is cut off, and has the same name, so both take the same version.
    let apart = |rig: &Rig, bundle: &Bytes| {
        rig.issuer.without_store().publish(&class("list"), bundle.clone(), true, rig.tick()).unwrap().release
    };
    let (ours, twin) = (apart(&first, &good), apart(&thief, &evil));
    assert_eq!(ours.version, twin.version);
    apart(&thief, &noticed);
    [&thief, &first].into_iter().for_each(|rig| rig.issuer.finish().unwrap());
    assert_eq!(revoke(&first, true, &[]).disputed, [class("list")]);

    let roll_back = |content| {
        let decision = Decision { content, urgent: true, now: first.tick() };
        first.issuer.decide(first.issuer.begin(&class("list")).unwrap(), &decision, &|_| ())
    };
    assert!(matches!(roll_back(Content::Earlier(ours.version)), Err(IssuerError::Ambiguous { .. })));
    assert_eq!(roll_back(Content::Named(exactly(&ours))).unwrap().release.sha256, sha256(&good));
}

#[test]
fn a_version_that_was_overruled_to_can_still_be_named() {
    let (rig, [good, later]) = (Rig::new(1), versions());
    let first = rig.publish("list", &good);
    revoke(&rig, true, &[]);
    rig.publish("list", &later);
    assert_eq!(rig.issuer.bundle(&class("list"), Some(first.version)).unwrap(), good);
}

#[test]
fn a_second_revocation_finishes_what_the_first_left_and_keeps_what_that_did() {
    let [good, evil] = versions();
    let [first, runner] = Rig::new(1).share(&FakeDisk::new(2));
    first.publish_urgent("list", &good);
    let (maps, routes) = (runner.publish("maps", &good), runner.publish("routes", &good));
    let stolen = thief_of(&first).publish_urgent("list", &evil);
    first.hear(&stolen);
    assert_eq!(fates(&revoke(&first, false, &[exactly(&maps)])), [Fate::Overtaken, Fate::Named, Fate::Untrusted]);
    assert_eq!(fates(&revoke(&first, true, &[exactly(&routes)])), [Fate::MadeHere, Fate::MadeHere, Fate::Named]);
    assert_eq!(revoke(&first, true, &[]).disputed, []);
    let (sent, bundle) = first.exported("list").unwrap();
    assert!(bundle == good && sent.may_follow(&stolen));
}

#[test]
fn a_class_whose_files_are_lost_is_named_by_a_rotation_and_left_disputed_by_a_revocation() {
    let (rig, [good]) = (Rig::new(1), versions());
    rig.publish("list", &good);
    rig.disk.remove_tree(&rig.paths.dir.join("payloads"));
    assert_eq!(rig.rotate(&Change::default()).left_behind, [class("list")]);
    let rotation = revoke(&rig, true, &[]);
    assert_eq!((fates(&rotation), rotation.disputed), (vec![Fate::Unsendable], vec![class("list")]));
}

fn tamper(bucket: &FakeDisk, edit: fn(&mut serde_json::Value)) {
    let head = "/bucket/catalog".as_ref();
    let (format, body) = sealed::unseal(&bucket.peek(head).unwrap()).unwrap();
    let mut state = serde_json::from_slice(&body).unwrap();
    edit(&mut state);
    bucket.replace(head, sealed::seal_as(format, state.to_string().as_bytes()), Access::Public).unwrap();
}

#[test]
fn nothing_that_a_thief_writes_over_the_buckets_state_stops_a_revocation() {
    type Edit = fn(&mut serde_json::Value);
    let edits: [Edit; 5] = [
        |state| *state = "junk".into(),
        |state| state["moved_to"] = "elsewhere".into(),
        |state| state["generation"] = u64::MAX.into(),
        |state| state["roots"] = vec![state["roots"][0].clone(); 2].into(),
        |state| state["log"]["pages"] = vec!["../catalog"].into(),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let (bucket, [good]) = (FakeDisk::new(2), versions());
        let [first, _] = Rig::new(1).share(&bucket);
        first.publish("list", &good);
        tamper(&bucket, edit);

        let (issuer, _) = first.issuer.despite_store();
        let proposal = issuer.propose(&revocation(), &[], first.tick(), &mut || first.secret()).unwrap();
        issuer.accept(&proposal).unwrap();
        assert_eq!(first.handed_out(), proposal.trust().unwrap(), "edit {index}");
    }
}

#[test]
fn a_revocations_file_is_one_that_earlier_programs_refuse_and_a_rotations_is_not() {
    for (change, format) in [(Change::default(), 1), (revocation(), 2)] {
        let rig = Rig::new(1);
        let proposal = rig.issuer.propose(&change, &[], rig.tick(), &mut || rig.secret()).unwrap();
        assert_eq!(sealed::unseal(&rig.disk.peek(&rig.paths.proposal()).unwrap()).unwrap().0, format);
        assert_eq!(Proposal::read(&rig.disk, &rig.paths.proposal()).unwrap(), proposal);
    }
}

#[test]
fn a_key_from_after_a_restore_raises_the_alarm_and_one_from_before_a_conflict_and_both_are_overruled() {
    for has_rotated in [false, true] {
        let (rig, [good, evil]) = (Rig::new(1), versions());
        rig.wipe();
        if has_rotated {
            rig.rotate(&Change { unheard: true, ..Change::default() });
        }
        let thief = thief_of(&rig);
        rig.publish_urgent("list", &good);
        let stolen = thief.publish_urgent("list", &evil);
        rig.hear(&stolen);
        assert_eq!((is_alarmed(&rig), rig.issuer.classes().unwrap()[0].conflict.is_some()), (has_rotated, true));
        assert_eq!(revoke(&rig, true, &[]).disputed, []);
        assert!(rig.exported("list").is_some_and(|(sent, bundle)| bundle == good && sent.may_follow(&stolen)));
    }
}

#[test]
fn a_delegate_in_the_bucket_that_hears_the_thief_first_raises_the_alarm() {
    let (rig, bucket, [evil]) = (Rig::new(1), FakeDisk::new(2), versions());
    let key = delegate_maps(&rig);
    let [first, _] = rig.share(&bucket);
    let store = Joining::Sharing(Arc::new(Directory::new(Arc::new(bucket), "/bucket/catalog".into())));
    let office = Issuer::join(Arc::new(FakeDisk::new(3)), &first.paths, store, &first.trust().into(), &[key]).unwrap();
    office.adopt(&first.trust(), &[thief_of(&first).publish_urgent("list", &evil)], None).unwrap();
    assert!(is_alarmed(&first));
}

#[test]
fn only_a_root_that_drops_the_key_ends_the_alarm_however_many_releases_come_before_or_after() {
    let (rig, [evil]) = (Rig::new(1), versions());
    let (office, thief) = (rig.delegate(&delegate_maps(&rig)), thief_of(&rig));
    let (early, hidden) = (thief.publish("maps", &evil), thief.publish("list", &evil));
    let other = rig.stolen();
    rig.hear(&early);
    office.hear(&early);
    (0..20).for_each(|seed| _ = rig.hear(&office.publish_urgent("maps", &noise(seed, 10))));
    assert!(is_alarmed(&rig) && !is_alarmed(&office));
    rig.rotate(&Change::default());
    assert!(!is_alarmed(&rig));

    let own: Vec<_> = (0..140).map(|seed| other.publish("list", &noise(seed, 10))).collect();
    other.hear(&own[0]);
    assert!(!is_alarmed(&other));
    other.hear(&hidden);
    assert!(is_alarmed(&other));
}

#[test]
fn what_a_standby_heard_in_an_outage_is_no_theft_once_any_page_of_the_log_has_it() {
    let [first, standby] = Rig::new(1).share(&FakeDisk::new(2));
    let heard = first.publish("list", &noise(0, 10));
    standby.issuer.without_store().adopt(&first.trust(), &[heard], None).unwrap();
    (1..140).for_each(|seed| drop(first.publish("list", &noise(seed, 10))));
    assert!(!is_alarmed(&standby) && !is_alarmed(&first));
}

#[test]
fn a_rebuilt_delegate_suspects_only_what_its_key_signed_after_it_joined() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let key = delegate_maps(&rig);
    let (lost, rebuilt) = (rig.delegate(&key), rig.delegate(&key));
    let forgotten = lost.publish("maps", &v1);
    rebuilt.issuer.report_joined(lost.tick()).unwrap();
    rebuilt.hear(&forgotten);
    assert!(!is_alarmed(&rebuilt));
    rebuilt.hear(&lost.publish("maps", &v2));
    assert!(is_alarmed(&rebuilt));
}

/// Draws what a thief with a runner's secrets, the operator and a delegate do, and then follows the manual.
#[test]
fn whatever_a_thief_does_in_the_bucket_or_on_the_air_the_manuals_steps_end_with_the_operators_bundles() {
    for seed in 0..40 {
        let (rig, mut rng) = (Rig::new(seed), fastrand::Rng::with_seed(seed));
        let office = rig.delegate(&delegate_maps(&rig));
        let [first, runner] = rig.share(&FakeDisk::new(seed));
        let (names, outsider, mut stolen) = (["a", "b", "c"], thief_of(&first), Vec::new());
        let mut good = names.map(|name| first.publish_urgent(name, &noise(0, 20)));
        for step in 1..12 {
            let (at, bundle) = (rng.usize(..3), noise(step, 20));
            let reused = Timestamp(good[rng.usize(..3)].version.counter());
            let publish =
                |issuer: &Issuer, now| Some(issuer.publish(&class(names[at]), bundle.clone(), true, now).ok()?.release);
            let now = first.tick();
            match rng.u8(..6) {
                0 => good[at] = publish(&first.issuer, now).unwrap(),
                1 => good[at] = publish(&runner.issuer, now).unwrap(),
                2 => stolen.extend(publish(&runner.issuer, if rng.bool() { now } else { reused })),
                3 => stolen.extend(publish(&outsider.issuer, now).inspect(|it| _ = first.hear(it))),
                4 => stolen.extend(publish(&outsider.issuer, reused).inspect(|it| _ = first.hear(it))),
                _ => _ = first.hear(&office.publish_urgent("maps", &bundle)),
            }
        }
        let trusted = good.each_ref().map(|it| if rng.bool() { exactly(it) } else { it.version.into() });
        if rng.bool() {
            revoke(&first, false, &trusted);
        }
        let disputed = revoke(&first, true, &trusted).disputed;
        for release in &good {
            if disputed.contains(&release.class) {
                let decision = Decision { content: Content::Named(exactly(release)), urgent: true, now: first.tick() };
                first.issuer.decide(first.issuer.begin(&release.class).unwrap(), &decision, &|_| ()).unwrap();
            }
            let (sent, _) = first.exported(release.class.as_str()).unwrap();
            let beats = |theirs: &Release| theirs.class != sent.class || sent.may_follow(theirs);
            assert!(sent.sha256 == release.sha256 && stolen.iter().all(beats), "seed {seed}, {}", sent.class);
        }
        assert!(!is_alarmed(&first) && !disputed.contains(&class("maps")), "seed {seed}");
    }
}

#[test]
fn a_class_that_turns_up_after_a_restored_issuer_has_published_again_is_a_conflict_until_it_is_published() {
    let (rig, [good, evil]) = (Rig::new(1), versions());
    let (thief, conflicts) =
        (rig.stolen(), || rig.issuer.status().unwrap().classes.iter().filter(|it| it.conflict.is_some()).count());
    rig.wipe();
    rig.publish_urgent("list", &good);
    rig.hear(&thief.publish_urgent("permits", &evil));
    assert_eq!(conflicts(), 1);
    rig.publish_urgent("permits", &good);
    assert_eq!(conflicts(), 0);
}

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
fn a_revocation_names_the_delegated_classes_that_it_cannot_put_back() {
    let rig = Rig::new(1);
    delegate_maps(&rig);
    assert_eq!(revoke(&rig, false, &[]).not_overruled, [class("maps")]);
    assert_eq!(revoke(&rig, true, &[]).not_overruled, [class("maps")]);
}

fn has_conflict(rig: &Rig) -> bool {
    rig.issuer.classes().unwrap().iter().any(|report| report.conflict.is_some())
}

#[test]
fn a_restored_issuers_key_in_a_delegated_or_a_retired_class_is_a_conflict_until_that_is_published() {
    for name in ["maps", "ended"] {
        let (rig, [good, evil]) = (Rig::new(1), versions());
        let office = rig.delegate(&delegate_maps(&rig));
        let maps = office.publish("maps", &good);
        rig.hear(&maps);
        rig.publish("ended", &good);
        retire(&rig, "ended").unwrap();
        let thief = rig.stolen();
        rig.disk.remove_tree(&rig.paths.floor);
        rig.publish_urgent("list", &good);
        assert!(!has_conflict(&rig));
        let stolen = thief.publish_urgent(name, &evil);
        rig.hear(&stolen);
        assert!(has_conflict(&rig), "{name}");
        office.hear(&stolen);
        rig.hear(&if name == "maps" { &office } else { &rig }.publish_urgent(name, &good));
        assert!(!has_conflict(&rig), "{name}");
    }
}

fn retire(rig: &Rig, name: &str) -> Result<Release, IssuerError> {
    let decision = Decision { content: Content::Nothing, urgent: true, now: rig.tick() };
    Ok(rig.issuer.decide(rig.issuer.begin(&class(name))?, &decision, &|_| ())?.release)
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

/// Gives a device what the thief has published, revokes with `--overrule`, and lets the device meet the issuer.
fn meet_after_revocation(rig: &Rig, device: &mut Station, thief: &Rig) -> (Station, Feed) {
    device.import(thief.issuer.export().unwrap());
    revoke(rig, true, &[]);
    let (mut relay, feed) = Station::relay(rig);
    device.meet(&mut relay, RADIO);
    relay.tend(&feed);
    (relay, feed)
}

#[test]
fn a_thiefs_release_of_a_delegated_class_that_a_device_shows_after_the_revocation_is_a_conflict() {
    let (rig, [good, evil]) = (Rig::new(1), versions());
    let (office, thief) = (rig.delegate(&delegate_maps(&rig)), thief_of(&rig));
    office.publish("maps", &good);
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
fn a_machine_that_learns_a_root_from_the_fleet_signs_nothing_of_the_old_keys_again() {
    let (bucket, [v1, good, evil]) = (FakeDisk::new(2), versions());
    let [first, second] = Rig::new(1).share(&bucket);
    first.publish("list", &v1);
    let (store, keys) = (Joining::Sharing(crate::support::bucket::at(&bucket, "/bucket")), [first.key_of_releases()]);
    let thief = Issuer::join(Arc::new(FakeDisk::new(3)), &first.paths, store, &first.trust().into(), &keys).unwrap();
    let cut_off = first.issuer.without_store();
    let proposal = cut_off.propose(&revocation(), &[], first.tick(), &mut || first.secret()).unwrap();
    let trust = cut_off.accept(&proposal).unwrap().trust;
    let remedy = cut_off.publish(&class("list"), good.clone(), true, first.tick()).unwrap().release;
    thief.publish(&class("list"), evil, true, Timestamp(first.tick().0 + 500)).unwrap();
    tamper(&bucket, |state| state["rotations"] = vec![1, 2].into());

    second.disk.restore(&first.disk.snapshot(&first.paths.keys()));
    second.issuer.without_store().adopt(&trust, &[remedy], None).unwrap();
    second.issuer.finish().unwrap();
    // A thief who can still write says so again, now that the bucket has the root.
    tamper(&bucket, |state| state["rotations"] = vec![1, 2].into());
    second.issuer.finish().unwrap();
    assert!(second.issuer.history().unwrap().iter().all(|record| !record.resigned));
    first.issuer.finish().unwrap();
    assert_eq!(second.exported("list").unwrap().1, good);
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
    let own = office.publish("maps", &v1);
    let trust = revoke(&rig, false, &[]).trust;
    office.issuer.adopt(&trust, &[thief.publish_urgent("maps", &evil)], None).unwrap();
    assert_eq!((office.issuer.classes().unwrap()[0].version, has_conflict(&office)), (own.version, false));
    office.publish("maps", &v2);
}

#[test]
fn an_overruling_that_removes_a_delegate_disputes_its_classes_and_they_can_be_retired() {
    let rig = Rig::new(1);
    let (remove, revocation) =
        (vec![delegate_maps(&rig).public()], Some(Revocation { overrule: true, trusted: vec![] }));
    let rotation = rig.rotate(&Change { remove, revocation, ..Change::default() });
    assert_eq!((rotation.disputed, rotation.not_overruled), (vec![class("maps")], vec![]));
    retire(&rig, "maps").unwrap();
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
fn what_a_fast_clock_signed_before_a_restore_is_a_conflict_and_what_follows_the_restore_a_theft() {
    for is_stolen in [false, true] {
        let (rig, [v1, v2, v3, own]) = (Rig::new(1), versions());
        rig.publish("list", &v1);
        let earlier = rig.stolen();
        earlier.issuer.resume().unwrap();
        rig.disk.remove_tree(&rig.paths.floor);
        rig.publish_urgent("list", &own);
        let signer = if is_stolen { rig.stolen() } else { earlier };
        signer.clock.set(Timestamp(rig.tick().0 + 360_000));
        signer.publish("list", &v2);
        let last = signer.publish("list", &v3);
        rig.hear(&last);
        assert_eq!((is_alarmed(&rig), has_conflict(&rig)), (is_stolen, !is_stolen));
        assert!(rig.publish_urgent("list", &own).may_follow(&last) && !has_conflict(&rig));
    }
}

/// Two machines of a bucket, and a truck with the revocation that the second has published without it. The first has then
/// revoked the keys.
fn revoked_during_an_outage([old, denied]: &[Bytes; 2]) -> ([Rig; 2], Station, Release) {
    let [mut first, mut second] = Rig::new(1).share(&FakeDisk::new(2));
    first.issuer = first.issuer.clone().on_machine("first");
    second.issuer = second.issuer.clone().on_machine("second");
    first.publish("list", old);
    second.issuer.claim_lane().unwrap();
    let (alone, mut truck) = (second.issuer.without_store(), Station::device(&first.trust()));
    let release = alone.publish(&class("list"), denied.clone(), true, first.tick()).unwrap().release;
    truck.import(alone.export().unwrap());
    assert_eq!(revoke(&first, false, &[]).only_repeated, [class("list")]);
    ([first, second], truck, release)
}

#[test]
fn a_revocation_that_reaches_the_log_after_its_key_was_revoked_is_not_overruled_unseen() {
    let bundles = versions();
    let ([first, second], mut truck, release) = revoked_during_an_outage(&bundles);
    second.issuer.status().unwrap();
    let rotation = revoke(&first, true, &[]);
    assert_eq!((fates(&rotation), rotation.disputed), (vec![Fate::Untrusted], vec![class("list")]));
    truck.import(first.issuer.export().unwrap());
    assert_eq!(truck.active("list").as_ref(), Some(&bundles[1]));

    assert_eq!(fates(&revoke(&first, true, &[exactly(&release)])), [Fate::Named]);
    assert_eq!((first.exported("list").unwrap().1, has_conflict(&first)), (bundles[1].clone(), false));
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
    office.publish("maps", &old);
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

#[test]
fn a_plain_revocation_takes_back_a_thiefs_unheard_release_only_where_the_log_can_lack_none_of_the_operators() {
    for (machines, is_restored, is_urgent) in
        [(0, false, false), (0, false, true), (0, true, true), (1, false, true), (2, false, true)]
    {
        let (mut rig, [own, unheard]) = (Rig::new(1), versions());
        let mut signer = rig.stolen();
        if machines > 0 {
            let [first, second] = rig.share(&FakeDisk::new(2));
            rig = first;
            rig.issuer = rig.issuer.clone().on_machine("first");
            if machines == 2 {
                signer = second;
                signer.issuer = signer.issuer.clone().on_machine("second");
                signer.issuer.claim_lane().unwrap();
                signer.issuer = signer.issuer.without_store();
            }
        }
        rig.publish("list", &own);
        signer.issuer.publish(&class("list"), unheard.clone(), is_urgent, rig.tick()).unwrap();
        let mut truck = Station::device(&rig.trust());
        truck.import(signer.issuer.export().unwrap());
        if is_restored {
            rig.disk.remove_tree(&rig.paths.floor);
        }
        let rotation = revoke(&rig, false, &[]);
        truck.import(rig.issuer.export().unwrap());
        let may_be_own = is_restored || machines == 2;
        assert_eq!(truck.active("list"), Some(if may_be_own { unheard } else { own }), "{machines} machines");
        let named = [rotation.disputed, rotation.only_repeated].concat();
        assert_eq!(named, Vec::from_iter(may_be_own.then(|| class("list"))), "{machines} machines");
    }
}

#[test]
fn a_revocation_of_keys_refuses_a_publication_beside_it_only_if_it_follows_another_that_would() {
    for (is_urgent, has_rival) in [(false, false), (true, false), (false, true), (true, true)] {
        let (rig, [old, rival, new]) = (Rig::new(1), versions());
        rig.publish("list", &old);
        let start = rig.issuer.begin(&class("list")).unwrap();
        if has_rival {
            rig.publish_urgent("list", &rival);
        }
        revoke(&rig, false, &[]);
        let decision = Decision { content: Content::Bundle(new), urgent: is_urgent, now: rig.tick() };
        assert_eq!(rig.issuer.decide(start, &decision, &|_| ()).is_err(), has_rival, "urgent: {is_urgent}");
    }
}
