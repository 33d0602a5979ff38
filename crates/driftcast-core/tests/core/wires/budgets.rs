//! A wire on which a budget holds ordinary data back.

use driftcast_core::node::{Allowance, Traffic};
use driftcast_core::parcel::Parcel;
use driftcast_core::wire::{Advert, Part, PeerState, Synopsis, parts};

use super::line::*;
use super::{MINUTE, publish, revoke_and_grow, stock};
use crate::rig::*;

const HOUR: u64 = 60 * MINUTE;
/// What is left of a budget once only its reserve is.
const RESERVE_ONLY: Allowance =
    Allowance { ordinary_bytes: 0, urgent_bytes: 140_000, upkeep_bytes: Some(0), ..Allowance::UNLIMITED };

fn line_of(classes: usize, mtu: usize, seed: u64) -> (Line, Signer) {
    let mut signer = Signer::new(256, 0);
    let mut line = Line::new(&signer, seed, wire(1_000_000, mtu), 40_000);
    stock(&mut line, &mut signer, classes);
    (line, signer)
}

fn spend_upkeep(line: &mut Line, end: usize) {
    while line.meters[end].as_mut().unwrap().send(1_000, Traffic::Ordinary) {}
}

#[test]
fn what_is_lost_is_sent_again_whichever_end_holds_back_and_with_no_upkeep_at_one() {
    for (seed, spent) in (0..60).zip([&[GATEWAY][..], &[TRUCK], &[GATEWAY, TRUCK]].into_iter().cycle()) {
        let (mut line, mut signer) = line_of(3, 1400, seed);
        let all = [publish(&mut line, &mut signer, 0, 50_000, true)];
        spent.iter().for_each(|end| line.spend(*end, 2_000_000));
        spend_upkeep(&mut line, spent[seed as usize % spent.len()]);
        line.loss = 0.2;
        line.meet();
        assert!(line.deliver(&all, MINUTE) && line.sent_bytes[GATEWAY] < 95_000, "seed {seed}: {:?}", line.sent_bytes);
    }
}

#[test]
fn routine_releases_cost_a_spent_budget_next_to_nothing_and_a_revocation_still_comes_at_once() {
    for spent in [GATEWAY, TRUCK] {
        let (mut line, mut signer) = line_of(40, 1400, 1);
        // Every later release of this class names an urgent version, which both ends have.
        let revoked = publish(&mut line, &mut signer, 0, 10, true);
        line.give(TRUCK, &revoked);
        line.spend(spent, 100_000);
        line.meet();
        let (reserve_bytes, mut carried_bytes) = (line.reserve_bytes(spent), 0);
        for class in (0..2).cycle().take(60) {
            publish(&mut line, &mut signer, class, 10, false);
            carried_bytes += line.run(MINUTE);
        }
        assert!(carried_bytes < 2_000, "end {spent}: {carried_bytes} bytes in an hour");
        assert!(line.reserve_bytes(spent) >= reserve_bytes);
        let all = [publish(&mut line, &mut signer, 7, 1_000, true)];
        assert!(line.deliver(&all, SECOND), "end {spent}");
    }
}

#[test]
fn a_day_of_releases_stays_within_a_small_budget_and_ordinary_data_goes_on() {
    for metered in [GATEWAY, TRUCK] {
        let (mut line, mut signer) = line_of(32, 1400, 1);
        line.meter(metered, 100_000);
        line.meet();
        let all = [publish(&mut line, &mut signer, 1, 25_000, false)];
        for _ in 0..48 {
            publish(&mut line, &mut signer, 0, 10, false);
            line.run(HOUR / 2);
        }
        assert!(line.sent_bytes.iter().sum::<u64>() <= 100_000, "end {metered}: {:?}", line.sent_bytes);
        assert!(line.deliver(&all, 0), "end {metered}: {:?}", line.ends[TRUCK].status("zone1").progress);
    }
}

#[test]
fn half_of_a_routine_statement_blocks_no_revocation() {
    let (mut line, mut signer) = line_of(40, 256, 1);
    line.meet();
    line.run(SECOND);
    let gateway = &mut line.ends[GATEWAY];
    let routine = signer.heartbeat(gateway.now.wall_ms);
    assert!(routine.pieces().len() > 1);
    gateway.node.import(gateway.now, Parcel { statements: vec![routine], payloads: vec![] });
    let is_head = |frame: Vec<u8>| parts(&frame).any(|part| matches!(part, Part::Head(_)));
    assert!((0..1_000).any(|_| (gateway.pass(1_000), gateway.speak().is_some_and(is_head)).1));
    line.spend(GATEWAY, 100_000);
    let all = [publish(&mut line, &mut signer, 0, 14, true)];
    assert!(line.deliver(&all, SECOND));
}

#[test]
fn a_truck_that_has_lost_its_floor_is_sent_a_heartbeat_although_it_holds_back() {
    let (mut line, mut signer) = line_of(0, 1400, 1);
    line.ends[TRUCK].is_enrolled = false;
    line.ends[TRUCK].restart();
    let all = [publish(&mut line, &mut signer, 0, 14, true)];
    line.spend(TRUCK, 100_000);
    line.meet();
    assert!(!line.deliver(&all, 10 * MINUTE));
    let (gateway, mut parcel) = (&mut line.ends[GATEWAY], all[0].parcel());
    parcel.statements.push(signer.heartbeat(gateway.now.wall_ms));
    gateway.node.import(gateway.now, parcel);
    assert!(line.deliver(&all, SECOND));
}

#[test]
fn a_spent_radio_keeps_its_upkeep_for_a_neighbour_that_knows_more() {
    let mut signer = Signer::new(256, 0);
    let published = signer.whole("list", b"deny 17", true);
    let (mut holder, mut truck) = (Device::new(&signer, 1, radio(1400)), Device::new(&signer, 2, radio(1400)));
    truck.node.allow(truck.link, Allowance { upkeep_bytes: Some(1_460), ..RESERVE_ONLY });
    holder = holder.holding(&published);
    for _ in 0..600 {
        [&mut holder, &mut truck].into_iter().for_each(|device| device.pass(SECOND));
        holder.speak();
        assert_eq!(truck.speak(), None);
    }
    fetch(&mut holder, &mut truck, &published, 0.0, 2.0);
}

#[test]
fn two_spent_radios_find_each_other_however_long_they_were_apart() {
    for apart_s in [15, 1_000, 86_400] {
        let mut signer = Signer::new(256, 0);
        let published = signer.whole("list", b"deny 17", true);
        let mut holder = Device::new(&signer, 1, radio(1400)).holding(&published);
        let (mut truck, mut alone_bytes) = (Device::new(&signer, 2, radio(1400)), 0);
        for device in [&mut holder, &mut truck] {
            device.node.allow(device.link, Allowance { upkeep_bytes: Some(1_460), ..RESERVE_ONLY });
            for _ in 0..apart_s {
                device.pass(SECOND);
                alone_bytes += device.speak().map_or(0, |frame| frame.len());
            }
        }
        assert!(alone_bytes < 10_000, "{alone_bytes} bytes in {apart_s} s");
        fetch(&mut holder, &mut truck, &published, 0.0, 300.0);
    }
}

#[test]
fn a_truck_sends_nothing_back_to_a_gateway_that_was_still_fetching() {
    let mut signer = Signer::new(256, 0);
    let published = signer.whole("list", &noise(1, 50_000), true);
    let frames = published.frames(0..published.payloads[0].0.geometry().block_symbols + 8);
    for frames_a_ms in [1, 5, 40] {
        let mut line = Line::new(&signer, 1, wire(3_000_000, 1400), 0);
        line.spend(GATEWAY, 2_000_000);
        line.meet();
        let gateway = &mut line.ends[GATEWAY];
        let uplink = gateway.node.add_link(gateway.now, line.config);
        gateway.node.import(gateway.now, Parcel { payloads: vec![], ..published.parcel() });
        line.run(50_000);
        for batch in frames.chunks(frames_a_ms) {
            let gateway = &mut line.ends[GATEWAY];
            batch.iter().for_each(|frame| _ = gateway.node.receive(gateway.now, uplink, frame));
            line.run(1_000);
        }
        line.run(5 * SECOND);
        let truck = &line.ends[TRUCK];
        assert_eq!((truck.has(&published), truck.node.counters().sent_symbol_bytes), (true, 0), "{frames_a_ms}");
    }
}

#[test]
fn a_request_that_another_link_has_met_is_taken_back() {
    let (mut line, mut signer) = line_of(0, 1400, 1);
    let published = publish(&mut line, &mut signer, 0, 100_000, true);
    line.spend(TRUCK, 2_000_000);
    line.meet();
    let before = line.run(200_000);
    line.give(TRUCK, &published);
    let after = line.run(MINUTE);
    assert!(before > 10_000 && after < 8_000, "{before} bytes, and then {after}");
}

#[test]
fn a_dead_peer_costs_the_reserve_few_repeats_and_one_that_comes_back_waits_for_none() {
    let (mut line, mut signer) = line_of(1, 1400, 1);
    line.meet();
    line.run(SECOND);
    line.spend(GATEWAY, 2_000_000);
    line.loss = 1.0;
    let (all, before) = ([publish(&mut line, &mut signer, 0, 5_000, true)], line.sent_bytes[GATEWAY]);
    line.run(5 * MINUTE);
    assert!(line.sent_bytes[GATEWAY] - before < 3_000, "{:?}", line.sent_bytes);
    line.loss = 0.0;
    let truck = &mut line.ends[TRUCK];
    truck.restart();
    assert!(line.deliver(&all, SECOND));
}

#[test]
fn no_stream_of_reports_draws_much_from_a_spent_budget() {
    let mut signer = Signer::new(256, 0);
    let published = signer.whole("list", &noise(1, 5_000), true);
    let synopses: [fn(u64) -> Synopsis; 2] = [
        |_| Synopsis::default(),
        |now_us| {
            let (urgent_digest, newest_urgent) = ((now_us as u32).to_le_bytes(), driftcast_core::Version(u64::MAX));
            Synopsis {
                holds_back: now_us % 20_000 == 0,
                urgent_digest,
                newest_urgent,
                awaits_heartbeat: true,
                ..Synopsis::default()
            }
        },
    ];
    for (synopsis, is_echoed) in synopses.into_iter().flat_map(|synopsis| [(synopsis, false), (synopsis, true)]) {
        let (mut gateway, mut frames) = (Device::new(&signer, 1, wire(3_000_000, 1400)).holding(&published), [0; 2]);
        gateway.node.allow(gateway.link, Allowance { upkeep_bytes: Some(20_000), ..RESERVE_ONLY });
        for now_us in (0..10 * MINUTE).step_by(10_000) {
            let (mut frame, echo, synopsis) = (Vec::new(), is_echoed.then_some(now_us), synopsis(now_us));
            PeerState { stamp: 1, echo, wants_reply: true, rate_bps: 3_000_000, mtu: 1400, synopsis }.write(&mut frame);
            Advert { epoch: 1, inventory: Some(Default::default()), ..Advert::default() }.write(&mut frame);
            gateway.hear(&frame);
            gateway.pass(10_000);
            frames[usize::from(now_us >= 5 * MINUTE)] += std::iter::from_fn(|| gateway.speak()).count();
        }
        assert!(frames[0] < 100 && frames[1] < 15, "{frames:?} frames for {:?}, echo {is_echoed}", synopsis(0));
    }
}

#[test]
fn a_false_word_of_holding_back_does_not_last() {
    let (mut line, mut signer) = line_of(1, 1400, 1);
    line.meet();
    line.run(SECOND);
    let (mut frame, synopsis) = (Vec::new(), Synopsis { holds_back: true, ..Synopsis::default() });
    PeerState { rate_bps: 1_000_000, mtu: 1400, synopsis, ..PeerState::default() }.write(&mut frame);
    line.ends.iter_mut().for_each(|device| device.hear(&frame));
    let all = [publish(&mut line, &mut signer, 0, 1_000, false)];
    assert!(line.deliver(&all, 9 * MINUTE));
}

#[test]
fn a_large_routine_release_leaves_the_reserve_to_the_revocation_before_it() {
    let cases = [GATEWAY, TRUCK].into_iter().flat_map(|end| [(end, true), (end, false)]);
    for (seed, ((end, is_spent), classes)) in (0..).zip(cases.flat_map(|case| [(case, 1), (case, 6)])) {
        let (mut line, mut signer) = line_of(classes, 1400, seed);
        let all: Vec<_> = (0..classes).map(|class| revoke_and_grow(&mut line, &mut signer, class, 4_000)).collect();
        line.ends[GATEWAY].restart();
        if is_spent {
            line.spend(end, 1_000_000)
        } else {
            _ = line.meter(end, 1_000_000)
        }
        line.meet();
        assert!(line.deliver(&all, MINUTE), "end {end}, spent {is_spent}, {classes} classes: {:?}", line.sent_bytes);
        line.run(10 * MINUTE);
        assert!(!is_spent || line.sent_bytes[GATEWAY] < 8_000 * classes as u64, "end {end}: {:?}", line.sent_bytes);
    }
}

/// A spent truck that has a revocation's statement, and a gateway that has only the routine release after it.
fn withhold_shortcut() -> (Line, [Published; 1]) {
    let (mut line, mut signer) = line_of(1, 1400, 1);
    let withheld = signer.step("zone0", &noise(1, 4_000), true);
    let all = [signer.step("zone0", &[noise(1, 4_000), noise(2, 20_000)].concat(), false)];
    let truck = &mut line.ends[TRUCK];
    truck.node.import(truck.now, Parcel { payloads: vec![], ..withheld.parcel() });
    line.give(GATEWAY, &all[0]);
    line.spend(TRUCK, 1_000_000);
    (line, all)
}

#[test]
fn a_shortcut_that_is_withheld_does_not_keep_the_reserve_from_the_newest_release() {
    let (mut line, all) = withhold_shortcut();
    let truck = &mut line.ends[TRUCK];
    truck.node.import(truck.now, Parcel { payloads: vec![], ..all[0].parcel() });
    let contact_us = 3 * line.round_trip_us + 10 * line.airtime_us(1400);
    assert!((0..100).any(|_| (line.meet(), line.deliver(&all, contact_us)).1));
}

#[test]
fn a_spent_truck_that_waits_for_a_withheld_revocation_hears_of_its_successor() {
    let (mut line, all) = withhold_shortcut();
    line.meet();
    assert!(line.deliver(&all, MINUTE));
}

/// A revocation that costs a newcomer 500 KB, and a routine release of `len` bytes that replaces it.
fn revoke_and_shrink(line: &mut Line, signer: &mut Signer, len: usize) -> [Published; 2] {
    let first = publish(line, signer, 0, 500_000, false);
    let revoked = signer.step("zone0", &[&first.bundle[..], b"deny"].concat(), true);
    line.give(GATEWAY, &revoked);
    [revoked, signer.whole("zone0", &noise(1, len), false)]
}

#[test]
fn a_dear_shortcut_leaves_the_budget_to_a_cheaper_newest_release() {
    for (end, is_spent, len) in [GATEWAY, TRUCK].into_iter().flat_map(|it| [(it, false, 190_000), (it, true, 60_000)]) {
        let (mut line, mut signer) = line_of(0, 1400, 1);
        let [_, routine] = revoke_and_shrink(&mut line, &mut signer, len);
        line.give(GATEWAY, &routine);
        if is_spent {
            line.spend(end, 1_000_000)
        } else {
            _ = line.meter(end, 1_000_000)
        }
        line.meet();
        assert!(line.deliver(&[routine], MINUTE), "end {end}, spent {is_spent}: {:?}", line.sent_bytes);
        assert!(line.sent_bytes[GATEWAY] < len as u64 * 5 / 4, "end {end}, spent {is_spent}: {:?}", line.sent_bytes);
    }
}

#[test]
fn a_dear_shortcut_is_fetched_if_the_newest_release_is_withheld() {
    let (mut line, mut signer) = line_of(0, 1400, 1);
    let [revoked, withheld] = revoke_and_shrink(&mut line, &mut signer, 60_000);
    let truck = &mut line.ends[TRUCK];
    truck.node.import(truck.now, Parcel { payloads: vec![], ..withheld.parcel() });
    line.meet();
    assert!(line.deliver(&[revoked], MINUTE / 2));
}

#[test]
fn an_old_urgent_release_cannot_spend_what_is_opened_for_new_ones() {
    for (spent, count) in [GATEWAY, TRUCK].into_iter().flat_map(|end| [(end, 1), (end, 3)]) {
        let (mut line, mut signer) = line_of(4, 1400, 1);
        line.spend(spent, 1_000_000);
        line.run(SECOND);
        let stocked = [0, 1, 2].map(|class| signer.whole(&format!("zone{class}"), b"allow", false));
        let large = publish(&mut line, &mut signer, 3, 1_000_000, true);
        line.meet();
        line.run(MINUTE);
        // The truck has each at once by another way, and goes on asking for the large one.
        let revoke = |class| {
            let revoked = publish(&mut line, &mut signer, class, 2_000, true);
            line.give(TRUCK, &revoked);
            assert!(line.run(MINUTE) < 4_000, "end {spent}: {:?}", line.sent_bytes);
            revoked
        };
        let all: Vec<_> = (0..count).map(revoke).collect();
        line.ends[TRUCK] = Device::new(&signer, 9, line.config).holding(&large);
        line.ends[TRUCK].pass(line.ends[GATEWAY].now.uptime.0);
        stocked.iter().for_each(|published| line.give(TRUCK, published));
        line.meet();
        assert!(line.deliver(&all, 5 * SECOND), "end {spent}, {count} revocations");
    }
}

#[test]
fn the_requests_for_many_urgent_classes_share_one_budget() {
    for (seed, len) in (0..12).zip([400_000, 20_000, 8_000].into_iter().cycle()) {
        let mut signer = Signer::new(256, 0);
        let mut line = Line::new(&signer, seed, wire(2_000_000, [1400, 256][seed as usize % 2]), 2 * SECOND);
        (0..12).for_each(|class| _ = publish(&mut line, &mut signer, class, len - 500 * class, true));
        line.meter(TRUCK, 300_000);
        line.meet();
        let carried_bytes = line.run(MINUTE);
        // The buckets hold 30%. The statements come unasked.
        assert!((45_000..100_000).contains(&carried_bytes), "seed {seed}: {carried_bytes} bytes");
    }
}

#[test]
fn a_longer_urgent_release_leaves_a_revocation_enough_for_its_losses() {
    let cases = [GATEWAY, TRUCK].into_iter().flat_map(|end| [(end, 300_000), (end, 65_000)]);
    for ((spent, len), seed) in cases.flat_map(|case| (0..20).map(move |seed| (case, seed))) {
        let (mut line, mut signer) = line_of(2, 1400, seed);
        line.spend(spent, 1_000_000);
        line.run(SECOND);
        let all = [publish(&mut line, &mut signer, 0, 15_000, true)];
        line.run(SECOND);
        publish(&mut line, &mut signer, 1, len, true);
        (line.loss, line.round_trip_us) = (0.2, 2 * SECOND);
        line.meet();
        assert!(line.deliver(&all, 10 * MINUTE), "seed {seed}, end {spent}, {len} bytes: {:?}", line.sent_bytes);
    }
}

#[test]
fn a_newcomer_that_the_reserve_cannot_serve_leaves_it_to_a_truck_that_lacks_one_step() {
    let (mut line, mut signer) = line_of(0, 1400, 1);
    let first = publish(&mut line, &mut signer, 0, 1_000_000, true);
    line.spend(GATEWAY, 1_000_000);
    line.meet();
    line.run(MINUTE);
    let all = [signer.step("zone0", &[first.bundle.clone(), noise(1, 30_000)].concat(), true)];
    line.give(GATEWAY, &all[0]);
    line.run(MINUTE);
    line.ends[TRUCK] = Device::new(&signer, 9, line.config).holding(&first);
    line.ends[TRUCK].pass(line.ends[GATEWAY].now.uptime.0);
    line.meet();
    assert!(line.deliver(&all, 5 * SECOND), "{:?}", line.sent_bytes);
}

#[test]
fn an_urgent_release_that_is_longer_than_the_reserve_comes_with_its_refill() {
    for spent in [GATEWAY, TRUCK] {
        let (mut line, mut signer) = line_of(1, 1400, 1);
        line.meter(spent, 10_000_000).receive(10_000_000, Traffic::Ordinary);
        line.run(SECOND);
        let all = [publish(&mut line, &mut signer, 0, 1_100_000, true)];
        line.meet();
        assert!(line.deliver(&all, 16 * HOUR), "end {spent}: {:?}", line.sent_bytes);
    }
}

#[test]
fn a_withheld_revocation_does_not_keep_the_reserve_from_a_longer_one() {
    let (mut line, mut signer) = line_of(2, 1400, 1);
    let withheld = signer.whole("zone0", &noise(1, 40_000), true);
    let truck = &mut line.ends[TRUCK];
    truck.node.import(truck.now, Parcel { payloads: vec![], ..withheld.parcel() });
    let all = [publish(&mut line, &mut signer, 1, 45_000, true)];
    line.spend(TRUCK, 1_000_000);
    line.meet();
    assert!(line.deliver(&all, MINUTE), "{:?}", line.sent_bytes);
}
#[test]
fn a_spent_radio_serves_a_truck_that_lacks_one_step_and_not_the_newcomer_beside_it() {
    for first_bytes in [100_000, 1_000_000] {
        let mut signer = Signer::new(256, 0);
        let first = signer.whole("list", &noise(1, first_bytes), true);
        let revoked = signer.step("list", &[first.bundle.clone(), noise(2, 5_000)].concat(), true);
        let mut devices = [1, 2, 3]
            .map(|seed| Device::new(&signer, seed, radio(1400)))
            .into_iter()
            .zip([&[&first, &revoked][..], &[&first], &[]])
            .map(|(device, held)| held.iter().fold(device, |device, it| device.holding(it)))
            .collect::<Vec<_>>();
        let allowance =
            Allowance { urgent_bytes: 70_000, kept_bytes: 70_000, upkeep_bytes: Some(1_460), ..RESERVE_ONLY };
        let holder = &mut devices[0];
        holder.node.allow(holder.link, allowance);
        for millisecond in 0..60_000 {
            devices.iter_mut().for_each(|device| device.pass(1_000));
            // The truck comes half way through, and the newcomer cannot hear it.
            for other in [2, 1].into_iter().take(1 + millisecond / 30_000) {
                devices[other].speak().inspect(|frame| devices[0].hear(frame));
            }
            if let Some(frame) = devices[0].speak() {
                devices.iter_mut().rev().take(1 + millisecond / 30_000).for_each(|device| device.hear(&frame));
            }
        }
        let sent_bytes = devices[0].node.counters().sent_symbol_bytes;
        assert!(devices[1].has(&revoked) && sent_bytes < 35_000, "{first_bytes}: {sent_bytes} bytes were sent");
    }
}

#[test]
fn many_withheld_revocations_do_not_keep_the_budget_from_a_longer_one_in_short_contacts() {
    let (shapes, mut late) = ([(2, 20_000, 15), (6, 20_000, 30), (12, 5_000, 30), (24, 20_000, 15)], Vec::new());
    let cases = shapes.into_iter().flat_map(|it| [(it, 256, true), (it, 256, false), (it, 1400, true)]);
    for (seed, case @ ((classes, len, contact_s), mtu, is_spent)) in (0..).zip(cases) {
        let (mut line, mut signer) = line_of(classes + 1, mtu, seed);
        let all = [publish(&mut line, &mut signer, 0, 30_000, true)];
        for class in 1..=classes {
            let withheld = signer.whole(&format!("zone{class}"), &noise(class as u64, len), true);
            let gateway = &mut line.ends[GATEWAY];
            gateway.node.import(gateway.now, Parcel { payloads: vec![], ..withheld.parcel() });
        }
        if is_spent {
            line.spend(TRUCK, 1_000_000)
        } else {
            _ = line.meter(TRUCK, 300_000)
        }
        line.round_trip_us = 2 * SECOND;
        if !(0..300 / contact_s).any(|_| (line.meet(), line.deliver(&all, contact_s * SECOND)).1) {
            late.push(case);
        }
    }
    assert_eq!(late, []);
}

#[test]
fn a_peer_that_agrees_and_disagrees_by_turns_draws_little_from_a_spent_budget() {
    let mut signer = Signer::new(256, 0);
    let published = signer.whole("list", &noise(1, 5_000), true);
    let mut gateway = Device::new(&signer, 1, wire(3_000_000, 1400)).holding(&published);
    gateway.node.allow(gateway.link, Allowance { upkeep_bytes: Some(20_000), ..RESERVE_ONLY });
    let is_report = |frame: &Vec<u8>| matches!(parts(frame).next(), Some(Part::PeerState(_)));
    let mut said = (0..100).filter_map(|_| (gateway.pass(1_000), gateway.speak()).1);
    let (greeting, mut frames) = (said.find(is_report).unwrap(), 0);
    let [Part::PeerState(own), Part::Advert(advert)] = &Vec::from_iter(parts(&greeting))[..] else { panic!() };
    for now_us in (0..10 * MINUTE).step_by(100_000) {
        let synopsis = if now_us % 200_000 == 0 { own.synopsis } else { Synopsis::default() };
        let mut frame = Vec::new();
        PeerState { echo: Some(gateway.now.uptime.0), synopsis, ..*own }.write(&mut frame);
        advert.write(&mut frame);
        gateway.hear(&frame);
        gateway.pass(100_000);
        frames += std::iter::from_fn(|| gateway.speak()).count();
    }
    assert!(frames < 100, "{frames}");
}

#[test]
fn asking_for_a_withheld_revocation_among_routine_news_costs_a_spent_truck_little() {
    let mut signer = Signer::new(200, 0);
    let mut line = Line::new(&signer, 1, wire(1_000_000, 200), 40_000);
    stock(&mut line, &mut signer, 64);
    let withheld = signer.whole("zone0", &noise(1, 5_000), true);
    let gateway = &mut line.ends[GATEWAY];
    gateway.node.import(gateway.now, Parcel { payloads: vec![], ..withheld.parcel() });
    line.spend(TRUCK, 1_000_000);
    line.meet();
    for _ in 0..36 {
        publish(&mut line, &mut signer, 1, 10, false);
        line.run(10 * MINUTE);
        assert!(line.reserve_bytes(TRUCK) > 85_000, "{}", line.reserve_bytes(TRUCK));
    }
    // The gateway lacks the payload too, and the truck pays for being asked.
    assert!(line.sent_bytes[GATEWAY] < 45_000, "{:?}", line.sent_bytes);
    line.give(GATEWAY, &withheld);
    assert!(line.deliver(&[withheld], 3 * MINUTE));
}
