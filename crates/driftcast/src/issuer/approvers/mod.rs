//! The commands for classes that need several people: `driftcast panel`, `driftcast approve`, and their files.

mod approve;
mod change;
mod panel;
mod proposal_file;
mod review;
mod signing;

pub use approve::ApproveArgs;
pub use panel::PanelCommand;
pub(super) use panel::{describe_panel, panel_key};
pub(super) use proposal_file::ProposalFile;
