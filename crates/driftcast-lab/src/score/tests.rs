//! Scores are right on a run small enough to work out by hand, and agree with the referee on random ones.

use std::process::Command;

use bytes::Bytes;
use fastrand::Rng;
use serde_json::{Value, json};
use sha2::{Digest as _, Sha256};

use super::*;
use crate::scenario::{Action, CONTACTS_HEADER, seconds as in_seconds};

pub(super) fn scenario(toml: &str, rows: &str, bundle_bytes: usize) -> Scenario {
    let spec: crate::scenario::Spec = toml::from_str(toml).unwrap();
    let contacts = format!("{}\n{rows}", CONTACTS_HEADER.join(","));
    let mut files = BTreeMap::from([(spec.contacts.clone(), Bytes::from(contacts))]);
    for (bundle, seed) in spec.bundles.iter().zip(0..) {
        let mut bytes = vec![0; bundle_bytes];
        Rng::with_seed(seed).fill(&mut bytes);
        files.insert(bundle.file.clone(), bytes.into());
    }
    Scenario::in_memory(spec, files).unwrap()
}

/// Writes records in which each bundle's version is its index.
pub(crate) struct Writer<'a> {
    scenario: &'a Scenario,
    hashes: Vec<String>,
    pub lines: Vec<Value>,
}

impl<'a> Writer<'a> {
    pub(super) fn new(scenario: &'a Scenario) -> Self {
        let hash = |bundle| hex::encode(Sha256::digest(scenario.read_bundle(bundle).unwrap()));
        let mut writer = Self { scenario, hashes: (0..scenario.bundles.len()).map(hash).collect(), lines: Vec::new() };
        for bundle in 0..scenario.bundles.len() {
            let mut line = writer.about(writer.published_s(bundle), "issuer", "published", bundle);
            line["bundle"] = bundle.into();
            writer.lines.push(line);
        }
        writer
    }

    fn published_s(&self, bundle: usize) -> f64 {
        self.scenario.spec.bundles[bundle].at_s.unwrap_or(0.0)
    }

    pub(super) fn about(&self, t: f64, device: &str, event: &str, bundle: usize) -> Value {
        let (class, sha256) = (&self.scenario.bundles[bundle].class, &self.hashes[bundle]);
        json!({"t": t, "device": device, "event": event, "class": class, "version": bundle, "sha256": sha256})
    }

    pub(super) fn started(&mut self, t: f64, device: &str, bundles: &[usize]) {
        let held = |&bundle: &usize| (self.scenario.bundles[bundle].class.clone(), self.about(t, device, "", bundle));
        let active: serde_json::Map<_, _> = bundles.iter().map(held).collect();
        self.lines.push(json!({"t": t, "device": device, "event": "started", "active": active}));
    }

    fn activated(&mut self, t: f64, device: &str, bundle: usize) {
        self.lines.push(self.about(t, device, "activated", bundle));
    }

    fn status(&mut self, t: f64, device: &str, bundle: usize, error_s: Option<f64>) {
        let mut line = self.about(t, device, "status", bundle);
        line["age_s"] = error_s.map(|error_s| t - self.published_s(bundle) + error_s).into();
        self.lines.push(line);
    }

    pub(super) fn totals(&mut self, device: &str, received: Value, stored: u64) {
        self.lines.push(json!({
            "t": self.scenario.spec.duration_s, "device": device, "event": "totals", "sent_bytes": {"v2v": 7},
            "received_bytes": received, "hostile_frames": 900, "signature_checks": 1, "peak_stored_bytes": stored,
        }));
    }

    pub(super) fn judge(&self) -> Scores {
        self.judgement().scores
    }

    pub fn judgement(&self) -> Judgement {
        judge(self.scenario, self.lines.iter().map(|line| Ok(serde_json::from_value(line.clone())?))).unwrap()
    }
}

/// t0 meets the issuer at 100 s and t1 at 300 s; t2 meets nobody. t1 loses power at 1500 s.
pub(crate) fn relay() -> Scenario {
    let toml = r#"
        duration_s = 2000
        contacts = "contacts.csv"
        devices = [{ kind = "truck", prefix = "t", count = 3, buffer_mb = 1 }]
        links.v2v = { rate_bps = 8000, mtu = 1000 }
        bundles = [{ class = "c", file = "0" }, { class = "c", file = "1", at_s = 50, urgent = true }]
        faults = [{ at_s = 1500, devices = "t1", action = "power-loss", for_s = 10 }]
    "#;
    scenario(toml, "100,800,v2v,,issuer t0,\n300,1000,v2v,,t0 t1,\n", 100)
}

/// Five of 100 trucks meet the issuer for `contact_s`, and activate after 0.6 s. The others meet nobody.
pub(crate) fn few_reached(contact_s: u32) -> (Scenario, Judgement) {
    let toml = r#"
        duration_s = 2000
        contacts = "contacts.csv"
        devices = [{ kind = "truck", prefix = "t", count = 100 }]
        links.v2v = { rate_bps = 8000, mtu = 1000 }
        bundles = [{ class = "c", file = "0" }, { class = "c", file = "1", at_s = 50, urgent = true }]
    "#;
    let scenario = scenario(toml, &format!("50,{},v2v,,issuer t0..t4,\n", 50 + contact_s), 100);
    let mut record = Writer::new(&scenario);
    record.totals("issuer", json!({}), 0);
    for truck in 0..100 {
        let device = &format!("t{truck}");
        record.started(0.0, device, &[0]);
        if truck < 5 {
            record.activated(50.6, device, 1);
        }
        record.status(2000.0, device, usize::from(truck < 5), Some(0.0));
        record.totals(device, json!({}), 1000);
    }
    let judgement = record.judgement();
    (scenario, judgement)
}

pub(crate) fn relay_record(scenario: &Scenario, t1_activates_s: f64) -> Writer<'_> {
    let mut record = Writer::new(scenario);
    record.totals("issuer", json!({}), 0);
    for (device, bundle) in [("t0", 1), ("t1", 1), ("t2", 0)] {
        record.started(0.0, device, &[0]);
        record.status(2000.0, device, bundle, Some(0.0));
        record.totals(device, json!({}), 1000);
    }
    record.activated(104.0, "t0", 1);
    record.activated(t1_activates_s, "t1", 1);
    record.started(1510.0, "t1", &[1]);
    record
}

pub(super) fn broken(scores: &Scores) -> Vec<Promise> {
    scores.promises.iter().filter(|(_, verdict)| verdict.violations > 0).map(|(promise, _)| *promise).collect()
}

#[test]
fn a_relay_scores_as_worked_out_by_hand() {
    let scores = relay_record(&relay(), 309.0).judge();
    assert!(scores.ok, "{scores}");
    let expected = json!({
        "eligible": 2, "missed": 0, "link_limited": 0, "reach": 1.0, "timed": 2,
        "c50": 4.0, "c99": 9.0, "t50": 54.0, "t99": 259.0, "t50_limit": 50.0, "t99_limit": 250.0,
        "c50_limit": null, "c99_limit": null,
    });
    assert_eq!(json!(scores.urgent["truck"]), expected);
}

#[test]
fn each_kind_of_misbehaviour_breaks_its_own_promise() {
    let scenario = relay();
    let after = |change: &dyn Fn(&mut Writer)| {
        let mut record = relay_record(&scenario, 309.0);
        change(&mut record);
        broken(&record.judge())
    };
    assert_eq!(after(&|record| record.lines.push(json!({"t": "soon"}))), [Promise::Record]);
    assert_eq!(
        after(&|record| record.lines.last_mut().unwrap()["active"]["c"]["sha256"] = "00".repeat(32).into()),
        [Promise::Integrity]
    );
    assert_eq!(
        after(&|record| [0, 1].into_iter().for_each(|bundle| record.activated(900.0 + bundle as f64, "t0", bundle))),
        [Promise::Monotonic]
    );
    let forgetful = |record: &mut Writer| {
        record.lines.last_mut().unwrap()["active"] = json!({});
        record.activated(1600.0, "t1", 1);
    };
    assert_eq!(after(&forgetful), [Promise::Durable]);
    assert_eq!(after(&|record| record.status(700.0, "t0", 1, Some(-3.0))), [Promise::Status]);
    assert_eq!(after(&|record| record.lines[5]["peak_stored_bytes"] = 1_000_001.into()), [Promise::Storage]);
    assert_eq!(after(&|record| record.lines[5]["received_bytes"]["v2v"] = 900_002.into()), [Promise::Plausible]);
    assert_eq!(broken(&relay_record(&scenario, 901.0).judge()), [Promise::Reach]);
    assert_eq!(broken(&relay_record(&scenario, 299.0).judge()), [Promise::Plausible]);
}

/// Every feature at once: crowds, wires, a one-way link, overlapping rows, hostile devices and faults.
fn random_scenario(rng: &mut Rng) -> Scenario {
    let mut toml = r#"
        name = "random"
        duration_s = 6000
        contacts = "contacts.csv"
        devices = [
            { kind = "truck", prefix = "t", count = 24, buffer_mb = 1 },
            { kind = "sensor", prefix = "s", count = 6, classes = ["a"] },
        ]
        links.v2v = { rate_bps = 4000, mtu = 300, frame_overhead = 60, loss = 0.25 }
        links.sat = { rate_bps = 1000, mtu = 300, senders = ["issuer", "t3..t4"] }
        links.wire = { rate_bps = 9000, mtu = 1400, shared = false }
        hostile = [{ devices = "t20..t21", behaviour = "replay", ratio = 5 }, { devices = "t22", behaviour = "greedy" }]
    "#
    .to_owned();
    for (i, at_s) in
        [None, None, Some(rng.u32(..900)), Some(1000), Some(1500), Some(rng.u32(2000..7000))].iter().enumerate()
    {
        toml += &format!("[[bundles]]\nclass = \"{}\"\nfile = \"{i}\"\nurgent = {}\n", ["a", "b"][i % 2], rng.bool());
        toml += &at_s.map_or_else(String::new, |at_s| format!("at_s = {at_s}\n"));
    }
    let device = |rng: &mut Rng| match rng.usize(..31) {
        30 => "issuer".to_owned(),
        n @ 24.. => format!("s{}", n - 24),
        n => format!("t{n}"),
    };
    for at_s in (0..6000).step_by(200) {
        let (action, device) =
            (json!(rng.choice(Action::ALL)), if rng.u8(..10) == 0 { "issuer".to_owned() } else { device(rng) });
        let for_s = 100 * rng.u32(..3);
        toml += &format!(
            "[[faults]]\nat_s = {at_s}\ndevices = \"{device}\"\naction = {action}\nfor_s = {for_s}\nfrom_s = 0\nby_s = 9\n"
        );
    }
    let mut starts: Vec<_> = (0..rng.usize(60..500)).map(|_| 10 * rng.u32(..600)).collect();
    starts.sort_unstable();
    let row = |start: u32| {
        let (end, a, b) = (f64::from(start) + f64::from(rng.u32(..90)) * 7.5, device(rng), device(rng));
        let (link, channel, devices) = match rng.u8(..6) {
            0 if a != b => ("wire", "", format!("{a} {b}")),
            1 if a != b => ("v2v", "", format!("{a} {b}")),
            2 => ("v2v", "", "t0..t3".to_owned()),
            3 => ("sat", "beam", if rng.u8(..4) == 0 { "issuer".to_owned() } else { a }),
            _ => ("v2v", ["x", "y", "z"][rng.usize(..3)], a),
        };
        format!("{start},{end},{link},{channel},{devices},{}\n", ["", "0.5"][rng.usize(..2)])
    };
    scenario(&toml, &starts.into_iter().map(row).collect::<String>(), 150_000)
}

/// Devices that mostly behave, but now and then break any promise.
fn random_record<'a>(scenario: &'a Scenario, rng: &mut Rng) -> Writer<'a> {
    let mut record = Writer::new(scenario);
    for device in scenario.roster.ids() {
        let (name, mut held) = (scenario.roster.name(device), [0, 1]);
        for life in scenario.lives(device) {
            let (mut t, end) = (in_seconds(life.start), in_seconds(life.end));
            record.started(t, name, &held[usize::from(rng.u8(..8) == 0)..]);
            while t < end {
                let bundle = if rng.u8(..30) == 0 { rng.usize(..6) } else { rng.choice(held).unwrap() + 2 };
                if bundle < 6 && record.published_s(bundle) < t + 100.0 {
                    record.activated(t, name, bundle);
                    record.status(t + rng.f64() * 2.0 - 1.0, name, held[bundle % 2], Some(0.0));
                    held[bundle % 2] = bundle;
                }
                if rng.bool() {
                    record.lines.push(record.about(t + 1.0, name, "learned", rng.usize(2..6)));
                }
                t += f64::from(rng.u32(..9000)) / 10.0;
            }
            for bundle in held {
                record.status(
                    end,
                    name,
                    bundle,
                    rng.choice([Some(0.0), Some(1.5), Some(-3.0), Some(9.0), None]).unwrap(),
                );
            }
        }
        let received = json!({"v2v": rng.u64(..2_000_000), "sat": rng.u64(..200_000), "wire": rng.u64(..900_000)});
        record.totals(name, received, rng.u64(..1_100_000));
    }
    for _ in 0..4 {
        let line = rng.usize(..record.lines.len());
        record.lines[line]["sha256"] = "00".repeat(32).into();
        record.lines.swap_remove(rng.usize(..record.lines.len()));
    }
    rng.shuffle(&mut record.lines);
    record
}

fn random_reports(seed: u64) -> (Scores, [Value; 2]) {
    let mut rng = Rng::with_seed(seed);
    let scenario = random_scenario(&mut rng);
    both_reports(&scenario, &random_record(&scenario, &mut rng).lines)
}

/// Our scores, and then both reports in a form that can be compared.
pub(super) fn both_reports(scenario: &Scenario, lines: &[Value]) -> (Scores, [Value; 2]) {
    let folder = tempfile::tempdir().unwrap();
    let record = folder.path().join(RECORD_FILE);
    std::fs::write(&record, lines.iter().map(|line| format!("{line}\n")).collect::<String>()).unwrap();
    let referee = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/referee.py");
    let paths = [referee, scenario.save(folder.path()).unwrap(), record];
    let output = Command::new("python3").args(paths).arg("--json").output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    let scores = judge_file(scenario, folder.path()).unwrap().scores;
    // Both pass through one parser, which may be off in a float's last bit.
    let reports = [serde_json::to_vec(&scores).unwrap(), output.stdout].map(|text| {
        let mut report: Value = serde_json::from_slice(&text).unwrap();
        // Examples are worded for people, and the summary's figures are the others, rounded again.
        report["summary"] =
            report["summary"].as_str().and_then(|line| line.split(';').next()?.strip_prefix("FAIL")).into();
        report["promises"].as_object_mut().unwrap().values_mut().for_each(|verdict| verdict["examples"] = Value::Null);
        report
    });
    (scores, reports)
}

pub(super) fn assert_agree(ours: &Value, theirs: &Value, place: String) {
    // The referee has no ideal relay, and does not sum up traffic.
    let is_shared = |key: &&String| !["c50_limit", "c99_limit", "daily_bytes"].contains(&key.as_str());
    match (ours, theirs) {
        (Value::Object(ours), Value::Object(theirs)) if ours.keys().filter(is_shared).eq(theirs.keys()) => {
            theirs.iter().for_each(|(key, value)| assert_agree(&ours[key], value, format!("{place}.{key}")));
        }
        (Value::Array(ours), Value::Array(theirs)) if ours.len() == theirs.len() => {
            ours.iter().enumerate().for_each(|(i, value)| assert_agree(value, &theirs[i], format!("{place}.{i}")));
        }
        // The referee bounds capacity in each of its slices of time, which is now and then tighter.
        _ if place.ends_with("link_limited") => assert!(ours.as_u64() <= theirs.as_u64(), "{place}"),
        _ => assert_eq!(ours, theirs, "{place}"),
    }
}

#[test]
#[ignore = "needs python3 with numpy"]
fn scores_and_verdicts_agree_with_the_referee() {
    let runs: Vec<_> = (0..100).into_par_iter().map(random_reports).collect();
    for (seed, (_, [ours, theirs])) in runs.iter().enumerate() {
        assert_agree(ours, theirs, format!("seed {seed}"));
    }
    assert_eq!(runs.iter().flat_map(|(scores, _)| broken(scores)).collect::<BTreeSet<_>>(), Promise::ALL.into());
    assert!(runs.iter().any(|(scores, _)| scores.notes.keys().any(|note| note.contains("superseded"))));
    assert!(runs.iter().any(|(scores, _)| scores.urgent["all"].link_limited > 0));
}
