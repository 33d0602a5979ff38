//! What `approve` does once it has consent. Each change starts from the file as it is then, under its lock.

use std::io::{Write, stdout};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use driftcast_core::Version;
use driftcast_issuer::IssuerError;
use driftcast_issuer::approval::{Diary, Progress, ReleaseProposal, Share, SignedParts, Vote, lock_file};
use driftcast_issuer::keys::Key;
use driftcast_store::{Lock, RealDisk};

use super::proposal_file::ProposalFile;
use super::review::next_step;
use crate::issuer::{entropy, now};

/// How long a synced folder is given to bring a rival's copy. A file that left by mail may never come back.
const SYNC_WAIT: Duration = Duration::from_secs(20);

pub struct Signing<'a> {
    pub file: ProposalFile<'a>,
    pub key_file: &'a Path,
    pub share: Share,
    pub abandoned: Vec<Version>,
}

impl Signing<'_> {
    /// Takes part in the signature, and leaves the last copy of the file in `proposal`.
    pub fn run(mut self, proposal: &mut ReleaseProposal, key: Key, restart: bool) -> Result<()> {
        let mut lock = self.file.named(lock_file(self.file.path))?;
        *proposal = self.file.read_copy_of(proposal)?;
        if proposal.approved().is_ok() {
            return Ok(());
        }
        let diary = Diary::beside(&RealDisk, self.key_file)?;
        if restart {
            proposal.restart();
        } else if let Some(parts) = diary.kept_for(proposal) {
            return self.put_back(&parts, proposal);
        }
        let (vote, mut has_waited) =
            (self.file.named(Vote::new(proposal, &key, self.share.clone(), &mut entropy))?, false);
        drop(key);
        loop {
            let progress = self.file.named(vote.enter(proposal))?;
            match progress {
                Progress::Ready => break,
                Progress::Entered => self.file.write(proposal)?,
                Progress::Waiting => {}
            }
            drop(lock);
            if progress == Progress::Entered {
                self.advise(proposal, "Leave this running, and save the file in the same place when it comes back")?;
            }
            (lock, has_waited) = (self.wait_for_copy(proposal)?, true);
            if proposal.approved().is_ok() {
                return Ok(());
            }
        }
        let parts = self.sign(vote, diary, proposal)?;
        drop(lock);
        // The part of the last to enter is in every copy that the others can sign.
        if has_waited && proposal.approved().is_err() { self.watch(&parts, proposal) } else { Ok(()) }
    }

    fn sign(&self, vote: Vote, diary_at_start: Diary, proposal: &mut ReleaseProposal) -> Result<SignedParts> {
        // While this waited, the approver may have signed a later revocation, or put the key's medium away.
        let lock = Diary::lock(self.key_file, proposal.release().panel_key());
        let is_away = lock.is_err() && !self.key_file.exists();
        let mut diary = if is_away { diary_at_start } else { Diary::beside(&RealDisk, self.key_file)? };
        self.file.named(diary.admit(proposal, now(), self.abandoned.iter().copied()))?;
        let parts = self.file.named(vote.sign(proposal))?;
        diary.keep(proposal, &parts);
        // A key on a medium that is read-only or away must still be able to revoke.
        if let Err(error) = lock.and_then(|_held| diary.save(&RealDisk)) {
            eprintln!(
                "warning: this is not noted beside your key, so a later proposal could leave it out unseen: {error}"
            );
        }
        self.file.write(proposal)?;
        Ok(parts)
    }

    /// All who waited sign at once, and no lock reaches across machines, so another's copy may replace this one.
    fn watch(&mut self, parts: &SignedParts, proposal: &mut ReleaseProposal) -> Result<()> {
        let advice = format!(
            "If a copy without your part takes its place within {} s, this puts the part back. After that, run it again",
            SYNC_WAIT.as_secs()
        );
        self.advise(proposal, &advice)?;
        let mut changed = Instant::now();
        while proposal.approved().is_err() && changed.elapsed() < SYNC_WAIT {
            if let Some(_lock) = self.poll_for_copy(proposal)? {
                self.put_back(parts, proposal)?;
                changed = Instant::now();
            }
        }
        Ok(())
    }

    fn put_back(&self, parts: &SignedParts, proposal: &mut ReleaseProposal) -> Result<()> {
        if self.file.named(parts.put_back(proposal))? { self.file.write(proposal) } else { Ok(()) }
    }

    fn wait_for_copy(&mut self, proposal: &mut ReleaseProposal) -> Result<Lock> {
        loop {
            if let Some(lock) = self.poll_for_copy(proposal)? {
                return Ok(lock);
            }
        }
    }

    /// If another copy has come, takes it, and returns the lock under which it was read.
    fn poll_for_copy(&mut self, proposal: &mut ReleaseProposal) -> Result<Option<Lock>> {
        let lock = match self.file.poll().then(|| lock_file(self.file.path)) {
            // To give up on a paused rival would cost every approver another round.
            None | Some(Err(IssuerError::Locked(..))) => return Ok(None),
            Some(lock) => self.file.named(lock)?,
        };
        let Some(copy) = self.file.awaited_copy_of(proposal) else { return Ok(None) };
        *proposal = copy;
        Ok(Some(lock))
    }

    fn advise(&self, proposal: &ReleaseProposal, advice: &str) -> Result<()> {
        Ok(writeln!(stdout(), "{}\n{advice}", next_step(proposal, self.file.path))?)
    }
}
