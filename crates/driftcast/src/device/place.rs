//! Where a device keeps its state.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::Args;
use driftcast_core::node::{Config, Profile};
use driftcast_store::{Inspection, Paths, RealDisk, inspect, inspect_running};

use super::{DEFAULT_STORAGE_CAP_MB, Keep, foreign};
use crate::daemon::settings::{self, Saved};

/// Where a device keeps its state.
#[derive(Clone, Debug, Args)]
pub struct DeviceDir {
    /// The device's data directory
    pub data: PathBuf,

    /// Where the floor of versions is kept; best on other storage [default: as last given, or DATA.floor]
    #[arg(long, value_name = "DIR")]
    pub floor: Option<PathBuf>,

    #[arg(from_global)]
    pub config: Option<PathBuf>,
}

/// Whether `dir` has the file that marks a device's data, intact or not.
pub fn has_marker(dir: &Path) -> bool {
    dir.join("format").is_file()
}

pub fn has_entries(dir: &Path) -> bool {
    dir.read_dir().is_ok_and(|mut entries| entries.next().is_some())
}

/// Whether there is a copy of a floor, intact or not.
pub fn has_floor(paths: &Paths) -> bool {
    paths.floor_copies().iter().any(|copy| copy.exists())
}

impl Keep {
    pub fn config(&self) -> Profile {
        let classes = (!self.class.is_empty()).then(|| self.class.iter().cloned().collect());
        let config =
            Config { classes, storage_cap_bytes: self.storage_cap_mb.saturating_mul(1_000_000), ..Config::default() };
        Profile { groups: self.group.iter().cloned().collect(), ..config.into() }
    }
}

impl DeviceDir {
    /// Refuses settings of a newer format, which may name another floor. All that opens the store starts here.
    pub fn paths(&self) -> Result<Paths> {
        let data = self.data.display();
        ensure!(!self.data.is_file(), "{data} is a file; give the device's data directory");
        // Each has a `settings.json`, and the device's would replace the issuer's.
        ensure!(
            !settings::are_an_issuers(&self.data),
            "{data} is an issuer's directory; use `driftcast issuer` on it, and give a device a directory of its own"
        );
        let saved = match settings::read(&self.data)? {
            Saved::Missing => None,
            Saved::Intact(last) => last.floor,
            // Damage elsewhere in the file must not part the device from its floor.
            Saved::Damaged(floor) => floor.filter(|floor| floor.is_dir()),
        };
        let beside = Paths::beside(&self.data);
        Ok(Paths { floor: self.floor.clone().or(saved).unwrap_or(beside.floor), data: beside.data })
    }

    /// [`Self::paths`] for `init` and `run`, which take the directory over, and withdraw what the floor does not vouch for.
    pub fn paths_to_claim(&self, trust_file: &Path) -> Result<Paths> {
        let paths = self.paths()?;
        paths.refuse_overlap()?;
        foreign::refuse(&paths, &[Some(trust_file), self.config.as_deref()])?;
        if matches!(settings::read(&self.data)?, Saved::Damaged(_)) && self.floor.is_none() && !has_floor(&paths) {
            bail!(
                "{} is damaged, and there is no floor in {}; nothing was changed. Give this device's --floor again",
                settings::path(&self.data).display(),
                paths.floor.display()
            );
        }
        Ok(paths)
    }

    /// Whether the caller chose where the floor is. Otherwise whoever can write the settings did.
    pub fn has_chosen(&self, paths: &Paths) -> bool {
        self.floor.is_some() || paths.floor == Paths::beside(&self.data).floor
    }

    /// [`Self::paths`] for `adopt`. The settings of a copy still name the floor of the device that it was copied from.
    pub fn paths_to_adopt(&self) -> Result<Paths> {
        let paths = self.paths()?;
        ensure!(
            self.has_chosen(&paths),
            "{} last had its floor in {}, which may now be another device's; nothing was changed. Give --floor or --config",
            self.data.display(),
            paths.floor.display()
        );
        Ok(paths)
    }

    /// What the disk holds, read without a lock. Every active bundle is hashed.
    pub fn inspect(&self) -> Result<Inspection> {
        Ok(inspect(&RealDisk, &self.paths()?)?)
    }

    /// As [`Self::inspect`], once the daemon has answered.
    pub fn inspect_running(&self) -> Result<Inspection> {
        Ok(inspect_running(&RealDisk, &self.paths()?)?)
    }
}

/// The configuration that the daemon on `data` last ran with, or the default if that is not known.
pub fn last_config(data: &Path) -> Profile {
    match settings::read(data) {
        Ok(Saved::Intact(last)) => last.config(),
        _ => Keep { class: Vec::new(), group: Vec::new(), storage_cap_mb: DEFAULT_STORAGE_CAP_MB }.config(),
    }
}

/// For a command that must not fall back on the default.
pub fn refuse_damaged_settings(data: &Path) -> Result<()> {
    ensure!(
        !matches!(settings::read(data)?, Saved::Damaged(_)),
        "{} is damaged; start the daemon, or run `driftcast device init` again with this device's flags",
        settings::path(data).display()
    );
    Ok(())
}
