//! What a receiver has, and how far that can be relied on.

use driftcast_base::{Now, Version};
use embedded_storage::nor_flash::NorFlash;

use crate::class::Class;
use crate::{Error, Receiver, Result};

/// How a file or a list stands. A list has the worse of its two classes in each respect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The active version. It is unset if none has come, the bundle was damaged, or the class is retired.
    pub version: Option<Version>,
    /// The length of the active bundle.
    pub len: u32,
    /// Seconds since the issuer last said that this version was the newest. It is unknown without a trusted clock, and after a
    /// restart or a new root until the next heartbeat.
    pub age_s: Option<u64>,
    /// Whether a newer version is known to exist.
    pub is_behind: bool,
    /// The highest urgent version that the device has heard of and lacks.
    pub missing_urgent: Option<Version>,
    /// Whether the bundle may be a thief's, or may have lost a revocation. The issuer ends that by publishing again.
    pub is_disputed: bool,
    /// What the symbols that it still needs add up to.
    pub lacking_bytes: u32,
    /// Why a newer version cannot be taken.
    pub trouble: Option<Trouble>,
}

/// What keeps a receiver from a release, however long it listens. The gravest is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Trouble {
    #[error("the release was published without --small, or the list has grown too long")]
    NotSmall,
    #[error("the flash has no room for the release")]
    NoRoom,
    #[error("the release's payloads do not give the bundle that it signs")]
    WrongBytes,
    #[error("the release or the next root is too long for a small device, or needs a newer program")]
    Unreadable,
}

impl<F: NorFlash> Receiver<F> {
    /// The epoch of the newest root.
    pub fn epoch(&self) -> u32 {
        self.state.trust.epoch()
    }

    /// How the file or the list of this name stands, unless it is not taken.
    pub fn status(&self, name: &str, now: Now) -> Option<Status> {
        let is_part = |class: &&Class| class.name.list_of().as_ref().unwrap_or(&class.name).as_str() == name;
        self.state.classes.iter().filter(is_part).map(|class| self.status_of(class, now)).reduce(|a, b| Status {
            version: a.version.zip(b.version).map(|(a, b)| a.max(b)),
            len: a.len + b.len,
            age_s: a.age_s.zip(b.age_s).map(|(a, b)| a.max(b)),
            is_behind: a.is_behind || b.is_behind,
            missing_urgent: a.missing_urgent.max(b.missing_urgent),
            is_disputed: a.is_disputed || b.is_disputed,
            lacking_bytes: a.lacking_bytes + b.lacking_bytes,
            trouble: a.trouble.max(b.trouble),
        })
    }

    fn status_of(&self, class: &Class, now: Now) -> Status {
        let (active, heartbeat) = (class.active(), self.state.heartbeat.as_ref().map(|(_, dated)| *dated));
        let reached = class.releases.floor.as_ref().filter(|floor| active.is_some() || floor.retires);
        Status {
            version: active.map(|active| active.version),
            len: active.map_or(0, |active| active.len as u32),
            age_s: active.and(class.confirmed).and_then(|confirmed| confirmed.age_s(now, heartbeat)),
            is_behind: class.announced() > reached.map_or(Version::NONE, |reached| reached.version),
            missing_urgent: class.missing_urgent(),
            is_disputed: class.is_disputed(&self.state.trust),
            lacking_bytes: class.fetches.iter().map(|fetch| fetch.lacking_bytes()).sum(),
            trouble: class.is_cut_off(&self.state.trust).then_some(Trouble::Unreadable).or(class.trouble),
        }
    }

    /// Fills `out` with the active bundle from `offset` on, and says how many bytes there were.
    ///
    /// Each call hashes the whole bundle, so it never gives a byte that was not signed. Read in pieces of some kilobytes.
    pub fn read(&mut self, name: &str, offset: usize, out: &mut [u8]) -> Result<usize> {
        let class = self.state.classes.iter_mut().find(|class| class.name.as_str() == name).ok_or(Error::NoBundle)?;
        let (mut skip, mut filled) = (offset, 0);
        let read = class.read_bundle(&mut self.store, |page| {
            let wanted = page.get(skip..).unwrap_or_default();
            let len = wanted.len().min(out.len() - filled);
            out[filled..][..len].copy_from_slice(&wanted[..len]);
            (skip, filled) = (skip.saturating_sub(page.len()), filled + len);
        });
        read.inspect_err(|_| out.fill(0)).map(|()| filled)
    }
}
