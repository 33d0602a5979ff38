//! An issuer after power cuts, restored backups, wipes and damage.

mod support;

use std::sync::Arc;

use driftcast_core::{Bytes, Timestamp};
use driftcast_issuer::{Change, Cursor, Issuer, IssuerError, Paths, Proposal, Standing};
use driftcast_store::{Access, Disk, FakeDisk};
use support::{Rig, START, class, noise, quick, versions};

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
        let result = proposal.and_then(|proposal| rig.issuer.accept(&proposal, rig.tick()));
        let was_whole = rig.disk.operations() - start <= operations && result.is_ok();
        rig.disk.power_cut();

        let ((release, bundle), trust) = (rig.exported("list").unwrap(), rig.trust());
        assert!(result.is_err() || trust.epoch() == 2);
        assert_eq!((release.version.epoch(), &bundle), (trust.epoch(), &v1));
        assert_eq!(rig.disk.peek(&rig.paths.trust()).unwrap(), trust.to_json());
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
            issuer.accept(&Proposal::read(&disk, &paths.proposal()).unwrap(), START).unwrap();
        }
        assert_eq!(issuer.publish(&class("a"), Bytes::new(), false, START).unwrap().release.position(), 0);
        was_reported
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
fn a_restored_backup_neither_sends_nor_vouches_for_nor_builds_on_what_was_superseded() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let untouched = rig.publish("other", &v1);
    let backup = rig.disk.snapshot(&rig.paths.dir);
    let lost = rig.publish_urgent("list", &v2);
    rig.disk.restore(&backup);
    rig.clock.set(START);

    assert_eq!((rig.standing("list"), rig.vouched("list"), rig.exported("list")), (Standing::Behind, None, None));
    assert_eq!(rig.vouched("other"), Some(untouched.version));
    assert!(!rig.hear(&lost));
    assert_eq!(rig.vouched("list"), Some(lost.version));

    rig.clock.set(START);
    let next = rig.publish("list", &v3);
    assert!(next.version > lost.version && next.log_start > lost.position() && next.segments.is_empty());
    assert_eq!((next.urgent, rig.vouched("list")), (lost.version, Some(next.version)));
}

#[test]
fn a_backup_restored_with_its_floor_adopts_what_it_hears_but_does_not_vouch_for_it() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let restored = rig.stolen();
    rig.clock.set(Timestamp(START.0 + 1_000_000));
    let lost = rig.publish("list", &v2);

    assert!(restored.hear(&lost) && !restored.hear(&lost));
    assert_eq!((restored.standing("list"), restored.vouched("list")), (Standing::Overtaken, None));
    assert_eq!(restored.rotate(&Change::default()).left_behind, [class("list")]);
    let next = restored.publish("list", &v3);
    assert!(next.version > lost.version && next.log_start > lost.position());
    assert_eq!(next.urgent, next.version, "an urgent version may have been missed");
}

#[test]
fn a_wiped_issuer_publishes_urgently_past_all_it_forgot_and_vouches_only_for_that() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let (mut lost, other) = (rig.publish("list", &v2), rig.publish("other", &v1));
    for _ in 0..2 {
        rig.wipe();
        rig.hear(&other);
        assert_eq!((rig.vouched("list"), rig.vouched("other")), (None, None));
        let next = rig.publish("list", &v3);
        assert!(next.version > lost.version && next.log_start > lost.position() && next.urgent == next.version);
        assert_eq!((rig.vouched("list"), rig.vouched("other")), (Some(next.version), None));
        lost = rig.publish("list", &v2);
        assert_eq!((lost.segments.len(), lost.urgent), (1, next.version));
    }
}

#[test]
fn a_wiped_issuer_whose_clock_is_plainly_wrong_signs_nothing() {
    let rig = Rig::new(1);
    rig.wipe();
    assert!(matches!(
        rig.issuer.publish(&class("a"), Bytes::new(), false, Timestamp(5)),
        Err(IssuerError::ClockBehind)
    ));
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
fn an_old_floor_is_not_believed() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    rig.publish("other", &v1);
    let floor = rig.disk.snapshot(&rig.paths.floor);
    let newest = rig.publish("list", &v2);
    rig.disk.restore(&floor);
    assert_eq!((rig.standing("list"), rig.standing("other")), (Standing::Unknown, Standing::Unknown));
    rig.clock.set(START);
    let next = rig.publish("list", &v2);
    assert!(next.version > newest.version);
    assert_eq!((rig.vouched("list"), rig.vouched("other")), (Some(next.version), None));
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
    assert_eq!(rig.rotate(&Change::default()).left_behind, [class("list")]);
    assert_eq!(rig.publish("list", &v1).version.epoch(), 3);
}

#[test]
fn a_snapshot_from_before_a_rotation_does_not_carry_its_old_policy_into_the_next_epoch() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let restored = rig.stolen();
    rig.rotate(&Change::default());
    rig.publish_urgent("list", &v2);

    restored.issuer.adopt(&rig.trust(), &[]).unwrap();
    let rotation = restored.rotate(&Change::default());
    assert_eq!((rotation.resigned.len(), rotation.left_behind), (0, vec![class("list")]));
    assert_eq!((restored.standing("list"), restored.vouched("list")), (Standing::Retired, None));
    let next = restored.publish("list", &v3);
    assert_eq!((next.urgent, restored.vouched("list")), (next.version, Some(next.version)));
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
        assert_eq!(rig.disk.peek(&rig.paths.trust()).unwrap(), original.trust().to_json());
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
fn a_damaged_log_may_lose_a_line_but_never_tells_of_a_release_that_was_not_signed() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    rig.publish("list", &v2);
    let (signed, path) = (rig.issuer.history().unwrap(), rig.paths.dir.join("log.jsonl"));
    let intact = rig.disk.peek(&path).unwrap();
    for at in 0..intact.len() {
        let mut damaged = intact.to_vec();
        damaged[at] ^= 1;
        rig.disk.write(&path, damaged.into(), Access::Public).unwrap();
        let told = rig.issuer.history().unwrap();
        assert!(told.iter().all(|record| signed.contains(record)), "byte {at}: {told:?}");
        assert!(!told.is_empty() || intact[at] == b'\n', "byte {at}");
    }
}
