//! Unmodified outside programs, using what has crossed a relay.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use serde_json::{Value, json};

use super::rig::{Rig, client};
use crate::support::{Process, address, driftcast, group, shell_blocks, succeeds, wait_until};

/// A command in the fleet's directory, from words without spaces.
fn command(rig: &Rig, line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(rig.fleet.path(""));
    command
}

struct Opa {
    at: SocketAddr,
    _process: Process,
}

impl Opa {
    fn start(rig: &Rig, at: SocketAddr, config: &Value) -> Self {
        fs::write(rig.fleet.path("opa.json"), config.to_string()).unwrap();
        let run = format!("opa run --server --addr {at} --config-file opa.json --skip-version-check");
        Self { at, _process: Process::spawn(&mut command(rig, &run), rig.fleet.path("opa.log")) }
    }

    fn comes_to_hold(&self, expected: &Value) {
        wait_until(&format!("OPA's data is {expected}"), || {
            let reply = client().get(format!("http://{}/v1/data", self.at)).call();
            let text = reply.and_then(|reply| reply.into_body().read_to_string());
            text.is_ok_and(|text| serde_json::from_str::<Value>(&text).unwrap()["result"] == *expected)
        });
    }
}

#[test]
#[ignore = "needs opa"]
fn opa_changes_its_decision_by_long_polling_and_does_not_spin() {
    let (rig, opa_at) = (Rig::new(), address());
    let _daemon = rig.start(&[]);
    fs::create_dir(rig.fleet.path("source")).unwrap();
    fs::write(rig.fleet.path("source/door.rego"), "package door\nopen := count(data.revoked) == 0\n").unwrap();
    let publish = |revoked: &[&str], flags: &[&str]| {
        fs::write(rig.fleet.path("source/data.json"), json!({ "revoked": revoked }).to_string()).unwrap();
        succeeds(&mut command(&rig, "opa build --bundle source --output built.tar.gz"));
        rig.fleet.publish_with("policy", &fs::read(rig.fleet.path("built.tar.gz")).unwrap(), flags);
    };
    // If OPA fell back to polling by the clock, it would miss the deadline.
    let polling = json!({"long_polling_timeout_seconds": 2, "min_delay_seconds": 3_600, "max_delay_seconds": 3_600});
    let config = json!({
        "services": {"local": {"url": format!("http://{}", rig.api)}},
        "bundles": {"policy": {"service": "local", "resource": "bundles/policy", "polling": polling}},
    });
    fs::write(rig.fleet.path("opa.json"), config.to_string()).unwrap();
    let run = format!("opa run --server --addr {opa_at} --config-file opa.json --skip-version-check --log-level debug");
    let opa = Process::spawn(&mut command(&rig, &run), rig.fleet.path("opa.log"));
    let decision = || {
        let text = client().get(format!("http://{opa_at}/v1/data/door/open")).call().ok()?.into_body().read_to_string();
        serde_json::from_str::<Value>(&text.ok()?).ok()?["result"].as_bool()
    };

    publish(&[], &[]);
    wait_until("OPA opens the door", || decision() == Some(true));
    let not_modified = || opa.log().matches("server replied with not modified").count();
    let (before, started) = (not_modified(), std::time::Instant::now());
    wait_until("OPA has had two 304s", || not_modified() >= before + 2);
    assert!((not_modified() - before) as u64 <= started.elapsed().as_secs() / 2 + 2, "OPA is spinning");

    publish(&["b17"], &["--decompress", "--urgent"]);
    wait_until("OPA shuts the door", || decision() == Some(false));
    assert!(!rig.device.active("policy").unwrap().starts_with(&[0x1f, 0x8b]), "the API had nothing to gzip");
}

#[test]
#[ignore = "needs opa"]
fn opa_unloads_a_retired_class_keeps_the_others_and_loads_it_again_when_it_is_revived() {
    let (rig, opa_at) = (Rig::new(), address());
    let _daemon = rig.start(&[]);
    let publish = |class: &str| {
        let source = rig.fleet.path(class);
        fs::create_dir_all(&source).unwrap();
        fs::write(source.join("rule.rego"), format!("package {class}\nopen := true\n")).unwrap();
        fs::write(source.join(".manifest"), json!({ "roots": [class] }).to_string()).unwrap();
        succeeds(&mut command(&rig, &format!("opa build --bundle {class} --output built.tar.gz")));
        rig.deliver(class, &fs::read(rig.fleet.path("built.tar.gz")).unwrap());
        let polling =
            json!({"long_polling_timeout_seconds": 60, "min_delay_seconds": 3_600, "max_delay_seconds": 3_600});
        json!({"service": "local", "resource": format!("bundles/{class}"), "polling": polling})
    };
    let config = json!({
        "services": {"local": {"url": format!("http://{}", rig.api)}},
        "bundles": {"door": publish("door"), "gate": publish("gate")},
    });
    let opa = Opa::start(&rig, opa_at, &config);
    let both = json!({"door": {"open": true}, "gate": {"open": true}});
    opa.comes_to_hold(&both);
    succeeds(rig.fleet.issuer("retire").arg("door"));
    opa.comes_to_hold(&json!({"gate": {"open": true}}));
    publish("door");
    opa.comes_to_hold(&both);
}

#[test]
#[ignore = "needs opa"]
fn opa_drops_the_data_of_a_bundle_without_roots_that_was_retired_while_the_daemon_was_stopped() {
    let (rig, opa_at) = (Rig::new(), address());
    let daemon = rig.start(&[]);
    fs::create_dir(rig.fleet.path("source")).unwrap();
    fs::write(rig.fleet.path("source/data.json"), r#"{"permits": ["b17"]}"#).unwrap();
    succeeds(&mut command(&rig, "opa build --bundle source --output built.tar.gz"));
    rig.deliver("policy", &fs::read(rig.fleet.path("built.tar.gz")).unwrap());
    let polling = json!({"long_polling_timeout_seconds": 60, "min_delay_seconds": 1, "max_delay_seconds": 2});
    let config = json!({
        "services": {"local": {"url": format!("http://{}", rig.api)}},
        "bundles": {"policy": {"service": "local", "resource": "bundles/policy", "polling": polling}},
    });
    let opa = Opa::start(&rig, opa_at, &config);
    opa.comes_to_hold(&json!({"permits": ["b17"]}));
    wait_until("the claim is saved", || rig.device.data.join("opa/policy").exists());
    daemon.stop();
    succeeds(rig.fleet.issuer("retire").arg("policy"));
    let _daemon = rig.start(&[]);
    opa.comes_to_hold(&json!({}));
}

#[test]
#[ignore = "needs opa"]
fn a_retirement_spares_what_opa_was_given_by_its_own_api() {
    let (rig, opa_at) = (Rig::new(), address());
    let _daemon = rig.start(&[]);
    fs::create_dir(rig.fleet.path("source")).unwrap();
    fs::write(rig.fleet.path("source/data.json"), r#"{"permits": ["b17"]}"#).unwrap();
    fs::write(rig.fleet.path("source/.manifest"), r#"{"roots": ["permits"]}"#).unwrap();
    succeeds(&mut command(&rig, "opa build --bundle source --output built.tar.gz"));
    rig.deliver("policy", &fs::read(rig.fleet.path("built.tar.gz")).unwrap());
    let polling = json!({"long_polling_timeout_seconds": 60, "min_delay_seconds": 1, "max_delay_seconds": 2});
    let config = json!({
        "services": {"local": {"url": format!("http://{}", rig.api)}},
        "bundles": {"policy": {"service": "local", "resource": "bundles/policy", "polling": polling}},
    });
    let opa = Opa::start(&rig, opa_at, &config);
    opa.comes_to_hold(&json!({"permits": ["b17"]}));
    client().put(format!("http://{opa_at}/v1/data/own")).send("1").unwrap();
    succeeds(rig.fleet.issuer("retire").arg("policy"));
    wait_until("OPA has the last empty bundle", || {
        let reply = client().get(format!("http://{opa_at}/v1/data/system/bundles/policy/etag")).call();
        reply.unwrap().into_body().read_to_string().unwrap().contains("retired")
    });
    opa.comes_to_hold(&json!({"own": 1}));
}

/// Builds a bundle of `files`, and has the device activate it.
fn deliver_built(rig: &Rig, class: &str, files: &[(&str, Value)], flags: &str) {
    let source = tempfile::tempdir_in(rig.fleet.path("")).unwrap();
    files.iter().for_each(|(name, json)| fs::write(source.path().join(name), json.to_string()).unwrap());
    let built = rig.fleet.path("built.tar.gz");
    succeeds(command(rig, &format!("opa build --bundle .{flags} --output")).arg(&built).current_dir(&source));
    rig.deliver(class, &fs::read(built).unwrap());
}

fn config_for(rig: &Rig, classes: &[&str]) -> Value {
    let polling = json!({"long_polling_timeout_seconds": 60, "min_delay_seconds": 1, "max_delay_seconds": 2});
    let mut config = json!({"services": {"local": {"url": format!("http://{}", rig.api)}}});
    for class in classes {
        config["bundles"][class] =
            json!({"service": "local", "resource": format!("bundles/{class}"), "polling": polling});
    }
    config
}

#[test]
#[ignore = "needs opa"]
fn a_device_is_not_healthy_while_opa_refuses_a_retirement_for_want_of_a_signature() {
    let (rig, opa_at) = (Rig::new(), address());
    let daemon = rig.start(&[]);
    let permits = json!({"permits": ["b17"]});
    rig.deliver("maps", b"one");
    deliver_built(&rig, "policy", &[("data.json", permits.clone())], " --signing-alg HS256 --signing-key secret");
    let mut config = config_for(&rig, &["policy"]);
    config["keys"] = json!({"fleet": {"algorithm": "HS256", "key": "secret"}});
    config["bundles"]["policy"]["signing"] = json!({"keyid": "fleet"});
    config["bundles"]["policy"]["persist"] = json!(true);
    config["bundles"]["policy"]["polling"]["long_polling_timeout_seconds"] = json!(2);
    config["persistence_directory"] = json!(rig.fleet.path("persisted"));
    let opa = Opa::start(&rig, opa_at, &config);
    opa.comes_to_hold(&permits);
    let verdict = || {
        let mut status = rig.device.command("status");
        status.arg("--max-age=1h");
        status
    };
    succeeds(&mut verdict());

    succeeds(rig.fleet.issuer("retire").arg("policy"));
    wait_until("OPA has refused", || {
        fs::read_to_string(rig.fleet.path("opa.log")).unwrap().contains(".signatures.json")
    });
    opa.comes_to_hold(&permits);
    let is_in_doubt = || crate::support::fails(&mut verdict(), "policy: OPA has not unloaded");
    is_in_doubt();
    assert_eq!(rig.metric("driftcast_retired_in_opa{class=\"policy\"}"), Some(1.0));
    wait_until("that is saved", || rig.device.data.join("opa/policy@loaded").exists());
    daemon.stop();
    is_in_doubt();
    let _daemon = rig.start(&[]);
    is_in_doubt();

    drop(opa);
    fs::remove_file(rig.fleet.path("opa.log")).unwrap();
    let opa = Opa::start(&rig, opa_at, &config);
    wait_until("OPA has refused again and again", || {
        fs::read_to_string(rig.fleet.path("opa.log")).unwrap().matches(".signatures.json").count() >= 3
    });
    opa.comes_to_hold(&permits);
    is_in_doubt();

    deliver_built(&rig, "policy", &[("data.json", json!({}))], " --signing-alg HS256 --signing-key secret");
    opa.comes_to_hold(&json!({}));
    wait_until("all is well", || verdict().output().unwrap().status.success());
    wait_until("that is saved", || !rig.device.data.join("opa/policy@loaded").exists());
}

#[test]
#[ignore = "needs opa"]
fn opa_drops_what_a_bundle_without_roots_left_though_it_has_since_loaded_another_class() {
    let (rig, opa_at) = (Rig::new(), address());
    let daemon = rig.start(&[]);
    let first = json!({"permits": ["b17"], "a/b 5%": 1, "acme": {"badges": {"b17": true}, "gate": {"old": 1}}});
    deliver_built(&rig, "door", &[("data.json", first.clone())], "");
    let opa = Opa::start(&rig, opa_at, &config_for(&rig, &["door", "gate"]));
    opa.comes_to_hold(&first);
    deliver_built(&rig, "door", &[("data.json", json!({"door": 1})), (".manifest", json!({"roots": ["door"]}))], "");
    let gate = json!({"acme": {"gate": {"open": true}}});
    deliver_built(&rig, "gate", &[("data.json", gate.clone()), (".manifest", json!({"roots": ["acme/gate"]}))], "");
    let mut all = first;
    (all["door"], all["acme"]["gate"]) = (json!(1), json!({"open": true}));
    opa.comes_to_hold(&all);
    daemon.stop();
    succeeds(rig.fleet.issuer("retire").arg("door"));
    let _daemon = rig.start(&[]);
    opa.comes_to_hold(&gate);
    wait_until("all is well", || rig.device.command("status").arg("--max-age=1h").output().unwrap().status.success());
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

#[test]
#[ignore = "needs openssl"]
fn the_trial_on_one_machine_works_as_written() {
    let page = include_str!("../../../../../docs/trial.md");
    let blocks = shell_blocks(page).replace("127.0.0.1:7402", &address().to_string());
    let script = blocks.replace("239.255.74.1:7400", &group().to_string());
    let (dir, program) = (tempfile::tempdir().unwrap(), PathBuf::from(driftcast().get_program()));
    let path = format!("{}:{}", program.parent().unwrap().display(), std::env::var("PATH").unwrap());
    // `timeout` signals its whole process group, so no daemon outlives a failure.
    let script = format!("trap '[ $? = 0 ] || kill 0' EXIT\n{script}");
    let said =
        succeeds(Command::new("timeout").args(["120", "sh", "-ec", &script]).env("PATH", path).current_dir(&dir));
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
    succeeds(&mut command(&rig, "promtool check rules rules.yaml"));
    for line in rig.text("/metrics").lines().filter_map(|line| line.strip_prefix("# TYPE driftcast_")) {
        let name = line.split(' ').next().unwrap();
        assert!(manual.contains(&format!("`{name}`")), "the manual does not explain {name}");
    }
}
