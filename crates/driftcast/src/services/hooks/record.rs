//! What each hook last did, kept in `DATA/hooks/CLASS` for the next start and for `device status`.
//!
//! Records are not synced: one that is lost, old or damaged puts its hook in doubt, and makes it run again.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use driftcast_core::{ClassName, Version};
use driftcast_store::Summed;
use driftcast_store::disk::if_present;
use serde::{Deserialize, Serialize};

use crate::daemon::{HookRecord, HookState};
use crate::files;
use crate::services::program::Program;

/// Lists the hooks that the daemon was last given, so that a record which is missing is noticed.
const LIST_NAME: &str = "hooks.json";

#[derive(PartialEq, Serialize, Deserialize)]
struct List {
    hooks: Vec<Program>,
}

impl HookRecord {
    fn new(command: Vec<String>, version: Version, file: String) -> Self {
        Self { command, version, file, state: HookState::Started, failures: 0, error: None, dir: None }
    }

    /// The record for a run on `file`, given the same command's `last` one. Only a success ends a failure, so a hook
    /// that always hangs is seen to fail however often new versions or restarts cut it short.
    pub(super) fn following(last: Option<Self>, hook: &Program, version: Version, file: &str) -> Self {
        let fresh = Self { dir: hook.dir.clone(), ..Self::new(hook.words.clone(), version, file.into()) };
        let doubted = |why: &str| Self { error: Some(why.into()), ..fresh.clone() };
        match last {
            None => doubted("it has not succeeded yet"),
            Some(last) if last.state == HookState::Started => doubted("its last run was cut short"),
            Some(last) if (last.version, &*last.file) == (version, file) => last,
            Some(last) if last.state == HookState::Failed => Self { state: last.state, error: last.error, ..fresh },
            Some(_) => fresh,
        }
    }

    /// Stands in for a record that cannot be believed. That may have told of a failure, so this does.
    fn unknown(why: String) -> Self {
        Self { state: HookState::Failed, error: Some(why), ..Self::new(Vec::new(), Version::NONE, String::new()) }
    }
}

fn folder(data: &Path) -> PathBuf {
    data.join("hooks")
}

/// The file behind a hook's [`super::turn`].
pub(super) fn lock_path(data: &Path, class: &ClassName) -> PathBuf {
    folder(data).join(format!("{class}@lock"))
}

/// The classes whose hooks have run.
pub fn recorded_classes(data: &Path) -> impl Iterator<Item = ClassName> {
    files::classes_in(&folder(data))
}

pub(super) fn read(data: &Path, class: &ClassName) -> Option<HookRecord> {
    parse(data, class).unwrap_or_else(|newer| Some(HookRecord::unknown(newer.to_string())))
}

/// Refuses records of a newer format, before any is replaced or removed.
pub fn check_formats(data: &Path) -> Result<()> {
    recorded_classes(data).try_for_each(|class| parse(data, &class).map(drop))
}

fn parse(data: &Path, class: &ClassName) -> Result<Option<HookRecord>> {
    let path = folder(data).join(class.as_str());
    let json = match if_present(fs::read(&path)) {
        Ok(Some(json)) => json,
        Ok(None) => return Ok(None),
        Err(error) => return Ok(Some(HookRecord::unknown(format!("its record cannot be read: {error}")))),
    };
    let damaged = || HookRecord::unknown("its record is damaged; the daemon's next start runs it again".into());
    Ok(Some(Summed::parse(&json, &path)?.and_then(Summed::intact).unwrap_or_else(damaged)))
}

/// What the disk says of each hook.
pub fn read_all(data: &Path) -> BTreeMap<ClassName, HookRecord> {
    let Some(List { hooks }) = read_list(data) else {
        return recorded_classes(data).filter_map(|class| read(data, &class).map(|record| (class, record))).collect();
    };
    hooks.iter().map(|hook| (hook.class.clone(), shown(data, hook))).collect()
}

/// The record of this very command.
pub(super) fn last(data: &Path, hook: &Program) -> Option<HookRecord> {
    read(data, &hook.class).filter(|record| record.command == hook.words && record.dir == hook.dir)
}

/// As [`last`], or else a record that says why there is none. One that does not say where it ran stands until the next run.
pub(super) fn shown(data: &Path, hook: &Program) -> HookRecord {
    let is_its = |record: &HookRecord| record.command == hook.words && (record.dir.is_none() || record.dir == hook.dir);
    let known = read(data, &hook.class).filter(|record| record.command.is_empty() || is_its(record));
    known.unwrap_or_else(|| HookRecord::following(None, hook, Version::NONE, ""))
}

fn read_list(data: &Path) -> Option<List> {
    let path = data.join(LIST_NAME);
    Summed::parse(&fs::read(&path).ok()?, &path).ok()??.intact()
}

pub fn list_path(data: &Path) -> PathBuf {
    data.join(LIST_NAME)
}

pub(super) fn write_list(data: &Path, hooks: &[Program]) -> Result<()> {
    let (path, list) = (list_path(data), List { hooks: hooks.to_vec() });
    if read_list(data).as_ref() == Some(&list) || (hooks.is_empty() && !path.exists()) {
        return Ok(());
    }
    files::write(&path, serde_json::to_vec_pretty(&Summed::new(list))?)
}

/// A full disk must not keep a hook from running, so a failure is only logged.
pub(super) fn write(data: &Path, class: &ClassName, record: &HookRecord) {
    let folder = folder(data);
    // No class starts with a dot.
    let draft = folder.join(format!(".{class}"));
    let written = fs::create_dir_all(&folder)
        .and_then(|()| fs::write(&draft, serde_json::to_vec(&Summed::new(record))?))
        .and_then(|()| fs::rename(&draft, folder.join(class.as_str())));
    if let Err(error) = written {
        tracing::warn!("cannot record the hook of {class} in {}: {error}", folder.display());
        // The last record may tell of a success.
        let _ = fs::remove_file(folder.join(class.as_str()));
    }
}

pub(super) fn retain(data: &Path, keep: impl Fn(&ClassName) -> bool) {
    for class in recorded_classes(data).filter(|class| !keep(class)) {
        let _ = fs::remove_file(folder(data).join(class.as_str()));
    }
}
