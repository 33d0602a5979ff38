//! A minimal issuer, and the frames of what it signs.

use std::collections::BTreeMap;

use driftcast_core::capsule::{Capsule, Name};
use driftcast_core::parcel::{Parcel, ParcelPayload};
use driftcast_core::payload::{
    CODEC_LINEAR, Coder, Geometry, MAX_LINEAR_BYTES, MerkleCap, PayloadSpec, SUBTREE_HEIGHT, Span, Subtree,
};
use driftcast_core::statement::*;
use driftcast_core::{Bytes, Timestamp, Version, log, patch, sha256, wire};

use super::{START_MS, name};

pub struct Signer {
    pub key: SigningKey,
    pub trust: Trust,
    pub mtu: usize,
    pub time: Timestamp,
    /// The highest counter of a heartbeat, which rises whatever the time does.
    beats: u64,
    last: BTreeMap<String, Published>,
}

#[derive(Clone)]
pub struct Published {
    pub release: Release,
    pub bundle: Vec<u8>,
    /// The checkpoint, then the segment if there is one.
    pub payloads: Vec<(PayloadSpec, Bytes, MerkleCap)>,
}

pub fn stamped(unstamped: Unstamped, bits: u8) -> Statement {
    let nonce = unstamped.search(bits, 0..).unwrap();
    unstamped.stamp(nonce)
}

impl Signer {
    pub fn new(mtu: usize, stamp_bits: u8) -> Self {
        Self::with_key(SigningKey::from_bytes(&[7; 32]), mtu, stamp_bits)
    }

    pub fn with_key(key: SigningKey, mtu: usize, stamp_bits: u8) -> Self {
        Self::of(key, mtu, stamp_bits, Program::default())
    }

    /// For a fleet that has only this program.
    pub fn newest(mtu: usize, stamp_bits: u8) -> Self {
        Self::of(SigningKey::from_bytes(&[7; 32]), mtu, stamp_bits, Program::NEWEST)
    }

    fn of(key: SigningKey, mtu: usize, stamp_bits: u8, oldest_program: Program) -> Self {
        let time = Timestamp::from_unix_ms(START_MS - 100_000);
        let public = PublicKey::from(&key);
        let mut draft = RootDraft::new(RootBody {
            epoch: 1,
            issued: time,
            threshold: 1,
            root_keys: vec![public],
            release_keys: vec![ReleaseKey::new(public, vec![])],
            heartbeat_key: public,
            stamp_bits,
            oldest_program,
        });
        draft.endorse(None, &key).unwrap();
        let trust = Trust::genesis(stamped(Unstamped::root(&draft, None, &key, mtu).unwrap(), stamp_bits)).unwrap();
        Self { key, trust, mtu, time, beats: 0, last: BTreeMap::new() }
    }

    /// A release that is a checkpoint alone.
    pub fn whole(&mut self, class: &str, bundle: &[u8], urgent: bool) -> Published {
        let position = self.last.get(class).map_or(0, |last| last.release.position() + 1);
        let checkpoint = self.code(patch::compress(bundle));
        self.sign(class, bundle, urgent, (position, position), vec![checkpoint])
    }

    /// A release with the last one's checkpoint, and one more step in its segment.
    pub fn step(&mut self, class: &str, bundle: &[u8], urgent: bool) -> Published {
        let last = self.last[class].clone();
        let step = log::encode_step(&patch::diff(&last.bundle, bundle));
        let so_far = last.payloads.get(1).map_or(&[][..], |segment| &segment.1);
        let segment = self.stream([so_far, &step].concat());
        self.sign(
            class,
            bundle,
            urgent,
            (last.release.log_start, last.release.checkpoint.position),
            vec![last.payloads[0].clone(), segment],
        )
    }

    /// [`Self::step_and_checkpoint`], after steps that go to `bundle` and back so many times.
    pub fn many_steps(&mut self, class: &str, bundle: &[u8], round_trips: usize) -> Published {
        let last = self.last[class].clone();
        let [there, back] = [(&last.bundle[..], bundle), (bundle, &last.bundle)]
            .map(|(old, new)| log::encode_step(&patch::diff(old, new)));
        let steps = [[there.clone(), back].concat().repeat(round_trips), there].concat();
        let (start, len) = (last.release.position(), steps.len() as u64);
        let payloads = vec![self.code(patch::compress(bundle)), self.stream(steps)];
        self.sign(class, bundle, false, (start, start + len), payloads)
    }

    /// [`Self::step_and_checkpoint`], with a checkpoint that is stored where this program would have compressed it.
    pub fn step_and_stored_checkpoint(&mut self, class: &str, bundle: &[u8]) -> Published {
        let Published { release, mut payloads, .. } = self.step_and_checkpoint(class, bundle);
        payloads[0] = self.code([&[0], bundle].concat());
        self.sign(class, bundle, false, (release.log_start, release.position()), payloads)
    }

    /// [`Self::step`], with the step in the statement as its tail.
    pub fn step_as_tail(&mut self, class: &str, bundle: &[u8]) -> Published {
        let tail = log::encode_step(&patch::diff(&self.last[class].bundle, bundle));
        let Published { release, payloads, .. } = self.step(class, bundle, true);
        let delivery = Delivery { tail, ..release.delivery.clone() };
        self.sign_body(ReleaseBody { delivery, ..(*release).clone() }, bundle, payloads)
    }

    /// [`Self::step`], with a new checkpoint. The log still reaches back to the earlier ones.
    pub fn step_and_move_checkpoint(&mut self, class: &str, bundle: &[u8], urgent: bool) -> Published {
        let Published { release, mut payloads, .. } = self.step(class, bundle, false);
        payloads[0] = self.code(patch::compress(bundle));
        self.sign(class, bundle, urgent, (release.log_start, release.position()), payloads)
    }

    /// [`Self::step_and_checkpoint`], as an urgent release.
    pub fn urgent_step_and_checkpoint(&mut self, class: &str, bundle: &[u8]) -> Published {
        let Published { release, payloads, .. } = self.step_and_checkpoint(class, bundle);
        self.sign(class, bundle, true, (release.log_start, release.position()), payloads)
    }

    /// A release that is both a step from the last one, which was a checkpoint alone, and a checkpoint itself.
    pub fn step_and_checkpoint(&mut self, class: &str, bundle: &[u8]) -> Published {
        self.many_steps(class, bundle, 0)
    }

    fn stream(&self, bytes: Vec<u8>) -> (PayloadSpec, Bytes, MerkleCap) {
        if bytes.len() as u64 > MAX_LINEAR_BYTES / 2 {
            return self.code(bytes);
        }
        let symbol_size = Geometry::linear_symbol_size(self.mtu, &[], None);
        let (spec, merkle_cap) = Coder::with_codec(CODEC_LINEAR, bytes.clone().into(), symbol_size).run();
        (spec, bytes.into(), merkle_cap)
    }

    fn code(&self, bytes: Vec<u8>) -> (PayloadSpec, Bytes, MerkleCap) {
        let (spec, merkle_cap) = Coder::new(bytes.clone().into(), self.mtu).run();
        (spec, bytes.into(), merkle_cap)
    }

    fn sign(
        &mut self,
        class: &str,
        bundle: &[u8],
        urgent: bool,
        (log_start, position): (u64, u64),
        payloads: Vec<(PayloadSpec, Bytes, MerkleCap)>,
    ) -> Published {
        let (version, urgent) = self.next_versions(class, urgent);
        let body = ReleaseBody {
            class: name(class),
            version,
            urgent,
            issued: self.time,
            len: bundle.len() as u64,
            sha256: sha256(bundle),
            repeats: None,
            lineage: Default::default(),
            opa: None,
            rollout: None,
            retires: false,
            delivery: Delivery::new(
                Checkpoint { position, payload: payloads[0].0 },
                log_start,
                payloads[1..].iter().map(|payload| payload.0).collect(),
            ),
        };
        self.sign_body(body, bundle, payloads)
    }

    /// Signs an earlier release again, as a rotation does.
    pub fn repeat(&mut self, old: &Published) -> Published {
        self.time.0 += 1;
        let (version, repeats) = (Version::new(self.trust.epoch(), self.time.0), Some(old.release.decision()));
        self.sign_body(ReleaseBody { version, repeats, ..(*old.release).clone() }, &old.bundle, old.payloads.clone())
    }

    /// A new decision for the bundle and the delivery of `old`, with no rollout. That promotes a staged release, or halts it.
    pub fn decide(&mut self, old: &Published, urgent: bool) -> Published {
        let body = self.decision_for(old, urgent);
        self.sign_body(body, &old.bundle, old.payloads.clone())
    }

    /// The general and the staged release of a new rollout. The arguments give only their bundles and deliveries, so
    /// `staged` may be a release that no node is shown. `audience` is written as for `--stage`.
    pub fn stage(
        &mut self,
        [general, staged]: [&Published; 2],
        audience: &str,
        not_before_ms: Option<i64>,
    ) -> [Published; 2] {
        let terms = RolloutTerms {
            audience: audience.parse().unwrap(),
            not_before: not_before_ms.map(Timestamp::from_unix_ms),
        };
        let ReleaseBody { len, sha256, delivery, .. } = (*staged.release).clone();
        let rollout = Some(Box::new(Rollout { terms, len, sha256, delivery }));
        let body = ReleaseBody { rollout, ..self.decision_for(general, false) };
        let general = self.sign_body(body, &general.bundle, general.payloads.clone());
        let staged = staged.staged_in(&general);
        [general, staged]
    }

    fn decision_for(&mut self, old: &Published, urgent: bool) -> ReleaseBody {
        let (version, urgent) = self.next_versions(old.release.class.as_str(), urgent);
        ReleaseBody { version, urgent, issued: self.time, repeats: None, rollout: None, ..(*old.release).clone() }
    }

    /// The class's next version, and the urgent version that it is or includes.
    fn next_versions(&mut self, class: &str, urgent: bool) -> (Version, Version) {
        self.time.0 += 1;
        let version = Version::new(self.trust.epoch(), self.time.0);
        let inherited = self.last.get(class).map_or(Version::NONE, |last| last.release.urgent);
        (version, if urgent { version } else { inherited })
    }

    pub fn retire(&mut self, class: &str) -> Published {
        let empty = self.whole(class, b"", false);
        self.sign_body(ReleaseBody { retires: true, ..(*empty.release).clone() }, b"", empty.payloads)
    }

    /// Replaces the key, lists `delegates` beside it, and returns the new root.
    pub fn rotate(&mut self, delegates: &[ReleaseKey]) -> Statement {
        let (epoch, old) = (self.trust.epoch() + 1, Some(&self.trust));
        let key = SigningKey::from_bytes(&[100 + epoch as u8; 32]);
        let own = ReleaseKey::new(key.public(), vec![]);
        let (root_keys, release_keys) = (vec![key.public()], [&[own], delegates].concat());
        let (issued, heartbeat_key) = (self.time, key.public());
        let body = RootBody { epoch, issued, root_keys, release_keys, heartbeat_key, ..self.trust.root().clone() };
        let mut draft = RootDraft::new(body);
        [&self.key, &key].into_iter().for_each(|key| draft.endorse(old, key).unwrap());
        let root = stamped(Unstamped::root(&draft, old, &self.key, self.mtu).unwrap(), self.trust.root().stamp_bits);
        self.trust.extend(root.clone()).unwrap();
        self.key = key;
        root
    }

    pub fn sign_body(
        &mut self,
        body: ReleaseBody,
        bundle: &[u8],
        payloads: Vec<(PayloadSpec, Bytes, MerkleCap)>,
    ) -> Published {
        let statement =
            stamped(Unstamped::release(&body, &self.trust, &self.key, self.mtu).unwrap(), self.trust.root().stamp_bits);
        let published =
            Published { release: self.trust.verify_release(&statement).unwrap(), bundle: bundle.to_vec(), payloads };
        self.time.0 += body.top_version().0 - body.version.0;
        self.last.insert(body.class.into(), published.clone());
        published
    }

    pub fn heartbeat(&mut self, at_ms: i64) -> Statement {
        self.time = Timestamp::from_unix_ms(at_ms);
        let live = self.last.values().filter(|last| !last.release.retires || last.release.rollout.is_some());
        let newest = live.map(|last| Listing::of(&last.release)).collect();
        self.beats = self.time.0.max(self.beats + 1);
        let body = HeartbeatBody { counter: Version::new(self.trust.epoch(), self.beats), time: self.time, newest };
        stamped(Unstamped::heartbeat(&body, &self.trust, &self.key, self.mtu).unwrap(), self.trust.root().stamp_bits)
    }
}

impl Published {
    /// This bundle as the staged release of `general`'s statement.
    pub fn staged_in(&self, general: &Self) -> Self {
        Self { release: general.release.staged().unwrap().clone(), ..self.clone() }
    }

    pub fn parcel(&self) -> Parcel {
        let payload = |(_, bytes, merkle_cap): &(_, Bytes, MerkleCap)| ParcelPayload {
            bytes: bytes.clone(),
            merkle_cap: Some(merkle_cap.to_bytes().into()),
        };
        Parcel {
            statements: vec![self.release.statement().clone()],
            payloads: self.payloads.iter().map(payload).collect(),
        }
    }

    /// One frame for each of the checkpoint's `leaves`, with its whole path.
    pub fn frames(&self, leaves: impl IntoIterator<Item = u32>) -> Vec<Vec<u8>> {
        let (spec, bytes, merkle_cap) = &self.payloads[0];
        let (geometry, mut subtrees) = (spec.geometry(), BTreeMap::new());
        let frame = |leaf: u32| {
            let share = geometry.bytes_of(geometry.block_of(leaf));
            let mint = || {
                Subtree::mint(spec, leaf >> SUBTREE_HEIGHT, &bytes[share.start as usize..share.end as usize]).unwrap()
            };
            let (subtree, mut out) = (&*subtrees.entry(leaf >> SUBTREE_HEIGHT).or_insert_with(mint), Vec::new());
            wire::write_symbols(
                &mut out,
                spec.id,
                &Span::leaves(leaf..leaf + 1, geometry.depth()),
                &(subtree, merkle_cap),
            )
            .unwrap();
            out.extend(subtree.symbols(leaf..leaf + 1));
            out
        };
        leaves.into_iter().map(frame).collect()
    }
}

/// Heads of ever higher versions of `genuine`, with stamps of `bits` bits and a stranger's signature.
pub fn forgeries(signer: &Signer, genuine: &Published, count: u64, bits: u8) -> Vec<Vec<u8>> {
    let key = SigningKey::from_bytes(&[9; 32]);
    let forge = |number| {
        let mut body = ReleaseBody::clone(&genuine.release);
        body.version.0 += 1 + number;
        let key = driftcast_core::statement::Signer { fleet: signer.trust.fleet(), key: &key, index: 0 };
        let statement = stamped(Unstamped::sign(Kind::Release, &body.to_bytes(), key, 1400).unwrap(), bits);
        wire::statement_frames(&statement, 1400).unwrap().remove(0)
    };
    (0..count).map(forge).collect()
}

/// Endless frames of one shard each, which names the one before.
pub fn shards(capsule: Capsule) -> impl Iterator<Item = Vec<u8>> {
    (0..=u8::MAX).cycle().scan(Name::default(), move |last, point| {
        let mut frame = Vec::new();
        *last = capsule.write_shard(&mut frame, point, &[*last]);
        Some(frame)
    })
}
