//! A *chronicle*: the states that a gateway has been in lately, and the way from each of them to the newest.
//!
//! A *state* is a root and a newest release for each class. States have rising *serials*. A peer's digest names the state
//! that it has reached, so any thread can tell from a copy of the chronicle what that peer lacks, without a link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::capsules::Makings;
use super::gateway::{Mark, Told, lack_after, lacked_bytes};
use super::link::digest_with_epoch;
use super::{Node, Traffic};
use crate::payload::PayloadId;
use crate::statement::{Release, Statement};
use crate::wire::Inventory;
use crate::{ClassId, Version, encoding, hash};

/// A peer that is further behind in one class lacks more than a push could carry.
const MAX_RUNGS: usize = 64;
/// The part of a digest that a keepalive has room for.
const DIGEST_MASK: u32 = 0xff_ffff;

/// It is cheap to copy. [`Node::record`] adds to it.
#[derive(Clone, Default)]
pub struct Chronicle {
    serial: u32,
    /// Those of the latest states, oldest first.
    digests: VecDeque<u32>,
    /// Each root, with the serial of the first state that had it.
    roots: Vec<(u32, Statement)>,
    /// The epoch of the state with the serial 0.
    first_epoch: u32,
    ladders: BTreeMap<ClassId, Arc<Ladder>>,
    /// How often the node has objected, the serial of the last time, and with what.
    objections: (u64, u32, Vec<Statement>),
}

/// How far a peer has come. It has all of one state, and what is urgent of that or a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reached {
    /// The serial of the first.
    pub all: u32,
    /// The serial of the second.
    pub urgent: u32,
}

/// The releases that one class has had.
#[derive(Clone, Default)]
struct Ladder {
    rungs: VecDeque<Rung>,
    /// The serial of the last rung that brought a new urgent version.
    urgent_serial: u32,
    /// The last rung's release. It is `None` in a chronicle that has just been restored, and once `is_dropped`.
    top: Option<(Release, Option<Makings>)>,
    /// Whether a new root has left the class without a release.
    is_dropped: bool,
}

#[derive(Clone, Copy)]
struct Rung {
    serial: u32,
    mark: Mark,
    /// A restored rung has none.
    version: Option<Version>,
    is_urgent: bool,
}

/// A statement that a peer lacks, with what is known of the bytes that it then needs.
#[derive(Clone, Copy)]
pub struct Lacked<'a> {
    /// A root, a release or an objection.
    pub statement: &'a Statement,
    /// Whether it is a root, or brings a new urgent version.
    pub traffic: Traffic,
    /// The serial of the state that made it so.
    pub serial: u32,
    top: Option<&'a (Release, Option<Makings>)>,
    /// The release that the peer is known to have.
    base: Option<&'a Mark>,
}

impl Chronicle {
    /// How many states it remembers. That is about two days of a busy fleet.
    pub const STATES: u32 = 1_024;

    /// One whose only state, with the serial 0, is what peers had been `told`.
    pub fn new(told: &Told) -> Self {
        let ladder = |mark: &Mark| {
            let rungs = [Rung { serial: 0, mark: *mark, version: None, is_urgent: false }].into();
            Arc::new(Ladder { rungs, ..Ladder::default() })
        };
        let ladders = told.releases.iter().map(|(id, mark)| (*id, ladder(mark))).collect();
        let (digests, objections) = ([told.digest].into(), (told.objections, 0, Vec::new()));
        Self { serial: 0, digests, roots: Vec::new(), first_epoch: told.epoch.max(1), ladders, objections }
    }

    /// The serial of the newest state.
    pub fn serial(&self) -> u32 {
        self.serial
    }

    /// The serial of the latest state with this digest, of which the last three bytes are enough.
    pub fn serial_of(&self, digest: u32) -> Option<u32> {
        let age = self.digests.iter().rev().position(|own| (own ^ digest) & DIGEST_MASK == 0)?;
        Some(self.serial - age as u32)
    }

    /// What a peer knows that has reached a state, or the oldest that is remembered.
    pub fn told(&self, serial: u32) -> Told {
        let serial = serial.clamp(self.serial.saturating_sub(Self::STATES - 1), self.serial);
        let mark = |(id, ladder): (&ClassId, &Arc<Ladder>)| {
            let rung = ladder.rungs.iter().rfind(|rung| rung.serial <= serial).filter(|_| !ladder.is_dropped)?;
            Some((*id, rung.mark))
        };
        Told {
            digest: self.digests.iter().rev().nth((self.serial - serial) as usize).copied().unwrap_or(0),
            epoch: self.first_epoch.max(self.roots.iter().filter(|(since, _)| *since <= serial).count() as u32),
            releases: self.ladders.iter().filter_map(mark).collect(),
            objections: self.objections.0,
        }
    }

    /// What a peer lacks that has come so far: roots in their order, and then the rest.
    pub fn lacked(&self, reached: Reached) -> impl Iterator<Item = Lacked<'_>> {
        let roots = self.roots.iter().filter(move |(serial, _)| *serial > reached.urgent);
        let releases = self.ladders.values().filter_map(move |ladder| {
            let is_had = |rung: &Rung| rung.serial <= if rung.is_urgent { reached.urgent } else { reached.all };
            ladder.lacked(ladder.rungs.iter().rposition(is_had), ladder.urgent_serial > reached.urgent)
        });
        let (_, serial, objections) = &self.objections;
        let objections = objections.iter().filter(move |_| *serial > reached.all);
        let roots = roots.map(|(serial, root)| Lacked::bare(root, Traffic::Urgent, *serial));
        roots.chain(releases).chain(objections.map(|it| Lacked::bare(it, Traffic::Ordinary, *serial)))
    }

    /// The same for a peer with this epoch and this page of its inventory. `None` if that has something which the newest
    /// state lacks.
    pub fn lacked_by(&self, epoch: u32, page: &Inventory) -> Option<Vec<Lacked<'_>>> {
        let roots = self.roots.get(epoch.max(1) as usize..)?;
        let is_known = |(id, version): &(ClassId, Version)| {
            let top = self.ladders.get(id).and_then(|ladder| ladder.top.as_ref());
            top.map_or(!roots.is_empty(), |(release, _)| *version <= release.version)
        };
        let releases = self.ladders.iter().filter(|(id, _)| page.covers(**id)).filter_map(|(id, ladder)| {
            let (theirs, (release, _)) = (page.version_of(*id), ladder.top.as_ref()?);
            let base = ladder.rungs.iter().rposition(|rung| rung.version.is_some_and(|version| version <= theirs));
            ladder.lacked(base, release.urgent > theirs)
        });
        let roots = roots.iter().map(|(serial, root)| Lacked::bare(root, Traffic::Urgent, *serial));
        page.newest.iter().all(is_known).then(|| roots.chain(releases).collect())
    }

    fn digest(&self) -> u32 {
        let versions = self.ladders.iter().filter_map(|(id, ladder)| Some((*id, ladder.top.as_ref()?.0.version)));
        digest_with_epoch(hash::cut(&[&encoding::encode(&Vec::from_iter(versions))]), self.roots.len() as u32)
    }
}

impl Ladder {
    /// For a peer that has the rung at the place `base`.
    fn lacked(&self, base: Option<usize>, is_urgent: bool) -> Option<Lacked<'_>> {
        let top = self.top.as_ref().filter(|_| base != Some(self.rungs.len() - 1))?;
        Some(Lacked {
            statement: top.0.statement(),
            traffic: Traffic::of(is_urgent),
            serial: if is_urgent { self.urgent_serial } else { self.rungs.back()?.serial },
            top: Some(top),
            base: base.map(|place| &self.rungs[place].mark),
        })
    }

    /// Makes `release` the top. Returns whether that is a change, which the state with this `serial` then has.
    fn raise(&mut self, release: &Release, makings: Option<Makings>, serial: u32) -> bool {
        let (mark, version) = (Mark::of(release), Some(release.version));
        let was_dropped = std::mem::take(&mut self.is_dropped);
        self.top = Some((release.clone(), makings));
        if let Some(same) = self.rungs.back_mut().filter(|last| last.mark == mark && !was_dropped) {
            same.version = version;
            return false;
        }
        let is_urgent = mark.urgent > self.rungs.back().map_or(Version::NONE, |last| last.mark.urgent);
        self.urgent_serial = if is_urgent { serial } else { self.urgent_serial };
        self.rungs.drain(..self.rungs.len().saturating_sub(MAX_RUNGS - 1));
        self.rungs.push_back(Rung { serial, mark, version, is_urgent });
        true
    }
}

impl<'a> Lacked<'a> {
    fn bare(statement: &'a Statement, traffic: Traffic, serial: u32) -> Self {
        Self { statement, traffic, serial, top: None, base: None }
    }

    /// The class, if the statement is a class's newest release.
    pub fn class(&self) -> Option<ClassId> {
        self.top.map(|(release, _)| release.class.id())
    }

    /// The frames of a capsule with the statement and the steps that the peer lacks, if they are few enough.
    pub fn capsule(&self, mtu: usize) -> Option<Vec<Vec<u8>>> {
        let (release, makings) = self.top.filter(|_| self.is_step_known())?;
        // A rollout's capsule has the general release's last step, which peers have unless it is a revocation.
        let makings = makings.as_ref().filter(|_| release.rollout.is_none() || self.traffic == Traffic::Urgent)?;
        let bytes = lacked_bytes(self.base.map(|base| base.position), release);
        makings.frames(usize::try_from(bytes).ok().filter(|bytes| *bytes > 0)?, mtu)
    }

    /// See [`Untold::lack`](super::Untold::lack).
    pub fn symbols(&self) -> Option<(PayloadId, u32)> {
        lack_after(self.base, &self.top.filter(|_| self.is_step_known())?.0)
    }

    /// A peer whose release is not known may lack any part of the log. If there is none, it lacks the checkpoint.
    fn is_step_known(&self) -> bool {
        self.base.is_some() || self.top.is_some_and(|(release, _)| release.segments.is_empty())
    }
}

impl Node {
    /// Brings a chronicle up to date, and returns whether that has changed it. A class that is `withheld` keeps its
    /// earlier release, unless the root is new.
    pub fn record(&self, chronicle: &mut Chronicle, withheld: &BTreeSet<ClassId>) -> bool {
        let (catalog, serial) = (&self.state.catalog, chronicle.serial + 1);
        let (mut is_new, mut has_changed) = (false, false);
        for (root, epoch) in catalog.trust.roots().iter().zip(1..).skip(chronicle.roots.len()) {
            is_new |= epoch > chronicle.first_epoch;
            chronicle.roots.push((if epoch > chronicle.first_epoch { serial } else { 0 }, root.clone()));
            has_changed = true;
        }
        // A restored chronicle has no earlier releases to keep.
        let may_withhold = !has_changed;
        for release in self.newest_releases().filter(|it| !(may_withhold && withheld.contains(&it.class.id()))) {
            let ladder = chronicle.ladders.entry(release.class.id()).or_default();
            let same = ladder.top.as_ref().filter(|(top, _)| top == release);
            if same.is_some_and(|(_, makings)| makings.is_some()) {
                continue;
            }
            let makings = Makings::of(catalog, &self.state.payloads.holdings, release);
            if same.is_none() || makings.is_some() {
                is_new |= Arc::make_mut(ladder).raise(release, makings, serial);
                has_changed = true;
            }
        }
        for (id, ladder) in chronicle.ladders.iter_mut().filter(|(_, ladder)| !ladder.is_dropped) {
            if catalog.classes.get(id).is_none_or(|class| class.newest.is_none()) {
                // The rungs stay, since the class is usually signed again at once with the same log.
                let ladder = Arc::make_mut(ladder);
                (ladder.top, ladder.is_dropped, is_new) = (None, true, true);
            }
        }
        let (count, objections) = &self.noted.objections;
        if *count != chronicle.objections.0 {
            (chronicle.objections, is_new) = ((*count, serial, objections.clone()), true);
        }
        if is_new {
            let is_recent = |rung: &Rung| serial - rung.serial < Chronicle::STATES;
            chronicle.ladders.retain(|_, ladder| !ladder.is_dropped || ladder.rungs.back().is_some_and(is_recent));
            chronicle.digests.drain(..chronicle.digests.len().saturating_sub(Chronicle::STATES as usize - 1));
            chronicle.digests.push_back(chronicle.digest());
            chronicle.serial = serial;
        }
        has_changed || is_new
    }
}
