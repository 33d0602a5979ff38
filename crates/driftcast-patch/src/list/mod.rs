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
pub(crate) mod lines;
mod pair;
pub(crate) mod step;
#[cfg(test)]
mod tests;

pub use driftcast_list::{BadId, Finding, Id, ListError, MAX_ID_BYTES, Part};
use driftcast_list::{id, records, run};
pub use editor::{Editor, Files, Routine, create, suits_small_devices};
pub use file::ListFile;
pub use pair::{ids, look_up};
pub use step::{appended, apply_lazily, checkpoint, diff, is_step, memory_to_apply};
