//! A device or an issuer is the same by any path, a copy is another, and looking at either changes nothing.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::support::{Device, Fleet, fails, noise, succeeds};
use driftcast::daemon::{Daemon, Setup};
use driftcast::files::read_trust;
use driftcast_core::node::Config;
use driftcast_store::{Disk, Paths, RealDisk, Store};

const NO_LINKS: &[&str] = &[];

fn contents(dir: &Path) -> Vec<(PathBuf, Option<Vec<u8>>)> {
    RealDisk.walk(dir).unwrap().into_iter().map(|(path, _)| (path.clone(), fs::read(path).ok())).collect()
}

fn carry(fleet: &Fleet, device: &Device) -> Command {
    succeeds(fleet.issuer("export").arg(fleet.path("stick")));
    let mut import = device.command("import");
    import.arg(fleet.path("stick"));
    import
}

/// A device with `list` active, whose directory is `real`, and which was enrolled as `link`.
fn behind_a_link() -> (Fleet, Device, Device) {
    let fleet = Fleet::new();
    fleet.publish("list", b"deny 17");
    fs::create_dir(fleet.path("real")).unwrap();
    symlink("real", fleet.path("link")).unwrap();
    let (link, real) = (fleet.device("link"), fleet.unenrolled("real"));
    succeeds(&mut carry(&fleet, &link));
    (fleet, link, real)
}

fn is_current(device: &Device) -> bool {
    device.status()["classes"]["list"]["state"] == "current"
}

#[test]
fn a_device_has_one_floor_by_any_path_and_its_copy_does_not_share_it() {
    let (fleet, _, real) = behind_a_link();
    symlink("real", fleet.path("other")).unwrap();
    assert!(is_current(&real) && is_current(&fleet.unenrolled("other")));
    real.start(NO_LINKS).stop();
    assert!(is_current(&real) && !fleet.path("real.floor").exists());

    succeeds(Command::new("cp").arg("-a").args(["real", "copy"].map(|name| fleet.path(name))));
    let (copy, floor) = (fleet.unenrolled("copy"), contents(&fleet.path("link.floor")));
    assert_eq!(copy.status()["has_floor"], false);
    copy.start(NO_LINKS).stop();
    assert!(contents(&fleet.path("link.floor")) == floor && fleet.path("copy.floor").exists());
}

#[test]
fn a_device_with_no_note_of_its_path_keeps_the_floor_beside_its_link_and_loses_nothing_by_another_path() {
    let (fleet, link, real) = behind_a_link();
    fs::remove_file(real.data.join("home")).unwrap();
    fails(&mut carry(&fleet, &real), "there is no floor");
    succeeds(real.command("export").arg(fleet.path("out")));
    assert!(is_current(&link) && !fleet.path("real.floor").exists());
    link.start(NO_LINKS).stop();
    assert!(is_current(&real));
}

#[test]
fn an_issuer_is_not_restored_by_being_named_through_a_link() {
    let fleet = Fleet::new();
    fleet.publish("list", b"deny 17");
    symlink("issuer", fleet.path("link")).unwrap();
    succeeds(crate::support::driftcast().args(["issuer", "status"]).arg(fleet.path("link")));
    let status: serde_json::Value = serde_json::from_str(&succeeds(fleet.issuer("status").arg("--json"))).unwrap();
    assert!(status["restored"] == false && !fleet.path("link.floor").exists());
}

#[test]
fn an_export_from_a_card_without_its_floor_changes_nothing_and_has_the_bundle() {
    let (fleet, link, _) = behind_a_link();
    fs::rename(fleet.path("link.floor"), fleet.path("in-the-truck")).unwrap();
    fs::write(fleet.path("out.tmp"), "notes").unwrap();
    let before = contents(&fleet.path(""));
    succeeds(link.command("export").arg(fleet.path("out")));
    assert!(contents(&fleet.path("")).into_iter().filter(|(path, _)| !path.ends_with("out")).eq(before));
    let new = fleet.device("new");
    succeeds(new.command("import").arg(fleet.path("out")));
    assert_eq!(new.active("list").unwrap(), b"deny 17");
}

#[test]
fn an_export_that_lacks_an_active_bundle_names_it_and_has_the_rest() {
    let (fleet, link, _) = behind_a_link();
    fleet.publish("maps", &noise(100_000, 1));
    succeeds(&mut carry(&fleet, &link));
    let (largest, _) =
        contents(&link.data.join("cache")).into_iter().max_by_key(|(_, bytes)| bytes.as_ref().map(Vec::len)).unwrap();
    fs::write(largest, noise(100_000, 2)).unwrap();
    fails(link.command("export").arg(fleet.path("out")), "lacks the active bundle of maps:");
    let new = fleet.device("new");
    fails(new.command("import").arg(fleet.path("out")), "does not hold all of its bundle");
    assert_eq!(new.active("list").unwrap(), b"deny 17");
}

#[test]
fn commands_keep_to_the_floor_classes_and_cap_of_an_embedded_daemon() {
    let fleet = Fleet::new();
    fleet.publish("list", b"deny 17");
    fleet.publish("maps", b"roads");
    for (name, classes) in [("some", &["list"][..]), ("none", &[])] {
        let (device, trust) = (fleet.unenrolled(name), read_trust(&fleet.trust()).unwrap());
        let paths = Paths { data: device.data.clone(), floor: fleet.path(format!("{name}-chip")) };
        Store::enrol(&RealDisk, &paths, &trust).unwrap();
        let taken = Some(classes.iter().map(|class| class.parse().unwrap()).collect());
        let config = Config { classes: taken, storage_cap_bytes: 5_000_001, ..Config::default() };
        drop(Daemon::open(Setup { paths, trust, config, links: Vec::new() }).unwrap());
        crate::support::wait_until("the directory is free", || {
            carry(&fleet, &device).output().unwrap().status.success()
        });
        assert_eq!((device.active("list").is_some(), device.active("maps")), (name == "some", None));
        assert_eq!(device.status()["storage_cap_bytes"], 5_000_001);
    }
}

#[test]
fn a_daemon_whose_settings_and_floor_are_both_out_of_reach_changes_nothing() {
    let fleet = Fleet::new();
    let (device, floor) = (fleet.unenrolled("truck"), fleet.path("chip"));
    fleet.publish("list", b"deny 17");
    succeeds(device.command("init").arg("--trust").arg(&device.trust).arg("--floor").arg(&floor));
    succeeds(&mut carry(&fleet, &device));
    fs::write(device.data.join("settings.json"), "z").unwrap();
    let before = contents(&fleet.path(""));
    fails(&mut device.run_command(NO_LINKS), "Give this device's --floor again");
    assert!(contents(&fleet.path("")) == before);
    device.start_as(device.run_command(NO_LINKS).arg("--floor").arg(&floor)).stop();
    assert!(is_current(&device));
}

#[test]
fn any_file_of_another_program_is_spared_but_the_named_ones_may_lie_in_a_new_device() {
    let fleet = Fleet::new();
    let layouts = [&["README"][..], &["staged/orders.csv", "cache/pages"], &["format", "active/site"], &["hooks/push"]];
    for (index, files) in layouts.into_iter().enumerate() {
        let device = fleet.unenrolled(&index.to_string());
        for file in files.iter().map(|file| device.data.join(file)) {
            fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, "precious")).unwrap();
        }
        let before = contents(&fleet.path(""));
        for verb in ["init", "check", "run"] {
            fails(device.command(verb).arg("--trust").arg(&device.trust), "another program's");
        }
        assert!(contents(&fleet.path("")) == before);
    }
    let device = fleet.unenrolled("new");
    fs::create_dir(&device.data).unwrap();
    fs::copy(&device.trust, device.data.join("trust.json")).unwrap();
    fs::write(device.data.join("device.toml"), "trust = 'trust.json'").unwrap();
    succeeds(device.command("init").arg("--config").arg(device.data.join("device.toml")));
}

#[test]
fn looking_at_an_issuer_whose_floor_is_out_of_sight_changes_nothing() {
    let fleet = Fleet::new();
    fleet.publish("list", b"deny 17");
    fs::rename(fleet.path("issuer.floor"), fleet.path("unmounted")).unwrap();
    let before = contents(&fleet.path("issuer"));
    let is_restored = || {
        let printed = fleet.issuer("status").arg("--json").output().unwrap().stdout;
        serde_json::from_slice::<serde_json::Value>(&printed).unwrap()["restored"] == true
    };
    assert!(is_restored());
    succeeds(&mut fleet.issuer("log"));
    succeeds(fleet.issuer("export").arg(fleet.path("stick")));
    assert!(contents(&fleet.path("issuer")) == before && !fleet.path("issuer.floor").exists());
    fs::rename(fleet.path("unmounted"), fleet.path("issuer.floor")).unwrap();
    assert!(!is_restored());
}

#[test]
fn an_import_succeeds_with_a_repeat_of_an_older_decision_than_the_device_has() {
    let (fleet, link, _) = behind_a_link();
    let copy = |from: &str, to: &str| succeeds(Command::new("cp").arg("-a").args([from, to].map(|it| fleet.path(it))));
    copy("issuer", "backup");
    fleet.publish("list", b"deny 17 and 18");
    succeeds(&mut carry(&fleet, &link));
    ["issuer", "issuer.floor"].iter().for_each(|name| fs::remove_dir_all(fleet.path(name)).unwrap());
    copy("backup", "issuer");
    succeeds(&mut fleet.issuer("resume"));
    succeeds(fleet.issuer("rotate").arg("--unheard"));
    let said = succeeds(&mut carry(&fleet, &link));
    assert!(said.contains("only repeats") && link.active("list").unwrap() == b"deny 17 and 18", "{said}");
}

#[test]
fn an_import_succeeds_with_a_release_from_before_a_rotation_if_the_file_also_has_its_successor() {
    let fleet = Fleet::new();
    let (exporter, truck) = (fleet.unenrolled("exporter"), fleet.unenrolled("truck"));
    succeeds(exporter.command("init").arg("--trust").arg(&exporter.trust).arg("--check=maps=grep -q old"));
    succeeds(truck.command("init").arg("--trust").arg(&truck.trust).arg("--class=list"));
    fleet.publish("list", b"deny 17");
    fleet.publish("maps", b"old roads");
    succeeds(&mut carry(&fleet, &exporter));
    fleet.publish("maps", b"new roads");
    succeeds(fleet.issuer("rotate").arg("--unheard"));
    fails(&mut carry(&fleet, &exporter), "maps: version");
    succeeds(exporter.command("export").arg(fleet.path("out")));
    succeeds(truck.command("import").arg(fleet.path("out")));
    assert!(is_current(&truck));
}
