//! Rollouts on devices that have lost a bundle or a floor.

use super::*;

fn without_floor(scene: &Scene, draw: u64) -> Device {
    let mut truck = scene.newcomer(draw);
    truck.is_enrolled = false;
    truck.restart();
    truck
}

#[test]
fn a_heartbeat_that_lists_the_general_release_confirms_the_staged_one() {
    let mut scene = Scene::new(None);
    let mut truck = scene.truck(INSIDE);
    truck.pass(HOUR);
    truck.hear_statement(&scene.signer.heartbeat(truck.now.wall_ms));
    for _ in 0..2 {
        assert_eq!(truck.status("policy").confirmed_age_s, Some(0.0));
        truck.restart();
    }
}

#[test]
fn a_lost_staged_bundle_is_rebuilt_even_outside_the_audience() {
    for draw in [INSIDE, OUTSIDE] {
        let scene = Scene::new(None);
        let mut truck = scene.truck(INSIDE);
        truck.files().active.clear();
        truck.config.draw = draw.into();
        truck.restart();
        assert_eq!(activations(&mut truck), [scene.staged.release.version]);
    }
}

#[test]
fn a_member_without_its_floor_waits_for_a_heartbeat_and_takes_nothing_below_the_staged_release() {
    for draw in [INSIDE, OUTSIDE] {
        let mut scene = Scene::new(None);
        let mut truck = without_floor(&scene, draw).holding(&scene.general);
        truck.pass(HOUR);
        assert_eq!(activations(&mut truck), []);
        truck.hear_statement(&scene.signer.heartbeat(truck.now.wall_ms));
        truck.pass(HOUR);
        truck = truck.holding(&scene.staged);
        assert_eq!(
            activations(&mut truck),
            [if draw == INSIDE { scene.staged } else { scene.general }.release.version]
        );
    }
}

#[test]
fn a_member_without_its_floor_does_not_fall_back_on_a_superseded_general_release() {
    for draw in [INSIDE, OUTSIDE] {
        let mut scene = Scene::with(None, |signer, old| extend(signer, old, 100, true));
        let mut truck = without_floor(&scene, draw);
        truck.pass(HOUR);
        truck.hear_statement(&scene.signer.heartbeat(truck.now.wall_ms));
        truck.hear_statement(scene.signer.whole("policy", &noise(7, 5_000), false).release.statement());
        assert_eq!(truck.holding(&scene.general).has(&scene.general), draw == OUTSIDE);
    }
}

#[test]
fn a_member_that_lost_its_bundle_takes_no_widenings_general_release() {
    for was_urgent in [false, true] {
        let mut signer = Signer::new(256, 0);
        let old = signer.whole("policy", &noise(0, 9_000), was_urgent);
        let next = signer.whole("policy", &noise(1, 9_000), false);
        let [general, staged] = signer.stage([&old, &next], "5%", None);
        let mut scene = Scene { signer, old, general, staged };
        let mut truck = scene.truck(INSIDE);
        truck.files().active.clear();
        truck.files().objects.retain(|key, _| matches!(key, Key::Release(..)));
        truck.restart();
        let ([between, _], [general, widest]) = (scene.widen("20%"), scene.widen("50%"));
        truck.hear_statement(between.release.statement());
        truck = truck.holding(&general);
        truck.pass(HOUR);
        assert_eq!(activations(&mut truck.holding(&widest)), [widest.release.version], "{was_urgent}");
    }
}
