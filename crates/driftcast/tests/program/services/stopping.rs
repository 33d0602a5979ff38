//! Stopping on a disk that is slow or hangs. A named pipe in a file's place holds up whoever opens it.

use std::fs::{self, File};
use std::path::Path;
use std::time::Instant;

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::Signal;

use super::rig::Rig;
use super::systemd::Manager;
use crate::support::{Process, noise, wait_until};

fn hang(path: &Path) {
    let pipe = path.with_file_name(".pipe");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    fs::rename(pipe, path).unwrap();
}

/// A daemon whose patching of `crl` waits for the old bundle.
fn stuck_in_a_job(rig: &Rig) -> (Manager, Process) {
    let (manager, daemon) = Manager::start(&rig.fleet, &mut rig.command(&[]));
    let old = noise(5_000, 1);
    rig.deliver("crl", &old);
    daemon.signal(Signal::STOP);
    rig.fleet.publish("crl", &[&old, &b"more"[..]].concat());
    hang(&rig.device.active_path("crl"));
    daemon.signal(Signal::CONT);
    wait_until("the patch has arrived", || {
        let progress = &rig.status()["classes"]["crl"]["progress"];
        !progress.is_null() && progress["have_bytes"] == progress["total_bytes"]
    });
    (manager, daemon)
}

#[test]
fn systemd_hears_of_a_slow_stop_when_it_begins() {
    let rig = Rig::new();
    let (manager, mut daemon) = stuck_in_a_job(&rig);
    daemon.signal(Signal::TERM);
    manager.expect("STOPPING=1");
    assert!(daemon.is_alive() && !daemon.log().contains("stopped"), "it did not wait for its job");
    let _both_ends = File::options().read(true).write(true).open(rig.device.active_path("crl")).unwrap();
    assert_eq!(daemon.exit_code(), Some(0));
}

fn gives_up_after_80_s(mut daemon: Process) {
    let started = Instant::now();
    daemon.signal(Signal::TERM);
    assert_eq!(daemon.exit_code(), Some(1));
    assert!((80..90).contains(&started.elapsed().as_secs()), "{:?}", started.elapsed());
    assert!(daemon.log().contains("stopped before the disk had finished"));
}

#[test]
#[ignore = "takes 80 s"]
fn a_job_that_hangs_holds_up_a_stop_for_less_than_systemd_allows() {
    let rig = Rig::new();
    gives_up_after_80_s(stuck_in_a_job(&rig).1);
}

#[test]
#[ignore = "takes 80 s"]
fn a_write_that_hangs_outside_any_job_does_the_same() {
    let rig = Rig::new();
    fs::create_dir(rig.device.data.join("hooks")).unwrap();
    hang(&rig.device.data.join("hooks/.crl"));
    let daemon = rig.start(&["--hook=crl=true"]);
    rig.deliver("crl", b"one");
    wait_until("the hooks' thread is held up", || !rig.status()["hooks"]["crl"]["file"].as_str().unwrap().is_empty());
    assert_eq!(rig.text("/health"), "ok\n");
    gives_up_after_80_s(daemon);
}
