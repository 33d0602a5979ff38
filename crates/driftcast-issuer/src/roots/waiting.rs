//! A revocation of keys that is proposed and not in force. No other root takes its place unless the operator chose that.
//!
//! The proposing machine has its file. A shared store has only its epoch, which stops a rotation but never a revocation,
//! since a thief can write there.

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
    let own = own_proposal(machine).filter(|own| is_unmet(own, ledger)).map(|own| own.body().epoch);
    let epoch = own.max(announced(&ledger.state))?;
    Some(if epoch > ledger.trust.epoch() { UnmetRevocation::Waiting } else { UnmetRevocation::Passed })
}

/// Fails if `next` would take the place of a revocation, and do less.
pub(super) fn check(machine: &Machine, ledger: &Ledger, next: &Proposal) -> Result<()> {
    let (path, own) = (machine.paths.proposal(), own_proposal(machine));
    // The signatures cover only the root, so the copy that never left says best what else was meant.
    let is_own = |own: &Proposal| own.body() == next.body();
    let revokes = next.revokes() || own.as_ref().is_some_and(|own| is_own(own) && own.revokes());
    match own.filter(|own| !is_own(own)) {
        Some(own) if is_unmet(&own, ledger) && !revokes => Err(IssuerError::RevocationWaits(path)),
        Some(own) if is_unmet(&own, ledger) => {
            let removals = spared(&own, next.body()).into_iter().map(|key| format!("--remove {}", hex::encode(key.0)));
            let flags =
                Vec::from_iter(removals.chain((own.overrules() && !next.overrules()).then(|| "--overrule".into())));
            if flags.is_empty() { Ok(()) } else { Err(IssuerError::RevokesLess { path, flags: flags.join(" ") }) }
        }
        _ if revokes => Ok(()),
        Some(own) if own.hides_purpose() && own.body().epoch == next.body().epoch => Err(IssuerError::MayRevoke(path)),
        _ => announced(&ledger.state).map_or(Ok(()), |_| Err(IssuerError::RevocationAnnounced)),
    }
}

/// As [`check`], for a root that comes back signed. If it was proposed before the revocation that waits here, its keys may
/// have been stolen with the rest, whatever it does.
pub(super) fn check_signed(machine: &Machine, ledger: &Ledger, next: &Proposal) -> Result<()> {
    if own_proposal(machine).is_some_and(|own| own.body() != next.body() && is_unmet(&own, ledger)) {
        return Err(IssuerError::RevocationWaits(machine.paths.proposal()));
    }
    check(machine, ledger, next)
}

fn own_proposal(machine: &Machine) -> Option<Proposal> {
    Proposal::read(&*machine.disk, &machine.paths.proposal()).ok()
}

fn announced(state: &State) -> Option<u32> {
    state.proposed_revocations.last().filter(|epoch| Some(*epoch) > state.revocations.last()).copied()
}

fn is_unmet(proposal: &Proposal, Ledger { state, trust, .. }: &Ledger) -> bool {
    let epoch = proposal.body().epoch;
    let is_accepted = trust.root_at(epoch).is_ok_and(|root| root == proposal.body());
    let is_done = state.revocations.last() >= Some(&epoch) && spared(proposal, trust.root()).is_empty();
    proposal.revokes() && !is_accepted && !is_done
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
