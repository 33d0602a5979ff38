//! Whether a release is made for small devices. A class keeps its mark from one release to the next.

use driftcast_base::encoding;
use driftcast_format::statement::{RecentTrust, RootBody, RootDraft};
use driftcast_format::{Bytes, MAX_SMALL_BUNDLE_BYTES};

use super::rollout::RolloutRefusal;
use super::{Basis, Content, refused};
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::shelf::Shelf;
use crate::{IssuerError, Result, SecretRefusal};

/// A key and its signature.
const ENDORSEMENT_BYTES: usize = 96;
/// What a statement's head adds to its body. The links between its pieces add at most one part in so many more.
const HEAD_BYTES: usize = 100;
const LINKED_SHARE: usize = 10;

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

/// Fails if the fleet has small devices and they could not follow `next`. They would then never take a release again.
pub(crate) fn check_root(ledger: &Ledger, next: &RootBody) -> Result<()> {
    let is_small = |class: &&_| ledger.own(class).is_some_and(|(_, own)| own.is_small && !own.retires);
    let Some(class) = ledger.classes.keys().find(is_small) else { return Ok(()) };
    let (old_keys, draft) = (&ledger.trust.root().root_keys, RootDraft::new(next.clone()));
    let signers = old_keys.len() + next.root_keys.iter().filter(|key| !old_keys.contains(key)).count();
    let body_bytes = encoding::size(&draft) + draft.fields().len() + signers * ENDORSEMENT_BYTES;
    let bytes = HEAD_BYTES + body_bytes + body_bytes / LINKED_SHARE;
    let names = next.release_keys.iter().map(|key| key.classes.len()).sum();
    let fits = bytes <= RecentTrust::KEPT_BYTES && names <= RecentTrust::KEPT_NAMES;
    if fits { Ok(()) } else { Err(IssuerError::RootTooLongForSmall { class: class.clone(), bytes, names }) }
}
