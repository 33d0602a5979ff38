//! Where a device keeps its state, and the settings that it was last started with.
//!
//! `status`, `export` and `import` act for a stopped daemon, so they must know its floor, classes
//! and cap without being told again. A guess would evict or activate the wrong bundles.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use driftcast_core::ClassName;
use driftcast_core::node::Config;
use driftcast_issuer::Issuer;
use driftcast_store::{Inspection, Paths, RealDisk, StoreError, Summed, inspect};
use serde::{Deserialize, Serialize};

use super::{DEFAULT_STORAGE_CAP_MB, Keep};
use crate::files;

const MAX_SETTINGS_BYTES: u64 = 64_000;

/// Where a device keeps its state.
#[derive(Clone, Debug, Args)]
pub struct Place {
    /// The device's data directory
    pub data: PathBuf,

    /// Where the floor of versions is kept; best on other storage [default: as last given, or DATA.floor]
    #[arg(long, value_name = "DIR")]
    pub floor: Option<PathBuf>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Settings {
    /// `None` for the default, which follows the data directory if that is moved.
    floor: Option<PathBuf>,
    classes: Vec<ClassName>,
    storage_cap_mb: u64,
}

/// Whether `dir` has the file that marks a device's data, intact or not.
pub fn has_marker(dir: &Path) -> bool {
    dir.join("format").is_file()
}

impl Keep {
    pub fn config(&self) -> Config {
        let classes = (!self.class.is_empty()).then(|| self.class.iter().cloned().collect());
        Config { classes, storage_cap_bytes: self.storage_cap_mb.saturating_mul(1_000_000), ..Config::default() }
    }
}

impl Place {
    /// Refuses settings of a newer format, which may name another floor. All that opens the store starts here.
    pub fn paths(&self) -> Result<Paths> {
        let data = self.data.display();
        ensure!(!self.data.is_file(), "{data} is a file; give the device's data directory");
        // Each has a `settings.json`, and the device's would replace the issuer's.
        ensure!(
            Issuer::open(Arc::new(RealDisk), &self.data).is_err(),
            "{data} is an issuer's directory; use `driftcast issuer` on it, and give a device a directory of its own"
        );
        self.parse_settings()?;
        let beside = Paths::beside(&self.data);
        Ok(Paths { floor: self.chosen_floor().unwrap_or(beside.floor), data: beside.data })
    }

    /// A device replaces `settings.json`, and deletes whatever in `active/` the issuer did not sign.
    pub fn refuse_other_programs_files(&self) -> Result<()> {
        let paths = self.paths()?;
        // A device that has lost both its marker and its floor must still start.
        let has_device_layout = ["staged", "cache"].iter().all(|dir| self.data.join(dir).is_dir());
        let is_new = !has_marker(&self.data)
            && !has_device_layout
            && self.recall().is_none()
            && matches!(inspect(&RealDisk, &paths), Err(StoreError::NoDevice { .. }));
        let has_settings = self.settings_path().exists();
        let has_active = self.data.join("active").read_dir().is_ok_and(|mut entries| entries.next().is_some());
        ensure!(
            !is_new || !(has_settings || has_active),
            "{} holds no device, and a device would replace its settings.json or empty its active/; \
             give a new directory, or move those away",
            self.data.display()
        );
        Ok(())
    }

    /// The configuration that the daemon last ran with, or the default if that is not known.
    pub fn last_config(&self) -> Config {
        let last = self.recall().map(|last| (last.classes, last.storage_cap_mb));
        let (class, storage_cap_mb) = last.unwrap_or((Vec::new(), DEFAULT_STORAGE_CAP_MB));
        Keep { class, storage_cap_mb }.config()
    }

    /// For a command that changes the store, and so must not fall back on the default.
    pub fn refuse_damaged_settings(&self) -> Result<()> {
        let path = self.settings_path();
        ensure!(
            self.recall().is_some() || !path.exists(),
            "{} is damaged; start the daemon, or run `driftcast device init` again with this device's flags",
            path.display()
        );
        Ok(())
    }

    /// What the disk holds, read without a lock. Every active bundle is hashed.
    pub fn inspect(&self) -> Result<Inspection> {
        Ok(inspect(&RealDisk, &self.paths()?)?)
    }

    pub fn remember(&self, keep: &Keep) -> Result<()> {
        let (path, floor) = (self.settings_path(), self.chosen_floor().map(std::path::absolute).transpose()?);
        let settings = Settings { floor, classes: keep.class.clone(), storage_cap_mb: keep.storage_cap_mb };
        let saved = Summed::new(settings);
        if self.read_settings().as_ref() == Some(&saved) {
            return Ok(());
        }
        files::write(&path, serde_json::to_vec_pretty(&saved)?)
    }

    fn chosen_floor(&self) -> Option<PathBuf> {
        // Damage elsewhere in the file must not part the device from its floor.
        let salvaged = || self.read_settings()?.unchecked().floor.filter(|floor| floor.is_dir());
        self.floor.clone().or_else(|| self.recall().map_or_else(salvaged, |last| last.floor))
    }

    /// A missing or damaged file is written again at the next start.
    fn recall(&self) -> Option<Settings> {
        self.read_settings()?.intact()
    }

    fn read_settings(&self) -> Option<Summed<Settings>> {
        self.parse_settings().ok()?
    }

    fn parse_settings(&self) -> Result<Option<Summed<Settings>>> {
        let path = self.settings_path();
        Ok(Summed::parse(&files::read(&path, MAX_SETTINGS_BYTES).unwrap_or_default(), &path)?)
    }

    fn settings_path(&self) -> PathBuf {
        self.data.join("settings.json")
    }
}
