//! Receives Driftcast's bundles and lists on a microcontroller. It needs an allocator and a flash chip, and no operating
//! system, thread or clock.
//!
//! A [`Receiver`] only listens, as to a roadside unit's one-way link. It takes the classes that the issuer has marked with
//! `--small`, and checks them with the daemon's own code. `docs/microcontrollers.md` has a worked example and the limits.
//!
//! ```
//! use driftcast_receiver::{Error, NorFlash, Now, Receiver, Taken, Verdict};
//!
//! fn start<F: NorFlash>(flash: F, trust_json: &str) -> Result<Receiver<F>, Error> {
//!     Receiver::open_or_enrol(flash, trust_json, &[Taken::List("badges")])
//! }
//!
//! fn on_frame(receiver: &mut Receiver<impl NorFlash>, now: Now, frame: &[u8]) -> Result<(), Error> {
//!     receiver.receive(now.uptime, frame).map(drop)
//! }
//!
//! fn may_enter(receiver: &mut Receiver<impl NorFlash>, now: Now, badge: &str) -> bool {
//!     badge.parse().is_ok_and(|badge| receiver.look_up("badges", &badge, now, None) == Verdict::Clear)
//! }
//! ```

#![cfg_attr(not(test), no_std)]
#![deny(missing_docs)]

extern crate alloc;

mod admission;
mod age;
#[cfg(test)]
#[path = "../tests/receiver/chip.rs"]
mod chip;
mod class;
mod fetch;
mod field;
mod lookup;
mod nodes;
mod rebuild;
mod receiver;
mod record;
mod state;
mod status;
mod store;
mod waiting;

use alloc::string::String;

pub use driftcast_base::{Now, Uptime, Version};
use driftcast_format::statement::TrustFileError;
pub use driftcast_list::{BadId, Id};
pub use embedded_storage::nor_flash::NorFlash;
use embedded_storage::nor_flash::NorFlashErrorKind;
pub use lookup::{Doubt, Verdict};
pub use receiver::{Counters, Receiver};
pub use state::Taken;
pub use status::{Status, Trouble};

/// The most classes that a receiver takes. A list counts as two.
pub const MAX_CLASSES: usize = 3;
/// A longer frame is dropped unread.
pub const MAX_FRAME_BYTES: usize = 1500;
/// The least flash with which a receiver starts. The manual says how much a class needs beyond that.
pub const MIN_FLASH_BYTES: usize = 128 * 1024;

/// Why a call failed. Nothing that is heard on the air causes one.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Error {
    #[error("the flash failed: {0}")]
    Flash(NorFlashErrorKind),
    #[error("the flash does not hold what was just written to it")]
    Worn,
    #[error("the flash has {0} bytes, and a receiver needs at least {MIN_FLASH_BYTES}")]
    SmallFlash(usize),
    #[error("the flash has no room for the release")]
    NoRoom,
    #[error("the flash is blank; enrol it first")]
    NotEnrolled,
    #[error(
        "the flash has lost the record of which versions were active; erase it, and enrol it with a current trust file"
    )]
    LostRecord,
    #[error("the text is not that of a trust.json, or is cut short")]
    NotTrustFile,
    #[error("{0}")]
    Trust(#[from] TrustFileError),
    #[error("the fleet's newest root, or a release in the trust file, is too long for a small device")]
    LongStatement,
    #[error("{0:?} cannot name a file or a list, or is given twice")]
    BadName(String),
    #[error("a receiver takes from 1 to {MAX_CLASSES} classes, and a list counts as two")]
    ClassCount,
    #[error("no bundle of that class is active")]
    NoBundle,
    #[error("the bundle in the flash is not what was signed, so it will be fetched again")]
    Damaged,
}

type Result<T> = core::result::Result<T, Error>;
