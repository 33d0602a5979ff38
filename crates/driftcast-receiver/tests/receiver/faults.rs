//! Power cuts, failing writes and decayed bytes.

use std::collections::BTreeMap;

use driftcast_core::{Bytes, Version};
use driftcast_issuer::Change;
use driftcast_receiver::{Error, Receiver, Taken};

use crate::chip::{BLOCK_BYTES, Chip};
use crate::support::id_lists;
use crate::yard::{CLASS, Gate, Sent, Yard};

/// What a beam sends of a first bundle, a tiny change, a longer one, a new root and another change.
struct Story {
    enrolled: Chip,
    /// Each is long enough for its release to arrive twice over.
    chapters: Vec<(Version, Vec<Sent>)>,
    bundles: BTreeMap<Version, Bytes>,
}

impl Story {
    fn new() -> Self {
        let mut yard = Yard::new(1);
        let enrolled = yard.gate_with(Chip::new(128), &[Taken::File(CLASS)]).chip;
        let (mut chapters, mut bundles) = (Vec::new(), BTreeMap::new());
        let versions = Vec::from_iter(id_lists(1, 5000, 1).take(32));
        for (place, seconds) in [(0, 60), (1, 20), (30, 40), (30, 60), (31, 20)] {
            let version = match chapters.len() {
                3 => {
                    yard.rig.rotate(&Change::default());
                    yard.rig.exported(CLASS).unwrap().0.version
                }
                _ => yard.publish(&versions[place], true).version,
            };
            bundles.insert(version, versions[place].clone());
            chapters.push((version, yard.air(seconds)));
        }
        Self { enrolled, chapters, bundles }
    }

    /// Plays it on a chip that fails from an operation on, and calls `recover` at the failure. Returns the gate at the end.
    fn play(&self, fails_from: Option<u64>, recover: impl Fn(&mut Gate)) -> Gate {
        let (mut gate, mut shown) = (Gate::open(self.enrolled.twin(), self.chapters[0].1[0].0), None);
        gate.chip.cells().fails_from = fails_from;
        for (version, frames) in &self.chapters {
            let mut rest = frames.iter();
            while let Some(sent) = rest.next() {
                let outcome = gate.try_hear(sent);
                if outcome.is_err() {
                    shown = self.check(&mut gate, shown);
                    gate.chip.cells().fails_from = None;
                    recover(&mut gate);
                    rest = frames.iter();
                }
                if !matches!(outcome, Ok(false)) {
                    shown = self.check(&mut gate, shown);
                }
            }
            assert_eq!(shown, Some(*version), "failing from {fails_from:?}");
        }
        gate
    }

    /// The active version is no lower than was `shown`, has the signed bytes, and would outlast a power cut now.
    fn check(&self, gate: &mut Gate, shown: Option<Version>) -> Option<Version> {
        let (version, twin) = (gate.status().version, gate.chip.twin());
        twin.cells().fails_from = None;
        let mut after_cut = Gate::open(twin, gate.now);
        for gate in [gate, &mut after_cut] {
            assert!(gate.status().version >= version.max(shown));
            assert_eq!(gate.active(), gate.status().version.map(|version| self.bundles[&version].clone()));
        }
        version
    }

    fn operations(&self) -> std::ops::Range<u64> {
        let end = self.play(None, |_| ());
        let first = self.enrolled.cells().operations;
        let last = end.chip.cells().operations;
        println!("the story has {} writes and erasures", last - first);
        assert!(last - first > 150 && end.receiver.epoch() == 2);
        first..last
    }
}

#[test]
fn a_power_cut_in_any_write_or_erasure_loses_nothing_that_was_shown() {
    let story = Story::new();
    for cut in story.operations() {
        story.play(Some(cut), |gate| {
            // The power fails again in one of the first operations of the recovery.
            let next = gate.chip.cells().operations + cut % 8;
            gate.chip.cells().fails_from = Some(next);
            drop(Receiver::open(gate.chip.clone()));
            gate.chip.cells().fails_from = None;
            gate.restart();
        });
    }
}

#[test]
fn it_goes_on_without_a_restart_after_any_write_or_erasure_has_failed() {
    let story = Story::new();
    story.operations().for_each(|failure| drop(story.play(Some(failure), |gate| gate.now.uptime.0 += 10_000_000)));
}

#[test]
fn an_enrolment_that_is_cut_short_leaves_the_flash_blank_or_enrolled() {
    let (trust, taken) = (Yard::new(1).rig.trust().to_json(), [Taken::List("badges")]);
    for cut in 0.. {
        let chip = Chip::<4>::new(128);
        chip.cells().fails_from = Some(cut);
        let is_done = Receiver::open_or_enrol(chip.clone(), &trust, &taken).is_ok();
        chip.cells().fails_from = None;
        Receiver::open_or_enrol(chip.clone(), &trust, &taken).unwrap();
        Receiver::open(chip).unwrap();
        if is_done {
            return assert!(cut > 4);
        }
    }
}

#[test]
fn damage_to_any_block_gives_no_other_bytes_and_lets_no_older_version_in() {
    let story = Story::new();
    let (intact, (newest, last_frames), mut refetched) = (story.play(None, |_| ()), story.chapters.last().unwrap(), 0);
    for block in 0..128 * 1024 / BLOCK_BYTES {
        for restarts in [false, true] {
            let mut gate = Gate::open(intact.chip.twin(), intact.now);
            gate.chip.cells().bytes[block * BLOCK_BYTES + 40] ^= 4;
            restarts.then(|| gate.restart());
            refetched += usize::from(gate.active().is_none());
            gate.hear(story.chapters[..4].iter().flat_map(|(_, frames)| frames));
            assert!(gate.status().version.is_none_or(|version| version == *newest));
            gate.hear(last_frames);
            gate.hear(&story.chapters[0].1);
            assert_eq!(gate.active().as_ref(), Some(&story.bundles[newest]), "block {block}");
        }
    }
    assert_eq!(refetched, 4, "the bundle has two blocks");
}

#[test]
fn a_flash_that_has_lost_its_newest_record_believes_no_earlier_one_and_is_not_taken_for_a_new_one() {
    let chip = Story::new().play(None, |_| ()).chip;
    let twin = chip.twin();
    let number =
        |block: &[u8]| block.strip_prefix(b"DCR1").map(|rest| u64::from_le_bytes(*rest.first_chunk().unwrap()));
    let newest = twin.cells().bytes.chunks(BLOCK_BYTES).map(number).max().unwrap();
    twin.cells().bytes.chunks_mut(BLOCK_BYTES).filter(|block| number(block) == newest).for_each(|block| block[40] ^= 1);
    assert!(matches!(Receiver::open(twin), Err(Error::LostRecord)));

    chip.cells().bytes.iter_mut().skip(40).step_by(BLOCK_BYTES).for_each(|byte| *byte ^= 1);
    assert!(matches!(
        Receiver::open_or_enrol(chip, &Yard::new(1).rig.trust().to_json(), &[Taken::File(CLASS)]),
        Err(Error::LostRecord)
    ));
}
