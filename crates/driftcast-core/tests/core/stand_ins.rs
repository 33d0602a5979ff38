//! A unit that passes on a revocation without activating it, and has heard of later releases that it lacks.

use driftcast_core::node::{Config, LinkConfig, LinkKind};

use crate::rig::*;

/// The unit, a truck that lacks the revocation, and the revocation. `kinds` are those of their links.
fn unit_and_truck(kinds: [LinkKind; 2], is_later_urgent: bool) -> (Device, Device, Published) {
    let (mut signer, [sending, hearing]) = (Signer::new(256, 0), kinds.map(|kind| LinkConfig { kind, ..radio(256) }));
    let old = signer.whole("bans", &noise(0, 20_000), false);
    let revoked = signer.whole("bans", &noise(1, 5_000), true);
    let config = Config { classes: Some([name("own")].into()), ..Config::default() };
    let mut unit = Device::with_config(&signer, 1, sending, config).holding(&old).holding(&revoked);
    for seed in 2..4 {
        let later = signer.whole("bans", &noise(seed, 40_000), is_later_urgent);
        unit.hear_statement(later.release.statement());
        later.frames(0..4).iter().for_each(|frame| unit.hear(frame));
    }
    (unit, Device::new(&signer, 2, hearing).holding(&old), revoked)
}

fn passes_on(kinds: [LinkKind; 2]) {
    for is_later_urgent in [false, true] {
        let (mut unit, mut truck, revoked) = unit_and_truck(kinds, is_later_urgent);
        meet(&mut [&mut unit, &mut truck], 0.0, 30.0, |devices| devices[1].has(&revoked));
        assert!(truck.has(&revoked), "urgent {is_later_urgent}");
    }
}

#[test]
fn its_beam_sends_the_revocation() {
    passes_on([LinkKind::SendOnly, LinkKind::ReceiveOnly]);
}

#[test]
fn its_radio_offers_the_revocation() {
    passes_on([LinkKind::Shared; 2]);
}

#[test]
fn its_export_has_the_revocation_after_a_restart_too() {
    let (mut unit, _, revoked) = unit_and_truck([LinkKind::Shared; 2], false);
    for _ in 0..2 {
        let parcel = unit.node.export().open(&unit.disk);
        assert!(parcel.statements.contains(revoked.release.statement()));
        assert!(parcel.payloads.iter().any(|payload| revoked.payloads[0].0.matches(&payload.sha256)));
        unit.restart();
    }
}

/// An old version, a revocation that is whole or a step, and a later release.
fn overtaken(signer: &mut Signer, is_step: bool, is_later_urgent: bool) -> [Published; 3] {
    let old = signer.whole("bans", &noise(0, 20_000), false);
    let publish = if is_step { Signer::step } else { Signer::whole };
    let revoked = publish(signer, "bans", &[old.bundle.clone(), noise(1, 5_000)].concat(), true);
    [old, revoked, signer.whole("bans", &noise(2, 400_000), is_later_urgent)]
}

fn unit(signer: &Signer, link: LinkConfig, storage_cap_bytes: u64) -> Device {
    let config = Config { classes: Some([name("own")].into()), storage_cap_bytes, ..Config::default() };
    Device::with_config(signer, 1, link, config)
}

/// Checks that a truck with `old` gets `revoked` from the holder by beam, radio, wire and export.
fn assert_passes_on(signer: &Signer, holder: &mut Device, [old, revoked]: [&Published; 2]) {
    for kinds in [[LinkKind::SendOnly, LinkKind::ReceiveOnly], [LinkKind::Shared; 2], [LinkKind::Wire; 2]] {
        let [sending, hearing] = kinds.map(|kind| LinkConfig { kind, ..radio(256) });
        holder.node.remove_link(holder.link);
        holder.link = holder.node.add_link(holder.now, sending);
        fetch(holder, &mut Device::new(signer, 7, hearing).holding(old), revoked, 0.0, 30.0);
    }
    let mut truck = Device::new(signer, 8, radio(256)).holding(old);
    truck.node.import(truck.now, holder.node.export().open(&holder.disk));
    truck.work();
    assert!(truck.has(revoked));
}

#[test]
fn a_gateway_passes_on_a_revocation_that_its_check_rejects() {
    for (is_step, is_later_urgent) in [(false, false), (true, false), (true, true)] {
        let mut signer = Signer::new(256, 0);
        let [old, revoked, later] = overtaken(&mut signer, is_step, is_later_urgent);
        let gateway = Device::new(&signer, 1, radio(256)).holding(&old);
        gateway.files().rejected = Some(revoked.release.version);
        let mut gateway = gateway.holding(&revoked);
        gateway.hear_statement(later.release.statement());
        for _ in 0..2 {
            assert_passes_on(&signer, &mut gateway, [&old, &revoked]);
            assert!(gateway.has(&old));
            gateway.restart();
        }
    }
}

#[test]
fn it_fetches_a_revocation_whose_successor_is_withheld() {
    for (kind, is_step, is_later_urgent) in
        [(LinkKind::Shared, false, false), (LinkKind::Wire, true, false), (LinkKind::Shared, true, true)]
    {
        let (mut signer, link) = (Signer::new(256, 0), LinkConfig { kind, ..radio(256) });
        let [old, revoked, later] = overtaken(&mut signer, is_step, is_later_urgent);
        let mut gateway = Device::new(&signer, 2, link).holding(&old).holding(&revoked);
        gateway.hear_statement(later.release.statement());
        let mut unit = unit(&signer, link, 256_000_000);
        meet(&mut [&mut gateway, &mut unit], 0.0, 30.0, |_| false);
        for _ in 0..2 {
            assert_passes_on(&signer, &mut unit, [&old, &revoked]);
            unit.restart();
        }
    }
}

#[test]
fn it_finishes_a_revocation_that_is_overtaken() {
    let mut signer = Signer::new(256, 0);
    let [old, revoked, later] = overtaken(&mut signer, false, false);
    let mut unit = unit(&signer, LinkConfig { kind: LinkKind::ReceiveOnly, ..radio(256) }, 256_000_000);
    for (release, leaves) in [(&revoked, 0..40), (&later, 40..200)] {
        unit.hear_statement(release.release.statement());
        revoked.frames(leaves).iter().for_each(|frame| unit.hear(frame));
    }
    assert_passes_on(&signer, &mut unit, [&old, &revoked]);
}

#[test]
fn it_keeps_a_checkpoint_whose_urgent_step_is_withheld() {
    let mut signer = Signer::new(256, 0);
    let [old, revoked] = [0, 1].map(|seed| signer.whole("bans", &noise(seed, 20_000), seed == 1));
    let later = signer.step("bans", &[revoked.bundle.clone(), noise(2, 5_000)].concat(), true);
    let mut unit = unit(&signer, radio(256), 256_000_000).holding(&revoked);
    unit.hear_statement(later.release.statement());
    assert_passes_on(&signer, &mut unit, [&old, &revoked]);
}

#[test]
fn a_revocation_that_nobody_gives_does_not_keep_its_successor_out() {
    let mut signer = Signer::new(256, 0);
    let [revoked, later] = [0, 1].map(|seed| signer.whole("bans", &noise(seed, 400_000), seed == 0));
    // There is room to fetch only one of them.
    let mut unit = unit(&signer, radio(256), 1_400_000);
    unit.hear_statement(revoked.release.statement());
    revoked.frames(0..1_000).iter().for_each(|frame| unit.hear(frame));
    meet(&mut [&mut Device::new(&signer, 2, radio(256)).holding(&later), &mut unit], 0.0, 30.0, |_| false);
    fetch(&mut unit, &mut Device::new(&signer, 3, radio(256)), &later, 0.0, 30.0);
}
