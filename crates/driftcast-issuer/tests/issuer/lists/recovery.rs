//! A list through restores, losses, rotations and thefts.

use std::sync::atomic::{AtomicUsize, Ordering};

use driftcast_core::parcel::Parcel;
use driftcast_core::patch::list::{Finding, ListFile, look_up};
use driftcast_core::payload::PayloadSpec;
use driftcast_core::statement::Release;
use driftcast_core::{Bytes, Timestamp, sha256};
use driftcast_issuer::lists::{Doubt, Pace, Round};
use driftcast_issuer::{Change, Revocation};
use driftcast_store::{Access, Disk, FakeDisk};

use super::{Desk, change, ids, on_devices, pair};
use crate::support::{Rig, class, revocation};

fn doubt(desk: &Desk<'_>) -> Option<Doubt> {
    desk.list.backlog(Round::Routine, false).unwrap().doubt
}

fn resume(rig: &Rig, found: &str) -> usize {
    rig.issuer.resume_list(&class("cards"), "ann", ids(found), &|| rig.tick()).unwrap()
}

fn payload_in(parcel: &Parcel, spec: &PayloadSpec) -> Option<Bytes> {
    parcel.payloads.iter().map(|payload| payload.bytes.clone()).find(|bytes| spec.matches(&sha256(bytes)))
}

fn has_conflict(rig: &Rig) -> bool {
    rig.issuer.classes().unwrap().iter().any(|report| report.conflict.is_some())
}

#[test]
fn a_restored_directory_gets_its_changes_back_from_the_spare() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "a");
    let backup = rig.disk.snapshot(&rig.paths.dir);
    desk.add("b", Pace::Urgent);
    desk.sign_all();
    desk.add("c", Pace::Routine);
    rig.disk.restore(&backup);
    assert_eq!(Desk::open(&rig).sign_all(), ids("a b c"));
}

#[test]
fn releases_that_a_restore_has_lost_are_signed_again_without_a_further_change() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "a");
    let backup = rig.disk.snapshot(&rig.paths.dir);
    desk.add("b", Pace::Urgent);
    desk.sign_all();
    rig.disk.restore(&backup);
    assert_eq!(Desk::open(&rig).sign_all(), ids("a b"));
}

#[test]
fn a_backup_on_a_new_machine_signs_only_urgent_additions_until_it_is_resumed() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "a b");
    let backup = rig.disk.snapshot(&rig.paths.dir);
    desk.add("forgotten", Pace::Routine);
    desk.sign_all();
    rig.disk.wipe();
    rig.disk.restore(&backup);

    let desk = Desk::open(&rig);
    desk.add("urgent", Pace::Urgent);
    desk.add("routine", Pace::Routine);
    desk.remove("b", Pace::Urgent);
    assert_eq!((desk.sign_all(), doubt(&desk), rig.vouched("cards")), (ids("a b urgent"), Some(Doubt::Restored), None));
    assert_eq!(resume(&rig, "a forgotten"), 1);
    assert_eq!((on_devices(&rig.issuer), doubt(&Desk::open(&rig))), (ids("a forgotten routine urgent"), None));
    assert!(rig.vouched("cards").is_some() && rig.vouched("cards+urgent").is_some());
}

#[test]
fn a_restored_issuer_keeps_the_ids_that_it_hears_and_otherwise_lets_no_device_call_one_clear() {
    for has_heard in [true, false] {
        let rig = Rig::new(1);
        let desk = Desk::create(&rig, "a");
        let backup = rig.disk.snapshot(&rig.paths.dir);
        desk.add("routine", Pace::Routine);
        desk.sign_all();
        desk.add("forgotten", Pace::Urgent);
        desk.sign(Round::Urgent);
        let (fleet, parts) =
            (rig.issuer.export().unwrap(), ["cards", "cards+urgent"].map(|it| rig.exported(it).unwrap()));
        rig.disk.wipe();
        rig.disk.restore(&backup);

        let desk = Desk::open(&rig);
        if has_heard {
            parts.iter().for_each(|(release, _)| _ = rig.hear(release));
            rig.issuer.report_neighbour().unwrap();
            assert_eq!(
                (
                    desk.list.recall(&|spec| payload_in(&fleet, spec), rig.tick()).unwrap(),
                    desk.list.has_forgotten().unwrap()
                ),
                (2, false)
            );
        }
        desk.add("new", Pace::Urgent);
        desk.sign(Round::Urgent);
        let [base, urgent] =
            [parts[0].1.clone(), rig.exported("cards+urgent").unwrap().1].map(|it| ListFile::open(it.into()).unwrap());
        let found = ids("new forgotten other").into_iter().map(|id| look_up(&id, Some(&base), Some(&urgent)));
        let found = Vec::from_iter(found.map(|finding| (finding == Finding::Listed, finding == Finding::Clear)));
        assert_eq!(found, [(true, false), (has_heard, false), (false, has_heard)]);
        resume(&rig, if has_heard { "" } else { "routine forgotten" });
        assert_eq!(on_devices(&rig.issuer), ids("a forgotten new routine"));
    }
}

#[test]
fn a_log_that_has_lost_signed_changes_removes_nothing_and_gets_them_back_from_the_signed_files() {
    let rig = Rig::new(1);
    Desk::create(&rig, "a b");
    [&rig.paths.dir, &rig.paths.floor].iter().for_each(|top| rig.disk.remove_tree(&top.join("lists")));
    let desk = Desk::open(&rig);
    desk.add("c", Pace::Routine);
    desk.remove("a", Pace::Routine);
    assert_eq!((desk.sign_all(), doubt(&desk)), (ids("a b c"), Some(Doubt::Lost)));
    assert_eq!(resume(&rig, ""), 2);
    let desk = Desk::open(&rig);
    desk.remove("a", Pace::Routine);
    assert_eq!((desk.sign_all(), desk.list.ids(), doubt(&desk)), (ids("b c"), ids("b c"), None));
}

#[test]
fn lost_signed_files_are_made_again_from_the_log() {
    for lost in [&["cards"][..], &["cards+urgent"], &["cards", "cards+urgent"]] {
        let rig = Rig::new(1);
        let desk = Desk::create(&rig, "a");
        desk.add("b", Pace::Urgent);
        desk.sign(Round::Urgent);
        let folder = |part: &&str| rig.paths.dir.join("payloads").join(hex::encode(class(part).id().0));
        lost.iter().for_each(|part| rig.disk.remove_tree(&folder(part)));
        let desk = Desk::open(&rig);
        desk.add("c", Pace::Urgent);
        assert_eq!(desk.sign(Round::Urgent).len(), 1);
        assert_eq!(desk.sign_all(), ids("a b c"), "{lost:?}");
    }
}

#[test]
fn a_base_is_due_at_once_if_the_urgent_file_needs_one_that_is_still_to_come() {
    let rig = Rig::new(1);
    Desk::create(&rig, "a").add(&String::from_iter((0..5_000).map(|n| format!("{n} "))), Pace::Routine);
    rig.disk.remove_tree(&rig.paths.dir.join("payloads").join(hex::encode(class("cards+urgent").id().0)));
    let desk = Desk::open(&rig);
    let is_pressing =
        || desk.list.prepare(false).and_then(|()| desk.list.backlog(Round::Routine, false)).unwrap().is_pressing();
    desk.add("b", Pace::Urgent);
    desk.sign(Round::Urgent);
    assert!(is_pressing());
    desk.sign(Round::Routine);
    assert!(!is_pressing());
}

#[test]
fn two_machines_that_signed_apart_end_with_the_union_and_no_conflict() {
    let bucket = FakeDisk::new(0);
    let [a, b] = pair(1, &bucket);
    let (here, there) = (Desk::create(&a, "both old"), Desk::open(&b));
    b.issuer.export().unwrap();
    here.add("a", Pace::Urgent);
    here.remove("both old", Pace::Routine);
    here.sign_all();
    there.record(change("b both", Pace::Urgent, None));
    there.record(change("routine", Pace::Routine, None));
    [Round::Urgent, Round::Routine].iter().for_each(|it| drop(there.list.sign_alone(*it, &|| b.tick()).unwrap()));
    assert_eq!(on_devices(&b.issuer.without_store()), ids("b both old routine"));

    // Any command gives the bucket the other's releases, and their changes with them.
    b.issuer.finish().unwrap();
    assert_eq!(a.vouched("cards+urgent"), None);
    here.sign(Round::Urgent);
    assert_eq!(on_devices(&a.issuer), ids("a b both routine"));
    assert_eq!((here.sign_all(), has_conflict(&a)), (ids("a b both routine"), false));
}

#[test]
fn a_machine_whose_additions_are_displaced_signs_the_ids_of_both_once_and_logs_only_its_own() {
    let bucket = FakeDisk::new(0);
    let [a, b] = pair(1, &bucket);
    let (here, there, alone) = (Desk::create(&a, "old"), Desk::open(&b), b.issuer.without_store());
    b.issuer.export().unwrap();
    there.record(change("b", Pace::Urgent, None));
    there.list.sign_alone(Round::Urgent, &|| b.tick()).unwrap();
    a.clock.set(Timestamp(b.tick().0 + 1_000));
    here.add("a", Pace::Urgent);
    let (winner, fleet) = (here.sign(Round::Urgent).remove(0).release, a.issuer.export().unwrap());
    b.clock.set(Timestamp(a.tick().0 + 1_000));
    alone.adopt(&a.trust(), std::slice::from_ref(&winner), None).unwrap();
    there.list.overhear(&|spec| payload_in(&fleet, spec)).unwrap();
    assert!(!there.list.backlog(Round::Urgent, true).unwrap().is_empty());
    let both = there.list.sign_alone(Round::Urgent, &|| b.tick()).unwrap().remove(0).release;
    assert_eq!((on_devices(&alone), there.list.ids()), (ids("a b old"), ids("b old")));

    let fleet = alone.export().unwrap();
    a.hear(&both);
    here.list.overhear(&|spec| payload_in(&fleet, spec)).unwrap();
    assert!(here.sign(Round::Urgent).is_empty() && there.list.backlog(Round::Urgent, true).unwrap().is_empty());
}

#[test]
fn a_mass_revocation_without_the_bucket_goes_in_a_base_which_shows_what_its_signer_knew() {
    let bucket = FakeDisk::new(0);
    let [a, b] = pair(1, &bucket);
    let (here, there) = (Desk::create(&a, "old"), Desk::open(&b));
    b.issuer.export().unwrap();
    here.add("a", Pace::Routine);
    let shared = here.sign(Round::Routine).remove(0).release;
    let many = String::from_iter((0..5_000).map(|n| format!("{n:016} ")));
    there.record(change(&many, Pace::Bulk, None));
    let [base, _notice] = &there.list.sign_alone(Round::Routine, &|| b.tick()).unwrap()[..] else { panic!() };
    let sent = on_devices(&b.issuer.without_store());
    assert_eq!((sent.len(), base.record.urgent), (5_001, false));
    let lacks = |later: &Release, earlier: &Release| {
        later.lineage.known_urgent.as_ref().unwrap().lacks(later.version, earlier.version)
    };
    assert!(lacks(&base.release, &shared) && lacks(&shared, &base.release));

    b.issuer.finish().unwrap();
    assert_eq!((here.sign_all().len(), has_conflict(&a)), (5_002, false));
    here.add("later", Pace::Routine);
    let later = here.sign(Round::Routine).remove(0).release;
    assert!(!lacks(&later, &shared) && !lacks(&later, &base.release));
}

#[test]
fn a_removal_spares_an_addition_that_a_restored_machine_stamps_before_it() {
    let bucket = FakeDisk::new(0);
    let [a, _] = pair(1, &bucket);
    let desk = Desk::create(&a, "old");
    let (backups, then) = ([&a.paths.dir, &a.paths.floor].map(|dir| a.disk.snapshot(dir)), a.tick());
    a.clock.set(Timestamp(then.0 + 30_000));
    let seen = desk.add("a", Pace::Routine);
    desk.remove("a", Pace::Routine);
    backups.iter().for_each(|backup| a.disk.restore(backup));

    let list = a.issuer.known_list(&class("cards")).unwrap();
    list.record([&change("a", Pace::Urgent, None)], then).unwrap();
    list.download().unwrap();
    assert_eq!((list.ids(), list.has_seen(&seen)), (ids("a old"), false));
}

#[test]
fn a_restored_bucket_is_mended_without_the_operator() {
    let bucket = FakeDisk::new(0);
    let [a, b] = pair(1, &bucket);
    let desk = Desk::create(&a, "a old");
    let backup = bucket.snapshot("/bucket".as_ref());
    desk.add("b", Pace::Urgent);
    desk.sign_all();
    desk.remove("old", Pace::Routine);
    bucket.restore(&backup);
    assert_eq!((desk.sign_all(), doubt(&desk)), (ids("a b"), None));
    assert!(a.vouched("cards").is_some() && a.vouched("cards+urgent").is_some());
    assert_eq!(Desk::open(&b).list.ids(), ids("a b"));
}

#[test]
fn a_list_goes_on_through_rotations_and_revocations() {
    let plain = Change { revocation: Some(Revocation::default()), ..Change::default() };
    for next_root in [Change::default(), plain, revocation()] {
        let bucket = FakeDisk::new(0);
        let [a, b] = pair(1, &bucket);
        Desk::create(&b, "a old").add("unsigned", Pace::Urgent);
        b.disk.wipe();
        a.rotate(&next_root);
        let desk = Desk::open(&a);
        desk.remove("old", Pace::Routine);
        assert_eq!((desk.sign_all(), has_conflict(&a)), (ids("a unsigned"), false));
        a.wipe();
        assert_eq!(Desk::open(&a).list.ids(), ids("a unsigned"));
    }
}

#[test]
fn after_a_revocation_the_list_is_as_the_log_says_whatever_the_thief_signed() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "a b");
    let thief = rig.stolen();
    let stolen = Desk::open(&thief);
    stolen.add("junk", Pace::Urgent);
    stolen.remove("a", Pace::Urgent);
    stolen.sign_all();
    let forged = ["cards", "cards+urgent"].map(|part| thief.exported(part).unwrap().0);
    forged.iter().for_each(|release| _ = rig.hear(release));
    desk.remove("b", Pace::Routine);
    assert_eq!((desk.sign(Round::Routine).len(), doubt(&desk)), (0, Some(Doubt::Overheard)));

    rig.rotate(&Change { revocation: Some(Revocation::default()), ..Change::default() });
    assert_eq!((desk.sign_all(), has_conflict(&rig)), (ids("a"), false));
    assert!(forged.iter().all(|forged| rig.exported(forged.class.as_str()).unwrap().0.may_follow(forged)));
}

#[test]
fn the_bucket_alone_cannot_change_a_list_and_nor_can_a_revoked_key() {
    let bucket = FakeDisk::new(0);
    let [a, b] = pair(1, &bucket);
    let (desk, thief) = (Desk::create(&a, "a"), Desk::open(&b));
    thief.record(change("a", Pace::Urgent, Some(thief.list.seen())));
    let segment = b.disk.files().into_iter().find(|(path, _)| path.extension() == Some("segment".as_ref())).unwrap().0;
    let unsigned = [&[1, 64][..], &[0; 64], &b.disk.peek(&segment).unwrap()].concat();
    bucket.write("/bucket/lists/cards/0-0.changes".as_ref(), unsigned.into(), Access::Public).unwrap();
    assert_eq!(desk.sign_all(), ids("a"));

    a.rotate(&revocation());
    let objects = || bucket.files().iter().filter(|(path, _)| path.extension() == Some("changes".as_ref())).count();
    let before = objects();
    assert!(thief.list.upload().is_err() && objects() > before, "it must be uploaded, and not acknowledged");
    assert_eq!(desk.sign_all(), ids("a"));
}

#[test]
fn an_addition_that_is_overheard_while_a_base_is_made_is_not_replaced_in_silence() {
    let bucket = FakeDisk::new(0);
    let [a, b] = pair(1, &bucket);
    let desk = Desk::create(&a, "a");
    desk.add("old", Pace::Urgent);
    desk.sign(Round::Urgent);
    let apart = Desk::open(&b);
    apart.record(change("theirs", Pace::Urgent, None));
    let theirs = apart.list.sign_alone(Round::Urgent, &|| b.tick()).unwrap().remove(0).release;

    // The base's removal changes the urgent file too. The signer reads the clock again once it has made that file.
    desk.remove("old", Pace::Routine);
    a.clock.set(Timestamp(b.tick().0 + 1_000));
    let readings = AtomicUsize::new(0);
    let clock = || {
        if readings.fetch_add(1, Ordering::Relaxed) == 1 {
            _ = a.hear(&theirs);
        }
        a.tick()
    };
    let made = desk.list.sign(Round::Routine, &clock).unwrap();
    assert!(readings.into_inner() > 1);
    let mut urgent_files = made.iter().map(|made| &made.release).filter(|release| release.class == theirs.class);
    assert!(urgent_files.all(|release| release.overlooks(&theirs)), "a device would call `theirs` clear");
    assert_eq!(doubt(&desk), Some(Doubt::Overheard));
}

#[test]
fn a_backup_whose_urgent_file_awaits_a_base_takes_no_forgotten_base_for_that() {
    let rig = Rig::new(1);
    let restore = |backup| {
        rig.disk.wipe();
        rig.disk.restore(backup);
    };
    let add = |id| {
        let desk = Desk::open(&rig);
        desk.add(id, Pace::Urgent);
        desk.sign(Round::Urgent);
    };
    let file = |part| ListFile::open(rig.exported(part).unwrap().1.into()).unwrap();
    Desk::create(&rig, "a");
    let backup = rig.disk.snapshot(&rig.paths.dir);
    restore(&backup);
    add("early");
    let backup = rig.disk.snapshot(&rig.paths.dir);
    resume(&rig, "");
    add("forgotten");
    let base = file("cards");

    rig.clock.set(Timestamp(rig.tick().0 + 6_000));
    restore(&backup);
    add("new");
    let found = |id| look_up(&ids(id)[0], Some(&base), Some(&file("cards+urgent")));
    assert!(found("new") == Finding::Listed && found("early") == Finding::Listed);
    assert!(found("forgotten") != Finding::Clear);
}
