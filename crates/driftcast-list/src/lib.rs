//! The ids and records of a list's files, and what a lookup answers. `docs/list-format.md` specifies them.
//!
//! The crate needs no operating system, so a daemon and a microcontroller answer by the same code. Programs reach it
//! through `driftcast-core` or `driftcast-receiver`.

#![deny(missing_docs)]
#![cfg_attr(not(feature = "std"), no_std)]

extern crate alloc;

#[doc(hidden)]
pub mod id;
#[doc(hidden)]
pub mod lookup;
#[doc(hidden)]
pub mod records;
#[doc(hidden)]
pub mod run;

pub use id::{BadId, Id, MAX_ID_BYTES};
pub use lookup::{Finding, Part};

/// Why a list's file cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListError {
    /// It does not start as a list does.
    #[error("the file is not a list")]
    NotAList,
    /// It cannot be parsed, or has changed since it was opened.
    #[error("the list is cut short or damaged")]
    Damaged,
    /// Its source failed.
    #[cfg(feature = "std")]
    #[error("the list cannot be read: {0}")]
    Unreadable(std::io::ErrorKind),
    /// The changes after its sorted part would take too much memory.
    #[error("the list has too many changes that are not folded in")]
    TooManyChanges,
}

#[cfg(feature = "std")]
impl From<std::io::Error> for ListError {
    fn from(error: std::io::Error) -> Self {
        Self::Unreadable(error.kind())
    }
}

/// Reads one of postcard's values from the front of `bytes`.
fn take<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, ListError> {
    driftcast_base::encoding::take(bytes).ok_or(ListError::Damaged)
}
