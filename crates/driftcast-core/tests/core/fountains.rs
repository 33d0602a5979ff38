//! A beam of many small classes, whose changes go in one fountain.

use driftcast_core::node::{Config, LinkConfig, LinkKind};
use driftcast_core::payload::fountain::{Edition, Window};
use driftcast_core::statement::{Description, Head, Kind, Statement, Unstamped};
use driftcast_core::storage::Key;
use driftcast_core::wire::{self, Part};
use driftcast_core::{Version, parcel::Parcel};
use driftcast_format::relay::Relay;

use crate::rig::*;

pub const BEAM: LinkConfig = LinkConfig { kind: LinkKind::SendOnly, rate_bps: 4000, mtu: 256, frame_overhead: 28 };
const DISH: LinkConfig = LinkConfig { kind: LinkKind::ReceiveOnly, ..BEAM };

/// An issuer with a beam.
pub struct Uplink {
    pub signer: Signer,
    pub device: Device,
    pub newest: Vec<Published>,
}

impl Uplink {
    pub fn new(classes: usize, bundle_bytes: usize) -> Self {
        Self::with_link(classes, bundle_bytes, BEAM)
    }

    pub fn with_link(classes: usize, bundle_bytes: usize, link: LinkConfig) -> Self {
        Self::signed_by(Signer::new(BEAM.mtu, 12), classes, bundle_bytes, link)
    }

    pub fn signed_by(mut signer: Signer, classes: usize, bundle_bytes: usize, link: LinkConfig) -> Self {
        let config = Config { classes: Some([].into()), ..Config::default() };
        let publish = |class: usize| signer.whole(&format!("zone{class}"), &noise(class as u64, bundle_bytes), false);
        let newest: Vec<_> = (0..classes).map(publish).collect();
        let device = newest.iter().fold(Device::with_config(&signer, 1, link, config), Device::holding);
        let mut uplink = Self { signer, device, newest };
        uplink.send(5);
        uplink
    }

    pub fn listener(&self) -> Device {
        Device::new(&self.signer, 2, DISH)
    }

    pub fn add_to(&mut self, class: usize, bytes: usize, urgent: bool) {
        let bundle = [&self.newest[class].bundle[..], &noise(self.signer.time.0, bytes)].concat();
        self.newest[class] = self.signer.step(&format!("zone{class}"), &bundle, urgent);
        self.device.node.import(self.device.now, self.newest[class].parcel());
    }

    /// Changes the keys, and signs every release again.
    pub fn rotate(&mut self) {
        let mut statements = vec![self.signer.rotate(&[])];
        self.newest = self.newest.iter().map(|old| self.signer.repeat(old)).collect();
        statements.extend(self.newest.iter().map(|published| published.release.statement().clone()));
        self.device.node.import(self.device.now, Parcel { statements, payloads: Vec::new() });
    }

    fn sign(&self, edition: &Edition) -> Statement {
        stamped(Unstamped::description(edition, &self.signer.trust, &self.signer.key).unwrap(), 12)
    }

    pub fn sign_if_due(&mut self) {
        if let Some(edition) = self.device.node.knowledge().unsigned_edition {
            let parcel = Parcel { statements: vec![self.sign(&edition)], payloads: Vec::new() };
            assert_eq!(self.device.node.import(self.device.now, parcel).accepted, 1);
        }
    }

    /// All that the beam sends in that time.
    pub fn send(&mut self, seconds: u64) -> Vec<Vec<u8>> {
        let (end, mut frames) = (self.device.now.uptime + seconds * SECOND, Vec::new());
        while self.device.now.uptime < end {
            self.sign_if_due();
            let frame = self.device.speak();
            self.device.pass(airtime_us(frame.as_deref().unwrap_or_default()));
            frames.extend(frame);
        }
        frames
    }

    pub fn fountain(&mut self, seconds: u64) -> Vec<Vec<u8>> {
        self.send(seconds).into_iter().filter(|frame| is_fountains(frame)).collect()
    }

    pub fn lacked_by(&self, truck: &Device) -> usize {
        self.newest.iter().filter(|published| !truck.has(published)).count()
    }
}

pub fn airtime_us(frame: &[u8]) -> u64 {
    (frame.len() + BEAM.frame_overhead) as u64 * 8 * SECOND / BEAM.rate_bps
}

pub fn is_fountains(frame: &[u8]) -> bool {
    edition_in(frame).is_some() || matches!(wire::parts(frame).next(), Some(Part::Fountain { .. }))
}

fn edition_in(frame: &[u8]) -> Option<Edition> {
    let Some(Part::Head(head)) = wire::parts(frame).next() else { return None };
    Head::parse(head).ok().filter(|head| head.kind == Kind::Description)?;
    Some(Description::unverified(&vec![head.to_vec().into()].try_into().unwrap()).unwrap())
}

pub fn play(truck: &mut Device, frames: &[Vec<u8>], loss: f64) {
    let mut rng = fastrand::Rng::with_seed(truck.now.uptime.0);
    for frame in frames {
        truck.pass(airtime_us(frame));
        if rng.f64() >= loss {
            truck.hear(frame);
        }
    }
}

#[test]
fn sixty_four_classes_arrive_in_ten_minutes_at_a_fifth_loss_whether_in_one_stay_or_in_ten() {
    let mut uplink = Uplink::new(64, 1500);
    for stays in [1, 10] {
        let mut truck = uplink.listener();
        for _ in 0..stays {
            play(&mut truck, &uplink.send(600 / stays), 0.2);
            uplink.send(100);
            truck.pass(3 * SECOND);
            truck.restart();
        }
        assert_eq!(uplink.lacked_by(&truck), 0, "in {stays} stays");
    }
}

#[test]
fn a_listener_fills_in_what_other_links_brought_and_needs_only_the_rest() {
    let mut uplink = Uplink::new(40, 1500);
    let mut truck = uplink.newest[3..].iter().fold(uplink.listener(), Device::holding);
    // The three classes fill 23 symbols, and all of them 300.
    play(&mut truck, &uplink.fountain(300)[..60], 0.0);
    assert_eq!(uplink.lacked_by(&truck), 0);
}

#[test]
fn symbols_add_up_across_editions_and_restarts() {
    let mut uplink = Uplink::new(20, 100);
    let (mut truck, mut editions) = (uplink.newest.iter().fold(uplink.listener(), Device::holding), Vec::new());
    (0..20).for_each(|class| uplink.add_to(class, 1500, false));
    // Each stay brings under a third of the content.
    for stay in 0..6 {
        uplink.add_to(stay, 300, false);
        uplink.send(600);
        let frames = &uplink.fountain(200)[..54];
        editions.extend(frames.iter().find_map(|frame| edition_in(frame)));
        play(&mut truck, frames, 0.0);
        truck.pass(3 * SECOND);
        truck.restart();
        assert!(stay > 1 || uplink.lacked_by(&truck) == 20);
    }
    editions.dedup();
    assert_eq!((editions.len(), uplink.lacked_by(&truck)), (6, 0));
}

#[test]
fn a_later_table_makes_use_of_the_symbols_whose_own_table_was_missed() {
    let mut uplink = Uplink::new(40, 1500);
    let mut truck = uplink.listener().holding(&uplink.newest[0]);
    let frames = uplink.fountain(600);
    let edition = frames.iter().find_map(|frame| edition_in(frame)).unwrap();
    let is_tables = |frame: &[u8]| {
        let Some(Part::Fountain { branch, .. }) = wire::parts(frame).next() else { return false };
        branch.has_symbols && edition.window(branch.span.first) == Window::Table
    };
    play(&mut truck, &Vec::from_iter(frames.into_iter().filter(|frame| !is_tables(frame))), 0.0);
    truck.pass(3 * SECOND);
    truck.restart();
    uplink.add_to(0, 300, false);
    uplink.send(10);
    assert_eq!(uplink.lacked_by(&truck), 40);
    play(&mut truck, &uplink.fountain(200)[..100], 0.0);
    assert_eq!(uplink.lacked_by(&truck), 0);
}

#[test]
fn a_listener_follows_a_table_that_has_grown_too_long_into_a_new_series() {
    let mut uplink = Uplink::new(40, 1500);
    let (mut truck, mut series) = (uplink.newest.iter().fold(uplink.listener(), Device::holding), Vec::new());
    for _ in 0..4 {
        (0..40).for_each(|class| uplink.add_to(class, 200, false));
        let frames = uplink.fountain(600);
        series.extend(frames.iter().filter_map(|frame| Some(edition_in(frame)?.series)));
        play(&mut truck, &frames, 0.0);
        assert_eq!(uplink.lacked_by(&truck), 0);
    }
    series.dedup();
    assert!((2..=3).contains(&series.len()), "{series:?}");
}

#[test]
fn revocations_do_not_wait_for_the_routine_changes() {
    let mut uplink = Uplink::new(40, 100);
    let mut truck = uplink.newest.iter().fold(uplink.listener(), Device::holding);
    (0..40).for_each(|class| uplink.add_to(class, if class < 2 { 400 } else { 1500 }, class < 2));
    uplink.send(5);
    play(&mut truck, &uplink.fountain(200)[..90], 0.0);
    assert!(truck.has(&uplink.newest[0]) && truck.has(&uplink.newest[1]));
    assert_eq!(uplink.lacked_by(&truck), 38);
}

#[test]
fn a_revocation_that_is_too_large_for_a_full_fountain_keeps_its_ten_minutes() {
    let mut uplink = Uplink::new(64, 1700);
    let mut truck = uplink.newest.iter().fold(uplink.listener(), Device::holding);
    uplink.add_to(0, 40_000, true);
    let heartbeat = uplink.signer.heartbeat(START_MS + 300_000);
    uplink.device.hear_statement(&heartbeat);
    uplink.send(300);
    play(&mut truck, &uplink.send(600), 0.2);
    assert_eq!(uplink.lacked_by(&truck), 0);
}

#[test]
fn junk_at_fifty_times_the_traffic_buys_no_signature_check_and_is_never_kept() {
    let mut uplink = Uplink::new(40, 420);
    let (mut truck, mut rng, frames) = (uplink.listener(), fastrand::Rng::with_seed(1), uplink.fountain(900));
    // With no junk it takes 135 frames.
    for frame in &frames[..170] {
        for _ in 0..50 {
            let mut forged = frame.clone();
            forged[frame.len() - rng.usize(1..20)] ^= rng.u8(1..);
            let is_stamped = |part| matches!(part, Part::Head(it) if Head::parse(it).unwrap().stamp(12).is_some());
            if !wire::parts(&forged).any(is_stamped) {
                truck.hear(&forged);
            }
        }
        play(&mut truck, std::slice::from_ref(frame), 0.0);
    }
    let counters = truck.node.counters();
    assert!(counters.refused.forged_symbols > 4000 && counters.symbols_accepted < 170, "{counters:?}");
    assert_eq!((uplink.lacked_by(&truck), counters.signature_checks), (0, 1 + 40));
}

#[test]
fn replayed_descriptions_buy_one_check_each_and_displace_no_progress() {
    let mut uplink = Uplink::new(40, 420);
    let (mut truck, frames) = (uplink.listener(), uplink.fountain(900));
    play(&mut truck, &frames[..90], 0.0);
    let current = frames.iter().find_map(|frame| edition_in(frame)).unwrap();
    let symbol = frames.iter().rfind(|frame| edition_in(frame).is_none()).unwrap();
    let replay = |age: u8| {
        let old = Edition { version: Version(current.version.0 - u64::from(age)), root: [age; 12], ..current };
        let signed = uplink.signer.trust.check(uplink.sign(&old)).unwrap();
        let description = wire::fountain::description_frame(&Description::open(&signed).unwrap());
        [description, [&symbol[..4], &old.tag(), &symbol[6..]].concat()]
    };
    let replays: Vec<_> = (1..=100).rev().flat_map(replay).collect();
    (0..3).for_each(|_| play(&mut truck, &replays, 0.0));
    assert_eq!((uplink.lacked_by(&truck), truck.node.counters().signature_checks), (40, 1 + 100));
    play(&mut truck, &frames[90..160], 0.0);
    assert_eq!(uplink.lacked_by(&truck), 0);
}

#[test]
fn a_relay_with_no_key_mints_the_edition_that_it_has_solved() {
    let mut uplink = Uplink::new(40, 420);
    let (mut relay, mut truck) = (uplink.listener(), uplink.listener());
    let onward = relay.node.add_link(relay.now, BEAM);
    play(&mut relay, &uplink.send(600), 0.2);
    relay.link = onward;
    for _ in 0..1000 {
        relay.pass(SECOND);
        play(&mut truck, relay.speak().filter(|frame| is_fountains(frame)).as_slice(), 0.0);
    }
    assert_eq!(uplink.lacked_by(&truck), 0);
}

#[test]
fn a_new_root_gets_a_new_edition() {
    let mut uplink = Uplink::new(40, 420);
    uplink.rotate();
    let mut truck = uplink.listener();
    play(&mut truck, &uplink.fountain(600), 0.0);
    assert_eq!(uplink.lacked_by(&truck), 0);
}

#[test]
fn a_beam_of_few_classes_has_no_fountain_and_no_other_link_passes_one_on() {
    assert_eq!(Uplink::new(25, 770).fountain(600).len(), 0);
    let mut uplink = Uplink::new(40, 420);
    for kind in [LinkKind::Shared, LinkKind::Wire] {
        let mut truck = uplink.listener();
        let other = truck.node.add_link(truck.now, LinkConfig { kind, ..radio(1400) });
        let (mut said, mut out) = (Vec::new(), Vec::new());
        for frame in uplink.send(600) {
            play(&mut truck, &[frame], 0.0);
            said.extend(truck.node.poll_frame(truck.now, other, &mut out).map(|_| out.clone()));
        }
        assert!(uplink.lacked_by(&truck) == 0 && !said.is_empty() && !said.iter().any(|frame| is_fountains(frame)));
    }
}

#[test]
fn its_file_keeps_within_the_storage_cap_and_a_listener_that_lacks_nothing_leaves_the_disk_alone() {
    let mut uplink = Uplink::new(64, 1500);
    let config = Config { storage_cap_bytes: 150_000, ..Config::default() };
    let (mut cramped, mut roomy) = (Device::with_config(&uplink.signer, 3, DISH, config), uplink.listener());
    let frames = uplink.fountain(1500);
    let file_bytes = [&mut cramped, &mut roomy].map(|truck| {
        play(truck, &frames[..400], 0.0);
        truck.files().objects[&Key::Fountain].len()
    });
    // The plan keeps 131,072 bytes for the floor and the notes.
    assert!(file_bytes[0] <= 150_000 - 131_072 && file_bytes[1] > 60_000, "{file_bytes:?}");
    play(&mut roomy, &frames[400..800], 0.0);
    let changes = roomy.files().changes;
    play(&mut roomy, &frames[800..], 0.0);
    assert_eq!((uplink.lacked_by(&roomy), roomy.files().changes), (0, changes));
}

/// What a truck lacks after so long, if it was 60 steps behind a revocation.
fn lacked_from_far_behind(seconds: u64) -> usize {
    let mut uplink = Uplink::new(20, 1500);
    let mut truck = uplink.newest.iter().fold(uplink.listener(), Device::holding);
    (0..60).for_each(|_| uplink.add_to(0, 700, false));
    uplink.add_to(0, 400, true);
    let heartbeat = uplink.signer.heartbeat(START_MS + 300_000);
    uplink.device.hear_statement(&heartbeat);
    assert!(!uplink.fountain(300).is_empty());
    play(&mut truck, &uplink.send(seconds), 0.1);
    uplink.lacked_by(&truck)
}

#[test]
fn a_busy_fountain_leaves_the_steps_before_a_revocation_their_minimum_share() {
    assert_eq!(lacked_from_far_behind(600), 0);
}

#[test]
fn a_busy_fountain_leaves_the_steps_before_a_revocation_half_of_the_beam() {
    assert!(lacked_from_far_behind(270) == 0);
}
