//! Moving to a new root: new online keys, and each class's newest release signed again with them.

use driftcast_core::statement::{PublicKey, Release, ReleaseBody, ReleaseKey, RootBody, Trust};
use driftcast_core::{ClassName, Timestamp, Version};

use crate::error::At;
use crate::keys::{Custody, Key, NewKeys};
use crate::ledger::{self, Ledger, signed_roots};
use crate::marks::{Mark, Source};
use crate::state::{Doubt, Entry, Signed, State};
use crate::{Entropy, Issuer, IssuerError, Proposal, Record, Result};

/// What a new root changes, besides replacing the issuer's own release and heartbeat keys.
#[derive(Clone, Debug, Default)]
pub struct Change {
    /// The operator decides that each class is to hold this issuer's last release of it, urgently, whatever was signed
    /// elsewhere. Without this, those releases are only repeated, and a device that has a later one keeps it.
    pub overrule: bool,
    /// The operator knows that the fleet has no later root, although the issuer is in doubt and has not heard it.
    pub unheard: bool,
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

/// What accepting a root did.
#[derive(Clone, Debug)]
pub struct Rotation {
    /// The chain with the new root.
    pub trust: Trust,
    /// The releases that were signed again.
    pub resigned: Vec<Record>,
    /// Classes of which devices have a release that this issuer's key signed elsewhere. It may be a thief's or a
    /// forgotten one, so devices keep it until the operator decides.
    pub disputed: Vec<ClassName>,
    /// The other classes whose newest release may not be the one held here. They must be published anew.
    pub left_behind: Vec<ClassName>,
}

impl Issuer {
    /// Makes new online keys and the root that lists them, and saves it in [`crate::Paths::proposal`]. It is signed
    /// with `root_keys` and with any root keys in the directory. Nothing changes for the fleet until [`Self::accept`].
    pub fn propose(
        &self,
        change: &Change,
        root_keys: &[Key],
        now: Timestamp,
        entropy: Entropy<'_>,
    ) -> Result<Proposal> {
        let (Ledger { state, trust, .. }, keyring) = (self.ledger()?, self.keyring()?);
        // Two roots for one epoch would split the fleet for good.
        if state.memory.doubt != Doubt::None && !change.unheard {
            return Err(IssuerError::Unheard);
        }
        let mut keys = NewKeys::new(&*self.disk);
        let mut generate = |role, replaced: Option<PublicKey>| {
            let inherited = || replaced.and_then(|key| keyring.get(key)).map(Key::custody).unwrap_or_default();
            keys.generate(&change.custody.clone().unwrap_or_else(inherited), role, entropy)
        };
        let own = trust.root().release_keys.iter().find(|listed| listed.classes.is_empty());
        let release = generate("release", own.map(|listed| listed.key))?;
        let heartbeat = generate("heartbeat", Some(trust.root().heartbeat_key))?;
        let body = next_root(trust.root(), change, release.public(), heartbeat.public(), now)?;
        let mut proposal = Proposal::new(Some(&trust), body, self.mtu, change.overrule)?;
        let mut signers = root_keys.to_vec();
        for (_, key) in keyring.0 {
            signers.extend(proposal.wants(&key)?.then_some(key));
        }
        proposal.sign(&signers)?;
        if change.unheard {
            self.override_doubt(now)?;
        }
        let _lock = self.lock()?;
        keys.save(&self.paths.keys())?;
        keys.keep();
        proposal.write(&*self.disk, &self.paths.proposal())?;
        Ok(proposal)
    }

    /// Moves to a sealed root. The root and the releases signed under it are committed together.
    pub fn accept(&self, proposal: &Proposal, now: Timestamp) -> Result<Rotation> {
        let (trust, mut made) = (proposal.trust()?, None::<Rotation>);
        let (roots, mut signed) = (signed_roots(&trust), Vec::new());
        let rotation = self.transact(|state| {
            if let Some(made) = made.as_ref().filter(|_| state.roots.starts_with(&roots)) {
                return Ok(made.clone());
            }
            if state.roots.first().is_some_and(|first| *first != roots[0]) {
                return Err(IssuerError::OtherFleet(self.paths.proposal()));
            }
            if state.roots != roots[..roots.len() - 1] {
                let current = state.roots.len() as u32;
                return Err(IssuerError::StaleProposal { proposed: trust.epoch() - 1, current });
            }
            self.require_online_keys(trust.root())?;
            let mut rotation =
                Rotation { trust: trust.clone(), resigned: Vec::new(), disputed: Vec::new(), left_behind: Vec::new() };
            if !state.roots.is_empty() {
                if state.memory.doubt == Doubt::Open {
                    return Err(IssuerError::Unheard);
                }
                self.carry_over(state, &mut rotation, proposal.overrule, now, &mut signed)?;
            }
            state.extend_roots(&roots);
            // The new epoch outranks whatever was forgotten.
            state.memory.doubt = Doubt::None;
            Ok(made.insert(rotation).clone())
        })?;
        self.finish().map_err(|error| IssuerError::Unfinished(error.into()))?;
        // What is left over can sign nothing that a device with the new root accepts.
        let _ = self.discard_retired(&trust);
        Ok(rotation)
    }

    /// Signs again each release that is known to be its class's newest. `signed` keeps them for another attempt.
    fn carry_over(
        &self,
        state: &mut State,
        rotation: &mut Rotation,
        overrule: bool,
        now: Timestamp,
        signed: &mut Vec<Release>,
    ) -> Result<()> {
        let (old, trust) = (self.verify(state.clone())?, &rotation.trust);
        let version = Version::new(trust.epoch(), now.0);
        state.memory.is_partial |= old.trust.root().release_keys.iter().any(|listed| !listed.classes.is_empty());
        for (class, _) in old.state.classes() {
            let (own, source) = (old.releases.get(class), old.state.heard.get(class).map(|heard| heard.source));
            let is_delegated = ledger::is_delegated(old.trust.root(), class);
            if own.is_some_and(|own| trust.upholds(own)) && source.is_none() {
                continue;
            }
            if is_delegated {
                // Its delegate may have signed releases that were never heard here.
                state.entries.entry(class.clone()).and_modify(|entry| entry.era = None);
            }
            let is_last = old.state.remembers(class) && !is_delegated && own.is_some_and(|own| old.trust.upholds(own));
            match (own, source) {
                (Some(own), None | Some(Source::Stranger)) if is_last && (source.is_none() || overrule) => {
                    let body = match overrule {
                        true => ReleaseBody { version, urgent: version, repeats: None, ..(**own).clone() },
                        false => ReleaseBody { version, repeats: Some(own.decision()), ..(**own).clone() },
                    };
                    let key = self.release_key(trust.root(), class)?;
                    if !signed.iter().any(|release| **release == body) {
                        signed.push(self.sign(&body, trust, &key)?);
                    }
                    let release = signed.iter().find(|release| ***release == body).expect("it was just signed");
                    let (release, mark) = (Signed(release.statement().clone()), Mark::from(&body));
                    state.enter(class.clone(), Entry { release, mark, ..old.state.entries[class].clone() });
                    let record = Record { resigned: true, ..Record::new(&body, Some(0), key.public(), self) };
                    state.log.add(record.clone());
                    rotation.resigned.push(record);
                }
                (_, Some(Source::Stranger)) => rotation.disputed.push(class.clone()),
                // The releases of a delegate that the new root keeps stay in force.
                (_, Some(Source::Colleague))
                    if is_delegated && keeps_delegates(old.trust.root(), trust.root(), class) => {}
                (_, Some(Source::Colleague)) => {
                    state.heard.entry(class.clone()).and_modify(|heard| heard.source = Source::Forgotten);
                    rotation.left_behind.push(class.clone());
                }
                _ => rotation.left_behind.push(class.clone()),
            }
        }
        Ok(())
    }

    /// Refuses a root whose own keys were made somewhere else, as accepting it would end publishing here.
    fn require_online_keys(&self, root: &RootBody) -> Result<()> {
        let keyring = self.keyring()?;
        let own = root.release_keys.iter().filter(|listed| listed.classes.is_empty()).map(|listed| listed.key);
        match own.chain([root.heartbeat_key]).all(|key| keyring.get(key).is_some()) {
            true => Ok(()),
            false => Err(IssuerError::NoKey { dir: self.paths.keys(), what: "releases".into(), epoch: root.epoch }),
        }
    }

    /// Removes the proposal and the online keys of earlier epochs. Root keys are never removed.
    fn discard_retired(&self, trust: &Trust) -> Result<()> {
        let roots =
            (1..=trust.epoch()).map(|epoch| trust.root_at(epoch)).collect::<std::result::Result<Vec<_>, _>>()?;
        for (path, key) in self.keyring()?.0 {
            let key = key.public();
            let was_root = roots.iter().any(|root| root.root_keys.contains(&key));
            if !was_root && !is_online(trust.root(), key) && roots.iter().any(|root| is_online(root, key)) {
                self.disk.remove(&path).at(path)?;
            }
        }
        self.disk.remove(&self.paths.proposal()).at(self.paths.proposal())
    }
}

/// Whether `new` upholds whatever a delegate of `class` signed under `old`.
fn keeps_delegates(old: &RootBody, new: &RootBody, class: &ClassName) -> bool {
    let is_kept = |key| new.release_keys.iter().any(|listed| listed.key == key && listed.allows(class));
    let mut delegates = old.release_keys.iter().filter(|listed| listed.classes.contains(class));
    new.stamp_bits <= old.stamp_bits && delegates.all(|listed| is_kept(listed.key))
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
