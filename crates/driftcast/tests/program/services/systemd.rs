//! The messages that systemd gets, heard on a socket of the test's own.

use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::process::Command;

use super::rig::Rig;
use crate::support::{DEADLINE, Fleet, Process, address, udp, wait_until};

pub struct Manager(UnixDatagram);

impl Manager {
    pub fn start(fleet: &Fleet, command: &mut Command) -> (Self, Process) {
        let socket = UnixDatagram::bind(fleet.path("notify")).unwrap();
        socket.set_read_timeout(Some(DEADLINE)).unwrap();
        // As systemd does, name the process that the watchdog is for.
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"WATCHDOG_PID=$$ exec "$@""#, "sh"]).arg(command.get_program()).args(command.get_args());
        shell.env("NOTIFY_SOCKET", fleet.path("notify")).env("WATCHDOG_USEC", "2000000").current_dir(fleet.path(""));
        (Self(socket), Process::spawn(&mut shell, fleet.path("service.log")))
    }

    pub fn expect(&self, wanted: &str) {
        let mut message = [0; 256];
        wait_until(wanted, || {
            let len = self.0.recv(&mut message).unwrap();
            message[..len].trim_ascii() == wanted.as_bytes()
        });
    }
}

#[test]
fn ready_comes_only_after_a_damaged_bundle_is_out_of_sight() {
    let rig = Rig::new();
    let daemon = rig.start(&[]);
    rig.deliver("crl", b"good");
    daemon.stop();
    fs::write(rig.device.active_path("crl"), b"evil").unwrap();

    let (manager, _daemon) = Manager::start(&rig.fleet, &mut rig.command(&[]));
    manager.expect("READY=1");
    assert_ne!(rig.device.active("crl").as_deref(), Some(&b"evil"[..]));
    assert_eq!(rig.text("/health"), "ok\n");
}

#[test]
fn an_idle_device_or_issuer_feeds_the_watchdog() {
    for is_issuer in [false, true] {
        let (fleet, link) = (Fleet::new(), udp(address(), &[]));
        let mut command = if is_issuer { fleet.issuer("run") } else { fleet.device("device").run_command(&[""; 0]) };
        let (manager, daemon) = Manager::start(&fleet, command.args(["--link", &link]));
        for message in ["READY=1", "WATCHDOG=1", "WATCHDOG=1", "WATCHDOG=1"] {
            manager.expect(message);
        }
        daemon.stop();
        manager.expect("STOPPING=1");
    }
}

#[test]
fn a_manager_on_an_abstract_socket_hears_that_the_daemon_is_ready() {
    let rig = Rig::new();
    let name = rig.fleet.path("notify").display().to_string();
    let manager = Manager(UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap());
    manager.0.set_read_timeout(Some(DEADLINE)).unwrap();
    let _daemon = rig.device.start_as(rig.command(&[]).env("NOTIFY_SOCKET", format!("@{name}")));
    manager.expect("READY=1");
}

#[test]
fn a_hook_cannot_speak_for_the_daemon() {
    let rig = Rig::new();
    let (manager, _daemon) = Manager::start(&rig.fleet, &mut rig.command(&["--hook=crl=sh -c 'env >env'"]));
    manager.expect("READY=1");
    rig.fleet.publish("crl", b"one");
    wait_until("the hook has run", || {
        manager.expect("WATCHDOG=1");
        rig.device.status()["hooks"]["crl"]["state"] == "succeeded"
    });
    let variables = fs::read_to_string(rig.fleet.path("env")).unwrap();
    assert!(
        variables.contains("DRIFTCAST_SHA256=") && !variables.contains("NOTIFY_") && !variables.contains("WATCHDOG_")
    );
}

#[test]
#[ignore = "needs systemd"]
fn systemd_lets_the_daemon_go_on_when_a_check_or_hook_runs_out_of_memory() {
    let unit = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/driftcast.service");
    // At this level it prints the settings as it has understood them. It fails unless the program is installed.
    let mut verify = Command::new("systemd-analyze");
    let output = verify.args(["verify", "--man=no", unit]).env("SYSTEMD_LOG_LEVEL", "debug").output().unwrap();
    let settings = String::from_utf8_lossy(&output.stdout);
    assert!(settings.contains("OOMPolicy: continue"), "{settings}");
}

#[test]
fn both_units_keep_the_copy_of_a_budgets_spending_over_a_restart() {
    for name in ["driftcast", "driftcast-issuer"] {
        let path = format!("{}/../../packaging/{name}.service", env!("CARGO_MANIFEST_DIR"));
        let unit = std::fs::read_to_string(path).unwrap();
        assert!(unit.lines().any(|line| line == "RuntimeDirectoryPreserve=yes"), "{name}");
    }
}
