//! The real daemons on a file system that has no room for another block or another name.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use crate::support::{Device, Fleet, Process, address, fails, noise, succeeds, udp, wait_until};

/// A small tmpfs.
struct Volume(PathBuf);

impl Volume {
    fn mount(at: PathBuf) -> Self {
        fs::create_dir(&at).unwrap();
        succeeds(Command::new("mount").args(["-t", "tmpfs", "-o", "size=4m,nr_inodes=200", "tmpfs"]).arg(&at));
        Self(at)
    }

    fn fill(&self) {
        let filler = self.0.join("filler");
        fs::create_dir(&filler).unwrap();
        assert!(fs::write(filler.join("blocks"), vec![0; 5_000_000]).is_err());
        assert!((0..200).any(|name| fs::write(filler.join(name.to_string()), "").is_err()));
    }

    fn empty(&self) {
        fs::remove_dir_all(self.0.join("filler")).unwrap();
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

fn await_ready(daemon: &mut Process) {
    wait_until("the daemon is ready", || {
        assert!(daemon.is_alive(), "the daemon has exited");
        daemon.log().contains(" is ready")
    });
}

#[test]
#[ignore = "needs root"]
fn an_issuer_with_a_full_floor_and_a_publication_half_done_serves_the_rest_and_sends_it_once_there_is_room() {
    let home = tempfile::tempdir().unwrap();
    let chip = Volume::mount(home.path().join("chip"));
    let fleet = Fleet::with(&["--stamp-bits", "8", "--floor", chip.0.join("floor").to_str().unwrap()]);
    let (maps, list) = (noise(50_000, 1), noise(50_000, 2));
    fleet.publish("maps", &maps);
    fs::write(fleet.path("list"), &list).unwrap();
    chip.fill();
    fails(fleet.issuer("publish").arg("list").arg(fleet.path("list")), "No space left");
    assert_eq!(succeeds(fleet.issuer("log").arg("--json")).lines().count(), 1);
    chip.empty();
    // The old floor and trust file are put back, as if the disk had filled just after the commit.
    let later = [chip.0.join("floor/issuer-a"), chip.0.join("floor/issuer-b"), fleet.path("issuer/trust.json")];
    later.iter().for_each(|path| fs::hard_link(path, path.with_extension("old")).unwrap());
    fleet.publish("list", &list);
    later.iter().for_each(|path| fs::rename(path.with_extension("old"), path).unwrap());
    chip.fill();

    let (truck, issuer_at) = (fleet.device("truck"), address());
    let mut issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    await_ready(&mut issuer);
    let _daemon = truck.start(&[udp(address(), &[issuer_at])]);
    truck.wait_for("maps", &maps);
    assert!(succeeds(&mut fleet.issuer("status")).contains("signed, but not sent"));
    assert_eq!(succeeds(fleet.issuer("log").arg("--json")).lines().count(), 2);
    assert!(truck.status()["classes"]["list"].is_null());

    chip.empty();
    truck.wait_for("list", &list);
    issuer.stop();
}

#[test]
#[ignore = "needs root"]
fn an_issuer_with_a_full_floor_reports_a_theft_that_it_cannot_record() {
    let home = tempfile::tempdir().unwrap();
    let chip = Volume::mount(home.path().join("chip"));
    let fleet = Fleet::with(&["--stamp-bits", "8", "--floor", chip.0.join("floor").to_str().unwrap()]);
    fleet.publish("list", b"genuine");
    let (thief, gateway, issuer_at) = (Fleet::new(), fleet.device("gateway"), address());
    ["issuer", "issuer.floor"].iter().for_each(|name| fs::remove_dir_all(thief.path(name)).unwrap());
    let mut keys = fs::read_dir(fleet.path("issuer/keys")).unwrap().map(|entry| entry.unwrap());
    let key = keys.find(|entry| entry.file_name().to_string_lossy().starts_with("release-")).unwrap();
    succeeds(thief.issuer("join").arg("--trust").arg(fleet.trust()).arg("--key").arg(key.path()));
    thief.publish_with("list", b"forged", &["--urgent"]);
    succeeds(thief.issuer("export").arg(thief.path("parcel")));
    succeeds(gateway.command("import").arg(thief.path("parcel")));

    chip.fill();
    let mut issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    await_ready(&mut issuer);
    succeeds(&mut fleet.issuer("status"));
    let _daemon = gateway.start(&[udp(address(), &[issuer_at])]);
    let says = |text| {
        let status = fleet.issuer("status").arg("--json").output().unwrap();
        let json: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap();
        !status.status.success()
            && json["suspected_theft"] == true
            && String::from_utf8_lossy(&status.stderr).contains(text)
    };
    wait_until("status tells of the theft", || says("a suspected theft, and cannot record it"));
    chip.empty();
    wait_until("the theft is recorded", || says("not in its log, of list") && !says("cannot record it"));
}

#[test]
#[ignore = "needs root"]
fn an_issuer_that_first_runs_on_a_full_disk_sends_once_there_is_room() {
    let (fleet, maps) = (Fleet::new(), noise(50_000, 1));
    fleet.publish("maps", &maps);
    fs::rename(fleet.path("issuer"), fleet.path("moved")).unwrap();
    let disk = Volume::mount(fleet.path("issuer"));
    succeeds(Command::new("cp").arg("-a").arg(fleet.path("moved/.")).arg(&disk.0));
    disk.fill();

    let (truck, issuer_at) = (fleet.device("truck"), address());
    let mut issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    await_ready(&mut issuer);
    let _daemon = truck.start(&[udp(address(), &[issuer_at])]);
    wait_until("the release is announced", || !truck.status()["classes"]["maps"].is_null());
    disk.empty();
    truck.wait_for("maps", &maps);
    issuer.stop();
}

#[test]
#[ignore = "needs root"]
fn an_issuers_status_warns_when_its_daemon_has_no_room_for_a_release() {
    let fleet = Fleet::new();
    let disk = Volume::mount(fleet.path("issuer/relay"));
    let mut issuer = fleet.start_issuer(&[udp(address(), &[])]);
    await_ready(&mut issuer);
    let warns =
        || String::from_utf8(fleet.issuer("status").output().unwrap().stderr).unwrap().contains("may be waiting");
    assert!(!warns());
    disk.fill();
    fleet.publish("maps", &noise(50_000, 1));
    wait_until("status warns", warns);
    disk.empty();
    wait_until("the warning ends", || !warns());
    issuer.stop();
}

#[test]
#[ignore = "needs root"]
fn a_wiped_device_starts_on_a_full_disk_and_is_whole_again_once_there_is_room() {
    let (fleet, maps, issuer_at) = (Fleet::new(), noise(50_000, 1), address());
    fleet.publish("maps", &maps);
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let (disk, floor) = (Volume::mount(fleet.path("disk")), fleet.path("floor"));
    let truck = Device { data: disk.0.join("data"), trust: fleet.trust() };
    succeeds(truck.command("init").arg("--trust").arg(&truck.trust).arg("--floor").arg(&floor));
    fs::remove_dir_all(&truck.data).unwrap();
    disk.fill();

    let mut command = truck.run_command(&[udp(address(), &[issuer_at]) + "&budget=10000000"]);
    let mut daemon =
        Process::spawn(command.arg("--floor").arg(&floor).args(["--hook", "maps=true"]), fleet.path("log"));
    await_ready(&mut daemon);
    wait_until("the daemon says that it has no room", || daemon.log().contains("cannot update"));
    disk.empty();
    truck.wait_for("maps", &maps);
    // Without `--floor`, this needs the settings to have been saved, and the socket to have been made.
    wait_until("status is whole", || {
        truck
            .try_status()
            .is_some_and(|status| status["daemon"] == "running" && status["classes"]["maps"]["state"] == "current")
    });
    daemon.stop();
}
