//! Driftcast's issuer: it decides what each class of policy holds, and signs that for the fleet.
//!
//! An [`Issuer`] is a directory with keys. Its public state is in a [`store::Store`]: that same directory, or an S3
//! bucket that several machines share. It holds nothing about recipients. Time and randomness are passed in and files
//! go through a [`driftcast_store::Disk`], so a simulator runs the same code and gets the same bytes each time.
//!
//! ```
//! use std::sync::Arc;
//!
//! use driftcast_core::Timestamp;
//! use driftcast_issuer::{Content, Decision, Issuer, Paths, Setup};
//! use driftcast_store::RealDisk;
//!
//! # let dir = tempfile::tempdir()?;
//! # let mut entropy = || std::array::from_fn(|_| fastrand::u8(..));
//! let now = Timestamp::from_unix_ms(1_800_000_000_000);
//! let setup = Setup { stamp_bits: 8, ..Setup::default() };
//! // `entropy` gives 32 secret random bytes at a time, as from the `getrandom` crate.
//! let issuer = Issuer::init(Arc::new(RealDisk), &Paths::beside(dir.path().join("issuer")), &setup, now, &mut entropy)?;
//!
//! let class = "revocations".parse()?;
//! let good = issuer.publish(&class, "deny 17\n".into(), true, now)?.release;
//! let bad = issuer.publish(&class, "deny all\n".into(), false, now)?.release;
//!
//! // Undoing a mistake is a new decision with a higher version, so no device goes backward.
//! let undo = Decision { content: Content::Earlier(good.version), urgent: true, now };
//! let undone = issuer.decide(issuer.begin(&class)?, &undo, &|_stage| ())?.release;
//! assert!(undone.version > bad.version && undone.sha256 == good.sha256);
//!
//! // A parcel can be imported on any device. A running issuer hands the same to its relay, through a `Feed`.
//! assert!(issuer.export()?.statements.contains(undone.statement()));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! | To | Use |
//! |---|---|
//! | start a fleet, or add a machine | [`Issuer::init`], [`Issuer::join`], [`Issuer::move_to`] |
//! | publish, roll back or retire | [`guard::check`], [`Issuer::begin`], [`Issuer::decide`] |
//! | edit a bundle without undoing another edit | [`Issuer::get`], [`Origin`] |
//! | release in stages, or on a date | [`Issuer::stage`], [`Issuer::promote`], [`Issuer::halt`], [`Issuer::sign_due`] |
//! | decide a class that needs several people | [`approval`] |
//! | change a set of ids, one at a time | [`lists`] |
//! | keep a class secret, and cut a device off | [`Issuer::begin_secrets`], [`Issuer::secretly`], [`Issuer::device_key`], [`Issuer::evict`] |
//! | accept the outcome of a conflict | [`Issuer::settle`] |
//! | change the keys | [`Issuer::propose`], [`Proposal::sign`], [`Issuer::accept`] |
//! | drive a relay node | [`Feed`] |
//! | see how things stand | [`Issuer::status`], [`Issuer::history`] |
//! | prove who published what | [`Issuer::with_note`], [`Issuer::log`], [`Trail::audit`] |
//!
//! The `s3` feature adds `store::Bucket`.

#![deny(missing_docs)]

pub mod approval;
mod audit;
mod build;
mod clock;
mod error;
mod feed;
mod files;
mod history;
mod issuer;
pub mod keys;
pub mod lists;
mod lock;
mod naming;
mod outbox;
mod publish;
mod replica;
mod roots;
mod secrets;
mod setup;
mod stamp;
pub mod store;
mod tenure;

pub use audit::own_log::OwnLog;
pub use audit::{Audit, AuditedLine, Fault, MAX_TRAIL_BYTES, Proof, Trail, TrailError};
pub use build::stage::Stage;
pub use build::{Memory, layout};
pub use clock::Moment;
pub use error::IssuerError;
pub use feed::{Feed, HEARTBEAT_PERIOD_US, Heard, RETRY_US, relay_config};
pub use files::Paths;
pub use issuer::Issuer;
pub use naming::DecisionName;
pub use outbox::{Cursor, Export};
pub use publish::guard::edits::{EditRefusal, Origin, Reversal};
pub use publish::list::ListPart;
pub use publish::permit::Consent;
pub use publish::rollout::RolloutRefusal;
pub use publish::schedule::Due;
pub use publish::{Content, Decision, Follows, Publication, Start, advice, guard};
pub use replica::attestation::{LineKind, Note};
pub use replica::ledger::Standing;
pub use replica::line::Record;
pub use replica::roll::Standby;
pub use replica::roll_call::Answerer;
pub use replica::rollout_report::RolloutReport;
pub use replica::shelf::KEPT_VERSIONS;
pub use replica::status::{ClassReport, Conflict, Contender, Status};
pub use replica::upkeep::Losses;
pub use roots::change::Change;
pub use roots::epoch_note::EpochNote;
pub use roots::proposal::Proposal;
pub use roots::revocation::{Candidate, Fate, Revocation};
pub use roots::rotate::Rotation;
pub use roots::waiting::UnmetRevocation;
pub use secrets::{Eviction, Keys, SecretRefusal};
pub use setup::{Joining, Setup};

/// How many classes devices keep track of in one epoch, counting those that have ended.
pub const MAX_NAMES: usize = 256;

/// A source of 32 secret random bytes at a time.
pub type Entropy<'a> = &'a mut dyn FnMut() -> [u8; 32];

type Result<T> = std::result::Result<T, IssuerError>;
