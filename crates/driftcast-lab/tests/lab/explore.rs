//! The promises hold in random small fleets, and under every fault and hostile behaviour at once.

use driftcast_lab::explore::{describe, everything_at_once, explore};
use driftcast_lab::score;

#[test]
fn random_fleets_stay_safe_and_converge() {
    let failures = explore(0..120, 8, &|_, _| {});
    let report: Vec<_> = failures.iter().map(|(seed, failure)| describe(*seed, failure)).collect();
    assert!(report.is_empty(), "{}", report.join("\n"));
}

#[test]
fn random_fleets_with_rollouts_stay_safe_and_converge() {
    let failures = driftcast_lab::explore::rollouts(0..30, 8, &|_, _| {});
    assert!(failures.is_empty(), "explore --rollouts: {failures:?}");
}

#[test]
fn every_truck_catches_up_under_every_fault_and_behaviour_at_once() {
    let story = everything_at_once(1).run();
    let scores = score::judge(&story.scenario, story.events().iter().cloned().map(Ok)).unwrap().scores;
    assert!(scores.ok, "{scores}");
    for class in story.scenario.classes() {
        let last = story.scenario.bundles.iter().rposition(|bundle| bundle.class == class).unwrap();
        for truck in (0..=8).map(|number| format!("t{number}")) {
            assert!(
                story.active_bytes(&truck, class) == story.scenario.read_bundle(last).ok(),
                "{truck} lacks {class}"
            );
            assert!(story.totals(&truck).hostile_frames > 50_000);
        }
    }
}
