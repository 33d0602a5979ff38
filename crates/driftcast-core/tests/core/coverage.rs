//! What a roadside unit counts of the devices that pass it.

use driftcast_core::node::{Claim, Config, Counts, Coverage, Gaps, Point, Profile, StageCounts};
use driftcast_core::statement::SigningKey;
use driftcast_core::wire::{Advert, Lacking, PeerState};
use driftcast_core::{Timestamp, Version};

use crate::rig::*;

const NO_STAGE: StageCounts = StageCounts { running: 0, rejected: 0, waiting: 0, outside: 0 };
const NOBODY: Counts = Counts { current: 0, behind: 0, rejected: 0, unknown: 0, staged: NO_STAGE };
const CURRENT: Counts = Counts { current: 1, ..NOBODY };
const BEHIND: Counts = Counts { behind: 1, ..NOBODY };

fn unit(signer: &Signer, held: &[&Published]) -> Device {
    let mut unit = Device::new(signer, 1, radio(1400));
    unit.node.start_counting(unit.now);
    held.iter().fold(unit, |unit, release| unit.holding(release))
}

fn coverage(unit: &Device) -> Option<Coverage> {
    unit.node.coverage(unit.now, &Default::default())
}

/// What the unit has counted of each release, once `truck` has passed.
fn counted<const N: usize>(signer: &Signer, held: [&Published; N], mut truck: Device) -> [Counts; N] {
    let mut unit = unit(signer, &held);
    meet(&mut [&mut unit, &mut truck], 0.0, 5.0, |_| false);
    let releases = coverage(&unit).unwrap().releases;
    held.map(|held| {
        let release = releases.iter().find(|it| it.version == held.release.version).unwrap();
        Point::recent(&release.passers, release.age_s)
    })
}

#[test]
fn a_device_of_another_fleet_never_counts_as_having_a_release() {
    for (later_ms, counts) in [(-50_000, BEHIND), (50_000, NOBODY)] {
        let mut own = Signer::new(1400, 0);
        let mut other = Signer::with_key(SigningKey::from_bytes(&[8; 32]), 1400, 0);
        other.time = Timestamp::from_unix_ms(own.time.unix_ms() + later_ms);
        let (ours, theirs) = (own.whole("revocations", b"ours", true), other.whole("revocations", b"theirs", true));
        let stranger = Device::new(&other, 2, radio(1400)).holding(&theirs);
        assert_eq!(counted(&own, [&ours], stranger), [counts]);
    }
}

#[test]
fn a_device_of_the_fleet_counts_for_each_release_as_it_was_on_arrival() {
    let mut signer = Signer::new(1400, 0);
    let maps = signer.whole("maps", b"maps", false);
    let [first, second] = [b"one", b"two"].map(|bundle| signer.whole("revocations", bundle, true));
    let truck = |release| Device::new(&signer, 2, radio(1400)).holding(&maps).holding(release);
    let all = [&maps, &first, &second];
    assert_eq!(counted(&signer, all, Device::new(&signer, 2, radio(1400))), [BEHIND; 3]);
    assert_eq!(counted(&signer, all, truck(&first)), [CURRENT, CURRENT, BEHIND]);
    assert_eq!(counted(&signer, all, truck(&second)), [CURRENT; 3]);
    assert_eq!(counted(&signer, [&maps, &first], truck(&second)), [CURRENT; 2]);

    let (mut told, fussy) = (truck(&first), truck(&first));
    let large = signer.whole("revocations", &noise(1, 20_000), true);
    told.hear_statement(large.release.statement());
    assert_eq!(counted(&signer, [&maps, &first, &large], told), [CURRENT, CURRENT, BEHIND]);
    fussy.files().has_checks = true;
    fussy.files().rejected = Some(second.release.version);
    assert_eq!(counted(&signer, all, fussy.holding(&second)), [CURRENT, CURRENT, Counts { rejected: 1, ..NOBODY }]);
}

#[test]
fn a_passer_counts_by_its_place_in_a_stage_and_is_behind_in_none() {
    let mut signer = Signer::new(1400, 0);
    let [maps, list] = [("maps", Some(2 * START_MS)), ("list", None)].map(|(class, not_before_ms)| {
        let [old, new] = ["old", "new"].map(|age| signer.whole(class, format!("{age} {class}").as_bytes(), false));
        signer.stage([&old, &new], "group:pilot", not_before_ms)
    });
    let passing = |group: &str, rejected| {
        let config = Profile { groups: [group.parse().unwrap()].into(), ..Profile::default() };
        let truck = Device::with_config(&signer, 2, radio(1400), config);
        truck.files().has_checks = true;
        truck.files().rejected = rejected;
        counted(&signer, [&maps[0], &list[0]], maps.iter().chain(&list).fold(truck, Device::holding))
    };
    let [running, rejected, waiting, outside] = [
        StageCounts { running: 1, ..NO_STAGE },
        StageCounts { rejected: 1, ..NO_STAGE },
        StageCounts { waiting: 1, ..NO_STAGE },
        StageCounts { outside: 1, ..NO_STAGE },
    ]
    .map(|staged| Counts { staged, ..CURRENT });
    assert_eq!(passing("pilot", None), [waiting, running]);
    assert_eq!(passing("pilot", Some(list[1].release.version)), [waiting, rejected]);
    assert_eq!(passing("north", None), [outside; 2]);
}

#[test]
fn those_that_passed_before_a_release_say_nothing_of_it() {
    let mut signer = Signer::new(1400, 0);
    let [first, second] = [b"one", b"two"].map(|bundle| signer.whole("revocations", bundle, true));
    let (mut unit, mut truck) = (unit(&signer, &[&first]), Device::new(&signer, 2, radio(1400)).holding(&first));
    meet(&mut [&mut unit, &mut truck], 0.0, 5.0, |_| false);
    let releases = coverage(&unit.holding(&second)).unwrap().releases;
    assert_eq!(Vec::from_iter(releases.iter().map(|release| release.passers.len())), [1, 0]);
}

#[test]
fn a_truck_that_fades_out_and_back_is_not_counted_again_as_current() {
    let mut signer = Signer::new(1400, 0);
    let list = signer.whole("list", b"one", true);
    let (mut unit, mut truck) = (unit(&signer, &[&list]), Device::new(&signer, 2, radio(1400)));
    for loss in [0.0, 1.0, 0.0] {
        meet(&mut [&mut unit, &mut truck], loss, 15.0, |_| false);
    }
    let release = &coverage(&unit).unwrap().releases[0];
    assert!(truck.has(&list));
    assert_eq!(Point::recent(&release.passers, release.age_s), BEHIND);
}

#[test]
fn a_convoy_counts_in_full_and_a_radio_that_poses_as_hundreds_counts_once_a_minute() {
    let mut signer = Signer::new(1400, 0);
    let list = signer.whole("list", b"one", true);
    let mut unit = unit(&signer, &[&list]);
    for (nonces, counted) in [(0..12, 12), (12..712, 14), (712..715, 17)] {
        unit.pass(6_000_000);
        for random in nonces {
            let (nonce, mut frame) = (Advert::nonce_of(random, false), Vec::new());
            Advert { nonce, inventory: Some(Default::default()), ..Advert::default() }.write(&mut frame);
            unit.hear(&frame);
            unit.pass(100_000);
        }
        let release = &coverage(&unit).unwrap().releases[0];
        assert_eq!(Point::recent(&release.passers, release.age_s).behind, counted);
    }
}

#[test]
fn a_storm_of_releases_keeps_the_counts_bounded_and_pushes_out_no_revocation() {
    let mut signer = Signer::new(1400, 0);
    let (maps, revocation) = (signer.whole("maps", b"maps", false), signer.whole("list", b"revoked", true));
    let routine = Vec::from_iter((0..100).map(|seed| signer.whole("list", &noise(seed, 20), false)));
    let unit = unit(&signer, &Vec::from_iter([&maps, &revocation].into_iter().chain(&routine)));
    let kept = [&maps, &revocation].into_iter().chain(&routine[67..]).map(|it| it.release.version);
    let counted: Vec<Version> = coverage(&unit).unwrap().releases.iter().map(|it| it.version).collect();
    assert_eq!(counted, Vec::from_iter(kept));
    let steps = std::iter::successors(Some(0), |&age_s| Some(Point::step(age_s).end).filter(|end| *end < u32::MAX));
    assert_eq!(steps.count(), 240);
}

#[test]
fn a_guest_that_goes_on_lacking_one_revocation_is_counted_once_it_has_another() {
    let mut signer = Signer::new(1400, 0);
    let [list, zones] = ["list", "zones"].map(|class| signer.whole(class, b"one", true));
    let (gateway, mut claim) = (unit(&signer, &[&list, &zones]), Claim::default());
    for (classes, counts) in [(&["list", "zones"][..], BEHIND), (&["list"], CURRENT)] {
        let lacks = |class: &&str| Lacking { class: name(class).id(), active: Version::NONE, fallback: Version::NONE };
        let (digest, mut frame) = (gateway.node.digest().to_be_bytes(), Vec::new());
        PeerState { echo: Some(1), ..PeerState::default() }.write(&mut frame);
        Advert { digest, lacking: classes.iter().map(lacks).collect(), ..Advert::default() }.write(&mut frame);
        claim.hear_frame(gateway.node.digests().unwrap(), &frame);
        let releases = gateway.node.coverage(gateway.now, &[(claim.clone(), 1)].into()).unwrap().releases;
        assert_eq!([0, 1].map(|place| releases[place].guests[0].counts), [BEHIND, counts]);
    }
}

#[test]
fn a_guest_is_counted_in_every_rollout_and_in_none_by_a_map_of_others() {
    let mut signer = Signer::new(1400, 0);
    let audience = |number: usize| if number.is_multiple_of(3) { "group:others" } else { "group:pilot" };
    let mut rollouts = Vec::from_iter((0..41).map(|number| {
        let [old, new] =
            [0, 100].map(|seed| signer.whole(&format!("c{number}"), &noise(seed + number as u64, 20), false));
        signer.stage([&old, &new], audience(number), (number % 3 == 1).then_some(2 * START_MS))
    }));
    let unheard = rollouts.pop().unwrap();
    let config = Profile { groups: ["pilot".parse().unwrap()].into(), ..Profile::default() };
    let truck = Device::with_config(&signer, 2, radio(1400), config);
    truck.files().has_checks = true;
    truck.files().rejected = Some(rollouts[2][1].release.version);
    let truck = rollouts.iter().flatten().fold(truck, Device::holding);
    let gateway = unit(&signer, &Vec::from_iter(rollouts.iter().map(|[general, _]| general)));
    let (mut claim, mut frame) = (Claim::default(), Vec::new());
    truck.node.gaps().write(&mut frame);
    claim.hear_digest(gateway.node.digests().unwrap(), truck.node.digest());
    claim.hear_gaps(Gaps::take(&mut &frame[..]).unwrap());
    let counted = |gateway: &Device| {
        let releases = gateway.node.coverage(gateway.now, &[(claim.clone(), 1)].into()).unwrap().releases;
        Vec::from_iter(releases.iter().take(rollouts.len()).map(|release| release.guests[0].counts))
    };
    let staged = |number: usize| match number % 3 {
        0 => StageCounts { outside: 1, ..NO_STAGE },
        1 => StageCounts { waiting: 1, ..NO_STAGE },
        _ if number == 2 => StageCounts { rejected: 1, ..NO_STAGE },
        _ => StageCounts { running: 1, ..NO_STAGE },
    };
    let right = Vec::from_iter((0..rollouts.len()).map(|number| Counts { staged: staged(number), ..CURRENT }));
    assert_eq!(counted(&gateway), right);
    let later = counted(&gateway.holding(&unheard[0]));
    assert!(later != right && later.iter().zip(&right).all(|(counts, right)| [*right, CURRENT].contains(counts)));
}

fn taking(signer: &Signer, classes: impl IntoIterator<Item = String>) -> Device {
    let config = Config { classes: Some(classes.into_iter().map(|it| name(&it)).collect()), ..Config::default() };
    Device::with_config(signer, 2, radio(1400), config)
}

#[test]
fn a_passer_counts_only_in_the_classes_that_it_takes() {
    let mut signer = Signer::new(1400, 0);
    let [maps, list] = ["maps", "list"].map(|class| signer.whole(class, class.as_bytes(), true));
    let truck = taking(&signer, ["maps".into()]).holding(&maps).holding(&list);
    assert_eq!(counted(&signer, [&maps, &list], truck), [CURRENT, NOBODY]);
}

#[test]
fn a_guest_never_counts_as_having_a_class_that_it_does_not_take() {
    let mut signer = Signer::new(1400, 0);
    let all = Vec::from_iter((0..64).map(|number| signer.whole(&format!("c{number}"), &noise(number, 20), true)));
    let gateway = unit(&signer, &Vec::from_iter(&all));
    for (taken, is_exact) in [(1, true), (8, true), (32, false), (63, true)] {
        let truck = all.iter().fold(taking(&signer, (0..taken).map(|number| format!("c{number}"))), Device::holding);
        let (mut claim, mut frame) = (Claim::default(), Vec::new());
        truck.node.gaps().write(&mut frame);
        claim.hear_digest(gateway.node.digests().unwrap(), truck.node.digest());
        claim.hear_gaps(Gaps::take(&mut &frame[..]).unwrap());
        let releases = gateway.node.coverage(gateway.now, &[(claim, 1)].into()).unwrap().releases;
        for (number, release) in releases.iter().enumerate() {
            let (counts, right) = (release.guests[0].counts, if number < taken { CURRENT } else { NOBODY });
            assert!(counts == right || (!is_exact && counts == Counts { unknown: 1, ..NOBODY }), "{number} of {taken}");
        }
    }
}

#[test]
fn an_issuer_counts_nothing() {
    let config = Config { classes: Some(Default::default()), ..Config::default() };
    let mut issuer = Device::with_config(&Signer::new(1400, 0), 1, radio(1400), config);
    issuer.node.start_counting(issuer.now);
    assert!(coverage(&issuer).is_none() && issuer.node.template().digests.is_none());
}
