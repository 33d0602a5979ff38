//! Driftcast's issuer: keys, the publication log, and building and signing releases.
//!
//! It holds nothing about recipients. Time and randomness are passed in and files go through a
//! [`driftcast_store::Disk`], so a simulator runs the same code and gets the same bytes each time.

mod build;
mod error;
mod feed;
mod files;
pub mod guard;
mod history;
mod issuer;
pub mod keys;
pub mod layout;
mod ledger;
mod marks;
mod proposal;
mod publish;
mod rotate;
mod setup;
mod stamp;

pub use error::IssuerError;
pub use feed::{Feed, HEARTBEAT_PERIOD_US, Heard, RETRY_US, relay_config};
pub use files::Paths;
pub use history::Record;
pub use issuer::{ClassReport, Cursor, Issuer};
pub use marks::Standing;
pub use proposal::Proposal;
pub use publish::{Follows, Publication, Stage};
pub use rotate::{Change, Rotation};
pub use setup::Setup;

/// A source of 32 secret random bytes at a time.
pub type Entropy<'a> = &'a mut dyn FnMut() -> [u8; 32];

type Result<T> = std::result::Result<T, IssuerError>;
