//! A revocation of keys that is proposed and not in force. No other root takes its place unless the operator chose that.
//!
//! The proposing machine has its file, and a copy, since people carry that file away and put others in its place. A shared
//! store has only its epoch, which stops a rotation but never a revocation, since a thief can write there.

use std::collections::BTreeSet;
use std::path::PathBuf;

use driftcast_format::statement::{Holder, PublicKey, RootBody};

use super::announcements;
use super::proposal::Proposal;
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::state::Announcement;
use crate::tenure::Tenure;
use crate::{Issuer, IssuerError, Result};

/// How a revocation of keys stands that was asked for, and is not in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnmetRevocation {
    /// It waits for the root holders.
    Waiting,
    /// Another root has taken its epoch and has not done its work, so it must be proposed again.
    Passed,
}

impl Issuer {
    /// Gives up the revocation of keys that this machine has proposed, and tells the other machines of a shared store.
    pub fn abandon_revocation(&self) -> Result<()> {
        let (machine, ledger) = (&self.0, &self.0.ledger()?);
        let had_files = machine.locked(|tenure| {
            let paths = Vec::from_iter(own_unmet(machine, ledger).map(|(path, _)| path));
            paths.iter().try_for_each(|path| tenure.remove(path)).map(|()| !paths.is_empty())
        })?;
        let given_up = given_up(machine, ledger);
        announcements::withdraw(machine, &given_up);
        match announced(machine, ledger) {
            Some(_) => Err(IssuerError::OthersRevocation),
            None if had_files || !given_up.is_empty() => Ok(()),
            None => Err(IssuerError::NoRevocationWaits),
        }
    }
}

/// Tells the other machines of a shared store of a revocation that waits, or of those that were given up for a rotation.
pub(super) fn announce(machine: &Machine, ledger: &Ledger, proposal: &Proposal) {
    if !proposal.revokes() {
        announcements::withdraw(machine, &given_up(machine, ledger));
    } else if machine.stores.remote.is_some() && !proposal.is_sealed() {
        announcements::make(machine, proposal.body());
    }
}

pub(crate) fn unmet(machine: &Machine, ledger: &Ledger) -> Option<UnmetRevocation> {
    let own = own_unmet(machine, ledger).map(|(_, own)| own.body().epoch);
    let epoch = own.chain(announced(machine, ledger)).max()?;
    Some(if epoch > ledger.trust.epoch() { UnmetRevocation::Waiting } else { UnmetRevocation::Passed })
}

/// Makes `next` the root that waits here, if [`check`] allows. The caller's own check may be long past.
pub(super) fn save(machine: &Machine, ledger: &Ledger, next: &Proposal, mut keep_keys: impl FnMut()) -> Result<()> {
    let [copy, carried] = files(machine);
    machine.locked(|tenure| {
        check(machine, ledger, next)?;
        keep_keys();
        // If this command is killed between its writes, a copy that was left would pass for the last that was asked.
        drop_copy(machine, tenure)?;
        tenure.replace(&carried, next.to_file())?;
        // The copy must not hold up a revocation: the disk may have no room for it, or none for a commit that can follow at once.
        let is_copied = next.revokes() && !next.is_sealed() && tenure.replace(&copy, next.to_file()).is_ok();
        if is_copied { Ok(()) } else { tenure.remove(&copy) }
    })
}

/// Gives the copy's room to a commit that lacks it. Returns whether there was any to give.
pub(crate) fn make_room(machine: &Machine) -> bool {
    machine.locked(|tenure| drop_copy(machine, tenure)).unwrap_or(false)
}

/// Removes the copy if the other file says the same. Returns whether it did.
fn drop_copy(machine: &Machine, tenure: &Tenure<'_>) -> Result<bool> {
    match &Vec::from_iter(own(machine))[..] {
        [(path, copy), (_, carried)] if copy.is_like(carried) => tenure.remove(path).map(|()| true),
        _ => Ok(false),
    }
}

/// Removes the proposals that have nothing left to do. Another may have been made since a root was accepted.
pub(super) fn discard_spent(machine: &Machine, ledger: &Ledger) -> Result<()> {
    let is_spent = |own: &Proposal| own.body().epoch <= ledger.trust.epoch() && !is_unmet(own, ledger);
    machine.locked(|tenure| {
        let spent = own(machine).filter(|(_, own)| is_spent(own)).map(|(at, _)| at);
        spent.chain(announcements::spent_marks(machine, &ledger.state)).try_for_each(|at| tenure.remove(&at))
    })
}

/// Fails if `next` would take the place of a revocation, and do less.
pub(super) fn check(machine: &Machine, ledger: &Ledger, next: &Proposal) -> Result<()> {
    let next = &original(machine, next).filter(Proposal::revokes).unwrap_or_else(|| next.clone());
    let (paths, others): (Vec<_>, Vec<_>) =
        own_unmet(machine, ledger).filter(|(_, own)| own.body() != next.body()).unzip();
    if others.iter().any(|own| !next.revokes() || next.body().epoch < own.body().epoch) {
        return Err(IssuerError::RevocationWaits(paths));
    }
    let flags = BTreeSet::from_iter(others.iter().flat_map(|own| flags_beyond(own, next)));
    if !flags.is_empty() {
        return Err(IssuerError::RevokesLess { paths, flags: Vec::from_iter(flags).join(" ") });
    }
    if next.revokes() {
        return Ok(());
    }
    let is_rival = |own: &Proposal| own.body() != next.body() && own.body().epoch == next.body().epoch;
    match own(machine).find(|(_, own)| own.hides_purpose() && is_rival(own)) {
        Some((path, _)) => Err(IssuerError::MayRevoke(path)),
        None => announced(machine, ledger).map_or(Ok(()), |_| Err(IssuerError::RevocationAnnounced)),
    }
}

/// As [`check`], for a root that comes back signed. If it was proposed before the revocation that waits here, its keys may
/// have been stolen with the rest, whatever it does.
pub(super) fn check_signed(machine: &Machine, ledger: &Ledger, next: &Proposal) -> Result<()> {
    let (paths, unmet): (Vec<_>, Vec<_>) = own_unmet(machine, ledger).unzip();
    let last_asked = unmet.iter().reduce(|copy, carried| if follows(carried, copy) { carried } else { copy });
    if last_asked.is_some_and(|last_asked| last_asked.body() != next.body()) {
        let others = paths.into_iter().zip(unmet).filter(|(_, own)| own.body() != next.body());
        return Err(IssuerError::RevocationWaits(others.map(|(path, _)| path).collect()));
    }
    check(machine, ledger, next)
}

/// Whether the revocation `one` was asked for after `other`. A command that is killed may not have renewed the copy.
/// Dates alone do not show it, since clocks step back, but a revocation replaces only one that does no more.
fn follows(one: &Proposal, other: &Proposal) -> bool {
    let does_more = flags_beyond(one, other).next().is_some();
    one.body().epoch > other.body().epoch || (does_more && one.body().issued >= other.body().issued)
}

/// The flags that `one` was given and `other` lacks.
fn flags_beyond(one: &Proposal, other: &Proposal) -> impl Iterator<Item = String> {
    let removals = spared(one, other.body()).into_iter().map(|key| format!("--remove {}", hex::encode(key.0)));
    removals.chain((one.overrules() && !other.overrules()).then(|| "--overrule".into()))
}

/// This machine's copy of `proposal`. The signatures cover only the root, so that says best what else was meant.
pub(crate) fn original(machine: &Machine, proposal: &Proposal) -> Option<Proposal> {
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

fn announced(machine: &Machine, ledger: &Ledger) -> Option<u32> {
    let given_up = given_up(machine, ledger);
    announcements::open(&ledger.state).filter(|it| !given_up.contains(it)).map(|it| it.epoch).max()
}

/// The revocations that this machine has announced, if the operator has deleted their files.
fn given_up(machine: &Machine, ledger: &Ledger) -> BTreeSet<Announcement> {
    let own = announcements::open(&ledger.state).filter(|it| announcements::is_own(machine, it));
    own.filter(|_| own_unmet(machine, ledger).next().is_none()).copied().collect()
}

fn is_unmet(proposal: &Proposal, Ledger { state, trust, .. }: &Ledger) -> bool {
    let epoch = proposal.body().epoch;
    let is_accepted = trust.root_at(epoch).is_ok_and(|root| root == proposal.body());
    let overruled = |at: &u32| state.overruling_revocations.contains(at) && !state.plain_revocations.contains(at);
    let is_as_strong = |since: &u32| !proposal.overrules() || overruled(since);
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
