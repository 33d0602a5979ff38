//! The issuer's public state: what the store's head holds, and what each machine's floor keeps a copy of.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use driftcast_core::statement::Statement;
use driftcast_core::{Bytes, ClassName, Version};
use driftcast_store::sealed;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::history::Log;
use crate::marks::{Heard, Mark};
use crate::shelf::Files;
use crate::{IssuerError, Result};

const FORMAT: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    /// Rises with every write to the store, so a floor with a higher one shows that the store was set back.
    pub generation: u64,
    /// The last [`crate::Ticket`] given out.
    pub tickets: u64,
    /// The fleet's smallest frame, for machines that join.
    pub mtu: usize,
    pub roots: Vec<Signed>,
    /// The last heartbeat's counter.
    pub heartbeat: Version,
    pub memory: Memory,
    /// Each class's newest release from this issuer.
    pub entries: BTreeMap<ClassName, Entry>,
    /// Releases that outrank those, and were signed elsewhere or forgotten.
    pub heard: BTreeMap<ClassName, Heard>,
    /// For each class, a release that an unknown holder of this issuer's key signed in the current epoch.
    pub suspects: BTreeMap<ClassName, Version>,
    pub log: Log,
    /// Where the state is kept now, if not here.
    pub moved_to: Option<String>,
}

/// How much the issuer may have forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Memory {
    /// Rises each time that the issuer finds that it may have forgotten something.
    pub era: u32,
    /// Tells this era from one with the same number that a rebuilt or restored issuer has forgotten.
    #[serde(default, with = "hex")]
    pub era_id: [u8; 8],
    pub doubt: Doubt,
    /// A class may have releases although the state does not list it.
    pub is_partial: bool,
}

impl Memory {
    /// Whether this is the era of `floor`, or may be an earlier one. An era begins in the floor, so a directory of any
    /// other was put back from a past that the floor has forgotten.
    pub fn is_known_to(&self, floor: &Self) -> bool {
        self.era < floor.era || (self.era, self.era_id) == (floor.era, floor.era_id)
    }
}

/// Whether a later release or root may exist than the issuer knows of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Doubt {
    /// Nothing was forgotten, or the fleet has been heard since.
    #[default]
    None,
    /// The issuer was rebuilt, restored or copied, and signs nothing until it has heard the fleet.
    Open,
    /// The operator had it sign all the same, with versions far above any that it can have used.
    Overridden,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub release: Signed,
    pub mark: Mark,
    /// The ticket of the publication that decided it.
    pub ticket: u64,
    /// The era in which it was known to be the class's newest.
    pub era: Option<u32>,
    /// Its payloads and bundle, and the list of the releases before it.
    pub files: Files,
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

    fn try_from(text: String) -> std::result::Result<Self, Self::Error> {
        Ok(Self(Statement::from_bytes(&hex::decode(text)?)?))
    }
}

impl State {
    /// Joins two copies of the state. Each class gets its later decision, and for the rest the copy that was written
    /// later counts, or this one. `None` if they belong to different fleets.
    pub fn merge(self, other: Self) -> Option<Self> {
        let (mut merged, other) = if other.generation > self.generation { (other, self) } else { (self, other) };
        merged.extend_roots(&other.roots)?;
        merged.tickets = merged.tickets.max(other.tickets);
        merged.heartbeat = merged.heartbeat.max(other.heartbeat);
        if other.memory.era > merged.memory.era {
            merged.memory = other.memory;
        }
        for (class, entry) in other.entries {
            let known = merged.entries.get(&class).map(|known| known.mark);
            if known.is_some_and(|known| entry.mark.rank() <= known.rank()) {
                continue;
            }
            let after = known.map_or(Version::NONE, |known| known.decision);
            for record in other.log.recent().iter().filter(|record| record.class == class && record.version > after) {
                merged.suspects.retain(|suspect, version| (suspect, *version) != (&class, record.version));
                merged.log.add(record.clone());
            }
            merged.enter(class, entry);
        }
        for (class, heard) in other.heard {
            merged.hear(&class, heard);
        }
        Some(merged)
    }

    /// Takes a chain of roots if it goes on from this one. `None` if they disagree.
    pub fn extend_roots(&mut self, roots: &[Signed]) -> Option<()> {
        if roots.len() > self.roots.len() && roots.starts_with(&self.roots) {
            self.roots = roots.to_vec();
            self.suspects.clear();
        }
        self.roots.starts_with(roots).then_some(())
    }

    /// Makes `entry` the class's newest, and drops what was heard if that is no longer ahead.
    pub fn enter(&mut self, class: ClassName, entry: Entry) {
        if self.heard.get(&class).is_some_and(|heard| !heard.mark.disputes(&entry.mark)) {
            self.heard.remove(&class);
        }
        self.entries.insert(class, entry);
    }

    /// Whether a release outranks all that are known of its class, or is the first to dispute the class's entry.
    pub fn is_news(&self, class: &ClassName, mark: &Mark) -> bool {
        match (self.heard.get(class), self.entries.get(class)) {
            (Some(heard), _) => mark.rank() > heard.mark.rank(),
            (None, entry) => entry.is_none_or(|entry| mark.disputes(&entry.mark)),
        }
    }

    /// Notes a release that is not from this state, if it is news.
    pub fn hear(&mut self, class: &ClassName, heard: Heard) {
        if self.is_news(class, &heard.mark) {
            self.heard.insert(class.clone(), heard);
        }
    }

    /// The class's latest decision, wherever it was made.
    pub fn newest(&self, class: &ClassName) -> Option<Mark> {
        self.heard.get(class).map(|heard| heard.mark).or(self.entries.get(class).map(|entry| entry.mark))
    }

    /// Every class of which a release is known to exist, in order.
    pub fn classes(&self) -> impl Iterator<Item = (&ClassName, Mark)> {
        let names: std::collections::BTreeSet<_> = self.entries.keys().chain(self.heard.keys()).collect();
        names.into_iter().filter_map(|class| Some((class, self.newest(class)?)))
    }

    /// Begins an era in which no entry counts as its class's newest.
    pub fn doubt_everything(&mut self) {
        // The id need only differ, and nothing that is left of the state can make it.
        let era_id = RandomState::new().hash_one(()).to_le_bytes();
        self.memory = Memory { era: self.memory.era + 1, era_id, doubt: Doubt::Open, is_partial: true };
    }

    /// Whether it is certain that the class has no later release than its entry, or none at all if it has no entry.
    pub fn is_certain(&self, class: &ClassName) -> bool {
        !self.heard.contains_key(class) && self.remembers(class)
    }

    /// Whether the state has every release of the class that this issuer has signed.
    pub fn remembers(&self, class: &ClassName) -> bool {
        self.entries.get(class).map_or(!self.memory.is_partial, |entry| entry.era == Some(self.memory.era))
    }
}

/// What a sealed file of the issuer turned out to hold.
pub(crate) enum Found<T> {
    /// It is missing or damaged.
    Nothing,
    Format1(Bytes),
    Intact(T),
}

impl<T> Found<T> {
    pub fn format_1(self) -> Option<Bytes> {
        match self {
            Self::Format1(body) => Some(body),
            Self::Nothing | Self::Intact(_) => None,
        }
    }

    pub fn intact(self) -> Option<T> {
        match self {
            Self::Intact(value) => Some(value),
            Self::Nothing | Self::Format1(_) => None,
        }
    }
}

/// JSON under a checksum and a format number.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    sealed::seal_as(FORMAT, &serde_json::to_vec(value).expect("our types always serialise"))
}

/// What is intact and cannot be understood is an error, since it must not be written over.
pub(crate) fn decode<T: DeserializeOwned>(bytes: Option<&Bytes>, path: &Path) -> Result<Found<T>> {
    match bytes.and_then(sealed::unseal) {
        None => Ok(Found::Nothing),
        Some((1, body)) => Ok(Found::Format1(body)),
        Some((FORMAT, body)) => serde_json::from_slice(&body)
            .map(Found::Intact)
            .map_err(|_| driftcast_store::StoreError::UnknownContents { path: path.into() }.into()),
        Some((format, _)) => Err(IssuerError::UnknownFormat { path: path.into(), format }),
    }
}
