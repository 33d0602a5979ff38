//! Moving to a new root: new online keys, and each class's newest release signed again with them.

use std::collections::BTreeSet;

use driftcast_format::statement::{Holder, PublicKey, Release, ReleaseKey, RootBody, Trust};
use driftcast_format::{ClassName, Timestamp};

use super::change::Change;
use super::proposal::Proposal;
use super::revocation::{self, Candidate, Fate, Revocation};
use super::{release_keys, waiting};
use crate::error::At;
use crate::history::History;
use crate::keys::{Key, NewKeys, Role};
use crate::lists::{lifecycle, standing};
use crate::replica::attestation::LineKind;
use crate::replica::ledger::{Ledger, Standing, is_delegated};
use crate::replica::line::Record;
use crate::replica::machine::Machine;
use crate::replica::rollout_report::RolloutReport;
use crate::replica::signing::Repeater;
use crate::replica::state::signed_roots;
use crate::replica::{authorship, status, suspicion, void};
use crate::{Entropy, IssuerError, Result};

const RELEASE: Role = |root| Some(root.release_keys.iter().find(|listed| listed.holder == Holder::Issuer)?.key);
const HEARTBEAT: Role = |root| Some(root.heartbeat_key);

/// What accepting a root did.
#[derive(Clone, Debug)]
pub struct Rotation {
    /// The chain with the new root.
    pub trust: Trust,
    /// For a revocation, what became of each class's last decision.
    pub candidates: Vec<Candidate>,
    /// The releases that were signed again.
    pub resigned: Vec<Record>,
    /// Classes of which devices may have a thief's release. They keep it until the operator decides.
    pub disputed: Vec<ClassName>,
    /// For a revocation, the classes that only a revoked key was heard to publish, and then to retire. A device that
    /// missed the retirement keeps the thief's release until the operator retires the class.
    pub leftovers: Vec<ClassName>,
    /// For a revocation, the other classes that it could not overrule, since they are delegated. The stolen key could
    /// sign them too, and a device keeps its release until the class is published under the new root.
    pub not_overruled: Vec<ClassName>,
    /// The other classes whose newest release may not be the one held here, or has lost its files. They must be published anew.
    pub left_behind: Vec<ClassName>,
    /// For a revocation, the classes that were only repeated, since another machine may have published them without the
    /// shared store. A device keeps any later release of the old keys until the operator decides.
    pub only_repeated: Vec<ClassName>,
    /// The rollouts that it ended by giving their classes to a panel. Devices keep what they have until the panel signs.
    pub ended_rollouts: Vec<(ClassName, RolloutReport)>,
    /// Why the spare has no record of it. Until it has, a restore of the shared store would lose what was signed.
    pub unrecorded: Option<String>,
}

/// Whether the machine has an online key whose protection new ones can inherit.
pub(crate) fn has_online_key(machine: &Machine, change: &Change) -> Result<bool> {
    Ok(machine.keyring()?.predecessor(&machine.read()?.trust, &change.add_root_keys, RELEASE).is_some())
}

pub(crate) fn propose(
    machine: &Machine,
    change: &Change,
    root_keys: &[Key],
    now: Timestamp,
    entropy: Entropy<'_>,
) -> Result<Proposal> {
    let (ledger, keyring, paths) = (machine.ledger()?, machine.keyring()?, &machine.paths);
    refuse_second_root(machine, &ledger, change)?;

    let (old, mut keys) = (ledger.trust.root(), NewKeys::new(&*machine.disk));
    let mut generate =
        |name, role| match (&change.custody, keyring.predecessor(&ledger.trust, &change.add_root_keys, role)) {
            (None, Some(old)) => keys.succeed(old, name, entropy),
            (custody, _) => keys.generate(&custody.clone().unwrap_or_default(), name, entropy),
        };
    let (release, heartbeat) = (generate("release", RELEASE)?, generate("heartbeat", HEARTBEAT)?);
    let now = machine.store_time().map_or(now, |latest| now.min(latest));
    let twins = if change.abandon_twins { Vec::new() } else { ledger.state.twin_roots.stranded(&ledger.trust) };
    let release_keys = release_keys::next(&ledger, &twins, change, release.public())?;
    let body = next_root(old, change, release_keys, heartbeat.public(), now)?;
    standing::names(&ledger).try_for_each(|list| lifecycle::refuse_signers(&body, list))?;
    crate::secrets::check_root(&ledger, &body)?;
    // Nothing may hold up the revocation of a stolen key.
    if change.revocation.is_none() {
        crate::publish::small::check_root(&ledger, &body)?;
    }
    let mut proposal = Proposal::new(Some(&ledger.trust), body, machine.mtu)?;
    proposal.allow_for(&ledger.state.restores.found);
    if let Some(revocation) = &change.revocation {
        // Signatures may take days to collect, and by then a short name could fit something else.
        let named = revocation::judge(machine, &ledger, revocation).into_iter().filter(|it| it.fate == Fate::Named);
        let ambiguous = revocation.trusted.iter().filter(|name| name.meanings(&ledger.state, &[]).len() > 1).cloned();
        proposal.revoke(Revocation { trusted: named.map(|it| it.name()).chain(ambiguous).collect(), ..*revocation });
    }
    waiting::check(machine, &ledger, &proposal)?;
    if change.abandon_twins {
        proposal.abandon_twins();
    }
    twins.iter().try_for_each(|branch| proposal.heal(branch))?;
    let mut signers = root_keys.to_vec();
    for (_, key) in keyring.0 {
        signers.extend(proposal.wants(&key)?.then_some(key));
    }
    proposal.sign(&signers)?;
    keys.made_for(proposal.fleet()?);
    keys.save(&paths.keys())?;
    let mut keys = Some(keys);
    waiting::save(machine, &ledger, &proposal, || keys.take().into_iter().for_each(NewKeys::keep))?;
    waiting::announce(machine, &ledger, &proposal);
    Ok(proposal)
}

/// Hearing a neighbour proves nothing about the rest of the fleet, so it takes the root keys' notes or the operator's
/// word to show that a restored issuer has forgotten no root. A key that has never rotated has no note, but nor has a
/// copy of one that has.
fn refuse_second_root(machine: &Machine, ledger: &Ledger, change: &Change) -> Result<()> {
    let (fleet, epoch) = (ledger.trust.fleet().to_string(), ledger.trust.epoch());
    let may_lack_root = ledger.state.restores.may_lack_root();
    // A root that still waits in the directory was never put into force, so the operator may start again.
    let waiting = Proposal::read(&*machine.disk, &machine.paths.proposal()).ok();
    let waiting = waiting.filter(|waiting| !may_lack_root && waiting.body().epoch == epoch + 1);
    let mut vouching = BTreeSet::new();
    for note in &change.notes {
        match note.last_epoch(&fleet) {
            Some(last) if last > epoch => {
                let taken = || Err(IssuerError::EpochTaken { note: note.path().into(), epoch: last });
                waiting.as_ref().map_or_else(taken, |waiting| note.check(waiting))?;
            }
            Some(last) if last == epoch => drop(vouching.insert(note.path())),
            _ => {}
        }
    }
    // Other holders may have signed a root without these keys. If that took most of them, one will refuse this root.
    let (holders, threshold) = (ledger.trust.root().root_keys.len(), usize::from(ledger.trust.root().threshold));
    let needed = if 2 * threshold > holders { 1 } else { holders - threshold + 1 };
    if may_lack_root && !change.unheard && vouching.len() < needed { Err(IssuerError::Unheard(epoch)) } else { Ok(()) }
}

/// `unheard` is as in [`Change`].
pub(crate) fn accept(machine: &Machine, proposal: &Proposal, unheard: bool) -> Result<Rotation> {
    let (trust, mut made) = (proposal.trust()?, None::<Rotation>);
    let (roots, mut repeater) = (signed_roots(&trust), Repeater::new(machine));
    let waiting = waiting::original(machine, proposal);
    let revocation = waiting.iter().chain([proposal]).find_map(Proposal::revocation);
    if revocation.is_none() && machine.stores.remote.is_some() {
        authorship::note_rotation(machine, trust.root())?;
    }
    let mut rotation = machine.transact(|state| {
        if let Some(made) = made.as_ref().filter(|_| state.roots.starts_with(&roots)) {
            return Ok(made.clone());
        }
        if state.roots.first().is_some_and(|first| *first != roots[0]) {
            return Err(IssuerError::OtherFleet(machine.paths.proposal()));
        }
        if state.roots != roots[..roots.len() - 1] {
            return Err(IssuerError::StaleProposal { proposed: trust.epoch() - 1, current: state.roots.len() as u32 });
        }
        if trust.epoch() > 1 {
            waiting::check_signed(machine, &machine.verify(state.clone())?, proposal)?;
        }
        // A root from before a restore may have been given up for another, which the issuer has forgotten.
        let is_allowed_for = waiting.iter().chain([proposal]).any(|it| it.allows_for(&state.restores.found));
        if trust.epoch() > 1 && state.restores.may_lack_root() && !is_allowed_for && !unheard {
            return Err(IssuerError::Unheard(trust.epoch() - 1));
        }
        require_online_keys(machine, trust.root())?;
        let before = state.clone();
        let ended_rollouts = match revocation.is_none() && trust.epoch() > 1 {
            true => rollouts_ended_by(trust.root(), &machine.verify(before.clone())?),
            false => Vec::new(),
        };
        state.roots.clone_from(&roots);
        state.rotations.insert(trust.epoch());
        state.restores.note_rotation();
        if waiting.as_ref().unwrap_or(proposal).abandons_twins() {
            state.twin_roots.abandon(trust.epoch() - 1);
        }
        suspicion::review(state, &trust, &machine.stores);
        if trust.epoch() > 1 {
            let kind = if revocation.is_some() { LineKind::Revocation } else { LineKind::Rotation };
            repeater.begin_rotation(state, &trust, kind);
        }
        let (candidates, resigned) = match &revocation {
            None => (Vec::new(), repeater.renew(state)?),
            Some(it) => revocation::carry_over(machine, &machine.verify(before)?, state, it, &mut repeater)?,
        };
        repeater.end_rotation(state, &trust)?;
        let old_root = trust.root_at(trust.epoch() - 1).ok().filter(|_| revocation.is_some());
        let delegates = old_root.iter().flat_map(|it| &it.release_keys).filter(|it| it.is_delegated());
        let delegated = delegates.flat_map(|it| &it.classes).cloned();
        let (kept, taken_back): (BTreeSet<_>, _) = delegated.partition(|class| is_delegated(trust.root(), class));
        // No delegate is left to publish these, and the operator must be able to retire one that was never heard here.
        taken_back.iter().for_each(|class| state.suspicions.note_leftover(class));
        let rotation = describe(machine.verify(state.clone())?, candidates, resigned, kept, &taken_back);
        Ok(made.insert(Rotation { ended_rollouts, ..rotation }).clone())
    })?;
    let finished = machine.ledger().and_then(|ledger| {
        // A full spare must not stop the revocation of a stolen key, so the commit went on without it.
        if machine.stores.shared().is_some() {
            rotation.unrecorded = machine.record(&ledger.state).err().map(|error| error.to_string());
        }
        machine.hand_out(&ledger)?;
        for record in &rotation.resigned {
            let is_it = |(_, own): &&(_, Release)| own.version == record.version && own.sha256 == record.sha256;
            let Some((entry, own)) = ledger.own(&record.class).filter(is_it) else { continue };
            if revocation.is_none() && !revocation::has_payloads(machine, entry, own)? {
                // The repeat serves the devices that have its bundle, and no other.
                rotation.left_behind.push(record.class.clone());
            } else if revocation.is_some() && machine.stores.remote.is_some() {
                // A later revocation can then vouch for what this one did.
                authorship::note(machine, own)?;
            }
        }
        Ok(ledger)
    });
    let ledger = finished.map_err(|error| IssuerError::Unfinished(error.into()))?;
    // What is left over can sign nothing that a device with the new root accepts.
    let _ = discard_retired(machine, &trust).and_then(|()| waiting::discard_spent(machine, &ledger));
    Ok(rotation)
}

/// A panel's class cannot have a rollout.
fn rollouts_ended_by(root: &RootBody, before: &Ledger) -> Vec<(ClassName, RolloutReport)> {
    let approved = before.classes.keys().filter(|class| root.panel_of(class).is_some());
    approved.filter_map(|class| Some((class.clone(), status::rollout(before, class)?))).collect()
}

/// The classes that were to be overruled and had a delegate are either still `delegated`, or `taken_back`.
fn describe(
    ledger: Ledger,
    candidates: Vec<Candidate>,
    resigned: Vec<Record>,
    delegated: BTreeSet<ClassName>,
    taken_back: &BTreeSet<ClassName>,
) -> Rotation {
    let (mut disputed, mut left_behind) = (Vec::new(), Vec::new());
    let is_revocation = ledger.state.revocations.contains(&ledger.trust.epoch());
    for (class, verdict) in ledger.classes.iter().filter(|(class, _)| !void::is_made_up(&ledger, class)) {
        let is_refused = is_revocation && !verdict.outcome.obstacles.is_empty();
        match ledger.standing(class) {
            _ if verdict.outcome.winner.is_none() || is_refused => disputed.push(class.clone()),
            Standing::Overtaken => disputed.push(class.clone()),
            Standing::Current | Standing::Ended | Standing::Delegated => {}
            _ => left_behind.push(class.clone()),
        }
    }
    disputed = disputed.iter().chain(taken_back).collect::<BTreeSet<_>>().into_iter().cloned().collect();
    let unheard = silenced_classes(&ledger.trust).filter(|class| !disputed.contains(class)).cloned();
    left_behind = left_behind.into_iter().chain(unheard).collect::<BTreeSet<_>>().into_iter().collect();
    let not_overruled = delegated.into_iter().filter(|class| !disputed.contains(class)).collect();
    let mut leftovers = void::leftovers(&ledger);
    let had_bundle = |history: &History| history.marks.keys().any(|mark| !history.ends_class(mark));
    leftovers.retain(|class| is_revocation && had_bundle(ledger.state.history(class)));
    let is_repeated = |class: &&ClassName| ledger.own(class).is_some_and(|(_, own)| own.repeats.is_some());
    let only_repeated =
        resigned.iter().map(|it| &it.class).filter(|it| is_revocation && is_repeated(it)).cloned().collect();
    let trust = ledger.trust;
    Rotation {
        trust,
        candidates,
        resigned,
        disputed,
        leftovers,
        not_overruled,
        left_behind,
        only_repeated,
        ended_rollouts: Vec::new(),
        unrecorded: None,
    }
}

/// The classes in which the newest root ends a delegate's releases. The issuer need not have heard of any.
fn silenced_classes(trust: &Trust) -> impl Iterator<Item = &ClassName> {
    let before = trust.epoch() - 1;
    let keys = trust.root_at(before).into_iter().flat_map(|root| &root.release_keys).zip(0..=u8::MAX);
    keys.filter(|(key, _)| key.is_delegated()).flat_map(move |(key, signer)| {
        key.classes.iter().filter(move |class| !trust.upholds_signer(before, signer, class.as_str()))
    })
}

/// Whether a root has dropped a delegate of `class`, and nothing has been decided since. Any decision under a later root
/// overrules that delegate's revocations, so no device would keep one, or send it back to be a conflict.
pub(crate) fn is_newly_taken_back(Ledger { state, trust, .. }: &Ledger, class: &ClassName) -> bool {
    let last = state.history(class).last_decided_in().unwrap_or(1);
    (last..trust.epoch()).any(|epoch| {
        let listed = trust.root_at(epoch).into_iter().flat_map(|root| &root.release_keys);
        listed.filter(|it| it.delegates(class)).any(|it| !void::lists(trust, epoch + 1, it.key, class))
    })
}

/// Refuses a root whose own keys were made somewhere else, as accepting it would end publishing here.
fn require_online_keys(machine: &Machine, root: &RootBody) -> Result<()> {
    let keyring = machine.keyring()?;
    let own = root.release_keys.iter().filter(|listed| listed.holder == Holder::Issuer).map(|listed| listed.key);
    match own.chain([root.heartbeat_key]).all(|key| keyring.get(key).is_some()) {
        true => Ok(()),
        false => Err(IssuerError::NoKey { dir: machine.paths.keys(), what: "releases".into(), epoch: root.epoch }),
    }
}

/// Removes the online keys of earlier epochs. Root keys are never removed.
fn discard_retired(machine: &Machine, trust: &Trust) -> Result<()> {
    let roots = (1..=trust.epoch()).map(|epoch| trust.root_at(epoch)).collect::<std::result::Result<Vec<_>, _>>()?;
    for (path, key) in machine.keyring()?.0 {
        let key = key.public();
        let was_root = roots.iter().any(|root| root.root_keys.contains(&key));
        if !was_root && !is_online(trust.root(), key) && roots.iter().any(|root| is_online(root, key)) {
            machine.disk.remove(&path).at(path)?;
        }
    }
    Ok(())
}

pub(crate) fn is_online(root: &RootBody, key: PublicKey) -> bool {
    root.heartbeat_key == key || root.release_keys.iter().any(|listed| listed.key == key)
}

pub(crate) fn check_removals(root: &RootBody, remove: &[PublicKey]) -> Result<()> {
    let unlisted = remove.iter().find(|key| !root.root_keys.contains(key) && !is_online(root, **key));
    unlisted.map_or(Ok(()), |key| Err(IssuerError::UnlistedKey(hex::encode(key.0))))
}

fn next_root(
    old: &RootBody,
    change: &Change,
    release_keys: Vec<ReleaseKey>,
    heartbeat_key: PublicKey,
    issued: Timestamp,
) -> Result<RootBody> {
    check_removals(old, &change.remove)?;
    let stays = |key: &PublicKey| !change.remove.contains(key);
    Ok(RootBody {
        epoch: old.epoch + 1,
        issued,
        threshold: change.threshold.unwrap_or(old.threshold),
        root_keys: old.root_keys.iter().copied().filter(stays).chain(change.add_root_keys.iter().copied()).collect(),
        release_keys,
        heartbeat_key,
        stamp_bits: change.stamp_bits.unwrap_or(old.stamp_bits),
        oldest_program: change.oldest_program.unwrap_or(old.oldest_program),
    })
}
