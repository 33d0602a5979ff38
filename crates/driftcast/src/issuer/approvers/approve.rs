//! `driftcast approve`: shows an approver a proposed release, and adds their part of the panel's signature.

use std::io::{IsTerminal, Write, stdin, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftcast_core::{Bytes, MAX_BUNDLE_BYTES, Version, sha256};
use driftcast_issuer::approval::{ApprovalError, Diary, ReleaseProposal, Share};
use driftcast_issuer::keys::{self, Key};
use driftcast_store::RealDisk;

use super::proposal_file::ProposalFile;
use super::review;
use super::signing::Signing;
use crate::files;
use crate::issuer::now;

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

    /// An urgent version that you signed, and that was given up unpublished; separate several with commas
    #[arg(long, value_name = "VERSION", requires = "key", value_delimiter = ',')]
    abandon: Vec<u64>,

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
            let key = self.ask(&proposal, key_file, &file)?;
            let share = Share::beside(&RealDisk, key_file, &key, proposal.release().panel_key())?;
            let signing = Signing { file, key_file, share, abandoned: self.abandoned().collect() };
            signing.run(&mut proposal, key, self.restart)?;
        }
        writeln!(stdout(), "{}", review::next_step(&proposal, &self.proposal))?;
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

    /// Returns the approver's key, if they may sign and have agreed to.
    fn ask(&self, proposal: &ReleaseProposal, key_file: &Path, file: &ProposalFile<'_>) -> Result<Key> {
        let key = keys::read(&RealDisk, key_file)?;
        proposal.release().panel().place_of(key.public()).ok_or(ApprovalError::NotAnApprover)?;
        let mut diary = Diary::beside(&RealDisk, key_file)?;
        if let Some(skipped) = file.named(diary.admit(proposal, now(), self.abandoned()))? {
            eprintln!("warning: you signed version {skipped}, and the change above is from before that");
        }
        if !self.yes {
            ensure!(stdin().is_terminal(), "there is no terminal to ask at; pass --yes to approve this");
            crate::terminal::tell("Approve this? Type yes: ");
            let answer = stdin().lines().next().transpose()?.unwrap_or_default();
            ensure!(answer.trim().eq_ignore_ascii_case("yes"), "nothing was approved");
        }
        Ok(key)
    }

    fn abandoned(&self) -> impl Iterator<Item = Version> {
        self.abandon.iter().copied().map(Version)
    }
}
