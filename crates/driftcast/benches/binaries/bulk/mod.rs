//! How fast a gateway on four cores sends 8 MB to each of 1,000 trucks, and whether a revocation passes that.
//!
//! `BULK_CASES=together,lossy` runs only the cases that it names.

mod fetcher;

use std::process::Command;
use std::time::{Duration, Instant};

use driftcast_core::parcel::Parcel;
use driftcast_core::statement::Release;

use self::fetcher::{Errand, Outcome};
use crate::support::{Device, Fleet, Process, address, noise, succeeds};
use crate::{BUNDLE_BYTES, Sheet, Target, usage};

const TRUCKS: usize = 1_000;
const THREADS: usize = 10;
/// These fetch beside the trucks, and solve and activate what they get.
const DAEMONS: usize = 3;
const LIMIT: Duration = Duration::from_secs(40);
const REVOKE_AFTER: Duration = Duration::from_secs(3);

struct Case {
    name: &'static str,
    bundles: usize,
    /// The share of frames that is lost, in each direction.
    loss: f64,
    round_trip: Duration,
    /// The trucks start at random times within this.
    spread: Duration,
    target: Target,
}

const PLAIN: Case = Case {
    name: "together",
    bundles: 1,
    loss: 0.0,
    round_trip: Duration::ZERO,
    spread: Duration::ZERO,
    target: Target::AtLeast(5.0),
};
const CASES: [Case; 7] = [
    PLAIN,
    Case { name: "lossy", loss: 0.02, ..PLAIN },
    Case { name: "uneven", spread: Duration::from_secs(6), ..PLAIN },
    Case { name: "distant", round_trip: Duration::from_millis(50), ..PLAIN },
    Case { name: "distant-lossy", round_trip: Duration::from_millis(50), loss: 0.02, ..PLAIN },
    Case { name: "8-bundles", bundles: 8, ..PLAIN },
    // Their symbols are twice what a gateway keeps.
    Case { name: "24-bundles", bundles: 24, target: Target::None, ..PLAIN },
];

pub fn measure(sheet: &mut Sheet) {
    let chosen = std::env::var("BULK_CASES").ok();
    let is_chosen = |case: &&Case| chosen.as_ref().is_none_or(|names| names.split(',').any(|name| name == case.name));
    CASES.iter().filter(is_chosen).for_each(|case| run(sheet, case));
}

fn run(sheet: &mut Sheet, case: &Case) {
    let (fleet, [issuer_at, gateway_at]) = (Fleet::new(), [address(), address()]);
    let bundles =
        Vec::from_iter((0..case.bundles).map(|seed| (format!("maps-{seed}"), noise(BUNDLE_BYTES, seed as u64))));
    bundles.iter().for_each(|(class, bundle)| _ = fleet.publish(class, bundle));
    let (releases, gateway) = (releases(&fleet), fleet.device("gateway"));
    let _issuer = fleet.start_issuer(&[format!("udp://{issuer_at}")]);
    let links = [format!("udp://{gateway_at}"), format!("udp://{}?peer={issuer_at}", address())];
    let daemon = start_holding(&gateway, &links, &bundles);

    // By then the trucks have been let in, also if their first frames were lost.
    let (began, mut rng) = (Instant::now() + Duration::from_secs(3), fastrand::Rng::with_seed(1));
    let errands = Vec::from_iter((0..TRUCKS).map(|number| Errand {
        number,
        gateway: gateway_at,
        spec: releases[number % case.bundles].checkpoint.payload,
        starts_at: began + case.spread.mul_f64(rng.f64()),
        gives_up_at: began + LIMIT,
        loss: case.loss,
        round_trip: case.round_trip,
        known: releases.iter().map(|release| release.version).max().unwrap(),
    }));
    let shares = errands.chunks(TRUCKS / THREADS).map(<[_]>::to_vec);
    let threads = Vec::from_iter(shares.map(|share| std::thread::spawn(move || fetcher::run(&share))));
    let devices =
        Vec::from_iter((0..DAEMONS).map(|it| fleet.device(&format!("truck-{it}"))).zip(bundles.iter().cycle()));
    let (mut outcomes, mut revoked_at) = (Vec::new(), began);
    std::thread::sleep(began - Instant::now());
    let percent = usage::cpu_percent(&daemon, || {
        let _daemons = Vec::from_iter(devices.iter().map(|(device, (class, _))| {
            let link = format!("udp://{}?peer={gateway_at}", address());
            device.start_as(device.run_command(&[link]).args(["--class", class, "--class", "list"]))
        }));
        std::thread::sleep(began + REVOKE_AFTER - Instant::now());
        fleet.publish_with("list", b"deny 17", &["--urgent"]);
        revoked_at = Instant::now();
        outcomes.extend(threads.into_iter().flat_map(|thread| thread.join().unwrap()));
        for (device, (class, bundle)) in devices.iter().filter(|_| outcomes.iter().all(|it| it.done_at.is_some())) {
            device.wait_for(class, bundle);
            device.wait_for("list", b"deny 17");
        }
    });
    let cpu_s = percent / 100.0 * began.elapsed().as_secs_f64();

    let last = |at: fn(&Outcome) -> Option<Instant>| outcomes.iter().map(|it| at(it).unwrap_or(began + LIMIT)).max();
    let gbit = |bytes: fn(&Outcome) -> u64| outcomes.iter().map(bytes).sum::<u64>() as f64 * 8e-9;
    let (useful_gbit, took) = (gbit(|it| it.useful_bytes), last(|it| it.done_at).unwrap() - began);
    let revoked_in = last(|it| it.revoked_at).unwrap() - revoked_at;
    let what = format!("8 MB to 1,000 trucks, {}", case.name);
    sheet.record(&what, &[useful_gbit / took.as_secs_f64()], "Gbit/s", case.target);
    sheet.record("  bytes sent, with headers", &[gbit(|it| it.sent_bytes) / useful_gbit], "times", Target::AtMost(1.3));
    sheet.record("  the gateway's processor time", &[cpu_s / useful_gbit], "s/Gbit", Target::None);
    sheet.record("  its peak memory", &[usage::peak_mb(&daemon).unwrap()], "MB", Target::AtMost(256.0));
    sheet.record("  a revocation meanwhile, to all", &[revoked_in.as_secs_f64()], "s", Target::AtMost(5.0));
}

/// Starts a gateway that has the bundles and their trees from an earlier run, and has minted nothing yet.
fn start_holding(gateway: &Device, links: &[String], bundles: &[(String, Vec<u8>)]) -> Process {
    let mut run = gateway.run_command(links);
    let first = gateway.start_as(run.args(["--storage-cap-mb", "1000"]));
    bundles.iter().for_each(|(class, bundle)| gateway.wait_for(class, bundle));
    crate::support::wait_until("the trees are built", || gateway.merkle_caps().len() >= bundles.len());
    first.stop();
    gateway.start_as(Command::new("taskset").args(["-c", "0-3"]).arg(run.get_program()).args(run.get_args()))
}

fn releases(fleet: &Fleet) -> Vec<Release> {
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    let parcel = Parcel::from_bytes(&std::fs::read(fleet.path("parcel")).unwrap()).unwrap();
    let trust = driftcast::files::read_trust_file(&fleet.trust()).unwrap().trust;
    parcel.statements.iter().filter_map(|statement| trust.verify_release(statement).ok()).collect()
}
