//! Each behaviour sends what it is meant to, as judged by the product's own parsers and proofs.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use driftcast_core::Timestamp;
use driftcast_core::capsule::Capsule;
use driftcast_core::parcel::Parcel;
use driftcast_core::payload::rank::{RankTracker, Rows};
use driftcast_core::payload::{PayloadSpec, ProofError, Tree};
use driftcast_core::statement::{Head, Kind, Release};
use driftcast_core::wire::{self, Part, Request};
use driftcast_issuer::{Cursor, Issuer, Paths, Setup};
use driftcast_store::FakeDisk;
use fastrand::Rng;

use super::{Arsenal, spawn};
use crate::scenario::Behaviour;

const STAMP_BITS: u8 = 8;
const MTUS: [usize; 2] = [200, 1400];

struct World {
    arsenal: Arsenal,
    mtu: usize,
    /// Unrelated bundles of 300 KB; `current` is the newer.
    old: Release,
    current: Release,
}

impl World {
    fn new(mtu: usize, stamped_forgeries: u32) -> Self {
        let (mut rng, mut cursor) = (Rng::with_seed(1), Cursor::default());
        let setup = Setup { mtu, stamp_bits: STAMP_BITS, ..Setup::default() };
        let mut entropy = || std::array::from_fn(|_| rng.u8(..));
        let paths = Paths::beside(Path::new("/issuer"));
        let issuer = Issuer::init(Arc::new(FakeDisk::new(0)), &paths, &setup, Timestamp(1), &mut entropy).unwrap();
        let mut arsenal = Arsenal::with_stamped_forgeries(&issuer.trust().unwrap(), stamped_forgeries);
        let [old, current] = [100, 200].map(|time| {
            let mut bundle = vec![0; 300_000];
            rng.fill(&mut bundle);
            let published = issuer.publish(&"list".parse().unwrap(), bundle.into(), false, Timestamp(time)).unwrap();
            let heartbeat = Parcel { statements: vec![issuer.heartbeat(Timestamp(time)).unwrap()], payloads: vec![] };
            arsenal = arsenal.with(&issuer.news(&mut cursor).unwrap().unwrap()).with(&heartbeat);
            published.release
        });
        Self { arsenal, mtu, old, current }
    }

    /// What a device sends after it has overheard a want of the current checkpoint.
    fn frames(&self, behaviour: Behaviour, seed: u64, count: usize) -> Vec<Vec<u8>> {
        let (mut hostile, mut want) = (spawn(behaviour, self.mtu, seed), Vec::new());
        Request { tag: self.current.checkpoint.payload.id.tag(), needs: vec![50], ..Request::default() }
            .write(&mut want);
        hostile.overhear(0, &want);
        let draw = |number| hostile.frame(number as u64 * 1000, &self.arsenal, &mut Vec::new()).to_vec();
        (0..count).map(draw).collect()
    }
}

fn parts(frames: &[Vec<u8>]) -> impl Iterator<Item = Part<'_>> {
    frames.iter().flat_map(|frame| wire::parts(frame))
}

fn heads(frames: &[Vec<u8>]) -> impl Iterator<Item = Head<'_>> {
    parts(frames).filter_map(|part| if let Part::Head(head) = part { Head::parse(head).ok() } else { None })
}

/// The leaves that a receiver would verify, and the number of frames that it would hash and then refuse.
fn verify(spec: &PayloadSpec, frames: &[Vec<u8>]) -> (BTreeSet<u32>, usize) {
    let (mut tree, mut leaves, mut forged) = (Tree::new(spec), BTreeSet::new(), 0);
    for part in parts(frames) {
        let Part::Branch { tag, branch } = part else { continue };
        match (tag == spec.id.tag()).then(|| tree.verify(&branch)) {
            Some(Ok(())) if branch.has_symbols => leaves.extend(branch.span.at(0)),
            Some(Err(ProofError::Forged)) => forged += 1,
            _ => {}
        }
    }
    (leaves, forged)
}

#[test]
fn every_behaviour_fills_each_turn_within_the_mtu_and_repeats_from_its_seed() {
    for mtu in MTUS {
        let (world, again) = (World::new(mtu, 0), World::new(mtu, 0));
        let bare = World { arsenal: Arsenal::new(&world.arsenal.catalogue.trust), ..World::new(mtu, 0) };
        for behaviour in Behaviour::ALL {
            let frames = world.frames(behaviour, 7, 2000);
            assert!(frames == again.frames(behaviour, 7, 2000), "{behaviour:?}");
            let mut all = frames.into_iter().chain(bare.frames(behaviour, 7, 100));
            assert!(all.all(|frame| (1..=mtu).contains(&frame.len())), "{behaviour:?}");
        }
    }
}

#[test]
fn junk_gets_as_far_as_the_hashes_and_no_further() {
    let world = World::new(1400, 0);
    let (leaves, forged) = verify(&world.current.checkpoint.payload, &world.frames(Behaviour::Junk, 1, 2000));
    assert!(leaves.is_empty() && forged > 800, "{forged} forged");
}

#[test]
fn forgeries_are_ever_different_and_newer_and_only_the_stock_has_stamps() {
    let stamped = |frames| heads(frames).filter_map(|head| head.stamp(STAMP_BITS)).collect::<BTreeSet<_>>().len();
    let world = World::new(200, 0);
    let frames = world.frames(Behaviour::ForgeRelease, 1, 2000);
    assert!(frames.iter().collect::<BTreeSet<_>>().len() > 1990);
    let releases: Vec<_> = heads(&frames).filter(|head| head.kind == Kind::Release).collect();
    assert!(releases.len() > 1500 && releases.iter().all(|head| head.version > world.current.version));
    assert!(stamped(&frames) < 30);
    let with_stock = World::new(200, 500).frames(Behaviour::ForgeRelease, 1, 10_000);
    assert!((500..530).contains(&stamped(&with_stock)));
}

#[test]
fn replay_sends_old_statements_and_enough_to_decode_an_old_bundle() {
    let world = World::new(1400, 0);
    let (frames, old) = (world.frames(Behaviour::Replay, 1, 4000), world.old.checkpoint.payload);
    let versions = |kind| heads(&frames).filter(|head| head.kind == kind).map(|head| head.version).collect();
    assert_eq!(BTreeSet::from([world.old.version]), versions(Kind::Release));
    assert_eq!(BTreeSet::from([world.arsenal.heartbeats[0].counter]), versions(Kind::Heartbeat));
    assert!(verify(&old, &frames).0.len() > old.geometry().block_symbols as usize);
    assert!(verify(&world.current.checkpoint.payload, &frames).0.is_empty());
}

#[test]
fn all_repeaters_send_the_same_hundred_genuine_symbols() {
    for world in MTUS.map(|mtu| World::new(mtu, 0)) {
        let [one, other] = [1, 2].map(|seed| world.frames(Behaviour::Repeat, seed, 1000));
        let spec = &world.current.checkpoint.payload;
        assert_eq!((verify(spec, &one).0.len(), verify(spec, &one).1), (100, 0));
        assert_eq!(verify(spec, &one), verify(spec, &other));
    }
}

#[test]
fn dependent_symbols_outnumber_the_source_yet_leave_most_of_the_work() {
    for world in MTUS.map(|mtu| World::new(mtu, 0)) {
        let (spec, frames) = (world.current.checkpoint.payload, world.frames(Behaviour::Dependent, 1, 20_000));
        let (geometry, leaves) = (spec.geometry(), verify(&spec, &frames).0);
        let mut tracker = RankTracker::new(Arc::new(Rows::new(&geometry)));
        let count = leaves.range(geometry.leaves_of(0)).map(|leaf| tracker.keep(geometry.esi(*leaf))).count() as u32;
        let mut honest = geometry.leaves_of(0).rev();
        let needed =
            std::iter::from_fn(|| (tracker.lacking() > 0).then(|| tracker.keep(geometry.esi(honest.next().unwrap()))));
        let (source, needed) = (geometry.block_symbols, needed.count() as u32);
        assert!(
            count > source * 3 / 2 && needed * 2 > source,
            "after {count} symbols of {source}, {needed} are needed"
        );
    }
}

#[test]
fn liars_send_hints_and_announcements_but_no_symbols() {
    let world = World::new(200, 0);
    let spec = world.current.checkpoint.payload;
    let [hole, impersonator, glutton] =
        [Behaviour::BlackHole, Behaviour::Impersonate, Behaviour::Greedy].map(|liar| world.frames(liar, 1, 200));
    assert!([&hole, &impersonator, &glutton].iter().all(|frames| verify(&spec, frames).0.is_empty()));
    assert!(heads(&hole).any(|head| head.version == world.current.version));

    let wants =
        |frames| parts(frames).filter_map(|part| if let Part::Request(want) = part { Some(want) } else { None });
    assert!(wants(&impersonator).any(|want| want.tag == spec.id.tag() && want.needs == [0]));
    assert!(wants(&impersonator).any(|want| want.needs == [u16::MAX]));
    assert_eq!(wants(&glutton).filter(|want| want.tag == spec.id.tag() && want.is_open).count(), 200);
}

#[test]
fn half_servers_and_silencers_send_new_genuine_symbols_of_all_blocks_but_the_last() {
    let world = World::new(200, 0);
    let spec = world.current.checkpoint.payload;
    let geometry = spec.geometry();
    assert!(geometry.blocks > 1);
    for (liar, least) in [(Behaviour::HalfServer, 4 * geometry.block_symbols as usize), (Behaviour::Silencer, 200)] {
        let frames = world.frames(liar, 1, 14_000);
        let leaves = verify(&spec, &frames).0;
        assert!(leaves.len() > least, "{liar:?} sent {}", leaves.len());
        assert!(leaves.iter().all(|leaf| geometry.block_of(*leaf) < geometry.blocks - 1));
        assert!(parts(&frames).any(|part| matches!(part, Part::Request(it) if it.senders == [0] && !it.is_open)));
    }
}

#[test]
fn a_flooder_turns_back_to_plain_frames_once_shards_have_stopped() {
    let (world, mut shard) = (World::new(1400, 0), Vec::new());
    Capsule::new(world.current.class.id(), 0, b"step", b"statement", 100).unwrap().write_shard(&mut shard, 0, &[]);
    let mut replayer = spawn(Behaviour::Replay, 1400, 1);
    replayer.overhear(0, &shard);
    let [at_once, soon, later] = [0, 100, 200].map(|plain_frames| {
        (0..plain_frames).for_each(|_| replayer.overhear(0, &[0]));
        (0..1000).filter(|_| replayer.frame(0, &world.arsenal, &mut Vec::new()) == shard).count()
    });
    assert!(at_once == 1000 && (400..600).contains(&soon) && later == 0, "{at_once}, {soon} and {later} shards");
}
