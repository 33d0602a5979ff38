//! All that the issuer has published, and the frames that hostile devices prepare from it.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::panic::resume_unwind;
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::available_parallelism;

use bytes::Bytes;
use driftcast_core::parcel::Parcel;
use driftcast_core::payload::{Coder, MerkleCap, PayloadSpec};
use driftcast_core::statement::{Heartbeat, Kind, Release, Trust};
use driftcast_core::{ClassId, ClassName, Version, sha256};
use rayon::ThreadPoolBuilder;

use super::choice::Choice;
use super::frames::{self, Frames};

/// Of each class's releases, and of the heartbeats, the first and this many of the latest are kept.
const HISTORY: usize = 4;

/// A snapshot, cheap to clone. Prepared frames are made once, and shared between snapshots and threads.
#[derive(Clone)]
pub struct Arsenal {
    pub(super) catalogue: Arc<Catalogue>,
    /// Oldest first.
    pub(super) heartbeats: Vec<Heartbeat>,
}

/// The part of a snapshot that a heartbeat does not change.
pub(super) struct Catalogue {
    pub trust: Trust,
    /// Each class's releases, oldest first.
    pub classes: BTreeMap<ClassName, Vec<Release>>,
    /// Each class's newest version, in the order of their ids.
    pub inventory: Vec<(ClassId, Version)>,
    /// The payloads that those releases name.
    pub targets: Vec<Arc<Target>>,
    pub stamped_count: u32,
    /// By epoch, number of classes, MTU and size, so that a stock outlives the releases that it outranks.
    pub stamped: Arc<Cache<(u32, usize, usize, u32), Frames>>,
    pub prepared: Cache<(Purpose, usize), Frames>,
}

/// What a set of a catalogue's frames is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    Forgeries,
    OldStatements,
}

/// A payload that hostile devices can mint symbols of.
pub(super) struct Target {
    pub spec: PayloadSpec,
    pub bytes: Bytes,
    /// How many of its first bytes a device that is one version behind already has.
    pub known_bytes: u64,
    given_cap: Option<Bytes>,
    merkle_cap: OnceLock<MerkleCap>,
    prepared: Cache<(Choice, usize), Frames>,
}

impl Arsenal {
    pub fn new(trust: &Trust) -> Self {
        Self::with_stamped_forgeries(trust, 0)
    }

    /// Gives `forge-release` a stock of `count` forgeries with valid stamps. Each takes `2^stamp_bits` hashes to make.
    pub fn with_stamped_forgeries(trust: &Trust, count: u32) -> Self {
        let catalogue = Catalogue {
            trust: trust.clone(),
            classes: BTreeMap::new(),
            inventory: Vec::new(),
            targets: Vec::new(),
            stamped_count: count,
            stamped: Arc::default(),
            prepared: Cache::default(),
        };
        Self { catalogue: Arc::new(catalogue), heartbeats: Vec::new() }
    }

    /// This snapshot, and a parcel that the issuer has handed to its node.
    pub fn with(&self, parcel: &Parcel) -> Self {
        let mut next = self.clone();
        if parcel.statements.iter().any(|statement| statement.head().kind != Kind::Heartbeat) {
            next.catalogue = Arc::new(self.catalogue.with(parcel));
        }
        for heartbeat in parcel.statements.iter().filter_map(|s| next.catalogue.trust.verify_heartbeat(s).ok()) {
            if next.heartbeats.last().is_none_or(|last| last.counter < heartbeat.counter) {
                remember(&mut next.heartbeats, heartbeat);
            }
        }
        next
    }
}

impl Catalogue {
    fn with(&self, parcel: &Parcel) -> Self {
        let (mut trust, mut classes, mut targets) = (self.trust.clone(), self.classes.clone(), self.targets.clone());
        let payloads: Vec<_> = parcel.payloads.iter().map(|payload| (sha256(&payload.bytes), payload)).collect();
        for statement in &parcel.statements {
            if statement.head().kind == Kind::Root {
                // A parcel may repeat roots that are known.
                let _ = trust.extend(statement.clone());
            }
            let Ok(release) = trust.verify_release(statement) else { continue };
            let history = classes.entry(release.class.clone()).or_default();
            if history.last().is_some_and(|last| last.version >= release.version) {
                continue;
            }
            let staged = release.staged().into_iter().flat_map(|staged| payloads_after(staged, Some(&release)));
            for (spec, known_bytes) in payloads_after(&release, history.last()).chain(staged) {
                let carried = payloads.iter().find(|(hash, _)| spec.matches(hash));
                if let Some((_, payload)) = carried.filter(|_| targets.iter().all(|target| target.spec != *spec)) {
                    targets.push(Arc::new(Target {
                        spec: *spec,
                        bytes: payload.bytes.clone(),
                        known_bytes: if known_bytes < spec.len { known_bytes } else { 0 },
                        given_cap: payload.merkle_cap.clone(),
                        merkle_cap: OnceLock::new(),
                        prepared: Cache::default(),
                    }));
                }
            }
            remember(history, release);
        }
        targets.retain(|target| classes.values().flatten().any(|release| target.is_in(release)));
        let (stamped_count, stamped) = (self.stamped_count, self.stamped.clone());
        let newest = classes.values().filter_map(|history| history.last());
        let mut inventory: Vec<_> = newest.map(|release| (release.class.id(), release.version)).collect();
        inventory.sort();
        Self { trust, classes, inventory, targets, stamped_count, stamped, prepared: Cache::default() }
    }

    /// Each class's newest release.
    pub fn current(&self) -> impl Iterator<Item = &Release> {
        self.classes.values().filter_map(|history| history.last())
    }

    /// The last urgent release to be published, or else the last of any kind.
    pub fn last(&self) -> Option<&Release> {
        self.current().max_by_key(|release| (release.urgent == release.version, release.version))
    }

    pub fn is_current(&self, target: &Target) -> bool {
        self.current().any(|release| target.is_in(release))
    }

    /// The payloads of current releases, oldest first.
    pub fn current_targets(&self) -> Vec<Arc<Target>> {
        self.targets.iter().filter(|target| self.is_current(target)).cloned().collect()
    }
}

impl Target {
    pub fn is_in(&self, release: &Release) -> bool {
        release.all_payloads().any(|spec| *spec == self.spec)
    }

    /// Genuine frames that carry the chosen symbols, with the anchors that they need.
    pub fn frames(&self, choice: Choice, mtu: usize) -> Arc<Frames> {
        self.prepared.get((choice, mtu), || {
            let merkle_cap = self.merkle_cap.get_or_init(|| {
                let given = self.given_cap.as_ref().and_then(|bytes| MerkleCap::from_bytes(&self.spec, bytes));
                given.unwrap_or_else(|| Coder::of(&self.spec, self.bytes.clone()).run().1)
            });
            frames::prove(self, merkle_cap, &choice.leaves(self), mtu, choice != Choice::Sample)
        })
    }
}

/// A release's payloads, each with how many of its first bytes a device on `before` has already.
fn payloads_after<'a>(
    release: &'a Release,
    before: Option<&Release>,
) -> impl Iterator<Item = (&'a PayloadSpec, u64)> + use<'a> {
    let behind = before.and_then(|before| release.offset_of(before.tip())).unwrap_or(0);
    let segments = release
        .stretches()
        .map(move |(offsets, spec)| (spec, spec.len.saturating_sub(offsets.end.saturating_sub(behind))));
    segments.chain([(&release.checkpoint.payload, 0)])
}

fn remember<T>(history: &mut Vec<T>, newest: T) {
    history.push(newest);
    if history.len() > 1 + HISTORY {
        history.remove(1);
    }
}

/// Runs parallel work for a [`Cache`]. Not on the global pool, whose threads may all be waiting for this very value;
/// nor from this thread, which would take on other work of its own pool meanwhile.
/// The threads are new each time, so that they have the caller's priority.
pub(super) fn apart<T: Send>(items: usize, work: impl FnOnce() -> T + Send) -> T {
    let threads = items.clamp(1, available_parallelism().map_or(1, NonZero::get));
    let pool = ThreadPoolBuilder::new().num_threads(threads).build().expect("threads can be started");
    std::thread::scope(|scope| scope.spawn(|| pool.install(work)).join().unwrap_or_else(|panic| resume_unwind(panic)))
}

/// Makes each value once. A slow one holds up only those who ask for the same key.
pub(super) struct Cache<K, V>(Mutex<BTreeMap<K, Arc<OnceLock<Arc<V>>>>>);

impl<K, V> Default for Cache<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V> Cache<K, V> {
    pub fn get(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        let cell = self.0.lock().expect("nothing panics under this lock").entry(key).or_default().clone();
        cell.get_or_init(|| Arc::new(make())).clone()
    }
}

/// What one device has worked out from a catalogue. It is worked out again when there is a new one.
pub(super) struct Derived<T>(Option<(Arc<Catalogue>, T)>);

impl<T> Derived<T> {
    pub const NONE: Self = Self(None);

    pub fn get(&mut self, arsenal: &Arsenal, make: impl FnOnce(&Catalogue) -> T) -> &mut T {
        self.0.take_if(|(catalogue, _)| !Arc::ptr_eq(catalogue, &arsenal.catalogue));
        &mut self.0.get_or_insert_with(|| (arsenal.catalogue.clone(), make(&arsenal.catalogue))).1
    }
}
