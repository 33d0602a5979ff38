//! What matters on a small computer: peak memory for any bundle and any patch, and urgent work on slow flash.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::support::{Device, Fleet, Process, address, noise, succeeds, udp, udp_at, wait_until};
use crate::{Sheet, Target, usage};

const MAX_MB: Target = Target::AtMost(48.0);
const NO_LINKS: [&str; 0] = [];
const CAP: [&str; 2] = ["--storage-cap-mb", "1000"];
const SYNC_DELAY: Duration = Duration::from_millis(50);
const CLASSES: u64 = 64;

pub fn measure(sheet: &mut Sheet) {
    let text = |len| noise(len, 7).iter().map(|byte| b'a' + byte % 16).collect::<Vec<u8>>();
    for (what, bundles) in [
        ("8 MB", vec![noise(8_000_000, 1)]),
        ("8 MB of text", vec![text(8_000_000)]),
        ("100 MB", vec![noise(100_000_000, 1)]),
        ("100 MB of text", vec![text(100_000_000)]),
        ("14 classes of 8 MB", (0..14).map(|seed| noise(8_000_000, seed)).collect()),
    ] {
        // The fleet's smallest frame decides the size of a block, and so of a solve.
        for mtu in ["200", "1400"] {
            let [fetching, carrying] = peaks_mb(&bundles, mtu);
            sheet.record(&format!("peak memory, fetching {what}, MTU {mtu}"), &[fetching], "MB", MAX_MB);
            sheet.record("  and importing and exporting it", &[carrying], "MB", MAX_MB);
        }
    }
    for (what, bundle) in
        [("8 MB", noise(8_000_000, 1)), ("8 MB of text", text(8_000_000)), ("40 MB of text", text(40_000_000))]
    {
        sheet.record(&format!("peak memory, patching {what}, limit 32 MB"), &[patching_peak_mb(bundle)], "MB", MAX_MB);
    }
}

/// The higher peak of a device that fetches `bundle` and patches it, and of one that is new after the patch.
fn patching_peak_mb(mut bundle: Vec<u8>) -> f64 {
    let (fleet, issuer_at) = (Fleet::new(), address());
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let mut running = Vec::new();
    for name in ["old", "new"] {
        bundle.splice(1_000..1_000, name.bytes());
        fleet.publish("maps", &bundle);
        let device = fleet.device(name);
        let daemon = device.start_as(device.run_command(&[udp(address(), &[issuer_at])]).arg("--memory-mb=32"));
        running.push((device, daemon));
        running.iter().for_each(|(device, _)| device.wait_for("maps", &bundle));
    }
    running.iter().map(|(_, daemon)| usage::peak_mb(daemon).unwrap()).fold(0.0, f64::max)
}

fn peaks_mb(bundles: &[Vec<u8>], mtu: &str) -> [f64; 2] {
    let (fleet, issuer_at) = (Fleet::with(&["--stamp-bits", "8", "--mtu", mtu]), address());
    let classes: Vec<_> = bundles.iter().enumerate().map(|(place, bundle)| (format!("c{place}"), bundle)).collect();
    for (class, bundle) in &classes {
        fleet.publish(class, bundle);
    }
    let peak_once_all_are_active = |device: &Device, daemon: Process| {
        classes.iter().for_each(|(class, bundle)| device.wait_for(class, bundle));
        succeeds(device.command("export").arg(fleet.path("parcel")));
        usage::peak_mb(&daemon).unwrap()
    };
    let (truck, _issuer) = (fleet.device("truck"), fleet.start_issuer(&[udp_at(1_000_000_000, issuer_at, &[])]));
    let daemon = truck.start_as(truck.run_command(&[udp_at(1_000_000_000, address(), &[issuer_at])]).args(CAP));
    let fetching = peak_once_all_are_active(&truck, daemon);

    let van = fleet.device("van");
    let daemon = van.start_as(van.run_command(&NO_LINKS).args(CAP));
    succeeds(van.command("import").arg(fleet.path("parcel")));
    [fetching, peak_once_all_are_active(&van, daemon)]
}

/// `strace` delays and counts every sync.
pub fn measure_flash(sheet: &mut Sheet) {
    let (fleet, issuer_at) = (Fleet::new(), address());
    let mut bundles: Vec<_> = (0..CLASSES).map(|seed| (format!("c{seed}"), noise(50_000, seed))).collect();
    for (class, bundle) in &bundles {
        fleet.publish(class, bundle);
    }
    let (truck, trace, parcel) = (fleet.device("truck"), fleet.path("syncs"), fleet.path("parcel"));
    succeeds(fleet.issuer("export").arg(&parcel));
    succeeds(truck.command("import").arg(&parcel));
    let (run, mut traced) = (truck.run_command(&[udp(address(), &[issuer_at])]), Command::new("strace"));
    // With -D the daemon stays our child, so that it ends with this function.
    traced.args(["-D", "-f", "-y", "--seccomp-bpf", "-e", "trace=fsync,fdatasync", "-e"]);
    traced.arg(format!("inject=fsync,fdatasync:delay_enter={}", SYNC_DELAY.as_micros())).arg("-o").arg(&trace);
    let daemon = truck.start_as(traced.arg(run.get_program()).args(run.get_args()));
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let syncs = || fs::read_to_string(&trace).unwrap().matches("sync(").count() as f64;
    let rest = || std::thread::sleep(Duration::from_secs(4));
    let (urgent, ordinary) = bundles.split_last_mut().unwrap();
    let mut revoke = || {
        urgent.1.extend(b"DENY");
        fleet.publish_with(&urgent.0, &urgent.1, &["--urgent"]);
        let published = Instant::now();
        truck.wait_for(&urgent.0, &urgent.1);
        published.elapsed().as_secs_f64()
    };

    rest();
    let alone = [(); 3].map(|()| {
        let (before, seconds) = (syncs(), revoke());
        rest();
        let lines = fs::read_to_string(&trace).unwrap();
        let mut since = lines.lines().filter(|line| line.contains("sync(")).skip(before as usize);
        let needed = since.position(|line| line.contains("/active>")).unwrap() as f64 + 1.0;
        (seconds, needed, syncs() - before)
    });
    sheet.record("an urgent patch with syncs of 50 ms", &alone.map(|run| run.0), "s", Target::None);
    sheet.record("its syncs, until it is durable", &alone.map(|run| run.1), "syncs", Target::AtMost(5.0));
    sheet.record("its syncs, with those of the cache", &alone.map(|run| run.2), "syncs", Target::None);

    daemon.signal(rustix::process::Signal::STOP);
    for (class, bundle) in &mut *ordinary {
        bundle.extend(noise(300, 1));
        fleet.publish(class, bundle);
    }
    let before = syncs();
    daemon.signal(rustix::process::Signal::CONT);
    wait_until("the disk is busy", || syncs() > before + 20.0);
    let behind = [(); 3].map(|()| revoke());
    // At worst it finds another activation just begun, which takes as long as its own.
    sheet.record("the same, behind 63 ordinary patches", &behind, "s", Target::AtMost(15.0 * SYNC_DELAY.as_secs_f64()));
    ordinary.iter().for_each(|(class, bundle)| truck.wait_for(class, bundle));
}
