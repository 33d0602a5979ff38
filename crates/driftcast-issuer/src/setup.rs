//! Making an issuer's directory, for a new fleet or an existing one, and opening it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use driftcast_core::statement::{PublicKey, ReleaseKey, RootBody, Statement, Trust};
use driftcast_core::{MIN_MTU, Timestamp};
use driftcast_store::{Access, Disk, Lock};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::keys::{self, Key, Keyring};
use crate::ledger::{self, Floor};
use crate::{Entropy, Issuer, IssuerError, Paths, Proposal, Result, files};

/// The choices made once for a fleet.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The smallest frame on any of the fleet's links.
    pub mtu: usize,
    pub stamp_bits: u8,
    /// How many root keys to make in the issuer's directory.
    pub new_root_keys: u8,
    /// Root keys that are held elsewhere.
    pub root_keys: Vec<PublicKey>,
    /// How many root keys must sign a root.
    pub threshold: u8,
}

impl Default for Setup {
    fn default() -> Self {
        Self { mtu: MIN_MTU, stamp_bits: 23, new_root_keys: 1, root_keys: Vec::new(), threshold: 1 }
    }
}

#[derive(Serialize, Deserialize)]
struct Settings {
    mtu: usize,
    /// Kept here, so that no command can be given another. By default it moves with the directory's name.
    floor: Option<PathBuf>,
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
        let roots: Vec<_> = (0..setup.new_root_keys).map(|_| keys::generate(entropy)).collect();
        let (release, heartbeat) = (keys::generate(entropy), keys::generate(entropy));
        let body = RootBody {
            epoch: 1,
            issued: now,
            threshold: setup.threshold,
            root_keys: roots.iter().map(Key::public).chain(setup.root_keys.iter().copied()).collect(),
            release_keys: vec![ReleaseKey { key: (&release).into(), classes: Vec::new() }],
            heartbeat_key: (&heartbeat).into(),
            stamp_bits: setup.stamp_bits,
        };
        let mut proposal = Proposal::new(None, body, setup.mtu, false)?;
        let (issuer, lock) = Self::claim(disk, paths, setup.mtu, &[])?;
        for (role, key) in
            roots.iter().map(|key| ("root", key)).chain([("release", &release), ("heartbeat", &heartbeat)])
        {
            Keyring::add(&*issuer.disk, &paths.keys(), role, key)?;
        }
        proposal.sign(&roots)?;
        proposal.write(&*issuer.disk, &paths.proposal())?;
        ledger::write_floor(&*issuer.disk, paths, &Floor { complete: true, ..Floor::default() })?;
        issuer.write_settings()?;
        drop(lock);
        if proposal.is_sealed() {
            issuer.accept(&proposal, now)?;
        }
        Ok(issuer)
    }

    /// Makes a directory for an existing fleet: for the holder of a delegated key, or after losing all but the keys.
    pub fn join(disk: Arc<dyn Disk>, paths: &Paths, mtu: usize, trust: &Trust, keys: &[Key]) -> Result<Self> {
        let root = trust.root();
        let role = |key| match Key::public(key) {
            public if root.root_keys.contains(&public) => Ok(("root", key)),
            public if root.release_keys.iter().any(|listed| listed.key == public) => Ok(("release", key)),
            public if root.heartbeat_key == public => Ok(("heartbeat", key)),
            public => Err(IssuerError::UnlistedKey(hex::encode(public.0))),
        };
        let keys = keys.iter().map(role).collect::<Result<Vec<_>>>()?;
        let (issuer, _lock) = Self::claim(disk, paths, mtu, trust.roots())?;
        for (role, key) in keys {
            Keyring::add(&*issuer.disk, &paths.keys(), role, key)?;
        }
        issuer.write_settings()?;
        ledger::write_trust(&*issuer.disk, paths, trust)?;
        Ok(issuer)
    }

    pub fn open(disk: Arc<dyn Disk>, dir: &Path) -> Result<Self> {
        let paths = Paths::beside(dir);
        if !files::exists(&*disk, &paths.settings())? {
            return Err(IssuerError::NotAnIssuer(paths.dir));
        }
        let Settings { mtu, floor } = files::read_json(&*disk, &paths.settings(), "an issuer's settings")?;
        Self::new(disk, &Paths { floor: floor.unwrap_or(paths.floor), ..paths }, mtu)
    }

    fn new(disk: Arc<dyn Disk>, paths: &Paths, mtu: usize) -> Result<Self> {
        if mtu < MIN_MTU { Err(IssuerError::SmallMtu(mtu)) } else { Ok(Self { disk, paths: paths.clone(), mtu }) }
    }

    /// Makes and locks the directory, unless it is an issuer's already, or the floor is not that of `roots`' fleet.
    fn claim(disk: Arc<dyn Disk>, paths: &Paths, mtu: usize, roots: &[Statement]) -> Result<(Self, Lock)> {
        let issuer = Self::new(disk, paths, mtu)?;
        let disk = &*issuer.disk;
        let floor = ledger::read_floor(disk, paths)?;
        let refuse_existing = || {
            for path in [paths.settings(), paths.trust(), paths.catalog()] {
                if files::exists(disk, &path)? {
                    return Err(IssuerError::Exists(paths.dir.clone()));
                }
            }
            Ok(())
        };
        refuse_existing()?;
        if floor.roots.first().is_some_and(|first| roots.first() != Some(first)) {
            return Err(IssuerError::Exists(paths.floor.clone()));
        }
        disk.create_dir_all(&paths.dir, Access::Public).at(&paths.dir)?;
        let lock = ledger::lock_dir(disk, paths)?;
        refuse_existing()?;
        Ok((issuer, lock))
    }

    fn write_settings(&self) -> Result<()> {
        let floor = (self.paths != Paths::beside(&self.paths.dir)).then(|| self.paths.floor.clone());
        files::write_json(&*self.disk, &self.paths.settings(), &Settings { mtu: self.mtu, floor }, Access::Public)
    }
}
