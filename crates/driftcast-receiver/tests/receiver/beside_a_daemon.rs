//! A receiver and a daemon that hear the same frames, and a daemon that sends them.

use driftcast_core::Version;
use driftcast_format::framing::Framed;

use crate::support::station::{BEAM, Contact, RADIO, Station};
use crate::support::{class, id_lists, noise};
use crate::yard::{CLASS, Gate, Sent, Yard};

/// The frames until a receiver and a daemon have 50 kB, if a relay follows each with so many from the beam's first minutes.
fn frames_among_replays(replays: usize, recorded_s: u64) -> [Option<usize>; 2] {
    let (mut yard, bundle, mut rng) = (Yard::new(1), noise(1, 50_000), fastrand::Rng::with_seed(1));
    let (mut gate, mut daemon) = (yard.gate(), Station::device(&yard.rig.trust()));
    let link = daemon.node.add_link(daemon.now, BEAM.link(1));
    yard.publish(&bundle, true);
    let (recorded, mut needed) = (yard.air(recorded_s), [None; 2]);
    for (place, sent) in yard.air(1200).iter().enumerate() {
        daemon.pass(sent.0.uptime.since(daemon.now.uptime));
        let replayed = Vec::from_iter((0..replays).map(|_| &recorded[rng.usize(..recorded.len())]));
        for (_, frame) in Some(sent).filter(|_| rng.f64() >= 0.2).into_iter().chain(replayed) {
            gate.hear([&(sent.0, frame.clone())]);
            daemon.node.receive(daemon.now, link, frame);
        }
        daemon.run_jobs();
        let has = [gate.status().version.is_some(), daemon.active(CLASS).is_some()];
        needed.iter_mut().zip(has).filter(|(_, has)| *has).for_each(|(needed, _)| _ = needed.get_or_insert(place));
    }
    println!("{replays} replays of {recorded_s} s: {needed:?}");
    needed
}

/// As above, but the relay replays only the anchors, and junk that names the payload.
fn frames_among_anchors(recorded_s: u64, anchors: usize, junk: usize) -> [Option<usize>; 2] {
    let (mut yard, bundle, mut rng) = (Yard::new(1), noise(1, 50_000), fastrand::Rng::with_seed(1));
    let (mut gate, mut daemon) = (yard.gate(), Station::device(&yard.rig.trust()));
    let link = daemon.node.add_link(daemon.now, BEAM.link(1));
    yard.publish(&bundle, true);
    let (recorded, mut needed) = (yard.air(recorded_s), [None; 2]);
    let of_kind = |symbols: bool| {
        let is_wanted = |sent: &&Sent| matches!(Framed::take(&mut &sent.1[..]), Some(Framed::Branch { branch, .. }) if branch.has_symbols == symbols);
        let mut frames = Vec::from_iter(recorded.iter().filter(is_wanted).map(|sent| sent.1.clone()));
        frames.sort();
        frames.dedup();
        frames
    };
    let (old_anchors, old_symbols) = (of_kind(false), of_kind(true));
    let (mut next_anchor, mut next_symbol) = (old_anchors.iter().cycle(), old_symbols.iter().cycle());
    for (place, sent) in yard.air(1200).iter().enumerate() {
        daemon.pass(sent.0.uptime.since(daemon.now.uptime));
        let mut frames = Vec::from_iter(Some(sent.1.clone()).filter(|_| rng.f64() >= 0.2));
        frames.extend(next_anchor.by_ref().take(anchors).cloned());
        for _ in 0..junk {
            // Another leaf's number, which no anchor has proved.
            let mut forged = next_symbol.next().unwrap().clone();
            forged[4] ^= rng.u8(1..);
            frames.push(forged);
        }
        for frame in frames {
            daemon.node.receive(daemon.now, link, &frame);
            gate.hear([&(sent.0, frame)]);
        }
        daemon.run_jobs();
        let has = [gate.status().version.is_some(), daemon.active(CLASS).is_some()];
        needed.iter_mut().zip(has).filter(|(_, has)| *has).for_each(|(needed, _)| _ = needed.get_or_insert(place));
    }
    println!("{anchors} of {} anchors and {junk} junk: {needed:?}, {:?}", old_anchors.len(), gate.status());
    needed
}

#[test]
fn replays_at_fifty_to_one_stall_no_receiver() {
    let runs = [frames_among_replays(50, 100), frames_among_anchors(1800, 20, 30), frames_among_anchors(500, 25, 25)];
    assert!(runs.iter().all(|[own, daemons]| own.is_some_and(|own| own <= 2 * daemons.unwrap())), "{runs:?}");
}

/// Two machines that are apart sign at random, and a receiver and a daemon hear the same parts of their beams.
fn differences(seed: u64) -> Option<String> {
    let (mut first, mut rng) = (Yard::new(seed), fastrand::Rng::with_seed(seed));
    let mut bundles = id_lists(seed, 300, 9);
    let (mut gate, mut daemon) = (first.gate(), Station::device(&first.rig.trust()));
    let link = daemon.node.add_link(daemon.now, BEAM.link(1));
    first.publish(&bundles.next().unwrap(), false);
    let mut tapes = vec![first.air(40)];
    let second = Yard::of(first.rig.stolen());
    let (mut yards, mut story, mut highest) = ([first, second], String::new(), Version::NONE);
    for step in 0..14 {
        let who = rng.usize(..2);
        if step > 0 && rng.u8(..3) > 0 {
            let ahead_ms = yards[1 - who].relay.now.wall_ms - yards[who].relay.now.wall_ms;
            yards[who].relay.pass(1000 * ahead_ms.max(0) as u64);
            let urgent = rng.bool();
            let release = yards[who].publish(&bundles.next().unwrap(), urgent);
            tapes.push(yards[who].air(30));
            story += &format!("tape {}: machine {who} signs {} urgent={urgent}\n", tapes.len() - 1, release.version);
        }
        let place = if rng.bool() { tapes.len() - 1 } else { rng.usize(..tapes.len()) };
        let (only_statements, restarts) = (step > 0 && rng.u8(..3) == 0, rng.u8(..5) == 0);
        story += &format!("  hears tape {place}, only_statements={only_statements}, restarts={restarts}\n");
        for (_, frame) in tapes[place].iter().filter(|(_, frame)| !only_statements || frame[0] < 0x20) {
            daemon.pass(400_000);
            gate.now.uptime.0 += 400_000;
            gate.receiver.receive(gate.now.uptime, frame).unwrap();
            daemon.node.receive(daemon.now, link, frame);
            daemon.run_jobs();
        }
        restarts.then(|| gate.restart());
        let (own, status) = (gate.status(), daemon.node.status(daemon.now));
        let theirs = &status.classes[&class(CLASS)];
        assert!(own.version.unwrap_or_default() >= highest, "{story}");
        highest = own.version.unwrap_or_default();
        let doubts = theirs.missing_urgent_version.is_some() || format!("{:?}", theirs.state) == "Disputed";
        if doubts && !own.is_disputed && own.missing_urgent.is_none() && own.version == theirs.version {
            return Some(format!(
                "seed {seed}\n{story}{own:?}\n{:?} {:?} {:?}\n",
                theirs.state, theirs.missing_urgent_version, theirs.note
            ));
        }
    }
    None
}

#[test]
fn it_doubts_whatever_a_daemon_doubts() {
    let mut found = Vec::from_iter((1..=30).filter_map(differences));
    found.sort_by_key(String::len);
    assert!(found.is_empty(), "{} of 30:\n{}", found.len(), found[..found.len().min(4)].join("\n"));
}

/// A roadside unit that got the class by radio, in part by patches, has the beam.
#[test]
fn a_roadside_units_beam_serves_too() {
    let (mut yard, mut dice) = (Yard::new(5), fastrand::Rng::with_seed(5));
    let (mut unit, mut steady) = (Station::device(&yard.rig.trust()), yard.gate());
    for (round, bundle) in id_lists(5, 20_000, 40).take(6).enumerate() {
        yard.publish(&bundle, round % 2 == 0);
        yard.air(1);
        yard.relay.meet(&mut unit, Contact { seconds: 3, ..RADIO });
        assert!(unit.active(CLASS) == Some(bundle.clone()));
        let [sent, _] = unit.meet(&mut Station::device(&yard.rig.trust()), Contact { seconds: 600, ..BEAM });
        let mut newcomer = yard.gate();
        let hear = |gate: &mut Gate, dice: &mut fastrand::Rng| {
            sent.iter().position(|frame| {
                gate.now.uptime.0 += 400_000;
                dice.f64() >= 0.2
                    && gate.receiver.receive(gate.now.uptime, frame).unwrap()
                    && gate.active() == Some(bundle.clone())
            })
        };
        let needed = [hear(&mut steady, &mut dice), hear(&mut newcomer, &mut dice)];
        println!("round {round}: {needed:?} of {}", sent.len());
        assert!(needed.iter().all(Option::is_some), "{:?}", newcomer.status());
    }
}
