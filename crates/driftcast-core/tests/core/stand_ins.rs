//! A unit that only relays a class, holds a revocation of it, and has heard of later releases that it lacks.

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
