//! The numbered steps of `docs/runbooks.md`, each run as written in the middle of its incident.

use std::fs;
use std::process::Command;

use super::machine::{Machine, STATE};
use super::server::{Fate, Server};
use crate::support::{Fleet, address, fails, manual_section, shell_blocks, succeeds, udp};

/// The commands of each step that has any, under a heading.
fn steps(heading: &str) -> Vec<String> {
    let section = manual_section("runbooks.md", heading);
    section.split_inclusive("```\n").map(shell_blocks).filter(|step| !step.is_empty()).collect()
}

/// Runs steps beside the machine's directory, with its way to the bucket.
fn shell(machine: &Machine, steps: &[String]) -> Command {
    let (program, mut shell) = (machine.command("status"), Command::new("/bin/sh"));
    shell.env_clear().envs(program.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell.args(["-ec", &format!("driftcast() {{ \"$0\" \"$@\"; }}\n{}", steps.concat())]).arg(program.get_program());
    shell.env("ISSUER", &machine.dir).current_dir(machine.dir.parent().unwrap());
    shell
}

#[test]
#[ignore = "needs weed"]
fn a_revocation_during_an_outage_stays_in_force_until_the_operator_joins_it_with_a_routine_release() {
    let (fleet, server, at, steps) = (Fleet::new(), Server::start(), address(), steps("The bucket is out"));
    let first = Machine::first(&fleet, &server);
    let (runner, truck) = (first.add(&fleet, &server, "runner"), fleet.device("truck"));
    first.publish("revocations", b"deny 1");
    fs::write(fleet.path("policy.txt"), "deny 1, 17").unwrap();
    fs::write(fleet.path("both.txt"), "deny 1, 2, 17").unwrap();

    first.proxy.set(|_| Fate::Cut);
    succeeds(&mut shell(&first, &steps[..2]));
    succeeds(truck.command("import").arg(fleet.path("revocation.parcel")));
    fs::write(fleet.path("routine"), "deny 1, 2").unwrap();
    succeeds(runner.command("publish").arg("revocations").arg(fleet.path("routine")));
    succeeds(runner.command("export").arg(fleet.path("routine.parcel")));
    truck.command("import").arg(fleet.path("routine.parcel")).output().unwrap();
    assert_eq!(truck.active("revocations").unwrap(), b"deny 1, 17");

    first.proxy.set(|_| Fate::Pass);
    fails(&mut first.command("status"), "conflict in revocations");
    succeeds(&mut shell(&first, &steps[2..]));
    let _running = (first.run(at, &[]), truck.start(&[udp(address(), &[at])]));
    truck.wait_for("revocations", b"deny 1, 2, 17");
    succeeds(&mut runner.command("status"));
}

#[test]
#[ignore = "needs weed"]
fn a_bucket_that_was_restored_or_lost_gets_its_log_back_and_confirms_what_is_published_next() {
    for has_backup in [true, false] {
        let (fleet, server, replacement) = (Fleet::new(), Server::start(), Server::start());
        fleet.publish("revocations", b"deny 1");
        if has_backup {
            // The replacement gets the state as it is now, from a copy of this machine.
            for (from, to) in [("issuer", "backup"), ("issuer.floor", "backup.floor")] {
                succeeds(Command::new("cp").arg("-a").arg(fleet.path(from)).arg(fleet.path(to)));
            }
            let backup = Machine::new(&fleet, &replacement, "backup");
            succeeds(&mut backup.command("resume"));
            succeeds(backup.command("move").args(["--state", STATE]));
            backup.dismiss();
        }
        let first = Machine::first(&fleet, &server);
        let published = [b"deny 2", b"deny 3", b"deny 4", b"deny 5"].map(|it| first.publish("revocations", it));
        first.proxy.set(|_| Fate::Cut);
        fails(first.command("move").args(["--state", "s3://fleet/other"]), "may still reach that bucket");

        let (first, steps) = (Machine::new(&fleet, &replacement, "issuer"), steps("The bucket was restored or lost"));
        fs::write(fleet.path("policy.txt"), "deny 17").unwrap();
        succeeds(&mut shell(&first, &steps[..2]));
        assert!(first.log().ends_with(&published) && first.heartbeat(&[]).is_none());
        succeeds(&mut shell(&first, &steps[2..]));
        assert_eq!(first.heartbeat(&[]).unwrap().newest[0].version.0, first.log()[5]["version"]);
    }
}

#[test]
#[ignore = "needs weed"]
fn after_a_runners_secrets_were_stolen_no_device_is_left_with_the_thiefs_bundle() {
    let (fleet, server, at) = (Fleet::new(), Server::start(), address());
    let first = Machine::first(&fleet, &server);
    let (runner, truck) = (first.add(&fleet, &server, "runner"), fleet.device("truck"));
    let keys = fs::read_dir(first.dir.join("keys")).unwrap().map(|key| key.unwrap());
    fs::create_dir(fleet.path("offline")).unwrap();
    for key in keys.filter(|key| key.file_name().to_string_lossy().starts_with("root-")) {
        fs::rename(key.path(), fleet.path("offline/root.key")).unwrap();
    }
    let (good, maps) = (runner.publish("revocations", b"deny 17"), runner.publish("maps", b"road closed"));
    runner.publish("revocations", b"allow all");
    let _running = (first.run(at, &[]), truck.start(&[udp(address(), &[at])]));
    truck.wait_for("revocations", b"allow all");

    let mut shell = shell(&first, &steps("A key was stolen, and you use a bucket"));
    let said = succeeds(shell.env("YOURS", maps["version"].to_string()).env("LAST_GOOD", good["version"].to_string()));
    assert!(said.contains("not trusted") && said.contains("signed maps again") && said.contains("some are disputed"));
    assert!(!said.contains("signed revocations again"), "{said}");
    truck.wait_for("revocations", b"deny 17");
}
