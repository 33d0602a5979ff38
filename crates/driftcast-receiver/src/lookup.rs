//! Whether an id is in a list. Each lookup goes once through both files, and hashes them as it goes.

use alloc::vec::Vec;

use driftcast_base::Now;
use driftcast_list::id::Key;
use driftcast_list::lookup::{self, Pass};
use driftcast_list::records::MAX_CHANGE_BYTES;
use driftcast_list::{Finding, Id, ListError};
use embedded_storage::nor_flash::NorFlash;

use crate::class::Class;
use crate::store::{PAGE_BYTES, Store};
use crate::{Error, Receiver, Trouble};

/// Whether an id is in a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is, in the versions that the device has, however old those are.
    Listed,
    /// It is not, and nothing is known to be wrong with the list.
    Clear,
    /// It was not found, but the device may lack it.
    CannotTell(Doubt),
}

/// Why a device cannot call an id clear.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Doubt {
    #[error("this device was not enrolled for a list of that name")]
    NotTaken,
    #[error("the list has not all arrived, or is retired")]
    Missing,
    #[error("the list could not be read from the flash")]
    Damaged,
    #[error("the list lacks an urgent change, which has yet to arrive")]
    LacksUrgent,
    #[error("the list may be a thief's, or may have lost a revocation")]
    Disputed,
    #[error("a release of the list, or the next root, is too long for a small device or needs a newer program")]
    Unreadable,
    #[error("the list is older than the limit, or its age is unknown")]
    TooOld,
}

impl<F: NorFlash> Receiver<F> {
    /// What the device says of `id`. A list that was last confirmed over `max_age_s` ago calls no id clear.
    pub fn look_up(&mut self, list: &str, id: &Id, now: Now, max_age_s: Option<u64>) -> Verdict {
        let is_urgent_part = |class: &Class| class.name.list_of().is_some_and(|own| own.as_str() == list);
        let Some(place) = self.state.classes.iter().position(is_urgent_part) else {
            return Verdict::CannotTell(Doubt::NotTaken);
        };
        // Enrolment puts a list's base just before its urgent part.
        let key = Key::of(id);
        let [base, urgent] =
            [place - 1, place].map(|place| search(&mut self.store, &mut self.state.classes[place], key));
        let finding = lookup::look_up(&key, base.as_ref().ok(), urgent.as_ref().ok());
        let doubt = match (finding, self.status(list, now)) {
            (Finding::Listed, _) => return Verdict::Listed,
            (Finding::Missing(_), _) | (_, None) => base.err().or(urgent.err()).unwrap_or(Doubt::Missing),
            (Finding::Failed(..), _) => Doubt::Damaged,
            (_, Some(status)) if status.is_disputed => Doubt::Disputed,
            (_, Some(status)) if status.trouble == Some(Trouble::Unreadable) => Doubt::Unreadable,
            (Finding::BaseTooOld, _) => Doubt::LacksUrgent,
            (_, Some(status)) if status.missing_urgent.is_some() => Doubt::LacksUrgent,
            (_, Some(status)) if max_age_s.is_some_and(|max_s| status.age_s.is_none_or(|age_s| age_s > max_s)) => {
                Doubt::TooOld
            }
            (Finding::Clear, Some(_)) => return Verdict::Clear,
        };
        Verdict::CannotTell(doubt)
    }
}

/// Goes through one of a list's files.
fn search(store: &mut Store<impl NorFlash>, class: &mut Class, key: Key) -> Result<Pass, Doubt> {
    let mut left_bytes = class.active().filter(|active| active.is_list).ok_or(Doubt::Missing)?.len as usize;
    let (mut window, mut pass) = (Vec::with_capacity(PAGE_BYTES + MAX_CHANGE_BYTES), Ok(None));
    let read = class.read_bundle(store, |page| {
        left_bytes = left_bytes.saturating_sub(page.len());
        if let Ok(open) = &mut pass {
            window.extend_from_slice(page);
            // A change is read only once it is surely whole.
            match take_changes(open, key, &window, if left_bytes > 0 { MAX_CHANGE_BYTES } else { 0 }) {
                Ok(taken) => drop(window.drain(..taken)),
                Err(error) => pass = Err(error),
            }
        }
    });
    read.map_err(|error| if matches!(error, Error::NoBundle) { Doubt::Missing } else { Doubt::Damaged })?;
    pass.ok().flatten().ok_or(Doubt::Damaged)
}

/// Reads on in `window` until at most `kept_bytes` of it are left, and says how many bytes it took.
fn take_changes(pass: &mut Option<Pass>, key: Key, window: &[u8], kept_bytes: usize) -> Result<usize, ListError> {
    let mut rest = window;
    while rest.len() > kept_bytes {
        match pass {
            Some(pass) => pass.advance(&mut rest)?,
            None => *pass = Some(Pass::start(key, &mut rest)?),
        }
    }
    Ok(window.len() - rest.len())
}
