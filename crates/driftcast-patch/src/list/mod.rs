//! Lists: sets of ids that change one id at a time. `docs/list-format.md` specifies the files and their steps.
//!
//! A list is two files, each the bundle of a class. The *base* has every id, sorted and packed, and then the changes
//! since it was last *folded*. The *urgent file* has only the recent urgent changes, so it is small enough for any link.
//! Both grow by appending. An [`Editor`] makes them, and [`look_up`] answers from any version of one and any of the other.
//!
//! Nothing here opens a file or reads a clock.
//!
//! ```
//! use driftcast_patch::list::{self, Editor, Finding, Id, ListFile};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let (lost, stolen): (Id, Id) = ("4000123412341234".parse()?, "4000999988887777".parse()?);
//! let first = list::create([lost.clone()], 1_800_000_000);
//! let urgent = Editor::open(first.clone())?.urgent(&[stolen.clone()], &[]).expect("there is a change");
//!
//! let (base, urgent) = (ListFile::open(first.base.into())?, ListFile::open(urgent.into())?);
//! assert_eq!(list::look_up(&stolen, Some(&base), Some(&urgent)), Finding::Listed);
//! assert_eq!(list::look_up(&"4000000000000002".parse()?, Some(&base), Some(&urgent)), Finding::Clear);
//! # Ok(())
//! # }
//! ```

mod changes;
mod editor;
mod file;
mod fold;
mod id;
pub(crate) mod lines;
mod pair;
mod run;
pub(crate) mod step;
#[cfg(test)]
mod tests;

pub use editor::{Editor, Files, Routine, create};
pub use file::ListFile;
pub use id::{BadId, Id, MAX_ID_BYTES};
pub use pair::{Finding, Part, ids, look_up};
pub use step::{appended, apply_lazily, checkpoint, diff, is_step, memory_to_apply};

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
    #[error("the list cannot be read: {0}")]
    Unreadable(std::io::ErrorKind),
    /// The changes after its sorted part would take too much memory.
    #[error("the list has too many changes that are not folded in")]
    TooManyChanges,
}

impl From<std::io::Error> for ListError {
    fn from(error: std::io::Error) -> Self {
        Self::Unreadable(error.kind())
    }
}

/// Reads one of postcard's values from the front of `bytes`.
fn take<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, ListError> {
    driftcast_base::encoding::take(bytes).ok_or(ListError::Damaged)
}
