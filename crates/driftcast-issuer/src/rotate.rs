//! Moving to a new root: new online keys, and each class's newest release signed again with them.

use driftcast_core::statement::{PublicKey, ReleaseBody, ReleaseKey, RootBody, Trust};
use driftcast_core::{ClassName, Timestamp, Version};

use crate::epoch_note::EpochNote;
use crate::error::At;
use crate::history::Source;
use crate::keys::{Custody, Key, NewKeys};
use crate::ledger::{Ledger, Standing};
use crate::log::Record;
use crate::machine::Machine;
use crate::proposal::Proposal;
use crate::signing::Repeater;
use crate::state::{State, signed_roots};
use crate::status::Contender;
use crate::{Entropy, IssuerError, Result, authorship};

/// What a new root changes, besides replacing the issuer's own release and heartbeat keys.
#[derive(Clone, Debug, Default)]
pub struct Change {
    /// Set if the old keys were stolen.
    pub revocation: Option<Revocation>,
    /// The operator knows that the fleet has no later root, although the issuer was restored.
    pub unheard: bool,
    /// The notes of those root keys that are kept outside the issuer's directory.
    pub notes: Vec<EpochNote>,
    /// Root keys and delegated keys to drop.
    pub remove: Vec<PublicKey>,
    /// Keys that others hold, each limited to some classes.
    pub delegate: Vec<ReleaseKey>,
    /// Root keys to add.
    pub add_root_keys: Vec<PublicKey>,
    /// How many root keys must sign from now on.
    pub threshold: Option<u8>,
    /// The proof of work from now on.
    pub stamp_bits: Option<u8>,
    /// How the new online keys are protected. By default it is as for those that they replace.
    pub custody: Option<Custody>,
}

/// After a theft, a decision of the old keys counts only if the revocation signs it again. It does so for those that
/// were made on this machine, since a thief may have written the others to a shared store.
#[derive(Clone, Debug, Default)]
pub struct Revocation {
    /// The operator decides that each class is to hold its [`Candidate`], urgently, whatever was signed elsewhere.
    /// Without this, candidates are only repeated, and a device that has a later release keeps it.
    pub overrule: bool,
    /// The versions of candidates from other machines that the operator trusts.
    pub trusted: Vec<Version>,
}

/// The last decision that the log has of a class.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// Its class.
    pub class: ClassName,
    /// The signed facts of it.
    pub decision: Contender,
    /// Whether it is known to have been made on this machine.
    pub is_made_here: bool,
}

/// What accepting a root did.
#[derive(Clone, Debug)]
pub struct Rotation {
    /// The chain with the new root.
    pub trust: Trust,
    /// The releases that were signed again.
    pub resigned: Vec<Record>,
    /// Classes of which devices may have a thief's release. They keep it until the operator decides.
    pub disputed: Vec<ClassName>,
    /// The other classes whose newest release may not be the one held here. They must be published anew.
    pub left_behind: Vec<ClassName>,
}

pub(crate) fn candidates(machine: &Machine) -> Result<Vec<Candidate>> {
    let ledger = machine.read()?;
    let candidate = |class: &ClassName| {
        let mark = &ledger.own(class)?.0.mark;
        let is_made_here = authorship::is_made_here(machine, class, mark);
        Some(Candidate { class: class.clone(), decision: mark.into(), is_made_here })
    };
    Ok(ledger.classes.keys().filter_map(candidate).collect())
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
    let own_marks = || ledger.classes.values().filter_map(|verdict| Some(&verdict.own.as_ref()?.0.mark));
    // A version that is no longer a class's last names nothing, or a thief could hold off the revocation by publishing.
    let named = change
        .revocation
        .iter()
        .flat_map(|revocation| &revocation.trusted)
        .flat_map(|version| own_marks().filter(|mark| [mark.rank.version, mark.id().version].contains(version)));
    let trusted: Vec<_> = named.map(|mark| mark.fingerprint()).collect();

    let (old, mut keys) = (ledger.trust.root(), NewKeys::new(&*machine.disk));
    let mut generate = |role, replaced: Option<PublicKey>| {
        let inherited = || replaced.and_then(|key| keyring.get(key)).map(Key::custody).unwrap_or_default();
        keys.generate(&change.custody.clone().unwrap_or_else(inherited), role, entropy)
    };
    let own = old.release_keys.iter().find(|listed| listed.classes.is_empty());
    let release = generate("release", own.map(|listed| listed.key))?;
    let heartbeat = generate("heartbeat", Some(old.heartbeat_key))?;
    let now = machine.store_time().map_or(now, |latest| now.min(latest));
    let body = next_root(old, change, release.public(), heartbeat.public(), now)?;
    let overrule = change.revocation.as_ref().is_some_and(|revocation| revocation.overrule);
    let mut proposal = Proposal::new(Some(&ledger.trust), body, machine.mtu, overrule)?;
    proposal.trusted = change.revocation.as_ref().map(|_| trusted);
    let mut signers = root_keys.to_vec();
    for (_, key) in keyring.0 {
        signers.extend(proposal.wants(&key)?.then_some(key));
    }
    proposal.sign(&signers)?;
    let _lock = machine.lock()?;
    keys.save(&paths.keys())?;
    keys.keep();
    proposal.write(&*machine.disk, &paths.proposal())?;
    Ok(proposal)
}

/// Hearing a neighbour proves nothing about the rest of the fleet, so it takes a root key's note or the operator's word
/// to show that a restored issuer has forgotten no root. A key that has never rotated has no note. Since it may also
/// have lost one, that counts only together with a neighbour.
fn refuse_second_root(machine: &Machine, ledger: &Ledger, change: &Change) -> Result<()> {
    let (fleet, epoch) = (ledger.trust.fleet().to_string(), ledger.trust.epoch());
    let may_lack_root = ledger.state.restores.may_lack_root();
    // A root that still waits in the directory was never put into force, so the operator may start again.
    let waiting = Proposal::read(&*machine.disk, &machine.paths.proposal()).ok();
    let waiting = waiting.filter(|waiting| !may_lack_root && waiting.body().epoch == epoch + 1);
    let mut is_vouched_for = change.unheard;
    for note in &change.notes {
        match note.last_epoch(&fleet) {
            Some(last) if last > epoch => {
                let taken = || Err(IssuerError::EpochTaken { note: note.path().into(), epoch: last });
                waiting.as_ref().map_or_else(taken, |waiting| note.check(waiting))?;
            }
            Some(last) => is_vouched_for |= last == epoch,
            None => is_vouched_for |= epoch == 1 && !ledger.state.restores.is_unheard(),
        }
    }
    if may_lack_root && !is_vouched_for { Err(IssuerError::Unheard(epoch)) } else { Ok(()) }
}

pub(crate) fn accept(machine: &Machine, proposal: &Proposal) -> Result<Rotation> {
    let (trust, mut made) = (proposal.trust()?, None::<Rotation>);
    let (roots, mut repeater) = (signed_roots(&trust), Repeater::new(machine));
    let rotation = machine.transact(|state| {
        if let Some(made) = made.as_ref().filter(|_| state.roots.starts_with(&roots)) {
            return Ok(made.clone());
        }
        if state.roots.first().is_some_and(|first| *first != roots[0]) {
            return Err(IssuerError::OtherFleet(machine.paths.proposal()));
        }
        if state.roots != roots[..roots.len() - 1] {
            return Err(IssuerError::StaleProposal { proposed: trust.epoch() - 1, current: state.roots.len() as u32 });
        }
        require_online_keys(machine, trust.root())?;
        state.roots.clone_from(&roots);
        state.rotations.insert(trust.epoch());
        state.restores.note_rotation();
        let resigned = match &proposal.trusted {
            // An earlier program's proposal may overrule without saying that it revokes.
            None if !proposal.overrule => repeater.renew(state)?,
            _ => carry_over_trusted(machine, state, proposal, &mut repeater)?,
        };
        Ok(made.insert(describe(machine.verify(state.clone())?, resigned)).clone())
    })?;
    let finished = machine.ledger().and_then(|ledger| machine.hand_out(&ledger));
    finished.map_err(|error| IssuerError::Unfinished(error.into()))?;
    // What is left over can sign nothing that a device with the new root accepts.
    let _ = discard_retired(machine, &trust);
    Ok(rotation)
}

/// Signs again each candidate that is trusted and known to be the last, and leaves no other of the old keys trusted.
fn carry_over_trusted(
    machine: &Machine,
    state: &mut State,
    proposal: &Proposal,
    repeater: &mut Repeater<'_>,
) -> Result<Vec<Record>> {
    let (old, mut records) = (machine.verify(state.clone())?, Vec::new());
    state.revocations.insert(old.trust.epoch());
    let version = Version::new(old.trust.epoch(), old.trust.root().issued.0);
    for (class, verdict) in &old.classes {
        let Some((entry, own)) = &verdict.own else { continue };
        let is_trusted = old.trusts(class)(&entry.mark)
            && (authorship::is_made_here(machine, class, &entry.mark)
                || proposal.trusted.iter().flatten().any(|trusted| *trusted == entry.mark.fingerprint()));
        let is_last = old.offered(class).is_some() || (proposal.overrule && verdict.newest.1 == Source::Stranger);
        if !is_trusted || !is_last || old.may_be_superseded(class, own) {
            continue;
        }
        let body = match proposal.overrule {
            true => {
                let (lineage, _) = old.state.history(class).succession();
                ReleaseBody { version, urgent: version, repeats: None, lineage, ..(**own).clone() }
            }
            false => ReleaseBody { version, repeats: Some(own.decision()), ..(**own).clone() },
        };
        records.push(repeater.repeat(state, &old.trust, &body, &entry.files)?);
    }
    Ok(records)
}

fn describe(ledger: Ledger, resigned: Vec<Record>) -> Rotation {
    let (mut disputed, mut left_behind) = (Vec::new(), Vec::new());
    for (class, verdict) in &ledger.classes {
        match ledger.standing(class) {
            _ if verdict.outcome.winner.is_none() => disputed.push(class.clone()),
            Standing::Overtaken => disputed.push(class.clone()),
            Standing::Current | Standing::Ended | Standing::Delegated => {}
            _ => left_behind.push(class.clone()),
        }
    }
    Rotation { trust: ledger.trust, resigned, disputed, left_behind }
}

/// Refuses a root whose own keys were made somewhere else, as accepting it would end publishing here.
fn require_online_keys(machine: &Machine, root: &RootBody) -> Result<()> {
    let keyring = machine.keyring()?;
    let own = root.release_keys.iter().filter(|listed| listed.classes.is_empty()).map(|listed| listed.key);
    match own.chain([root.heartbeat_key]).all(|key| keyring.get(key).is_some()) {
        true => Ok(()),
        false => Err(IssuerError::NoKey { dir: machine.paths.keys(), what: "releases".into(), epoch: root.epoch }),
    }
}

/// Removes the proposal and the online keys of earlier epochs. Root keys are never removed.
fn discard_retired(machine: &Machine, trust: &Trust) -> Result<()> {
    let roots = (1..=trust.epoch()).map(|epoch| trust.root_at(epoch)).collect::<std::result::Result<Vec<_>, _>>()?;
    for (path, key) in machine.keyring()?.0 {
        let key = key.public();
        let was_root = roots.iter().any(|root| root.root_keys.contains(&key));
        if !was_root && !is_online(trust.root(), key) && roots.iter().any(|root| is_online(root, key)) {
            machine.disk.remove(&path).at(path)?;
        }
    }
    machine.disk.remove(&machine.paths.proposal()).at(machine.paths.proposal())
}

fn is_online(root: &RootBody, key: PublicKey) -> bool {
    root.heartbeat_key == key || root.release_keys.iter().any(|listed| listed.key == key)
}

fn next_root(
    old: &RootBody,
    change: &Change,
    release_key: PublicKey,
    heartbeat_key: PublicKey,
    issued: Timestamp,
) -> Result<RootBody> {
    if let Some(key) = change.remove.iter().find(|key| !old.root_keys.contains(key) && !is_online(old, **key)) {
        return Err(IssuerError::UnlistedKey(hex::encode(key.0)));
    }
    if change.delegate.iter().any(|listed| listed.classes.is_empty()) {
        return Err(IssuerError::NoClasses);
    }
    let stays = |key: &PublicKey| !change.remove.contains(key);
    let is_redefined = |key| change.delegate.iter().any(|listed| listed.key == key);
    let delegated =
        old.release_keys.iter().filter(|old| !old.classes.is_empty() && stays(&old.key) && !is_redefined(old.key));
    let own = ReleaseKey { key: release_key, classes: Vec::new() };
    Ok(RootBody {
        epoch: old.epoch + 1,
        issued,
        threshold: change.threshold.unwrap_or(old.threshold),
        root_keys: old.root_keys.iter().copied().filter(stays).chain(change.add_root_keys.iter().copied()).collect(),
        release_keys: [&own].into_iter().chain(delegated).chain(&change.delegate).cloned().collect(),
        heartbeat_key,
        stamp_bits: change.stamp_bits.unwrap_or(old.stamp_bits),
    })
}
