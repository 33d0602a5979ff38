//! Open bugs, which the README's known issues describe. Each test is expected to fail, and only prints its verdict.

use std::io::Write;

use driftcast_lab::explore::explore;
use driftcast_lab::survey;

/// Writes past the test harness, which would hide the output of a test that passes.
fn expect_failure(name: &str, failure: Option<String>) {
    let verdict =
        failure.map_or("holds, though it is expected to fail".into(), |it| format!("fails as expected. {it}"));
    let _ = writeln!(std::io::stderr(), "{name}: {verdict}");
}

fn expect_explorer_failure(seed: u64) {
    let failure = explore(seed..seed + 1, 1, &|_, _| {}).pop().map(|(_, failure)| failure);
    assert!(failure.iter().all(|it| ["convergence", "pair"].contains(&it.kind.as_str())), "{failure:?}");
    expect_failure(&format!("explore --seed {seed}"), failure.map(|it| it.to_string()));
}

#[test]
fn liars_keep_a_small_release_from_a_slow_radio() {
    expect_explorer_failure(1_001_479);
}

#[test]
fn a_pair_is_slow_after_a_storm() {
    [9_200_625, 7_000_708, 7_000_704].into_iter().for_each(expect_explorer_failure);
}

#[test]
#[ignore = "takes minutes"]
fn a_liar_holds_up_a_yard_whose_radios_are_told_too_high_a_rate() {
    expect_failure("survey --seed 900942", survey::rate(900_942).unwrap().broken);
}
