//! A scheduled release is never early, and needs no link to be on time.

use super::*;

const DATE_MS: i64 = START_MS + HOUR_MS;

#[test]
fn a_truck_with_no_link_wakes_by_itself_on_the_date_even_after_a_restart() {
    for (is_synchronised, restarts) in [(false, false), (true, false), (true, true)] {
        let mut scene = Scene::new(Some(DATE_MS + 7_000));
        let mut truck = scene.unaware(INSIDE);
        truck.now.wall_trusted = is_synchronised;
        truck = truck.holding(&scene.staged);
        truck.hear_statement(&scene.signer.heartbeat(START_MS));
        if restarts {
            truck.pass(HOUR / 3);
            truck.restart();
        }
        while runs(&truck, &scene.general) && truck.now.uptime.0 < 2 * HOUR {
            truck.pass(truck.node.wake_at().since(truck.now.uptime));
        }
        let late_ms = truck.now.wall_ms - DATE_MS - 7_000;
        assert!(runs(&truck, &scene.staged) && (0..1000).contains(&late_ms), "{late_ms} {is_synchronised} {restarts}");
    }
}

#[test]
fn a_clock_that_leaps_ahead_activates_nothing_and_the_date_adds_nobody_to_the_audience() {
    let scene = Scene::new(Some(DATE_MS));
    let [mut inside, mut outside] = [INSIDE, OUTSIDE].map(|draw| scene.truck(draw));
    inside.now.wall_ms += 48 * HOUR_MS;
    inside.pass(HOUR - SECOND);
    outside.pass(2 * HOUR);
    assert!(runs(&inside, &scene.general) && runs(&outside, &scene.general));
    inside.pass(HOUR);
    assert!(runs(&inside, &scene.staged));
}

#[test]
fn a_truck_that_has_lost_the_time_keeps_its_staged_bundle_through_a_widening_but_not_a_postponement() {
    let mut scene = Scene::new(Some(DATE_MS));
    let (mut truck, [_, wider]) = (scene.truck(INSIDE), scene.widen("50%"));
    truck.pass(2 * HOUR);
    truck.files().objects.remove(&Key::Notes);
    truck.now.wall_ms = 0;
    truck.restart();
    truck.hear_statement(wider.release.statement());
    assert_eq!(activations(&mut truck), [wider.release.version]);
    let [general, _] = scene.signer.stage([&scene.general, &scene.staged], "50%", Some(DATE_MS + 24 * HOUR_MS));
    truck.hear_statement(general.release.statement());
    assert!(runs(&truck, &general));
}

#[test]
fn a_statement_that_was_signed_after_its_date_needs_no_clock() {
    let mut scene = Scene::new(Some(DATE_MS));
    let mut truck = scene.truck(INSIDE);
    scene.signer.heartbeat(DATE_MS);
    let [_, wider] = scene.widen("50%");
    truck.hear_statement(wider.release.statement());
    assert!(runs(&truck, &wider));
}
