//! An issuer after power cuts, restored backups, wipes and damage.

use std::sync::Arc;

use crate::support::{Rig, START, class, noise, quick, versions};
use driftcast_core::{Bytes, Timestamp};
use driftcast_issuer::{Change, Content, Cursor, Decision, Issuer, IssuerError, Paths, Proposal, Standing};
use driftcast_store::{Access, Disk, FakeDisk, RealDisk};

/// Runs `attempt` with the disk stopping after 0, 1, 2... operations, until one is not cut short.
fn at_every_operation(mut attempt: impl FnMut(u64, u64) -> bool) {
    for seed in 0..4 {
        let operations = (0..).find(|operations| attempt(seed, *operations)).unwrap();
        assert!(operations > 20);
    }
}

#[test]
fn a_power_cut_at_any_point_of_a_publication_leaves_the_old_release_or_the_new() {
    let [v1, v2, v3] = versions();
    for next in [v2, noise(1, 3000)] {
        at_every_operation(|seed, operations| {
            let rig = Rig::new(seed);
            let old = rig.publish("list", &v1);
            let start = rig.disk.operations();
            rig.disk.stop_after(operations);
            let result = rig.issuer.publish(&class("list"), next.clone(), true, rig.tick());
            let was_whole = rig.disk.operations() - start <= operations && result.is_ok();
            rig.disk.power_cut();

            let (release, bundle) = rig.exported("list").unwrap();
            match result {
                Ok(publication) => assert_eq!((&release, &bundle), (&publication.release, &next)),
                Err(IssuerError::Unfinished(_)) => assert!(release == old || bundle == next),
                Err(_) => assert_eq!(release, old),
            }
            assert_eq!(rig.vouched("list"), Some(release.version));
            let logged: Vec<_> = rig.issuer.history().unwrap().iter().map(|record| record.version).collect();
            assert_eq!(logged, if release == old { vec![old.version] } else { vec![old.version, release.version] });
            assert!(rig.publish("list", &v3).version > release.version);
            assert_eq!(rig.exported("list").unwrap().1, v3);
            was_whole
        });
    }
}

#[test]
fn what_was_sent_after_a_killed_publication_survives_a_power_cut_and_a_restored_backup() {
    let [v1, v2, v3] = versions();
    at_every_operation(|seed, operations| {
        let rig = Rig::new(seed);
        rig.publish("list", &v1);
        let (backup, now) = (rig.disk.snapshot(&rig.paths.dir), rig.tick());
        rig.disk.stop_after(operations);
        let result = rig.issuer.publish(&class("list"), v2.clone(), false, now);
        rig.disk.heal();
        let (sent, _) = rig.exported("list").unwrap();
        rig.disk.power_cut();
        assert_eq!(rig.exported("list").unwrap().0, sent);
        rig.disk.restore(&backup);
        let next = rig.issuer.publish(&class("list"), v3.clone(), false, now).unwrap().release;
        assert!(next.version > sent.version && next.position() > sent.position());
        result.is_ok()
    });
}

#[test]
fn a_power_cut_at_any_point_of_a_rotation_leaves_one_epoch_with_its_releases_and_keys() {
    let [v1, v2] = versions();
    at_every_operation(|seed, operations| {
        let rig = Rig::new(seed);
        rig.publish("list", &v1);
        let start = rig.disk.operations();
        rig.disk.stop_after(operations);
        let proposal = rig.issuer.propose(&Change::default(), &[], rig.tick(), &mut || rig.secret());
        let result = proposal.and_then(|proposal| rig.issuer.accept(&proposal));
        let was_whole = rig.disk.operations() - start <= operations && result.is_ok();
        rig.disk.power_cut();

        let ((release, bundle), trust) = (rig.exported("list").unwrap(), rig.trust());
        assert!(result.is_err() || trust.epoch() == 2);
        assert_eq!((release.version.epoch(), &bundle), (trust.epoch(), &v1));
        assert_eq!(rig.handed_out(), trust);
        assert_eq!(rig.vouched("list"), Some(release.version));
        assert_eq!(rig.publish("list", &v2).segments.len(), 1);
        was_whole
    });
}

#[test]
fn an_init_that_was_cut_short_can_be_finished() {
    at_every_operation(|seed, operations| {
        let (disk, paths, rig) = (FakeDisk::new(seed), Paths::beside("/issuer"), Rig::new(seed));
        let init = || Issuer::init(Arc::new(disk.clone()), &paths, &quick(), START, &mut || rig.secret());
        disk.stop_after(operations);
        let was_reported = init().is_ok();
        disk.power_cut();
        let issuer = Issuer::open(Arc::new(disk.clone()), &paths.dir).or_else(|_| init()).unwrap();
        if issuer.trust().is_err() {
            assert!(!was_reported);
            issuer.accept(&Proposal::read(&disk, &paths.proposal()).unwrap()).unwrap();
        }
        assert_eq!(issuer.publish(&class("a"), Bytes::new(), false, START).unwrap().release.position(), 0);
        let keys = disk.files().into_iter().map(|(path, _)| path.display().to_string());
        assert_eq!(keys.filter(|path| path.starts_with("/issuer/keys/root-") && path.ends_with(".key")).count(), 1);
        was_reported
    });
}

#[test]
fn an_init_that_fails_keeps_its_keys_only_if_it_says_that_it_made_an_issuer() {
    at_every_operation(|seed, operations| {
        let (disk, paths, rig) = (FakeDisk::new(seed), Paths::beside("/issuer"), Rig::new(seed));
        let init = || Issuer::init(Arc::new(disk.clone()), &paths, &quick(), START, &mut || rig.secret());
        let keys = || disk.files().iter().filter(|(path, _)| path.extension() == Some("key".as_ref())).count();
        disk.fail_after(operations, 1);
        let (result, was_whole) = (init(), disk.operations() <= operations);
        disk.heal();
        let issuer = match result {
            Ok(issuer) => issuer,
            Err(IssuerError::InitUnfinished { .. }) => Issuer::open(Arc::new(disk.clone()), &paths.dir).unwrap(),
            Err(error) => {
                assert_eq!(keys(), 0, "{error}");
                init().unwrap()
            }
        };
        issuer.publish(&class("a"), Bytes::new(), false, START).unwrap();
        assert_eq!(keys(), 3);
        was_whole
    });
}

#[test]
fn a_full_disk_refuses_a_publication_and_still_serves_the_last() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let old = rig.publish("list", &v1);
    rig.disk.set_full(true);
    assert!(matches!(rig.issuer.publish(&class("list"), v2.clone(), false, rig.tick()), Err(IssuerError::Io { .. })));
    assert_eq!(rig.exported("list").unwrap().0, old);
    rig.disk.set_full(false);
    assert_eq!(rig.publish("list", &v2).segments.len(), 1);
}

#[test]
fn a_restored_backup_builds_no_other_bundle_on_what_was_superseded() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let backup = rig.disk.snapshot(&rig.paths.dir);
    let lost = rig.publish_urgent("list", &v2);
    rig.disk.restore(&backup);
    rig.clock.set(START);
    let next = rig.publish_urgent("list", &v3);
    assert!(next.version > lost.version && next.log_start > lost.position() && next.segments.is_empty());
}

#[test]
fn a_restored_backup_neither_sends_nor_builds_on_what_was_superseded() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let untouched = rig.publish("other", &v1);
    let backup = rig.disk.snapshot(&rig.paths.dir);
    let lost = rig.publish_urgent("list", &v2);
    rig.disk.restore(&backup);
    rig.clock.set(START);

    assert_eq!((rig.standing("list"), rig.exported("list")), (Standing::Behind, None));
    assert_eq!((rig.vouched("list"), rig.vouched("other")), (Some(lost.version), Some(untouched.version)));
    assert!(!rig.hear(&lost));
    assert_eq!(rig.issuer.history().unwrap().len(), 3, "the floor has the log too");

    assert!(matches!(rig.issuer.publish(&class("list"), v3, false, rig.tick()), Err(IssuerError::SetBack(_))));
    rig.clock.set(START);
    let next = rig.publish("list", &v2);
    assert!(next.version > lost.version && next.log_start > lost.position() && next.segments.is_empty());
    assert_eq!((next.urgent, rig.vouched("list")), (lost.version, Some(next.version)));
}

#[test]
fn a_snapshot_that_looks_intact_adopts_what_it_hears_but_does_not_vouch_for_it() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let restored = rig.stolen();
    rig.clock.set(Timestamp(START.0 + 1_000_000));
    let lost = rig.publish("list", &v2);

    assert!(restored.hear(&lost) && !restored.hear(&lost));
    assert_eq!((restored.standing("list"), restored.vouched("list")), (Standing::Overtaken, None));
    let rotation = restored.rotate(&Change::default());
    assert_eq!((rotation.resigned.len(), rotation.disputed), (0, vec![class("list")]));
    let next = restored.publish("list", &v3);
    assert!(next.version > lost.version && next.log_start > lost.position());
    assert!(next.may_follow(&lost));
}

#[test]
fn a_snapshot_that_looks_intact_signs_above_what_it_forgot_although_its_versions_are_ahead_of_the_clock() {
    for fast_by in [100, 8_640_000, 200_000_000_000] {
        let (rig, lists) = (Rig::new(1), versions::<8>());
        rig.issuer.publish(&class("list"), lists[0].clone(), false, Timestamp(START.0 + fast_by)).unwrap();
        rig.publish("list", &lists[1]);
        let restored = rig.stolen();
        let forgotten = lists[2..7].iter().map(|list| rig.publish("list", list).version).max().unwrap();
        restored.clock.set(rig.tick());
        assert!(restored.publish_urgent("list", &lists[7]).version > forgotten, "{fast_by}");
    }
}

#[test]
fn a_twin_of_the_newest_release_raises_both_alarms_and_stops_its_version_from_being_confirmed() {
    for [mine, theirs] in [[0, 1], [1, 0]] {
        let (rig, lists) = (Rig::new(1), versions::<2>());
        let copy = rig.stolen();
        let (own, twin) = (rig.publish("list", &lists[mine]), copy.publish("list", &lists[theirs]));
        assert_eq!(own.version, twin.version);
        rig.hear(&twin);
        assert_eq!(rig.vouched("list"), None);
        let (sent, report) = (rig.exported("list"), &rig.issuer.classes().unwrap()[0]);
        assert!(report.conflict.is_some() && report.suspected_theft == Some(twin.version));
        assert!(sent.is_none_or(|(sent, bundle)| sent.may_follow(&twin) && bundle == lists[mine]));
    }
}

#[test]
fn a_wiped_issuers_revocation_beats_all_that_it_forgot_once_it_hears_of_that_whatever_its_clock_said() {
    // It is right, a day fast, in 2090 or in 1970, first when the forgotten release is signed and then after the wipe.
    let dates = [START.0, START.0 + 8_640_000, 378_691_200_000, 5].map(Timestamp);
    for (before, after) in dates.map(|date| (date, START)).into_iter().chain(dates.map(|date| (START, date))) {
        let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
        rig.issuer.publish(&class("list"), v1.clone(), false, before).unwrap();
        let (lost, old_heartbeat) = (rig.publish("list", &v2), rig.issuer.heartbeat(before).unwrap());
        rig.publish("other", &v1);
        let (trust, first_file) = (rig.trust(), rig.trust().to_json());
        rig.wipe();
        rig.disk.replace(&rig.paths.trust(), first_file.into(), Access::Public).unwrap();
        rig.clock.set(after);
        assert!(matches!(rig.issuer.heartbeat(after), Err(IssuerError::NothingToConfirm)));

        rig.publish_urgent("list", &v3);
        let old_heartbeat = trust.verify_heartbeat(&old_heartbeat).unwrap();
        rig.issuer.adopt(&trust, std::slice::from_ref(&lost), Some(&old_heartbeat)).unwrap();
        let (next, bundle) = rig.exported("list").unwrap();
        assert!(next.may_follow(&lost) && bundle == v3, "{before:?} {after:?}");
        assert!(trust.verify_heartbeat(&rig.issuer.heartbeat(after).unwrap()).unwrap().counter > old_heartbeat.counter);
        assert_eq!((rig.vouched("list"), rig.vouched("other")), (Some(next.version), None));
        assert_eq!(rig.issuer.classes().unwrap()[0].suspected_theft, None);
        let routine = rig.issuer.publish(&class("list"), v2.clone(), false, rig.tick());
        assert!(matches!(routine, Err(IssuerError::Unreviewed { winner: Some(_), .. })), "{routine:?}");
        rig.issuer.settle(&class("list"), next.place().id().version).unwrap();
        assert!(rig.publish("list", &v2).may_follow(&next));
    }
}

#[test]
fn hearing_the_fleet_shows_a_wiped_issuer_what_to_outrank_but_not_that_it_knows_the_last_root() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let first_file = rig.trust().to_json();
    let ahead = rig.issuer.publish(&class("list"), v1, false, Timestamp(START.0 + 8_640_000)).unwrap().release;
    let trust = rig.trust();
    let heartbeat = trust.verify_heartbeat(&rig.issuer.heartbeat(rig.tick()).unwrap()).unwrap();
    rig.wipe();
    rig.disk.replace(&rig.paths.trust(), first_file.into(), Access::Public).unwrap();
    rig.issuer.adopt(&trust, std::slice::from_ref(&ahead), Some(&heartbeat)).unwrap();
    let report = &rig.issuer.classes().unwrap()[0];
    assert_eq!((report.standing, report.suspected_theft, report.vouched), (Standing::Behind, None, false));
    let next = rig.publish_urgent("list", &v2).version;
    assert!(next > ahead.version && next.counter() < ahead.version.counter() + 100);

    let proposed = rig.issuer.propose(&Change::default(), &[], rig.tick(), &mut || rig.secret());
    assert!(matches!(proposed, Err(IssuerError::Unheard(1))));
    assert_eq!(rig.rotate(&Change { unheard: true, ..Change::default() }).trust.epoch(), 2);
    assert_eq!(rig.rotate(&Change::default()).trust.epoch(), 3);
}

#[test]
fn a_copy_confirms_nothing_and_signs_no_root_until_the_operator_says_that_it_was_a_move() {
    let (dir, rig, [v1, v2]) = (tempfile::tempdir().unwrap(), Rig::new(1), versions());
    let paths = ["issuer", "copy"].map(|name| Paths::beside(dir.path().join(name)));
    let original = Issuer::init(Arc::new(RealDisk), &paths[0], &quick(), START, &mut || rig.secret()).unwrap();
    let release = original.publish(&class("list"), v1, false, START).unwrap().release;
    let trust = original.trust().unwrap();
    let own_heartbeat = trust.verify_heartbeat(&original.heartbeat(START).unwrap()).unwrap();
    for (from, to) in [(&paths[0].dir, &paths[1].dir), (&paths[0].floor, &paths[1].floor)] {
        assert!(std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    }

    let copy = Issuer::open(Arc::new(RealDisk), &paths[1].dir).unwrap();
    // Its relay was copied with it, and what that holds is not word from the fleet.
    copy.adopt(&trust, std::slice::from_ref(&release), Some(&own_heartbeat)).unwrap();
    assert!(matches!(copy.heartbeat(START), Err(IssuerError::NothingToConfirm)));
    let proposed = copy.propose(&Change::default(), &[], START, &mut || rig.secret());
    assert!(matches!(proposed, Err(IssuerError::Unheard(1))));
    assert!(copy.export().unwrap().statements.contains(release.statement()), "it still relays");
    assert!(original.classes().unwrap()[0].vouched);

    copy.resume().unwrap();
    assert!(copy.classes().unwrap()[0].vouched);
    assert!(copy.publish(&class("list"), v2, false, START).unwrap().record.patch_bytes.is_some());
    assert!(!copy.publish(&class("new"), Bytes::new(), false, START).unwrap().record.urgent);
}

#[test]
fn one_damaged_copy_of_the_floor_changes_nothing() {
    for copy in ["issuer-a", "issuer-b"] {
        let (rig, [v1, v2]) = (Rig::new(1), versions());
        let first = rig.publish("list", &v1);
        rig.disk.corrupt_file(&rig.paths.floor.join(copy)).unwrap();
        rig.clock.set(Timestamp(0));
        let next = rig.publish("list", &v2);
        assert!(next.version > first.version && next.segments.len() == 1 && next.urgent == first.urgent);
    }
}

#[test]
fn an_old_floor_does_not_take_the_directory_back() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let floor = rig.disk.snapshot(&rig.paths.floor);
    let newest = rig.publish("list", &v2);
    rig.disk.restore(&floor);
    rig.clock.set(START);
    assert_eq!(rig.exported("list"), Some((newest.clone(), v2)));
    assert!(rig.publish("list", &v1).version > newest.version);
}

#[test]
fn a_backup_from_before_a_rotation_signs_nothing_with_the_retired_keys() {
    let (rig, [v1]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let backup = rig.disk.snapshot(&rig.paths.dir);
    rig.rotate(&Change::default());
    rig.disk.restore(&backup);
    assert!(matches!(
        rig.issuer.publish(&class("list"), v1.clone(), false, rig.tick()),
        Err(IssuerError::NoKey { .. })
    ));
    assert_eq!(rig.rotate(&Change::default()).resigned.len(), 1, "the floor has the release");
    assert_eq!(rig.publish("list", &v1).version.epoch(), 3);
}

#[test]
fn a_snapshot_from_before_a_rotation_does_not_carry_its_old_policy_into_the_next_epoch() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let restored = rig.stolen();
    rig.rotate(&Change::default());
    let lost = rig.publish_urgent("list", &v2);

    restored.issuer.adopt(&rig.trust(), &[], None).unwrap();
    let rotation = restored.rotate(&Change::default());
    assert_eq!((rotation.resigned.len(), rotation.left_behind), (0, vec![class("list")]));
    assert_eq!((restored.standing("list"), restored.vouched("list")), (Standing::Retired, None));
    for name in ["list", "unknown"] {
        let routine = restored.issuer.publish(&class(name), v3.clone(), false, restored.tick());
        assert!(matches!(routine, Err(IssuerError::MissedEpoch { epoch: 1, .. })));
    }
    let next = restored.publish_urgent("list", &v3);
    assert!(next.may_follow(&lost) && restored.vouched("list") == Some(next.version));
}

#[test]
fn damage_to_any_one_file_of_state_is_repaired_by_the_next_publication() {
    let [v1, v2, v3] = versions();
    let original = Rig::new(1);
    original.publish("list", &v1);
    let last = original.publish("list", &v2);
    let [keys, settings, _] = original.paths.configuration();
    for (path, _) in original.disk.files().into_iter().filter(|(path, _)| !path.starts_with(&keys) && *path != settings)
    {
        let rig = original.stolen();
        rig.disk.corrupt_file(&path).unwrap();
        rig.issuer.news(&mut Cursor::default()).unwrap();
        assert!(rig.vouched("list").is_none_or(|version| version == last.version));
        let next = rig.publish("list", &v3);
        assert!(next.version > last.version && next.position() > last.position(), "{path:?}");
        assert_eq!(rig.exported("list").unwrap().1, v3, "{path:?}");
        assert_eq!(rig.handed_out(), original.trust());
    }
}

#[test]
fn another_fleets_floor_is_refused_and_left_alone() {
    let (rig, other) = (Rig::new(1), Rig::new(2));
    rig.disk.restore(&other.disk.snapshot(&other.paths.floor));
    let files = rig.disk.files();
    assert!(matches!(rig.issuer.publish(&class("a"), Bytes::new(), false, START), Err(IssuerError::OtherFleet(_))));
    assert_eq!(rig.disk.files(), files);
}

#[test]
fn a_newer_format_is_refused_and_left_alone() {
    let rig = Rig::new(1);
    let [_, settings, trust] = rig.paths.configuration();
    for path in [trust, settings] {
        let newer = Bytes::from_static(br#"{"format": 2, "unheard-of": true}"#);
        rig.disk.replace(&path, newer.clone(), Access::Public).unwrap();
        let result = Issuer::open(Arc::new(rig.disk.clone()), &rig.paths.dir).and_then(|issuer| issuer.trust());
        assert!(matches!(result, Err(IssuerError::UnknownFormat { path: named, format: 2 }) if named == path));
        assert_eq!(rig.disk.peek(&path), Some(newer));
    }
}

#[test]
fn a_damaged_page_of_the_log_is_left_out_and_stops_nothing() {
    let rig = Rig::new(1);
    (0..200).for_each(|index| drop(rig.publish("list", &noise(index, 10))));
    let signed = rig.issuer.history().unwrap();
    let (page, _) = rig.disk.files().into_iter().find(|(path, _)| path.starts_with("/issuer/log")).unwrap();
    rig.disk.corrupt_file(&page).unwrap();
    assert_eq!(rig.issuer.history().unwrap(), signed);
    rig.disk.corrupt_file(&rig.paths.floor.join("log").join(page.file_name().unwrap())).unwrap();
    assert_eq!(rig.issuer.lost_log_pages().unwrap(), 1);
    let told = rig.issuer.history().unwrap();
    assert_eq!((signed.len(), told.len()), (200, 200 - 64));
    assert!(told.iter().all(|record| signed.contains(record)));
    rig.publish("list", &Bytes::new());
}

#[test]
fn a_publisher_that_dies_after_losing_a_race_takes_nothing_from_the_log() {
    let (filled, [v1, v2]) = (Rig::new(1), versions());
    // The next record turns the log's first page, so both publishers save that page.
    (0..127).for_each(|index| drop(filled.publish("list", &noise(index, 10))));
    let completes = |&operations: &u64| {
        let (rig, has_lost) = (filled.stolen(), std::cell::OnceCell::new());
        let overtake = |_| {
            has_lost.get_or_init(|| {
                rig.publish("winner", &v1);
                rig.disk.stop_after(operations);
            });
        };
        let decision = Decision { content: Content::Bundle(v2.clone()), urgent: false, now: rig.tick() };
        let outcome = rig.issuer.decide(rig.issuer.begin(&class("loser")).unwrap(), &decision, &overtake);
        rig.disk.power_cut();
        assert!(rig.issuer.history().unwrap().len() >= 128, "after {operations} operations");
        outcome.is_ok()
    };
    assert!((0..).find(completes).unwrap() > 20);
}
