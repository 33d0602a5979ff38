//! One gateway on four cores, whose trucks draw symbols from its stock.
//!
//! It needs root, iproute2 and nftables. `DRAWING_TRUCKS` sets the number of light trucks, `DRAWING_NODES` that of real
//! nodes, and `DRAWING_SCENES` picks scenes by the start of their names, with commas between them.

mod light;
mod real;
mod stages;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use driftcast_core::sha256;

use self::light::{Convoy, Score, Weather};
use self::stages::Origin;
use crate::million::site::{self, Cores};
use crate::support::crowd::{Crew, most_open_files};
use crate::support::{Device, Fleet, Process, noise, succeeds};
use crate::{Sheet, Target, usage};

const LIST_CLASS: &str = "revoked";
const BULK_CLASS: &str = "maps";
const ISSUER_AT: &str = "127.0.0.1:7401";
const FIRST_HOST: u32 = Ipv4Addr::new(127, 1, 0, 1).to_bits();
/// Each size, with twice what nginx sends of it by TLS on four cores without loss, in Gbit/s.
const SIZES: [(&str, usize, f64); 3] = [("50k", 50_000, 24.0), ("500k", 500_000, 38.0), ("8M", 8_000_000, 48.0)];
const LIGHT_THREADS: usize = 16;
/// As many trucks draw at once as a web server's benchmark has connections.
const AT_ONCE: usize = 2_000;
const PATIENCE: Duration = Duration::from_secs(60);

pub fn measure(sheet: &mut Sheet) {
    let number = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    let (trucks, nodes) = (number("DRAWING_TRUCKS", 250_000), number("DRAWING_NODES", 10_000));
    let chosen = std::env::var("DRAWING_SCENES").unwrap_or_default();
    let cores = Cores::allowed();
    let mut run = |name: String, scene: &(dyn Fn(&mut Sheet) + Sync)| {
        if chosen.split(',').any(|start| name.starts_with(start)) {
            println!("{name}");
            site::apart(|| scene(sheet));
        }
    };
    most_open_files();
    for (name, bytes, goal) in SIZES {
        run(format!("bytes-{name}"), &|sheet| measure_bytes(sheet, &cores, trucks, bytes, goal));
    }
    for (rate, goal_s) in [("10Gbit", 3.0), ("1Gbit", 5.0)] {
        for (name, bytes, _) in SIZES {
            run(format!("beside-{rate}-{name}"), &|sheet| measure_beside(sheet, &cores, trucks, (rate, bytes), goal_s));
        }
    }
    run("wake-scaled".into(), &|sheet| real::measure_wake(sheet, &cores, nodes, true));
    run("wake-fast".into(), &|sheet| real::measure_wake(sheet, &cores, nodes, false));
    run("lost".into(), &|sheet| real::measure_lost(sheet, &cores, nodes));
}

/// An issuer and its gateways.
struct Office {
    gateways: Vec<(Device, Process)>,
    _issuer: Process,
    fleet: Fleet,
    origin: Arc<Origin>,
    lists: Vec<(String, Vec<u8>)>,
}

fn gateway_at(number: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 7402 + number as u16).into()
}

impl Office {
    /// There are so many small classes, of which the first is [`LIST_CLASS`].
    fn open(cores: &Cores, rate: &str, gateways: usize, classes: usize) -> Self {
        let fleet = Fleet::new();
        let name = |place| if place == 0 { LIST_CLASS.into() } else { format!("class-{place}") };
        let lists = Vec::from_iter((0..classes).map(|place| (name(place), noise(1_000, place as u64))));
        for (class, list) in &lists {
            fleet.publish_with(class, list, &["--allow-similar-class"]);
        }
        succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
        let trust = driftcast::files::read_trust_file(&fleet.trust()).unwrap().trust;
        let origin = Arc::new(Origin { trust, parcel: std::fs::read(fleet.path("parcel")).unwrap() });
        let _issuer = site::on(cores.of_issuer(), || fleet.start_issuer(&[format!("udp://{ISSUER_AT}")]));
        let start = |number| {
            let own = format!("udp://[::]:{}?rate={rate}", gateway_at(number).port());
            let (device, links) =
                (fleet.device(&format!("gateway-{number}")), [own, format!("udp://[::]:0?peer={ISSUER_AT}")]);
            let daemon = site::on(cores.of_server(number), || device.start(&links));
            lists.iter().for_each(|(class, list)| device.wait_for(class, list));
            (device, daemon)
        };
        Self { gateways: (0..gateways).map(start).collect(), _issuer, fleet, origin, lists }
    }

    /// Adds 400 bytes to a small class, and returns the new bundle's hash.
    fn revoke(&mut self, cores: &Cores, place: usize) -> [u8; 32] {
        let (class, list) = &mut self.lists[place];
        list.extend(noise(400, (1_000 * list.len() + place) as u64));
        site::on(cores.of_issuer(), || self.fleet.publish_with(class, list, &["--urgent"]));
        sha256(list)
    }

    fn cpu_s(&self) -> f64 {
        usage::cpu_s(&self.gateways[0].1)
    }

    fn sent_bytes(&self) -> f64 {
        self.gateways[0].0.link_count("sent_bytes") as f64
    }

    /// Returns once the trucks have been let in.
    fn admit(&self, cores: &Cores, trucks: usize, weather: &Weather) -> (Arc<Score>, Crew) {
        let (score, mut crew) = (Arc::new(Score::default()), Crew::default());
        let edge = |share| FIRST_HOST + (trucks * share / LIGHT_THREADS) as u32;
        for hosts in (0..LIGHT_THREADS).map(|share| edge(share)..edge(share + 1)) {
            let mut convoy = Convoy::new(hosts, gateway_at(0), self.origin.clone(), weather.clone(), score.clone());
            site::on(cores.beside_servers(1), || crew.hire("light", move || convoy.turn()));
        }
        assert!(reaches(|| score.admitted.load(Relaxed) as usize, trucks), "the trucks were not all let in");
        (score, crew)
    }

    fn record_faults(&self, sheet: &mut Sheet, wrong: &AtomicU64, lag_us: &AtomicU64) {
        sheet.record("  peak memory", &[usage::peak_mb(&self.gateways[0].1).unwrap()], "MB", Target::AtMost(512.0));
        sheet.record("  the load's longest lag", &[lag_us.load(Relaxed) as f64 / 1e6], "s", Target::None);
        assert_eq!(wrong.load(Relaxed), 0, "trucks were sent wrong bytes");
    }
}

/// Waits for a count, and returns whether it came.
fn reaches(count: impl Fn() -> usize, goal: usize) -> bool {
    let began = Instant::now();
    while count() < goal && began.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_millis(10));
    }
    count() >= goal
}

/// The seconds until 99% of `trucks` had arrived, which are infinite if they never did.
fn until_most_s(began: Instant, mut arrivals: Vec<Instant>, trucks: usize) -> f64 {
    arrivals.sort();
    arrivals.get((99 * trucks).div_ceil(100) - 1).map_or(f64::INFINITY, |at| at.duration_since(began).as_secs_f64())
}

/// The useful bytes a second, with no loss, delay or limit on the rate.
fn measure_bytes(sheet: &mut Sheet, cores: &Cores, trucks: usize, bytes: usize, goal_gbps: f64) {
    let office = Office::open(cores, "100Gbit", 1, 1);
    let weather = Weather { loss: 0.0, round_trip_ms: 0..0, at_once: Some(AT_ONCE / LIGHT_THREADS) };
    let (score, _crew) = office.admit(cores, trucks, &weather);
    office.fleet.publish(BULK_CLASS, &noise(bytes, 7));
    assert!(reaches(|| score.announced.load(Relaxed) as usize, trucks), "the release was not announced to all");
    score.has_begun.store(true, Relaxed);
    reaches(|| score.finished.load(Relaxed) as usize, 1);
    let totals = || [score.useful_bytes.load(Relaxed) as f64, score.sent_bytes.load(Relaxed) as f64, office.cpu_s()];
    let (before, began) = (totals(), Instant::now());
    std::thread::sleep(Duration::from_secs(8));
    let (after, took_s) = (totals(), began.elapsed().as_secs_f64());
    let [useful_bytes, sent_bytes, cpu_s] = std::array::from_fn(|place| after[place] - before[place]);
    sheet.record("  useful bytes", &[useful_bytes * 8e-9 / took_s], "Gbit/s", Target::AtLeast(goal_gbps));
    sheet.record("  for each busy core", &[useful_bytes * 8e-9 / cpu_s], "Gbit/s", Target::None);
    sheet.record("  bytes sent, with headers", &[sent_bytes / useful_bytes], "times", Target::None);
    office.record_faults(sheet, &score.wrong, &score.longest_lag_us);
}

/// A revocation while a bundle goes to every truck.
fn measure_beside(sheet: &mut Sheet, cores: &Cores, trucks: usize, (rate, bytes): (&str, usize), goal_s: f64) {
    let mut office = Office::open(cores, rate, 1, 1);
    let (score, _crew) = office.admit(cores, trucks, &Weather { loss: 0.02, round_trip_ms: 70..350, at_once: None });
    office.fleet.publish(BULK_CLASS, &noise(bytes, 7));
    reaches(|| score.announced.load(Relaxed) as usize, trucks / 2);
    let (began, cpu_s, sent_bytes) = (Instant::now(), office.cpu_s(), score.sent_bytes.load(Relaxed));
    std::thread::sleep(Duration::from_secs(4));
    let revoked_at = Instant::now();
    let list = office.revoke(cores, 0);
    let arrivals = || Vec::from_iter(score.lists.lock().unwrap().iter().filter(|it| it.1 == list).map(|it| it.0));
    let window = Duration::from_secs(std::env::var("DRAWING_SECONDS").map_or(60, |text| text.parse().unwrap()));
    while began.elapsed() < window && (score.finished.load(Relaxed) as usize) < trucks * 99 / 100 {
        std::thread::sleep(Duration::from_millis(50));
    }
    let (took_s, useful_bytes) = (began.elapsed().as_secs_f64(), score.useful_bytes.load(Relaxed) as f64);
    let (finished, sent_bytes) =
        (score.finished.load(Relaxed) as f64, (score.sent_bytes.load(Relaxed) - sent_bytes) as f64);
    let cores_used = (office.cpu_s() - cpu_s) / took_s;
    reaches(|| score.lists.lock().unwrap().len(), trucks * 99 / 100 + 1);
    sheet.record("  a revocation: 99%", &[until_most_s(revoked_at, arrivals(), trucks)], "s", Target::AtMost(goal_s));
    sheet.record("  useful bytes", &[useful_bytes * 8e-9 / took_s], "Gbit/s", Target::None);
    println!(
        "    in {took_s:.0} s: {:.2} Gbit/s sent on {cores_used:.1} cores; {finished} trucks finished, with {:.0}% of the \
         useful bytes; {} asks, {} put off",
        sent_bytes * 8e-9 / took_s,
        100.0 * finished * bytes as f64 / useful_bytes,
        score.asks.load(Relaxed),
        score.waits.load(Relaxed),
    );
    office.record_faults(sheet, &score.wrong, &score.longest_lag_us);
}
