//! The issuer's public state: what the store's head holds, and what each machine's floor keeps a replica of.
//!
//! Every part only grows, so any two replicas [merge](State::merge) without losing anything.

use std::collections::{BTreeMap, BTreeSet};

use base64::prelude::{BASE64_STANDARD, Engine};
use driftcast_format::statement::{Release, ReleaseBody, Statement, Trust};
use driftcast_format::{ClassName, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::arrivals::ByClass;
use super::log::Log;
use super::restores::Restores;
use super::stores::Stores;
use super::suspicion::{self, Suspicions};
use super::twins::TwinRoots;
use crate::history::{History, Lanes, Mark, Source};

/// The number under which each of a class's files was saved, by its name without the number.
pub(crate) type Files = BTreeMap<String, u64>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    /// Rises with every write to the store, so a floor with a higher one shows that the store was set back.
    pub generation: u64,
    /// The fleet's smallest frame, for machines that join.
    pub mtu: usize,
    pub roots: Vec<Signed>,
    /// The epochs that began with a rotation which this state has seen. Any other may hide decisions.
    pub rotations: BTreeSet<u32>,
    /// The epochs that began with a revocation. A release from before one counts only if the newest root upholds it.
    pub revocations: BTreeSet<u32>,
    /// The epochs for which two different roots are known.
    pub twins: BTreeSet<u32>,
    /// Those roots, as far as they are known. Earlier programs kept only the epochs.
    #[serde(default)]
    pub twin_roots: TwinRoots,
    #[serde(default)]
    pub suspicions: Suspicions,
    /// The last heartbeat's counter.
    pub heartbeat: Version,
    pub restores: Restores,
    pub classes: BTreeMap<ClassName, Class>,
    /// When decisions came into a shared store. Only that store's replica counts, so these are not merged.
    #[serde(default, with = "packed")]
    pub arrivals: ByClass,
    /// The same, by the wall clocks of the machines that wrote there.
    #[serde(default, with = "packed")]
    pub wall_arrivals: ByClass,
    /// These too are the shared store's to give out, and are not merged.
    #[serde(default, with = "packed")]
    pub lanes: Lanes,
    pub log: Log,
    /// Where the state is kept now, if not here.
    pub moved_to: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredClass")]
pub(crate) struct Class {
    #[serde(serialize_with = "packed::serialize")]
    pub history: History,
    /// The statements of the history's [live](History::live) releases, in order.
    pub entries: Vec<Entry>,
}

#[derive(Deserialize)]
struct StoredClass {
    #[serde(with = "packed")]
    history: History,
    entries: Vec<Entry>,
}

impl From<StoredClass> for Class {
    fn from(StoredClass { history, entries }: StoredClass) -> Self {
        let mut class = Self { history, entries };
        class.read_urgent_dates();
        class
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    #[serde(with = "packed")]
    pub mark: Mark,
    pub release: Signed,
    /// Its payloads and bundle, and the list of the releases before it. One that was only heard has none.
    pub files: Files,
}

impl Entry {
    pub fn new(release: &Release, files: Files) -> Self {
        Self { mark: Mark::from(&**release), release: Signed(release.statement().clone()), files }
    }
}

impl Class {
    pub fn entry(&self, mark: &Mark) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.mark == *mark)
    }

    pub fn add(&mut self, entry: Entry, source: Source) {
        self.history.add(entry.mark.clone(), source);
        self.merge(Self { history: History::default(), entries: vec![entry] });
    }

    fn merge(&mut self, other: Self) {
        self.history.merge(&other.history);
        self.history.resolve_hashless();
        self.entries.extend(other.entries);
        self.read_urgent_dates();
        self.history.compact();
        // Of two entries for one release, the one with files comes first and stays.
        self.entries.sort_by(|one, other| one.mark.cmp(&other.mark).then_with(|| other.files.cmp(&one.files)));
        self.entries.dedup_by(|later, first| later.mark == first.mark);
        let live = self.history.live();
        self.entries.retain(|entry| live.contains(&entry.mark));
        self.read_urgent_dates();
    }

    fn read_urgent_dates(&mut self) {
        let stated = |entry: &Entry| ReleaseBody::unverified(&entry.release.0).ok()?.lineage.urgent_issued;
        self.history.urgent_dates =
            self.entries.iter().filter_map(|entry| Some((entry.mark.clone(), stated(entry)?))).collect();
    }
}

impl State {
    /// The union of two replicas, or `None` if they belong to different fleets. `stores` is read only for the log's
    /// pages, and a failure there costs no more than a record that is kept twice.
    pub fn merge(self, other: Self, stores: &Stores) -> Option<Self> {
        let is_ahead = other.generation > self.generation;
        let (mut merged, mut other) = if is_ahead { (other, self) } else { (self, other) };
        for replica in [&mut merged, &mut other] {
            // The other's roots must not bear out a rotation that a thief wrote ahead, to hide a revocation.
            replica.rotations.retain(|at| *at as usize <= replica.roots.len());
        }
        merged.extend_roots(&other.roots)?;
        merged.rotations.extend(other.rotations);
        merged.revocations.extend(other.revocations);
        merged.twins.extend(other.twins);
        merged.twin_roots.merge(other.twin_roots);
        merged.heartbeat = merged.heartbeat.max(other.heartbeat);
        merged.restores.merge(other.restores);
        let (own_log, other_log) = (merged.log.clone(), std::mem::take(&mut other.log));
        merged.log.merge(other_log.clone(), stores);
        for (name, mut class) in other.classes {
            let known = merged.classes.entry(name.clone()).or_default();
            if *known != class {
                // What replaced an older replica's strays may have been dropped since.
                class.history.strays.retain(|_| other.generation == merged.generation);
                let unknown = |history, log| unlogged(&name, history, log, &merged.log);
                let apart = unknown(&class.history, &own_log);
                if !apart.is_empty() && !is_ahead && stores.shared().is_some() {
                    let apart = [apart, unknown(&known.history, &other_log)].concat();
                    known.history.note_strays(&class.history, &apart);
                }
                known.merge(class);
            }
        }
        if merged.suspicions.merge(other.suspicions)
            && let Ok(trust) = Trust::from_roots(statements(&merged.roots))
        {
            suspicion::review(&mut merged, &trust, stores);
        }
        Some(merged)
    }

    /// Takes a longer chain of roots, and notes an epoch for which the two differ. `None` if it is another fleet's.
    pub fn extend_roots(&mut self, roots: &[Signed]) -> Option<()> {
        let verified = |roots: &[Signed]| Trust::from_roots(statements(roots)).ok();
        let (shorter, longer) =
            if roots.len() > self.roots.len() { (&self.roots[..], roots) } else { (roots, &self.roots[..]) };
        if !longer.starts_with(shorter) {
            let (own, other) = verified(&self.roots).zip(verified(roots)).filter(|(a, b)| a.fleet() == b.fleet())?;
            for at in (1..=own.epoch().min(other.epoch())).filter(|&at| own.root_at(at) != other.root_at(at)) {
                self.twins.insert(at);
                [&own, &other].iter().for_each(|it| self.twin_roots.note(Signed(it.roots()[at as usize - 1].clone())));
            }
        } else if (1..longer.len()).contains(&shorter.len()) && verified(longer).is_none() {
            // Whoever can write to a store can append anything, and must not spoil the other replica with it.
            self.roots = shorter.to_vec();
            return Some(());
        }
        if roots.len() > self.roots.len() {
            self.roots = roots.to_vec();
        }
        Some(())
    }

    /// Drops whatever speaks of an epoch that has not begun. Only a forger writes that, and no rotation would outrank it.
    pub fn drop_forgeries(&mut self) {
        let epoch = self.roots.len() as u32;
        for epochs in [&mut self.rotations, &mut self.revocations, &mut self.twins] {
            epochs.retain(|at| *at <= epoch);
        }
        self.twin_roots.abandoned_through = self.twin_roots.abandoned_through.min(epoch);
        self.heartbeat = Some(self.heartbeat).filter(|counter| counter.epoch() <= epoch).unwrap_or_default();
        for class in self.classes.values_mut() {
            class.history.resolve_hashless();
            class.history.marks.retain(|Mark { rank, .. }, _| {
                rank.version.epoch() <= epoch && rank.urgent <= rank.decision && rank.decision <= rank.version
            });
        }
    }

    /// Whether this copy shows that the `stored` state was set back. Later writes may have raised its generation again.
    pub fn is_ahead_of(&self, stored: &Self) -> bool {
        self.generation > stored.generation
            || self
                .arrivals
                .iter()
                .any(|(class, arrivals)| arrivals.shows_loss(self.history(class), stored.history(class)))
    }

    /// Whether a revocation has followed the epoch of `version`.
    pub fn has_revoked(&self, version: Version) -> bool {
        self.revocations.last().is_some_and(|epoch| *epoch > version.epoch())
    }

    /// The entries of a class that have files.
    pub fn stocked(&self, class: &ClassName) -> impl Iterator<Item = &Entry> {
        self.classes.get(class).into_iter().flat_map(|class| &class.entries).filter(|entry| !entry.files.is_empty())
    }

    /// The history of a class, which is empty if it has none.
    pub fn history(&self, class: &ClassName) -> &History {
        static EMPTY: History = History {
            marks: BTreeMap::new(),
            accepted: BTreeSet::new(),
            strays: BTreeSet::new(),
            urgent_dates: BTreeMap::new(),
        };
        self.classes.get(class).map_or(&EMPTY, |class| &class.history)
    }
}

/// The latest decisions of `history` that the other replica's `log` lacks. `merged` has dropped what is in its pages.
fn unlogged(class: &ClassName, history: &History, log: &Log, merged: &Log) -> Vec<Mark> {
    let has = |log: &Log, mark: &Mark| {
        let mut records = log.recent().iter().filter(|record| record.class == *class);
        records.any(|record| record.version == mark.id().version && record.sha256.starts_with(&mark.rank.content.0))
    };
    history.heads().into_iter().filter(|head| has(merged, head) && !has(log, head)).cloned().collect()
}

/// A statement, written in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Signed(pub Statement);

impl From<Signed> for String {
    fn from(signed: Signed) -> Self {
        hex::encode(signed.0.to_bytes())
    }
}

impl TryFrom<String> for Signed {
    type Error = Box<dyn std::error::Error>;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(Self(Statement::from_bytes(&hex::decode(text)?)?))
    }
}

pub(crate) fn signed_roots(trust: &Trust) -> Vec<Signed> {
    trust.roots().iter().cloned().map(Signed).collect()
}

pub(crate) fn statements(signed: &[Signed]) -> impl Iterator<Item = Statement> {
    signed.iter().map(|signed| signed.0.clone())
}

/// Postcard in base64. The state is written with every heartbeat, and in JSON its marks would take four times the room.
mod packed {
    use serde::de::{DeserializeOwned, Error};

    use super::*;

    pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&BASE64_STANDARD.encode(postcard::to_stdvec(value).expect("our types always serialise")))
    }

    pub fn deserialize<'a, D: Deserializer<'a>, T: DeserializeOwned>(from: D) -> Result<T, D::Error> {
        let mut bytes = BASE64_STANDARD.decode(String::deserialize(from)?).map_err(Error::custom)?;
        // A history of format 3 ends before its strays. This reads as an empty set there, and is ignored elsewhere.
        bytes.push(0);
        postcard::from_bytes(&bytes).map_err(Error::custom)
    }
}
