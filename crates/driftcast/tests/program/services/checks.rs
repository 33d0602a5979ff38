//! Checks: a bundle that fails one never becomes active, and everyone is told why.

use std::fs;

use serde_json::Value;

use super::rig::Rig;
use crate::support::{Device, Fleet, address, driftcast, fails, noise, succeeds, udp, wait_until};

/// Returns the note.
fn rejection(device: &Device, version: u64) -> String {
    let mut class = Value::Null;
    wait_until("the bundle is rejected", || {
        class = device.status()["classes"]["policy"].take();
        class["state"] == "rejected" && class["newest_version"] == version
    });
    class["note"].as_str().unwrap().into()
}

#[test]
fn a_rejected_bundle_leaves_the_last_good_one_is_reported_everywhere_and_is_still_relayed() {
    let (rig, onward) = (Rig::new(), address());
    let link = format!("--link={}", udp(onward, &[]));
    let flags = [r#"--check=policy=sh -c 'grep -q good || { printf "line 1:\n\033 no good" >&2; exit 3; }'"#, &link];
    let daemon = rig.start(&flags);
    let good = rig.deliver("policy", b"good one");
    let bad = rig.fleet.publish_with("policy", b"bad one!", &["--urgent"]);
    assert_eq!(rejection(&rig.device, bad), "sh ended with exit status: 3: line 1: no good");
    assert_eq!(rig.device.status()["classes"]["policy"]["version"], good);
    assert_eq!(rig.device.active("policy").unwrap(), b"good one");
    assert_eq!(rig.metric("driftcast_bundle_rejected{class=\"policy\"}"), Some(1.0));
    let van = rig.fleet.device("van");
    let _van = van.start(&[udp(address(), &[onward])]);
    van.wait_for("policy", b"bad one!");

    daemon.stop();
    fails(rig.device.command("status").args(["--max-age", "1d"]), "policy: the newest version is rejected: sh ended");
    let _daemon = rig.start(&flags);
    assert_eq!(rig.device.status()["classes"]["policy"]["state"], "rejected");
    rig.deliver("policy", b"good two");
    succeeds(rig.device.command("status").args(["--max-age", "1d"]));
    assert_eq!(fs::read_dir(rig.device.data.join("staged")).unwrap().count(), 0);
}

#[test]
fn a_check_that_hangs_is_killed_and_holds_up_neither_another_class_nor_a_stop() {
    let rig = Rig::new();
    let hang = "--check=policy=sh -c 'echo $$ >pid; exec sleep 300'";
    let daemon = rig.start(&[hang, "--check-timeout=1h"]);
    let version = rig.fleet.publish("policy", b"one");
    let pid = || fs::read_to_string(rig.fleet.path("pid")).unwrap_or_default();
    wait_until("the check has begun", || pid().ends_with('\n'));
    rig.deliver("crl", b"two");
    daemon.stop();
    let stat = format!("/proc/{}/stat", pid().trim());
    wait_until("the check is gone", || !fs::read_to_string(&stat).is_ok_and(|stat| !stat.contains(") Z ")));
    assert_eq!(rig.device.status()["classes"]["policy"]["state"], "fetching");

    let _daemon = rig.start(&[hang, "--check-timeout=1"]);
    assert_eq!(rejection(&rig.device, version), "sh timed out after 1s");
}

#[test]
fn the_check_of_a_superseded_version_is_killed_and_rejects_nothing() {
    let rig = Rig::new();
    let _daemon =
        rig.start(&["--check=policy=sh -c 'grep -q good || { echo $$ >pid; exec sleep 300; }'", "--check-timeout=1h"]);
    for (number, flags) in [&[][..], &["--urgent"]].into_iter().enumerate() {
        let pid = || fs::read_to_string(rig.fleet.path("pid")).unwrap_or_default();
        rig.fleet.publish_with("policy", format!("it hangs {number}").as_bytes(), flags);
        wait_until("the check has begun", || pid().ends_with('\n'));
        let good = format!("good {number}");
        rig.fleet.publish_with("policy", good.as_bytes(), &["--urgent"]);
        rig.device.wait_for("policy", good.as_bytes());
        let stat = format!("/proc/{}/stat", pid().trim());
        wait_until("the check is gone", || !fs::read_to_string(&stat).is_ok_and(|stat| !stat.contains(") Z ")));
        assert!(!rig.device.data.join("checks/policy").exists());
        fs::remove_file(rig.fleet.path("pid")).unwrap();
    }
}

#[test]
fn a_check_that_failed_for_a_passing_reason_is_run_again() {
    let rig = Rig::new();
    let _daemon = rig.start(&["--check=policy=test -e mended"]);
    let bundle = noise(9_000_000, 1);
    rejection(&rig.device, rig.fleet.publish("policy", &bundle));
    fs::write(rig.fleet.path("mended"), "").unwrap();
    rig.device.wait_for("policy", &bundle);
}

#[test]
fn a_check_cannot_change_what_becomes_active() {
    let rig = Rig::new();
    let _daemon = rig.start(&[r#"--check=policy=sh -c 'printf two >"$DRIFTCAST_FILE"'"#]);
    assert_eq!(rejection(&rig.device, rig.fleet.publish("policy", b"one")), "the bundle changed while it was checked");
    assert_eq!(rig.device.active("policy"), None);
}

#[test]
fn an_import_into_a_stopped_device_is_checked_too_and_a_missing_program_is_noticed() {
    let fleet = Fleet::new();
    let (device, parcel) = (fleet.unenrolled("truck"), fleet.path("parcel"));
    let with_trust = |verb: &str, check: &str| {
        let mut command = device.command(verb);
        command.arg("--trust").arg(&device.trust).arg(check);
        command
    };
    succeeds(&mut with_trust("init", "--check=policy=grep -q good"));
    for (bundle, said) in [(b"good one", "is active"), (b"bad one!", "is not active: grep ended with exit status: 1")] {
        fleet.publish("policy", bundle);
        succeeds(fleet.issuer("export").arg(&parcel));
        let output = device.command("import").arg(&parcel).output().unwrap();
        assert!(String::from_utf8([output.stdout, output.stderr].concat()).unwrap().contains(said));
        assert_eq!(output.status.code(), Some((bundle != b"good one").into()));
        assert_eq!(device.active("policy").unwrap(), b"good one");
    }
    fails(&mut with_trust("check", "--check=policy=no-such-program"), "the check of policy cannot run");
}

#[test]
#[ignore = "needs opa"]
fn opa_keeps_a_bundle_that_does_not_compile_from_becoming_active() {
    let (rig, manual) = (Rig::new(), include_str!("../../../../../docs/monitoring.md"));
    let setting = manual.lines().find_map(|line| line.strip_prefix("check = ['''")?.strip_suffix("''']")).unwrap();
    let _daemon = rig.start(&["--check", setting]);
    let publish = |rule: &str| {
        fs::write(rig.fleet.path("door.rego"), format!("package door\n{rule}\n")).unwrap();
        // `opa build` would refuse the broken one, as a pipeline that skips it does not.
        let mut tar = std::process::Command::new("tar");
        succeeds(tar.args(["-czf", "built.tar.gz", "door.rego"]).current_dir(rig.fleet.path("")));
        let bundle = fs::read(rig.fleet.path("built.tar.gz")).unwrap();
        (rig.fleet.publish("policy", &bundle), bundle)
    };
    let (_, good) = publish("open := count(data.revoked) == 0");
    rig.device.wait_for("policy", &good);
    let (version, _) = publish("open := cuont(data.revoked) == 0");
    assert!(rejection(&rig.device, version).contains("undefined function cuont"));
    assert_eq!(rig.device.active("policy"), Some(good));
}

#[test]
fn device_check_fails_on_scripts_places_and_links_that_cannot_work() {
    use std::os::unix::fs::PermissionsExt;
    let (fleet, other) = (Fleet::new(), Fleet::new());
    let device = fleet.device("truck");
    let check = |flags: &[&str]| {
        let mut command = device.command("check");
        command.arg("--trust").arg(&device.trust).args(flags).current_dir(fleet.path(""));
        command
    };
    let scripts = [
        ("#!/usr/bin/env sh -e\n", "sh -e is missing"),
        ("#!/usr/bin/env -S no-such-python -u\n", "no-such-python is missing"),
        ("#\0!\0/\0b\0", "does not start with a #! line"),
        ("#!/bin/sh\r\ntrue\r\n", "Windows line ends"),
        ("#!/no/such/shell\n", "/no/such/shell is missing"),
        ("#!/usr/bin/env no-such-python\n", "no-such-python is missing"),
        ("\u{feff}#!/bin/sh\n", "does not start with a #! line"),
        ("#!./script\n", "too many"),
    ];
    let program = fs::read("/bin/sh").unwrap();
    let changed = |at: usize, bytes: &[u8]| [&program[..at], bytes, &program[at + bytes.len()..]].concat();
    let loader = program.windows(4).position(|bytes| bytes == b"/ld-").unwrap();
    let programs = [(changed(18, b"\x2b\0"), "another processor"), (changed(loader, b"/no-"), "its loader")];
    for (text, cause) in scripts.map(|(text, cause)| (text.into(), cause)).into_iter().chain(programs) {
        fs::write(fleet.path("script"), text).unwrap();
        fs::set_permissions(fleet.path("script"), fs::Permissions::from_mode(0o755)).unwrap();
        fails(&mut check(&["--check=policy=./script"]), cause);
    }
    other.device("truck");
    let foreign_floor = format!("--floor={}", other.path("truck.floor").display());
    for (flags, cause) in [
        (&["--floor=truck/floor"][..], "overlap"),
        (&["--floor=script"], "is not one"),
        (&["--floor=script/floor"], "is not one"),
        (&[&foreign_floor], "belongs to fleet"),
        (&["--link=udp://0.0.0.0:7400", "--link=udp://127.0.0.1:7400"], "another link has its port"),
        (&["--link=udp://127.0.0.1:0?peer=[::1]:7400"], "different IP versions"),
        (&["--link=serial://script"], "not a serial port"),
        (&["--link=serial:///dev/null"], "not a serial port"),
        (&["--link=serial:///dev/ttyS9", "--link=serial:///dev/./ttyS9"], "another link has its file"),
        (&["--link=unix://modem", "--link=unix://truck/../modem"], "another link has its file"),
        (&["--link=udp://localhost:7400", "--link=udp://[::]:7400"], "another link has its port"),
        (&["--link=unix://script"], "another file has its name"),
    ] {
        fails(&mut check(flags), cause);
    }
    fs::write(fleet.path("script"), "#!/usr/bin/env sh\n").unwrap();
    succeeds(&mut check(&["--check=policy=./script", "--link=udp://[::]:7400?peer=127.0.0.1:7401"]));
}

#[test]
fn a_check_ends_with_the_import_that_began_it() {
    let fleet = Fleet::new();
    let device = fleet.unenrolled("truck");
    let hang = "--check=policy=sh -c 'echo $$ >pid; exec sleep 300'";
    let mut init = device.command("init");
    succeeds(init.arg("--trust").arg(&device.trust).args([hang, "--check-timeout=1h"]).current_dir(fleet.path("")));
    fleet.publish("policy", b"one");
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    let mut import = device.command("import");
    let import = crate::support::Process::spawn(import.arg("parcel").current_dir(fleet.path("")), fleet.path("log"));
    let pid = || fs::read_to_string(fleet.path("pid")).unwrap_or_default();
    wait_until("the check has begun", || pid().ends_with('\n'));
    import.kill();
    wait_until("the check is gone", || !fs::exists(format!("/proc/{}", pid().trim())).unwrap());
}

#[test]
fn device_check_fails_on_a_port_that_any_but_its_own_daemon_has() {
    let rig = Rig::new();
    let check = |flags: &[String]| {
        let mut command = rig.device.command("check");
        command.arg("--trust").arg(&rig.device.trust).args(flags);
        command
    };
    let (own, other) = (address(), address());
    let _taken = (std::net::UdpSocket::bind(other).unwrap(), std::net::TcpListener::bind(other).unwrap());
    let socket = |name| format!("--link=unix://{}", rig.fleet.path(name).display());
    let own = [format!("--link=udp://{own}"), format!("--api={}", rig.api), socket("own")];
    let _listener = std::os::unix::net::UnixListener::bind(rig.fleet.path("other")).unwrap();
    fails(&mut check(&[socket("other")]), "another program listens there");
    // No machine has this reserved address, and binding it sends nothing.
    fails(&mut check(&["--api=[::2]:7401".into()]), "the API cannot listen");
    let port = other.port();
    let clashes = [format!("--link=udp://{other}"), format!("--link=udp://[::]:{port}"), format!("--api={other}")];
    let only_its_own_pass = || {
        succeeds(&mut check(&own));
        clashes.chunks(1).for_each(|flag| fails(&mut check(flag), "another program has"));
    };
    only_its_own_pass();
    let daemon = rig.start(&[&own[0], &own[2]]);
    only_its_own_pass();
    daemon.kill();
    only_its_own_pass();
}

#[test]
#[ignore = "needs root"]
fn device_check_fails_on_a_port_that_the_owner_may_not_bind() {
    let fleet = Fleet::new();
    let device = fleet.device("truck");
    let check = |flag: &str| {
        let mut command = std::process::Command::new("unshare");
        let inner = device.command("check");
        command.arg("--net").arg(inner.get_program()).args(inner.get_args());
        command.arg("--trust").arg(&device.trust).arg(flag);
        command
    };
    let flags = ["--link=udp://127.0.0.1:740", "--link=multicast://239.255.74.1:740", "--api=740"];
    flags.iter().for_each(|flag| drop(succeeds(&mut check(flag))));
    succeeds(std::process::Command::new("chown").args(["-R", "65534:65534"]).arg(fleet.path("")));
    flags.iter().for_each(|flag| fails(&mut check(flag), "CAP_NET_BIND_SERVICE"));
    succeeds(&mut check("--api=7401"));
}

#[test]
fn a_genuine_parcel_from_before_a_rotation_is_not_called_damaged() {
    let fleet = Fleet::new();
    let device = fleet.device("truck");
    fleet.publish("policy", b"one");
    succeeds(fleet.issuer("export").arg(fleet.path("old")));
    succeeds(&mut fleet.issuer("rotate"));
    fleet.publish("policy", b"two");
    succeeds(fleet.issuer("export").arg(fleet.path("new")));
    succeeds(device.command("import").arg(fleet.path("new")));
    let output = device.command("import").arg(fleet.path("old")).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    println!("{said}");
    assert!(!said.contains("damage"), "{said}");
    assert_eq!(device.active("policy").unwrap(), b"two");
}

#[test]
fn a_dispute_does_not_hide_a_rejection() {
    let rig = Rig::new();
    let issuer = |words: &[&str]| succeeds(driftcast().arg("issuer").args(words).current_dir(rig.fleet.path("")));
    let [old, new] = ["old", "new"].map(|name| issuer(&["keygen", &format!("{name}.key")]).trim().to_owned());
    let publish_as = |name: &str, bundle: &str| {
        issuer(&["join", name, "--trust=issuer/trust.json", &format!("--key={name}.key")]);
        fs::write(rig.fleet.path("bundle"), bundle).unwrap();
        issuer(&["publish", name, "policy", "bundle", "--urgent"]);
        issuer(&["export", name, "parcel"]);
        rig.device.command("import").arg(rig.fleet.path("parcel")).output().unwrap().status.success()
    };
    let daemon = rig.start(&["--check=policy=grep -q good"]);
    issuer(&["rotate", "issuer", &format!("--delegate={old}=policy")]);
    assert!(publish_as("old", "good one"));
    issuer(&["rotate", "issuer", &format!("--remove={old}"), &format!("--delegate={new}=policy")]);
    assert!(!publish_as("new", "bad one!"));
    assert_eq!(rig.metric("driftcast_bundle_rejected{class=\"policy\"}"), Some(1.0));
    daemon.stop();
    fails(rig.device.command("status").args(["--max-age", "1d"]), "policy: the newest version is rejected: grep ended");
}
