//! A revocation that a restored issuer has forgotten, and that only a truck or a trust file still has.

use std::sync::Arc;

use crate::support::station::{Contact, RADIO, Station};
use crate::support::{Rig, bucket, class, noise, revocation, versions};
use driftcast_core::statement::{Release, ReleaseKey};
use driftcast_core::{Bytes, Timestamp, Version};
use driftcast_issuer::{Change, Content, Decision, Issuer, IssuerError, Joining, Revocation};
use driftcast_store::{Access, Disk, FakeDisk};

struct Scene {
    rig: Rig,
    truck: Station,
    forgotten: Release,
    trust_file: Bytes,
}

impl Scene {
    /// The revocation is signed by a clock that is `fast_cs` ahead.
    fn new(fast_cs: u64) -> Self {
        let rig = Rig::new(1);
        rig.publish("list", &noise(0, 100));
        let (trust_file, mut truck) = (rig.disk.peek(&rig.paths.trust()).unwrap(), Station::device(&rig.trust()));
        let now = rig.tick();
        rig.clock.set(Timestamp(now.0 + fast_cs));
        let forgotten = rig.publish_urgent("list", &noise(1, 100));
        rig.clock.set(Timestamp(now.0 + 100));
        truck.import(rig.issuer.export().unwrap());
        let scene = Self { rig, truck, forgotten, trust_file };
        scene.restore();
        scene
    }

    fn restore(&self) {
        self.rig.wipe();
        self.rig.disk.replace(&self.rig.paths.trust(), self.trust_file.clone(), Access::Public).unwrap();
    }

    /// One publication for each letter: `U` is urgent. `X` restores the issuer, and `K` rotates its keys. After a `.` the truck has the newest.
    fn play(&mut self, steps: &str) {
        for step in steps.chars() {
            let bundle = noise(self.rig.clock.get().0, 100);
            match step {
                'U' => drop(self.rig.publish_urgent("list", &bundle)),
                'r' => drop(self.rig.publish("list", &bundle)),
                'X' => self.restore(),
                'K' => drop(self.rig.rotate(&Change { unheard: true, ..Change::default() })),
                _ => {
                    self.truck.import(self.rig.issuer.export().unwrap());
                    assert_eq!(self.truck.active("list"), Some(self.rig.exported("list").unwrap().1));
                }
            }
        }
    }

    /// The losers of the conflict that the issuer reports, once the truck has restarted and met its relay.
    fn meet(mut self) -> (Self, Vec<Version>) {
        self.truck.pass(5_000_000);
        self.truck.run_jobs();
        let (mut truck, (mut relay, feed)) = (self.truck.restart(), Station::relay(&self.rig));
        truck.meet(&mut relay, Contact { loss: 0.0, ..RADIO });
        relay.tend(&feed);
        let conflict = self.rig.issuer.classes().unwrap().remove(0).conflict;
        let losers = conflict.into_iter().flat_map(|conflict| conflict.losers).map(|loser| loser.version).collect();
        (Self { truck, ..self }, losers)
    }
}

#[test]
fn the_issuer_hears_of_it_whatever_was_published_since_and_whichever_of_that_the_truck_got() {
    for steps in ["U.", "Ur.", "U.r.", "Ur", "UU.", "U.U.r.", "UrXUr.", "UUUUUUUUUUr."] {
        let mut scene = Scene::new(0);
        scene.play(steps);
        let (scene, losers) = scene.meet();
        assert!(losers.contains(&scene.forgotten.version), "{steps}");
    }
}

#[test]
fn the_issuer_hears_of_it_although_a_rotation_came_between() {
    for steps in ["KU.", "KUr.", "KU.r.", "KKU.", "UK.", "KUK.", "KU.K."] {
        let mut scene = Scene::new(0);
        scene.play(steps);
        let (mut scene, losers) = scene.meet();
        assert_eq!(losers, [scene.forgotten.version], "{steps}");
        scene.play("U.");
        assert_eq!(scene.meet().1, [], "{steps}");
    }
}

/// A snapshot that looks intact makes `change` and a publication for each of `urgent`. Returns whether a truck keeps the
/// revocation that the snapshot lacks, and whether word of that makes a conflict by way of a gateway which never had it.
fn after_snapshot(change: &Change, urgent: &[bool]) -> (bool, bool) {
    let (rig, [allow, deny]) = (Rig::new(1), versions());
    rig.publish("list", &allow);
    let (snapshot, [mut truck, mut gateway]) = (rig.stolen(), [(); 2].map(|()| Station::device(&rig.trust())));
    rig.publish_urgent("list", &deny);
    truck.import(rig.issuer.export().unwrap());
    snapshot.clock.set(rig.tick());
    snapshot.rotate(change);
    for is_urgent in urgent {
        snapshot.issuer.publish(&class("list"), allow.clone(), *is_urgent, snapshot.tick()).unwrap();
    }
    let ((mut relay, feed), contact) = (Station::relay(&snapshot), Contact { loss: 0.0, ..RADIO });
    truck.import(snapshot.issuer.export().unwrap());
    relay.meet(&mut gateway, contact);
    let [_, passed_on] = truck.meet(&mut gateway, contact);
    let link = relay.node.add_link(relay.now, contact.link(0));
    passed_on.iter().for_each(|frame| _ = relay.node.receive(relay.now, link, frame));
    relay.tend(&feed);
    (truck.active("list") == Some(deny), snapshot.issuer.classes().unwrap()[0].conflict.is_some())
}

#[test]
fn a_plain_rotation_lets_no_routine_job_undo_a_revocation_and_no_urgent_one_in_silence() {
    assert_eq!(after_snapshot(&Change::default(), &[false]), (true, true));
    assert_eq!(after_snapshot(&Change::default(), &[false; 3]), (true, true));
    assert_eq!(after_snapshot(&Change::default(), &[true]), (false, true));
}

#[test]
fn a_truck_reports_what_a_revocation_of_keys_displaced_unless_the_operator_overruled_them() {
    let plain = Change { revocation: Some(Revocation::default()), ..Change::default() };
    for jobs in [0, 1, 5] {
        assert_eq!(after_snapshot(&plain, &vec![false; jobs]), (false, true), "after {jobs} jobs");
    }
    assert_eq!(after_snapshot(&plain, &[true, false]), (false, false));
    assert_eq!(after_snapshot(&revocation(), &[]), (false, false));
    assert_eq!(after_snapshot(&revocation(), &[false]), (false, false));
}

#[test]
fn the_issuer_hears_of_it_although_its_first_publications_were_below_it() {
    let mut scene = Scene::new(250);
    scene.play("UrrrUr.");
    let (scene, losers) = scene.meet();
    assert_eq!(losers, [scene.forgotten.version]);
}

#[test]
fn it_is_reported_after_more_decisions_than_a_history_keeps_and_only_until_one_has_replaced_it() {
    let (mut scene, long) = (Scene::new(0), "r".repeat(70));
    scene.play(&format!("U{long}."));
    let (mut scene, losers) = scene.meet();
    assert_eq!(losers, [scene.forgotten.version]);

    scene.play(&format!("U{long}."));
    let (scene, losers) = scene.meet();
    assert!(losers.is_empty() && !scene.rig.exported("list").unwrap().0.overlooks(&scene.forgotten));
}

#[test]
fn only_a_restore_gives_releases_blind_spots_and_a_rotation_ends_them() {
    let Scene { rig, forgotten, .. } = Scene::new(0);
    assert_eq!(forgotten.lineage.blind_spots, []);
    let blind = rig.publish_urgent("list", &noise(2, 100));
    let next = rig.publish("list", &noise(3, 100));
    assert!(next.overlooks(&forgotten) && !next.overlooks(&blind));
    rig.rotate(&Change { unheard: true, ..Change::default() });
    assert_eq!(rig.publish_urgent("list", &noise(4, 100)).lineage.blind_spots, []);
}

/// Whether a routine publication of `bundle` goes through.
fn job_passes(rig: &Rig, name: &str, bundle: &Bytes) -> bool {
    match rig.issuer.publish(&class(name), bundle.clone(), false, rig.tick()) {
        Err(IssuerError::Unreviewed { .. } | IssuerError::Restored(_) | IssuerError::MissedEpoch { .. }) => false,
        outcome => outcome.map(|_| true).unwrap(),
    }
}

#[test]
fn a_rebuilt_issuer_refuses_every_routine_job_of_a_class_until_that_has_been_published_urgently() {
    for (is_heard, is_rotated) in [(false, false), (false, true), (true, false), (true, true)] {
        let (Scene { rig, forgotten, .. }, [allow, deny]) = (Scene::new(0), [0, 1].map(|seed| noise(seed, 100)));
        if is_heard {
            rig.hear(&forgotten);
        }
        if is_rotated {
            rig.rotate(&Change { unheard: true, ..Change::default() });
        }
        assert!([&allow, &deny].iter().all(|bundle| !job_passes(&rig, "list", bundle)));
        let retirement = Decision { content: Content::Nothing, urgent: false, now: rig.tick() };
        assert!(rig.issuer.decide(rig.issuer.begin(&class("list")).unwrap(), &retirement, &|_| ()).is_err());
        rig.publish_urgent("list", &deny);
        assert!(job_passes(&rig, "list", &allow) && !job_passes(&rig, "unknown", &allow));
        rig.issuer.resume().unwrap();
        assert!(job_passes(&rig, "unknown", &allow));
    }
}

#[test]
fn a_rebuilt_delegates_routine_job_leaves_a_truck_its_revocation() {
    for is_rotated in [false, true] {
        let (rig, [allow, deny]) = (Rig::new(1), versions());
        let key = rig.key();
        let delegation = ReleaseKey::new((&key).into(), vec![class("maps")]);
        rig.rotate(&Change { delegate: vec![delegation], ..Change::default() });
        let (delegate, mut truck) = (rig.delegate(&key), Station::device(&rig.trust()));
        delegate.publish_urgent("maps", &deny);
        truck.import(delegate.issuer.export().unwrap());
        if is_rotated {
            rig.rotate(&Change::default());
        }
        let rebuilt = rig.delegate(&key);
        rebuilt.clock.set(delegate.tick());
        assert!(!job_passes(&rebuilt, "maps", &allow));
        truck.import(rebuilt.issuer.export().unwrap());
        assert_eq!(truck.active("maps"), Some(deny));
    }
}

#[test]
fn no_routine_job_takes_a_delegated_class_over() {
    for urgent in [false, true] {
        let (rig, [first, second, stale]) = (Rig::new(1), versions());
        let key = rig.key();
        let delegation = ReleaseKey::new((&key).into(), vec![class("maps")]);
        rig.rotate(&Change { delegate: vec![delegation], ..Change::default() });
        let delegate = rig.delegate(&key);
        assert!(!job_passes(&delegate, "maps", &first));
        delegate.issuer.publish(&class("maps"), first, true, rig.tick()).unwrap();
        let last = delegate.issuer.publish(&class("maps"), second, urgent, rig.tick()).unwrap().release;
        let rebuilt = rig.delegate(&key);
        rebuilt.issuer.report_joined(rig.tick()).unwrap();
        for heir in [&rebuilt, &rig] {
            heir.hear(&last);
            assert!(!job_passes(heir, "maps", &stale));
        }
    }
}

#[test]
fn a_new_delegates_jobs_do_not_hide_a_revocation_that_it_never_heard_of() {
    for knows_class in [false, true] {
        let (rig, [allow, deny, first, second]) = (Rig::new(1), versions());
        let key = rig.key();
        let delegation = ReleaseKey::new((&key).into(), vec![class("maps")]);
        rig.rotate(&Change { delegate: vec![delegation], ..Change::default() });
        let delegate = rig.delegate(&key);
        if knows_class {
            delegate.hear(&rig.publish("maps", &allow));
        }
        let revocation = rig.publish_urgent("maps", &deny);
        delegate.clock.set(rig.tick());
        let first = delegate.publish_urgent("maps", &first);
        let second = delegate.publish("maps", &second);
        assert!(second.overlooks(&revocation) && !second.overlooks(&first), "knows the class: {knows_class}");
        // A node that gives up a revocation for a release which overlooks it goes on showing it.
        rig.hear(&second);
        rig.hear(&revocation);
        let conflict = rig.issuer.classes().unwrap().remove(0).conflict.unwrap();
        assert!(conflict.losers.iter().chain(&conflict.winner).any(|side| side.version == revocation.version));
    }
}

#[test]
fn two_signers_of_a_class_cannot_hide_each_others_revocation_behind_a_release_that_was_missed() {
    for (is_swapped, is_heard) in [(false, false), (true, false), (false, true), (true, true)] {
        let (rig, [allow, deny, missed, other]) = (Rig::new(1), versions());
        let key = rig.key();
        let delegation = ReleaseKey::new((&key).into(), vec![class("maps")]);
        rig.rotate(&Change { delegate: vec![delegation], ..Change::default() });
        let delegate = rig.delegate(&key);
        let (one, two) = if is_swapped { (&delegate, &rig) } else { (&rig, &delegate) };
        let publish = |signer: &Rig, bundle: &Bytes, is_urgent| {
            signer.issuer.publish(&class("maps"), bundle.clone(), is_urgent, rig.tick()).unwrap().release
        };
        two.hear(&publish(one, &allow, true));
        one.hear(&publish(two, &allow, true));
        let revocation = publish(one, &deny, true);
        if is_heard {
            two.hear(&revocation);
        }
        publish(two, &missed, is_heard);
        publish(two, &other, true);
        one.hear(&publish(two, &allow, false));
        let losers = |signer: &Rig| {
            let conflict = signer.issuer.classes().unwrap().remove(0).conflict;
            Vec::from_iter(conflict.into_iter().flat_map(|it| it.losers).map(|it| it.version))
        };
        assert_eq!(losers(one), Vec::from_iter((!is_heard).then_some(revocation.version)));

        two.hear(&publish(one, &deny, true));
        publish(two, &missed, true);
        one.hear(&publish(two, &other, false));
        assert_eq!([losers(one), losers(two)], [[]; 2]);
    }
}

#[test]
fn a_delegate_that_is_cut_off_from_the_bucket_has_heard_the_revocation_only_if_it_read_it_there() {
    for is_read in [true, false] {
        let (rig, buckets, [allow, deny, missed, other]) = (Rig::new(1), FakeDisk::new(2), versions());
        let key = rig.key();
        let delegation = ReleaseKey::new((&key).into(), vec![class("maps")]);
        rig.rotate(&Change { delegate: vec![delegation], ..Change::default() });
        let [rig, _] = rig.share(&buckets);
        let (disk, store) = (Arc::new(FakeDisk::new(3)), Joining::Sharing(bucket::at(&buckets, "/bucket")));
        let delegate = Issuer::join(disk, &rig.paths, store, &rig.trust().into(), &[key]).unwrap();
        let publish =
            |signer: &Issuer, bundle| signer.publish(&class("maps"), bundle, true, rig.tick()).unwrap().release;
        publish(&delegate, allow);
        publish(&rig.issuer, deny);
        if is_read {
            delegate.classes().unwrap();
        }
        publish(&delegate.without_store(), missed);
        rig.hear(&publish(&delegate.without_store(), other));
        assert_eq!(rig.issuer.classes().unwrap().remove(0).conflict.is_none(), is_read);
    }
}

#[test]
fn a_delegates_successor_revives_no_revocation_that_was_knowingly_replaced() {
    let (rig, [deny, missed, other]) = (Rig::new(1), versions());
    let (revocation, mut remove) = (rig.publish_urgent("maps", &deny), Vec::new());
    for is_first in [true, false] {
        let key = rig.key();
        let delegate = vec![ReleaseKey::new((&key).into(), vec![class("maps")])];
        let remove = std::mem::replace(&mut remove, vec![key.public()]);
        rig.rotate(&Change { delegate, remove, ..Change::default() });
        let delegate = rig.delegate(&key);
        if is_first {
            delegate.hear(&rig.exported("maps").unwrap().0);
        }
        delegate.publish_urgent("maps", &missed);
        delegate.publish("maps", &other);
        rig.hear(&delegate.publish("maps", &deny));
        let conflict = rig.issuer.classes().unwrap().remove(0).conflict;
        assert!(conflict.iter().flat_map(|it| &it.losers).all(|it| it.version != revocation.version), "{conflict:?}");
    }
}

/// An issuer, and two delegates of `maps` with directories of their own, who all know the same first release.
fn three_signers() -> [Rig; 3] {
    let rig = Rig::new(1);
    let keys = [rig.key(), rig.key()];
    let delegate = keys.iter().map(|key| ReleaseKey::new(key.into(), vec![class("maps")])).collect();
    rig.rotate(&Change { delegate, ..Change::default() });
    let ([one, two], first) = (keys.map(|key| rig.delegate(&key)), rig.publish_urgent("maps", &noise(0, 100)));
    for delegate in [&one, &two] {
        delegate.hear(&first);
        let own = revoke(delegate, &rig, 1);
        [&rig, &one, &two].iter().for_each(|signer| _ = signer.hear(&own));
    }
    [rig, one, two]
}

/// The last of `count` urgent releases, dated by the clock of `timekeeper`.
fn revoke(signer: &Rig, timekeeper: &Rig, count: usize) -> Release {
    let publish = |now: Timestamp| signer.issuer.publish(&class("maps"), noise(now.0, 100), true, now).unwrap().release;
    (0..count).map(|_| publish(timekeeper.tick())).last().unwrap()
}

#[test]
fn a_third_signers_revocations_hide_no_other_and_hand_on_word_of_it() {
    for [revoker, third, last] in [[0, 1, 2], [1, 2, 0], [1, 0, 2]] {
        for (count, is_heard) in [(1, false), (1, true), (12, false), (12, true)] {
            let signers = three_signers();
            let publish = |signer: usize, count| revoke(&signers[signer], &signers[0], count);
            let revocation = publish(revoker, 1);
            if is_heard {
                signers[third].hear(&revocation);
            }
            for _ in 0..count {
                signers[last].hear(&publish(third, 2));
                signers[third].hear(&publish(last, 2));
            }
            signers[revoker].hear(&publish(last, 1));
            let losers = |signer: &Rig| {
                let conflict = signer.issuer.classes().unwrap().remove(0).conflict;
                Vec::from_iter(conflict.into_iter().flat_map(|it| it.losers).map(|it| it.version))
            };
            let overlooked = Vec::from_iter((!is_heard).then_some(revocation.version));
            assert_eq!([revoker, third, last].map(|it| losers(&signers[it])), [overlooked, vec![], vec![]]);
        }
    }
}
