//! Wires: a gateway's memory does not follow their number, and little is minted or sent in vain.

use std::collections::VecDeque;

use driftcast_core::node::{Config, Job, JobKind, LinkConfig, LinkId, LinkKind};
use driftcast_core::payload::SUBTREE_LEAVES;
use driftcast_core::wire::{LeafMap, Request};

use crate::rig::*;

const WIRES: usize = 400;

fn wire() -> LinkConfig {
    LinkConfig { kind: LinkKind::Wire, ..radio(1400) }
}

/// Adds a wire on which `request` is heard.
fn add_asker(gateway: &mut Device, request: &Request) -> LinkId {
    let (link, mut frame) = (gateway.node.add_link(gateway.now, wire()), Vec::new());
    request.write(&mut frame);
    gateway.node.receive(gateway.now, link, &frame);
    link
}

/// Gives each wire a turn, which it keeps if it must first wait for a mint. Returns how many subtrees were minted.
fn serve(gateway: &mut Device, links: &[LinkId], sent_bytes: &mut [usize]) -> usize {
    let mut mints = 0;
    for (link, sent_bytes) in links.iter().zip(sent_bytes) {
        let mut frame = Vec::new();
        gateway.node.poll_frame(gateway.now, *link, &mut frame);
        while let Some(job) = gateway.node.poll_job() {
            mints += usize::from(job.kind() == JobKind::Mint);
            gateway.node.finish(gateway.now, job.run(&gateway.disk));
        }
        if frame.is_empty() {
            gateway.node.poll_frame(gateway.now, *link, &mut frame);
        }
        *sent_bytes += frame.len();
    }
    mints
}

/// Serves wires that each claim to have `touched` something else, and then a device that has part of the payload.
/// Returns how many subtrees were minted for the wires.
fn serve_claims(touched: impl Fn(&mut fastrand::Rng) -> u64) -> usize {
    let mut signer = Signer::new(1400, 0);
    let published = signer.whole("maps", &noise(1, 4_000_000), false);
    let (spec, mut rng) = (published.payloads[0].0, fastrand::Rng::with_seed(1));
    let mut gateway = Device::new(&signer, 1, wire()).holding(&published);
    let (mut mints, mut sent_bytes) = (0, [0; WIRES]);
    let memory = allocation_counter::measure(|| {
        let claim = |touched: u64| Request { touched: touched.to_le_bytes(), ..insistent_request(&spec, 500, false) };
        let links: Vec<_> = (0..WIRES).map(|_| add_asker(&mut gateway, &claim(touched(&mut rng)))).collect();
        for _turn in 0..20 {
            mints += serve(&mut gateway, &links, &mut sent_bytes);
            gateway.pass(10_000);
        }
    });
    assert!(memory.bytes_max < 48_000_000, "{memory:?} after {mints} mints");
    assert!(sent_bytes.iter().all(|bytes| *bytes > 10_000), "{sent_bytes:?}");

    let (mut device, geometry) = (Device::new(&signer, 2, wire()), spec.geometry());
    device.hear_statement(published.release.statement());
    let first_half = |block| geometry.leaves_of(block).take(geometry.block_symbols as usize / 2);
    published.frames((0..geometry.blocks).flat_map(first_half)).iter().for_each(|frame| device.hear(frame));
    device.pass(gateway.now.uptime.0);
    let before = gateway.node.counters().sent_symbol_bytes;
    fetch(&mut gateway, &mut device, &published, 0.0, 20.0);
    let sent = gateway.node.counters().sent_symbol_bytes - before;
    assert!(sent < spec.len * 6 / 10, "{sent} bytes for the other half");
    mints
}

#[test]
fn wires_that_have_different_leaves_share_subtrees() {
    let mints = serve_claims(|rng| rng.u64(..) & rng.u64(..));
    assert!(mints < 96, "{mints} mints");
}

#[test]
fn wires_that_claim_nearly_every_subtree_cannot_fill_the_memory() {
    serve_claims(|rng| !(1 << rng.u32(..64)) & !(1 << rng.u32(..64)) & !(1 << rng.u32(..64)));
}

#[test]
fn wires_that_can_share_nothing_are_all_served_within_the_bound() {
    let mut signer = Signer::new(1400, 0);
    let all: Vec<_> = (0..50).map(|class| signer.whole(&format!("c{class}"), &noise(class, 60_000), false)).collect();
    // It has too little memory for a commons, which has a bound and a test of its own.
    let config = Config { memory_bytes: 100_000_000, ..Config::default() };
    let mut gateway = all.iter().fold(Device::with_config(&signer, 1, wire(), config), Device::holding);
    let (mut mints, mut sent_bytes) = (0, vec![0; 4 * all.len()]);
    let memory = allocation_counter::measure(|| {
        let requests = all.iter().flat_map(|published| {
            // Each payload has four subtrees, and each wire claims to have symbols of all but one.
            [0, 16, 32, 48].map(|part| Request {
                touched: (!(0xffff_u64 << part)).to_le_bytes(),
                ..insistent_request(&published.payloads[0].0, 16, false)
            })
        });
        let links: Vec<_> = requests.map(|request| add_asker(&mut gateway, &request)).collect();
        for _turn in 0..10 {
            mints += serve(&mut gateway, &links, &mut sent_bytes);
            gateway.pass(10_000);
        }
    });
    assert!(memory.bytes_max < 48_000_000, "{memory:?} after {mints} mints");
    assert!(mints > 4 * all.len(), "nothing was evicted and minted again");
    assert!(sent_bytes.iter().all(|bytes| *bytes > 6000), "{sent_bytes:?}");
}

#[test]
fn a_wire_that_is_forwarded_to_costs_little_memory() {
    let mut signer = Signer::new(1400, 0);
    let published = signer.whole("maps", &noise(1, 4_000_000), false);
    let (spec, mut gateway) = (published.payloads[0].0, Device::new(&signer, 1, wire()));
    let geometry = spec.geometry();
    gateway.hear_statement(published.release.statement());
    let most = |block| geometry.leaves_of(block).take(geometry.block_symbols as usize - 10);
    published.frames((0..geometry.blocks).flat_map(most)).iter().for_each(|frame| gateway.hear(frame));
    let map = LeafMap { len: geometry.leaves(), ..LeafMap::default() };
    let (request, mut sent_bytes) = (Request { map, ..insistent_request(&spec, 500, false) }, [0; WIRES]);
    let memory = allocation_counter::measure(|| {
        let links: Vec<_> = (0..WIRES).map(|_| add_asker(&mut gateway, &request)).collect();
        for _turn in 0..5 {
            serve(&mut gateway, &links, &mut sent_bytes);
            gateway.pass(10_000);
        }
    });
    assert!(sent_bytes.iter().all(|bytes| *bytes > 2000), "{sent_bytes:?}");
    assert!(memory.bytes_max < 12_000 * WIRES as u64, "{memory:?}");
}

#[test]
fn a_node_with_too_many_wires_serves_them_only_whole_payloads() {
    let mut signer = Signer::new(1400, 0);
    let published = signer.whole("maps", &noise(1, 400_000), false);
    let (spec, mut gateway) = (published.payloads[0].0, Device::new(&signer, 1, wire()));
    gateway.hear_statement(published.release.statement());
    gateway.node.forward_to_at_most(2);
    let (symbols, map) =
        (spec.geometry().block_symbols, LeafMap { len: spec.geometry().leaves(), ..LeafMap::default() });
    let request = Request { map, ..insistent_request(&spec, 100, false) };
    for (leaves, is_served) in
        [(0..symbols - 20, true), (symbols..symbols + 1, false), (symbols + 1..symbols + 30, true)]
    {
        published.frames(leaves).iter().for_each(|frame| gateway.hear(frame));
        let (links, mut sent_bytes) = ([add_asker(&mut gateway, &request)], [0]);
        for _turn in 0..10 {
            serve(&mut gateway, &links, &mut sent_bytes);
            gateway.pass(10_000);
        }
        assert_eq!(sent_bytes[0] > 4_000, is_served, "{sent_bytes:?}");
    }
}

#[test]
fn a_holder_sends_nearly_all_that_it_mints_however_slow_its_processor() {
    let mut signer = Signer::new(256, 0);
    let published = signer.whole("maps", &noise(1, 8_000_000), false);
    let geometry = published.payloads[0].0.geometry();
    let needed_mints = u64::from(geometry.blocks * geometry.block_symbols.div_ceil(SUBTREE_LEAVES));
    let fast = LinkConfig { rate_bps: 10_000_000_000, ..wire() };
    for mint_ms in [5, 40, 300] {
        let (mut holder, mut device) =
            (Device::new(&signer, 1, fast).holding(&published), Device::new(&signer, 2, fast));
        let (mut mints, mut running, mut frame) = (0, None, Vec::new());
        for now_ms in 0..needed_mints * mint_ms * 3 / 2 + 1_000 {
            holder.now.uptime.0 += 1_000;
            device.pass(1_000);
            if let Some((_, job)) = running.take_if(|(done_ms, _): &mut (u64, Job)| *done_ms <= now_ms) {
                mints += u64::from(job.kind() == JobKind::Mint);
                holder.node.finish(holder.now, job.run(&holder.disk));
            }
            running = running.or_else(|| holder.node.poll_job().map(|job| (now_ms + mint_ms, job)));
            while let Some(request) = device.speak() {
                holder.node.receive(holder.now, holder.link, &request);
            }
            while holder.node.poll_frame(holder.now, holder.link, &mut frame).is_some() {
                device.hear(&frame);
            }
        }
        assert!(device.has(&published) && mints <= needed_mints * 7 / 5, "{mints} mints of {mint_ms} ms");
    }
}

/// Roadside units on wires with 10 ms of delay. The first `holders` have the bundle. Returns the most that any other
/// receives, over the bundle's size, and the milliseconds until all have it.
fn spread(len: usize, holders: usize, wires: &[(usize, usize, u64)]) -> (f64, u64) {
    let mut signer = Signer::new(256, 0);
    let published = signer.whole("maps", &noise(1, len), false);
    let count = wires.iter().map(|wire| wire.1).max().unwrap() + 1;
    let mut units: Vec<_> = (0..count).map(|seed| Device::new(&signer, seed as u64, wire())).collect();
    units.iter_mut().for_each(|unit| unit.node.remove_link(unit.link));
    let (start, mut ends) = (units[0].now, Vec::new());
    for &(a, b, rate_bps) in wires {
        let mut open = |at: usize| (at, units[at].node.add_link(start, LinkConfig { rate_bps, ..wire() }));
        let (a, b) = (open(a), open(b));
        ends.extend([(a, b), (b, a)]);
    }
    let (mut on_its_way, mut received_bytes, mut frame) = (VecDeque::new(), vec![0; count], Vec::new());
    let (mut dice, mut took_ms) = (fastrand::Rng::with_seed(1), None);
    for now_ms in 0..120_000 {
        for unit in units[..holders].iter_mut().filter(|_| now_ms == 500) {
            unit.node.import(unit.now, published.parcel());
        }
        units.iter_mut().for_each(|unit| unit.pass(1_000));
        while let Some((_, (to, link), frame)) =
            on_its_way.pop_front_if(|(at_ms, ..): &mut (_, (usize, _), Vec<u8>)| *at_ms <= now_ms)
        {
            received_bytes[to] += frame.len();
            let unit = &mut units[to];
            unit.node.receive(unit.now, link, &frame);
        }
        for &((from, link), to) in &ends {
            let unit = &mut units[from];
            while unit.node.poll_frame(unit.now, link, &mut frame).is_some() {
                on_its_way.extend((dice.f64() > 0.01).then(|| (now_ms + 10, to, frame.clone())));
            }
        }
        took_ms = took_ms.or(units.iter().all(|unit| !unit.files().active.is_empty()).then(|| now_ms - 500));
        if let Some(took_ms) = took_ms.filter(|took_ms| now_ms > took_ms + 3_000) {
            assert!(units.iter().all(|unit| unit.has(&published)));
            let costs = received_bytes[holders..].iter().map(|bytes| *bytes as f64 / len as f64);
            return (costs.fold(0.0, f64::max), took_ms);
        }
    }
    panic!("the bundle did not spread");
}

#[test]
fn a_unit_gets_a_large_bundle_about_once_from_several_holders_and_at_their_joint_rate() {
    for rates in [&[20_000_000; 4][..], &[100_000, 2_000_000, 50_000_000]] {
        let star: Vec<_> = (0..).zip(rates).map(|(holder, rate)| (holder, rates.len(), *rate)).collect();
        for len in [2_000_000, 8_000_000] {
            let ((cost, took_ms), least_ms) =
                (spread(len, rates.len(), &star), len as u64 * 8_000 / rates.iter().sum::<u64>());
            assert!(
                cost < 1.3 && took_ms < least_ms * 3 / 2,
                "{len} bytes at {rates:?}: {cost} times, in {took_ms} ms"
            );
        }
    }
}

#[test]
fn units_that_forward_to_each_other_get_a_large_bundle_about_once() {
    let parents = |unit: usize| if unit < 4 { vec![0] } else { vec![unit / 4, unit - 1] };
    let mesh = (1..16).flat_map(|unit| parents(unit).into_iter().map(move |parent| (parent, unit, 20_000_000)));
    let (cost, took_ms) = spread(2_000_000, 1, &mesh.collect::<Vec<_>>());
    assert!(cost < 1.3 && took_ms < 1_200, "{cost} times, in {took_ms} ms");
}

#[test]
fn requests_that_come_between_the_frames_of_a_slow_path_do_not_turn_them_all_into_anchors() {
    for mtu in [200, 500] {
        let (mut signer, config) = (Signer::new(mtu, 0), LinkConfig { mtu, ..wire() });
        let revoked = signer.whole("bans", &noise(0, 20_000), true);
        let (mut gateway, mut truck) =
            (Device::new(&signer, 1, config).holding(&revoked), Device::new(&signer, 2, config));
        let mut frame = Vec::new();
        // Neither end knows that the path takes a frame only every second.
        for tick in 0..100 * 2 * 20_000 / mtu {
            if tick % 100 == 0 && gateway.node.poll_frame(gateway.now, gateway.link, &mut frame).is_some() {
                truck.hear(&frame);
            }
            if truck.node.poll_frame(truck.now, truck.link, &mut frame).is_some() {
                gateway.hear(&frame);
            }
            for device in [&mut gateway, &mut truck] {
                device.work();
                device.pass(SECOND / 100);
            }
        }
        assert!(truck.has(&revoked), "{mtu}: {:?}", gateway.node.counters());
    }
}
