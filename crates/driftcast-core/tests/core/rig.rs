//! A minimal issuer, store and channel, so that these tests need no other crate.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use driftcast_core::capsule::{Capsule, Name};
use driftcast_core::node::{ClassStatus, Config, Lane, LinkConfig, LinkId, LinkKind, Node};
use driftcast_core::parcel::{Parcel, ParcelPayload};
use driftcast_core::payload::{
    CODEC_LINEAR, Coder, Geometry, MAX_LINEAR_BYTES, MerkleCap, PayloadId, PayloadSpec, SUBTREE_HEIGHT, Span, Subtree,
};
use driftcast_core::statement::*;
use driftcast_core::storage::{Draft, Key, Recovered, Storage, StorageError, VerifiedBundle};
use driftcast_core::{Bytes, ClassName, Now, Timestamp, Uptime, Version, log, patch, sha256, wire};

pub const SECOND: u64 = 1_000_000;
/// 2027-01-01.
pub const START_MS: i64 = 1_798_761_600_000;

pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

pub fn name(class: &str) -> ClassName {
    class.parse().unwrap()
}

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
        self.time.0 += 1;
        let version = Version::new(self.trust.epoch(), self.time.0);
        let inherited = self.last.get(class).map_or(Version::NONE, |last| last.release.urgent);
        let body = ReleaseBody {
            class: name(class),
            version,
            urgent: if urgent { version } else { inherited },
            issued: self.time,
            len: bundle.len() as u64,
            sha256: sha256(bundle),
            repeats: None,
            lineage: Default::default(),
            opa: None,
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

    fn sign_body(
        &mut self,
        body: ReleaseBody,
        bundle: &[u8],
        payloads: Vec<(PayloadSpec, Bytes, MerkleCap)>,
    ) -> Published {
        let statement =
            stamped(Unstamped::release(&body, &self.trust, &self.key, self.mtu).unwrap(), self.trust.root().stamp_bits);
        let published =
            Published { release: self.trust.verify_release(&statement).unwrap(), bundle: bundle.to_vec(), payloads };
        self.last.insert(body.class.into(), published.clone());
        published
    }

    pub fn heartbeat(&mut self, at_ms: i64) -> Statement {
        self.time = Timestamp::from_unix_ms(at_ms);
        let live = self.last.values().filter(|last| !last.release.retires);
        let newest = live.map(|last| Listing::of(&last.release)).collect();
        self.beats = self.time.0.max(self.beats + 1);
        let body = HeartbeatBody { counter: Version::new(self.trust.epoch(), self.beats), time: self.time, newest };
        stamped(Unstamped::heartbeat(&body, &self.trust, &self.key, self.mtu).unwrap(), self.trust.root().stamp_bits)
    }
}

impl Published {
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

#[derive(Default)]
pub struct Files {
    pub objects: BTreeMap<Key, Bytes>,
    pub active: BTreeMap<ClassName, (Release, Bytes)>,
    pub floor: BTreeMap<ClassName, Version>,
    pub changes: usize,
    pub peak_bytes: usize,
    /// How many writes found the disk full. On a real disk each fills all the room that is left.
    pub vain_writes: usize,
    drafts: BTreeMap<Draft, Vec<u8>>,
    pub is_full: bool,
    pub size_bytes: Option<usize>,
    pub reads_fail: bool,
    /// Every bundle has a check, which passes unless it is cancelled.
    pub has_checks: bool,
    /// A version that has a check, which fails.
    pub rejected: Option<Version>,
    /// The next read of this file finds it damaged, and by the one after it has been repaired.
    pub briefly_damaged: Option<Key>,
}

#[derive(Default)]
pub struct Memory(pub Mutex<Files>);

impl Files {
    pub fn used_bytes(&self) -> usize {
        self.objects.values().chain(self.active.values().map(|active| &active.1)).map(Bytes::len).sum()
    }
}

impl Memory {
    fn change(&self, extra_bytes: usize, change: impl FnOnce(&mut Files)) -> Result<(), StorageError> {
        let mut files = self.0.lock().unwrap();
        let used = files.used_bytes();
        if extra_bytes > 0 && (files.is_full || files.size_bytes.is_some_and(|size| used + extra_bytes > size)) {
            files.vain_writes += 1;
            return Err(StorageError::NoRoom("the disk is full".into()));
        }
        (files.changes, files.peak_bytes) = (files.changes + 1, files.peak_bytes.max(used + extra_bytes));
        change(&mut files);
        Ok(())
    }
}

impl Storage for Memory {
    fn read(&self, key: &Key, range: Option<Range<u64>>) -> Result<Bytes, StorageError> {
        let mut files = self.0.lock().unwrap();
        if files.reads_fail {
            return Err(StorageError::Io("the cable is loose".into()));
        }
        let mut bytes = files.objects.get(key).cloned().ok_or(StorageError::Missing)?;
        if files.briefly_damaged.take_if(|damaged| damaged == key).is_some() {
            bytes = noise(0, bytes.len()).into();
        }
        Ok(range.map_or(bytes.clone(), |range| bytes.slice(range.start as usize..range.end as usize)))
    }

    fn write(&self, key: &Key, bytes: Bytes) -> Result<(), StorageError> {
        self.change(bytes.len(), |files| drop(files.objects.insert(key.clone(), bytes)))
    }

    fn append(&self, key: &Key, bytes: Bytes) -> Result<u64, StorageError> {
        let start = self.0.lock().unwrap().objects.get(key).cloned().unwrap_or_default();
        let joined = [&start[..], &bytes].concat();
        self.change(bytes.len(), |files| drop(files.objects.insert(key.clone(), joined.into())))?;
        Ok(start.len() as u64)
    }

    fn sync_one(&self) -> Result<bool, StorageError> {
        Ok(false)
    }

    fn free_bytes(&self) -> Option<u64> {
        let files = self.0.lock().unwrap();
        files.size_bytes.map(|size| size.saturating_sub(files.used_bytes()) as u64)
    }

    fn draft(&self, draft: &Draft, offset: u64, bytes: Bytes) -> Result<(), StorageError> {
        self.change(bytes.len(), |files| {
            let drafted = files.drafts.entry(draft.clone()).or_default();
            drafted.truncate(offset as usize);
            drafted.extend_from_slice(&bytes);
        })
    }

    fn keep_payload(&self, id: PayloadId) -> Result<(), StorageError> {
        self.change(0, |files| {
            let drafted = files.drafts.remove(&Draft::Payload(id)).unwrap();
            files.objects.insert(Key::Payload(id), drafted.into());
        })
    }

    fn discard(&self, draft: &Draft) {
        self.0.lock().unwrap().drafts.remove(draft);
    }

    fn remove(&self, key: &Key) -> Result<(), StorageError> {
        self.change(0, |files| drop(files.objects.remove(key)))
    }

    fn read_active(&self, class: &ClassName) -> Result<Bytes, StorageError> {
        self.0.lock().unwrap().active.get(class).map(|active| active.1.clone()).ok_or(StorageError::Missing)
    }

    fn activate(&self, bundle: &VerifiedBundle) -> Result<(), StorageError> {
        let release = bundle.release();
        self.change(bundle.bytes().len(), |files| {
            assert!(
                files.floor.insert(release.class.clone(), release.version) <= Some(release.version),
                "went backward"
            );
            let drafted = files.drafts.remove(&Draft::Bundle(release.class.clone())).filter(|_| bundle.is_drafted());
            let bytes = drafted.map_or_else(|| bundle.bytes().clone(), Bytes::from);
            files.active.insert(release.class.clone(), (release.clone(), bytes));
        })
    }

    fn has_check(&self, _: &ClassName) -> bool {
        let files = self.0.lock().unwrap();
        files.has_checks || files.rejected.is_some()
    }

    fn run_check(&self, release: &Release) -> Result<(), String> {
        if self.0.lock().unwrap().rejected == Some(release.version) {
            return Err("it is bad".into());
        }
        if driftcast_core::is_cancelled() { Err("it was killed".into()) } else { Ok(()) }
    }

    fn active_classes(&self) -> Result<Vec<ClassName>, StorageError> {
        let files = self.0.lock().unwrap();
        Ok(files.active.iter().filter(|(_, active)| !active.0.retires).map(|(class, _)| class.clone()).collect())
    }

    fn withdraw(&self, class: &ClassName) -> Result<(), StorageError> {
        self.change(0, |files| drop(files.active.remove(class)))
    }

    fn save_trust(&self, _: &Trust) -> Result<(), StorageError> {
        self.change(0, |_| ())
    }
}

/// A request for `symbols` of each block, which chooses every sender and calls for more.
pub fn insistent_request(spec: &PayloadSpec, symbols: u16, urgent: bool) -> wire::Request {
    wire::Request {
        tag: spec.id.tag(),
        priority: if urgent { wire::Priority::Urgent } else { wire::Priority::Taken },
        senders: (0..wire::LABELS).collect(),
        is_open: true,
        window_slots: u8::MAX,
        needs: vec![symbols; spec.geometry().blocks as usize],
        ..wire::Request::default()
    }
}

pub fn radio(mtu: usize) -> LinkConfig {
    LinkConfig { kind: LinkKind::Shared, rate_bps: 3_000_000, mtu, frame_overhead: 60 }
}

pub struct Device {
    pub node: Node,
    pub disk: Memory,
    pub link: LinkId,
    pub now: Now,
    pub is_enrolled: bool,
    /// Background jobs never finish, as on a device whose cores are all busy.
    pub is_overloaded: bool,
    pub config: Config,
    /// What its next start is told that it died in.
    pub fatal: Vec<(ClassName, Version)>,
    link_config: LinkConfig,
    seed: u64,
}

impl Device {
    pub fn new(signer: &Signer, seed: u64, link_config: LinkConfig) -> Self {
        Self::with_config(
            signer,
            seed,
            link_config,
            Config { classes: None, storage_cap_bytes: 256_000_000, ..Config::default() },
        )
    }

    pub fn with_config(signer: &Signer, seed: u64, link_config: LinkConfig, config: Config) -> Self {
        let now = Now { uptime: Uptime(0), wall_ms: START_MS, wall_trusted: false };
        let mut node = Node::restore(config.clone(), Recovered::enrolled(signer.trust.clone()), seed, now);
        let link = node.add_link(now, link_config);
        Self {
            node,
            disk: Memory::default(),
            link,
            now,
            is_enrolled: true,
            is_overloaded: false,
            config,
            fatal: Vec::new(),
            link_config,
            seed,
        }
    }

    pub fn holding(mut self, published: &Published) -> Self {
        self.node.import(self.now, published.parcel());
        self.work();
        self
    }

    /// Starts again from what is on its disk, without warning.
    pub fn restart(&mut self) {
        let (trust, files) = (self.node.trust().clone(), self.disk.0.lock().unwrap());
        let mut recovered = Recovered { fatal: self.fatal.clone(), ..Recovered::enrolled(trust.clone()) };
        (recovered.floor.enrolled, recovered.floor.versions) = (self.is_enrolled, files.floor.clone());
        recovered.active = files.active.values().map(|active| active.0.clone()).collect();
        for (key, bytes) in &files.objects {
            match key {
                Key::Release(..) => {
                    recovered.releases.push(trust.verify_release(&Statement::from_bytes(bytes).unwrap()).unwrap())
                }
                Key::Payload(id) => recovered.payloads.push(*id),
                Key::Journal(id) => recovered.journals.push((*id, bytes.clone().into())),
                Key::Notes => recovered.notes = Some(bytes.clone()),
                Key::Fountain => recovered.fountain = Some(bytes.clone()),
                Key::MerkleCap(_) => {}
            }
        }
        drop(files);
        self.seed += 1000;
        self.node = Node::restore(self.config.clone(), recovered, self.seed, self.now);
        self.link = self.node.add_link(self.now, self.link_config);
        self.work();
    }

    pub fn work(&mut self) {
        if self.node.wake_at() <= self.now.uptime {
            self.node.wake(self.now);
        }
        while let Some(job) = self.node.poll_job() {
            if !(self.is_overloaded && job.lane() == Lane::Background) {
                self.node.finish(self.now, job.run(&self.disk));
            }
        }
    }

    pub fn pass(&mut self, micros: u64) {
        let before = self.now.uptime;
        self.now.uptime = before + micros;
        self.now.wall_ms += (self.now.uptime.0 / 1000 - before.0 / 1000) as i64;
        self.work();
    }

    pub fn hear(&mut self, frame: &[u8]) {
        self.node.receive(self.now, self.link, frame);
        self.work();
    }

    pub fn hear_statement(&mut self, statement: &Statement) {
        wire::statement_frames(statement, 1400).unwrap().iter().for_each(|frame| self.hear(frame));
    }

    pub fn speak(&mut self) -> Option<Vec<u8>> {
        let mut frame = Vec::new();
        let has_spoken = self.node.poll_frame(self.now, self.link, &mut frame).is_some();
        assert!(frame.len() <= self.link_config.mtu);
        self.work();
        has_spoken.then_some(frame)
    }

    pub fn has(&self, published: &Published) -> bool {
        self.disk.read_active(&published.release.class).is_ok_and(|bytes| bytes == published.bundle)
    }

    pub fn status(&self, class: &str) -> ClassStatus {
        self.node.status(self.now).classes[&name(class)].clone()
    }

    pub fn files(&self) -> std::sync::MutexGuard<'_, Files> {
        self.disk.0.lock().unwrap()
    }
}

/// Puts the devices on one channel, where they take turns, until `is_done` or for `seconds`. Returns the time taken.
pub fn meet(devices: &mut [&mut Device], loss: f64, seconds: f64, is_done: impl Fn(&[&mut Device]) -> bool) -> f64 {
    let config = devices[0].link_config;
    let (mut rng, mut elapsed_us, mut turn) = (fastrand::Rng::with_seed(devices[0].now.uptime.0), 0, 0);
    while !is_done(devices) && (elapsed_us as f64) < seconds * 1e6 {
        let spoken = (0..devices.len()).find_map(|_| {
            turn = (turn + 1) % devices.len();
            devices[turn].speak()
        });
        let step_us = spoken
            .as_ref()
            .map_or(1000, |frame| (frame.len() + config.frame_overhead) as u64 * 8 * SECOND / config.rate_bps);
        for (place, device) in devices.iter_mut().enumerate() {
            device.pass(step_us);
            if let Some(frame) = spoken.as_ref().filter(|_| place != turn && rng.f64() >= loss) {
                device.hear(frame);
            }
        }
        elapsed_us += step_us;
    }
    elapsed_us as f64 / 1e6
}

/// Lets `device` fetch from `holder`, and checks that it did so in time.
#[track_caller]
pub fn fetch(holder: &mut Device, device: &mut Device, published: &Published, loss: f64, seconds: f64) {
    meet(&mut [holder, device], loss, seconds, |devices| devices[1].has(published));
    assert!(
        device.has(published),
        "not there after {seconds} s: {:?}\n{:?}",
        device.status(published.release.class.as_str()),
        device.node.counters()
    );
}
