//! A flow on a modelled path, from 4 kbit/s to 1 Gbit/s: alone, and beside a TCP flow.

use std::collections::{BTreeMap, VecDeque};

use driftcast_core::Uptime;

use super::flow::Flow;
use crate::link::control::{Control, FRAME_BYTES};

const HEADER_BYTES: usize = 28;
const TCP_PACKET_BYTES: usize = 1_500;

#[derive(Clone, Copy, Debug)]
struct Road {
    rate_bps: u64,
    rtt_ms: u64,
    queue_bytes: u64,
    /// The queue is a token bucket: it drops what is over the rate, and delays nothing.
    is_policer: bool,
    /// In each direction.
    loss: f64,
    /// On the way back, where it disturbs every measurement and reorders no frames.
    jitter_ms: u64,
    /// Larger frames vanish.
    mtu: usize,
    /// Nothing gets through between these seconds.
    outage_s: (u64, u64),
    /// The receiver answers nothing between these microseconds, and then catches up.
    busy_us: (u64, u64),
    /// Each frame is up to this much longer on its way there, so that frames overtake each other.
    scatter_ms: u64,
    /// From this second on, the path has this rate and round trip.
    change: Option<(u64, u64, u64)>,
    tcp: Option<Tcp>,
}

/// A TCP flow that shares the path.
#[derive(Clone, Copy, Debug)]
struct Tcp {
    /// Otherwise it is Reno.
    is_cubic: bool,
    /// At 0, it has been running for a while.
    starts_s: u64,
}

fn road(rate_bps: u64, rtt_ms: u64, queue_bytes: u64) -> Road {
    Road {
        rate_bps,
        rtt_ms,
        queue_bytes,
        is_policer: false,
        loss: 0.0,
        jitter_ms: 0,
        mtu: 1_400,
        outage_s: (0, 0),
        busy_us: (0, 0),
        scatter_ms: 0,
        change: None,
        tcp: None,
    }
}

enum Event {
    Frame(usize),
    Control(Control),
    /// TCP learns of a packet that it sent at this time, and whether it arrived.
    Tcp(u64, bool),
}

#[derive(Debug, Default)]
struct Outcome {
    /// The bytes sent both ways, over the bytes needed and what the path loses of them by itself.
    cost: f64,
    /// The time taken, over the time at the path's rate plus one round trip.
    slowdown: f64,
    seconds: f64,
    /// Of the path's rate, since TCP began.
    tcp_share: f64,
    /// The mean wait in the queue, in the transfer's second half.
    queue_ms: f64,
    frame_bytes: usize,
}

/// The path, and a TCP flow that may share it.
struct Model {
    road: Road,
    dice: fastrand::Rng,
    now_us: u64,
    free_at_us: f64,
    events: BTreeMap<(u64, u64), Event>,
    serial: u64,
    tcp_window: f64,
    tcp_in_flight: f64,
    tcp_cut_at_us: u64,
    /// The window before the last cut. It is zero in slow start.
    tcp_peak: f64,
}

impl Model {
    /// When a packet that is sent now arrives.
    fn cross(&mut self, bytes: usize, is_forward: bool) -> Option<u64> {
        if let Some((_, rate_bps, rtt_ms)) = self.road.change.take_if(|(at_s, ..)| *at_s * 1_000_000 <= self.now_us) {
            self.road = Road { rate_bps, rtt_ms, ..self.road };
        }
        let (road, now_us) = (self.road, self.now_us as f64);
        let mut leaves_us = now_us;
        if is_forward {
            let airtime_us = |bytes: f64| bytes * 8e6 / road.rate_bps as f64;
            let done_us = self.free_at_us.max(now_us) + airtime_us(bytes as f64);
            self.free_at_us =
                Some(done_us).filter(|done_us| done_us - now_us <= airtime_us(road.queue_bytes as f64))?;
            leaves_us = if road.is_policer { now_us } else { done_us };
        } else if (road.busy_us.0..road.busy_us.1).contains(&self.now_us) {
            leaves_us = road.busy_us.1 as f64;
        }
        let is_out = (road.outage_s.0..road.outage_s.1).contains(&(self.now_us / 1_000_000));
        let jitter_us = match (is_forward, road.scatter_ms) {
            (true, 0) => 0,
            (true, most_ms) => self.dice.u64(..=most_ms * 1_000),
            (false, _) => self.dice.u64(..=road.jitter_ms * 1_000),
        };
        (self.dice.f64() >= road.loss && !is_out).then_some(leaves_us as u64 + road.rtt_ms * 500 + jitter_us)
    }

    fn plan(&mut self, at_us: u64, event: Event) {
        self.serial += 1;
        self.events.insert((at_us, self.serial), event);
    }

    /// Returns the bytes that it cost.
    fn send(&mut self, event: Event) -> usize {
        let (len, is_forward) = match event {
            Event::Frame(len) => (len, true),
            Event::Control(Control::Poll { padded_to, .. }) => (padded_to.max(FRAME_BYTES), true),
            _ => (FRAME_BYTES, false),
        };
        if len <= self.road.mtu
            && let Some(at_us) = self.cross(len + HEADER_BYTES, is_forward)
        {
            self.plan(at_us, event);
        }
        len + HEADER_BYTES
    }

    fn run_tcp(&mut self) {
        while self.road.tcp.is_some_and(|tcp| tcp.starts_s * 1_000_000 <= self.now_us)
            && self.tcp_in_flight < self.tcp_window.floor()
        {
            self.tcp_in_flight += 1.0;
            let arrival_us = self.cross(TCP_PACKET_BYTES, true);
            let lost_us = self.free_at_us as u64 + self.road.rtt_ms * 500;
            // A little noise keeps a drop-tail queue from locking one flow out by its phase.
            let back_us =
                self.road.rtt_ms * 500 + self.dice.u64(..=TCP_PACKET_BYTES as u64 * 8_000_000 / self.road.rate_bps);
            self.plan(arrival_us.unwrap_or(lost_us) + back_us, Event::Tcp(self.now_us, arrival_us.is_some()));
        }
    }

    fn tell_tcp(&mut self, sent_us: u64, has_arrived: bool) {
        self.tcp_in_flight -= 1.0;
        let (window, is_cubic) = (self.tcp_window, self.road.tcp.is_some_and(|tcp| tcp.is_cubic));
        if has_arrived && self.tcp_peak == 0.0 {
            self.tcp_window += 1.0;
        } else if has_arrived && is_cubic {
            let from_plateau_s = (self.now_us - self.tcp_cut_at_us) as f64 / 1e6 - (self.tcp_peak * 0.75).cbrt();
            self.tcp_window +=
                (0.4 * from_plateau_s.powi(3) + self.tcp_peak - window).clamp(0.53, window / 2.0) / window;
        } else if has_arrived {
            self.tcp_window += 1.0 / window;
        } else if sent_us > self.tcp_cut_at_us {
            // CUBIC's fast convergence gives up more when the peak is falling.
            self.tcp_peak = if window < self.tcp_peak { 0.85 * window } else { window };
            (self.tcp_window, self.tcp_cut_at_us) = ((window * if is_cubic { 0.7 } else { 0.5 }).max(2.0), self.now_us);
        }
    }
}

/// Sends as the node does: what is still needed, less what may be on its way.
fn transfer(road: Road, needed_bytes: usize, seed: u64) -> Outcome {
    // TCP has been running for a while, and is halfway up its sawtooth.
    let tcp_packets = 0.75 * (road.rate_bps * road.rtt_ms / 8_000 + road.queue_bytes) as f64 / TCP_PACKET_BYTES as f64;
    let tcp_from_us = road.tcp.map_or(0, |tcp| tcp.starts_s * 1_000_000);
    let mut model = Model {
        road,
        dice: fastrand::Rng::with_seed(seed),
        now_us: 0,
        free_at_us: 0.0,
        events: BTreeMap::new(),
        serial: 0,
        tcp_window: if tcp_from_us == 0 { tcp_packets.max(2.0) } else { 10.0 },
        tcp_peak: if tcp_from_us == 0 { tcp_packets } else { 0.0 },
        tcp_in_flight: 0.0,
        tcp_cut_at_us: 0,
    };
    let mut sender = Flow::new(Uptime(0), 1_400, Some(road.rtt_ms * 1_000), seed);
    let mut receiver = Flow::new(Uptime(0), 1_400, None, 0);
    let (mut cost_bytes, mut got_bytes, mut on_its_way, mut tcp_bytes, mut waits) = (0, 0, 0, 0, (0.0, 0.0));
    while got_bytes < needed_bytes {
        let now = Uptime(model.now_us);
        model.run_tcp();
        let frame_at = sender.ready_at().filter(|_| got_bytes + on_its_way < needed_bytes);
        let (timeout_at, event_at) =
            (sender.timeout_at(60_000_000), model.events.keys().next().map(|key| Uptime(key.0)));
        if event_at.is_some_and(|at| at <= now) {
            match model.events.pop_first().unwrap().1 {
                Event::Frame(len) => {
                    receiver.receive(len);
                    (got_bytes, on_its_way) = (got_bytes + len, on_its_way - len);
                }
                Event::Control(Control::Poll { id, .. }) => {
                    cost_bytes += model.send(Event::Control(receiver.report(id)))
                }
                Event::Control(Control::Report { id, received_bytes }) => {
                    _ = sender.take_report(now, id, received_bytes)
                }
                Event::Control(_) => unreachable!(),
                Event::Tcp(sent_us, has_arrived) => {
                    tcp_bytes += usize::from(has_arrived) * TCP_PACKET_BYTES;
                    model.tell_tcp(sent_us, has_arrived);
                }
            }
        } else if frame_at.is_some_and(|at| at <= now) {
            let (len, planned) = (sender.path().mtu.unwrap(), model.serial);
            if 2 * got_bytes > needed_bytes && !road.is_policer {
                waits = (waits.0 + (model.free_at_us - now.0 as f64).max(0.0) / 1e3, waits.1 + 1.0);
            }
            cost_bytes += model.send(Event::Frame(len));
            on_its_way += if model.serial > planned { len } else { 0 };
            cost_bytes += sender.send(now, len, 1).map_or(0, |poll| model.send(Event::Control(poll)));
        } else if timeout_at.is_some_and(|at| at <= now) {
            cost_bytes += model.send(Event::Control(sender.time_out(now)));
        } else {
            model.now_us = [frame_at, timeout_at, event_at].into_iter().flatten().min().expect("the flow is stuck").0;
        }
    }
    let least_bytes = needed_bytes as f64 / (1.0 - road.loss);
    let (before_s, rate_bps, _) = road.change.unwrap_or((0, road.rate_bps, 0));
    let limit_s = before_s as f64 + (least_bytes * 8.0 - (before_s * road.rate_bps) as f64) / rate_bps as f64;
    Outcome {
        cost: cost_bytes as f64 / least_bytes,
        slowdown: model.now_us as f64 / (limit_s * 1e6 + road.rtt_ms as f64 * 1e3),
        seconds: model.now_us as f64 / 1e6,
        tcp_share: tcp_bytes as f64 * 8e6 / (model.now_us - tcp_from_us) as f64 / road.rate_bps as f64,
        queue_ms: waits.0 / f64::max(waits.1, 1.0),
        frame_bytes: sender.path().mtu.unwrap(),
    }
}

/// Checks five seeds on each road. The figures show with `--nocapture`.
fn check(roads: impl IntoIterator<Item = (Road, usize)>, holds: impl Fn(&Road, &Outcome) -> bool) {
    let mut failed = Vec::new();
    for (road, needed_bytes) in roads {
        let outcomes: Vec<_> = (0..5).map(|seed| transfer(road, needed_bytes, seed)).collect();
        let range = |figure: fn(&Outcome) -> f64| {
            let figures = || outcomes.iter().map(figure);
            format!("{:.2}-{:.2}", figures().fold(f64::MAX, f64::min), figures().fold(0.0, f64::max))
        };
        let Road { rate_bps, rtt_ms, queue_bytes, loss, jitter_ms, scatter_ms, change, tcp, .. } = road;
        let line = format!(
            "{rate_bps} bit/s, {rtt_ms}+{jitter_ms}+{scatter_ms} ms, queue {queue_bytes}, loss {loss}, {change:?}, \
             {tcp:?}, {needed_bytes} B: cost {}, slowdown {}, TCP {}, wait {} ms",
            range(|outcome| outcome.cost),
            range(|outcome| outcome.slowdown),
            range(|outcome| outcome.tcp_share),
            range(|outcome| outcome.queue_ms),
        );
        println!("{line}");
        failed.extend(outcomes.iter().any(|outcome| !holds(&road, outcome)).then_some(line));
    }
    assert!(failed.is_empty(), "{failed:#?}");
}

/// Satellite, cellular and wired paths, each with a bundle that takes many round trips.
fn roads() -> [(Road, usize); 10] {
    [
        (road(4_000, 1, 30_000), 200_000),
        (road(4_000, 10_000, 30_000), 200_000),
        (road(4_000, 90_000, 30_000), 1_000_000),
        (road(64_000, 600, 8_000), 1_000_000),
        (road(500_000, 60, 30_000), 1_000_000),
        (road(2_000_000, 40, 2_000_000), 8_000_000),
        (road(10_000_000, 600, 30_000), 8_000_000),
        (road(50_000_000, 30, 200_000), 8_000_000),
        (road(1_000_000_000, 1, 200_000), 30_000_000),
        (road(1_000_000_000, 20, 1_000_000), 50_000_000),
    ]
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
