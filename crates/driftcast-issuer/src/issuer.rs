//! The [`Issuer`], and what it reports and vouches for.

use std::collections::BTreeMap;
use std::sync::Arc;

use driftcast_core::statement::{HeartbeatBody, Listing, Release, RootBody, Statement, Trust, Unstamped};
use driftcast_core::{ClassName, MAX_CLASSES, Timestamp, Version};
use driftcast_store::Disk;
use serde::Serialize;

use crate::keys::{Key, Keyring};
use crate::ledger::{self, Ledger};
use crate::marks::Source;
use crate::shelf::{self, Shelf};
use crate::stamp::stamp;
use crate::state::{Doubt, State};
use crate::store::{Directory, Store};
use crate::{IssuerError, Paths, Result, files};

/// A handle on an issuer's directory and its store. It caches no state, so any number may be in use at once.
#[derive(Clone)]
pub struct Issuer {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) paths: Paths,
    /// The fleet's smallest frame.
    pub(crate) mtu: usize,
    /// The store, or with a shared one its cache.
    pub(crate) local: Directory,
    pub(crate) remote: Option<Arc<dyn Store>>,
    /// Whether to leave `remote` alone, and go by the floor.
    pub(crate) is_cut_off: bool,
    pub(crate) machine: Option<String>,
}

/// How far the issuer's release of a class can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// It is the last that was signed.
    Current,
    /// It is the last that was signed, and it ended the class.
    Ended,
    /// The newest release is from another listed key: a delegate's, or to a delegate the issuer's.
    Delegated,
    /// The issuer lacks the newest release that it signed, or its payloads: it was restored, rebuilt or damaged.
    Behind,
    /// Devices have a later or different release, which this issuer's key signed and its log does not list.
    Overtaken,
    /// The issuer lost its floor or was copied, or the class was delegated, so a later release may exist.
    Unknown,
    /// It is signed, but is not sent until the floor can record it: the disk is full or failing.
    Unsent,
    /// A later root has replaced the key that signed it, so devices with that root refuse it.
    Retired,
}

/// What the issuer knows of one class.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ClassReport {
    /// The class's name.
    pub class: ClassName,
    /// The newest version known, wherever it is.
    pub version: Version,
    /// The newest version that this issuer has, if any.
    pub own_version: Option<Version>,
    /// The size of that version's bundle, unless it ended the class.
    pub bundle_bytes: Option<u64>,
    /// How far that version can be relied on.
    pub standing: Standing,
    /// Whether heartbeats vouch for it.
    pub vouched: bool,
    /// A version that this issuer's key signed elsewhere. Only a new root clears it.
    pub suspected_theft: Option<Version>,
}

/// Everything that `issuer status` shows, read at one moment.
#[derive(Clone, Debug)]
pub struct Status {
    /// The chain of roots.
    pub trust: Trust,
    /// Whether the issuer may have forgotten a release or a root.
    pub doubt: Doubt,
    /// Every class of which a release is known to exist.
    pub classes: Vec<ClassReport>,
}

impl Issuer {
    /// Where its files are.
    pub fn paths(&self) -> &Paths {
        &self.paths
    }

    /// Names this machine in the log's records.
    pub fn on_machine(self, name: impl Into<String>) -> Self {
        Self { machine: Some(name.into()), ..self }
    }

    /// The address of the shared store, or `None` if the state is in the directory.
    pub fn shared_address(&self) -> Option<String> {
        self.remote.as_ref().map(|store| store.address())
    }

    /// The same issuer, going by what this machine last saw of the shared store. It signs no heartbeat, and what it
    /// publishes reaches the store when this machine next does. Without a shared store it is no different.
    pub fn without_store(&self) -> Self {
        Self { is_cut_off: self.remote.is_some(), ..self.clone() }
    }

    pub(crate) fn shared(&self) -> Option<&dyn Store> {
        self.remote.as_deref().filter(|_| !self.is_cut_off)
    }

    pub(crate) fn store(&self) -> &dyn Store {
        self.shared().unwrap_or(&self.local)
    }

    /// The chain of roots, as in `trust.json`.
    pub fn trust(&self) -> Result<Trust> {
        Ok(self.read()?.trust)
    }

    /// Fails if the floor or the trust file cannot be brought up to date. Until the floor can be, nothing is signed,
    /// but what was published before can be read and sent.
    pub fn finish(&self) -> Result<()> {
        self.hand_out(&self.ledger()?)
    }

    /// The classes of [`Self::status`].
    pub fn classes(&self) -> Result<Vec<ClassReport>> {
        Ok(self.status()?.classes)
    }

    /// Reads the state afresh.
    pub fn status(&self) -> Result<Status> {
        let ledger = self.read()?;
        let mut classes = Vec::new();
        let unsent = ledger.unsent.iter().map(|(class, mark)| (class, *mark));
        for (class, newest) in ledger.state.classes().chain(unsent).collect::<BTreeMap<_, _>>() {
            let own = ledger.releases.get(class);
            let standing = match ledger.standing(class) {
                Standing::Current if self.lacks_payloads(&ledger, class)? => Standing::Behind,
                standing => standing,
            };
            classes.push(ClassReport {
                class: class.clone(),
                version: newest.version,
                own_version: own.map(|release| release.version),
                bundle_bytes: own.filter(|release| !release.retires).map(|release| release.len),
                standing,
                vouched: ledger.vouched(class).is_some(),
                suspected_theft: ledger.state.suspects.get(class).copied(),
            });
        }
        Ok(Status { doubt: ledger.state.memory.doubt, trust: ledger.trust, classes })
    }

    /// Only a directory is looked at, since only that is restored apart from its floor.
    fn lacks_payloads(&self, ledger: &Ledger, class: &ClassName) -> Result<bool> {
        let shelf = Shelf::of_newest(self, class, ledger.state.entries.get(class));
        for spec in ledger.releases[class].payloads().filter(|_| self.remote.is_none()) {
            let Some(name) = shelf.locate(&shelf::payload_names(spec)[0]) else { return Ok(true) };
            if !files::exists(&*self.disk, &self.paths.dir.join(name))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Signs that the versions known to be the newest were so at `now`, which must be read before the call.
    ///
    /// The store is read afresh, so this fails while a shared store is out. It also fails if the issuer has forgotten
    /// something and can vouch for no class: such a heartbeat would only displace a better one.
    pub fn heartbeat(&self, now: Timestamp) -> Result<Statement> {
        let mut drafted = None;
        let committed = self.transact(|state| {
            drafted = None;
            drafted = Some(self.draft_heartbeat(state, now)?);
            Ok(())
        });
        let (ledger, body, key) = match (committed.map_err(IssuerError::into_cause), drafted) {
            (Ok(()), Some(drafted)) => drafted,
            // The floor alone is a full record, so a directory that has no room does not stop heartbeats.
            (Err(IssuerError::Io { .. }), Some(drafted)) if self.remote.is_none() => {
                self.record(&drafted.0.state)?;
                drafted
            }
            (committed, _) => return Err(committed.expect_err("a change that was committed has run")),
        };
        stamp(Unstamped::heartbeat(&body, &ledger.trust, &key, self.mtu)?, ledger.trust.root().stamp_bits)
    }

    fn draft_heartbeat(&self, state: &mut State, now: Timestamp) -> Result<(Ledger, HeartbeatBody, Key)> {
        let mut ledger = self.verify(state.clone())?;
        let epoch = ledger.trust.epoch();
        let no_key = || IssuerError::NoKey { dir: self.paths.keys(), what: "heartbeats".into(), epoch };
        let key = self.keyring()?.get(ledger.trust.root().heartbeat_key).ok_or_else(no_key)?.clone();
        let vouched = ledger.releases.keys().filter_map(|class| ledger.vouched(class));
        let newest: Vec<_> = vouched.map(|release| Listing::of(release)).take(MAX_CLASSES).collect();
        if self.is_cut_off || (newest.is_empty() && state.memory.era > 0) {
            return Err(IssuerError::NothingToConfirm);
        }
        let last = if state.heartbeat.epoch() == epoch { state.heartbeat.counter() } else { 0 };
        let counter = Version::new(epoch, now.0.max(last + 1));
        (state.heartbeat, ledger.state.heartbeat) = (counter, counter);
        Ok((ledger, HeartbeatBody { counter, time: now, newest }, key))
    }

    pub(crate) fn keyring(&self) -> Result<Keyring> {
        Keyring::load(&*self.disk, &self.paths.keys())
    }

    pub(crate) fn release_key(&self, root: &RootBody, class: &ClassName) -> Result<Key> {
        let keyring = self.keyring()?;
        let mut allowed = root.release_keys.iter().filter(|listed| listed.allows(class));
        allowed.find_map(|listed| keyring.get(listed.key).cloned()).ok_or_else(|| IssuerError::NoKey {
            dir: self.paths.keys(),
            what: format!("the class {class}"),
            epoch: root.epoch,
        })
    }
}

impl Ledger {
    pub fn standing(&self, class: &ClassName) -> Standing {
        match (self.state.heard.get(class).map(|heard| heard.source), self.releases.get(class)) {
            _ if self.unsent.contains_key(class) => Standing::Unsent,
            (Some(Source::Colleague), _) => Standing::Delegated,
            (Some(Source::Forgotten), _) => Standing::Behind,
            (Some(Source::Stranger), _) => Standing::Overtaken,
            (None, Some(own)) if !self.trust.upholds(own) => Standing::Retired,
            (None, _) if !self.state.is_certain(class) => Standing::Unknown,
            (None, Some(own)) if own.retires => Standing::Ended,
            (None, _) => Standing::Current,
        }
    }

    /// The release that a heartbeat may call the class's newest.
    fn vouched(&self, class: &ClassName) -> Option<&Release> {
        let is_sure = self.standing(class) == Standing::Current && !ledger::is_delegated(self.trust.root(), class);
        self.releases.get(class).filter(|_| is_sure)
    }
}
