//! Replays, junk, thieves, rotations and ages.

use driftcast_core::statement::TrustFile;
use driftcast_core::{Now, Timestamp, Uptime};
use driftcast_issuer::{Change, Content, Decision};
use driftcast_receiver::{Error, Receiver, Taken};

use crate::chip::Chip;
use crate::support::{class, noise, revocation, versions};
use crate::yard::{CLASS, Gate, Yard};

#[test]
fn no_replay_takes_it_below_its_floor_or_its_trust_file_or_revives_a_retired_class() {
    let (mut yard, [old, new]) = (Yard::new(1), versions());
    let mut gate = yard.gate();
    yard.publish(&old, false);
    let replay = yard.air(40);
    let release = yard.publish(&new, false);
    let (file, chip) = (TrustFile { newest: vec![release], ..yard.rig.trust().into() }, Chip::<4>::new(128));
    Receiver::open_or_enrol(
        chip.clone(),
        &format!("\u{feff}{}", file.to_json().replace('\n', "\r\n")),
        &[Taken::File(CLASS)],
    )
    .unwrap();
    let (mut newcomer, current) = (Gate::open(chip, gate.now), yard.air(60));
    newcomer.hear(&replay);
    assert_ne!(newcomer.active(), Some(old));
    for gate in [&mut gate, &mut newcomer] {
        gate.hear(&current);
        gate.restart();
        gate.hear(&replay);
        assert_eq!(gate.active().as_ref(), Some(&new));
    }

    let (issuer, now) = (&yard.rig.issuer, yard.time());
    let retirement = Decision { content: Content::Nothing, urgent: true, now };
    issuer.decide(issuer.begin(&class(CLASS)).unwrap(), &retirement, &|_| ()).unwrap();
    gate.hear(&yard.air(20));
    gate.restart();
    gate.hear(&current);
    assert_eq!((gate.active(), gate.status().is_behind, gate.status().trouble), (None, false, None));
}

#[test]
fn fifty_times_as_much_junk_costs_no_write_and_hardly_a_signature_check() {
    let (mut yard, mut rng, bundle) = (Yard::new(2), fastrand::Rng::with_seed(2), noise(2, 5000));
    let (mut quiet, mut pestered) = (yard.gate(), yard.gate());
    yard.publish(&bundle, true);
    let air = yard.air(60);
    // The rig's stamps have 6 bits, where a real fleet's have over 20. So the liar leaves out the heads that have a stamp by luck.
    let has_stamp = |frame: &[u8]| {
        driftcast_core::wire::parts(frame).any(|part| match part {
            driftcast_core::wire::Part::Head(bytes) => {
                driftcast_core::statement::Head::parse(bytes).is_ok_and(|head| head.stamp(6).is_some())
            }
            _ => false,
        })
    };
    for (place, sent) in air.iter().enumerate() {
        for _ in 0..50 {
            let mut junk = air[rng.usize(..air.len())].1.clone();
            let (at, is_replay) = (rng.usize(..junk.len()), rng.u8(..5) == 0);
            junk[at] ^= rng.u8(1..);
            if is_replay {
                pestered.hear([&air[rng.usize(..=place)]]);
            } else if !has_stamp(&junk) && rng.bool() {
                pestered.hear([&(sent.0, junk)]);
            } else {
                pestered.hear([&(sent.0, noise(rng.u64(..), 200).into())]);
            }
        }
        [&mut quiet, &mut pestered].into_iter().for_each(|gate| gate.hear([sent]));
    }
    assert_eq!(pestered.active(), Some(bundle));
    let [quiet, pestered] = [quiet, pestered].map(|gate| (gate.receiver.counters(), gate.chip.cells().operations));
    assert!(pestered.0.forgeries > 100, "{pestered:?}");
    assert_eq!((pestered.0.signature_checks, pestered.1), (quiet.0.signature_checks, quiet.1));
}

#[test]
fn it_follows_more_rotations_than_it_has_room_for() {
    let (mut yard, [old, new]) = (Yard::new(3), versions());
    let mut gate = yard.gate();
    yard.publish(&old, false);
    gate.hear(&yard.air(40));
    (0..12).for_each(|_| drop(yard.rig.rotate(&Change::default())));
    yard.relay.pass(60_000_000);
    yard.publish(&new, false);
    let air = yard.air(300);
    for stay in air.chunks(20) {
        gate.hear(stay);
        gate.restart();
        assert!(gate.active().is_some());
    }
    let mut newcomer = yard.gate();
    newcomer.hear(&air);
    assert_eq!((gate.receiver.epoch(), gate.active(), newcomer.active()), (13, Some(new.clone()), Some(new)));
}

#[test]
fn a_revocation_of_keys_overrules_a_thief_who_has_used_the_next_positions_of_the_log() {
    let (mut yard, [first, stolen, later]) = (Yard::new(4), versions());
    let mut gate = yard.gate();
    yard.publish(&first, false);
    gate.hear(&yard.air(40));
    let mut thief = Yard::of(yard.rig.stolen());
    thief.relay.pass(86_400_000_000);
    let mut false_bundle = stolen.to_vec();
    false_bundle.iter_mut().zip(&first).filter(|(new, old)| new != old).take(1).for_each(|(byte, _)| *byte = b'x');
    thief.publish(&false_bundle.clone().into(), true);
    gate.hear(&thief.air(40));
    assert_eq!(gate.active(), Some(false_bundle.into()));

    // A routine release of the true issuer's has a lower version, and lacks the thief's urgent one.
    yard.publish(&stolen, false);
    yard.air(1);
    yard.rig.rotate(&revocation());
    yard.relay.pass(60_000_000);
    yard.publish(&later, false);
    gate.hear(&yard.air(120));
    thief.publish(&first, true);
    gate.hear(&thief.air(40));
    assert_eq!((gate.active(), gate.status().missing_urgent, gate.status().is_disputed), (Some(later), None, false));
}

#[test]
fn a_release_that_lacks_the_active_revocation_is_shown_as_a_dispute() {
    let (mut yard, [first, revoked, forgetful]) = (Yard::new(5), versions());
    let mut gate = yard.gate();
    yard.publish(&first, false);
    let [mut other, mut third] = [(); 2].map(|()| Yard::of(yard.rig.stolen()));
    yard.publish(&revoked, true);
    gate.hear(&yard.air(60));
    let mut second_gate = Gate::open(gate.chip.twin(), gate.now);
    other.relay.pass(120_000_000);
    other.publish(&forgetful, false);
    gate.hear(&other.air(60));
    gate.restart();
    assert_eq!((gate.active(), gate.status().is_disputed), (Some(revoked), true));

    // A revocation whose signer did not know of the first is taken, and doubted until one comes that answers for both.
    third.relay.pass(120_000_000);
    for (bundle, is_disputed) in [(forgetful, true), (first, false)] {
        third.publish(&bundle, true);
        second_gate.hear(&third.air(60));
        second_gate.restart();
        assert_eq!((second_gate.active(), second_gate.status().is_disputed), (Some(bundle), is_disputed));
    }
}

#[test]
fn an_age_is_unknown_or_at_least_the_true_one() {
    let (mut yard, [bundle, newer]) = (Yard::new(6), versions());
    let mut gate = yard.gate();
    yard.publish(&bundle, false);
    let air = yard.air(300);
    gate.hear(&air);
    let age_s = |gate: &Gate, now| gate.receiver.status(CLASS, now).unwrap().age_s;
    let after = |now: Now, seconds: u64| Now {
        uptime: Uptime(now.uptime.0 + 1_000_000 * seconds),
        wall_ms: now.wall_ms + 1000 * seconds as i64,
        ..now
    };
    let fresh_s = age_s(&gate, gate.now).unwrap();
    assert!(fresh_s <= 120);
    assert_eq!(age_s(&gate, after(gate.now, 3600)), Some(fresh_s + 3600));
    assert_eq!(age_s(&gate, Now { wall_trusted: false, ..gate.now }), None);
    assert_eq!(age_s(&gate, Now { wall_ms: gate.now.wall_ms, ..after(gate.now, 3600) }), None, "the clock has stopped");

    // A relay plays the same frames again a day later.
    gate.restart();
    assert_eq!(gate.status().age_s, None);
    gate.now = after(gate.now, 86_400);
    gate.hear(&air);
    assert_eq!(gate.status().age_s, Some(fresh_s + 86_400));

    // The issuer's clock is a week fast, and the device's then passes that date.
    yard.relay.pass(7 * 86_400_000_000);
    yard.publish(&newer, false);
    let now = gate.now;
    yard.air(100).into_iter().for_each(|(_, frame)| gate.hear([&(now, frame)]));
    assert_eq!((gate.active(), gate.status().age_s, age_s(&gate, after(now, 8 * 86_400))), (Some(newer), None, None));
    assert!(yard.time() > Timestamp::from_unix_ms(now.wall_ms));
}

#[test]
fn a_bad_enrolment_is_refused_by_name_and_writes_nothing() {
    let trust = Yard::new(7).rig.trust().to_json();
    let refusal = |kib, trust: &str, taken: &[Taken<'_>]| {
        let chip = Chip::<4>::new(kib);
        let error = Receiver::open_or_enrol(chip.clone(), trust, taken).err().unwrap();
        assert_eq!(chip.cells().operations, 0);
        error
    };
    assert!(matches!(refusal(64, &trust, &[Taken::File("a")]), Error::SmallFlash(65_536)));
    assert!(matches!(refusal(128, &trust[1..], &[Taken::File("a")]), Error::NotTrustFile));
    assert!(matches!(refusal(128, &trust, &[]), Error::ClassCount));
    assert!(matches!(refusal(128, &trust, &[Taken::List("a"), Taken::List("b")]), Error::ClassCount));
    for names in [["a", "a"], ["a", "a b"], ["b", "a+urgent"]] {
        assert!(matches!(refusal(128, &trust, &names.map(Taken::File)), Error::BadName(_)));
    }
}
