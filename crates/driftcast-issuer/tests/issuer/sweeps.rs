//! A machine may be paused for any time between reading the state and removing the files that it does not name.

use crate::support::bucket::{Request, paused};
use crate::support::{Rig, class, exported, id_lists, noise, versions};
use driftcast_core::Bytes;
use driftcast_issuer::{Cursor, KEPT_VERSIONS};
use driftcast_store::FakeDisk;

/// Two machines that have `first`, and their bucket. The first machine's clock is ahead, so its versions are higher.
fn pair(first: &Bytes) -> ([Rig; 2], FakeDisk) {
    let (rig, bucket) = (Rig::new(1), FakeDisk::new(2));
    rig.publish("list", first);
    let rigs = rig.share(&bucket);
    rigs[1].exported("list").unwrap();
    (0..10).for_each(|_| _ = rigs[0].tick());
    (rigs, bucket)
}

/// The revocation is a patch of the first version. After enough rewrites the bucket's state no longer names that either.
#[test]
fn a_sweep_of_the_bucket_spares_a_revocation_that_arrives_from_an_outage_meanwhile() {
    for rewrites in [1, KEPT_VERSIONS as u64] {
        for at in [Request::List, Request::Remove] {
            let [v1, deny] = versions();
            let ([first, second], bucket) = pair(&v1);
            second.issuer.without_store().publish(&class("list"), deny.clone(), true, second.tick()).unwrap();
            (1..rewrites).for_each(|seed| _ = first.publish("list", &noise(seed, 9000)));
            let returning = second.issuer.clone();
            let sweeper = paused(&first, &bucket, at, move || returning.finish().unwrap());
            sweeper.publish(&class("list"), noise(0, 9000), false, first.tick()).unwrap();

            first.disk.remove_tree(&first.paths.dir.join("payloads"));
            assert_eq!(first.issuer.examine().unwrap().classes, [], "{rewrites} rewrites, paused at {at:?}");
            assert_eq!(first.exported("list").unwrap().1, deny);
            assert_eq!(exported(&second.issuer.without_store(), "list").unwrap().1, deny);
        }
    }
}

#[test]
fn files_that_came_from_an_outage_are_removed_once_nothing_names_them() {
    let mut lists = id_lists(1, 2_000, 1);
    let ([first, second], bucket) = pair(&lists.next().unwrap());
    let revoked = second.issuer.without_store().publish(&class("list"), lists.next().unwrap(), true, second.tick());
    first.publish("list", &lists.next().unwrap());
    second.issuer.finish().unwrap();
    let payloads = || bucket.files().into_iter().filter(|(path, _)| path.starts_with("/bucket/payloads"));
    let before: Vec<_> = payloads().collect();
    first.issuer.settle(&class("list"), revoked.unwrap().release.version).unwrap();
    // The latest revocation stays, so another must follow.
    first.publish_urgent("list", &noise(0, 9000));
    (1..KEPT_VERSIONS as u64).for_each(|seed| _ = first.publish("list", &noise(seed, 9000)));
    assert!(!before.is_empty() && payloads().all(|file| !before.contains(&file)));
}

/// Files are named by their hashes, so each seed puts them in another order.
#[test]
fn files_that_came_from_an_outage_are_uploaded_only_once() {
    for seed in 0..12 {
        let ([first, second], bucket) = pair(&noise(100 + seed, 9000));
        let alone = second.issuer.without_store();
        alone.publish(&class("list"), noise(200 + seed, 9000), true, second.tick()).unwrap();
        first.publish("list", &noise(300 + seed, 9000));
        alone.publish(&class("list"), noise(400 + seed, 9000), true, first.tick()).unwrap();
        second.issuer.finish().unwrap();
        let syncs = bucket.syncs();
        second.issuer.finish().unwrap();
        assert_eq!(bucket.syncs(), syncs, "seed {seed}");
    }
}

#[test]
fn a_sweep_of_the_cache_spares_a_revocation_that_is_published_without_the_bucket_meanwhile() {
    let [v1, routine, deny] = versions();
    let ([first, second], bucket) = pair(&v1);
    first.publish("list", &routine);
    let (alone, bundle, now) = (second.issuer.without_store(), deny.clone(), second.tick());
    // The floor cannot learn of the routine release, so the revocation gets a lower version.
    let disk = second.disk.clone();
    second.disk.set_full(true);
    let relay = paused(&second, &bucket, Request::Get, move || {
        disk.set_full(false);
        alone.publish(&class("list"), bundle, true, now).unwrap();
    });
    relay.news(&mut Cursor::default()).unwrap();

    second.issuer.finish().unwrap();
    assert_eq!(first.exported("list").unwrap().1, deny);
}
