//! A small record with rollouts scores as worked out, and each way of doctoring it breaks a promise, here and in the referee.

use fastrand::Rng;
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::scenario::Scenario;
use crate::score::Promise::{self, Integrity, Plausible, Reach, Record, Rollout, Status, Superseded};
use crate::score::tests::{Writer, assert_agree, both_reports, broken, scenario};

/// Bundle 1 goes to t0, then t1 and g0, and then t2. Bundle 2 has a date. Bundle 4 cancels bundle 3 just before its date.
/// At first t0 hears only t1, which is outside the stage.
fn fleet(faults: &str) -> Scenario {
    let toml = r#"
        name = "rollouts"
        duration_s = 9000
        contacts = "contacts.csv"
        devices = [{ kind = "truck", prefix = "t", count = 3 }, { kind = "truck", prefix = "g", count = 1, groups = ["x"] }]
        links.v2v = { rate_bps = 8000, mtu = 1000 }
        bundles = [
            { class = "c", file = "0" },
            { class = "c", file = "1", at_s = 100, stage = "5%", promotions = [{ at_s = 1000, stage = "50%, group:x" }, { at_s = 2000 }] },
            { class = "c", file = "2", at_s = 3000, not_before_s = 4000 },
            { class = "c", file = "3", at_s = 5000, not_before_s = 6005, stage = "50%" },
            { class = "c", file = "4", at_s = 6000, urgent = true },
        ]
    "#;
    scenario(
        &format!("{toml}faults = [{faults}]"),
        "0,9000,v2v,,issuer t1..t2 g0,\n0,500,v2v,,t0 t1,\n500,9000,v2v,,issuer t0,\n",
        100,
    )
}

/// A statement's versions are its time, and that plus 1 for a staged release.
fn record(scenario: &Scenario) -> Writer<'_> {
    let mut record = Writer::new(scenario);
    for (line, version) in record.lines.iter_mut().zip([0, 101, 3001, 5001, 6000]) {
        line["version"] = version.into();
    }
    for (version, bundle) in [(100, 0), (1000, 0), (3000, 1), (5000, 2)] {
        record.say(f64::from(version), "issuer", "general", bundle, version);
    }
    for (t, bundle, promotion, version) in
        [(1000.0, 1, Some(1), 1001), (2000.0, 1, Some(2), 2000), (4000.0, 2, None, 4000)]
    {
        record.say(t, "issuer", "promoted", bundle, version)["promotion"] = promotion.into();
    }
    record.totals("issuer", json!({}), 0);
    for (device, draw, joins) in [("t0", 499, 100), ("t1", 500, 1000), ("t2", 5000, 2000), ("g0", 9999, 1000)] {
        record.say(0.0, device, "drew", 0, 0)["draw"] = draw.into();
        record.started(0.0, device, &[0]);
        for (version, bundle) in [(100, 0), (1000, 0), (2000, 1), (3000, 1), (4000, 2), (5000, 2), (6000, 4)] {
            let (t, is_staged) = (f64::from(version), (joins..2000).contains(&version));
            record.say(t + 1.0, device, "learned", bundle, version);
            record.say(t + 8.0, device, "activated", bundle + usize::from(is_staged), version + u32::from(is_staged));
        }
        record.say(4000.25, device, "activated", 2, 3001);
        record.say(9000.0, device, "status", 4, 6000)["age_s"] = 3000.into();
        record.totals(device, json!({}), 0);
    }
    record.say(105.0, "t1", "carried", 1, 101);
    record.say(1500.0, "t2", "status", 0, 1000)["age_s"] = 500.into();
    record
}

impl Writer<'_> {
    fn say(&mut self, t: f64, device: &str, event: &str, bundle: usize, version: u32) -> &mut Value {
        let mut line = self.about(t, device, event, bundle);
        (line["bundle"], line["version"]) = (bundle.into(), version.into());
        self.lines.push(line);
        self.lines.last_mut().unwrap()
    }

    fn line(&mut self, device: &str, event: &str, version: u32) -> &mut Value {
        self.lines
            .iter_mut()
            .find(|it| it["device"] == device && it["event"] == event && it["version"] == version)
            .unwrap()
    }

    fn erase(&mut self, device: &str, event: &str, version: u32) {
        self.line(device, event, version)["event"] = "erased".into();
    }
}

type Doctoring = (fn(&mut Writer), &'static [Promise], &'static str);

/// Each change, the promises that it breaks, and a part of the complaint.
const DOCTORINGS: [Doctoring; 18] = [
    (|it| _ = it.say(200.0, "t1", "activated", 1, 101), &[Rollout], "only for 5%"),
    (|it| _ = it.say(200.0, "g0", "activated", 1, 101), &[Rollout], "only for 5%"),
    (|it| _ = it.say(1600.0, "t2", "activated", 1, 1001), &[Rollout], "only for 50%, group:x"),
    (
        |it| {
            let held = it.say(200.0, "t1", "erased", 1, 101).clone();
            it.say(200.0, "t1", "started", 1, 101)["active"] = json!({"c": held});
        },
        &[Rollout],
        "only for 5%",
    ),
    (|it| it.line("t0", "activated", 3001)["t"] = 3999.into(), &[Rollout], "before 4000"),
    (|it| it.line("t1", "activated", 1001)["t"] = 990.into(), &[Plausible, Rollout], "before 1000"),
    (|it| _ = it.say(6005.0, "t0", "activated", 3, 5001), &[Rollout], "had ended"),
    (
        |it| {
            it.say(6020.0, "t0", "activated", 3, 5001);
            it.line("t0", "learned", 6000)["t"] = 6006.into();
            it.line("t0", "activated", 6000)["t"] = 6030.into();
        },
        &[Superseded, Rollout],
        "had ended",
    ),
    (|it| _ = it.say(1002.0, "t0", "activated", 0, 1000), &[Rollout], "dropped out"),
    (|it| _ = it.say(6005.0, "issuer", "promoted", 2, 6005), &[Rollout], "brings back"),
    (|it| it.line("issuer", "promoted", 4000)["t"] = 3990.into(), &[Rollout], "to everyone too soon"),
    (|it| _ = it.say(1500.0, "issuer", "promoted", 1, 1500), &[Rollout], "to everyone too soon"),
    (|it| _ = it.say(3000.0, "issuer", "general", 0, 3000), &[Integrity, Rollout], "does not keep"),
    (
        |it| {
            it.lines.push(
                json!({"t": 1000, "device": "issuer", "event": "refused", "bundle": 1, "promotion": 1, "message": ""}),
            )
        },
        &[Rollout],
        "refused",
    ),
    (|it| it.erase("t2", "drew", 0), &[Record], "no draw"),
    (|it| it.erase("issuer", "promoted", 2000), &[Record, Integrity, Reach], "has no event"),
    (|it| it.erase("t0", "activated", 101), &[Reach], "missed 1 of 1"),
    (|it| it.line("t2", "status", 1000)["age_s"] = 400.into(), &[Status], "500 s old"),
];

#[test]
fn each_stage_is_scored_on_the_devices_that_it_adds_from_when_it_opens() {
    let scores = record(&fleet("")).judge();
    assert!(scores.ok, "{scores}");
    let rows = scores.releases.iter().map(|it| (it.bundle, it.scores["all"].eligible, it.scores["all"].c99.0.unwrap()));
    assert_eq!(Vec::from_iter(rows), [(1, 1, 3.0), (1, 2, 8.0), (1, 1, 8.0), (2, 4, 0.25), (4, 4, 8.0)]);
}

#[test]
fn each_breach_of_a_rollouts_terms_is_found() {
    let scenario = fleet("");
    for (change, expected, complaint) in DOCTORINGS {
        let mut record = record(&scenario);
        change(&mut record);
        let scores = record.judge();
        assert!(broken(&scores) == expected && scores.to_string().contains(complaint), "{complaint}: {scores}");
    }
}

/// Faults, and whether they excuse t0 for being 100 s early.
fn clock_faults() -> [(String, bool); 6] {
    let step = |device, at_s, by_s| {
        format!("{{ at_s = {at_s}, devices = '{device}', action = 'clock-step', by_s = {by_s} }},")
    };
    let stop = |action| format!("{{ at_s = 3500, devices = 't0', action = '{action}', for_s = 50 }}");
    [
        (step("t0", 3510, 100), false),
        (step("t0", 3510, 100) + &stop("power-loss"), true),
        (step("t0", 3510, 90) + &stop("power-loss"), false),
        (step("t0", 3400, 100) + &stop("power-loss"), false),
        (step("t0", 3510, 100) + &stop("pause"), false),
        (step("issuer", 3510, 100), true),
    ]
}

fn early_record(scenario: &Scenario) -> Writer<'_> {
    let mut record = record(scenario);
    record.line("t0", "activated", 3001)["t"] = 3900.into();
    record
}

#[test]
fn only_a_step_that_the_device_cannot_see_excuses_an_early_activation() {
    for (faults, is_excused) in clock_faults() {
        assert_eq!(!broken(&early_record(&fleet(&faults)).judge()).contains(&Rollout), is_excused, "{faults}");
    }
}

#[test]
#[ignore = "needs python3 with numpy"]
fn the_referee_agrees_on_doctored_records() {
    let agree = |scenario: &Scenario, record: Writer, name: String| {
        let [ours, theirs] = both_reports(scenario, &record.lines).1;
        assert_agree(&ours, &theirs, name);
    };
    let plain = fleet("");
    agree(&plain, record(&plain), "as it is".into());
    DOCTORINGS.par_iter().for_each(|(change, _, complaint)| {
        let mut record = record(&plain);
        change(&mut record);
        agree(&plain, record, (*complaint).into());
    });
    let mut faults = clock_faults().map(|(faults, _)| faults).to_vec();
    faults.push("{ at_s = 500, devices = 't0 issuer', action = 'wipe', for_s = 501 }".into());
    (0..70).into_par_iter().for_each(|seed| {
        let (mut rng, scenario) = (Rng::with_seed(seed as u64), fleet(&faults[seed % faults.len()]));
        let mut record = early_record(&scenario);
        for _ in 0..2 * (seed / faults.len()) {
            let line = rng.choice(&mut record.lines).unwrap();
            match rng.u8(..3) {
                0 => line["event"] = "erased".into(),
                1 => {
                    line["t"] = (line["t"].as_f64().unwrap() + f64::from(rng.i32(-900..900))).clamp(0.0, 9000.0).into()
                }
                _ if line["event"] == "activated" => line["device"] = rng.choice(["t0", "t1", "t2", "g0"]).into(),
                _ => {}
            }
        }
        agree(&scenario, record, format!("seed {seed}"));
    });
}
