//! Secret classes, from the issuer to real nodes and stores.

use driftcast_core::lists::{Doubt, ListReader, Verdict};
use driftcast_core::node::{ClassState, ClassStatus, Config};
use driftcast_core::secret::{KEY_CLASS, Serial};
use driftcast_core::statement::{Audience, Release, RolloutTerms};
use driftcast_core::{Bytes, sha256};
use driftcast_issuer::lists::{Change, List, Order, Pace, Round};
use driftcast_issuer::{Content, Decision, Eviction, Issuer, IssuerError, SecretRefusal};
use driftcast_store::{Disk, FakeDisk, Paths, Store, saved_secrets};

use crate::support::station::{BEAM, RADIO, Station, device_config};
use crate::support::{Rig, START, class, id_lists, noise, revocation, versions};

fn serial(number: u32) -> Serial {
    number.try_into().unwrap()
}

/// A fleet whose publications are all secret.
fn fleet(seed: u64) -> Rig {
    let rig = Rig::new(seed);
    assert!(rig.issuer.begin_secrets(rig.tick(), &mut || rig.secret()).unwrap());
    Rig::secretly(rig)
}

fn truck_with(rig: &Rig, number: u32, config: Config) -> Station {
    let (disk, paths) = (FakeDisk::new(1), Paths::beside("/device"));
    Store::enrol(&disk, &paths, &rig.trust()).unwrap();
    Store::give_key(&disk, &paths, &rig.issuer.device_key(serial(number)).unwrap()).unwrap();
    Station::open(disk, paths, &rig.trust(), config, START).unwrap()
}

fn truck(rig: &Rig, number: u32) -> Station {
    truck_with(rig, number, device_config())
}

fn eviction(numbers: impl IntoIterator<Item = u32>) -> Eviction {
    Eviction { serials: numbers.into_iter().map(serial).collect(), ..Eviction::default() }
}

fn evict(rig: &Rig, numbers: impl IntoIterator<Item = u32>) -> Release {
    rig.issuer.evict(&eviction(numbers), rig.tick()).unwrap().publication.release
}

fn deliver<const N: usize>(issuer: &Issuer, stations: [&mut Station; N]) {
    stations.into_iter().for_each(|station| drop(station.import(issuer.export().unwrap())));
}

fn status(station: &Station, name: &str) -> ClassStatus {
    station.node.status(station.now).classes[&class(name)].clone()
}

fn refusal<T>(outcome: Result<T, IssuerError>) -> SecretRefusal {
    match outcome.err() {
        Some(IssuerError::Secret(refusal)) => refusal,
        other => panic!("{other:?}"),
    }
}

fn add(rig: &Rig, list: &List, id: &str, pace: Pace) {
    let change =
        Change { order: Order { service: "fuel".into(), pace, removes: None }, ids: vec![id.parse().unwrap()] };
    list.record([&change], rig.tick()).unwrap();
    let round = if pace == Pace::Urgent { Round::Urgent } else { Round::Routine };
    assert!(!list.sign(round, &|| rig.tick()).unwrap().is_empty());
    assert!(list.sign(round, &|| rig.tick()).unwrap().is_empty(), "it signs the same file again");
}

fn look_up(station: &Station, id: &str) -> Verdict {
    let (mut reader, secrets) = (ListReader::new(&class("cards")), saved_secrets(&station.disk, &station.paths));
    reader.follow(&station.node.status(station.now), &secrets, |class| station.disk.open(&station.paths.active(class)));
    reader.answer(&id.parse().unwrap(), 0.0, None).verdict
}

#[test]
fn an_evicted_device_keeps_its_bundle_and_public_classes_and_reads_nothing_later() {
    let (public, [first, second, third]) = (Rig::new(1), versions());
    public.issuer.begin_secrets(public.tick(), &mut || public.secret()).unwrap();
    let rig = public;
    rig.issuer.clone().secretly().publish(&class("drivers"), first.clone(), false, rig.tick()).unwrap();
    let [mut kept, mut stolen] = [truck(&rig, 1), truck(&rig, 2)];
    deliver(&rig.issuer, [&mut kept, &mut stolen]);
    evict(&rig, [2]);
    deliver(&rig.issuer, [&mut stolen]);
    assert_eq!(status(&stolen, "drivers").state, ClassState::Current);

    let urgent = rig.publish_urgent("drivers", &second);
    rig.publish("maps", &third);
    deliver(&rig.issuer, [&mut kept, &mut stolen]);
    assert_eq!(kept.restart().active("drivers"), Some(second));
    let mut stolen = stolen.restart();
    assert_eq!([stolen.active("drivers"), stolen.active("maps")], [Some(first), Some(third)]);
    let shown = status(&stolen, "drivers");
    assert_eq!((shown.state, shown.missing_urgent_version), (ClassState::NoKey, Some(urgent.version)));
    assert!(shown.note.unwrap().contains("evicted"));
    assert!(!saved_secrets(&stolen.disk, &stolen.paths).can_read(urgent.secret));
    assert_eq!(refusal(rig.issuer.device_key(serial(2))), SecretRefusal::Evicted(serial(2)));

    let retirement = Decision { content: Content::Nothing, urgent: true, now: rig.tick() };
    rig.issuer.decide(rig.issuer.begin(&class("drivers")).unwrap(), &retirement, &|_| ()).unwrap();
    deliver(&rig.issuer, [&mut stolen]);
    assert_eq!(stolen.active("drivers"), None);
    assert!(rig.publish("drivers", &noise(1, 100)).secret.is_some(), "a revived class is public");
}

#[test]
fn a_recovered_truck_goes_on_with_a_new_serial_and_a_lost_file_of_secrets_is_made_again() {
    let (rig, [first, second]) = (fleet(2), versions());
    rig.publish("drivers", &first);
    let mut stolen = truck(&rig, 2);
    deliver(&rig.issuer, [&mut stolen]);
    evict(&rig, [2]);
    rig.publish("drivers", &second);
    deliver(&rig.issuer, [&mut stolen]);
    Store::give_key(&stolen.disk, &stolen.paths, &rig.issuer.device_key(serial(3)).unwrap()).unwrap();
    let recovered = stolen.restart();
    assert_eq!(recovered.active("drivers"), Some(second.clone()));
    for lost in ["secrets", "device.key"] {
        recovered.disk.remove_tree(&recovered.paths.data.join(lost));
    }
    let mut recovered = recovered.restart();
    assert_eq!((recovered.active("drivers"), recovered.node.counters().activations), (Some(second), 0));
    recovered.disk.remove_tree(&recovered.paths.data.join("secrets"));
    recovered.node.scrub(recovered.now);
    recovered.run_jobs();
    assert!(saved_secrets(&recovered.disk, &recovered.paths).can_read(status(&recovered, "drivers").generation()));
}

#[test]
fn a_small_change_costs_at_most_32_bytes_more_and_an_eviction_under_100() {
    let (public, secret) = (Rig::new(3), fleet(3));
    let cost = |rig: &Rig, bundle: &Bytes| {
        let made = rig.issuer.publish(&class("drivers"), bundle.clone(), false, rig.tick()).unwrap();
        let statement_bytes = made.release.to_bytes().len() - made.release.tail.len();
        made.record.patch_bytes.map(|bytes| bytes + statement_bytes as u64)
    };
    let costs = id_lists(3, 100_000, 1).take(8).filter_map(|bundle| cost(&public, &bundle).zip(cost(&secret, &bundle)));
    let more = Vec::from_iter(costs.map(|(public, secret)| secret - public));
    assert!(more.len() == 7 && more.iter().all(|bytes| *bytes <= 32), "{more:?}");

    let mut rng = fastrand::Rng::with_seed(3);
    let releases = Vec::from_iter((0..40).map(|_| evict(&secret, [rng.u32(..1 << 24)])));
    let sizes = Vec::from_iter(releases.iter().map(|release| release.payloads().map(|spec| spec.len).sum::<u64>()));
    assert!(sizes.iter().zip(1..).all(|(bytes, count)| *bytes < 60 + 100 * count), "{sizes:?}");
}

#[test]
fn a_truck_that_slept_through_many_evictions_patches_its_way_over_a_beam_from_a_relay_without_a_key() {
    // The bundle alone would take the beam over half an hour.
    let (rig, mut lists) = (fleet(4), id_lists(4, 1_500_000, 1));
    rig.publish("drivers", &lists.next().unwrap());
    rig.publish("maps", &noise(4, 1_000_000));
    let only_drivers = Config { classes: Some([class("drivers")].into()), ..device_config() };
    let mut sleeper = truck_with(&rig, 1, only_drivers);
    deliver(&rig.issuer, [&mut sleeper]);
    for round in 0..12 {
        evict(&rig, (0..25).map(|place| 2 + (round * 25 + place) * 50_021));
        rig.publish("drivers", &lists.next().unwrap());
    }
    // The keys are no news by the time of the revocation, and there is more bulk than the beam can carry.
    rig.clock.set(driftcast_core::Timestamp(rig.clock.get().0 + 7 * 8_640_000));
    (5..9).for_each(|seed| drop(rig.publish(&format!("bulk{seed}"), &noise(seed, 100_000))));
    let last = lists.next().unwrap();
    rig.publish_urgent("drivers", &last);

    let (mut issuer, _feed) = Station::relay(&rig);
    let mut gateway = Station::device(&rig.trust());
    gateway.now.wall_ms = issuer.now.wall_ms;
    issuer.meet(&mut gateway, RADIO);
    assert_eq!((gateway.active("drivers"), status(&gateway, "drivers").state), (None, ClassState::NoKey));
    sleeper.now.wall_ms = gateway.now.wall_ms;
    gateway.meet_until(&mut sleeper, BEAM, |sleeper| sleeper.node.counters().activations == 4);
    assert_eq!(sleeper.active("drivers"), Some(last));
}

#[test]
fn a_device_makes_each_checkpoint_itself_whichever_generation_that_is_of() {
    let (rig, mut lists) = (fleet(5), id_lists(5, 20_000, 60));
    let (mut device, mut checkpoints) = (truck(&rig, 1), Vec::new());
    for round in 0..24 {
        if round % 2 == 1 {
            evict(&rig, [round + 2]);
        }
        let bundle = lists.next().unwrap();
        let release = rig.publish("drivers", &bundle);
        checkpoints.push(release.checkpoint);
        if round % 3 == 0 {
            let (mut issuer, _feed) = Station::relay(&rig);
            issuer.meet_until(&mut device, RADIO, |device| device.active("drivers") == Some(bundle.clone()));
            assert_eq!(device.active("drivers"), Some(bundle));
        }
    }
    checkpoints.dedup();
    assert!(checkpoints.len() > 2, "{}", checkpoints.len());
    assert_eq!(device.node.counters().unmade_checkpoints, 0);
}

#[test]
fn a_bundle_that_is_larger_than_the_memory_is_decrypted_as_it_is_written() {
    let rig = fleet(6);
    let (first, small) = (noise(6, 20_000_000), Config { memory_bytes: 32_000_000, ..device_config() });
    let second = Bytes::from([&first[..9_000_000], b"a change", &first[9_000_000..]].concat());
    let [mut early, mut late] = [truck_with(&rig, 1, small.clone()), truck_with(&rig, 2, small)];
    rig.publish("maps", &first);
    deliver(&rig.issuer, [&mut early]);
    evict(&rig, [3]);
    rig.publish("maps", &second);
    deliver(&rig.issuer, [&mut early, &mut late]);
    assert!([early, late].iter().all(|device| device.active("maps") == Some(second.clone())));
}

#[test]
fn a_rollback_or_the_same_file_after_an_eviction_tells_the_evicted_device_nothing_by_its_hash() {
    let (rig, [good, bad]) = (fleet(7), versions());
    let mut device = truck(&rig, 1);
    let before = [rig.publish("drivers", &good), rig.publish("drivers", &bad)];
    deliver(&rig.issuer, [&mut device]);
    evict(&rig, [2]);
    let same = rig.publish("drivers", &bad);
    deliver(&rig.issuer, [&mut device]);
    assert_eq!(status(&device, "drivers").version, Some(same.version));
    let rollback = Decision { content: Content::Earlier(before[0].version), urgent: false, now: rig.tick() };
    let back = rig.issuer.decide(rig.issuer.begin(&class("drivers")).unwrap(), &rollback, &|_| ()).unwrap().release;
    for later in [same, back] {
        assert!(later.gaps.is_empty() && later.offset_of(before[1].tip()).is_some());
        assert!(before.iter().all(|it| it.sha256 != later.sha256 && it.secret != later.secret));
    }
    deliver(&rig.issuer, [&mut device]);
    assert_eq!(device.active("drivers"), Some(good.clone()));
    assert_eq!(rig.issuer.get(&class("drivers"), None, rig.tick()).unwrap().1, good);
}

#[test]
fn a_public_class_that_becomes_secret_starts_its_log_again_and_a_device_without_a_key_keeps_what_it_had() {
    let (rig, [first, second]) = (Rig::new(8), versions());
    let public = rig.publish("drivers", &first);
    rig.issuer.begin_secrets(rig.tick(), &mut || rig.secret()).unwrap();
    let [mut keyless, mut keyed] = [Station::device(&rig.trust()), truck(&rig, 1)];
    deliver(&rig.issuer, [&mut keyless, &mut keyed]);
    let rig = rig.secretly();
    assert_eq!(rig.publish("drivers", &second).offset_of(public.tip()), None);
    deliver(&rig.issuer, [&mut keyless, &mut keyed]);
    assert_eq!([keyless.active("drivers"), keyed.active("drivers")], [Some(first), Some(second)]);
    assert_eq!(status(&keyless, "drivers").state, ClassState::NoKey);
}

#[test]
fn a_secret_list_grows_in_place_across_an_eviction_and_the_evicted_device_calls_nothing_clear() {
    let rig = fleet(9);
    let ids = Vec::from_iter((0..2000).map(|number| format!("4000{:012}", number * 7919).parse().unwrap()));
    rig.issuer.create_list(&class("cards"), "billing", ids, &|| rig.tick()).unwrap();
    // Only the command that makes a list says that it is secret.
    let plain = Issuer::open(std::sync::Arc::new(rig.disk.clone()), &rig.paths.dir).unwrap();
    let list = plain.list(&class("cards")).unwrap();
    let [mut kept, mut stolen, mut keyless] = [truck(&rig, 1), truck(&rig, 2), Station::device(&rig.trust())];
    add(&rig, &list, "before", Pace::Urgent);
    deliver(&rig.issuer, [&mut kept, &mut stolen, &mut keyless]);
    assert_eq!([look_up(&stolen, "before"), look_up(&stolen, "after")], [Verdict::Listed, Verdict::Clear]);

    evict(&rig, [2]);
    add(&rig, &list, "after", Pace::Urgent);
    add(&rig, &list, "routine", Pace::Routine);
    add(&rig, &list, "last", Pace::Urgent);
    let mut new = truck(&rig, 3);
    deliver(&rig.issuer, [&mut kept, &mut stolen, &mut keyless, &mut new]);
    for device in [kept.restart(), new] {
        assert_eq!(
            ["before", "after", "routine", "last"].map(|id| look_up(&device, id)),
            [const { Verdict::Listed }; 4]
        );
        assert_eq!(look_up(&device, "other"), Verdict::Clear);
    }
    assert_eq!(look_up(&stolen, "before"), Verdict::Listed);
    assert_eq!(look_up(&stolen, "after"), Verdict::CannotTell(Doubt::NoKey));
    assert_eq!(look_up(&keyless, "before"), Verdict::CannotTell(Doubt::NoKey));
}

#[test]
fn a_machine_that_cannot_tell_whether_a_class_is_secret_asks() {
    let ([a, b], [first, second]) = (fleet(21).share(&FakeDisk::new(0)), versions());
    let (a, b) = (a.named("a"), b.named("b"));
    let publish = |issuer: &Issuer, name: &str| issuer.publish(&class(name), second.clone(), true, a.tick());
    a.publish("maps", &first);
    let (mut relay, feed) = Station::relay(&b);
    relay.tend(&feed);
    publish(&a.issuer.clone().secretly(), "drivers").unwrap();
    assert!(matches!(refusal(publish(&a.issuer.clone().publicly(), "drivers")), SecretRefusal::StaysSecret(_)));

    let alone = b.issuer.without_store();
    assert!(matches!(refusal(publish(&alone, "drivers")), SecretRefusal::Unknown(_)));
    assert!(publish(&alone, "maps").unwrap().release.secret.is_none());
    assert!(publish(&alone.clone().publicly(), "tolls").unwrap().release.secret.is_none());
    assert!(publish(&alone.secretly(), "drivers").unwrap().release.secret.is_some());

    let rebuilt = Rig::new(22);
    let first_trust = rebuilt.disk.snapshot(&rebuilt.paths.trust());
    rebuilt.issuer.begin_secrets(rebuilt.tick(), &mut || rebuilt.secret()).unwrap();
    rebuilt.issuer.clone().secretly().publish(&class("drivers"), first, false, rebuilt.tick()).unwrap();
    rebuilt.wipe();
    rebuilt.disk.restore(&first_trust);
    assert!(matches!(refusal(publish(&rebuilt.issuer, "drivers")), SecretRefusal::Unknown(_)));
}

#[test]
fn two_machines_that_evict_apart_end_with_keys_that_shut_out_both_and_open_what_each_has_published() {
    let ([a, b], [first, second, third]) = (fleet(10).share(&FakeDisk::new(0)), versions());
    let (a, b) = (a.named("a").secretly(), b.named("b").secretly());
    let mut devices = [1, 2, 3].map(|number| truck(&b, number));
    let alone = b.issuer.without_store();
    alone.evict(&eviction([3]), b.tick()).unwrap();
    assert!(matches!(
        refusal(alone.publish(&class("loads"), second.clone(), false, b.tick())),
        SecretRefusal::CutOff(_)
    ));
    alone.publish(&class("loads"), second.clone(), true, b.tick()).unwrap();
    evict(&a, [2]);
    a.publish("drivers", &first);

    b.issuer.finish().unwrap();
    let has_conflict = || a.issuer.classes().unwrap().iter().any(|report| report.conflict.is_some());
    assert!(has_conflict());
    let (mut relay, feed) = Station::relay(&b);
    relay.pass(driftcast_issuer::HEARTBEAT_PERIOD_US);
    relay.tend(&feed);
    assert!(!has_conflict(), "the daemon has not joined the keys");
    assert_eq!(b.issuer.evicted().unwrap(), [serial(2), serial(3)].into());
    a.publish("rules", &third);
    deliver(&a.issuer, devices.each_mut());
    let held = devices.map(|device| ["drivers", "loads", "rules"].map(|name| device.active(name)));
    assert_eq!(held, [[first, second, third].map(Some), [None, None, None], [None, None, None]]);
}

#[test]
fn whatever_two_machines_do_no_device_reads_what_was_signed_after_its_eviction_and_the_others_catch_up() {
    for seed in 0..12 {
        let [a, b] = fleet(seed).share(&FakeDisk::new(seed));
        let machines = [a.named("a").secretly(), b.named("b").secretly()];
        let (mut rng, mut bundles) = (fastrand::Rng::with_seed(seed), id_lists(seed, 3_000, 2));
        let mut devices = [0, 1, 2, 3, 4, 5].map(|number| truck(&machines[0], number));
        machines[1].issuer.evicted().unwrap();
        // What each machine must know to be evicted, and what the bucket must. Serial 0 never is.
        let (mut known, mut shared, mut signed) = ([0_u32; 2], 0, Vec::new());
        for step in 0..24 {
            let (place, is_alone) = (rng.usize(..2), rng.u8(..3) == 0);
            let rig = &machines[place];
            rig.clock.set(driftcast_core::Timestamp(START.0 + 1000 * (step + 1)));
            let issuer = if is_alone { rig.issuer.without_store() } else { rig.issuer.clone() };
            known[place] |= if is_alone { 0 } else { shared };
            let outcome = match (rng.u8(..3), rng.u32(1..6)) {
                (0, number) => issuer.evict(&eviction([number]), rig.tick()).map(|_| known[place] |= 1 << number),
                _ => {
                    let made =
                        issuer.publish(&class(["drivers", "loads"][place]), bundles.next().unwrap(), true, rig.tick());
                    made.map(|made| signed.push((made.release, known[place])))
                }
            };
            assert!(outcome.is_ok(), "seed {seed}, step {step}: {outcome:?}");
            shared |= if is_alone { 0 } else { known[place] };
            // Each device hears everything that an evicted one could, and the others miss some of it.
            let parcel = issuer.export().unwrap();
            devices.iter_mut().skip(rng.usize(..2)).for_each(|device| drop(device.import(parcel.clone())));
        }
        machines.iter().for_each(|rig| rig.issuer.finish().unwrap());
        let (rig, last) = (&machines[0], bundles.next().unwrap());
        rig.clock.set(driftcast_core::Timestamp(START.0 + 100_000));
        signed.extend(["drivers", "loads"].map(|name| (rig.publish_urgent(name, &last), known[0] | known[1])));
        deliver(&rig.issuer, devices.each_mut());
        for (number, device) in devices.iter().enumerate() {
            let secrets = saved_secrets(&device.disk, &device.paths);
            let mut barred = signed.iter().filter(|(_, evicted)| evicted >> number & 1 == 1);
            assert!(barred.all(|(release, _)| !secrets.can_read(release.secret)), "seed {seed}, serial {number}");
            let has_all = ["drivers", "loads"].iter().all(|name| device.active(name) == Some(last.clone()));
            assert_eq!(has_all, (known[0] | known[1]) >> number & 1 == 0, "seed {seed}, serial {number}");
        }
    }
}

#[test]
fn a_publication_that_an_eviction_overtakes_is_encrypted_again() {
    let ([a, b], [bundle]) = (fleet(11).share(&FakeDisk::new(0)).map(Rig::secretly), versions());
    let (has_evicted, drivers) = (std::cell::Cell::new(false), class("drivers"));
    let mut stolen = truck(&a, 2);
    deliver(&a.issuer, [&mut stolen]);
    let meanwhile = |stage| {
        if stage == driftcast_issuer::Stage::Signing && !has_evicted.replace(true) {
            evict(&b, [2]);
        }
    };
    let decision = Decision { content: Content::Bundle(bundle), urgent: true, now: a.tick() };
    let made = a.issuer.decide(a.issuer.begin(&drivers).unwrap(), &decision, &meanwhile).unwrap();
    assert!(has_evicted.get() && !saved_secrets(&stolen.disk, &stolen.paths).can_read(made.release.secret));
}

#[test]
fn a_restored_issuer_remembers_an_eviction_by_its_spare_and_without_that_asks_for_it() {
    let (rig, [first, second, third]) = (fleet(12), versions());
    rig.publish("drivers", &first);
    let [mut kept, mut stolen] = [truck(&rig, 1), truck(&rig, 2)];
    deliver(&rig.issuer, [&mut stolen]);
    let backup = rig.disk.snapshot(&rig.paths.dir);
    evict(&rig, [2]);
    rig.disk.restore(&backup);
    rig.publish_urgent("drivers", &second);
    deliver(&rig.issuer, [&mut kept, &mut stolen]);
    assert_eq!([kept.active("drivers"), stolen.active("drivers")], [Some(second), Some(first.clone())]);

    let forgotten = evict(&rig, [3]);
    deliver(&rig.issuer, [&mut kept]);
    rig.disk.remove_tree(&rig.paths.floor);
    rig.disk.restore(&backup);
    let publish = || rig.issuer.publish(&class("drivers"), third.clone(), true, rig.tick());
    assert_eq!(refusal(publish()), SecretRefusal::Restored);
    rig.hear(&forgotten);
    rig.issuer.report_neighbour().unwrap();
    assert_eq!(refusal(publish()), SecretRefusal::Unread(forgotten.version));
    let told = |keys| rig.issuer.evict(&Eviction { keys, ..eviction([]) }, rig.tick());
    assert_eq!(refusal(told(Some(first.clone()))), SecretRefusal::NotKeys);
    assert_eq!(told(kept.active(KEY_CLASS)).unwrap().evicted, [serial(2), serial(3)].into());
    publish().unwrap();
    deliver(&rig.issuer, [&mut kept, &mut stolen]);
    assert_eq!([kept.active("drivers"), stolen.active("drivers")], [Some(third), Some(first)]);
}

#[test]
fn a_rebuilt_issuer_takes_the_operators_word_for_its_evictions() {
    let (rig, [first, second]) = (fleet(13), versions());
    let mut kept = truck(&rig, 1);
    let forgotten = evict(&rig, [2]);
    rig.publish("drivers", &first);
    deliver(&rig.issuer, [&mut kept]);
    rig.wipe();
    rig.hear(&forgotten);
    rig.issuer.evict(&Eviction { is_complete: true, ..eviction([2]) }, rig.tick()).unwrap();
    rig.publish_urgent("drivers", &second);
    deliver(&rig.issuer, [&mut kept]);
    assert_eq!(kept.active("drivers"), Some(second));
}

#[test]
fn rotations_keep_a_class_secret_and_readable_and_a_thiefs_keys_do_not_outlast_their_revocation() {
    let (rig, [first, second]) = (fleet(14), versions());
    let mut device = truck(&rig, 1);
    evict(&rig, [2]);
    rig.publish("drivers", &first);
    rig.rotate(&Default::default());
    deliver(&rig.issuer, [&mut device]);
    assert_eq!((status(&device, "drivers").version.unwrap().epoch(), device.active("drivers")), (2, Some(first)));

    // The thief has the release key, and has to make up a master key.
    let thief = rig.stolen();
    let false_keys = thief.issuer.replace_master_key(thief.tick(), &mut || thief.secret()).unwrap();
    deliver(&thief.issuer, [&mut device]);
    rig.hear(&false_keys.publication.release);
    rig.rotate(&revocation());
    rig.publish_urgent("drivers", &second);
    deliver(&rig.issuer, [&mut device]);
    assert_eq!((device.active("drivers"), rig.issuer.evicted().unwrap()), (Some(second), [serial(2)].into()));
}

#[test]
fn a_new_master_key_cuts_off_each_device_until_it_has_a_new_key() {
    let ([a, b], [first, second]) = (fleet(15).share(&FakeDisk::new(0)).map(Rig::secretly), versions());
    let (list, _) =
        a.issuer.create_list(&class("cards"), "billing", vec!["old".parse().unwrap()], &|| a.tick()).unwrap();
    a.publish("drivers", &first);
    let mut device = truck(&a, 1);
    deliver(&a.issuer, [&mut device]);
    a.issuer.replace_master_key(a.tick(), &mut || a.secret()).unwrap();
    let stale = b.issuer.publish(&class("drivers"), second.clone(), true, b.tick());
    assert!(matches!(refusal(stale), SecretRefusal::OtherMaster(_)));
    a.publish("drivers", &second);
    drop(list);
    a.issuer.resume_list(&class("cards"), "billing", Vec::new(), &|| a.tick()).unwrap();
    deliver(&a.issuer, [&mut device]);
    assert_eq!((device.active("drivers"), status(&device, "drivers").state), (Some(first), ClassState::NoKey));

    Store::give_key(&device.disk, &device.paths, &a.issuer.device_key(serial(1)).unwrap()).unwrap();
    let mut new = truck(&a, 2);
    deliver(&a.issuer, [&mut new]);
    for device in [device.restart(), new] {
        assert_eq!(device.active("drivers"), Some(second.clone()));
        assert_eq!([look_up(&device, "old"), look_up(&device, "other")], [Verdict::Listed, Verdict::Clear]);
    }
}

#[test]
fn what_secret_classes_do_not_support_is_refused_by_name() {
    let (rig, [first, second]) = (fleet(16), versions());
    rig.publish("drivers", &first);
    let terms = RolloutTerms { audience: "5%".parse::<Audience>().unwrap(), not_before: None };
    let staged = rig.issuer.stage(&class("drivers"), second.clone(), terms, rig.tick());
    assert_eq!(refusal(staged), SecretRefusal::Rollout(class("drivers")));
    assert_eq!(
        refusal(rig.issuer.publish(&class(KEY_CLASS), second.clone(), true, rig.tick())),
        SecretRefusal::Reserved
    );
    for name in ["drivers", KEY_CLASS] {
        let delegate = driftcast_core::statement::ReleaseKey::new(rig.key().public(), vec![class(name)]);
        let change = driftcast_issuer::Change { delegate: vec![delegate], ..Default::default() };
        let proposed = rig.issuer.propose(&change, &[], rig.tick(), &mut || rig.secret());
        assert_eq!(refusal(proposed), SecretRefusal::OtherSigner(class(name), "a delegate"));
    }
    rig.disk.remove_tree(&rig.paths.master_key());
    assert!(!rig.issuer.begin_secrets(rig.tick(), &mut || rig.secret()).unwrap());
    let keyless = rig.issuer.publish(&class("drivers"), second, true, rig.tick());
    assert_eq!(refusal(keyless), SecretRefusal::NoMasterKey(rig.paths.master_key()));
}

#[test]
fn a_power_cut_at_any_moment_leaves_a_device_with_a_bundle_that_it_can_verify() {
    let (rig, [first, second]) = (fleet(17), versions());
    rig.publish("drivers", &first);
    let before = rig.issuer.export().unwrap();
    evict(&rig, [2]);
    rig.publish("drivers", &second);
    let after = rig.issuer.export().unwrap();
    for jobs in 0.. {
        let mut device = truck(&rig, 1);
        device.import(before.clone());
        device.node.import(device.now, after.clone());
        let is_cut_short = (0..jobs).all(|_| device.run_job());
        let mut device = device.restart();
        assert!([&first, &second].map(|it| sha256(it)).contains(&sha256(&device.active("drivers").unwrap())));
        device.import(after.clone());
        assert_eq!(device.active("drivers"), Some(second.clone()));
        if !is_cut_short {
            break;
        }
    }
}
