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
