//! A simulated run with a list, and the same record with one mistake after another.

use serde_json::{Value, json};

use crate::scenario::{Action, Behaviour, Scenario};
use crate::score::tests::{assert_agree, both_reports, broken};
use crate::score::{Promise, judge};
use crate::sim::Rig;

/// The probes are early, late, again, twice, twice, gone, kept, old, b and the stranger.
const CHANGES: &str = "at_s,action,pace,ids,seen_s
-86400,add,urgent,early,
10,add,urgent,late,
20,add,routine,again,
25,add,urgent,twice,
26,remove,urgent,twice,24
30,remove,urgent,again gone,
39.9,add,routine,kept,
100,add,bulk,x y old,
";

fn story() -> (Scenario, Vec<Value>) {
    let mut rig = Rig::seeded(1).trucks(4).hostile("t3", Behaviour::Replay, Some(2));
    rig.spec.stamp_bits = Some(4);
    rig.list("cards", "gone old b", CHANGES);
    rig.begin_meeting("v2v", "issuer t0 t1 t3", 800.0);
    rig.wait(40.0);
    rig.power_loss("issuer t0");
    rig.fault("t1", Action::Wipe, 1.0);
    rig.wait(108.0);
    rig.meet("t0 t2", 650.0);
    (rig.scenario(), rig.run().events().iter().map(|event| json!(event)).collect())
}

/// Each record, with the promise that it breaks.
fn records(right: &[Value]) -> Vec<(Option<Promise>, Vec<Value>)> {
    let is_look = |line: &&mut Value| line["event"] == "answered" && line["device"] == "t2";
    let with_last = |change: &dyn Fn(&mut Value)| {
        let mut lines = right.to_vec();
        change(lines.iter_mut().rfind(is_look).unwrap());
        lines
    };
    let answers = |answers: &'static str| with_last(&move |line| line["answers"] = answers.into());
    let first = right.iter().find(|line| line["event"] == "answered" && line["device"] == "t2").unwrap();
    let mut stale = right.to_vec();
    stale.push(first.clone());
    (stale[right.len()]["t"], stale[right.len()]["confirmed_age_s"]) = (140.0.into(), 1.0.into());
    let mut deaf = stale.clone();
    let heard = right.iter().filter_map(|line| line["heard_urgent"].as_u64()).max();
    (deaf[right.len()]["confirmed_age_s"], deaf[right.len()]["heard_urgent"]) = (Value::Null, heard.into());
    let mut back = stale.clone();
    (back[right.len()]["t"], back[right.len()]["confirmed_age_s"]) = (799.0.into(), Value::Null);
    let mut late = right.to_vec();
    late.iter_mut().filter(is_look).for_each(|line| {
        line["t"] = if line["t"] == 0.0 { 0.0 } else { 790.0_f64.max(line["t"].as_f64().unwrap()) }.into();
    });
    vec![
        (None, answers("LLCLLCLLLC")),
        (Some(Promise::Answers), answers("LLCLLCCLLC")),
        (Some(Promise::Answers), answers("LLCLLC?LLC")),
        (Some(Promise::Answers), answers("LLCCCCLLLC")),
        (Some(Promise::Answers), answers("LLCLLLLLLC")),
        (Some(Promise::Answers), stale),
        (Some(Promise::Answers), deaf),
        (Some(Promise::Monotonic), back),
        (Some(Promise::Reach), late),
        (Some(Promise::Integrity), with_last(&|line| line["parts"][0]["sha256"] = "00".repeat(32).into())),
        (Some(Promise::Durable), with_last(&|line| line["parts"][0] = Value::Null)),
        (Some(Promise::Record), with_last(&|line| line["answers"] = "L".into())),
    ]
}

#[test]
fn a_run_with_faults_and_a_liar_passes_and_each_mistake_is_noticed() {
    let (scenario, right) = story();
    assert_eq!(records(&right)[0].1, right);
    for (number, (promise, lines)) in records(&right).into_iter().enumerate() {
        let scores = judge(&scenario, lines.into_iter().map(|line| Ok(serde_json::from_value(line)?))).unwrap().scores;
        let is_right = promise.map_or(scores.ok, |promise| broken(&scores).contains(&promise));
        assert!(is_right && scores.lists[0].scores["all"].eligible == 9, "record {number}: {scores}");
    }
}

#[test]
#[ignore = "needs python3 with numpy"]
fn the_referee_agrees_about_lists() {
    let (scenario, right) = story();
    for (number, (_, lines)) in records(&right).iter().enumerate() {
        let (_, [ours, theirs]) = both_reports(&scenario, lines);
        assert_agree(&ours, &theirs, format!("record {number}"));
    }
}
