//! The file of a proposed release, which goes away by mail, on a stick or through a shared folder, and comes back.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftcast_issuer::approval::{MAX_PROPOSAL_FILE_BYTES, ReleaseProposal};

use crate::files;

/// Notices of changes do not come from a network's file system, or from one that is mounted later.
const POLL: Duration = Duration::from_millis(100);

/// A file's inode, its length, and when it was last changed.
type Stamp = (u64, u64, i64, i64);

pub struct ProposalFile<'a> {
    path: &'a Path,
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

    /// Waits until another copy of `proposal` has taken the file's place. Half a file, or the wrong one, is passed over.
    pub fn next_copy_of(&mut self, proposal: &ReleaseProposal) -> ReleaseProposal {
        loop {
            let before = self.stamp();
            std::thread::sleep(POLL);
            if before.is_some() && before != self.last_read && before == self.stamp() {
                match self.read() {
                    Ok(copy) if copy.is_like(proposal) => return copy,
                    Ok(_) => eprintln!("warning: {} is now another proposal; still waiting", self.path.display()),
                    Err(error) => eprintln!("warning: {error:#}; still waiting"),
                }
            }
        }
    }

    /// As [`Self::write`], unless a slip in the name would replace something other than an earlier proposal.
    pub fn create(&mut self, proposal: &ReleaseProposal) -> Result<()> {
        let is_free = !self.path.exists() || self.read().is_ok();
        ensure!(
            is_free,
            "{} exists and is not an earlier proposal; give another name, or remove it",
            self.path.display()
        );
        self.write(proposal)
    }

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
