//! What a release costs a receiver, in frames and in flash.

use driftcast_core::Bytes;
use driftcast_issuer::Setup;
use driftcast_receiver::{Taken, Trouble};

use crate::chip::Chip;
use crate::support::station::{BEAM, Station};
use crate::support::{Rig, class, id_lists, noise, quick};
use crate::yard::{CLASS, Yard};

/// A bundle of 50 kB, and then a change that fits the statement, one of 20 ids and one of 100.
fn versions(seed: u64) -> Vec<Bytes> {
    let mut versions = Vec::from_iter(id_lists(seed, 50_000, 0).take(1));
    for count in [1, 20, 100] {
        let added = id_lists(1000 * seed + count as u64, 33 * count, 0).next().unwrap();
        let mut lines = Vec::from_iter(versions[versions.len() - 1].chunks(33).chain(added.chunks(33)));
        lines.sort_unstable();
        versions.push(lines.concat().into());
    }
    versions
}

/// The frames that a beam sends until each of [`versions`] is active, on a receiver and on a daemon that hears the same.
fn frames_needed(seed: u64, is_small: bool) -> Vec<[usize; 2]> {
    let (mut yard, mut dice) = (Yard::new(seed), fastrand::Rng::with_seed(seed));
    let (mut gate, mut daemon) = (yard.gate(), Station::device(&yard.rig.trust()));
    let link = daemon.node.add_link(daemon.now, BEAM.link(1));
    let deliver = |(place, bundle): (usize, Bytes)| {
        yard.marking(is_small).publish(&class(CLASS), bundle.clone(), place > 0, yard.time()).unwrap();
        let (mut needed, mut is_done) = ([0; 2], [!is_small, false]);
        for sent in yard.air(if place == 0 { 400 } else { 120 }) {
            needed.iter_mut().zip(is_done).for_each(|(count, is_done)| *count += usize::from(!is_done));
            daemon.pass(sent.0.uptime.since(daemon.now.uptime));
            if dice.f64() >= 0.2 {
                is_done[0] |= gate.try_hear(&sent).unwrap() && gate.active().as_ref() == Some(&bundle);
                daemon.node.receive(daemon.now, link, &sent.1);
                daemon.run_jobs();
                is_done[1] |= daemon.active(CLASS).as_ref() == Some(&bundle);
            }
        }
        assert_eq!(is_done, [true; 2], "version {place} of seed {seed}");
        needed
    };
    versions(seed).into_iter().enumerate().map(deliver).collect()
}

/// `SEEDS=30 cargo test -p driftcast-receiver frames -- --nocapture` prints the manual's figures.
#[test]
fn it_needs_hardly_more_frames_than_a_daemon_at_a_fifth_lost() {
    let seeds = std::env::var("SEEDS").map_or(3, |count| count.parse().unwrap());
    let [small, unmarked] = [true, false].map(|it| Vec::from_iter((1..=seeds).map(|seed| frames_needed(seed, it))));
    for (place, name) in ["50 kB", "1 id", "20 ids", "100 ids"].into_iter().enumerate() {
        let mean = |runs: &[Vec<[usize; 2]>], who: usize| {
            runs.iter().map(|run| run[place][who]).sum::<usize>() as f64 / seeds as f64
        };
        let (own, daemons, unmarked) = (mean(&small, 0), mean(&small, 1), mean(&unmarked, 1));
        let worst = small.iter().map(|run| run[place][0] as f64 / run[place][1] as f64).fold(0.0, f64::max);
        println!("{name}: {own:.1} frames; a daemon {daemons:.1}, and {unmarked:.1} unmarked; worst ratio {worst:.2}");
    }
    let [own, daemons] = [0, 1].map(|who| small.iter().flatten().map(|needed| needed[who]).sum::<usize>());
    assert!(100 * own <= 115 * daemons, "{own} frames against {daemons}");
}

#[test]
fn longer_frames_and_symbols_serve_too() {
    for (fleets_mtu, links_mtu) in [(200, 256), (200, 1400), (256, 256), (432, 432), (1400, 1400)] {
        let mut yard = Yard::with_mtu(Rig::with(1, &Setup { mtu: fleets_mtu, ..quick() }), links_mtu);
        let (mut gate, mut dice) = (yard.gate(), fastrand::Rng::with_seed(1));
        for (bundle, seconds) in versions(1).into_iter().zip([400, 90, 90, 90]) {
            yard.publish(&bundle, true);
            gate.hear(yard.air(seconds).iter().filter(|_| dice.f64() >= 0.2));
            assert!(gate.active() == Some(bundle), "{fleets_mtu}, {links_mtu}: {:?}", gate.status());
        }
    }
}

#[test]
fn the_largest_bundle_adds_up_over_many_restarts() {
    let (mut yard, bundle) = (Yard::new(1), noise(1, 65_536));
    let (mut gate, mut symbols) = (yard.gate_with(Chip::<1>::new(512), &[Taken::File(CLASS)]), 0);
    yard.publish(&bundle, false);
    for stay in yard.air(400).chunks(25) {
        gate.hear(stay);
        symbols += gate.receiver.counters().symbols;
        gate.restart();
    }
    assert_eq!((gate.active(), symbols), (Some(bundle), 391), "no symbol was needed twice");
    let mut end = [0; 9];
    assert_eq!(gate.receiver.read(CLASS, 65_530, &mut end).unwrap(), 6);
    assert_eq!(end[..6], gate.active().unwrap()[65_530..]);
}

#[test]
fn a_gate_that_comes_and_goes_follows_any_edits_and_wears_its_flash_evenly() {
    let (mut yard, mut rng) = (Yard::new(2), fastrand::Rng::with_seed(2));
    let mut gates = [1, 7, 90].map(|period| (period, yard.gate_with(Chip::<32>::new(256), &[Taken::File(CLASS)])));
    let mut bundle = noise(2, 9000).to_vec();
    for round in 1..=180 {
        for _ in 0..if round % 20 == 0 { 150 } else { 1 } {
            let at = rng.usize(..bundle.len());
            let cut = Vec::from_iter(bundle.splice(at..bundle.len().min(at + rng.usize(..9)), noise(rng.u64(..), 4)));
            bundle.splice(..0, cut.into_iter().filter(|_| round % 3 == 0));
        }
        let version = yard.publish(&bundle.clone().into(), round % 2 == 0).version;
        let air = yard.air(if round % 7 == 0 || round % 10 == 0 || round == 1 { 100 } else { 15 });
        for (_, gate) in gates.iter_mut().filter(|(period, _)| round == 1 || round % period == 0) {
            gate.hear(&air);
            assert_eq!((gate.status().version, gate.active()), (Some(version), Some(bundle.clone().into())), "{round}");
        }
    }
    let erasures = gates[0].1.chip.cells().erasures.clone();
    let (most, mean) = (*erasures.iter().max().unwrap(), erasures.iter().sum::<u32>() / erasures.len() as u32);
    println!("180 releases erased a block {mean} times on average, and {most} at most");
    assert!(most <= 2 * mean && most < 60, "{erasures:?}");
}

#[test]
fn a_release_that_it_cannot_take_is_named_and_the_next_one_mends_that() {
    let (mut yard, first) = (Yard::new(3), noise(3, 500));
    let mut gate = yard.gate_with(Chip::<4>::new(128), &[Taken::File(CLASS)]);
    yard.publish(&first, false);
    gate.hear(&yard.air(20));
    for (is_small, len, trouble) in [(false, 600, Trouble::NotSmall), (true, 40_000, Trouble::NoRoom)] {
        let release = yard.marking(is_small).publish(&class(CLASS), noise(len, len as usize), true, yard.time());
        gate.hear(&yard.air(20));
        let (status, version) = (gate.status(), release.unwrap().release.version);
        assert_eq!((status.trouble, status.missing_urgent, status.is_behind), (Some(trouble), Some(version), true));
        assert_eq!(gate.active().as_ref(), Some(&first));
    }
    yard.publish(&Bytes::new(), false);
    gate.hear(&yard.air(20));
    assert_eq!((gate.status().trouble, gate.status().missing_urgent, gate.active()), (None, None, Some(Bytes::new())));
}
