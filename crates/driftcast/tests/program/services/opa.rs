//! The real Open Policy Agent, with bundles from a device's API.

use std::fs;
use std::net::SocketAddr;

use driftcast_issuer::guard::opa::Archive;
use flate2::{Compression, write::GzEncoder};
use serde_json::{Value, json};

use super::outside::command;
use super::rig::{Rig, client};
use crate::support::{Process, address, fails, succeeds, wait_until};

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
fn opa_loads_a_secret_bundle_with_the_token_and_goes_on_after_an_eviction() {
    let rig = Rig::new();
    crate::secrets::give_key(&rig.fleet, rig.fleet.unenrolled("device"), 1);
    let _daemon = rig.start(&[]);
    let credentials = json!({"bearer": {"token_path": rig.device.data.join("api-token")}});
    let polling = json!({"long_polling_timeout_seconds": 2, "min_delay_seconds": 1, "max_delay_seconds": 1});
    let config = json!({
        "services": {"local": {"url": format!("http://{}", rig.api), "credentials": credentials}},
        "bundles": {"policy": {"service": "local", "resource": "bundles/policy", "polling": polling}},
    });
    let opa = Opa::start(&rig, address(), &config);
    fs::create_dir(rig.fleet.path("source")).unwrap();
    for serial in ["17", "18"] {
        fs::write(rig.fleet.path("source/data.json"), json!({ "revoked": serial }).to_string()).unwrap();
        succeeds(&mut command(&rig, "opa build --bundle source --output built.tar.gz"));
        succeeds(rig.fleet.issuer("evict").arg(serial));
        rig.fleet.publish_with("policy", &fs::read(rig.fleet.path("built.tar.gz")).unwrap(), &["--secret"]);
        opa.comes_to_hold(&json!({ "revoked": serial }));
    }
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
    wait_until("the claim is saved", || rig.device.data.join("opa/policy@seen").exists());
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

fn verdict(rig: &Rig) -> std::process::Command {
    let mut status = rig.device.command("status");
    status.arg("--max-age=1h");
    status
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
    let verdict = || verdict(&rig);
    succeeds(&mut verdict());

    deliver_built(&rig, "other", &[("data.json", json!({}))], " --signing-alg HS256 --signing-key wrong");
    let empty = rig.fleet.path("built.tar.gz");
    succeeds(rig.fleet.issuer("retire").args(["policy", "--empty-bundle"]).arg(empty));
    wait_until("OPA has refused", || {
        fs::read_to_string(rig.fleet.path("opa.log")).unwrap().contains(".signatures.json")
    });
    opa.comes_to_hold(&permits);
    let is_in_doubt = || fails(&mut verdict(), "policy: OPA has not unloaded");
    is_in_doubt();
    assert_eq!(rig.metric("driftcast_retired_in_opa{class=\"policy\"}"), Some(1.0));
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
    wait_until("that is saved", || {
        let saved = fs::read_to_string(rig.device.data.join("opa/policy@seen")).unwrap();
        saved.contains(rig.device.status()["classes"]["policy"]["sha256"].as_str().unwrap())
    });
}

#[test]
#[ignore = "needs opa"]
fn a_device_is_not_healthy_while_opa_refuses_the_active_bundle() {
    let rig = Rig::new();
    let daemon = rig.start(&[]);
    let deliver = |class, data: Value, roots: &[&str]| {
        deliver_built(&rig, class, &[("data.json", data), (".manifest", json!({ "roots": roots }))], "");
    };
    deliver("door", json!({"permits": ["b17"]}), &["permits"]);
    deliver("gate", json!({"gate": 1}), &["gate"]);
    let opa = Opa::start(&rig, address(), &config_for(&rig, &["door", "gate"]));
    opa.comes_to_hold(&json!({"permits": ["b17"], "gate": 1}));
    succeeds(&mut verdict(&rig));

    deliver("door", json!({"permits": []}), &["permits", "gate/banned"]);
    wait_until("the alert's metric is set", || rig.metric("driftcast_stale_in_opa{class=\"door\"}") == Some(1.0));
    let is_refused = || fails(&mut verdict(&rig), "door: OPA has not loaded the active bundle");
    is_refused();
    daemon.stop();
    is_refused();
    let _daemon = rig.start(&[]);
    is_refused();

    succeeds(rig.fleet.issuer("retire").arg("gate"));
    opa.comes_to_hold(&json!({"permits": []}));
    wait_until("all is well", || verdict(&rig).output().unwrap().status.success());
}

#[test]
#[ignore = "needs opa"]
fn a_class_with_roots_takes_over_from_a_retired_one_without_and_outlasts_a_restart_of_opa() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    let (old, new) = (json!({"permits": ["b17"]}), json!({"gate": ["b18"]}));
    let mut config = config_for(&rig, &["door", "gate"]);
    (config["persistence_directory"], config["bundles"]["gate"]["persist"]) = (json!("persisted"), json!(true));
    deliver_built(&rig, "door", &[("data.json", old.clone())], "");
    let opa = Opa::start(&rig, address(), &config);
    opa.comes_to_hold(&old);
    deliver_built(&rig, "gate", &[("data.json", new.clone()), (".manifest", json!({"roots": ["gate"]}))], "");
    succeeds(rig.fleet.issuer("retire").arg("door"));
    opa.comes_to_hold(&new);
    wait_until("OPA has persisted it", || rig.fleet.path("persisted/bundles/gate/bundle.tar.gz").exists());

    drop(opa);
    let opa = Opa::start(&rig, address(), &config);
    wait_until("OPA has every bundle", || {
        client().get(format!("http://{}/health?bundles", opa.at)).call().is_ok_and(|reply| reply.status() == 200)
    });
    opa.comes_to_hold(&new);
    wait_until("all is well", || verdict(&rig).output().unwrap().status.success());
}

#[test]
#[ignore = "needs opa"]
fn manifests_are_read_as_opa_reads_them() {
    let (a, b) = (r#"{"roots": ["a"]}"#, r#"{"roots": ["/b/c/"]}"#);
    let (long_name, rig) = (format!("{}/.manifest", "x".repeat(200)), Rig::new());
    let long = format!(r#"{{"metadata": {{"note": "{}"}}, "roots": ["a"]}}"#, "x".repeat(2_000_000));
    let cases: &[&[(&str, &str)]] = &[
        &[("lib/.manifest", r#"{"revision": "1"}"#), (".manifest", a)],
        &[(".manifest", a), ("lib/.manifest", r#"{"revision": "1"}"#)],
        &[(".manifest", a), ("lib/app.manifest", b)],
        &[(".manifest", a), (&long_name, b)],
        &[(".manifest", a), ("lib/.manifest", r#"{"roots": null}"#)],
        &[(".manifest", a), ("lib/.manifest", "null")],
        &[(".manifest", a), ("folder.manifest/", "")],
        &[(".manifest", r#"{"roots": ["a"], "ROOTS": ["b"]} and more"#)],
        &[(".manifest", r#"{"\u0072oot\u017f": []}"#)],
        &[(".manifest", r#"{"roots": ["/"]}"#)],
        &[(".manifest", r#"{"roots": [null]}"#)],
        &[(".manifest", &long)],
        &[(".manifest", "\u{feff}{}")],
        &[(".manifest", r#"{"roots": "a"}"#)],
        &[("manifest.json", a)],
    ];
    for files in cases {
        let mut archive = tar::Builder::new(GzEncoder::new(Vec::new(), Compression::fast()));
        for (name, text) in *files {
            let mut header = tar::Header::new_gnu();
            header.set_size(text.len() as u64);
            header.set_entry_type(if name.ends_with('/') {
                tar::EntryType::Directory
            } else {
                tar::EntryType::Regular
            });
            archive.append_data(&mut header, name, text.as_bytes()).unwrap();
        }
        let bundle = archive.into_inner().unwrap().finish().unwrap();
        fs::write(rig.fleet.path("case.tar.gz"), &bundle).unwrap();
        let inspected = command(&rig, "opa inspect --format json case.tar.gz").output().unwrap();
        let roots_of = |json| serde_json::from_slice::<Value>(json).unwrap()["manifest"]["roots"].take();
        let opas = inspected.status.success().then(|| roots_of(&inspected.stdout));
        let ours = Archive::read(&bundle[..]).map(|archive| archive.roots.map_or(json!([""]), Value::from));
        assert_eq!(
            ours,
            opas.map(|roots| if roots.is_null() { json!([""]) } else { roots }),
            "{:.99}",
            format!("{files:?}")
        );
    }
}
