//! The end of a chain of roots, for a device that has no room for all of it.

use alloc::vec::Vec;
use core::ops::Deref;

use super::trust_file::{TrustJson, statement};
use super::{FleetId, PublicKey, Release, ReleaseBody, ReleaseLead, Statement, StatementError, Trust, TrustFileError};
use crate::encoding;

/// The newest roots of a fleet. Whatever was signed under an earlier one is neither accepted nor upheld.
#[derive(Clone, Debug)]
pub struct RecentTrust(Trust);

impl RecentTrust {
    /// How many bytes of roots it keeps, which is about seven with the default keys. It keeps the newest in any case.
    pub const KEPT_BYTES: usize = 2560;
    /// How many class names those roots may list. A name takes a few bytes in a statement, and up to 60 once it is read.
    pub const KEPT_NAMES: usize = 128;

    /// Checks the roots of a trust file, and gives its releases of the classes that are `wanted`.
    pub fn from_file(
        json: &TrustJson<&str>,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<(Self, Vec<Release>), TrustFileError> {
        json.check_format()?;
        let mut roots = json.roots.iter().map(statement);
        let first = roots.next().unwrap_or(Err(StatementError::Malformed)).and_then(Trust::genesis);
        let mut trust = Self(first.map_err(TrustFileError::Root)?);
        roots.try_for_each(|root| trust.push(root?)).map_err(TrustFileError::Root)?;
        json.check_fleet(&trust)?;
        let is_wanted = |it: &Statement| ReleaseLead::peek(&it.head()).is_some_and(|lead| wanted(lead.class));
        let releases = json.releases().filter(|it| it.as_ref().map_or(true, is_wanted));
        let releases = releases.map(|it| trust.recall(&it?)).collect::<Result<_, _>>();
        Ok((trust, releases.map_err(TrustFileError::Release)?))
    }

    /// Takes back the [roots](Trust::roots) that a device has stored. The first is believed, and the others are checked.
    pub fn resume(fleet: FleetId, roots: impl IntoIterator<Item = Statement>) -> Result<Self, StatementError> {
        let mut roots = roots.into_iter();
        let mut trust = Trust::starting_at(fleet, roots.next().ok_or(StatementError::Malformed)?)?;
        roots.try_for_each(|root| trust.extend(root))?;
        Ok(Self(trust))
    }

    /// Adds the next root, and forgets those for which there is then no room. One with too many names is refused unread.
    pub fn extend(&mut self, root: Statement) -> Result<(), StatementError> {
        let names = names_in(&root.body()).ok_or(StatementError::Malformed)?;
        if names <= Self::KEPT_NAMES { self.push(root) } else { Err(StatementError::Unknown("so many class names")) }
    }

    fn push(&mut self, root: Statement) -> Result<(), StatementError> {
        self.0.extend(root).map(|()| self.0.shorten(Self::KEPT_BYTES, Self::KEPT_NAMES))
    }

    /// Opens a release that a device has stored. One whose root is forgotten cannot be checked again. It is not upheld
    /// either, so it can only say what the device has had.
    pub fn recall(&self, stored: &Statement) -> Result<Release, StatementError> {
        let epoch = stored.head().version.epoch();
        if (1..self.epoch()).contains(&epoch) && self.root_at(epoch).is_err() {
            return Ok(Release::of(ReleaseBody::valid(stored)?, stored));
        }
        self.verify_release(stored)
    }
}

/// How many class names the body of a root lists. It allocates nothing.
fn names_in(mut body: &[u8]) -> Option<usize> {
    let (rest, mut names) = (&mut body, 0);
    let (_epoch, _issued, _threshold, root_keys): (u32, u64, u8, usize) = encoding::take(rest)?;
    rest.split_off(..root_keys.checked_mul(size_of::<PublicKey>())?)?;
    for _ in 0..encoding::take::<usize>(rest)? {
        rest.split_off(..size_of::<PublicKey>())?;
        for _ in 0..encoding::take::<usize>(rest)? {
            names += encoding::take::<&[u8]>(rest).map(|_| 1)?;
        }
    }
    Some(names)
}

impl Deref for RecentTrust {
    type Target = Trust;

    fn deref(&self) -> &Trust {
        &self.0
    }
}
