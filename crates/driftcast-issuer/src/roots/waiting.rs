//! A revocation of keys that is proposed and not in force. No other root takes its place unless the operator chose that.
//!
//! The proposing machine has its file, and a copy, since people carry that file away and put others in its place. A shared
//! store has only its epoch, which stops a rotation but never a revocation, since a thief can write there.

use std::collections::BTreeSet;
use std::path::PathBuf;

use driftcast_format::statement::{Holder, PublicKey, RootBody};

use super::proposal::Proposal;
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::state::State;
use crate::{IssuerError, Result};

/// How a revocation of keys stands that was asked for, and is not in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnmetRevocation {
    /// It waits for the root holders.
    Waiting,
    /// Another root has taken its epoch and has not done its work, so it must be proposed again.
    Passed,
}

/// Tells the other machines of a shared store. One that fails must not hold up a revocation, and learns from the spare.
pub(crate) fn announce(machine: &Machine, proposal: &Proposal) {
    let note = |machine: &Machine| machine.note(|state| Ok(state.proposed_revocations.insert(proposal.body().epoch)));
    if machine.stores.remote.is_some() && proposal.revokes() && !proposal.is_sealed() {
        let _ = note(machine).or_else(|_| note(&machine.without_store()));
    }
}

pub(crate) fn unmet(machine: &Machine, ledger: &Ledger) -> Option<UnmetRevocation> {
    let own = own_unmet(machine, ledger).map(|(_, own)| own.body().epoch);
    let epoch = own.chain(announced(&ledger.state)).max()?;
    Some(if epoch > ledger.trust.epoch() { UnmetRevocation::Waiting } else { UnmetRevocation::Passed })
}

/// Makes `next` the root that waits here, if [`check`] allows. The caller's own check may be long past.
pub(super) fn save(machine: &Machine, ledger: &Ledger, next: &Proposal, mut keep_keys: impl FnMut()) -> Result<()> {
    let [copy, carried] = files(machine);
    machine.locked(|tenure| {
        check(machine, ledger, next)?;
        keep_keys();
        tenure.replace(&carried, next.to_file())?;
        // A disk that has no room for the copy must not hold up a revocation.
        let is_copied = next.revokes() && tenure.replace(&copy, next.to_file()).is_ok();
        if is_copied { Ok(()) } else { tenure.remove(&copy) }
    })
}

/// Removes the proposals that have nothing left to do. Another may have been made since a root was accepted.
pub(super) fn discard_spent(machine: &Machine, ledger: &Ledger) -> Result<()> {
    let is_spent = |own: &Proposal| own.body().epoch <= ledger.trust.epoch() && !is_unmet(own, ledger);
    machine.locked(|tenure| own(machine).filter(|(_, own)| is_spent(own)).try_for_each(|(at, _)| tenure.remove(&at)))
}

/// Fails if `next` would take the place of a revocation, and do less.
pub(super) fn check(machine: &Machine, ledger: &Ledger, next: &Proposal) -> Result<()> {
    let next = &original(machine, next).filter(Proposal::revokes).unwrap_or_else(|| next.clone());
    let (paths, others): (Vec<_>, Vec<_>) =
        own_unmet(machine, ledger).filter(|(_, own)| own.body() != next.body()).unzip();
    if others.iter().any(|own| !next.revokes() || next.body().epoch < own.body().epoch) {
        return Err(IssuerError::RevocationWaits(paths));
    }
    let removals = others.iter().flat_map(|own| spared(own, next.body()));
    let mut flags = BTreeSet::from_iter(removals.map(|key| format!("--remove {}", hex::encode(key.0))));
    flags.extend((others.iter().any(Proposal::overrules) && !next.overrules()).then(|| "--overrule".into()));
    if !flags.is_empty() {
        return Err(IssuerError::RevokesLess { paths, flags: Vec::from_iter(flags).join(" ") });
    }
    if next.revokes() {
        return Ok(());
    }
    let is_rival = |own: &Proposal| own.body() != next.body() && own.body().epoch == next.body().epoch;
    match own(machine).find(|(_, own)| own.hides_purpose() && is_rival(own)) {
        Some((path, _)) => Err(IssuerError::MayRevoke(path)),
        None => announced(&ledger.state).map_or(Ok(()), |_| Err(IssuerError::RevocationAnnounced)),
    }
}

/// As [`check`], for a root that comes back signed. If it was proposed before the revocation that waits here, its keys may
/// have been stolen with the rest, whatever it does.
pub(super) fn check_signed(machine: &Machine, ledger: &Ledger, next: &Proposal) -> Result<()> {
    let (paths, unmet): (Vec<_>, Vec<_>) = own_unmet(machine, ledger).unzip();
    if unmet.first().is_some_and(|last_asked| last_asked.body() != next.body()) {
        let others = paths.into_iter().zip(unmet).filter(|(_, own)| own.body() != next.body());
        return Err(IssuerError::RevocationWaits(others.map(|(path, _)| path).collect()));
    }
    check(machine, ledger, next)
}

/// This machine's copy of `proposal`. The signatures cover only the root, so that says best what else was meant.
pub(super) fn original(machine: &Machine, proposal: &Proposal) -> Option<Proposal> {
    own(machine).map(|(_, own)| own).find(|own| own.body() == proposal.body())
}

/// The one that never leaves comes first.
fn files(machine: &Machine) -> [PathBuf; 2] {
    [machine.paths.waiting_revocation(), machine.paths.proposal()]
}

fn own(machine: &Machine) -> impl Iterator<Item = (PathBuf, Proposal)> {
    files(machine).into_iter().filter_map(|path| Proposal::read(&*machine.disk, &path).ok().map(|own| (path, own)))
}

fn own_unmet(machine: &Machine, ledger: &Ledger) -> impl Iterator<Item = (PathBuf, Proposal)> {
    own(machine).filter(|(_, own)| is_unmet(own, ledger))
}

fn announced(state: &State) -> Option<u32> {
    state.proposed_revocations.last().filter(|epoch| Some(*epoch) > state.revocations.last()).copied()
}

fn is_unmet(proposal: &Proposal, Ledger { state, trust, .. }: &Ledger) -> bool {
    let epoch = proposal.body().epoch;
    let is_accepted = trust.root_at(epoch).is_ok_and(|root| root == proposal.body());
    let is_as_strong = |since: &u32| !proposal.overrules() || !state.plain_revocations.contains(since);
    let is_done = state.revocations.range(epoch..).any(is_as_strong) && spared(proposal, trust.root()).is_empty();
    proposal.revokes() && !is_accepted && !is_done && proposal.fleet().is_ok_and(|fleet| fleet == trust.fleet())
}

/// The keys that `proposal` removes and `root` lists.
fn spared(proposal: &Proposal, root: &RootBody) -> Vec<PublicKey> {
    let mut keys = proposal.old().ok().flatten().map_or_else(Vec::new, |old| lasting_keys(old.root()));
    keys.retain(|key| !lasting_keys(proposal.body()).contains(key) && lasting_keys(root).contains(key));
    keys
}

/// The keys that stay from root to root until they are removed.
fn lasting_keys(root: &RootBody) -> Vec<PublicKey> {
    let others = root.release_keys.iter().filter(|listed| listed.holder != Holder::Issuer);
    root.root_keys.iter().copied().chain(others.map(|listed| listed.key)).collect()
}
