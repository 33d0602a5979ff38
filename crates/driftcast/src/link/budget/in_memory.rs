//! A copy of a budget's file under `/run`. Until the next boot, it keeps the spending that a damaged or read-only disk loses.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use driftcast_core::budget::Saved;
use driftcast_core::sha256;
use driftcast_store::Summed;
use serde::{Deserialize, Serialize};

use super::file::MAX_FILE_BYTES;
use crate::files;

pub struct InMemory(PathBuf);

#[derive(Serialize, Deserialize)]
struct Record {
    meter: Saved,
    /// Whether the budget's file has the same.
    is_on_disk: bool,
}

impl InMemory {
    /// The copy of the budget's `file`. systemd gives a service the first of these directories, and a user the second.
    pub fn of(file: &Path) -> Self {
        let given = ["RUNTIME_DIRECTORY", "XDG_RUNTIME_DIR"].into_iter().filter_map(std::env::var_os);
        let dir = given.filter_map(|dirs| std::env::split_paths(&dirs).next()).find(|dir| dir.is_absolute());
        let name = sha256(std::path::absolute(file).as_deref().unwrap_or(file).as_os_str().as_bytes());
        Self(dir.unwrap_or_else(|| "/run".into()).join("driftcast-budgets").join(hex::encode(&name[..8])))
    }

    /// The state to start from, given what the file holds. A file that was written stands even if it has been removed
    /// since, because that is how an operator refills a budget.
    pub fn stand_in_for(&self, on_disk: Option<Saved>, boot_id: Option<u64>) -> Option<Saved> {
        let read = || Summed::<Record>::parse(&files::read(&self.0, MAX_FILE_BYTES).ok()?, &self.0).ok()??.intact();
        let is_needed = |copy: &Record| copy.meter.boot_id == boot_id && (on_disk.is_none() || !copy.is_on_disk);
        read().filter(is_needed).map(|copy| copy.meter).or(on_disk)
    }

    /// A daemon that has no such directory goes by the file alone.
    pub fn write(&self, meter: &Saved, is_on_disk: bool) {
        let (draft, record) = (self.0.with_extension("tmp"), Summed::new(Record { meter: meter.clone(), is_on_disk }));
        let _ = std::fs::create_dir_all(driftcast_store::disk::parent(&self.0))
            .and_then(|()| std::fs::write(&draft, serde_json::to_vec(&record)?))
            .and_then(|()| std::fs::rename(&draft, &self.0))
            .or_else(|_| std::fs::remove_file(&self.0));
    }
}
