//! A minute in the life of a small fleet: `cargo run --release --example demo`.
//!
//! An issuer and 30 devices run as real `driftcast` processes on loopback. Trucks drive between
//! places on a fixed schedule, and hear only who is at the same place, over a lossy 3 Mbit/s radio.

#[path = "../../tests/support/mod.rs"]
mod support;
mod view;

use std::ffi::OsStr;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use support::{Air, Device, Fleet, Process, address, driftcast, noise, succeeds};
use view::{Row, View};

const PLACES: [&str; 7] = ["depot", "port", "bridge", "quarry", "pass", "farm", "mine"];
const TRUCKS: usize = 24;
/// One stands at each place but the depot, and never hears the issuer.
const SENSORS: usize = PLACES.len() - 1;
const RATE_BPS: u64 = 3_000_000;
const LOSS: f64 = 0.1;
const STOP_S: u64 = 3;
const GIVE_UP_S: u64 = 180;

const CARDS: u64 = 3_000;
const STOLEN_CARD: &str = "4000123412341234";

enum Step {
    PublishMaps,
    MakeList,
    Revoke,
    StopIssuer,
}

/// What happens, and at which second.
const STORY: [(u64, Step); 4] =
    [(1, Step::PublishMaps), (10, Step::MakeList), (36, Step::Revoke), (42, Step::StopIssuer)];

fn list(fleet: &Fleet, verb: &str, argument: impl AsRef<OsStr>) {
    succeeds(driftcast().args(["list", verb]).arg(fleet.path("issuer")).arg("cards").arg(argument));
}

/// The places lie on a ring road. Half of the trucks go each way, with a leg out of all range
/// after every second place.
fn place_of_truck(truck: usize, at_s: u64) -> Option<usize> {
    let legs = (at_s as usize + truck) / STOP_S as usize + truck * 5;
    let stops = (legs - legs / 3) % PLACES.len();
    (legs % 3 != 2).then_some(if truck.is_multiple_of(2) { stops } else { PLACES.len() - 1 - stops })
}

fn place_of(device: usize, at_s: u64) -> Option<usize> {
    if device < TRUCKS { place_of_truck(device, at_s) } else { Some(device - TRUCKS + 1) }
}

fn main() -> ExitCode {
    // Cargo does not build a package's binary for its examples. Naming both reuses what it built.
    let mut build = Command::new(env!("CARGO"));
    build
        .args(["build", "--bin", "driftcast", "--example", "demo"])
        .args((!cfg!(debug_assertions)).then_some("--release"));
    assert!(build.status().is_ok_and(|status| status.success()), "cannot build driftcast");

    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, interrupted.clone()).unwrap();
    }
    // Ctrl-C also ends the children, and a step that was waiting for one of them then panics.
    let (quiet, report) = (interrupted.clone(), std::panic::take_hook());
    std::panic::set_hook(Box::new(move |panic| {
        if !quiet.load(Ordering::SeqCst) {
            report(panic);
        }
    }));

    // However `run` ends, its processes are stopped and its directory is removed.
    let outcome = std::panic::catch_unwind(|| run(&interrupted));
    let cause = if interrupted.load(Ordering::SeqCst) { "\nInterrupted." } else { "FAILED." };
    match outcome.unwrap_or_else(|_| Err(cause.to_owned())) {
        Ok(verdict) => println!("{verdict}\nAll processes are stopped, and their files are removed."),
        Err(verdict) => {
            eprintln!("{verdict}\nAll processes are stopped, and their files are removed.");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}

fn run(interrupted: &AtomicBool) -> Result<String, String> {
    println!("Starting an issuer, {TRUCKS} trucks and {SENSORS} roadside sensors...");
    let fleet = Fleet::with(&["--stamp-bits", "16"]);
    let air = Air::new(TRUCKS + SENSORS + 1, LOSS);
    let name = |n| if n < TRUCKS { format!("t{:02}", n + 1) } else { format!("s{:02}", n - TRUCKS + 1) };
    let devices: Vec<Device> = (0..TRUCKS + SENSORS).map(|n| fleet.device(&name(n))).collect();
    let apis = Vec::from_iter(devices.iter().map(|_| address()));
    let start = |(n, device): (usize, &Device)| {
        device.start_as(device.run_command(&[air.link(n, RATE_BPS)]).arg(format!("--api={}", apis[n])))
    };
    let _daemons: Vec<Process> = devices.iter().enumerate().map(start).collect();
    let mut issuer = Some(fleet.start_issuer(&[air.link(devices.len(), RATE_BPS)]));
    air.place(devices.len(), Some(0));

    let (mut story, mut view, started) = (Vec::from(STORY), View::default(), Instant::now());
    let (maps, mut is_revoked) = (noise(2_000_000, 1), false);
    while !interrupted.load(Ordering::SeqCst) {
        let at_s = started.elapsed().as_secs();
        (0..devices.len()).for_each(|n| air.place(n, place_of(n, at_s)));
        for (_, step) in story.extract_if(.., |(due_s, _)| *due_s <= at_s) {
            match step {
                Step::PublishMaps => {
                    fleet.publish("maps", &maps);
                    view.tell(at_s, "published 2 MB of maps: more than one stop can carry");
                }
                Step::MakeList => {
                    let ids = String::from_iter((0..CARDS).map(|n| hex::encode(noise(16, n)) + "\n"));
                    std::fs::write(fleet.path("cards"), ids).unwrap();
                    list(&fleet, "init", fleet.path("cards"));
                    view.tell(at_s, &format!("made a list of {CARDS} revoked cards; card {STOLEN_CARD} is not on it"));
                }
                Step::Revoke => {
                    list(&fleet, "add", STOLEN_CARD);
                    is_revoked = true;
                    view.tell(at_s, &format!("revoked card {STOLEN_CARD}: only that id travels, ahead of the maps"));
                }
                Step::StopIssuer => {
                    drop(issuer.take());
                    view.tell(at_s, "the issuer is switched off; the devices finish by themselves");
                }
            }
        }
        let row = |(n, device)| Row::read(name(n), place_of(n, at_s), (device, apis[n]), &maps, is_revoked);
        let rows = devices.iter().enumerate().map(row).collect::<Result<Vec<_>, _>>()?;
        view.show(at_s, &rows);
        if story.is_empty() && rows.iter().all(Row::is_current) {
            let count = rows.len();
            return Ok(format!("After {at_s} s all {count} devices refuse the card, and hold the maps byte for byte."));
        }
        if at_s > GIVE_UP_S {
            return Err(format!("FAILED: some devices are still behind after {GIVE_UP_S} s."));
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    Err("\nInterrupted.".to_owned())
}
