//! Hooks: at least once, within their time, with no shell, and never failing unseen.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use super::rig::Rig;
use crate::support::{Fleet, fails, succeeds, wait_until};

/// Writes a script that runs in the fleet's directory, and returns the `--hook` for it.
fn script(rig: &Rig, text: &str) -> &'static str {
    fs::write(rig.fleet.path("hook.sh"), text).unwrap();
    "--hook=crl=sh hook.sh"
}

fn read(rig: &Rig, name: &str) -> String {
    fs::read_to_string(rig.fleet.path(name)).unwrap_or_default()
}

fn touch(rig: &Rig, name: &str) {
    fs::write(rig.fleet.path(name), "").unwrap();
}

fn hook_when(rig: &Rig, version: u64, state: &str) -> Value {
    let mut hook = Value::Null;
    wait_until(&format!("the hook has {state}"), || {
        hook = rig.device.status()["hooks"]["crl"].take();
        hook["version"] == version && hook["state"] == state
    });
    hook
}

fn is_running(pid: &str) -> bool {
    fs::read_to_string(format!("/proc/{}/stat", pid.trim())).is_ok_and(|stat| !stat.contains(") Z "))
}

/// Waits for the process whose id the hook wrote into `pid` to end.
fn wait_until_gone(pid: &str) {
    wait_until("the hook's child is gone", || !is_running(pid));
}

#[test]
fn a_hook_sees_each_new_bundle_and_does_not_run_again_after_a_restart() {
    let rig = Rig::new();
    let hook = script(&rig, r#"echo "$DRIFTCAST_CLASS $DRIFTCAST_VERSION $(cat "$DRIFTCAST_FILE")" >>runs"#);
    let daemon = rig.start(&[hook]);
    let first = rig.deliver("crl", b"one");
    hook_when(&rig, first, "succeeded");
    daemon.kill();

    let _daemon = rig.start(&[hook]);
    rig.deliver("another-class", b"no business of the hook's");
    let second = rig.deliver("crl", b"two");
    hook_when(&rig, second, "succeeded");
    assert_eq!(read(&rig, "runs"), format!("crl {first} one\ncrl {second} two\n"));
}

#[test]
fn a_hook_cut_short_by_a_crash_runs_again() {
    let rig = Rig::new();
    let hook = script(&rig, "echo run >>runs; [ -e crashed ] || { touch crashed; kill -9 $(cat daemon); }");
    let mut daemon = rig.start(&[hook]);
    fs::write(rig.fleet.path("daemon"), daemon.id().to_string()).unwrap();
    let version = rig.fleet.publish("crl", b"one");
    wait_until("the hook has crashed the daemon", || !daemon.is_alive());
    hook_when(&rig, version, "started");
    assert!(succeeds(&mut rig.device.command("status")).contains(&format!("the hook has yet to finish for {version}")));

    let _daemon = rig.start(&[hook]);
    hook_when(&rig, version, "succeeded");
    assert_eq!(read(&rig, "runs"), "run\nrun\n");
}

#[test]
fn a_hook_runs_for_an_activation_that_it_missed_and_after_its_record_is_torn() {
    let rig = Rig::new();
    let (hook, daemon) = (script(&rig, "echo run >>runs"), rig.start(&[]));
    let version = rig.deliver("crl", b"one");
    daemon.kill();
    for runs in ["run\n", "run\nrun\n"] {
        let daemon = rig.start(&[hook]);
        hook_when(&rig, version, "succeeded");
        daemon.kill();
        assert_eq!(read(&rig, "runs"), runs);
        fs::write(rig.device.data.join("hooks/crl"), "{\"comm").unwrap();
    }
}

#[test]
fn a_hook_runs_again_when_a_damaged_bundle_is_repaired() {
    let rig = Rig::new();
    let _daemon = rig.start(&[script(&rig, r#"cat "$DRIFTCAST_FILE" >>seen"#)]);
    hook_when(&rig, rig.deliver("crl", b"good "), "succeeded");
    fs::write(rig.device.active_path("crl"), b"evil ").unwrap();
    wait_until("the hook sees the repair", || read(&rig, "seen").len() > 5);
    assert_eq!(read(&rig, "seen"), "good good ");
}

#[test]
fn a_failing_hook_shows_everywhere_and_is_retried_until_it_succeeds() {
    let rig = Rig::new();
    let _daemon = rig.start(&[script(&rig, "[ -e mended ] || exit 7")]);
    let version = rig.deliver("crl", b"one");
    assert_eq!(hook_when(&rig, version, "failed")["error"], "sh ended with exit status: 7");
    assert_eq!(rig.status()["hooks"]["crl"]["state"], "failed");
    assert_eq!(rig.metric("driftcast_hook_failing{class=\"crl\"}"), Some(1.0));
    assert!(succeeds(&mut rig.device.command("status")).contains("exit status: 7"));
    fails(rig.device.command("status").args(["--max-age", "1d"]), "crl: its hook has failed");

    touch(&rig, "mended");
    assert_eq!(hook_when(&rig, version, "succeeded")["error"], Value::Null);
    assert_eq!(rig.metric("driftcast_hook_failing{class=\"crl\"}"), Some(0.0));
}

#[test]
fn a_damaged_record_neither_hides_a_failure_nor_is_believed() {
    let rig = Rig::new();
    let daemon = rig.start(&[script(&rig, "exit 7")]);
    hook_when(&rig, rig.deliver("crl", b"one"), "failed");
    daemon.stop();
    let path = rig.device.data.join("hooks/crl");
    let intact = fs::read_to_string(&path).unwrap();
    for damaged in [intact.replace("failed", "faimed"), intact.replace("status: 7", "status: 3")] {
        fs::write(&path, damaged).unwrap();
        fails(rig.device.command("status").args(["--max-age", "1d"]), "crl: the hook may have failed: its record is");
    }
}

#[test]
fn a_missing_program_is_a_failure_that_goes_with_its_hook() {
    let rig = Rig::new();
    let mut check = rig.device.command("check");
    fails(check.arg("--trust").arg(&rig.device.trust).arg("--hook=crl=./no-such-program"), "missing or not executable");
    let daemon = rig.start(&["--hook=crl=./no-such-program"]);
    let error = hook_when(&rig, rig.deliver("crl", b"one"), "failed")["error"].to_string();
    assert!(error.contains("cannot start ./no-such-program"), "{error}");
    daemon.stop();
    let _daemon = rig.start(&[]);
    assert_eq!(rig.device.status()["hooks"]["crl"], Value::Null);
}

#[test]
fn a_hook_that_hangs_is_killed_with_its_children() {
    let rig = Rig::new();
    let daemon = rig.start(&[script(&rig, "sleep 300 & echo $! >>pids; wait"), "--hook-timeout=1"]);
    assert_eq!(hook_when(&rig, rig.deliver("crl", b"one"), "failed")["error"], "sh timed out after 1s");
    wait_until("the hook has started a child", || read(&rig, "pids").ends_with('\n'));
    wait_until_gone(read(&rig, "pids").lines().next().unwrap());
    daemon.stop();
}

#[test]
fn a_hook_that_has_not_worked_looks_healthy_neither_at_first_nor_after_a_new_version() {
    let rig = Rig::new();
    let flags = [script(&rig, "[ -e fail ] && exit 1; sleep 300"), "--hook-timeout=1h"];
    let is_unhealthy = |cause| fails(rig.device.command("status").args(["--max-age", "1d"]), cause);
    let daemon = rig.start(&flags);
    hook_when(&rig, rig.deliver("crl", b"one"), "started");
    is_unhealthy("crl: its hook is not known to work");
    daemon.stop();

    touch(&rig, "fail");
    let _daemon = rig.start(&flags);
    hook_when(&rig, rig.deliver("crl", b"two"), "failed");
    fs::remove_file(rig.fleet.path("fail")).unwrap();
    rig.deliver("crl", b"three");
    is_unhealthy("crl: its hook has failed");
    assert_eq!(rig.metric("driftcast_hook_failing{class=\"crl\"}"), Some(1.0));
}

#[test]
fn a_run_that_outlives_its_daemon_is_ended_before_the_next_but_a_service_that_a_hook_started_is_not() {
    let rig = Rig::new();
    let hook = script(
        &rig,
        r#"exec 3<&0
        case $(cat "$DRIFTCAST_FILE") in
            first) timeout 120 sleep 120 <&3 & echo $! >service ;;
            slow) [ -e orphan ] || { exec 3<&- </dev/null; echo $PPID >keeper; echo $$ >orphan; sleep 120; } ;;
        esac"#,
    );
    let daemon = rig.start(&[hook, "--hook-timeout=1h"]);
    hook_when(&rig, rig.deliver("crl", b"first"), "succeeded");
    rig.deliver("crl", b"slow");
    wait_until("the slow run has begun", || read(&rig, "orphan").ends_with('\n'));
    daemon.signal(Signal::STOP);
    succeeds(std::process::Command::new("kill").arg("-9").arg(read(&rig, "keeper").trim()));
    daemon.kill();
    assert!(is_running(&read(&rig, "orphan")));

    let _daemon = rig.start(&[hook]);
    hook_when(&rig, rig.deliver("crl", b"last"), "succeeded");
    assert!(!is_running(&read(&rig, "orphan")) && is_running(&read(&rig, "service")));
    succeeds(std::process::Command::new("kill").arg(read(&rig, "service").trim()));
}

#[test]
fn an_orphans_child_is_ended_though_it_has_left_its_group_and_closed_its_files() {
    let rig = Rig::new();
    let hook = script(
        &rig,
        r#"[ -e child ] && exit
        echo $PPID >keeper
        setsid bash -c 'for n in {3..99}; do exec {n}<&-; done; echo $$ >child; exec sleep 120' </dev/null &
        wait"#,
    );
    let daemon = rig.start(&[hook, "--hook-timeout=1h"]);
    rig.deliver("crl", b"slow");
    wait_until("the slow run has begun", || read(&rig, "child").ends_with('\n'));
    daemon.signal(Signal::STOP);
    succeeds(std::process::Command::new("kill").arg("-9").arg(read(&rig, "keeper").trim()));
    daemon.kill();
    assert!(is_running(&read(&rig, "child")));

    let _daemon = rig.start(&[hook]);
    hook_when(&rig, rig.deliver("crl", b"last"), "succeeded");
    wait_until_gone(&read(&rig, "child"));
}

#[test]
fn a_running_hook_delays_neither_an_activation_nor_a_stop() {
    let rig = Rig::new();
    let daemon = rig.start(&[script(&rig, "sleep 300 & echo $! >pid; wait"), "--hook-timeout=1h"]);
    rig.deliver("crl", b"one");
    wait_until("the hook has started a child", || read(&rig, "pid").ends_with('\n'));
    rig.deliver("crl", b"two");
    daemon.stop();
    wait_until_gone(&read(&rig, "pid"));
}

#[test]
fn a_hooks_words_reach_it_as_written() {
    let rig = Rig::new();
    script(&rig, r#"printf '[%s]' "$@" >words"#);
    let _daemon = rig.start(&["--hook=crl=sh hook.sh $HOME `id` 'two words' * ; >out a=b"]);
    hook_when(&rig, rig.deliver("crl", b"one"), "succeeded");
    assert_eq!(read(&rig, "words"), "[$HOME][`id`][two words][*][;][>out][a=b]");
}

#[test]
fn a_hook_that_could_never_run_is_refused() {
    let fleet = Fleet::new();
    let device = fleet.device("device");
    for (flags, cause) in [
        (&["--hook=true"][..], "CLASS=COMMAND"),
        (&["--hook=crl= "], "the command is empty"),
        (&["--hook=crl=echo 'a"], "unclosed quote"),
        (&["--hook=../crl=true"], "not a class name"),
        (&["--hook=crl=true", "--hook=crl=false"], "two hooks"),
        (&["--hook=crl=true", "--class=policy"], "--class leaves it out"),
        (&["--hook-timeout=0"], "more than zero"),
    ] {
        fails(device.command("check").arg("--trust").arg(&device.trust).args(flags), cause);
        fails(device.run_command(&[""; 0]).args(flags), cause);
    }
}

#[test]
fn a_retirement_runs_the_hook_and_its_failure_is_seen() {
    let rig = Rig::new();
    let hook =
        script(&rig, r#"echo "$DRIFTCAST_RETIRED:${#DRIFTCAST_SHA256}" >last; [ -e "$DRIFTCAST_FILE" -o -e fixed ]"#);
    let _daemon = rig.start(&[hook]);
    rig.deliver("other", b"one");
    hook_when(&rig, rig.deliver("crl", b"one"), "succeeded");
    assert_eq!(read(&rig, "last"), ":64\n");

    succeeds(rig.fleet.issuer("retire").arg("crl"));
    wait_until("the class is retired", || rig.device.status()["classes"]["crl"]["state"] == "retired");
    let version = rig.device.status()["classes"]["crl"]["newest_version"].as_u64().unwrap();
    hook_when(&rig, version, "failed");
    fails(rig.device.command("status").arg("--max-age=1h"), "crl: its hook has failed");
    touch(&rig, "fixed");
    hook_when(&rig, version, "succeeded");
    succeeds(rig.device.command("status").arg("--max-age=1h"));
    assert_eq!((read(&rig, "last"), rig.get("/bundles/crl", &[]).status().as_u16()), ("1:0\n".into(), 404));
}

#[test]
fn no_process_of_a_run_that_failed_timed_out_or_lost_its_daemon_sees_the_next() {
    for (ending, limit) in [("exit 1", "1h"), ("sleep 300", "2"), ("sleep 300", "1h")] {
        let rig = Rig::new();
        // It has another session, environment, input and parent.
        let hook = script(
            &rig,
            &format!(
                r#"[ -s pid ] && {{ [ -e /proc/$(cat pid) ] && touch overlap; exit 0; }}
                (env -i setsid bash -c 'for fd in {{0..20}}; do eval "exec $fd>&-"; done; echo $$ >pid; sleep 300' &)
                until [ -s pid ]; do sleep 0.02; done; {ending}"#
            ),
        );
        let flags = [hook, "--hook-timeout", limit];
        let mut _daemon = rig.start(&flags);
        let version = rig.deliver("crl", b"one");
        wait_until("the process has escaped", || read(&rig, "pid").ends_with('\n'));
        if (ending, limit) == ("sleep 300", "1h") {
            _daemon.kill();
            _daemon = rig.start(&flags);
        }
        hook_when(&rig, version, "succeeded");
        assert!(!rig.fleet.path("overlap").exists(), "{ending} {limit}");
    }
}

#[test]
fn a_hook_is_sound_only_on_the_evidence_of_a_success_for_the_active_version() {
    let rig = Rig::new();
    let max_age = || {
        let mut status = rig.device.command("status");
        status.arg("--max-age=1d");
        status
    };
    let hook = script(&rig, "echo said so; [ -e slow ] && sleep 300; true");
    let daemon = rig.start(&[hook, "--hook=crls=true"]);
    hook_when(&rig, rig.deliver("crl", b"one"), "succeeded");
    wait_until("its output is in the log", || daemon.log().contains("the hook of crl says: said so"));
    assert_eq!(rig.metric("driftcast_hook_failing{class=\"crls\"}"), Some(1.0));
    daemon.stop();
    fails(&mut max_age(), "crls: it has a hook, but no bundle");

    rig.start(&[hook]).stop();
    succeeds(&mut max_age());
    fs::remove_dir_all(rig.device.data.join("hooks")).unwrap();
    fails(&mut max_age(), "crl: its hook is not known to work");

    let daemon = rig.start(&[hook, "--hook-timeout=1h"]);
    hook_when(&rig, rig.deliver("crl", b"two"), "succeeded");
    touch(&rig, "slow");
    hook_when(&rig, rig.deliver("crl", b"three"), "started");
    assert_eq!(rig.metric("driftcast_hook_failing{class=\"crl\"}"), Some(1.0));
    daemon.stop();
    fails(&mut max_age(), "crl: its hook has not run for the active version");
}

#[test]
fn a_failure_that_cannot_be_recorded_is_told_from_memory() {
    let rig = Rig::new();
    let _daemon = rig.start(&[script(&rig, "! [ -e fail ]")]);
    hook_when(&rig, rig.deliver("crl", b"one"), "succeeded");
    fs::create_dir(rig.device.data.join("hooks/.crl")).unwrap();
    touch(&rig, "fail");
    hook_when(&rig, rig.deliver("crl", b"two"), "failed");
    fails(rig.device.command("status").arg("--max-age=1d"), "crl: its hook has failed");
}

#[test]
fn a_config_files_commands_and_sockets_start_at_its_directory() {
    let (fleet, config) = (Fleet::new(), "etc/device.toml");
    let device = fleet.device("device");
    fs::create_dir(fleet.path("etc")).unwrap();
    fs::write(fleet.path("etc/hook.sh"), "touch ran").unwrap();
    std::os::unix::fs::symlink("/bin/sh", fleet.path("etc/shell")).unwrap();
    let text = "hook = ['crl=./shell hook.sh']\ncheck = ['crl=./shell -c true']\nlink = ['unix://modem.sock']";
    fs::write(fleet.path(config), text).unwrap();
    succeeds(device.command("check").arg("--trust").arg(&device.trust).arg("--config").arg(fleet.path(config)));
    device.start_as(device.run_command(&[""; 0]).args(["--config", config]).current_dir(fleet.path(""))).stop();
    fleet.publish("crl", b"one");
    succeeds(fleet.issuer("export").arg(fleet.path("stick")));
    succeeds(device.command("import").arg(fleet.path("stick")));
    let _daemon = device.start_as(device.run_command(&[""; 0]).arg("--config").arg(fleet.path(config)));
    wait_until("the hook has run", || fleet.path("etc/ran").exists() && fleet.path("etc/modem.sock").exists());
}

#[test]
fn a_process_with_no_tie_to_its_run_is_ended_after_its_keeper_is_killed() {
    for is_daemon_killed in [false, true] {
        let rig = Rig::new();
        let hook = script(
            &rig,
            r#"[ -e child ] && { cat /proc/$(cat child)/stat >seen; exit 0; }
            [ -e service ] || { sleep 120 & echo $! >service; exit; }
            echo $PPID >keeper
            setsid --fork env -i bash -c 'for n in {3..99}; do exec {n}<&-; done; echo $$ >child; exec sleep 120' \
                </dev/null >/dev/null 2>&1
            sleep 120"#,
        );
        let mut daemon = rig.start(&[hook, "--hook-timeout=1h"]);
        hook_when(&rig, rig.deliver("crl", b"first"), "succeeded");
        let version = rig.deliver("crl", b"slow");
        wait_until("the slow run has begun", || read(&rig, "child").ends_with('\n'));
        daemon.signal(Signal::STOP);
        succeeds(std::process::Command::new("kill").arg("-9").arg(read(&rig, "keeper").trim()));
        if is_daemon_killed {
            daemon.kill();
            daemon = rig.start(&[hook]);
        }
        daemon.signal(Signal::CONT);
        hook_when(&rig, version, "succeeded");
        let seen = read(&rig, "seen");
        assert!(seen.is_empty() || seen.contains(") Z ") || seen.contains(") X "), "the next run saw {seen}");
        assert!(is_running(&read(&rig, "service")));
        succeeds(std::process::Command::new("kill").arg(read(&rig, "service").trim()));
    }
}

#[test]
fn a_config_files_links_start_at_its_directory_whatever_that_is_called() {
    let fleet = Fleet::new();
    let (device, folder) = (fleet.device("device"), fleet.path("a?b&c"));
    fs::create_dir(&folder).unwrap();
    let with_config = |mut command: std::process::Command, text: &str| {
        fs::write(folder.join("device.toml"), text).unwrap();
        command.arg("--config").arg(folder.join("device.toml"));
        command
    };
    let mut check = with_config(device.command("check"), "link = ['serial://device.toml?baud=9600']");
    crate::support::fails(check.arg("--trust").arg(&device.trust), "not a serial port");
    let _daemon = device.start_as(&mut with_config(device.run_command(&[""; 0]), "link = ['unix://m.sock?mtu=300']"));
    wait_until("the socket is there", || folder.join("m.sock").exists());
}

#[test]
fn a_command_that_spans_lines_means_the_same_with_windows_line_ends() {
    let rig = Rig::new();
    let config = "hook = ['''\r\ncrl=cp device/active/crl\r\n  copy\r\n''']\r\n";
    fs::write(rig.fleet.path("device.toml"), config).unwrap();
    let _daemon = rig.start(&["--config=device.toml"]);
    let version = rig.deliver("crl", b"one");
    assert_eq!(rig.status()["hooks"]["crl"]["command"], serde_json::json!(["cp", "device/active/crl", "copy"]));
    hook_when(&rig, version, "succeeded");
    assert_eq!(read(&rig, "copy"), "one");
}

#[test]
fn the_same_words_in_another_directory_are_another_hook() {
    let rig = Rig::new();
    let words = "crl=sh -c 'cat $DRIFTCAST_FILE >>seen'";
    let (version, flag) = (rig.fleet.publish("crl", b"one"), format!("--hook={words}"));
    for (dir, is_in_config) in [("a", true), ("b", true), ("c", false), ("d", false)] {
        fs::create_dir(rig.fleet.path(dir)).unwrap();
        fs::write(rig.fleet.path(dir).join("device.toml"), format!("hook = [\"{words}\"]")).unwrap();
        let mut command = rig.command(&[]);
        match is_in_config {
            true => command.arg(format!("--config={dir}/device.toml")),
            false => command.arg(&flag).current_dir(rig.fleet.path(dir)),
        };
        let daemon = rig.device.start_as(&mut command);
        hook_when(&rig, version, "succeeded");
        assert_eq!(read(&rig, &format!("{dir}/seen")), "one", "in {dir}");
        daemon.stop();
        succeeds(rig.device.command("status").args(["--max-age", "1d"]));
    }
}

#[test]
fn a_hook_and_opa_are_told_of_a_dropped_class_though_the_floor_is_lost() {
    let rig = Rig::new();
    let hook = script(&rig, r#"echo "retired=$DRIFTCAST_RETIRED" >>runs"#);
    let ask_as_opa = |class: &str| rig.get(&format!("/bundles/{class}"), &[("prefer", "modes=snapshot,delta")]);
    let daemon = rig.start(&[hook]);
    hook_when(&rig, rig.deliver("crl", b"one"), "succeeded");
    fs::write(rig.fleet.path("data.json"), "{}").unwrap();
    succeeds(std::process::Command::new("tar").args(["-czf", "door", "data.json"]).current_dir(rig.fleet.path("")));
    rig.deliver("door", &fs::read(rig.fleet.path("door")).unwrap());
    wait_until("OPA has its bundle", || ask_as_opa("door").status() == 200);
    wait_until("that is noted", || rig.device.data.join("opa/door@seen").exists());
    daemon.stop();
    fs::remove_dir_all(rig.fleet.path("device.floor")).unwrap();

    let _daemon = rig.start(&[hook, "--class=maps"]);
    // These are the requests of an OPA that has the old bundle on its disk, and so refuses the probe.
    for tag in ["\"probed\"", "\"probed\"", "\"probed\"", "\"cleared\""] {
        let reply = ask_as_opa("door");
        assert_eq!(reply.status(), 200);
        assert_eq!(reply.headers()["etag"], tag);
    }
    assert_eq!(rig.get("/bundles/door", &[]).status(), 404);
    assert_eq!(ask_as_opa("never-served").status(), 404);
    wait_until("the hook is sound", || rig.metric("driftcast_hook_failing{class=\"crl\"}") == Some(0.0));
    assert_eq!(read(&rig, "runs"), "retired=\nretired=1\n");
}
