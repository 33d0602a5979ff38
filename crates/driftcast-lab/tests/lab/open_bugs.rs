//! Open bugs, which docs/known-issues.md describes. Each test is expected to fail, and only prints its verdict.

use std::io::Write;

use driftcast_lab::explore::explore;
use driftcast_lab::liar::{Arena, scripted};
use driftcast_lab::scenario::{Behaviour, HostileSpec};

/// Writes past the test harness, which would hide the output of a test that passes.
pub fn expect_failure(name: &str, failure: Option<String>) {
    let verdict =
        failure.map_or("holds, though it is expected to fail".into(), |it| format!("fails as expected. {it}"));
    let _ = writeln!(std::io::stderr(), "{name}: {verdict}");
}

#[test]
fn a_greedy_liar_keeps_a_patch_from_a_hidden_truck_for_a_pass() {
    let liar = HostileSpec { behaviour: Behaviour::Greedy, ..scripted(&[]) };
    for arena in [Arena::Edge, Arena::Door] {
        let worst_s = (0..4).map(|seed| arena.race(Some(&liar), seed).unwrap()).fold(0.0, f64::max);
        expect_failure(&format!("{arena:?}"), (worst_s > 3.0).then(|| format!("The patch took {worst_s:.1} s")));
    }
}

fn expect_explorer_failure(seed: u64, kind: &str) {
    let failure = explore(seed..seed + 1, 1, &|_, _| {}).pop().map(|(_, failure)| failure);
    assert!(failure.iter().all(|it| it.kind == kind), "{failure:?}");
    expect_failure(&format!("explore --seed {seed}"), failure.map(|it| it.to_string()));
}

#[test]
fn a_restored_device_waits_while_its_clock_and_the_issuers_are_a_day_slow() {
    expect_explorer_failure(31_000_128, "convergence");
}

#[test]
fn a_moment_of_full_disk_costs_a_contact_seconds() {
    expect_explorer_failure(12_000_016, "pair");
}
