//! A wire with a budget, whose peer is out of reach.

use super::line::*;
use super::{MINUTE, publish, stock};
use crate::rig::*;

/// Both ends have a budget, and have met. Then the wire loses everything.
fn cut_line(bytes_per_day: u64, seed: u64) -> (Line, Signer) {
    let mut signer = Signer::new(200, 0);
    let mut line = Line::new(&signer, seed, wire(500_000, 200), 160_000);
    stock(&mut line, &mut signer, 8);
    [GATEWAY, TRUCK].into_iter().for_each(|end| _ = line.meter(end, bytes_per_day));
    line.meet();
    line.run(MINUTE);
    line.loss = 1.0;
    (line, signer)
}

#[test]
fn a_day_of_silence_takes_under_a_quarter_of_the_budget_and_what_waited_comes_within_a_probe() {
    for (bytes_per_day, probe_s) in [(100_000, 400), (1_000_000, 40), (20_000_000, 15)] {
        let (mut line, mut signer) = cut_line(bytes_per_day, 1);
        let (before, all) =
            (line.sent_bytes, [true, false].map(|it| publish(&mut line, &mut signer, it.into(), 900, it)));
        line.run(24 * 60 * MINUTE);
        for end in [GATEWAY, TRUCK] {
            assert!(line.sent_bytes[end] - before[end] < bytes_per_day / 4, "{bytes_per_day}: {:?}", line.sent_bytes);
        }
        line.loss = 0.0;
        assert!(line.deliver(&all, probe_s * SECOND), "{bytes_per_day}");
    }
}

#[test]
fn a_peer_that_lacks_a_revocation_is_found_in_seconds_and_one_that_has_gone_is_paid_for_once() {
    for seed in 0..10 {
        let (mut line, mut signer) = cut_line(1_000_000, seed);
        let all = [publish(&mut line, &mut signer, 0, 100, true)];
        line.run((5 + 4 * seed) * MINUTE);
        line.loss = 0.0;
        assert!(line.deliver(&all, 10 * SECOND), "seed {seed}");
    }
    let (mut line, mut signer) = cut_line(1_000_000, 1);
    let before = line.sent_bytes[GATEWAY];
    for _hour in 0..24 {
        publish(&mut line, &mut signer, 0, 100, true);
        line.run(60 * MINUTE);
    }
    assert!(line.sent_bytes[GATEWAY] - before < 270_000, "{:?}", line.sent_bytes);
}

#[test]
fn word_that_the_path_is_back_ends_the_pause_at_once() {
    for seed in 0..5 {
        let (mut line, mut signer) = cut_line(100_000, seed);
        let all = [publish(&mut line, &mut signer, 0, 900, true)];
        line.run(30 * MINUTE);
        line.loss = 0.0;
        let gateway = &mut line.ends[GATEWAY];
        gateway.node.note_path_back(gateway.now, gateway.link);
        assert!(line.deliver(&all, 2 * SECOND), "seed {seed}");
    }
}

#[test]
fn a_spent_gateway_sends_few_symbols_after_its_peer_has_left() {
    let (mut line, mut signer) = cut_line(1_000_000, 1);
    line.spend(GATEWAY, 1_000_000);
    line.loss = 0.0;
    let all = [publish(&mut line, &mut signer, 0, 20_000, true)];
    line.config.rate_bps = 4_000;
    line.meet();
    assert!(!line.deliver(&all, 10 * SECOND));
    line.loss = 1.0;
    let before = line.sent_bytes[GATEWAY];
    line.run(5 * MINUTE);
    assert!(line.sent_bytes[GATEWAY] - before < 3_500, "{:?}", line.sent_bytes);
    line.loss = 0.0;
    assert!(line.deliver(&all, 5 * MINUTE));
}

#[test]
fn a_truck_with_half_of_a_revocation_looks_for_its_gateway_often_and_stays_under_a_quarter_of_its_budget() {
    for (apart_us, found_us) in [(5 * MINUTE, 20 * SECOND), (24 * 60 * MINUTE, 10 * MINUTE)] {
        let (mut line, mut signer) = cut_line(400_000, 1);
        [GATEWAY, TRUCK].into_iter().for_each(|end| line.spend(end, 400_000));
        line.loss = 0.0;
        line.run(SECOND);
        let all = [publish(&mut line, &mut signer, 0, 4_000, true)];
        assert!(!line.deliver(&all, SECOND / 2));
        line.loss = 1.0;
        let before = line.sent_bytes[TRUCK];
        line.run(apart_us);
        assert!(line.sent_bytes[TRUCK] - before < 100_000, "{:?}", line.sent_bytes);
        line.loss = 0.0;
        assert!(line.deliver(&all, found_us), "after {apart_us} us");
    }
}
