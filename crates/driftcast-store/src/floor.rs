//! The floor: the root chain, and the signed release of the highest version ever active in each
//! class. Writing it commits an activation, and it says which bytes may be in `active/`.

use std::collections::BTreeMap;
use std::io;

use driftcast_format::statement::{Release, ReleaseBody, Statement, Trust};
use driftcast_format::storage::Floor;
use driftcast_format::{ClassName, Timestamp, Version};
use serde::{Deserialize, Serialize};

/// What each copy holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FloorRecord {
    /// False once the floor has been lost: a class that is not listed may have had any version.
    pub enrolled: bool,
    roots: Vec<Statement>,
    marks: BTreeMap<ClassName, Mark>,
    /// For classes with no mark: [`Floor::minimums`]. They follow the rest, and format 1 has none.
    #[serde(skip)]
    minimums: BTreeMap<ClassName, Mark>,
    /// [`Floor::complete_since`]. It ends the file.
    #[serde(skip)]
    pub complete_since: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub version: Version,
    pub sha256: [u8; 32],
    statement: Statement,
}

impl Mark {
    fn of(release: &Release) -> Self {
        Self { version: release.version, sha256: release.sha256, statement: release.statement().clone() }
    }

    fn body(&self) -> Option<ReleaseBody> {
        let general = ReleaseBody::unverified(&self.statement).ok()?;
        general.staged_body().filter(|staged| staged.version == self.version).or(Some(general))
    }

    /// A statement with a rollout describes two releases, and the version says which of them was active.
    pub fn release(&self, trust: &Trust) -> Option<Release> {
        trust.verify_release(&self.statement).ok()?.at(self.version)
    }

    /// Whether activating `release` would go back on nothing.
    pub fn admits(&self, release: &Release) -> bool {
        self.body().map_or(release.version > self.version, |body| release.follows(&body))
    }

    /// The decision that it stands for, which is older than its version if it only repeats one.
    pub fn decision(&self) -> Version {
        self.body().map_or(self.version, |body| body.decision())
    }

    pub fn len_bytes(&self) -> Option<u64> {
        self.body().map(|body| body.len)
    }

    pub fn retires(&self) -> bool {
        self.body().is_some_and(|body| body.retires)
    }

    pub fn is_none_yet(&self) -> bool {
        self.body().is_some_and(|body| body.lineage.is_none_yet)
    }
}

fn keep_higher(marks: &mut BTreeMap<ClassName, Mark>, class: ClassName, mark: Mark) {
    if marks.get(&class).is_none_or(|kept| (kept.decision(), kept.version) < (mark.decision(), mark.version)) {
        marks.insert(class, mark);
    }
}

impl FloorRecord {
    pub fn to_bytes(&self) -> io::Result<Vec<u8>> {
        postcard::to_stdvec(&(self, &self.minimums)).map_err(io::Error::other)
    }

    /// The record at the start of `bytes`, and what follows it.
    pub fn take_from(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (record, rest) = postcard::take_from_bytes(bytes).ok()?;
        let (minimums, rest) =
            if rest.is_empty() { (BTreeMap::new(), rest) } else { postcard::take_from_bytes(rest).ok()? };
        Some((Self { minimums, ..record }, rest))
    }

    /// The higher of a floor's two copies in every respect.
    pub fn merge(mut self, other: Self) -> Self {
        self.enrolled &= other.enrolled;
        self.complete_since = self.complete_since.filter(|_| self.complete_since == other.complete_since);
        if other.roots.len() > self.roots.len() {
            self.roots = other.roots;
        }
        other.marks.into_iter().for_each(|(class, mark)| keep_higher(&mut self.marks, class, mark));
        other.minimums.into_iter().for_each(|(class, mark)| keep_higher(&mut self.minimums, class, mark));
        self.minimums.retain(|class, _| !self.marks.contains_key(class));
        self
    }

    pub fn mark(&self, class: &ClassName) -> Option<&Mark> {
        self.marks.get(class)
    }

    /// The mark or minimum that a release of `class` must follow.
    pub fn bound(&self, class: &ClassName) -> Option<&Mark> {
        self.marks.get(class).or(self.minimums.get(class))
    }

    pub fn raise(&mut self, release: &Release) {
        self.marks.insert(release.class.clone(), Mark::of(release));
        self.minimums.remove(&release.class);
    }

    /// Has no effect on a class that has a mark.
    pub fn require(&mut self, release: &Release) {
        if !self.marks.contains_key(&release.class) {
            keep_higher(&mut self.minimums, release.class.clone(), Mark::of(release));
        }
    }

    /// Treats the floor as lost: the device has had these versions, and may have had later ones.
    pub fn distrust(&mut self) {
        (self.enrolled, self.complete_since) = (false, None);
        self.minimums.append(&mut self.marks);
    }

    pub fn has_bounds(&self) -> bool {
        !(self.marks.is_empty() && self.minimums.is_empty())
    }

    /// Rises to another floor of the same device. Returns false, and does nothing, if neither chain of roots continues
    /// the other.
    pub fn absorb(&mut self, other: &Self) -> bool {
        let Some((own, others)) = self.trust().zip(other.trust()) else { return false };
        if !own.continues(&others) && !others.continues(&own) {
            return false;
        }
        self.learn(&others);
        self.enrolled |= other.enrolled;
        other.marks.clone().into_iter().for_each(|(class, mark)| keep_higher(&mut self.marks, class, mark));
        for (class, mark) in std::mem::take(&mut self.minimums).into_iter().chain(other.minimums.clone()) {
            keep_higher(
                if self.marks.contains_key(&class) { &mut self.marks } else { &mut self.minimums },
                class,
                mark,
            );
        }
        true
    }

    /// The saved root chain, if there is one.
    pub fn trust(&self) -> Option<Trust> {
        Trust::from_roots(self.roots.iter().cloned()).ok()
    }

    /// Whether the saved chain is `trust` or a start of it, which then needs no second check.
    pub fn is_within(&self, trust: &Trust) -> bool {
        trust.roots().starts_with(&self.roots)
    }

    /// Takes the chain of `trust` if it continues the saved one. A root is never forgotten.
    pub fn learn(&mut self, trust: &Trust) {
        if self.is_within(trust)
            || self.trust().is_some_and(|saved| trust.epoch() > saved.epoch() && trust.continues(&saved))
        {
            self.roots = trust.roots().to_vec();
        }
    }

    pub fn has_root_of(&self, version: Version) -> bool {
        version.epoch() as usize <= self.roots.len()
    }

    /// The release of each class's highest version.
    pub fn releases<'a>(&'a self, trust: &'a Trust) -> impl Iterator<Item = Release> + 'a {
        self.marks.values().filter_map(|mark| mark.release(trust))
    }

    pub fn to_floor(&self, trust: &Trust) -> Floor {
        let versions = self.marks.iter().map(|(class, mark)| (class.clone(), mark.version));
        let minimums = self.minimums.values().filter_map(|mark| mark.release(trust));
        Floor {
            enrolled: self.enrolled,
            complete_since: self.complete_since,
            versions: versions.collect(),
            minimums: minimums.collect(),
        }
    }

    /// Whether the two admit the same releases, whatever roots they have.
    pub fn is_as_high_as(&self, other: &Self) -> bool {
        (self.enrolled, &self.marks, &self.minimums) == (other.enrolled, &other.marks, &other.minimums)
    }
}
