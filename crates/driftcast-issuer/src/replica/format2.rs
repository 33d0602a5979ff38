//! Reads the state of format 2, which kept one release of each class, into a [`super::state::State`].

use std::collections::BTreeMap;

use driftcast_format::statement::{Lineage, Rank, ReleaseBody};
use driftcast_format::{ClassName, Timestamp, Version};
use serde::Deserialize;

use super::log::Log;
use super::restores::Restores;
use super::state::{self, Files, Signed};
use crate::history::{self, Source};

#[derive(Default, Deserialize)]
pub(crate) struct State {
    pub generation: u64,
    pub mtu: usize,
    pub roots: Vec<Signed>,
    pub heartbeat: Version,
    pub memory: Memory,
    pub entries: BTreeMap<ClassName, Entry>,
    pub heard: BTreeMap<ClassName, Heard>,
    pub suspects: BTreeMap<ClassName, Version>,
    pub log: Log,
    pub moved_to: Option<String>,
}

#[derive(Default, Deserialize)]
pub(crate) struct Memory {
    /// How many restores had been noticed.
    pub era: u64,
    /// `none` once a rotation was allowed again.
    pub doubt: String,
}

#[derive(Deserialize)]
pub(crate) struct Entry {
    pub release: Signed,
    /// How many restores had been noticed when it was last known to be the newest.
    pub era: Option<u64>,
    pub files: Files,
}

#[derive(Deserialize)]
pub(crate) struct Heard {
    pub mark: Mark,
    pub source: Source,
}

#[derive(Default, Deserialize)]
pub(crate) struct Mark {
    pub version: Version,
    pub decision: Version,
    pub urgent: Version,
    pub issued: Timestamp,
    pub position: u64,
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    pub retires: bool,
}

impl From<Mark> for history::Mark {
    fn from(Mark { version, decision, urgent, issued, position, sha256, retires }: Mark) -> Self {
        let rank = Rank { version, decision, urgent, content: (std::array::from_fn(|place| sha256[place]), retires) };
        Self { rank, issued, position, lineage: Lineage::default() }
    }
}

impl From<State> for state::State {
    fn from(mut old: State) -> Self {
        // Each restore gets its number as its id, so that replicas which are read apart agree.
        let up_to = |era: u64| (1..=era.min(1 << 16)).collect();
        let rotated = up_to(if old.memory.doubt == "none" { old.memory.era } else { 0 });
        let mut restores = Restores { found: up_to(old.memory.era), rotated, ..Restores::default() };
        let mut classes = BTreeMap::<_, state::Class>::new();
        for (class, version) in old.suspects {
            if old.heard.get(&class).is_none_or(|heard| heard.mark.version != version) {
                let mark = Mark { version, decision: version, ..Mark::default() };
                classes.entry(class).or_default().history.add(mark.into(), Source::Stranger);
            }
        }
        for (class, Heard { mark, source }) in std::mem::take(&mut old.heard) {
            classes.entry(class).or_default().history.add(mark.into(), source);
        }
        for (class, Entry { release, era, files }) in old.entries {
            let Ok(body) = ReleaseBody::unverified(&release.0) else { continue };
            restores.published.extend(era.filter(|era| *era > 0).map(|era| (class.clone(), up_to(era))));
            classes.entry(class).or_default().add(state::Entry { mark: (&body).into(), release, files }, Source::Log);
        }
        let State { generation, mtu, roots, heartbeat, log, moved_to, .. } = old;
        Self { generation, mtu, roots, heartbeat, restores, classes, log, moved_to, ..Self::default() }
    }
}
