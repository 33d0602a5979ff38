//! The settings that decide what may become active, as `import` takes them from its `--config` file.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use driftcast_core::ClassName;
use driftcast_core::node::{ClassState, ImportReport, Profile, Status};
use driftcast_core::parcel::OpenParcel;
use driftcast_core::statement::TrustFile;
use rustix::fs::{MemfdFlags, memfd_create};

use super::carry::PATIENCE;
use super::place::{last_config, refuse_damaged_settings};
use super::{DeviceDir, Keep};
use crate::config::Rereader;
use crate::daemon::control::{self, Request};
use crate::daemon::settings::{self, Saved};
use crate::files;
use crate::services::checks::CheckArgs;

/// The flags of `run` that [`Terms`] come from.
#[derive(Args)]
struct Flags {
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,

    #[command(flatten)]
    keep: Keep,

    #[command(flatten)]
    checks: CheckArgs,
}

#[derive(Clone)]
pub struct Terms {
    pub config: Profile,
    pub checks: CheckArgs,
    pub trust: Option<TrustFile>,
}

impl Terms {
    /// Those that a daemon would have if it were started with this file.
    pub fn read(rereader: Rereader, file: &Path) -> Result<Self> {
        let Flags { trust, keep, checks } = rereader.read_others("device", file)?;
        checks.validate(&keep.class)?;
        Ok(Self { config: keep.config(), checks, trust: trust.as_deref().map(files::read_trust_file).transpose()? })
    }

    /// Those that the device was last given.
    pub fn recall(data: &Path) -> Result<Self> {
        refuse_damaged_settings(data)?;
        ensure!(
            !settings::hosts_check_path(data).exists(),
            "this device's daemon runs inside a program that checks each bundle itself; nothing was changed. Import while \
             that program runs, or give --config with the checks to run instead"
        );
        Ok(Self { config: last_config(data), checks: CheckArgs::recall(data)?, trust: None })
    }

    /// Whether the daemon takes these classes. Without its settings, only those in its `status` can be compared.
    fn has_classes_of_daemon(&self, data: &Path, status: &Status) -> Result<bool> {
        let named = &self.config.classes;
        if let Saved::Intact(own) = settings::read(data)? {
            return Ok(*named == own.config().classes);
        }
        let takes = |name: &ClassName| named.as_ref().is_none_or(|named| name.is_among(named));
        Ok(named.iter().flatten().all(|name| status.classes.contains_key(name))
            && status.classes.iter().all(|(name, class)| takes(name) == (class.state != ClassState::Relaying)))
    }

    /// Fails if the running daemon could activate what these terms rule out. It goes by its own settings, but is
    /// given the roots that it lacks.
    pub fn require_of_daemon(&self, place: &DeviceDir) -> Result<()> {
        let (checks, status) = (CheckArgs::recall(&place.data)?, super::report(place)?.status);
        let changed = crate::services::changed([
            ("class", self.has_classes_of_daemon(&place.data, &status)?),
            ("group", self.config.groups == status.groups),
            ("check", self.checks.is_within(&checks)),
        ]);
        ensure!(
            changed.is_empty(),
            "the running daemon differs from the config in {changed}; nothing was changed. Reload the daemon, or give \
             DATA instead of --config to go by the daemon's settings"
        );
        let Some(file) = self.trust.as_ref().filter(|file| file.trust.epoch() > status.epoch) else { return Ok(()) };
        let statements = file.trust.roots()[status.epoch as usize..].to_vec();
        // In memory, since the disk may be full.
        let mut roots = File::from(memfd_create("roots", MemfdFlags::CLOEXEC)?);
        OpenParcel { statements, payloads: Vec::new() }.write(&mut roots)?;
        let Some(answer) = control::open(&place.data, Request::Import, Some(&roots), PATIENCE)? else { return Ok(()) };
        let ImportReport { refused, .. } = serde_json::from_reader(answer)?;
        ensure!(refused.is_empty(), "the daemon refuses the roots of the config's trust file: {}", refused.join("; "));
        Ok(())
    }
}
