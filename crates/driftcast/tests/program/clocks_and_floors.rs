//! Real daemons whose wall clocks are moved, and whose floors are lost, copied or brought back by each boot.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use crate::support::{Device, Fleet, Process, address, fails, succeeds, udp, wait_until};

/// A file that holds by how many seconds libfaketime moves a program's wall clock.
pub struct FakeClock(PathBuf);

impl FakeClock {
    pub fn new(fleet: &Fleet, name: &str, error_s: i64) -> Self {
        let clock = Self(fleet.path(name));
        clock.set(error_s);
        clock
    }

    pub fn set(&self, error_s: i64) {
        fs::write(self.0.with_extension("new"), format!("{error_s:+}\n")).unwrap();
        fs::rename(self.0.with_extension("new"), &self.0).unwrap();
    }

    pub fn moves<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
        assert!(fs::exists(&library).unwrap(), "install faketime");
        command.env("LD_PRELOAD", library).env("FAKETIME_TIMESTAMP_FILE", &self.0);
        command.env("FAKETIME_NO_CACHE", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1")
    }

    pub fn start(&self, device: &Device, link: &str) -> Process {
        let mut command = device.command("run");
        self.moves(command.arg("--trust").arg(&device.trust).args(["--link", link]));
        let daemon = Process::spawn(&mut command, device.data.with_extension("log"));
        wait_until("the daemon answers", || device.status()["daemon"] == "running");
        daemon
    }
}

pub fn export(fleet: &Fleet, name: &str) -> PathBuf {
    succeeds(fleet.issuer("export").arg(fleet.path(name)));
    fleet.path(name)
}

fn age_s(device: &Device, class: &str) -> Option<f64> {
    device.status()["classes"][class]["age_s"].as_f64()
}

#[test]
#[ignore = "needs faketime"]
fn a_clock_that_steps_forward_for_a_moment_leaves_ages_exact() {
    let (fleet, began) = (Fleet::new(), Instant::now());
    fleet.publish("list", b"deny 17");
    let (truck, clock) = (fleet.holder("truck", "list", b"deny 17"), FakeClock::new(&fleet, "clock", 0));
    let daemon = clock.start(&truck, &udp(address(), &[]));
    clock.set(43_200);
    assert!(age_s(&truck, "list").unwrap() > 43_200.0);
    daemon.stop();
    clock.set(0);
    let _daemon = clock.start(&truck, &udp(address(), &[]));
    assert!(age_s(&truck, "list").unwrap() <= began.elapsed().as_secs_f64() + 1.0);
}

#[test]
#[ignore = "needs faketime"]
fn a_truck_that_lost_its_floor_recovers_with_a_slow_clock_and_no_command() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    fleet.publish("list", b"allow 17");
    let truck = fleet.holder("truck", "list", b"allow 17");
    fs::remove_dir_all(fleet.path("truck.floor")).unwrap();
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let _daemon = FakeClock::new(&fleet, "clock", -5).start(&truck, &udp(address(), &[issuer_at]));
    truck.wait_for("list", b"allow 17");
}

#[test]
fn a_new_device_refuses_what_is_older_than_its_trust_file_knows() {
    let fleet = Fleet::new();
    fleet.publish_with("list", b"allow 17", &["--urgent"]);
    let old = export(&fleet, "old");
    fleet.publish("list", b"deny 17");
    let truck = fleet.device("truck");
    fails(truck.command("import").arg(old), "is not active");
    assert_eq!(truck.active("list"), None);
    succeeds(truck.command("import").arg(export(&fleet, "new")));
    assert_eq!(truck.active("list").unwrap(), b"deny 17");
}

#[test]
fn a_clone_of_an_adopted_image_starts_with_its_policy() {
    let fleet = Fleet::new();
    fleet.publish("list", b"deny 17");
    let image = fleet.device("image");
    succeeds(image.command("import").arg(export(&fleet, "parcel")));
    succeeds(image.command("adopt").arg("--image"));
    for part in ["", ".floor"] {
        succeeds(Command::new("cp").arg("-r").args(["image", "clone"].map(|name| fleet.path(format!("{name}{part}")))));
    }
    let clone = fleet.unenrolled("clone");
    let _daemon = clone.start(&[udp(address(), &[])]);
    assert_eq!((clone.active("list").unwrap(), &clone.status()["has_floor"]), (b"deny 17".to_vec(), &true.into()));
}

#[test]
fn adopting_a_copy_never_settles_for_the_floor_that_its_settings_name() {
    let fleet = Fleet::new();
    fleet.publish("list", b"deny 17");
    let (old, new) = (fleet.unenrolled("old"), fleet.unenrolled("new"));
    // The packaged config names the floor like this.
    succeeds(old.command("init").arg("--trust").arg(&old.trust).arg("--floor").arg(fleet.path("old.floor")));
    succeeds(old.command("import").arg(export(&fleet, "parcel")));
    for part in ["", ".floor"] {
        succeeds(Command::new("cp").arg("-r").args(["old", "new"].map(|name| fleet.path(format!("{name}{part}")))));
    }
    fails(new.command("adopt").arg("--never-restored"), "Give --floor");
    fails(new.command("adopt").arg("--floor").arg(fleet.path("new.floor")), "--never-restored");
    succeeds(new.command("adopt").args(["--never-restored", "--floor"]).arg(fleet.path("new.floor")));
    succeeds(new.command("status").args(["--max-age", "1h", "--floor"]).arg(fleet.path("new.floor")));
}

#[test]
fn a_truck_that_will_lose_its_policy_at_its_next_start_says_so_until_it_is_adopted() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    fleet.publish("list", b"deny 17");
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let (truck, links) = (fleet.unenrolled("truck"), [udp(address(), &[issuer_at])]);
    // The packaged unit makes the directory again after a wipe.
    fs::create_dir(fleet.path("truck.floor")).unwrap();
    let daemon = truck.start(&links);
    truck.wait_for("list", b"deny 17");
    let is_warned = || succeeds(&mut truck.command("status")).contains("driftcast device adopt");
    assert!(is_warned());
    daemon.stop();
    assert!(is_warned());
    fails(truck.command("adopt").arg("--parcel").arg(export(&fleet, "parcel")), "device init");
    succeeds(truck.command("adopt").arg("--never-restored"));
    let _daemon = truck.start(&links);
    assert_eq!((is_warned(), truck.active("list").unwrap()), (false, b"deny 17".to_vec()));
}

/// Hides any hardware clock, imports a parcel, and prints the status before and after the boot's id has changed.
const REBOOT: &str = r#"
    set -e
    mount -t tmpfs none /sys/class
    "$DRIFTCAST" device import truck parcel >/dev/null
    "$DRIFTCAST" device status truck --json >before
    echo another-boot >boot_id
    mount --bind boot_id /proc/sys/kernel/random/boot_id
    "$DRIFTCAST" device status truck --json >after
"#;

fn run_with_own_mounts(fleet: &Fleet, script: &str) -> String {
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "sh", "-c", script]).env("DRIFTCAST", env!("CARGO_BIN_EXE_driftcast"));
    succeeds(shell.current_dir(fleet.path("")))
}

#[test]
#[ignore = "needs root"]
fn after_a_boot_with_no_hardware_clock_only_a_synchronised_device_has_ages() {
    let fleet = Fleet::new();
    fleet.publish("list", b"deny 17");
    export(&fleet, "parcel");
    fleet.device("truck");
    run_with_own_mounts(&fleet, REBOOT);
    let read = |name| serde_json::from_slice::<serde_json::Value>(&fs::read(fleet.path(name)).unwrap()).unwrap();
    let [before, after] = ["before", "after"].map(read);
    assert!(before["classes"]["list"]["age_s"].is_number());
    assert_eq!(after["classes"]["list"]["age_s"].is_number(), after["clock"] == "synchronised", "{after}");
}

/// Each `boot` mounts a new upper layer over the image, imports a parcel, and prints the exit code, what is active and
/// whether the device has its floor.
const BOOTS: &str = r#"
    set -e
    mkdir ram root ramdisk
    boot() {
        mount -t tmpfs none ram
        truncate --size 32M ram/image
        mkfs.ext4 -q ram/image
        mount -o loop ram/image ramdisk
        mkdir -p "$1/upper" "$1/work"
        mount -t overlay none -o "lowerdir=image,upperdir=$1/upper,workdir=$1/work" root
        umount --lazy ramdisk
        [ $1 = ramdisk ] || umount --lazy ram
        "$DRIFTCAST" device import root/truck "$2" >/dev/null && code=0 || code=$?
        echo "$code:$(cat root/truck/active/list 2>/dev/null)/$("$DRIFTCAST" device status root/truck --json | grep -c 'has_floor": true')"
        umount root
    }
    boot ram new; boot ram old; boot ramdisk new; boot ramdisk old; boot disk new; boot disk old
    mount -t tmpfs none ram
    "$DRIFTCAST" device init ram/truck --trust issuer/trust.json >/dev/null
    "$DRIFTCAST" device import ram/truck new >/dev/null
    cat ram/truck/active/list
"#;

#[test]
#[ignore = "needs root, and a temporary directory on a disk"]
fn a_floor_on_an_overlay_in_ram_counts_as_lost_and_one_on_a_disk_or_plain_tmpfs_does_not() {
    let fleet = Fleet::new();
    fleet.device("image/truck");
    fleet.publish("list", b"allow 17");
    export(&fleet, "old");
    fleet.publish("list", b"deny 17");
    export(&fleet, "new");
    assert_eq!(run_with_own_mounts(&fleet, BOOTS), "1:/0\n1:/0\n1:/0\n1:/0\n0:deny 17/1\n0:deny 17/1\ndeny 17");
}

#[test]
fn a_truck_that_runs_without_init_refuses_what_is_older_than_its_trust_file() {
    let fleet = Fleet::new();
    fleet.publish("list", b"allow 17");
    let old = export(&fleet, "old.parcel");
    let newest = fleet.publish("list", b"deny 17");
    let truck = fleet.unenrolled("truck");
    let _daemon = truck.start(&[udp(address(), &[])]);
    truck.command("import").arg(old).output().unwrap();
    assert_eq!(truck.status()["classes"]["list"]["newest_version"], newest);
}
