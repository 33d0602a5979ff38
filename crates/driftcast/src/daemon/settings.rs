//! The floor, classes, groups and cap that a device was last started with.
//!
//! `status`, `export` and `import` act for a stopped daemon, so they must know these without being told again. A guess
//! would evict or activate the wrong bundles.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use driftcast_core::ClassName;
use driftcast_core::node::{Config, Profile};
use driftcast_core::statement::GroupName;
use driftcast_store::{Paths, Summed};
use serde::{Deserialize, Serialize};

use crate::files;

const MAX_SETTINGS_BYTES: u64 = 64_000;
const MB: u64 = 1_000_000;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// `None` for the default, which follows the data directory if that is moved or copied.
    pub floor: Option<PathBuf>,
    /// Empty for all.
    classes: Vec<ClassName>,
    storage_cap_mb: u64,
    /// Left out, also of the checksum, where the fields above say it all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    exactly: Option<Exactly>,
    /// Left out likewise if there are none.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    groups: BTreeSet<GroupName>,
}

/// What a program that embeds the daemon can ask for, and no flag can.
#[derive(PartialEq, Serialize, Deserialize)]
struct Exactly {
    takes_nothing: bool,
    storage_cap_bytes: u64,
}

/// What a data directory holds of its settings.
pub enum Saved {
    Missing,
    Intact(Settings),
    /// The file is damaged or unreadable. This has the floor that it names, if that much can be made out.
    Damaged(Option<PathBuf>),
}

impl Settings {
    fn new(floor: Option<PathBuf>, config: &Profile) -> Self {
        let takes_nothing = config.classes.as_ref().is_some_and(|classes| classes.is_empty());
        let storage_cap_bytes = config.storage_cap_bytes;
        let is_plain = !takes_nothing && storage_cap_bytes.is_multiple_of(MB);
        Self {
            floor,
            classes: config.classes.iter().flatten().cloned().collect(),
            storage_cap_mb: storage_cap_bytes / MB,
            exactly: (!is_plain).then_some(Exactly { takes_nothing, storage_cap_bytes }),
            groups: config.groups.clone(),
        }
    }

    pub fn config(&self) -> Profile {
        let exactly = self.exactly.as_ref();
        let takes_all = self.classes.is_empty() && !exactly.is_some_and(|exactly| exactly.takes_nothing);
        let config = Config {
            classes: (!takes_all).then(|| self.classes.iter().cloned().collect()),
            storage_cap_bytes: exactly.map_or(self.storage_cap_mb.saturating_mul(MB), |it| it.storage_cap_bytes),
            ..Config::default()
        };
        Profile { groups: self.groups.clone(), ..config.into() }
    }
}

pub fn path(data: &Path) -> PathBuf {
    data.join("settings.json")
}

/// This file exists if the last daemon ran in a program that checks bundles with code of its own.
pub fn hosts_check_path(data: &Path) -> PathBuf {
    data.join("hosts-check")
}

/// Refuses settings of a newer format, which may name another floor.
pub fn read(data: &Path) -> Result<Saved> {
    let path = path(data);
    let json = files::read(&path, MAX_SETTINGS_BYTES).unwrap_or_default();
    let parse = || Summed::<Settings>::parse(&json, &path);
    Ok(match parse()?.and_then(Summed::intact) {
        Some(settings) => Saved::Intact(settings),
        None if !path.exists() => Saved::Missing,
        None => Saved::Damaged(parse()?.and_then(|damaged| damaged.unchecked().floor)),
    })
}

/// Saves them in `dir`, which is `paths.data` by some path. A floor that `is_named` stays where it is although the data
/// moves, even if that is its default place.
pub fn remember(dir: &Path, paths: &Paths, config: &Profile, is_named: bool) -> Result<()> {
    let (default, floor) = (Paths::beside(&paths.data), std::path::absolute(&paths.floor)?);
    let last = match read(dir)? {
        Saved::Intact(last) => Some(last),
        _ => None,
    };
    let was_named = last.as_ref().is_some_and(|last| last.floor.as_ref() == Some(&floor));
    let is_default = !is_named && !was_named && default.floor == paths.floor;
    let settings = Settings::new((!is_default).then_some(floor), config);
    if last.as_ref() != Some(&settings) {
        refuse_foreign(&path(dir))?;
        files::write(&path(dir), serde_json::to_vec_pretty(&Summed::new(settings))?)?;
    }
    if is_default {
        Paths::note_home(dir, &default.data)?;
    }
    Ok(())
}

/// No damage leaves well-formed JSON with none of our names in it.
fn refuse_foreign(path: &Path) -> Result<()> {
    let fields = fields(path);
    let is_ours = fields.is_empty() || ["checksum", "storage_cap_mb"].iter().any(|name| fields.contains_key(*name));
    ensure!(is_ours, "{} is another program's; move it away", path.display());
    Ok(())
}

/// Whether `dir` has an issuer's settings, whose file has the same name as a device's.
pub fn are_an_issuers(dir: &Path) -> bool {
    let fields = fields(&path(dir));
    ["format", "mtu"].iter().all(|name| fields.contains_key(*name))
}

/// It is empty unless the file has a JSON object.
fn fields(path: &Path) -> serde_json::Map<String, serde_json::Value> {
    serde_json::from_str(&files::read_text(path, MAX_SETTINGS_BYTES).unwrap_or_default()).unwrap_or_default()
}
