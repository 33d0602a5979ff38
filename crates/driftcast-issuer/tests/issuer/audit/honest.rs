//! Histories in which nobody cheats. `tests/faults/audit` has those with the real earlier programs.

use driftcast_core::statement::ReleaseKey;
use driftcast_issuer::{Change, Content, Decision, IssuerError, LineKind, Proof};
use driftcast_store::FakeDisk;

use super::{MANY, audit, export, noting, parcel, passes, publish_as_earlier, publish_routinely};
use crate::support::bucket::{Request, watched};
use crate::support::{Rig, class, noise, revocation, versions};

#[test]
fn each_line_says_what_it_was_and_why_and_the_note_stays_off_the_air() {
    let (rig, [good, bad]) = (noting(Rig::new(1), "TICKET-17"), versions());
    let version = rig.publish("list", &good).version;
    rig.publish_urgent("list", &bad);
    let undo = Decision { content: Content::Earlier(version), urgent: true, now: rig.tick() };
    rig.issuer.decide(rig.issuer.begin(&class("list")).unwrap(), &undo, &|_| ()).unwrap();
    rig.rotate(&Change::default());
    rig.rotate(&revocation());

    assert_eq!(passes(&rig, &parcel(&rig)), [Proof::Proven; 7]);
    let lines = audit(&rig, &export(&rig), &[]).lines;
    let kinds = Vec::from_iter(lines.iter().map(|line| line.kind.to_string())).join(" ");
    assert_eq!(kinds, "publication publication rollback rotation repeat revocation repeat");
    assert!(lines.iter().all(|line| line.note.is_some() == (line.kind != LineKind::Repeat)));
    assert_eq!(lines[5].note.as_ref().unwrap().as_str(), "TICKET-17");
    assert!(!rig.issuer.export().unwrap().to_bytes().windows(6).any(|bytes| bytes == b"TICKET"));
}

#[test]
fn a_note_changes_no_byte_of_a_release() {
    let [plain, noted] = [Rig::new(1), noting(Rig::new(1), &"x".repeat(500))];
    assert_eq!(noted.publish("list", &noise(1, 10)), plain.publish("list", &noise(1, 10)));
}

#[test]
fn machines_that_work_apart_at_random_leave_one_log_that_passes() {
    for seed in 0..4 {
        let (bucket, mut rng) = (FakeDisk::new(seed), fastrand::Rng::with_seed(seed));
        let rigs = noting(Rig::new(seed), "why").share(&bucket);
        let mut count = 0;
        while count < 2 * MANY {
            let rig = &rigs[rng.usize(..2)];
            let issuer = if rng.bool() { rig.issuer.without_store() } else { rig.issuer.clone() };
            for _ in 0..*rng.choice(&[1, 1, 1, 2, 3, 70]).unwrap() {
                let name = class(rng.choice(["list", "maps"]).unwrap());
                // The other machine's decision may be news to this one.
                match issuer.publish(&name, noise(count, 10), true, rigs[0].tick()) {
                    Err(IssuerError::Superseded { .. }) => {}
                    published => count += published.map(|_| 1).unwrap(),
                }
            }
        }
        [0, 1, 0].iter().for_each(|at| rigs[*at].issuer.finish().unwrap());
        let proofs = passes(&rigs[0], &parcel(&rigs[1]));
        assert!(proofs.len() as u64 >= count && proofs.iter().all(|proof| *proof == Proof::Proven), "{seed}");
        assert_eq!(export(&rigs[0]), export(&rigs[1]), "{seed}");
    }
}

#[test]
fn a_line_of_an_outage_that_a_revocation_did_not_know_is_unproven_and_no_fault() {
    for (change, proof) in [(revocation(), Proof::RevokedKey), (Change::default(), Proof::Proven)] {
        let ([first, second], [one, two]) = (Rig::new(1).share(&FakeDisk::new(2)), versions());
        first.publish("list", &one);
        second.issuer.finish().unwrap();
        second.issuer.without_store().publish(&class("list"), two, true, first.tick()).unwrap();
        first.rotate(&change);
        second.issuer.finish().unwrap();
        first.publish_urgent("list", &one);
        assert_eq!(passes(&first, &parcel(&first))[..3], [Proof::Proven, proof, Proof::Proven]);
    }
}

#[test]
fn a_delegate_and_the_issuer_each_pass_with_a_parcel_that_has_the_others_releases() {
    let (rig, [one, two]) = (noting(Rig::new(1), "why"), versions());
    let key = rig.key();
    rig.rotate(&Change { delegate: vec![ReleaseKey::new(key.public(), vec![class("maps")])], ..Change::default() });
    let delegate = rig.delegate(&key);
    delegate.publish_urgent("maps", &one);
    rig.publish("list", &two);
    rig.rotate(&Change::default());
    let both = [parcel(&rig), parcel(&delegate), vec![rig.issuer.heartbeat(rig.tick()).unwrap()]].concat();
    assert_eq!((passes(&rig, &both).len(), passes(&delegate, &both).len()), (4, 1));
    assert!(audit(&rig, &export(&rig), &both).remarks.concat().contains("its key keeps a log of its own"));
}

#[test]
fn a_rebuilt_or_restored_issuer_passes_and_says_that_it_may_have_forgotten_lines() {
    for is_rebuilt in [false, true] {
        let (rig, [one, two, three]) = (noting(Rig::new(1), "why"), versions());
        rig.publish("list", &one);
        let backup = rig.disk.snapshot(&rig.paths.dir);
        rig.publish("list", &two);
        let carried = parcel(&rig);
        rig.wipe();
        if !is_rebuilt {
            rig.disk.restore(&backup);
        }
        rig.publish_urgent("list", &three);
        assert_eq!(passes(&rig, &carried).len(), if is_rebuilt { 1 } else { 2 });
        assert!(audit(&rig, &export(&rig), &carried).remarks.concat().contains("restored or rebuilt"));
    }
}

#[test]
fn an_earlier_programs_lines_are_unproven_and_only_the_first_are_from_before_the_upgrade() {
    let rig = Rig::new(1);
    publish_as_earlier(&rig, 1);
    assert_eq!(passes(&rig, &parcel(&rig)), [Proof::BeforeUpgrade]);
    publish_routinely(&rig, 1);
    publish_as_earlier(&rig, 2);
    let proofs = [Proof::BeforeUpgrade, Proof::Proven, Proof::EarlierProgram, Proof::EarlierProgram];
    assert_eq!(passes(&rig, &parcel(&rig)), proofs);
    publish_routinely(&rig, 2);
    assert_eq!(passes(&rig, &parcel(&rig))[..4], proofs);
}

#[test]
fn a_revocation_asks_the_bucket_for_no_page_and_a_later_line_names_them() {
    let bucket = FakeDisk::new(2);
    let rig = Rig::new(1);
    publish_as_earlier(&rig, MANY);
    let [first, second] = rig.share(&bucket);
    second.issuer.finish().unwrap();
    second.disk.remove_tree(&second.paths.dir.join("log"));
    let watching = watched(&second, &bucket, |request, name| {
        assert!(request != Request::Get || !name.starts_with("log/"), "it waited for {name}");
        Ok(())
    });
    watching.publish(&class("list"), noise(0, 20), true, first.tick()).unwrap();
    assert_eq!(passes(&first, &[])[0], Proof::EarlierProgram);
    publish_routinely(&first, 1);
    assert_eq!(passes(&first, &[])[..MANY as usize], [Proof::BeforeUpgrade; MANY as usize]);
    let altered = export(&first).replacen("\"urgent\":false", "\"urgent\":true", 1);
    assert!(!audit(&first, &altered, &[]).faults.is_empty());
}

#[test]
fn a_power_cut_at_any_point_of_a_publication_or_a_rotation_that_turns_a_page_leaves_a_log_that_passes() {
    let base = noting(Rig::new(1), "why");
    publish_routinely(&base, 126);
    for operations in 0.. {
        let rig = base.stolen();
        rig.issuer.resume().unwrap();
        let proposal = rig.issuer.propose(&Change::default(), &[], rig.tick(), &mut || rig.secret()).unwrap();
        rig.disk.stop_after(operations);
        let published = rig.issuer.publish(&class("list"), noise(0, 20), true, rig.tick());
        let is_done = published.and_then(|_| rig.issuer.accept(&proposal)).is_ok();
        rig.disk.power_cut();
        rig.publish_urgent("list", &noise(1, 20));
        assert!(passes(&rig, &parcel(&rig)).iter().all(|proof| *proof == Proof::Proven), "{operations}");
        if is_done {
            break;
        }
    }
}
