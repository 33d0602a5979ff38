//! A rollout that has ended is never activated.

use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{ReleaseKey, SigningKey};

use super::*;

#[test]
fn any_word_of_a_later_statement_or_root_keeps_a_scheduled_release_from_its_date() {
    for (kind, restarts) in (0..4).flat_map(|kind| [(kind, false), (kind, true)]) {
        let mut scene = Scene::new(Some(START_MS + HOUR_MS));
        let mut truck = scene.truck(INSIDE);
        truck.now.wall_trusted = true;
        let later = scene.signer.whole("policy", &noise(7, 5_000), kind == 0);
        truck.hear_statement(&match kind {
            0 | 1 => later.release.statement().clone(),
            2 => scene.signer.heartbeat(START_MS),
            _ => scene.signer.rotate(&[]),
        });
        if restarts {
            truck.restart();
        }
        truck.pass(2 * HOUR);
        assert!(runs(&truck.holding(&scene.staged), &scene.general), "{kind} {restarts}");
    }
}

#[test]
fn a_cancellation_during_any_job_keeps_the_staged_bundle_out() {
    for jobs in 0..30 {
        let mut scene = Scene::new(None);
        let (mut truck, later) = (scene.unaware(INSIDE), scene.signer.whole("policy", &noise(7, 5_000), true));
        truck.files().has_checks = true;
        truck.node.import(truck.now, scene.staged.parcel());
        let running = truck.start_job_after(jobs);
        let was_active = truck.has(&scene.staged);
        assert!(jobs < 29 || was_active, "some jobs were never tried");
        truck.node.import(truck.now, Parcel { payloads: Vec::new(), ..later.parcel() });
        running.into_iter().for_each(|job| truck.node.finish(truck.now, job.run(&truck.disk)));
        truck.pass(HOUR);
        assert_eq!(truck.has(&scene.staged), was_active, "{jobs}");
        assert!(runs(&truck.holding(&later), &later), "{jobs}");
    }
}

#[test]
fn a_halt_and_a_second_try_need_no_payload() {
    for is_urgent in [false, true] {
        let mut scene = Scene::with(None, |signer, _| signer.whole("policy", &noise(1, 30_000), false));
        let mut truck = scene.truck(INSIDE);
        let (halt, [_, again]) = (scene.signer.decide(&scene.general, is_urgent), scene.widen("5%"));
        for next in [halt, again] {
            truck.restart();
            truck.hear_statement(next.release.statement());
            assert!(runs(&truck, &next), "{is_urgent} {:?}", truck.status("policy"));
        }
    }
}

#[test]
fn a_superseded_rollout_that_brings_a_revocation_gives_only_its_general_bundle() {
    let mut scene = Scene::new(None);
    let revoked = scene.signer.whole("policy", &noise(2, 5_000), true);
    let [general, staged] = scene.signer.stage([&revoked, &scene.staged], "100%", Some(START_MS + HOUR_MS));
    let (mut truck, later) = (scene.unaware(INSIDE), scene.signer.whole("policy", &noise(3, 5_000), false));
    truck = truck.holding(&staged);
    truck.hear_statement(later.release.statement());
    truck.pass(2 * HOUR);
    truck = truck.holding(&general);
    assert_eq!(activations(&mut truck), [general.release.version]);
}

#[test]
fn a_revocation_between_a_rollouts_two_versions_is_relayed_and_reported_as_missing() {
    let mut scene = Scene::new(None);
    scene.signer.time = scene.general.release.issued;
    let between = scene.signer.whole("policy", &noise(2, 5_000), true);
    let truck = scene.truck(INSIDE).holding(&between);
    assert!(runs(&truck, &scene.staged) && truck.node.newest_releases().eq([&between.release]));
    assert_eq!(truck.status("policy").missing_urgent_version, Some(between.release.version));
}

#[test]
fn a_root_that_voids_the_issuers_halt_does_not_bring_back_a_delegates_rollout() {
    for restarts in [false, true] {
        let (mut scene, mut delegate, key) = (Scene::new(None), Signer::new(256, 0), SigningKey::from_bytes(&[42; 32]));
        let delegates = [ReleaseKey::new((&key).into(), vec![name("policy")])];
        scene.signer.rotate(&delegates);
        (delegate.trust, delegate.key) = (scene.signer.trust.clone(), key);
        let [general, staged] = delegate.stage([&scene.old, &scene.staged], "5%", Some(START_MS + HOUR_MS));
        let mut truck = scene.newcomer(INSIDE).holding(&staged);
        truck.now.wall_trusted = true;
        truck.hear_statement(scene.signer.whole("policy", b"halt", false).release.statement());
        truck.hear_statement(&scene.signer.rotate(&delegates));
        if restarts {
            truck.restart();
        }
        truck.pass(2 * HOUR);
        assert!(runs(&truck.holding(&staged), &general), "{restarts}");
    }
}

#[test]
fn a_rollout_that_is_signed_again_does_not_outrank_its_own_halt() {
    let mut scene = Scene::new(None);
    let Published { release: first, bundle, payloads } = scene.general.clone();
    let mut halt = (*scene.signer.decide(&scene.general, false).release).clone();
    (halt.lineage.replaces, halt.issued) = (Some(vec![first.place().id()]), first.issued);
    let mut again = (*scene.widen("5%")[0].release).clone();
    (again.lineage.restates, again.issued) = (Some((first.version, first.urgent)), first.issued);
    let [halt, again] = [halt, again].map(|body| scene.signer.sign_body(body, &bundle, payloads.clone()));
    assert!(runs(&scene.truck(INSIDE).holding(&halt).holding(&again), &halt));
}
