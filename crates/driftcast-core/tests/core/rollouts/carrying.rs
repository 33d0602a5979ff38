//! Who fetches a staged release's payloads, and what they give way to.

use super::*;
use crate::wires::line::{GATEWAY, Line, TRUCK, wire};

/// The staged bundle has nothing in common with the general one, and is due in an hour.
fn rewrite() -> Scene {
    Scene::with(Some(START_MS + HOUR_MS), |signer, _| signer.whole("policy", &noise(1, 200_000), false))
}

#[test]
fn a_unit_that_only_relays_the_class_brings_the_staged_bundle_to_the_audience() {
    let scene = Scene::new(None);
    let mut unit = scene.device(Profile {
        draw: 0.into(),
        ..Config { classes: Some([name("own")].into()), ..Config::default() }.into()
    });
    meet(&mut [&mut scene.gateway(), &mut unit], 0.0, 20.0, |_| false);
    assert!(unit.files().active.is_empty());
    fetch(&mut unit, &mut scene.unaware(INSIDE), &scene.staged, 0.0, 20.0);
}

#[test]
fn the_staged_checkpoint_is_made_and_not_fetched() {
    let next = |signer: &mut Signer, old: &Published| {
        signer.step_and_checkpoint("policy", &[old.bundle.clone(), noise(1, 8_000)].concat())
    };
    let scene = Scene::with(Some(START_MS + HOUR_MS), next);
    for draw in [INSIDE, OUTSIDE] {
        let mut line = wired(&scene, scene.unaware(draw));
        let sent_bytes = line.run(20 * SECOND);
        let [_, truck] = line.ends;
        assert!(runs(&truck, &scene.general) && holds(&truck, &scene.staged) && sent_bytes < 20_000, "{sent_bytes}");
    }
}

fn wired(scene: &Scene, truck: Device) -> Line {
    let mut line = Line::new(&scene.signer, 1, wire(1_000_000, 256), 50_000);
    (line.ends[GATEWAY], line.ends[TRUCK]) = (scene.gateway(), truck);
    line.meet();
    line
}

fn metered(scene: &Scene, mut truck: Device) -> Line {
    truck.node.run_on_battery(truck.now);
    let mut line = wired(scene, truck);
    line.meter(TRUCK, 5_000_000);
    line.run(600 * SECOND);
    line
}

#[test]
fn only_the_audience_spends_a_budget_before_the_date() {
    let scene = rewrite();
    for draw in [INSIDE, OUTSIDE] {
        let truck = &metered(&scene, scene.unaware(draw)).ends[TRUCK];
        assert!(runs(truck, &scene.general));
        assert_eq!(holds(truck, &scene.staged), draw == INSIDE);
    }
}

#[test]
fn a_newcomer_on_the_staged_bundle_spends_a_budget_on_its_way_back() {
    let mut scene = Scene::with(None, |signer, _| signer.whole("policy", &noise(1, 9_000), false));
    let truck = &mut metered(&scene, scene.newcomer(INSIDE).holding(&scene.staged)).ends[TRUCK];
    let halt = scene.signer.decide(&scene.general, true);
    truck.hear_statement(halt.release.statement());
    assert!(runs(truck, &halt));
}

#[test]
fn staged_payloads_give_their_room_to_any_other_update() {
    for (draw, is_capped) in [INSIDE, OUTSIDE].into_iter().flat_map(|draw| [(draw, false), (draw, true)]) {
        let mut scene = rewrite();
        let mut truck = scene.truck(draw);
        if is_capped {
            truck.config.storage_cap_bytes = 1_000_000;
        } else {
            truck.files().size_bytes = Some(600_000);
        }
        truck.restart();
        assert!(holds(&truck, &scene.staged));
        let other = scene.signer.whole("other", &noise(2, 220_000), false);
        fetch(&mut scene.gateway().holding(&other), &mut truck, &other, 0.0, 30.0);
        assert!(runs(&truck, &scene.general) && holds(&truck, &scene.general), "{draw} {is_capped}");
    }
}

#[test]
fn a_waiting_member_takes_room_from_relayed_classes_and_says_early_if_it_has_too_little() {
    for (storage_cap_bytes, disk_bytes, fits) in
        [(900_000, None, true), (u64::MAX, Some(490_000), true), (450_000, None, false)]
    {
        let mut scene = rewrite();
        let config = Profile {
            draw: 0.into(),
            ..Config { classes: Some([name("policy")].into()), storage_cap_bytes, ..Config::default() }.into()
        };
        let other = scene.signer.whole("other", &noise(2, 220_000), false);
        let mut truck = scene.device(config).holding(&scene.old).holding(&other);
        truck.files().size_bytes = disk_bytes;
        meet(&mut [&mut scene.gateway(), &mut truck], 0.0, 20.0, |_| false);
        let warning = format!("version {} needs", scene.staged.release.version);
        let is_warning = |event| matches!(event, Event::Trouble { message } if message.contains(&warning));
        assert_eq!(std::iter::from_fn(|| truck.node.poll_event()).any(is_warning), !fits);
        assert!(holds(&truck, &scene.staged) || !fits);
        truck.pass(2 * HOUR);
        assert!(runs(&truck, if fits { &scene.staged } else { &scene.general }), "{storage_cap_bytes}");
    }
}

#[test]
fn a_reserve_pays_for_the_general_release_that_brings_a_revocation_and_not_for_the_staged_one() {
    let mut scene = rewrite();
    let revoked = scene.signer.whole("policy", &noise(2, 5_000), true);
    let large = scene.signer.whole("policy", &noise(3, 50_000), false);
    [scene.general, scene.staged] = scene.signer.stage([&revoked, &large], "5%", None);
    let mut line = wired(&scene, scene.unaware(INSIDE));
    line.spend(TRUCK, 10_000_000);
    let sent_bytes = line.run(60 * SECOND);
    assert!(runs(&line.ends[TRUCK], &scene.general) && sent_bytes < 20_000, "{sent_bytes}");
}

#[test]
fn a_member_enters_a_rollout_only_if_it_has_the_room_to_leave_it() {
    for (storage_cap_bytes, enters) in [(235_000, false), (320_000, true)] {
        let mut scene = Scene::new(None);
        let config = Profile { draw: INSIDE.into(), ..Config { storage_cap_bytes, ..Config::default() }.into() };
        let mut truck = scene.newcomer(INSIDE).holding(&scene.old);
        truck.config = config;
        truck.restart();
        meet(&mut [&mut scene.gateway(), &mut truck], 0.0, 20.0, |_| false);
        assert!(runs(&truck, if enters { &scene.staged } else { &scene.general }), "{enters}");
        assert_eq!(truck.status("policy").rollout.unwrap().note.is_none(), enters);
        let revoked = extend(&mut scene.signer, &scene.general, 200, true);
        fetch(&mut scene.gateway().holding(&revoked), &mut truck, &revoked, 0.0, 20.0);
    }
}

#[test]
fn a_revocation_in_the_general_release_does_not_wait_for_a_smaller_staged_bundle_that_may_be_rejected() {
    let mut scene = rewrite();
    let [revoked, small] =
        [(50_000, true), (30_000, false)].map(|(len, urgent)| scene.signer.whole("policy", &noise(2, len), urgent));
    [scene.general, scene.staged] = scene.signer.stage([&revoked, &small], "5%", None);
    let mut truck = scene.unaware(INSIDE);
    truck.files().rejected = Some(scene.staged.release.version);
    fetch(&mut scene.gateway(), &mut truck, &scene.general, 0.0, 20.0);
    let fetched_bytes = truck.node.counters().symbols_accepted * u64::from(revoked.payloads[0].0.symbol_size);
    assert!(fetched_bytes < 55_000, "{fetched_bytes}");
}
