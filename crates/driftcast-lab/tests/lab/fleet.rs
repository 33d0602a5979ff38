//! The real fleet, through its command: processes, UDP on loopback, and real directories.

#[path = "../../../driftcast/tests/program/bucket/weed.rs"]
mod weed;

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use driftcast_lab::explore::everything_at_once;
use driftcast_lab::harness::device_paths;
use driftcast_lab::record::{self, Digest, EventKind};
use driftcast_lab::scenario::{Action, DeviceId, Scenario};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const TRUCKS: usize = 8;

/// A folder with a scenario.
struct Yard {
    folder: tempfile::TempDir,
}

impl Yard {
    /// Trucks in a yard with the issuer, which publishes at 2 s and again at 8 s.
    fn new(duration_s: u32) -> Self {
        let (folder, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let bundles = [(); 3].map(|()| (0..40_000).map(|_| rng.u8(..)).collect::<Vec<_>>());
        bundles
            .iter()
            .zip(0..)
            .for_each(|(bytes, n)| fs::write(folder.path().join(format!("{n}.bin")), bytes).unwrap());
        let text = format!(
            r#"
            duration_s = {duration_s}
            contacts = "contacts.csv"
            stamp_bits = 12
            devices = [{{ kind = "truck", prefix = "t", count = {TRUCKS}, buffer_mb = 16 }}]
            links.v2v = {{ rate_bps = 500_000, mtu = 1400, frame_overhead = 60, latency_ms = 5, loss = 0.1 }}
            bundles = [
                {{ class = "rules", file = "0.bin" }},
                {{ class = "rules", file = "1.bin", at_s = 2 }},
                {{ class = "rules", file = "2.bin", at_s = 8, urgent = true }},
            ]"#
        );
        fs::write(folder.path().join("scenario.toml"), text).unwrap();
        let rows = format!("start_s,end_s,link,channel,devices,loss\n0,{duration_s},v2v,yard,issuer t0..t7,\n");
        fs::write(folder.path().join("contacts.csv"), rows).unwrap();
        Self { folder }
    }

    /// Adds top-level keys to the scenario.
    fn with(self, keys: &str) -> Self {
        let text = fs::read_to_string(self.path("scenario.toml")).unwrap();
        fs::write(self.path("scenario.toml"), format!("{text}\n{keys}")).unwrap();
        self
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn first_log(&self, host: usize) -> Option<PathBuf> {
        fs::read_dir(self.path(&format!("out/host-{host}"))).ok()?.map(|file| file.unwrap().path()).min()
    }

    fn lab(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftcast-lab"));
        command.current_dir(self.folder.path()).args(words.split(' '));
        command
    }

    fn latest(&self, class: &str) -> Bytes {
        let scenario = Scenario::load(&self.path("scenario.toml")).unwrap();
        scenario.read_bundle(scenario.bundles.iter().rposition(|bundle| bundle.class == class).unwrap()).unwrap()
    }

    /// Each of the first trucks' own directories holds the last bundle of each class, byte for byte.
    fn assert_trucks_have_the_latest(&self, trucks: usize) {
        for class in Scenario::load(&self.path("scenario.toml")).unwrap().classes() {
            for truck in 0..trucks {
                let mut roots = (0..4).map(|host| self.path(&format!("out/data/host-{host}/devices/t{truck}")));
                let paths = device_paths(&roots.find(|root| root.exists()).unwrap());
                let active = fs::read(paths.active(&class.parse().unwrap()));
                assert!(active.is_ok_and(|bytes| bytes == self.latest(class)), "t{truck} lacks the latest {class}");
            }
        }
    }

    fn events(&self, device: &str) -> Vec<EventKind> {
        let events = record::read(&self.path("out/events.jsonl")).unwrap().map(Result::unwrap);
        events.filter(|event| event.device == device).map(|event| event.kind).collect()
    }

    fn assert_the_referee_agrees(&self) {
        let referee = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/referee.py");
        succeed(
            Command::new("python3")
                .arg(referee)
                .args(["out/as-run.toml", "out/events.jsonl"].map(|name| self.path(name))),
        );
    }
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    text(&output)
}

/// Ends the host if the test fails.
struct Host(Child);

impl Drop for Host {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn wait_for(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting for {what}");
        sleep(Duration::from_millis(20));
    }
}

/// The ports are below those that the system hands out, so no other socket gets one while its host is down.
fn free_addresses(count: usize) -> String {
    static TAKEN: AtomicUsize = AtomicUsize::new(0);
    let first = 20_000 + std::process::id() as usize % 300 * 32 + TAKEN.fetch_add(count, Ordering::Relaxed);
    (first..first + count).map(|port| format!("127.0.0.1:{port}\n")).collect()
}

fn run_every_fault_and_behaviour() -> Yard {
    let yard = Yard { folder: tempfile::tempdir().unwrap() };
    everything_at_once(1).scenario().save(yard.folder.path()).unwrap();
    succeed(&mut yard.lab("fleet scenario.toml --out out --speed 1.5 --processes 4"));
    yard
}

#[test]
fn every_truck_catches_up_under_every_fault_and_behaviour_at_once() {
    let yard = run_every_fault_and_behaviour();
    yard.assert_trucks_have_the_latest(9);
    for (truck, cause) in Action::ALL.into_iter().enumerate() {
        let events = yard.events(&format!("t{truck}"));
        assert!(!cause.stops() || events.contains(&EventKind::Stopped { cause }), "t{truck} was spared {cause:?}");
        let was_flooded = |kind: &EventKind| matches!(kind, EventKind::Totals(sums) if sums.hostile_frames > 1000);
        assert!(events.iter().any(was_flooded), "t{truck} was not flooded");
    }
    let again = yard.lab("fleet scenario.toml --out out").output().unwrap();
    assert!(!again.status.success() && text(&again).contains("is left from an earlier run"), "{}", text(&again));
}

/// Of four hosts, the issuer's is killed between its publications, one is paused, and one loses its disk.
fn run_hosts_through_outages() -> Yard {
    let yard = Yard::new(45);
    fs::write(yard.path("hosts"), free_addresses(4)).unwrap();
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 6;
    let start = |index: usize| {
        let words = format!("fleet scenario.toml --out out --hosts hosts --index {index} --start-at {start_at}");
        Host(yard.lab(&words).spawn().unwrap())
    };
    let [issuer, paused, replaced, spared] = [0, 1, 2, 3].map(start);
    for host in 0..4 {
        let lines = || fs::read_to_string(yard.first_log(host)?).ok();
        wait_for("an activation", || lines().is_some_and(|lines| lines.contains("activated")));
    }
    drop((issuer, replaced));
    fs::remove_dir_all(yard.path("out/data/host-2")).unwrap();
    let signal = |signal| kill(Pid::from_raw(paused.0.id() as i32), signal).unwrap();
    signal(Signal::SIGSTOP);
    sleep(Duration::from_secs(7));
    signal(Signal::SIGCONT);
    for mut host in [start(0), paused, start(2), spared] {
        assert!(host.0.wait().unwrap().success());
    }
    succeed(&mut yard.lab("merge scenario.toml out"));
    yard
}

#[test]
fn hosts_that_are_killed_paused_or_replaced_rejoin_and_appear_as_faults() {
    let yard = run_hosts_through_outages();
    yard.assert_trucks_have_the_latest(TRUCKS);
    let as_run = Scenario::load(&yard.path("out/as-run.toml")).unwrap();
    let suffered = |name, action| {
        let faults = as_run.faults(as_run.roster.id(name).unwrap());
        faults.iter().any(|fault| fault.action == action && fault.until_us - fault.at_us > 5_000_000)
    };
    assert!(suffered("issuer", Action::PowerLoss) && suffered("t1", Action::PowerLoss));
    assert!(suffered("t2", Action::Pause) && suffered("t4", Action::Wipe));
    assert!(!suffered("t6", Action::PowerLoss) && !suffered("t6", Action::Wipe));
    let publications = yard.events("issuer").into_iter().filter(|kind| matches!(kind, EventKind::Published { .. }));
    assert_eq!(publications.count(), 3);

    // A record in which a truck ran other bytes must not pass.
    let log = yard.first_log(3).unwrap();
    let forged = fs::read_to_string(&log)
        .unwrap()
        .replace(&hex::encode(driftcast_core::sha256(&yard.latest("rules"))), &"0".repeat(64));
    fs::write(&log, forged).unwrap();
    let output = yard.lab("merge scenario.toml out").output().unwrap();
    assert!(!output.status.success() && text(&output).contains("is not what was published"), "{}", text(&output));
}

#[test]
#[ignore = "needs python3 with numpy"]
fn the_referee_passes_a_run_with_every_fault_and_behaviour() {
    run_every_fault_and_behaviour().assert_the_referee_agrees();
}

#[test]
#[ignore = "needs python3 with numpy"]
fn the_referee_passes_a_run_with_real_outages() {
    run_hosts_through_outages().assert_the_referee_agrees();
}

#[test]
#[ignore = "needs python3 with numpy, and the driftcast program, which `cargo test --workspace` builds"]
fn real_daemons_and_a_real_issuer_take_part_through_floods_and_faults() {
    // The wiped truck has to wait for the heartbeat at 60 s.
    let yard = Yard::new(80).with(
        r#"
        fleet = { daemons = "t0 t2 t4 t6", issuers = [["v2v"]] }
        hostile = [{ devices = "t7", behaviour = "junk", ratio = 5 }]
        faults = [
            { at_s = 6, for_s = 4, devices = "t2", action = "kill" },
            { at_s = 6, for_s = 4, devices = "t4", action = "pause" },
            { at_s = 15, for_s = 1, devices = "t6", action = "wipe" },
        ]"#,
    );
    let printed = succeed(&mut yard.lab("fleet scenario.toml --out out --processes 4"));
    assert!(printed.contains("with 5 real daemons"), "{printed}");
    yard.assert_trucks_have_the_latest(7);
    yard.assert_the_referee_agrees();
    for truck in ["t0", "t2", "t4", "t6"] {
        let events = yard.events(truck);
        let count = |test: fn(&EventKind) -> bool| events.iter().filter(|kind| test(kind)).count();
        assert!(count(|kind| matches!(kind, EventKind::Started { .. })) > usize::from(truck != "t0"), "{events:?}");
        assert!(count(|kind| matches!(kind, EventKind::Learned { .. })) > 0, "{events:?}");
        assert!(count(|kind| matches!(kind, EventKind::Activated { .. })) > 0, "{events:?}");
        assert_eq!(count(|kind| matches!(kind, EventKind::Trouble { .. })), 0, "{events:?}");
        let has_counts = |kind: &_| matches!(kind, EventKind::Totals(t) if t.hostile_frames * t.signature_checks > 0);
        assert_eq!(count(has_counts), 1, "{events:?}");
    }
    assert!(yard.events("t6").contains(&EventKind::Started { active: Default::default() }));
}

#[test]
#[ignore = "needs weed, python3 with numpy, and the driftcast program, which `cargo test --workspace` builds"]
fn the_second_issuer_publishes_and_delivers_when_the_first_one_s_machine_is_dead() {
    let yard = Yard::new(45).with(r#"fleet.issuers = [[], ["v2v"]]"#);
    let text = fs::read_to_string(yard.path("scenario.toml")).unwrap();
    fs::write(yard.path("scenario.toml"), text.replace("at_s = 2", "at_s = 5").replace("at_s = 8", "at_s = 30"))
        .unwrap();
    let mut store = weed::Weed::start(Ipv4Addr::from_bits(0x7F40_0000 | std::process::id()).into());
    let endpoint = format!("http://{}", store.at);
    fs::write(yard.path("hosts"), free_addresses(2)).unwrap();
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 60;
    let start = |index: usize| {
        let words = format!("fleet scenario.toml --out out --hosts hosts --index {index} --start-at {start_at}");
        let mut command = yard.lab(&format!("{words} --issuer-state s3://fleet/issuer"));
        command.env_clear().env("PATH", "/usr/bin:/bin").env("AWS_ENDPOINT_URL", &endpoint);
        Host(command.envs(weed::KEYS).spawn().unwrap())
    };
    let [first, mut second] = [0, 1].map(start);
    let has = |host, text| yard.first_log(host).is_some_and(|log| fs::read_to_string(log).unwrap().contains(text));
    wait_for("the first publication", || {
        store.assert_alive();
        has(0, r#""bundle":1"#)
    });
    drop(first);
    assert!(second.0.wait().unwrap().success());
    assert!(has(1, r#""bundle":2"#) && !has(0, r#""bundle":2"#));
    succeed(&mut yard.lab("merge scenario.toml out"));
    yard.assert_the_referee_agrees();
    assert!(Scenario::load(&yard.path("out/as-run.toml")).unwrap().faults(DeviceId::ISSUER).is_empty());
    let latest = Digest(driftcast_core::sha256(&yard.latest("rules")));
    assert!(
        yard.events("t7").iter().any(|kind| matches!(kind, EventKind::Activated { sha256, .. } if *sha256 == latest))
    );
}

/// The beam is always sending, and loses nothing, so a frame that a truck heard only in part would exceed the limit.
#[test]
fn a_host_that_joins_or_wakes_during_a_slow_frame_does_not_hear_it() {
    let yard = Yard::new(30).with(r#"links.sat = { rate_bps = 2000, mtu = 340, senders = ["issuer"] }"#);
    fs::write(yard.path("contacts.csv"), "start_s,end_s,link,channel,devices,loss\n0,30,sat,beam,issuer t0..t7,\n")
        .unwrap();
    fs::write(yard.path("hosts"), free_addresses(2)).unwrap();
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 6;
    let hosts = [0, 1].map(|index| {
        let words = format!("fleet scenario.toml --out out --hosts hosts --index {index} --start-at {start_at}");
        Host(yard.lab(&words).spawn().unwrap())
    });
    let lines = || fs::read_to_string(yard.first_log(1)?).ok();
    wait_for("the start", || lines().is_some_and(|lines| lines.contains("alive")));
    for _ in 0..8 {
        for (signal, for_ms) in [(Signal::SIGSTOP, 2500), (Signal::SIGCONT, 700)] {
            kill(Pid::from_raw(hosts[1].0.id() as i32), signal).unwrap();
            sleep(Duration::from_millis(for_ms));
        }
    }
    for mut host in hosts {
        assert!(host.0.wait().unwrap().success());
    }
    let printed = succeed(&mut yard.lab("merge scenario.toml out"));
    assert!(printed.contains("plausible  holds") && printed.contains("record     holds"), "{printed}");
}

#[test]
fn the_fleet_runs_a_rollout_unless_it_has_real_daemons() {
    let yard = Yard::new(30);
    let rollout = "stage = '30%', not_before_s = 10, promotions = [{ at_s = 12 }]";
    let staged = fs::read_to_string(yard.path("scenario.toml")).unwrap().replace("urgent = true", rollout);
    fs::write(yard.path("real.toml"), format!("{staged}\nfleet.daemons = 't0'")).unwrap();
    let refusal = yard.lab("fleet real.toml --out out").output().unwrap();
    assert!(!refusal.status.success() && text(&refusal).contains("cannot stage or schedule"), "{}", text(&refusal));

    fs::write(yard.path("scenario.toml"), staged).unwrap();
    let printed = succeed(&mut yard.lab("fleet scenario.toml --out out --processes 2"));
    assert!(printed.contains("rollout    holds"), "{printed}");
    yard.assert_trucks_have_the_latest(TRUCKS);
}

#[test]
fn the_fleet_says_which_keys_it_only_approximates() {
    let radio = r#"links.real = { rate_bps = 2000, mtu = 340, access = "csma", queue_frames = 9 }"#;
    let yard = Yard::new(1).with(radio);
    let printed = succeed(&mut yard.lab("fleet scenario.toml --out out --processes 1"));
    assert!(printed.contains("links.real.access is approximated") && printed.contains("links.real.queue_frames is"));
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let yard = Yard::new(10);
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    fs::write(yard.path("taken"), taken.local_addr().unwrap().to_string()).unwrap();
    fs::write(yard.path("twice"), "127.0.0.1:9\n127.0.0.1:9\n").unwrap();
    fs::write(yard.path("portless"), "127.0.0.1\n").unwrap();
    let jumbo = fs::read_to_string(yard.path("scenario.toml")).unwrap().replace("mtu = 1400", "mtu = 9000");
    fs::write(yard.path("jumbo.toml"), jumbo).unwrap();
    let plain = fs::read_to_string(yard.path("scenario.toml")).unwrap();
    let cut = r#"faults = [{ at_s = 1, devices = "t0", action = "power-loss" }]"#;
    fs::write(yard.path("real.toml"), format!("{plain}\nfleet.daemons = 't0'")).unwrap();
    fs::write(yard.path("cut.toml"), format!("{plain}\nfleet.daemons = 't0'\n{cut}")).unwrap();
    fs::write(yard.path("two.toml"), format!("{plain}\nfleet.issuers = [['v2v'], []]")).unwrap();
    for (words, cause) in [
        ("fleet real.toml --out out --speed 2", "--speed must be 1"),
        ("fleet cut.toml --out out", "can only be kill, pause and wipe"),
        ("fleet two.toml --out out", "need --issuer-state"),
        ("fleet scenario.toml --out out --speed 0", "--speed must be"),
        ("fleet jumbo.toml --out out", "mtu of 9000"),
        ("fleet scenario.toml --out out --hosts taken --index 0 --start-at 1", "cannot listen on"),
        ("fleet scenario.toml --out out --hosts taken --index 1 --start-at 1", "has no host 1"),
        ("fleet scenario.toml --out out --hosts twice --index 0 --start-at 1", "line 2"),
        ("fleet scenario.toml --out out --hosts portless --index 0 --start-at 1", "line 1"),
        ("merge scenario.toml out", "holds no host's record"),
    ] {
        let output = yard.lab(words).output().unwrap();
        assert!(!output.status.success() && text(&output).contains(cause), "{words}: {}", text(&output));
        assert!(!yard.path("out").exists(), "{words} left files");
    }
}
