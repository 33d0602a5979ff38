//! The daemon's memory does not grow with the bundles that it fetches, patches, imports or exports.

use std::fs;
use std::io::Write;
use std::process::Command;

use crate::support::{Device, Fleet, Process, address, noise, succeeds, udp, wait_until};

const MAX_PEAK_BYTES: u64 = 48_000_000;
const NO_LINKS: [&str; 0] = [];

fn peak_bytes(daemon: &Process) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", daemon.id())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    1_024 * line.trim().strip_suffix(" kB").unwrap().parse::<u64>().unwrap()
}

/// `command`, with no more memory than a small computer has.
fn limited(command: &Command) -> Command {
    let mut limited = Command::new("prlimit");
    limited.arg("--data=64000000").arg(command.get_program()).args(command.get_args());
    limited
}

#[test]
fn a_bundle_larger_than_the_memory_is_fetched_carried_and_served() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    let bundle: Vec<u8> = noise(70_000_000, 1).iter().map(|byte| byte % 128).collect();
    fleet.publish("maps", &bundle);
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let [truck, van, stopped] = ["truck", "van", "stopped"].map(|name| fleet.device(name));
    let has_it_within_bounds = |device: &Device, daemon: &Process| {
        device.wait_for("maps", &bundle);
        succeeds(&mut limited(device.command("export").arg(fleet.path("parcel"))));
        assert!(peak_bytes(daemon) < MAX_PEAK_BYTES, "{} bytes", peak_bytes(daemon));
    };
    has_it_within_bounds(&truck, &truck.start(&[udp(address(), &[issuer_at])]));

    let daemon = van.start(&NO_LINKS);
    succeeds(&mut limited(van.command("import").arg(fleet.path("parcel"))));
    has_it_within_bounds(&van, &daemon);

    succeeds(&mut limited(stopped.command("import").arg(fleet.path("parcel"))));
    assert!(succeeds(&mut limited(&stopped.command("status"))).contains("current"));
    has_it_within_bounds(&stopped, &stopped.start(&NO_LINKS));
}

#[test]
fn the_search_for_private_keys_does_not_hold_what_a_file_unpacks_to() {
    let (fleet, mut encoder) = (Fleet::new(), zstd::Encoder::new(Vec::new(), 1).unwrap());
    std::io::copy(&mut std::io::Read::take(std::io::repeat(0), 1_100_000_000), &mut encoder).unwrap();
    fs::write(fleet.path("bomb"), encoder.finish().unwrap()).unwrap();
    let mut publish = limited(fleet.issuer("publish").arg("list").arg(fleet.path("bomb")));
    crate::support::fails(publish.env("RAYON_NUM_THREADS", "2"), "cannot be searched");
}

/// A gzip file of `len` bytes of rows, in which `edit` is changed.
fn gzip(len: usize, edit: u8) -> Vec<u8> {
    let mut rows: Vec<u8> = (0..len / 32).flat_map(|row| format!("route {row:016} is closed\n").into_bytes()).collect();
    rows[len / 2] = edit;
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::new(6));
    encoder.write_all(&rows).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn the_smallest_device_takes_every_version_of_every_form_and_publish_says_what_patching_needs() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let start = |name: &str| {
        let device = fleet.device(name);
        let daemon = device.start_as(device.run_command(&[udp(address(), &[issuer_at])]).arg("--memory-mb=32"));
        (device, daemon)
    };
    let words = |len: usize, edit: u8| -> Vec<u8> {
        let word = |pick: &u8| format!("word{} ", u32::from(*pick) * 7919).into_bytes();
        let mut text: Vec<u8> = noise(len / 8, 1).iter().flat_map(word).take(len).collect();
        text[len / 2] = edit;
        text
    };
    let records = |edit: u8| {
        let mut bytes = noise(12_000_000, 2);
        bytes.iter_mut().step_by(40).for_each(|byte| *byte ^= edit);
        bytes
    };
    let forms = |edit| {
        [
            ("small", words(137_000, edit)),
            ("large", words(20_000_000, edit)),
            ("records", records(edit)),
            ("gzip", gzip(16_000_000, edit)),
        ]
    };
    let (old, _daemon) = start("old");
    for edit in [b'a', b'b'] {
        for (class, bundle) in forms(edit) {
            fs::write(fleet.path("next"), &bundle).unwrap();
            let output = fleet.issuer("publish").arg(class).arg(fleet.path("next")).output().unwrap();
            let [said, warned] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
            assert!(said.contains("memory  32 MB for the whole"), "{said}{warned}");
            assert_eq!(warned.contains("warning: the patch needs"), class == "gzip" && edit == b'b', "{warned}");
            old.wait_for(class, &bundle);
        }
    }
    let (new, _daemon) = start("new");
    forms(b'b').iter().for_each(|(class, bundle)| new.wait_for(class, bundle));
}

#[test]
fn a_daemon_that_runs_out_of_memory_in_a_job_takes_that_release_another_way() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    let (truck, _issuer) = (fleet.device("truck"), fleet.start_issuer(&[udp(issuer_at, &[])]));
    // The limit is lowered behind its back, so it believes that it has the memory.
    let start = || {
        let daemon = truck.start_as(truck.run_command(&[udp(address(), &[issuer_at])]).arg("--memory-mb=200"));
        succeeds(Command::new("prlimit").arg("--data=80000000").arg(format!("--pid={}", daemon.id())));
        daemon
    };
    let (mut daemon, versions) = (start(), [b'a', b'b'].map(|edit| gzip(30_000_000, edit)));
    fleet.publish("policy", &versions[0]);
    truck.wait_for("policy", &versions[0]);
    fleet.publish("policy", &versions[1]);
    wait_until("the daemon has died", || !daemon.is_alive());
    let daemon = start();
    truck.wait_for("policy", &versions[1]);
    assert!(daemon.log().contains("policy: the daemon died while it made version"));
}
