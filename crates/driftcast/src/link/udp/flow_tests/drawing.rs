//! A drawer on the paths on which a flow is tested. Its gateway answers each ask at once, and all in one burst.

use std::ops::Range;

use driftcast_core::Uptime;
use driftcast_core::draw::{Checklist, Drawer, Want};
use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::payload::Geometry;
use driftcast_core::wire::draw::Draw;
use driftcast_core::wire::{Part, SEAL_BYTES, parts};

use super::roads::{Model, Outcome, Road, Tcp, check_each, road, roads};

const WIRE: LinkConfig = LinkConfig { kind: LinkKind::Wire, rate_bps: 10_000_000_000, mtu: 1_400, frame_overhead: 28 };
/// Seven of these and their proof fill a frame.
const SYMBOL_BYTES: usize = 185;

enum Event {
    Asks(Vec<u8>),
    Symbols(Range<u32>),
}

/// Counts the bytes of whole frames as needed, as the tests of a flow do.
fn transfer(road: Road, needed_bytes: usize, seed: u64) -> Outcome {
    let symbols = (needed_bytes / 200) as u32;
    let (blocks, len) = (symbols.div_ceil(1_024), u64::from(symbols) * SYMBOL_BYTES as u64);
    let block_symbols = symbols.div_ceil(blocks);
    let geometry = Geometry { len, symbol_size: SYMBOL_BYTES, blocks, block_symbols, block_height: 14 };
    let (mut model, mut lack) = (Model::new(road, seed), Checklist::new(geometry, block_symbols));
    let (mut drawer, mut cost_bytes, mut got) = (Drawer::new(Uptime(0), WIRE, Some(road.rtt_ms * 1_000)), 0, 0);
    drawer.stir(false);
    while !lack.is_done() {
        let (now, event_at, mut frame) = (Uptime(model.now_us), model.next_at(), Vec::new());
        if event_at.is_some_and(|at| at <= now) {
            match model.take() {
                Some(Event::Asks(frame)) => {
                    let Some(Part::Draw(Draw::Ask(ask))) = parts(&frame).next() else { panic!("no ask") };
                    for run in ask.runs.iter().map(|run| run.leaves()) {
                        for leaves in run.clone().step_by(7).map(|first| first..run.end.min(first + 7)) {
                            (2 * got > symbols).then(|| model.note_wait());
                            let len = 105 + leaves.len() * SYMBOL_BYTES;
                            cost_bytes += model.send(Event::Symbols(leaves), len, true);
                        }
                    }
                }
                Some(Event::Symbols(leaves)) => {
                    got += lack.note(leaves.clone());
                    drawer.hear_symbols(now, [0; 2], leaves);
                }
                None => {}
            }
        } else if drawer.poll_at().is_some_and(|at| at <= now) {
            let want = Want { tag: [0; 4], lack: &lack, is_urgent: false, most_bytes: u64::MAX, elsewhere: Vec::new() };
            if drawer.poll(now, &[want], &mut frame).is_some() {
                let len = frame.len() + SEAL_BYTES;
                cost_bytes += model.send(Event::Asks(frame), len, false);
            }
        } else {
            model.now_us = drawer.poll_at().into_iter().chain(event_at).min().expect("the drawer is stuck").0;
        }
    }
    model.outcome(road, needed_bytes, cost_bytes, WIRE.mtu)
}

fn check(roads: impl IntoIterator<Item = (Road, usize)>, holds: impl Fn(&Road, &Outcome) -> bool) {
    check_each(transfer, roads, holds);
}

#[test]
fn a_drawer_fills_any_path_and_wastes_little() {
    check(roads(), |_, outcome| outcome.cost < 1.3 && outcome.slowdown < 3.0);
}

#[test]
fn random_loss_and_jitter_do_not_stall_it_or_raise_its_cost() {
    let cellular = [(road(2_000_000, 70, 100_000), 2_000_000), (road(20_000_000, 350, 1_000_000), 8_000_000)];
    let lossy = |loss| cellular.map(|(road, len)| (Road { loss, jitter_ms: road.rtt_ms / 5, ..road }, len));
    check([0.02, 0.1].into_iter().flat_map(lossy), |road, outcome| {
        // Reno's rate, by the formula of Mathis and others.
        let reno_bps = 1.22 / road.loss.sqrt() * 1_500.0 * 8e3 / road.rtt_ms as f64;
        outcome.cost < 1.3 && outcome.slowdown < (road.rate_bps as f64 / reno_bps / 2.0).max(3.0)
    });
}

#[test]
fn a_gateway_that_is_busy_for_a_moment_does_not_slow_the_whole_transfer() {
    let busy = |from_us| (Road { busy_us: (from_us, from_us + 5_000), ..road(1_000_000_000, 1, 200_000) }, 30_000_000);
    check((500..2_000).step_by(500).map(busy), |_, outcome| outcome.cost < 1.3 && outcome.slowdown < 2.5);
}

#[test]
fn a_policer_that_delays_nothing_is_found_by_its_loss() {
    let policed = [(64_000, 300, 10_000), (2_000_000, 60, 100_000), (20_000_000, 40, 200_000)];
    let policed = policed.map(|(rate, rtt, burst)| (Road { is_policer: true, ..road(rate, rtt, burst) }, 4_000_000));
    check(policed, |_, outcome| outcome.cost < 1.3 && outcome.slowdown < 2.0);
}

#[test]
fn a_deep_queue_is_kept_short() {
    let deep = [4_000, 64_000, 2_000_000, 50_000_000].map(|rate| (road(rate, 50, 10_000_000), 8_000_000));
    check(deep, |road, outcome| outcome.queue_ms < 60.0 + 4.0 * 1_428.0 * 8e3 / road.rate_bps as f64);
}

/// Bursts meet a full queue more often than TCP's evenly spaced packets do, so a drawer gets the smaller share of a long one.
#[test]
fn tcp_keeps_a_quarter_of_the_path_and_leaves_a_tenth() {
    let rivals = [false, true].map(|is_cubic| Some(Tcp { is_cubic, starts_s: 0 }));
    let paths = [
        (2_000_000, 1, 30_000),
        (2_000_000, 60, 8_000),
        (2_000_000, 60, 100_000),
        (10_000_000, 40, 30_000),
        (10_000_000, 40, 250_000),
        (10_000_000, 200, 60_000),
    ];
    let beside = |tcp| paths.map(|(rate, rtt, queue)| (Road { tcp, ..road(rate, rtt, queue) }, rate as usize * 2));
    check(rivals.into_iter().flat_map(beside), |_, outcome| {
        (0.25..0.9).contains(&outcome.tcp_share) && outcome.cost < 1.35
    });
}

#[test]
fn frames_that_overtake_each_other_are_not_taken_for_lost() {
    for (rate, rtt, queue) in [(64_000, 600, 10_000), (2_000_000, 40, 30_000), (10_000_000, 20, 125_000)] {
        for spread_ms in [rtt / 10, rtt / 3] {
            let len = (rate as usize / 2).max(1_000_000);
            let in_order_s = transfer(road(rate, rtt + spread_ms, queue), len, 0).seconds;
            let scattered = Road { scatter_ms: spread_ms, jitter_ms: spread_ms, ..road(rate, rtt, queue) };
            check([(scattered, len)], |_, outcome| outcome.cost < 1.3 && outcome.seconds < 1.5 * in_order_s);
        }
    }
}

#[test]
fn a_drawer_follows_a_path_whose_rate_or_round_trip_changes() {
    let paths = [(10_000_000, 40), (10_000_000, 600), (2_000_000, 300)];
    let changes = paths.into_iter().flat_map(|before| paths.map(|after| (before, after))).filter(|(a, b)| a != b);
    let changing = changes.map(|(before, after)| {
        let len = (before.0 * 4 + after.0 * 30) as usize / 8;
        (Road { change: Some((4, after.0, after.1)), ..road(before.0, before.1, 10_000_000) }, len)
    });
    check(changing, |road, outcome| {
        outcome.cost < 1.3 && outcome.slowdown < 2.0 && outcome.queue_ms < 50.0 + road.change.unwrap().2 as f64
    });
}
