//! A publication without the store succeeds only once a neighbour has it, wherever a neighbour could say so.

use std::process::{Command, Stdio};

use serde_json::Value;

use super::list;
use super::machine::Machine;
use super::server::{Fate, Server};
use crate::support::{Fleet, Process, address, complaints, group, succeeds, udp, wait_until};

fn cut_off(fleet: &Fleet, server: &Server) -> Machine {
    let machine = Machine::first(fleet, server);
    machine.publish("list", &list(0));
    machine.proxy.set(|_| Fate::Cut);
    machine
}

fn revoking(machine: &Machine, edit: u64) -> Command {
    let mut command = machine.publishing("list", &list(edit));
    command.arg("--without-store");
    command
}

/// Expects the status of a release that has not left its machine, and returns its record and standard error.
#[track_caller]
pub(super) fn is_only_saved(command: &mut Command) -> (Value, String) {
    let output = command.stdout(Stdio::piped()).stderr(Stdio::piped()).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(3), "{said}");
    (serde_json::from_slice(&output.stdout).unwrap(), said)
}

fn run(machine: &Machine, links: &[String]) -> Process {
    let mut command = machine.command("run");
    command.args(links.iter().flat_map(|link| ["--link", link]));
    let daemon = Process::spawn(&mut command, machine.dir.with_added_extension("log"));
    wait_until("the daemon has looked at the store", || daemon.log().contains("can be sent for now"));
    daemon
}

#[test]
#[ignore = "needs weed"]
fn the_machine_may_die_as_soon_as_the_command_has_succeeded() {
    let server = Server::start();
    let (fleet, at, air) = (Fleet::new(), address(), format!("multicast://{}?interface=lo", group()));
    let machine = cut_off(&fleet, &server);
    let links = [udp(at, &[]), air.clone()];
    let neighbours =
        [(udp(address(), &[at]), "list"), (air.clone(), "list"), (air, "other"), (udp(address(), &[at]), "other")];
    for (edit, (link, taken)) in (1..).zip(neighbours) {
        let (daemon, neighbour) = (run(&machine, &links), fleet.device(&format!("neighbour-{edit}")));
        let (own, last) = (address(), fleet.device(&format!("last-{edit}")));
        let _neighbour = neighbour.start_as(neighbour.run_command(&[link, udp(own, &[])]).args(["--class", taken]));
        wait_until("the neighbour has fetched the class", || neighbour.link_count("received_bytes") > 50_000);
        assert!(complaints(&mut revoking(&machine, edit)).contains("a neighbour has this release"));
        daemon.kill();
        let _last = last.start(&[udp(address(), &[own])]);
        last.wait_for("list", &list(edit));
    }
}

#[test]
#[ignore = "needs weed"]
fn a_release_that_no_neighbour_takes_fails_and_is_still_sent() {
    let (fleet, server, at) = (Fleet::new(), Server::start(), address());
    let (machine, air) = (cut_off(&fleet, &server), format!("multicast://{}?interface=lo", group()));
    // The daemon is no neighbour of its own, although one list of peers for every machine makes it hear itself.
    let _daemon = run(&machine, &[udp(at, &[at]), air.clone(), air + "&rate=1Mbit"]);
    // This one hears of the release, and has no room for it.
    let full = fleet.device("full");
    let _full = full.start_as(full.run_command(&[udp(address(), &[at])]).args(["--storage-cap-mb", "1"]));
    let large = crate::support::noise(2_000_000, 0);
    let output = machine.publishing("list", &large).arg("--without-store").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(3) && said.contains("driftcast issuer export"), "{said}");
    let record: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(full.status()["classes"]["list"]["newest_version"], record["version"]);

    let late = fleet.device("late");
    let _late = late.start(&[udp(address(), &[at])]);
    late.wait_for("list", &large);
    for verb in ["rollback", "retire"] {
        let mut command = machine.command(verb);
        let earlier = succeeds(machine.command("log").args(["--json", "--without-store"]));
        let earlier: Value = serde_json::from_str(earlier.lines().next().unwrap()).unwrap();
        command.args(["list", "--without-store"]).args((verb == "rollback").then(|| earlier["version"].to_string()));
        command.args(if verb == "rollback" { &["--urgent", "--unheard"][..] } else { &[] });
        assert!(complaints(&mut command).contains("a neighbour has this release"));
    }
}

#[test]
#[ignore = "needs weed"]
fn where_no_neighbour_could_answer_the_command_says_so_and_names_the_export() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let machine = cut_off(&fleet, &server);
    let (_, said) = is_only_saved(&mut revoking(&machine, 1));
    assert!(said.contains("nothing sends it") && said.contains("issuer export"), "{said}");
    let _daemon = run(&machine, &[udp(address(), &[address()]) + "&direction=send"]);
    let (_, said) = is_only_saved(&mut revoking(&machine, 2));
    assert!(said.contains("no two-way link") && said.contains("issuer export"), "{said}");
}

#[test]
#[ignore = "needs weed"]
fn a_revocation_of_keys_without_the_store_fails_even_with_no_class_to_dispute() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let machine = Machine::first(&fleet, &server);
    machine.proxy.set(|_| Fate::Cut);
    let output = machine.command("revoke").arg("--without-store").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains("the keys have changed, but only this machine"), "{said}");
}
