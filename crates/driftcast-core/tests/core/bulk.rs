//! A gateway mints a payload once for all of its wires, within a bound, and can send it in bursts.

use driftcast_core::node::{Burst, Config, JobKind, LinkConfig, LinkId, LinkKind};
use driftcast_core::payload::{PayloadSpec, SUBTREE_LEAVES};

use crate::rig::*;

fn wire() -> LinkConfig {
    LinkConfig { kind: LinkKind::Wire, rate_bps: 1_000_000_000, ..radio(1400) }
}

/// A node with a dozen idle wires.
fn gateway(signer: &Signer, memory_bytes: u64, all: &[Published]) -> Device {
    let gateway = Device::with_config(signer, 1, wire(), Config { memory_bytes, ..Config::default() });
    let mut gateway = all.iter().fold(gateway, Device::holding);
    (0..12).for_each(|_| _ = gateway.node.add_link(gateway.now, wire()));
    gateway
}

fn ask_for_all(gateway: &mut Device, spec: &PayloadSpec) -> LinkId {
    let (link, mut frame) = (gateway.node.add_link(gateway.now, wire()), Vec::new());
    insistent_request(spec, spec.geometry().block_symbols as u16, false).write(&mut frame);
    gateway.node.receive(gateway.now, link, &frame);
    link
}

/// Gives the links turns until they have nothing to send, and closes them. Returns how many subtrees were minted.
fn serve(gateway: &mut Device, links: &[LinkId]) -> u32 {
    let (mut mints, mut burst, mut busy_at) = (0, Burst::default(), gateway.now.uptime);
    while gateway.now.uptime.since(busy_at) < 20_000 {
        for link in links {
            let has_sent = gateway.node.poll_burst(gateway.now, *link, 200, &mut burst).is_some();
            while let Some(job) = gateway.node.poll_job() {
                mints += u32::from(job.kind() == JobKind::Mint);
                gateway.node.finish(gateway.now, job.run(&gateway.disk));
            }
            // A round of turns that send nothing takes a daemon less time than a mint, so the link keeps its turn.
            if has_sent || gateway.node.poll_burst(gateway.now, *link, 200, &mut burst).is_some() {
                busy_at = gateway.now.uptime;
            }
        }
        gateway.now.uptime.0 += 1_000;
    }
    links.iter().for_each(|link| gateway.node.remove_link(*link));
    mints
}

#[test]
fn askers_that_come_one_after_another_cost_one_minting_and_the_memory_comes_back() {
    let mut signer = Signer::new(256, 0);
    let all = [signer.whole("maps", &noise(1, 1_000_000), false)];
    let (spec, geometry) = (all[0].payloads[0].0, all[0].payloads[0].0.geometry());
    let once = geometry.blocks * geometry.block_symbols.div_ceil(SUBTREE_LEAVES);
    // A small device keeps nothing.
    for (memory_bytes, mintings, kept_bytes) in [(u64::MAX, 1, 1_000_000..1_500_000), (32_000_000, 10, 0..10_000)] {
        let mut gateway = gateway(&signer, memory_bytes, &all);
        let serve_one = |_| {
            let link = ask_for_all(&mut gateway, &spec);
            serve(&mut gateway, &[link])
        };
        assert_eq!((0..10).map(serve_one).sum::<u32>(), mintings * once);
        assert!(gateway.node.counters().sent_symbol_bytes >= 10 * spec.len);
        (gateway.now.uptime.0, gateway.now.wall_ms) =
            (gateway.now.uptime.0 + 61 * SECOND, gateway.now.wall_ms + 61_000);
        let freed_bytes = -allocation_counter::measure(|| gateway.node.wake(gateway.now)).bytes_current;
        assert!(kept_bytes.contains(&freed_bytes), "{freed_bytes}");
    }
}

#[test]
fn wires_that_fetch_far_more_than_the_commons_holds_get_all_of_it_within_the_bound() {
    let mut signer = Signer::new(1400, 0);
    let all = Vec::from_iter((0..60).map(|class| signer.whole(&format!("c{class}"), &noise(class, 400_000), false)));
    // Its commons is 16 MB, which is fewer subtrees than there are wires.
    let mut gateway = gateway(&signer, 160_000_000, &all);
    let memory = allocation_counter::measure(|| {
        let links = Vec::from_iter(all.iter().map(|published| ask_for_all(&mut gateway, &published.payloads[0].0)));
        serve(&mut gateway, &links);
    });
    assert!(memory.bytes_max < 20_000_000, "{memory:?}");
    assert!(gateway.node.counters().sent_symbol_bytes >= 60 * 400_000);
}

/// How a truck fetches 1 MB from a gateway.
#[derive(Clone, Copy, Debug)]
struct Way {
    fleet_mtu: usize,
    wires: usize,
    /// Its wires are replaced after so many frames.
    contact_frames: usize,
    burst_frames: usize,
    loss: f64,
}

const PLAIN: Way = Way { fleet_mtu: 256, wires: 1, contact_frames: usize::MAX, burst_frames: 1, loss: 0.0 };

/// Returns the bytes sent, with each burst padded to its longest frame, over the bundle's.
fn cost(way: Way) -> f64 {
    let mut signer = Signer::new(way.fleet_mtu, 0);
    let all = [signer.whole("maps", &noise(1, 1_000_000), false)];
    let (mut gateway, mut truck) = (gateway(&signer, u64::MAX, &all), Device::new(&signer, 2, wire()));
    let (mut ends, mut frames_left, mut sent_bytes) = (Vec::new(), 0, 0);
    let (mut burst, mut frame, mut dice) = (Burst::default(), Vec::new(), fastrand::Rng::with_seed(1));
    while !truck.has(&all[0]) {
        assert!(truck.now.uptime.0 < 60 * SECOND, "{way:?} stalled");
        if frames_left == 0 {
            for (near, far) in ends {
                gateway.node.remove_link(near);
                truck.node.remove_link(far);
            }
            let open = |_| (gateway.node.add_link(gateway.now, wire()), truck.node.add_link(truck.now, wire()));
            (ends, frames_left) = ((0..way.wires).map(open).collect(), way.contact_frames);
        }
        for &(near, far) in &ends {
            while truck.node.poll_frame(truck.now, far, &mut frame).is_some() {
                gateway.node.receive(gateway.now, near, &frame);
            }
            if gateway.node.poll_burst(gateway.now, near, way.burst_frames, &mut burst).is_some() {
                let (count, len) = (burst.frames().len(), burst.frames().map(<[u8]>::len).max().unwrap());
                assert!(count <= way.burst_frames && len <= wire().mtu);
                (sent_bytes, frames_left) = (sent_bytes + count * (len + 28), frames_left.saturating_sub(count));
                for frame in burst.frames().filter(|_| dice.f64() >= way.loss) {
                    truck.node.receive(truck.now, far, &[&vec![0; len - frame.len()], frame].concat());
                }
            }
        }
        [&mut gateway, &mut truck].into_iter().for_each(|device| device.pass(1_000));
    }
    assert!(way.burst_frames == 1 || truck.now.uptime.0 < SECOND / 2, "{way:?} came a frame at a time");
    sent_bytes as f64 / 1e6
}

#[test]
fn a_truck_with_short_contacts_or_two_wires_is_not_sent_the_same_symbols_again() {
    let once = cost(PLAIN);
    for way in [Way { contact_frames: 200, ..PLAIN }, Way { contact_frames: 20, ..PLAIN }, Way { wires: 2, ..PLAIN }] {
        let cost = cost(way);
        assert!(cost < 1.1 * once, "{way:?}: {cost} against {once}");
    }
}

#[test]
fn bursts_cost_little_more_than_single_frames_whatever_the_size_of_the_symbols() {
    for (fleet_mtu, loss) in [200, 256, 700, 1400].into_iter().flat_map(|mtu| [(mtu, 0.0), (mtu, 0.1)]) {
        let [single, burst] = [1, 45].map(|burst_frames| cost(Way { fleet_mtu, burst_frames, loss, ..PLAIN }));
        assert!(burst < 1.2 * single, "{fleet_mtu} at {loss}: {burst} against {single}");
    }
}
