//! One wire: every contact adds something, a spent budget shuts no revocation out, and no hint has a lasting effect.

mod admission;
mod budgets;
mod delegates;
pub mod line;
mod nonces;
mod quiet;
mod silence;
mod slow_solves;

use driftcast_core::node::LinkConfig;
use driftcast_core::wire::{Advert, Part, PeerState, parts};

use self::line::*;
use crate::rig::*;

const MINUTE: u64 = 60 * SECOND;

/// Gives both ends a first release of so many classes.
fn stock(line: &mut Line, signer: &mut Signer, classes: usize) {
    for class in 0..classes {
        let published = signer.whole(&format!("zone{class}"), b"allow", false);
        [GATEWAY, TRUCK].into_iter().for_each(|end| line.give(end, &published));
    }
}

fn publish(line: &mut Line, signer: &mut Signer, class: usize, len: usize, urgent: bool) -> Published {
    let published = signer.whole(&format!("zone{class}"), &noise(signer.time.0, len), urgent);
    line.give(GATEWAY, &published);
    published
}

/// Gives the gateway a revocation of `len` bytes, which it returns, and then a routine release that adds 200 KB.
fn revoke_and_grow(line: &mut Line, signer: &mut Signer, class: usize, len: usize) -> Published {
    let revoked = signer.step(&format!("zone{class}"), &noise(signer.time.0, len), true);
    line.give(GATEWAY, &revoked);
    grow(line, signer, &revoked);
    revoked
}

fn grow(line: &mut Line, signer: &mut Signer, last: &Published) {
    let bundle = [last.bundle.clone(), noise(signer.time.0, 200_000)].concat();
    let (class, is_step) = (last.release.class.as_str(), last.release.log_len() > 0);
    line.give(GATEWAY, &if is_step { signer.step(class, &bundle, false) } else { signer.whole(class, &bundle, false) });
}

/// What releases take of a wire that stays up and carries nothing else, with headers and proofs.
fn carried_bytes(signer: &Signer, config: LinkConfig, all: &[Published]) -> u64 {
    let mut line = Line::new(signer, 0, config, 0);
    all.iter().for_each(|published| line.give(GATEWAY, published));
    line.meet();
    assert!(line.deliver(all, 10 * MINUTE));
    line.sent_bytes[GATEWAY]
}

/// Draws classes, other transfers, large successors, spent budgets, restarts and the shortest contacts that the promise covers.
fn check_ten_minutes(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (mtu, rate_bps) = (rng.choice([200, 256, 340, 1400]).unwrap(), rng.choice([4_000, 64_000, 1_000_000]).unwrap());
    let (round_trip_us, mut signer) = (rng.choice([20_000, 600_000, 20 * SECOND]).unwrap(), Signer::new(200, 0));
    let (mut line, classes) = (Line::new(&signer, seed, wire(rate_bps, mtu), round_trip_us), rng.usize(1..=64));
    stock(&mut line, &mut signer, classes);
    let mut order: Vec<_> = (0..classes).collect();
    rng.shuffle(&mut order);
    let (revoked, others) = order.split_at(rng.usize(1..=classes.min(8)));
    let most_bytes = rng.choice([10, 1_000, 36_000 / revoked.len()]).unwrap();
    let lacked: Vec<_> =
        revoked.iter().map(|class| publish(&mut line, &mut signer, *class, rng.usize(4..=most_bytes), true)).collect();
    for class in &others[..rng.usize(..=others.len())] {
        let (is_known, len) = (rng.u8(..8) == 0, if rng.u8(..16) == 0 { 200_000 } else { 100 });
        // The truck may know of later revocations than those that it lacks.
        let published = publish(&mut line, &mut signer, *class, len, is_known);
        is_known.then(|| line.give(TRUCK, &published));
    }
    lacked.iter().filter(|_| rng.u8(..16) == 0).for_each(|revoked| grow(&mut line, &mut signer, revoked));
    let urgent_bytes = carried_bytes(&signer, line.config, &lacked);
    assert!(8 * urgent_bytes <= rate_bps * 600 / 4, "seed {seed}: {urgent_bytes} bytes do not fit");
    let least_budget = (2 * urgent_bytes * 100 / 7).max(100_000);
    let spent = [GATEWAY, TRUCK].map(|end| rng.bool().then(|| line.spend(end, least_budget)).is_some());
    let (shortest_us, mut contact_us) = (3 * round_trip_us + 10 * line.airtime_us(mtu), 0);
    let (longest_us, restarts) = (shortest_us * rng.choice([1, 2, 100]).unwrap(), rng.bool());
    while contact_us < 10 * MINUTE {
        let micros = rng.u64(shortest_us..=longest_us).min(10 * MINUTE - contact_us);
        line.meet();
        if line.deliver(&lacked, micros) {
            return;
        }
        contact_us += micros;
        line.part();
        if restarts && rng.u8(..4) == 0 {
            let device = &mut line.ends[rng.usize(..2)];
            device.node.flush(device.now);
            device.work();
            device.restart();
            line.part();
        }
        line.run(rng.u64(..MINUTE));
    }
    let missing: Vec<_> = lacked.iter().filter(|it| !line.has(it)).map(|it| it.bundle.len()).collect();
    panic!(
        "seed {seed}: {missing:?} bytes of {} revocations in {classes} classes are missing on {:?}, round trip \
         {round_trip_us}, contacts of {shortest_us} to {longest_us}, spent {spent:?} of {least_budget}, sent {:?}",
        lacked.len(),
        line.config,
        line.sent_bytes
    );
}

#[test]
fn revocations_that_fit_arrive_in_ten_minutes_of_contact() {
    (0..200).for_each(check_ten_minutes);
}

#[test]
fn contacts_of_a_few_frames_add_up_to_a_large_bundle() {
    let mut signer = Signer::new(340, 0);
    let mut line = Line::new(&signer, 1, wire(4_000_000, 340), 2_000);
    let all = [publish(&mut line, &mut signer, 0, 1_000_000, false)];
    while !line.deliver(&all, 3 * line.round_trip_us + 10 * line.airtime_us(340)) {
        assert!(line.sent_bytes[GATEWAY] < 3_000_000, "{:?}", line.ends[TRUCK].status("zone0").progress);
        line.meet();
    }
}

#[test]
fn two_wires_to_one_gateway_bring_different_symbols() {
    let mut signer = Signer::new(256, 0);
    let (published, config) = (signer.whole("maps", &noise(1, 200_000), false), wire(2_000_000, 1400));
    let mut ends = [Device::new(&signer, 1, config).holding(&published), Device::new(&signer, 2, config)];
    let links = ends.each_mut().map(|device| [device.link, device.node.add_link(device.now, config)]);
    let mut frame = Vec::new();
    while !ends[TRUCK].has(&published) {
        ends.iter_mut().for_each(|device| device.pass(1_000));
        for (from, path) in [(GATEWAY, 0), (GATEWAY, 1), (TRUCK, 0), (TRUCK, 1)] {
            let now = ends[from].now;
            if ends[from].node.poll_frame(now, links[from][path], &mut frame).is_some() {
                ends[1 - from].node.receive(now, links[1 - from][path], &frame);
            }
        }
    }
    let sent_bytes = ends[GATEWAY].node.counters().sent_symbol_bytes;
    assert!(sent_bytes < 260_000, "{sent_bytes}");
}

#[test]
fn short_contacts_reach_every_page_of_the_inventory() {
    for seed in 0..10 {
        let mut signer = Signer::new(200, 0);
        let mut line = Line::new(&signer, seed, wire(4_000, 200), 20 * SECOND);
        stock(&mut line, &mut signer, 64);
        let all: Vec<_> = (0..64).step_by(7).map(|class| publish(&mut line, &mut signer, class, 4, false)).collect();
        let arrives = |_| (line.meet(), line.deliver(&all, MINUTE)).1;
        assert!((0..10).any(arrives), "seed {seed}");
    }
}

#[test]
fn a_false_rate_or_echo_is_forgotten_with_the_next_true_report() {
    let true_state = PeerState { wants_reply: true, rate_bps: 1_000_000, mtu: 1400, ..PeerState::default() };
    let lies = [PeerState { rate_bps: 1, ..true_state }, PeerState { echo: Some(0), ..true_state }];
    for (lie, end) in lies.into_iter().flat_map(|lie| [(lie, GATEWAY), (lie, TRUCK)]) {
        let mut signer = Signer::new(256, 0);
        let mut line = Line::new(&signer, 1, wire(1_000_000, 1400), 20_000);
        // Only echoes tell these links their round trip.
        line.ends.iter_mut().for_each(|device| device.link = device.node.add_link(device.now, line.config));
        line.run(5 * MINUTE);
        let mut frame = Vec::new();
        lie.write(&mut frame);
        line.ends[end].hear(&frame);
        line.run(3 * SECOND);
        let all = [publish(&mut line, &mut signer, 0, 20_000, true)];
        assert!(line.deliver(&all, 15 * SECOND), "{lie:?} to end {end}");
    }
}

#[test]
fn a_peer_that_offers_what_it_cannot_give_is_asked_ever_less_often() {
    let (mut signer, config) = (Signer::new(256, 0), wire(1_000_000, 1400));
    let published = signer.whole("maps", &noise(1, 100_000), false);
    let (mut holder, mut truck) =
        (Device::new(&signer, 1, config).holding(&published), Device::new(&signer, 2, config));
    truck.hear_statement(published.release.statement());
    let mut reports = [0; 2];
    for now_us in (0..10 * MINUTE).step_by(10_000) {
        [&mut holder, &mut truck].into_iter().for_each(|device| device.pass(10_000));
        if let Some(frame) = truck.speak() {
            reports[usize::from(now_us >= 5 * MINUTE)] += 1;
            // The holder sees no request, so it answers as one does that lacks the payload.
            let mut heard = Vec::new();
            parts(&frame).for_each(|part| match part {
                Part::PeerState(state) => state.write(&mut heard),
                Part::Advert(advert) => advert.write(&mut heard),
                _ => {}
            });
            holder.hear(&heard);
        }
        holder.speak().inspect(|frame| truck.hear(frame));
    }
    assert!(reports[0] < 100 && reports[1] < 10, "{reports:?}");
}

#[test]
fn a_peer_state_keeps_its_format() {
    let state =
        PeerState { stamp: 7, echo: Some(9), wants_reply: true, rate_bps: 100, mtu: 200, ..PeerState::default() };
    let read = |state: PeerState| {
        let mut frame = Vec::new();
        state.write(&mut frame);
        Advert::default().write(&mut frame);
        let found: Vec<_> = parts(&frame).collect();
        assert!(matches!(found[..], [Part::PeerState(read), Part::Advert(_)] if read == state));
        frame
    };
    assert_eq!(read(state)[..9], [5, 14, 7, 1, 9, 1, 100, 200, 1]);
}

#[test]
fn lost_symbols_of_a_revocation_are_asked_for_while_a_routine_bundle_flows() {
    for seed in 0..10 {
        let mut signer = Signer::new(256, 0);
        let mut line = Line::new(&signer, seed, wire(4_000, 256), 20 * SECOND);
        publish(&mut line, &mut signer, 0, 1_000_000, false);
        line.loss = 0.1;
        line.meet();
        line.run(2 * MINUTE);
        let all = [publish(&mut line, &mut signer, 1, 20_000, true)];
        assert!(line.deliver(&all, 5 * MINUTE), "seed {seed}: {:?}", line.ends[TRUCK].status("zone1").progress);
    }
}

#[test]
fn a_wire_that_may_be_slower_than_its_ceiling_brings_a_revocation_before_its_large_successor() {
    for (seed, rate_bps) in (0..).zip([64_000, 1_000_000, 50_000_000]) {
        let mut signer = Signer::new(1400, 0);
        let mut line = Line::new(&signer, seed, wire(rate_bps, 1400), SECOND / 1000);
        stock(&mut line, &mut signer, 1);
        let all = [revoke_and_grow(&mut line, &mut signer, 0, 4_000)];
        line.meet();
        assert!(line.deliver(&all, MINUTE));
        assert!(line.sent_bytes[GATEWAY] < 100_000, "{rate_bps} bit/s: {:?}", line.sent_bytes);
    }
}

#[test]
fn a_cheaper_shortcut_has_the_wire_to_itself_and_its_successor_follows() {
    let mut signer = Signer::new(1400, 0);
    let mut line = Line::new(&signer, 1, wire(64_000, 1400), SECOND / 10);
    stock(&mut line, &mut signer, 1);
    let [revoked, routine] =
        [(100_000, true), (400_000, false)].map(|it| publish(&mut line, &mut signer, 0, it.0, it.1));
    line.meet();
    assert!(line.deliver(&[revoked], 2 * MINUTE));
    assert!(line.sent_bytes[GATEWAY] < 140_000, "{:?}", line.sent_bytes);
    assert!(line.deliver(&[routine], 2 * MINUTE));
}

#[test]
fn the_latest_revocation_does_not_wait_for_many_shorter_old_ones() {
    let mut signer = Signer::new(256, 0);
    let mut line = Line::new(&signer, 1, wire(4_000, 256), SECOND / 2);
    stock(&mut line, &mut signer, 31);
    let old = Vec::from_iter((0..30).map(|class| publish(&mut line, &mut signer, class, 4_000 + 500 * class, true)));
    let latest = [publish(&mut line, &mut signer, 30, 28_000, true)];
    line.meet();
    assert!(line.deliver(&latest, 3 * MINUTE), "{:?}", line.ends[TRUCK].status("zone30").progress);
    assert!(line.deliver(&old, 30 * MINUTE));
}

#[test]
fn a_long_revocation_does_not_hold_up_a_short_one_before_it() {
    let mut signer = Signer::new(256, 0);
    let mut line = Line::new(&signer, 1, wire(4_000, 256), SECOND / 2);
    let short = [publish(&mut line, &mut signer, 0, 2_000, true)];
    (1..6).for_each(|class| _ = publish(&mut line, &mut signer, class, 300_000, true));
    line.meet();
    assert!(line.deliver(&short, MINUTE));
}
