//! Telling a device's directory, or what is left of one, from another program's.
//!
//! A device replaces `settings.json`, and deletes whatever it does not know in `active/`, `staged/` and `hooks/`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use driftcast_store::sealed::{self, Sealed};
use driftcast_store::{Paths, RealDisk};

use super::place::{has_entries, has_floor};
use crate::daemon::settings::{self, Saved};

/// What a device may have made before its store.
const EARLY_NAMES: [&str; 2] = ["budgets", "lock"];
const OTHER_NAMES: [&str; 20] = [
    "active",
    "cache",
    "checks",
    "control.sock",
    "draw",
    "floor-mount",
    "floor-storage",
    "format",
    "guests",
    "home",
    "hooks",
    "hooks.json",
    "hosts-check",
    "opa",
    "owner.sock",
    "risks",
    "roots",
    "settings.json",
    "staged",
    "stand-in",
];

/// `named` are the files that the command was given, which may lie in the directory.
pub fn refuse(paths: &Paths, named: &[Option<&Path>]) -> Result<()> {
    let data = &paths.data;
    let is_sealed =
        |name| Ok::<_, anyhow::Error>(matches!(sealed::read(&RealDisk, &data.join(name))?, Sealed::Intact(_)));
    if is_sealed("format")? || is_sealed("roots")? || matches!(settings::read(data)?, Saved::Intact(_)) {
        return Ok(());
    }
    let work_dirs = ["staged", "cache"].map(|name| data.join(name));
    // A device that has lost both its marker and its floor must still start.
    let has_run = work_dirs.iter().all(|dir| dir.is_dir()) || has_floor(paths);
    let named: Vec<_> = named.iter().flatten().filter_map(|file| file.canonicalize().ok()).collect();
    let is_harmless = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let is_named = |dir: PathBuf| named.iter().any(|file| file.starts_with(&dir));
        match name.trim_end_matches(".tmp") {
            "lost+found" => true,
            name if EARLY_NAMES.contains(&name) => true,
            name if OTHER_NAMES.contains(&name) => has_run || path.is_dir() && !has_entries(path),
            name => has_run && name.starts_with(crate::files::TEMP_PREFIX) || path.canonicalize().is_ok_and(is_named),
        }
    };
    let work_files = work_dirs.iter().flat_map(|dir| entries(dir)).filter(|path| !paths.is_work_file(path));
    if let Some(path) = entries(data).filter(|path| !is_harmless(path)).chain(work_files).next() {
        bail!(
            "{} holds no device, and {} is another program's; give a new directory, or move such files away",
            data.display(),
            path.display()
        );
    }
    Ok(())
}

fn entries(dir: &Path) -> impl Iterator<Item = PathBuf> {
    dir.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}
