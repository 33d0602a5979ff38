//! Moving to a new root: new online keys, and each class's newest release signed again with them.

use driftcast_core::statement::{PublicKey, ReleaseBody, ReleaseKey, RootBody, Trust};
use driftcast_core::{ClassName, Timestamp, Version};

use crate::error::At;
use crate::keys::{self, Key, Keyring};
use crate::ledger::{self, Entry, Ledger};
use crate::{Entropy, Issuer, IssuerError, Proposal, Record, Result, Standing, history};

/// What a new root changes, besides replacing the issuer's own release and heartbeat keys.
#[derive(Clone, Debug, Default)]
pub struct Change {
    /// A key was stolen: whatever was signed outside this issuer is overruled, urgently.
    pub after_theft: bool,
    /// Root keys and delegated keys to drop.
    pub remove: Vec<PublicKey>,
    /// Keys that others hold, each limited to some classes.
    pub delegate: Vec<ReleaseKey>,
    pub add_root_keys: Vec<PublicKey>,
    pub threshold: Option<u8>,
    pub stamp_bits: Option<u8>,
}

/// What accepting a root did.
#[derive(Clone, Debug)]
pub struct Rotation {
    pub trust: Trust,
    pub resigned: Vec<Record>,
    /// Classes whose newest release may not be the one held here. Signing that again could roll the policy back, so
    /// they must be published anew.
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
        history::check_format(&*self.disk, &self.paths.history())?;
        let ledger = self.ledger()?;
        let (release, heartbeat) = (keys::generate(entropy), keys::generate(entropy));
        let body = next_root(ledger.trust.root(), change, (&release).into(), (&heartbeat).into(), now)?;
        let mut proposal = Proposal::new(Some(&ledger.trust), body, self.mtu, change.after_theft)?;
        let mut signers = root_keys.to_vec();
        for (_, key) in ledger.keyring()?.0 {
            signers.extend(proposal.wants(&key)?.then_some(key));
        }
        proposal.sign(&signers)?;
        Keyring::add(&*self.disk, &self.paths.keys(), "release", &release)?;
        Keyring::add(&*self.disk, &self.paths.keys(), "heartbeat", &heartbeat)?;
        proposal.write(&*self.disk, &self.paths.proposal())?;
        Ok(proposal)
    }

    /// Moves to a sealed root. The root and the releases signed under it are committed together.
    pub fn accept(&self, proposal: &Proposal, now: Timestamp) -> Result<Rotation> {
        history::check_format(&*self.disk, &self.paths.history())?;
        let trust = proposal.trust()?;
        let is_first = proposal.roots.is_empty();
        let mut ledger = match self.ledger() {
            Err(IssuerError::NoRoot(_)) if is_first => {
                let lock = ledger::lock_dir(&*self.disk, &self.paths)?;
                self.require_online_keys(trust.root())?;
                ledger::write_trust(&*self.disk, &self.paths, &trust)?;
                Ledger::load(&*self.disk, &self.paths, lock)?
            }
            Ok(ledger) if ledger.trust.roots() == proposal.roots => ledger,
            Ok(ledger) if ledger.trust.fleet() != trust.fleet() => {
                return Err(IssuerError::OtherFleet(self.paths.proposal()));
            }
            other => {
                return Err(IssuerError::StaleProposal { proposed: trust.epoch() - 1, current: other?.trust.epoch() });
            }
        };
        self.require_online_keys(trust.root())?;

        // A delegate may have signed releases that were never heard here, so the floor cannot name the newest.
        let delegated: Vec<_> = ledger.trust.root().release_keys.iter().flat_map(|key| key.classes.clone()).collect();
        for class in delegated {
            ledger.floor.complete = false;
            ledger.floor.classes.entry(class).and_modify(|marks| marks.published = None);
        }
        let is_newest = |class: &ClassName| match ledger.standing(class) {
            Standing::Current => true,
            Standing::Overtaken if proposal.after_theft => {
                ledger.marks(class).published.is_some_and(|mark| mark.version == ledger.own_version(class))
            }
            _ => false,
        };
        let (carried, left_behind): (Vec<_>, _) = ledger.classes().map(|(class, _)| class.clone()).partition(is_newest);
        let version = Version::new(trust.epoch(), now.0).max(Version(ledger.floor.rotation.0.saturating_add(1)));
        ledger.floor.rotation = version;
        ledger.save_floor()?;

        let mut entries = Vec::new();
        for class in &carried {
            let old = &ledger.entries[class];
            let urgent = if proposal.after_theft { version } else { old.release.urgent };
            let body = ReleaseBody { version, urgent, ..(*old.release).clone() };
            let release = self.sign(&body, &trust, &ledger.release_key(trust.root(), class)?)?;
            entries.push(Entry { release, record: Record::new(&body, Some(0), true), ..old.clone() });
        }
        let resigned = entries.iter().map(|entry| entry.record.clone()).collect();
        ledger.commit(trust.clone(), entries)?;
        // What is left over can sign nothing that a device with the new root accepts.
        let _ = self.discard_retired(&trust);
        Ok(Rotation { trust, resigned, left_behind })
    }

    /// Refuses a root whose own keys were made somewhere else, as accepting it would end publishing here.
    fn require_online_keys(&self, root: &RootBody) -> Result<()> {
        let keyring = Keyring::load(&*self.disk, &self.paths.keys())?;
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
        for (path, key) in Keyring::load(&*self.disk, &self.paths.keys())?.0 {
            let key = key.public();
            let was_root = roots.iter().any(|root| root.root_keys.contains(&key));
            if !was_root && !is_online(trust.root(), key) && roots.iter().any(|root| is_online(root, key)) {
                self.disk.remove(&path).at(path)?;
            }
        }
        self.disk.remove(&self.paths.proposal()).at(self.paths.proposal())
    }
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
