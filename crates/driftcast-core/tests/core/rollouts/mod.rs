//! Staged and scheduled releases: who activates which bundle, and when.

mod carrying;
mod dates;
mod endings;
mod recovery;

use driftcast_core::Version;
use driftcast_core::node::{Config, Event, Profile};
use driftcast_core::statement::Draw;
use driftcast_core::storage::Key;

use crate::reserves::extend;
use crate::rig::*;

const HOUR_MS: i64 = 3_600_000;
const HOUR: u64 = 3600 * SECOND;
/// Draws that are just inside a share of 5%, and just outside it.
const INSIDE: u64 = 499;
const OUTSIDE: u64 = 500;

/// A class that had `old`, and then a rollout of one more step.
struct Scene {
    signer: Signer,
    old: Published,
    general: Published,
    staged: Published,
}

impl Scene {
    fn new(not_before_ms: Option<i64>) -> Self {
        Self::with(not_before_ms, |signer, old| extend(signer, old, 3_000, false))
    }

    fn with(not_before_ms: Option<i64>, next: impl FnOnce(&mut Signer, &Published) -> Published) -> Self {
        let mut signer = Signer::new(256, 0);
        let old = signer.whole("policy", &noise(0, 40_000), false);
        let next = next(&mut signer, &old);
        let [general, staged] = signer.stage([&old, &next], "5%,group:depot", not_before_ms);
        Self { signer, old, general, staged }
    }

    fn newcomer(&self, draw: u64) -> Device {
        self.device(Profile { draw: Draw::from(draw), ..Profile::default() })
    }

    fn device(&self, config: Profile) -> Device {
        Device::with_config(&self.signer, config.draw.into(), radio(256), config)
    }

    /// It has had `old`, and has not heard of the rollout.
    fn unaware(&self, draw: u64) -> Device {
        let mut truck = self.newcomer(draw).holding(&self.old);
        activations(&mut truck);
        truck
    }

    fn truck(&self, draw: u64) -> Device {
        let mut truck = self.unaware(draw).holding(&self.staged);
        activations(&mut truck);
        truck
    }

    /// It takes no class, and has everything.
    fn gateway(&self) -> Device {
        let config = Config { classes: Some([].into()), ..Config::default() };
        self.device(config.into()).holding(&self.general).holding(&self.staged)
    }

    fn widen(&mut self, audience: &str) -> [Published; 2] {
        let not_before = self.general.release.rollout_terms().unwrap().not_before;
        self.signer.stage([&self.general, &self.staged], audience, not_before.map(|date| date.unix_ms()))
    }
}

/// The versions that have become active since the last call.
fn activations(device: &mut Device) -> Vec<Version> {
    let version = |event| if let Event::Activated { version, .. } = event { Some(version) } else { None };
    std::iter::from_fn(|| device.node.poll_event()).filter_map(version).collect()
}

fn runs(device: &Device, published: &Published) -> bool {
    device.has(published) && device.status("policy").version == Some(published.release.version)
}

fn holds(device: &Device, published: &Published) -> bool {
    published.release.payloads().all(|spec| device.files().objects.contains_key(&Key::Payload(spec.id)))
}

fn join(device: &mut Device, groups: &[&str]) {
    device.config.groups = groups.iter().map(|group| group.parse().unwrap()).collect();
    device.node.join_groups(device.now, device.config.groups.clone());
    device.work();
}

#[test]
fn only_the_audience_activates_the_staged_bundle_and_everyone_carries_it() {
    let scene = Scene::new(None);
    for (draw, expected) in [(INSIDE, &scene.staged), (OUTSIDE, &scene.general)] {
        for mut truck in [scene.unaware(draw), scene.newcomer(draw)] {
            meet(&mut [&mut scene.gateway(), &mut truck], 0.1, 20.0, |_| false);
            for _ in 0..2 {
                assert!(runs(&truck, expected) && holds(&truck, &scene.staged), "{draw}");
                assert!(truck.node.newest_releases().eq([&scene.general.release]));
                truck.restart();
            }
        }
    }
}

#[test]
fn a_widening_a_rotation_and_a_promotion_need_no_payload_and_never_show_the_general_bundle() {
    let mut scene = Scene::new(None);
    let [mut first, mut second, mut last] = [INSIDE, OUTSIDE, 9_999].map(|draw| scene.truck(draw));
    let [general, wider] = scene.widen("50%");
    let (root, repeat) = (scene.signer.rotate(&[]), scene.signer.repeat(&general));
    let (again, promoted) = (wider.staged_in(&repeat), scene.signer.decide(&wider, false));
    let (inside, outside) = ([&wider, &again, &promoted], [&general, &repeat, &promoted]);
    for (truck, expected) in [(&mut first, inside), (&mut second, inside), (&mut last, outside)] {
        let mut seen = Vec::new();
        for statement in [general.release.statement(), &root, repeat.release.statement(), promoted.release.statement()]
        {
            truck.hear_statement(statement);
            seen.extend(activations(truck));
            truck.restart();
        }
        assert_eq!(seen, expected.map(|published| published.release.version));
    }
}

#[test]
fn a_group_is_joined_at_once_and_left_at_the_next_decision() {
    let mut scene = Scene::new(None);
    let mut truck = scene.truck(OUTSIDE);
    join(&mut truck, &["yard"]);
    assert!(runs(&truck, &scene.general));
    join(&mut truck, &["yard", "depot"]);
    assert!(runs(&truck, &scene.staged));
    join(&mut truck, &[]);
    truck.hear_statement(&scene.signer.rotate(&[]));
    let repeat = scene.signer.repeat(&scene.general);
    truck.hear_statement(repeat.release.statement());
    assert!(runs(&truck, &scene.staged.staged_in(&repeat)));
    let [general, _] = scene.widen("5%,group:depot,group:port");
    truck.hear_statement(general.release.statement());
    assert!(runs(&truck, &general));
}

#[test]
fn a_newcomer_whose_check_rejects_the_staged_bundle_takes_the_general_one() {
    let scene = Scene::new(None);
    let truck = scene.newcomer(INSIDE);
    truck.files().rejected = Some(scene.staged.release.version);
    let mut truck = truck.holding(&scene.staged);
    assert!(runs(&truck, &scene.general));
    truck.files().rejected = None;
    (0..60).for_each(|_| truck.pass(SECOND));
    assert!(runs(&truck, &scene.staged));
}

#[test]
fn a_device_goes_straight_to_the_next_staged_bundle_unless_nobody_gives_it() {
    for is_given in [true, false] {
        let mut scene = Scene::new(None);
        let (mut truck, fixed) = (scene.truck(INSIDE), scene.signer.whole("policy", &noise(5, 9_000), false));
        let [general, fixed] = scene.signer.stage([&scene.general, &fixed], "5%", None);
        truck.hear_statement(general.release.statement());
        truck.pass(59 * SECOND);
        truck = if is_given { truck.holding(&fixed) } else { truck };
        truck.pass(2 * SECOND);
        assert_eq!(activations(&mut truck), [if is_given { fixed } else { general }.release.version]);
    }
}

#[test]
fn the_first_release_of_a_class_is_staged_on_a_retirement() {
    let mut signer = Signer::new(256, 0);
    let (old, first) = (signer.retire("policy"), signer.whole("policy", &noise(1, 9_000), false));
    let [general, staged] = signer.stage([&old, &first], "5%", None);
    let mut scene = Scene { signer, old, general, staged };
    let [mut inside, mut outside] = [INSIDE, 5_000].map(|draw| scene.newcomer(draw));
    meet(&mut [&mut scene.gateway(), &mut outside], 0.0, 20.0, |_| false);
    outside.restart();
    fetch(&mut outside, &mut inside, &scene.staged, 0.0, 20.0);
    for audience in ["20%", "60%"] {
        assert_eq!(outside.status("policy").version, None);
        let [_, wider] = scene.widen(audience);
        activations(&mut inside);
        [&mut inside, &mut outside].into_iter().for_each(|truck| truck.hear_statement(wider.release.statement()));
        let is_retired = std::iter::from_fn(|| inside.node.poll_event()).any(|it| matches!(it, Event::Retired { .. }));
        assert!(runs(&inside, &wider) && !is_retired);
    }
    assert!(outside.has(&first));
}

#[test]
fn a_widening_that_is_known_not_to_be_the_last_drops_no_device() {
    let mut scene = Scene::new(None);
    let (mut truck, [_, wider], _) = (scene.truck(INSIDE), scene.widen("20%"), scene.widen("50%"));
    truck.hear_statement(&scene.signer.heartbeat(START_MS));
    truck.hear_statement(wider.release.statement());
    assert_eq!(activations(&mut truck), [wider.release.version]);
}

#[test]
fn a_rollout_whose_payloads_give_neither_bundle_is_given_up() {
    let mut scene = Scene::new(None);
    let mut body = (*scene.general.release).clone();
    (body.sha256, body.rollout.as_mut().unwrap().sha256) = ([1; 32], [2; 32]);
    let (mut truck, broken) = (scene.unaware(INSIDE), scene.signer.sign_body(body, b"", scene.staged.payloads));
    truck.node.import(truck.now, broken.parcel());
    assert!(truck.start_job_after(100).is_none() && runs(&truck, &scene.old));
}
