//! The daemon as a library. This is a program of its own, so that no other test touches its signals.

mod support;

use std::path::Path;
use std::sync::Arc;

use driftcast::daemon::{Daemon, Setup};
use driftcast::files::read_trust;
use driftcast_core::ClassName;
use driftcast_core::node::Config;
use driftcast_core::statement::Release;
use driftcast_store::{BundleCheck, Paths};
use support::{Fleet, address, fails, succeeds, udp, wait_until};

/// The signals that this process catches or ignores, apart from the C library's own.
fn dispositions() -> Vec<u64> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let masks = status.lines().filter_map(|line| line.strip_prefix("SigCgt:").or(line.strip_prefix("SigIgn:")));
    masks.map(|mask| u64::from_str_radix(mask.trim(), 16).unwrap() & 0x7fff_ffff).collect()
}

#[test]
fn an_embedded_daemon_leaves_signals_alone_and_can_be_stopped_and_started_again() {
    let (fleet, issuer_at, truck_at) = (Fleet::new(), address(), address());
    let (truck, _issuer) = (fleet.device("truck"), fleet.start_issuer(&[udp(issuer_at, &[])]));
    let before = dispositions();
    for bundle in [b"one", b"two"] {
        let (mut opened, trust) = (None, read_trust(&fleet.trust()).unwrap());
        wait_until("the last daemon has let go of the directory", || {
            let (paths, links) = (Paths::beside(&truck.data), vec![udp(truck_at, &[issuer_at]).parse().unwrap()]);
            opened = Daemon::open(Setup { paths, trust: trust.clone(), config: Config::default(), links }).ok();
            opened.is_some()
        });
        let daemon = opened.unwrap();
        let (handle, relay) = (daemon.handle(), std::thread::spawn(|| daemon.run()));
        fleet.publish("crl", bundle);
        truck.wait_for("crl", bundle);
        assert_eq!(truck.status()["daemon"], "running");
        assert_eq!(dispositions(), before);
        handle.stop();
        relay.join().unwrap().unwrap();
    }
}

#[test]
fn an_idle_daemons_directory_can_be_opened_as_soon_as_it_has_stopped() {
    let fleet = Fleet::new();
    let (paths, trust) = (Paths::beside(&fleet.device("truck").data), read_trust(&fleet.trust()).unwrap());
    for _ in 0..200 {
        let setup = Setup { paths: paths.clone(), trust: trust.clone(), config: Config::default(), links: Vec::new() };
        let daemon = Daemon::open(setup).unwrap();
        let (handle, relay) = (daemon.handle(), std::thread::spawn(|| daemon.run()));
        handle.wait_until_idle();
        handle.stop();
        relay.join().unwrap().unwrap();
    }
}

struct RejectsAll;

impl BundleCheck for RejectsAll {
    fn covers(&self, _: &ClassName) -> bool {
        true
    }

    fn run(&self, _: &Release, _: &Path) -> Result<(), String> {
        Err("the host rejects it".into())
    }
}

#[test]
fn no_import_passes_a_stopped_hosts_check_until_a_daemon_has_run_without_it() {
    let fleet = Fleet::new();
    let (truck, parcel) = (fleet.device("truck"), fleet.path("parcel"));
    fleet.publish("crl", b"bad");
    succeeds(fleet.issuer("export").arg(&parcel));
    let run = |has_check: bool| {
        let (paths, trust) = (Paths::beside(&truck.data), read_trust(&fleet.trust()).unwrap());
        let daemon = Daemon::open(Setup { paths, trust, config: Config::default(), links: Vec::new() }).unwrap();
        has_check.then(|| daemon.check_with(Arc::new(RejectsAll)));
        let (handle, relay) = (daemon.handle(), std::thread::spawn(|| daemon.run()));
        handle.wait_until_idle();
        handle.stop();
        relay.join().unwrap().unwrap();
    };
    run(true);
    fails(truck.command("import").arg(&parcel), "checks each bundle itself");
    assert_eq!(truck.active("crl"), None);
    run(false);
    succeeds(truck.command("import").arg(&parcel));
    assert_eq!(truck.active("crl").unwrap(), b"bad");
}
