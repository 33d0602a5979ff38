//! An issuer whose disk fills up, at any point of a change.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::support::station::{RADIO, Station};
use crate::support::{Rig, class, versions};
use driftcast_core::statement::Release;
use driftcast_core::{Bytes, Version};
use driftcast_issuer::{Change, Feed, Issuer, IssuerError, Standing, relay_config};
use driftcast_store::disk::Entry;
use driftcast_store::{Access, Disk, FakeDisk, Lock, Wait};

/// Starts the relay as `issuer run` does, which survives whatever the feed reports.
fn start(rig: &Rig) -> (Station, Feed) {
    let trust = rig.issuer.trust().expect("it starts");
    rig.issuer.classes().expect("it starts");
    let mut relay = Station::open(rig.disk.clone(), rig.paths.relay(), &trust, relay_config(), rig.tick()).unwrap();
    let feed = Feed::new(rig.issuer.clone());
    while let Ok(Some(parcel)) = feed.poll(relay.now) {
        assert_eq!(relay.import(parcel).refused, [""; 0]);
    }
    (relay, feed)
}

fn offered(relay: &Station, name: &str) -> Release {
    relay.node.newest_releases().find(|release| release.class == class(name)).unwrap().clone()
}

/// Runs `change` with the disk full from each of its operations on. Returns how often it was left half done.
fn fill_at_every_operation(change: impl Fn(&Rig) -> Result<(), IssuerError>, check: impl Fn(&Rig, &dyn Fn())) -> u32 {
    let mut half_done = 0;
    for operations in 0.. {
        let (rig, [v1]) = (Rig::new(1), versions());
        rig.publish("list", &v1);
        rig.publish("other", &v1);
        drop(Station::relay(&rig));
        let backup = rig.disk.snapshot(&rig.paths.dir);
        rig.disk.stop_after(operations);
        let result = change(&rig);
        rig.disk.heal();
        rig.disk.set_full(true);
        check(&rig, &|| rig.disk.restore(&backup));
        match result {
            Ok(()) => break,
            Err(error) => half_done += u32::from(matches!(error, IssuerError::Unfinished(_))),
        }
    }
    half_done
}

fn publish_second(rig: &Rig) -> Result<(), IssuerError> {
    let [_, v2] = versions();
    rig.issuer.publish(&class("list"), v2, false, rig.tick()).map(drop)
}

fn rotate(rig: &Rig) -> Result<(), IssuerError> {
    let proposal = rig.issuer.propose(&Change::default(), &[], rig.tick(), &mut || rig.secret())?;
    rig.issuer.accept(&proposal).map(drop)
}

#[test]
fn an_issuer_whose_disk_filled_during_a_change_starts_serves_and_finishes_it_once_there_is_room() {
    let check = |rig: &Rig, _: &dyn Fn()| {
        let (mut relay, feed) = start(rig);
        let logged = rig.issuer.history().unwrap();
        let last = logged.iter().rfind(|record| record.class == class("list")).unwrap().version;
        assert_eq!(rig.standing("list") == Standing::Unsent, offered(&relay, "list").version != last);
        if relay.node.trust().epoch() == 1 {
            let (mut device, [v1]) = (Station::device(relay.node.trust()), versions());
            device.meet(&mut relay, RADIO);
            assert_eq!(device.active("other"), Some(v1));
        }

        rig.disk.set_full(false);
        relay.pass(5_000_000);
        relay.tend(&feed);
        assert_eq!((offered(&relay, "list").version, rig.standing("list")), (last, Standing::Current));
        assert_eq!(rig.issuer.history().unwrap(), logged);
        let mut device = Station::device(&rig.trust());
        device.meet(&mut relay, RADIO);
        assert_eq!(device.active("list"), Some(rig.exported("list").unwrap().1));
        assert_eq!(device.node.heartbeat().unwrap().version_of(class("list").id()), Some(last));
    };
    assert!(fill_at_every_operation(publish_second, check) > 5);
    assert!(fill_at_every_operation(rotate, check) > 5);
}

#[test]
fn what_is_sent_from_a_full_disk_is_not_forgotten_when_a_backup_is_restored() {
    let check = |rig: &Rig, restore: &dyn Fn()| {
        let (relay, _) = start(rig);
        let (sent, epoch) = (offered(&relay, "list").version, relay.node.trust().epoch());
        drop(relay);
        rig.disk.set_full(false);
        rig.disk.power_cut();
        restore();
        let known = rig.issuer.classes().unwrap().into_iter().find(|report| report.class == class("list"));
        assert!(known.map_or(Version::NONE, |report| report.version) >= sent);
        assert!(rig.trust().epoch() >= epoch);
    };
    assert!(fill_at_every_operation(publish_second, check) > 5);
    assert!(fill_at_every_operation(rotate, check) > 5);
}

#[test]
fn an_issuer_that_has_no_room_to_repair_its_floor_or_its_trust_file_starts_and_signs_nothing() {
    for loses_floor in [true, false] {
        let (rig, [v1]) = (Rig::new(1), versions());
        let release = rig.publish("list", &v1);
        drop(Station::relay(&rig));
        let trust = rig.trust();
        rig.disk.remove_tree(&if loses_floor { rig.paths.floor.clone() } else { rig.paths.trust() });
        rig.disk.set_full(true);
        assert_eq!(offered(&start(&rig).0, "list"), release);
        assert!(
            rig.issuer.publish(&class("list"), v1.clone(), true, rig.tick()).is_err()
                && rig.issuer.heartbeat(rig.tick()).is_err()
        );

        rig.disk.set_full(false);
        rig.publish_urgent("list", &v1);
        assert_eq!(rig.handed_out(), trust);
    }
}

#[test]
fn a_change_that_a_full_floor_refuses_is_not_made_once_there_is_room() {
    for change in [publish_second, rotate] {
        let (rig, [v1]) = (Rig::new(1), versions());
        let release = rig.publish("list", &v1);
        rig.disk.set_full_under(Some(&rig.paths.floor));
        assert!(matches!(change(&rig), Err(IssuerError::Io { .. })));
        rig.disk.set_full_under(None);
        assert_eq!((rig.exported("list"), rig.trust().epoch()), (Some((release, v1)), 1));
        change(&rig).unwrap();
    }
}

#[test]
fn heartbeats_go_on_while_only_the_directory_cannot_be_written() {
    let (rig, [v1]) = (Rig::new(1), versions());
    let release = rig.publish("list", &v1);
    // A directory in the way of the catalog's temporary file.
    rig.disk.create_dir(&rig.paths.dir.join("catalog.tmp"), Access::Public).unwrap();
    let counter =
        || rig.trust().verify_heartbeat(&rig.issuer.heartbeat(crate::support::START).unwrap()).unwrap().counter;
    assert!(counter() < counter());
    assert_eq!(rig.vouched("list"), Some(release.version));
    assert!(publish_second(&rig).is_err());
}

#[test]
fn no_heartbeat_confirms_what_a_thief_has_replaced_while_only_the_directory_is_full() {
    let (rig, [good, evil]) = (Rig::new(1), versions());
    rig.publish("list", &good);
    let stolen = rig.stolen().publish_urgent("list", &evil);
    rig.disk.create_dir(&rig.paths.dir.join("catalog.tmp"), Access::Public).unwrap();
    assert!(rig.hear(&stolen));
    assert_eq!(rig.vouched("list"), None);
}

/// A disk on which `floor` fills once it has done so many `operations`.
struct Filling {
    disk: FakeDisk,
    floor: PathBuf,
    operations: u64,
}

impl Filling {
    fn disk(&self) -> &FakeDisk {
        self.disk.set_full_under((self.disk.operations() >= self.operations).then_some(&self.floor));
        &self.disk
    }
}

macro_rules! forward {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $outcome:ty;)*) => {
        $(fn $name(&self, path: &Path, $($argument: $kind),*) -> io::Result<$outcome> {
            self.disk().$name(path, $($argument),*)
        })*
    };
}

impl Disk for Filling {
    forward! {
        read_range(range: Range<u64>) -> Bytes;
        write(bytes: Bytes, access: Access) -> ();
        append(bytes: Bytes) -> ();
        sync_file() -> ();
        sync_dir() -> ();
        rename(to: &Path) -> ();
        remove() -> ();
        create_dir(access: Access) -> ();
        list() -> Vec<Entry>;
        lock(wait: Wait) -> Lock;
        identity() -> Option<String>;
    }
}

#[test]
fn a_change_during_which_the_floor_fills_is_either_refused_or_acknowledged_and_sent() {
    for change in [publish_second, rotate] {
        for operations in 0.. {
            let (mut rig, [v1]) = (Rig::new(1), versions());
            let release = rig.publish("list", &v1);
            let (disk, floor) = (rig.disk.clone(), rig.paths.floor.clone());
            let operations = disk.operations() + operations;
            rig.issuer = Issuer::open(Arc::new(Filling { disk, floor, operations }), &rig.paths.dir).unwrap();
            let result = change(&rig);
            let has_filled = rig.disk.operations() >= operations;
            assert!(matches!(result, Ok(()) | Err(IssuerError::Io { .. })), "{result:?}");
            assert_eq!(rig.issuer.history().unwrap().len(), 1 + usize::from(result.is_ok()));
            assert_eq!(rig.exported("list").unwrap().0 != release, result.is_ok());
            if !has_filled {
                break;
            }
        }
    }
}

#[test]
fn what_is_acknowledged_through_a_bucket_outlives_its_restore_whenever_the_floor_fills() {
    for operations in 0.. {
        let (bucket, [v1]) = (FakeDisk::new(2), versions());
        let [mut rig, other] = Rig::new(1).share(&bucket);
        rig.publish("list", &v1);
        let (disk, floor, backup) = (rig.disk.clone(), rig.paths.floor.clone(), bucket.snapshot("/bucket".as_ref()));
        let (is_full_at_first, operations) = (operations == 0, disk.operations() + operations);
        let store = crate::support::bucket::at(&bucket, "/bucket");
        let filling = Issuer::open_with(Arc::new(Filling { disk, floor, operations }), &rig.paths.dir, |_| Ok(store));
        let issuer = std::mem::replace(&mut rig.issuer, filling.unwrap());
        let result = publish_second(&rig);
        let has_filled = rig.disk.operations() >= operations;
        rig.disk.set_full_under(None);
        match result {
            Ok(()) => {
                bucket.restore(&backup);
                assert_eq!(issuer.history().unwrap().len(), 2);
            }
            Err(IssuerError::Unfinished(_)) => assert!(has_filled && !is_full_at_first),
            Err(_) => assert!(has_filled && other.issuer.history().unwrap().len() == 1),
        }
        if !has_filled {
            break;
        }
    }
}
