//! The file of a proposed release, which goes away by mail, on a stick or through a shared folder, and comes back.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftcast_issuer::approval::{MAX_PROPOSAL_FILE_BYTES, ReleaseProposal, lock_file};

use crate::files;

/// Notices of changes do not come from a network's file system, or from one that is mounted later.
const POLL: Duration = Duration::from_millis(100);

/// A file's inode, its length, and when it was last changed.
type Stamp = (u64, u64, i64, i64);

pub struct ProposalFile<'a> {
    pub path: &'a Path,
    last_read: Option<Stamp>,
}

impl<'a> ProposalFile<'a> {
    pub fn at(path: &'a Path) -> Self {
        Self { path, last_read: None }
    }

    pub fn read(&mut self) -> Result<ReleaseProposal> {
        self.last_read = self.stamp();
        let text = files::read_large_text(self.path, MAX_PROPOSAL_FILE_BYTES);
        self.named(text.and_then(|text| Ok(ReleaseProposal::from_text(&text)?)))
    }

    /// Reads the file again, and fails unless it is still a copy of `proposal`.
    pub fn read_copy_of(&mut self, proposal: &ReleaseProposal) -> Result<ReleaseProposal> {
        let copy = self.read()?;
        ensure!(copy.is_like(proposal), "{} is now another proposal", self.path.display());
        Ok(copy)
    }

    /// Waits until another copy of `proposal` has taken the file's place.
    pub fn next_copy_of(&mut self, proposal: &ReleaseProposal) -> ReleaseProposal {
        loop {
            if let Some(copy) = self.poll().then(|| self.awaited_copy_of(proposal)).flatten() {
                return copy;
            }
        }
    }

    /// As [`Self::read_copy_of`], for a command that waits. Half a file, or the wrong one, is passed over.
    pub fn awaited_copy_of(&mut self, proposal: &ReleaseProposal) -> Option<ReleaseProposal> {
        self.read_copy_of(proposal).inspect_err(|error| eprintln!("warning: {error:#}; still waiting")).ok()
    }

    /// Waits a moment, and says whether the file has changed since it was read, and is at rest.
    pub fn poll(&self) -> bool {
        let before = self.stamp();
        std::thread::sleep(POLL);
        before.is_some() && before != self.last_read && before == self.stamp()
    }

    /// As [`Self::write`], unless a slip in the name would replace something other than an earlier proposal.
    pub fn create(&mut self, proposal: &ReleaseProposal) -> Result<()> {
        let _lock = lock_file(self.path).with_context(|| format!("cannot write {}", self.path.display()))?;
        let is_free = !self.path.exists() || self.read().is_ok();
        ensure!(
            is_free,
            "{} exists and is not an earlier proposal; give another name, or remove it",
            self.path.display()
        );
        self.write(proposal)
    }

    /// The caller has held the file's lock since it read it.
    pub fn write(&self, proposal: &ReleaseProposal) -> Result<()> {
        files::write(self.path, proposal.to_text().into())
    }

    /// Says which file an error is about.
    pub fn named<T>(&self, outcome: Result<T, impl Into<anyhow::Error>>) -> Result<T> {
        outcome.map_err(Into::into).with_context(|| format!("proposal {}", self.path.display()))
    }

    fn stamp(&self) -> Option<Stamp> {
        self.path.metadata().ok().map(|found| (found.ino(), found.len(), found.ctime(), found.ctime_nsec()))
    }
}
