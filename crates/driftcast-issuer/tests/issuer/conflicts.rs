//! Two machines and a bucket: outages, restores, conflicts and thefts.

use crate::support::station::Station;
use crate::support::{Rig, class, exported, noise, revocation, versions};
use driftcast_core::statement::{Lineage, Release, ReleaseBody};
use driftcast_core::{Bytes, Timestamp, Version};
use driftcast_issuer::{Change, Conflict, Content, Decision, EpochNote, IssuerError, Revocation, Standing};
use driftcast_store::{Disk, FakeDisk};

/// Both machines have the first version of `list`.
fn pair(first: &Bytes) -> ([Rig; 2], FakeDisk) {
    let (rig, bucket) = (Rig::new(1), FakeDisk::new(2));
    rig.publish("list", first);
    let rigs = rig.share(&bucket);
    rigs[1].exported("list").unwrap();
    (rigs, bucket)
}

/// Publishes without the bucket, by a clock that is `skew_cs` off the machine's own.
fn in_outage(rig: &Rig, bundle: &Bytes, urgent: bool, skew_cs: i64) -> Release {
    let now = Timestamp(rig.tick().0.wrapping_add_signed(skew_cs));
    rig.issuer.without_store().publish(&class("list"), bundle.clone(), urgent, now).unwrap().release
}

fn conflict(rig: &Rig) -> Option<Conflict> {
    rig.issuer.finish().unwrap();
    rig.issuer.classes().unwrap().remove(0).conflict
}

fn roll_back(rig: &Rig, release: &Release, undone: Option<&Release>) -> Release {
    let decision = Decision { content: Content::Earlier(release.version), urgent: true, now: rig.tick() };
    rig.undoing(undone.map(|it| it.version))
        .decide(rig.issuer.begin(&class("list")).unwrap(), &decision, &|_| ())
        .unwrap()
        .release
}

#[test]
fn a_revocation_from_an_outage_beats_a_routine_release_whatever_the_clocks_and_rotations() {
    for (skew_cs, rotates) in [(-500, false), (0, false), (500, false), (-500, true), (500, true)] {
        let [v1, deny, routine] = versions();
        let ([first, second], _) = pair(&v1);
        let revoked = in_outage(&second, &deny, true, skew_cs);
        if rotates {
            first.rotate(&Change::default());
        }
        let loser = first.publish("list", &routine);
        second.issuer.finish().unwrap();

        let (sent, bundle) = first.exported("list").unwrap();
        assert!(
            bundle == deny && sent.issued == revoked.issued && sent.may_follow(&loser) && sent.may_follow(&revoked)
        );
        let Conflict { winner, losers, is_in_force } = conflict(&second).unwrap();
        assert_eq!((winner.unwrap().version, losers[0].version, is_in_force), (revoked.version, loser.version, true));
        let logged: Vec<_> = first.issuer.history().unwrap().iter().map(|record| record.version).collect();
        assert!(logged.contains(&revoked.version) && logged.contains(&loser.version));
        first.issuer.settle(&class("list"), revoked.version).unwrap();
        assert_eq!((conflict(&second), first.vouched("list")), (None, Some(sent.version)));
    }
}

#[test]
fn a_winner_displaces_a_loser_that_a_slow_clock_makes_look_like_its_heir() {
    for (has_bucket, is_shared) in [(true, true), (false, false), (true, false)] {
        let [v1, own, early, late] = versions();
        let (first, second) = if is_shared {
            pair(&v1).0.into()
        } else {
            let rig = Rig::new(1);
            rig.publish("list", &v1);
            let copy = rig.stolen();
            copy.issuer.resume().unwrap();
            (if has_bucket { rig.share(&FakeDisk::new(2)).into_iter().next().unwrap() } else { rig }, copy)
        };
        let winner = in_outage(&first, &own, false, 0);
        second.clock.set(first.tick());
        let parent = second.publish("list", &early);
        let mut truck = Station::device(&second.trust());
        truck.import(second.issuer.export().unwrap());
        let slow = Timestamp(second.tick().0 - 30_000);
        let loser = second.issuer.publish(&class("list"), late, false, slow).unwrap().release;
        first.issuer.adopt(&first.trust(), &[parent.clone(), loser.clone()], None).unwrap();

        assert!(conflict(&first).unwrap().is_in_force, "{has_bucket} {is_shared}");
        assert_eq!(truck.import(first.issuer.export().unwrap()).refused, [""; 0]);
        let (sent, bundle) = first.exported("list").unwrap();
        assert!(truck.active("list") == Some(own.clone()) && bundle == own && sent.may_follow(&loser));
        // An heir of which its signer had not heard still refuses it.
        let lineage = Lineage { replaces: Some(Vec::new()), ..Lineage::default() };
        assert!(!sent.may_follow(&ReleaseBody { sha256: [7; 32], lineage, ..(*parent).clone() }));
        first.issuer.settle(&class("list"), winner.version).unwrap();
        assert_eq!((conflict(&first), first.exported("list").unwrap().0), (None, sent));
    }
}

#[test]
fn of_two_urgent_decisions_the_later_wins_and_the_operator_can_prefer_the_other() {
    let [v1, early, late] = versions();
    let ([first, second], _) = pair(&v1);
    let (loser, winner) = (first.publish_urgent("list", &early), in_outage(&second, &late, true, 1000));
    assert_eq!(second.exported("list"), Some((winner.clone(), late)));
    assert!(matches!(first.issuer.settle(&class("list"), loser.version), Err(IssuerError::NotInForce(..))));
    assert!(roll_back(&second, &loser, Some(&winner)).may_follow(&winner));
    assert_eq!((first.exported("list").unwrap().1, conflict(&first)), (early, None));
}

#[test]
fn a_revocation_that_was_only_overheard_ends_in_a_conflict_and_keeps_no_other_from_being_sent() {
    for (hearer_is_cut_off, skew_cs) in [(true, 0), (false, 0), (true, -3000), (false, -3000)] {
        let [v1, heard, own, again] = versions();
        let ([first, second], _) = pair(&v1);
        let trust = first.trust();
        let (signer, hearer) = match hearer_is_cut_off {
            true => (first.issuer.clone(), second.issuer.without_store()),
            false => (first.issuer.without_store(), second.issuer.clone()),
        };
        let overheard = signer.publish(&class("list"), heard, true, first.tick()).unwrap().release;
        hearer.adopt(&trust, std::slice::from_ref(&overheard), None).unwrap();
        second.clock.set(Timestamp(first.tick().0.wrapping_add_signed(skew_cs)));
        // A second one answers the alarm only if the first had to replace the overheard release.
        for bundle in [&own, &again].into_iter().take(if skew_cs == 0 { 2 } else { 1 }) {
            let sent = hearer.publish(&class("list"), bundle.clone(), true, second.tick()).unwrap().release;
            assert!(sent.may_follow(&overheard) && exported(&hearer, "list") == Some((sent, bundle.clone())));
        }
        for rig in [&first, &second, &first] {
            rig.issuer.finish().unwrap();
        }
        for rig in [&first, &second] {
            assert_eq!(
                conflict(rig).map(|it| it.losers[0].version),
                Some(overheard.version),
                "{hearer_is_cut_off} {skew_cs}"
            );
        }
        first.publish_urgent("list", &v1);
        assert_eq!((conflict(&first), conflict(&second)), (None, None));
    }
}

#[test]
fn a_machine_that_has_lost_its_floor_does_not_take_a_revocation_from_an_outage_for_a_forgotten_one() {
    let [v1, heard, own] = versions();
    let ([first, second], _) = pair(&v1);
    let (first, second) = (first.named("A"), second.named("B"));
    let overheard = in_outage(&second, &heard, true, 0);
    first.disk.remove_tree(&first.paths.floor);
    first.issuer.adopt(&first.trust(), std::slice::from_ref(&overheard), None).unwrap();
    first.clock.set(second.tick());
    let sent = first.publish_urgent("list", &own);
    assert!(sent.may_follow(&overheard) && sent.overlooks(&overheard));
    second.issuer.without_store().adopt(&first.trust(), &[sent], None).unwrap();
    for rig in [&first, &second, &first] {
        assert_eq!(conflict(rig).map(|it| it.losers[0].version), Some(overheard.version));
    }
    first.publish_urgent("list", &v1);
    assert_eq!((conflict(&first), conflict(&second)), (None, None));
}

#[test]
fn a_machine_that_was_away_for_hundreds_of_releases_adds_its_decision_and_no_false_alarm() {
    for made_urgent in [None, Some(true), Some(false)] {
        let [v1, own] = versions();
        let ([first, second], bucket) = pair(&v1);
        let has_revoked =
            made_urgent.map(|urgent| in_outage(&second, &own, urgent, 0)).is_some_and(|it| it.urgent == it.version);
        let head_bytes = |count| {
            (0..count).for_each(|seed| drop(first.publish("list", &noise(seed, 10))));
            bucket.peek("/bucket/catalog".as_ref()).unwrap().len()
        };
        let (early_bytes, late_bytes) = (head_bytes(140), head_bytes(64));
        assert!(late_bytes < early_bytes + 500, "the head grew from {early_bytes} to {late_bytes} bytes");
        assert_eq!([&second, &first].map(|rig| conflict(rig).is_some()), [made_urgent.is_some(); 2]);
        assert_eq!(first.exported("list").unwrap().1 == own, has_revoked);
        let added = usize::from(made_urgent.is_some()) + usize::from(has_revoked);
        assert_eq!(second.issuer.history().unwrap().len(), 205 + added);

        // Its replica still has the conflict when it comes back from a second absence.
        first.publish_urgent("list", &v1);
        head_bytes(70);
        assert_eq!(conflict(&second), None);
    }
}

fn refuses_routine(rig: &Rig, bundle: &Bytes) -> (Version, Option<Version>) {
    let decision = Decision { content: Content::Bundle(bundle.clone()), urgent: false, now: rig.tick() };
    assert!(rig.issuer.rehearse(&class("list"), &decision, &|_| ()).is_err());
    match rig.issuer.publish(&class("list"), bundle.clone(), false, rig.tick()) {
        Err(IssuerError::Unreviewed { version, winner, .. }) => (version, winner),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_routine_job_ends_no_conflict_that_has_a_revocation_in_it_until_that_is_settled() {
    for has_heir in [false, true] {
        let [v1, deny, heir, routine] = versions();
        let ([first, second], _) = pair(&v1);
        let revoked = in_outage(&second, &deny, true, 0);
        let winner = if has_heir { in_outage(&second, &heir, false, 0) } else { revoked.clone() };
        first.publish("list", &routine);
        second.issuer.finish().unwrap();
        assert_eq!(refuses_routine(&first, &routine), (revoked.version, Some(winner.version)));
        assert!(conflict(&first).is_some());
        first.issuer.settle(&class("list"), winner.version).unwrap();
        assert!(first.publish("list", &routine).may_follow(&winner));
    }
}

#[test]
fn a_routine_job_passes_a_conflict_between_routine_decisions_and_leaves_its_alarm_to_the_operator() {
    for is_settled in [false, true] {
        let [v1, deny, one, other] = versions();
        let ([first, second], _) = pair(&v1);
        second.publish_urgent("list", &deny);
        in_outage(&second, &one, false, 0);
        first.publish("list", &other);
        let losers = conflict(&second).unwrap().losers;
        let last = (0..140).map(|seed| first.publish("list", &noise(seed, 10)).version).max().unwrap();
        assert_eq!(conflict(&second).unwrap().losers, losers);
        match is_settled {
            true => drop(first.issuer.settle_over(&class("list"), last, &[losers[0].version]).unwrap()),
            false => drop(first.publish_urgent("list", &other)),
        }
        (0..140).for_each(|seed| _ = first.publish("list", &noise(seed, 20)));
        assert_eq!(conflict(&second), None, "a replica from before the answer brings the alarm back");
    }
}

#[test]
fn a_winner_is_signed_again_above_a_loser_that_is_later_in_version_urgent_version_and_date() {
    let [v1, deny, other, routine] = versions();
    let ([first, second], _) = pair(&v1);
    let winner = in_outage(&second, &deny, true, 0);
    first.clock.set(second.tick());
    first.publish("list", &routine);
    first.issuer.publish(&class("list"), other, true, Timestamp(first.tick().0 - 6_000)).unwrap();
    let loser = first.publish("list", &routine);
    assert_eq!(conflict(&second).map(|it| (it.winner.unwrap().version, it.is_in_force)), Some((winner.version, true)));
    let (sent, bundle) = first.exported("list").unwrap();
    assert!(sent.may_follow(&loser) && bundle == deny);
}

#[test]
fn a_machine_that_is_cut_off_never_chooses_a_version_that_the_bucket_may_give() {
    for (skew_cs, signs_again) in [(-6_000, false), (0, false), (1, false), (-6_000, true)] {
        let [v1, deny, one, other] = versions();
        let ([first, second], _) = pair(&v1);
        let now = Timestamp(first.tick().0.wrapping_add_signed(skew_cs));
        let alone = second.issuer.without_store();
        alone.publish(&class("list"), deny, true, now).unwrap();
        let heard = first.issuer.publish(&class("list"), one, false, if signs_again { first.tick() } else { now });
        if signs_again {
            alone.adopt(&first.trust(), &[heard.unwrap().release], None).and_then(|()| alone.finish()).unwrap();
            first.issuer.publish(&class("list"), other, false, now).unwrap();
        }
        let log = second.issuer.history().unwrap();
        let used: std::collections::BTreeSet<_> = log.iter().map(|record| record.version).collect();
        assert_eq!((used.len(), log.len()), (log.len(), if signs_again { 5 } else { 3 }));
    }
}

#[test]
fn a_machine_that_has_lost_its_floor_cannot_tell_that_the_bucket_was_not_set_back() {
    for is_cut_off in [false, true] {
        let [v1] = versions();
        let ([first, second], _) = pair(&v1);
        assert!(second.vouched("list").is_some());
        first.disk.remove_tree(&first.paths.floor);
        if is_cut_off {
            first.issuer.without_store().finish().unwrap();
        }
        first.issuer.finish().unwrap();
        assert_eq!((first.vouched("list"), second.vouched("list")), (None, None));
        first.issuer.resume().unwrap();
        assert!(second.vouched("list").is_some());
    }
}

#[test]
fn a_machine_whose_floor_is_a_copy_cannot_tell_that_the_bucket_was_not_set_back() {
    let [v1, v2] = versions();
    let ([first, second], _) = pair(&v1);
    first.disk.set_identity(1);
    first.publish("list", &v2);
    assert!(second.vouched("list").is_some());
    first.disk.set_identity(2);
    first.issuer.finish().unwrap();
    assert_eq!((first.vouched("list"), second.vouched("list")), (None, None));
    first.issuer.resume().unwrap();
    assert!(first.vouched("list").is_some() && second.vouched("list").is_some());
}

#[test]
fn a_job_that_began_before_a_revocation_was_heard_fails_and_only_an_urgent_one_that_begins_after_replaces_it() {
    let [v1, deny, routine] = versions();
    let ([first, second], _) = pair(&v1);
    let start = first.issuer.begin(&class("list")).unwrap();
    let revoked = in_outage(&second, &deny, true, 0);
    first.hear(&revoked);
    let decision = Decision { content: Content::Bundle(routine.clone()), urgent: false, now: first.tick() };
    assert!(matches!(first.issuer.decide(start, &decision, &|_| ()), Err(IssuerError::Superseded { .. })));
    assert_eq!(refuses_routine(&first, &routine), (revoked.version, None));
    assert!(first.publish_urgent("list", &routine).may_follow(&revoked));
    assert_eq!(conflict(&second).unwrap().losers[0].version, revoked.version);
    assert_eq!(first.issuer.classes().unwrap()[0].suspected_theft, None);
    assert_eq!(first.issuer.history().unwrap().len(), 3);
}

#[test]
fn a_restored_bucket_gets_back_what_each_machine_remembers_and_blocks_no_revocation() {
    let [v1, v2, v3] = versions();
    let ([first, second], bucket) = pair(&v1);
    let backup = bucket.snapshot("/bucket".as_ref());
    let lost = second.publish_urgent("list", &v2);
    bucket.restore(&backup);
    second.issuer.finish().unwrap();
    assert_eq!(first.exported("list"), Some((lost.clone(), v2)));
    assert_eq!((first.standing("list"), first.vouched("list")), (Standing::Unknown, None));
    let next = first.publish_urgent("list", &v3);
    assert!(next.may_follow(&lost) && second.vouched("list") == Some(next.version));
}

#[test]
fn payloads_that_the_bucket_has_lost_are_put_back_by_a_machine_that_has_them_and_reported_by_others() {
    let [v1, v2] = versions();
    let ([first, second], bucket) = pair(&v1);
    first.publish("list", &v2);
    bucket.remove_tree("/bucket/payloads".as_ref());
    assert_eq!(second.issuer.mend().unwrap().classes, [class("list")]);
    assert_eq!(first.issuer.mend().unwrap().classes, []);
    assert_eq!(second.exported("list").unwrap().1, v2);
}

#[test]
fn a_revocation_signs_again_only_what_was_made_here_or_is_named_and_nothing_else_wins_later() {
    for overrule in [false, true] {
        let [v1, evil, maps] = versions();
        let ([first, thief], _) = pair(&v1);
        let genuine = first.exported("list").unwrap().0;
        first.publish("own", &maps);
        // A version that two classes share would name neither.
        thief.clock.set(first.tick());
        let named = thief.publish("maps", &maps);
        thief.publish_urgent("list", &evil);
        let revocation = Some(Revocation { overrule, trusted: vec![named.version.into()] });
        let rotation = first.rotate(&Change { revocation, ..Change::default() });
        let resigned: Vec<_> = rotation.resigned.iter().map(|record| record.class.as_str()).collect();
        assert_eq!(
            (resigned, rotation.disputed, first.exported("list")),
            (vec!["maps", "own"], vec![class("list")], None)
        );

        let restored = roll_back(&first, &genuine, None);
        assert_eq!(conflict(&first), None);
        // The thief still has the old key, and writes a release that is dated years ahead to the bucket.
        in_outage(&thief, &evil, true, 10_000_000_000);
        assert!(conflict(&thief).is_some());
        assert_eq!(first.exported("list"), Some((restored, v1)));
    }
}

#[test]
fn a_backup_from_before_the_move_stays_with_the_bucket() {
    let (rig, bucket) = (Rig::new(1), FakeDisk::new(2));
    let backup = rig.disk.snapshot(&rig.paths.dir);
    let [first, _] = rig.share(&bucket);
    first.disk.restore(&backup);
    let mut asked_for = None;
    let connect = |address: &str| Err(IssuerError::NoState(asked_for.insert(address.to_owned()).clone()));
    assert!(driftcast_issuer::Issuer::open_with(std::sync::Arc::new(first.disk), &first.paths.dir, connect).is_err());
    assert_eq!(asked_for.as_deref(), Some("/bucket"));
}

#[test]
fn the_note_beside_a_root_key_stops_a_second_root_even_from_a_snapshot_that_looks_intact() {
    let (rig, offline) = (Rig::new(1), FakeDisk::new(3));
    let (snapshot, mut note) = (rig.stolen(), EpochNote::beside(&offline, "/root.key".as_ref()).unwrap());
    let propose = |rig: &Rig, note: &EpochNote| {
        let change = Change { unheard: true, notes: vec![note.clone()], ..revocation() };
        rig.issuer.propose(&change, &[], rig.tick(), &mut || rig.secret())
    };
    // A root that was never put into force may be given up.
    for _ in 0..2 {
        let proposal = propose(&rig, &note).unwrap();
        note.record(&offline, &proposal).unwrap();
    }
    let note = EpochNote::beside(&offline, "/root.key".as_ref()).unwrap();
    assert!(matches!(propose(&snapshot, &note), Err(IssuerError::EpochTaken { epoch: 2, .. })));

    offline.remove("/root.key.epoch".as_ref()).unwrap();
    let twin = propose(&snapshot, &EpochNote::beside(&offline, "/root.key".as_ref()).unwrap()).unwrap();
    assert!(note.check(&twin).is_err());
    rig.issuer.adopt(&snapshot.issuer.accept(&twin).unwrap().trust, &[], None).unwrap();
    assert!(matches!(propose(&rig, &note), Ok(next) if next.body().epoch == 3));
}

#[test]
fn a_lost_floor_counts_as_a_restore_if_only_the_trust_file_lists_the_machines_heartbeat_key() {
    let [v1, deny] = versions();
    let ([first, _], bucket) = pair(&v1);
    let backup = bucket.snapshot("/bucket".as_ref());
    first.rotate(&Change::default());
    first.publish_urgent("list", &deny);
    bucket.restore(&backup);
    first.disk.remove_tree(&first.paths.floor);
    assert!(first.issuer.status().unwrap().is_restored);
}

#[test]
fn a_routine_release_with_the_version_of_a_copys_revocation_does_not_pass_for_it() {
    let (rig, [v1, deny, heir, same, later]) = (Rig::new(1), versions());
    rig.issuer.publish(&class("list"), v1, false, Timestamp(2 * rig.tick().0)).unwrap();
    let copy = rig.stolen();
    let (revoked, heir) = (copy.publish_urgent("list", &deny), copy.publish("list", &heir));
    rig.clock.set(copy.tick());
    assert_eq!(rig.publish("list", &same).version, revoked.version);
    rig.publish("list", &later);
    rig.hear(&heir);
    assert_eq!(conflict(&rig).unwrap().winner.unwrap().sha256_start, heir.sha256[..8]);
}
