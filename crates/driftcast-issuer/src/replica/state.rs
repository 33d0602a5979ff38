//! The issuer's public state: what the store's head holds, and what each machine's spare keeps a replica of.
//!
//! Every part only grows, so any two replicas [merge](State::merge) without losing anything.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use driftcast_format::statement::{DecisionId, Release, ReleaseBody, Statement, Trust};
use driftcast_format::{Bytes, ClassName, Version};
use serde::{Deserialize, Serialize};

use super::arrivals::ByClass;
use super::log::{self, Log};
use super::packed;
use super::restores::Restores;
use super::roll::Roll;
use super::shortcuts::Shortcuts;
use super::stores::Stores;
use super::strays::{self, Logs};
use super::suspicion::{self, Suspicions};
use super::twins::TwinRoots;
use super::unchecked::Unchecked;
use crate::files;
use crate::history::{History, Mark, Source, Staged, Stripes};
use crate::lists::coverage::Lists;

/// The number under which each of a class's files was saved, by its name without the number.
pub(crate) type Files = BTreeMap<String, u64>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    /// Rises with every write to the store, so a spare with a higher one shows that the store was set back.
    pub generation: u64,
    /// The fleet's smallest frame, for machines that join.
    pub mtu: usize,
    pub roots: Vec<Signed>,
    /// The epochs that began with a rotation which this state has seen. Any other may hide decisions.
    pub rotations: BTreeSet<u32>,
    /// The epochs that began with a revocation. A release from before one counts only if the newest root upholds it.
    pub revocations: BTreeSet<u32>,
    /// The revocations in which the operator did not ask to overrule what the log may lack.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub plain_revocations: BTreeSet<u32>,
    /// Those in which the operator did. A revocation from before 0.2.0 is in neither list.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub overruling_revocations: BTreeSet<u32>,
    /// The revocations that a machine of a shared store has proposed, and that had to wait for signatures.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub announced_revocations: BTreeSet<Announcement>,
    /// Those of them that their machines have given up.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub withdrawn_revocations: BTreeSet<Announcement>,
    /// The epochs for which two different roots are known.
    pub twins: BTreeSet<u32>,
    /// The twin roots themselves, as far as they are known. An old state has only their epochs.
    #[serde(default)]
    pub twin_roots: TwinRoots,
    #[serde(default)]
    pub suspicions: Suspicions,
    /// The last heartbeat's counter.
    pub heartbeat: Version,
    pub restores: Restores,
    pub classes: BTreeMap<ClassName, Class>,
    #[serde(default, skip_serializing_if = "Shortcuts::is_empty")]
    pub shortcuts: Shortcuts,
    /// When decisions came into a shared store. Only that store's replica counts, so these are not merged.
    #[serde(default, with = "packed")]
    pub arrivals: ByClass,
    /// When decisions came into a shared store, by the wall clocks of the machines that wrote there.
    #[serde(default, with = "packed")]
    pub wall_arrivals: ByClass,
    /// The versions that each machine may use while it is cut off. Only the shared store gives them out, so they are
    /// not merged.
    #[serde(default, with = "packed")]
    #[serde(rename = "lanes")]
    pub stripes: Stripes,
    /// A machine of 0.2.0 drops this from a shared store, and the next spare puts it back.
    #[serde(default, with = "packed", skip_serializing_if = "Roll::is_empty")]
    pub roll: Roll,
    #[serde(default, with = "packed", skip_serializing_if = "Lists::is_empty")]
    pub lists: Lists,
    pub log: Log,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unchecked: Vec<Unchecked>,
    /// Where the state is kept now, if not here.
    pub moved_to: Option<String>,
}

/// Names a proposed revocation of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub epoch: u32,
    /// The start of its new heartbeat key, which tells it from others of its epoch.
    pub key: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredClass", into = "StoredClass")]
pub(crate) struct Class {
    pub history: History,
    /// The statements of the history's [live](History::live) releases, in order.
    pub entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct StoredClass {
    #[serde(with = "packed")]
    history: History,
    entries: Vec<Entry>,
    #[serde(default, with = "packed", skip_serializing_if = "BTreeMap::is_empty")]
    staged: BTreeMap<Mark, Staged>,
    #[serde(default, with = "packed", skip_serializing_if = "BTreeSet::is_empty")]
    answered: BTreeSet<DecisionId>,
    #[serde(default, with = "packed", skip_serializing_if = "BTreeSet::is_empty")]
    bypassed: BTreeSet<Mark>,
}

impl From<Class> for StoredClass {
    fn from(Class { mut history, entries }: Class) -> Self {
        let (answered, bypassed) = (take(&mut history.answered), take(&mut history.bypassed));
        Self { staged: take(&mut history.staged), answered, bypassed, history, entries }
    }
}

impl From<StoredClass> for Class {
    fn from(StoredClass { history, entries, staged, answered, bypassed }: StoredClass) -> Self {
        let mut class = Self { history: History { staged, answered, bypassed, ..history }, entries };
        class.read_statements();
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

    /// Renumbering can add names anywhere in the map, so the map's own order only breaks ties.
    fn recency(&self) -> (Option<&u64>, &Files) {
        (self.files.values().max(), &self.files)
    }
}

impl Class {
    pub fn entry(&self, mark: &Mark) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.mark == *mark)
    }

    pub fn add(&mut self, entry: Entry, source: Source) {
        if let (Source::Log, Ok(body)) = (source, ReleaseBody::unverified(&entry.release.0)) {
            self.history.prepare_for(&entry.mark, body.lineage.revoked_before == Some(body.version.epoch()));
        }
        self.history.add(entry.mark.clone(), source);
        self.merge(Self { history: History::default(), entries: vec![entry] });
    }

    fn merge(&mut self, other: Self) {
        self.history.merge(&other.history);
        self.history.resolve_hashless();
        self.entries.extend(other.entries);
        self.read_statements();
        self.history.compact();
        // Of two entries for one release, the one whose files were numbered last comes first and stays.
        self.entries.sort_by(|one, other| one.mark.cmp(&other.mark).then_with(|| other.recency().cmp(&one.recency())));
        self.entries.dedup_by(|later, first| later.mark == first.mark);
        let live = self.history.live();
        self.entries.retain(|entry| live.contains(&entry.mark));
        self.read_statements();
    }

    /// Gives the history what the statements say and their marks do not.
    fn read_statements(&mut self) {
        self.history.urgent_dates.clear();
        for Entry { mark, release, .. } in &self.entries {
            let Ok(body) = ReleaseBody::unverified(&release.0) else { continue };
            self.history.urgent_dates.extend(body.lineage.urgent_issued.map(|issued| (mark.clone(), issued)));
            self.history.staged.extend(Staged::of(&body).map(|staged| (mark.clone(), staged)));
        }
    }
}

impl State {
    /// As the store's head has it.
    pub fn to_bytes(&self) -> Bytes {
        files::encode(self)
    }

    /// The union of two replicas, or `None` if they belong to different fleets. `stores` is read only for the log's
    /// pages. After a failure there a record may be kept twice, and a decision may stay [`Unchecked`].
    pub fn merge(self, other: Self, stores: &Stores) -> Option<Self> {
        let is_ahead = other.generation > self.generation;
        let (mut merged, mut other) = if is_ahead { (other, self) } else { (self, other) };
        for replica in [&mut merged, &mut other] {
            // The other's roots must not bear out a rotation that a thief wrote ahead, to hide a revocation.
            replica.rotations.retain(|at| *at as usize <= replica.roots.len());
            replica.overruling_revocations.retain(|at| *at as usize <= replica.roots.len());
            replica.announced_revocations.retain(|it| it.epoch as usize <= replica.roots.len() + 1);
            replica.roll.drop_after(replica.roots.len() as u32);
        }
        merged.extend_roots(&other.roots)?;
        merged.rotations.extend(other.rotations);
        merged.revocations.extend(other.revocations);
        merged.plain_revocations.extend(other.plain_revocations);
        merged.overruling_revocations.extend(other.overruling_revocations);
        merged.announced_revocations.extend(other.announced_revocations);
        merged.withdrawn_revocations.extend(other.withdrawn_revocations);
        merged.twins.extend(other.twins);
        merged.twin_roots.merge(other.twin_roots);
        merged.heartbeat = merged.heartbeat.max(other.heartbeat);
        merged.restores.merge(other.restores);
        merged.shortcuts.merge(other.shortcuts);
        merged.roll.merge(other.roll);
        let (own_log, other_log) = (merged.log.clone(), take(&mut other.log));
        let unread = merged.log.merge(other_log.clone(), stores);
        let are_of_one_generation = other.generation == merged.generation;
        let logs =
            Logs { newer: &own_log, older: &other_log, are_of_one_generation, merged: &merged.log, unread: &unread };
        // The store has answered the spare's other questions, or has them still.
        other.unchecked.retain(|it| logs.lacks(&own_log, &it.class, &it.mark));
        other.unchecked.iter_mut().for_each(|it| it.pages.extend(unread.clone()));
        for (name, class) in other.classes {
            let known = merged.classes.entry(name.clone()).or_default();
            if *known != class {
                logs.note_replaced(&name, &mut known.history, &class.history);
                if stores.shared().is_some() {
                    other.unchecked.extend(logs.note_apart(&name, &mut known.history, &class.history));
                }
                strays::note_hidden(known, &class, || Trust::from_roots(statements(&merged.roots)).ok());
                known.merge(class);
            }
        }
        merged.merge_lists(other.lists);
        merged
            .unchecked
            .retain(|own| other.unchecked.iter().all(|it| (&it.class, &it.mark) != (&own.class, &own.mark)));
        merged.unchecked.extend(other.unchecked);
        if stores.shared().is_some() {
            // A page that goes on failing must not hold up every command, so only this machine's copies are searched.
            merged.search_pages(&stores.without_shared());
        }
        if merged.suspicions.merge(other.suspicions)
            && let Ok(trust) = Trust::from_roots(statements(&merged.roots))
        {
            suspicion::review(&mut merged, &trust, stores);
        }
        Some(merged)
    }

    /// Drops each unchecked decision that one of its pages has, and makes a stray of each that none has.
    fn search_pages(&mut self, stores: &Stores) {
        for Unchecked { class, mark, mut pages } in take(&mut self.unchecked) {
            let mut is_logged = false;
            pages.retain(|page| {
                let records = log::records_in(stores, page);
                is_logged |= records.iter().flatten().any(|record| record.made(&class, &mark));
                records.is_none()
            });
            if !is_logged && pages.is_empty() {
                let history = &mut self.classes.entry(class).or_default().history;
                history.note_strays([mark.id()]);
                history.add(mark, Source::Log);
            } else if !is_logged {
                self.unchecked.push(Unchecked { class, mark, pages });
            }
        }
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
        for epochs in [&mut self.rotations, &mut self.revocations, &mut self.plain_revocations, &mut self.twins] {
            epochs.retain(|at| *at <= epoch);
        }
        self.overruling_revocations.retain(|at| *at <= epoch);
        self.announced_revocations.retain(|it| it.epoch <= epoch + 1);
        self.twin_roots.abandoned_through = self.twin_roots.abandoned_through.min(epoch);
        self.heartbeat = Some(self.heartbeat).filter(|counter| counter.epoch() <= epoch).unwrap_or_default();
        self.shortcuts.drop_after(epoch);
        self.roll.drop_after(epoch);
        self.suspicions
            .set_aside
            .retain(|class, _| self.classes.get(class).is_none_or(|it| it.history.marks.is_empty()));
        for class in self.classes.values_mut() {
            class.history.resolve_hashless();
            class.history.marks.retain(|Mark { rank, .. }, _| {
                rank.version.epoch() <= epoch && rank.urgent <= rank.decision && rank.decision <= rank.version
            });
            class.history.staged.retain(|general, _| class.history.marks.contains_key(general));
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

    /// The last logged decision of each class in which that includes a revocation that `stored` is too old to have.
    pub fn urgent_beyond<'a>(&'a self, stored: Option<&'a Self>) -> impl Iterator<Item = (ClassName, Version)> {
        let is_older = stored.is_none_or(|stored| stored.generation < self.generation);
        self.classes.iter().filter(move |_| is_older).filter_map(move |(name, class)| {
            let last = class.history.last_logged().filter(|last| last.urgent() != Version::NONE)?;
            let mut known = stored.iter().flat_map(|stored| stored.history(name).marks.keys());
            known.all(|mark| mark.urgent() != last.urgent()).then(|| (name.clone(), last.id().version))
        })
    }

    /// Whether a directory's `stored` state has been used without this spare, which then says nothing of what came last.
    ///
    /// Only a spare that has all of `stored` can be its successor, except that a crash can cost it the last write.
    pub fn was_left_by(&self, stored: &Self) -> bool {
        let lacks_release = || {
            let is_known = |class, entry: &Entry| self.history(class).knows(&entry.mark);
            stored.classes.keys().any(|class| !stored.stocked(class).all(|entry| is_known(class, entry)))
        };
        let (own, others) = (&self.restores.found, &stored.restores.found);
        let may_be_crash = own == others && stored.generation.checked_sub(self.generation) == Some(1);
        !may_be_crash && (!others.is_subset(own) || stored.generation > self.generation || lacks_release())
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
            answered: BTreeSet::new(),
            bypassed: BTreeSet::new(),
            urgent_dates: BTreeMap::new(),
            staged: BTreeMap::new(),
        };
        self.classes.get(class).map_or(&EMPTY, |class| &class.history)
    }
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
