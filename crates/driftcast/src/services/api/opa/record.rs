//! What a device remembers of OPA's requests for one class, in `DATA/opa/CLASS@seen`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use driftcast_archive::opa::MAX_DATA_NAMES;
use driftcast_core::ClassName;
use driftcast_core::statement::OpaClass;
use driftcast_store::disk::if_present;
use serde::{Deserialize, Serialize};

use crate::daemon::OpaFault;
use crate::files;

const ENDING: &str = "@seen";
/// The files that release 3f2bd40 kept instead: what the bundles claimed, that OPA has not unloaded a retired one, that it
/// may have the data of one without roots, and the keys of that data.
const EARLIER_ENDINGS: [&str; 4] = ["", "@loaded", "@unswept", "@keys"];

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The ETag of the bundle that OPA last showed it had, or an empty one if it has none that is wanted.
    pub holds: Option<String>,
    /// Whether any bundle of the class is known to have named roots.
    pub had_roots: bool,
    /// Whether any is known to have named none.
    pub had_no_roots: bool,
    pub rootless_data: RootlessData,
    /// The ETag of the last bundle that OPA was given, until it shows what it has. It may have loaded that one, or kept
    /// the one that it [held](Self::holds).
    #[serde(default)]
    pub given: Option<String>,
    /// The ETag of the last bundle without roots that OPA loaded. An OPA that shows it has no data but the class's.
    pub rootless_tag: Option<String>,
    /// A record of 0.2.0 does not have them.
    #[serde(default = "DataNames::unknown")]
    pub data_names: DataNames,
}

/// The names directly under `data` of all the bundles without roots that OPA was given, unless some are not known.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct DataNames(pub Option<BTreeSet<String>>);

impl Default for DataNames {
    fn default() -> Self {
        Self(Some(BTreeSet::new()))
    }
}

impl DataNames {
    fn unknown() -> Self {
        Self(None)
    }

    pub fn add(&mut self, names: Option<BTreeSet<String>>) {
        self.0 = self.0.take().zip(names).map(|(old, new)| &old | &new).filter(|all| all.len() <= MAX_DATA_NAMES);
    }
}

/// Whether OPA has the data of a bundle without roots, which it drops only for another such bundle or when it restarts.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RootlessData {
    /// OPA has run for longer than this record.
    #[default]
    Unknown,
    /// It has such a bundle. If it persists that, a restart changes nothing.
    Loaded,
    /// It has since loaded a bundle with roots, and kept the data beside that.
    LeftOver,
    Gone,
}

impl Record {
    pub fn learn(&mut self, kinds: &OpaClass) {
        self.had_roots |= kinds.has_roots || kinds.is_mixed;
        self.had_no_roots |= !kinds.has_roots || kinds.is_mixed;
    }

    pub fn never_had_roots(&self) -> bool {
        self.had_no_roots && !self.had_roots
    }

    pub fn is_behind(&self, wanted_tag: &str) -> bool {
        self.holds.iter().chain(&self.given).any(|tag| tag != wanted_tag)
    }

    pub fn fault(&self, is_behind: bool) -> Option<OpaFault> {
        let has_leftovers = self.rootless_data == RootlessData::LeftOver;
        is_behind.then_some(OpaFault::Behind).or(has_leftovers.then_some(OpaFault::Leftovers))
    }

    pub fn save(&self, data: &Path, class: &ClassName) -> Result<()> {
        fs::create_dir_all(folder(data))?;
        files::write(&path(data, class, ENDING), serde_json::to_vec(self)?)?;
        Ok(EARLIER_ENDINGS.iter().try_for_each(|it| if_present(fs::remove_file(path(data, class, it))).map(drop))?)
    }

    /// A record that is there and cannot be read counts as one of an OPA that is behind.
    fn read(data: &Path, class: &ClassName) -> Self {
        let parse = |json: Vec<u8>| serde_json::from_slice(&json).ok();
        match if_present(fs::read(path(data, class, ENDING))) {
            Ok(None) => Self::read_earlier(data, class),
            found => {
                let behind = Self { holds: Some(String::new()), data_names: DataNames::unknown(), ..Self::default() };
                found.ok().flatten().and_then(parse).unwrap_or(behind)
            }
        }
    }

    /// Those files do not say whether a class that has had a bundle without roots has had any with roots too.
    fn read_earlier(data: &Path, class: &ClassName) -> Self {
        let [claims, loaded, unswept, _] = EARLIER_ENDINGS.map(|ending| fs::read(path(data, class, ending)).ok());
        let rootless_data = match (&claims, unswept) {
            (_, Some(_)) => RootlessData::Loaded,
            (Some(claims), None) if claims.is_empty() => RootlessData::Gone,
            _ => RootlessData::Unknown,
        };
        let had_roots = claims.is_some_and(|claims| claims == b"roots\n");
        let holds = loaded.map(|_| String::new());
        Self { holds, had_roots, rootless_data, data_names: DataNames::unknown(), ..Self::default() }
    }
}

/// The records of all the classes that OPA has asked for.
pub fn read_all(data: &Path) -> BTreeMap<ClassName, Record> {
    let entries = fs::read_dir(folder(data)).into_iter().flatten().flatten();
    let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
    let names = names.filter(|name| !name.starts_with(files::TEMP_PREFIX));
    let classes = names.filter_map(|name| name.split('@').next()?.parse::<ClassName>().ok());
    classes.map(|class| (class.clone(), Record::read(data, &class))).collect()
}

fn folder(data: &Path) -> PathBuf {
    data.join("opa")
}

fn path(data: &Path, class: &ClassName, ending: &str) -> PathBuf {
    folder(data).join(format!("{class}{ending}"))
}
