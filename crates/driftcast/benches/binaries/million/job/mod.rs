//! The whole job at once: two issuer machines on an S3 server, many writers to three uneven lists, four gateways and bundles
//! on their way. A mass revocation comes, and at its peak a gateway and an issuer are killed.
//!
//! A million trucks need more than the 12 cores that the issuer and four gateways leave of 32. So it has half as many, and
//! each gateway has half its cores. `DRIFTCAST_TRUCKS`, `DRIFTCAST_REAL_NODES`, `DRIFTCAST_GATEWAY_CORES` and
//! `DRIFTCAST_MBIT` set other sizes. It needs `weed` on the path. See `journal/the-whole-job.md`.

mod score;
mod writers;

use std::collections::HashSet;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, thread};

use driftcast_core::sha256;

use self::score::Sample;
use self::writers::{Ack, Desk, Pace, new_id};
use super::day::sleep_until;
use super::load::{DAEMONS, daemon_at};
use super::office::{self, LISTS, Office};
use super::scene::{PATIENCE_S, Plan, Scene, gateway_at};
use super::site::{self, Cores};
use super::tally::Bundle;
use crate::machines::{DIRS, Http, Machines};
use crate::support::crowd::most_open_files;
use crate::support::{Fleet, address, noise, succeeds, wait_until};
use crate::weed::Weed;
use crate::{Sheet, Target, usage};

const TRUCKS: u32 = 500_000;
const REAL_NODES: u32 = 1_000;
const GATEWAY_CORES: usize = 2;
const GATEWAYS: usize = 4;
/// Each gateway's uplink. The load must check every symbol, and has no cores for the 5,000 that half a gateway should have.
const MBIT: u64 = 1_250;
/// How many ids each list starts with.
const IDS: [usize; LISTS as usize] = [1_000_000, 20_000, 500];
/// The tally's number for a list's urgent class is so much higher than its base's.
const URGENT: u16 = 1_000;
const BUNDLES: u16 = 8;
const LARGE_BYTES: usize = 8_000_000;
/// The seconds at which the mass revocation starts and ends, the two machines are killed, the dead issuer is dismissed,
/// and the writers stop.
const MASS_S: (u64, u64) = (15, 65);
const LOSS_S: u64 = 35;
const DISMISSAL_S: u64 = 45;
const DAY_S: u64 = 90;
const MASS_IDS: usize = 100_000;
const ROUTINE_WRITERS: u64 = 16;
/// Each of them makes a change this often, and the urgent writer raises an alarm this often, on average.
const ROUTINE_GAP_S: f64 = 1.0;
const ALARM_GAP_S: f64 = 5.0;
/// The wait of routine changes, which is five minutes by default.
const BATCH: &str = "30s";
const SAMPLE_GAP: Duration = Duration::from_millis(100);

/// An urgent addition, and the seconds after which the first gateway and each daemon answered "listed".
struct Revocation {
    ack: Ack,
    gateway_s: f64,
    daemons_s: Vec<f64>,
}

pub fn measure(sheet: &mut Sheet) {
    let cores = Cores::with_busy_issuer(super::setting("DRIFTCAST_GATEWAY_CORES", GATEWAY_CORES));
    let rate_bps = super::setting("DRIFTCAST_MBIT", MBIT) * 1_000_000;
    // Two are left to the real nodes.
    let light_threads = cores.beside_servers(GATEWAYS).len() - 2;
    let (gateways, round_trips_ms, bundles, has_lists) = (GATEWAYS, 70..=350, BUNDLES, true);
    let plan =
        Plan { light_threads, gateways, rate_bps, round_trips_ms, bundles, has_lists, ..Plan::new(TRUCKS, REAL_NODES) };
    most_open_files();
    site::apart(|| {
        let weed = site::on(cores.of_issuer(), || Weed::start(address().ip()));
        let (office, machines, desk) = site::on(cores.of_issuer(), || open_office(&weed));
        let mut scene = Scene::around(office, &cores, &plan);
        for (gateway, list) in (0..GATEWAYS).flat_map(|gateway| (0..LISTS).map(move |list| (gateway, list))) {
            wait_until("a gateway has a list", || look_up(gateway_at(gateway), list, "none")["listed"] == false);
        }
        println!("{} trucks, 99% admitted in {:.1} s", plan.trucks, scene.admit());
        run(sheet, &mut scene, &machines, &desk);
    });
}

fn open_office(weed: &Weed) -> (Office, Machines, Desk) {
    let mut office = Office::new(Fleet::with(&[]));
    let (machines, mut token) = (Machines::new(&office.fleet, Some(weed.at)), "list token tokens fraud".to_owned());
    for (number, count) in (0..).zip(IDS) {
        let (class, mut dice) = (office::class(number), fastrand::Rng::with_seed(number.into()));
        fs::write(office.fleet.path("ids"), String::from_iter((0..count).map(|_| new_id(&mut dice) + "\n"))).unwrap();
        succeeds(&mut machines.command(&format!("list init issuer {class} ids")));
        token += &format!(" --add {class}");
        office.tally.announce_list(class.urgent_part().unwrap(), URGENT + number);
        office.tally.announce_list(class, number);
    }
    let desk = Desk::new([address(), address()], succeeds(&mut machines.command(&token)).trim());
    office.export();
    machines.share();
    for (place, api) in desk.apis.into_iter().enumerate() {
        let link = address();
        office.issuers.push((link, machines.start(place, api, &format!("--link udp://{link} --list-batch {BATCH}"))));
        for list in 0..LISTS {
            desk.connect(place).unwrap().ask("HEAD", &format!("{}/none", office::class(list)), "").unwrap();
        }
    }
    (office, machines, desk)
}

/// What a device's API answers, or null.
fn look_up(at: std::net::SocketAddr, list: u16, id: &str) -> serde_json::Value {
    let reply = Http::new(at, "").and_then(|mut api| api.ask("GET", &format!("{}/{id}", office::class(list)), ""));
    reply.ok().and_then(|(_, body)| body.parse().ok()).unwrap_or_default()
}

/// Asks the first gateway until it answers "listed", and each daemon.
fn follow(ack: Ack, revocations: &Mutex<Vec<Revocation>>) {
    let (mut waiting, mut gateway_s, mut daemons_s) = (Vec::from_iter(0..DAEMONS), f64::INFINITY, Vec::new());
    let (is_listed, elapsed_s) =
        (|at| look_up(at, ack.list, &ack.ids[0])["listed"] == true, || ack.at.elapsed().as_secs_f64());
    while !waiting.is_empty() && elapsed_s() < PATIENCE_S {
        thread::sleep(SAMPLE_GAP / 2);
        if gateway_s.is_infinite() && is_listed(gateway_at(0)) {
            gateway_s = elapsed_s();
        }
        daemons_s.extend(waiting.extract_if(.., |it| is_listed(daemon_at(*it))).map(|_| elapsed_s()));
    }
    revocations.lock().unwrap().push(Revocation { ack, gateway_s, daemons_s });
}

/// Publishes the large bundle that every truck takes, and then the small ones, from the machine that stays.
fn publish_bundles(office: &Office, machines: &Machines, started: Instant) {
    let mut dice = fastrand::Rng::with_seed(1);
    for (number, tick) in (0..=BUNDLES).rev().zip(0..) {
        sleep_until(started + Duration::from_secs(DAY_S) * tick / u32::from(BUNDLES + 1));
        let len = if tick == 0 { LARGE_BYTES } else { (50_000.0 * 10f64.powf(dice.f64().powi(2))) as usize };
        let (class, bytes) = (LISTS + number, noise(len, number.into()));
        office.tally.announce(sha256(&bytes), Bundle { class, place: 0 });
        fs::write(office.fleet.path("bundle"), bytes).unwrap();
        succeeds(&mut machines.command(&format!("issuer publish {} {} bundle", DIRS[1], office::class(class))));
    }
}

fn run(sheet: &mut Sheet, scene: &mut Scene, machines: &Machines, desk: &Desk) {
    let (started, before, doomed) = (Instant::now(), scene.counts(), scene.gateways.pop().unwrap());
    let (at, doomed) = (|seconds| started + Duration::from_secs(seconds), (doomed, scene.office.issuers.remove(0)));
    let (scene, revocations, mut samples) = (&*scene, Mutex::new(Vec::new()), Vec::new());
    scene.load.boards.iter().for_each(|board| board.longest_lag_us.store(0, Relaxed));
    let (lost_at, mass) = thread::scope(|scope| {
        let revocations = &revocations;
        let revoke = move |ack| _ = scope.spawn(move || follow(ack, revocations));
        let (loss, mass) = site::on(scene.cores.of_issuer(), || {
            scope.spawn(|| publish_bundles(&scene.office, machines, started));
            (0..ROUTINE_WRITERS).for_each(|seed| {
                scope.spawn(move || desk.stream(seed, Pace::Routine, ROUTINE_GAP_S, at(DAY_S), drop));
            });
            scope.spawn(move || {
                sleep_until(at(5));
                desk.stream(ROUTINE_WRITERS, Pace::Urgent, ALARM_GAP_S, at(DAY_S), revoke);
            });
            let loss = scope.spawn(move || {
                sleep_until(at(LOSS_S));
                // The machine that dies has just acknowledged an id, and has had no time to sign it.
                let ack = desk.add(0, 1, Pace::Urgent, vec!["lost-with-its-machine".into()]);
                let lost_at = ack.at;
                drop(doomed);
                revoke(ack);
                sleep_until(at(DISMISSAL_S));
                let (host, dir) = (rustix::system::uname(), scene.office.fleet.path(DIRS[0]));
                let name = format!("{}:{}", host.nodename().to_string_lossy(), dir.display());
                succeeds(machines.command(&format!("issuer dismiss {}", DIRS[1])).arg(name));
                lost_at
            });
            (loss, scope.spawn(|| mass_revocation(desk, at(MASS_S.0), at(MASS_S.1))))
        });
        // The last of the stranded trucks sends its keepalive 50 s after the loss.
        while Instant::now() < at(DAY_S + 10) {
            samples.push(Sample::of(scene));
            scene.office.archive.refresh();
            thread::sleep(SAMPLE_GAP);
        }
        (loss.join().unwrap(), mass.join().unwrap())
    });
    let (spent, seconds) = (scene.counts().since(before), started.elapsed().as_secs_f64());
    let mut revocations = revocations.into_inner().unwrap();
    revocations.sort_by_key(|it| it.ack.at);
    score::revocations(sheet, scene, &revocations, (started, lost_at), &samples);
    score::bulk(scene, mass, spent.useful_bytes as f64 * 8e-9 / seconds);
    let [lag_s, real_lag_s] = scene.load.boards.each_ref().map(|it| it.longest_lag_us.load(Relaxed) as f64 / 1e6);
    println!("lag {lag_s:.1}/{real_lag_s:.1} s; {}", scene.describe(&spent));
    check_acks(sheet, machines, &desk.acks.lock().unwrap());
    let peak_mb = scene.gateways.iter().filter_map(|(_, daemon)| usage::peak_mb(daemon)).fold(0.0, f64::max);
    sheet.record("a gateway's peak memory", &[peak_mb], "MB", Target::AtMost(512.0));
    sheet.record("wrong bytes or versions", &[scene.wrong() as f64], "", Target::AtMost(0.0));
}

/// Returns when its last ids were acknowledged, and the newest version of a list that has them all.
fn mass_revocation(desk: &Desk, start: Instant, end: Instant) -> (Instant, u64) {
    let (mut dice, requests, mut last) = (fastrand::Rng::with_seed(u64::MAX), MASS_IDS as u32 / 100, None);
    for number in 0..requests {
        sleep_until(start + (end - start) * number / requests);
        last = Some(desk.add(number as usize, 0, Pace::Bulk, Vec::from_iter((0..100).map(|_| new_id(&mut dice)))));
    }
    let (last, mut answer) = (last.unwrap(), serde_json::Value::Null);
    wait_until("a gateway has the mass revocation", || {
        answer = look_up(gateway_at(0), 0, &last.ids[0]);
        answer["listed"] == true
    });
    (last.at, answer["version"].as_u64().unwrap())
}

fn check_acks(sheet: &mut Sheet, machines: &Machines, acks: &[Ack]) {
    let mut waits_ms = Vec::from_iter(acks.iter().map(|ack| ack.took.as_secs_f64() * 1e3));
    waits_ms.sort_by(f64::total_cmp);
    let [half, most, all] = [50, 99, 100].map(|percent| waits_ms[(waits_ms.len() - 1) * percent / 100]);
    sheet.record(
        &format!("{} acks: half {half:.0} ms, all {all:.0}, 99%", acks.len()),
        &[most],
        "ms",
        Target::AtMost(250.0),
    );
    let lost = (0..LISTS).map(|list| {
        let listed = succeeds(&mut machines.command(&format!("list export {} {}", DIRS[1], office::class(list))));
        let listed = HashSet::<&str>::from_iter(listed.lines());
        acks.iter()
            .filter(|ack| ack.list == list)
            .flat_map(|ack| &ack.ids)
            .filter(|id| !listed.contains(&id[..]))
            .count()
    });
    sheet.record("acknowledged ids that were lost", &[lost.sum::<usize>() as f64], "", Target::AtMost(0.0));
}
