//! A radio or a beam on which a budget holds ordinary data back.

use std::collections::VecDeque;

use driftcast_core::budget::{Meter, Saved};
use driftcast_core::node::{LinkConfig, LinkKind, Traffic};
use driftcast_core::parcel::Parcel;

use crate::rig::*;

const BUDGET: u64 = 1_000_000;

/// A device with its budget, if it has one.
pub struct Station {
    pub device: Device,
    link: LinkConfig,
    meter: Option<Meter>,
    sent_bytes: usize,
}

impl Station {
    pub fn new<'a>(
        signer: &Signer,
        seed: u64,
        link: LinkConfig,
        held: impl IntoIterator<Item = &'a Published>,
    ) -> Self {
        Self::of(held.into_iter().fold(Device::new(signer, seed, link), Device::holding), link)
    }

    pub fn of(device: Device, link: LinkConfig) -> Self {
        Self { device, link, meter: None, sent_bytes: 0 }
    }

    /// Gives it a budget whose general bucket will not refill for hours.
    pub fn spent(mut self, bytes_per_day: u64) -> Self {
        let frame_bytes = self.link.mtu + self.link.frame_overhead;
        let meter = self.meter.insert(Meter::new(bytes_per_day, frame_bytes, Saved::default(), self.device.now));
        meter.receive(bytes_per_day as usize, Traffic::Ordinary);
        self.allow();
        self
    }

    pub fn take(&mut self, parcel: Parcel) {
        self.device.node.import(self.device.now, parcel);
        self.device.work();
    }

    fn allow(&mut self) {
        let (device, Some(meter)) = (&mut self.device, &mut self.meter) else { return };
        meter.advance(device.now);
        meter.follow(&device.node);
        device.node.allow(device.link, meter.allowance());
    }

    fn speak(&mut self) -> Option<Vec<u8>> {
        self.allow();
        let (Device { node, now, link, .. }, mut frame) = (&mut self.device, Vec::new());
        let (traffic, bytes) = (node.poll_frame(*now, *link, &mut frame)?, frame.len() + self.link.frame_overhead);
        assert!(self.meter.as_mut().is_none_or(|meter| meter.send(bytes, traffic)));
        self.sent_bytes += bytes;
        Some(frame)
    }
}

/// Keeps the stations in range of each other for `seconds`, or until the last one has `awaited`. Returns whether it has.
pub fn run(stations: &mut [&mut Station], latency_us: u64, seconds: u64, awaited: Option<&Published>) -> bool {
    let (mut now_us, mut coming) = (0, VecDeque::<(u64, usize, Vec<u8>)>::new());
    while now_us < seconds * SECOND {
        let arrived = Vec::from_iter(std::iter::from_fn(|| coming.pop_front_if(|(at_us, ..)| *at_us <= now_us)));
        let mut step_us = SECOND;
        for (place, station) in stations.iter_mut().enumerate() {
            for (.., frame) in arrived.iter().filter(|(_, from, _)| *from != place) {
                station.device.hear(frame);
                station.allow();
            }
            coming.extend(station.speak().map(|frame| (now_us + latency_us, place, frame)));
            station.device.work();
            let Device { node, now, link, .. } = &station.device;
            step_us = node.send_at(*link).map_or(step_us, |at| step_us.min(at.since(now.uptime)));
        }
        if awaited.is_some_and(|published| stations[stations.len() - 1].device.has(published)) {
            return true;
        }
        let step_us = coming.front().map_or(step_us, |(at_us, ..)| step_us.min(at_us - now_us)).max(1_000);
        stations.iter_mut().for_each(|station| station.device.pass(step_us));
        now_us += step_us;
    }
    false
}

fn lists(signer: &mut Signer, count: u64, urgent: bool) -> Vec<Published> {
    (0..count).map(|n| signer.whole(&format!("zone{n}"), &noise(n, 2_000), urgent)).collect()
}

pub fn extend(signer: &mut Signer, old: &Published, len: usize, urgent: bool) -> Published {
    signer.step(old.release.class.as_str(), &[old.bundle.clone(), noise(signer.time.0, len)].concat(), urgent)
}

/// A beam that has spent its reserve on ten young revocations, which its listener has.
fn spent_beam() -> (Signer, Vec<Published>, Station, Station) {
    let (mut signer, link) = (Signer::new(256, 0), |kind| LinkConfig { kind, rate_bps: 1_000_000, ..radio(256) });
    let old = lists(&mut signer, 10, true);
    let mut beam = Station::new(&signer, 1, link(LinkKind::SendOnly), &old).spent(BUDGET);
    let listener = Station::new(&signer, 2, link(LinkKind::ReceiveOnly), &old);
    run(&mut [&mut beam], 0, 10, None);
    assert!(beam.sent_bytes > 69_000);
    (signer, old, beam, listener)
}

#[test]
fn a_beam_keeps_a_revocations_share_until_it_has_the_payload() {
    let (mut signer, old, mut beam, mut listener) = spent_beam();
    let revoked = extend(&mut signer, &old[1], 15_000, true);
    beam.take(Parcel { payloads: vec![], ..revoked.parcel() });
    run(&mut [&mut beam, &mut listener], 0, 300, None);
    beam.take(revoked.parcel());
    assert!(run(&mut [&mut beam, &mut listener], 0, 10, Some(&revoked)));
}

#[test]
fn a_spent_beam_sends_the_revocation_and_not_its_successor() {
    // A gateway that missed the revocation's payload can cut it from a longer log. Otherwise it must send the successor.
    for (later_bytes, has_revocation, is_step) in [(200_000, true, true), (2_000, false, true), (2_000, false, false)] {
        let (mut signer, link) = (Signer::new(256, 0), |kind| LinkConfig { kind, rate_bps: 1_000_000, ..radio(256) });
        let old = signer.whole("bans", &noise(0, 300_000), false);
        let mut beam = Station::new(&signer, 1, link(LinkKind::SendOnly), [&old]).spent(BUDGET);
        let mut listener = Station::new(&signer, 2, link(LinkKind::ReceiveOnly), [&old]);
        let revoked = extend(&mut signer, &old, 600, true);
        let later = if is_step {
            extend(&mut signer, &revoked, later_bytes, false)
        } else {
            signer.whole("bans", &noise(1, later_bytes), false)
        };
        let parcel = revoked.parcel();
        beam.take(if has_revocation { parcel } else { Parcel { payloads: vec![], ..parcel } });
        beam.take(later.parcel());
        let awaited = if is_step { &revoked } else { &later };
        assert!(run(&mut [&mut beam, &mut listener], 0, 10, Some(awaited)), "{later_bytes}, step {is_step}");
    }
}

#[test]
fn a_rotation_gets_one_share_and_leaves_one_for_the_revocation_after_it() {
    for is_root_missed in [false, true] {
        let (mut signer, old, mut beam, mut listener) = spent_beam();
        let mut statements = vec![signer.rotate(&[])];
        statements.extend(old.iter().map(|old| signer.repeat(old).release.statement().clone()));
        let hearers = if is_root_missed { 1 } else { 2 };
        for statement in statements {
            beam.take(Parcel { statements: vec![statement], payloads: vec![] });
            run(&mut [&mut beam, &mut listener][..hearers], 0, 30, None);
            assert!(is_root_missed || listener.device.node.trust().epoch() == 2);
        }
        let revoked = extend(&mut signer, &old[1], 2_000, true);
        beam.take(revoked.parcel());
        assert!(run(&mut [&mut beam, &mut listener], 0, 10, Some(&revoked)), "missed {is_root_missed}");
    }
}

#[test]
fn a_neighbour_that_takes_no_answer_leaves_the_reserve_to_one_that_does() {
    for classes in [1, 40] {
        let mut signer = Signer::new(1400, 0);
        let old = lists(&mut signer, classes, true);
        let mut holder = Station::new(&signer, 1, radio(1400), &old).spent(BUDGET);
        let mut truck = Station::new(&signer, 2, radio(1400), &old);
        // Its fleet wants stamps that these statements lack.
        let mut stranger = Station::new(&Signer::new(1400, 12), 3, radio(1400), []);
        let revoked = extend(&mut signer, &old[0], 2_000, true);
        holder.take(revoked.parcel());
        run(&mut [&mut holder, &mut stranger], 1_000, 600, None);
        assert!(classes > 1 || holder.sent_bytes < 10_000, "{}", holder.sent_bytes);
        assert!(run(&mut [&mut holder, &mut stranger, &mut truck], 1_000, 5, Some(&revoked)), "{classes} classes");
    }
}

#[test]
fn each_of_many_trucks_that_lack_the_same_is_answered_in_seconds() {
    let mut signer = Signer::new(1400, 0);
    let old = lists(&mut signer, 1, false);
    let revoked = extend(&mut signer, &old[0], 10, true);
    let mut holder = Station::new(&signer, 1, radio(1400), [&revoked]).spent(10 * BUDGET);
    for seed in 2..40 {
        let mut truck = Station::new(&signer, seed, radio(1400), &old);
        assert!(run(&mut [&mut holder, &mut truck], 1_000, 5, Some(&revoked)), "truck {seed}");
    }
}

#[test]
fn retries_on_a_radio_with_a_long_round_trip_take_little_of_the_reserve() {
    let mut signer = Signer::new(1400, 0);
    let old = lists(&mut signer, 60, false);
    let revoked = extend(&mut signer, &old[0], 2_000, true);
    let mut holder = Station::new(&signer, 1, radio(1400), old.iter().chain([&revoked]));
    let mut truck = Station::new(&signer, 2, radio(1400), &old).spent(BUDGET);
    assert!(run(&mut [&mut holder, &mut truck], 3 * SECOND, 60, Some(&revoked)));
    assert!(truck.sent_bytes < 20_000, "{}", truck.sent_bytes);
}

#[test]
fn two_spent_radios_that_have_long_differed_find_a_revocation_on_any_page() {
    for (seed, rate_bps) in (0..6).zip([3_000_000, 64_000].into_iter().cycle()) {
        let (mut signer, link) = (Signer::new(256, 0), LinkConfig { rate_bps, ..radio(256) });
        let mut old = lists(&mut signer, 60, false);
        old.push(signer.whole("bans", b"deny 3", true));
        let [mut holder, mut truck] = [0, 1].map(|end| Station::new(&signer, 2 * seed + end, link, &old).spent(BUDGET));
        old[..3].iter().for_each(|old| holder.take(extend(&mut signer, old, 7, false).parcel()));
        run(&mut [&mut holder, &mut truck], 1_000, 4_000, None);
        assert!(truck.sent_bytes < 12_000, "{}", truck.sent_bytes);
        let revoked = extend(&mut signer, &old[10 + 7 * seed as usize], 7, true);
        holder.take(revoked.parcel());
        assert!(run(&mut [&mut holder, &mut truck], 1_000, 300, Some(&revoked)), "seed {seed}");
    }
}

#[test]
fn beacons_leave_the_smallest_budget_enough_upkeep_for_a_short_pass() {
    for seed in 1..5 {
        let mut signer = Signer::new(1400, 0);
        let old = lists(&mut signer, 10, true);
        let mut truck = Station::new(&signer, seed, radio(1400), &old).spent(100_000);
        for _ in 0..3 {
            truck.device.restart();
            run(&mut [&mut truck], 0, 70 * seed, None);
        }
        let revoked = extend(&mut signer, &old[0], 7, true);
        let mut holder = Station::new(&signer, 9, radio(1400), old.iter().chain([&revoked]));
        assert!(run(&mut [&mut holder, &mut truck], 1_000, 5, Some(&revoked)), "seed {seed}");
    }
}

#[test]
fn a_beam_keeps_each_of_several_revocations_its_share() {
    // The order in which the beam gets them, and whether each has had its share before the next comes.
    for (order, pause_s) in [(&[0, 1][..], 0), (&[1, 0], 0), (&[1, 0], 10), (&[0, 1, 2], 0)] {
        let (mut signer, old, mut beam, mut listener) = spent_beam();
        let len = if order.len() == 2 { 10_000 } else { 4_000 };
        let revoked = Vec::from_iter(old[..order.len()].iter().map(|old| extend(&mut signer, old, len, true)));
        for place in order {
            beam.take(revoked[*place].parcel());
            run(&mut [&mut beam, &mut listener], 0, pause_s, None);
        }
        run(&mut [&mut beam, &mut listener], 0, 10, None);
        assert!(revoked.iter().all(|it| listener.device.has(it)), "{order:?}, {pause_s} s");
    }
}

#[test]
fn a_beam_lends_a_revocation_what_a_short_one_before_it_can_spare() {
    let (mut signer, old, mut beam, mut listener) = spent_beam();
    let [short, long] = [(0, 100), (1, 20_000)].map(|(place, len)| extend(&mut signer, &old[place], len, true));
    beam.take(short.parcel());
    beam.allow();
    beam.take(long.parcel());
    assert!(run(&mut [&mut beam, &mut listener], 0, 10, Some(&long)) && listener.device.has(&short));
}

#[test]
fn a_beam_keeps_a_share_for_a_revocation_whose_payload_comes_after_anothers() {
    let (mut signer, old, mut beam, mut listener) = spent_beam();
    let [first, second] = [0, 1].map(|place| extend(&mut signer, &old[place], 5_000, true));
    beam.take(first.parcel());
    beam.take(Parcel { payloads: vec![], ..second.parcel() });
    run(&mut [&mut beam, &mut listener], 0, 300, None);
    beam.take(second.parcel());
    assert!(listener.device.has(&first));
    assert!(run(&mut [&mut beam, &mut listener], 0, 10, Some(&second)));
}
