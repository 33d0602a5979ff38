//! Those who write a mirror.

use std::collections::BTreeSet;
use std::fs;

use driftcast_core::mirror::Heartbeats;

use super::rig::{Rig, Truck, head, list, wait_for_release};
use super::web::Web;
use crate::support::{Fleet, Process, fails, noise, succeeds, wait_until};

const NO_LINKS: &[&str] = &[];

#[test]
fn two_writers_that_are_each_newer_in_one_class_make_one_mirror_and_then_rest() {
    let (fleet, parcel) = (Fleet::new(), |fleet: &Fleet, name: &str| fleet.path(format!("{name}.parcel")));
    let (dir, first, second) = (fleet.path("mirror"), fleet.device("first"), fleet.device("second"));
    let carry = |to: &crate::support::Device| {
        succeeds(fleet.issuer("export").arg(parcel(&fleet, "all")));
        succeeds(to.command("import").arg(parcel(&fleet, "all")));
    };
    fleet.publish("list", &list(50_000, 0));
    fleet.publish("maps", &noise(50_000, 1));
    carry(&second);
    let maps = fleet.publish("maps", &noise(50_000, 2));
    carry(&first);
    // The second hears of the new list and not of the new maps.
    let version = fleet.publish("list", &list(50_000, 1));
    succeeds(fleet.issuer("export").arg(parcel(&fleet, "all")));
    let mut newer = driftcast_core::parcel::Parcel::from_bytes(&fs::read(parcel(&fleet, "all")).unwrap()).unwrap();
    newer.statements.retain(|statement| statement.head().version.0 == version);
    fs::write(parcel(&fleet, "list"), newer.to_bytes()).unwrap();
    succeeds(second.command("import").arg(parcel(&fleet, "list")));

    let writers =
        [first, second].map(|device| Truck::start(device, NO_LINKS, |command| _ = command.arg("--mirror").arg(&dir)));
    [version, maps].into_iter().for_each(|version| wait_for_release(&dir, version));
    let (web, written_at) = (Web::start(dir.clone()), || dir.join("head").metadata().unwrap().modified().unwrap());
    let (truck, settled_at) = (Truck::start(fleet.device("truck"), &[&web.link()], |_| {}), written_at());
    truck.device.wait_for("list", &list(50_000, 1));
    truck.device.wait_for("maps", &noise(50_000, 2));
    for writer in writers {
        writer.daemon.stop();
        Truck::start(writer.device, NO_LINKS, |command| _ = command.arg("--mirror").arg(&dir)).wait_until_well();
    }
    assert_eq!(written_at(), settled_at);
}

#[test]
fn no_two_heads_share_a_second_and_the_files_of_the_last_stay() {
    let rig = Rig::new();
    let mut seconds = Vec::new();
    for edit in 0..4 {
        rig.publish("list", &list(1_000, edit), &[]);
        seconds.push(std::os::unix::fs::MetadataExt::mtime(&rig.dir.join("head").metadata().unwrap()));
    }
    assert!(seconds.is_sorted_by(|earlier, later| earlier < later), "{seconds:?}");
    assert_eq!(head(&rig.dir).unwrap().releases.len(), 1);
    assert_eq!(fs::read_dir(rig.dir.join("statements")).unwrap().count(), 4);
}

#[test]
fn a_damaged_or_emptied_mirror_is_made_again_beside_a_stray_file() {
    let rig = Rig::new();
    let first = rig.publish("list", &list(1_000, 0), &[]);
    fs::write(rig.dir.join("head"), "driftcast head\n\x01").unwrap();
    fs::remove_dir_all(rig.dir.join("payloads")).unwrap();
    fs::write(rig.dir.join("robots.txt"), "").unwrap();
    rig.publish("maps", &noise(1_000, 1), &[]);
    wait_for_release(&rig.dir, first);
    assert!(rig.dir.join("robots.txt").exists());
    rig.truck("truck", &[&rig.web.link()]).device.wait_for("list", &list(1_000, 0));
}

fn carry(fleet: &Fleet, to: &crate::support::Device) {
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    succeeds(to.command("import").arg(fleet.path("parcel")));
}

#[test]
fn a_writer_that_lacks_a_deleted_revocation_keeps_its_entry_until_it_has_one() {
    for (is_in_head, has_heartbeat) in [(true, false), (false, true), (false, false)] {
        let fleet = Fleet::new();
        let (dir, gateway) = (fleet.path("mirror"), fleet.device("gateway"));
        fleet.publish("list", b"allow 17");
        carry(&fleet, &gateway);
        let version = fleet.publish_with("list", b"deny 17", &["--urgent"]);
        // The head has a copy of the highest release.
        let (mut highest, mut seeds) = (version, 0..);
        while !is_in_head && highest <= version {
            highest = fleet.publish("maps", &noise(100, seeds.next().unwrap()));
        }
        let issuer = Process::spawn(fleet.issuer("run").arg("--mirror").arg(&dir), fleet.path("issuer.log"));
        [version, highest].into_iter().for_each(|version| wait_for_release(&dir, version));
        let heartbeats = || Heartbeats::from_bytes(&fs::read(dir.join("heartbeats")).unwrap()).unwrap().0;
        wait_until("the mirror has a heartbeat", || !heartbeats().is_empty());
        issuer.stop();
        let entries = || head(&dir).unwrap().releases;
        let entry = entries().into_iter().find(|entry| entry.urgent().0 == version).unwrap();
        let path = dir.join(entry.file().path());
        fs::remove_file(&path).unwrap();
        if !has_heartbeat {
            fs::remove_file(dir.join("heartbeats")).unwrap();
        }

        let gateway = Truck::start(gateway, NO_LINKS, |command| _ = command.arg("--mirror").arg(&dir));
        match is_in_head {
            true => wait_until("the file is back", || path.exists()),
            false => gateway.wait_for_problem("a revocation that this machine lacks"),
        }
        assert!(entries().contains(&entry));
        let next = fleet.publish_with("list", b"deny 17, 18", &["--urgent"]);
        carry(&fleet, &gateway.device);
        wait_for_release(&dir, next);
        gateway.wait_until_well();
    }
}

#[test]
fn an_entry_that_nobody_signed_stops_no_class() {
    for ahead in [1, 100_000_000] {
        let Rig { issuer, dir, fleet, .. } = Rig::new();
        let version = fleet.publish_with("list", b"deny 17", &["--urgent"]);
        wait_for_release(&dir, version);
        issuer.stop();
        let mut damaged = head(&dir).unwrap();
        damaged.releases[0].version.0 += ahead;
        fs::write(dir.join("head"), damaged.to_bytes()).unwrap();
        let routine = fleet.publish("list", b"deny 17, 18");
        let _issuer = Process::spawn(fleet.issuer("run").arg("--mirror").arg(&dir), fleet.path("second.log"));
        wait_until("the entry is gone", || !head(&dir).unwrap().releases.contains(&damaged.releases[0]));
        wait_for_release(&dir, routine);
    }
}

#[test]
fn an_entry_that_was_made_up_with_its_name_stops_no_class() {
    for ahead in [1, 100_000_000] {
        let Rig { issuer, dir, fleet, .. } = Rig::new();
        wait_for_release(&dir, fleet.publish_with("list", b"deny 17", &["--urgent"]));
        issuer.stop();
        let mut forged = head(&dir).unwrap();
        fs::remove_file(dir.join(forged.releases[0].file().path())).unwrap();
        forged.releases[0].version.0 += ahead;
        fs::write(dir.join("head"), forged.to_bytes()).unwrap();
        let routine = fleet.publish("list", b"deny 17, 18");
        let _issuer = Process::spawn(fleet.issuer("run").arg("--mirror").arg(&dir), fleet.path("second.log"));
        wait_until("the entry is gone", || !head(&dir).unwrap().releases.contains(&forged.releases[0]));
        wait_for_release(&dir, routine);
    }
}

#[test]
fn a_stale_writer_takes_neither_a_deleted_routine_release_nor_a_deleted_root_out_of_the_head() {
    for (rotates, problem) in [(false, "a release that this machine lacks"), (true, "keys that this machine lacks")] {
        let fleet = Fleet::new();
        let (dir, mut gateway) = (fleet.path("mirror"), fleet.device("gateway"));
        gateway.trust = fleet.path("first-trust.json");
        fs::copy(fleet.trust(), &gateway.trust).unwrap();
        fleet.publish("list", b"allow 17");
        carry(&fleet, &gateway);
        rotates.then(|| succeeds(&mut fleet.issuer("rotate")));
        let version = fleet.publish("list", b"allow 17, 18");
        // The head has a copy of the highest release.
        let highest = (0..).map(|seed| fleet.publish("maps", &noise(100, seed))).find(|it| *it > version).unwrap();
        let issuer = Process::spawn(fleet.issuer("run").arg("--mirror").arg(&dir), fleet.path("issuer.log"));
        [version, highest].into_iter().for_each(|version| wait_for_release(&dir, version));
        issuer.stop();
        let before = head(&dir).unwrap();
        let entry = *before.releases.iter().max_by_key(|it| (it.version.0 != highest, it.version)).unwrap();
        let lost = before.roots_after(1).next().unwrap_or(entry.file());
        fs::remove_file(dir.join(lost.path())).unwrap();

        let gateway = Truck::start(gateway, NO_LINKS, |command| _ = command.arg("--mirror").arg(&dir));
        gateway.wait_for_problem(problem);
        let after = head(&dir).unwrap();
        assert!(after.releases.contains(&entry) && after.epoch() == before.epoch());
        carry(&fleet, &gateway.device);
        wait_until("the file is back", || dir.join(lost.path()).exists());
        gateway.wait_until_well();
    }
}

#[test]
fn a_place_that_holds_something_else_is_refused_and_left_as_it_is() {
    let (rig, fleet) = (Rig::new(), Fleet::new());
    rig.publish("list", b"deny 17", &[]);
    let device = fleet.device("gateway");
    for (name, file) in [("site", "index.html"), ("git", "head"), ("bank", "statements/2026-01")] {
        let file = fleet.path(name).join(file);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(&file, "mine").unwrap();
    }
    for (place, cause) in [
        (fleet.path("site"), "other files, such as \"index.html\""),
        (fleet.path("git"), "not a file of a Driftcast mirror"),
        (fleet.path("bank"), "other files"),
        (fleet.path("issuer"), "other files"),
        (fleet.path("gateway/active/mirror"), "it overlaps"),
        (rig.dir.clone(), "another fleet's mirror"),
        ("https://127.0.0.1:1/fleet".into(), "in a directory or at s3://"),
    ] {
        fails(device.run_command(NO_LINKS).arg("--mirror").arg(&place), cause);
        fails(device.command("check").arg("--trust").arg(&device.trust).arg("--mirror").arg(&place), cause);
    }
    assert_eq!(fs::read_dir(fleet.path("git")).unwrap().count(), 1);
}

#[test]
fn a_mirror_that_cannot_be_written_shows_in_status_and_catches_up() {
    let fleet = Fleet::new();
    let (dir, gateway) = (fleet.path("mirror"), fleet.device("gateway"));
    let gateway = Truck::start(gateway, NO_LINKS, |command| _ = command.arg("--mirror").arg(&dir));
    wait_until("there is a head", || head(&dir).is_some());
    fs::write(dir.join("payloads"), "").unwrap();
    let version = fleet.publish("list", &list(1_000, 0));
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    succeeds(gateway.device.command("import").arg(fleet.path("parcel")));
    gateway.wait_for_problem("Not a directory");
    fs::remove_file(dir.join("payloads")).unwrap();
    wait_for_release(&dir, version);
    gateway.wait_until_well();
}

#[test]
fn issuer_status_fails_while_a_mirror_cannot_be_written() {
    let rig = Rig::new();
    let passes = || rig.fleet.issuer("status").output().unwrap().status.success();
    wait_until("there is a head", || head(&rig.dir).is_some());
    fs::write(rig.dir.join("payloads"), "").unwrap();
    rig.fleet.publish("list", &list(1_000, 0));
    wait_until("status fails", || !passes());
    fails(&mut rig.fleet.issuer("status"), "mirror is not up to date");
    fs::remove_file(rig.dir.join("payloads")).unwrap();
    wait_until("status passes", passes);
}

#[test]
fn damaged_payloads_and_statements_are_written_again() {
    let fleet = Fleet::new();
    let (dir, version) = (fleet.path("mirror"), fleet.publish("maps", &noise(100_000, 1)));
    let start = |device| Truck::start(device, NO_LINKS, |command| _ = command.arg("--mirror").arg(&dir));
    let writer = start(fleet.holder("gateway", "maps", &noise(100_000, 1)));
    wait_for_release(&dir, version);
    writer.daemon.stop();
    let paths = ["payloads", "statements"].into_iter().flat_map(|name| fs::read_dir(dir.join(name)).unwrap());
    let files: Vec<_> = paths.map(|it| it.unwrap().path()).map(|path| (fs::read(&path).unwrap(), path)).collect();
    files.iter().for_each(|(bytes, path)| fs::write(path, vec![0; bytes.len()]).unwrap());
    let _writer = start(writer.device);
    wait_until("each file is right", || files.iter().all(|(bytes, path)| fs::read(path).unwrap() == *bytes));
}

#[test]
fn the_newest_revocations_damaged_files_do_not_wait_for_the_rest_of_a_large_mirror() {
    let Rig { issuer, dir, fleet, .. } = Rig::new();
    let revoke = |class: u64| fleet.publish_with(&format!("list-{class}"), &noise(2_000, class), &["--urgent"]);
    let paths = || {
        let entries = ["payloads", "statements"].into_iter().flat_map(|name| fs::read_dir(dir.join(name)).unwrap());
        entries.map(|it| it.unwrap().path()).collect::<BTreeSet<_>>()
    };
    (0..24).for_each(|class| wait_for_release(&dir, revoke(class)));
    let older = paths();
    (24..28).for_each(|class| wait_for_release(&dir, revoke(class)));
    issuer.stop();
    let files: Vec<_> = (&paths() - &older).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
    assert_eq!(files.len(), 8, "each revocation has a statement and a payload");
    files.iter().for_each(|(bytes, path)| fs::write(path, vec![0; bytes.len()]).unwrap());
    let _issuer = Process::spawn(fleet.issuer("run").arg("--mirror").arg(&dir), fleet.path("second.log"));
    wait_until("each file is right", || files.iter().all(|(bytes, path)| fs::read(path).unwrap() == *bytes));
}

#[test]
#[ignore = "needs root"]
fn a_release_that_does_not_fit_the_disk_leaves_room_for_a_revocation() {
    let fleet = Fleet::new();
    let (dir, mut run) = (fleet.path("mirror"), std::process::Command::new("unshare"));
    fs::create_dir(&dir).unwrap();
    fleet.publish("maps", &noise(3_000_000, 1));
    let script = r#"mount -t tmpfs -o size=1m tmpfs "$1" && exec "$0" issuer run "$2" --mirror "$1""#;
    run.args(["--mount", "sh", "-c", script])
        .arg(fleet.issuer("run").get_program())
        .args([&dir, &fleet.path("issuer")]);
    let issuer = Process::spawn(&mut run, fleet.path("log"));
    wait_until("the disk is full", || issuer.log().contains("No space left"));
    let seen = std::path::PathBuf::from(format!("/proc/{}/root{}", issuer.id(), dir.display()));
    wait_for_release(&seen, fleet.publish_with("revocations", &noise(400_000, 2), &["--urgent"]));
}
