//! What the last releases of formats 1, 2 and 3 wrote: issuer directories, a bucket and a device. Every later build must open
//! them, so never write them again: add others beside them. Their keys are public and belong to no real fleet.

use std::path::Path;
use std::sync::Arc;

use crate::support::{class, exported};
use driftcast_core::{Bytes, Timestamp};
use driftcast_issuer::store::Directory;
use driftcast_issuer::{Change, Content, Decision, Issuer, IssuerError, Proposal, Standing};
use driftcast_store::{Access, Disk, FakeDisk, RealDisk};

/// In memory, since opening may repair and publishing writes.
fn load(name: &str) -> FakeDisk {
    let (source, disk) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name), FakeDisk::new(1));
    for (path, entry) in RealDisk.walk(&source).unwrap() {
        let copy = Path::new("/").join(path.strip_prefix(&source).unwrap());
        match entry.is_dir {
            true => disk.create_dir_all(&copy, Access::Public).unwrap(),
            false => disk.replace(&copy, RealDisk.read(&path).unwrap(), Access::Public).unwrap(),
        }
    }
    disk
}

fn fixture() -> (FakeDisk, Issuer) {
    let disk = load("format-1");
    let issuer = Issuer::open(Arc::new(disk.clone()), Path::new("/issuer")).unwrap();
    (disk, issuer)
}

/// What `seq -f 'deny truck %g' COUNT` prints.
fn list(count: u32) -> Bytes {
    (1..=count).map(|truck| format!("deny truck {truck}\n")).collect::<String>().into()
}

#[test]
fn a_format_1_issuer_opens_and_goes_on_with_its_log_and_its_proposed_root() {
    let (disk, issuer) = fixture();
    let (old, bundle) = exported(&issuer, "revocations").unwrap();
    assert_eq!((old.version.epoch(), old.segments.len(), bundle), (2, 1, list(303)));
    assert_eq!(exported(&issuer, "rules").unwrap().1.len(), 16);
    assert!(issuer.export().unwrap().payloads.iter().all(|payload| payload.merkle_cap.is_some()));
    let heartbeat = issuer.trust().unwrap().verify_heartbeat(&issuer.heartbeat(Timestamp(0)).unwrap()).unwrap();
    assert_eq!(heartbeat.version_of(class("rules").id()), Some(old.version));
    assert_eq!(Proposal::read(&disk, &issuer.paths().proposal()).unwrap().body().epoch, 3);
    assert_eq!(issuer.history().unwrap().len(), 6);
    assert!(issuer.classes().unwrap().iter().all(|report| report.standing == Standing::Current && report.vouched));

    let next = issuer.publish(&class("revocations"), list(304), false, Timestamp(0)).unwrap().release;
    assert!(next.version > old.version && (next.checkpoint, next.urgent) == (old.checkpoint, old.urgent));
    let rotation = issuer.accept(&Proposal::read(&disk, Path::new("/signed-root")).unwrap()).unwrap();
    assert_eq!((rotation.trust.epoch(), rotation.resigned.len()), (3, 2));
    assert_eq!(exported(&issuer, "revocations").unwrap().1, list(304));
}

#[test]
fn the_second_copy_of_a_format_1_floor_is_enough() {
    let (disk, issuer) = fixture();
    disk.remove(Path::new("/issuer.floor/issuer-a")).unwrap();
    assert_eq!(issuer.classes().unwrap().iter().filter(|report| report.vouched).count(), 2);
}

#[test]
fn a_catalog_or_floor_of_a_newer_format_is_refused_and_left_alone() {
    for name in ["/issuer/catalog", "/issuer.floor/issuer-a"] {
        let (disk, issuer) = fixture();
        let checksum = hex::encode(driftcast_core::sha256(b"6\nunheard of"));
        disk.replace(Path::new(name), format!("driftcast-store 6 {checksum}\nunheard of").into(), Access::Public)
            .unwrap();
        let files = disk.files();
        let refused = issuer.publish(&class("revocations"), list(1), false, Timestamp(0)).unwrap_err();
        assert!(matches!(refused, IssuerError::UnknownFormat { format: 6, .. }), "{refused}");
        assert_eq!(disk.files(), files);
    }
}

#[test]
fn a_format_1_issuer_without_its_floor_confirms_nothing_until_it_is_resumed() {
    let (disk, issuer) = fixture();
    disk.remove_tree(Path::new("/issuer.floor"));
    let publish = || issuer.publish(&class("revocations"), list(304), false, Timestamp(0));
    assert!(matches!(issuer.heartbeat(Timestamp(0)), Err(IssuerError::NothingToConfirm)));
    issuer.resume().unwrap();
    assert!(publish().unwrap().record.patch_bytes.is_some());
}

/// It lost its floor, and then published one of its two classes with `--unheard`, a century ahead.
#[test]
fn a_format_2_issuer_goes_on_above_its_leap_and_still_knows_which_class_it_may_have_forgotten() {
    let issuer = Issuer::open(Arc::new(load("format-2")), Path::new("/issuer")).unwrap();
    let (old, bundle) = exported(&issuer, "revocations").unwrap();
    let standings: Vec<_> = issuer.classes().unwrap().iter().map(|report| (report.standing, report.vouched)).collect();
    assert_eq!((bundle, standings), (list(303), vec![(Standing::Current, true), (Standing::Unknown, false)]));
    assert_eq!(issuer.history().unwrap().len(), 7);

    let next = issuer.publish(&class("revocations"), list(304), false, old.issued).unwrap();
    assert!(next.release.may_follow(&old) && next.record.patch_bytes.is_some_and(|bytes| bytes < 50));
    assert_eq!(issuer.bundle(&class("revocations"), Some(old.version)).unwrap(), list(303));
    let propose = |unheard| issuer.propose(&Change { unheard, ..Change::default() }, &[], old.issued, &mut entropy);
    assert!(matches!(propose(false), Err(IssuerError::Unheard(2))));
    let rotation = issuer.accept(&propose(true).unwrap()).unwrap();
    let revocation = issuer.bundle(&class("revocations"), Some(next.release.urgent)).unwrap();
    let signed = Vec::from_iter(rotation.resigned.iter().map(|record| record.sha256));
    assert_eq!(signed, [driftcast_core::sha256(&revocation), next.release.sha256]);
    assert_eq!(rotation.left_behind, [class("rules")]);
}

fn entropy() -> [u8; 32] {
    std::array::from_fn(|_| fastrand::u8(..))
}

/// This machine revoked a truck without the bucket, and another then made a routine release through it.
#[test]
fn a_format_2_bucket_opens_with_its_whole_log_and_takes_in_a_revocation_from_an_outage() {
    let disk = Arc::new(load("format-2"));
    let bucket = Arc::new(Directory::new(disk.clone(), "/bucket/catalog".into()));
    let issuer = Issuer::open_with(disk, Path::new("/shared"), |_| Ok(bucket)).unwrap();
    let (revocation, bundle) = exported(&issuer, "revocations").unwrap();
    let (log, status) = (issuer.history().unwrap(), issuer.status().unwrap());
    assert_eq!((bundle, log.len(), status.is_restored), (list(302), 132, false));
    assert!(log.iter().all(|record| record.version <= revocation.version));
    assert!(status.classes[0].conflict.is_some() && status.classes[1].vouched);

    let publish = |urgent| issuer.publish(&class("revocations"), list(303), urgent, revocation.issued);
    assert!(matches!(publish(false), Err(IssuerError::Unreviewed { .. })));
    let next = publish(true).unwrap();
    assert!(next.release.may_follow(&revocation) && next.record.patch_bytes.is_some_and(|bytes| bytes < 50));
    assert_eq!((next.trouble, &issuer.classes().unwrap()[0].conflict), (None, &None));
}

/// Each machine made a revocation that the other did not know of.
#[test]
fn two_revocations_that_format_2_made_apart_are_a_conflict() {
    let disk = Arc::new(load("format-2-apart"));
    let bucket = Arc::new(Directory::new(disk.clone(), "/bucket/catalog".into()));
    let issuer = Issuer::open_with(disk, Path::new("/shared"), |_| Ok(bucket)).unwrap();
    let conflict = issuer.classes().unwrap().remove(0).conflict.unwrap();
    assert_eq!((exported(&issuer, "revocations").unwrap().1, conflict.losers.len()), (list(3), 1));
    assert_eq!(issuer.bundle(&class("revocations"), Some(conflict.losers[0].version)).unwrap(), list(2));
    issuer.settle_over(&class("revocations"), conflict.winner.unwrap().version, &[conflict.losers[0].version]).unwrap();
    assert_eq!(issuer.classes().unwrap()[0].conflict, None);
}

/// The same story, after which the operator accepted the winner.
#[test]
fn a_format_3_bucket_opens_with_its_settled_conflict() {
    let disk = Arc::new(load("format-3"));
    let bucket = Arc::new(Directory::new(disk.clone(), "/bucket/catalog".into()));
    let issuer = Issuer::open_with(disk, Path::new("/shared"), |_| Ok(bucket)).unwrap();
    let ((old, bundle), report) = (exported(&issuer, "revocations").unwrap(), issuer.classes().unwrap().remove(0));
    assert_eq!((bundle, issuer.history().unwrap().len(), report.conflict, report.vouched), (list(3), 3, None, true));
    let next = issuer.publish(&class("revocations"), list(4), false, old.issued).unwrap().release;
    assert!(next.may_follow(&old) && next.lineage.replaces.iter().flatten().count() == 2);
}

#[test]
fn a_dry_run_upgrades_nothing() {
    for format in ["format-1", "format-2"] {
        let disk = load(format);
        let contents = || disk.files().into_iter().map(|(path, _)| (disk.peek(&path), path)).collect::<Vec<_>>();
        let (before, issuer) = (contents(), Issuer::open(Arc::new(disk.clone()), Path::new("/issuer")).unwrap());
        let decision = Decision { content: Content::Bundle(list(304)), urgent: false, now: Timestamp(0) };
        issuer.rehearse(&class("revocations"), &decision, &|_| ()).unwrap();
        assert_eq!(
            (issuer.candidates(&Default::default()).unwrap().len(), issuer.only_looking().classes().unwrap().len()),
            (2, 2)
        );
        assert!(contents() == before, "{format}");
    }
}

#[test]
fn only_a_restored_state_of_format_2_may_have_leapt() {
    for (format, has_floor) in [("format-1", false), ("format-2", true), ("format-2", false)] {
        let disk = load(format);
        if !has_floor {
            disk.remove_tree(Path::new("/issuer.floor"));
        }
        let issuer = Issuer::open(Arc::new(disk), Path::new("/issuer")).unwrap();
        let start = issuer.begin(&class("revocations")).unwrap();
        assert_eq!(start.may_have_leapt(), format == "format-2" && !has_floor);
    }
}
