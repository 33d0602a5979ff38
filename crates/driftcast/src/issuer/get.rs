//! `issuer get`, which reads a class for an edit.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use driftcast_core::{ClassName, Version};
use driftcast_issuer::{EditRefusal, IssuerError, Origin};

use super::{Reach, now, print_done};
use crate::files;

/// The exit status of a `publish --if-version` that another publication has overtaken, so that a program can try again.
pub(super) const CHANGED_STATUS: u8 = 4;

pub(super) fn is_changed(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(IssuerError::Edit(EditRefusal::Changed { .. })))
}

/// What a file was made from, by the versions that `--if-version` has named.
pub(super) fn origin(named: &[u64]) -> Origin {
    if named.is_empty() { Origin::Unknown } else { Origin::Versions(named.iter().copied().map(Version).collect()) }
}

#[derive(Debug, Args)]
pub struct GetArgs {
    #[command(flatten)]
    reach: Reach,

    /// The class
    class: ClassName,

    /// The file to write
    file: PathBuf,

    /// Another version than the present one: one of the last 16, the staged one, or a side of a conflict
    #[arg(value_name = "VERSION")]
    other: Option<u64>,
}

impl GetArgs {
    pub fn run(self) -> Result<()> {
        self.reach.with_reader(|issuer| {
            let (version, bundle) = issuer.get(&self.class, self.other.map(Version), now())?;
            match issuer.is_secret(&self.class)? {
                true => files::write_private(&self.file, &bundle)?,
                false => files::write(&self.file, bundle.into())?,
            }
            print_done(&format!("version {version} is in {}", self.file.display()), &version.to_string())
        })
    }
}
