//! Making an issuer's directory, for a new fleet or an existing one; opening it; and moving its state to a bucket.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use driftcast_core::statement::{PublicKey, ReleaseKey, RootBody, TrustFile};
use driftcast_core::{MIN_MTU, Timestamp};
use driftcast_store::{Access, Disk, Lock};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::keys::{Custody, Key, Keyring, NewKeys};
use crate::ledger::signed_roots;
use crate::state::{self, Found, Memory, Signed, State};
use crate::store::{self, Directory, Store};
use crate::{Entropy, Issuer, IssuerError, Paths, Proposal, Result, files, floor, format1};

/// The choices made once for a fleet.
#[derive(Clone)]
pub struct Setup {
    /// The smallest frame on any of the fleet's links.
    pub mtu: usize,
    /// The proof of work on each statement.
    pub stamp_bits: u8,
    /// How many root keys to make in the issuer's directory.
    pub new_root_keys: u8,
    /// Root keys that are held elsewhere.
    pub root_keys: Vec<PublicKey>,
    /// How many root keys must sign a root.
    pub threshold: u8,
    /// How the keys that are made here are protected. A root key is never made in the online keys' token.
    pub custody: Custody,
    /// Where to keep the state, if other machines are to share it.
    pub store: Option<Arc<dyn Store>>,
}

impl Default for Setup {
    fn default() -> Self {
        let (root_keys, custody) = (Vec::new(), Custody::Plain);
        Self { mtu: MIN_MTU, stamp_bits: 23, new_root_keys: 1, root_keys, threshold: 1, custody, store: None }
    }
}

/// Where an issuer that joins a fleet keeps its state.
#[derive(Clone)]
pub enum Joining {
    /// In its directory, starting from nothing.
    Alone {
        /// The smallest frame on any of the fleet's links.
        mtu: usize,
    },
    /// In a store that the fleet's issuer already uses.
    Sharing(Arc<dyn Store>),
}

#[derive(Serialize, Deserialize)]
struct Settings {
    mtu: usize,
    /// Kept here, so that no command can be given another. By default it moves with the directory's name.
    floor: Option<PathBuf>,
    /// The address of the shared store.
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<String>,
}

impl Issuer {
    /// Starts a new fleet. If the keys made here are below the threshold, the first root waits in
    /// [`Paths::proposal`] for the others, and nothing can be published before [`Self::accept`].
    pub fn init(
        disk: Arc<dyn Disk>,
        paths: &Paths,
        setup: &Setup,
        now: Timestamp,
        entropy: Entropy<'_>,
    ) -> Result<Self> {
        let issuer = Self::new(disk, paths, setup.mtu, setup.store.clone())?;
        issuer.refuse_existing(&[])?;
        let mut keys = NewKeys::new(&*issuer.disk);
        let roots = (0..setup.new_root_keys).map(|_| keys.generate(setup.custody.for_root(), "root", entropy));
        let roots = roots.collect::<Result<Vec<_>>>()?;
        let release = keys.generate(&setup.custody, "release", entropy)?;
        let heartbeat = keys.generate(&setup.custody, "heartbeat", entropy)?;
        let body = RootBody {
            epoch: 1,
            issued: now,
            threshold: setup.threshold,
            root_keys: roots.iter().map(PublicKey::from).chain(setup.root_keys.iter().copied()).collect(),
            release_keys: vec![ReleaseKey { key: release.public(), classes: Vec::new() }],
            heartbeat_key: heartbeat.public(),
            stamp_bits: setup.stamp_bits,
        };
        let mut proposal = Proposal::new(None, body, setup.mtu, false)?;
        proposal.sign(&roots)?;
        let state = State { mtu: setup.mtu, ..State::default() };
        if let Some(store) = issuer.shared() {
            // An init that was cut short leaves a state without a root, which the next one may use.
            store.swap(None, state::encode(&state))?;
            if !read_state(store)?.is_some_and(|found| found.roots.is_empty()) {
                return Err(IssuerError::Exists(store.address().into()));
            }
        }

        let lock = issuer.claim(&[])?;
        keys.save(&paths.keys())?;
        proposal.write(&*issuer.disk, &paths.proposal())?;
        floor::write(&*issuer.disk, paths, &state)?;
        // A write that fails may still have made the directory an issuer's, which needs its keys.
        let written = issuer.write_settings();
        if files::exists(&*issuer.disk, &paths.settings()).unwrap_or(true) {
            keys.keep();
        } else {
            drop(keys);
        }
        written?;
        drop(lock);
        if proposal.is_sealed() {
            issuer.accept(&proposal, now)?;
        }
        Ok(issuer)
    }

    /// Makes a directory for an existing fleet: for another machine that shares its store, for the holder of a
    /// delegated key, or after losing all but the keys. In the last case the issuer starts in [`crate::Doubt::Open`].
    pub fn join(disk: Arc<dyn Disk>, paths: &Paths, joining: Joining, file: &TrustFile, keys: &[Key]) -> Result<Self> {
        let mut state = State { roots: signed_roots(&file.trust), ..State::default() };
        let issuer = match joining {
            Joining::Alone { mtu } => Self::new(disk, paths, mtu, None)?,
            Joining::Sharing(store) => {
                let stored = read_state(&*store)?.ok_or_else(|| IssuerError::NoState(store.address()))?;
                state.extend_roots(&stored.roots).ok_or_else(|| IssuerError::OtherFleet(store.address().into()))?;
                Self::new(disk, paths, stored.mtu, Some(store))?
            }
        };
        let trust = issuer.trust_of(&state)?;
        let root = trust.root();
        let release_key = |key: &Key| root.release_keys.iter().find(|listed| listed.key == key.public());
        let role = |key: &Key| match key.public() {
            public if root.root_keys.contains(&public) => Ok("root"),
            _ if release_key(key).is_some() => Ok("release"),
            public if root.heartbeat_key == public => Ok("heartbeat"),
            public => Err(IssuerError::UnlistedKey(hex::encode(public.0))),
        };
        let roles = keys.iter().map(role).collect::<Result<Vec<_>>>()?;

        let lock = issuer.claim(&state.roots)?;
        for (role, key) in roles.into_iter().zip(keys) {
            Keyring::add(&*issuer.disk, &paths.keys(), role, key)?;
        }
        // A new delegate has forgotten nothing, though others may have published its classes before.
        let is_delegated = |key| release_key(key).is_some_and(|listed| !listed.classes.is_empty());
        let is_delegate = !keys.is_empty() && keys.iter().all(is_delegated) && issuer.remote.is_none();
        if is_delegate && matches!(floor::read(&*issuer.disk, paths)?.state, Found::Nothing) {
            let memory = Memory { era: 1, is_partial: true, ..Memory::default() };
            floor::write(&*issuer.disk, paths, &State { memory, ..state })?;
        }
        issuer.write_settings()?;
        issuer.disk.replace(&paths.trust(), file.to_json().into(), Access::Public).at(paths.trust())?;
        drop(lock);
        issuer.finish()?;
        Ok(issuer)
    }

    /// Opens an issuer's directory. A shared store is reached as [`store::connect`] says, when it is first needed.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path) -> Result<Self> {
        Self::open_with(disk, dir, store::connect)
    }

    /// As [`Self::open`], with another way to reach the store whose address is in the settings.
    pub fn open_with(
        disk: Arc<dyn Disk>,
        dir: &Path,
        connect: impl FnOnce(&str) -> Result<Arc<dyn Store>>,
    ) -> Result<Self> {
        let paths = Paths::beside(dir);
        if !files::exists(&*disk, &paths.settings())? {
            return Err(IssuerError::NotAnIssuer(paths.dir));
        }
        let Settings { mtu, floor, state } = files::read_json(&*disk, &paths.settings(), "an issuer's settings")?;
        let remote = state.as_deref().map(connect).transpose()?;
        Self::new(disk, &Paths { floor: floor.unwrap_or(paths.floor), ..paths }, mtu, remote)
    }

    /// Copies the state to `store`, which other machines can then join, and returns the issuer that uses it. Handles on
    /// the directory stop working.
    ///
    /// An issuer that has a shared store already copies what this machine has of it. That is the way back from a
    /// bucket that was lost, and it leaves the issuer in [`crate::Doubt::Open`].
    pub fn move_to(&self, store: Arc<dyn Store>) -> Result<Self> {
        let mut known = State { mtu: self.mtu, ..self.without_store().ledger()?.state };
        if let Some(old) = &self.remote {
            if let Ok(Some(_)) = read_state(&**old) {
                return Err(IssuerError::StillShared(old.address()));
            }
            known.doubt_everything();
        }
        let head = store.head()?;
        let stored = state::decode::<State>(head.as_ref().map(|head| &head.bytes), Path::new(&store.address()))?;
        let stored = stored.intact().unwrap_or_default();
        // Only a move that was cut short may have put this fleet there.
        if !known.roots.starts_with(&stored.roots)
            || stored.log.recent().iter().any(|r| !known.log.recent().contains(r))
        {
            return Err(IssuerError::Exists(store.address().into()));
        }
        let mut next = State { generation: known.generation.max(stored.generation) + 1, ..known.clone() };
        self.supply(&*store, &known, &State::default(), &mut next)?;
        let bytes = state::encode(&next);
        if !store.swap(head.as_ref(), bytes.clone())? && store.head()?.is_none_or(|head| head.bytes != bytes) {
            return Err(IssuerError::Exists(store.address().into()));
        }

        let moved =
            Self { machine: self.machine.clone(), ..Self::new(self.disk.clone(), &self.paths, self.mtu, Some(store))? };
        let lock = self.lock()?;
        moved.write_settings()?;
        let notice = state::encode(&State { moved_to: moved.shared_address(), ..State::default() });
        self.disk.replace(&self.paths.catalog(), notice, Access::Public).at(self.paths.catalog())?;
        drop(lock);
        // Whatever was published here in the meantime is in the floor, and follows now.
        moved.finish()?;
        Ok(moved)
    }

    fn new(disk: Arc<dyn Disk>, paths: &Paths, mtu: usize, remote: Option<Arc<dyn Store>>) -> Result<Self> {
        if mtu < MIN_MTU {
            return Err(IssuerError::SmallMtu(mtu));
        }
        let local = Directory::new(disk.clone(), if remote.is_some() { paths.outage() } else { paths.catalog() });
        Ok(Self { disk, paths: paths.clone(), mtu, local, remote, is_cut_off: false, machine: None })
    }

    /// Makes and locks the directory.
    fn claim(&self, roots: &[Signed]) -> Result<Lock> {
        self.refuse_existing(roots)?;
        self.disk.create_dir_all(&self.paths.dir, Access::Public).at(&self.paths.dir)?;
        let lock = self.lock()?;
        self.refuse_existing(roots)?;
        Ok(lock)
    }

    /// Fails if the directory is an issuer's already, or the floor is not that of `roots`' fleet.
    fn refuse_existing(&self, roots: &[Signed]) -> Result<()> {
        let (disk, paths) = (&*self.disk, &self.paths);
        for path in [paths.settings(), paths.trust(), paths.catalog()] {
            if files::exists(disk, &path)? {
                return Err(IssuerError::Exists(paths.dir.clone()));
            }
        }
        let kept = match floor::read(disk, paths)?.state {
            Found::Intact(state) => state.roots,
            Found::Format1(body) => format1::floor_roots(paths, &body)?,
            Found::Nothing => Vec::new(),
        };
        match kept.first().is_some_and(|first| roots.first() != Some(first)) {
            true => Err(IssuerError::Exists(paths.floor.clone())),
            false => Ok(()),
        }
    }

    fn write_settings(&self) -> Result<()> {
        let floor = (self.paths != Paths::beside(&self.paths.dir)).then(|| self.paths.floor.clone());
        let settings = Settings { mtu: self.mtu, floor, state: self.shared_address() };
        files::write_json(&*self.disk, &self.paths.settings(), &settings, Access::Public)
    }
}

fn read_state(store: &dyn Store) -> Result<Option<State>> {
    let head = store.head()?;
    Ok(state::decode(head.as_ref().map(|head| &head.bytes), Path::new(&store.address()))?.intact())
}
