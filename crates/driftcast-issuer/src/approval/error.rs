//! What can go wrong for an approver, in words for that person.

use std::path::PathBuf;

use driftcast_format::Version;
use driftcast_format::statement::StatementError;

use crate::IssuerError;

/// Why a panel's file or a proposal is refused. Each message names the cause and the remedy.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ApprovalError {
    #[error("it has no line `-----BEGIN {0}-----`, so it is another kind of file, or empty")]
    OtherKind(&'static str),
    #[error("it was cut short or changed on its way; have it sent again, as an attachment")]
    Damaged,
    #[error("it has format {0}, which this program does not read; upgrade it")]
    UnknownFormat(u32),
    #[error("it cannot be trusted, since {0}")]
    False(&'static str),
    #[error("the key is not that of any of this panel's approvers")]
    NotAnApprover,
    #[error("the panel has no key yet; it waits for `driftcast panel join` from {}", .0.join(", "))]
    PanelUnfinished(Vec<String>),
    #[error(
        "{} is missing or damaged. Run `driftcast panel join` on the panel's finished file, which writes it again",
        .0.display()
    )]
    NoShare(PathBuf),
    #[error("it is not approved yet: {have} of the {need} approvers that it needs have signed")]
    NotApproved { have: usize, need: u8 },
    #[error(
        "it is dated {0} s ahead of this machine's clock, so it could be held back and undo a later revocation. Set \
         whichever clock is wrong; if that is the issuer's, propose again"
    )]
    Postdated(u64),
    #[error("it is stale: you have signed the later version {0} of this class. Ask for a new proposal")]
    Stale(Version),
    #[error(
        "you signed the urgent version {0} of this class, and this proposal starts from before it, so it could undo \
         that unseen. Only if that version was given up, pass --abandon {0}"
    )]
    SkipsUrgent(Version),
    #[error(
        "you signed the urgent versions {} of this class, and this proposal starts from before them, so it could undo \
         them unseen. Only if every one was given up, pass them to --abandon",
        Vec::from_iter(.0.iter().map(Version::to_string)).join(",")
    )]
    SkipsSeveralUrgent(Vec<Version>),
    #[error(
        "{} is missing or was begun anew, so this routine proposal could leave out a revocation that you signed. Put that \
         file back, or ask for the proposal with --urgent",
        .0.display()
    )]
    NoDiary(PathBuf),
    #[error(
        "the threshold must be over half of the {0} approvers, or two groups of them could each sign without knowing of \
         the other's revocation"
    )]
    Minority(usize),
    #[error("it has enough approvers, and waits for {}. If they cannot finish, pass --restart", .0.join(", "))]
    Full(Vec<String>),
    #[error(
        "it is not encrypted to the issuer, as after a Driftcast from before 0.2.0, so anybody could deliver it. Propose it again"
    )]
    Unsealed,
    #[error("it came back with your approval from another run of this command; run the command again")]
    OtherRun,
    #[error("the approvers' parts do not fit together ({0}); start again")]
    Frost(#[from] frost_ed25519::Error),
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error(transparent)]
    Issuer(#[from] IssuerError),
}
