//! Unmodified outside programs, using what has crossed a relay.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use super::rig::Rig;
use crate::support::{address, driftcast, group, shell_blocks, succeeds, wait_until};

/// A command in the fleet's directory, from words without spaces.
pub fn command(rig: &Rig, line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(rig.fleet.path(""));
    command
}

#[test]
#[ignore = "needs openssl"]
fn openssl_refuses_a_certificate_that_was_revoked_through_the_mesh() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    let openssl = |line: &str| succeeds(&mut command(&rig, &format!("openssl {line}")));
    let settings = "[ca]\ndefault_ca=fleet\n[fleet]\ndatabase=index\ncertificate=ca.pem\nprivate_key=ca.key\n\
                    default_md=sha256\ndefault_crl_days=2\n";
    fs::write(rig.fleet.path("ca.cnf"), settings).unwrap();
    fs::write(rig.fleet.path("index"), "").unwrap();
    let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc";
    openssl(&format!("{request} -subj /CN=ca -keyout ca.key -out ca.pem"));
    for name in ["lost", "kept"] {
        openssl(&format!("{request} -subj /CN={name} -keyout {name}.key -out {name}.pem -CA ca.pem -CAkey ca.key"));
    }
    let publish_crl = || rig.deliver("crl", openssl("ca -config ca.cnf -gencrl").as_bytes());
    let verify =
        |name| command(&rig, &format!("openssl verify -crl_check -CAfile ca.pem -CRLfile device/active/crl {name}"));

    publish_crl();
    succeeds(&mut verify("lost.pem"));
    openssl("ca -config ca.cnf -revoke lost.pem");
    publish_crl();
    crate::support::fails(&mut verify("lost.pem"), "certificate revoked");
    succeeds(&mut verify("kept.pem"));
}

/// Runs a page's blocks in one shell, and returns what they print.
fn follow(page: &str, limit_s: &str) -> String {
    let blocks = shell_blocks(page).replace("127.0.0.1:7402", &address().to_string());
    let script = blocks.replace("239.255.74.1:7400", &group().to_string());
    let (dir, program) = (tempfile::tempdir().unwrap(), PathBuf::from(driftcast().get_program()));
    let path = format!("{}:{}", program.parent().unwrap().display(), std::env::var("PATH").unwrap());
    // `timeout` signals its whole process group, so no daemon outlives a failure.
    let script = format!("trap '[ $? = 0 ] || kill 0' EXIT\n{script}");
    succeeds(Command::new("timeout").args([limit_s, "sh", "-ec", &script]).env("PATH", path).current_dir(&dir))
}

#[test]
fn the_manuals_rollout_works_as_written() {
    let said = follow(include_str!("../../../../../docs/rollouts.md"), "600");
    assert!(said.contains("is for group:pilots; this device") && said.contains("for 50%, group:pilots"), "{said}");
}

#[test]
#[ignore = "needs openssl"]
fn the_trial_on_one_machine_works_as_written() {
    let said = follow(include_str!("../../../../../docs/trial.md"), "120");
    assert!(
        said.contains("door.pem: OK") && said.contains("certificate revoked") && said.contains("epoch 2"),
        "{said}"
    );
}

#[test]
#[ignore = "needs promtool"]
fn promtool_accepts_the_metrics_and_the_manuals_alert_rules() {
    let rig = Rig::new();
    let _daemon = rig.start(&["--hook=crl=false"]);
    let check = || {
        fs::write(rig.fleet.path("metrics"), rig.text("/metrics")).unwrap();
        succeeds(command(&rig, "promtool check metrics").stdin(File::open(rig.fleet.path("metrics")).unwrap()));
    };
    check();
    rig.deliver("crl", b"one");
    wait_until("the hook has failed", || rig.metric("driftcast_hook_failing{class=\"crl\"}") == Some(1.0));
    check();

    let manual = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/monitoring.md")).unwrap();
    let rules = manual.split_once("```yaml\n").unwrap().1.split_once("```").unwrap().0;
    fs::write(rig.fleet.path("rules.yaml"), rules).unwrap();
    fs::write(rig.fleet.path("test.yaml"), include_str!("coverage_rule.yaml")).unwrap();
    succeeds(&mut command(&rig, "promtool test rules test.yaml"));
    succeeds(&mut command(&rig, "promtool check rules rules.yaml"));
    let reference = crate::support::manual_section("reference.md", "Metrics");
    for line in rig.text("/metrics").lines().filter_map(|line| line.strip_prefix("# TYPE driftcast_")) {
        let name = line.split(' ').next().unwrap();
        assert!(reference.contains(&format!("`{name}`")), "the manual does not explain {name}");
    }
}
