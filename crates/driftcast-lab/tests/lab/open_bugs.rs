//! Open bugs, which docs/known-issues.md describes. Each test is expected to fail, and only prints its verdict.

use std::io::Write;

use driftcast_lab::explore::explore;
use driftcast_lab::liar::{Arena, scripted};
use driftcast_lab::scenario::{Behaviour, HostileSpec, LinkSpec};
use driftcast_lab::sim::Rig;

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

/// Whether four revocations of 1.5 KB cross a slow radio in ten minutes of short contacts, once the holder's budget is spent.
fn cross_in_short_contacts(seed: u64) -> bool {
    let mut rig = Rig::seeded(seed).trucks(1);
    let radio = LinkSpec {
        rate_bps: 8_800,
        mtu: 200,
        frame_overhead: 28,
        loss: 0.0,
        shared: Some(true),
        budget_bytes_per_day: Some(400_000),
        ..rig.spec.links["v2v"].clone()
    };
    rig.spec.links.insert("v2v".into(), radio);
    rig.spec.stamp_bits = Some(6);
    let classes = Vec::from_iter((0..64).map(|number| format!("zone{number}")));
    let firsts = Vec::from_iter(classes.iter().map(|class| rig.preinstall(class, 100)));
    rig.publish(&classes[0], 100_000);
    rig.meet("issuer t0", 300.0);
    let revoked = &classes[1..=4];
    for (class, first) in revoked.iter().zip(&firsts[1..]) {
        let bytes = [first.clone(), rig.noise(1_500)].concat();
        rig.publish_bytes(class, bytes.into(), true);
    }
    let mut gaps = fastrand::Rng::with_seed(seed);
    for _ in 0..286 {
        rig.wait(gaps.u8(1..=20).into());
        rig.meet("issuer t0", 2.1);
    }
    let story = rig.run();
    revoked.iter().all(|class| story.active_bytes("t0", class).is_some_and(|bytes| bytes.len() == 1_600))
}

#[test]
fn contacts_of_two_seconds_empty_a_spent_radios_reserve() {
    // These two fail among the first eight seeds, and each takes seconds to run.
    let missed = [3, 5].into_iter().find(|seed| !cross_in_short_contacts(*seed));
    expect_failure("contacts of 2.1 s", missed.map(|seed| format!("Seed {seed} missed a revocation")));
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
