//! A holder that has gone past a revocation comes by it again for others, whatever its links are.

use driftcast_core::node::LinkConfig;
use driftcast_core::wire::{Advert, Lacking};

use crate::rig::*;
use crate::wires::line::{GATEWAY, Line, TRUCK, wire};

const SLOW_RADIO: fn() -> LinkConfig = || LinkConfig { rate_bps: 20_000, ..radio(256) };

/// A first release, a revocation that adds 400 bytes, and a routine release that adds 200 KB.
fn revoke_and_grow(signer: &mut Signer) -> [Published; 3] {
    let first = signer.whole("list", &noise(0, 20_000), false);
    let revoked = signer.step("list", &[&first.bundle[..], &noise(1, 400)].concat(), true);
    let grown = signer.step("list", &[&revoked.bundle[..], &noise(2, 200_000)].concat(), false);
    [first, revoked, grown]
}

/// Two devices pass each other for so long, and are then alone for a minute.
fn pass(one: &mut Device, other: &mut Device, seconds: f64) {
    meet(&mut [one, other], 0.1, seconds, |_| false);
    [one, other].into_iter().for_each(|device| device.pass(60 * SECOND));
}

#[test]
fn a_holder_with_only_a_radio_passes_on_a_revocation_that_it_skipped() {
    for seed in 0..8u64 {
        let mut signer = Signer::new(256, 0);
        let [first, revoked, grown] = revoke_and_grow(&mut signer);
        let device = |place: u64| Device::new(&signer, 3 * seed + place, SLOW_RADIO()).holding(&first);
        let (mut source, mut holder) = (device(0).holding(&revoked).holding(&grown), device(1).holding(&grown));
        pass(&mut source, &mut holder, 120.0);
        // The routine release would take 100 s.
        fetch(&mut holder, &mut device(2), &revoked, 0.1, 30.0);
    }
}

#[test]
fn a_holder_with_only_a_radio_passes_on_a_revocation_that_a_rotation_has_signed_again() {
    for seed in 0..8u64 {
        let mut signer = Signer::new(256, 0);
        let all = revoke_and_grow(&mut signer);
        let [mut source, mut holder, mut truck] = [(0, 3), (1, 3), (2, 1)].map(|(place, count)| {
            all[..count].iter().fold(Device::new(&signer, 3 * seed + place, SLOW_RADIO()), Device::holding)
        });
        source.hear_statement(&signer.rotate(&[]));
        let [revoked, grown] = [&all[1], &all[2]].map(|it| signer.repeat(it));
        let mut source = source.holding(&grown).holding(&revoked);
        pass(&mut source, &mut holder, 120.0);
        fetch(&mut holder, &mut truck, &revoked, 0.1, 30.0);
    }
}

#[test]
fn a_holder_with_only_a_radio_fetches_a_revocation_for_a_truck_that_rejects_its_successor() {
    for seed in 0..8u64 {
        let mut signer = Signer::new(256, 0);
        let [first, revoked, broken] = [0, 1, 2].map(|it| signer.whole("list", &noise(it, 3000), it == 1));
        let device = |place: u64| Device::new(&signer, 3 * seed + place, SLOW_RADIO()).holding(&first);
        let (mut source, mut holder) = (device(0).holding(&revoked).holding(&broken), device(1).holding(&broken));
        let mut truck = device(2);
        truck.files().rejected = Some(broken.release.version);
        pass(&mut holder, &mut truck, 60.0);
        pass(&mut holder, &mut source, 120.0);
        fetch(&mut holder, &mut truck, &revoked, 0.1, 60.0);
    }
}

#[test]
fn a_budget_pays_for_a_short_revocation_that_a_neighbour_is_waiting_for() {
    for (bytes, is_paid) in [(3000, true), (100_000, false)] {
        let mut signer = Signer::new(1400, 0);
        let [revoked, broken] = [(bytes, true), (1000, false)].map(|it| signer.whole("list", &noise(1, it.0), it.1));
        let mut line = Line::new(&signer, 1, wire(64_000, 1400), SECOND / 10);
        [(GATEWAY, &revoked), (GATEWAY, &broken), (TRUCK, &broken)].into_iter().for_each(|it| line.give(it.0, it.1));
        line.meter(TRUCK, 1_000_000);

        let (class, fallback) = (broken.release.class.id(), broken.release.version);
        let lacking = vec![Lacking { class, active: Default::default(), fallback }];
        let (holder, mut advert) = (&mut line.ends[TRUCK], Vec::new());
        Advert { epoch: 1, lacking, ..Advert::default() }.write(&mut advert);
        let onward = holder.node.add_link(holder.now, radio(1400));
        holder.node.receive(holder.now, onward, &advert);

        line.meet();
        line.run(120 * SECOND);
        let key = driftcast_core::storage::Key::Payload(revoked.payloads[0].0.id);
        assert_eq!(line.ends[TRUCK].files().objects.contains_key(&key), is_paid, "{bytes} bytes");
    }
}
