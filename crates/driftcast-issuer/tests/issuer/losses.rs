//! Files that are lost, damaged, unreadable or slow to come: none is taken for empty, and none holds up another class.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::support::bucket::{Request, watched};
use crate::support::station::Station;
use crate::support::{Rig, class, exported, id_lists, noise, versions};
use driftcast_core::parcel::Parcel;
use driftcast_core::{Bytes, MAX_CLASSES};
use driftcast_issuer::{Content, Decision, Feed, Issuer, IssuerError, KEPT_VERSIONS, Losses};
use driftcast_store::{Access, Disk, FakeDisk};

/// Enough for the log to turn a page.
const MANY: u64 = 130;

fn files_of(disk: &FakeDisk, dir: &str, kind: &str) -> Vec<PathBuf> {
    let paths = disk.files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.starts_with(dir) && path.to_string_lossy().ends_with(kind)).collect()
}

fn damage_payloads(disk: &FakeDisk, dir: &str) {
    for path in files_of(disk, dir, ".payload") {
        let mut bytes = disk.peek(&path).unwrap().to_vec();
        bytes[0] ^= 1;
        disk.write(&path, bytes.into(), Access::Public).unwrap();
    }
}

fn classes_in(rig: &Rig, parcel: &Parcel) -> Vec<String> {
    let trust = rig.trust();
    parcel.statements.iter().filter_map(|it| Some(trust.verify_release(it).ok()?.class.to_string())).collect()
}

#[test]
fn a_machine_puts_back_the_pages_of_the_log_that_the_bucket_has_lost() {
    let bucket = FakeDisk::new(2);
    let [first, second] = Rig::new(1).share(&bucket);
    (0..MANY).for_each(|seed| _ = first.publish("list", &noise(seed, 10)));
    bucket.remove_tree("/bucket/log".as_ref());
    assert_eq!((second.issuer.lost_log_pages().unwrap(), second.issuer.mend().unwrap().log_pages), (1, 1));
    assert_eq!(first.issuer.mend().unwrap(), Losses::default());
    assert_eq!((second.issuer.lost_log_pages().unwrap(), second.issuer.history().unwrap().len()), (0, MANY as usize));
}

#[test]
fn the_floor_keeps_the_whole_log_through_a_restore() {
    let rig = Rig::new(1);
    let backup = rig.disk.snapshot(&rig.paths.dir);
    (0..MANY).for_each(|seed| _ = rig.publish("list", &noise(seed, 10)));
    let log = rig.issuer.history().unwrap();
    rig.disk.restore(&backup);
    assert_eq!(rig.issuer.history().unwrap(), log);
    assert_eq!(rig.issuer.mend().unwrap().log_pages, 0);
    rig.disk.remove_tree(&rig.paths.floor);
    assert_eq!(rig.issuer.history().unwrap(), log);
}

#[test]
fn a_revocation_in_an_outage_leaves_every_recent_version_to_roll_back_to() {
    for (has_seen_all, published_before) in [(true, 6), (false, 6), (true, 20), (false, 20)] {
        let ([first, second], mut lists) = (Rig::new(1).share(&FakeDisk::new(2)), id_lists(1, 2_000, 1));
        let mut published = Vec::new();
        let mut publish = |issuer: &driftcast_issuer::Issuer, urgent| {
            let bundle: Bytes = lists.next().unwrap();
            published
                .push((issuer.publish(&class("list"), bundle.clone(), urgent, first.tick()).unwrap().release, bundle));
        };
        for count in 0..published_before {
            publish(&first.issuer, false);
            if has_seen_all || count == 0 {
                second.issuer.finish().unwrap();
            }
        }
        publish(&second.issuer.without_store(), true);
        second.issuer.finish().unwrap();
        publish(&first.issuer, true);
        for (release, bundle) in published.iter().rev().take(KEPT_VERSIONS) {
            assert_eq!(first.issuer.bundle(&class("list"), Some(release.version)).unwrap(), bundle);
        }
    }
}

#[test]
fn a_damaged_payload_is_reported_and_leaves_the_other_classes_to_be_sent() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    rig.publish_urgent("list", &v1);
    damage_payloads(&rig.disk, "/issuer");
    rig.publish("other", &v2);
    assert_eq!(rig.issuer.examine().unwrap().classes, [class("list")]);
    let (export, feed) = (rig.issuer.export_with_gaps().unwrap(), Feed::new(rig.issuer.clone()));
    assert_eq!((classes_in(&rig, &export.parcel), export.lacking), (vec!["other".into()], vec![class("list")]));
    assert_eq!((feed.news().unwrap(), feed.withheld()), (Some(export.parcel), vec![class("list")]));
}

#[test]
fn a_payload_that_is_damaged_in_the_bucket_is_put_back_by_a_machine_that_has_it() {
    let (bucket, [v1]) = (FakeDisk::new(2), versions());
    let [first, second] = Rig::new(1).share(&bucket);
    first.publish("list", &v1);
    damage_payloads(&bucket, "/bucket");
    assert_eq!(second.issuer.examine().unwrap().classes, [class("list")]);
    assert_eq!([&first, &second].map(|rig| rig.issuer.examine().unwrap().classes), [[], []]);
    assert_eq!(second.exported("list").unwrap().1, v1);
}

#[test]
fn a_machine_that_reads_a_file_spoilt_removes_nothing_and_no_damaged_copy_replaces_it() {
    let (bucket, [v1]) = (FakeDisk::new(2), versions());
    let [first, second] = Rig::new(1).share(&bucket);
    first.publish("list", &v1);
    damage_payloads(&bucket, "/bucket");
    assert_eq!(second.issuer.examine().unwrap().classes, [class("list")]);
    // The same flip undoes it, as if the damage had been done on the way.
    damage_payloads(&bucket, "/bucket");
    damage_payloads(&first.disk, "/");
    first.issuer.mend().unwrap();
    assert_eq!(second.exported("list").unwrap().1, v1);
}

/// Polls as a daemon does, until the feed has news.
fn next_news(feed: &Feed) -> Parcel {
    let poll = || {
        std::thread::sleep(Duration::from_millis(10));
        feed.news_at_hand().ok()?
    };
    std::iter::repeat_with(poll).take(3_000).flatten().next().unwrap()
}

#[test]
fn a_payload_that_was_missing_is_sought_again_though_nothing_is_published() {
    let (bucket, [deny]) = (FakeDisk::new(2), versions());
    let [first, second] = Rig::new(1).share(&bucket);
    let feed = Feed::new(second.issuer.clone());
    next_news(&feed);
    first.publish_urgent("list", &deny);
    damage_payloads(&bucket, "/bucket");
    while feed.withheld().is_empty() {
        assert_eq!(feed.news_at_hand().unwrap(), None);
    }
    damage_payloads(&bucket, "/bucket");
    assert_eq!(classes_in(&first, &next_news(&feed)), ["list"]);
}

#[test]
fn a_release_that_is_being_downloaded_goes_before_its_successor_unless_that_revokes_it() {
    for is_revoked in [false, true] {
        let bucket = FakeDisk::new(2);
        let [first, second] = Rig::new(1).share(&bucket);
        let earlier = first.publish_urgent("list", &noise(1, 9_000));
        let (of_earlier, gate) = (files_of(&bucket, "/bucket", ".payload"), Arc::new(Mutex::new(())));
        let (line, held) = (gate.clone(), gate.lock().unwrap());
        let feed = Feed::new(watched(&second, &bucket, move |_, name| {
            drop(of_earlier.iter().any(|it| it.ends_with(name)).then(|| line.lock()));
            Ok(())
        }));
        next_news(&feed);
        let bundle = [&noise(1, 9_000)[..], &noise(2, 3_000)].concat().into();
        let later = if is_revoked { first.publish_urgent("list", &bundle) } else { first.publish("list", &bundle) };
        feed.news_at_hand().unwrap();
        drop(held);
        assert_eq!(next_news(&feed).statements[0], *if is_revoked { later } else { earlier }.statement());
    }
}

#[test]
fn an_export_without_the_store_carries_the_revocation_though_another_class_is_not_cached() {
    let ([first, second], [routes, deny]) = (Rig::new(1).share(&FakeDisk::new(2)), versions());
    first.publish("routes", &routes);
    second.issuer.finish().unwrap();
    let alone = second.issuer.without_store();
    alone.publish(&class("list"), deny.clone(), true, second.tick()).unwrap();
    assert_eq!(exported(&alone, "list").unwrap().1, deny);
    assert_eq!(alone.export_with_gaps().unwrap().lacking, [class("routes")]);
}

#[test]
fn a_payload_that_fails_or_is_slow_to_come_holds_up_no_other_class() {
    for is_slow in [false, true] {
        let (bucket, [deny]) = (FakeDisk::new(2), versions());
        let [first, second] = Rig::new(1).share(&bucket);
        first.publish("maps", &noise(1, 9_000));
        let (of_maps, gate) = (files_of(&bucket, "/bucket", ".payload"), Arc::new(Mutex::new(false)));
        first.publish_urgent("revocations", &deny);
        let (is_mended, held) = (gate.clone(), is_slow.then(|| gate.lock().unwrap()));
        let feed = Feed::new(watched(&second, &bucket, move |request, name| {
            match request == Request::Get && of_maps.iter().any(|it| it.ends_with(name)) && !*is_mended.lock().unwrap()
            {
                true => Err(IssuerError::Unavailable { address: name.into(), cause: "it is archived".into() }),
                false => Ok(()),
            }
        }));
        let next_classes =
            || std::iter::repeat_with(|| classes_in(&first, &next_news(&feed))).find(|it| !it.is_empty()).unwrap();
        assert_eq!(next_classes(), ["revocations"]);
        *held.unwrap_or_else(|| gate.lock().unwrap()) = true;
        assert_eq!(next_classes(), ["maps"]);
    }
}

#[test]
fn a_class_that_took_the_slot_of_a_retired_one_is_sent_whatever_its_name() {
    let rig = Rig::new(1);
    (0..MAX_CLASSES).for_each(|place| _ = rig.publish(&format!("rules{place}"), &noise(1, 10)));
    drop(Station::relay(&rig));
    let retire = Decision { content: Content::Nothing, urgent: false, now: rig.tick() };
    rig.issuer.decide(rig.issuer.begin(&class("rules9")).unwrap(), &retire, &|_| ()).unwrap();
    let release = rig.publish_urgent("banned", &noise(2, 10));
    assert!(Station::relay(&rig).0.node.newest_releases().any(|newest| *newest == release));
}

#[test]
fn a_rollback_in_an_outage_says_if_only_the_bucket_has_its_bundle() {
    let [rig, runner] = Rig::new(1).share(&FakeDisk::new(2));
    let [first, _] = [1, 2].map(|seed| runner.publish("list", &noise(seed, 1000)).version);
    let decision = Decision { content: Content::Earlier(first), urgent: true, now: rig.tick() };
    let roll_back = |issuer: &Issuer| issuer.decide(issuer.begin(&class("list"))?, &decision, &|_| ());
    let is_told =
        || roll_back(&rig.undoing_unheard().without_store()).unwrap_err().to_string().contains("without the bucket");
    rig.issuer.history().unwrap();
    assert!(is_told(), "it lacks the list of versions");
    rig.issuer.mend().unwrap();
    assert!(is_told(), "it has the list");
    roll_back(&rig.issuer).unwrap();
}

#[test]
fn a_damaged_copy_replaces_no_sound_one_when_a_restored_catalog_is_mended() {
    for (fails_listing, is_passed) in [(true, false), (false, true)] {
        let (bucket, [v1, routine]) = (FakeDisk::new(2), versions());
        let [first, second] = Rig::new(1).share(&bucket);
        let catalog = bucket.peek("/bucket/catalog".as_ref()).unwrap();
        first.publish_urgent("list", &v1);
        let files: Vec<_> =
            files_of(&bucket, "/bucket", ".payload").into_iter().map(|it| (bucket.peek(&it), it)).collect();
        bucket.write("/bucket/catalog".as_ref(), catalog, Access::Public).unwrap();
        if is_passed {
            // Its sweep is undone, as if it were still to come.
            second.clock.set(first.tick());
            second.publish("list", &routine);
            files.into_iter().for_each(|(bytes, path)| bucket.write(&path, bytes.unwrap(), Access::Public).unwrap());
        }
        damage_payloads(&first.disk, "/");
        let refusing = watched(&first, &bucket, move |request, name| match fails_listing && request == Request::List {
            true => Err(IssuerError::Unavailable { address: name.into(), cause: "it lists nothing".into() }),
            false => Ok(()),
        });
        refusing.history().unwrap();
        assert_eq!(second.exported("list").map(|(_, bundle)| bundle), Some(v1), "fails listing: {fails_listing}");
    }
}
