//! What a list costs a real device with 32 MB: an urgent addition, a day's changes, a fold, and lookups.
//!
//! The day's releases come as fast as the issuer signs them, so its figures leave out what an idle day costs.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use driftcast::daemon::{Daemon, Setup};
use driftcast_core::lists::Verdict;
use driftcast_core::node::Config;
use driftcast_store::Paths;
use fastrand::Rng;
use serde_json::{Value, json};

use crate::support::{Device, Fleet, Process, Tap, address, driftcast, succeeds, udp, wait_until};
use crate::{Sheet, Target, usage};

/// The urgent file of a list with 300 urgent additions a day has about this many.
const URGENT_IDS: usize = 2_700;
const LONE_ADDITIONS: usize = 20;
/// By then a device has done all that it puts off after a release.
const REST: Duration = Duration::from_secs(4);
/// This many of a day's 288 batches are run. Each has an urgent addition, 31 routine ones and 3 removals.
const BATCHES: usize = 48;
const LOOKUPS: usize = 20_000;
const IP_AND_UDP_BYTES: u64 = 28;
/// `bench/cellular.py` measured this for a month with `confirm=15m`, awake all day.
const IDLE_MONTH_MB: f64 = 4.8;
const AWAKE_SHARE: f64 = 10.0 / 24.0;
/// The changes of the 14 hours for which a truck sleeps are made in this many batches.
const NIGHT_BATCHES: usize = 28;
/// A list of 1.1 million ids is folded once about 64,000 more have come.
const ALMOST_A_FOLD: usize = 62_000;

/// Inserts each id into an indexed table of a million, durably, and prints the bytes written and the processor's
/// milliseconds for each.
const SQLITE: &str = r#"
import os, sqlite3, sys, time
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript(f"pragma journal_mode={sys.argv[2]}; pragma synchronous=full; create table ids(id blob primary key) without rowid")
db.execute("begin")
db.executemany("insert into ids values (?)", ((id,) for id in sorted(os.urandom(16) for _ in range(1_000_000))))
db.execute("commit")
db.execute("pragma wal_checkpoint(truncate)")
used = lambda: (max(int(line.split()[1]) for line in open("/proc/self/io") if line.startswith(("wchar", "write_bytes"))), time.process_time())
before = used()
for _ in range(300):
    db.execute("insert into ids values (?)", (os.urandom(16),))
db.close()
print((used()[0] - before[0]) / 300, (used()[1] - before[1]) / 0.3)
"#;

struct Site {
    fleet: Fleet,
    truck: Device,
    rng: Rng,
    new_id: fn(&mut Rng) -> String,
    listed: Vec<String>,
    token: String,
    issuer_at: SocketAddr,
    truck_at: SocketAddr,
    write_api: SocketAddr,
    api: SocketAddr,
    /// What has crossed the truck's link, both ways.
    link_bytes: Arc<AtomicU64>,
}

pub fn measure(sheet: &mut Sheet) {
    let mut site = Site::new(1_000_000, |rng| format!("{:032x}", rng.u128(..)));
    let (daemon, way) = site.start_truck();
    site.measure_urgent(sheet, &daemon);
    for mode in ["wal", "delete"] {
        let printed = succeeds(Command::new("python3").args(["-c", SQLITE]).arg(site.fleet.path(mode)).arg(mode));
        let figures = Vec::from_iter(printed.split_whitespace().map(|figure| figure.parse::<f64>().unwrap()));
        sheet.record(&format!("  SQLite with journal_mode={mode}: writes"), &[figures[0] / 1e3], "kB", Target::None);
        sheet.record("  and its processor time", &[figures[1]], "ms", Target::None);
    }
    let _issuer = site.start_issuer("1s");
    let [day_mb, link_mb] = site.measure_day(sheet, &daemon);
    let mass_mb = site.measure_fold(sheet, &daemon, 100_000);
    sheet.record("writes on a day with those too", &[day_mb + mass_mb], "MB", Target::None);
    site.add("bulk", ALMOST_A_FOLD);
    site.wait_for_last_id();
    wait_until("the truck rests", || usage::cpu_percent(&daemon, || sleep(REST)) < 3.0);
    let fold_mb = site.measure_fold(sheet, &daemon, 5_000);
    sheet.record("writes on a day with a fold", &[day_mb + fold_mb], "MB", Target::AtMost(50.0));
    let daemon = site.measure_month(sheet, daemon, &way.1, link_mb);
    site.measure_lookups(sheet, daemon);
}

/// Ten million card numbers, of which any 16 digits may be one. Real ones share their first digits, and take less.
pub fn measure_cards(sheet: &mut Sheet) {
    let mut site = Site::new(10_000_000, |rng| format!("{:016}", rng.u64(..10u64.pow(16))));
    let (daemon, _way) = site.start_truck();
    site.measure_urgent(sheet, &daemon);
    let _issuer = site.start_issuer("1s");
    site.measure_fold(sheet, &daemon, 200_000);
    site.measure_lookups(sheet, daemon);
}

impl Site {
    fn new(count: usize, new_id: fn(&mut Rng) -> String) -> Self {
        let (fleet, mut rng) = (Fleet::new(), Rng::new());
        let (listed, truck) = (Vec::from_iter((0..count).map(|_| new_id(&mut rng))), fleet.device("truck"));
        fs::write(fleet.path("ids"), listed.join("\n")).unwrap();
        succeeds(driftcast().args(["list", "init"]).arg(fleet.path("issuer")).arg("cards").arg(fleet.path("ids")));
        let mut add = driftcast();
        add.args(["list", "add", "--urgent"]).arg(fleet.path("issuer")).arg("cards");
        succeeds(add.args((0..URGENT_IDS).map(|_| new_id(&mut rng))));
        succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
        succeeds(truck.command("import").arg(fleet.path("parcel")));
        let mut token = driftcast();
        token.args(["list", "token"]).arg(fleet.path("tokens.toml")).args(["bench", "--add=cards", "--remove=cards"]);
        let (token, [issuer_at, truck_at, write_api, api]) =
            (succeeds(&mut token).trim().into(), [(); 4].map(|()| address()));
        Self {
            fleet,
            truck,
            rng,
            new_id,
            listed,
            token,
            issuer_at,
            truck_at,
            write_api,
            api,
            link_bytes: Arc::default(),
        }
    }

    fn start_issuer(&self, batch: &str) -> Process {
        let mut command = self.fleet.issuer("run");
        command.args(["--link", &udp(self.issuer_at, &[]), "--list-batch", batch, "--write-api"]);
        command.arg(self.write_api.to_string()).arg("--write-tokens").arg(self.fleet.path("tokens.toml"));
        let issuer = Process::spawn(&mut command, self.fleet.path("issuer.log"));
        wait_until("the write API is up", || TcpStream::connect(self.write_api).is_ok());
        issuer
    }

    /// Returns its daemon, and its way to the issuer through a gateway.
    fn start_truck(&self) -> (Process, (Process, Tap)) {
        let (gateway_at, link_bytes) = (address(), self.link_bytes.clone());
        let gateway = self.fleet.device("gateway");
        succeeds(gateway.command("import").arg(self.fleet.path("parcel")));
        let gateway = gateway.start(&[udp(address(), &[self.issuer_at]), udp(gateway_at, &[])]);
        let tap = Tap::between(self.truck_at, gateway_at, move |_, frame| {
            link_bytes.fetch_add(frame.len() as u64 + IP_AND_UDP_BYTES, Ordering::Relaxed);
            true
        });
        (self.wake_truck(&tap), (gateway, tap))
    }

    fn wake_truck(&self, tap: &Tap) -> Process {
        let mut command = self.truck.run_command(&[udp(self.truck_at, &[tap.at]) + "&confirm=15m"]);
        let daemon = self.truck.start_as(command.args(["--memory-mb=32", "--api", &self.api.to_string()]));
        wait_until("its API is up", || TcpStream::connect(self.api).is_ok());
        daemon
    }

    /// Makes a change, and returns the list's state after it.
    fn post(&self, pace: &str, state: &str, body: &Value) -> String {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let request = agent.post(format!("http://{}/lists/cards?pace={pace}", self.write_api));
        let request = request.header("Authorization", format!("Bearer {}", self.token));
        let request = if state.is_empty() { request } else { request.header("If-Match", state) };
        let reply = request.content_type("application/json").send(body.to_string()).unwrap();
        reply.headers()["etag"].to_str().unwrap().into()
    }

    fn add(&mut self, pace: &str, count: usize) -> String {
        let ids = Vec::from_iter((0..count).map(|_| (self.new_id)(&mut self.rng)));
        self.listed.extend(ids.clone());
        self.post(pace, "", &json!({ "add": ids }))
    }

    fn wait_for_last_id(&self) {
        let id = &self.listed[self.listed.len() - 1];
        wait_until("the truck lists the id", || Asker::new(self.api).ask(id) == Some(true));
    }

    fn measure_urgent(&mut self, sheet: &mut Sheet, daemon: &Process) {
        let _issuer = self.start_issuer("1h");
        self.add("urgent", 1);
        self.wait_for_last_id();
        sleep(3 * REST);
        let idle_percent = usage::cpu_percent(daemon, || sleep(3 * REST));
        let (mut written_kb, before_s, began) = (Vec::new(), usage::cpu_s(daemon), Instant::now());
        for _ in 0..LONE_ADDITIONS {
            let before = usage::written_bytes(daemon);
            self.add("urgent", 1);
            sleep(REST);
            written_kb.push((usage::written_bytes(daemon) - before) / 1e3);
        }
        let used_s = usage::cpu_s(daemon) - before_s - began.elapsed().as_secs_f64() * idle_percent / 100.0;
        self.wait_for_last_id();
        sheet.record("an urgent addition: writes", &written_kb, "kB", Target::AtMost(64.0));
        sheet.record("  processor time", &[used_s * 1e3 / LONE_ADDITIONS as f64], "ms", Target::AtMost(3.0));
    }

    /// Makes the changes of so many five-minute batches at once.
    fn change(&mut self, batches: usize) {
        let state = self.add("urgent", batches);
        let removed = Vec::from_iter((0..3 * batches).map(|_| self.listed.swap_remove(self.rng.usize(..100_000))));
        self.post("routine", &state, &json!({ "remove": removed }));
        self.add("routine", 31 * batches);
    }

    /// Stops the truck for a night's changes, and adds what it then takes to the waking hours' share of `day_mb`.
    fn measure_month(&mut self, sheet: &mut Sheet, daemon: Process, tap: &Tap, day_mb: f64) -> Process {
        daemon.stop();
        for _ in 0..NIGHT_BATCHES {
            self.change(14 * 12 / NIGHT_BATCHES);
            sleep(REST / 2);
        }
        let before = self.link_bytes.load(Ordering::Relaxed);
        let daemon = self.wake_truck(tap);
        self.wait_for_last_id();
        sleep(3 * REST);
        let morning_mb = (self.link_bytes.load(Ordering::Relaxed) - before) as f64 / 1e6;
        sheet.record("a morning after 14 h of changes: on the link", &[morning_mb], "MB", Target::None);
        let month_mb = (30.0 * day_mb + IDLE_MONTH_MB) * AWAKE_SHARE + 30.0 * morning_mb;
        sheet.record("a cellular month, awake 10 h a day", &[month_mb], "MB", Target::AtMost(15.0));
        daemon
    }

    /// Returns the day's writes and the bytes on its link, in megabytes.
    fn measure_day(&mut self, sheet: &mut Sheet, daemon: &Process) -> [f64; 2] {
        self.add("routine", 1);
        self.wait_for_last_id();
        let totals = |site: &Self| [usage::written_bytes(daemon), site.link_bytes.load(Ordering::Relaxed) as f64];
        let before = totals(self);
        for _ in 0..BATCHES {
            self.change(1);
            self.wait_for_last_id();
            // By then a gateway has closed any link that it opened, as it would between real batches.
            sleep(REST / 2);
        }
        let [written_mb, link_mb] = [0, 1].map(|it| (totals(self)[it] - before[it]) * 288.0 / BATCHES as f64 / 1e6);
        sheet.record("a day of 10,000 changes: writes", &[written_mb], "MB", Target::AtMost(50.0));
        sheet.record("  on the link", &[link_mb], "MB", Target::None);
        [written_mb, link_mb]
    }

    /// `count` ids must be enough for a fold. Returns its writes in megabytes.
    fn measure_fold(&mut self, sheet: &mut Sheet, daemon: &Process, count: usize) -> f64 {
        let before =
            [usage::written_bytes(daemon), usage::cpu_s(daemon), self.link_bytes.load(Ordering::Relaxed) as f64];
        self.add("bulk", count);
        self.wait_for_last_id();
        wait_until("the truck rests", || usage::cpu_percent(daemon, || sleep(REST)) < 3.0);
        let written_mb = (usage::written_bytes(daemon) - before[0]) / 1e6;
        let link_mb = (self.link_bytes.load(Ordering::Relaxed) as f64 - before[2]) / 1e6;
        assert!(written_mb > 10.0, "the list was not folded");
        sheet.record(&format!("{count} ids at once, and a fold: writes"), &[written_mb], "MB", Target::None);
        sheet.record("  processor time", &[usage::cpu_s(daemon) - before[1]], "s", Target::None);
        sheet.record("  on the link", &[link_mb], "MB", Target::None);
        let file_mb = self.truck.active_path("cards").metadata().unwrap().len() as f64 / 1e6;
        sheet.record("the list's file", &[file_mb], "MB", Target::None);
        written_mb
    }

    /// The microseconds of each lookup, in order. Half of the ids are listed, and each answer is checked.
    fn time_lookups(&mut self, mut is_listed: impl FnMut(&str) -> Option<bool>) -> Vec<f64> {
        let time = |turn: usize| {
            let known = self.listed[self.rng.usize(..self.listed.len())].clone();
            let (id, began) =
                (if turn.is_multiple_of(2) { known } else { (self.new_id)(&mut self.rng) }, Instant::now());
            assert_eq!(is_listed(&id), Some(turn.is_multiple_of(2)), "{id}");
            began.elapsed().as_secs_f64() * 1e6
        };
        let mut times_us = Vec::from_iter((0..LOOKUPS).map(time));
        times_us.sort_by(f64::total_cmp);
        times_us
    }

    fn measure_lookups(&mut self, sheet: &mut Sheet, daemon: Process) {
        let mut asker = Asker::new(self.api);
        let times_us = self.time_lookups(|id| asker.ask(id));
        sheet.record("a lookup by HTTP: the median", &[times_us[LOOKUPS / 2]], "µs", Target::None);
        sheet.record("  the 99th percentile", &[times_us[LOOKUPS * 99 / 100]], "µs", Target::AtMost(1000.0));
        sheet.record("the daemon's peak memory", &[usage::peak_mb(&daemon).unwrap()], "MB", Target::AtMost(48.0));
        daemon.stop();

        let (paths, trust) =
            (Paths::beside(&self.truck.data), driftcast::files::read_trust(&self.fleet.trust()).unwrap());
        let config = Config { memory_bytes: 32_000_000, ..Config::default() };
        let daemon = Daemon::open(Setup { paths, trust, config, links: Vec::new() }).unwrap();
        let (handle, relay, list) = (daemon.handle(), std::thread::spawn(|| daemon.run()), "cards".parse().unwrap());
        let times_us = self.time_lookups(|id| match handle.look_up(&list, &id.parse().unwrap(), None).verdict {
            Verdict::CannotTell(_) => None,
            verdict => Some(verdict == Verdict::Listed),
        });
        sheet.record("a lookup in the library: the median", &[times_us[LOOKUPS / 2]], "µs", Target::None);
        sheet.record("  the 99th percentile", &[times_us[LOOKUPS * 99 / 100]], "µs", Target::AtMost(5.0));
        sheet.record("  the first, which reads the list", &[times_us[LOOKUPS - 1] / 1e3], "ms", Target::None);
        handle.stop();
        relay.join().unwrap().unwrap();
    }
}

/// One connection to a device's API.
struct Asker(BufReader<TcpStream>);

impl Asker {
    fn new(api: SocketAddr) -> Self {
        Self(BufReader::new(TcpStream::connect(api).unwrap()))
    }

    fn ask(&mut self, id: &str) -> Option<bool> {
        self.0
            .get_mut()
            .write_all(format!("GET /lists/cards/{id} HTTP/1.1\r\nHost: truck\r\n\r\n").as_bytes())
            .unwrap();
        let body = (&mut self.0).lines().map(Result::unwrap).find(|line| line.starts_with('{')).unwrap();
        serde_json::from_str::<Value>(&body).unwrap()["listed"].as_bool()
    }
}
