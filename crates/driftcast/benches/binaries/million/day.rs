//! One gateway's share of an ordinary day, with round trips: first each trouble by itself, and then all together.
//!
//! `DRIFTCAST_TRUCKS` sets the size, and `DRIFTCAST_SCENES` picks some of [`SCENES`], with commas between them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::flood::Flood;
use super::office::{self, LISTS};
use super::scene::{MOST_REAL_NODES, PATIENCE_S, Plan, Round, Scene, gateway_at};
use super::site::{self, Cores};
use super::tally::{Bundle, Goal};
use super::{chosen, record_faults, record_rounds};
use crate::support::crowd::most_open_files;
use crate::{Sheet, Target};

const SCENES: [&str; 10] = ["50kB", "500kB", "8MB", "narrow", "junk", "waking", "lost", "streams", "pair", "whole"];
const TRUCKS: u32 = 250_000;
/// A stamp of the default size takes too long for several revocations a second.
const QUICK_STAMPS: &[&str] = &["--stamp-bits", "8"];
/// Datagrams a second. That is 60 times the keepalives.
const JUNK_A_TRUCK: f64 = 1.2;
const BUNDLES: u16 = 40;
const WAVES: usize = 4;
const DAY_S: u64 = 80;

pub fn measure(sheet: &mut Sheet) {
    let (cores, plan) = (Cores::allowed(), Plan::new(TRUCKS, MOST_REAL_NODES));
    // A smaller fleet gets a narrower uplink, so that it is as full.
    let rate_bps = plan.rate_bps * u64::from(plan.trucks) / u64::from(TRUCKS);
    let plan = Plan { rate_bps, round_trips_ms: 70..=350, ..plan };
    let narrow = Plan { rate_bps: rate_bps / 10, ..plan.clone() };
    let (pair, quick) = (Plan { gateways: 2, ..plan.clone() }, Plan { issuer_flags: QUICK_STAMPS, ..plan.clone() });
    let day = Plan { gateways: 2, later_waves: WAVES, bundles: BUNDLES, ..quick.clone() };
    most_open_files();
    for name in chosen(&SCENES) {
        let idle = |plan| Scene::idle(&cores, plan).0;
        site::apart(|| {
            let scene = match name {
                "50kB" => beside_bulk(sheet, idle(&plan), 50_000, 3.0),
                "500kB" => beside_bulk(sheet, idle(&plan), 500_000, 3.0),
                "8MB" => beside_bulk(sheet, idle(&plan), 8_000_000, 3.0),
                "narrow" => beside_bulk(sheet, idle(&narrow), 8_000_000, 5.0),
                "junk" => under_junk(sheet, idle(&plan)),
                "waking" => waking(sheet, Scene::new(&cores, &narrow), false),
                "lost" => waking(sheet, Scene::new(&cores, &narrow), true),
                "streams" => streams(sheet, idle(&quick)),
                "pair" => losing_a_gateway(sheet, idle(&pair)),
                _ => whole(sheet, idle(&day)),
            };
            record_faults(sheet, &scene, 512.0);
        });
    }
}

/// Publishes a bundle for every truck, and returns once they are drawing it.
fn start_bulk(scene: &Scene, bytes: usize) -> Goal {
    let (office, goal) = (&scene.office, scene.watch(&[Bundle { class: LISTS, place: 0 }]).goal);
    site::on(scene.cores.of_issuer(), || office::publish_bulk(&office.fleet, &office.tally, LISTS, bytes));
    let second_bytes = scene.load.path.rate_bps / 8;
    while office.tally.useful_bytes.load(Relaxed) < second_bytes && goal.elapsed_s() < PATIENCE_S {
        std::thread::sleep(Duration::from_millis(10));
    }
    goal
}

/// Measures up to three revocations, for as long as the bundle is on its way to most trucks.
fn beside_bulk<'a>(sheet: &mut Sheet, mut scene: Scene<'a>, bytes: usize, target_s: f64) -> Scene<'a> {
    let (mut bulk, mut rounds) = (start_bulk(&scene, bytes), Vec::new());
    let (before, started) = (scene.counts(), Instant::now());
    while rounds.is_empty() || (rounds.len() < 3 && bulk.follow(&scene.office.tally) < 0.5) {
        rounds.push(scene.measure_revocation(|_| ()));
    }
    let what = format!("beside {} kB on {} Mbit/s", bytes / 1_000, scene.load.path.rate_bps / 1_000_000);
    record_rounds(sheet, &what, &rounds, Target::AtMost(target_s));
    let useful_gbit = scene.counts().since(before).useful_bytes as f64 * 8e-9 / started.elapsed().as_secs_f64();
    sheet.record("  useful bytes meanwhile", &[useful_gbit], "Gbit/s", Target::None);
    let finished = 100.0 * bulk.follow(&scene.office.tally);
    sheet.record(&format!("  have the bundle after {:.0} s", bulk.elapsed_s()), &[finished], "%", Target::None);
    scene
}

fn under_junk<'a>(sheet: &mut Sheet, mut scene: Scene<'a>) -> Scene<'a> {
    start_bulk(&scene, 8_000_000);
    let (calm, per_s) = (scene.measure_revocation(|_| ()), JUNK_A_TRUCK * f64::from(scene.load.roster.plan.trucks));
    let flood = site::on(scene.cores.beside_servers(1), || {
        Flood::start(gateway_at(0), per_s as usize, &scene.office.parcel, &scene.load.lanes)
    });
    std::thread::sleep(Duration::from_secs(2));
    let rounds = [(); 2].map(|()| scene.measure_revocation(|_| ()));
    record_rounds(sheet, "beside 8 MB and junk", &rounds, Target::AtMost(2.0 * calm.most_s()[0]));
    sheet.record("  junk datagrams", &[flood.sent_per_s() / 1e3], "k/s", Target::AtLeast(0.98 * per_s / 1e3));
    scene
}

/// If the gateway `is_restarted`, it knows no truck's digest.
fn waking<'a>(sheet: &mut Sheet, mut scene: Scene<'a>, is_restarted: bool) -> Scene<'a> {
    (0..3 * LISTS).for_each(|number| scene.revoke(number % LISTS));
    scene.wait_for_gateways();
    if is_restarted {
        scene.restart_gateway(false);
    }
    std::thread::sleep(Duration::from_secs(2));
    let watch = scene.watch_for(&Vec::from_iter((0..LISTS).map(|class| scene.office.list(class, 0))), |_| true);
    scene.wake_wave();
    let round = scene.finish(watch);
    let [time, cpu] = if is_restarted { [Target::None; 2] } else { [Target::AtMost(16.0), Target::AtMost(80.0)] };
    let what = if is_restarted { "all wake behind, after a restart" } else { "all wake nine revocations behind" };
    let (each_us, each_bytes) =
        (scene.each_us(&round.spent), round.spent.carried_bytes / u64::from(scene.load.roster.plan.trucks));
    record_rounds(sheet, what, &[round], time);
    sheet.record("  the gateway's CPU for each truck", &[each_us], "µs", cpu);
    sheet.record("  sent to each", &[each_bytes as f64], "B", Target::None);
    scene
}

fn streams<'a>(sheet: &mut Sheet, mut scene: Scene<'a>) -> Scene<'a> {
    for (count, gap_ms, what) in [(16, 200, "the last of 16 in 3 s"), (25, 1_200, "the last of 50 a minute")] {
        let (before, started) = (scene.counts(), Instant::now());
        for number in 1..count {
            scene.revoke(0);
            sleep_until(started + number * Duration::from_millis(gap_ms));
        }
        let (stream_s, round) = (started.elapsed().as_secs_f64(), scene.measure_revocation(|_| ()));
        record_rounds(sheet, what, &[round], Target::AtMost(5.0));
        let each_us = scene.each_us(&scene.counts().since(before));
        sheet.record(&format!("  CPU for each truck, with {count} in {stream_s:.1} s"), &[each_us], "µs", Target::None);
    }
    scene
}

fn losing_a_gateway<'a>(sheet: &mut Sheet, mut scene: Scene<'a>) -> Scene<'a> {
    start_bulk(&scene, 8_000_000);
    let round = scene.measure_revocation(|scene| scene.gateways.truncate(1));
    record_rounds(sheet, "beside 8 MB, as one of two gateways dies", &[round], Target::AtMost(10.0));
    scene
}

/// A day in 80 s. Each truck takes the lists and one of 40 bundles, and a revocation comes every 4 s. A twentieth of the
/// fleet wakes every 16 s, and one of the two gateways dies halfway.
fn whole<'a>(sheet: &mut Sheet, mut scene: Scene<'a>) -> Scene<'a> {
    let (started, mut dice, roster) = (Instant::now(), fastrand::Rng::with_seed(1), scene.load.roster.clone());
    let (mut revocations, mut waves, mut bundles) = (Vec::new(), Vec::new(), Vec::new());
    for tick in 0..BUNDLES {
        sleep_until(started + Duration::from_secs(DAY_S) * u32::from(tick) / u32::from(BUNDLES));
        if tick == BUNDLES / 2 {
            scene.gateways.truncate(1);
        }
        if tick % 2 == 0 {
            let class = dice.u16(..LISTS);
            revocations.push(scene.watch(&[scene.office.list(class, 1)]).goal);
            scene.revoke(class);
        }
        if tick % 8 == 7 && waves.len() < WAVES {
            let (lists, wave) = (Vec::from_iter((0..LISTS).map(|class| scene.office.list(class, 0))), waves.len() + 1);
            waves.push(scene.watch_for(&lists, |truck| roster.wave_of(truck) == wave).goal);
            scene.wake_wave();
        }
        // Most bundles are small, as in a real fleet.
        let bytes = if tick % 20 == 3 { 8_000_000 } else { (50_000.0 * 20f64.powf(dice.f64().powi(2))) as usize };
        let (class, office) = (LISTS + tick, &scene.office);
        let takes_it = |truck| {
            roster.classes_of(truck).is_some_and(|mut taken| taken.any(|it| it == class))
                && roster.wave_of(truck) <= waves.len()
                && !roster.is_daemon(truck)
        };
        bundles.push(scene.watch_for(&[Bundle { class, place: 0 }], takes_it).goal);
        site::on(scene.cores.of_issuer(), || office::publish_bulk(&office.fleet, &office.tally, class, bytes));
    }
    for (what, goals, target) in
        [("a day's revocations", revocations, Target::AtMost(5.0)), ("its waves of waking trucks", waves, Target::None)]
    {
        let is_patient = || started.elapsed().as_secs_f64() < DAY_S as f64 + PATIENCE_S;
        let rounds = Vec::from_iter(goals.into_iter().map(|mut goal| {
            while goal.follow(&scene.office.tally) < 1.0 && is_patient() {
                std::thread::sleep(Duration::from_millis(100));
            }
            Round { scores: goal.scores(), spent: Default::default() }
        }));
        scene.left_behind += rounds.iter().flat_map(|round| &round.scores).map(|score| score.missing).sum::<usize>();
        record_rounds(sheet, what, &rounds, target);
    }
    // The bundles come faster than one uplink carries them, so some are still on their way.
    let shares = Vec::from_iter(bundles.iter_mut().map(|goal| 100.0 * goal.follow(&scene.office.tally)));
    let what = format!("its bundles: trucks that have theirs after {} s", started.elapsed().as_secs());
    sheet.record(&what, &shares, "%", Target::None);
    scene
}

pub fn sleep_until(then: Instant) {
    std::thread::sleep(then.saturating_duration_since(Instant::now()));
}
