//! A whole incident, with the manual's own commands: two approvers revoke, the coverage page follows it, and an audit passes.

use std::process::Command;

use serde_json::{Value, json};

use super::Office;
use crate::support::{Fleet, address, driftcast, fails, manual_section, shell_blocks, succeeds, udp, wait_until};

const REVOCATION: &[u8] = b"deny 17\ndeny 18\n";

impl Office {
    /// Runs the commands under one heading of the approvers' page.
    fn follow(&self, heading: &str) -> String {
        let section = manual_section("approvers.md", heading);
        let script = format!("driftcast() {{ \"$0\" \"$@\"; }}\n{}", shell_blocks(&section));
        let mut shell = Command::new("timeout");
        succeeds(shell.args(["120", "sh", "-ec", &script]).arg(driftcast().get_program()).current_dir(self.0.path("")))
    }

    fn json(&self, line: &str) -> Value {
        serde_json::from_slice(&self.run(line).arg("--json").output().unwrap().stdout).unwrap_or_default()
    }
}

#[test]
fn a_revocation_with_two_approvers_shows_on_the_coverage_page_and_passes_an_audit_that_no_tampering_does() {
    let office = Office(Fleet::new());
    let fleet = &office.0;
    succeeds(
        Command::new("sh")
            .args(["-ec", "mkdir offline; mv issuer/keys/root-* offline/root.key"])
            .current_dir(fleet.path("")),
    );
    office.write("auditors-trust.json", office.read("issuer/trust.json"));
    office.write("policy.txt", "deny 17\n");
    fleet.publish("revocations", b"deny 17\n");

    let [issuer_at, gateway_at, api] = [(); 3].map(|()| address());
    let (_issuer, gateway) = (fleet.start_issuer(&[udp(issuer_at, &[])]), fleet.device("gateway"));
    let links = [udp(gateway_at, &[]), udp(address(), &[issuer_at])];
    let _gateway = gateway.start_as(gateway.run_command(&links).args(["--api", &api.to_string()]));
    // The last truck's check turns the revocation down.
    let trucks = [("a", "true"), ("b", "true"), ("c", "true"), ("d", "false")].map(|(name, check)| {
        let (truck, check) = (fleet.device(name), format!("--check=revocations={check}"));
        (truck.start_as(truck.run_command(&[udp(address(), &[gateway_at])]).arg(check)), truck)
    });

    office.follow("Set up a panel");
    fails(&mut office.run("issuer publish issuer revocations policy.txt --urgent"), "needs 2 approvers");
    let shown = office.follow("Publish");
    assert!(shown.contains("note      truck 18 was stolen") && shown.contains("\n  deny 17\n+ deny 18\n"), "{shown}");
    trucks[..3].iter().for_each(|(_, truck)| truck.wait_for("revocations", REVOCATION));

    let version = trucks[0].1.status()["classes"]["revocations"]["version"].clone();
    wait_until("the report counts every truck", || {
        let release = &office.json(&format!("fleet report --from http://{api} --out report.html"))["releases"][0];
        let counts = ["current", "rejected", "sample"].map(|name| release["guests"][name].as_u64());
        release["version"] == version && release["is_urgent"] == true && counts == [3, 1, 4].map(Some)
    });
    let page = office.read("report.html");
    assert!(page.contains(&version.to_string()) && page.contains("75%"), "{page}");

    fleet.publish("maps", b"road 1 is closed\n");
    trucks[0].1.wait_for("maps", b"road 1 is closed\n");
    succeeds(&mut office.run("device export a truck.parcel"));
    succeeds(&mut office.run("issuer log issuer --export log"));
    let audit = "audit log --trust auditors-trust.json --parcel truck.parcel";
    assert!(succeeds(&mut office.run(audit)).contains("approved by alice and bob"));
    let line = &office.json(audit)["lines"][2];
    assert_eq!(
        [&line["version"], &line["approvers"], &line["note"]],
        [&version, &json!(["alice", "bob"]), &json!("truck 18 was stolen")]
    );

    let log = office.read("log");
    let lines: Vec<_> = log.lines().collect();
    let (before, [revocation, maps]) = lines.split_last_chunk().unwrap();
    let (other_note, other_approver) =
        (revocation.replace("was stolen", "was sold"), revocation.replace("\"place\":1", "\"place\":2"));
    let endings: [&[&str]; 6] =
        [&[maps], &[maps, revocation], &[&other_note, maps], &[&other_approver, maps], &[revocation], &[]];
    for (ending, passes) in endings.map(|it| (it, false)).into_iter().chain([(&[*revocation, maps][..], true)]) {
        office.write("log", [before, ending].concat().join("\n") + "\n");
        assert_eq!(office.json(audit)["passed"], passes, "{ending:?}");
    }
}
