//! A unit that only relays a class fetches its revocation as urgently as a device that takes the class.

use driftcast_core::node::{Config, LinkConfig, LinkKind};

use crate::reserves::{Station, extend, run};
use crate::rig::*;

const KINDS: [LinkKind; 2] = [LinkKind::Wire, LinkKind::Shared];

fn slow(kind: LinkKind) -> LinkConfig {
    LinkConfig { kind, rate_bps: 4_000, ..radio(256) }
}

/// A unit that takes only the class `own`.
fn unit(signer: &Signer, link: LinkConfig, held: &[&Published], storage_cap_bytes: u64) -> Station {
    let config = Config { classes: Some([name("own")].into()), storage_cap_bytes, ..Config::default() };
    Station::of(held.iter().copied().fold(Device::with_config(signer, 2, link, config), Device::holding), link)
}

/// Whether a truck with `old` gets `revoked` from all that the unit holds.
fn can_give(signer: &Signer, unit: &Station, old: &Published, revoked: &Published) -> bool {
    let mut truck = Device::new(signer, 3, radio(256)).holding(old);
    truck.node.import(truck.now, unit.device.node.export().open(&unit.device.disk));
    truck.work();
    truck.has(revoked)
}

#[test]
fn it_goes_ahead_of_a_routine_bundle_that_is_on_its_way() {
    for (kind, routine) in KINDS.into_iter().flat_map(|kind| [(kind, "own"), (kind, "signs")]) {
        let mut signer = Signer::new(256, 0);
        let (old, routine) =
            (signer.whole("bans", &noise(0, 20_000), false), signer.whole(routine, &noise(1, 500_000), false));
        let mut gateway = Station::new(&signer, 1, slow(kind), [&old, &routine]);
        let mut unit = unit(&signer, slow(kind), &[&old], 256_000_000);
        run(&mut [&mut gateway, &mut unit], 0, 60, None);
        let revoked = extend(&mut signer, &old, 5_000, true);
        gateway.take(revoked.parcel());
        run(&mut [&mut gateway, &mut unit], 0, 90, None);
        assert!(can_give(&signer, &unit, &old, &revoked), "{kind:?} {}", routine.release.class);
    }
}

#[test]
fn it_goes_ahead_of_the_large_routine_release_that_followed_it() {
    for (kind, has_own_work) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let mut signer = Signer::new(256, 0);
        let (old, own) =
            (signer.whole("bans", &noise(0, 20_000), false), signer.whole("own", &noise(1, 200_000), false));
        let revoked = extend(&mut signer, &old, 800, true);
        let later = signer.whole("bans", &noise(2, 500_000), false);
        let held = [&old, &revoked, &later].into_iter().chain(has_own_work.then_some(&own));
        let mut gateway = Station::new(&signer, 1, slow(kind), held);
        let mut unit = unit(&signer, slow(kind), &[&old], 256_000_000);
        run(&mut [&mut gateway, &mut unit], 0, 90, None);
        assert!(can_give(&signer, &unit, &old, &revoked), "{kind:?} {has_own_work}");
    }
}

#[test]
fn a_spent_budgets_reserve_pays_for_it() {
    let (mut signer, link) = (Signer::new(256, 0), LinkConfig { rate_bps: 1_000_000, ..slow(LinkKind::Wire) });
    let old = signer.whole("bans", &noise(0, 20_000), false);
    let mut gateway = Station::new(&signer, 1, link, [&old]);
    let mut unit = unit(&signer, link, &[&old], 256_000_000).spent(1_000_000);
    let revoked = extend(&mut signer, &old, 5_000, true);
    gateway.take(revoked.parcel());
    run(&mut [&mut gateway, &mut unit], 0, 300, None);
    assert!(can_give(&signer, &unit, &old, &revoked));
}

#[test]
fn it_has_room_before_a_routine_bundle_that_is_only_relayed() {
    for (bans, signs) in [("a", "b"), ("b", "a")] {
        let (mut signer, link) = (Signer::new(256, 0), radio(256));
        let (old, routine) = (signer.whole(bans, b"old", false), signer.whole(signs, &noise(1, 400_000), false));
        let revoked = signer.whole(bans, &noise(2, 400_000), true);
        let mut gateway = Station::new(&signer, 1, link, [&revoked]);
        let mut unit = unit(&signer, link, &[], 1_400_000);
        unit.device.hear_statement(routine.release.statement());
        run(&mut [&mut gateway, &mut unit], 0, 30, None);
        assert!(can_give(&signer, &unit, &old, &revoked), "{bans}");
    }
}

#[test]
fn a_long_one_does_not_hold_up_the_units_own_update() {
    for (kind, is_followed) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let mut signer = Signer::new(256, 0);
        let mut held =
            vec![signer.whole("bans", &noise(0, 500_000), true), signer.whole("own", &noise(1, 20_000), false)];
        held.extend(is_followed.then(|| signer.whole("bans", &noise(2, 500_000), false)));
        let mut gateway = Station::new(&signer, 1, slow(kind), &held);
        let mut unit = unit(&signer, slow(kind), &[], 256_000_000);
        assert!(run(&mut [&mut gateway, &mut unit], 0, 300, Some(&held[1])), "{kind:?} {is_followed}");
    }
}

#[test]
fn a_small_routine_step_does_not_pass_for_the_revocation_before_it() {
    let (mut signer, link) = (Signer::new(256, 0), LinkConfig { rate_bps: 1_000_000, ..slow(LinkKind::Wire) });
    let (old, routine) = (signer.whole("bans", b"old", false), signer.whole("own", &noise(0, 8_000_000), false));
    let revoked = signer.whole("bans", &noise(1, 100_000), true);
    let later = extend(&mut signer, &revoked, 100, false);
    let mut gateway = Station::new(&signer, 1, link, [&later, &routine]);
    let mut unit = unit(&signer, link, &[&old], 256_000_000);
    run(&mut [&mut gateway, &mut unit], 0, 10, None);
    assert!(can_give(&signer, &unit, &old, &later));
}

#[test]
fn it_takes_no_room_from_the_units_own_update() {
    let (mut signer, link) = (Signer::new(256, 0), radio(256));
    let revoked = signer.whole("bans", &noise(0, 400_000), true);
    let own = signer.whole("own", &noise(1, 400_000), false);
    let fits = |cap_bytes, has_revocation| {
        let mut unit = unit(&signer, link, &[], cap_bytes);
        if has_revocation {
            unit.device.hear_statement(revoked.release.statement());
            revoked.frames(0..1_000).iter().for_each(|frame| unit.device.hear(frame));
        }
        run(&mut [&mut Station::new(&signer, 1, link, [&own]), &mut unit], 0, 30, Some(&own))
    };
    let least_bytes = (10..20).map(|n| n * 100_000).find(|cap_bytes| fits(*cap_bytes, false)).unwrap();
    assert!(fits(least_bytes, true), "{least_bytes}");
}

#[test]
fn the_issuers_node_is_such_a_unit_too() {
    let (mut signer, link) = (Signer::new(256, 0), slow(LinkKind::Wire));
    let old = signer.whole("bans", &noise(0, 20_000), false);
    let revoked = extend(&mut signer, &old, 800, true);
    let later = signer.whole("bans", &noise(1, 500_000), false);
    let mut gateway = Station::new(&signer, 1, link, [&old, &revoked, &later]);
    let config = Config { classes: Some([].into()), ..Config::default() };
    let mut issuer = Station::of(Device::with_config(&signer, 2, link, config).holding(&old), link);
    run(&mut [&mut gateway, &mut issuer], 0, 90, None);
    assert!(can_give(&signer, &issuer, &old, &revoked));
}
