//! A flow on a modelled path: alone, and beside a TCP flow.

mod drawing;
mod roads;

use std::collections::VecDeque;

use driftcast_core::Uptime;

use self::roads::{Model, Outcome, Road, TCP_PACKET_BYTES, Tcp, check_each, road, roads};
use super::flow::Flow;
use crate::link::control::{Control, FRAME_BYTES};

enum Event {
    Frame(usize),
    Control(Control),
}

/// Returns the bytes that it cost.
fn send(model: &mut Model<Event>, event: Event) -> usize {
    let (len, is_forward) = match event {
        Event::Frame(len) => (len, true),
        Event::Control(Control::Poll { padded_to, .. }) => (padded_to.max(FRAME_BYTES), true),
        Event::Control(_) => (FRAME_BYTES, false),
    };
    model.send(event, len, is_forward)
}

/// Sends as the node does: what is still needed, less what may be on its way.
fn transfer(road: Road, needed_bytes: usize, seed: u64) -> Outcome {
    let mut model = Model::new(road, seed);
    let mut sender = Flow::new(Uptime(0), 1_400, Some(road.rtt_ms * 1_000), seed);
    let mut receiver = Flow::new(Uptime(0), 1_400, None, 0);
    let (mut cost_bytes, mut got_bytes, mut on_its_way) = (0, 0, 0);
    while got_bytes < needed_bytes {
        let (now, event_at) = (Uptime(model.now_us), model.next_at());
        let frame_at = sender.ready_at().filter(|_| got_bytes + on_its_way < needed_bytes);
        let timeout_at = sender.timeout_at(60_000_000);
        if event_at.is_some_and(|at| at <= now) {
            match model.take() {
                Some(Event::Frame(len)) => {
                    receiver.receive(len);
                    (got_bytes, on_its_way) = (got_bytes + len, on_its_way - len);
                }
                Some(Event::Control(Control::Poll { id, .. })) => {
                    cost_bytes += send(&mut model, Event::Control(receiver.report(id)))
                }
                Some(Event::Control(Control::Report { id, received_bytes })) => {
                    _ = sender.take_report(now, id, received_bytes)
                }
                Some(Event::Control(_)) => unreachable!(),
                None => {}
            }
        } else if frame_at.is_some_and(|at| at <= now) {
            let (len, planned) = (sender.path().mtu.unwrap(), model.serial);
            if 2 * got_bytes > needed_bytes {
                model.note_wait();
            }
            cost_bytes += send(&mut model, Event::Frame(len));
            on_its_way += if model.serial > planned { len } else { 0 };
            cost_bytes += sender.send(now, len, 1).map_or(0, |poll| send(&mut model, Event::Control(poll)));
        } else if timeout_at.is_some_and(|at| at <= now) {
            cost_bytes += send(&mut model, Event::Control(sender.time_out(now)));
        } else {
            model.now_us = [frame_at, timeout_at, event_at].into_iter().flatten().min().expect("the flow is stuck").0;
        }
    }
    model.outcome(road, needed_bytes, cost_bytes, sender.path().mtu.unwrap())
}

fn check(roads: impl IntoIterator<Item = (Road, usize)>, holds: impl Fn(&Road, &Outcome) -> bool) {
    check_each(transfer, roads, holds);
}

#[test]
fn a_flow_fills_any_path_and_wastes_little() {
    check(roads(), |_, outcome| outcome.cost < 1.3 && outcome.slowdown < 2.5 && outcome.frame_bytes == 1_400);
}

#[test]
fn short_transfers_waste_little_too() {
    check(roads().into_iter().flat_map(|(road, len)| [(road, len / 4), (road, len / 16)]), |_, outcome| {
        outcome.cost < 1.3
    });
}

#[test]
fn random_loss_and_jitter_are_not_taken_for_congestion() {
    let lossy = |loss| roads().map(|(road, len)| (Road { loss, jitter_ms: road.rtt_ms / 5, ..road }, len));
    check([0.01, 0.1, 0.25].into_iter().flat_map(lossy), |road, outcome| {
        // Reno's rate, by the formula of Mathis and others.
        let reno_bps = 1.22 / road.loss.sqrt() * TCP_PACKET_BYTES as f64 * 8e3 / road.rtt_ms as f64;
        outcome.cost < 1.3 && outcome.slowdown < (road.rate_bps as f64 / reno_bps / 4.0).max(5.0)
    });
}

#[test]
fn a_receiver_that_is_busy_for_a_moment_does_not_slow_the_whole_transfer() {
    let busy = |from_us| (Road { busy_us: (from_us, from_us + 5_000), ..road(1_000_000_000, 1, 200_000) }, 30_000_000);
    check((500..2_000).step_by(50).map(busy), |_, outcome| outcome.cost < 1.3 && outcome.slowdown < 2.5);
}

#[test]
fn a_patch_crosses_a_path_that_loses_most_frames_at_over_2_kbit_s() {
    let faded = [0.5, 0.6].map(|loss| (Road { loss, ..road(200_000, 100, 30_000) }, 100_000));
    check(faded, |road, outcome| outcome.slowdown < road.rate_bps as f64 / 2_000.0);
}

#[test]
fn a_policer_that_delays_nothing_is_found_by_its_loss() {
    let policed = [(64_000, 300, 10_000), (2_000_000, 1, 30_000), (2_000_000, 60, 100_000), (20_000_000, 40, 200_000)];
    let policed = policed.map(|(rate, rtt, burst)| (Road { is_policer: true, ..road(rate, rtt, burst) }, 4_000_000));
    check(policed, |_, outcome| outcome.cost < 1.3 && outcome.slowdown < 2.0);
}

#[test]
fn a_deep_queue_is_kept_short() {
    let deep = [4_000, 64_000, 2_000_000, 50_000_000].map(|rate| (road(rate, 50, 10_000_000), 8_000_000));
    check(deep, |road, outcome| outcome.queue_ms < 60.0 + 4.0 * 1_428.0 * 8e3 / road.rate_bps as f64);
}

#[test]
fn tcp_keeps_a_third_of_the_path() {
    let shared = [
        (64_000, 300, 15_000),
        (2_000_000, 1, 30_000),
        (2_000_000, 60, 8_000),
        (2_000_000, 60, 300_000),
        (10_000_000, 40, 30_000),
        (10_000_000, 200, 60_000),
        (100_000_000, 10, 60_000),
    ];
    let tcp = Some(Tcp { is_cubic: false, starts_s: 0 });
    let shared =
        shared.map(|(rate, rtt, queue)| (Road { tcp, ..road(rate, rtt, queue) }, (rate as usize * 2).max(1_000_000)));
    check(shared, |_, outcome| outcome.tcp_share > 1.0 / 3.0 && outcome.cost < 1.3);
}

#[test]
fn a_flow_gets_its_share_of_a_queue_that_tcp_keeps_long() {
    let rivals = [(false, 0), (true, 0), (true, 3)].map(|(is_cubic, starts_s)| Some(Tcp { is_cubic, starts_s }));
    let paths = [
        (2_000_000, 1, 30_000),
        (2_000_000, 60, 100_000),
        (2_000_000, 1, 300_000),
        (10_000_000, 40, 250_000),
        (50_000_000, 20, 1_000_000),
    ];
    let beside = |tcp| paths.map(|(rate, rtt, queue)| (Road { tcp, ..road(rate, rtt, queue) }, rate as usize * 4));
    check(rivals.into_iter().flat_map(beside), |road, outcome| {
        // With over a second of queue, the whole transfer lasts few of CUBIC's cycles.
        let most = if road.queue_bytes * 8 > road.rate_bps { 0.9 } else { 0.75 };
        (1.0 / 3.0..most).contains(&outcome.tcp_share) && outcome.cost < 1.3
    });
}

#[test]
fn frames_that_overtake_each_other_are_not_taken_for_lost() {
    // Each path's queue holds a round trip's frames, since reordering bunches them.
    let paths =
        [(64_000, 600, 10_000), (2_000_000, 40, 30_000), (10_000_000, 20, 125_000), (200_000_000, 30, 1_500_000)];
    for (rate, rtt, queue) in paths {
        for spread_ms in [rtt / 10, rtt / 3, rtt] {
            let len = (rate as usize / 2).max(1_000_000);
            let in_order_s = transfer(road(rate, rtt + spread_ms, queue), len, 0).seconds;
            let scattered = Road { scatter_ms: spread_ms, jitter_ms: spread_ms, ..road(rate, rtt, queue) };
            check([(scattered, len)], |_, outcome| {
                outcome.cost < 1.3 && outcome.seconds < 1.5 * in_order_s && outcome.frame_bytes == 1_400
            });
        }
    }
}

#[test]
fn a_flow_follows_a_path_whose_rate_or_round_trip_changes() {
    let paths =
        [(10_000_000, 40), (10_000_000, 100), (10_000_000, 600), (2_000_000, 40), (2_000_000, 300), (40_000_000, 20)];
    let changes = paths.into_iter().flat_map(|before| paths.map(|after| (before, after))).filter(|(a, b)| a != b);
    let changing = |queue| {
        changes.clone().map(move |(before, after)| {
            let len = (before.0 * 4 + after.0 * 30) as usize / 8;
            (Road { change: Some((4, after.0, after.1)), ..road(before.0, before.1, queue) }, len)
        })
    };
    check([150_000, 10_000_000].into_iter().flat_map(changing), |road, outcome| {
        outcome.cost < 1.3 && outcome.slowdown < 2.0 && outcome.queue_ms < 50.0 + road.change.unwrap().2 as f64
    });
}

#[test]
fn frames_shrink_to_fit_a_silent_narrow_hop_and_not_for_an_outage() {
    for (mtu, fits) in [(1_252, 1_232), (1_000, 976), (548, 548), (300, 200)] {
        let narrow = [0.0, 0.1].map(|loss| (Road { mtu, loss, ..road(2_000_000, 60, 30_000) }, 2_000_000));
        check(narrow, |_, outcome| outcome.frame_bytes == fits && outcome.cost < 1.4 && outcome.slowdown < 3.0);
    }
    let broken = Road { outage_s: (2, 5), ..road(2_000_000, 60, 30_000) };
    check([(broken, 2_000_000)], |_, outcome| outcome.frame_bytes == 1_400 && outcome.slowdown < 2.0);
}

#[test]
fn a_receiver_soon_forgets_one_late_answer() {
    let mut flow = Flow::new(Uptime(0), 1_400, Some(500_000), 0);
    (0..20).for_each(|_| flow.receive(1_400));
    let Some(Control::Poll { id, .. }) = flow.send(Uptime(0), 80, 1) else { panic!("its request drew no poll") };
    assert!(flow.take_report(Uptime(1_000), id, 108));
    assert_eq!(flow.path().round_trip_us, Some(2_000));
}

#[test]
fn a_transfer_after_a_long_pause_starts_with_a_whole_window() {
    let (mut flow, later) = (Flow::new(Uptime(0), 1_400, Some(600_000), 0), Uptime(3_600_000_000));
    assert_eq!(flow.send(Uptime(0), 80, 1), None);
    assert_eq!(flow.send(later, 200, 1), None, "a short frame is not worth a poll");
    let frames = std::iter::from_fn(|| flow.ready_at().map(|_| flow.send(later, 1_400, 1))).count();
    assert_eq!(frames, 10);
}

#[test]
fn a_transfer_goes_on_at_its_pace_after_either_host_was_paused() {
    let roads = [road(2_000_000, 40, 30_000), road(20_000_000, 1, 200_000), road(10_000_000, 600, 750_000)];
    for (road, pause_s) in roads.into_iter().flat_map(|road| [(road, 10), (road, 30), (road, 90)]) {
        let unpaused_s = transfer(road, 8_000_000, 0).seconds;
        let paused = |from_us| (Road { busy_us: (from_us, from_us + pause_s * 1_000_000), ..road }, 8_000_000);
        check([100_000, 1_000_000, 3_000_000].map(paused), |_, outcome| {
            outcome.seconds < pause_s as f64 + 1.5 * unpaused_s + 1.0
        });
    }
}

#[test]
fn a_receiver_that_restarts_between_transfers_does_not_slow_the_next() {
    for mtu in [200, 1_400] {
        let (mut sender, mut now) = (Flow::new(Uptime(0), mtu, Some(1_000), 0), Uptime(0));
        // A first long transfer opens the window beyond what each later run of the receiver counts.
        for frames in [1_000, 100, 100, 100] {
            let (mut receiver, began) = (Flow::new(now, mtu, None, 0), now + 5_000_000);
            let mut reports = VecDeque::new();
            now = began;
            for _ in 0..frames {
                while let Some((at, Control::Report { id, received_bytes })) =
                    reports.pop_front_if(|(at, _)| sender.ready_at().is_none_or(|ready_at| *at <= ready_at.max(now)))
                {
                    now = now.max(at);
                    sender.take_report(now, id, received_bytes);
                }
                now = now.max(sender.ready_at().unwrap());
                receiver.receive(mtu);
                if let Some(Control::Poll { id, .. }) = sender.send(now, mtu, 1) {
                    reports.push_back((now + 1_000, receiver.report(id)));
                }
            }
            assert!(now.since(began) < 20_000, "{frames} frames of {mtu} bytes took {} us", now.since(began));
        }
    }
}

#[test]
fn a_report_that_waited_out_a_sleep_is_checked_again_soon_if_the_first_check_is_lost() {
    let (mut flow, woken) = (Flow::new(Uptime(0), 1_400, Some(200_000), 1), Uptime(300_000_000));
    let Control::Poll { id, .. } = flow.poll(Uptime(0)) else { panic!("it is a poll") };
    assert!(flow.take_report(woken, id, 0));
    assert_eq!(flow.timeout_at(50_000_000), Some(woken));
    flow.poll(woken);
    assert_eq!(flow.timeout_at(50_000_000), Some(woken + 3_000_000));
}

#[test]
fn a_burst_is_what_the_pace_and_the_window_have_left_to_a_sender_that_is_behind() {
    let mut flow = Flow::new(Uptime(0), 1_400, Some(50_000), 1);
    assert_eq!([false, true].map(|is_behind| flow.burst_frames(Uptime(0), is_behind)), [1, 10]);
    let Some(Control::Poll { id, .. }) = flow.send(Uptime(0), 1_400, 10) else { panic!("a whole window drew no poll") };
    assert_eq!(flow.ready_at(), None);
    flow.take_report(Uptime(50_000), id, 14_280);
    // The window is now 30 frames, paced at 1.8 a millisecond. The wait for the report has earned none of them.
    assert_eq!([50_000, 60_000, 90_000].map(|now| flow.burst_frames(Uptime(now), true)), [4, 22, 30]);
    flow.send(Uptime(60_000), 1_400, 22);
    assert!(flow.ready_at() > Some(Uptime(60_000)));
}

#[test]
fn frames_that_vanish_shrink_even_if_they_were_never_full() {
    for (len, expected) in [(1_300, 1_232), (1_100, 976), (700, 548), (300, 1_400)] {
        let mut flow = Flow::new(Uptime(0), 1_400, Some(1_000), 1);
        for now in (1..=10).map(|second| Uptime(second * 1_000_000)) {
            let poll = flow.send(now, len, 1).unwrap_or_else(|| flow.poll(now));
            let Control::Poll { id, .. } = poll else { panic!("it is no poll") };
            flow.take_report(now + 1_000, id, 0);
        }
        assert_eq!(flow.frame_bytes(), expected, "{len}");
    }
}
