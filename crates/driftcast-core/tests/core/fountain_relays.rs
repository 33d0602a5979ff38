//! The fountain of a relay that has a beam and no key, and hears the issuer only over wires.

use driftcast_core::Version;
use driftcast_core::node::{LinkConfig, LinkId, LinkKind};
use driftcast_core::wire::fountain::Subscription;
use driftcast_format::relay::Relay;

use crate::fountains::{BEAM, Uplink, airtime_us, is_fountains, play};
use crate::rig::*;

const WIRE: LinkConfig = LinkConfig { kind: LinkKind::Wire, rate_bps: 1_000_000, mtu: 1400, frame_overhead: 28 };
const TICK_US: u64 = 20_000;

/// An issuer with no beam, a gateway and a relay, in a row.
struct Chain {
    uplink: Uplink,
    gateway: Device,
    onward: LinkId,
    relay: Device,
    beam: Option<LinkId>,
    /// The frames of the fountain that the wires have carried.
    wired_frames: usize,
}

impl Chain {
    fn new(classes: usize, has_beam: bool) -> Self {
        let uplink = Uplink::with_link(classes, 1500, WIRE);
        let [mut gateway, mut relay] = [3, 4].map(|seed| Device::new(&uplink.signer, seed, WIRE));
        let onward = gateway.node.add_link(gateway.now, WIRE);
        let beam = has_beam.then(|| relay.node.add_link(relay.now, BEAM));
        Self { uplink, gateway, onward, relay, beam, wired_frames: 0 }
    }

    /// Returns what the relay's beam sends in that time.
    fn run(&mut self, seconds: u64, loses_fountain: bool) -> Vec<Vec<u8>> {
        let (mut beamed, mut frame) = (Vec::new(), Vec::new());
        for _ in 0..seconds * SECOND / TICK_US {
            self.uplink.sign_if_due();
            let mut devices = [&mut self.uplink.device, &mut self.gateway, &mut self.relay];
            let wires = [[(0, devices[0].link), (1, devices[1].link)], [(1, self.onward), (2, devices[2].link)]];
            for [(from, out), (to, into)] in wires.into_iter().flat_map(|[a, b]| [[a, b], [b, a]]) {
                if devices[from].node.poll_frame(devices[from].now, out, &mut frame).is_some() {
                    self.wired_frames += usize::from(is_fountains(&frame));
                    if !(loses_fountain && is_fountains(&frame)) {
                        devices[to].node.receive(devices[to].now, into, &frame);
                    }
                }
            }
            devices.iter_mut().for_each(|device| device.pass(TICK_US));
            let sent = self.beam.and_then(|beam| self.relay.node.poll_frame(self.relay.now, beam, &mut frame));
            beamed.extend(sent.map(|_| frame.clone()));
        }
        beamed
    }

    fn lacked_after_ten_minutes(&mut self) -> usize {
        let (mut truck, frames) = (self.uplink.listener(), self.run(600, false));
        assert!(frames.iter().map(|frame| airtime_us(frame)).sum::<u64>() < 602 * SECOND);
        play(&mut truck, &frames, 0.2);
        self.uplink.lacked_by(&truck)
    }
}

#[test]
fn a_relay_two_wires_from_the_issuer_beams_sixty_four_classes_in_ten_minutes() {
    let mut chain = Chain::new(64, true);
    chain.run(30, false);
    assert_eq!(chain.lacked_after_ten_minutes(), 0);

    let mut truck = chain.uplink.newest.iter().fold(chain.uplink.listener(), Device::holding);
    chain.uplink.add_to(0, 400, true);
    play(&mut truck, &Vec::from_iter(chain.run(180, false).into_iter().filter(|frame| is_fountains(frame))), 0.0);
    assert_eq!(chain.uplink.lacked_by(&truck), 0);
}

#[test]
fn a_relay_that_is_fed_by_parcels_beams_sixty_four_classes_in_ten_minutes() {
    let mut uplink = Uplink::new(64, 1500);
    uplink.device = uplink.newest.iter().fold(Device::new(&uplink.signer, 3, BEAM), Device::holding);
    let mut truck = uplink.listener();
    play(&mut truck, &uplink.send(600), 0.2);
    assert_eq!(uplink.lacked_by(&truck), 0);
}

#[test]
fn a_relay_without_a_fountain_brings_each_class_to_99_percent_in_ten_stays_of_a_minute() {
    for (classes, bytes, is_change) in [(64, 1500, false), (40, 2500, false), (64, 700, true)] {
        let mut uplink = Uplink::new(classes, if is_change { 5000 } else { bytes });
        let before = Vec::from_iter(uplink.newest.iter().filter(|_| is_change).cloned());
        (0..before.len()).for_each(|class| uplink.add_to(class, bytes, false));
        uplink.device = uplink.newest.iter().fold(Device::new(&uplink.signer, 3, BEAM), Device::holding);
        let minutes = Vec::from_iter((0..50).map(|_| uplink.send(60)));
        let lacked = |seed| {
            let mut truck = before.iter().fold(uplink.listener(), Device::holding);
            let mut rng = fastrand::Rng::with_seed(seed);
            truck.pass(seed);
            minutes.chunks(5).for_each(|some| play(&mut truck, &some[rng.usize(..5)], 0.2));
            uplink.lacked_by(&truck)
        };
        let lacked: usize = (0..20).map(lacked).sum();
        assert!(lacked <= 20 * classes / 100, "{lacked} of {classes} classes of {bytes} bytes, on 20 trucks");
    }
}

#[test]
fn an_edition_that_the_wires_have_lost_comes_again_after_a_heartbeat() {
    let mut chain = Chain::new(64, true);
    assert!(!chain.run(60, true).iter().any(|frame| is_fountains(frame)));
    let statements = vec![chain.uplink.signer.heartbeat(START_MS + 300_000)];
    let issuer = &mut chain.uplink.device;
    issuer.node.import(issuer.now, driftcast_core::parcel::Parcel { statements, payloads: Vec::new() });
    assert!(chain.run(20, false).iter().any(|frame| is_fountains(frame)));
}

#[test]
fn a_relay_whose_editions_have_stopped_beams_the_later_releases_in_ten_minutes() {
    for changed in [32, 64] {
        let mut chain = Chain::new(64, true);
        chain.run(30, false);
        let mut truck = chain.uplink.newest.iter().fold(chain.uplink.listener(), Device::holding);
        (0..changed).for_each(|class| chain.uplink.add_to(class, 700, false));
        let statements = vec![chain.uplink.signer.heartbeat(START_MS + 300_000)];
        let issuer = &mut chain.uplink.device;
        issuer.node.import(issuer.now, driftcast_core::parcel::Parcel { statements, payloads: Vec::new() });
        chain.run(30, true);
        play(&mut truck, &chain.run(600, true), 0.2);
        assert_eq!(chain.uplink.lacked_by(&truck), 0, "{changed} classes");
    }
}

#[test]
fn wires_that_lead_to_no_beam_of_many_classes_carry_no_edition() {
    for (classes, has_beam) in [(64, false), (8, true)] {
        let mut chain = Chain::new(classes, has_beam);
        chain.run(60, false);
        assert_eq!((chain.uplink.lacked_by(&chain.relay), chain.wired_frames), (0, 0));
    }
}

#[test]
fn a_flood_of_subscriptions_draws_one_table_every_two_seconds_and_leaves_the_issuers_own_beam_alone() {
    let mut uplink = Uplink::new(40, 1500);
    let largest_frame = |uplink: &mut Uplink| uplink.fountain(60).iter().map(Vec::len).max();
    let before = largest_frame(&mut uplink);
    let issuer = &mut uplink.device;
    let (wire, mut request, mut answer, mut answers) = (issuer.node.add_link(issuer.now, WIRE), vec![], vec![], 0);
    Subscription { held: Version::NONE, symbol_size: 0 }.write(&mut request);
    for _ in 0..9 * SECOND / TICK_US {
        issuer.node.receive(issuer.now, wire, &request);
        answers +=
            usize::from(issuer.node.poll_frame(issuer.now, wire, &mut answer).is_some() && is_fountains(&answer));
        issuer.pass(TICK_US);
    }
    assert_eq!((answers, largest_frame(&mut uplink)), (5 * 9, before));
}

#[test]
fn a_false_subscription_for_tiny_symbols_lapses_although_honest_ones_go_on() {
    let mut uplink = Uplink::with_link(40, 1500, WIRE);
    let mut sizes = Vec::new();
    for minute in 0..15 {
        let mut frame = Vec::new();
        Subscription { held: Version::NONE, symbol_size: if minute == 0 { 0 } else { 224 } }.write(&mut frame);
        uplink.device.hear(&frame);
        uplink.device.pass(60 * SECOND);
        sizes.extend(uplink.device.node.knowledge().unsigned_edition.map(|edition| edition.symbol_size));
        uplink.sign_if_due();
    }
    assert_eq!(sizes, [160, 224]);
}

#[test]
fn fast_beams_on_the_way_leave_a_relay_its_fountain() {
    let mut chain = Chain::new(64, true);
    for device in [&mut chain.uplink.device, &mut chain.gateway] {
        device.node.add_link(device.now, LinkConfig { rate_bps: 64_000, ..BEAM });
    }
    chain.run(30, false);
    assert_eq!(chain.lacked_after_ten_minutes(), 0);
}
