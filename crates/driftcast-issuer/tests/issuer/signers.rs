//! A class that the issuer and its delegates all sign: what a truck says of a revocation that one of them has not heard of.

use driftcast_core::node::{ClassState, ClassStatus};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Release, ReleaseKey};
use driftcast_core::{MAX_CLASSES, Timestamp, Version};
use driftcast_issuer::{Change, Content, Decision};

use crate::support::station::Station;
use crate::support::{Rig, class, noise};

fn delegate(issuer: &Rig, classes: impl IntoIterator<Item = String>) -> Rig {
    let key = issuer.key();
    let listed = ReleaseKey::new(key.public(), classes.into_iter().map(|name| class(&name)).collect());
    issuer.rotate(&Change { delegate: vec![listed], ..Change::default() });
    issuer.delegate(&key)
}

struct Scene {
    issuer: Rig,
    office: Rig,
    truck: Station,
    /// A revocation of which the other signer has not heard.
    deny: Release,
}

impl Scene {
    fn new() -> Self {
        let issuer = Rig::new(1);
        let office = delegate(&issuer, ["list".into()]);
        issuer.hear(&office.publish_urgent("list", &noise(0, 99)));
        issuer.clock.set(office.tick());
        let deny = issuer.publish_urgent("list", &noise(1, 99));
        office.clock.set(issuer.tick());
        Self { truck: Station::device(&issuer.trust()), issuer, office, deny }
    }

    fn status(&self) -> ClassStatus {
        self.truck.node.status(self.truck.now).classes.remove(&class("list")).unwrap()
    }

    #[track_caller]
    fn assert_lacks(mut self, urgent: Option<Version>) -> Self {
        for restarts in 0..2 {
            let state = if urgent.is_some() { ClassState::Disputed } else { ClassState::Current };
            assert_eq!(
                (self.status().state, self.status().missing_urgent_version),
                (state, urgent),
                "{restarts} restarts"
            );
            self.truck.pass(2_000_000);
            self.truck.run_jobs();
            self.truck = self.truck.restart();
        }
        self
    }

    /// Gives the truck both heartbeats, a day on. Returns whether they confirm its bundle.
    fn is_confirmed(&mut self) -> bool {
        let now = Timestamp(self.issuer.tick().max(self.office.tick()).0 + 8_640_000);
        [&self.issuer, &self.office].iter().for_each(|rig| rig.clock.set(now));
        self.truck.pass((now.unix_ms() - self.truck.now.wall_ms) as u64 * 1000);
        let heartbeats = self.issuer.issuer.heartbeat(now).into_iter();
        let statements = heartbeats.chain(self.office.issuer.delegates_heartbeats(now).unwrap()).collect();
        self.truck.import(Parcel { statements, payloads: Vec::new() });
        self.status().confirmed_age_s.is_some_and(|age_s| age_s < 60.0)
    }
}

#[test]
fn a_truck_is_disputed_until_a_signer_that_knows_of_the_revocation_publishes() {
    for (skips_first, hears_late) in [(false, false), (true, false), (false, true)] {
        let mut scene = Scene::new();
        let (lost, denial) = (Some(scene.deny.version), scene.issuer.issuer.export().unwrap());
        scene.truck.import(if hears_late { Parcel::default() } else { denial.clone() });
        for (seed, is_urgent) in [(2, true), (3, false), (4, true), (5, false)] {
            scene.office.issuer.publish(&class("list"), noise(seed, 99), is_urgent, scene.office.tick()).unwrap();
            if !(skips_first && seed == 2) {
                scene.truck.import(scene.office.issuer.export().unwrap());
                scene.truck.import(if hears_late { denial.clone() } else { Parcel::default() });
                assert_eq!(scene.truck.active("list"), Some(noise(seed, 99)));
                scene = scene.assert_lacks(lost);
            }
        }
        scene.office.hear(&scene.deny);
        scene.office.publish_urgent("list", &noise(6, 99));
        scene.office.publish("list", &noise(7, 99));
        scene.truck.import(scene.office.issuer.export().unwrap());
        scene.assert_lacks(None);
    }
}

#[test]
fn a_rotation_does_not_hide_that_the_delegate_has_not_heard_of_the_issuers_revocation() {
    let mut scene = Scene::new();
    scene.truck.import(scene.issuer.issuer.export().unwrap());
    scene.issuer.rotate(&Change::default());
    scene.office.issuer.adopt(&scene.issuer.trust(), &[], None).unwrap();
    scene.office.publish_urgent("list", &noise(2, 99));
    scene.office.publish_urgent("list", &noise(3, 99));
    scene.truck.import(scene.office.issuer.export().unwrap());
    let lost = Some(scene.deny.version);
    let mut scene = scene.assert_lacks(lost);
    scene.issuer.hear(&scene.office.exported("list").unwrap().0);
    scene.issuer.clock.set(scene.office.tick());
    scene.issuer.publish_urgent("list", &noise(4, 99));
    scene.truck.import(scene.issuer.issuer.export().unwrap());
    scene.assert_lacks(None);
}

#[test]
fn a_truck_is_not_disputed_if_the_unaware_signer_chose_the_same_bundle() {
    let mut scene = Scene::new();
    scene.truck.import(scene.issuer.issuer.export().unwrap());
    let same = scene.office.publish_urgent("list", &noise(1, 99));
    scene.truck.import(scene.office.issuer.export().unwrap());
    assert_eq!(scene.assert_lacks(None).status().version, Some(same.version));
}

#[test]
fn a_signer_has_not_missed_its_own_revocation_that_another_has_handed_on() {
    let issuer = Rig::new(1);
    let office = delegate(&issuer, ["list".into()]);
    let deny = office.publish_urgent("list", &noise(1, 99));
    let mut scene = Scene { truck: Station::device(&issuer.trust()), issuer, office, deny };
    scene.issuer.hear(&scene.deny);
    scene.issuer.clock.set(scene.office.tick());
    scene.issuer.publish("list", &noise(1, 99));
    scene.truck.import(scene.issuer.issuer.export().unwrap());
    scene.office.clock.set(scene.issuer.tick());
    scene.office.publish_urgent("list", &noise(2, 99));
    scene.office.publish("list", &noise(3, 99));
    scene.truck.import(scene.office.issuer.export().unwrap());
    scene.assert_lacks(None);
}

#[test]
fn the_issuers_release_is_confirmed_once_the_delegate_has_heard_it_and_while_neither_was_restored() {
    for restores_issuer in [false, true] {
        let mut scene = Scene::new();
        scene.truck.import(scene.issuer.issuer.export().unwrap());
        assert!(!scene.is_confirmed());
        scene.office.hear(&scene.deny);
        assert!(scene.is_confirmed());
        let restored = if restores_issuer { &scene.issuer } else { &scene.office };
        restored.disk.remove_tree(&restored.paths.floor);
        scene.issuer.publish_urgent("maps", &noise(2, 99));
        assert!(!scene.is_confirmed());
    }
}

#[test]
fn a_rotation_does_not_let_the_delegate_confirm_what_the_issuer_has_revoked() {
    let mut scene = Scene::new();
    scene.truck.import(scene.office.issuer.export().unwrap());
    scene.issuer.rotate(&Change::default());
    let trust = scene.issuer.trust();
    scene.office.issuer.adopt(&trust, &[], None).unwrap();
    scene.truck.import(Parcel { statements: trust.roots().to_vec(), payloads: Vec::new() });
    assert!(!scene.is_confirmed());
    assert_eq!(scene.status().missing_urgent_version, Some(scene.deny.version));
}

#[test]
fn retired_classes_leave_a_heartbeat_room_for_a_live_one() {
    let issuer = Scene::new().issuer;
    let names = || (0..MAX_CLASSES).map(|number| format!("a{number}"));
    delegate(&issuer, names());
    let deny = issuer.publish_urgent("list", &noise(2, 99));
    for name in names() {
        let decision = Decision { content: Content::Nothing, urgent: true, now: issuer.tick() };
        issuer.issuer.decide(issuer.issuer.begin(&class(&name)).unwrap(), &decision, &|_| ()).unwrap();
    }
    let heartbeat = issuer.trust().verify_heartbeat(&issuer.issuer.heartbeat(issuer.tick()).unwrap()).unwrap();
    assert_eq!((heartbeat.newest.len(), heartbeat.least_of(&class("list"))), (MAX_CLASSES, deny.version));
}
