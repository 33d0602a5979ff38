//! Remembers the job that the daemon died in, if that job took much of the memory.
//!
//! A failed allocation and the kernel's OOM killer both end the process without warning. So a file in `DATA/risks/`
//! names each such job while it runs, and the next start has the node do that release in little memory.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use driftcast_core::node::{Done, Job};
use driftcast_core::storage::Storage;
use driftcast_core::{ClassName, Version};
use driftcast_store::locked;

#[derive(Clone)]
pub struct Risks {
    folder: PathBuf,
    /// The boot and the limit. A power cut says nothing about the memory, and another limit deserves another try.
    setting: String,
    /// The files of the jobs that are running.
    running: Arc<Mutex<Vec<PathBuf>>>,
}

impl Risks {
    pub fn new(data: &Path, limit_bytes: u64) -> Self {
        let boot = crate::host::clock::this_boot().id.unwrap_or_default();
        Self { folder: data.join("risks"), setting: format!("{boot} {limit_bytes}"), running: Arc::default() }
    }

    /// The releases whose jobs never ended. Each class keeps only its last.
    pub fn fatal(&self) -> Vec<(ClassName, Version)> {
        let read = |entry: fs::DirEntry| {
            let text = fs::read_to_string(entry.path()).ok()?;
            let (class, version) = text.strip_prefix(&self.setting)?.strip_prefix(' ')?.split_once(' ')?;
            Some((class.parse().ok()?, Version(version.parse().ok()?)))
        };
        fs::read_dir(&self.folder).into_iter().flatten().flatten().filter_map(read).collect()
    }

    /// Runs a job. Its file needs no sync, having only to outlast the process. A full disk leaves the job unguarded.
    pub fn run(&self, job: Job, storage: &dyn Storage) -> Done {
        let Some((class, version)) = job.memory_risk() else { return job.run_until_cancelled(storage) };
        let path = self.folder.join(format!("{class}@{:?}", job.kind()));
        let _ = fs::create_dir(&self.folder);
        let _ = fs::write(&path, format!("{} {class} {version}", self.setting));
        locked(&self.running).push(path.clone());
        let done = job.run_until_cancelled(storage);
        self.forget(|other| *other == path);
        done
    }

    /// Removes the files of some of the jobs that are running.
    pub fn forget(&self, is_over: impl Fn(&PathBuf) -> bool) {
        locked(&self.running).extract_if(.., |path| is_over(path)).for_each(|path| drop(fs::remove_file(path)));
    }
}
