//! Whether a release is made for small devices. A class keeps its mark from one release to the next.

use driftcast_format::{Bytes, MAX_SMALL_BUNDLE_BYTES};

use super::rollout::RolloutRefusal;
use super::{Basis, Content, refused};
use crate::replica::machine::Machine;
use crate::replica::shelf::Shelf;
use crate::{IssuerError, Result, SecretRefusal};

/// The devices that a release is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Size {
    /// Those that run the daemon.
    Any,
    /// Small ones too.
    Small,
    /// It is of a list for small devices, and too long for them. A change that was acknowledged must reach the other devices.
    Outgrown,
}

pub(super) fn size(
    machine: &Machine,
    basis: &Basis,
    shelf: &Shelf<'_>,
    content: &Content,
    bundle: &Bytes,
) -> Result<Size> {
    let was_small = shelf.releases.first().is_some_and(|present| present.is_small);
    let len = bundle.len() as u64;
    match content {
        _ if !machine.consent.small.unwrap_or(was_small) => Ok(Size::Any),
        _ if basis.generation.is_some() => Err(SecretRefusal::Small(shelf.class.clone()).into()),
        _ if basis.terms.is_some() => Err(refused(shelf.class)(RolloutRefusal::Small)),
        _ if len <= MAX_SMALL_BUNDLE_BYTES => Ok(Size::Small),
        Content::List(_) => Ok(Size::Outgrown),
        _ => Err(IssuerError::TooLargeForSmall(shelf.class.clone(), len)),
    }
}
