//! `driftcast approve`: shows an approver a proposed release, and adds their part of the panel's signature.

use std::io::{IsTerminal, Write, stdin, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftcast_core::{Bytes, MAX_BUNDLE_BYTES, Version, sha256};
use driftcast_issuer::approval::{ApprovalError, Diary, Progress, ReleaseProposal, Share, Vote};
use driftcast_issuer::keys;
use driftcast_store::RealDisk;

use super::proposal_file::ProposalFile;
use super::review;
use crate::files;
use crate::issuer::{entropy, now};

#[derive(Debug, Args)]
pub struct ApproveArgs {
    /// The file that --propose wrote; it is changed in place
    proposal: PathBuf,

    /// Your personal key; without it, the proposal is only shown
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,

    /// Approve without being asked
    #[arg(long, requires = "key")]
    yes: bool,

    /// Your own copy of the present bundle, such as a device's active/CLASS; fails if the proposal starts from another
    #[arg(long, value_name = "FILE")]
    present: Option<PathBuf>,

    /// Save the two bundles as DIR/present and DIR/proposed, for your own tools
    #[arg(long, value_name = "DIR")]
    extract: Option<PathBuf>,

    /// An urgent version that you signed, and that was given up unpublished
    #[arg(long, value_name = "VERSION", requires = "key")]
    abandon: Option<u64>,

    /// Drop the approvals that the file has, if one of those approvers cannot finish
    #[arg(long, requires = "key")]
    restart: bool,
}

impl ApproveArgs {
    pub fn run(self) -> Result<ExitCode> {
        let mut file = ProposalFile::at(&self.proposal);
        let mut proposal = file.read()?;
        self.show(&proposal)?;
        if let Some(key_file) = self.key.as_ref().filter(|_| proposal.approved().is_err()) {
            let vote = self.decide(&mut proposal, key_file, &file)?;
            self.wait_for_others(&vote, &mut proposal, &mut file)?;
            // The approver may have signed a later revocation while this waited.
            let mut diary = Diary::beside(&RealDisk, key_file)?;
            file.named(diary.admit(&proposal, now(), self.abandon.map(Version)))?;
            file.named(vote.sign(&mut proposal))?;
            // A key on a read-only medium must still be able to revoke.
            if let Err(error) = diary.save(&RealDisk) {
                eprintln!(
                    "warning: this is not noted beside your key, so a later proposal could leave it out unseen: {error}"
                );
            }
            file.write(&proposal)?;
        }
        writeln!(stdout(), "{}", self.next_step(&proposal))?;
        Ok(ExitCode::SUCCESS)
    }

    fn show(&self, proposal: &ReleaseProposal) -> Result<()> {
        let own_copy = |path: &PathBuf| {
            let bundle = files::read(path, MAX_BUNDLE_BYTES).with_context(|| format!("bundle {}", path.display()))?;
            let is_same = proposal.present().is_some_and(|present| present.release.sha256 == sha256(&bundle));
            ensure!(is_same, "the proposal does not start from the bundle in {}; do not approve it", path.display());
            Ok(Bytes::from(bundle))
        };
        let carried = proposal.present().and_then(|present| present.bundle.clone());
        let present = self.present.as_ref().map(own_copy).transpose()?.or(carried);
        if let Some(dir) = &self.extract {
            std::fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
            files::write(&dir.join("present"), present.clone().unwrap_or_default().into())?;
            files::write(&dir.join("proposed"), review::proposed(proposal).to_vec())?;
        }
        Ok(writeln!(stdout(), "{}", review::describe(proposal, present.as_deref(), now()))?)
    }

    fn decide(&self, proposal: &mut ReleaseProposal, key_file: &Path, file: &ProposalFile<'_>) -> Result<Vote> {
        let key = keys::read(&RealDisk, key_file)?;
        proposal.release().panel().place_of(key.public()).ok_or(ApprovalError::NotAnApprover)?;
        let mut diary = Diary::beside(&RealDisk, key_file)?;
        if let Some(skipped) = file.named(diary.admit(proposal, now(), self.abandon.map(Version)))? {
            eprintln!("warning: you signed version {skipped}, and the change above is from before that");
        }
        if !self.yes {
            ensure!(stdin().is_terminal(), "there is no terminal to ask at; pass --yes to approve this");
            eprint!("Approve this? Type yes: ");
            let answer = stdin().lines().next().transpose()?.unwrap_or_default();
            ensure!(answer.trim().eq_ignore_ascii_case("yes"), "nothing was approved");
        }
        if self.restart {
            proposal.restart();
        }
        let share = Share::beside(&RealDisk, key_file, &key, proposal.release().panel_key())?;
        Ok(Vote::new(proposal, &key, share, &mut entropy)?)
    }

    fn wait_for_others(&self, vote: &Vote, proposal: &mut ReleaseProposal, file: &mut ProposalFile<'_>) -> Result<()> {
        loop {
            match file.named(vote.enter(proposal))? {
                Progress::Ready => return Ok(()),
                Progress::Waiting => {}
                Progress::Entered => {
                    file.write(proposal)?;
                    let advice = "Leave this running, and save the file in the same place when it comes back";
                    writeln!(stdout(), "{}\n{advice}", self.next_step(proposal))?;
                }
            }
            *proposal = file.next_copy_of(proposal);
        }
    }

    fn next_step(&self, proposal: &ReleaseProposal) -> String {
        let (file, approvers) = (self.proposal.display(), proposal.approvers());
        let missing = usize::from(proposal.release().panel().threshold) - approvers.len();
        let next = match (missing, proposal.awaited().join(", ")) {
            _ if proposal.approved().is_ok() => format!("Publish it with `driftcast issuer submit ISSUER {file}`"),
            (0, awaited) => format!("Send {file} back to {awaited}"),
            _ => format!("It needs {missing} more; the next runs `driftcast approve {file} --key KEY`"),
        };
        format!("approved by {}. {next}", if approvers.is_empty() { "nobody yet".into() } else { approvers.join(", ") })
    }
}
