//! The daemon's memory does not grow with the bundles that it fetches, imports or exports.

mod support;

use std::fs;
use std::process::Command;

use support::{Device, Fleet, Process, address, noise, succeeds, udp};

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
    support::fails(publish.env("RAYON_NUM_THREADS", "2"), "cannot be searched");
}
