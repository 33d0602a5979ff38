//! The device commands: honest status, carried files, the config file, and bad input.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::UdpSocket;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::mpsc::channel;
use std::thread;
use std::time::Duration;

use crate::support::{Device, Fleet, address, driftcast, fails, noise, succeeds, udp, wait_until};
use driftcast::daemon::{Clock, Daemon, Setup};
use driftcast::files::read_trust;
use driftcast_core::node::Config;
use driftcast_store::{Disk, Paths, RealDisk};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

const NO_LINKS: &[&str] = &[];

fn fleet_with_holder() -> (Fleet, Device, Vec<u8>, u64) {
    let (fleet, bundle) = (Fleet::new(), noise(50_000, 1));
    let version = fleet.publish("maps", &bundle);
    let holder = fleet.holder("holder", "maps", &bundle);
    (fleet, holder, bundle, version)
}

/// Every file and directory under `dir`.
fn contents(dir: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    RealDisk.walk(dir).unwrap().into_iter().map(|(path, _)| (path.clone(), fs::read(path).ok())).collect()
}

#[test]
fn status_gives_the_same_version_running_paused_killed_and_stopped() {
    let (_fleet, holder, _, version) = fleet_with_holder();
    let expect = |daemon: &str| {
        let status = holder.status();
        assert_eq!((&status["daemon"], &status["classes"]["maps"]["version"]), (&daemon.into(), &version.into()));
        assert!(status["classes"]["maps"]["age_s"].as_f64().unwrap() < 600.0);
    };
    expect("stopped");
    let daemon = holder.start(NO_LINKS);
    expect("running");
    daemon.signal(Signal::STOP);
    expect("unresponsive");
    daemon.signal(Signal::CONT);
    expect("running");
    daemon.kill();
    expect("stopped");
    holder.start(NO_LINKS).stop();
}

#[test]
fn status_never_trails_the_file_that_programs_read() {
    let (fleet, holder, _, _) = fleet_with_holder();
    let _daemon = holder.start(NO_LINKS);
    let version = fleet.publish("maps", b"newer");
    // As after an activation's rename, while the node still waits for the last sync: a new disk and an old answer.
    let ahead = fleet.holder("ahead", "maps", b"newer");
    std::os::unix::fs::symlink(holder.data.join("control.sock"), ahead.data.join("control.sock")).unwrap();
    wait_until("the daemon answers", || {
        let status = ahead.status();
        assert_eq!(status["classes"]["maps"]["version"], version);
        status["daemon"] == "running"
    });
}

#[test]
fn a_busy_daemon_never_answers_with_a_time_from_before_the_question() {
    let fleet = Fleet::new();
    let (paths, trust) = (Paths::beside(fleet.device("truck").data), read_trust(&fleet.trust()).unwrap());
    let config = Config { classes: None, storage_cap_bytes: 1_000_000, ..Config::default() };
    let daemon = Daemon::open(Setup { paths, trust, config, links: Vec::new() }).unwrap();
    let (handle, (began, beginning)) = (daemon.handle(), channel());
    let [asked, answered] = thread::scope(|scope| {
        scope.spawn(|| {
            handle.with_node(move |_, _| {
                began.send(()).unwrap();
                thread::sleep(Duration::from_millis(300));
            })
        });
        let asker = scope.spawn(|| {
            let beginning = beginning;
            beginning.recv().unwrap();
            let times = [Ok(Clock::default().now()), handle.with_node(|_, now| now)];
            handle.stop();
            times.map(|now| now.unwrap().uptime)
        });
        daemon.run().unwrap();
        asker.join().unwrap()
    });
    assert!(answered >= asked, "ages would be understated by {} us", asked.since(answered));
}

#[test]
fn a_damaged_bundle_is_never_reported_and_is_put_right() {
    let (fleet, holder, bundle, _) = fleet_with_holder();
    let damage = || fs::write(holder.active_path("maps"), noise(bundle.len(), 2)).unwrap();
    damage();
    assert_eq!(holder.status()["classes"]["maps"]["state"], "recovering");

    let issuer_at = address();
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let daemon = holder.start(&[udp(address(), &[issuer_at])]);
    holder.wait_for("maps", &bundle);
    // Nobody asks for status this time.
    damage();
    holder.wait_for("maps", &bundle);

    daemon.signal(Signal::STOP);
    damage();
    let maps = &holder.status()["classes"]["maps"];
    assert!(maps["state"] == "recovering" && maps["version"].is_null() && maps["sha256"].is_null(), "{maps}");
}

#[test]
fn a_data_directory_restored_from_an_old_copy_shows_nothing_stale() {
    let (fleet, holder, _, _) = fleet_with_holder();
    let copy = |from: &Path, to: &Path| succeeds(std::process::Command::new("cp").arg("-a").args([from, to]));
    copy(&holder.data, &fleet.path("backup"));
    fleet.publish("maps", b"newer");
    fleet.holder("holder", "maps", b"newer");
    fs::remove_dir_all(&holder.data).unwrap();
    copy(&fleet.path("backup"), &holder.data);

    assert_eq!(holder.status()["classes"]["maps"]["state"], "recovering");
    let _daemon = holder.start(NO_LINKS);
    assert_eq!(holder.active("maps"), None);
}

#[test]
fn a_carried_file_works_whether_or_not_either_daemon_runs() {
    let (fleet, holder, bundle, _) = fleet_with_holder();
    for running in [false, true] {
        // Far longer than a socket's path may be.
        let truck = fleet.device(&format!("{running}-{}", "x".repeat(200)));
        let _daemons = running.then(|| [holder.start(NO_LINKS), truck.start(NO_LINKS)]);
        succeeds(holder.command("export").arg(fleet.path("stick")));
        let said = succeeds(truck.command("import").arg(fleet.path("stick")));
        assert!(truck.active("maps").as_ref() == Some(&bundle) && said.contains("maps"), "{said}");
    }
}

#[test]
fn an_export_never_takes_the_place_of_a_link_or_a_special_file() {
    let (fleet, holder, _, _) = fleet_with_holder();
    std::os::unix::fs::symlink("elsewhere", fleet.path("link")).unwrap();
    let _socket = std::os::unix::net::UnixListener::bind(fleet.path("socket")).unwrap();
    for path in [fleet.path("link"), fleet.path("socket")] {
        fails(holder.command("export").arg(&path), "not a regular file");
        fails(fleet.issuer("export").arg(&path), "not a regular file");
        assert!(!path.symlink_metadata().unwrap().is_file());
    }
}

#[test]
fn a_carried_file_that_is_damaged_or_foreign_activates_nothing() {
    let (fleet, holder, _, _) = fleet_with_holder();
    succeeds(holder.command("export").arg(fleet.path("stick")));
    let good = fs::read(fleet.path("stick")).unwrap();
    let mut flipped = good.clone();
    flipped[good.len() / 2] ^= 1;
    let other_fleet = Fleet::new();
    let cases = [
        (&fleet, &good[..good.len() / 2], "cut short or damaged"),
        (&fleet, &b"hello"[..], "not a Driftcast parcel"),
        (&fleet, &flipped[..], "damaged"),
        (&other_fleet, &good[..], "another fleet"),
    ];
    for (index, (fleet, bytes, cause)) in cases.into_iter().enumerate() {
        let truck = fleet.device(&format!("truck-{index}"));
        fs::write(fleet.path("bad"), bytes).unwrap();
        fails(truck.command("import").arg(fleet.path("bad")), cause);
        let _daemon = truck.start(NO_LINKS);
        fails(truck.command("import").arg(fleet.path("bad")), cause);
        assert_eq!(truck.active("maps"), None);
    }
}

#[test]
fn a_stopped_device_keeps_to_the_classes_and_floor_that_it_ran_with() {
    let (fleet, holder, _, _) = fleet_with_holder();
    fleet.publish("revocations", b"serial 7");
    fleet.holder("holder", "revocations", b"serial 7");
    succeeds(holder.command("export").arg(fleet.path("stick")));

    let sensor = fleet.unenrolled("sensor");
    succeeds(sensor.command("init").arg("--trust").arg(fleet.trust()).arg("--floor").arg(fleet.path("eeprom")));
    sensor.start_as(sensor.run_command(NO_LINKS).args(["--class", "revocations"])).stop();
    succeeds(sensor.command("import").arg(fleet.path("stick")));
    assert_eq!((sensor.active("revocations"), sensor.active("maps")), (Some(b"serial 7".to_vec()), None));
    assert!(fleet.path("eeprom").exists() && !fleet.path("sensor.floor").exists());
}

#[test]
fn one_config_file_serves_every_device_command_however_windows_saved_it() {
    let (fleet, holder, bundle, _) = fleet_with_holder();
    let holder_at = address();
    let _holder = holder.start(&[udp(holder_at, &[])]);
    let utf16: fn(&str) -> Vec<u8> = |text| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (index, save) in [|text: &str| text.into(), utf16].into_iter().enumerate() {
        let (truck, config) = (fleet.unenrolled(&format!("café-{index}")), fleet.path("device.toml"));
        let link = udp(address(), &[holder_at]);
        let text = format!(
            "\u{feff}data = 'café-{index}'\r\ntrust = 'issuer/trust.json'\r\nlink = ['{link}']\r\njson = true\r\n"
        );
        fs::write(&config, save(&text)).unwrap();
        let device = |verb| {
            let mut command = driftcast();
            command.args(["device", verb, "--config"]).arg(&config);
            command
        };
        succeeds(&mut device("check"));
        assert!(!truck.data.exists());
        succeeds(&mut device("init"));
        let _daemon = truck.start_as(&mut device("run"));
        truck.wait_for("maps", &bundle);
        assert!(succeeds(&mut device("status")).starts_with('{'));
        assert!(succeeds(device("status").arg(&holder.data)).contains(&holder_at.to_string()), "the command line wins");
        succeeds(device("export").arg(fleet.path("stick")));
    }
}

#[test]
fn bad_input_is_refused_with_its_cause_and_changes_nothing() {
    let (fleet, holder, _, _) = fleet_with_holder();
    let (other_fleet, taken) = (Fleet::new(), UdpSocket::bind(address()).unwrap());
    let (config, huge) = (other_fleet.path("bad.toml"), other_fleet.path("huge"));
    fs::File::create(&huge).unwrap().set_len(100_000_001).unwrap();
    let before = contents(&fleet.path(""));

    fails(fleet.issuer("publish").args(["maps", "no-such-file"]), "no-such-file");
    fails(fleet.issuer("publish").arg("../maps").arg(fleet.trust()), "not a class name");
    fails(fleet.issuer("publish").arg("maps").arg(&huge), "limit");
    for verb in ["init", "run", "check"] {
        fails(holder.command(verb).arg("--trust").arg(other_fleet.trust()), "belongs to fleet");
        fails(fleet.unenrolled("new").command(verb).args(["--trust", "no-such-file"]), "trust file no-such-file");
        fails(fleet.unenrolled("new").command(verb).arg("--trust").arg(fleet.path("maps.bundle")), "trust file");
    }
    fails(&mut fleet.unenrolled("new").command("status"), "holds no device");
    fails(holder.command("import").arg("no-such-file"), "no-such-file");
    fails(holder.run_command(NO_LINKS).arg("--turbo"), "--turbo");
    fails(holder.run_command(NO_LINKS).args(["--class", "a/b"]), "not a class name");
    for (link, cause) in [
        (udp(taken.local_addr().unwrap(), &[]).as_str(), "already in use"),
        ("tcp://127.0.0.1:7400", "a link is udp://"),
        ("udp://127.0.0.1", "HOST:PORT"),
        ("udp://127.0.0.1:70000", "up to 65535"),
        ("udp://127.0.0.1:0?peer=[nonsense]:7400", "HOST:PORT"),
        ("udp://127.0.0.1:0?peer=[::1]:7400", "different IP versions"),
        ("udp://127.0.0.1:0?mtu=199", "from 200 to 65507"),
        ("udp://127.0.0.1:0?rate=3MB", "rate is in bits a second"),
        ("udp://127.0.0.1:0?rate=4000&rate=8000", "twice"),
        ("udp://127.0.0.1:0?pear=127.0.0.1:7400", "unknown option \"pear\""),
        ("udp://127.0.0.1:0?direction=send", "needs at least one peer"),
        ("multicast://127.0.0.1:7400?interface=lo", "224.0.0.0/4"),
        (&format!("serial://{}", huge.display()), "not a serial port"),
    ] {
        fails(&mut holder.run_command(&[link]), cause);
    }
    for (text, cause) in [
        ("\nlinks = []", "line 2, `links`: unknown key"),
        ("storage-cap-mb = 'lots'", "line 1, `storage-cap-mb`: invalid value"),
        ("link = ['udp://127.0.0.1:0?mtu=1']", "line 1, `link`: invalid value"),
        ("trust = ['a', 'b']", "not a list"),
        ("\n\nfloor = \"C:\\floor\\d\"", "line 3"),
    ] {
        fs::write(&config, text).unwrap();
        fails(holder.run_command(NO_LINKS).arg("--config").arg(&config), cause);
    }
    let after = contents(&fleet.path(""));
    let changed: Vec<_> =
        before.keys().chain(after.keys()).filter(|path| before.get(*path) != after.get(*path)).collect();
    assert!(changed.is_empty(), "{changed:?}");
}

#[test]
fn a_bundle_that_cannot_be_written_is_reported_and_blocks_no_other() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    fleet.publish("maps", &noise(1_000_000, 1));
    let truck = fleet.device("truck");
    let daemon = truck.start(&[udp(address(), &[issuer_at])]);
    let limit_files = |bytes| {
        let pid = Pid::from_raw(daemon.id() as i32);
        prlimit(pid, Resource::Fsize, Rlimit { current: bytes, maximum: None }).unwrap();
    };
    limit_files(Some(100_000));
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    wait_until("status shows the trouble", || truck.status()["storage_trouble"].is_string());
    fleet.publish("revocations", b"serial 7");
    truck.wait_for("revocations", b"serial 7");
    assert_eq!(truck.active("maps"), None);
    limit_files(None);
    truck.wait_for("maps", &noise(1_000_000, 1));
}

#[test]
fn a_second_daemon_on_one_directory_is_refused_and_the_first_goes_on() {
    let fleet = Fleet::new();
    let (truck, link) = (fleet.device("truck"), [udp(address(), &[])]);
    let _daemon = truck.start(&link);
    fails(&mut truck.run_command(&link), "in use by another driftcast");
    fails(&mut truck.run_command(NO_LINKS), "in use by another driftcast");
    wait_until("the first still answers", || truck.status()["daemon"] == "running");
}

#[test]
fn a_device_that_is_stopped_as_soon_as_it_has_a_bundle_saves_the_tree_that_it_needs_to_serve_it() {
    let (fleet, bundle) = (Fleet::new(), noise(1_500_000, 1));
    fleet.publish("maps", &bundle);
    assert_eq!(fleet.holder("holder", "maps", &bundle).merkle_caps().len(), 1);
}

#[test]
fn damaged_settings_are_not_believed() {
    let (fleet, parcel) = (Fleet::new(), "parcel");
    fleet.publish("list", b"one");
    fleet.publish("maps", b"two");
    succeeds(fleet.issuer("export").arg(fleet.path(parcel)));
    let device = fleet.unenrolled("device");
    let init = || succeeds(device.command("init").arg("--trust").arg(&device.trust).args(["--class", "list"]));
    let path = device.data.join("settings.json");
    init();
    succeeds(device.command("import").arg(fleet.path(parcel)));
    assert_eq!((device.active("list"), device.active("maps")), (Some(b"one".to_vec()), None));

    init();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("list", "lust")).unwrap();
    assert_eq!(device.status()["classes"]["list"]["state"], "current");
    fails(device.command("import").arg(fleet.path(parcel)), "settings.json is damaged");
    init();
    succeeds(device.command("import").arg(fleet.path(parcel)));
    assert_eq!(device.active("maps"), None);
}

#[test]
fn damaged_settings_do_not_part_a_device_from_its_floor() {
    let fleet = Fleet::new();
    let (device, floor) = (fleet.unenrolled("device"), fleet.path("chip"));
    let init = |flags: &[&std::path::Path]| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_driftcast"));
        succeeds(command.args(["device", "init"]).arg(&device.data).arg("--trust").arg(&device.trust).args(flags))
    };
    init(&["--floor".as_ref(), &floor]);
    let path = device.data.join("settings.json");
    let intact = fs::read_to_string(&path).unwrap();
    fs::write(&path, intact.replace(": 256", ": 512")).unwrap();
    init(&[]);
    assert_eq!(fs::read_to_string(&path).unwrap(), intact);
}

#[test]
fn an_answer_that_the_daemons_death_cut_short_is_not_taken_for_a_whole_one() {
    let fleet = Fleet::new();
    let (device, real) = (fleet.device("device"), fleet.device("real"));
    let _daemon = real.start(&[udp(address(), &[])]);
    for socket in ["control.sock", "owner.sock"] {
        let (dying, real) = (UnixListener::bind(device.data.join(socket)).unwrap(), real.data.join(socket));
        // Passes each request on to the real daemon, and its answer back without the last byte.
        thread::spawn(move || {
            for mut client in dying.incoming().flatten() {
                let (mut daemon, mut answer) = (UnixStream::connect(&real).unwrap(), Vec::new());
                std::io::copy(&mut client, &mut daemon).unwrap();
                daemon.read_to_end(&mut answer).unwrap();
                client.write_all(&answer[..answer.len() - 1]).unwrap();
            }
        });
    }
    assert_eq!(device.status()["daemon"], "unresponsive");
    fails(device.command("export").arg(fleet.path("parcel")), "in the middle of its answer");
    assert!(!fleet.path("parcel").exists());
}
