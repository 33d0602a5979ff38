//! Releases that need several people. A *panel* of approvers shares one Ed25519 key by FROST (RFC 9591), and the root
//! lists no other key for its classes. So a device checks one ordinary signature. journal/approvers.md has the reasons.
//!
//! | To | Use |
//! |---|---|
//! | make a panel's key | [`PanelDraft`], which gives each approver a [`Share`] |
//! | ask for a release | [`crate::Issuer::propose_release`], which gives a [`ReleaseProposal`] |
//! | approve it | [`Diary::admit`], and then a [`Vote`] |
//! | publish it | [`ReleaseProposal::approved`], and then [`crate::Issuer::submit`] |
//!
//! Nothing here needs an issuer's directory or a network.

mod armour;
mod diary;
mod error;
mod file_lock;
mod panel_draft;
mod proposal;
mod seal;
mod share;
mod tally;
mod vote;

pub use diary::Diary;
pub use error::ApprovalError;
pub use file_lock::lock_file;
pub use panel_draft::{MAX_PANEL_FILE_BYTES, PanelDraft};
pub use proposal::{Approved, MAX_PROPOSAL_FILE_BYTES, Present, ReleaseProposal};
pub(crate) use proposal::{Payload, Terms};
pub(crate) use seal::submitters;
pub use share::Share;
pub use vote::{Progress, SignedParts, Vote};

type Result<T> = std::result::Result<T, ApprovalError>;
