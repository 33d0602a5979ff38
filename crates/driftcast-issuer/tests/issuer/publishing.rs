//! What a publication contains, and what it refuses.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use crate::support::{Rig, START, class, id_lists, noise, patched, quick, versions};
use driftcast_core::statement::TrustFile;
use driftcast_core::{Bytes, MAX_BUNDLE_BYTES, MAX_CLASSES, Now, Timestamp, Uptime, Version};
use driftcast_issuer::{
    Change, Content, Decision, Feed, HEARTBEAT_PERIOD_US, Issuer, IssuerError, KEPT_VERSIONS, Paths, Setup, Stage,
    Standing,
};
use driftcast_store::RealDisk;

#[test]
fn every_version_that_the_log_reaches_patches_to_the_newest_in_bounded_storage() {
    let rig = Rig::new(1);
    let (mut held, mut checkpoints) = (Vec::new(), BTreeSet::new());
    for bundle in id_lists(1, 40_000, 20).take(140) {
        let release = rig.publish("list", &bundle);
        let parcel = rig.issuer.export().unwrap();
        held.push((release.position(), bundle.clone()));
        let reached: Vec<_> = held.iter().filter(|(position, _)| *position >= release.log_start).collect();
        assert!(reached.len() >= held.len().min(30), "only {} versions can patch", reached.len());
        // Replays are slow, and a fault in the log would last longer than this.
        if held.len() % 10 == 0 {
            for (position, old) in [reached[0], reached[reached.len() / 2]] {
                assert_eq!(patched(&parcel, &release, old.clone(), *position), bundle);
            }
            assert_eq!(rig.exported("list").unwrap().1, bundle);
        }
        checkpoints.insert(release.checkpoint.position);
        let files = rig.disk.files().into_iter().filter(|(path, _)| path.starts_with("/issuer/payloads"));
        let stored_bytes: u64 = files.map(|(_, len)| len).sum();
        assert!(
            stored_bytes < KEPT_VERSIONS as u64 * 90_000,
            "a bundle and its share of payloads for each kept version"
        );
    }
    assert!((4..16).contains(&checkpoints.len()), "{checkpoints:?}");
    assert_eq!(rig.issuer.history().unwrap().len(), 140);
}

#[test]
fn bundles_of_no_bytes_and_one_byte_work() {
    let rig = Rig::new(1);
    for bundle in [&b""[..], b"", b"a", b"b", b""].map(Bytes::from_static) {
        rig.publish("tiny", &bundle);
        assert_eq!(rig.exported("tiny").unwrap().1, bundle);
    }
}

#[test]
fn a_wholly_new_bundle_is_sent_whole_at_a_new_position() {
    let rig = Rig::new(1);
    let (first, second) = (rig.publish("maps", &noise(1, 30_000)), rig.publish("maps", &noise(2, 30_000)));
    assert_eq!((second.position(), second.segments.len()), (first.position() + 1, 0));
}

#[test]
fn the_same_bytes_again_get_a_new_version_and_no_new_payload() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let before = rig.publish("list", &v2);
    let again = rig.publish("list", &v2);
    assert!(again.version > before.version && again.issued > before.issued);
    assert!(again.payloads().eq(before.payloads()));
}

#[test]
fn a_release_names_the_newest_urgent_version_that_it_includes() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    assert_eq!(rig.publish("list", &v1).urgent, Version::NONE);
    let urgent = rig.publish_urgent("list", &v2);
    assert_eq!((urgent.urgent, rig.publish("list", &v3).urgent), (urgent.version, urgent.version));
}

#[test]
fn versions_rise_when_the_clock_stands_still_or_steps_back() {
    let rig = Rig::new(1);
    let publish = |now| rig.issuer.publish(&class("a"), Bytes::new(), false, now).unwrap().release.version;
    let versions = [START, START, Timestamp(0)].map(publish);
    assert_eq!(versions, [0, 1, 2].map(|later| Version::new(1, START.0 + later)));
}

#[test]
fn the_same_time_and_seed_give_the_same_bytes_on_any_number_of_threads() {
    let run = |threads| {
        rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
            let rig = Rig::with(1, &Setup { stamp_bits: 18, ..quick() });
            versions::<4>().iter().for_each(|bundle| drop(rig.publish("list", bundle)));
            (rig.issuer.export().unwrap(), rig.issuer.heartbeat(rig.tick()).unwrap())
        })
    };
    assert_eq!(run(1), run(7));
}

fn decision(bundle: &Bytes) -> Decision {
    Decision { content: Content::Bundle(bundle.clone()), urgent: false, now: START }
}

#[test]
fn a_publication_fails_if_one_that_began_later_commits_first_whatever_the_clocks_say() {
    for stage in [Stage::Comparing, Stage::Coding, Stage::Signing] {
        let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
        rig.publish("list", &v1);
        let later = std::cell::OnceCell::new();
        let interrupt = |reached| {
            if reached == stage {
                later.get_or_init(|| rig.issuer.publish(&class("list"), v2.clone(), true, Timestamp(0)).unwrap());
            }
        };
        let slow = rig.issuer.decide(rig.issuer.begin(&class("list")).unwrap(), &decision(&v3), &interrupt);
        let later = &later.get().unwrap().release;
        assert!(matches!(slow, Err(IssuerError::Superseded { by, .. }) if by == later.version));
        assert_eq!((rig.exported("list"), rig.issuer.history().unwrap().len()), (Some((later.clone(), v2)), 2));
    }
}

#[test]
fn an_urgent_publication_goes_on_from_an_ordinary_one_or_a_rotation_that_commits_while_it_builds() {
    let (rig, [v1, v2, v3]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let [first, second] = [(); 2].map(|()| rig.issuer.begin(&class("list")).unwrap());
    let (first, earlier) = (std::cell::Cell::new(Some(first)), std::cell::OnceCell::new());
    let interrupt = |_| {
        if let Some(ticket) = first.take() {
            earlier.get_or_init(|| rig.issuer.decide(ticket, &decision(&v2), &|_| ()).unwrap().release);
            rig.publish("other", &v1);
            rig.rotate(&Change::default());
        }
    };
    let last = rig.issuer.decide(second, &Decision { urgent: true, ..decision(&v3) }, &interrupt).unwrap().release;
    assert_eq!(last.version.epoch(), 2);
    assert_eq!(patched(&rig.issuer.export().unwrap(), &last, v2, earlier.get().unwrap().position()), v3);
}

#[test]
fn a_rollback_is_a_new_decision_for_any_kept_version_even_across_rotations() {
    let (rig, lists) = (Rig::new(1), versions::<{ KEPT_VERSIONS + 1 }>());
    let published = lists.each_ref().map(|list| rig.publish("list", list).version);
    let repeats = [(); 2].map(|()| rig.rotate(&Change::default()).resigned[0].version);
    let roll_back = |version| {
        let decision = Decision { content: Content::Earlier(version), urgent: true, now: rig.tick() };
        let rollbacks = rig.issuer.history().unwrap().into_iter().filter(|it| it.urgent).map(|it| it.version);
        let issuer = rig.undoing(rollbacks);
        issuer.decide(issuer.begin(&class("list")).unwrap(), &decision, &|_| ()).map(|made| made.release)
    };
    assert!(matches!(roll_back(published[0]), Err(IssuerError::NoVersion { kept, .. }) if kept.len() == KEPT_VERSIONS));
    for (version, index) in [(published[1], 1), (repeats[0], KEPT_VERSIONS), (published[5], 5)] {
        let release = roll_back(version).unwrap();
        assert!(release.version > repeats[1] && release.repeats.is_none() && release.urgent == release.version);
        assert_eq!(rig.exported("list").unwrap().1, lists[index]);
    }
}

#[test]
fn a_rehearsal_gives_the_sizes_of_the_real_publication_and_changes_nothing() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let (files, decision) = (rig.disk.files(), decision(&v2));
    let rehearsed = rig.issuer.rehearse(&class("list"), &decision, &|_| ()).unwrap();
    assert_eq!(rig.disk.files(), files);
    assert_eq!(rehearsed, rig.issuer.publish(&class("list"), v2, false, decision.now).unwrap().record);
}

#[test]
fn retiring_a_class_frees_its_slot_outlives_a_rotation_and_can_be_undone() {
    let (rig, [v1]) = (Rig::new(1), versions());
    let first = rig.publish("old", &v1);
    (1..MAX_CLASSES).for_each(|index| drop(rig.publish(&format!("class-{index}"), &Bytes::new())));
    let decide = |name, content| {
        let decision = Decision { content, urgent: false, now: rig.tick() };
        rig.issuer.decide(rig.issuer.begin(&class(name))?, &decision, &|_| ()).map(|made| made.release)
    };
    assert!(decide("old", Content::Nothing).unwrap().retires);
    assert!(matches!(decide("mistyped", Content::Nothing), Err(IssuerError::NoClass(_))));
    rig.publish("new", &v1);
    let repeated = rig.rotate(&Change::default()).resigned;
    assert!(repeated.iter().any(|record| record.retires && record.class == class("old")));
    assert_eq!((rig.standing("old"), rig.vouched("old")), (Standing::Ended, None));

    assert!(matches!(decide("old", Content::Earlier(first.version)), Err(IssuerError::TooManyClasses(_))));
    decide("new", Content::Nothing).unwrap();
    decide("old", Content::Earlier(first.version)).unwrap();
    assert_eq!(rig.exported("old").unwrap().1, v1);
}

#[test]
fn the_trust_file_lists_each_classs_newest_release() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish("list", &v1);
    let newest = [rig.publish("list", &v2), rig.publish("maps", &v1)];
    let text = String::from_utf8(rig.disk.peek(&rig.paths.trust()).unwrap().into()).unwrap();
    let mut listed = TrustFile::from_json(&text).unwrap().newest;
    listed.sort_by_key(|release| release.version);
    assert_eq!(listed, newest);
}

#[test]
fn publications_at_once_on_a_real_disk_form_one_log_and_keys_are_private() {
    let dir = tempfile::tempdir().unwrap();
    let (paths, rig) = (Paths::beside(dir.path().join("issuer")), Rig::new(1));
    let issuer = &Issuer::init(Arc::new(RealDisk), &paths, &quick(), START, &mut || rig.secret()).unwrap();
    let outcomes = std::thread::scope(|scope| {
        let publish = |bundle: &Bytes| issuer.decide(issuer.begin(&class("list"))?, &decision(bundle), &|_| ());
        // Each of the other seven can overtake it once.
        let persist = move |bundle: &Bytes| {
            (0..8).map(|_| publish(bundle)).find(|it| !matches!(it, Err(IssuerError::Superseded { .. })))
        };
        let start = |bundle: Bytes| scope.spawn(move || (persist(&bundle).unwrap().unwrap().release, bundle));
        versions::<8>().map(start).map(|thread| thread.join().unwrap())
    });
    let mut published = Vec::from(outcomes);
    published.sort_by_key(|(release, _)| release.version);
    assert!(published.is_sorted_by(|(a, _), (b, _)| a.version < b.version && a.position() < b.position()));
    assert_eq!(issuer.history().unwrap().len(), published.len());
    let (parcel, (newest, newest_bundle)) = (issuer.export().unwrap(), published.last().unwrap());
    for (release, bundle) in &published {
        assert_eq!(patched(&parcel, newest, bundle.clone(), release.position()), newest_bundle);
    }
    let modes =
        paths.keys().read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().permissions().mode() & 0o777);
    assert_eq!(modes.collect::<Vec<_>>(), [0o600; 3]);
}

#[test]
fn limits_are_refused_and_change_nothing() {
    let rig = Rig::new(1);
    (0..MAX_CLASSES).for_each(|index| drop(rig.publish(&format!("class-{index}"), &Bytes::new())));
    let operations = rig.disk.files();
    let publish = |name, len| rig.issuer.publish(&class(name), vec![0; len].into(), false, rig.tick());
    assert!(matches!(publish("one-more", 1), Err(IssuerError::TooManyClasses(_))));
    assert!(matches!(publish("class-0", MAX_BUNDLE_BYTES as usize + 1), Err(IssuerError::TooLarge(_))));
    let again = Issuer::init(Arc::new(rig.disk.clone()), &rig.paths, &quick(), START, &mut || rig.secret());
    assert!(matches!(again, Err(IssuerError::Exists(_))));
    assert_eq!(rig.disk.files(), operations);
    assert!(rig.vouched("class-63").is_some());
}

#[test]
fn a_class_whose_id_is_taken_is_refused() {
    let mut seen = std::collections::BTreeMap::new();
    let mut names = (0..).map(|index| class(&format!("c{index}")));
    let (first, second) = names.find_map(|name| Some((seen.insert(name.id(), name.clone())?, name))).unwrap();
    let rig = Rig::new(1);
    rig.publish(first.as_str(), &Bytes::new());
    assert!(matches!(rig.issuer.publish(&second, Bytes::new(), false, START), Err(IssuerError::ClassCollision(..))));
}

#[test]
fn the_feed_hands_over_each_release_once_and_a_heartbeat_after_it_and_every_minute() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let feed = Feed::new(rig.issuer.clone());
    let drain = |micros| {
        let now = Now { uptime: Uptime(micros), wall_ms: rig.tick().unix_ms(), wall_trusted: true };
        let parcels = std::iter::from_fn(|| feed.poll(now).unwrap());
        parcels.map(|parcel| (parcel.statements.len(), parcel.payloads.len())).collect::<Vec<_>>()
    };
    rig.publish("list", &v1);
    assert_eq!(drain(0), [(2, 1), (1, 0)], "the root, the release and its checkpoint, then a heartbeat");
    assert_eq!(drain(1), []);
    rig.publish("list", &v2);
    assert_eq!(drain(2), [(1, 2), (1, 0)], "the release, its checkpoint and its segment, then a heartbeat");
    assert_eq!(feed.due_at(), Uptime(2 + HEARTBEAT_PERIOD_US));
    assert_eq!(drain(2 + HEARTBEAT_PERIOD_US), [(1, 0)]);
}

#[test]
fn the_trust_file_keeps_a_release_that_the_issuer_has_forgotten() {
    let (rig, [v1]) = (Rig::new(1), versions());
    let forgotten = rig.publish("list", &v1);
    rig.wipe();
    let newest = [forgotten, rig.publish_urgent("maps", &v1)];
    let text = String::from_utf8(rig.disk.peek(&rig.paths.trust()).unwrap().into()).unwrap();
    assert_eq!(TrustFile::from_json(&text).unwrap().newest, newest);
}
