//! When a routine publication is refused. Nobody may be watching one, so it must not replace a revocation unseen.

use driftcast_format::statement::{PublicKey, Release, Trust};
use driftcast_format::{ClassName, sha256};

use super::Content;
use crate::history::Source;
use crate::replica::ledger::{Ledger, Standing, is_delegated};
use crate::replica::machine::Machine;
use crate::replica::{roll_call, status, void};
use crate::roots::revocation::has_payloads;
use crate::roots::rotate;
use crate::{IssuerError, Result};

/// Fails if a routine release of `content`, signed by `key`, could undo an urgent one.
pub(super) fn check(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    key: PublicKey,
    content: &Content,
) -> Result<()> {
    if status::is_apart(machine, ledger) {
        return Err(IssuerError::Apart);
    }
    if let Some(version) = ledger.state.history(class).unreviewed(&ledger.trusts(class))
        && !repeats_what_was_heard(ledger, class, content)
    {
        let conflict = status::conflict(ledger, class).filter(|conflict| conflict.is_in_force);
        let is_logged = ledger.classes.get(class).is_some_and(|verdict| verdict.newest.1 == Source::Log);
        let winner = conflict.and_then(|conflict| conflict.winner).filter(|_| is_logged).map(|winner| winner.version);
        return Err(IssuerError::Unreviewed { class: class.clone(), version, winner });
    }
    if ledger.state.restores.may_lack_release(class) {
        return Err(IssuerError::Restored(class.clone()));
    }
    if buries_lost_revocation(machine, ledger, class, content)? {
        return Err(IssuerError::SetBack(class.clone()));
    }
    if rotate::is_newly_taken_back(ledger, class) {
        return Err(IssuerError::TakenBack(class.clone()));
    }
    let is_spared = ledger.state.revocations.last().is_some_and(|epoch| outlasted(&ledger.trust, key, class, *epoch));
    if !is_delegates(&ledger.trust, key) && !is_spared && is_left_by_revocation(machine, ledger, class) {
        return Err(IssuerError::NotOverruled(class.clone()));
    }
    match missed_epoch(ledger, class, key) {
        Some(epoch) => Err(IssuerError::MissedEpoch { class: class.clone(), epoch }),
        None if roll_call::is_unawaited(machine, &ledger.state) => Err(IssuerError::Unawaited(class.clone())),
        None => Ok(()),
    }
}

/// The revocation of keys that a routine release may claim. Devices give up an urgent release from before that, and
/// report nothing, so the operator must have vouched for it: by overruling, or by an urgent release of the class since.
pub(super) fn revoked_before(ledger: &Ledger, class: &ClassName) -> Option<u32> {
    let overruled_in = ledger.state.revocations.difference(&ledger.state.plain_revocations).max().copied();
    // A thief may have written the last one to a shared store.
    let is_true =
        |last: &Release, epoch: &u32| ledger.state.revocations.contains(epoch) && *epoch <= last.decision().epoch();
    ledger.own(class).and_then(|(_, last)| last.lineage.revoked_before.filter(|it| is_true(last, it))).max(overruled_in)
}

/// Whether `content` would replace a revocation that only the spare remembers. A job's file may be from the same backup.
fn buries_lost_revocation(machine: &Machine, ledger: &Ledger, class: &ClassName, content: &Content) -> Result<bool> {
    let Some((entry, own)) = ledger.offered(class) else { return Ok(false) };
    let set_back = ledger.state.restores.set_back.get(class).filter(|it| it.decision == entry.mark.id().version);
    let Some(set_back) = set_back else { return Ok(false) };
    let is_other = !content.is_step() && !keeps(content, own);
    Ok(is_other && (set_back.has_older_catalog || own.retires || !has_payloads(machine, entry, own)?))
}

fn keeps(content: &Content, winner: &Release) -> bool {
    match content {
        Content::Bundle(bundle) => !winner.retires && winner.sha256 == sha256(bundle),
        Content::List(part) => winner.sha256 == sha256(&part.file),
        Content::Nothing | Content::EmptyForOpa(_) => winner.retires,
        Content::Earlier(_) | Content::Named(_) | Content::Staged(..) | Content::Promotion(_) | Content::General => {
            false
        }
    }
}

/// Whether the publication starts the log of a class, as after a handover, with the very bundle that the class holds.
fn repeats_what_was_heard(ledger: &Ledger, class: &ClassName, content: &Content) -> bool {
    ledger.state.history(class).last_logged().is_none()
        && ledger.standing(class) != Standing::Overtaken
        && status::conflict(ledger, class).is_none()
        && ledger.winner(class).is_some_and(|winner| keeps(content, winner))
}

/// Whether the last revocation of keys left a class undecided, since another signer may have published it. A device of an
/// earlier release gives up whatever is older than that revocation for the issuer's next one, and does not report it.
fn is_left_by_revocation(machine: &Machine, ledger: &Ledger, class: &ClassName) -> bool {
    let Some(&revoked_in) = ledger.state.revocations.last() else { return false };
    let was_delegated = ledger.trust.root_at(revoked_in.saturating_sub(1)).is_ok_and(|root| is_delegated(root, class));
    let decided_in = ledger.state.history(class).last_decided_in();
    // A device that has an urgent release of such a class would refuse a routine one.
    let is_only_heard =
        ledger.state.suspicions.leftovers.contains(class) && ledger.state.plain_revocations.contains(&revoked_in);
    decided_in.is_none_or(|epoch| epoch < revoked_in)
        && (was_delegated || is_only_heard || (decided_in.is_some() && machine.may_have_partner(&ledger.state)))
}

/// An epoch in which the signer may have published the class without this log.
fn missed_epoch(ledger: &Ledger, class: &ClassName, key: PublicKey) -> Option<u32> {
    let (trust, rotations) = (&ledger.trust, &ledger.state.rotations);
    let published_in = ledger.own(class).map(|(_, own)| own.version.epoch());
    if is_delegates(trust, key) {
        // A delegate makes no rotation, and one that joins cannot tell whether its key has had another directory.
        (1..=trust.epoch()).find(|epoch| published_in.is_none() && void::lists(trust, *epoch, key, class))
    } else {
        let since = published_in.or(rotations.first().copied())?;
        (since..trust.epoch()).find(|epoch| !rotations.contains(&(epoch + 1)))
    }
}

/// Whether `key` could sign the class before the root of `epoch` too, so that this root has not revoked it.
pub(super) fn outlasted(trust: &Trust, key: PublicKey, class: &ClassName, epoch: u32) -> bool {
    void::lists(trust, epoch.saturating_sub(1), key, class)
}

pub(super) fn is_delegates(trust: &Trust, key: PublicKey) -> bool {
    trust.root().release_keys.iter().any(|listed| listed.key == key && listed.is_delegated())
}
