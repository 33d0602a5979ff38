//! `driftcast panel`: approvers make the key that they share, by passing one file round.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use driftcast_core::statement::{Approver, Holder, Panel, ReleaseKey};
use driftcast_issuer::approval::{ApprovalError, Diary, MAX_PANEL_FILE_BYTES, PanelDraft, lock_file};
use driftcast_issuer::keys::{self, Key};
use driftcast_store::RealDisk;

use crate::files;
use crate::issuer::{class_list, entropy, public_key};

#[derive(Debug, Subcommand)]
pub enum PanelCommand {
    /// Start a panel's file, from its approvers' names and public keys
    Init(InitArgs),
    /// Do one approver's next part in making the panel's key, and say who comes next
    Join(JoinArgs),
}

impl PanelCommand {
    pub fn run(self) -> Result<ExitCode> {
        let (file, draft) = match &self {
            Self::Init(args) => (&args.file, args.start()?),
            Self::Join(args) => (&args.file, args.join()?),
        };
        let next = match draft.key() {
            Err(unfinished @ ApprovalError::PanelUnfinished(_)) => unfinished.to_string(),
            key => format!(
                "the panel is finished, and its key is {}\ngive it a class with `driftcast issuer rotate ISSUER --panel {}=CLASS`",
                hex::encode(key?.0),
                file.display()
            ),
        };
        writeln!(stdout(), "{}\n{next}", describe_panel(draft.panel()))?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Debug, Args)]
pub struct InitArgs {
    /// The file to make; it holds no open secret
    file: PathBuf,

    /// Each approver, with the public key that `driftcast issuer keygen` printed on their own machine
    #[arg(value_name = "NAME=PUBLIC_KEY", value_parser = approver, required = true)]
    approvers: Vec<Approver>,

    /// How many of them must approve each release; it must be over half [default: just over half]
    #[arg(long, value_name = "COUNT")]
    threshold: Option<u8>,
}

impl InitArgs {
    fn start(&self) -> Result<PanelDraft> {
        rewrite(&self.file, || {
            ensure!(!self.file.exists(), "{} exists; give another name, or remove it", self.file.display());
            let threshold = self.threshold.unwrap_or(u8::try_from(self.approvers.len() / 2 + 1).unwrap_or(u8::MAX));
            Ok(PanelDraft::new(Panel { threshold, approvers: self.approvers.clone() }, &mut entropy)?)
        })
    }
}

#[derive(Debug, Args)]
pub struct JoinArgs {
    /// The panel's file; it is changed in place
    file: PathBuf,

    /// Your personal key; your share is saved beside it
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

impl JoinArgs {
    fn join(&self) -> Result<PanelDraft> {
        // A wrong file is refused before the passphrase is asked for, and others may add to the right one meanwhile.
        let (_, key) = (read(&self.file)?, keys::read(&RealDisk, &self.key)?);
        rewrite(&self.file, || self.add_part(&key))
    }

    fn add_part(&self, key: &Key) -> Result<PanelDraft> {
        let mut draft = read(&self.file)?;
        // A finished panel may have signed already, and `join` then only restores the share.
        let is_new = draft.key().is_err();
        if let Some(share) = draft.join(key, &mut entropy)? {
            if is_new {
                Diary::begin(&RealDisk, &self.key)?;
            }
            let (path, panel) = (share.save(&RealDisk, &self.key, key, &mut entropy)?, share.panel_key()?);
            writeln!(stdout(), "{} has your share of the key {}", path.display(), hex::encode(panel.0))?;
        }
        Ok(draft)
    }
}

/// Writes what `make` gives, and lets no other command write in between.
fn rewrite(file: &Path, make: impl FnOnce() -> Result<PanelDraft>) -> Result<PanelDraft> {
    let (_lock, draft) = (lock_file(file)?, make()?);
    files::write(file, draft.to_text().into())?;
    Ok(draft)
}

fn read(file: &Path) -> Result<PanelDraft> {
    let text = files::read_text(file, MAX_PANEL_FILE_BYTES);
    text.and_then(|text| Ok(PanelDraft::from_text(&text)?)).with_context(|| format!("panel {}", file.display()))
}

fn approver(text: &str) -> Result<Approver, String> {
    let (name, key) = text.split_once('=').ok_or("give a name, `=`, and a public key")?;
    Ok(Approver { name: name.into(), key: public_key(key)? })
}

/// Reads `FILE=CLASS,...` as the key of a finished panel, for those classes.
pub fn panel_key(text: &str) -> Result<ReleaseKey, String> {
    let (file, classes) = text.rsplit_once('=').ok_or("give a panel's file, `=`, and classes separated by commas")?;
    let draft = read(file.as_ref()).map_err(|error| format!("{error:#}"))?;
    let key = draft.key().map_err(|error| error.to_string())?;
    Ok(ReleaseKey { key, classes: class_list(classes)?, holder: Holder::Panel(draft.panel().clone()) })
}

pub fn describe_panel(Panel { threshold, approvers }: &Panel) -> String {
    let lines = approvers.iter().map(|it| format!("\n    approver {}  {}", hex::encode(it.key.0), it.name));
    format!("{threshold} of {} approvers must sign{}", approvers.len(), lines.collect::<String>())
}
