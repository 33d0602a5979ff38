//! The `driftcast list` commands, and the part that lists have in `issuer run`.

pub(crate) mod api;
mod change;
mod errand;
mod ids;
mod keeper;
mod service;
mod show;
mod tokens;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use driftcast_core::payload::PayloadSpec;
use driftcast_core::storage::Key;
use driftcast_core::{Bytes, ClassName, sha256};
use driftcast_issuer::lists::{Doubt, List, Round};
use driftcast_issuer::{Issuer, IssuerError};

pub(super) use self::service::ListArgs;
pub use self::show::IssuerExportArgs;
use super::now;

/// A list is signed at most about once a second, so one of these falls between two releases.
const REREADINGS: usize = 3;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Make a class that is a set of ids, which services can change one at a time
    Init(change::InitArgs),
    /// Add ids to a list, urgently unless told otherwise
    Add(change::AddArgs),
    /// Take ids off a list, with the next batch unless told otherwise; a later addition of one still wins
    Remove(change::RemoveArgs),
    /// Show which service made each change, and when
    Log(show::LogArgs),
    /// Make a service's token for the write API of `issuer run`, and print it
    Token(tokens::TokenArgs),
    /// After a restore or a loss: declare that a list's log is whole, and sign the list by it
    Resume(change::ResumeArgs),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let done = match self {
            Self::Add(args) => return args.run(),
            Self::Remove(args) => return args.run(),
            Self::Init(args) => args.run(),
            Self::Log(args) => args.run(),
            Self::Token(args) => args.run(),
            Self::Resume(args) => args.run(),
        };
        done.map(|()| ExitCode::SUCCESS)
    }
}

/// Whether the shared store is to blame, so that a change must go on without it.
fn is_outage(error: &IssuerError) -> bool {
    match error {
        IssuerError::Unfinished(cause) => is_outage(cause),
        other => matches!(other, IssuerError::Unavailable { .. } | IssuerError::NoState(_)),
    }
}

/// Another process may have signed since the log was read, which looks like a loss until the log is read again.
fn lasting_doubt(list: &List) -> Result<Option<Doubt>, IssuerError> {
    let doubt = || list.backlog(Round::Routine, false).map(|backlog| backlog.doubt);
    let again = |found| if found == Some(Doubt::Lost) { list.download().and_then(|()| doubt()) } else { Ok(found) };
    (0..REREADINGS).try_fold(doubt()?, |found, _| again(found))
}

/// Gives a restored issuer's list the ids of the releases that its relay has fetched from the fleet.
fn recall(issuer: &Issuer, list: &List) -> Result<usize> {
    let relayed = super::export::relayed(issuer, &issuer.without_store().trust()?)?.payloads;
    let is_it = |bytes: &Bytes, spec: &PayloadSpec| bytes.len() as u64 == spec.len && spec.matches(&sha256(bytes));
    let exported = |spec: &PayloadSpec| relayed.iter().find(|it| is_it(&it.bytes, spec)).map(|it| it.bytes.clone());
    // The relay exports nothing of a release that the issuer's own has passed since.
    let cached = |spec: &PayloadSpec| std::fs::read(issuer.paths().relay().cached(&Key::Payload(spec.id))).ok();
    Ok(list.recall(&|spec| exported(spec).or_else(|| cached(spec).map(Bytes::from)), now())?)
}

/// Signs all that waits in any list, for an issuer that may have no daemon. A failure here must not stop an export.
pub(super) fn sign_all(issuer: &Issuer) {
    let sign = |list: &List| [Round::Urgent, Round::Routine].iter().try_for_each(|it| list.sign(*it, &now).map(drop));
    for (name, list) in issuer.tend_lists() {
        let signed = list.and_then(|list| sign(&list));
        signed.unwrap_or_else(|error| eprintln!("warning: the file may lack some changes of {name}: {error}"));
    }
}

/// Brings each list's log to the store, signs what must not wait unless a daemon will, and returns an alarm for each list
/// that the operator must see to.
pub(super) fn examine(issuer: &Issuer) -> Vec<String> {
    let examine = |list: &List| {
        let lead = list.try_lead()?;
        for round in [Round::Routine, Round::Urgent] {
            let backlog = list.backlog(round, issuer.is_without_store())?;
            let is_due = if round == Round::Urgent { !backlog.is_empty() } else { backlog.is_pressing() };
            if is_due && lead.is_some() {
                list.sign(round, &now)?;
            }
        }
        lasting_doubt(list)
    };
    let alarm = |(name, list): (ClassName, Result<List, IssuerError>)| match list.and_then(|list| examine(&list)) {
        Ok(doubt) => doubt.map(|doubt| format!("the list {name} is not signed in full, since {doubt}")),
        Err(error) => {
            (!is_outage(&error)).then(|| format!("the list {name} may have changes that are not signed: {error}"))
        }
    };
    issuer.tend_lists().into_iter().filter_map(alarm).collect()
}
